//! The local directory in which a coordinator records what the store itself cannot hold.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::mount_record::MOUNT_RECORD;

/// Returns the state directory that systemd provides, or else the user's. It may not exist.
pub(crate) fn find_state_directory() -> PathBuf {
    let read_variable =
        |name| std::env::split_paths(&std::env::var_os(name)?).find(|path| path.is_absolute());
    read_variable("STATE_DIRECTORY").unwrap_or_else(|| {
        let default = || std::env::home_dir().unwrap_or_else(|| "/".into()).join(".local/state");
        read_variable("XDG_STATE_HOME").unwrap_or_else(default).join("plimsoll")
    })
}

/// Returns the path of the file about the store at `store_url`, if this process keeps records.
pub fn find_store_record_path(store_url: &str) -> Option<PathBuf> {
    MOUNT_RECORD.get().map(|_| {
        find_state_directory().join(format!(".stores/{:016x}/record", xxh3_64(store_url.as_bytes())))
    })
}

/// Writes the file at `path` atomically and durably. It is staged outside its directory, which has only complete files.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<()> {
    let directories = Vec::from_iter(path.ancestors().skip(1).take(3));
    fs::create_dir_all(directories[0])?;
    let mut file = NamedTempFile::new_in(directories[1])?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    directories.into_iter().try_for_each(|directory| File::open(directory)?.sync_all())
}
