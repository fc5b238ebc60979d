//! One version of a listed file, and the frozen list of the files that a scan may read.

use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use plimsoll_protocol::scan::BlockChecksums;
use plimsoll_protocol::{Result, error};
use plimsoll_storage::block_checksums::decode_checksums;
use plimsoll_storage::{Fetcher, FileEntry, is_local, limit_file_request, name_file, read_local_range};
use tokio_util::task::AbortOnDropHandle;

use super::directory::{Directory, Partition};
use super::sample::get_sample_size;
use super::summary::Footer;
use crate::TableStorage;

const CONCURRENT_FOOTER_READS: usize = 128;

#[derive(Clone, Debug)]
pub struct File {
    pub url: Arc<str>,
    pub version: Arc<str>,
    pub bytes: u64,
    pub(super) partition: Partition,
    pub(super) origin: Origin,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Origin {
    Source,
    /// `checksum_file` is `None` until the table of an earlier release has been migrated.
    Managed {
        checksum_file: Option<FileEntry>,
    },
}

impl File {
    pub(super) fn new(directory_url: &str, entry: &FileEntry, partition: Partition) -> Self {
        let url = format!("{directory_url}/{}", entry.name).into();
        Self { url, version: entry.version.clone(), bytes: entry.bytes, partition, origin: Origin::Source }
    }

    fn get_directory_url(&self) -> &str {
        self.url.rsplit_once('/').unwrap_or_default().0
    }

    /// Returns the URL of the directory above the file's partition directories.
    pub(super) fn get_table_url(&self) -> &str {
        self.get_directory_url().rsplitn(self.partition.len() + 1, '/').last().unwrap_or_default()
    }

    fn get_fetcher(&self, storage: &TableStorage) -> Arc<Fetcher> {
        storage.footers.get_or_init(Arc::default).get_fetcher(self.get_directory_url())
    }

    pub(super) async fn read_checksums(&self, storage: &TableStorage) -> Result<Option<BlockChecksums>> {
        let Origin::Managed { checksum_file: Some(entry) } = &self.origin else { return Ok(None) };
        let file = Self::new(self.get_directory_url(), entry, Partition::default());
        decode_checksums(&file.read_start(storage, entry.bytes).await?, self.bytes).map(Some)
    }

    pub(super) async fn read_range(&self, storage: &TableStorage, range: Range<u64>) -> Result<Vec<u8>> {
        match is_local(&self.url) {
            true => read_local_range(self.url.clone(), self.version.clone(), range).await,
            false => {
                let location = storage.resolve_url(&self.url)?;
                self.get_fetcher(storage).fetch_block(location, self.version.clone(), range).await
            }
        }
    }

    /// Returns the first `byte_limit` bytes. An error names the file.
    pub(super) async fn read_start(&self, storage: &TableStorage, byte_limit: u64) -> Result<Vec<u8>> {
        if self.bytes == 0 {
            return Ok(Vec::new());
        }
        let reading = self.read_range(storage, 0..self.bytes.min(byte_limit));
        limit_file_request(&self.url, reading).await?.map_err(|error| name_file(&self.url, error))
    }

    async fn load_footer(self, storage: TableStorage) -> Result<(Self, Arc<Footer>)> {
        let cache = storage.footers.get_or_init(Arc::default).clone();
        if let Some(footer) = cache.get_footer(&self) {
            return Ok((self, footer));
        }
        let (file, fetcher) = (self.clone(), self.get_fetcher(&storage));
        let loading = run_in_parallel(async move { cache.load_footer(&storage, &file).await });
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
pub(super) fn load_footers<'a>(
    storage: &TableStorage,
    files: impl Iterator<Item = File> + Send + 'a,
) -> BoxStream<'a, Result<(File, Arc<Footer>)>> {
    let storage = storage.clone();
    stream::iter(files)
        .map(move |file| file.load_footer(storage.clone()))
        .buffered(CONCURRENT_FOOTER_READS)
        .boxed()
}

/// Starts `future` at once on its own task, which dropping the result cancels.
pub(super) fn run_in_parallel<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    AbortOnDropHandle::new(tokio::spawn(future))
        .map(|result| result.map_err(|source| error!(Internal, "{source}"))?)
}

