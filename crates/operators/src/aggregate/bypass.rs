//! Converts input rows to state rows one for one, where a table would not pay off or has no memory.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array};
use arrow::datatypes::{DataType, Float64Type};
use plimsoll_expr::{CompactSum, ExactSum};
use plimsoll_page::{Batch, Column, Integer, match_values};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::Grouping;
use super::accumulator::serialize_sums;

pub fn convert_to_state_rows(
    grouping: &Grouping,
    batch: &Batch,
    mut emit: impl FnMut(Batch) -> Result<()>,
) -> Result<()> {
    let (spec, types) = (&grouping.spec, &grouping.output_types);
    // A serialized sum of one float takes less than twice the size of a view.
    let row_bytes = 2 * types.iter().map(plimsoll_page::get_decoded_width).sum::<usize>();
    let block_rows = (2 * plimsoll_page::MAX_BATCH_BYTES / row_bytes.max(1)).max(1);
    for start in (0..batch.row_count).step_by(block_rows) {
        let block = batch.slice(start..batch.row_count.min(start + block_rows));
        let mut states = block.select_columns(&spec.keys);
        for (aggregate, data_type) in spec.aggregates.iter().zip(&types[spec.keys.len()..]) {
            let argument = aggregate.column.map(|column| &block.columns[column]);
            states.columns.push(convert_column(aggregate.function, argument, data_type, block.row_count)?);
        }
        states.split_to_limits().into_iter().try_for_each(&mut emit)?;
    }
    Ok(())
}

fn convert_column(
    function: AggregateFunction,
    argument: Option<&ArrayRef>,
    state_type: &DataType,
    row_count: usize,
) -> Result<ArrayRef> {
    Ok(match (function, argument) {
        (AggregateFunction::Count, _) | (_, None) => {
            Arc::new(match argument.and_then(|argument| argument.logical_nulls()) {
                Some(nulls) => Int64Array::from_iter_values(nulls.iter().map(i64::from)),
                None => Int64Array::from_value(1, row_count),
            })
        }
        (_, Some(argument)) if argument.data_type() == state_type => argument.clone(),
        (AggregateFunction::Sum, Some(argument)) => {
            let Column { values, nulls } = Column::from_array(argument);
            let values = match_values!(values, integers => widen_integers(&integers), _ => bail!(Internal, "Sum needs a numeric argument"));
            Column { values: i128::wrap_values(values), nulls }.into_array(state_type)
        }
        (_, Some(floats)) => {
            let floats = arrow::compute::cast(floats, &DataType::Float64)?;
            let sums = floats.as_primitive::<Float64Type>().values().iter().map(|&value| {
                CompactSum(0).try_add(value).ok_or_else(|| {
                    let mut sum = ExactSum::default();
                    sum.add(value);
                    sum
                })
            });
            Column { values: serialize_sums(sums), nulls: floats.logical_nulls() }.into_array(state_type)
        }
    })
}

fn widen_integers<T: Integer>(values: &[T]) -> Vec<i128> {
    values.iter().map(|&value| value.into()).collect()
}
