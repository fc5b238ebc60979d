//! Iceberg's columns and values.

use arrow::datatypes::{DataType, TimeUnit};
use iceberg::spec::{
    Literal, NameMapping, NestedField, PrimitiveLiteral, PrimitiveType, SchemaRef, TableMetadata, Type,
};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, error};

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

    pub fn convert_field(&self, field: &NestedField, statistics_index: Option<usize>) -> TableColumn {
        let mapped_names = self.name_mapping.as_ref().map(|mapping| {
            let entries = mapping.fields().iter().filter(|entry| entry.field_id() == Some(field.id));
            entries.flat_map(|entry| entry.names()).cloned().collect()
        });
        let (default_value, data_type) =
            match convert_value(field.initial_default.as_ref(), &field.field_type) {
                Some(value) => (value, convert_type(&field.field_type)),
                None => (Scalar::Null, Err("a nested or nanosecond type with an initial-default")),
            };
        TableColumn::from_log(
            FieldId::Number { id: field.id, mapped_names, default_value },
            &field.name,
            data_type,
            statistics_index,
        )
    }
}

/// Returns the name of an unsupported type as the error.
fn convert_type(field_type: &Type) -> Result<DataType, &'static str> {
    let primitive = match field_type {
        Type::Primitive(primitive) => primitive,
        Type::Variant(_) => return Err("variant"),
        Type::Struct(_) | Type::List(_) | Type::Map(_) => return Err("list, map or struct"),
    };
    Ok(match primitive {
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
    })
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
