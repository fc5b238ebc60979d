//! The schema of a new Delta table, and the layout of any table's new files.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::{Result, bail, error};
use serde_json::{Value, json};

use crate::column::is_same_name;
use crate::lake::write::{
    FileLayout, NewTable, PartitionTransform, TypedField, WriteColumn, build_field, build_list_types,
    build_map_types, build_primitive_types, build_struct_types,
};

pub const TIMESTAMP_NTZ: &str = "timestamp_ntz";
const PRIMITIVE_TYPES: [(&str, SqlType); 11] = [
    ("boolean", SqlType::Boolean),
    ("short", SqlType::Smallint),
    ("integer", SqlType::Integer),
    ("long", SqlType::Bigint),
    ("float", SqlType::Real),
    ("double", SqlType::Double),
    ("string", SqlType::Text),
    ("binary", SqlType::Bytes),
    ("date", SqlType::Date),
    ("timestamp", SqlType::TimestampTz),
    (TIMESTAMP_NTZ, SqlType::Timestamp),
];
/// The members of a field's metadata that demand something of a writer, each with the name of its feature.
const FIELD_FEATURES: [(&str, &str); 4] = [
    ("delta.invariants", "invariants"),
    ("delta.generationExpression", "generatedColumns"),
    ("delta.identity.start", "identityColumns"),
    ("CURRENT_DEFAULT", "allowColumnDefaults"),
];
/// Spark keeps `char(n)` and `varchar(n)` here, and enforces them.
const STRING_TYPE_KEY: &str = "__CHAR_VARCHAR_TYPE_STRING";
/// Only a table with column mapping may have them in a name.
const RESERVED_CHARACTERS: &str = " ,;{}()\n\t=";

/// `fields` have a name, a type and whether they are nullable.
fn format_struct<'a>(fields: impl Iterator<Item = (&'a str, &'a SqlType, bool)>) -> Result<Value> {
    let (mut names, mut members) = (HashSet::new(), Vec::new());
    for (name, sql_type, is_nullable) in fields {
        if name.contains(|character| RESERVED_CHARACTERS.contains(character)) {
            bail!(
                InvalidTableDefinition,
                "the name \"{name}\" has one of the characters {RESERVED_CHARACTERS:?}, which Delta reserves"
            );
        }
        if !names.insert(name.to_lowercase()) {
            bail!(
                DuplicateColumn,
                "Delta ignores letter case, so the name \"{name}\" is specified more than once"
            );
        }
        members.push(json!({"name": name, "type": format_type(name, sql_type)?, "nullable": is_nullable, "metadata": {}}));
    }
    Ok(json!({"type": "struct", "fields": members}))
}

fn format_type(name: &str, sql_type: &SqlType) -> Result<Value> {
    Ok(match sql_type {
        SqlType::Decimal { precision, scale } => format!("decimal({precision},{scale})").into(),
        SqlType::Array(element) => {
            json!({"type": "array", "elementType": format_type(name, element)?, "containsNull": true})
        }
        SqlType::Map(types) => json!({
            "type": "map",
            "keyType": format_type(name, &types[0])?,
            "valueType": format_type(name, &types[1])?,
            "valueContainsNull": true,
        }),
        SqlType::Struct(fields) => {
            format_struct(fields.iter().map(|(name, part)| (name.as_str(), part, true)))?
        }
        _ => match PRIMITIVE_TYPES.iter().find(|(_, other)| other == sql_type) {
            Some((type_name, _)) => (*type_name).into(),
            None => bail!(
                Unsupported,
                "\"{name}\" has the type {}, which Delta lacks; cast it",
                sql_type.get_name()
            ),
        },
    })
}

pub fn format_schema(table: &NewTable) -> Result<Value> {
    format_struct(
        table.columns.iter().map(|column| (column.name.as_str(), &column.sql_type, !column.is_not_null)),
    )
}

