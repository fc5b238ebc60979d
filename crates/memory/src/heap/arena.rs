//! Runs of pages, and the count of resident bytes.
//!
//! Runs tile the address space, and no two free runs of the same state adjoin. Resident bytes are the used
//! and cached pages, plus the tags and page table entries of all pages up to the highest ever used.
//!
//! Purging a hole splits the huge page around it. Large runs, such as hash tables, therefore have a [`Zone`] of
//! their own, which grows and shrinks by whole huge pages and does not share them with small runs.
//!
//! Enabling huge pages for one allocation waits for every other thread's page faults. So they stay enabled in each zone's
//! *huge suffix*, where only whole huge pages have ever been taken or purged.

use std::ops::Range;

use super::free_list::{FreeRuns, State, Tag};
use super::mapping::{ARENA_PAGE_COUNT, HUGE_PAGE_COUNT, Mapping, PAGE_BYTES, reserve_addresses};
use super::run_cache::flush_caches;

const PAGE_TABLE_ENTRY_BYTES: usize = 8;
const METADATA_BYTES_PER_PAGE: usize = size_of::<Tag>() + PAGE_TABLE_ENTRY_BYTES;
const ZONE_PAGE_COUNT: usize = ARENA_PAGE_COUNT / 2;
const MIN_LARGE_PAGE_COUNT: usize = (128 << 10) / PAGE_BYTES;

/// One half of the address space.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Zone {
    Small,
    Large,
}

