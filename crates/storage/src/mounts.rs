//! Tells the mount point of a detached file system from an ordinary directory.
//!
//! Reading it would omit rows, and a file written below it would vanish at the remount. A directory on which nothing is
//! mounted is *detached* in two cases:
//!
//! - The [`MountRecord`] shows that the cluster's files were on a mount there, and it is not that mount's root directory.
//! - It holds no visible file, although this process has seen a mount there or `/etc/fstab` configures one.
//!
//! A container still has its bind mount if the host's is missing. So a recorded mount whose root directory has changed is
//! detached too, if it holds no visible file.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::DirEntry;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail};

use crate::file_system::resolve_links;
use crate::mount_record::{MOUNT_RECORD, MountRecord};
use crate::{FILE_SCHEME, MAX_LINK_COUNT, limit_request, run_file_access};

pub(crate) const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";
/// A start waits this long for the links of a configured mount point, which may lead into an unrelated hung mount.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);

static KNOWN_MOUNT_POINTS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// The last component of each known or recorded mount point.
static MOUNT_POINT_NAMES: Mutex<BTreeSet<OsString>> = Mutex::new(BTreeSet::new());

fn add_mount_point_names<'a>(mount_points: impl IntoIterator<Item = &'a PathBuf>) {
    MOUNT_POINT_NAMES
        .lock()
        .extend(mount_points.into_iter().filter_map(|path| Some(path.file_name()?.into())));
}

fn add_known_mount_points(mount_points: BTreeSet<PathBuf>) {
    add_mount_point_names(&mount_points);
    KNOWN_MOUNT_POINTS.lock().extend(mount_points);
}

/// Returns false only if `path`, which is no symbolic link, is neither a known nor a recorded mount point.
pub(crate) fn has_mount_point_name(path: &Path) -> bool {
    path.file_name().is_some_and(|name| MOUNT_POINT_NAMES.lock().contains(name))
}

/// Returns the paths in the field at `field_index` of each line of a mount table.
fn parse_mount_points(table: &[u8], field_index: usize) -> BTreeSet<PathBuf> {
    let lines = table.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().starts_with(b"#"));
    let fields = lines.filter_map(|line| {
        line.split(|byte| b" \t".contains(byte)).filter(|field| !field.is_empty()).nth(field_index)
    });
    fields.map(decode_octal_escapes).collect()
}

pub(crate) fn decode_octal_escapes(mut field: &[u8]) -> PathBuf {
    let mut bytes = Vec::new();
    loop {
        field = match *field {
            [] => return OsString::from_vec(bytes).into(),
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', ..] => {
                bytes.push([high, middle, low].iter().fold(0, |value, digit| 8 * value + (digit - b'0')));
                &field[4..]
            }
            [byte, ..] => {
                bytes.push(byte);
                &field[1..]
            }
        };
    }
}

fn read_mount_points(table_path: &str, field_index: usize) -> std::io::Result<BTreeSet<PathBuf>> {
    std::fs::read(table_path).map(|table| parse_mount_points(&table, field_index))
}

/// Loads the [`MountRecord`] of the store at `store_url`, and adds the configured and the current mount points to the
/// known ones.
pub async fn load_mount_points(store_url: &str) {
    let current = read_mount_points(MOUNT_TABLE_PATH, 4).unwrap_or_default();
    let configured = read_mount_points("/etc/fstab", 1).unwrap_or_default();
    add_known_mount_points(&current | &configured);
    join_all((&configured - &current).into_iter().map(add_link_target)).await;
    let store_url = store_url.to_owned();
    let load_record = move || {
        let record = MountRecord::load_for_store(&store_url)?;
        add_mount_point_names(&record.list_mount_points());
        MOUNT_RECORD.get_or_init(|| record);
        Some(())
    };
    let name = "the state directory";
    if limit_request(name, run_file_access(name, load_record)).await != Ok(Ok(Some(()))) {
        tracing::warn!(
            "there is no usable state directory, so a missing mount may go unnoticed after a restart"
        );
    }
}

