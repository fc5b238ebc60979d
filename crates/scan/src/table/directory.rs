//! A table's tree of directories. Each is listed on demand and at most once, so a query that needs one partition
//! lists only that one and its ancestors.

use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::block_checksums::get_checksum_path;
use plimsoll_storage::{Entries, FileEntry, is_local, normalize_url};
use tokio::sync::OnceCell;

use super::batch_listing::list_in_batches;
use super::commit_markers::remove_uncommitted_files;
use super::file::{File, Origin, run_in_parallel};
use super::formats::{check_ancestors, check_directory};
use super::stream_log::{CommittedTree, STREAM_LOG_NAME};
use crate::TableStorage;

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";
pub const CONCURRENT_LISTINGS: usize = 64;

/// The `key=value` components of a path below the table.
pub type Partition = Arc<[(String, Option<String>)]>;

/// Whether a directory may hold rows that a query needs.
pub type DirectoryFilter<'a> = &'a (dyn Fn(&Directory) -> Result<bool> + Sync);

pub struct Directory {
    pub url: String,
    pub partition: Partition,
    is_root: bool,
    /// What the stream log of an ancestor has committed in this directory.
    committed: Option<Arc<CommittedTree>>,
    /// It is set for a managed table, and sorted by name.
    checksum_files: Option<Vec<FileEntry>>,
    listing: OnceCell<Listing>,
}

pub struct Listing {
    /// The files that belong to the table, sorted by name.
    pub files: Arc<Vec<FileEntry>>,
    /// Sorted by name.
    pub directories: Vec<Arc<Directory>>,
    /// A hash of all entries, including those that do not belong to the table.
    pub entry_hash: u64,
    /// As in [`Entries`].
    pub is_atomic: bool,
    pub change_times: [i128; 2],
}

/// What the catalog records of a managed table's files. Earlier releases recorded less.
#[derive(Clone, Copy)]
pub struct ManagedFiles<'a> {
    /// The bytes of each file, by name.
    pub sizes: Option<&'a BTreeMap<String, u64>>,
    pub has_checksums: bool,
}

/// The latest files of each directory that a statement still uses. Statements that list the same files share them.
#[derive(Default)]
pub struct SharedEntries(Mutex<HashMap<String, Weak<Vec<FileEntry>>>>);

impl SharedEntries {
    fn intern_files(&self, url: &str, mut files: Vec<FileEntry>) -> Arc<Vec<FileEntry>> {
        let latest = self.0.lock().get(url).and_then(Weak::upgrade);
        latest.filter(|latest| **latest == files).unwrap_or_else(|| {
            files.shrink_to_fit();
            let (files, mut directories) = (Arc::new(files), self.0.lock());
            if directories.len() == directories.capacity() {
                directories.retain(|_, files| files.strong_count() > 0);
                let live_count = directories.len();
                directories.reserve(live_count);
            }
            directories.insert(url.into(), Arc::downgrade(&files));
            files
        })
    }
}

impl Directory {
    fn create_root(url: String, committed: Option<Arc<CommittedTree>>) -> Self {
        Self {
            url,
            partition: Arc::default(),
            is_root: true,
            committed,
            checksum_files: None,
            listing: OnceCell::new(),
        }
    }

    /// Opens a directory, or the parent of a single file as a directory of that file alone.
    pub async fn open_root(storage: &TableStorage, url: &str) -> Result<Arc<Self>> {
        let url = normalize_url(url)?;
        let (found, committed) = tokio::try_join!(
            find_root(storage, &url, storage.list_directory(&url)),
            check_ancestors(storage, &url)
        )?;
        let (root, listing) = match found {
            // The log may name files that were written after the listing.
            Root::Directory(_) if committed.is_some() => return Ok(Self::create_root(url, committed).into()),
            Root::Directory(entries) => {
                let root = Self::create_root(url, None);
                let listing = root.interpret_entries(storage, entries).await?;
                (root, listing)
            }
            Root::File { parent_url, entry } => {
                let root = Self::create_root(parent_url, None);
                let files = Vec::from_iter((entry.bytes > 0).then_some(entry));
                let entries = Entries { files, is_atomic: true, ..Entries::default() };
                let listing = root.build_listing(storage, entries, 0, None)?;
                (root, listing)
            }
        };
        Ok(Arc::new(Self { listing: listing.into(), ..root }))
    }

