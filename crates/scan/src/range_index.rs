//! The index of a pandas frame, which is not stored as a column if its values are evenly spaced integers.

use serde::Deserialize;
use serde_json::Value;

use crate::metadata::FileMetadata;

/// The column in which pandas stores any other index that has no name.
const DEFAULT_COLUMN_NAME: &str = "__index_level_0__";

#[derive(Debug)]
pub struct RangeIndex {
    pub name: Option<String>,
    start: i64,
    pub step: i64,
    /// It is false in a file that has only some of the frame's rows. Their index values are then lost.
    pub matches_row_count: bool,
}

#[derive(Deserialize)]
struct FrameMetadata {
    index_columns: [IndexDescriptor; 1],
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase")]
enum IndexDescriptor {
    Range { name: Value, start: i64, stop: i64, step: i64 },
}

impl RangeIndex {
    /// `row_count` is that of the file.
    pub(crate) fn parse(metadata: &FileMetadata, row_count: u64) -> Option<Self> {
        let FrameMetadata { index_columns: [IndexDescriptor::Range { name, start, stop, step }] } =
            serde_json::from_slice(metadata.get_property("pandas")?).ok()?;
        let name = match name {
            Value::Null => None,
            Value::String(name) => Some(name),
            other => Some(other.to_string()),
        };
        let has_values = step > 0 && start < stop || step < 0 && start > stop;
        let value_count = if has_values { stop.abs_diff(start).div_ceil(step.unsigned_abs()) } else { 0 };
        Some(Self { name, start, step, matches_row_count: value_count == row_count })
    }

    pub fn get_column_name(&self) -> &str {
        self.name.as_deref().unwrap_or(DEFAULT_COLUMN_NAME)
    }

    /// `row_position` counts from the start of the file.
    pub fn get_value(&self, row_position: u64) -> i64 {
        // The product can overflow although the value does not.
        self.start.wrapping_add(self.step.wrapping_mul(row_position as i64))
    }
}
