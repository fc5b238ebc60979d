//! The heap's address space, and the system calls that change what is resident in it.

use std::ops::Range;

pub const PAGE_BYTES: usize = 4096;
/// The pages in one huge page. Huge pages start at multiples of this index.
pub const HUGE_PAGE_COUNT: usize = 512;
/// 4 TiB of addresses.
pub const ARENA_PAGE_COUNT: usize = 1 << 30;
pub const ARENA_BYTES: usize = ARENA_PAGE_COUNT * PAGE_BYTES;

/// Maps zeroed memory that is never unmapped, and that becomes resident one small page at a time.
pub fn reserve_addresses(bytes: usize) -> *mut u8 {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: a new anonymous mapping overlaps nothing, and `write` reads only `message`.
    unsafe {
        let start = libc::mmap(std::ptr::null_mut(), bytes, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0);
        if start == libc::MAP_FAILED {
            // Panicking would allocate.
            let message = "cannot reserve 4 TiB of addresses for the heap: \
                           ulimit -v must be unlimited, and vm.overcommit_memory 0 or 1\n";
            libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
            std::process::abort();
        }
        libc::madvise(start, bytes, libc::MADV_NOHUGEPAGE);
        start.cast()
    }
}

#[derive(Clone, Copy)]
pub struct Mapping {
    base: *mut u8,
}

// SAFETY: `base` is only an address, in a mapping that lives as long as the process.
unsafe impl Send for Mapping {}

impl Mapping {
    pub fn new() -> Self {
        let start = reserve_addresses((ARENA_PAGE_COUNT + HUGE_PAGE_COUNT) * PAGE_BYTES);
        Self { base: start.map_addr(|address| address.next_multiple_of(HUGE_PAGE_COUNT * PAGE_BYTES)) }
    }

    pub fn get_address(self, page: usize) -> *mut u8 {
        self.base.wrapping_add(page * PAGE_BYTES)
    }

    pub fn get_page(self, address: *mut u8) -> usize {
        (address.addr() - self.base.addr()) / PAGE_BYTES
    }

    /// Where huge pages are enabled, the kernel may make all of one resident as soon as any part of it is.
    pub fn enable_huge_pages(self, pages: Range<usize>, is_enabled: bool) {
        self.advise(pages, if is_enabled { libc::MADV_HUGEPAGE } else { libc::MADV_NOHUGEPAGE });
    }

    /// Makes whole huge pages resident where they are not enabled, if the kernel has any. The caller must own `pages`.
    pub fn back_with_huge_pages(self, pages: Range<usize>) {
        const MADV_COLLAPSE: libc::c_int = 25;
        self.enable_huge_pages(pages.clone(), true);
        for page in pages.clone().step_by(HUGE_PAGE_COUNT) {
            self.advise(page..page + 1, libc::MADV_POPULATE_WRITE);
        }
        self.advise(pages.clone(), MADV_COLLAPSE);
        self.enable_huge_pages(pages, false);
    }

    /// Makes the pages resident at once. Otherwise each would take a fault, or two if it were first read.
    pub fn populate(self, pages: Range<usize>) {
        self.advise(pages, libc::MADV_POPULATE_WRITE);
    }

    /// Splits the huge page around `page`. A cgroup is charged for all of it until then, however much is purged.
    pub fn split_huge_page(self, page: usize) {
        self.advise(page..page + 1, libc::MADV_COLD);
    }

    /// Returns free pages to the kernel. They read as zero afterwards.
    ///
    /// # Safety
    ///
    /// `pages` must be in the mapping, and must overlap no live allocation.
    pub unsafe fn purge(self, pages: Range<usize>) {
        if !self.advise(pages, libc::MADV_DONTNEED) {
            std::process::abort();
        }
    }

    fn advise(self, pages: Range<usize>, advice: libc::c_int) -> bool {
        // SAFETY: the pages are in the mapping. Only `purge` changes their content, and its pages are free.
        unsafe { libc::madvise(self.get_address(pages.start).cast(), pages.len() * PAGE_BYTES, advice) == 0 }
    }
}
