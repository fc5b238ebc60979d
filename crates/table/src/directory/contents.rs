//! Decides which entries of one directory belong to its table.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::SystemTime;

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{Result, bail};
use plimsoll_storage::{Entries, FileEntry};

use super::change_times::is_settled;
use super::commit_markers::remove_uncommitted_files;
use super::empty_files::remove_empty_files;
use super::formats::check_directory;
use super::links::{LinkTargets, remove_aliases};
use super::names::{remove_hidden_entries, remove_staging_entries};
use super::stream_log::{CommittedTree, STREAM_LOG_NAME};
use super::tree::{CONCURRENT_LISTINGS, Directory};
use crate::MetadataStorage;
use crate::file::Origin;
use crate::snapshot::FileGroup;

pub struct Contents {
    /// Its files are sorted by name.
    pub group: Arc<FileGroup>,
    /// Sorted.
    pub directory_names: Vec<String>,
    pub link_targets: LinkTargets,
    /// What a stream log has committed in the directory.
    pub committed: Option<Arc<CommittedTree>>,
    /// A hash of all entries, including those that do not belong to the table.
    pub entry_hash: u64,
    /// As in [`Entries`].
    pub is_atomic: bool,
    pub change_times: [i128; 2],
    /// Whether any later change to the entries alters the change time.
    pub is_settled: bool,
}

impl Contents {
    /// Returns the contents of a directory that has exactly `files`.
    pub fn from_files(storage: &MetadataStorage, directory: &Directory, files: Vec<FileEntry>) -> Self {
        Self {
            group: FileGroup::create_shared(
                storage,
                &directory.url,
                directory.partition.clone(),
                Origin::External,
                files,
            ),
            directory_names: Vec::new(),
            link_targets: LinkTargets::new(),
            committed: None,
            entry_hash: 0,
            is_atomic: true,
            change_times: [0; 2],
            is_settled: false,
        }
    }

    /// Returns `None` if `directory` does not exist.
    pub async fn read_directory(
        storage: &MetadataStorage,
        directory: &Directory,
    ) -> Result<Option<Arc<Self>>> {
        let start_time = SystemTime::now();
        let entries = storage.list_directory(&directory.url).await?;
        // A log's missing files are reported by name.
        let Some(entries) = entries.or_else(|| directory.committed.is_some().then(Entries::default)) else {
            return Ok(None);
        };
        let is_settled = is_settled(&directory.url, &entries, start_time);
        let contents = Self::from_entries(storage, directory, entries).await?;
        Ok(Some(Arc::new(Self { is_settled: is_settled && contents.committed.is_none(), ..contents })))
    }

    pub async fn from_entries(
        storage: &MetadataStorage,
        directory: &Directory,
        mut entries: Entries,
    ) -> Result<Self> {
        let url = &directory.url;
        check_directory(storage, url, &entries).await?;
        let mut committed = directory.committed.clone();
        if entries.directories.iter().any(|name| name == STREAM_LOG_NAME) {
            committed = Some(CommittedTree::read_log(storage, url, &entries.directories).await?);
            // The log may name files that were written after the first listing.
            let Some(later_entries) = storage.list_directory(url).await? else {
                bail!(SourceChanged, "directory {url} was removed during the query")
            };
            entries = later_entries;
        }
        let entry_hash =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((&entries.files, &entries.directories));
        match &committed {
            Some(committed) => committed.select_entries(url, &mut entries)?,
            None => remove_uncommitted_files(storage, url, &mut entries.files).await?,
        }
        remove_hidden_entries(&mut entries);
        remove_empty_files(storage, url, &mut entries.files, entries.directories.is_empty()).await?;
        remove_staging_entries(url, &mut entries)?;
        let link_targets = remove_aliases(directory, &mut entries).await?;
        let Entries { files, directories: directory_names, is_atomic, change_times, .. } = entries;
        Ok(Self {
            directory_names,
            link_targets,
            committed,
            entry_hash,
            is_atomic,
            change_times,
            ..Self::from_files(storage, directory, files)
        })
    }

    /// Statements with different privileges share the contents, so each of them runs this check.
    pub async fn check_linked_files(&self, storage: &MetadataStorage) -> Result<()> {
        let FileGroup { url, files, .. } = &*self.group;
        let linked_files = files.iter().filter(|file| self.link_targets.contains_key(&*file.name));
        let checks =
            Vec::from_iter(linked_files.map(|file| (storage.check_link)(format!("{url}/{}", file.name))));
        stream::iter(checks).buffer_unordered(CONCURRENT_LISTINGS).try_collect().await
    }
}
