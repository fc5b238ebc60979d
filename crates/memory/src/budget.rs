//! The division of a worker's cap. `docs/memory.md` explains each part.
//!
//! The cap bounds two measures. The resident set counts code but no kernel memory. A cgroup counts kernel
//! memory, but evicts code that is not running. So code and kernel memory share one allowance.

use plimsoll_protocol::{Result, bail, error};

use crate::heap::PAGE_BYTES;

const MIB: usize = 1 << 20;
/// The size of one of the buffers through which spilled bytes pass.
pub const DISK_BUFFER_BYTES: usize = MIB;
const MIN_POOL_BYTES: usize = 32 * MIB;
const MIN_UNRESERVED_BYTES: usize = 10 * MIB;
/// The peers whose connections fit in [`MIN_UNRESERVED_BYTES`] without TLS, beside its other content.
const MIN_PEER_COUNT: usize = 1024;
/// What a cgroup needs besides sockets: the code that runs, input in the page cache, and kernel objects.
const WORKING_SET_BYTES: usize = 24 * MIB;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CapBudget {
    pub cap_bytes: usize,
    /// The larger of all mapped code, and `socket_bytes` plus the working set.
    pub code_and_kernel_bytes: usize,
    /// The kernel's socket structures and buffers.
    pub socket_bytes: usize,
    pub stack_bytes: usize,
    pub slack_bytes: usize,
    /// The limit for [`crate::BoundedHeap::set_limit`]. It is the sum of the six parts below.
    pub heap_limit_bytes: usize,
    /// The heap's tags and page tables.
    pub heap_metadata_bytes: usize,
    /// Plans, connections, TLS state, uploads and control messages.
    pub unreserved_bytes: usize,
    pub extent_index_bytes: usize,
    pub disk_buffer_bytes: usize,
    /// The scratch that is always available to running tasks.
    pub scratch_bytes: usize,
    /// The capacity of the [`crate::MemoryPool`].
    pub pool_bytes: usize,
    /// The connections to other workers that `unreserved_bytes` covers.
    pub max_peer_count: usize,
}

impl CapBudget {
    /// Divides `cap_bytes` for this process, whose code is measured.
    pub fn compute(cap_bytes: usize, thread_count: usize) -> Result<Self> {
        // SAFETY: `sysconf` has no preconditions.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) };
        if page_bytes != PAGE_BYTES as libc::c_long {
            bail!(
                Unsupported,
                "the worker needs pages of {PAGE_BYTES} bytes, but the kernel's have {page_bytes}"
            );
        }
        Self::compute_for_code(cap_bytes, thread_count, measure_code_bytes()?)
    }

    pub fn compute_for_code(cap_bytes: usize, thread_count: usize, code_bytes: usize) -> Result<Self> {
        let divide = |cap_bytes| Self::divide_cap(cap_bytes, thread_count, code_bytes);
        divide(cap_bytes).ok_or_else(|| {
            let min_mib =
                (cap_bytes / MIB..).find(|mib| divide(mib * MIB).is_some()).expect("some cap is enough");
            error!(
                InvalidArgument,
                "a memory cap of {cap_bytes} bytes is too small for {thread_count} threads: \
                 raise the cap to {min_mib} MiB or more, or use fewer threads"
            )
        })
    }

    /// Moves `connection_bytes` for each of [`MIN_PEER_COUNT`] peers from the pool to the unreserved heap.
    ///
    /// # Panics
    /// If that exceeds half of the smallest pool.
    pub fn add_connection_bytes(self, connection_bytes: usize) -> Self {
        let bytes = MIN_PEER_COUNT * connection_bytes;
        assert!(bytes <= MIN_POOL_BYTES / 2, "{bytes} bytes would leave too small a pool");
        let unreserved_bytes = self.unreserved_bytes + bytes;
        let max_peer_count = compute_max_peer_count(unreserved_bytes, connection_bytes);
        Self { pool_bytes: self.pool_bytes - bytes, unreserved_bytes, max_peer_count, ..self }
    }

    /// Starts the [audit](crate::audit) of this budget. A query may hold `tolerance_bytes` without a reservation.
    pub fn enable_audit(&self, tolerance_bytes: usize) {
        let bytes = self.unreserved_bytes + self.extent_index_bytes + self.disk_buffer_bytes;
        crate::audit::enable(
            bytes.saturating_sub(crate::BoundedHeap.get_statistics().used_bytes),
            tolerance_bytes,
        );
    }

    fn divide_cap(cap_bytes: usize, thread_count: usize, code_bytes: usize) -> Option<Self> {
        let socket_bytes = (cap_bytes / 32).clamp(8 * MIB, 512 * MIB);
        let code_and_kernel_bytes = code_bytes.max(socket_bytes + WORKING_SET_BYTES);
        let stack_bytes = 2 * MIB + thread_count * MIB / 2;
        let slack_bytes = (cap_bytes / 256).max(MIB);
        let heap_limit_bytes = cap_bytes.checked_sub(code_and_kernel_bytes + stack_bytes + slack_bytes)?;
        let heap_metadata_bytes = cap_bytes / 64;
        let unreserved_bytes = (cap_bytes / 32).max(MIN_UNRESERVED_BYTES);
        let extent_index_bytes = cap_bytes / 64;
        // Two buffers fill a huge page.
        let disk_buffer_bytes =
            (cap_bytes / (90 * MIB)).clamp(1, thread_count.max(1)) * 2 * DISK_BUFFER_BYTES;
        let scratch_bytes = (1 + thread_count) * 6 * MIB;
        let pool_bytes = heap_limit_bytes.checked_sub(
            heap_metadata_bytes + unreserved_bytes + extent_index_bytes + disk_buffer_bytes + scratch_bytes,
        )?;
        (pool_bytes >= MIN_POOL_BYTES).then_some(Self {
            cap_bytes,
            code_and_kernel_bytes,
            socket_bytes,
            stack_bytes,
            slack_bytes,
            heap_limit_bytes,
            heap_metadata_bytes,
            unreserved_bytes,
            extent_index_bytes,
            disk_buffer_bytes,
            scratch_bytes,
            pool_bytes,
            max_peer_count: compute_max_peer_count(unreserved_bytes, 0),
        })
    }
}

fn compute_max_peer_count(unreserved_bytes: usize, connection_bytes: usize) -> usize {
    unreserved_bytes / (MIN_UNRESERVED_BYTES / MIN_PEER_COUNT + connection_bytes)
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
