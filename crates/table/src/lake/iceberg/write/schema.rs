//! The schema and the partition spec of a new table, and the layout of any table's new files.

use std::sync::Arc;

use arrow::datatypes::DataType;
use iceberg::spec::{
    ListType, MapType, NestedField, NestedFieldRef, PartitionSpec, PrimitiveType, Schema, StructType,
    TableMetadata, Transform, Type,
};
use plimsoll_expr::SqlType;
use plimsoll_protocol::data_files::UUID_ANNOTATION;
use plimsoll_protocol::{Error, Result, bail, error};
use serde_json::Value;

use crate::lake::iceberg::schema::convert_type;
use crate::lake::write::{
    FileLayout, NewTable, TypedField, WriteColumn, build_field, build_list_types, build_map_types,
    build_primitive_types, build_struct_types,
};

fn convert_definition_error(source: iceberg::Error) -> Error {
    error!(InvalidTableDefinition, "{}", source.message())
}

/// Its ids follow `last_id`.
fn create_field(name: &str, sql_type: &SqlType, is_required: bool, last_id: &mut i32) -> NestedFieldRef {
    *last_id += 1;
    let id = *last_id;
    let field_type = match sql_type {
        SqlType::Array(element) => {
            Type::List(ListType::new(create_field("element", element, false, last_id)))
        }
        SqlType::Map(types) => Type::Map(MapType::new(
            create_field("key", &types[0], true, last_id),
            create_field("value", &types[1], false, last_id),
        )),
        SqlType::Struct(fields) => Type::Struct(StructType::new(
            fields.iter().map(|(name, part)| create_field(name, part, false, last_id)).collect(),
        )),
        _ => Type::Primitive(match *sql_type {
            SqlType::Boolean => PrimitiveType::Boolean,
            SqlType::Smallint | SqlType::Integer => PrimitiveType::Int,
            SqlType::Bigint => PrimitiveType::Long,
            SqlType::Decimal { precision, scale } => {
                PrimitiveType::Decimal { precision: precision.into(), scale: scale as u32 }
            }
            SqlType::Real => PrimitiveType::Float,
            SqlType::Double => PrimitiveType::Double,
            SqlType::Bytes => PrimitiveType::Binary,
            SqlType::Date => PrimitiveType::Date,
            SqlType::Time => PrimitiveType::Time,
            SqlType::Timestamp => PrimitiveType::Timestamp,
            SqlType::TimestampTz => PrimitiveType::Timestamptz,
            _ => PrimitiveType::String,
        }),
    };
    Arc::new(NestedField::new(id, name, field_type, is_required))
}

/// Java binds every partition spec of a table to the current schema, and fails if a field's name is that of another column
/// than its source. So in a replacement a column keeps the id of its name, even with another type.
pub fn create_schema(table: &NewTable, replaced: Option<&TableMetadata>) -> Result<Schema> {
    let earlier_columns = replaced.map(|metadata| metadata.current_schema().as_struct());
    let specs = replaced.into_iter().flat_map(TableMetadata::partition_specs_iter);
    let keys = Vec::from_iter(specs.flat_map(|spec| spec.fields()));
    let (mut last_id, mut fields) = (replaced.map_or(0, TableMetadata::last_column_id), Vec::new());
    for column in &table.columns {
        let mut named_keys = keys.iter().filter(|key| key.name == column.name);
        let earlier = earlier_columns.and_then(|columns| columns.field_by_name(&column.name));
        let identity_key = named_keys.clone().find(|key| key.transform == Transform::Identity);
        let id = earlier.map(|earlier| earlier.id).or(identity_key.map(|key| key.source_id));
        if named_keys.any(|key| Some(key.source_id) != id) {
            bail!(
                InvalidTableDefinition,
                "column \"{}\" has the name of an earlier partition field of the table",
                column.name
            );
        }
        let field = create_field(&column.name, &column.sql_type, column.is_not_null, &mut last_id);
        fields.push(Arc::new(NestedField { id: id.unwrap_or(field.id), ..Arc::unwrap_or_clone(field) }));
        last_id -= i32::from(id.is_some() && column.sql_type.list_parts().is_empty());
    }
    Schema::builder().with_fields(fields).build().map_err(convert_definition_error)
}