    /// Opens a directory that Plimsoll wrote. Also describes each entry in which it differs from `expected`.
    pub async fn open_managed(
        storage: &TableStorage,
        url: &str,
        expected: ManagedFiles<'_>,
    ) -> Result<(Arc<Self>, Vec<String>)> {
        let root = Self::create_root(normalize_url(url)?, None);
        let mut entries = storage.list_directory(&root.url).await?.unwrap_or_default();
        let checksum_files = Vec::from_iter(entries.files.extract_if(.., |file| !is_data_file(file)));
        remove_hidden_entries(&mut entries);
        let mut differences = Vec::new();
        if let Some(file_sizes) = expected.sizes {
            let added_files =
                entries.files.iter().map(|file| &*file.name).filter(|&name| !file_sizes.contains_key(name));
            let added = added_files.chain(entries.directories.iter().map(String::as_str));
            differences.extend(describe_damaged_files(&entries.files, file_sizes));
            differences.extend(added.map(|name| format!("{name} is unexpected")));
        }
        // The checksums are the only record of the files of a table from the first release.
        for file in checksum_files.iter().filter(|_| expected.sizes.is_none()) {
            if let Some(name) = file.name.strip_prefix('_').and_then(|name| name.strip_suffix(".crc"))
                && entries.files.binary_search_by(|other| (*other.name).cmp(name)).is_err()
            {
                differences.push(format!("file {name} is missing or empty"));
            }
        }
        for file in entries.files.iter().filter(|_| expected.has_checksums) {
            if find_checksum_file(&checksum_files, file).is_none() {
                differences.push(format!("file {} is missing", get_checksum_path(&file.name)));
            }
        }
        // The table never changes, so no later listing has to confirm this one.
        let listing = root.build_listing(storage, Entries { is_atomic: true, ..entries }, 0, None)?.into();
        Ok((Arc::new(Self { listing, checksum_files: Some(checksum_files), ..root }), differences))
    }

    /// Returns the same directory, not yet listed.
    pub fn clone_unlisted(&self) -> Arc<Self> {
        let (url, partition, committed) = (self.url.clone(), self.partition.clone(), self.committed.clone());
        Arc::new(Self {
            url,
            partition,
            is_root: self.is_root,
            committed,
            checksum_files: None,
            listing: OnceCell::new(),
        })
    }

    pub async fn load_listing(&self, storage: &TableStorage) -> Result<&Listing> {
        let read_listing =
            || async { self.interpret_entries(storage, self.list_entries(storage).await?).await };
        self.listing.get_or_try_init(read_listing).await
    }

    /// Uses `entries` in place of a request, unless the directory is listed.
    pub async fn set_entries(&self, storage: &TableStorage, entries: Entries) -> Result<()> {
        self.listing.get_or_try_init(|| self.interpret_entries(storage, entries)).await.map(drop)
    }

    /// The directory must have been listed.
    pub fn get_listing(&self) -> &Listing {
        self.listing.get().expect("the directory is listed")
    }

    pub fn get_files(&self) -> &Arc<Vec<FileEntry>> {
        &self.get_listing().files
    }

    pub fn get_file(&self, index: usize) -> File {
        let entry = &self.get_files()[index];
        let origin = self.checksum_files.as_ref().map_or(Origin::Source, |files| Origin::Managed {
            checksum_file: find_checksum_file(files, entry).cloned(),
        });
        File { origin, ..File::new(&self.url, entry, self.partition.clone()) }
    }

    /// Compares in scan order, which is depth-first.
    pub fn compare_url(&self, url: &str) -> std::cmp::Ordering {
        self.url.split('/').cmp(url.split('/'))
    }

    /// Returns the subdirectories, if the directory was listed.
    pub fn get_known_directories(&self) -> &[Arc<Directory>] {
        self.listing.get().map_or(&[], |listing| &listing.directories)
    }

