//! What a coordinator records of its store in its state directory, since the store cannot attest to it.
//!
//! A store that has lost its newest writes is consistent, and so is one that a returning mount puts over its restored backup.
//! A new or restored store gets a random *lineage id*. At a start, a store with the recorded id must have the recorded version,
//! and so must one without an id. One with a superseded id is refused. Any other store supersedes the recorded one.

use std::path::PathBuf;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{find_store_record_path, limit_running_time, replace_file, run_file_access};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::catalog::log::{Head, get_version_key};
use crate::collection::reserve::is_store_full;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::{CHECKPOINT_KEY, HEAD_KEY, LINEAGE_KEY, PROBE_KEY};

/// A commit waits this long for the state directory.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// A store of an earlier release has the default, which identifies nothing and is never recorded.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lineage {
    id: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct StoredLineage {
    #[serde(flatten)]
    lineage: Lineage,
    /// Where a coordinator last ran on the store. It is set only after a start has succeeded.
    store_url: Option<String>,
}

impl Document for StoredLineage {
    const KIND: &'static str = "lineage";
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StoreRecord {
    lineage: Lineage,
    /// A version that the lineage has reached.
    head: Head,
    superseded: Vec<Lineage>,
}

impl StoreRecord {
    fn replace_lineage(&mut self, lineage: Lineage) {
        let previous = std::mem::replace(&mut self.lineage, lineage);
        // The next save then writes the record.
        self.head = Head::default();
        self.superseded.retain(|&other| other != lineage);
        self.superseded.extend(Some(previous).filter(|&previous| previous != Lineage::default()));
    }
}

impl Document for StoreRecord {
    const KIND: &'static str = "store_record";
}

async fn read_record(path: PathBuf) -> Result<Option<StoreRecord>> {
    use std::io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let name = path.display().to_string();
    match run_file_access(&name, move || std::fs::read(path)).await? {
        Ok(content) => StoreRecord::decode(&content, &name).map(Some).map_err(|error| {
            error.with_context(format_args!("delete the record of the store to start without it"))
        }),
        // A coordinator with a bucket needs no state directory.
        Err(source) if matches!(source.kind(), NotFound | NotADirectory | PermissionDenied) => Ok(None),
        Err(source) => Err(error!(Io, "cannot read {name}: {source}")),
    }
}

impl Store {
    pub(crate) async fn has_store_record(&self) -> Result<bool> {
        let Some(path) = find_store_record_path(&self.url) else { return Ok(false) };
        Ok(read_record(path).await?.is_some())
    }

    async fn read_lineage(&self) -> Result<Option<StoredLineage>> {
        Ok(skip_unreadable(self.read_document(LINEAGE_KEY).await)?.flatten())
    }

    /// Returns `None` for a copy alone, and for a store that only earlier releases have used.
    pub(crate) async fn read_last_used_url(&self) -> Result<Option<String>> {
        Ok(self.read_lineage().await?.and_then(|stored| stored.store_url))
    }

    /// Returns the store's lineage, whether it is an unused backup, and its record. Fails if the store is superseded.
    pub(crate) async fn read_store_record(&self) -> Result<(Lineage, bool, StoreRecord)> {
        let Some(path) = find_store_record_path(&self.url) else { return Ok(Default::default()) };
        let is_backup = self.is_unused_backup().await?;
        let record = read_record(path.clone()).await?.unwrap_or_default();
        // A first start writes it before the probe.
        let lineage = self.read_lineage().await?.unwrap_or_default().lineage;
        if !is_backup && record.superseded.contains(&lineage) {
            bail!(
                InvalidArgument,
                "store {} was replaced by a new or restored one, whose commits it would hide; unmount it, or delete {} to use it",
                self.url,
                path.display()
            );
        }
        Ok((lineage, is_backup, record))
    }

