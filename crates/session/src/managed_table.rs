//! A managed table's entry in the catalog, to and from what the planner reads.

use arrow::datatypes::{DataType, IntervalUnit, Schema, TimeUnit};
use datafusion::sql::sqlparser::ast;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{
    build_numeric_type, build_scaled_numeric_type, get_static_scale, is_numeric_type, is_tagged_type,
};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Column, ColumnType};

use crate::parser::tables::parse_type;

pub fn find_column_type(data_type: &DataType) -> Result<ColumnType> {
    Ok(match *data_type {
        DataType::Boolean => ColumnType::Boolean,
        DataType::Int16 => ColumnType::Smallint,
        DataType::Int32 => ColumnType::Integer,
        DataType::Int64 => ColumnType::Bigint,
        DataType::Float32 => ColumnType::Real,
        DataType::Float64 => ColumnType::DoublePrecision,
        DataType::Decimal128(precision, scale) => ColumnType::Decimal { precision, scale },
        DataType::Utf8View => ColumnType::Text,
        DataType::BinaryView => ColumnType::Bytea,
        DataType::Date32 => ColumnType::Date,
        DataType::Time64(_) => ColumnType::Time,
        DataType::Timestamp(_, None) => ColumnType::Timestamp,
        DataType::Timestamp(_, Some(_)) => ColumnType::Timestamptz,
        DataType::Interval(_) => ColumnType::Interval,
        _ if is_numeric_type(data_type) => ColumnType::Numeric { scale: get_static_scale(data_type) },
        _ if is_tagged_type(data_type) => match SqlType::from_arrow(data_type)? {
            sql_type if sql_type.contains_type(SqlType::is_empty_struct) => {
                bail!(Unsupported, "a table cannot store a row that has no fields")
            }
            sql_type => ColumnType::Described(sql_type),
        },
        _ => bail!(Unsupported, "a table cannot store values of type {data_type}"),
    })
}

/// Its values are stored like those of a `text[]`.
pub fn build_varchar_array_type() -> ColumnType {
    ColumnType::Described(SqlType::Array(SqlType::Varchar.into()))
}

pub fn is_varchar_array_name(type_name: &str) -> bool {
    use ast::DataType::{Array, CharVarying, CharacterVarying, Varchar};
    matches!(parse_type(type_name), Ok(Array(ast::ArrayElemTypeDef::SquareBracket(element_type, _)))
        if matches!(*element_type, Varchar(None) | CharacterVarying(None) | CharVarying(None)))
}

/// Makes `column` a `varchar` or a `varchar[]`, if that is the type that `logical_type` stands for.
pub fn restore_varchar_type(column: &mut Column, logical_type: &DataType) {
    if *logical_type == SqlType::Varchar.get_logical_type() {
        column.max_length = Some(plimsoll_planner::UNLIMITED_LENGTH);
    } else if *logical_type == SqlType::Array(SqlType::Varchar.into()).get_logical_type() {
        column.sql_type = build_varchar_array_type();
    }
}

pub fn get_data_type(column_type: ColumnType) -> DataType {
    match column_type {
        ColumnType::Boolean => DataType::Boolean,
        ColumnType::Smallint => DataType::Int16,
        ColumnType::Integer => DataType::Int32,
        ColumnType::Bigint => DataType::Int64,
        ColumnType::Real => DataType::Float32,
        ColumnType::DoublePrecision => DataType::Float64,
        ColumnType::Decimal { precision, scale } => DataType::Decimal128(precision, scale),
        ColumnType::Numeric { scale } => scale.map_or_else(build_numeric_type, build_scaled_numeric_type),
        ColumnType::Described(sql_type) => sql_type.get_physical_type(),
        ColumnType::Text => DataType::Utf8View,
        ColumnType::Bytea => DataType::BinaryView,
        ColumnType::Interval => DataType::Interval(IntervalUnit::MonthDayNano),
        ColumnType::Date => DataType::Date32,
        ColumnType::Time => DataType::Time64(TimeUnit::Microsecond),
        ColumnType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, None),
        ColumnType::Timestamptz => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
    }
}

/// Returns the columns of a new table that has `names`, and the types of `schema`. `has_declared_scale` takes a column's index.
pub fn build_columns(
    names: &[String],
    schema: &Schema,
    has_declared_scale: impl Fn(usize) -> bool,
) -> Result<Vec<Column>> {
    if names.is_empty() {
        bail!(Unsupported, "a table cannot store rows that have no columns");
    }
    let columns = names.iter().zip(schema.fields()).enumerate().map(|(index, (name, field))| {
        let sql_type = find_column_type(field.data_type())?;
        let has_scale = SqlType::from_arrow(field.data_type())?.contains_type(|part| {
            matches!(part, SqlType::Decimal { .. } | SqlType::Numeric { scale: Some(_) })
        });
        let has_inferred_scale = has_scale && !has_declared_scale(index);
        Ok(Column { has_inferred_scale, ..Column::new(index as u32 + 1, name, sql_type) })
    });
    columns.collect()
}
