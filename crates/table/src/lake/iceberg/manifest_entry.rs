//! Decodes the entries of a manifest.
//!
//! The `iceberg` crate's parser validates a manifest's partition spec as if it were new, which fails for a version 1
//! table that has dropped a partition field. It also matches partition values by names that writers have escaped.

use std::collections::{HashMap, HashSet};

use apache_avro::types::Value;
use apache_avro::validator::{RecordFieldNameValidator, set_record_field_name_validator};
use iceberg::spec::{Datum, PrimitiveLiteral, Type};
use memchr::memmem;
use plimsoll_protocol::{Result, bail, error};

const DELETED_STATUS: i64 = 2;

/// An Avro record. Each getter returns `None` for a field that is absent or null.
pub struct Record(Vec<(String, Value)>);

fn remove_union(value: &Value) -> &Value {
    if let Value::Union(_, value) = value { value } else { value }
}

fn get_integer(value: &Value) -> Option<i64> {
    match *remove_union(value) {
        Value::Int(value) => Some(value.into()),
        Value::Long(value) => Some(value),
        _ => None,
    }
}

/// Writers leave letters outside ASCII in the names of partition fields.
struct AnyName;

impl RecordFieldNameValidator for AnyName {
    fn validate(&self, _: &str) -> apache_avro::AvroResult<()> {
        Ok(())
    }
}

/// Must be called before the process parses its first Avro file.
pub fn configure_avro() {
    _ = set_record_field_name_validator(Box::new(AnyName));
}

/// Returns the entries of live files, each with the fields of its `data_file`.
pub fn iterate_live_entries(bytes: &mut [u8]) -> Result<impl Iterator<Item = Result<Record>>> {
    // The header and each block end with the same marker.
    let header_length = bytes.last_chunk::<16>().and_then(|marker| memmem::find(bytes, marker));
    let header = &mut bytes[..header_length.unwrap_or(0)];
    remove_fixed_annotations(header);
    rename_repeated_definitions(header);
    let convert_error = |source| error!(DataCorrupted, "the manifest is not a valid Avro file: {source}");
    let convert_entry = move |value: apache_avro::AvroResult<Value>| {
        let Value::Record(fields) = value.map_err(convert_error)? else {
            bail!(DataCorrupted, "an entry is not a record")
        };
        let flatten_field = |field| match field {
            (name, Value::Record(fields)) if name == "data_file" => fields,
            field => vec![field],
        };
        Ok(Record(fields.into_iter().flat_map(flatten_field).collect()))
    };
    let entries = apache_avro::Reader::new(&*bytes).map_err(convert_error)?.map(convert_entry);
    Ok(entries.filter(|entry| {
        !entry.as_ref().is_ok_and(|entry| entry.get_integer("status") == Some(DELETED_STATUS))
    }))
}

/// `apache_avro` decodes a `fixed` that is annotated as a UUID as if it had a length, and cannot resolve a reference
/// to one that is annotated as a decimal.
fn remove_fixed_annotations(header: &mut [u8]) {
    for start in find_json_values(header, "logicalType", &["uuid", "decimal"]) {
        header[start] = b'_';
    }
}

/// pyiceberg defines a `fixed` again for each field of that type, which Avro forbids.
fn rename_repeated_definitions(header: &mut [u8]) {
    let mut names = HashSet::new();
    let starts = find_json_values(header, "name", &["decimal_", "fixed_", "uuid_"]);
    for (start, number) in starts.into_iter().zip(0..=u16::MAX) {
        if !names.insert(Vec::from_iter(header[start..].iter().copied().take_while(|&byte| byte != b'"'))) {
            let prefix = format!("_{number:04x}");
            header[start..][..prefix.len()].copy_from_slice(prefix.as_bytes());
        }
    }
}

