//! A table's tree of directories, listed on demand.
//!
//! A directory is listed at most once, so the files of a [`super::Table`] never change, and a query that needs
//! one partition lists only that one and its ancestors.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::{ObjectMeta, ObjectStoreExt};
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{
    Location, convert_storage_error, is_local, limit_file_request, limit_request, name_file, normalize_url,
};
use tokio::sync::OnceCell;
use tokio_util::task::AbortOnDropHandle;

use super::footer::MAGIC;
use super::summary::Footer;
use crate::TableStorage;

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
const CONCURRENT_LISTINGS: usize = 32;

/// Whether a directory may hold rows that a query needs.
pub type DirectoryFilter = Arc<dyn Fn(&Directory) -> Result<bool> + Send + Sync>;

pub struct Directory {
    pub url: String,
    location: Location,
    /// The `key=value` components of the path below the table.
    pub partition: Vec<(String, Option<String>)>,
    listing: OnceCell<Listing>,
}

/// Both lists are sorted by name.
pub struct Listing {
    files: Vec<FileEntry>,
    pub directories: Vec<Arc<Directory>>,
}

struct FileEntry {
    name: Box<str>,
    version: Arc<str>,
    bytes: u64,
}

/// A file of a listed directory.
#[derive(Clone)]
pub struct File {
    pub directory: Arc<Directory>,
    pub url: Arc<str>,
    pub version: Arc<str>,
    bytes: u64,
}

impl File {
    pub async fn load_footer(self, storage: TableStorage) -> Result<(Self, Arc<Footer>)> {
        let cache = storage.footers.get_or_init(Arc::default).clone();
        if let Some(footer) = cache.get_footer(&self.url, &self.version) {
            return Ok((self, footer));
        }
        let (url, version, bytes) = (self.url.clone(), self.version.clone(), self.bytes);
        let location = storage.resolve_url(&url)?;
        // Queries that need the same footer try in turn, so a bucket's timeouts do not bound the wait either.
        let loading = run_in_parallel(async move { cache.load_footer(url, version, location, bytes).await });
        let footer = limit_request(&self.url, loading).await?;
        Ok((self.clone(), footer.map_err(|error| name_file(&self.url, error))?))
    }
}

/// Starts `future` at once on its own task, which dropping the result cancels.
fn run_in_parallel<T: Send + 'static>(
    future: impl Future<Output = Result<T>> + Send + 'static,
) -> impl Future<Output = Result<T>> + Send {
    AbortOnDropHandle::new(tokio::spawn(future))
        .map(|result| result.map_err(|source| error!(Internal, "{source}"))?)
}

impl Directory {
    pub fn create_root(storage: &TableStorage, url: &str) -> Result<Self> {
        let url = normalize_url(url)?;
        let location = storage.resolve_url(&url)?;
        Ok(Self { url, location, partition: Vec::new(), listing: OnceCell::new() })
    }

    /// Describes each entry in which the listing differs from `file_sizes`, the expected bytes by file name.
    pub async fn list_differences(&self, file_sizes: &BTreeMap<String, u64>) -> Result<Vec<String>> {
        let Listing { files, directories } = self.get_listing().await?;
        let damaged = file_sizes.iter().filter_map(|(name, &expected_bytes)| {
            match files.binary_search_by(|file| (*file.name).cmp(name)).map(|index| files[index].bytes) {
                Ok(bytes) if bytes == expected_bytes => None,
                Ok(bytes) => Some(format!("file {name} has {bytes} bytes instead of {expected_bytes}")),
                Err(_) => Some(format!("file {name} is missing or empty")),
            }
        });
        let added_files = files.iter().map(|file| &*file.name).filter(|&name| !file_sizes.contains_key(name));
        let added =
            added_files.chain(directories.iter().map(|directory| &directory.url[self.url.len() + 1..]));
        Ok(damaged.chain(added.map(|name| format!("{name} is unexpected"))).collect())
    }

