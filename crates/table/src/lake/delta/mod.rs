//! Delta Lake. `delta_kernel` replays the log, through this project's storage.

mod actions;
mod commit_counts;
mod engine;
mod file_index;
mod log_store;
mod nesting;
mod page_sizes;
mod protocol;
mod schema;
mod statistics;
mod write;

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use delta_kernel::history_manager::{HistoryCommitType, latest_version_as_of};
use delta_kernel::{Engine, KernelResult, Snapshot, SnapshotRef};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_storage::FileEntry;
use tokio::sync::Mutex;

use self::actions::{ActionReader, compute_file_key};
use self::engine::{LogEngine, TABLE_ROOT};
use self::file_index::FileIndex;
use self::log_store::list_log;
use self::schema::DeltaSchema;
pub use self::write::DeltaTable;
use super::files::VersionFiles;
use super::{Revision, TableVersion};
use crate::{MetadataStorage, TableColumn};

pub const LOG_DIRECTORY: &str = "_delta_log";
/// A snapshot ignores new checkpoints until it has this many commits, since only commits say what has changed.
const MAX_RETAINED_COMMITS: usize = 1000;

/// The version that was last read.
#[derive(Default)]
pub struct DeltaLog(parking_lot::Mutex<Option<Arc<DeltaVersion>>>);

#[derive(Clone)]
pub struct DeltaVersion {
    url: String,
    snapshot: SnapshotRef,
    schema: Arc<DeltaSchema>,
    /// While the log has this file, the table has not been replaced by another.
    commit_file: Option<FileEntry>,
    /// It is shared with the earlier and later versions of the table that have the same schema.
    loaded: Arc<Mutex<Option<LoadedFiles>>>,
}

struct LoadedFiles {
    version: u64,
    /// The listed size of that commit, which may have been in progress. It is `None` if a checkpoint had the version.
    commit_bytes: Option<u64>,
    index: FileIndex,
    files: Arc<VersionFiles>,
}

impl DeltaLog {
    pub async fn read_version(
        &self,
        storage: &MetadataStorage,
        url: &str,
        revision: Revision,
    ) -> Result<Arc<DeltaVersion>> {
        let known = self.0.lock().clone();
        let mut later = None;
        if let Some(known) = known
            && let Some(last_version) = known.find_last_version(storage).await?
        {
            if matches!(revision, Revision::Version(_)) || last_version == known.snapshot.version() {
                return Ok(known);
            }
            let outcome = DeltaVersion::read_log(storage, url, Some(known.clone()), revision).await;
            // Only a checkpoint may have the last version, and the table may have been replaced before the kernel's listing.
            let is_behind = |version: &Arc<DeltaVersion>| {
                revision == Revision::Latest && version.snapshot.version() < last_version
            };
            if outcome.is_err()
                || !outcome.as_ref().is_ok_and(is_behind) && known.find_last_version(storage).await?.is_some()
            {
                later = Some(outcome);
            }
        }
        let outcome = match later {
            Some(outcome) => outcome,
            None => DeltaVersion::read_log(storage, url, None, revision).await,
        };
        *self.0.lock() = outcome.clone().ok();
        outcome
    }
}

impl DeltaVersion {
    /// Returns the last version that has a file in the log, or `None` if that is no longer the log of this version.
    async fn find_last_version(&self, storage: &MetadataStorage) -> Result<Option<u64>> {
        let files = list_log(storage, &self.url, &format!("{:020}", self.snapshot.version())).await?;
        let versions = files.iter().filter_map(|(file, _)| file.name.split('.').next()?.parse().ok());
        Ok(versions.max().filter(|_| files.iter().any(|(file, _)| Some(file) == self.commit_file.as_ref())))
    }

    async fn read_log(
        storage: &MetadataStorage,
        url: &str,
        base: Option<Arc<Self>>,
        revision: Revision,
    ) -> Result<Arc<Self>> {
        let engine = LogEngine::new(storage, url);
        run_kernel(url, move || {
            let version = match Self::read(&engine, base, revision) {
                // The hint may name a checkpoint that is gone, while the commits or another checkpoint remain.
                Err(error)
                    if error.kind != ErrorKind::Io
                        && let Some(hinted) = engine.hide_checkpoint_hint() =>
                {
                    // A log that ends before it has lost commits.
                    let version = Self::read(&engine, None, revision).ok();
                    version.filter(|version| version.snapshot.version() >= hinted).ok_or(error)
                }
                outcome => outcome,
            }?;
            engine.check_checkpoint_size().map(|()| Arc::new(version))
        })
        .await
    }

