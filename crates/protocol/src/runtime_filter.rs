//! Run-time filters: what a join's build rows tell the scans below its probe input.
//!
//! A filter drops only rows that the join would drop, and applies only once it covers every build row. Nothing waits
//! for one: a filter that is incomplete, refused or revoked passes every row.
//!
//! ```text
//! Summarize ──▶ coordinator ──▶ split listing, page statistics
//! Build ──────────────────────▶ scans on the same worker, if it has all build rows
//! Build ──▶ Send ══▶ Merge ───▶ scans, through a broadcast stage
//! ```

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::define_id;
use crate::expr::{Expr, Function, Scalar};
use crate::plan::ScanId;

pub const MAX_SUMMARY_VALUES: usize = 128;
pub const MAX_SUMMARY_TEXT_BYTES: usize = 64;
/// The bits that a key sets in its word of a Bloom filter.
pub const BLOOM_BITS_PER_KEY: u32 = 4;
/// The columns of [`FilterStep::Send`]: the filter's word count, the index of the row's first word, and its words.
pub const SHARD_TYPES: [DataType; 3] = [DataType::Int32, DataType::Int32, DataType::BinaryView];

define_id! {
    /// Connects the steps of one filter.
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    FilterId
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FilterStep {
    /// Passes its input on. Each partition reports a [`ValueSummary`] of `operand`, and any `shard_count` of them
    /// cover all rows.
    Summarize { operand: Expr, shard_count: u32, targets: Vec<ComparisonTarget> },
    /// Passes its input on, and inserts `keys` in a Bloom filter of at most `word_count` words. Unless `shard_count`
    /// is 1, that is only a shard, and `targets` is empty.
    Build { keys: Vec<usize>, word_count: u32, shard_count: u32, is_sent: bool, targets: Vec<KeyTarget> },
    /// Has no input, and emits this worker's shard if it has one. A row without words ends a complete shard.
    Send,
    /// Combines the rows of `Send`, and emits nothing.
    Merge { shard_count: u32, targets: Vec<KeyTarget> },
}

/// A row of `scan` is needed only if `operand function value` is true for a summarized value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ComparisonTarget {
    pub scan: ScanId,
    /// An expression over the scan's columns.
    pub operand: Expr,
    /// `Equal`, `Less`, `LessOrEqual`, `Greater` or `GreaterOrEqual`.
    pub function: Function,
}

/// A row of `scan` is needed only if the filter has the hash of these columns of the scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeyTarget {
    pub scan: ScanId,
    pub columns: Vec<usize>,
}

/// What the planner expects of a set of a join's keys.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct KeyEstimate {
    pub build_key_count: f32,
    /// The part of the build rows that have the most frequent key, or 0 if no sample shows one.
    pub hot_build_fraction: f32,
    /// The part of the probe rows whose keys some build row has.
    pub matched_fraction: f32,
    /// The same, unless the probe keys refer to the build keys as a foreign key does.
    pub min_matched_fraction: f32,
    /// The part of the probe's row groups that the range of the build keys does not exclude.
    pub unpruned_fraction: f32,
}

/// A superset of an expression's values other than NULL.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ValueSummary {
    /// At most [`MAX_SUMMARY_VALUES`] distinct values.
    List(Vec<Scalar>),
    /// Inclusive bounds on a [`Scalar::Integer`].
    Range(i128, i128),
    Unknown,
}

impl ValueSummary {
    pub const EMPTY: Self = Self::List(Vec::new());

    pub fn merge(&mut self, other: Self) {
        match (&mut *self, other) {
            (Self::List(values), Self::List(mut others)) => {
                others.retain(|value| !values.contains(value));
                values.reserve_exact(others.len());
                values.extend(others);
                if values.len() > MAX_SUMMARY_VALUES {
                    *self = self.convert_to_range();
                }
            }
            (_, other) => {
                *self = match (self.convert_to_range(), other.convert_to_range()) {
                    (Self::Range(min, max), Self::Range(low, high)) => {
                        Self::Range(min.min(low), max.max(high))
                    }
                    (Self::List(_), range) | (range, Self::List(_)) => range,
                    _ => Self::Unknown,
                }
            }
        }
    }

    /// Only the empty list stays a list.
    pub fn convert_to_range(&self) -> Self {
        let Self::List(values) = self else { return self.clone() };
        values.iter().fold(Self::EMPTY, |range, value| match (range, value) {
            (Self::List(_), &Scalar::Integer(value)) => Self::Range(value, value),
            (Self::Range(min, max), &Scalar::Integer(value)) => Self::Range(min.min(value), max.max(value)),
            _ => Self::Unknown,
        })
    }

    /// Returns predicates that every needed row of `target` satisfies. The values have `data_type`.
    pub fn build_predicates(&self, target: &ComparisonTarget, data_type: &DataType) -> Vec<Expr> {
        use Function::{Equal, Greater, GreaterOrEqual, In, Less, LessOrEqual};
        let compare = |function: &Function, values: &[Scalar]| {
            let literals = values.iter().map(|value| Expr::Literal(value.clone(), data_type.clone()));
            let arguments = std::iter::once(target.operand.clone()).chain(literals).collect();
            Expr::build_call(function.clone(), arguments, DataType::Boolean)
        };
        let bound = |function, value: &i128| compare(function, &[Scalar::Integer(*value)]);
        match (self, &target.function) {
            (Self::List(values), _) if values.is_empty() => {
                vec![Expr::Literal(Scalar::Boolean(false), DataType::Boolean)]
            }
            (Self::List(values), Equal) => vec![compare(&In, values)],
            (Self::List(_), _) => self.convert_to_range().build_predicates(target, data_type),
            (Self::Range(min, max), Equal) => vec![bound(&GreaterOrEqual, min), bound(&LessOrEqual, max)],
            (Self::Range(min, _), function @ (Greater | GreaterOrEqual)) => vec![bound(function, min)],
            (Self::Range(_, max), function @ (Less | LessOrEqual)) => vec![bound(function, max)],
            _ => vec![],
        }
    }
}
