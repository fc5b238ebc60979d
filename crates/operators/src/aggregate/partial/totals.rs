//! Reduces a batch to one state row, for an aggregation without keys. Unlike a table's updates, these loops vectorize.

use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, Column, Integer, Values, match_physical_type, vectorize};
use plimsoll_protocol::plan::{Aggregate, AggregateFunction};

use crate::aggregate::Grouping;

/// A smaller batch costs less in a table than its state row does.
const MIN_ROW_COUNT: usize = 512;

fn is_reducible(aggregate: &Aggregate, input_types: &[DataType]) -> bool {
    use AggregateFunction::{Count, Max, Min, Sum};
    use DataType::{Date32, Decimal128, Int16, Int32, Int64, Timestamp};
    matches!(
        (aggregate.function, aggregate.column.map(|column| &input_types[column])),
        (Count, _) | (Sum | Min | Max, Some(Int16 | Int32 | Int64 | Decimal128(..) | Date32 | Timestamp(..)))
    )
}

/// Returns `None` if the batch needs a table.
pub fn reduce_batch(grouping: &Grouping, batch: &Batch) -> Option<Batch> {
    let Grouping { spec, input_types, output_types, .. } = grouping;
    if !spec.keys.is_empty()
        || batch.row_count < MIN_ROW_COUNT
        || !spec.aggregates.iter().all(|aggregate| is_reducible(aggregate, input_types))
    {
        return None;
    }
    let states = spec.aggregates.iter().zip(output_types).map(|(aggregate, data_type)| {
        let array = aggregate.column.map(|column| &batch.columns[column]);
        let value_count = batch.row_count - array.map_or(0, |array| array.logical_null_count());
        let (total, nulls) = match aggregate.function {
            AggregateFunction::Count => (value_count as i128, None),
            _ if value_count == 0 => (0, Some(NullBuffer::new_null(1))),
            AggregateFunction::Min => (Column::from_array(array?).compute_range().min, None),
            AggregateFunction::Max => (Column::from_array(array?).compute_range().max, None),
            _ => (sum_column(&Column::from_array(array?))?, None),
        };
        let values = match_physical_type!(data_type, Native => Native::wrap_values(vec![total as Native]), _ => return None);
        Some(Column { values, nulls }.into_array(data_type))
    });
    Some(Batch::new(states.collect::<Option<_>>()?, 1))
}

/// Returns `None` if a term needs more than 64 bits.
fn sum_column(Column { values, nulls }: &Column) -> Option<i128> {
    const LOW_HALF: usize = cfg!(target_endian = "big") as usize;
    match values {
        Values::I16(values) => sum_words(values, nulls, |value| (value.into(), 0)),
        Values::I32(values) => sum_words(values, nulls, |value| (value.into(), 0)),
        Values::I64(values) => sum_words(values, nulls, |value| (value, 0)),
        Values::I128(values) => sum_words(bytemuck::cast_slice(values), nulls, |halves: [i64; 2]| {
            (halves[LOW_HALF], halves[1 - LOW_HALF] ^ halves[LOW_HALF] >> 63)
        }),
        _ => None,
    }
}

/// `split_value` returns a value's low word, and bits that are 0 only if that word is the whole value.
fn sum_words<T: Copy>(
    values: &[T],
    nulls: &Option<NullBuffer>,
    split_value: impl Fn(T) -> (i64, i64) + Copy,
) -> Option<i128> {
    // The halves of the words are summed apart, and so cannot overflow.
    let add_value = move |(low, high, excess): (i64, i64, i64), value: T, mask: i64| {
        let (word, excess_bits) = split_value(value);
        (low + (word & mask & 0xFFFF_FFFF), high + ((word & mask) >> 32), excess | excess_bits & mask)
    };
    let (low, high, excess) = vectorize! {
        let mut sums = (0, 0, 0);
        let Some(nulls) = nulls else { return values.iter().fold(sums, |sums, &value| add_value(sums, value, -1)) };
        for (values, bits) in values.chunks(64).zip(nulls.inner().bit_chunks().iter_padded()) {
            for (index, &value) in values.iter().enumerate() {
                sums = add_value(sums, value, -((bits >> index & 1) as i64));
            }
        }
        sums
    };
    (excess == 0).then_some((i128::from(high) << 32) + i128::from(low))
}
