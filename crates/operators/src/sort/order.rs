//! The in-memory sort.
//!
//! Each row becomes one 64-bit *entry*: its index in the low bits and, above that, as many leading bits of
//! its keys as fit. A key takes only the bits that tell the rows apart: an integer is an offset within the
//! rows' range, and a string loses the prefix that they share. Entries are sorted by radix. Rows that tie
//! are packed again from their own, narrower ranges, so comparisons are left to tiny groups.

use std::hint::black_box;

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::NullBuffer;
use arrow::compute::{concat, take};
use plimsoll_page::{Batch, Integer, MAX_BATCH_ROWS, Strings, match_values};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;

use super::keys::{KeyColumn, normalize_keys};
use super::partition_ids::number_partitions;

/// The bytes a row that sorting needs besides the rows and their normalized keys.
pub(super) const ENTRY_BYTES: usize = 20;
const MAX_COMPARED_ROWS: usize = 12;
/// Bounds the recursion on keys such as strings that differ only after a long run of zero bytes.
const MAX_DEPTH: usize = 24;
/// Fewer rows are in the cache already.
const MIN_PRELOADED_ROWS: usize = 32 << 10;
const PRELOAD_ROWS: usize = 256;
const MIN_RADIX_ROWS: usize = 512;
const MAX_DIGIT_BITS: u32 = 11;

/// Returns the first `limit` rows of one or more batches, in order. The order of the leading
/// `partition_key_count` keys is unspecified, but rows that agree on them are adjacent.
///
/// It works a column at a time. That keeps random reads within the cache, and only one column exists twice.
pub(super) fn sort_batches(
    mut batches: Vec<Batch>,
    keys: &[SortKey],
    partition_key_count: usize,
    limit: usize,
) -> Result<Batch> {
    let row_count = batches.iter().map(|batch| batch.row_count).sum();
    let mut columns = Vec::new();
    while !batches[0].columns.is_empty() {
        let parts: Vec<ArrayRef> = batches.iter_mut().filter_map(|batch| batch.columns.pop()).collect();
        columns.push(concat(&parts.iter().map(AsRef::as_ref).collect::<Vec<&dyn Array>>())?);
    }
    columns.reverse();
    let mut batch = Batch::new(columns, row_count);

    let mut columns = normalize_keys(&batch, keys);
    if let Some(numbers) =
        number_partitions(&batch, &keys[..partition_key_count], &columns[..partition_key_count])
    {
        columns.splice(..partition_key_count, [numbers]);
    }
    let row_bits = usize::BITS - row_count.leading_zeros();
    let mut entries: Vec<u64> = (0..row_count as u64).collect();
    sort_entries(&columns, &mut entries, &mut vec![0; row_count], row_bits, 0);
    drop(columns);
    entries.truncate(limit);
    let order =
        UInt32Array::from_iter_values(entries.iter().map(|entry| (entry & ((1 << row_bits) - 1)) as u32));
    drop(entries);
    for column in &mut batch.columns {
        *column = take(column, &order, None)?;
    }
    Ok(Batch::new(batch.columns, order.len()))
}

/// Yields consecutive slices of at most `limit_bytes`, or else of one row.
/// Each row counts as its decoded size plus `extra_row_bytes`.
pub(crate) fn iterate_slices(
    batch: &Batch,
    limit_bytes: usize,
    extra_row_bytes: usize,
) -> impl Iterator<Item = Batch> {
    let max_row_count =
        (limit_bytes / (batch.get_fixed_row_bytes() + extra_row_bytes).max(1)).clamp(1, MAX_BATCH_ROWS);
    let row_bytes = has_strings(batch).then(|| batch.compute_row_bytes());
    let mut remaining = 0..batch.row_count;
    std::iter::from_fn(move || {
        let row_count = row_bytes.as_ref().map_or(max_row_count.min(remaining.len()), |sizes| {
            let sizes = sizes[remaining.clone()].iter().map(|bytes| bytes + extra_row_bytes);
            Batch::count_fitting_rows(sizes, limit_bytes).0
        });
        remaining.start += row_count;
        (row_count > 0).then(|| batch.slice(remaining.start - row_count..remaining.start))
    })
}

