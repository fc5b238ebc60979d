//! One version of a table's file.

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use plimsoll_protocol::scan::BlockChecksums;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::block_checksums::{decode_checksums, get_checksum_path};
use plimsoll_storage::{Fetcher, FileEntry, is_local, limit_file_request, name_file, read_local_range};
use roaring::RoaringTreemap;
use tokio::sync::OwnedSemaphorePermit;
use tokio_util::task::AbortOnDropHandle;

use crate::MetadataStorage;
use crate::deletion::{Deletion, load_deleted_rows};
use crate::partition::Partition;
use plimsoll_scan::Footer;

const CONCURRENT_FOOTER_READS: usize = 128;

#[derive(Clone, Debug)]
pub struct File {
    pub url: Arc<str>,
    /// It is empty in a managed table, whose files never change. In a table with a log, it comes from the log.
    pub version: Arc<str>,
    pub bytes: u64,
    pub(crate) partition: Partition,
    pub(crate) origin: Origin,
    pub deletions: Arc<[Deletion]>,
    /// The positions of `deletions`, if there are any. [`load_footers`] sets it.
    pub deleted_rows: Option<Arc<RoaringTreemap>>,
}

/// It is equal in all snapshots that read the same rows from a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileId {
    content: ContentId,
    partition: Partition,
    deletions: Arc<[Deletion]>,
}

/// It is equal for files with the same bytes.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ContentId {
    pub(crate) url: Arc<str>,
    version: Arc<str>,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    External,
    /// A Delta or Iceberg log lists the file, which never changes.
    Logged,
    /// Unless `has_checksums`, an earlier release wrote the file, and its checksums are optional.
    Managed {
        has_checksums: bool,
    },
}

impl File {
    pub(crate) fn new(directory_url: &str, entry: &FileEntry, partition: Partition) -> Self {
        let url = format!("{directory_url}/{}", entry.name).into();
        Self {
            version: entry.version.clone(),
            partition,
            origin: Origin::External,
            ..Self::from_log(url, entry.bytes)
        }
    }

    pub(crate) fn from_log(url: Arc<str>, bytes: u64) -> Self {
        let (version, partition, deletions) = Default::default();
        Self { url, version, bytes, partition, origin: Origin::Logged, deletions, deleted_rows: None }
    }

    /// Returns the file at a `url` from a log, with the version by which the storage knows it.
    pub(crate) async fn find_logged_file(storage: &MetadataStorage, url: &str) -> Result<Self> {
        if is_local(url) {
            (storage.check_link)(url.into()).await?;
        }
        Self::find_file(storage, url).await
    }

    pub(crate) async fn find_file(storage: &MetadataStorage, url: &str) -> Result<Self> {
        let FileEntry { bytes, version, .. } = describe_existing_file(storage, url).await?;
        Ok(Self { version, ..Self::from_log(url.into(), bytes) })
    }

    pub fn get_id(&self) -> FileId {
        FileId {
            content: self.get_content_id(),
            partition: self.partition.clone(),
            deletions: self.deletions.clone(),
        }
    }

    pub(crate) fn get_content_id(&self) -> ContentId {
        ContentId { url: self.url.clone(), version: self.version.clone(), origin: self.origin }
    }

    /// Returns the rows that an unfiltered scan emits. The file and `footer` are from [`load_footers`].
    pub fn count_live_rows(&self, footer: &Footer) -> u64 {
        footer.get_row_count() - self.deleted_rows.as_ref().map_or(0, |rows| rows.len())
    }

    /// Returns the names of the columns that the file stores, and then the keys of its partition.
    pub(crate) fn list_column_names<'a>(&'a self, footer: &'a Footer) -> impl Iterator<Item = &'a str> {
        footer.list_column_names().chain(self.partition.iter().map(|(key, _)| key.as_str()))
    }

    fn get_directory_url(&self) -> &str {
        self.url.rsplit_once('/').unwrap_or_default().0
    }

    /// Returns the URL of the directory above the file's partition directories.
    pub(crate) fn get_table_url(&self) -> &str {
        let level_count = match self.origin {
            Origin::Logged => {
                self.get_directory_url().rsplit('/').take_while(|name| name.contains('=')).count()
            }
            _ => self.partition.len(),
        };
        self.get_directory_url().rsplitn(level_count + 1, '/').last().unwrap_or_default()
    }

    fn get_fetcher(&self, storage: &MetadataStorage) -> Arc<Fetcher> {
        storage.caches.footers.get_fetcher(self.get_directory_url())
    }

    /// Returns the file with the version by which the storage knows it.
    pub(crate) async fn resolve_version(&self, storage: &MetadataStorage) -> Result<Self> {
        let (bytes, version) = match self.origin {
            Origin::External => return Ok(self.clone()),
            Origin::Logged => {
                Self::find_logged_file(storage, &self.url).await.map(|file| (file.bytes, file.version))?
            }
            Origin::Managed { .. } => {
                describe_existing_file(storage, &self.url).await.map(|entry| (entry.bytes, entry.version))?
            }
        };
        if bytes != self.bytes {
            bail!(SourceChanged, "the file has {bytes} bytes instead of {}", self.bytes);
        }
        Ok(Self { version, ..self.clone() })
    }

