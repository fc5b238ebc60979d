use plimsoll_memory::CapBudget;
use plimsoll_protocol::ErrorKind;

const DOCUMENTED_CODE_BYTES: usize = 35_000_000;
const DOCUMENTED_WORKERS: [(usize, usize); 4] =
    [(200_000_000, 2), (256 << 20, 2), (500_000_000, 4), (48_000_000_000, 32)];

fn list_parts(budget: &CapBudget) -> [(&'static str, usize); 9] {
    [
        ("Code and kernel", budget.code_and_kernel_bytes),
        ("Stacks", budget.stack_bytes),
        ("Slack", budget.slack_bytes),
        ("Heap metadata", budget.heap_metadata_bytes),
        ("Unreserved heap", budget.unreserved_bytes),
        ("Spill index", budget.extent_index_bytes),
        ("Disk buffers", budget.disk_buffer_bytes),
        ("Scratch", budget.scratch_bytes),
        ("Pool", budget.pool_bytes),
    ]
}

#[test]
fn the_documented_table_is_current_and_adds_up() {
    let budgets = DOCUMENTED_WORKERS.map(|(cap_bytes, thread_count)| {
        let budget = CapBudget::compute_for_code(cap_bytes, thread_count, DOCUMENTED_CODE_BYTES).unwrap();
        let parts = list_parts(&budget);
        let sum_from = |first: usize| parts[first..].iter().map(|(_, bytes)| bytes).sum::<usize>();
        assert_eq!((sum_from(0), sum_from(3)), (cap_bytes, budget.heap_limit_bytes));
        parts
    });
    for (index, (name, _)) in budgets[0].iter().enumerate() {
        let row = format!(
            "| {name} | {} |",
            budgets.map(|parts| format!("{:.1}", parts[index].1 as f64 / 1e6)).join(" | ")
        );
        assert!(include_str!("../../../docs/memory.md").contains(&row), "docs/memory.md lacks the row {row}");
    }
}

#[test]
fn a_small_cap_is_refused_with_the_smallest_that_works() {
    for (cap_bytes, thread_count) in [(0, 1), (100_000_000, 2), (200_000_000, 64)] {
        let compute = |cap_bytes| CapBudget::compute_for_code(cap_bytes, thread_count, DOCUMENTED_CODE_BYTES);
        let error = compute(cap_bytes).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
        let words = error.message.split(" MiB").next().unwrap();
        let min_mib: usize = words.rsplit(' ').next().unwrap().parse().unwrap();
        assert!(compute(min_mib << 20).is_ok() && compute((min_mib - 1) << 20).is_err());
    }
}

#[test]
fn mapped_files_are_measured() {
    use std::os::fd::AsRawFd;

    const MAPPED_BYTES: usize = 64 << 20;
    let file = std::fs::File::open(std::env::current_exe().unwrap()).unwrap();
    // SAFETY: the new mapping overlaps nothing, and is never accessed.
    let address = unsafe {
        libc::mmap(
            std::ptr::null_mut(),
            MAPPED_BYTES,
            libc::PROT_READ,
            libc::MAP_PRIVATE,
            file.as_raw_fd(),
            0,
        )
    };
    assert_ne!(address, libc::MAP_FAILED);
    let code_bytes = CapBudget::compute(200_000_000, 2).unwrap().code_and_kernel_bytes;
    assert!((MAPPED_BYTES + (1 << 20)..MAPPED_BYTES + (16 << 20)).contains(&code_bytes), "{code_bytes}");
}
