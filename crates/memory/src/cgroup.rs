//! The memory limit of this process's cgroup, past which the kernel kills it.

use std::path::{Path, PathBuf};

use plimsoll_protocol::{Result, bail};

use crate::heap::PAGE_BYTES;

/// Fails if the process would be killed before it reached `cap_bytes`.
pub fn check_cgroup_limit(cap_bytes: usize) -> Result<()> {
    let memberships = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    for path in memberships.lines().filter_map(list_limit_files).flatten() {
        // The kernel rounds a limit down to whole pages.
        if let Ok(Ok(limit_bytes)) = std::fs::read_to_string(&path).map(|text| text.trim().parse::<usize>())
            && limit_bytes / PAGE_BYTES < cap_bytes / PAGE_BYTES
        {
            bail!(
                InvalidArgument,
                "--memory-cap of {cap_bytes} bytes exceeds the limit of {limit_bytes} bytes in {}: lower the cap, or \
                 raise the memory limit of the container or service",
                path.display()
            );
        }
    }
    Ok(())
}

/// Returns the limit files of a cgroup and its ancestors, given its line in `/proc/self/cgroup`.
fn list_limit_files(membership: &str) -> Option<Vec<PathBuf>> {
    let (controllers, cgroup) = membership.split_once(':')?.1.split_once(":/")?;
    let (root, name) = match controllers {
        "" => ("/sys/fs/cgroup", "memory.max"),
        "memory" => ("/sys/fs/cgroup/memory", "memory.limit_in_bytes"),
        _ => return None,
    };
    Some(Path::new(cgroup).ancestors().map(|ancestor| Path::new(root).join(ancestor).join(name)).collect())
}
