//! The worker's global allocator.

use std::alloc::{GlobalAlloc, Layout, System};

/// Use as `#[global_allocator] static HEAP: BoundedHeap = BoundedHeap;`.
///
/// Not bounded yet: it forwards to the system allocator.
pub struct BoundedHeap;

impl BoundedHeap {
    pub fn set_limit(&self, _limit_bytes: usize) {}
}

// SAFETY: every call is forwarded to `System`.
unsafe impl GlobalAlloc for BoundedHeap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller upholds the contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}
