//! Measures the heap that each thread allocates, which is the only way to know the size of DataFusion's plans.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static NET_BYTES: Cell<isize> = const { Cell::new(0) };
}

/// Returns the bytes that this thread has allocated, less those that it has freed.
pub(crate) fn get_net_bytes() -> isize {
    NET_BYTES.get()
}

/// `sign` is 1 for an allocation and -1 for a deallocation. The size is that of glibc's chunk.
fn record_allocation(size: usize, sign: isize) {
    NET_BYTES.set(NET_BYTES.get().wrapping_add(sign * ((size + 23) & !15).max(32) as isize));
}

/// The system's allocator. A [`crate::PlanningBudget`] limits memory only if this is the global allocator.
pub struct CountingAllocator;

// SAFETY: each method forwards its arguments to `System`, and the counter neither allocates nor panics.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size(), 1);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        record_allocation(layout.size(), 1);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        record_allocation(layout.size(), -1);
        // SAFETY: the caller upholds the same contract, and `pointer` came from `System`.
        unsafe { System.dealloc(pointer, layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        record_allocation(layout.size(), -1);
        record_allocation(new_size, 1);
        // SAFETY: the caller upholds the same contract, and `pointer` came from `System`.
        unsafe { System.realloc(pointer, layout, new_size) }
    }
}
