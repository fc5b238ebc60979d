//! Encodes manifests and manifest lists of format versions 1 and 2.

use std::collections::{HashMap, HashSet};

use iceberg::spec::{NestedField, PartitionField, PartitionSpec, PrimitiveType, Schema, Transform, Type};
use plimsoll_expr::encode_shortest_integer;
use plimsoll_protocol::data_files::{Bounds, ColumnSummary, WrittenFile};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{Result, bail};
use serde_json::{Value, json};

use super::avro::{Encoder, define_field, define_optional_field, define_record, escape_name};
use crate::lake::iceberg::manifest_entry::{Record, visit_entries};

const ADDED_STATUS: i64 = 1;
/// The specification's value for a field that only format version 1 has.
const BLOCK_BYTES: i64 = 64 << 20;
const STATUSES: [&str; 3] = ["added", "existing", "deleted"];

/// What all manifests of one commit share.
pub struct ManifestEncoder<'a> {
    pub format_version: u64,
    pub snapshot_id: i64,
    pub schema: &'a Schema,
    pub spec: &'a PartitionSpec,
    pub table_properties: &'a HashMap<String, String>,
    /// The directory of the data files, as the metadata spells it.
    pub directory_path: &'a str,
}

/// An entry of a manifest list.
#[derive(Clone)]
pub struct ListedManifest {
    pub path: String,
    byte_count: i64,
    spec_id: i64,
    content: i64,
    /// Its own and its files' lowest. They are `None` in a new manifest, which gets that of the list.
    sequence_numbers: Option<[i64; 2]>,
    snapshot_id: i64,
    /// For each of [`STATUSES`].
    file_counts: [i64; 3],
    row_counts: [i64; 3],
    partitions: Option<Vec<PartitionSummary>>,
}

#[derive(Clone)]
struct PartitionSummary {
    has_null: bool,
    has_nan: Option<bool>,
    bounds: [Option<Vec<u8>>; 2],
}

fn count_decimal_bytes(precision: u32) -> usize {
    encode_shortest_integer(10i128.pow(precision) - 1).len()
}

fn is_float(value_type: &PrimitiveType) -> bool {
    matches!(value_type, PrimitiveType::Float | PrimitiveType::Double)
}

fn is_nan(value: &Scalar) -> bool {
    matches!(*value, Scalar::Float(bits) if f64::from_bits(bits).is_nan())
}

/// Returns Iceberg's binary form of one value.
fn encode_value(value: &Scalar, value_type: &PrimitiveType) -> Vec<u8> {
    match (value, value_type) {
        (&Scalar::Boolean(value), _) => vec![value.into()],
        (&Scalar::Integer(value), PrimitiveType::Int | PrimitiveType::Date) => {
            (value as i32).to_le_bytes().into()
        }
        (&Scalar::Integer(value), PrimitiveType::Decimal { .. }) => encode_shortest_integer(value),
        (&Scalar::Integer(value), _) => (value as i64).to_le_bytes().into(),
        (&Scalar::Float(bits), PrimitiveType::Float) => (f64::from_bits(bits) as f32).to_le_bytes().into(),
        (&Scalar::Float(bits), _) => bits.to_le_bytes().into(),
        (Scalar::Text(text), _) => text.as_bytes().into(),
        (Scalar::Binary(bytes), _) => bytes.clone(),
        (Scalar::Null | Scalar::Interval { .. }, _) => unreachable!("no key or bound has such a value"),
    }
}

fn write_partition_value(output: &mut Encoder, value: &Scalar, value_type: &PrimitiveType) {
    match (value, value_type) {
        (&Scalar::Integer(value), &PrimitiveType::Decimal { precision, .. }) => {
            output.0.extend(&value.to_be_bytes()[size_of::<i128>() - count_decimal_bytes(precision)..])
        }
        (&Scalar::Integer(value), _) => output.write_long(value as i64),
        (_, PrimitiveType::String | PrimitiveType::Binary) => {
            output.write_bytes(encode_value(value, value_type))
        }
        _ => output.0.extend(encode_value(value, value_type)),
    }
}

