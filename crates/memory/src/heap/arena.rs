//! Runs of pages, and the count of resident bytes.
//!
//! Runs tile the address space, and no two free runs of the same state adjoin. Resident bytes are the used
//! and cached pages, plus the tags and page table entries of all pages up to the highest ever used.

use std::ops::Range;

use super::free_list::{FreeRuns, State, Tag};
use super::mapping::{ARENA_PAGE_COUNT, HUGE_PAGE_COUNT, Mapping, PAGE_BYTES, reserve_addresses};

const PAGE_TABLE_ENTRY_BYTES: usize = 8;
const METADATA_BYTES_PER_PAGE: usize = size_of::<Tag>() + PAGE_TABLE_ENTRY_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeapStatistics {
    /// The pages that hold an allocation.
    pub used_bytes: usize,
    pub peak_used_bytes: usize,
    pub cached_bytes: usize,
    /// The heap's tags and page tables.
    pub metadata_bytes: usize,
    /// The total returned to the kernel to stay within the limit. Reusing it costs page faults.
    pub purged_bytes: usize,
}

/// A used run, which may be longer than requested.
pub struct Grant {
    pub pages: Range<usize>,
    pub is_zero: bool,
    /// The pages that the caller should pass to [`Mapping::back_with_huge_pages`].
    pub huge_pages: Range<usize>,
}

pub struct Arena {
    pub mapping: Mapping,
    pub tags: &'static mut [Tag],
    cached_runs: FreeRuns,
    clean_runs: FreeRuns,
    limit_bytes: usize,
    statistics: HeapStatistics,
}

impl Arena {
    pub fn new() -> Self {
        let tags = reserve_addresses(ARENA_PAGE_COUNT * size_of::<Tag>());
        let mut arena = Self {
            mapping: Mapping::new(),
            // SAFETY: the mapping is aligned, zeroed, never unmapped, and referred to by nothing else.
            tags: unsafe { std::slice::from_raw_parts_mut(tags.cast(), ARENA_PAGE_COUNT) },
            cached_runs: FreeRuns::new(),
            clean_runs: FreeRuns::new(),
            limit_bytes: usize::MAX,
            statistics: HeapStatistics::default(),
        };
        // The first and last page stay used, so that every run has two neighbours.
        arena.insert_run(1..ARENA_PAGE_COUNT - 1, State::Clean);
        arena
    }

