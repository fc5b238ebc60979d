//! The mounts on which this machine's coordinators have found the files of one store's cluster, kept across restarts.
//!
//! The store cannot hold this, since it may be on such a mount. Each mount has a file with the line
//! `INODE MOUNT_POINT`, so an operator can delete one and keep the others.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// Only a coordinator has one.
pub(crate) static MOUNT_RECORD: OnceLock<MountRecord> = OnceLock::new();

pub(crate) struct MountRecord {
    directory: PathBuf,
    /// The inode number of each mount's root directory, by mount point.
    root_inodes: Mutex<BTreeMap<PathBuf, u64>>,
    has_unsaved_entry: AtomicBool,
}

/// Returns the state directory that systemd provides, or else the user's.
fn find_state_directory() -> Option<PathBuf> {
    let read_variable =
        |name| std::env::split_paths(&std::env::var_os(name)?).find(|path| path.is_absolute());
    read_variable("STATE_DIRECTORY").or_else(|| {
        let user_directory =
            read_variable("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
        Some(user_directory.join("plimsoll"))
    })
}

impl MountRecord {
    /// Returns `None` if the process has neither a state directory nor a home directory.
    pub fn load_for_store(store_url: &str) -> Option<Self> {
        // Machines with different mounts can share a home directory.
        let machine_id = fs::read_to_string("/etc/machine-id").unwrap_or_default();
        let name = format!(".mounts/{:016x}", xxh3_64(format!("{machine_id}{store_url}").as_bytes()));
        let directory = find_state_directory()?.join(name);
        let record = Self { directory, root_inodes: Mutex::default(), has_unsaved_entry: false.into() };
        record.reload_entries();
        Some(record)
    }

    /// Adopts the directory's content, from which an operator may have deleted a file.
    pub fn reload_entries(&self) {
        if self.has_unsaved_entry.load(Relaxed) {
            return;
        }
        let read_entry = |entry: fs::DirEntry| {
            let line = fs::read_to_string(entry.path()).ok()?;
            let (inode, mount_point) = line.strip_suffix('\n')?.split_once(' ')?;
            (entry.path() == self.get_entry_path(mount_point.as_ref()))
                .then_some((mount_point.into(), inode.parse().ok()?))
        };
        let root_inodes = match self.directory.read_dir() {
            Ok(entries) => entries.flatten().filter_map(read_entry).collect(),
            Err(source) if source.kind() == io::ErrorKind::NotFound => BTreeMap::new(),
            Err(source) => return tracing::warn!("cannot read {}: {source}", self.directory.display()),
        };
        *self.root_inodes.lock() = root_inodes;
    }

    pub fn get_entry_path(&self, mount_point: &Path) -> PathBuf {
        // This drops a trailing slash.
        let mount_point = mount_point.components().as_path();
        self.directory.join(format!("{:016x}", xxh3_64(mount_point.as_os_str().as_encoded_bytes())))
    }

    pub fn list_mount_points(&self) -> Vec<PathBuf> {
        self.root_inodes.lock().keys().cloned().collect()
    }

    pub fn get_root_inode(&self, mount_point: &Path) -> Option<u64> {
        self.root_inodes.lock().get(mount_point).copied()
    }

    pub fn set_root_inode(&self, mount_point: &Path, inode: u64) {
        if self.get_root_inode(mount_point) == Some(inode) {
            return;
        }
        if let Err(source) = self.write_entry(mount_point, inode) {
            self.has_unsaved_entry.store(true, Relaxed);
            tracing::warn!(
                "cannot record the mount at {} in {}, so its absence may go unnoticed after a restart: {source}",
                mount_point.display(),
                self.directory.display()
            );
        }
        self.root_inodes.lock().insert(mount_point.into(), inode);
    }

    /// Concurrent writers of an entry write the same line, so the file is never truncated first.
    fn write_entry(&self, mount_point: &Path, inode: u64) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        let mut file = File::options()
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.get_entry_path(mount_point))?;
        file.write_all(format!("{inode:020} {}\n", mount_point.display()).as_bytes())?;
        file.sync_all()?;
        self.directory.ancestors().take(3).try_for_each(|directory| File::open(directory)?.sync_all())
    }
}