fn define_partition_type(field_id: i32, value_type: &PrimitiveType) -> Value {
    let name = format!("fixed_{field_id}");
    match *value_type {
        PrimitiveType::Date => json!({"type": "int", "logicalType": "date"}),
        PrimitiveType::Time => json!({"type": "long", "logicalType": "time-micros"}),
        PrimitiveType::Timestamp | PrimitiveType::Timestamptz => {
            json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": *value_type == PrimitiveType::Timestamptz})
        }
        PrimitiveType::Decimal { precision, scale } => json!({
            "type": "fixed", "name": name, "size": count_decimal_bytes(precision),
            "logicalType": "decimal", "precision": precision, "scale": scale,
        }),
        PrimitiveType::Uuid => json!({"type": "fixed", "name": name, "size": 16, "logicalType": "uuid"}),
        PrimitiveType::Fixed(size) => json!({"type": "fixed", "name": name, "size": size}),
        PrimitiveType::Binary => "bytes".into(),
        // Avro has the same names for the others.
        _ => value_type.to_string().into(),
    }
}

/// Defines a map from field ids, whose value has the id after `key_id`.
fn define_map_field(id: i32, name: &str, key_id: i32, value_type: &str) -> Value {
    let fields = vec![define_field(key_id, "key", "int"), define_field(key_id + 1, "value", value_type)];
    let entry = define_record(&format!("k{key_id}_v{}", key_id + 1), fields);
    define_optional_field(id, name, json!({"type": "array", "logicalType": "map", "items": entry}))
}

fn write_map<T>(output: &mut Encoder, entries: Vec<(i32, T)>, write_value: impl Fn(&mut Encoder, T)) {
    output.write_optional(Some(entries), |output, entries| {
        output.write_array(entries, |output, (id, value)| {
            output.write_long(id.into());
            write_value(output, value);
        })
    });
}