/// Returns the offsets of the string values of `key` that start with one of `prefixes`.
fn find_json_values(header: &[u8], key: &str, prefixes: &[&str]) -> Vec<usize> {
    let mut starts = Vec::new();
    for prefix in prefixes {
        for space in ["", " "] {
            let pattern = format!(r#""{key}":{space}"{prefix}"#);
            starts.extend(
                memmem::find_iter(header, &pattern).map(|start| start + pattern.len() - prefix.len()),
            );
        }
    }
    starts
}

impl Record {
    fn get_field(&self, name: &str) -> Option<&Value> {
        self.0.iter().find(|(other, _)| other == name).map(|(_, value)| remove_union(value))
    }

    fn get_items(&self, name: &str) -> &[Value] {
        if let Some(Value::Array(items)) = self.get_field(name) { items } else { &[] }
    }

    pub fn get_integer(&self, name: &str) -> Option<i64> {
        get_integer(self.get_field(name)?)
    }

    pub fn get_size(&self, name: &str) -> Option<u64> {
        self.get_integer(name)?.try_into().ok()
    }

    pub fn get_text(&self, name: &str) -> Option<&str> {
        if let Value::String(text) = self.get_field(name)? { Some(text) } else { None }
    }

    pub fn has_bytes(&self, name: &str) -> bool {
        matches!(self.get_field(name), Some(Value::Bytes(bytes)) if !bytes.is_empty())
    }

    pub fn list_field_ids(&self, name: &str) -> Option<Vec<i32>> {
        self.get_items(name).iter().map(|item| get_integer(item)?.try_into().ok()).collect()
    }

    /// Iterates over a map whose keys are field ids.
    fn iterate_map(&self, name: &str) -> impl Iterator<Item = (i32, &Value)> {
        self.get_items(name).iter().filter_map(|item| match item {
            Value::Record(fields) if let [(_, Value::Int(key)), (_, value)] = &fields[..] => {
                Some((*key, remove_union(value)))
            }
            _ => None,
        })
    }

    pub fn collect_counts(&self, name: &str) -> HashMap<i32, u64> {
        self.iterate_map(name)
            .filter_map(|(id, value)| Some((id, get_integer(value)?.try_into().ok()?)))
            .collect()
    }

    pub fn collect_bounds(&self, name: &str) -> HashMap<i32, &[u8]> {
        self.iterate_map(name)
            .filter_map(
                |(id, value)| if let Value::Bytes(bytes) = value { Some((id, &bytes[..])) } else { None },
            )
            .collect()
    }

    /// Returns the value of each field of the partition spec. A decimal or a UUID is binary.
    pub fn list_partition_values(&self) -> Result<Vec<Option<PrimitiveLiteral>>> {
        let Some(Value::Record(fields)) = self.get_field("partition") else { return Ok(Vec::new()) };
        let convert_field = |(name, value): &(String, Value)| {
            Ok(Some(match remove_union(value) {
                Value::Null => return Ok(None),
                &Value::Boolean(value) => PrimitiveLiteral::Boolean(value),
                &(Value::Int(value) | Value::Date(value)) => PrimitiveLiteral::Int(value),
                &(Value::Long(value)
                | Value::TimeMicros(value)
                | Value::TimestampMicros(value)
                | Value::TimestampNanos(value)
                | Value::LocalTimestampMicros(value)
                | Value::LocalTimestampNanos(value)) => PrimitiveLiteral::Long(value),
                &Value::Float(value) => PrimitiveLiteral::Float(value.into()),
                &Value::Double(value) => PrimitiveLiteral::Double(value.into()),
                Value::String(text) => PrimitiveLiteral::String(text.clone()),
                Value::Bytes(bytes) | Value::Fixed(_, bytes) => PrimitiveLiteral::Binary(bytes.clone()),
                other => {
                    bail!(Unsupported, "the value {other:?} of partition field \"{name}\" is not supported")
                }
            }))
        };
        fields.iter().map(convert_field).collect()
    }
}

/// Decodes Iceberg's binary form of one value.
pub fn decode_value(bytes: &[u8], field_type: &Type) -> Option<PrimitiveLiteral> {
    Some(Datum::try_from_bytes(bytes, field_type.as_primitive_type()?.clone()).ok()?.literal().clone())
}
