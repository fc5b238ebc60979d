//! Decodes the entries of a manifest or of a manifest list.
//!
//! The `iceberg` crate's parser validates a manifest's partition spec as if it were new, which fails for a version 1
//! table that has dropped a partition field. It also matches partition values by names that writers have escaped.

use std::collections::HashMap;
use std::rc::Rc;

use iceberg::spec::{Datum, PrimitiveLiteral, Type};
use plimsoll_protocol::{Result, bail};

use super::avro::{FieldNames, Value, visit_records};

/// The fields that are read. The specification fixes their ids, and writers have used other names for them.
const FIELD_NAMES: FieldNames = &[
    (0, "status"),
    (1, "snapshot_id"),
    (2, "data_file"),
    (3, "sequence_number"),
    (100, "file_path"),
    (101, "file_format"),
    (102, "partition"),
    (103, "record_count"),
    (104, "file_size_in_bytes"),
    (110, "null_value_counts"),
    (125, "lower_bounds"),
    (128, "upper_bounds"),
    (131, "key_metadata"),
    (132, "split_offsets"),
    (134, "content"),
    (135, "equality_ids"),
    (137, "nan_value_counts"),
    (143, "referenced_data_file"),
    (144, "content_offset"),
    (145, "content_size_in_bytes"),
    (500, "manifest_path"),
    (501, "manifest_length"),
    (502, "partition_spec_id"),
    (503, "added_snapshot_id"),
    (504, "added_files_count"),
    (505, "existing_files_count"),
    (506, "deleted_files_count"),
    (507, "partitions"),
    (509, "contains_null"),
    (510, "lower_bound"),
    (511, "upper_bound"),
    (512, "added_rows_count"),
    (513, "existing_rows_count"),
    (514, "deleted_rows_count"),
    (515, "sequence_number"),
    (516, "min_sequence_number"),
    (517, "content"),
    (518, "contains_nan"),
    (519, "key_metadata"),
];

/// An Avro record. Each getter returns `None` for a field that is absent or null.
pub struct Record(Vec<(Rc<str>, Value)>);

fn get_integer(value: &Value) -> Option<i64> {
    match *value {
        Value::Int(value) => Some(value.into()),
        Value::Long(value) => Some(value),
        _ => None,
    }
}

/// Calls `visit` with each entry of the file `bytes`. A manifest's entry also has the fields of its `data_file`.
pub fn visit_entries(bytes: &[u8], mut visit: impl FnMut(Record) -> Result<()>) -> Result<()> {
    visit_records(bytes, FIELD_NAMES, |mut fields| {
        if let Some(index) = fields.iter().position(|(name, _)| &**name == "data_file")
            && let (_, Value::Record(file_fields)) = fields.remove(index)
        {
            fields.extend(file_fields);
        }
        visit(Record(fields))
    })
}

impl Record {
    fn get_field(&self, name: &str) -> Option<&Value> {
        self.0.iter().find(|(other, _)| &**other == name).map(|(_, value)| value)
    }

    pub fn get_items(&self, name: &str) -> &[Value] {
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

    pub fn get_boolean(&self, name: &str) -> Option<bool> {
        if let &Value::Boolean(value) = self.get_field(name)? { Some(value) } else { None }
    }

    pub fn get_bytes(&self, name: &str) -> Option<&[u8]> {
        if let Value::Bytes(bytes) = self.get_field(name)? { Some(bytes) } else { None }
    }

    pub fn has_bytes(&self, name: &str) -> bool {
        self.get_bytes(name).is_some_and(|bytes| !bytes.is_empty())
    }

    pub fn take_records(&mut self, name: &str) -> Option<Vec<Self>> {
        let (_, Value::Array(items)) = self.0.iter_mut().find(|(other, _)| &**other == name)? else {
            return None;
        };
        items
            .drain(..)
            .map(|item| if let Value::Record(fields) = item { Some(Self(fields)) } else { None })
            .collect()
    }

    pub fn list_field_ids(&self, name: &str) -> Option<Vec<i32>> {
        self.get_items(name).iter().map(|item| get_integer(item)?.try_into().ok()).collect()
    }

    /// Iterates over a map whose keys are field ids.
    fn iterate_map(&self, name: &str) -> impl Iterator<Item = (i32, &Value)> {
        self.get_items(name).iter().filter_map(|item| match item {
            Value::Record(fields) if let [(_, Value::Int(key)), (_, value)] = &fields[..] => {
                Some((*key, value))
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
        let convert_field = |(name, value): &(Rc<str>, Value)| {
            Ok(Some(match value {
                Value::Null => return Ok(None),
                &Value::Boolean(value) => PrimitiveLiteral::Boolean(value),
                &Value::Int(value) => PrimitiveLiteral::Int(value),
                &Value::Long(value) => PrimitiveLiteral::Long(value),
                &Value::Float(value) => PrimitiveLiteral::Float(value.into()),
                &Value::Double(value) => PrimitiveLiteral::Double(value.into()),
                Value::String(text) => PrimitiveLiteral::String(text.clone()),
                Value::Bytes(bytes) => PrimitiveLiteral::Binary(bytes.clone()),
                Value::Array(_) | Value::Record(_) => {
                    bail!(Unsupported, "the nested value of partition field \"{name}\" is not supported")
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
