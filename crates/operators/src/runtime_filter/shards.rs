//! The shards of a Bloom filter as rows, so that an ordinary exchange can carry them.
//!
//! Shards are combined by OR, which is correct however the keys were divided among them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, Int32Array};
use arrow::datatypes::Int32Type;
use plimsoll_page::Batch;
use plimsoll_protocol::Result;

use super::bloom::{BloomFilter, resize_words};
use crate::Context;
use crate::pipeline::{Operator, Output, Source, Step};

const ROW_WORD_COUNT: usize = 512;
const BATCH_WORD_COUNT: usize = 32 * ROW_WORD_COUNT;
/// A longer gap of empty words, such as another partition's buckets, ends a row.
const MAX_GAP_WORD_COUNT: usize = 4;

/// Divides the `words` that are not 0 into rows.
fn list_occupied_ranges(words: &[[u8; 8]]) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    for index in (0..words.len()).filter(|&index| words[index] != [0; 8]) {
        match ranges.last_mut() {
            Some(last) if index - last.end <= MAX_GAP_WORD_COUNT && index - last.start < ROW_WORD_COUNT => {
                last.end = index + 1
            }
            _ => ranges.push(index..index + 1),
        }
    }
    ranges
}

pub struct ShardReader {
    shard: Arc<BloomFilter>,
    emitted_count: AtomicUsize,
}

impl ShardReader {
    pub fn new(shard: Arc<BloomFilter>) -> Self {
        Self { shard, emitted_count: 0.into() }
    }

    /// Returns `None` if the shard is lost, so that its last row is never sent.
    fn read_batch(&self) -> Option<(Batch, Step)> {
        let guard = self.shard.0.read();
        let (words, offset) = (guard.as_ref()?, self.emitted_count.fetch_add(BATCH_WORD_COUNT, Relaxed));
        let values = words.values[offset..].iter().take(BATCH_WORD_COUNT);
        let values = Vec::from_iter(values.map(|word| word.load(Relaxed).to_le_bytes()));
        let is_last = values.len() < BATCH_WORD_COUNT;
        let ranges = list_occupied_ranges(&values).into_iter().chain(is_last.then_some(0..0));
        let (rows, row_count) =
            (ranges.clone().map(|range| values[range].as_flattened()), ranges.clone().count());
        let starts = ranges.map(|range| (words.start + offset + range.start) as i32);
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int32Array::from_value(words.word_count as i32, row_count)),
            Arc::new(Int32Array::from_iter_values(starts)),
            Arc::new(BinaryViewArray::from_iter_values(rows)),
        ];
        Some((Batch::new(columns, row_count), if is_last { Step::Finished } else { Step::Continue }))
    }
}

impl Source for ShardReader {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        match (output.get_lane() == 0).then(|| self.read_batch()).flatten() {
            Some((batch, step)) => output.emit(batch).map(|()| step),
            None => Ok(Step::Finished),
        }
    }

    fn get_max_row_bytes(&self) -> usize {
        2 * ROW_WORD_COUNT * size_of::<u64>()
    }
}

pub struct ShardMerger {
    filter: Arc<BloomFilter>,
    missing_shard_count: AtomicU32,
}

impl ShardMerger {
    pub fn new(context: &Context, shard_count: u32) -> Self {
        Self { filter: BloomFilter::new(context), missing_shard_count: shard_count.into() }
    }

    /// Returns the filter if every shard is complete. Rows arrive in any order, so all must have been pushed.
    pub fn get_complete_filter(&self) -> Option<&Arc<BloomFilter>> {
        (self.missing_shard_count.load(Relaxed) == 0).then_some(&self.filter)
    }
}

impl Operator for ShardMerger {
    fn push(&self, batch: Batch, _output: &mut dyn Output) -> Result<()> {
        let mut guard = self.filter.0.write();
        for row in 0..batch.row_count {
            let [word_count, start] =
                [0, 1].map(|index| batch.columns[index].as_primitive::<Int32Type>().value(row) as usize);
            let (values, _) = batch.columns[2].as_binary_view().value(row).as_chunks();
            if values.is_empty() {
                self.missing_shard_count.fetch_sub(1, Relaxed);
            }
            guard.take_if(|words| {
                words.word_count < word_count && !resize_words(words, word_count, 0..word_count)
            });
            if let Some(words) = &mut *guard {
                words.merge(word_count, start, values.iter().copied().map(u64::from_le_bytes));
            }
        }
        Ok(())
    }
}
