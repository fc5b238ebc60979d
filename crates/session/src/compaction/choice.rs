//! Which files of a table are worth rewriting.

use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_store::DataFile;

/// A file of this size is rewritten only for its deleted rows.
const LARGE_FILE_BYTES: u64 = 16 << 20;
/// Rewriting a file of this size costs less than opening it in a few queries does.
const TINY_FILE_BYTES: u64 = 64 << 10;
const MIN_FILE_COUNT: usize = 8;
const MAX_FILE_COUNT: usize = 1000;
/// Each deleted row then pays for rewriting at most three others.
const MAX_DELETED_FRACTION: f64 = 0.25;
/// A coordinator reads each vector of a file with a request of its own.
const MAX_VECTOR_COUNT: usize = 4;

pub fn has_deletion_before(file: &DataFile, time: SystemTime) -> bool {
    file.deletions.iter().any(|vector| vector.deleted_at <= time)
}

pub fn has_many_vectors(file: &DataFile) -> bool {
    file.deletions.len() > MAX_VECTOR_COUNT
}

/// Returns the files to merge: small ones, those with many deleted rows, and those with a row that was deleted before
/// `erasure_time`. Apart from the last, they have at most `byte_limit`.
pub fn choose_files(
    files: &[Arc<DataFile>],
    erasure_time: SystemTime,
    byte_limit: u64,
) -> Vec<Arc<DataFile>> {
    let is_sparse = |file: &DataFile| {
        file.row_count
            .is_some_and(|count| file.count_deleted_rows() as f64 > MAX_DELETED_FRACTION * count as f64)
    };
    let mut indexes = choose_small_files(files);
    let is_due =
        |&index: &usize| is_sparse(&files[index]) || has_deletion_before(&files[index], erasure_time);
    indexes.extend((0..files.len()).filter(is_due).take(MAX_FILE_COUNT));
    // Rows that were added at about the same time stay together, so that statistics still prune by time.
    indexes.sort_unstable();
    indexes.dedup();
    let mut total_bytes = 0;
    let is_within_limit = |file: &Arc<DataFile>| {
        total_bytes += file.byte_count;
        total_bytes - file.byte_count <= byte_limit
    };
    indexes.into_iter().map(|index| files[index].clone()).take_while(is_within_limit).collect()
}

/// Returns indexes into `files`. Each file at least doubles unless it is tiny, so a row is rewritten only a few times.
fn choose_small_files(files: &[Arc<DataFile>]) -> Vec<usize> {
    let get_bytes = |index: &usize| files[*index].byte_count;
    let mut chosen = Vec::from_iter((0..files.len()).filter(|index| get_bytes(index) < LARGE_FILE_BYTES));
    chosen.sort_by_key(get_bytes);
    chosen.truncate(MAX_FILE_COUNT);
    let mut total_bytes: u64 = chosen.iter().map(get_bytes).sum();
    while let Some(index) = chosen.pop_if(|index| get_bytes(index) > TINY_FILE_BYTES.max(total_bytes / 2)) {
        total_bytes -= get_bytes(&index);
    }
    if chosen.len() >= MIN_FILE_COUNT { chosen } else { Vec::new() }
}
