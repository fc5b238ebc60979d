//! Parquet files that workers write outside the store, for a table of any format or for an export.

use std::cmp::Ordering;

use arrow_schema::{DataType, Field, FieldRef, Schema};
use serde::{Deserialize, Serialize};

use crate::expr::Scalar;

/// The key and the value of the metadata that marks a field of 16 bytes as a UUID.
pub const UUID_ANNOTATION: (&str, &str) = ("ARROW:extension:name", "arrow.uuid");

/// The plan has a column for each of `fields`, and then one for each partition key. A file ends where a key changes.
///
/// The query's result has a row for each file, whose only column is the [`WrittenFile`] in postcard's encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DataFileSpec {
    /// Nothing else writes there. Each attempt has a subdirectory that is named after its number.
    pub directory_url: String,
    /// As the files have them, with their field ids and required parts.
    pub fields: Vec<FieldRef>,
    /// If it is not empty, the keys are text, and each is a level of directories named `NAME=VALUE`.
    pub directory_key_names: Vec<String>,
    pub target_file_bytes: u64,
    pub quota_bytes: u64,
}

impl DataFileSpec {
    pub fn build_result_schema() -> Schema {
        Schema::new(vec![Field::new("file", DataType::BinaryView, true)])
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenFile {
    /// Relative to [`DataFileSpec::directory_url`].
    pub path: String,
    pub row_count: u64,
    pub byte_count: u64,
    pub key_values: Vec<Scalar>,
    /// For each of [`DataFileSpec::fields`]. A nested one has only its count of NULLs.
    pub columns: Vec<ColumnSummary>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ColumnSummary {
    pub null_count: u64,
    pub nan_count: u64,
    /// They leave out NULL and NaN. Those of text are binary, and may be shorter than any value.
    pub bounds: Bounds,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Bounds {
    #[default]
    Empty,
    Known([Scalar; 2]),
    Unknown,
}

fn compare_scalars(left: &Scalar, right: &Scalar) -> Ordering {
    match (left, right) {
        (Scalar::Boolean(left), Scalar::Boolean(right)) => left.cmp(right),
        (Scalar::Integer(left), Scalar::Integer(right)) => left.cmp(right),
        (Scalar::Float(left), Scalar::Float(right)) => {
            f64::from_bits(*left).total_cmp(&f64::from_bits(*right))
        }
        (Scalar::Text(left), Scalar::Text(right)) => left.cmp(right),
        (Scalar::Binary(left), Scalar::Binary(right)) => left.cmp(right),
        _ => unreachable!("the bounds of a column have one type, which has an order"),
    }
}

impl Bounds {
    /// Extends the bounds to include `other`.
    pub fn include_bounds(&mut self, other: Self) {
        *self = match (std::mem::take(self), other) {
            (Self::Empty, bounds) | (bounds, Self::Empty) => bounds,
            (Self::Known([min, max]), Self::Known([other_min, other_max])) => Self::Known([
                std::cmp::min_by(min, other_min, compare_scalars),
                std::cmp::max_by(max, other_max, compare_scalars),
            ]),
            _ => Self::Unknown,
        }
    }

    pub fn get_known_values(&self) -> Option<&[Scalar; 2]> {
        if let Self::Known(values) = self { Some(values) } else { None }
    }
}
