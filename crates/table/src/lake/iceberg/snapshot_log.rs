//! Finds the snapshot that was current at a time.
//!
//! When a snapshot expires, Java removes its entry and all earlier ones from the log. pyiceberg removes only that
//! entry, so the one before it seems to last longer than it did.

use iceberg::spec::{SnapshotLog, TableMetadata};

/// Returns `None` if the snapshot at `time_ms` may have expired.
pub fn find_snapshot_id(metadata: &TableMetadata, time_ms: i64) -> Option<i64> {
    let entries = metadata.history();
    let index = entries.iter().rposition(|entry| entry.timestamp_ms <= time_ms)?;
    let (entry, next) = (&entries[index], entries.get(index + 1));
    let is_certain =
        entry.timestamp_ms == time_ms || next.is_none_or(|next| is_successor(metadata, entry, next));
    is_certain.then_some(entry.snapshot_id)
}

/// Returns whether no other snapshot was current between two adjacent entries.
fn is_successor(metadata: &TableMetadata, entry: &SnapshotLog, next: &SnapshotLog) -> bool {
    let next_snapshot = metadata.snapshot_by_id(next.snapshot_id);
    let parent_id = next_snapshot.and_then(|snapshot| snapshot.parent_snapshot_id());
    // From format version 2, each snapshot takes the next sequence number.
    let has_all_snapshots = metadata.snapshots().len() as i64 == metadata.last_sequence_number();
    if parent_id == Some(entry.snapshot_id) || has_all_snapshots {
        return true;
    }
    // The table was rolled back or set to a branch, unless the parent of a new snapshot has expired.
    let is_rollback = next_snapshot.is_some_and(|snapshot| snapshot.timestamp_ms() <= entry.timestamp_ms);
    if !is_rollback && parent_id.and_then(|id| metadata.snapshot_by_id(id)).is_none() {
        return false;
    }
    let list_numbers = |times: std::ops::RangeInclusive<i64>| {
        let snapshots = metadata.snapshots().filter(move |snapshot| times.contains(&snapshot.timestamp_ms()));
        snapshots.map(|snapshot| snapshot.sequence_number())
    };
    let earlier_number = list_numbers(i64::MIN..=entry.timestamp_ms).max().unwrap_or(0);
    let later_number = list_numbers(next.timestamp_ms..=i64::MAX).min();
    let created_numbers = earlier_number + 1..later_number.unwrap_or(metadata.last_sequence_number() + 1);
    let retained = list_numbers(i64::MIN..=i64::MAX).filter(|number| created_numbers.contains(number));
    retained.count() as i64 >= created_numbers.end - created_numbers.start
}
