//! Recognizes the file systems whose files occupy memory that a cgroup charges to their writer and cannot evict.

use std::os::fd::AsRawFd;
use std::path::Path;

use rustix::fs::statfs;

const TMPFS_MAGIC: u32 = 0x0102_1994;
const RAMFS_MAGIC: u32 = 0x8584_58F6;
const HUGETLBFS_MAGIC: u32 = 0x9584_58F6;
const OVERLAYFS_MAGIC: u32 = 0x794C_7630;
const PROBE_BYTES: usize = 1 << 20;

/// Returns the name of the file system of `directory`, or of its nearest existing ancestor, if that is in memory.
pub fn find_memory_file_system(directory: &Path) -> Option<&'static str> {
    let path = std::path::absolute(directory).ok()?;
    let (directory, status) = path.ancestors().find_map(|path| Some((path, statfs(path).ok()?)))?;
    match status.f_type as u32 {
        TMPFS_MAGIC => Some("tmpfs"),
        RAMFS_MAGIC => Some("ramfs"),
        HUGETLBFS_MAGIC => Some("hugetlbfs"),
        OVERLAYFS_MAGIC => is_backed_by_tmpfs(directory)?.then_some("an overlay on tmpfs"),
        _ => None,
    }
}

/// An overlay hides the type of its upper layer, but the kernel counts a mapped file of tmpfs as shared memory.
fn is_backed_by_tmpfs(directory: &Path) -> Option<bool> {
    let file = tempfile::tempfile_in(directory).ok()?;
    file.set_len(PROBE_BYTES as u64).ok()?;
    let (initial_bytes, flags) = (read_shared_memory_bytes()?, libc::MAP_SHARED | libc::MAP_POPULATE);
    // SAFETY: the kernel chooses unused addresses, which are never dereferenced.
    let address =
        unsafe { libc::mmap(std::ptr::null_mut(), PROBE_BYTES, libc::PROT_READ, flags, file.as_raw_fd(), 0) };
    if address == libc::MAP_FAILED {
        return None;
    }
    let mapped_bytes = read_shared_memory_bytes();
    // SAFETY: this is the mapping above, and nothing refers to it.
    unsafe { libc::munmap(address, PROBE_BYTES) };
    Some(mapped_bytes? >= initial_bytes + PROBE_BYTES / 2)
}

fn read_shared_memory_bytes() -> Option<usize> {
    let text = std::fs::read_to_string("/proc/self/smaps_rollup").ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix("Pss_Shmem:"))?;
    Some(value.split_whitespace().next()?.parse::<usize>().ok()? << 10)
}
