//! Hybrid hash aggregation.
//!
//! The output of an aggregation, its *state rows*, can be aggregated again with
//! [`AggregateSpec::build_merge_spec`]. That one property gives partial aggregation before an exchange,
//! spilling (a table is flushed as packed state rows) and recursion.

mod accumulator;
mod bypass;
mod complete;
mod direct;
mod interner;
mod keys;
mod partial;
mod slots;
mod table;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
pub use complete::CompleteAggregate;
use parking_lot::Mutex;
pub use partial::PartialAggregate;
use plimsoll_page::{Batch, Column, Strings};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{AggregateFunction, AggregateSpec};

use self::accumulator::Argument;
use self::table::GroupTable;
use crate::Context;

/// An aggregation and the types that it reads and writes.
struct Grouping {
    spec: AggregateSpec,
    input_types: Vec<DataType>,
    output_types: Vec<DataType>,
    /// For each output column that repeats input strings: its input column, and the greatest length so far.
    max_string_lengths: Vec<(usize, AtomicUsize)>,
}

/// The columns of one batch that a table reads.
struct Input {
    keys: Vec<Column>,
    /// By aggregate. `None` for `count(*)`.
    arguments: Vec<Option<Argument>>,
}

impl Grouping {
    fn new(spec: AggregateSpec, input_types: Vec<DataType>) -> Self {
        let extremes = spec.aggregates.iter().filter(|aggregate| {
            matches!(aggregate.function, AggregateFunction::Min | AggregateFunction::Max)
        });
        let max_string_lengths = (spec.keys.iter().copied())
            .chain(extremes.filter_map(|aggregate| aggregate.column))
            .filter(|&column| Strings::is_string_type(&input_types[column]))
            .map(|column| (column, AtomicUsize::new(0)))
            .collect();
        Self { output_types: spec.get_output_types(&input_types), max_string_lengths, spec, input_types }
    }

    fn record_string_lengths(&self, batch: &Batch) {
        for (column, max_length) in &self.max_string_lengths {
            let strings = Strings::try_from_array(&batch.columns[*column]).expect("the column holds strings");
            max_length.fetch_max(strings.get_max_length(), Relaxed);
        }
    }

    /// Bounds the recorded strings in one state row. Its columns may come from different input rows, so it can be
    /// larger than any of those.
    fn bound_string_bytes(&self) -> usize {
        self.max_string_lengths.iter().map(|(_, max_length)| max_length.load(Relaxed)).sum()
    }

    fn get_key_types(&self) -> &[DataType] {
        &self.output_types[..self.spec.keys.len()]
    }

    fn has_string_key(&self) -> bool {
        self.get_key_types().iter().any(Strings::is_string_type)
    }

    fn hash_keys(&self, batch: &Batch) -> Vec<u64> {
        plimsoll_page::hash_rows(self.spec.keys.iter().map(|&column| &batch.columns[column]), batch.row_count)
    }

    fn prepare_input(&self, batch: &Batch) -> Input {
        let arguments = self.spec.aggregates.iter().map(|aggregate| {
            let array = &batch.columns[aggregate.column?];
            let column = match aggregate.function {
                AggregateFunction::Min | AggregateFunction::Max => Column::from_key_array(array),
                _ => Column::from_array(array),
            };
            let range = (aggregate.function == AggregateFunction::Sum).then(|| column.compute_range());
            let magnitude = range
                .filter(|range| range.min <= range.max)
                .map_or(0, |range| range.min.unsigned_abs().max(range.max.unsigned_abs()));
            Some(Argument { column, magnitude })
        });
        let keys = self.spec.keys.iter().map(|&column| Column::from_key_array(&batch.columns[column]));
        Input { keys: keys.collect(), arguments: arguments.collect() }
    }
}

/// Serves a revocation of `bytes` by calling `flush` on the `owners` of tables that are not locked.
fn revoke_tables<T>(
    context: &Context,
    bytes: usize,
    owners: &[Mutex<T>],
    get_table: impl Fn(&mut T) -> &mut GroupTable,
    flush: impl Fn(usize, &mut T) -> Result<()>,
) {
    let mut victims = owners.iter().enumerate().filter_map(|(index, owner)| {
        let mut owner = owner.try_lock()?;
        let reserved_bytes = get_table(&mut owner).get_reserved_bytes();
        (reserved_bytes > 0).then_some((index, owner, reserved_bytes))
    });
    context.revoke_until(bytes, || {
        let Some((index, mut owner, reserved_bytes)) = victims.next() else { return Ok(0) };
        context.move_revoked_rows(|| flush(index, &mut owner));
        Ok(reserved_bytes)
    });
}

/// Returns the bytes that `vector` newly allocates if it reserves `additional` more elements.
fn bound_growth_bytes<T>(vector: &Vec<T>, additional: usize) -> usize {
    let length = vector.len() + additional;
    if length <= vector.capacity() { 0 } else { size_of::<T>() * length.max(2 * vector.capacity()) }
}