pub(super) fn has_strings(batch: &Batch) -> bool {
    batch.columns.iter().any(|column| Strings::is_string_type(column.data_type()))
}

fn sort_entries(keys: &[KeyColumn], entries: &mut [u64], scratch: &mut [u64], row_bits: u32, depth: usize) {
    let row_mask = (1 << row_bits) - 1;
    if entries.len() <= MAX_COMPARED_ROWS || depth == MAX_DEPTH {
        return sort_by_comparison(keys, entries, row_mask);
    }
    entries.iter_mut().for_each(|entry| *entry &= row_mask);
    let mut packer = Packer { entries, row_mask, free_bits: 64 - row_bits, shift: 64 };
    let packed_key_count = keys.iter().take_while(|key| packer.pack_key(key)).count();
    let key_bits = 64 - packer.shift;
    sort_by_radix(entries, scratch, key_bits);
    let remaining_keys = &keys[packed_key_count..];
    if remaining_keys.is_empty() {
        return;
    }
    let (mut start, mut preloaded_end) = (0, 0);
    while start < entries.len() {
        let tie_count =
            entries[start..].iter().take_while(|&entry| entry ^ entries[start] <= row_mask).count();
        if tie_count > 1 {
            if start >= preloaded_end && scratch.len() >= MIN_PRELOADED_ROWS {
                preloaded_end = entries.len().min(start + PRELOAD_ROWS);
                preload_ties(remaining_keys, &entries[start..preloaded_end], row_mask);
            }
            sort_entries(remaining_keys, &mut entries[start..][..tie_count], scratch, row_bits, depth + 1);
        }
        start += tie_count;
    }
}

/// Sorts by one key at a time, so that the comparison is specialized to its type.
fn sort_by_comparison(keys: &[KeyColumn], entries: &mut [u64], row_mask: u64) {
    let Some((key, remaining_keys)) = keys.split_first().filter(|_| entries.len() > 1) else { return };
    match_values!(&key.column.values,
        integers => sort_by_key(key, remaining_keys, entries, row_mask, |row| integers[row]),
        strings => sort_by_key(key, remaining_keys, entries, row_mask, |row| strings.get_bytes(row)),
    )
}

#[inline]
fn sort_by_key<T: Ord>(
    key: &KeyColumn,
    remaining_keys: &[KeyColumn],
    entries: &mut [u64],
    row_mask: u64,
    get_value: impl Fn(usize) -> T,
) {
    let compare = |left: &u64, right: &u64| {
        let (left, right) = ((left & row_mask) as usize, (right & row_mask) as usize);
        key.orient(left, key, right, || get_value(left).cmp(&get_value(right)))
    };
    if entries[1..].iter().all(|entry| compare(&entries[0], entry).is_eq()) {
        return sort_by_comparison(remaining_keys, entries, row_mask);
    }
    entries.sort_unstable_by(compare);
    if !remaining_keys.is_empty() {
        let ties = entries.chunk_by_mut(|left, right| compare(left, right).is_eq());
        ties.filter(|ties| ties.len() > 1)
            .for_each(|ties| sort_by_comparison(remaining_keys, ties, row_mask));
    }
}

