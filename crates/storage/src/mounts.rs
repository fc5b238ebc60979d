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
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, bail, error};

use crate::file_system::resolve_links;
use crate::mount_record::{MOUNT_RECORD, MountRecord};
use crate::mount_table::remove_parent_components;
use crate::{FILE_SCHEME, MAX_LINK_COUNT, run_file_access};

pub(crate) const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";
const CONFIGURATION_PATH: &str = "/etc/fstab";
/// A start waits this long for the links of a configured mount point, which may lead into an unrelated hung mount.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);

static KNOWN_MOUNT_POINTS: Mutex<BTreeSet<PathBuf>> = Mutex::new(BTreeSet::new());
/// The last component of each known mount point.
static MOUNT_POINT_NAMES: Mutex<BTreeSet<OsString>> = Mutex::new(BTreeSet::new());

fn add_known_mount_points(mount_points: BTreeSet<PathBuf>) {
    MOUNT_POINT_NAMES.lock().extend(mount_points.iter().filter_map(|path| Some(path.file_name()?.into())));
    KNOWN_MOUNT_POINTS.lock().extend(mount_points);
}

fn list_recorded_mount_points(is_match: impl Fn(&Path) -> bool) -> Result<Vec<PathBuf>> {
    let Some(record) = MOUNT_RECORD.get() else { return Ok(Vec::new()) };
    record.access_entries(|entries| entries.keys().filter(|path| is_match(path)).cloned().collect())
}

