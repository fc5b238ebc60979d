//! Finds the mount of a path without an access to any mount.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};
use std::sync::{Arc, LazyLock};

use parking_lot::Mutex;
use plimsoll_protocol::failure::{LocationId, Resource};
use xxhash_rust::xxh3::xxh3_64;

use crate::MAX_LINK_COUNT;
use crate::mounts::{MOUNT_TABLE_PATH, decode_octal_escapes};

#[derive(Default, PartialEq, Eq)]
pub(crate) struct Mount {
    /// The kernel does not reuse it while an access to the mount is in progress.
    id: u64,
    pub path: PathBuf,
}

struct MountTable {
    /// Polling it tells whether the table has changed.
    file: Option<File>,
    mounts: Vec<Arc<Mount>>,
}

static MOUNT_TABLE: LazyLock<Mutex<MountTable>> = LazyLock::new(|| {
    Mutex::new(MountTable { file: File::open(MOUNT_TABLE_PATH).ok(), mounts: read_mounts() })
});

pub(crate) fn open_mount_table() {
    LazyLock::force(&MOUNT_TABLE);
}

fn read_mounts() -> Vec<Arc<Mount>> {
    let parse_line = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ');
        let id = str::from_utf8(fields.next()?).ok()?.parse().ok()?;
        Some(Arc::new(Mount { id, path: decode_octal_escapes(fields.nth(3)?) }))
    };
    let table = std::fs::read(MOUNT_TABLE_PATH).unwrap_or_default();
    table.split(|&byte| byte == b'\n').filter_map(parse_line).collect()
}

/// Whether the mount table has changed since the last call with `file`.
fn has_changed(file: &File) -> bool {
    let mut descriptor = libc::pollfd { fd: file.as_raw_fd(), events: libc::POLLPRI, revents: 0 };
    // SAFETY: the pointer is to one initialized `pollfd`, which outlives the call.
    unsafe { libc::poll(&raw mut descriptor, 1, 0) != 0 }
}

/// Returns the mount that an absolute `path` is on, unless it has a symbolic link.
pub(crate) fn find_mount(path: &Path) -> Arc<Mount> {
    let mut table = MOUNT_TABLE.lock();
    if table.file.as_ref().is_some_and(has_changed) {
        table.mounts = read_mounts();
    }
    // Of the mounts at one path, the last covers the others.
    let ancestors = table.mounts.iter().filter(|mount| path.starts_with(&mount.path));
    ancestors.max_by_key(|mount| mount.path.as_os_str().len()).cloned().unwrap_or_default()
}

impl Mount {
    pub fn get_location(&self) -> Resource {
        Resource::Location(LocationId(xxh3_64(self.path.as_os_str().as_encoded_bytes())))
    }

    /// Follows the symbolic links of `path`, which is below this mount's path, and returns the first result that is
    /// on another mount. It accesses only this mount.
    pub fn find_exit(&self, mut path: PathBuf) -> Option<PathBuf> {
        for _ in 0..MAX_LINK_COUNT {
            let prefixes = Vec::from_iter(path.ancestors().take_while(|prefix| *prefix != self.path));
            let (link, target) =
                prefixes.iter().rev().find_map(|prefix| Some((prefix, prefix.read_link().ok()?)))?;
            path = remove_parent_components(&link.parent()?.join(target).join(path.strip_prefix(link).ok()?));
            if *find_mount(&path) != *self {
                return Some(path);
            }
        }
        None
    }
}

/// Resolves each `..` without regard to symbolic links.
pub(crate) fn remove_parent_components(path: &Path) -> PathBuf {
    let mut normalized = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => _ = normalized.pop(),
            other => normalized.push(other),
        }
    }
    normalized
}