/// Reads the next keys of the entries that tie. Their cache misses overlap here, but not between comparisons.
fn preload_ties(keys: &[KeyColumn], entries: &[u64], row_mask: u64) {
    let (mut rows, mut row_count) = ([0; PRELOAD_ROWS + 1], 0);
    let mut follows_tie = false;
    for pair in entries.windows(2) {
        let precedes_tie = pair[0] ^ pair[1] <= row_mask;
        rows[row_count] = (pair[0] & row_mask) as usize;
        row_count += usize::from(precedes_tie | follows_tie);
        follows_tie = precedes_tie;
    }
    let rows = rows[..row_count].iter();
    for key in keys.iter().take(2) {
        black_box(match_values!(&key.column.values,
            integers => rows.clone().fold(0, |bits, &row| bits ^ integers[row].to_word() as u8),
            strings => rows.clone().fold(0, |bits, &row| bits ^ strings.get_bytes(row).last().unwrap_or(&0)),
        ));
    }
}

/// Writes keys into the entries, from the most significant bit down.
struct Packer<'a> {
    entries: &'a mut [u64],
    row_mask: u64,
    free_bits: u32,
    /// The lowest bit written so far.
    shift: u32,
}

impl Packer<'_> {
    /// Returns whether the key fitted completely.
    fn pack_key(&mut self, key: &KeyColumn) -> bool {
        let nulls = key.column.nulls.as_ref();
        if let Some(nulls) = nulls {
            let valid_count = self.iterate_rows(Some(nulls)).count();
            if valid_count == 0 {
                return true;
            }
            let width = u32::from(valid_count < self.entries.len());
            if !self.pack_field(width, None, !key.nulls_first, |row| u64::from(nulls.is_valid(row)) << 63) {
                return false;
            }
        }
        match_values!(&key.column.values,
            integers => self.pack_integers(integers, nulls, key.is_descending),
            strings => self.pack_strings(strings, nulls, key.is_descending),
        )
    }

    fn pack_integers<T: Integer>(
        &mut self,
        values: &[T],
        nulls: Option<&NullBuffer>,
        is_descending: bool,
    ) -> bool {
        let (mut min, mut max, mut common_ones, mut all_ones) = (T::MAX, T::MIN, -1, 0);
        for value in self.iterate_rows(nulls).map(|row| values[row]) {
            (min, max) = (min.min(value), max.max(value));
            (common_ones, all_ones) = (common_ones & value.to_word(), all_ones | value.to_word());
        }
        let width = 128 - max.into().abs_diff(min.into()).leading_zeros();
        // Low bits are constant in floats that hold integers, for example.
        let varying_width = width.saturating_sub((common_ones ^ all_ones).trailing_zeros());
        self.pack_field(varying_width, nulls, is_descending, |row| match size_of::<T>() {
            16 => (values[row].into().abs_diff(min.into()) << (128 - width) >> 64) as u64,
            _ => (values[row].to_word().wrapping_sub(min.to_word()) as u64) << (64 - width),
        })
    }

    /// A string sorts as its bytes padded with zeros to the longest string, followed by its length.
    fn pack_strings(&mut self, strings: &Strings, nulls: Option<&NullBuffer>, is_descending: bool) -> bool {
        let mut shared = self.iterate_rows(nulls).next().map_or(&[][..], |row| strings.get_bytes(row));
        let (mut min_length, mut max_length) = (usize::MAX, 0);
        for bytes in self.iterate_rows(nulls).map(|row| strings.get_bytes(row)) {
            (min_length, max_length) = (min_length.min(bytes.len()), max_length.max(bytes.len()));
            if !shared.is_empty() && !bytes.starts_with(shared) {
                shared =
                    &shared[..shared.iter().zip(bytes).take_while(|(left, right)| left == right).count()];
            }
        }
        let byte_width = 8 * (max_length - shared.len()).min(9) as u32;
        let length_width = usize::BITS - (max_length - min_length).leading_zeros();
        self.pack_field(byte_width, nulls, is_descending, |row| {
            load_word(&strings.get_bytes(row)[shared.len()..])
        }) && self.pack_field(length_width, nulls, is_descending, |row| {
            ((strings.get_bytes(row).len() - min_length) as u64) << (64 - length_width)
        })
    }

    /// Appends the leading `width` bits of `get_code(row)`, or as many as fit, for each valid row.
    /// Returns whether all fitted.
    fn pack_field(
        &mut self,
        width: u32,
        nulls: Option<&NullBuffer>,
        is_inverted: bool,
        get_code: impl Fn(usize) -> u64,
    ) -> bool {
        let taken_bits = width.min(self.free_bits);
        if taken_bits > 0 {
            (self.free_bits, self.shift) = (self.free_bits - taken_bits, self.shift - taken_bits);
            let (inversion, shift, row_mask) =
                (if is_inverted { u64::MAX } else { 0 }, self.shift, self.row_mask);
            for entry in self.entries.iter_mut() {
                let row = (*entry & row_mask) as usize;
                if nulls.is_none_or(|nulls| nulls.is_valid(row)) {
                    *entry |= (get_code(row) ^ inversion) >> (64 - taken_bits) << shift;
                }
            }
        }
        taken_bits == width
    }

    fn iterate_rows(&self, nulls: Option<&NullBuffer>) -> impl Iterator<Item = usize> {
        let rows = self.entries.iter().map(|entry| (entry & self.row_mask) as usize);
        rows.filter(move |&row| nulls.is_none_or(|nulls| nulls.is_valid(row)))
    }
}

