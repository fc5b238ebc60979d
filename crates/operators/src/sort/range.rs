//! Range partitioning, which makes partition order the sort order.
//!
//! A *range key* is the first [`MAX_RANGE_KEY_BYTES`] of a row's keys in Arrow's row format, which compares
//! as bytes. Truncation keeps the order but may merge keys, which costs only balance.

use std::collections::BinaryHeap;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray};
use arrow::compute::SortOptions;
use arrow::datatypes::DataType;
use arrow::row::{RowConverter, Rows, SortField};
use bytes::Bytes;
use parking_lot::Mutex;
use plimsoll_page::{Batch, Partitioning, Values, mix};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;

use super::keys::{KeyColumn, normalize_keys};
use super::order::load_word;

pub const MAX_RANGE_KEY_BYTES: usize = 128;

/// Draws a uniform sample of range keys: it gives each row a pseudorandom rank, and keeps the lowest.
pub struct KeySampler {
    keys: Vec<SortKey>,
    capacity: usize,
    sample: Mutex<Sample>,
}

#[derive(Default)]
struct Sample {
    row_count: u64,
    ranked_keys: BinaryHeap<(u64, Bytes)>,
}

impl KeySampler {
    /// Creates a sampler of `capacity` keys, which are not reserved.
    pub fn new(keys: &[SortKey], capacity: usize) -> Self {
        Self { keys: keys.to_vec(), capacity, sample: Mutex::default() }
    }

    pub fn add_batch(&self, batch: &Batch) -> Result<()> {
        let mut sample = self.sample.lock();
        let first_row = sample.row_count;
        sample.row_count += batch.row_count as u64;
        let is_full = sample.ranked_keys.len() == self.capacity;
        let max_rank = sample.ranked_keys.peek().filter(|_| is_full).map_or(u64::MAX, |(rank, _)| *rank);
        let get_rank = |row: u32| mix(mix(first_row + u64::from(row) + 1));
        let mut rows: Vec<_> = (0..batch.row_count as u32).filter(|&row| get_rank(row) < max_rank).collect();
        rows.sort_unstable_by_key(|&row| get_rank(row));
        rows.truncate(self.capacity);
        if rows.is_empty() {
            return Ok(());
        }
        for (&row, key) in rows.iter().zip(&encode_keys(&batch.take_rows(&rows)?, &self.keys)?) {
            sample.ranked_keys.push((get_rank(row), Bytes::copy_from_slice(truncate_key(key.data()))));
            if sample.ranked_keys.len() > self.capacity {
                sample.ranked_keys.pop();
            }
        }
        Ok(())
    }

    /// Returns the number of rows seen, and the sampled keys.
    pub fn finish(&self) -> (u64, Vec<Bytes>) {
        let sample = std::mem::take(&mut *self.sample.lock());
        (sample.row_count, sample.ranked_keys.into_iter().map(|(_, key)| key).collect())
    }
}

/// Sends a row to the partition whose index is the number of boundaries at or below its range key.
pub struct RangePartitioner {
    keys: Vec<SortKey>,
    boundaries: Vec<Bytes>,
    /// The result of [`load_head`] for each boundary, which decides nearly every comparison.
    heads: Vec<u128>,
}

impl RangePartitioner {
    /// `boundaries` are range keys in ascending order.
    pub fn new(keys: &[SortKey], boundaries: Vec<Bytes>) -> Self {
        Self { keys: keys.to_vec(), heads: boundaries.iter().map(|key| load_head(key)).collect(), boundaries }
    }

    pub fn partition(&self, batch: &Batch) -> Result<Partitioning> {
        let partitions = match self.boundaries.is_empty() || self.keys.is_empty() {
            true => vec![0; batch.row_count],
            false => {
                let keys = encode_keys(batch, &self.keys)?;
                keys.iter().map(|key| self.find_partition(truncate_key(key.data())) as u32).collect()
            }
        };
        Ok(Partitioning::new(&partitions, self.boundaries.len() + 1))
    }

    #[inline]
    fn find_partition(&self, key: &[u8]) -> usize {
        let head = load_head(key);
        let index = self.heads.partition_point(|&boundary| boundary < head);
        match self.heads.get(index) == Some(&head) {
            true => index + self.boundaries[index..].partition_point(|boundary| &boundary[..] <= key),
            false => index,
        }
    }
}

#[inline]
fn load_head(key: &[u8]) -> u128 {
    u128::from(load_word(key)) << 64 | u128::from(load_word(key.get(8..).unwrap_or_default()))
}

fn truncate_key(key: &[u8]) -> &[u8] {
    &key[..key.len().min(MAX_RANGE_KEY_BYTES)]
}

fn encode_keys(batch: &Batch, keys: &[SortKey]) -> Result<Rows> {
    let (fields, arrays): (Vec<_>, Vec<_>) = (normalize_keys(batch, keys).into_iter())
        .map(|key| {
            let options = SortOptions { descending: key.is_descending, nulls_first: key.nulls_first };
            let array = convert_key_column(key, batch.row_count);
            (SortField::new_with_options(array.data_type().clone(), options), array)
        })
        .unzip();
    Ok(RowConverter::new(fields)?.convert_columns(&arrays)?)
}

/// Returns an array of the key's physical type, without the string bytes that truncation would drop.
fn convert_key_column(key: KeyColumn, row_count: usize) -> ArrayRef {
    let column = key.column;
    let data_type = match &column.values {
        Values::I8(_) => DataType::Int8,
        Values::I16(_) => DataType::Int16,
        Values::I32(_) => DataType::Int32,
        Values::I64(_) => DataType::Int64,
        Values::I128(_) => DataType::Decimal128(38, 0),
        Values::Strings(strings) if strings.iterate_lengths().any(|length| length > MAX_RANGE_KEY_BYTES) => {
            let values =
                (0..row_count).map(|row| column.is_valid(row).then(|| truncate_key(strings.get_bytes(row))));
            return Arc::new(values.collect::<BinaryViewArray>());
        }
        Values::Strings(_) => DataType::BinaryView,
    };
    column.into_array(&data_type)
}
