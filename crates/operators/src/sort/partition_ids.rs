//! Numbers the partitions of a window in the order of their first rows. The numbers take far fewer bits of a sort
//! entry than text or wide integers do, which leaves those bits to the order keys.

use plimsoll_page::{Batch, Column, Integer, MAX_BATCH_ROWS, Values, hash_rows, prefetch};
use plimsoll_protocol::plan::SortKey;

use super::keys::{KeyColumn, are_rows_equal};

/// Narrower keys are sorted as fast as their numbers would be.
const MIN_KEY_BITS: u32 = 24;
/// A slot has the first row of a partition, plus 1, in these low bits, and a part of its hash above them.
const ROW_MASK: u32 = (1 << 24) - 1;
const PREFETCH_DISTANCE: usize = 16;

/// `columns` are the normalized `keys` of `batch`. Returns `None` if they are narrow.
pub(super) fn number_partitions(batch: &Batch, keys: &[SortKey], columns: &[KeyColumn]) -> Option<KeyColumn> {
    let count_bits = |key: &KeyColumn| match key.column.values {
        Values::Strings(_) => u128::BITS,
        _ => key.column.compute_range().get_base_and_width().map_or(u128::BITS, |(_, width)| width),
    };
    if columns.iter().map(count_bits).sum::<u32>() < MIN_KEY_BITS || batch.row_count >= ROW_MASK as usize {
        return None;
    }
    let batch = batch.select_columns(&Vec::from_iter(keys.iter().map(|key| key.column)));
    let (mut slots, mut numbers) = (vec![0u32; 2 * batch.row_count], vec![0i32; batch.row_count]);
    let get_index = |hash: u64| ((u64::from(hash as u32) * 2 * batch.row_count as u64) >> 32) as usize;
    let mut partition_count = 0;
    for start in (0..batch.row_count).step_by(MAX_BATCH_ROWS) {
        let rows = batch.slice(start..batch.row_count.min(start + MAX_BATCH_ROWS));
        let hashes = hash_rows(&rows.columns, rows.row_count);
        for (position, &hash) in hashes.iter().enumerate() {
            if let Some(&later_hash) = hashes.get(position + PREFETCH_DISTANCE) {
                prefetch(&slots[get_index(later_hash)]);
            }
            // The top bits of the hash have selected the window's group.
            let (row, tag, mut index) = (start + position, (hash >> 8) as u32 & !ROW_MASK, get_index(hash));
            numbers[row] = loop {
                let Some(first_row) = ((slots[index] & ROW_MASK) as usize).checked_sub(1) else {
                    slots[index] = tag | (row as u32 + 1);
                    partition_count += 1;
                    break partition_count;
                };
                if slots[index] & !ROW_MASK == tag && are_rows_equal(columns, first_row, row) {
                    break numbers[first_row];
                }
                index = if index + 1 == slots.len() { 0 } else { index + 1 };
            };
        }
    }
    Some(KeyColumn {
        column: Column { values: i32::wrap_values(numbers), nulls: None },
        is_descending: false,
        nulls_first: false,
    })
}