/// Returns the first 8 bytes as a big-endian integer, padded with zeros. It never contradicts the strings' order.
#[inline]
pub(crate) fn load_word(bytes: &[u8]) -> u64 {
    match bytes.first_chunk() {
        Some(&word) => u64::from_be_bytes(word),
        None => bytes
            .iter()
            .zip((0..8).rev())
            .fold(0, |word, (&byte, index)| word | u64::from(byte) << (8 * index)),
    }
}

/// Sorts by the `key_bits` leading bits: two counting passes on the top ones, and then each group that is left.
fn sort_by_radix(entries: &mut [u64], scratch: &mut [u64], key_bits: u32) {
    if key_bits == 0 || entries.is_sorted() {
        return;
    }
    if entries.len() < MIN_RADIX_ROWS {
        return entries.sort_unstable();
    }
    let digit_bits = key_bits.div_ceil(2).min(entries.len().ilog2() / 2 + 3).min(MAX_DIGIT_BITS);
    let (high_shift, low_shift, digit_mask) = (64 - digit_bits, 64 - 2 * digit_bits, (1 << digit_bits) - 1);
    let mut offsets = vec![0u32; 2 << digit_bits];
    let (low_offsets, high_offsets) = offsets.split_at_mut(1 << digit_bits);
    for entry in entries.iter() {
        low_offsets[(entry >> low_shift & digit_mask) as usize] += 1;
        high_offsets[(entry >> high_shift) as usize] += 1;
    }
    let scratch = &mut scratch[..entries.len()];
    scatter_entries(entries, scratch, low_offsets, low_shift);
    scatter_entries(scratch, entries, high_offsets, high_shift);
    if key_bits > 2 * digit_bits {
        for group in entries.chunk_by_mut(|left, right| (left ^ right) >> low_shift == 0) {
            if group.len() > 1 {
                let sorted_bits = 2 * digit_bits;
                group.iter_mut().for_each(|entry| *entry = entry.rotate_left(sorted_bits));
                sort_by_radix(group, scratch, key_bits - sorted_bits);
                group.iter_mut().for_each(|entry| *entry = entry.rotate_right(sorted_bits));
            }
        }
    }
}

/// One stable counting pass. `counts` holds the number of entries with each digit.
fn scatter_entries(source: &[u64], destination: &mut [u64], counts: &mut [u32], shift: u32) {
    let mut total = 0;
    counts.iter_mut().for_each(|count| total += std::mem::replace(count, total));
    let digit_mask = counts.len() - 1;
    for &entry in source {
        let offset = &mut counts[(entry >> shift) as usize & digit_mask];
        destination[*offset as usize] = entry;
        *offset += 1;
    }
}