    async fn list_entries(&self, storage: &TableStorage) -> Result<Entries> {
        match storage.list_directory(&self.url).await? {
            Some(entries) => Ok(entries),
            // An empty table has no prefix in a bucket, and a log's missing files are reported by name.
            None if self.is_root && !is_local(&self.url) || self.committed.is_some() => {
                Ok(Entries::default())
            }
            None => bail!(SourceChanged, "directory {} was removed during the query", self.url),
        }
    }

    /// Keeps the entries that belong to the table, according to its commit logs.
    async fn interpret_entries(&self, storage: &TableStorage, mut entries: Entries) -> Result<Listing> {
        check_directory(storage, &self.url, &entries).await?;
        let mut committed = self.committed.clone();
        if entries.directories.iter().any(|name| name == STREAM_LOG_NAME) {
            committed = Some(CommittedTree::read_log(storage, &self.url, &entries.directories).await?);
            // The log may name files that were written after the first listing.
            entries = self.list_entries(storage).await?;
        }
        let entry_hash =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((&entries.files, &entries.directories));
        match &committed {
            Some(committed) => committed.select_entries(&self.url, &mut entries)?,
            None => remove_uncommitted_files(storage, &self.url, &mut entries.files).await?,
        }
        remove_hidden_entries(&mut entries);
        self.check_links(storage, &mut entries).await?;
        self.build_listing(storage, entries, entry_hash, committed.as_deref())
    }

    /// Fails if one of `entries` is a symbolic link that a table may not follow.
    async fn check_links(&self, storage: &TableStorage, entries: &mut Entries) -> Result<()> {
        let (Some(check_link), mut names) = (&storage.check_link, std::mem::take(&mut entries.links)) else {
            return Ok(());
        };
        names.retain(|name| {
            entries.files.binary_search_by(|file| (*file.name).cmp(name)).is_ok()
                || entries.directories.binary_search(name).is_ok()
        });
        let checks = stream::iter(names).map(|name| check_link(format!("{}/{name}", self.url)));
        checks.buffer_unordered(CONCURRENT_LISTINGS).try_collect().await
    }

    fn build_listing(
        &self,
        storage: &TableStorage,
        Entries { files, directories, is_atomic, change_times, .. }: Entries,
        entry_hash: u64,
        committed: Option<&CommittedTree>,
    ) -> Result<Listing> {
        let create_child = |name: String| {
            Ok(Arc::new(Self {
                url: format!("{}/{name}", self.url),
                partition: self.partition.iter().cloned().chain(parse_partition(&name)?).collect(),
                is_root: false,
                committed: committed.map(|committed| committed.get_subtree(&name)),
                checksum_files: None,
                listing: OnceCell::new(),
            }))
        };
        let directories = directories.into_iter().map(create_child).collect::<Result<_>>()?;
        let files = storage.entries.intern_files(&self.url, files);
        Ok(Listing { files, directories, entry_hash, is_atomic, change_times })
    }

    /// Lists the directories of the tree that pass `filter`, and returns them in depth-first order.
    pub async fn list_tree(
        self: &Arc<Self>,
        storage: &TableStorage,
        filter: DirectoryFilter<'_>,
    ) -> Result<Vec<Arc<Self>>> {
        let (mut selected, mut candidates) = (Vec::new(), vec![self.clone()]);
        while !candidates.is_empty() {
            let (level_start, mut unlisted) = (selected.len(), Vec::new());
            for directory in candidates {
                if filter(&directory)? {
                    unlisted.extend((!directory.listing.initialized()).then(|| directory.clone()));
                    selected.push(directory);
                }
            }
            list_in_batches(storage, &self.url, &unlisted).await?;
            unlisted.retain(|directory| !directory.listing.initialized());
            let listings = stream::iter(unlisted).map(|directory| {
                let storage = storage.clone();
                run_in_parallel(async move { directory.load_listing(&storage).await.map(drop) })
            });
            listings.buffer_unordered(CONCURRENT_LISTINGS).try_collect::<()>().await?;
            candidates = selected[level_start..]
                .iter()
                .flat_map(|parent| parent.get_known_directories())
                .cloned()
                .collect();
        }
        selected.sort_by(|left, right| left.compare_url(&right.url));
        Ok(selected)
    }
}