    /// `base` is a version of the same table.
    fn read(engine: &LogEngine, base: Option<Arc<Self>>, revision: Revision) -> Result<Self> {
        let url = engine.get_url();
        let snapshot = match (revision, &base) {
            (Revision::Latest, Some(base)) => base.read_later_snapshot(engine),
            (Revision::Latest, None) => Snapshot::builder_for(TABLE_ROOT).build(engine),
            _ => Ok(match read_earlier_snapshot(engine, revision) {
                // A cleanup may have removed a checkpoint since the listing.
                Err(error) if error.kind == ErrorKind::UndefinedObject => {
                    read_earlier_snapshot(engine, revision)
                }
                outcome => outcome,
            }?),
        };
        let snapshot = snapshot.map_err(|source| engine.convert_error(source))?;
        let segment = snapshot.log_segment();
        if segment.checkpoint_version.is_none()
            && let Some(first) =
                segment.listed.ascending_commit_files.first().filter(|commit| commit.version > 0)
        {
            bail!(DataCorrupted, "the log of Delta table {url} lacks the commits before {}", first.filename);
        }
        // The kernel reads an empty file as a commit without actions. Only the last one can still be in progress.
        let mut commits = snapshot.log_segment().listed.ascending_commit_files.iter();
        if let Some(commit) =
            commits.find(|commit| commit.location.size == 0 && commit.version < snapshot.version())
        {
            bail!(DataCorrupted, "the log of Delta table {url} is invalid: {} is empty", commit.filename);
        }
        let schema = DeltaSchema::new(&snapshot)
            .map_err(|error| error.with_context(format_args!("Delta table {url}")))?;
        Ok(Self {
            url: url.into(),
            commit_file: engine.get_listed_file(&format!("{:020}.json", snapshot.version())),
            loaded: base
                .filter(|base| *base.schema == schema && base.snapshot.version() <= snapshot.version())
                .map(|base| base.loaded.clone())
                .unwrap_or_default(),
            schema: schema.into(),
            snapshot,
        })
    }

    fn read_later_snapshot(&self, engine: &LogEngine) -> KernelResult<SnapshotRef> {
        let builder = Snapshot::builder_from(self.snapshot.clone());
        match self.snapshot.log_segment().listed.ascending_commit_files.len() {
            ..MAX_RETAINED_COMMITS => builder.skip_new_checkpoints().build(engine),
            _ => builder.build(engine),
        }
    }

    fn find_commit_bytes(&self, version: u64) -> Option<u64> {
        let commits = &self.snapshot.log_segment().listed.ascending_commit_files;
        commits.iter().rfind(|commit| commit.version == version).map(|commit| commit.location.size)
    }

    /// Returns whether `loaded` has all that this version has of the last commit of `loaded`.
    fn has_same_commit(&self, loaded: &LoadedFiles) -> bool {
        loaded.commit_bytes.is_none_or(|loaded_bytes| {
            self.find_commit_bytes(loaded.version).is_some_and(|bytes| bytes <= loaded_bytes)
        })
    }

