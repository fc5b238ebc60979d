//! Runs on the bounded heap itself. The limit belongs to the process, so the checks run one after another.

use std::alloc::{Layout, alloc, alloc_zeroed, dealloc, realloc};
use std::hint::black_box;
use std::sync::Mutex;

use plimsoll_memory::{BoundedHeap, get_allocation_bytes};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

plimsoll_memory::install_bounded_heap!();

const LIMIT_BYTES: usize = 64 << 20;
/// Thread stacks, relocations and the kernel's inexact counters.
const OUTSIDE_HEAP_BYTES: usize = 2 << 20;

/// An allocation filled with one byte.
struct Block {
    pointer: *mut u8,
    layout: Layout,
    fill: u8,
}

// SAFETY: a block owns its memory.
unsafe impl Send for Block {}

impl Block {
    fn allocate(layout: Layout, fill: u8, is_zeroed: bool) -> Self {
        // SAFETY: no layout in this file is empty.
        let pointer = black_box(unsafe { if is_zeroed { alloc_zeroed(layout) } else { alloc(layout) } });
        let mut block = Self { pointer, layout, fill: 0 };
        block.check(if is_zeroed { layout.size() } else { 0 });
        block.write(fill);
        block
    }

    fn resize(&mut self, size: usize) {
        // SAFETY: the pointer has this layout, and `size` is small and not 0.
        self.pointer = unsafe { realloc(self.pointer, self.layout, size) };
        let kept_bytes = size.min(self.layout.size());
        self.layout = Layout::from_size_align(size, self.layout.align()).unwrap();
        self.check(kept_bytes);
        self.write(self.fill.wrapping_add(1));
    }

    fn write(&mut self, fill: u8) {
        self.fill = fill;
        // SAFETY: the block is live.
        unsafe { self.pointer.write_bytes(fill, self.layout.size()) };
    }

    fn check(&self, length: usize) {
        assert!(!self.pointer.is_null(), "{:?} failed with {:?}", self.layout, BoundedHeap.get_statistics());
        assert!(self.pointer.addr().is_multiple_of(self.layout.align()));
        // SAFETY: the block is live, and `length` bytes of it are initialized.
        let bytes = unsafe { std::slice::from_raw_parts(self.pointer, length) };
        assert_eq!(bytes.iter().fold(0, |bits, byte| bits | (byte ^ self.fill)), 0, "{:?}", self.layout);
    }
}

impl Drop for Block {
    fn drop(&mut self) {
        self.check(self.layout.size());
        // SAFETY: the pointer has this layout.
        unsafe { dealloc(self.pointer, self.layout) };
    }
}

fn read_status_bytes(field: &str) -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() << 10
}

fn count_page_faults() -> i64 {
    // SAFETY: `rusage` is plain data, which `getrusage` fills.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage.ru_minflt
    }
}

/// Blocks of all sizes and alignments move between threads, with 3/4 of the limit live between operations.
fn random_operations_keep_contents_and_never_fail() {
    let shared = Mutex::new((Vec::<Block>::new(), 0));
    let run_thread = |seed| {
        let mut random = StdRng::seed_from_u64(seed);
        for _ in 0..30_000 {
            let mut draw_size = || 2f64.powf(random.random_range(0.0..21.3)) as usize;
            let (size, new_size) = (draw_size(), draw_size());
            let alignment = if random.random_bool(0.2) { 1 << random.random_range(0..16) } else { 8 };
            let mut block = Block::allocate(
                Layout::from_size_align(size, alignment).unwrap(),
                random.random(),
                random.random(),
            );
            if random.random_bool(0.3) {
                block.resize(new_size);
            }
            let (blocks, live_bytes) = &mut *shared.lock().unwrap();
            *live_bytes += get_allocation_bytes(block.layout.size());
            blocks.push(block);
            while *live_bytes > LIMIT_BYTES / 4 * 3 {
                *live_bytes -= get_allocation_bytes(
                    blocks.swap_remove(random.random_range(0..blocks.len())).layout.size(),
                );
            }
        }
    };
    std::thread::scope(|scope| (0..2).for_each(|seed| _ = scope.spawn(move || run_thread(seed))));
    let metadata_bytes = BoundedHeap.get_statistics().metadata_bytes;
    assert!(metadata_bytes < LIMIT_BYTES / 25, "fragmentation left {metadata_bytes} bytes of metadata");
}

fn scattered_buffers_give_way_to_one_table() {
    let mut buffers: Vec<_> = (0..1800).map(|index| vec![1u8; 4096 << (index % 5)]).collect();
    let mut is_kept = [true, false].into_iter().cycle();
    buffers.retain(|_| is_kept.next().unwrap());
    let purged_bytes = BoundedHeap.get_statistics().purged_bytes;
    let table = black_box(vec![2u8; 38 << 20]);
    assert!(BoundedHeap.get_statistics().purged_bytes > purged_bytes);
    assert!(table.iter().all(|&byte| byte == 2) && buffers.iter().flatten().all(|&byte| byte == 1));
}

