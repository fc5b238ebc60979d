//! The worker's persistent node id.
//!
//! Workers may share a `--cache-dir`. Each uses the first `node-N/` in it whose `node_id` no other process has locked.

use std::fs::{DirBuilder, File, TryLockError};
use std::io::{ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::SystemTime;

use parking_lot::Mutex;
use plimsoll_protocol::bucket_map::{NodeClaim, NodeId};
use plimsoll_protocol::{Result, bail};
use plimsoll_spill::DISK_OUTAGE_TIMEOUT;

use super::WorkerConfig;

const ID_DIGIT_COUNT: usize = 16;

pub struct NodeIdentity {
    claim: Mutex<NodeClaim>,
    /// It holds the lock. `None` if the id cannot be saved.
    file: Option<Arc<File>>,
    /// The directory of `file`.
    pub directory: Option<PathBuf>,
}

impl NodeIdentity {
    /// No query needs the id to persist, so only an explicit `--cache-dir` that is unusable, and not just full or hung, is an error.
    pub fn open(config: &WorkerConfig) -> Result<Self> {
        let directory = config.get_cache_directory();
        let ((sender, receiver), thread_directory) = (mpsc::sync_channel(1), directory.clone());
        let open_file = move || {
            let (file, directory) = lock_id_file(&thread_directory)?;
            Ok((load_node_id(&file)?, Some(Arc::new(file)), Some(directory)))
        };
        // The disk may hang.
        let opened = std::thread::Builder::new().spawn(move || _ = sender.send(open_file())).and_then(|_| {
            receiver.recv_timeout(DISK_OUTAGE_TIMEOUT).unwrap_or(Err(ErrorKind::TimedOut.into()))
        });
        let (node_id, file, directory) = match opened {
            Ok(opened) => opened,
            Err(source)
                if config.cache_dir.is_none()
                    || matches!(
                        source.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::TimedOut
                    ) =>
            {
                tracing::warn!(directory = %directory.display(), %source, "cannot save the node id");
                (NodeId(rand::random()), None, None)
            }
            Err(source) => bail!(InvalidArgument, "cannot use --cache-dir {}: {source}", directory.display()),
        };
        let claimed_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Ok(Self { claim: Mutex::new(NodeClaim { node_id, claimed_at }), file, directory })
    }

    pub fn get_claim(&self) -> NodeClaim {
        *self.claim.lock()
    }

    /// Draws a new id, unless `duplicate_id` has already been replaced.
    pub fn renew_id(&self, duplicate_id: NodeId) {
        let mut claim = self.claim.lock();
        if claim.node_id != duplicate_id {
            return;
        }
        let (node_id, file) = (NodeId(rand::random()), self.file.clone());
        claim.node_id = node_id;
        tracing::warn!(%duplicate_id, %node_id, "another worker has this node id, as after a disk was copied; replacing it");
        tokio::task::spawn_blocking(move || {
            if let Some(Err(source)) = file.map(|file| save_node_id(&file, node_id)) {
                tracing::warn!(%source, "cannot save the node id");
            }
        });
    }
}

fn lock_id_file(cache_directory: &Path) -> std::io::Result<(File, PathBuf)> {
    let mut index = 0;
    loop {
        let directory = cache_directory.join(format!("node-{index}"));
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join("node_id"))?;
        match file.try_lock() {
            Ok(()) => return Ok((file, directory)),
            Err(TryLockError::WouldBlock) => index += 1,
            Err(TryLockError::Error(source)) => return Err(source),
        }
    }
}

/// Gives an empty or damaged `file` a new id.
fn load_node_id(file: &File) -> std::io::Result<NodeId> {
    let mut digits = Vec::new();
    file.take(ID_DIGIT_COUNT as u64).read_to_end(&mut digits)?;
    let text = str::from_utf8(&digits).ok().filter(|text| text.len() == ID_DIGIT_COUNT);
    if let Some(Ok(id)) = text.map(|text| u64::from_str_radix(text, 16)) {
        return Ok(NodeId(id));
    }
    let node_id = NodeId(rand::random());
    save_node_id(file, node_id).map(|()| node_id)
}

fn save_node_id(file: &File, node_id: NodeId) -> std::io::Result<()> {
    file.write_all_at(format!("{node_id}\n").as_bytes(), 0)?;
    file.sync_all()
}