    /// Opens a directory, or the parent of a single file as a directory of that file alone.
    pub async fn open_root(storage: &TableStorage, url: &str) -> Result<Arc<Self>> {
        let root = Self::create_root(storage, url)?;
        // A bucket may have both an object and a prefix of this name, and answers the two requests in parallel.
        if is_local(&root.url) && !root.get_listing().await?.is_empty() {
            return Ok(Arc::new(root));
        }
        let head = limit_file_request(&root.url, root.location.store.head(&root.location.path));
        let (object, listing) = tokio::join!(head, root.get_listing());
        let entry = match object? {
            Ok(object) => describe_file(object),
            Err(_) if listing.as_ref().is_ok_and(|listing| !listing.is_empty()) => None,
            // A missing mount must not pass for an empty table.
            Err(object_store::Error::NotFound { path, .. })
                if is_local(&root.url) && !std::path::Path::new(&path).exists() =>
            {
                bail!(UndefinedTable, "{} does not exist", root.url)
            }
            Err(object_store::Error::NotFound { .. }) => None,
            Err(source) => return Err(convert_storage_error(source)),
        };
        let (Some(entry), Some((parent, _))) = (entry, root.url.rsplit_once('/')) else {
            listing?;
            return Ok(Arc::new(root));
        };
        let listing = OnceCell::from(Listing { files: vec![entry], directories: Vec::new() });
        Ok(Arc::new(Self { url: parent.to_owned(), listing, ..root }))
    }

    pub async fn get_listing(&self) -> Result<&Listing> {
        limit_file_request(&self.url, self.listing.get_or_try_init(|| self.read_listing())).await?
    }

    /// Returns the subdirectories, if the directory was listed.
    pub fn get_known_directories(&self) -> &[Arc<Directory>] {
        self.listing.get().map_or(&[], |listing| &listing.directories)
    }

    /// Returns the number of files in the tree, if all its directories were listed.
    pub fn count_known_files(&self) -> Option<usize> {
        let listing = self.listing.get()?;
        let nested = listing.directories.iter().map(|directory| directory.count_known_files());
        Some(listing.files.len() + nested.sum::<Option<usize>>()?)
    }

    async fn read_listing(&self) -> Result<Listing> {
        let store = &self.location.store;
        let list =
            |path| store.list_with_delimiter(Some(path)).map(|result| result.map_err(convert_storage_error));
        let result = list(&self.location.path).await?;
        let mut directories = Vec::new();
        for path in &result.common_prefixes {
            let name = path.filename().unwrap_or_default();
            let is_iceberg_metadata =
                |object: &ObjectMeta| object.location.as_ref().contains(".metadata.json");
            let format = match name {
                "_delta_log" => Some("Delta Lake"),
                ".hoodie" => Some("Hudi"),
                "metadata" if list(path).await?.objects.iter().any(is_iceberg_metadata) => Some("Iceberg"),
                _ => None,
            };
            if let Some(format) = format {
                bail!(Unsupported, "{} is a table in the {format} format, which is not supported", self.url);
            }
            if !is_hidden(name) {
                directories.push(Arc::new(Self {
                    url: format!("{}/{name}", self.url),
                    location: Location { store: store.clone(), path: path.clone() },
                    partition: self.partition.iter().cloned().chain(parse_partition(name)?).collect(),

                    listing: OnceCell::new(),
                }));
            }
        }
        let mut files: Vec<_> = result.objects.into_iter().filter_map(describe_file).collect();
        files.retain(|file| !file.name.starts_with(['.', '_']));
        files.shrink_to_fit();
        files.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        directories.sort_unstable_by(|left, right| left.url.cmp(&right.url));
        Ok(Listing { files, directories })
    }

    fn get_file(self: &Arc<Self>, index: usize) -> File {
        let entry = &self.listing.get().expect("the directory is listed").files[index];
        let url = format!("{}/{}", self.url, entry.name).into();
        File { directory: self.clone(), url, version: entry.version.clone(), bytes: entry.bytes }
    }

