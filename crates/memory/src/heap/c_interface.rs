//! `malloc` and its family on the bounded heap, for C code such as zstd, TLS and the C library itself.
//!
//! C does not pass a size to `free`, so each block is preceded by its layout.

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_void};
use std::ptr::null_mut;

use super::BoundedHeap;

/// The alignment that `malloc` promises. It is also the size of a [`Layout`].
pub const MALLOC_ALIGNMENT: usize = 16;
const _: () = assert!(size_of::<Layout>() <= MALLOC_ALIGNMENT);

/// Makes [`BoundedHeap`] the allocator of the executable that invokes this, for both Rust and C.
#[macro_export]
macro_rules! install_bounded_heap {
    () => {
        const _: () = {
            use ::std::ffi::{c_int, c_void};
            use $crate::c_interface::{self, MALLOC_ALIGNMENT};

            #[global_allocator]
            static HEAP: $crate::BoundedHeap = $crate::BoundedHeap;

            #[unsafe(no_mangle)]
            extern "C" fn malloc(size: usize) -> *mut c_void {
                c_interface::allocate(size, MALLOC_ALIGNMENT, false)
            }

            #[unsafe(no_mangle)]
            extern "C" fn calloc(count: usize, size: usize) -> *mut c_void {
                c_interface::allocate(count.saturating_mul(size), MALLOC_ALIGNMENT, true)
            }

            #[unsafe(no_mangle)]
            extern "C" fn aligned_alloc(alignment: usize, size: usize) -> *mut c_void {
                c_interface::allocate(size, alignment, false)
            }

            #[unsafe(no_mangle)]
            extern "C" fn memalign(alignment: usize, size: usize) -> *mut c_void {
                c_interface::allocate(size, alignment, false)
            }

            #[unsafe(no_mangle)]
            extern "C" fn posix_memalign(block: &mut *mut c_void, alignment: usize, size: usize) -> c_int {
                c_interface::allocate_into(block, size, alignment)
            }

            #[unsafe(no_mangle)]
            unsafe extern "C" fn realloc(block: *mut c_void, size: usize) -> *mut c_void {
                // SAFETY: C's contract for `realloc` is that of `reallocate`.
                unsafe { c_interface::reallocate(block, size) }
            }

            #[unsafe(no_mangle)]
            unsafe extern "C" fn free(block: *mut c_void) {
                // SAFETY: C's contract for `free` is the same.
                unsafe { c_interface::free(block) }
            }
        };
    };
}

pub fn allocate(size: usize, alignment: usize, is_zeroed: bool) -> *mut c_void {
    let alignment = alignment.max(MALLOC_ALIGNMENT);
    // SAFETY: the layout is not empty, because it includes the prefix.
    create_block(size, alignment, |layout| unsafe {
        if is_zeroed { BoundedHeap.alloc_zeroed(layout) } else { BoundedHeap.alloc(layout) }
    })
}

/// Returns 0, or an error number.
pub fn allocate_into(block: &mut *mut c_void, size: usize, alignment: usize) -> c_int {
    *block = allocate(size, alignment, false);
    if block.is_null() { libc::ENOMEM } else { 0 }
}

/// # Safety
/// `block` must be null or a live block from this module. On success it must not be used again.
pub unsafe fn reallocate(block: *mut c_void, size: usize) -> *mut c_void {
    if block.is_null() {
        return allocate(size, MALLOC_ALIGNMENT, false);
    }
    // SAFETY: the block is live, and `create_block` passes a valid layout of the same alignment.
    unsafe {
        let (start, layout) = locate_block(block);
        create_block(size, layout.align(), |new_layout| BoundedHeap.realloc(start, layout, new_layout.size()))
    }
}

/// # Safety
/// `block` must be null or a live block from this module, and must not be used again.
pub unsafe fn free(block: *mut c_void) {
    if !block.is_null() {
        // SAFETY: the block is live, and `locate_block` returns what the heap allocated.
        unsafe {
            let (start, layout) = locate_block(block);
            BoundedHeap.dealloc(start, layout);
        }
    }
}

/// Allocates `size` bytes after a prefix of `alignment` bytes, whose end holds the layout.
fn create_block(size: usize, alignment: usize, allocate: impl FnOnce(Layout) -> *mut u8) -> *mut c_void {
    let layout = Layout::from_size_align(size.saturating_add(alignment), alignment).ok();
    let allocation = layout.map(|layout| (allocate(layout), layout)).filter(|(start, _)| !start.is_null());
    // SAFETY: the prefix is within the allocation and holds a `Layout`. `errno` belongs to this thread.
    unsafe {
        let Some((start, layout)) = allocation else {
            *libc::__errno_location() = libc::ENOMEM;
            return null_mut();
        };
        let block = start.add(alignment);
        block.cast::<Layout>().sub(1).write(layout);
        block.cast()
    }
}

/// # Safety
/// `block` must be a live block from [`create_block`].
unsafe fn locate_block(block: *mut c_void) -> (*mut u8, Layout) {
    // SAFETY: `create_block` stored the layout here, and the allocation starts one alignment earlier.
    unsafe {
        let layout = block.cast::<Layout>().sub(1).read();
        (block.cast::<u8>().sub(layout.align()), layout)
    }
}
