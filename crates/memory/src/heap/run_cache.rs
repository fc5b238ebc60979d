//! Each CPU's most recently freed runs of pages, so that the buffers of batches need not take the heap's lock.
//!
//! The arena counts these runs as used, and takes them all back before it purges a page or fails an allocation.
//! A cache's lock is a leaf, which the holder of the heap's lock may take.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::arena::Arena;
use super::lock_heap;
use super::mapping::PAGE_BYTES;

/// Further CPUs share caches.
const CACHE_COUNT: usize = 64;
const MAX_RUN_COUNT: usize = 128;
/// One cache holds at most this fraction of the heap's limit...
const LIMIT_DIVISOR: usize = 128;
/// ...and at most this much.
const MAX_CACHE_BYTES: usize = 8 << 20;
/// One run takes at most this fraction of a cache.
const RUN_DIVISOR: usize = 8;

static CAPACITY_PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
static CACHES: [AlignedCache; CACHE_COUNT] = [const { AlignedCache(Mutex::new(RunCache::EMPTY)) }; _];

#[repr(align(128))]
struct AlignedCache(Mutex<RunCache>);

/// Both arrays list the oldest run first.
struct RunCache {
    run_count: usize,
    total_page_count: usize,
    page_counts: [u16; MAX_RUN_COUNT],
    addresses: [*mut u8; MAX_RUN_COUNT],
}

// SAFETY: the cache owns the runs at `addresses`.
unsafe impl Send for RunCache {}

impl RunCache {
    const EMPTY: Self =
        Self { run_count: 0, total_page_count: 0, page_counts: [0; _], addresses: [std::ptr::null_mut(); _] };

    fn remove_runs(&mut self, indexes: Range<usize>) {
        self.total_page_count -=
            self.page_counts[indexes.clone()].iter().map(|&count| usize::from(count)).sum::<usize>();
        self.page_counts.copy_within(indexes.end..self.run_count, indexes.start);
        self.addresses.copy_within(indexes.end..self.run_count, indexes.start);
        self.run_count -= indexes.len();
    }

    fn free_oldest_runs(&mut self, run_count: usize, arena: &mut Arena) {
        for (&address, &page_count) in self.addresses.iter().zip(&self.page_counts).take(run_count) {
            arena.resize_at(address, page_count.into(), 0);
        }
        self.remove_runs(0..run_count);
    }
}

fn lock_cache(index: usize) -> MutexGuard<'static, RunCache> {
    CACHES[index].0.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns the index of the calling CPU's cache, unless a run of `page_count` pages is too long for it.
fn find_cache(page_count: usize) -> Option<usize> {
    // SAFETY: `sched_getcpu` has no preconditions.
    (page_count <= CAPACITY_PAGE_COUNT.load(Relaxed) / RUN_DIVISOR)
        .then(|| unsafe { libc::sched_getcpu() } as usize % CACHE_COUNT)
}

pub fn set_heap_limit(limit_bytes: usize) {
    CAPACITY_PAGE_COUNT.store((limit_bytes / LIMIT_DIVISOR).min(MAX_CACHE_BYTES) / PAGE_BYTES, Relaxed);
}

/// Returns a run of exactly `page_count` pages.
pub fn take_run(page_count: usize) -> Option<*mut u8> {
    let mut cache = lock_cache(find_cache(page_count)?);
    let index =
        cache.page_counts[..cache.run_count].iter().rposition(|&count| usize::from(count) == page_count)?;
    let address = cache.addresses[index];
    cache.remove_runs(index..index + 1);
    Some(address)
}

/// # Safety
/// The `page_count` pages at `address` must be a used run of the arena, and must not be used again.
pub unsafe fn free_run(address: *mut u8, page_count: usize) {
    let Some(cache_index) = find_cache(page_count) else {
        lock_heap().arena.resize_at(address, page_count, 0);
        return;
    };
    let mut cache = lock_cache(cache_index);
    while cache.run_count == MAX_RUN_COUNT || cache.total_page_count > CAPACITY_PAGE_COUNT.load(Relaxed) {
        drop(cache);
        let mut heap = lock_heap();
        cache = lock_cache(cache_index);
        let freed_count = cache.run_count.div_ceil(4);
        cache.free_oldest_runs(freed_count, &mut heap.arena);
    }
    let index = cache.run_count;
    (cache.addresses[index], cache.page_counts[index]) = (address, page_count as u16);
    cache.run_count += 1;
    cache.total_page_count += page_count;
}

/// Returns whether any cache had a run.
pub fn flush_caches(arena: &mut Arena) -> bool {
    let flush_cache = |mut cache: MutexGuard<RunCache>| {
        let run_count = cache.run_count;
        cache.free_oldest_runs(run_count, arena);
        run_count
    };
    (0..CACHE_COUNT).map(lock_cache).map(flush_cache).sum::<usize>() > 0
}
