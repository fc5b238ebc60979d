//! Iceberg's columns and values.

use arrow::datatypes::{DataType, TimeUnit};
use iceberg::spec::{
    Literal, MappedField, NameMapping, NestedField, PrimitiveLiteral, PrimitiveType, SchemaRef,
    TableMetadata, Type,
};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, error};
use plimsoll_scan::GroupKind;

use crate::column::PartitionRole;
use crate::lake::nested_columns::build_nested_column;
use crate::{FieldId, TableColumn};

const NAME_MAPPING_PROPERTY: &str = "schema.name-mapping.default";
const DAY_MICROSECONDS: i128 = 86_400_000_000;

#[derive(PartialEq)]
pub struct IcebergSchema {
    pub columns: Vec<TableColumn>,
    schema: SchemaRef,
    name_mapping: Option<NameMapping>,
}

impl IcebergSchema {
    pub fn new(metadata: &TableMetadata, schema: SchemaRef) -> Result<Self> {
        let name_mapping =
            metadata.properties().get(NAME_MAPPING_PROPERTY).map(|json| serde_json::from_str(json));
        let name_mapping = name_mapping
            .transpose()
            .map_err(|source| error!(DataCorrupted, "{NAME_MAPPING_PROPERTY} is invalid: {source}"))?;
        let mut converted = Self { columns: Vec::new(), schema, name_mapping };
        converted.columns = converted
            .iterate_fields()
            .enumerate()
            .map(|(index, field)| converted.convert_field(field, Some(index)))
            .collect();
        Ok(converted)
    }

    /// Returns the field of each of the columns.
    pub fn iterate_fields(&self) -> impl Iterator<Item = &NestedField> {
        self.schema.as_struct().fields().iter().map(AsRef::as_ref)
    }

    /// Returns a column, or a field of a struct at any depth.
    pub fn find_field(&self, id: i32) -> Option<(&NestedField, &TableColumn)> {
        let mut pending = Vec::from_iter(self.iterate_fields().zip(&self.columns));
        while let Some((field, column)) = pending.pop() {
            match &*field.field_type {
                _ if field.id == id => return Some((field, column)),
                Type::Struct(members) => {
                    pending.extend(members.fields().iter().map(AsRef::as_ref).zip(&column.parts))
                }
                _ => {}
            }
        }
        None
    }

    pub fn convert_field(&self, field: &NestedField, statistics_index: Option<usize>) -> TableColumn {
        let mapping = self.name_mapping.as_ref().map(|mapping| Vec::from_iter(mapping.fields()));
        convert_mapped_field(field, mapping.as_deref(), statistics_index)
    }
}

/// `mapping` has the name mapping's entries for the field and its siblings.
fn convert_mapped_field(
    field: &NestedField,
    mapping: Option<&[&MappedField]>,
    statistics_index: Option<usize>,
) -> TableColumn {
    let entries = mapping.map(|mapping| mapping.iter().filter(|entry| entry.field_id() == Some(field.id)));
    let mapped_names =
        entries.clone().map(|entries| entries.flat_map(|entry| entry.names()).cloned().collect());
    let part_mapping =
        entries.map(|entries| Vec::from_iter(entries.flat_map(|entry| entry.fields()).map(AsRef::as_ref)));
    let default_value = convert_value(field.initial_default.as_ref(), &field.field_type);
    let id = FieldId::Number {
        id: field.id,
        mapped_names,
        default_value: default_value.clone().unwrap_or(Scalar::Null),
    };
    let build_column =
        |data_type| TableColumn::from_log(id.clone(), &field.name, data_type, statistics_index);
    let (kind, parts) = match &*field.field_type {
        _ if default_value.is_none() => {
            return build_column(Err("a nested or nanosecond type with an initial-default"));
        }
        Type::Primitive(primitive) => {
            // pyiceberg rounds a partition value of type `double` to 32 bits.
            let is_rounded = *primitive == PrimitiveType::Double;
            let partition_role = if is_rounded { PartitionRole::Label } else { PartitionRole::Fallback };
            return TableColumn { partition_role, ..build_column(Ok(convert_type(primitive))) };
        }
        Type::Variant(_) => return build_column(Err("variant")),
        Type::List(list) => (GroupKind::Array, vec![&list.element_field]),
        Type::Map(map) => (GroupKind::Map, vec![&map.key_field, &map.value_field]),
        Type::Struct(members) => (GroupKind::Struct, members.fields().iter().collect()),
    };
    let parts = parts.into_iter().map(|part| convert_mapped_field(part, part_mapping.as_deref(), None));
    build_nested_column(id, &field.name, kind, parts.collect())
}

pub fn convert_type(primitive: &PrimitiveType) -> DataType {
    match primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Int => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        &PrimitiveType::Decimal { precision, scale } => DataType::Decimal128(precision as u8, scale as i8),
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Time => DataType::Time64(TimeUnit::Microsecond),
        PrimitiveType::Timestamp | PrimitiveType::TimestampNs => {
            DataType::Timestamp(TimeUnit::Microsecond, None)
        }
        PrimitiveType::Timestamptz | PrimitiveType::TimestamptzNs => {
            DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into()))
        }
        PrimitiveType::String | PrimitiveType::Uuid => DataType::Utf8View,
        PrimitiveType::Fixed(_) | PrimitiveType::Binary => DataType::BinaryView,
    }
}

/// Like [`convert_primitive`], for a value that may be NULL.
fn convert_value(value: Option<&Literal>, field_type: &Type) -> Option<Scalar> {
    match value {
        None => Some(Scalar::Null),
        Some(Literal::Primitive(value)) => convert_primitive(value, field_type),
        Some(_) => None,
    }
}

/// Converts a value of `field_type`, or of a type that was promoted to it. Returns `None` unless that is exact.
pub fn convert_primitive(value: &PrimitiveLiteral, field_type: &Type) -> Option<Scalar> {
    use PrimitiveType::{Timestamp, TimestampNs, TimestamptzNs};
    Some(match (value, field_type.as_primitive_type()?) {
        (&PrimitiveLiteral::Int(days), Timestamp | TimestampNs) => {
            Scalar::Integer(i128::from(days) * DAY_MICROSECONDS)
        }
        (&PrimitiveLiteral::Long(value), TimestampNs | TimestamptzNs) => {
            Scalar::Integer((value % 1000 == 0).then_some(value / 1000)?.into())
        }
        _ => widen_primitive(value),
    })
}

/// Returns a value that promoting an `int` or a `float` does not change.
pub fn widen_primitive(value: &PrimitiveLiteral) -> Scalar {
    match value {
        &PrimitiveLiteral::Boolean(value) => Scalar::Boolean(value),
        &PrimitiveLiteral::Int(value) => Scalar::Integer(value.into()),
        &PrimitiveLiteral::Long(value) => Scalar::Integer(value.into()),
        &PrimitiveLiteral::Int128(value) => Scalar::Integer(value),
        PrimitiveLiteral::Float(value) => Scalar::Float(f64::from(value.0).to_bits()),
        PrimitiveLiteral::Double(value) => Scalar::Float(value.0.to_bits()),
        PrimitiveLiteral::String(text) => Scalar::Text(text.clone()),
        PrimitiveLiteral::Binary(bytes) => Scalar::Binary(bytes.clone()),
        &PrimitiveLiteral::UInt128(value) => Scalar::Text(uuid::Uuid::from_u128(value).to_string()),
        PrimitiveLiteral::AboveMax | PrimitiveLiteral::BelowMin => {
            unreachable!("only predicates have these values")
        }
    }
}