async fn add_link_target(path: PathBuf) {
    let url = format!("{FILE_SCHEME}{}", path.display());
    let add_target =
        move || add_known_mount_points(BTreeSet::from_iter(resolve_links(&path, MAX_LINK_COUNT)));
    _ = tokio::time::timeout(RESOLUTION_TIMEOUT, run_file_access(&url, add_target)).await;
}

/// Whether a visible file is in `directory` at any depth. A write that races with an unmount leaves
/// directories and hidden files, so those show no intent to use the local disk.
fn has_visible_file(directory: &Path) -> bool {
    let is_match = |entry: DirEntry| match entry.file_type() {
        Ok(file_type) if file_type.is_dir() => has_visible_file(&entry.path()),
        _ => !entry.file_name().as_encoded_bytes().starts_with(b"."),
    };
    directory.read_dir().is_ok_and(|entries| entries.flatten().any(is_match))
}

/// Records that the directories above `path` have taken the place of the mounts that were there.
pub fn replace_recorded_mounts(path: &Path) {
    let (Some(record), Ok(path)) = (MOUNT_RECORD.get(), path.canonicalize()) else { return };
    for directory in path.ancestors().filter(|directory| record.get_root_inode(directory).is_some()) {
        read_inode(directory).inspect(|&inode| record.set_root_inode(directory, inode));
    }
}

fn read_inode(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|metadata| metadata.ino())
}

/// Fails if `path` is at or below a detached directory, and otherwise records its mount. It may block on the file
/// system of `path`.
pub fn check_mount(path: &Path) -> Result<()> {
    let Some(path) = resolve_links(path, MAX_LINK_COUNT) else { return Ok(()) };
    let known = {
        let mount_points = KNOWN_MOUNT_POINTS.lock();
        path.ancestors().find(|ancestor| mount_points.contains(*ancestor))
    };
    // Opening a directory can trigger an automount, so it precedes the read of the mount table.
    _ = path.read_dir();
    let known = known.filter(|directory| directory.read_dir().is_ok());
    let Ok(mount_points) = read_mount_points(MOUNT_TABLE_PATH, 4) else { return Ok(()) };
    let mount_point = path.ancestors().find(|ancestor| mount_points.contains(*ancestor));
    let unmounted = Vec::from_iter(path.ancestors().take_while(|&ancestor| Some(ancestor) != mount_point));
    if let Some(record) = MOUNT_RECORD.get() {
        // A sandbox mounts a directory on itself, so one with the recorded inode number has lost nothing.
        let is_detached = |&directory: &&Path| {
            record.get_root_inode(directory).is_some_and(|inode| read_inode(directory) != Some(inode))
                && (Some(directory) != mount_point || !has_visible_file(directory))
        };
        let find_detached = || unmounted.iter().copied().chain(mount_point).find(is_detached);
        if let Some(directory) = find_detached().and_then(|_| {
            record.reload_entries();
            find_detached()
        }) {
            bail!(
                Io,
                "the file system that was at {} is not mounted; mount it, or delete {} to use the present directory",
                directory.display(),
                record.get_entry_path(directory).display()
            );
        }
    }
    if let Some(directory) = known.filter(|directory| unmounted.contains(directory))
        && !has_visible_file(directory)
    {
        bail!(
            Io,
            "the file system at {} is not mounted; mount it, or create a file there to use the local directory",
            directory.display()
        );
    }
    if let Some((record, mount_point)) = MOUNT_RECORD.get().zip(mount_point)
        && mount_point.parent().is_some()
        && let Some(inode) = read_inode(mount_point)
    {
        record.set_root_inode(mount_point, inode);
    }
    add_known_mount_points(mount_points);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_escapes_and_skips_comments() {
        let table = b" # source /comment\nserver:/data \t /mnt/a\\040b\\134/ nfs defaults 0 0\n\n";
        assert_eq!(parse_mount_points(table, 1), BTreeSet::from(["/mnt/a b\\".into()]));
    }
}
