//! The entries of a directory, alike for a file system and a bucket. Every URL here is normalized.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use object_store::ObjectStoreExt;
use plimsoll_protocol::Result;

use crate::file_system::{self, run_blocking};
use crate::{Location, Storage, bucket_listing, convert_storage_error, is_local, split_bucket};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FileEntry {
    pub name: Box<str>,
    pub bytes: u64,
    /// It changes whenever the content does.
    pub version: Arc<str>,
}

#[derive(Debug, Default)]
pub struct Entries {
    /// Sorted by name.
    pub files: Vec<FileEntry>,
    /// Sorted. An entry that cannot be examined, such as a dangling link or a removed mount point, is here too, and listing it fails.
    pub directories: Vec<String>,
    /// The names of the entries that are symbolic links.
    pub links: Vec<String>,
    /// Whether the directory had exactly these entries at one instant.
    pub is_atomic: bool,
    /// The directory's change time in nanoseconds, before and after it was read. Both are 0 in a bucket.
    pub change_times: [i128; 2],
}

impl Entries {
    fn sort_names(mut self) -> Self {
        self.files.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        self.directories.sort_unstable();
        // A rename can show a name twice, and a server can repeat a prefix on the next page.
        self.files.dedup_by(|left, right| left.name == right.name);
        self.directories.dedup();
        self
    }
}

/// The names of a directory's first entries.
#[derive(Debug, Default)]
pub struct Preview {
    pub names: Vec<String>,
    pub is_complete: bool,
}

impl Storage {
    /// Returns `None` if there is no directory at `url`. In a bucket, a directory exists while a key has its prefix.
    pub async fn list_directory(&self, url: &str) -> Result<Option<Entries>> {
        let entries = match split_bucket(&format!("{url}/")) {
            Some((bucket, prefix)) => {
                bucket_listing::list_prefix(&*self.connect_bucket(bucket)?, prefix, usize::MAX).await?
            }
            None => run_blocking(url, |path| file_system::list_directory(path, true)).await?,
        };
        Ok(entries.map(Entries::sort_names))
    }

    /// Like [`Self::list_directory`], but a symbolic link is only in [`Entries::links`].
    pub async fn list_without_link_targets(&self, url: &str) -> Result<Option<Entries>> {
        if !is_local(url) {
            return self.list_directory(url).await;
        }
        Ok(run_blocking(url, |path| file_system::list_directory(path, false)).await?.map(Entries::sort_names))
    }

    /// Returns the files of the directory `url` whose names are in `names`, sorted, each with its modification time.
    /// The others cost no request. `names.start` must not be the whole name of a file.
    pub async fn list_file_range(
        &self,
        url: &str,
        names: Range<String>,
    ) -> Result<Vec<(FileEntry, SystemTime)>> {
        let mut files = match split_bucket(&format!("{url}/")) {
            Some((bucket, prefix)) => {
                bucket_listing::list_key_range(&*self.connect_bucket(bucket)?, prefix, &names).await?
            }
            None => run_blocking(url, move |path| file_system::list_file_range(path, &names)).await?,
        };
        files.sort_unstable_by(|left, right| left.0.name.cmp(&right.0.name));
        files.dedup_by(|left, right| left.0.name == right.0.name);
        Ok(files)
    }

    /// Lists as many of the first `urls` as one request to a bucket covers. They are below `root_url`, end with a
    /// slash, and ascend. A directory that does not exist has no entries.
    pub async fn list_leading_directories(&self, root_url: &str, urls: &[&str]) -> Result<Vec<Entries>> {
        let root_url = format!("{root_url}/");
        let Some((bucket, root_prefix)) = split_bucket(&root_url) else { return Ok(Vec::new()) };
        let prefixes = Vec::from_iter(urls.iter().map(|url| &url[root_url.len() - root_prefix.len()..]));
        let listings =
            bucket_listing::list_leading_prefixes(&*self.connect_bucket(bucket)?, root_prefix, &prefixes)
                .await?;
        Ok(listings.into_iter().map(Entries::sort_names).collect())
    }

    /// Like [`Self::list_directory`], but costs one request however large the directory is.
    pub async fn preview_directory(&self, url: &str) -> Result<Option<Preview>> {
        let prefix_url = format!("{url}/");
        let Some((bucket, prefix)) = split_bucket(&prefix_url) else {
            return run_blocking(url, file_system::preview_directory).await;
        };
        let entries = bucket_listing::list_prefix(&*self.connect_bucket(bucket)?, prefix, 1).await?;
        Ok(entries.map(|Entries { files, directories, is_atomic, .. }| Preview {
            names: files.into_iter().map(|file| file.name.into()).chain(directories).collect(),
            is_complete: is_atomic,
        }))
    }

    /// Returns `None` if there is no file at `url`.
    pub async fn describe_file(&self, url: &str) -> Result<Option<FileEntry>> {
        if is_local(url) {
            return run_blocking(url, file_system::describe_file).await;
        }
        let Location { store, path } = self.resolve_url(url)?;
        let Some(name) = path.filename() else { return Ok(None) };
        match store.head(&path).await {
            Ok(object) => {
                Ok(Some(bucket_listing::describe_object(name, object.size, object.e_tag.as_deref())))
            }
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(source) => Err(convert_storage_error(source)),
        }
    }
}