    /// Reads only the commits after `earlier`, if the snapshot has them all.
    fn read_files(&self, engine: &LogEngine, earlier: Option<LoadedFiles>) -> Result<LoadedFiles> {
        let convert_error = |source| engine.convert_error(source);
        let (snapshot, mut reader) =
            (&self.snapshot, ActionReader::new(&self.url, &self.snapshot, &self.schema));
        let (mut index, mut removed_keys) = (FileIndex::default(), Vec::new());
        if let Some(earlier) = earlier.filter(|earlier| self.has_same_commit(earlier))
            && let Some(mut changes) = snapshot
                .clone()
                .incremental_scan_builder(earlier.version)
                .build(engine)
                .map_err(convert_error)?
        {
            changes.try_for_each(|actions| reader.add_files(actions.map_err(convert_error)?))?;
            let removes = changes.into_summary().map_err(convert_error)?.removes;
            removed_keys.extend(removes.iter().map(|key| compute_file_key(key.path(), key.dv_unique_id())));
            index = earlier.index;
        } else {
            let scan = snapshot.clone().scan_builder().build().map_err(convert_error)?;
            for metadata in scan.scan_metadata(engine).map_err(convert_error)? {
                reader.add_files(metadata.map_err(convert_error)?.scan_files)?;
            }
        }
        index.apply_changes(removed_keys, reader.files);
        let files = VersionFiles::new(&self.url, index.list_groups(), Default::default());
        // Nothing in a commit shows that it is truncated between two lines, but a version's checksum file does.
        let file_count = files.iterate_files().count() as i64;
        if let Some(statistics) =
            snapshot.get_file_stats_if_present().filter(|statistics| statistics.num_files() != file_count)
        {
            bail!(
                DataCorrupted,
                "the log of Delta table {} has {file_count} files, but {:020}.crc counts {}",
                self.url,
                snapshot.version(),
                statistics.num_files()
            );
        }
        let version = snapshot.version();
        Ok(LoadedFiles { version, commit_bytes: self.find_commit_bytes(version), index, files })
    }
}

/// The kernel's Parquet decoder panics at some damaged pages.
async fn run_kernel<T: Send + 'static>(
    url: &str,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(work).await;
    outcome
        .map_err(|source| error!(DataCorrupted, "the log of Delta table {url} cannot be decoded: {source}"))?
}

/// Returns whether the log has a file of `version` or of a later one.
fn has_log_file_from(engine: &LogEngine, version: i64) -> KernelResult<bool> {
    let start_url = format!("{TABLE_ROOT}_delta_log/{version:020}").parse()?;
    let first_file = engine.storage_handler().list_from(&start_url)?.next().transpose()?;
    Ok(first_file.is_some_and(|file| file.location.path() < "/_delta_log/1"))
}

fn read_earlier_snapshot(engine: &LogEngine, revision: Revision) -> Result<SnapshotRef> {
    let url = engine.get_url();
    let convert_error = |source| {
        let error =
            error!(UndefinedObject, "Delta table {url} does not have the requested version: {source}");
        engine.take_storage_error().unwrap_or(error)
    };
    let version = match revision {
        Revision::Time(time) => {
            let latest = Snapshot::builder_for(TABLE_ROOT)
                .build(engine)
                .map_err(|source| engine.convert_error(source))?;
            latest_version_as_of(&latest, engine, time, HistoryCommitType::Recreatable)
                .map_err(convert_error)?
                .version
        }
        Revision::Version(version @ 0..) => {
            // The kernel searches backwards from the version, for a time that grows with its number.
            if !has_log_file_from(engine, version).map_err(|source| engine.convert_error(source))? {
                bail!(UndefinedObject, "Delta table {url} does not have version {version}");
            }
            version as u64
        }
        _ => bail!(UndefinedObject, "Delta table {url} has no negative version"),
    };
    Snapshot::builder_for(TABLE_ROOT).at_version(version).build(engine).map_err(convert_error)
}

#[async_trait]
impl TableVersion for DeltaVersion {
    fn get_url(&self) -> &str {
        &self.url
    }

    fn get_columns(&self) -> &[TableColumn] {
        &self.schema.columns
    }

    async fn load_files(&self, storage: &MetadataStorage) -> Result<Arc<VersionFiles>> {
        let (caches, wait_start) = (storage.caches.clone(), Instant::now());
        let mut loaded = self.loaded.clone().lock_owned().await;
        if let Some(loaded) = loaded.as_ref()
            && (loaded.version > self.snapshot.version()
                || loaded.version == self.snapshot.version() && self.has_same_commit(loaded))
        {
            return Ok(loaded.files.clone());
        }
        caches.failures.check_failure(&self.url, wait_start)?;
        // The thread holds the lock, so that later statements use the result even if this one is cancelled.
        let (version, engine) = (self.clone(), LogEngine::new(storage, &self.url));
        run_kernel(&self.url, move || {
            let later = version.read_files(&engine, loaded.take());
            let later = later.inspect_err(|error| caches.failures.record_failure(&version.url, error))?;
            Ok(loaded.insert(later).files.clone())
        })
        .await
    }
}
