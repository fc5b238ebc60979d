//! The input rows that an [`Evaluation`](crate::evaluation::Evaluation) has deferred on one lane, in order.
//!
//! A join or `unnest` gives many rows the same string, of which pages would store a copy for each. So each
//! string column gets a boolean column. Where that is true, the row repeats the previous row's string, and stores NULL.

use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, Strings};
use plimsoll_protocol::Result;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use crate::Context;
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Output, Source, Step};

/// A shorter string is stored in each row.
const MIN_SHARED_BYTES: usize = 128;
const ROW_PARTITION: usize = 0;
/// Between two steps, it has the last emitted row, whose strings the next row may repeat.
const PREVIOUS_ROW_PARTITION: usize = 1;

pub(crate) struct DeferredRows {
    pages: Arc<PartitionedPages>,
    input_types: Vec<DataType>,
    /// The index of each string column, and the hash of its string in the last appended row if that is long.
    /// No reservation would cover the string itself.
    string_columns: Vec<(usize, Option<u128>)>,
    /// It is random, so that no input can be chosen to collide.
    hash_seed: u64,
    max_row_bytes: usize,
}

impl DeferredRows {
    pub fn new(context: &Arc<Context>, input_types: &[DataType]) -> Self {
        let indexes = (0..input_types.len()).filter(|&index| Strings::is_string_type(&input_types[index]));
        Self {
            pages: PartitionedPages::new(context, 2),
            input_types: input_types.to_vec(),
            string_columns: indexes.map(|index| (index, None)).collect(),
            hash_seed: RandomState::new().hash_one(()),
            max_row_bytes: 0,
        }
    }

    pub fn append_batch(&mut self, batch: &Batch) -> Result<()> {
        let row_bytes = batch.compute_row_bytes().into_iter();
        self.max_row_bytes = row_bytes.fold(self.max_row_bytes, usize::max);
        let mut columns = batch.columns.clone();
        for (index, previous_hash) in &mut self.string_columns {
            let repeat_flags = find_repeats(&columns[*index], self.hash_seed, previous_hash);
            if repeat_flags.true_count() > 0 {
                let rows = repeat_flags.values().iter().zip(0..);
                let rows = UInt32Array::from_iter(rows.map(|(is_repeat, row)| (!is_repeat).then_some(row)));
                columns[*index] = take(&columns[*index], &rows, None)?;
            }
            columns.push(Arc::new(repeat_flags));
        }
        self.pages.append_batch(ROW_PARTITION, &Batch::new(columns, batch.row_count))
    }

    /// Returns the input rows of the decoded rows `stored`, which follow `previous_row`.
    fn restore_repeats(&self, mut stored: Batch, previous_row: Option<Batch>) -> Result<Batch> {
        let flag_columns = stored.columns.split_off(self.input_types.len());
        for (&(index, _), repeat_flags) in self.string_columns.iter().zip(flag_columns) {
            let (repeat_flags, column) = (repeat_flags.as_boolean(), &mut stored.columns[index]);
            if repeat_flags.true_count() == 0 {
                continue;
            }
            let mut source_row = stored.row_count as u32;
            if let Some(previous_row) = previous_row.as_ref().filter(|_| repeat_flags.value(0)) {
                *column = concat(&[column.as_ref(), previous_row.columns[index].as_ref()])?;
            }
            let source_rows = repeat_flags.values().iter().zip(0..).map(|(is_repeat, row)| {
                source_row = if is_repeat { source_row } else { row };
                source_row
            });
            *column = take(column, &UInt32Array::from_iter_values(source_rows), None)?;
        }
        Ok(stored)
    }
}

/// Returns whether each row of `column` has the long string of the row before it, and updates `previous_hash`.
fn find_repeats(column: &ArrayRef, seed: u64, previous_hash: &mut Option<u128>) -> BooleanArray {
    let strings = Strings::try_from_array(column).expect("the column has a string type");
    let is_repeat = |row| {
        let bytes = if column.is_valid(row) { strings.get_bytes(row) } else { &[] };
        let hash = (bytes.len() >= MIN_SHARED_BYTES).then(|| xxh3_128_with_seed(bytes, seed));
        std::mem::replace(previous_hash, hash) == hash && hash.is_some()
    };
    BooleanArray::from(Vec::from_iter((0..column.len()).map(is_repeat)))
}

impl Source for DeferredRows {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let Some(chunk) = self.pages.pop_chunk(ROW_PARTITION)? else { return Ok(Step::Finished) };
        let mut previous_row = None;
        if let Some(chunk) = self.pages.pop_chunk(PREVIOUS_ROW_PARTITION)? {
            chunk.decode(&self.input_types, |row| {
                previous_row = Some(row);
                Ok(())
            })?;
        }
        let flag_types = self.string_columns.iter().map(|_| DataType::Boolean);
        chunk.decode(&Vec::from_iter(self.input_types.iter().cloned().chain(flag_types)), |stored| {
            let rows = self.restore_repeats(stored, previous_row.take())?;
            rows.clone().split_to_limits().into_iter().try_for_each(|batch| output.emit(batch))?;
            previous_row = Some(rows.slice(rows.row_count - 1..rows.row_count).compact());
            Ok(())
        })?;
        if let Some(row) = previous_row.filter(|_| self.pages.count_chunks(ROW_PARTITION) > 0) {
            self.pages.append_batch(PREVIOUS_ROW_PARTITION, &row)?;
        }
        Ok(Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.max_row_bytes
    }
}
