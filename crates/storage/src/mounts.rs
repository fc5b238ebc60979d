//! Tells the mount point of a detached file system from an ordinary directory.
//!
//! Reading it would omit rows, and a file written below it would vanish at the remount. A directory on which nothing is
//! mounted is *detached* in two cases:
//!
//! - The [`MountRecord`] shows that the cluster's files were on a mount there, and it is not that mount's root directory.
//! - It holds no visible file, although this process has seen a mount there or `/etc/fstab` configures one.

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

/// Returns the paths in the field at `field_index` of each line of a mount table.
fn parse_mount_points(table: &[u8], field_index: usize) -> BTreeSet<PathBuf> {
    let lines = table.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().starts_with(b"#"));
    let fields = lines.filter_map(|line| {
        line.split(|byte| b" \t".contains(byte)).filter(|field| !field.is_empty()).nth(field_index)
    });
    fields.map(decode_octal_escapes).collect()
}

fn decode_octal_escapes(mut field: &[u8]) -> PathBuf {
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
    KNOWN_MOUNT_POINTS.lock().extend(current.union(&configured).cloned());
    join_all((&configured - &current).into_iter().map(add_link_target)).await;
    let store_url = store_url.to_owned();
    let load_record =
        move || MountRecord::load_for_store(&store_url).map(|record| _ = MOUNT_RECORD.set(record));
    let name = "the state directory";
    if limit_request(name, run_file_access(name, load_record)).await != Ok(Ok(Some(()))) {
        tracing::warn!(
            "there is no usable state directory, so a missing mount may go unnoticed after a restart"
        );
    }
}

async fn add_link_target(path: PathBuf) {
    let url = format!("{FILE_SCHEME}{}", path.display());
    let add_target = move || {
        let target = resolve_links(&path, MAX_LINK_COUNT);
        KNOWN_MOUNT_POINTS.lock().extend(target);
    };
    _ = tokio::time::timeout(RESOLUTION_TIMEOUT, run_file_access(&url, add_target)).await;
}

/// Whether a visible file is in `directory` at any depth, other than at or below an excluded path. A write that races
/// with an unmount leaves directories and hidden files, so those show no intent to use the local disk.
fn has_visible_file(directory: &Path, is_excluded: &dyn Fn(&Path) -> bool) -> bool {
    let is_match = |entry: DirEntry| match entry.file_type() {
        _ if is_excluded(&entry.path()) => false,
        Ok(file_type) if file_type.is_dir() => has_visible_file(&entry.path(), is_excluded),
        _ => !entry.file_name().as_encoded_bytes().starts_with(b"."),
    };
    directory.read_dir().is_ok_and(|entries| entries.flatten().any(is_match))
}

/// Fails if `path` is at or below a detached directory, and otherwise records its mount. It may block on the file
/// system of `path`.
pub fn check_mount(path: &Path) -> Result<()> {
    check_ancestors(path, &|_| false)
}

/// Like [`check_mount`], for a store that has yet to be created. Its entries that start with one of `own_names` are
/// left from such a race.
pub fn check_new_store_mount(path: &Path, own_names: &[&str]) -> Result<()> {
    let store = path.canonicalize().unwrap_or_else(|_| path.into());
    check_ancestors(path, &|entry| {
        entry
            .strip_prefix(&store)
            .is_ok_and(|key| own_names.iter().any(|name| key.to_string_lossy().starts_with(name)))
    })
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

fn check_ancestors(path: &Path, is_excluded: &dyn Fn(&Path) -> bool) -> Result<()> {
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
        check_recorded_mounts(record, &unmounted)?;
    }
    if let Some(directory) = known.filter(|directory| unmounted.contains(directory))
        && !has_visible_file(directory, is_excluded)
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
    KNOWN_MOUNT_POINTS.lock().extend(mount_points);
    Ok(())
}

/// Fails if `record` has a mount at one of the `unmounted` directories. A sandbox mounts a directory on itself, so one
/// with the recorded inode number has lost nothing.
fn check_recorded_mounts(record: &MountRecord, unmounted: &[&Path]) -> Result<()> {
    let is_detached = |directory| {
        record.get_root_inode(directory).is_some_and(|inode| read_inode(directory) != Some(inode))
    };
    if unmounted.iter().any(|directory| is_detached(directory)) {
        record.reload_entries();
    }
    match unmounted.iter().find(|directory| is_detached(directory)) {
        Some(directory) => bail!(
            Io,
            "the file system at {} is not mounted; mount it, or delete {} to use the local directory",
            directory.display(),
            record.path.display()
        ),
        None => Ok(()),
    }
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