    pub(crate) async fn read_checksums(&self, storage: &MetadataStorage) -> Result<Option<BlockChecksums>> {
        let Origin::Managed { has_checksums } = self.origin else { return Ok(None) };
        let url = get_checksum_path(&self.url);
        let entry = match storage.describe_file(&url).await? {
            Some(entry) => entry,
            None if has_checksums => {
                bail!(DataCorrupted, "the checksum file {url} is missing; restore it from a backup")
            }
            None => return Ok(None),
        };
        let file = Self::new(self.get_directory_url(), &entry, Partition::default());
        decode_checksums(&file.read_start(storage, entry.bytes).await?, self.bytes).map(Some)
    }

    pub(crate) async fn read_range(&self, storage: &MetadataStorage, range: Range<u64>) -> Result<Vec<u8>> {
        match is_local(&self.url) {
            true => read_local_range(self.url.clone(), self.version.clone(), range).await,
            false => {
                let location = storage.resolve_url(&self.url)?;
                self.get_fetcher(storage).fetch_block(location, self.version.clone(), range).await
            }
        }
    }

    pub(crate) async fn read_range_with_timeout(
        &self,
        storage: &MetadataStorage,
        range: Range<u64>,
    ) -> Result<Vec<u8>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        limit_file_request(&self.url, self.read_range(storage, range)).await?
    }

    /// Returns the first `byte_limit` bytes. An error names the file.
    pub(crate) async fn read_start(&self, storage: &MetadataStorage, byte_limit: u64) -> Result<Vec<u8>> {
        let reading = self.read_range_with_timeout(storage, 0..self.bytes.min(byte_limit));
        reading.await.map_err(|error| name_file(&self.url, error))
    }

    pub(crate) async fn load_footer(&self, storage: &MetadataStorage) -> Result<Arc<Footer>> {
        if let Some(footer) = storage.caches.footers.get_footer(self) {
            return Ok(footer);
        }
        let (file, fetcher, storage) = (self.clone(), self.get_fetcher(storage), storage.clone());
        let loading =
            run_in_parallel(async move { storage.caches.footers.load_footer(&storage, &file).await });
        // The load first waits for others, so a bucket's timeouts do not bound it.
        let outcome = match is_local(&self.url) {
            true => limit_file_request(&self.url, loading).await?,
            false => fetcher.limit_silence(loading).await.flatten(),
        };
        outcome.map_err(|error| name_file(&self.url, error))
    }

    pub(crate) async fn load_metadata(mut self, storage: MetadataStorage) -> Result<(Self, Arc<Footer>)> {
        let outcome = match self.load_footer(&storage).await {
            Ok(footer) => self.load_deletions(&storage, &footer).await.map(|()| footer),
            failure => failure,
        };
        storage.caches.missing_files.record_outcome(&self, outcome.as_ref().err());
        Ok((self, outcome?))
    }

    /// Without a footer in the result, the metadata is only in the caches, which may evict it.
    async fn read_metadata_ahead(
        self,
        storage: MetadataStorage,
    ) -> Result<(Self, Option<(Arc<Footer>, OwnedSemaphorePermit)>)> {
        if self.deletions.is_empty() && storage.caches.footers.get_footer(&self).is_some() {
            return Ok((self, None));
        }
        // The task also ends while its scan is paused, so it must not keep the metadata without a permit.
        run_in_parallel(async move {
            let (file, footer) = self.load_metadata(storage.clone()).await?;
            Ok(match storage.caches.footers.try_reserve_read_ahead(&file, &footer) {
                Some(permit) => (file, Some((footer, permit))),
                None => (Self { deleted_rows: None, ..file }, None),
            })
        })
        .await
    }

    async fn load_deletions(&mut self, storage: &MetadataStorage, footer: &Footer) -> Result<()> {
        if !self.deletions.is_empty() {
            let (deletions, origin, storage) = (self.deletions.clone(), self.origin, storage.clone());
            let rows =
                run_in_parallel(async move { load_deleted_rows(&storage, &deletions, origin).await }).await?;
            match (rows.max(), &self.url) {
                (Some(row), url) if row >= footer.get_row_count() => {
                    bail!(
                        DataCorrupted,
                        "row {row} of {url} is deleted, but the file has {} rows",
                        footer.get_row_count()
                    )
                }
                (Some(row), url) if row > u32::MAX.into() => {
                    bail!(LimitExceeded, "{url} has a deleted row past the limit of {} rows", u32::MAX)
                }
                _ => self.deleted_rows = Some(rows),
            }
        }
        Ok(())
    }
}

async fn describe_existing_file(storage: &MetadataStorage, url: &str) -> Result<FileEntry> {
    storage.describe_file(url).await?.ok_or_else(|| error!(SourceChanged, "the file is missing"))
}

/// Returns each file with its deleted rows and its footer, in order.
pub(crate) fn load_footers<'a>(
    storage: &MetadataStorage,
    files: impl Iterator<Item = File> + Send + 'a,
) -> BoxStream<'a, Result<(File, Arc<Footer>)>> {
    let (read_ahead_storage, storage) = (storage.clone(), storage.clone());
    stream::iter(files)
        .map(move |file| file.read_metadata_ahead(read_ahead_storage.clone()))
        .buffered(CONCURRENT_FOOTER_READS)
        .and_then(move |(file, kept)| match kept {
            Some((footer, _permit)) => ready(Ok((file, footer))).left_future(),
            None => file.load_metadata(storage.clone()).right_future(),
        })
        .boxed()
}

/// Starts `future` at once on its own task, which dropping the result cancels.
pub(crate) fn run_in_parallel<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    AbortOnDropHandle::new(tokio::spawn(future))
        .map(|result| result.map_err(|source| error!(Internal, "{source}"))?)
}
