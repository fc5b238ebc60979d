//! The [run-time filters](plimsoll_protocol::runtime_filter) of one scan on a worker. A scan may apply them or not.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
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

    /// Filters see only approximations of the times that are not ordinary, and those would hash differently.
    pub(super) fn can_test_keys(&self, row_group: &RowGroup) -> bool {
        let is_exact = |&index: &usize| match &row_group.columns[index] {
            ColumnSource::Chunk(chunk) => {
                chunk.guarantees.has_ordinary_times || TemporalFormat::new(&chunk.format).is_none()
            }
            ColumnSource::Constant(_) | ColumnSource::Sequence { .. } => true,
        };
        !self.key_filters.is_empty()
            && self.key_filters.iter().flat_map(|filter| &filter.columns).all(is_exact)
    }

    /// Returns the rows of `selection` that pass. The most selective filter runs first.
    pub(super) fn test_keys(
        &self,
        mut selection: Selection,
        mut read_column: impl FnMut(usize, &Selection) -> Result<ArrayRef>,
    ) -> Result<Selection> {
        let mut filters = Vec::from_iter(&self.key_filters);
        filters.sort_by_cached_key(|filter| filter.passed_percent.load(Relaxed));
        for filter in filters {
            let row_count = selection.get_count();
            if row_count == 0
                || filter.passed_percent.load(Relaxed) > MAX_USEFUL_PERCENT
                    && !filter.skipped_count.fetch_add(1, Relaxed).is_multiple_of(RETEST_INTERVAL)
            {
                continue;
            }
            let keys = filter.columns.iter().map(|&index| read_column(index, &selection));
            if let Some(passed) = (filter.test_keys)(&keys.collect::<Result<Vec<_>>>()?, row_count) {
                selection = narrow_selection(selection, &Mask::from(&passed));
            }
            filter.passed_percent.store(100 * selection.get_count() / (row_count + 1), Relaxed);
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
