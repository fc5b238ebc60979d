//! The mounts on which this machine's coordinators have found the files of one store's cluster, kept across restarts.
//!
//! The store cannot hold this, since it may be on such a mount. Each line of the file is `INODE MOUNT_POINT`, and
//! supersedes the earlier lines of that mount point. Lines are only appended, so processes can share the file.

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
    pub path: PathBuf,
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
        let path = find_state_directory()?.join(name);
        let record = Self { path, root_inodes: Mutex::default(), has_unsaved_entry: false.into() };
        record.reload_entries();
        Some(record)
    }

    /// Adopts the file's content, which an operator may have deleted.
    pub fn reload_entries(&self) {
        let text = match fs::read_to_string(&self.path) {
            _ if self.has_unsaved_entry.load(Relaxed) => return,
            Ok(text) => text,
            Err(source) if source.kind() == io::ErrorKind::NotFound => String::new(),
            Err(source) => return tracing::warn!("cannot read {}: {source}", self.path.display()),
        };
        let mut root_inodes = self.root_inodes.lock();
        root_inodes.clear();
        for (inode, mount_point) in text.lines().filter_map(|line| line.split_once(' ')) {
            root_inodes.extend(inode.parse().ok().map(|inode| (mount_point.into(), inode)));
        }
    }

    pub fn get_root_inode(&self, mount_point: &Path) -> Option<u64> {
        self.root_inodes.lock().get(mount_point).copied()
    }

    pub fn set_root_inode(&self, mount_point: &Path, inode: u64) {
        if self.get_root_inode(mount_point) == Some(inode) {
            return;
        }
        if let Err(source) = self.append_line(&format!("{inode} {}\n", mount_point.display())) {
            self.has_unsaved_entry.store(true, Relaxed);
            tracing::warn!(
                "cannot record the mount at {} in {}, so its absence may go unnoticed after a restart: {source}",
                mount_point.display(),
                self.path.display()
            );
        }
        self.root_inodes.lock().insert(mount_point.into(), inode);
    }

    fn append_line(&self, line: &str) -> io::Result<()> {
        let directory = self.path.parent().expect("the path has a file name");
        fs::create_dir_all(directory)?;
        let mut file = File::options().append(true).create(true).open(&self.path)?;
        file.write_all(line.as_bytes())?;
        file.sync_all()?;
        File::open(directory)?.sync_all()
    }
}
