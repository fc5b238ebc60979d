//! A level of a pandas frame's index, which is not stored as a column if its values are evenly spaced integers.

use serde::Deserialize;
use serde_json::{Deserializer, Value};

use crate::FileColumn;
use crate::metadata::FileMetadata;

#[derive(Debug)]
pub struct RangeIndex {
    /// The column in which pandas would store the level if it were no range.
    pub column_name: String,
    /// It is false if the level has no name, or that of one of the frame's columns.
    pub is_named: bool,
    start: i64,
    pub step: i64,
    /// It is false in a file that has only some of the frame's rows. Their index values are then lost.
    pub matches_row_count: bool,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum LevelDescriptor {
    Range { name: Value, start: i64, stop: i64, step: i64 },
}

/// Parses only one member of the property, since Python writes `NaN` in others, which is not JSON.
fn parse_levels(metadata: &FileMetadata) -> Option<Vec<Value>> {
    let property = str::from_utf8(metadata.get_property("pandas")?).ok()?;
    Vec::deserialize(&mut Deserializer::from_str(property.split_once("\"index_columns\":")?.1)).ok()
}

/// `columns` and `row_count` are those of the file.
pub fn list_range_indexes(
    metadata: &FileMetadata,
    columns: &[FileColumn],
    row_count: u64,
) -> Vec<RangeIndex> {
    let parse_level = |(level, descriptor): (usize, Value)| {
        let LevelDescriptor::Range { name, start, stop, step } = serde_json::from_value(descriptor).ok()?;
        let name = match name {
            Value::Null => None,
            Value::String(name) => Some(name),
            other => Some(other.to_string()),
        };
        let name = name.filter(|name| columns.iter().all(|column| column.name != *name));
        let has_values = step > 0 && start < stop || step < 0 && start > stop;
        let value_count = if has_values { stop.abs_diff(start).div_ceil(step.unsigned_abs()) } else { 0 };
        Some(RangeIndex {
            is_named: name.is_some(),
            column_name: name.unwrap_or_else(|| format!("__index_level_{level}__")),
            start,
            step,
            matches_row_count: value_count == row_count,
        })
    };
    parse_levels(metadata).into_iter().flatten().enumerate().filter_map(parse_level).collect()
}

impl RangeIndex {
    /// `row_position` counts from the start of the file.
    pub fn get_value(&self, row_position: u64) -> i64 {
        // The product can overflow although the value does not.
        self.start.wrapping_add(self.step.wrapping_mul(row_position as i64))
    }
}
