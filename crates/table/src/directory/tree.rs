//! One pass over a table's tree of directories. Each is listed on demand and at most once, so a query that needs one
//! partition lists only that one and its ancestors.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{Result, bail};
use plimsoll_storage::{Entries, FileEntry, follow_links, is_local, normalize_url};
use tokio::sync::OnceCell;

use super::batch_listing::list_in_batches;
use super::contents::Contents;
use super::empty_files::remove_empty_files;
use super::formats::check_ancestors;
use super::names::parse_partition_name;
use super::shared_listings::{ListingKey, SharedListing};
use super::stream_log::CommittedTree;
use crate::MetadataStorage;
use crate::file::run_in_parallel;
use crate::partition::Partition;
use crate::snapshot::compare_urls;

pub const CONCURRENT_LISTINGS: usize = 64;

/// Whether a directory may hold rows that a query needs.
pub type DirectoryFilter<'a> = &'a (dyn Fn(&Directory) -> bool + Sync);

/// By URL, the directories that were found unchanged after the previous pass had ended.
pub type UnchangedContents = HashMap<String, Arc<Contents>>;

struct Pass {
    root_url: String,
    canonical_root_url: String,
    /// The pass uses only listings that began later.
    start_time: Instant,
    unchanged: UnchangedContents,
}

pub struct Directory {
    pub url: String,
    pub partition: Partition,
    pub is_link: bool,
    /// The canonical URL, if the path from the table's root has a symbolic link.
    pub target_url: Option<String>,
    /// What the stream log of an ancestor has committed in this directory.
    pub committed: Option<Arc<CommittedTree>>,
    pass: Arc<Pass>,
    listing: OnceCell<Listing>,
}

pub struct Listing {
    contents: Arc<Contents>,
    /// Sorted by name.
    pub directories: Vec<Arc<Directory>>,
    /// Holding it keeps `contents` available to other statements.
    _shared: Option<Arc<SharedListing>>,
}

impl Directory {
    fn create_root(url: &str, canonical_url: &str, unchanged: UnchangedContents) -> Self {
        let pass = Pass {
            root_url: url.into(),
            canonical_root_url: canonical_url.into(),
            start_time: Instant::now(),
            unchanged,
        };
        Self {
            url: url.into(),
            partition: Arc::default(),
            is_link: false,
            target_url: None,
            committed: None,
            pass: pass.into(),
            listing: OnceCell::new(),
        }
    }

    /// Opens a directory, or the parent of a single file as a directory of that file alone.
    pub async fn open_root(storage: &MetadataStorage, url: &str) -> Result<Arc<Self>> {
        let url = normalize_url(url)?;
        let canonical_url = follow_links(&url).await?;
        let mut root = Self::create_root(&url, &canonical_url, HashMap::new());
        let (found, committed) = tokio::try_join!(
            find_root(storage, &url, root.read_listing(storage)),
            check_ancestors(storage, &url, &canonical_url)
        )?;
        let files = match found {
            // The log may name files that were written after the listing.
            Root::Directory(_) if committed.is_some() => return Ok(Self { committed, ..root }.into()),
            Root::Directory(Some(listing)) => return Ok(Self { listing: listing.into(), ..root }.into()),
            Root::Directory(None) => Vec::new(),
            Root::File { parent_url, entry } => {
                root = Self::create_root(&parent_url, &parent_url, HashMap::new());
                let mut files = vec![entry];
                remove_empty_files(storage, &parent_url, &mut files, true).await?;
                files
            }
        };
        let listing = root.build_listing(Contents::from_files(storage, &root, files).into(), None)?;
        Ok(Self { listing: listing.into(), ..root }.into())
    }

    /// Returns this root directory, not yet listed.
    pub fn start_next_pass(&self, unchanged: UnchangedContents) -> Arc<Self> {
        Arc::new(Self {
            committed: self.committed.clone(),
            ..Self::create_root(&self.url, self.get_canonical_root_url(), unchanged)
        })
    }

    pub fn get_canonical_root_url(&self) -> &str {
        &self.pass.canonical_root_url
    }

    pub fn get_canonical_url(&self) -> String {
        let relative_path = &self.url[self.pass.root_url.len()..];
        self.target_url.clone().unwrap_or_else(|| format!("{}{relative_path}", self.get_canonical_root_url()))
    }

    /// The directory must have been listed.
    pub fn get_contents(&self) -> &Arc<Contents> {
        &self.listing.get().expect("the directory is listed").contents
    }

    /// Returns the subdirectories, if the directory was listed.
    pub fn get_known_directories(&self) -> &[Arc<Directory>] {
        self.listing.get().map_or(&[], |listing| &listing.directories)
    }

    /// Returns `None` if the contents depend on a log that only this pass may have read.
    fn build_listing_key(&self) -> Option<ListingKey> {
        self.committed.is_none().then(|| (self.pass.root_url.len(), self.url.clone()))
    }

    pub async fn load_listing(&self, storage: &MetadataStorage) -> Result<&Listing> {
        let read_listing = || async {
            match self.read_listing(storage).await? {
                Some(listing) => Ok(listing),
                // An empty table has no prefix in a bucket.
                None if self.url == self.pass.root_url && !is_local(&self.url) => {
                    self.build_listing(Contents::from_files(storage, self, Vec::new()).into(), None)
                }
                None => bail!(SourceChanged, "directory {} was removed during the query", self.url),
            }
        };
        self.listing.get_or_try_init(read_listing).await
    }

