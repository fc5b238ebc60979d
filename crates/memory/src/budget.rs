//! The division of a worker's cap. The parts add up to the cap exactly; `docs/memory.md` explains each.

use plimsoll_protocol::{Result, bail, error};

const MIB: usize = 1 << 20;
const MIN_POOL_BYTES: usize = 32 * MIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapBudget {
    pub cap_bytes: usize,
    /// The executable and its libraries, as if every page were resident.
    pub code_bytes: usize,
    pub stack_bytes: usize,
    /// The kernel's socket structures and buffers, which a cgroup counts.
    pub socket_bytes: usize,
    /// Page tables, other kernel objects, and a margin.
    pub slack_bytes: usize,
    /// The limit for [`crate::BoundedHeap::set_limit`]. It is the sum of the four parts below.
    pub heap_limit_bytes: usize,
    /// Plans, connections, TLS state, control messages and the heap's own overhead.
    pub unreserved_bytes: usize,
    pub extent_index_bytes: usize,
    /// The scratch that is always available to running tasks.
    pub scratch_bytes: usize,
    /// The capacity of the [`crate::MemoryPool`].
    pub pool_bytes: usize,
}

impl CapBudget {
    /// Divides `cap_bytes` for this process, whose code is measured.
    pub fn compute(cap_bytes: usize, thread_count: usize) -> Result<Self> {
        Self::compute_for_code(cap_bytes, thread_count, measure_code_bytes()?)
    }

    pub fn compute_for_code(cap_bytes: usize, thread_count: usize, code_bytes: usize) -> Result<Self> {
        let stack_bytes = 2 * MIB + thread_count * MIB / 2;
        let socket_bytes = (cap_bytes / 32).clamp(8 * MIB, 512 * MIB);
        let slack_bytes = 2 * MIB + cap_bytes / 128;
        let unreserved_bytes = (cap_bytes / 32).max(10 * MIB);
        let extent_index_bytes = cap_bytes / 128;
        let scratch_bytes = (1 + thread_count) * 6 * MIB;
        let outside_heap_bytes = code_bytes + stack_bytes + socket_bytes + slack_bytes;
        let fixed_bytes = outside_heap_bytes + unreserved_bytes + extent_index_bytes + scratch_bytes;
        if cap_bytes < fixed_bytes + MIN_POOL_BYTES {
            bail!(
                InvalidArgument,
                "a memory cap of {cap_bytes} bytes is too small for {thread_count} threads: \
                 raise the cap to {} MiB or more, or use fewer threads",
                (fixed_bytes + MIN_POOL_BYTES).div_ceil(MIB) * 9 / 8
            );
        }
        Ok(Self {
            cap_bytes,
            code_bytes,
            stack_bytes,
            socket_bytes,
            slack_bytes,
            heap_limit_bytes: cap_bytes - outside_heap_bytes,
            unreserved_bytes,
            extent_index_bytes,
            scratch_bytes,
            pool_bytes: cap_bytes - fixed_bytes,
        })
    }
}

/// Returns the size of this process's accessible file mappings.
fn measure_code_bytes() -> Result<usize> {
    let maps = std::fs::read_to_string("/proc/self/maps")
        .map_err(|source| error!(Io, "cannot read /proc/self/maps: {source}"))?;
    let parse_size = |line: &str| {
        let [range, permissions, _, _, inode] = *line.split_whitespace().collect::<Vec<_>>().first_chunk()?;
        let (start, end) = range.split_once('-')?;
        let size = usize::from_str_radix(end, 16).ok()? - usize::from_str_radix(start, 16).ok()?;
        (inode != "0" && !permissions.starts_with("---")).then_some(size)
    };
    Ok(maps.lines().filter_map(parse_size).sum())
}
