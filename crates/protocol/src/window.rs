//! Window functions, and the aggregates that need their group in order.

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::plan::{Aggregate, SortKey};

/// The output is the input's columns followed by one column for each function, in no particular order.
/// The node sorts its input itself. Rows with equal `partition_keys` must be on one worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowSpec {
    pub partition_keys: Vec<usize>,
    /// Rows of one partition that are equal in these keys are *peers*.
    pub order_keys: Vec<SortKey>,
    pub functions: Vec<WindowFunction>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    /// `bucket_count` is at least 1.
    Ntile {
        bucket_count: u64,
    },
    /// `lead` or, with a negative `offset`, `lag`. `default_column` has the type of `column`.
    Shift {
        column: usize,
        offset: i64,
        default_column: Option<usize>,
    },
    /// The value at the 0-based `index` in the frame.
    NthValue {
        column: usize,
        index: u64,
        frame: Frame,
    },
    LastValue {
        column: usize,
        frame: Frame,
    },
    Aggregate {
        aggregate: Aggregate,
        frame: Frame,
    },
    /// The result in the partition's first row, and NULL in the others, so that `min` can collect it.
    Ordered(OrderedAggregate),
}

/// All ignore NULL values. Except for `StringAgg`, the value is the only order key, which puts NULLs last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OrderedAggregate {
    /// Interpolates `Float64` values. `fraction` is from 0 to 1.
    PercentileContinuous {
        fraction: f64,
    },
    PercentileDiscrete {
        fraction: f64,
    },
    /// The first of the most frequent values.
    Mode,
    /// Puts a row's delimiter before its value, except in the first. `is_distinct` skips repeated values.
    StringAgg {
        column: usize,
        delimiter_column: usize,
        is_distinct: bool,
    },
}

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub start: FrameBound,
    pub end: FrameBound,
}

/// A negative offset precedes the current row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameBound {
    Unbounded,
    Rows(i64),
    /// Counts groups of peers. `Groups(0)` is also `CURRENT ROW` in a RANGE frame.
    Groups(i64),
    /// A RANGE offset. `key_column` is the only order key, or a widening of it. `bound_column` has the same
    /// type, and holds the key plus or minus the offset.
    Value {
        key_column: usize,
        bound_column: usize,
    },
}

impl WindowSpec {
    pub fn get_output_types(&self, input_types: &[DataType]) -> Vec<DataType> {
        let function_types =
            self.functions.iter().map(|&function| self.get_function_type(function, input_types));
        input_types.iter().cloned().chain(function_types).collect()
    }

    pub fn get_function_type(&self, function: WindowFunction, input_types: &[DataType]) -> DataType {
        match function {
            WindowFunction::RowNumber
            | WindowFunction::Rank
            | WindowFunction::DenseRank
            | WindowFunction::Ntile { .. } => DataType::Int64,
            WindowFunction::PercentRank | WindowFunction::CumulativeDistribution => DataType::Float64,
            WindowFunction::Shift { column, .. }
            | WindowFunction::NthValue { column, .. }
            | WindowFunction::LastValue { column, .. }
            | WindowFunction::Ordered(OrderedAggregate::StringAgg { column, .. }) => {
                input_types[column].clone()
            }
            WindowFunction::Aggregate { aggregate, .. } => aggregate.get_output_type(input_types),
            WindowFunction::Ordered(_) => input_types[self.order_keys[0].column].clone(),
        }
    }

    /// Calls `visit` with each reference to an input column.
    pub fn visit_columns(&mut self, mut visit: impl FnMut(&mut usize)) {
        self.partition_keys.iter_mut().for_each(&mut visit);
        self.order_keys.iter_mut().for_each(|key| visit(&mut key.column));
        for function in &mut self.functions {
            let (columns, frame) = match function {
                WindowFunction::Shift { column, default_column, .. } => {
                    ([Some(column), default_column.as_mut()], None)
                }
                WindowFunction::NthValue { column, frame, .. }
                | WindowFunction::LastValue { column, frame } => ([Some(column), None], Some(frame)),
                WindowFunction::Aggregate { aggregate, frame } => {
                    ([aggregate.column.as_mut(), None], Some(frame))
                }
                WindowFunction::Ordered(OrderedAggregate::StringAgg { column, delimiter_column, .. }) => {
                    ([Some(column), Some(delimiter_column)], None)
                }
                _ => continue,
            };
            columns.into_iter().flatten().for_each(&mut visit);
            for bound in frame.into_iter().flat_map(|frame| [&mut frame.start, &mut frame.end]) {
                if let FrameBound::Value { key_column, bound_column } = bound {
                    visit(key_column);
                    visit(bound_column);
                }
            }
        }
    }
}