/// Returns false only if `path`, which is no symbolic link, is neither a known nor a recorded mount point.
pub(crate) fn has_mount_point_name(path: &Path) -> Result<bool> {
    let is_known = path.file_name().is_some_and(|name| MOUNT_POINT_NAMES.lock().contains(name));
    Ok(is_known || !list_recorded_mount_points(|other| other.file_name() == path.file_name())?.is_empty())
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

fn convert_table_error(table_path: &str, source: io::Error) -> Error {
    error!(Io, "cannot read the mount table {table_path}: {source}")
}

fn read_current_mount_points() -> Result<BTreeSet<PathBuf>> {
    let table =
        std::fs::read(MOUNT_TABLE_PATH).map_err(|source| convert_table_error(MOUNT_TABLE_PATH, source))?;
    Ok(parse_mount_points(&table, 4))
}

/// Enables the [`MountRecord`], and adds the configured and the current mount points to the known ones.
pub async fn load_mount_points() -> Result<()> {
    let current = read_current_mount_points()?;
    let configured = match std::fs::read(CONFIGURATION_PATH) {
        Ok(table) => parse_mount_points(&table, 1),
        // An administrator may hide the file, since it can hold passwords.
        Err(source) if matches!(source.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
            BTreeSet::new()
        }
        Err(source) => return Err(convert_table_error(CONFIGURATION_PATH, source)),
    };
    add_known_mount_points(&current | &configured);
    join_all((&configured - &current).into_iter().map(add_link_target)).await;
    MOUNT_RECORD.get_or_init(MountRecord::new);
    Ok(())
}

/// Until this call, the [`MountRecord`] is only read. The account that runs `plimsoll init` may have no state directory.
pub fn enable_mount_recording() {
    MOUNT_RECORD.get().inspect(|record| record.is_writable.store(true, Relaxed));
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
pub fn replace_recorded_mounts(path: &Path) -> Result<()> {
    let Some(record) = MOUNT_RECORD.get() else { return Ok(()) };
    let (path, _) = trace_links(path)?;
    for directory in list_recorded_mount_points(|mount_point| path.starts_with(mount_point))? {
        if let Some(inode) = read_inode(&directory)
            && record.get_root_inode(&directory)? != Some(inode)
        {
            record.set_root_inode(&directory, inode)?;
        }
    }
    Ok(())
}

fn read_inode(path: &Path) -> Option<u64> {
    path.metadata().ok().map(|metadata| metadata.ino())
}

/// Returns `path` without symbolic links, and the directories that hold the links through which it resolves.
fn trace_links(path: &Path) -> Result<(PathBuf, Vec<PathBuf>)> {
    let (mut path, mut link_directories) = (PathBuf::from_iter(path), Vec::new());
    while link_directories.len() <= MAX_LINK_COUNT {
        let mut prefixes = Vec::from_iter(path.ancestors()).into_iter().rev();
        let Some((link, target)) = prefixes.find_map(|prefix| Some((prefix, prefix.read_link().ok()?)))
        else {
            return Ok((remove_parent_components(&path), link_directories));
        };
        let directory = remove_parent_components(&link.join(".."));
        path = directory.join(target).iter().chain(path.iter().skip(link.iter().count())).collect();
        link_directories.push(directory);
    }
    bail!(InvalidData, "symbolic links form a loop")
}

/// Returns the names in the directory `path` that are or contain a recorded mount point, unless `is_listed`. An unmount can
/// remove its mount point. `is_link` tells whether `path` is a symbolic link.
pub(crate) fn list_removed_mount_names(
    path: &Path,
    is_link: bool,
    is_listed: impl Fn(&str) -> bool,
) -> Result<BTreeSet<String>> {
    let has_name = |ancestor: &Path| is_link || ancestor.file_name() == path.file_name();
    let mount_points =
        list_recorded_mount_points(|mount_point| mount_point.ancestors().skip(1).any(has_name))?;
    let mut names = BTreeSet::new();
    let Some(record) = MOUNT_RECORD.get().filter(|_| !mount_points.is_empty()) else { return Ok(names) };
    let (path, _) = trace_links(path)?;
    for mount_point in &mount_points {
        if let Some(name) = mount_point.strip_prefix(&path).ok().and_then(|relative| relative.iter().next())
            && let name = name.to_string_lossy().into_owned()
            && !is_listed(&name)
            && record.reload_entry(mount_point)?.is_some()
        {
            names.insert(name);
        }
    }
    Ok(names)
}

/// Fails if a recorded mount point is at or below `path`, which does not exist.
pub(crate) fn check_removed_mounts(path: &Path) -> Result<()> {
    let has_name = |ancestor: &Path| ancestor.file_name() == path.file_name();
    let mount_points = list_recorded_mount_points(|mount_point| mount_point.ancestors().any(has_name))?;
    if mount_points.is_empty() {
        return Ok(());
    }
    let (path, _) = trace_links(path)?;
    mount_points
        .iter()
        .filter(|mount_point| mount_point.starts_with(&path))
        .try_for_each(|path| check_mount(path))
}

/// Fails if `path`, or a symbolic link through which it resolves, is at or below a detached directory. Otherwise it records
/// their mounts. It may block on their file systems.
pub fn check_mount(path: &Path) -> Result<()> {
    let (target, link_directories) = trace_links(path)?;
    check_resolved_paths(link_directories.into_iter().chain([target]).collect())
}

/// Like [`check_mount`] for each of the files at `paths`, with one check for each directory.
pub(crate) fn check_file_mounts(paths: &[PathBuf]) -> Result<()> {
    let mut resolved_paths = BTreeSet::new();
    for path in paths {
        let (mut target, link_directories) = trace_links(path)?;
        if !has_mount_point_name(&target)? {
            target.pop();
        }
        resolved_paths.extend(link_directories.into_iter().chain([target]));
    }
    check_resolved_paths(resolved_paths)
}

fn check_resolved_paths(paths: BTreeSet<PathBuf>) -> Result<()> {
    if paths.is_empty() {
        return Ok(());
    }
    // Opening a directory can trigger an automount, so it precedes the read of the mount table.
    let find_known_mount_point = |path: &PathBuf| {
        let known = path.ancestors().find(|ancestor| KNOWN_MOUNT_POINTS.lock().contains(*ancestor));
        _ = path.read_dir();
        known.filter(|directory| directory.read_dir().is_ok()).map(Path::to_owned)
    };
    let known_mount_points = Vec::from_iter(paths.iter().map(find_known_mount_point));
    let mount_points = read_current_mount_points()?;
    for (path, known) in paths.iter().zip(known_mount_points) {
        let mount_point = path.ancestors().find(|ancestor| mount_points.contains(*ancestor));
        let unmounted =
            Vec::from_iter(path.ancestors().take_while(|&ancestor| Some(ancestor) != mount_point));
        for directory in &unmounted {
            check_recorded_mount(directory, false)?;
        }
        if let Some(directory) = known.filter(|directory| unmounted.contains(&directory.as_path()))
            && !has_visible_file(&directory)
        {
            bail!(
                Io,
                "the file system at {} is not mounted; mount it, or create a file there to use the local directory",
                directory.display()
            );
        }
        if let Some(mount_point) = mount_point.filter(|mount_point| mount_point.parent().is_some()) {
            check_recorded_mount(mount_point, true)?;
            record_mount(mount_point)?;
        }
    }
    add_known_mount_points(mount_points);
    Ok(())
}

/// Fails if the record shows that `path` is detached.
fn check_recorded_mount(path: &Path, is_mount_point: bool) -> Result<()> {
    let Some(record) = MOUNT_RECORD.get() else { return Ok(()) };
    // A sandbox mounts a directory on itself, so one with the recorded inode number has lost nothing.
    let is_detached = |root_inode: Option<u64>| {
        let has_content =
            || has_visible_file(path) || path.metadata().is_ok_and(|file| file.is_file() && file.len() > 0);
        root_inode.is_some() && read_inode(path) != root_inode && !(is_mount_point && has_content())
    };
    if is_detached(record.get_root_inode(path)?) && is_detached(record.reload_entry(path)?) {
        let entry_paths = record.list_entry_paths(path)?;
        bail!(
            Io,
            "the file system that was at {} is not mounted; mount it, or delete {} to use the present directory",
            path.display(),
            Vec::from_iter(entry_paths.iter().map(|path| path.to_string_lossy())).join(" and ")
        );
    }
    Ok(())
}

fn record_mount(mount_point: &Path) -> Result<()> {
    let Some(record) = MOUNT_RECORD.get() else { return Ok(()) };
    let name = mount_point.display();
    let metadata = mount_point
        .metadata()
        .map_err(|source| error!(Io, "cannot examine the mount at {name}: {source}"))?;
    if record.get_root_inode(mount_point)? == Some(metadata.ino()) {
        return Ok(());
    }
    // Otherwise the inode number may be that of the bare mount point.
    if !read_current_mount_points()?.contains(mount_point) {
        bail!(Io, "the file system at {name} is not mounted");
    }
    record.set_root_inode(mount_point, metadata.ino())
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