    /// Gives a new or restored store its lineage id. It precedes every write of the catalog and the probe.
    pub(crate) async fn load_store_record(&self) -> Result<()> {
        let Some(path) = find_store_record_path(&self.url) else { return Ok(()) };
        let (mut lineage, is_backup, mut record) = self.read_store_record().await?;
        // An operator deletes the head and the checkpoint to continue without a lost version.
        let is_restored = is_backup
            || self.read_metadata(HEAD_KEY).await?.is_none()
                && self.read_metadata(CHECKPOINT_KEY).await?.is_none();
        // Another coordinator has created the store, and records its commits under this id. If the id is the recorded
        // one or is missing, this may be a disk from before the first commit, so the recorded version still applies.
        let is_new = is_restored
            && (!is_backup || lineage != Lineage::default() && lineage != record.lineage)
            && !self.has_object(&get_version_key(1)).await?;
        if is_restored && !is_new {
            let store_url = self.read_last_used_url().await?;
            let stored = StoredLineage { lineage: Lineage { id: rand::random() }, store_url };
            match self.overwrite_document(LINEAGE_KEY, &stored).await {
                Err(error) if is_store_full(&error) => record.head = Head::default(),
                outcome => lineage = outcome.map(|()| stored.lineage)?,
            }
        }
        // A store without an id may be a disk from before the recorded one got its id.
        if lineage != record.lineage && lineage != Lineage::default() {
            record.replace_lineage(lineage);
        }
        *self.store_record.lock() = Some((path, record));
        Ok(())
    }

    /// Makes the record and the store agree on the lineage id, and stores the URL, once the start and any migration have succeeded.
    ///
    /// A store of an earlier release has no id, and each of the coordinators that start together on a backup writes one.
    pub(crate) async fn reconcile_lineage(&self) -> Result<()> {
        let Some(path) = find_store_record_path(&self.url) else { return Ok(()) };
        let StoredLineage { mut lineage, store_url } = self.read_lineage().await?.unwrap_or_default();
        let mut record = self.store_record.lock().clone().map(|(_, record)| record).unwrap_or_default();
        let has_url = store_url.as_deref() == Some(&self.url);
        if (has_url && lineage == record.lineage) || record.superseded.contains(&lineage) {
            return Ok(());
        }
        self.verify_cached_version().await?;
        if !has_url {
            let known = [lineage, record.lineage].into_iter().find(|&lineage| lineage != Lineage::default());
            lineage = known.unwrap_or_else(|| Lineage { id: rand::random() });
            let stored = StoredLineage { lineage, store_url: Some(self.url.to_string()) };
            self.overwrite_document(LINEAGE_KEY, &stored).await?;
        }
        if lineage != record.lineage {
            record.replace_lineage(lineage);
            *self.store_record.lock() = Some((path, record));
        }
        Ok(())
    }

    /// Fails if the loaded catalog lacks the recorded version.
    pub(crate) async fn verify_store_record(&self) -> Result<()> {
        let Some((path, StoreRecord { head, .. })) = self.store_record.lock().clone() else { return Ok(()) };
        // A version that the checkpoint includes may be lost.
        let is_present = match self.read_transaction(head.version).await? {
            Some(transaction) => transaction.nonce == head.nonce,
            None => head.version <= self.checkpoint_version.load(Relaxed),
        };
        if !is_present {
            bail!(
                DataCorrupted,
                "store {} has lost the committed transaction {}, which {} records: restore it, or delete {PROBE_KEY} in the store \
                 to continue without it, as after the restore of a snapshot",
                self.url,
                get_version_key(head.version),
                path.display()
            );
        }
        Ok(())
    }

    /// Records the cached catalog's version if it is new. A store without a commit therefore supersedes no other.
    pub(crate) async fn save_store_record(&self) {
        let catalog = self.get_cached_catalog();
        let (path, record) = match &mut *self.store_record.lock() {
            Some((path, record))
                if record.lineage != Lineage::default() && record.head.version < catalog.version =>
            {
                record.head = Head { version: catalog.version, nonce: catalog.nonce };
                (path.clone(), record.clone())
            }
            _ => return,
        };
        let name = path.display().to_string();
        let write = move || replace_file(&path, &record.encode()?).map_err(|source| error!(Io, "{source}"));
        if let Some(Ok(Err(error))) = limit_running_time(WRITE_TIMEOUT, run_file_access(&name, write)).await {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                tracing::warn!("cannot write {name}, so a loss of the newest commits may go unnoticed after a restart: {error}");
            });
        }
    }
}
