//! Operators spill more extents than the worker's index can hold in memory.

use std::sync::Arc;

use arrow::array::{AsArray, Int64Array};
use arrow::datatypes::{DataType, Int64Type};
use plimsoll_operators::window::Window;
use plimsoll_page::Batch;
use plimsoll_protocol::plan::SortKey;
use plimsoll_protocol::window::{WindowFunction, WindowSpec};

use crate::harness::{Harness, Mode};

/// Each batch becomes a sorted run, and the one partition becomes hundreds of spilled blocks.
#[test]
fn window_spills_more_runs_and_blocks_than_the_index_has_extents() {
    let (batch_count, batch_rows, offset) = (1000, 3000, 100_000);
    let harness = Harness::with_max_extent_count(Mode::AllRefused, 0, 0, 900);
    let create_batch = |index| {
        let values = Int64Array::from_iter_values((0..batch_rows).map(|row| row * batch_count + index));
        Batch::new(vec![Arc::new(values)], batch_rows as usize)
    };
    let spec = WindowSpec {
        partition_keys: vec![],
        order_keys: vec![SortKey { column: 0, is_descending: false, nulls_first: false }],
        functions: vec![WindowFunction::Shift { column: 0, offset, default_column: None }],
    };
    let window = Window::new(harness.context.clone(), &[DataType::Int64], &spec);
    harness.push_batches(&*window, &Vec::from_iter((0..batch_count).map(create_batch))).unwrap();
    let output = Batch::concatenate(&harness.drain_source(&*window).unwrap()).unwrap();
    let [values, shifted] = [0, 1].map(|column| output.columns[column].as_primitive::<Int64Type>());
    let row_count = batch_count * batch_rows;
    assert!(values.iter().eq((0..row_count).map(Some)));
    assert!(
        shifted.iter().eq((offset..row_count + offset).map(|value| (value < row_count).then_some(value)))
    );
    drop(window);
    harness.finish();
}
