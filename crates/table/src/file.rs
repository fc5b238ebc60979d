//! One version of a table's file.

use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use plimsoll_protocol::scan::BlockChecksums;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::block_checksums::{decode_checksums, get_checksum_path};
use plimsoll_storage::{Fetcher, FileEntry, is_local, limit_file_request, name_file, read_local_range};
use tokio_util::task::AbortOnDropHandle;

use crate::MetadataStorage;
use crate::partition::Partition;
use plimsoll_scan::Footer;

const CONCURRENT_FOOTER_READS: usize = 128;

#[derive(Clone, Debug)]
pub struct File {
    pub url: Arc<str>,
    /// It is empty in a managed table, whose files never change.
    pub version: Arc<str>,
    pub bytes: u64,
    pub(crate) partition: Partition,
    pub(crate) origin: Origin,
}

/// It is equal in all snapshots that read the same rows from a file.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileId {
    pub(crate) url: Arc<str>,
    version: Arc<str>,
    origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    External,
    /// Unless `has_checksums`, an earlier release wrote the file, and its checksums are optional.
    Managed {
        has_checksums: bool,
    },
}

impl File {
    pub(crate) fn new(directory_url: &str, entry: &FileEntry, partition: Partition) -> Self {
        let url = format!("{directory_url}/{}", entry.name).into();
        Self { url, version: entry.version.clone(), bytes: entry.bytes, partition, origin: Origin::External }
    }

    pub fn get_id(&self) -> FileId {
        FileId { url: self.url.clone(), version: self.version.clone(), origin: self.origin }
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
        self.get_directory_url().rsplitn(self.partition.len() + 1, '/').last().unwrap_or_default()
    }

    fn get_fetcher(&self, storage: &MetadataStorage) -> Arc<Fetcher> {
        storage.caches.footers.get_fetcher(self.get_directory_url())
    }

    /// Returns the file with the version by which the storage knows it.
    pub(crate) async fn resolve_version(&self, storage: &MetadataStorage) -> Result<Self> {
        if self.origin == Origin::External {
            return Ok(self.clone());
        }
        match storage.describe_file(&self.url).await? {
            Some(FileEntry { bytes, version, .. }) if bytes == self.bytes => {
                Ok(Self { version, ..self.clone() })
            }
            Some(FileEntry { bytes, .. }) => {
                bail!(SourceChanged, "the file has {bytes} bytes instead of {}", self.bytes)
            }
            None => bail!(SourceChanged, "the file is missing"),
        }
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

    /// Returns the first `byte_limit` bytes. An error names the file.
    pub(crate) async fn read_start(&self, storage: &MetadataStorage, byte_limit: u64) -> Result<Vec<u8>> {
        if self.bytes == 0 {
            return Ok(Vec::new());
        }
        let reading = self.read_range(storage, 0..self.bytes.min(byte_limit));
        limit_file_request(&self.url, reading).await?.map_err(|error| name_file(&self.url, error))
    }

    async fn load_footer(self, storage: MetadataStorage) -> Result<(Self, Arc<Footer>)> {
        if let Some(footer) = storage.caches.footers.get_footer(&self) {
            return Ok((self, footer));
        }
        let (file, fetcher) = (self.clone(), self.get_fetcher(&storage));
        let loading =
            run_in_parallel(async move { storage.caches.footers.load_footer(&storage, &file).await });
        // The load first waits for others, so a bucket's timeouts do not bound it.
        let outcome = match is_local(&self.url) {
            true => limit_file_request(&self.url, loading).await?,
            false => fetcher.limit_silence(loading).await.flatten(),
        };
        let footer = outcome.map_err(|error| name_file(&self.url, error))?;
        Ok((self, footer))
    }
}

/// Returns each file with its footer, in order.
pub(crate) fn load_footers<'a>(
    storage: &MetadataStorage,
    files: impl Iterator<Item = File> + Send + 'a,
) -> BoxStream<'a, Result<(File, Arc<Footer>)>> {
    let storage = storage.clone();
    stream::iter(files)
        .map(move |file| file.load_footer(storage.clone()))
        .buffered(CONCURRENT_FOOTER_READS)
        .boxed()
}

/// Starts `future` at once on its own task, which dropping the result cancels.
pub(crate) fn run_in_parallel<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    AbortOnDropHandle::new(tokio::spawn(future))
        .map(|result| result.map_err(|source| error!(Internal, "{source}"))?)
}
