//! Window functions, and the aggregates that need their group in order.

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::expr::ColumnReference;
use crate::plan::{Aggregate, SortKey};

/// The output is the input's columns followed by one column for each function, in no particular order.
/// The node sorts its input itself. Rows with equal `partition_keys` must be on one worker.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowSpec<Column = usize> {
    pub partition_keys: Vec<Column>,
    /// Rows of one partition that are equal in these keys are *peers*.
    pub order_keys: Vec<SortKey<Column>>,
    pub functions: Vec<WindowFunction<Column>>,
}

/// Drops some of the rows whose rank in their partition exceeds `max_rank`. It needs no partitioning of its input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankFilterSpec {
    pub partition_keys: Vec<usize>,
    /// The first order key.
    pub order_key: SortKey,
    /// At least 1.
    pub max_rank: u32,
    /// Whether the rank is that of `dense_rank`.
    pub is_dense: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction<Column = usize> {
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
        column: Column,
        offset: i64,
        default_column: Option<Column>,
    },
    /// The value at the 0-based `index` in the frame.
    NthValue {
        column: Column,
        index: u64,
        frame: Frame<Column>,
    },
    LastValue {
        column: Column,
        frame: Frame<Column>,
    },
    Aggregate {
        aggregate: Aggregate<Column>,
        frame: Frame<Column>,
    },
    /// The result in the partition's first row, and NULL in the others, so that `min` can collect it.
    Ordered(OrderedAggregate<Column>),
}

/// All ignore NULL values. Except for `StringAgg`, the value is the first order key, which puts NULLs last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum OrderedAggregate<Column = usize> {
    /// Interpolates `Float64` values or intervals. `fraction` is from 0 to 1.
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
        column: Column,
        delimiter_column: Column,
        is_distinct: bool,
    },
}

/// Both bounds are inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame<Column = usize> {
    pub start: FrameBound<Column>,
    pub end: FrameBound<Column>,
}

/// A negative offset precedes the current row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameBound<Column = usize> {
    Unbounded,
    Rows(i64),
    /// Counts groups of peers. `Groups(0)` is also `CURRENT ROW` in a RANGE frame.
    Groups(i64),
    /// A RANGE offset. `key_column` is the only order key, or a widening of it. `bound_column` has the same
    /// type, and holds the key plus or minus the offset.
    Value {
        key_column: Column,
        bound_column: Column,
    },
}

impl<Column: ColumnReference> WindowSpec<Column> {
    pub fn get_output_types(&self, input_types: &[DataType]) -> Vec<DataType> {
        let function_types =
            self.functions.iter().map(|&function| self.get_function_type(function, input_types));
        input_types.iter().cloned().chain(function_types).collect()
    }

    pub fn get_function_type(&self, function: WindowFunction<Column>, input_types: &[DataType]) -> DataType {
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
                input_types[column.to_index()].clone()
            }
            WindowFunction::Aggregate { aggregate, .. } => aggregate.get_output_type(input_types),
            WindowFunction::Ordered(_) => input_types[self.order_keys[0].column.to_index()].clone(),
        }
    }

    /// Returns a copy in which each reference to an input column is replaced by `map(column)`.
    pub fn map_columns<Target>(&self, mut map: impl FnMut(Column) -> Target) -> WindowSpec<Target> {
        WindowSpec {
            partition_keys: self.partition_keys.iter().copied().map(&mut map).collect(),
            order_keys: self.order_keys.iter().map(|key| key.map_column(&mut map)).collect(),
            functions: self.functions.iter().map(|function| function.map_columns(&mut map)).collect(),
        }
    }
}

impl<Column> WindowFunction<Column> {
    fn map_columns<Target>(self, mut map: impl FnMut(Column) -> Target) -> WindowFunction<Target> {
        use WindowFunction::*;
        match self {
            RowNumber => RowNumber,
            Rank => Rank,
            DenseRank => DenseRank,
            PercentRank => PercentRank,
            CumulativeDistribution => CumulativeDistribution,
            Ntile { bucket_count } => Ntile { bucket_count },
            Shift { column, offset, default_column } => {
                Shift { column: map(column), offset, default_column: default_column.map(map) }
            }
            NthValue { column, index, frame } => {
                NthValue { column: map(column), index, frame: frame.map_columns(map) }
            }
            LastValue { column, frame } => LastValue { column: map(column), frame: frame.map_columns(map) },
            Self::Aggregate { aggregate, frame } => WindowFunction::Aggregate {
                aggregate: aggregate.map_column(&mut map),
                frame: frame.map_columns(map),
            },
            Ordered(aggregate) => Ordered(aggregate.map_columns(map)),
        }
    }
}

impl<Column> OrderedAggregate<Column> {
    fn map_columns<Target>(self, mut map: impl FnMut(Column) -> Target) -> OrderedAggregate<Target> {
        use OrderedAggregate::*;
        match self {
            PercentileContinuous { fraction } => PercentileContinuous { fraction },
            PercentileDiscrete { fraction } => PercentileDiscrete { fraction },
            Mode => Mode,
            StringAgg { column, delimiter_column, is_distinct } => {
                StringAgg { column: map(column), delimiter_column: map(delimiter_column), is_distinct }
            }
        }
    }
}

impl<Column> Frame<Column> {
    fn map_columns<Target>(self, mut map: impl FnMut(Column) -> Target) -> Frame<Target> {
        use FrameBound::*;
        let [start, end] = [self.start, self.end].map(|bound| match bound {
            Unbounded => Unbounded,
            Rows(offset) => Rows(offset),
            Groups(offset) => Groups(offset),
            Value { key_column, bound_column } => {
                Value { key_column: map(key_column), bound_column: map(bound_column) }
            }
        });
        Frame { start, end }
    }
}
