//! Which files of a table are worth rewriting.

use std::collections::{BTreeMap, BTreeSet};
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

/// `stored_row_count` includes the deleted rows.
pub fn is_sparse(file: &DataFile, stored_row_count: u64) -> bool {
    file.count_deleted_rows() as f64 > MAX_DELETED_FRACTION * stored_row_count as f64
}

/// Returns the files to merge: small ones, and those for which `needs_rewrite`. Apart from the last, the latter have at
/// most `byte_limit`.
pub fn choose_files(
    files: &[Arc<DataFile>],
    needs_rewrite: impl Fn(&DataFile) -> bool,
    byte_limit: u64,
) -> Vec<Arc<DataFile>> {
    let (mut indexes, mut total_bytes) = (choose_small_files(files), 0);
    let is_within_limit = |&index: &usize| {
        total_bytes += files[index].byte_count;
        total_bytes - files[index].byte_count <= byte_limit
    };
    let due_indexes = (0..files.len()).filter(|&index| needs_rewrite(&files[index]));
    indexes.extend(due_indexes.take(MAX_FILE_COUNT).take_while(is_within_limit));
    // Rows that were added at about the same time stay together, so that statistics still prune by time.
    indexes.into_iter().map(|index| files[index].clone()).collect()
}

/// Small files that are merged together or not at all: one of an append, or those that the workers of one merge wrote.
#[derive(Default)]
struct MergeUnit {
    file_indexes: Vec<usize>,
    byte_count: u64,
}

/// Returns indexes into `files`. Each unit at least doubles unless it is tiny, so a row is rewritten only a few times.
/// A merge turns several units into one, however many files it writes, so merges end.
fn choose_small_files(files: &[Arc<DataFile>]) -> BTreeSet<usize> {
    let mut units = BTreeMap::<&str, MergeUnit>::new();
    for (index, file) in files.iter().enumerate().filter(|(_, file)| file.byte_count < LARGE_FILE_BYTES) {
        let merge_directory = file.source_fingerprint.and(file.key.rsplit_once('/'));
        let unit = units.entry(merge_directory.map_or(&*file.key, |(directory, _)| directory)).or_default();
        unit.file_indexes.push(index);
        unit.byte_count += file.byte_count;
    }
    let mut chosen = Vec::from_iter(units.into_values());
    chosen.sort_by_key(|unit| (unit.byte_count, unit.file_indexes[0]));
    let mut file_count = 0;
    chosen.retain(|unit| {
        file_count += unit.file_indexes.len();
        file_count <= MAX_FILE_COUNT
    });
    let mut total_bytes: u64 = chosen.iter().map(|unit| unit.byte_count).sum();
    while let Some(unit) = chosen.pop_if(|unit| unit.byte_count > TINY_FILE_BYTES.max(total_bytes / 2)) {
        total_bytes -= unit.byte_count;
    }
    let indexes = BTreeSet::from_iter(chosen.iter().flat_map(|unit| &unit.file_indexes).copied());
    // On many workers, `MIN_FILE_COUNT` units may exceed `MAX_FILE_COUNT` files.
    let is_due = chosen.len() >= MIN_FILE_COUNT || chosen.len() > 1 && indexes.len() > MAX_FILE_COUNT / 2;
    if is_due { indexes } else { BTreeSet::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_files(
        directory: &str,
        file_count: usize,
        byte_count: u64,
        is_merged: bool,
    ) -> Vec<Arc<DataFile>> {
        let build_file = |index| DataFile {
            key: format!("tables/{directory}/{index}.parquet"),
            byte_count,
            has_checksums: true,
            source_fingerprint: is_merged.then_some(0),
            deletions: Vec::new(),
        };
        (0..file_count).map(build_file).map(Arc::new).collect()
    }

    #[test]
    fn the_files_of_one_merge_count_as_one() {
        let count_chosen = |files: &[Vec<_>]| {
            Some(choose_files(&files.concat(), |_| false, 0).len()).filter(|&count| count > 0)
        };
        let merged = || build_files("merge", 12, 4 << 20, true);
        assert_eq!(count_chosen(&[build_files("insert", 12, 4 << 20, false)]), Some(12));
        assert_eq!(count_chosen(&[merged()]), None);
        assert_eq!(count_chosen(&[build_files("merge", 600, 100, true)]), None);
        assert_eq!(
            count_chosen(&["a", "b", "c", "d"].map(|name| build_files(name, 300, 1000, true))),
            Some(900)
        );
        assert_eq!(count_chosen(&[build_files("merge", 12, 100, true)]), None);
        assert_eq!(count_chosen(&[merged(), build_files("insert", 8, 4 << 20, false)]), Some(8));
        assert_eq!(count_chosen(&[merged(), build_files("insert", 12, 4 << 20, false)]), Some(24));
        assert_eq!(count_chosen(&[build_files("insert", 1200, 100, false)]), Some(MAX_FILE_COUNT));
    }
}
