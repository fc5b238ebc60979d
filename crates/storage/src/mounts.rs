//! Tells the mount point of a detached file system from an ordinary empty directory.
//!
//! A directory is *detached* if it holds no visible file and nothing is mounted on it, although this process has seen a mount there
//! or `/etc/fstab` configures one. Reading it would omit rows, and a file written below it would vanish at the remount.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::DirEntry;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail};

pub(crate) const MOUNT_TABLE_PATH: &str = "/proc/self/mountinfo";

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

/// Adds the configured and the current mount points to the known ones.
pub(crate) fn record_mount_points() {
    for mount_points in [read_mount_points("/etc/fstab", 1), read_mount_points(MOUNT_TABLE_PATH, 4)] {
        KNOWN_MOUNT_POINTS.lock().extend(mount_points.unwrap_or_default());
    }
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

/// Fails if `path` is at or below a detached directory. It may block on the file system of `path`.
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

fn check_ancestors(path: &Path, is_excluded: &dyn Fn(&Path) -> bool) -> Result<()> {
    let Some(existing) = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok()) else {
        return Ok(());
    };
    let known = {
        let mount_points = KNOWN_MOUNT_POINTS.lock();
        existing.ancestors().find(|ancestor| mount_points.contains(*ancestor))
    };
    // Opening the directory can trigger an automount, so it precedes the read of the mount table.
    let is_readable = known.is_some_and(|directory| directory.read_dir().is_ok());
    let Ok(mount_points) = read_mount_points(MOUNT_TABLE_PATH, 4) else { return Ok(()) };
    if let Some(directory) = known.filter(|_| is_readable)
        && !existing
            .ancestors()
            .any(|ancestor| ancestor.starts_with(directory) && mount_points.contains(ancestor))
        && !has_visible_file(directory, is_excluded)
    {
        bail!(
            Io,
            "the file system at {} is not mounted; mount it, or create a file there to use the local directory",
            directory.display()
        );
    }
    KNOWN_MOUNT_POINTS.lock().extend(mount_points);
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
