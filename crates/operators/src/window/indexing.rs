//! Finding where partitions and peers begin in the sorted rows.

use std::slice::from_ref;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use plimsoll_page::{Batch, Values, match_values};
use plimsoll_protocol::plan::SortKey;

use super::spool::Block;
use crate::sort::keys::{KeyColumn, are_rows_equal, compare_rows, normalize_keys};

/// Adds the [`super::spool::Index`] columns to the batch that follows `previous`, or else starts a partition.
pub(super) fn index_batch(
    mut batch: Batch,
    previous: Option<&Block>,
    first_position: usize,
    keys: &[SortKey],
    partition_key_count: usize,
) -> Block {
    let mut is_changed = vec![false; batch.row_count];
    is_changed[0] = previous.is_none();
    let previous_row =
        previous.map(|block| block.batch.slice(block.batch.row_count - 1..block.batch.row_count));
    let mut mark_changes = |keys| {
        let columns = normalize_keys(&batch, keys);
        columns.iter().for_each(|column| mark_changed_rows(column, &mut is_changed[1..]));
        is_changed[0] |= previous_row
            .as_ref()
            .is_some_and(|row| compare_rows(&normalize_keys(row, keys), 0, &columns, 0).is_ne());
        is_changed.clone()
    };
    let (partition_keys, order_keys) = keys.split_at(partition_key_count);
    let (starts_partition, starts_peers) = (mark_changes(partition_keys), mark_changes(order_keys));

    let [mut partition_start, mut peer_start, mut dense_rank] =
        previous.map_or([0; 3], Block::get_last_indexes);
    let [mut partition_starts, mut peer_starts, mut dense_ranks] = [(); 3].map(|()| vec![0; batch.row_count]);
    for (row, position) in (0..batch.row_count).zip(first_position as i64..) {
        partition_start = partition_start.max(position * i64::from(starts_partition[row]));
        peer_start = peer_start.max(position * i64::from(starts_peers[row]));
        dense_rank = (dense_rank & (i64::from(starts_partition[row]) - 1)) + i64::from(starts_peers[row]);
        (partition_starts[row], peer_starts[row], dense_ranks[row]) =
            (partition_start, peer_start, dense_rank);
    }
    let indexes = [partition_starts, peer_starts, dense_ranks];
    batch.columns.extend(indexes.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef));
    Block { positions: first_position..first_position + batch.row_count, batch }
}

/// Sets `is_changed[row]` if the key differs between `row` and `row + 1`.
fn mark_changed_rows(key: &KeyColumn, is_changed: &mut [bool]) {
    if key.column.nulls.is_some() || matches!(key.column.values, Values::Strings(_)) {
        for (row, is_changed) in is_changed.iter_mut().enumerate() {
            *is_changed = *is_changed || !are_rows_equal(from_ref(key), row, row + 1);
        }
        return;
    }
    match_values!(&key.column.values,
        values => is_changed.iter_mut().zip(values.windows(2)).for_each(|(is_changed, pair)| *is_changed |= pair[0] != pair[1]),
        _ => {},
    );
}