    pub fn set_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes;
        self.make_room(0);
    }

    pub fn get_statistics(&self) -> HeapStatistics {
        self.statistics
    }

    /// Returns `None` if the pages in use would pass the limit. The caller then calls [`Self::trim`].
    pub fn allocate(&mut self, page_count: usize) -> Option<Grant> {
        if page_count >= ARENA_PAGE_COUNT {
            return None;
        }
        let cached_start = self.cached_runs.find_fit(self.tags, page_count);
        let pages = match cached_start {
            Some(start) => start..start + page_count,
            None => self.choose_clean_pages(page_count)?,
        };
        self.take_pages(pages.clone());
        let huge_pages =
            pages.start.next_multiple_of(HUGE_PAGE_COUNT)..pages.end / HUGE_PAGE_COUNT * HUGE_PAGE_COUNT;
        let mut is_huge = true;
        for page in huge_pages.clone().step_by(HUGE_PAGE_COUNT) {
            is_huge &= std::mem::replace(&mut self.tags[page].is_huge, true);
        }
        Some(Grant {
            pages,
            is_zero: cached_start.is_none(),
            huge_pages: if is_huge { 0..0 } else { huge_pages },
        })
    }

    /// Frees the pages of a used run that are outside `kept`.
    pub fn trim(&mut self, run: Range<usize>, kept: Range<usize>) {
        if !kept.is_empty() {
            self.mark_used(kept.clone());
        }
        for pages in [run.start..kept.start, kept.end..run.end].into_iter().filter(|pages| !pages.is_empty())
        {
            self.statistics.used_bytes -= pages.len() * PAGE_BYTES;
            self.insert_run(pages, State::Cached);
        }
        self.statistics.peak_used_bytes = self.statistics.peak_used_bytes.max(self.statistics.used_bytes);
    }

    /// Gives a used run `page_count` pages, freeing it for 0. It grows only into cached pages.
    pub fn resize(&mut self, run: Range<usize>, page_count: usize) -> bool {
        let end = run.start + page_count;
        if end > run.end {
            let next = &self.tags[run.end];
            if next.state != State::Cached || run.end + (next.length as usize) < end {
                return false;
            }
            self.take_pages(run.end..end);
        }
        self.trim(run.start..end.max(run.end), run.start..end);
        true
    }

    /// Returns the leading pages of a clean run, having made room for them under the limit.
    fn choose_clean_pages(&mut self, page_count: usize) -> Option<Range<usize>> {
        // Purging merges clean runs, so the choice is repeated until it needs no more room.
        loop {
            let start = self.clean_runs.find_fit(self.tags, page_count)?;
            let get_cost = |end: usize| {
                (end - start) * PAGE_BYTES
                    + get_metadata_bytes(end).saturating_sub(self.statistics.metadata_bytes)
            };
            // While there is room, the heap grows by whole huge pages.
            let rounded_end = (start + page_count).next_multiple_of(HUGE_PAGE_COUNT);
            let can_round = rounded_end <= start + self.tags[start].length as usize
                && rounded_end >= start + HUGE_PAGE_COUNT;
            let ends = can_round.then_some(rounded_end).into_iter().chain([start + page_count]);
            if let Some(end) = ends.into_iter().find(|&end| self.get_excess_bytes(get_cost(end)) == 0) {
                self.statistics.metadata_bytes = self.statistics.metadata_bytes.max(get_metadata_bytes(end));
                return Some(start..end);
            }
            let cost = get_cost(start + page_count);
            if self.get_excess_bytes(cost) > self.statistics.cached_bytes {
                return None;
            }
            self.make_room(cost);
        }
    }

    fn get_excess_bytes(&self, additional_bytes: usize) -> usize {
        let HeapStatistics { used_bytes, cached_bytes, metadata_bytes, .. } = self.statistics;
        (used_bytes + cached_bytes + metadata_bytes + additional_bytes).saturating_sub(self.limit_bytes)
    }

    /// Purges cached runs until `bytes` fit under the limit, longest first to save system calls.
    fn make_room(&mut self, bytes: usize) {
        while self.get_excess_bytes(bytes) > 0
            && let Some(start) = self.cached_runs.find_longest()
        {
            let pages = self.remove_run(start);
            for page in (pages.start / HUGE_PAGE_COUNT * HUGE_PAGE_COUNT..pages.end).step_by(HUGE_PAGE_COUNT)
            {
                let is_partial = page < pages.start || page + HUGE_PAGE_COUNT > pages.end;
                if std::mem::take(&mut self.tags[page].is_huge) && is_partial {
                    self.mapping.split_huge_page(page.max(pages.start));
                }
            }
            self.mapping.purge(pages.clone());
            self.statistics.purged_bytes += pages.len() * PAGE_BYTES;
            self.insert_run(pages, State::Clean);
        }
    }

    /// Marks the leading pages of a free run as used.
    fn take_pages(&mut self, pages: Range<usize>) {
        let state = self.tags[pages.start].state;
        let run = self.remove_run(pages.start);
        self.mark_used(pages.clone());
        self.statistics.used_bytes += pages.len() * PAGE_BYTES;
        if pages.end < run.end {
            self.insert_run(pages.end..run.end, state);
        }
    }

    fn mark_used(&mut self, run: Range<usize>) {
        (self.tags[run.start].state, self.tags[run.end - 1].state) = (State::Used, State::Used);
    }

    /// Adds a free run, merged with its neighbours of the same state.
    fn insert_run(&mut self, mut run: Range<usize>, state: State) {
        if self.tags[run.start - 1].state == state {
            run.start = self.remove_run(run.start - self.tags[run.start - 1].length as usize).start;
        }
        if self.tags[run.end].state == state {
            run.end = self.remove_run(run.end).end;
        }
        for page in [run.start, run.end - 1] {
            (self.tags[page].state, self.tags[page].length) = (state, run.len() as u32);
        }
        if state == State::Cached {
            self.statistics.cached_bytes += run.len() * PAGE_BYTES;
            self.cached_runs.insert(self.tags, run.start);
        } else {
            self.clean_runs.insert(self.tags, run.start);
        }
    }

    fn remove_run(&mut self, start: usize) -> Range<usize> {
        let run = start..start + self.tags[start].length as usize;
        if self.tags[start].state == State::Cached {
            self.statistics.cached_bytes -= run.len() * PAGE_BYTES;
            self.cached_runs.remove(self.tags, start);
        } else {
            self.clean_runs.remove(self.tags, start);
        }
        run
    }
}

/// Returns the metadata of the pages before `end`.
fn get_metadata_bytes(end: usize) -> usize {
    (end + 1).next_multiple_of(HUGE_PAGE_COUNT) * METADATA_BYTES_PER_PAGE
}