    /// Lists the files of the directory, and then those of each subdirectory that passes `filter`.
    pub fn walk_files(self: Arc<Self>, filter: DirectoryFilter) -> BoxStream<'static, Result<File>> {
        let walk = async move {
            let listing = self.get_listing().await?;
            let directories = listing.filter_directories(&filter)?.into_iter().map(|directory| {
                run_in_parallel(async move { directory.get_listing().await.map(|_| ()).map(|()| directory) })
            });
            let nested = stream::iter(directories).buffered(CONCURRENT_LISTINGS);
            let nested = nested.map_ok(move |directory| directory.walk_files(filter.clone())).try_flatten();
            let files = (0..listing.files.len()).map(move |index| Ok(self.get_file(index)));
            Result::<_>::Ok(stream::iter(files).chain(nested))
        };
        stream::once(walk).try_flatten().boxed()
    }

    /// Returns evenly spaced files under the directories that pass `filter`, each with the number of files that
    /// it stands for. Lists at most `directory_limit` directories of each level.
    pub async fn sample_files(
        self: &Arc<Self>,
        filter: &DirectoryFilter,
        directory_limit: usize,
        file_limit: usize,
    ) -> Result<Vec<(File, f64)>> {
        let mut files = Vec::new();
        let (mut level, mut weight) = (vec![self.clone()], 1.0);
        while !level.is_empty() {
            let listings =
                futures::future::try_join_all(level.iter().map(|directory| directory.get_listing())).await?;
            let mut children = Vec::new();
            for (directory, listing) in level.iter().zip(listings) {
                files.push((directory.clone(), listing.files.len(), weight));
                children.extend(listing.filter_directories(filter)?);
            }
            level = spread_indexes(children.len(), directory_limit)
                .map(|index| children[index].clone())
                .collect();
            weight *= children.len() as f64 / level.len().max(1) as f64;
        }
        let file_count: usize = files.iter().map(|(_, count, _)| count).sum();
        let file_weight = file_count as f64 / spread_indexes(file_count, file_limit).len() as f64;
        let (mut index, mut start) = (0, 0);
        let find_file = |position: usize| {
            while position >= start + files[index].1 {
                (index, start) = (index + 1, start + files[index].1);
            }
            (files[index].0.get_file(position - start), files[index].2 * file_weight)
        };
        Ok(spread_indexes(file_count, file_limit).map(find_file).collect())
    }
}

impl Listing {
    fn is_empty(&self) -> bool {
        self.files.is_empty() && self.directories.is_empty()
    }

    fn filter_directories(&self, filter: &DirectoryFilter) -> Result<Vec<Arc<Directory>>> {
        let keep = |directory: &Arc<Directory>| {
            filter(directory).map(|is_kept| is_kept.then(|| directory.clone())).transpose()
        };
        self.directories.iter().filter_map(keep).collect()
    }
}

/// Returns every index below `count` if there are at most `limit`. Otherwise a sample is incomplete at any size,
/// so it returns a quarter of `limit`, evenly spaced from the first to the last.
fn spread_indexes(count: usize, limit: usize) -> impl ExactSizeIterator<Item = usize> {
    let chosen_count = if count <= limit { count } else { limit / 4 };
    (0..chosen_count).map(move |index| index * (count - 1) / (chosen_count - 1).max(1))
}

/// Hadoop's convention for markers and unfinished output. A partition key may start with an underscore.
fn is_hidden(directory_name: &str) -> bool {
    directory_name.starts_with('.') || directory_name.starts_with('_') && !directory_name.contains('=')
}

/// Returns `None` for an empty file.
fn describe_file(object: ObjectMeta) -> Option<FileEntry> {
    let name = object.location.filename().filter(|_| object.size > 0)?.into();
    Some(FileEntry { name, version: object.e_tag.as_deref().unwrap_or("*").into(), bytes: object.size })
}

fn parse_partition(name: &str) -> Result<Option<(String, Option<String>)>> {
    let Some((key, value)) = name.split_once('=').filter(|(key, _)| !key.is_empty()) else { return Ok(None) };
    let decode = |text| match percent_encoding::percent_decode_str(text).decode_utf8() {
        Ok(decoded) => Ok(decoded.into_owned()),
        Err(_) => Err(error!(InvalidData, "partition directory \"{name}\" does not decode to UTF-8")),
    };
    Ok(Some((decode(key)?, (value != NULL_PARTITION).then(|| decode(value)).transpose()?)))
}

/// Returns the name and URL of each subdirectory and top-level Parquet file of `url`, sorted by name.
pub async fn list_tables(storage: &TableStorage, url: &str) -> Result<Vec<(String, String)>> {
    let root = Directory::open_root(storage, url).await?;
    let listing = root.get_listing().await?;
    let name_directory =
        |directory: &Arc<Directory>| (directory.url[root.url.len() + 1..].to_owned(), directory.url.clone());
    let mut tables: Vec<_> = listing.directories.iter().map(name_directory).collect();
    for entry in &listing.files {
        let url = format!("{}/{}", root.url, entry.name);
        let Location { store, path } = storage.resolve_url(&url)?;
        let name = match entry.name.rsplit_once('.') {
            Some((stem, "parquet" | "parq")) => stem,
            None if limit_file_request(&url, store.get_range(&path, 0..4))
                .await?
                .is_ok_and(|bytes| bytes == MAGIC[..]) =>
            {
                &entry.name
            }
            _ => continue,
        };
        tables.push((name.to_owned(), url));
    }
    tables.sort();
    Ok(tables)
}
