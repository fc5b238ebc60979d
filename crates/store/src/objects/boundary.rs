//! Where a location is relative to the store, whatever links or mounts lead to it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use futures::future::try_join_all;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{MAX_LINK_COUNT, limit_file_request, normalize_url, resolve_links, run_file_access};

use crate::Store;
use crate::objects::layout::{EXPORT_PREFIX, list_reserved_names};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// Unrelated to the store, or under its `exports/`.
    None,
    /// Contains the store, or a part of it.
    Ancestor,
    /// The store itself, or at or under a name that it uses.
    Reserved,
    /// In the store, under a name that it does not use.
    Unreserved,
}

/// The canonical URLs of a store, as paths so that they compare by components.
pub struct Boundary {
    directory: Option<PathBuf>,
    pub root: PathBuf,
    /// Any of them may be a link to another disk.
    reserved: Vec<PathBuf>,
}

impl Store {
    pub async fn resolve_boundary(&self) -> Result<Boundary> {
        let resolve = |name| canonicalize_url(format!("{}/{name}", self.url), self.directory.clone());
        let reserved = try_join_all(list_reserved_names().map(resolve));
        Ok(Boundary {
            directory: self.directory.clone(),
            root: resolve("").await?,
            reserved: reserved.await?,
        })
    }
}

impl Boundary {
    /// Returns the URL of `location` without symbolic links, and without any other mount of the store.
    pub async fn canonicalize_location(&self, location: &str) -> Result<PathBuf> {
        canonicalize_url(location.into(), self.directory.clone()).await
    }

    /// Fails if `location`, the value of the command-line `option`, has one of the `refused` overlaps.
    pub async fn check_option(&self, option: &str, location: &str, refused: &[Overlap]) -> Result<()> {
        if refused.contains(&self.find_overlap(&self.canonicalize_location(location).await?)) {
            let store_url = self.root.display();
            bail!(
                InvalidArgument,
                "{option} {location} is a part of --store {store_url}; choose separate locations"
            );
        }
        Ok(())
    }

    /// `canonical_url` is from [`Self::canonicalize_location`].
    pub fn find_overlap(&self, canonical_url: &Path) -> Overlap {
        if canonical_url == self.root || self.reserved.iter().any(|name| canonical_url.starts_with(name)) {
            Overlap::Reserved
        } else if self.reserved.iter().any(|name| name.starts_with(canonical_url)) {
            Overlap::Ancestor
        } else if canonical_url.strip_prefix(&self.root).is_ok_and(|key| !key.starts_with(EXPORT_PREFIX)) {
            Overlap::Unreserved
        } else {
            Overlap::None
        }
    }
}

async fn canonicalize_url(location: String, store_directory: Option<PathBuf>) -> Result<PathBuf> {
    let url = normalize_url(&location)?;
    let Some(path) = url.strip_prefix("file://").map(PathBuf::from) else { return Ok(url.into()) };
    let resolve_path = move || {
        let path = resolve_links(&path, MAX_LINK_COUNT)?;
        Some(store_directory.and_then(|directory| rebase_on_directory(&path, &directory)).unwrap_or(path))
    };
    let resolved = limit_file_request(&url, run_file_access(&url, resolve_path)).await??;
    let path = resolved.ok_or_else(|| error!(InvalidArgument, "{url} has a cycle of symbolic links"))?;
    Ok(format!("file://{}", path.display()).into())
}

/// If an ancestor of `path` is `directory` under another name, returns `path` under its canonical name.
fn rebase_on_directory(path: &Path, directory: &Path) -> Option<PathBuf> {
    let get_identity = |path: &Path| path.metadata().ok().map(|metadata| (metadata.dev(), metadata.ino()));
    let identity = get_identity(directory)?;
    let alias = path.ancestors().find(|ancestor| get_identity(ancestor) == Some(identity))?;
    Some(directory.canonicalize().ok()?.join(path.strip_prefix(alias).ok()?))
}
