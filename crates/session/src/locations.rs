//! The locations that SQL may reach: those that the operator configured and what is under them, except the store.

mod export_guard;
mod link_search;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::{is_local, normalize_url};
use plimsoll_store::{Boundary, EXPORT_PREFIX, Overlap, Store};

use crate::ServiceConfig;
use crate::hidden_tables::HiddenTables;

const READABLE_OPTIONS: &str = "--data, --external-location and --export-location";

/// All are normalized URLs.
pub struct Locations {
    pub data: Option<String>,
    pub hidden_tables: HiddenTables,
    readable: Vec<String>,
    writable: Vec<String>,
    writable_tables: Vec<String>,
    store_url: String,
    store_boundary: Boundary,
    link_cache: link_search::LinkCache,
}

impl Locations {
    /// Fails if a configured location is a part of the store. It may contain the store.
    pub async fn new(config: &ServiceConfig, store: &Store) -> Result<Self> {
        let store_boundary = store.resolve_boundary().await?;
        let normalize_roots = async |option: &str, roots: &[String], refused: &[Overlap]| {
            for root in roots {
                store_boundary.check_option(option, root, refused).await?;
            }
            roots.iter().map(|root| normalize_url(root)).collect::<Result<Vec<_>>>()
        };
        let default_exports = [format!("{}/{EXPORT_PREFIX}", store.get_url())];
        let exports =
            if config.export_location.is_empty() { &default_exports } else { &config.export_location[..] };
        let data = normalize_roots("--data", config.data.as_slice(), &[Overlap::Reserved]).await?;
        let external =
            normalize_roots("--external-location", &config.external_location, &[Overlap::Reserved]).await?;
        let writable =
            normalize_roots("--export-location", exports, &[Overlap::Reserved, Overlap::Unreserved]).await?;
        let writable_tables = normalize_roots(
            "--writable-location",
            &config.writable_location,
            &[Overlap::Reserved, Overlap::Unreserved],
        )
        .await?;
        let readable = [&data[..], &external, &writable, &writable_tables].concat();
        for url in readable.iter().filter(|url| is_local(url)) {
            // This records the location's mount before its first use, which reports any error.
            let (storage, url) = (store.get_storage().clone(), url.clone());
            tokio::spawn(async move { storage.describe_file(&url).await });
        }
        Ok(Self {
            data: data.into_iter().next(),
            hidden_tables: HiddenTables::default(),
            readable,
            writable,
            writable_tables,
            store_url: store.get_url().into(),
            store_boundary,
            link_cache: Default::default(),
        })
    }

    pub async fn resolve_readable(&self, location: &str) -> Result<String> {
        let (url, target) = self.resolve_location(location, &self.readable, READABLE_OPTIONS).await?;
        check_overlap(location, self.store_boundary.find_overlap(&target)).map(|()| url)
    }

    /// Returns the path under which the catalog has the privileges on `url`. A restored store keeps those on its exports.
    pub async fn find_acl_path(&self, url: &str) -> Result<String> {
        Ok(self.format_acl_path(&self.store_boundary.canonicalize_location(url).await?))
    }

    fn format_acl_path(&self, target: &Path) -> String {
        let path = target.strip_prefix(&self.store_boundary.root).unwrap_or(target);
        path.display().to_string().trim_end_matches('/').into()
    }

    pub async fn is_under_export_location(&self, url: &str) -> Result<bool> {
        self.is_under_any_root(&self.store_boundary.canonicalize_location(url).await?, &self.writable).await
    }

    /// Like [`Self::find_acl_path`], for the location of a `GRANT`.
    pub async fn resolve_grantable(&self, location: &str) -> Result<String> {
        self.find_acl_path(&self.resolve_location(location, &self.readable, READABLE_OPTIONS).await?.0).await
    }

    pub async fn check_readable(self: Arc<Self>, url: String) -> Result<()> {
        self.resolve_readable(&url).await.map(drop)
    }

    /// If `url` reaches the store's exports through another name of the store, returns it under the store's URL, which a
    /// restore replaces. Links below the exports stay unresolved.
    pub async fn rebase_on_store(&self, url: String) -> Result<String> {
        let boundary = &self.store_boundary;
        for (offset, _) in format!("{url}/").match_indices(&format!("/{EXPORT_PREFIX}/")) {
            let (parent, path) = url.split_at(offset);
            if is_local(parent)
                && parent != "file://"
                && boundary.canonicalize_location(parent).await?
                    == boundary.canonicalize_location(&self.store_url).await?
            {
                return Ok(format!("{}{path}", self.store_url));
            }
        }
        Ok(url)
    }

