//! A file in a table's directory changes the table, so an export there needs the permission to change it.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_storage::is_local;
use plimsoll_store::{Definition, Role};

use super::Locations;
use crate::Session;
use crate::namespace::Namespace;

/// A location is on another, hung mount if it has not answered after this many answers for the export's own path.
const PROBE_COUNT: usize = 6;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const RESOLUTION_CONCURRENCY: usize = 64;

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
        let locations = &self.service.locations;
        let url = locations.resolve_writable(location).await?;
        if self.identity.role == Role::Administrator {
            return Ok(url);
        }
        let paths = [locations.store_boundary.canonicalize_location(&url).await?, url.as_str().into()];
        let (export, namespace) = (Export { locations, url: &url, paths }, self.read_namespace().await?);
        let root_paths =
            try_join_all(locations.writable.iter().map(|root| export.list_spellings(root))).await?.concat();
        let mut tables = export.list_protected_data_tables(&namespace, &root_paths).await?;
        for (key, relation) in namespace.catalog.list_relations() {
            let Definition::External { location, .. } = &relation.definition else { continue };
            let owner_name = namespace.catalog.get_owner_name(&relation.owner);
            // Otherwise one writer's table over a whole export location would stop the exports of all others.
            let is_shared =
                namespace.catalog.users.get(owner_name).is_some_and(|owner| owner.role < Role::Administrator)
                    && root_paths.iter().any(|root| root.starts_with(location));
            if !is_shared && !self.identity.may_access(owner_name) {
                tables.push((key.name, location.clone()));
            }
        }
        let checks =
            Vec::from_iter(tables.iter().map(|(name, table_url)| export.check_table(name, table_url)));
        stream::iter(checks).buffer_unordered(RESOLUTION_CONCURRENCY).try_collect::<()>().await?;
        Ok(url)
    }
}

struct Export<'a> {
    locations: &'a Locations,
    url: &'a str,
    /// `url` without and with its symbolic links.
    paths: [PathBuf; 2],
}

impl Export<'_> {
    async fn check_table(&self, table_name: &str, table_url: &str) -> Result<()> {
        let is_affected = |table_path: &PathBuf| {
            self.paths.iter().any(|path| {
                path.starts_with(table_path)
                    || table_path.starts_with(find_marked_directory(path).unwrap_or(path))
            })
        };
        if self.list_spellings(table_url).await?.iter().any(is_affected) {
            bail!(
                PermissionDenied,
                "a file at {} would change table \"{table_name}\": must be its owner, or an administrator",
                self.url
            );
        }
        Ok(())
    }

    /// Returns `None` if `access` is on a hung mount. A slow machine delays the probes too, so it skips nothing.
    async fn skip_hung_access<T>(&self, access: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        let probes = async {
            for _ in 0..PROBE_COUNT {
                tokio::time::sleep(PROBE_INTERVAL).await;
                self.locations.store_boundary.canonicalize_location(self.url).await?;
            }
            Ok(None)
        };
        tokio::select! {
            biased;
            outcome = access => outcome.map(Some),
            outcome = probes => outcome,
        }
    }

    /// Returns `url`, and its form without symbolic links.
    async fn list_spellings(&self, url: &str) -> Result<Vec<PathBuf>> {
        let resolved =
            match self.skip_hung_access(self.locations.store_boundary.canonicalize_location(url)).await {
                // A cycle of links leads to no directory.
                Err(error) if error.kind == ErrorKind::InvalidArgument => None,
                outcome => outcome?,
            };
        Ok(resolved.into_iter().chain([url.into()]).collect())
    }

    /// Returns the names and URLs of the tables of `--data`, except those that contain an export location. A new file with a
    /// table's name counts as that table, since it would make the name ambiguous.
    async fn list_protected_data_tables(
        &self,
        namespace: &Namespace,
        root_paths: &[PathBuf],
    ) -> Result<Vec<(String, String)>> {
        let Some(data_url) = &self.locations.data else { return Ok(Vec::new()) };
        let data_paths = self.list_spellings(data_url).await?;
        let entry_name = self.paths.iter().find_map(|path| {
            data_paths.iter().find_map(|data_path| path.strip_prefix(data_path).ok()?.iter().next()?.to_str())
        });
        let listing = namespace.list_data_tables(None);
        let tables = match entry_name {
            Some(_) => listing.await?,
            // Only a symbolic link can then lead to the export, and a bucket has none.
            None if is_local(data_url) && is_local(self.url) => {
                self.skip_hung_access(listing).await?.unwrap_or_default()
            }
            None => Default::default(),
        };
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
