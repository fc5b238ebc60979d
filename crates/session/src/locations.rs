//! The locations that SQL may reach: those that the operator configured and what is under them, except the store.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, FuturesUnordered};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::{is_local, normalize_url};
use plimsoll_store::{Boundary, Definition, EXPORT_PREFIX, Overlap, Role, Store};
use tokio::time::timeout;

use crate::namespace::Namespace;
use crate::{ServiceConfig, Session};

/// An export's own path has answered, so a location that takes longer is on another, hung mount.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(2);
const RESOLUTION_CONCURRENCY: usize = 64;

/// All are normalized URLs.
pub struct Locations {
    pub data: Option<String>,
    readable: Vec<String>,
    writable: Vec<String>,
    store_url: String,
    store_boundary: Boundary,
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
        let readable = [&data[..], &external, &writable].concat();
        for url in readable.iter().filter(|url| is_local(url)) {
            // This records the location's mount before its first use, which reports any error.
            let (storage, url) = (store.get_storage().clone(), url.clone());
            tokio::spawn(async move { storage.describe_file(&url).await });
        }
        Ok(Self {
            data: data.into_iter().next(),
            readable,
            writable,
            store_url: store.get_url().into(),
            store_boundary,
        })
    }

    pub async fn resolve_readable(&self, location: &str) -> Result<String> {
        let options = "--data, --external-location and --export-location";
        let (url, target) = self.resolve_location(location, &self.readable, options).await?;
        check_overlap(location, self.store_boundary.find_overlap(&target)).map(|()| url)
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

    /// A table of `--data` may be a link to anywhere but the store.
    pub async fn check_data_table(&self, url: &str) -> Result<()> {
        let target = self.store_boundary.canonicalize_location(url).await?;
        check_overlap(url, self.store_boundary.find_overlap(&target))
    }

    /// So may an entry below a table's directory. A cycle of links fails only the queries that select it.
    pub async fn check_link(self: Arc<Self>, url: String) -> Result<()> {
        match self.check_data_table(&url).await {
            Err(error) if error.kind == ErrorKind::InvalidArgument => Ok(()),
            outcome => outcome,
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

/// Returns the directory that a file at `path` would mark as the root of a table, which affects every table below it.
fn find_marked_directory(path: &Path) -> Option<&Path> {
    let is_marker = |marker: &&Path| {
        let name =
            path.strip_prefix(marker).ok().and_then(|rest| rest.iter().next()?.to_str()).unwrap_or_default();
        match marker.file_name().and_then(OsStr::to_str) {
            Some("metadata") => {
                [".metadata.json", ".avro", "version-hint.text"].iter().any(|part| name.contains(part))
            }
            Some(kind @ ("schema" | "snapshot")) => name
                .strip_prefix(&format!("{kind}-"))
                .is_some_and(|rest| rest.bytes().all(|byte| byte.is_ascii_digit())),
            other => matches!(other, Some("_delta_log" | "_spark_metadata" | ".hoodie")),
        }
    };
    path.ancestors().filter(is_marker).last()?.parent()
}

impl Session {
    /// Returns the URL of `location`. Fails if a file there would change a table that the user does not own.
    pub(crate) async fn resolve_export(&self, location: &str) -> Result<String> {
        let url = self.service.locations.resolve_writable(location).await?;
        if self.identity.role == Role::Administrator {
            return Ok(url);
        }
        let spellings = self.list_spellings(&url).await;
        let namespace = self.read_namespace().await?;
        let mut tables = self.list_protected_data_tables(&namespace, &spellings).await?;
        for (key, relation) in namespace.catalog.list_relations() {
            if let Definition::External { location, .. } = &relation.definition
                && !self.identity.may_access(namespace.catalog.get_owner_name(&relation.owner))
            {
                tables.push((key.name, location.clone()));
            }
        }
        let resolutions = Vec::from_iter(
            tables
                .into_iter()
                .map(|(name, table_url)| async move { (name, self.list_spellings(&table_url).await) }),
        );
        let mut resolutions = stream::iter(resolutions).buffer_unordered(RESOLUTION_CONCURRENCY);
        while let Some((name, table_paths)) = resolutions.next().await {
            let is_affected = |table_path: &PathBuf| {
                spellings.iter().any(|path| {
                    path.starts_with(table_path)
                        || table_path.starts_with(find_marked_directory(path).unwrap_or(path))
                })
            };
            if table_paths.iter().any(is_affected) {
                bail!(
                    PermissionDenied,
                    "a file at \"{location}\" would change table \"{name}\": must be its owner, or an administrator"
                );
            }
        }
        Ok(url)
    }

    /// Returns `url`, and its form without symbolic links.
    async fn list_spellings(&self, url: &str) -> Vec<PathBuf> {
        let resolution =
            timeout(RESOLUTION_TIMEOUT, self.service.locations.store_boundary.canonicalize_location(url))
                .await;
        resolution.into_iter().flatten().chain([url.into()]).collect()
    }

    /// Returns the names and URLs of the tables of `--data`, except those that contain an export location. A new file with a
    /// table's name counts as that table, since it would make the name ambiguous.
    async fn list_protected_data_tables(
        &self,
        namespace: &Namespace,
        export_paths: &[PathBuf],
    ) -> Result<Vec<(String, String)>> {
        let locations = &self.service.locations;
        let Some(data_url) = &locations.data else { return Ok(Vec::new()) };
        let data_paths = self.list_spellings(data_url).await;
        let entry_name = export_paths.iter().find_map(|path| {
            data_paths.iter().find_map(|data_path| path.strip_prefix(data_path).ok()?.iter().next()?.to_str())
        });
        let listing = namespace.list_data_tables(None);
        let tables = match entry_name {
            Some(_) => listing.await?,
            // Only a symbolic link can then lead to the export.
            None => {
                timeout(2 * RESOLUTION_TIMEOUT, listing).await.ok().and_then(Result::ok).unwrap_or_default()
            }
        };
        let root_paths =
            join_all(locations.writable.iter().map(|root| self.list_spellings(root))).await.concat();
        let mut protected = Vec::new();
        for (name, mut urls) in tables {
            let is_name = |entry: &&str| {
                [Some(entry.as_ref()), Path::new(entry).file_stem()]
                    .into_iter()
                    .flatten()
                    .any(|stem| stem.eq_ignore_ascii_case(&name))
            };
            urls.extend(entry_name.filter(is_name).map(|entry| format!("{data_url}/{entry}")));
            urls.retain(|url| root_paths.iter().all(|root| !root.starts_with(url)));
            protected.extend(urls.into_iter().map(|url| (name.clone(), url)));
        }
        Ok(protected)
    }
}