    /// Returns `None` if the directory does not exist.
    async fn read_listing(&self, storage: &MetadataStorage) -> Result<Option<Listing>> {
        if self.is_link {
            (storage.check_link)(self.url.clone()).await?;
        }
        let shared = self
            .build_listing_key()
            .map(|key| storage.caches.listings.join_listing(key, self.pass.start_time));
        let read_contents = || Contents::read_directory(storage, self);
        let contents = match &shared {
            Some(shared) => shared.outcome.get_or_init(read_contents).await.clone()?,
            None => read_contents().await?,
        };
        let Some(contents) = contents else { return Ok(None) };
        contents.check_linked_files(storage).await?;
        self.build_listing(contents, shared).map(Some)
    }

    /// Lists the directory if that takes no request, and returns whether it is listed.
    pub fn adopt_shared_listing(&self, storage: &MetadataStorage) -> bool {
        let find_listing = || {
            let key = self.build_listing_key()?;
            if let Some(contents) = self.pass.unchanged.get(&self.url) {
                return self.build_listing(contents.clone(), None).ok();
            }
            let shared = storage.caches.listings.find_listing(&key, self.pass.start_time)?;
            let contents = shared.outcome.get()?.clone().ok()??;
            // Symbolic links need the checks of `read_listing`.
            let has_link = self.is_link || !contents.link_targets.is_empty();
            (!has_link).then(|| self.build_listing(contents, Some(shared)))?.ok()
        };
        self.listing.initialized() || find_listing().is_some_and(|listing| self.listing.set(listing).is_ok())
    }

    /// Uses `entries`, whose request began after `start_time`, unless the directory is listed.
    pub async fn set_entries(
        &self,
        storage: &MetadataStorage,
        entries: Entries,
        start_time: Instant,
    ) -> Result<()> {
        let build_listing = || async {
            let contents = Arc::new(Contents::from_entries(storage, self, entries).await?);
            contents.check_linked_files(storage).await?;
            let shared = self
                .build_listing_key()
                .map(|key| storage.caches.listings.add_listing(key, start_time, contents.clone()));
            self.build_listing(contents, shared)
        };
        self.listing.get_or_try_init(build_listing).await.map(drop)
    }

    fn build_listing(&self, contents: Arc<Contents>, shared: Option<Arc<SharedListing>>) -> Result<Listing> {
        let create_child = |name: &String| {
            let link_target = contents.link_targets.get(name);
            Ok(Arc::new(Self {
                url: [&self.url, "/", name].concat(),
                partition: self.partition.iter().cloned().chain(parse_partition_name(name)?).collect(),
                is_link: link_target.is_some(),
                target_url: link_target
                    .cloned()
                    .or_else(|| Some(format!("{}/{name}", self.target_url.as_ref()?))),
                committed: contents.committed.as_ref().map(|committed| committed.get_subtree(name)),
                pass: self.pass.clone(),
                listing: OnceCell::new(),
            }))
        };
        let directories = contents.directory_names.iter().map(create_child).collect::<Result<_>>()?;
        Ok(Listing { contents, directories, _shared: shared })
    }

    /// Lists the directories of the tree that pass `filter`, and returns them in depth-first order.
    pub async fn list_tree(
        self: &Arc<Self>,
        storage: &MetadataStorage,
        filter: DirectoryFilter<'_>,
    ) -> Result<Vec<Arc<Self>>> {
        let (mut selected, mut level) = (Vec::new(), vec![self.clone()]);
        while !level.is_empty() {
            level.retain(|directory| filter(directory));
            list_in_batches(storage, &self.url, &level).await?;
            let (storage, mut pending) = (storage.clone(), level.clone().into_iter());
            let listings = stream::iter(std::iter::from_fn(move || {
                let directory = pending.find(|directory| !directory.adopt_shared_listing(&storage))?;
                let storage = storage.clone();
                Some(run_in_parallel(async move { directory.load_listing(&storage).await.map(drop) }))
            }));
            listings.buffer_unordered(CONCURRENT_LISTINGS).try_collect::<()>().await?;
            let children = level.iter().flat_map(|parent| parent.get_known_directories()).cloned().collect();
            selected.extend(std::mem::replace(&mut level, children));
        }
        selected.sort_by(|left, right| compare_urls(&left.url, &right.url));
        Ok(selected)
    }
}

pub enum Root<T> {
    /// `None` for a prefix without objects.
    Directory(Option<T>),
    File {
        parent_url: String,
        entry: FileEntry,
    },
}

/// `listing` lists the directory at `url`.
pub async fn find_root<T>(
    storage: &MetadataStorage,
    url: &str,
    listing: impl Future<Output = Result<Option<T>>>,
) -> Result<Root<T>> {
    let build_file_root =
        |entry| Root::File { parent_url: url.rsplit_once('/').unwrap_or_default().0.into(), entry };
    // A bucket may have both an object and a prefix of this name, and may permit only one of the two requests.
    match tokio::join!(storage.describe_file(url), listing) {
        // The listed directory may be under the mount point of a detached file system.
        (Err(error), _) if is_local(url) => Err(error),
        // Some tools mark a directory with an empty object of its name.
        (Ok(Some(FileEntry { bytes: 0, .. }) | None) | Err(_), Ok(listed @ Some(_))) => {
            Ok(Root::Directory(listed))
        }
        (Ok(Some(FileEntry { bytes: 0, .. })), Err(error)) => Err(error),
        (Ok(Some(entry)), _) => Ok(build_file_root(entry)),
        (Err(error), _) | (_, Err(error)) => Err(error),
        // A missing mount must not pass for an empty table.
        (Ok(None), Ok(None)) if is_local(url) => bail!(UndefinedTable, "{url} does not exist"),
        // The first request also finds no object while the bucket is missing, and the listing may have succeeded later.
        (Ok(None), Ok(None)) => match storage.describe_file(url).await? {
            Some(entry) if entry.bytes > 0 => Ok(build_file_root(entry)),
            _ => Ok(Root::Directory(None)),
        },
    }
}
