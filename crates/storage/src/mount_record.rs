//! The mounts on which the coordinators with one state directory have found their files, kept across restarts.
//!
//! The store cannot hold this, since it may be on such a mount. Each mount has a file with the line
//! `INODE MOUNT_POINT`, so an operator can delete one and keep the others. 0.5.0 wrote a subdirectory for each machine id
//! and store. All subdirectories are read, and the newest file of a mount counts.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, error};
use xxhash_rust::xxh3::xxh3_64;

use crate::state_directory::{find_state_directory, replace_file};

const SUBDIRECTORY_NAME: &str = "all";

/// Only a coordinator and `plimsoll init` have one.
pub(crate) static MOUNT_RECORD: OnceLock<MountRecord> = OnceLock::new();

pub(crate) struct MountRecord {
    directory: PathBuf,
    pub is_writable: AtomicBool,
    /// The inode number of each mount's root directory, by mount point. It is `None` until a read has succeeded.
    root_inodes: Mutex<Option<BTreeMap<PathBuf, u64>>>,
}

fn get_entry_name(mount_point: &Path) -> String {
    format!("{:016x}", xxh3_64(mount_point.as_os_str().as_bytes()))
}

fn convert_read_error(path: &Path, source: io::Error) -> Error {
    error!(Io, "cannot read the record of mounts at {}: {source}", path.display())
}

/// Returns `None` if `path` does not exist.
fn allow_missing<T>(path: &Path, outcome: io::Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(source) if matches!(source.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
            Ok(None)
        }
        other => other.map(Some).map_err(|source| convert_read_error(path, source)),
    }
}

fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let paths = directory.read_dir().and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(allow_missing(directory, paths)?.unwrap_or_default())
}

/// 0.5.0 could end the line with a slash, or with a second line break.
fn parse_entry(name: &OsStr, content: &[u8]) -> Option<(PathBuf, u64)> {
    let (inode, line) = content.split_at(content.iter().position(|&byte| byte == b' ')?);
    let mount_point = [b"\n".as_slice(), b"\n\n"]
        .into_iter()
        .filter_map(|suffix| line[1..].strip_suffix(suffix))
        .map(|path| Path::new(OsStr::from_bytes(path)).components().as_path())
        .find(|path| name == get_entry_name(path).as_str())?;
    Some((mount_point.into(), str::from_utf8(inode).ok()?.parse().ok()?))
}

/// Reads those of the files at `paths` that exist.
fn read_entries(mut paths: Vec<PathBuf>) -> Result<BTreeMap<PathBuf, u64>> {
    paths.sort_by_cached_key(|path| path.metadata().and_then(|metadata| metadata.modified()).ok());
    let mut entries = BTreeMap::new();
    for path in paths {
        let Some(content) = allow_missing(&path, std::fs::read(&path))? else { continue };
        let (mount_point, inode) = parse_entry(path.file_name().unwrap_or_default(), &content).ok_or_else(|| {
            error!(
                Io,
                "the record of a mount is corrupted; check that every file system is mounted, and delete {}",
                path.display()
            )
        })?;
        entries.insert(mount_point, inode);
    }
    Ok(entries)
}

impl MountRecord {
    pub fn new() -> Self {
        Self {
            directory: find_state_directory().join(".mounts"),
            is_writable: false.into(),
            root_inodes: Mutex::default(),
        }
    }

    /// Calls `access` with the entries, which are read at their first use.
    pub fn access_entries<T>(&self, access: impl FnOnce(&mut BTreeMap<PathBuf, u64>) -> T) -> Result<T> {
        let mut entries = BTreeMap::new();
        if self.root_inodes.lock().is_none() {
            let mut paths = Vec::new();
            for subdirectory in list_paths(&self.directory)? {
                paths.extend(list_paths(&subdirectory)?);
            }
            entries = read_entries(paths)?;
        }
        Ok(access(self.root_inodes.lock().get_or_insert(entries)))
    }

    /// Returns the files that record `mount_point`.
    pub fn list_entry_paths(&self, mount_point: &Path) -> Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        for subdirectory in list_paths(&self.directory)? {
            let path = subdirectory.join(get_entry_name(mount_point));
            paths.extend(allow_missing(&path, path.metadata())?.map(|_| path));
        }
        Ok(paths)
    }

    /// Reads the files of `mount_point` again, since an operator may have deleted them. Returns its root's inode number.
    pub fn reload_entry(&self, mount_point: &Path) -> Result<Option<u64>> {
        let inode = read_entries(self.list_entry_paths(mount_point)?)?.remove(mount_point);
        self.access_entries(|entries| match inode {
            Some(inode) => entries.insert(mount_point.into(), inode),
            None => entries.remove(mount_point),
        })?;
        Ok(inode)
    }

    pub fn get_root_inode(&self, mount_point: &Path) -> Result<Option<u64>> {
        self.access_entries(|entries| entries.get(mount_point).copied())
    }

    /// `mount_point` has no trailing slash.
    pub fn set_root_inode(&self, mount_point: &Path, inode: u64) -> Result<()> {
        if !self.is_writable.load(Relaxed) {
            return Ok(());
        }
        let path = self.directory.join(SUBDIRECTORY_NAME).join(get_entry_name(mount_point));
        let line = [format!("{inode:020} ").as_bytes(), mount_point.as_os_str().as_bytes(), b"\n"].concat();
        replace_file(&path, &line).map_err(|source| {
            error!(
                Io,
                "cannot record the mount at {} in {}: {source}; set STATE_DIRECTORY to a writable directory",
                mount_point.display(),
                self.directory.display()
            )
        })?;
        self.access_entries(|entries| _ = entries.insert(mount_point.into(), inode))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_every_entry_that_0_5_0_wrote() {
        let name = get_entry_name(Path::new("/mnt/a b"));
        let parse_content = |content: &str| parse_entry(name.as_ref(), content.as_bytes());
        for content in ["07 /mnt/a b\n", "07 /mnt/a b/\n", "07 /mnt/a b\n\n"] {
            assert_eq!(parse_content(content), Some(("/mnt/a b".into(), 7)));
        }
        for content in ["", "07 /mnt/a b", "07 /mnt/a\n", "x /mnt/a b\n"] {
            assert_eq!(parse_content(content), None);
        }
    }
}