impl Zone {
    fn find(page: usize) -> Self {
        if page < ZONE_PAGE_COUNT { Self::Small } else { Self::Large }
    }
}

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
    /// By [`Zone`].
    cached_runs: [FreeRuns; 2],
    clean_runs: [FreeRuns; 2],
    metadata_bytes: [usize; 2],
    huge_suffix_starts: [usize; 2],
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
            cached_runs: [FreeRuns::new(), FreeRuns::new()],
            clean_runs: [FreeRuns::new(), FreeRuns::new()],
            metadata_bytes: [0; 2],
            huge_suffix_starts: [0, ZONE_PAGE_COUNT],
            limit_bytes: usize::MAX,
            statistics: HeapStatistics::default(),
        };
        arena.mapping.enable_huge_pages(0..ARENA_PAGE_COUNT, true);
        // The pages around each zone stay used, so that every run has two neighbours.
        arena.insert_run(1..ZONE_PAGE_COUNT - 1, State::Clean);
        arena.insert_run(ZONE_PAGE_COUNT..ARENA_PAGE_COUNT - 1, State::Clean);
        arena
    }

    pub fn set_limit(&mut self, limit_bytes: usize) {
        self.limit_bytes = limit_bytes;
        while self.get_excess_bytes(0) > 0 && self.purge_for(Zone::Small, 0) {}
    }

    pub fn get_statistics(&self) -> HeapStatistics {
        self.statistics
    }

    /// Returns `None` if the pages in use would pass the limit. The caller then calls [`Self::trim`].
    pub fn allocate(&mut self, page_count: usize) -> Option<Grant> {
        if page_count >= ZONE_PAGE_COUNT {
            return None;
        }
        let large_run = (page_count >= MIN_LARGE_PAGE_COUNT).then(|| self.take_run(Zone::Large, page_count));
        let (pages, is_zero) = large_run.flatten().or_else(|| self.take_run(Zone::Small, page_count))?;
        let (huge_pages, mut is_huge) = (get_whole_huge_pages(&pages), true);
        for page in huge_pages.clone().step_by(HUGE_PAGE_COUNT) {
            is_huge &= std::mem::replace(&mut self.tags[page].is_huge, true);
        }
        let suffix_start = self.huge_suffix_starts[Zone::find(pages.start) as usize];
        let huge_pages = huge_pages.start..huge_pages.end.min(suffix_start);
        Some(Grant { pages, is_zero, huge_pages: if is_huge { 0..0 } else { huge_pages } })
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
            self.take_pages(run.end, run.end..end);
        }
        self.trim(run.start..end.max(run.end), run.start..end);
        true
    }

    /// Like [`Self::resize`], for the run of `page_count` pages at `address`.
    pub fn resize_at(&mut self, address: *mut u8, page_count: usize, new_page_count: usize) -> bool {
        let start = self.mapping.get_page(address);
        self.resize(start..start + page_count, new_page_count)
    }

    /// Marks at least `page_count` pages of `zone` as used. Returns them, and whether they are zero.
    fn take_run(&mut self, zone: Zone, page_count: usize) -> Option<(Range<usize>, bool)> {
        // Flushing and purging change the runs, so the choice is repeated until it needs no more room.
        loop {
            if let Some(start) = self.cached_runs[zone as usize].find_fit(self.tags, page_count) {
                self.take_pages(start, start..start + page_count);
                return Some((start..start + page_count, false));
            }
            let (run_start, clean_pages, cached_count) = match zone {
                Zone::Small => self.choose_small_pages(page_count)?,
                Zone::Large => self.choose_large_pages(page_count)?,
            };
            let cost_bytes = self.compute_cost_bytes(&clean_pages);
            let excess_bytes = self.get_excess_bytes(cost_bytes);
            if excess_bytes > 0 {
                (flush_caches(self)
                    || excess_bytes <= self.statistics.cached_bytes && self.purge_for(zone, cost_bytes))
                .then_some(())?;
                continue;
            }
            self.shorten_huge_suffix(&clean_pages);
            let added_bytes = cost_bytes - clean_pages.len() * PAGE_BYTES;
            self.metadata_bytes[zone as usize] += added_bytes;
            self.statistics.metadata_bytes += added_bytes;
            let start = clean_pages.start - cached_count;
            if cached_count > 0 {
                self.take_pages(start, start..clean_pages.start);
            }
            self.take_pages(run_start, clean_pages.clone());
            return Some((start..clean_pages.end, cached_count == 0));
        }
    }

    /// Returns the start of a clean run, the pages to take from it, and 0. While there is room, or the other zone
    /// has some to give, the pages end with a whole huge page.
    fn choose_small_pages(&mut self, page_count: usize) -> Option<(usize, Range<usize>, usize)> {
        let start = self.clean_runs[Zone::Small as usize].find_fit(self.tags, page_count)?;
        let rounded = start..(start + page_count).next_multiple_of(HUGE_PAGE_COUNT);
        let cost_bytes = self.compute_cost_bytes(&rounded);
        let can_round = (HUGE_PAGE_COUNT..=self.tags[start].length as usize).contains(&rounded.len())
            && (self.get_excess_bytes(cost_bytes) == 0 || {
                self.purge_longest_run(Zone::Large, cost_bytes, false);
                self.get_excess_bytes(cost_bytes) == 0
            });
        Some((start, if can_round { rounded } else { start..start + page_count }, 0))
    }

    /// Returns the start of a clean run, whole huge pages of it, and the length of the cached run that they extend.
    fn choose_large_pages(&self, page_count: usize) -> Option<(usize, Range<usize>, usize)> {
        let rounded_count = page_count.next_multiple_of(HUGE_PAGE_COUNT);
        [rounded_count, rounded_count + HUGE_PAGE_COUNT].into_iter().find_map(|min_length| {
            let run_start = self.clean_runs[Zone::Large as usize].find_fit(self.tags, min_length)?;
            let (start, previous) = (run_start.next_multiple_of(HUGE_PAGE_COUNT), &self.tags[run_start - 1]);
            let cached_count = previous.length as usize;
            let is_extension =
                start == run_start && previous.state == State::Cached && cached_count < page_count;
            let cached_count = if is_extension { cached_count } else { 0 };
            let end = start + (page_count - cached_count).next_multiple_of(HUGE_PAGE_COUNT);
            // Sparsely used addresses cost metadata, so this zone has few more than the limit.
            let zone_end = ZONE_PAGE_COUNT + self.limit_bytes / PAGE_BYTES / 4 * 5;
            (end <= zone_end.min(run_start + self.tags[run_start].length as usize)).then_some((
                run_start,
                start..end,
                cached_count,
            ))
        })
    }

    /// Returns the resident bytes that using clean `pages` adds.
    fn compute_cost_bytes(&self, pages: &Range<usize>) -> usize {
        let metadata_bytes = get_metadata_bytes(pages.end % ZONE_PAGE_COUNT);
        pages.len() * PAGE_BYTES
            + metadata_bytes.saturating_sub(self.metadata_bytes[Zone::find(pages.start) as usize])
    }

    fn get_excess_bytes(&self, additional_bytes: usize) -> usize {
        let HeapStatistics { used_bytes, cached_bytes, metadata_bytes, .. } = self.statistics;
        (used_bytes + cached_bytes + metadata_bytes + additional_bytes).saturating_sub(self.limit_bytes)
    }

    /// Purges one run to make room for `bytes` in `zone`. Returns false if there is none. A huge page of the large
    /// zone is split only as a last resort, and never for that zone's own growth.
    fn purge_for(&mut self, zone: Zone, bytes: usize) -> bool {
        let victims: &[_] = match zone {
            Zone::Small => &[(Zone::Large, false), (Zone::Small, true), (Zone::Large, true)],
            Zone::Large => &[(Zone::Small, true), (Zone::Large, false)],
        };
        victims.iter().any(|&(victim, may_split)| self.purge_longest_run(victim, bytes, may_split))
    }

    /// Purges as many whole huge pages of the longest cached run as `bytes` need. If it has none, and `may_split`,
    /// purges all of it. Returns whether it purged anything.
    fn purge_longest_run(&mut self, zone: Zone, bytes: usize, may_split: bool) -> bool {
        let Some(start) = self.cached_runs[zone as usize].find_longest() else { return false };
        let run = start..start + self.tags[start].length as usize;
        let page_count = self.get_excess_bytes(bytes).div_ceil(PAGE_BYTES).next_multiple_of(HUGE_PAGE_COUNT);
        let pages = match get_whole_huge_pages(&run) {
            huge if !huge.is_empty() => huge.end - page_count.min(huge.len())..huge.end,
            _ if may_split => run,
            _ => return false,
        };
        self.remove_pages(start, pages.clone());
        self.shorten_huge_suffix(&pages);
        for page in (pages.start / HUGE_PAGE_COUNT * HUGE_PAGE_COUNT..pages.end).step_by(HUGE_PAGE_COUNT) {
            let is_partial = page < pages.start || page + HUGE_PAGE_COUNT > pages.end;
            if std::mem::take(&mut self.tags[page].is_huge) && is_partial {
                self.mapping.split_huge_page(page.max(pages.start));
            }
        }
        // SAFETY: `pages` is part of a cached run, which is free.
        unsafe { self.mapping.purge(pages.clone()) };
        self.statistics.purged_bytes += pages.len() * PAGE_BYTES;
        self.insert_run(pages, State::Clean);
        true
    }

    /// Must precede a change in whether `pages` are resident.
    fn shorten_huge_suffix(&mut self, pages: &Range<usize>) {
        let suffix_start = &mut self.huge_suffix_starts[Zone::find(pages.start) as usize];
        let boundary =
            [pages.end, pages.start].into_iter().find(|page| !page.is_multiple_of(HUGE_PAGE_COUNT));
        if let Some(page) = boundary.filter(|page| *page > *suffix_start) {
            let end = page.next_multiple_of(HUGE_PAGE_COUNT);
            self.mapping.enable_huge_pages(std::mem::replace(suffix_start, end)..end, false);
        }
    }

    /// Marks `pages` of the free run at `run_start` as used.
    fn take_pages(&mut self, run_start: usize, pages: Range<usize>) {
        self.statistics.used_bytes += pages.len() * PAGE_BYTES;
        self.remove_pages(run_start, pages);
    }

    /// Like [`Self::take_pages`], but does not count them.
    fn remove_pages(&mut self, run_start: usize, pages: Range<usize>) {
        let state = self.tags[run_start].state;
        let run = self.remove_run(run_start);
        self.mark_used(pages.clone());
        for rest in [run.start..pages.start, pages.end..run.end].into_iter().filter(|rest| !rest.is_empty()) {
            self.insert_run(rest, state);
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
        let zone = Zone::find(run.start) as usize;
        if state == State::Cached {
            self.statistics.cached_bytes += run.len() * PAGE_BYTES;
            self.cached_runs[zone].insert(self.tags, run.start);
        } else {
            self.clean_runs[zone].insert(self.tags, run.start);
        }
    }

    fn remove_run(&mut self, start: usize) -> Range<usize> {
        let run = start..start + self.tags[start].length as usize;
        let zone = Zone::find(start) as usize;
        if self.tags[start].state == State::Cached {
            self.statistics.cached_bytes -= run.len() * PAGE_BYTES;
            self.cached_runs[zone].remove(self.tags, start);
        } else {
            self.clean_runs[zone].remove(self.tags, start);
        }
        run
    }
}

fn get_whole_huge_pages(pages: &Range<usize>) -> Range<usize> {
    pages.start.next_multiple_of(HUGE_PAGE_COUNT)..pages.end / HUGE_PAGE_COUNT * HUGE_PAGE_COUNT
}

/// Returns the metadata of the first `end` pages of a zone.
fn get_metadata_bytes(end: usize) -> usize {
    (end + 1).next_multiple_of(HUGE_PAGE_COUNT) * METADATA_BYTES_PER_PAGE
}