fn allocation_past_the_limit_fails_and_leaves_the_heap_usable() {
    let mut bytes = Vec::<u8>::new();
    for size in [LIMIT_BYTES, 1 << 45, isize::MAX as usize] {
        assert!(black_box(&mut bytes).try_reserve(size).is_err());
    }
    assert!(black_box(&mut bytes).try_reserve(LIMIT_BYTES / 16 * 15).is_ok());
}

fn the_runs_that_cpus_have_cached_do_not_fail_an_allocation() {
    let find_max_bytes = || {
        let mut sizes = (0..LIMIT_BYTES).step_by(64 << 10).rev();
        sizes.find(|&size| black_box(&mut Vec::<u8>::new()).try_reserve_exact(size).is_ok()).unwrap()
    };
    // Reading the statistics empties the caches.
    BoundedHeap.get_statistics();
    let max_bytes = find_max_bytes();
    drop(black_box((0..15).map(|_| vec![1u8; 32 << 10]).collect::<Vec<_>>()));
    assert!(find_max_bytes() >= max_bytes - (128 << 10));
}

fn allocation_bytes_match_the_heap() {
    for size in [1, 100, 1024, 1025, 2049, 5000, 65_536, 70_000] {
        let count = (8 << 20) / size.max(100);
        let mut blocks = Vec::with_capacity(count);
        let used_bytes = BoundedHeap.get_statistics().used_bytes;
        blocks.extend((0..count).map(|_| black_box(Vec::<u8>::with_capacity(size))));
        let (actual, expected) =
            (BoundedHeap.get_statistics().used_bytes - used_bytes, count * get_allocation_bytes(size));
        assert!(
            actual.abs_diff(expected) < expected / 20,
            "size {size}: {actual} bytes, expected {expected}"
        );
    }
}

fn batch_buffers_are_reused_without_page_faults() {
    let run_batches = || {
        for batch in 0..200 {
            black_box((0..12).map(|column| vec![1u8; (8 << 10 << (column % 7)) - batch]).collect::<Vec<_>>());
        }
    };
    run_batches();
    let fault_count = count_page_faults();
    run_batches();
    assert!(count_page_faults() - fault_count < 10);
}

fn exiting_threads_return_their_caches() {
    let used_bytes = BoundedHeap.get_statistics().used_bytes;
    for _ in 0..200 {
        std::thread::spawn(|| drop(black_box((1..2048).map(|size| vec![1u8; size]).collect::<Vec<_>>())))
            .join()
            .unwrap();
    }
    assert!(BoundedHeap.get_statistics().used_bytes < used_bytes + (256 << 10));
}

fn the_c_library_allocates_from_the_heap() {
    let text = std::ffi::CString::new(vec![b'x'; 4 << 20]).unwrap();
    let used_bytes = BoundedHeap.get_statistics().used_bytes;
    // SAFETY: each pointer is used within its size, and freed once.
    unsafe {
        let copy = black_box(libc::strdup(text.as_ptr()));
        assert!(BoundedHeap.get_statistics().used_bytes > used_bytes + (4 << 20));
        assert!(black_box(libc::realloc(copy.cast(), LIMIT_BYTES)).is_null());
        let copy = libc::realloc(copy.cast(), 9 << 20);
        assert_eq!(std::ffi::CStr::from_ptr(copy.cast()), &*text);
        libc::free(copy);
        assert!(black_box(libc::calloc(black_box(1 << 40), 1 << 40)).is_null());
        let aligned = black_box(libc::aligned_alloc(8192, 100));
        assert!(aligned.addr().is_multiple_of(8192));
        libc::free(aligned);
    }
    assert_eq!(BoundedHeap.get_statistics().used_bytes, used_bytes);
}

fn main() {
    BoundedHeap.set_limit(LIMIT_BYTES);
    random_operations_keep_contents_and_never_fail();
    scattered_buffers_give_way_to_one_table();
    allocation_past_the_limit_fails_and_leaves_the_heap_usable();
    the_runs_that_cpus_have_cached_do_not_fail_an_allocation();
    allocation_bytes_match_the_heap();
    batch_buffers_are_reused_without_page_faults();
    exiting_threads_return_their_caches();
    the_c_library_allocates_from_the_heap();
    let peak_bytes = read_status_bytes("VmHWM") - read_status_bytes("RssFile");
    println!("peak of {peak_bytes} bytes; {:?}", BoundedHeap.get_statistics());
    assert!((LIMIT_BYTES / 8 * 7..LIMIT_BYTES + OUTSIDE_HEAP_BYTES).contains(&peak_bytes));
}