    /// Returns whether one of two URLs is at or below the other.
    pub async fn have_common_files(&self, left_url: &str, right_url: &str) -> Result<bool> {
        let left = self.store_boundary.canonicalize_location(left_url).await?;
        let right = self.store_boundary.canonicalize_location(right_url).await?;
        Ok(left.starts_with(&right) || right.starts_with(&left))
    }

    /// A table of `--data` may be a link to anywhere but the store.
    pub async fn check_data_table(&self, url: &str) -> Result<()> {
        let target = self.store_boundary.canonicalize_location(url).await?;
        check_overlap(url, self.store_boundary.find_overlap(&target))
    }

    /// So may an entry below a table's directory.
    pub async fn check_link(self: Arc<Self>, url: String) -> Result<()> {
        self.resolve_link(&url).await.map(drop)
    }

    /// Returns the ACL path of the link's target. It is `None` for a cycle, which fails only the queries that select it.
    pub async fn resolve_link(&self, url: &str) -> Result<Option<String>> {
        let target = match self.store_boundary.canonicalize_location(url).await {
            Err(error) if error.kind == ErrorKind::InvalidArgument => return Ok(None),
            target => target?,
        };
        check_overlap(url, self.store_boundary.find_overlap(&target))?;
        Ok(Some(self.format_acl_path(&target)))
    }

    pub fn has_writable_tables(&self) -> bool {
        !self.writable_tables.is_empty()
    }

    /// Returns the URL of a table's `location` in `--writable-location`.
    async fn resolve_writable_table(&self, location: &str) -> Result<String> {
        if !self.has_writable_tables() {
            bail!(
                PermissionDenied,
                "location \"{location}\" is read-only, since there is no --writable-location"
            );
        }
        let (url, target) =
            self.resolve_location(location, &self.writable_tables, "--writable-location").await?;
        if self.store_boundary.find_overlap(&target) == Overlap::Unreserved {
            bail!(PermissionDenied, "location \"{location}\" is in --store");
        }
        check_overlap(location, self.store_boundary.find_overlap(&target)).map(|()| url)
    }

    pub async fn is_writable_table(&self, url: &str) -> Result<bool> {
        match self.resolve_writable_table(url).await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(false),
            outcome => outcome.map(|_| true),
        }
    }

    async fn resolve_writable(&self, location: &str) -> Result<String> {
        let (url, target) = self.resolve_location(location, &self.writable, "--export-location").await?;
        if location.ends_with('/') || self.writable.contains(&url) {
            bail!(InvalidArgument, "COPY writes one file, and location \"{location}\" is a directory");
        }
        // The parent is checked too, so that no file takes the name of the exports' directory.
        if target.ancestors().take(2).any(|url| {
            matches!(self.store_boundary.find_overlap(url), Overlap::Reserved | Overlap::Unreserved)
        }) {
            bail!(
                PermissionDenied,
                "location \"{location}\" is in --store, where COPY writes only under {EXPORT_PREFIX}/"
            );
        }
        // On some S3 servers, an object hides the keys that have its name as their prefix.
        check_overlap(location, self.store_boundary.find_overlap(&target)).map(|()| url)
    }

    /// Returns the URL and its canonical form. A relative location is under the first of `roots`.
    async fn resolve_location(
        &self,
        location: &str,
        roots: &[String],
        options: &str,
    ) -> Result<(String, PathBuf)> {
        let is_absolute = location.starts_with('/') || location.contains("://");
        let url =
            normalize_url(&if is_absolute { location.into() } else { format!("{}/{location}", roots[0]) })?;
        let target = self.store_boundary.canonicalize_location(&url).await?;
        if !self.is_under_any_root(&target, roots).await? || url.split('/').any(|segment| segment == "..") {
            bail!(PermissionDenied, "location \"{location}\" is outside {options}: {}", roots.join(", "));
        }
        Ok((url, target))
    }

    /// The roots are resolved concurrently, so that one on a hung mount does not delay a match with another.
    async fn is_under_any_root(&self, target: &Path, roots: &[String]) -> Result<bool> {
        let mut resolutions = FuturesUnordered::from_iter(
            roots.iter().map(|root| self.store_boundary.canonicalize_location(root)),
        );
        let mut outcome = Ok(false);
        while let Some(resolution) = resolutions.next().await {
            match resolution {
                Ok(root) if target.starts_with(&root) => return Ok(true),
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}

/// A table over the store would return other users' results, and the rows of dropped and uncommitted tables.
fn check_overlap(location: &str, overlap: Overlap) -> Result<()> {
    if matches!(overlap, Overlap::Reserved | Overlap::Ancestor) {
        bail!(PermissionDenied, "location \"{location}\" overlaps --store");
    }
    Ok(())
}