impl ManifestEncoder<'_> {
    /// The source of a `void` field may have been dropped.
    fn get_partition_type(&self, field: &PartitionField) -> PrimitiveType {
        let source = self.schema.field_by_id(field.source_id);
        match source.map(|source| field.transform.result_type(&source.field_type)) {
            Some(Ok(Type::Primitive(value_type))) => value_type,
            _ => PrimitiveType::Int,
        }
    }

    /// Returns the value of each field of the spec.
    fn list_partition_values<'a>(&self, file: &'a WrittenFile) -> Vec<Option<&'a Scalar>> {
        let mut values = file.key_values.iter();
        let get_value = |field: &PartitionField| match field.transform {
            Transform::Void => None,
            _ => values.next().filter(|value| **value != Scalar::Null),
        };
        self.spec.fields().iter().map(get_value).collect()
    }

    fn get_metrics_mode(&self, field: &NestedField) -> String {
        let names = [
            format!("write.metadata.metrics.column.{}", field.name),
            "write.metadata.metrics.default".into(),
        ];
        names
            .iter()
            .find_map(|name| self.table_properties.get(name))
            .map(|mode| mode.to_lowercase())
            .unwrap_or_default()
    }

    fn define_entry(&self, partition_types: &[PrimitiveType]) -> Value {
        let mut names = HashSet::new();
        let partition_fields = self.spec.fields().iter().zip(partition_types).map(|(field, value_type)| {
            // Two names can have the same escaped form. Readers find a field by its id.
            let mut name = escape_name(&field.name);
            while !names.insert(name.clone()) {
                name.push('_');
            }
            define_optional_field(field.field_id, &name, define_partition_type(field.field_id, value_type))
        });
        let mut file_fields = vec![
            define_field(134, "content", "int"),
            define_field(100, "file_path", "string"),
            define_field(101, "file_format", "string"),
            define_field(102, "partition", define_record("r102", partition_fields.collect())),
            define_field(103, "record_count", "long"),
            define_field(104, "file_size_in_bytes", "long"),
            define_map_field(109, "value_counts", 119, "long"),
            define_map_field(110, "null_value_counts", 121, "long"),
            define_map_field(137, "nan_value_counts", 138, "long"),
            define_map_field(125, "lower_bounds", 126, "bytes"),
            define_map_field(128, "upper_bounds", 129, "bytes"),
        ];
        file_fields
            .extend((self.format_version == 1).then(|| define_field(105, "block_size_in_bytes", "long")));
        let fields = vec![
            define_field(0, "status", "int"),
            define_optional_field(1, "snapshot_id", "long"),
            define_optional_field(3, "sequence_number", "long"),
            define_optional_field(4, "file_sequence_number", "long"),
            define_field(2, "data_file", define_record("r2", file_fields)),
        ];
        define_record("manifest_entry", fields)
    }

    /// `metrics_modes` has an entry for each column.
    fn write_statistics(&self, output: &mut Encoder, file: &WrittenFile, metrics_modes: &[String]) {
        let (mut counts, mut bounds) = (<[Vec<_>; 3]>::default(), <[Vec<_>; 2]>::default());
        for ((field, summary), mode) in
            self.schema.as_struct().fields().iter().zip(&file.columns).zip(metrics_modes)
        {
            let Some(value_type) = field.field_type.as_primitive_type().filter(|_| mode != "none") else {
                continue;
            };
            let ColumnSummary { null_count, nan_count, .. } = *summary;
            let values = [Some(file.row_count), Some(null_count), is_float(value_type).then_some(nan_count)];
            for (counts, count) in counts.iter_mut().zip(values) {
                counts.extend(count.map(|count| (field.id, count as i64)));
            }
            let values = summary.bounds.get_known_values().filter(|_| mode != "counts");
            for (bounds, value) in bounds.iter_mut().zip(values.into_iter().flatten()) {
                bounds.push((field.id, encode_value(value, value_type)));
            }
        }
        counts.into_iter().for_each(|counts| write_map(output, counts, Encoder::write_long));
        bounds.into_iter().for_each(|bounds| write_map(output, bounds, Encoder::write_bytes));
    }

    /// Returns the content of a manifest at `path` that adds `files`, which inherit its sequence number, and its entry.
    pub fn encode_manifest(&self, path: String, files: &[WrittenFile]) -> (Vec<u8>, ListedManifest) {
        let partition_types =
            Vec::from_iter(self.spec.fields().iter().map(|field| self.get_partition_type(field)));
        let metrics_modes =
            Vec::from_iter(self.schema.as_struct().fields().iter().map(|field| self.get_metrics_mode(field)));
        let (mut output, mut summaries) =
            (Encoder::default(), vec![ColumnSummary::default(); partition_types.len()]);
        for file in files {
            output.write_long(ADDED_STATUS);
            [Some(self.snapshot_id), None, None]
                .into_iter()
                .for_each(|id| output.write_optional(id, Encoder::write_long));
            output.write_long(0);
            output.write_bytes(format!("{}/{}", self.directory_path, file.path));
            output.write_bytes("PARQUET");
            for ((value, value_type), summary) in
                self.list_partition_values(file).into_iter().zip(&partition_types).zip(&mut summaries)
            {
                output
                    .write_optional(value, |output, value| write_partition_value(output, value, value_type));
                match value {
                    None => summary.null_count += 1,
                    Some(value) if is_nan(value) => summary.nan_count += 1,
                    Some(value) => {
                        summary.bounds.include_bounds(Bounds::Known([value.clone(), value.clone()]))
                    }
                }
            }
            [file.row_count, file.byte_count].into_iter().for_each(|count| output.write_long(count as i64));
            self.write_statistics(&mut output, file, &metrics_modes);
            if self.format_version == 1 {
                output.write_long(BLOCK_BYTES);
            }
        }
        let properties = vec![
            ("schema", json!(self.schema).to_string()),
            ("schema-id", self.schema.schema_id().to_string()),
            ("partition-spec", json!(self.spec.fields()).to_string()),
            ("partition-spec-id", self.spec.spec_id().to_string()),
            ("format-version", self.format_version.to_string()),
            ("content", "data".into()),
        ];
        let content = output.finish_file(&self.define_entry(&partition_types), properties, files.len());
        let partitions =
            summaries.iter().zip(&partition_types).map(|(summary, value_type)| PartitionSummary {
                has_null: summary.null_count > 0,
                has_nan: Some(summary.nan_count > 0),
                bounds: [0, 1]
                    .map(|index| Some(encode_value(&summary.bounds.get_known_values()?[index], value_type))),
            });
        let manifest = ListedManifest {
            path,
            byte_count: content.len() as i64,
            spec_id: self.spec.spec_id().into(),
            content: 0,
            sequence_numbers: None,
            snapshot_id: self.snapshot_id,
            file_counts: [files.len() as i64, 0, 0],
            row_counts: [files.iter().map(|file| file.row_count as i64).sum(), 0, 0],
            partitions: Some(partitions.collect()),
        };
        (content, manifest)
    }
}

