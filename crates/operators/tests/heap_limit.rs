//! Runs the operators that sort on a heap limited to their pool and scratch. Exceeding it aborts the process.
//! The limit belongs to the process, so the cases run one after another, on one thread.

#[allow(dead_code)]
#[path = "operators/harness.rs"]
mod harness;

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, Int64Array, StringViewArray};
use arrow::datatypes::DataType;
use harness::{Harness, Mode};
use plimsoll_memory::BoundedHeap;
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::{
    OPERATOR_SCRATCH_BYTES, Operator, Output, SOURCE_SCRATCH_BYTES, Source, Step,
};
use plimsoll_operators::sort::Sort;
use plimsoll_operators::window::Window;
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, OVERSIZE_ROW_COPIES, mix};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, SortKey};
use plimsoll_protocol::window::{Frame, FrameBound, WindowFunction, WindowSpec};

#[global_allocator]
static HEAP: BoundedHeap = BoundedHeap;

/// The heap's metadata, and the index of the spilled extents.
const UNRESERVED_BYTES: usize = 512 << 10;
const KEY: SortKey = SortKey { column: 0, is_descending: false, nulls_first: false };

struct RowCounter {
    lane: usize,
    row_count: usize,
}

impl Output for RowCounter {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        self.row_count += batch.row_count;
        Ok(())
    }

    fn yield_cpu(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_lane(&self) -> usize {
        self.lane
    }
}

/// A table of one column, generated a batch at a time.
#[derive(Debug)]
struct Table {
    data_type: DataType,
    string_bytes: usize,
    batch_count: usize,
}

impl Table {
    fn generate_batch(&self, index: usize) -> Batch {
        let row_count = (MAX_BATCH_BYTES / (self.string_bytes + 16)).clamp(1, MAX_BATCH_ROWS);
        let words = (index * row_count..(index + 1) * row_count).map(|row| mix(row as u64));
        let array: ArrayRef = match self.data_type {
            DataType::Boolean => Arc::new(words.map(|word| Some(word % 2 == 0)).collect::<BooleanArray>()),
            DataType::Int64 => Arc::new(words.map(|word| word as i64).collect::<Int64Array>()),
            DataType::Float64 => Arc::new(words.map(f64::from_bits).collect::<Float64Array>()),
            _ => Arc::new(StringViewArray::from_iter_values(
                words.map(|word| format!("{word:016x}{}", "x".repeat(self.string_bytes - 16))),
            )),
        };
        Batch::new(vec![array], row_count)
    }
}

fn run_within_limit<T: Operator + Source>(
    table: &Table,
    pool_bytes: usize,
    create: impl Fn(Arc<Context>) -> Arc<T>,
) {
    println!("{} of {table:?} with a pool of {pool_bytes} bytes", std::any::type_name::<T>());
    let harness = Harness::new(Mode::SmallPool, pool_bytes, 0);
    let operator = create(harness.context.clone());
    let base_bytes = HEAP.get_statistics().used_bytes + UNRESERVED_BYTES + pool_bytes;
    let set_limit = |scratch_bytes: usize, row_bytes: usize| {
        HEAP.set_limit(
            base_bytes + scratch_bytes + OVERSIZE_ROW_COPIES * row_bytes.saturating_sub(MAX_PAGE_BYTES),
        );
    };
    set_limit(MAX_BATCH_BYTES + OPERATOR_SCRATCH_BYTES, table.string_bytes);
    let (mut output, mut row_count) = (RowCounter { lane: 0, row_count: 0 }, 0);
    for batch in (0..table.batch_count).map(|index| table.generate_batch(index)) {
        row_count += batch.row_count;
        operator.push(batch, &mut output).unwrap();
    }
    let set_step_limit = || set_limit(SOURCE_SCRATCH_BYTES, Source::get_max_row_bytes(&*operator));
    set_step_limit();
    for lane in 0..harness.context.lane_count {
        output.lane = lane;
        while operator.step(&mut output).unwrap() == Step::Continue {
            set_step_limit();
        }
    }
    HEAP.set_limit(usize::MAX);
    assert_eq!(output.row_count, row_count);
    drop(operator);
    assert!(harness.finish().spilled_bytes > 0);
}

fn create_window_spec(data_type: &DataType) -> WindowSpec {
    let frame = Frame { start: FrameBound::Rows(-30_000), end: FrameBound::Rows(20_000) };
    let total = match data_type {
        DataType::Int64 => AggregateFunction::Sum,
        DataType::Float64 => AggregateFunction::ExactFloatSum,
        _ => AggregateFunction::Count,
    };
    let aggregates = [total, AggregateFunction::Min].map(|function| WindowFunction::Aggregate {
        aggregate: Aggregate { function, column: Some(0) },
        frame,
    });
    let others = [
        WindowFunction::CumulativeDistribution,
        WindowFunction::Shift { column: 0, offset: 1, default_column: None },
    ];
    WindowSpec { partition_keys: vec![], order_keys: vec![KEY], functions: [aggregates, others].concat() }
}

fn main() {
    let tables = [
        (DataType::Boolean, 0, 150),
        (DataType::Int64, 0, 200),
        (DataType::Float64, 0, 150),
        (DataType::Utf8View, 40, 40),
        (DataType::Utf8View, 50_000, 40),
        (DataType::Utf8View, 2 << 20, 12),
    ];
    for (data_type, string_bytes, batch_count) in tables {
        let (types, table) = (vec![data_type.clone()], Table { data_type, string_bytes, batch_count });
        for pool_bytes in [0, 8 << 20] {
            if pool_bytes == 0 || table.data_type != DataType::Boolean {
                run_within_limit(&table, pool_bytes, |context| {
                    Sort::new(context, types.clone(), vec![KEY], None)
                });
            }
            run_within_limit(&table, pool_bytes, |context| {
                Window::new(context, &types, &create_window_spec(&types[0]))
            });
        }
    }
}
