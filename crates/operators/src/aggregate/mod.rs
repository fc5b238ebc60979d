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
mod row_buffer;
mod slots;
mod table;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::array::{Array, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Float32Type, Float64Type};
pub use complete::CompleteAggregate;
use parking_lot::{Mutex, MutexGuard};
pub use partial::PartialAggregate;
use plimsoll_memory::QueryMemory;
use plimsoll_page::{Batch, Column, Integer, Partitioning, Strings};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{AggregateFunction, AggregateSpec};

use self::accumulator::Argument;
use self::keys::KeyInput;
use crate::Context;
use crate::key_runs::KeyRuns;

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
    keys: Vec<KeyInput>,
    /// If many consecutive rows have equal keys, `keys` has one row for each run, and this the index of each row's run.
    run_indexes: Option<ScalarBuffer<u32>>,
    /// By aggregate. `None` for `count(*)`.
    arguments: Vec<Option<Argument>>,
}

impl Input {
    /// Returns the rows of [`Self::keys`] that belong to the non-empty `rows`.
    fn get_key_rows(&self, rows: &Range<usize>) -> Range<usize> {
        let Some(indexes) = &self.run_indexes else { return rows.clone() };
        indexes[rows.start] as usize..indexes[rows.end - 1] as usize + 1
    }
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

    /// Returns the aggregation of this one's state rows.
    fn build_merge_grouping(&self) -> Self {
        Self::new(self.spec.build_merge_spec(), self.output_types.clone())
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
                AggregateFunction::Min | AggregateFunction::Max => Column::from_extreme_array(array),
                AggregateFunction::Count => get_validity_column(array),
                _ => get_summed_column(array),
            };
            let range = (aggregate.function == AggregateFunction::Sum).then(|| column.compute_range());
            let magnitude = range
                .filter(|range| range.min <= range.max)
                .map_or(0, |range| range.min.unsigned_abs().max(range.max.unsigned_abs()));
            Some(Argument { column, magnitude })
        });
        let runs = KeyRuns::are_likely(batch, &self.spec.keys).then(|| KeyRuns::new(batch, &self.spec.keys));
        let key_rows = runs.as_ref().map_or(batch, |runs| &runs.first_rows);
        let keys = self.spec.keys.iter().map(|&column| KeyInput::new(&key_rows.columns[column]));
        Input {
            keys: keys.collect(),
            run_indexes: runs.as_ref().map(KeyRuns::list_run_indexes),
            arguments: arguments.collect(),
        }
    }
}

/// Returns a column that has the NULLs of `array`, and no values.
fn get_validity_column(array: &dyn Array) -> Column {
    Column {
        values: i8::wrap_values(Vec::new()),
        nulls: array.logical_nulls().filter(|nulls| nulls.null_count() > 0),
    }
}

/// Returns the values of `array`, with floats widened to 64 bits.
fn get_summed_column(array: &dyn Array) -> Column {
    match array.as_primitive_opt::<Float32Type>() {
        Some(floats) => Column::from_array(&floats.unary::<_, Float64Type>(f64::from)),
        None => Column::from_array(array),
    }
}

/// Returns the most bytes for one kind of table in a partial aggregation.
fn get_max_partial_bytes(memory: &QueryMemory) -> usize {
    memory.get_pool_capacity_bytes() / 3
}

/// Repeats `try_lock` for about as long as a lane holds a table's lock, which is less than it takes to wake a thread.
fn spin_until_some<Guard>(try_lock: impl Fn() -> Option<Guard>) -> Option<Guard> {
    const MAX_SPIN_DURATION: Duration = Duration::from_micros(30);
    try_lock().or_else(|| {
        let start = Instant::now();
        let mut attempts =
            std::iter::repeat_with(std::hint::spin_loop).take_while(|()| start.elapsed() < MAX_SPIN_DURATION);
        attempts.find_map(|()| try_lock())
    })
}

/// Locks each of `tables` for which `partitioning` has rows, starting with those that are free. Each guard must be
/// dropped before the next one is taken.
fn lock_partitions<'a, T>(
    tables: &'a [Mutex<T>],
    partitioning: &Partitioning,
) -> impl Iterator<Item = (usize, MutexGuard<'a, T>)> {
    let mut remaining: VecDeque<_> =
        (0..tables.len()).filter(|&partition| !partitioning.get_range(partition).is_empty()).collect();
    std::iter::from_fn(move || {
        let first_partition = *remaining.front()?;
        let try_lock_any = || {
            remaining
                .iter()
                .enumerate()
                .find_map(|(index, &partition)| Some((index, tables[partition].try_lock()?)))
        };
        let (index, guard) =
            spin_until_some(try_lock_any).unwrap_or_else(|| (0, tables[first_partition].lock()));
        remaining.rotate_left(index);
        Some((remaining.pop_front()?, guard))
    })
}

/// Serves a revocation of `bytes` by calling `flush` with `tables` that are not locked. Returns the bytes released.
fn revoke_tables<Table>(
    context: &Context,
    bytes: usize,
    tables: &[Mutex<Table>],
    get_reserved_bytes: fn(&Table) -> usize,
    flush: impl Fn(usize, &mut Table) -> Result<()>,
) -> usize {
    let mut released_bytes = 0;
    for (index, table) in tables.iter().enumerate() {
        if let Some(mut table) =
            table.try_lock().filter(|table| released_bytes < bytes && get_reserved_bytes(table) > 0)
        {
            released_bytes += get_reserved_bytes(&table);
            context.move_revoked_rows(|| flush(index, &mut table));
        }
    }
    released_bytes
}

/// Returns the bytes that `vector` newly allocates if it reserves `additional` more elements.
fn bound_growth_bytes<T>(vector: &Vec<T>, additional: usize) -> usize {
    let length = vector.len() + additional;
    if length <= vector.capacity() { 0 } else { size_of::<T>() * length.max(2 * vector.capacity()) }
}
