//! The worker's allocator, whose resident bytes never pass a limit.
//!
//! ```text
//! thread_cache   a few free small objects of each class, without locking
//! slabs          objects of up to 2 KiB, in slabs of one page
//! run_cache      a few free runs of pages for each CPU
//! arena          runs of pages: used, cached (free and resident) or clean (free and not resident)
//! ```
//!
//! The arena's address space is far larger than the limit, so fragmentation costs addresses and not memory:
//! if no cached run fits, the arena takes a clean one and returns cached pages to the kernel to pay for it.
//! An allocation therefore fails only if the pages in use would pass the limit.
//!
//! One lock guards the slabs and the arena. Nothing allocates while it is held.

mod arena;
pub mod c_interface;
mod free_list;
mod mapping;
mod run_cache;
mod slabs;
mod thread_cache;

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::{copy_nonoverlapping, null_mut};
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

use self::arena::Arena;
pub use self::arena::HeapStatistics;
pub(crate) use self::mapping::{ARENA_BYTES, PAGE_BYTES, reserve_addresses};
pub(crate) use self::slabs::MIN_ALIGNMENT;
use self::slabs::{SizeClass, Slabs};
use crate::audit::{record_allocation, record_deallocation};

struct Heap {
    arena: Arena,
    slabs: Slabs,
}

fn lock_heap() -> MutexGuard<'static, Heap> {
    // The standard mutex is a bare futex, whereas `parking_lot` allocates when it is contended.
    static HEAP: LazyLock<Mutex<Heap>> =
        LazyLock::new(|| Mutex::new(Heap { arena: Arena::new(), slabs: Slabs::default() }));
    HEAP.lock().unwrap_or_else(PoisonError::into_inner)
}

fn lock_flushed_heap() -> MutexGuard<'static, Heap> {
    let mut heap = lock_heap();
    run_cache::flush_caches(&mut heap.arena);
    heap
}

/// Returns the resident bytes that the heap spends on an allocation of `size` bytes.
pub fn get_allocation_bytes(size: usize) -> usize {
    match SizeClass::find(size, 1) {
        _ if size == 0 => 0,
        Some(class) => PAGE_BYTES.div_ceil(class.get_objects_per_slab()),
        None => size.checked_next_multiple_of(PAGE_BYTES).unwrap_or(usize::MAX),
    }
}

/// A handle on the process's one heap. See [`crate::install_bounded_heap`].
pub struct BoundedHeap;

impl BoundedHeap {
    /// Sets the limit on resident bytes, the heap's metadata and page tables included. There is none at first.
    pub fn set_limit(&self, limit_bytes: usize) {
        run_cache::set_heap_limit(limit_bytes);
        lock_flushed_heap().arena.set_limit(limit_bytes);
    }

    pub fn get_statistics(&self) -> HeapStatistics {
        lock_flushed_heap().arena.get_statistics()
    }
}

/// Returns null on failure, and whether the memory is known to be zero.
#[inline(never)]
fn allocate_pages(layout: Layout) -> (*mut u8, bool) {
    let page_count = layout.size().div_ceil(PAGE_BYTES);
    let alignment = layout.align().div_ceil(PAGE_BYTES);
    if alignment == 1
        && let Some(address) = run_cache::take_run(page_count)
    {
        return (address, false);
    }
    let mut heap = lock_heap();
    let Some(grant) = heap.arena.allocate(page_count + alignment - 1) else { return (null_mut(), false) };
    if !grant.huge_pages.is_empty() || grant.is_zero {
        let mapping = heap.arena.mapping;
        drop(heap);
        if !grant.huge_pages.is_empty() {
            mapping.back_with_huge_pages(grant.huge_pages);
        }
        mapping.populate(grant.pages.clone());
        heap = lock_heap();
    }
    let address = heap.arena.mapping.get_address(grant.pages.start);
    let start = grant.pages.start + (address.addr().wrapping_neg() & (layout.align() - 1)) / PAGE_BYTES;
    heap.arena.trim(grant.pages, start..start + page_count);
    (heap.arena.mapping.get_address(start), grant.is_zero)
}

/// Changes the size of a run of pages without moving it. Returns false if it cannot grow there.
#[inline(never)]
fn resize_pages(pointer: *mut u8, size: usize, new_size: usize) -> bool {
    let [page_count, new_page_count] = [size, new_size].map(|size| size.div_ceil(PAGE_BYTES));
    page_count == new_page_count || lock_heap().arena.resize_at(pointer, page_count, new_page_count)
}

// SAFETY: the arena and the slabs hand out each byte to one owner at a time. Runs are aligned on request,
// and `SizeClass::find` chooses a class whose objects have the requested alignment.
unsafe impl GlobalAlloc for BoundedHeap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let pointer = match SizeClass::find(layout.size(), layout.align()) {
            Some(class) => thread_cache::allocate(class),
            None => allocate_pages(layout).0,
        };
        record_allocation(pointer, layout.size());
        pointer
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let (pointer, is_zero) = match SizeClass::find(layout.size(), layout.align()) {
            Some(class) => (thread_cache::allocate(class), false),
            None => allocate_pages(layout),
        };
        record_allocation(pointer, layout.size());
        if !is_zero && !pointer.is_null() {
            // SAFETY: `pointer` was just allocated with this size.
            unsafe { pointer.write_bytes(0, layout.size()) };
        }
        pointer
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_deallocation(pointer, layout.size());
        match SizeClass::find(layout.size(), layout.align()) {
            // SAFETY: the caller gives up an object of this layout, and so of this class.
            Some(class) => unsafe { thread_cache::free(class, pointer) },
            // SAFETY: the caller gives up an allocation of this layout, and so a run of this length.
            None => unsafe { run_cache::free_run(pointer, layout.size().div_ceil(PAGE_BYTES)) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        let is_resized = match [layout.size(), new_size].map(|size| SizeClass::find(size, layout.align())) {
            [None, None] => resize_pages(pointer, layout.size(), new_size),
            [class, new_class] => class == new_class,
        };
        if is_resized {
            record_deallocation(pointer, layout.size());
            record_allocation(pointer, new_size);
            return pointer;
        }
        // SAFETY: the caller guarantees that the new layout is valid and that `pointer` has the old one.
        unsafe {
            let new_pointer = self.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
            if !new_pointer.is_null() {
                copy_nonoverlapping(pointer, new_pointer, layout.size().min(new_size));
                self.dealloc(pointer, layout);
            }
            new_pointer
        }
    }
}
