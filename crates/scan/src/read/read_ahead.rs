//! Requests the first blocks of a remote split before any task reads it.

use std::collections::VecDeque;

use plimsoll_protocol::scan::{RowGroup, Split};

use super::prefetch::{Streams, start_streams};
use super::{Scanner, SplitProgress};

/// The requests for a split's leading row groups. Dropping it cancels them.
#[derive(Default)]
pub struct ReadAhead(pub(super) VecDeque<Streams>);

impl Scanner {
    fn get_leading_row_groups<'a>(&self, split: &'a Split) -> &'a [RowGroup] {
        let row_groups = &split.row_groups[..];
        let is_divided = row_groups.iter().any(|row_group| self.is_estimated_too_wide(row_group));
        &row_groups
            [..if is_divided { 0 } else { self.count_open_row_groups(row_groups).min(row_groups.len()) }]
    }

    /// Returns the memory that [`Self::start_read_ahead`] takes, which is 0 if it would make no request.
    pub fn compute_read_ahead_bytes(&self, split: &Split) -> usize {
        self.get_leading_row_groups(split).iter().map(|row_group| self.get_prefetch_bytes(row_group)).sum()
    }

    /// It does not block. Reading the split reports any error.
    pub fn start_read_ahead(&self, split: &Split) -> ReadAhead {
        let start_row_group = |row_group: &RowGroup| {
            Some(start_streams(&self.storage, &self.storage.resolve_url(&row_group.url).ok()?, row_group))
        };
        ReadAhead(self.get_leading_row_groups(split).iter().map_while(start_row_group).collect())
    }
}

impl SplitProgress {
    /// Returns the start of the split that `read_ahead` is for. The next [`Scanner::read_split`] consumes the blocks,
    /// and its scratch pays for them.
    pub fn new(read_ahead: ReadAhead) -> Self {
        Self { read_ahead, ..Self::default() }
    }
}
