//! The [run-time filters](plimsoll_protocol::runtime_filter) of one scan on a worker. A scan may apply them or not.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use plimsoll_page::{CodedBatch, DistinctRows};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::scan::{ColumnSource, RowGroup};

use super::mask::Mask;
use super::selection::Selection;
use crate::temporal::TemporalFormat;

/// The hashes, word indexes and words of a segment's keys.
pub const KEY_FILTER_BYTES: usize = 24 * plimsoll_page::MAX_BATCH_ROWS;
/// A filter that passes more is tested on only one segment in `RETEST_INTERVAL`.
const MAX_USEFUL_PERCENT: usize = 75;
const RETEST_INTERVAL: usize = 16;

/// Returns which of so many rows of the key columns are needed, or `None` for all.
pub type TestKeys = Box<dyn Fn(&[ArrayRef], usize) -> Option<BooleanBuffer> + Send + Sync>;

struct KeyFilter {
    columns: Vec<usize>,
    test_keys: TestKeys,
    /// Of the rows in the last tested segment.
    passed_percent: AtomicUsize,
    skipped_count: AtomicUsize,
}

impl KeyFilter {
    /// Returns which of the keys pass, or `None` for all. They stand for `row_count` rows.
    fn test_rows(
        &self,
        row_count: usize,
        read_keys: impl FnOnce() -> Result<Vec<ArrayRef>>,
    ) -> Result<Option<BooleanBuffer>> {
        if row_count == 0
            || self.passed_percent.load(Relaxed) > MAX_USEFUL_PERCENT
                && !self.skipped_count.fetch_add(1, Relaxed).is_multiple_of(RETEST_INTERVAL)
        {
            return Ok(None);
        }
        let keys = read_keys()?;
        let row_count = keys.first().map_or(row_count, |key| key.len());
        let passed = (self.test_keys)(&keys, row_count);
        let passed_count = passed.as_ref().map_or(row_count, BooleanBuffer::count_set_bits);
        self.passed_percent.store(100 * passed_count / (row_count + 1), Relaxed);
        Ok(passed)
    }
}

#[derive(Default)]
pub struct RuntimeFilters {
    /// A predicate over the scan's columns, which is compared only with the statistics of pages.
    pub bounds: Arc<OnceLock<Expr>>,
    key_filters: Vec<KeyFilter>,
}

impl RuntimeFilters {
    /// The scan must emit `columns`.
    pub fn add_key_filter(&mut self, columns: Vec<usize>, test_keys: TestKeys) {
        self.key_filters.push(KeyFilter {
            columns,
            test_keys,
            passed_percent: 0.into(),
            skipped_count: 0.into(),
        });
    }

    /// Moves the key filters to the result, which shares the bounds.
    pub fn take_filters(&mut self) -> Self {
        Self { bounds: self.bounds.clone(), key_filters: std::mem::take(&mut self.key_filters) }
    }

    pub fn has_key_filters(&self) -> bool {
        !self.key_filters.is_empty()
    }

    pub(super) fn is_key_column(&self, index: usize) -> bool {
        self.key_filters.iter().any(|filter| filter.columns.contains(&index))
    }

    /// Applies the key filters to decoded rows. `scan_columns` has the scan's index of each column of `batch`.
    pub fn filter_batch(&self, mut batch: CodedBatch, scan_columns: &[usize]) -> Result<CodedBatch> {
        for filter in self.sort_key_filters() {
            batch = batch.compact_if_sparse();
            let get_column = |index| scan_columns.iter().position(|column| column == index);
            let columns =
                filter.columns.iter().map(|index| get_column(index).expect("the scan emits the keys"));
            let mut keys = None;
            let read_keys = || {
                let keys = keys.insert(DistinctRows::new(&batch.select_columns(&Vec::from_iter(columns))));
                Ok(keys.entries.clone().into_batch().columns)
            };
            if let Some((passed, keys)) = filter.test_rows(batch.row_count, read_keys)?.zip(keys) {
                batch = batch.retain_rows(&keys.repeat_bits(passed));
            }
        }
        Ok(batch)
    }

    /// The most selective filter comes first.
    fn sort_key_filters(&self) -> Vec<&KeyFilter> {
        let mut filters = Vec::from_iter(&self.key_filters);
        filters.sort_by_cached_key(|filter| filter.passed_percent.load(Relaxed));
        filters
    }

    /// Filters see only approximations of the times that are not ordinary, and those would hash differently.
    pub(super) fn can_test_keys(&self, row_group: &RowGroup) -> bool {
        let is_exact = |&index: &usize| match &row_group.columns[index] {
            ColumnSource::Chunk(chunk) => {
                chunk.guarantees.has_ordinary_times || TemporalFormat::new(&chunk.format).is_none()
            }
            ColumnSource::Nested { .. } => false,
            ColumnSource::Constant(_) | ColumnSource::Sequence { .. } => true,
        };
        !self.key_filters.is_empty()
            && self.key_filters.iter().flat_map(|filter| &filter.columns).all(is_exact)
    }

    /// Returns the rows of `selection` that pass.
    pub(super) fn test_keys(
        &self,
        mut selection: Selection,
        mut read_column: impl FnMut(usize, &Selection) -> Result<ArrayRef>,
    ) -> Result<Selection> {
        for filter in self.sort_key_filters() {
            let read_keys = || filter.columns.iter().map(|&index| read_column(index, &selection)).collect();
            if let Some(passed) = filter.test_rows(selection.get_count(), read_keys)? {
                selection = narrow_selection(selection, &Mask::from(&passed));
            }
        }
        Ok(selection)
    }
}

/// `passed` has one bit for each row of `selection`.
fn narrow_selection(selection: Selection, passed: &Mask) -> Selection {
    match selection {
        Selection::All(_) => Selection::from_mask(passed),
        Selection::Mask(rows) => Selection::from_mask(&passed.scatter(&rows)),
        Selection::Indexes(rows) => Selection::Indexes(
            passed.list_indexes(true).into_iter().map(|index| rows[index as usize]).collect(),
        ),
    }
}
