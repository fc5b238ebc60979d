//! Compares the bounded heap with the system allocator: `cargo bench -p plimsoll-memory`.

use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::process::Command;
use std::time::Instant;

use plimsoll_memory::BoundedHeap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const LIMIT_BYTES: usize = 220 << 20;

struct Workload {
    name: &'static str,
    size_bits: std::ops::Range<f64>,
    /// The blocks that all threads together keep.
    live_count: usize,
    operation_count: usize,
}

const WORKLOADS: [Workload; 3] = [
    Workload { name: "small", size_bits: 4.0..10.0, live_count: 1024, operation_count: 10_000_000 },
    Workload { name: "batches", size_bits: 13.0..19.0, live_count: 64, operation_count: 200_000 },
    Workload { name: "mixed", size_bits: 12.0..22.0, live_count: 192, operation_count: 50_000 },
];

/// Replaces random blocks with new ones of log-uniform size, touching each page.
fn replace_blocks(allocator: &impl GlobalAlloc, workload: &Workload, thread_count: usize, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let sizes: Vec<_> =
        (0..4096).map(|_| 2f64.powf(random.random_range(workload.size_bits.clone())) as usize).collect();
    let mut blocks = vec![None; workload.live_count / thread_count];
    for &size in sizes.iter().cycle().take(workload.operation_count) {
        let (index, layout) =
            (random.random_range(0..blocks.len()), Layout::from_size_align(size, 8).unwrap());
        // SAFETY: each block is written within its size, and freed once with its layout.
        unsafe {
            if let Some((pointer, layout)) = blocks[index].take() {
                allocator.dealloc(pointer, layout);
            }
            let pointer = allocator.alloc(layout);
            assert!(!pointer.is_null(), "{:?}", BoundedHeap.get_statistics());
            (0..size).step_by(4096).for_each(|offset| pointer.add(offset).write_volatile(1));
            blocks[index] = Some((pointer, layout));
        }
    }
}

/// Returns the nanoseconds for each random update of a table of 128 MiB.
fn measure_table_access(allocator: &impl GlobalAlloc) -> f64 {
    const ACCESS_COUNT: u64 = 100_000_000;
    // SAFETY: the allocation is zeroed and aligned, and is never freed.
    let table = unsafe {
        let pointer = allocator.alloc_zeroed(Layout::new::<[u64; 1 << 24]>());
        pointer.cast::<[u64; 1 << 24]>().as_mut().unwrap()
    };
    let start = Instant::now();
    (0..ACCESS_COUNT)
        .for_each(|index| table[(index.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40) as usize] += 1);
    black_box(table);
    start.elapsed().as_nanos() as f64 / ACCESS_COUNT as f64
}

fn measure(allocator: &(impl GlobalAlloc + Sync), name: &str, thread_count: usize) -> f64 {
    let Some(workload) = WORKLOADS.iter().find(|workload| workload.name == name) else {
        return measure_table_access(allocator);
    };
    let start = Instant::now();
    std::thread::scope(|scope| {
        for seed in 0..thread_count as u64 {
            scope.spawn(move || replace_blocks(allocator, workload, thread_count, seed));
        }
    });
    start.elapsed().as_nanos() as f64 / workload.operation_count as f64
}

fn main() {
    if let [_, allocator, name, thread_count] = &std::env::args().collect::<Vec<_>>()[..] {
        let thread_count = thread_count.parse().unwrap();
        BoundedHeap.set_limit(LIMIT_BYTES);
        let nanoseconds = match allocator.as_str() {
            "bounded" => measure(&BoundedHeap, name, thread_count),
            _ => measure(&System, name, thread_count),
        };
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        return println!(
            "{name:8} {thread_count} threads {allocator:8} {nanoseconds:8.1} ns a thread and operation  {peak}"
        );
    }
    // Each case runs in its own process, so that it has its own peak.
    let cases = WORKLOADS.iter().flat_map(|workload| [(workload.name, "2"), (workload.name, "8")]);
    for (name, thread_count) in cases.chain([("table", "1")]) {
        for allocator in ["system", "bounded"] {
            let status =
                Command::new(std::env::current_exe().unwrap()).args([allocator, name, thread_count]).status();
            assert!(status.unwrap().success());
        }
    }
}