fn find_checksum_file<'a>(checksum_files: &'a [FileEntry], file: &FileEntry) -> Option<&'a FileEntry> {
    let name = get_checksum_path(&file.name);
    checksum_files.binary_search_by(|other| (*other.name).cmp(&name)).ok().map(|index| &checksum_files[index])
}

pub enum Root {
    Directory(Entries),
    File { parent_url: String, entry: FileEntry },
}

/// `listing` lists the directory at `url`.
pub async fn find_root(
    storage: &TableStorage,
    url: &str,
    listing: impl Future<Output = Result<Option<Entries>>>,
) -> Result<Root> {
    // A bucket may have both an object and a prefix of this name, and may permit only one of the two requests.
    match tokio::join!(storage.describe_file(url), listing) {
        // The listed directory may be under the mount point of a detached file system.
        (Err(error), _) if is_local(url) => Err(error),
        // Some tools mark a directory with an empty object of its name.
        (Ok(Some(FileEntry { bytes: 0, .. }) | None) | Err(_), Ok(Some(entries))) => {
            Ok(Root::Directory(entries))
        }
        (Ok(Some(FileEntry { bytes: 0, .. })), Err(error)) => Err(error),
        (Ok(Some(entry)), _) => {
            Ok(Root::File { parent_url: url.rsplit_once('/').unwrap_or_default().0.into(), entry })
        }
        (Err(error), _) | (_, Err(error)) => Err(error),
        // A missing mount must not pass for an empty table.
        (Ok(None), Ok(None)) if is_local(url) => bail!(UndefinedTable, "{url} does not exist"),
        (Ok(None), Ok(None)) => Ok(Root::Directory(Entries::default())),
    }
}

/// Describes each file of `file_sizes`, the expected bytes by name, that the sorted `files` lack in that size.
pub fn describe_damaged_files(
    files: &[FileEntry],
    file_sizes: &BTreeMap<String, u64>,
) -> impl Iterator<Item = String> {
    file_sizes.iter().filter_map(|(name, &expected_bytes)| {
        match files.binary_search_by(|file| (*file.name).cmp(name)).map(|index| files[index].bytes) {
            Ok(bytes) if bytes == expected_bytes => None,
            Ok(bytes) => Some(format!("file {name} has {bytes} bytes instead of {expected_bytes}")),
            Err(_) => Some(format!("file {name} is missing or empty")),
        }
    })
}

/// By Hadoop's convention, markers and unfinished output start with `.` or `_`. Programs that write through
/// `object_store` append `#` and a number to an unfinished file.
pub fn is_data_file(file: &FileEntry) -> bool {
    let is_staged = file.name.split_once(".parquet#").is_some_and(|(_, suffix)| is_number(suffix));
    file.bytes > 0 && !file.name.starts_with(['.', '_']) && !is_staged
}

pub fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

pub fn remove_hidden_entries(entries: &mut Entries) {
    entries.files.retain(is_data_file);
    // A partition key may start with an underscore.
    entries
        .directories
        .retain(|name| !name.starts_with('.') && (!name.starts_with('_') || name.contains('=')));
}

/// Returns the key and the value in the name of a partition's directory, still percent-encoded.
pub fn split_partition_name(name: &str) -> Option<(&str, &str)> {
    name.split_once('=').filter(|(key, _)| !key.is_empty())
}

fn parse_partition(name: &str) -> Result<Option<(String, Option<String>)>> {
    let Some((key, value)) = split_partition_name(name) else { return Ok(None) };
    let decode = |text| match percent_encoding::percent_decode_str(text).decode_utf8() {
        Ok(decoded) => Ok(decoded.into_owned()),
        Err(_) => Err(error!(InvalidData, "partition directory \"{name}\" does not decode to UTF-8")),
    };
    Ok(Some((decode(key)?, (value != NULL_PARTITION).then(|| decode(value)).transpose()?)))
}