impl ListedManifest {
    /// Returns `None` if `entry` lacks a field that format version 2 requires.
    fn from_entry(mut entry: Record) -> Option<Self> {
        let get_counts = |unit| {
            let [added, existing, deleted] =
                STATUSES.map(|status| entry.get_integer(&format!("{status}_{unit}_count")));
            Some([added?, existing?, deleted?])
        };
        let convert_summary = |summary: Record| PartitionSummary {
            has_null: summary.get_boolean("contains_null").unwrap_or(true),
            has_nan: summary.get_boolean("contains_nan"),
            bounds: ["lower_bound", "upper_bound"].map(|name| summary.get_bytes(name).map(Vec::from)),
        };
        Some(Self {
            path: entry.get_text("manifest_path")?.into(),
            byte_count: entry.get_integer("manifest_length")?,
            spec_id: entry.get_integer("partition_spec_id")?,
            content: entry.get_integer("content").unwrap_or(0),
            sequence_numbers: Some(
                ["sequence_number", "min_sequence_number"].map(|name| entry.get_integer(name).unwrap_or(0)),
            ),
            snapshot_id: entry.get_integer("added_snapshot_id")?,
            file_counts: get_counts("files")?,
            row_counts: get_counts("rows")?,
            partitions: entry
                .take_records("partitions")
                .map(|summaries| summaries.into_iter().map(convert_summary).collect()),
        })
    }

    fn write_entry(&self, output: &mut Encoder, sequence_number: i64) {
        output.write_bytes(&self.path);
        let sequence_numbers = self.sequence_numbers.unwrap_or([sequence_number; 2]);
        let numbers = [
            &[self.byte_count, self.spec_id, self.content][..],
            &sequence_numbers,
            &[self.snapshot_id],
            &self.file_counts,
            &self.row_counts,
        ];
        numbers.concat().into_iter().for_each(|number| output.write_long(number));
        output.write_optional(self.partitions.clone(), |output, summaries| {
            output.write_array(summaries, |output, summary| {
                output.write_boolean(summary.has_null);
                output.write_optional(summary.has_nan, Encoder::write_boolean);
                summary
                    .bounds
                    .into_iter()
                    .for_each(|bound| output.write_optional(bound, Encoder::write_bytes));
            })
        });
    }
}

/// Returns the manifests of a list that a later snapshot still needs.
pub fn parse_live_manifests(bytes: &[u8]) -> Result<Vec<ListedManifest>> {
    let mut manifests = Vec::new();
    visit_entries(bytes, |entry| {
        let is_encrypted = entry.has_bytes("key_metadata");
        let Some(manifest) = ListedManifest::from_entry(entry).filter(|_| !is_encrypted) else {
            bail!(
                Unsupported,
                "writing to a table whose manifests are encrypted, or are listed without their counts, is not supported"
            )
        };
        manifests.extend((manifest.file_counts[..2] != [0, 0]).then_some(manifest));
        Ok(())
    })?;
    Ok(manifests)
}

/// `sequence_number` is 0 in format version 1.
pub fn encode_manifest_list(
    manifests: &[ListedManifest],
    sequence_number: i64,
    properties: Vec<(&str, String)>,
) -> Vec<u8> {
    let summary_fields = vec![
        define_field(509, "contains_null", "boolean"),
        define_optional_field(518, "contains_nan", "boolean"),
        define_optional_field(510, "lower_bound", "bytes"),
        define_optional_field(511, "upper_bound", "bytes"),
    ];
    let mut fields = vec![
        define_field(500, "manifest_path", "string"),
        define_field(501, "manifest_length", "long"),
        define_field(502, "partition_spec_id", "int"),
        define_field(517, "content", "int"),
        define_field(515, "sequence_number", "long"),
        define_field(516, "min_sequence_number", "long"),
        define_field(503, "added_snapshot_id", "long"),
    ];
    for (first_id, unit, count_type) in [(504, "files", "int"), (512, "rows", "long")] {
        fields.extend(
            STATUSES
                .iter()
                .zip(first_id..)
                .map(|(status, id)| define_field(id, &format!("{status}_{unit}_count"), count_type)),
        );
    }
    let summaries =
        json!({"type": "array", "element-id": 508, "items": define_record("r508", summary_fields)});
    fields.push(define_optional_field(507, "partitions", summaries));
    let mut output = Encoder::default();
    manifests.iter().for_each(|manifest| manifest.write_entry(&mut output, sequence_number));
    output.finish_file(&define_record("manifest_file", fields), properties, manifests.len())
}