/// The error names what cannot be written.
fn convert_type(delta_type: &Value, has_mapping: bool) -> Result<(SqlType, DataType), String> {
    let convert_part = |type_key: &str, null_key: &str| {
        let (sql_type, data_type) = convert_type(&delta_type[type_key], has_mapping)?;
        Result::<_, String>::Ok((sql_type, build_field("", data_type, delta_type[null_key] == true, None)))
    };
    let parse_decimal = |name: &str| {
        let (precision, scale) = name.strip_prefix("decimal(")?.strip_suffix(')')?.split_once(',')?;
        Some(SqlType::Decimal {
            precision: precision.trim().parse().ok()?,
            scale: scale.trim().parse().ok()?,
        })
    };
    Ok(match delta_type.as_str().or(delta_type["type"].as_str()).unwrap_or_default() {
        "array" => build_list_types(convert_part("elementType", "containsNull")?),
        "map" => {
            build_map_types(convert_part("keyType", "")?, convert_part("valueType", "valueContainsNull")?)
        }
        "struct" if let Some(fields @ [_, ..]) = delta_type["fields"].as_array().map(Vec::as_slice) => {
            build_struct_types(
                fields
                    .iter()
                    .map(|field| convert_field(field, has_mapping, false))
                    .collect::<Result<_, _>>()?,
            )
        }
        name => {
            let primitive = PRIMITIVE_TYPES
                .iter()
                .find(|(other, _)| *other == name)
                .map(|(_, sql_type)| sql_type.clone());
            build_primitive_types(
                primitive.or_else(|| parse_decimal(name)).ok_or_else(|| format!("the type {name}"))?,
            )
        }
    })
}

fn find_varchar_length(field: &Value) -> Option<u32> {
    field["metadata"][STRING_TYPE_KEY].as_str()?.strip_prefix("varchar(")?.strip_suffix(')')?.parse().ok()
}

fn convert_field(field: &Value, has_mapping: bool, is_column: bool) -> Result<TypedField, String> {
    let metadata = &field["metadata"];
    if let Some((_, feature)) = FIELD_FEATURES.iter().find(|(key, _)| !metadata[key].is_null()) {
        return Err(format!("the feature {feature}"));
    }
    if let Some(type_name) =
        metadata[STRING_TYPE_KEY].as_str().filter(|_| !is_column || find_varchar_length(field).is_none())
    {
        return Err(format!("the type {type_name}"));
    }
    let (sql_type, data_type) = match field["type"] == "byte" && is_column {
        true => (SqlType::Smallint, DataType::Int8),
        false => convert_type(&field["type"], has_mapping)?,
    };
    let (name, id) = match has_mapping {
        true => (&metadata["delta.columnMapping.physicalName"], metadata["delta.columnMapping.id"].as_i64()),
        false => (&field["name"], None),
    };
    Ok((sql_type, build_field(name.as_str().unwrap_or_default(), data_type, field["nullable"] == true, id)))
}

pub fn build_layout(
    schema: &Value,
    keys: &[(usize, PartitionTransform)],
    has_mapping: bool,
) -> Result<FileLayout> {
    let mut columns = Vec::new();
    for field in schema["fields"].as_array().into_iter().flatten() {
        let name = field["name"].as_str().unwrap_or_default();
        let typed_field = convert_field(field, has_mapping, true).map_err(|subject| {
            error!(Unsupported, "writing column \"{name}\", which has {subject}, is not supported")
        })?;
        columns.push(WriteColumn {
            max_length: find_varchar_length(field),
            ..WriteColumn::new(name, typed_field)
        });
    }
    for WriteColumn { name, sql_type, field, .. } in keys.iter().map(|&(index, _)| &columns[index]) {
        if *sql_type == SqlType::Bytes
            || !sql_type.list_parts().is_empty()
            || *field.data_type() == DataType::Int8
        {
            bail!(
                Unsupported,
                "writing partition column \"{name}\", which is binary, nested or one byte, is not supported"
            );
        }
    }
    FileLayout::from_partition_columns(columns, keys)
}

/// Returns the keys for the `partitionColumns` of a table that has `schema`.
pub fn find_keys(schema: &Value, names: &[String]) -> Vec<(usize, PartitionTransform)> {
    let find_index = |name: &String| {
        schema["fields"]
            .as_array()?
            .iter()
            .position(|field| is_same_name(field["name"].as_str().unwrap_or_default(), name))
    };
    names.iter().filter_map(find_index).map(|index| (index, PartitionTransform::Identity)).collect()
}
