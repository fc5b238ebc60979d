//! The columns of a Delta table, and the features that reading it needs.

use arrow::datatypes::{DataType, TimeUnit};
use delta_kernel::Snapshot;
use delta_kernel::schema::{DataType as DeltaType, PrimitiveType, StructField};
use delta_kernel::table_features::ColumnMappingMode;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::GroupKind;

use crate::column::is_same_name;
use crate::lake::nested_columns::build_nested_column;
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
        let columns =
            schema.fields().enumerate().map(|(index, field)| convert_field(field, mode, Some(index)));
        let columns: Vec<_> = columns.collect::<Result<_>>()?;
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

fn convert_field(
    field: &StructField,
    mode: ColumnMappingMode,
    statistics_index: Option<usize>,
) -> Result<TableColumn> {
    convert_column(identify_field(field, mode)?, field.name(), field.data_type(), mode, statistics_index)
}

fn convert_column(
    id: FieldId,
    name: &str,
    data_type: &DeltaType,
    mode: ColumnMappingMode,
    statistics_index: Option<usize>,
) -> Result<TableColumn> {
    // Files identify elements, keys and values by their position.
    let convert_part = |part_type| convert_column(id.clone(), name, part_type, mode, None);
    let (kind, parts) = match data_type {
        DeltaType::Primitive(primitive) => {
            return Ok(TableColumn::from_log(id, name, convert_type(primitive), statistics_index));
        }
        DeltaType::Variant(_) => return Ok(TableColumn::from_log(id, name, Err("variant"), None)),
        DeltaType::Array(array) => (GroupKind::Array, vec![convert_part(array.element_type())?]),
        DeltaType::Map(map) => {
            (GroupKind::Map, vec![convert_part(map.key_type())?, convert_part(map.value_type())?])
        }
        DeltaType::Struct(members) => (
            GroupKind::Struct,
            members.fields().map(|field| convert_field(field, mode, None)).collect::<Result<_>>()?,
        ),
    };
    Ok(build_nested_column(id, name, kind, parts))
}

/// Returns the name of an unsupported type as the error.
fn convert_type(primitive: &PrimitiveType) -> Result<DataType, &'static str> {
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