/// The fields have the names that Trino and Spark give them.
pub fn create_partition_spec(table: &NewTable, schema: &Schema) -> Result<PartitionSpec> {
    let mut builder = PartitionSpec::builder(schema.clone());
    for &(index, transform) in &table.partitioning {
        let source_name = &table.columns[index].name;
        let name = match transform {
            Transform::Identity => source_name.clone(),
            Transform::Bucket(_) => format!("{source_name}_bucket"),
            Transform::Truncate(_) => format!("{source_name}_trunc"),
            Transform::Void => format!("{source_name}_null"),
            _ => format!("{source_name}_{transform}"),
        };
        builder =
            builder.add_partition_field(source_name, name, transform).map_err(convert_definition_error)?;
    }
    builder.build().map_err(convert_definition_error)
}

/// The error is the name of a type that cannot be written.
fn convert_field(field: &NestedField, is_column: bool) -> Result<TypedField, String> {
    let convert_part = |part: &NestedFieldRef| convert_field(part, false);
    let (sql_type, data_type) = match &*field.field_type {
        Type::Primitive(PrimitiveType::Uuid) if is_column => (SqlType::Text, DataType::FixedSizeBinary(16)),
        &Type::Primitive(PrimitiveType::Fixed(length)) if is_column => {
            (SqlType::Bytes, DataType::FixedSizeBinary(length as i32))
        }
        Type::Primitive(
            PrimitiveType::Uuid
            | PrimitiveType::Fixed(_)
            | PrimitiveType::TimestampNs
            | PrimitiveType::TimestamptzNs,
        )
        | Type::Variant(_) => return Err(field.field_type.to_string()),
        Type::Primitive(primitive) => build_primitive_types(
            SqlType::from_arrow(&convert_type(primitive)).map_err(|error| error.message.to_string())?,
        ),
        Type::List(list) => build_list_types(convert_part(&list.element_field)?),
        Type::Map(map) => build_map_types(convert_part(&map.key_field)?, convert_part(&map.value_field)?),
        Type::Struct(members) if members.fields().is_empty() => return Err("empty struct".into()),
        Type::Struct(members) => {
            build_struct_types(members.fields().iter().map(convert_part).collect::<Result<_, _>>()?)
        }
    };
    let mut stored_field = build_field(&field.name, data_type, !field.required, Some(field.id.into()));
    if *field.field_type == Type::Primitive(PrimitiveType::Uuid) {
        stored_field.metadata_mut().insert(UUID_ANNOTATION.0.into(), UUID_ANNOTATION.1.into());
    }
    Ok((sql_type, stored_field))
}

/// Returns the column's `write-default` as a quoted literal.
fn format_default(field: &NestedField) -> Result<Option<String>> {
    let Some(default) = field.write_default.clone() else { return Ok(None) };
    let is_binary =
        matches!(*field.field_type, Type::Primitive(PrimitiveType::Binary | PrimitiveType::Fixed(_)));
    let text = match default.try_into_json(&field.field_type) {
        Ok(Value::String(digits)) if is_binary => format!("\\x{digits}"),
        Ok(Value::String(text)) => text,
        Ok(value @ (Value::Bool(_) | Value::Number(_))) => value.to_string(),
        _ => bail!(Unsupported, "the write-default of column \"{}\" is not supported", field.name),
    };
    Ok(Some(format!("'{}'", text.replace('\'', "''"))))
}

/// A `void` field of `spec` has no key.
pub fn build_layout(schema: &Schema, spec: &PartitionSpec) -> Result<FileLayout> {
    let (fields, mut columns, mut keys) = (schema.as_struct().fields(), Vec::new(), Vec::new());
    for field in fields {
        let typed_field = convert_field(field, true).map_err(|type_name| {
            error!(Unsupported, "writing the type {type_name} in column \"{}\" is not supported", field.name)
        })?;
        columns.push(WriteColumn {
            default_sql: format_default(field)?,
            ..WriteColumn::new(&field.name, typed_field)
        });
    }
    for key in spec.fields().iter().filter(|key| key.transform != Transform::Void) {
        let index = fields.iter().position(|field| field.id == key.source_id);
        let is_valid = |&index: &usize| {
            !matches!(key.transform, Transform::Unknown | Transform::Bucket(0) | Transform::Truncate(0))
                && key.transform.result_type(&fields[index].field_type).is_ok()
        };
        let Some(index) = index.filter(is_valid) else {
            bail!(
                Unsupported,
                "writing partition field \"{}\" is not supported: its transform is unknown or invalid, or its source is no column",
                key.name
            )
        };
        keys.push((index, key.transform));
    }
    Ok(FileLayout { columns, keys, has_key_directories: false })
}
