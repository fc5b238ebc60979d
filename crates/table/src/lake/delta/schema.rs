//! The columns of a Delta table, and the features that reading it needs.

use arrow::datatypes::{DataType, TimeUnit};
use delta_kernel::Snapshot;
use delta_kernel::schema::{DataType as DeltaType, PrimitiveType, StructField};
use delta_kernel::table_features::ColumnMappingMode;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail, error};

use crate::column::is_same_name;
use crate::{FieldId, TableColumn};

/// The kernel accepts the features that its own reader of data files implements, which this engine does not use.
/// A variant column is refused when it is read.
const READER_FEATURES: [&str; 8] = [
    "columnMapping",
    "deletionVectors",
    "timestampNtz",
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantType",
];

#[derive(PartialEq)]
pub struct DeltaSchema {
    pub columns: Vec<TableColumn>,
    /// By column, its key in the statistics and partition values of the log.
    pub physical_names: Vec<String>,
    pub partition_indexes: Vec<usize>,
}

impl DeltaSchema {
    pub fn new(snapshot: &Snapshot) -> Result<Self> {
        let (configuration, schema) = (snapshot.table_configuration(), snapshot.schema());
        for feature in configuration.protocol().reader_features().unwrap_or_default() {
            if !READER_FEATURES.contains(&feature.to_string().trim_end_matches("-preview")) {
                bail!(Unsupported, "the feature {feature} is not supported");
            }
        }
        let mode = configuration.column_mapping_mode();
        let convert_field = |(index, field): (usize, &StructField)| {
            Ok(TableColumn::from_log(
                identify_field(field, mode)?,
                field.name(),
                convert_type(field.data_type()),
                Some(index),
            ))
        };
        let columns: Vec<_> = schema.fields().enumerate().map(convert_field).collect::<Result<_>>()?;
        let find_column = |name: &String| {
            let index = columns.iter().position(|column| is_same_name(&column.name, name));
            index.ok_or_else(|| error!(DataCorrupted, "partition column \"{name}\" is not in the schema"))
        };
        Ok(Self {
            physical_names: schema.fields().map(|field| field.physical_name(mode).into()).collect(),
            partition_indexes: configuration
                .metadata()
                .partition_columns()
                .iter()
                .map(find_column)
                .collect::<Result<_>>()?,
            columns,
        })
    }
}

fn identify_field(field: &StructField, mode: ColumnMappingMode) -> Result<FieldId> {
    Ok(match (mode, field.column_mapping_id().map(i32::try_from)) {
        (ColumnMappingMode::Id, Some(Ok(id))) => {
            FieldId::Number { id, mapped_names: None, default_value: Scalar::Null }
        }
        (ColumnMappingMode::Id, _) => bail!(DataCorrupted, "column \"{}\" has no valid id", field.name()),
        (ColumnMappingMode::Name | ColumnMappingMode::None, _) => {
            FieldId::Name(field.physical_name(mode).into())
        }
    })
}

/// Returns the name of an unsupported type as the error.
fn convert_type(data_type: &DeltaType) -> Result<DataType, &'static str> {
    let primitive = match data_type {
        DeltaType::Primitive(primitive) => primitive,
        DeltaType::Variant(_) => return Err("variant"),
        DeltaType::Array(_) | DeltaType::Struct(_) | DeltaType::Map(_) => return Err("list, map or struct"),
    };
    Ok(match primitive {
        PrimitiveType::Boolean => DataType::Boolean,
        PrimitiveType::Byte | PrimitiveType::Short => DataType::Int16,
        PrimitiveType::Integer => DataType::Int32,
        PrimitiveType::Long => DataType::Int64,
        PrimitiveType::Float => DataType::Float32,
        PrimitiveType::Double => DataType::Float64,
        PrimitiveType::Decimal(decimal) => DataType::Decimal128(decimal.precision(), decimal.scale() as i8),
        PrimitiveType::String | PrimitiveType::Void => DataType::Utf8View,
        PrimitiveType::Binary => DataType::BinaryView,
        PrimitiveType::Date => DataType::Date32,
        PrimitiveType::Timestamp => DataType::Timestamp(TimeUnit::Microsecond, Some("UTC".into())),
        PrimitiveType::TimestampNtz => DataType::Timestamp(TimeUnit::Microsecond, None),
        PrimitiveType::IntervalYearMonth | PrimitiveType::IntervalDayTime => return Err("Delta's interval"),
    })
}