/// The files of the partitions that a scan selects, in scan order. It is immutable, and a clone shares it.
///
/// Two lists are equal if their files have the same URLs, partition values, sizes and versions, whichever statements
/// listed them. Equal directories share their entries, so the comparison costs one step for each directory.
#[derive(Clone)]
pub struct FileList(Arc<[Arc<Directory>]>);

impl FileList {
    /// Each of `directories` has been listed.
    pub(super) fn new(directories: Vec<Arc<Directory>>) -> Self {
        Self(directories.into_iter().filter(|directory| !directory.get_files().is_empty()).collect())
    }

    pub(super) fn get_directories(&self) -> &[Arc<Directory>] {
        &self.0
    }

    pub fn get_file_count(&self) -> usize {
        self.0.iter().map(|directory| directory.get_files().len()).sum()
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = File> + Send + use<> {
        self.select_files(0..self.get_file_count())
    }

    /// `indexes` are in ascending order.
    pub(super) fn select_files<Indexes: Iterator<Item = usize> + Send>(
        &self,
        indexes: Indexes,
    ) -> impl Iterator<Item = File> + Send + use<Indexes> {
        let (directories, mut directory_index, mut start) = (self.0.clone(), 0, 0);
        indexes.map(move |index| {
            while index >= start + directories[directory_index].get_files().len() {
                start += directories[directory_index].get_files().len();
                directory_index += 1;
            }
            directories[directory_index].get_file(index - start)
        })
    }

    /// Returns every file if there are at most `file_limit`, and otherwise an evenly spaced sample, each with the
    /// number of files that it stands for. Half of a file's probability is in proportion to its size, so that a few
    /// large files among small ones are not missed. The first and the last file bound a sorted column.
    pub(super) fn sample_files(&self, file_limit: usize) -> (Vec<File>, Vec<f64>) {
        let file_count = self.get_file_count();
        if file_count <= file_limit {
            return self.iterate_files().map(|file| (file, 1.0)).unzip();
        }
        let sizes =
            self.0.iter().flat_map(|directory| directory.get_files().iter().map(|file| file.bytes as f64));
        let (total_bytes, sample_size) =
            (sizes.clone().sum::<f64>(), get_sample_size(file_count, file_limit));
        let (mut indexes, mut weights, mut position) = (Vec::new(), Vec::new(), 0.5);
        for (index, bytes) in sizes.enumerate() {
            let share = (bytes / total_bytes + 1.0 / file_count as f64) / 2.0;
            let is_outermost = index == 0 || index == file_count - 1;
            let probability = if is_outermost { 1.0 } else { (share * sample_size as f64).min(1.0) };
            position += probability;
            if position >= 1.0 {
                position -= 1.0;
                indexes.push(index);
                weights.push(1.0 / probability);
            }
        }
        (self.select_files(indexes.into_iter()).collect(), weights)
    }

    fn iterate_keys(&self) -> impl Iterator<Item = (&str, &Partition, &Arc<Vec<FileEntry>>)> {
        self.0.iter().map(|directory| (directory.url.as_str(), &directory.partition, directory.get_files()))
    }
}

impl PartialEq for FileList {
    fn eq(&self, other: &Self) -> bool {
        self.iterate_keys().eq(other.iterate_keys())
    }
}

impl Eq for FileList {}

impl Hash for FileList {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iterate_keys().for_each(|(url, _, files)| (url, files.len(), files.last()).hash(hasher));
    }
}

impl std::fmt::Debug for FileList {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "FileList({} files)", self.get_file_count())
    }
}
