//! A file in a table's directory changes the table, so an export there needs the permission to change it.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_storage::{get_path, is_local, run_file_access};
use plimsoll_store::{Definition, Overlap, Privileges};

use super::Locations;
use super::link_search::{LinkTargets, SearchStep, StepOutcome, find_mount, format_file_url};
use crate::access::Object;
use crate::namespace::Namespace;
use crate::{Identity, Session};

/// A location is on another, hung mount if it has not answered after this many answers for the export's own path.
const PROBE_COUNT: usize = 6;
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const RESOLUTION_CONCURRENCY: usize = 64;
/// For each table.
const SEARCH_CONCURRENCY: usize = 16;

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
    /// Returns the URL of a new external table at `location`.
    pub(crate) async fn resolve_table_location(&self, location: &str) -> Result<String> {
        let locations = &self.service.locations;
        let url = locations.resolve_readable(location).await?;
        if !self.identity.get_rights(&self.get_cached_catalog()).is_administrator {
            let path = locations.store_boundary.canonicalize_location(&url).await?;
            let guard = Export {
                start_time: Instant::now(),
                locations,
                url: &url,
                paths: [path, url.as_str().into()],
            };
            // The table would stop the exports of all other writers.
            if let Some(root) = guard
                .list_root_paths()
                .await?
                .iter()
                .find(|root| guard.paths.iter().any(|path| root.starts_with(path)))
            {
                bail!(
                    PermissionDenied,
                    "location \"{location}\" contains --export-location {}, which all writers share: use a subdirectory, or be an administrator",
                    root.display()
                );
            }
        }
        locations.rebase_on_store(url).await
    }

    /// Returns the URL of `location`. Fails unless the role may write there, and owns each table that the file would change.
    pub(crate) async fn resolve_export(&self, location: &str) -> Result<String> {
        let identity = self.read_current_identity().await?;
        let url = self.service.locations.resolve_writable(location).await?;
        self.check_affected_tables(&identity, &url).await.map(|()| url)
    }

    /// Like [`Self::resolve_export`], for the directory of a Delta or Iceberg table.
    pub(crate) async fn resolve_lake_location(&self, location: &str) -> Result<String> {
        let locations = &self.service.locations;
        let url = locations.resolve_writable_table(location).await?;
        // The table would stop the writes of all other users.
        if !self.identity.get_rights(&self.get_cached_catalog()).is_administrator
            && locations.writable_tables.contains(&url)
        {
            bail!(
                PermissionDenied,
                "all writers share --writable-location {url}: use a subdirectory, or be an administrator"
            );
        }
        self.resolve_table_location(&url).await?;
        self.check_affected_tables(&self.identity, &url).await.map(|()| url)
    }

    /// Fails if `identity` lacks `WRITE` on `url`.
    pub(crate) async fn check_location_writer(&self, identity: &Identity, url: &str) -> Result<()> {
        let object = Object::from_location(&self.service.locations.find_acl_path(url).await?);
        let catalog = self.get_cached_catalog();
        identity.get_rights(&catalog).require_privileges(&catalog, &object, Privileges::WRITE)
    }

    /// Fails if `identity` lacks `WRITE` on `url`, or does not own a table that a write there would change.
    pub(crate) async fn check_affected_tables(&self, identity: &Identity, url: &str) -> Result<()> {
        let locations = &self.service.locations;
        let catalog = self.get_cached_catalog();
        let rights = identity.get_rights(&catalog);
        if rights.is_administrator {
            return Ok(());
        }
        self.check_location_writer(identity, url).await?;
        let paths = [locations.store_boundary.canonicalize_location(url).await?, url.into()];
        let (export, namespace) =
            (Export { start_time: Instant::now(), locations, url, paths }, self.read_namespace().await?);
        locations.link_cache.remove_expired_searches();
        let mut tables = export.list_protected_data_tables(&namespace).await?;
        for (key, relation) in namespace.catalog.list_relations() {
            let Definition::External { location, .. } = &relation.definition else { continue };
            if !rights.has_role(&relation.owner) {
                tables.push((key.name, location.clone()));
            }
        }
        let checks =
            Vec::from_iter(tables.iter().map(|(name, table_url)| export.check_table(name, table_url)));
        stream::iter(checks).buffer_unordered(RESOLUTION_CONCURRENCY).try_collect().await
    }
}

struct Export<'a> {
    start_time: Instant,
    locations: &'a Locations,
    url: &'a str,
    /// `url` without and with its symbolic links.
    paths: [PathBuf; 2],
}

impl Export<'_> {
    async fn list_root_paths(&self) -> Result<Vec<PathBuf>> {
        Ok(try_join_all(self.locations.writable.iter().map(|root| self.list_spellings(root))).await?.concat())
    }

    fn is_directory_affected(&self, directory_url: &Path) -> bool {
        self.paths.iter().any(|path| {
            path.starts_with(directory_url)
                || directory_url.starts_with(find_marked_directory(path).unwrap_or(path))
        })
    }

    async fn check_table(&self, table_name: &str, table_url: &str) -> Result<()> {
        let spellings = self.list_spellings(table_url).await?;
        let is_affected = match &spellings[..] {
            _ if spellings.iter().any(|url| self.is_directory_affected(url)) => true,
            [resolved_url, _] if is_local(table_url) && is_local(self.url) => {
                let directory = get_path(&resolved_url.to_string_lossy()).to_owned();
                let search = self.find_link_targets(&directory);
                let targets =
                    self.locations.link_cache.load_targets(&directory, self.start_time, search).await?;
                targets.urls.iter().any(|url| self.is_directory_affected(url))
            }
            _ => false,
        };
        if is_affected {
            bail!(
                PermissionDenied,
                "a file at {} would change table \"{table_name}\": must be its owner, or an administrator",
                self.url
            );
        }
        Ok(())
    }

    /// Follows the symbolic links below `directory`, and those below their targets.
    async fn find_link_targets(&self, directory: &Path) -> Result<LinkTargets> {
        let (boundary, mut found) = (&self.locations.store_boundary, LinkTargets::default());
        let mut steps = vec![SearchStep::ListDirectory(directory.into())];
        let mut seen_targets = HashSet::from([directory.to_owned()]);
        let healthy_mounts = [Path::new("/"), directory, get_path(self.url)].map(find_mount);
        while !steps.is_empty() {
            let batch = steps.split_off(steps.len().saturating_sub(SEARCH_CONCURRENCY));
            let outcomes = try_join_all(batch.iter().map(|step| self.run_search_step(step.clone()))).await?;
            for (step, outcome) in batch.into_iter().zip(outcomes) {
                let Some(StepOutcome { next_steps, targets }) = outcome else {
                    found.has_skipped_mount = true;
                    match (find_mount(step.get_path()), step) {
                        // Each further step on the hung mount would wait as long.
                        (mount, _) if !healthy_mounts.contains(&mount) => {
                            steps.retain(|step| find_mount(step.get_path()) != mount)
                        }
                        // One of them leads to a hung mount through a further link.
                        (_, SearchStep::ResolveTargets(targets)) if targets.len() > 1 => steps.extend(
                            targets.into_iter().map(|target| SearchStep::ResolveTargets(vec![target])),
                        ),
                        _ => {}
                    }
                    continue;
                };
                steps.extend(next_steps);
                for target in targets.into_iter().filter(|target| seen_targets.insert(target.clone())) {
                    let spellings = self.list_spellings(&format_file_url(&target)).await?;
                    // A query fails at a link that reaches the store.
                    if spellings.iter().any(|url| {
                        matches!(boundary.find_overlap(url), Overlap::Reserved | Overlap::Ancestor)
                    }) {
                        continue;
                    }
                    found.urls.extend(spellings);
                    steps.push(SearchStep::ListDirectory(target));
                }
            }
        }
        Ok(found)
    }

    /// Returns `None` if `step` accesses a hung mount.
    async fn run_search_step(&self, step: SearchStep) -> Result<Option<StepOutcome>> {
        let (url, entry_count) = (format_file_url(step.get_path()), Arc::new(AtomicU64::new(0)));
        let shared_count = entry_count.clone();
        let access = async {
            let outcome = run_file_access(&url, move || step.run_step(&shared_count)).await?;
            outcome.map_err(|source| error!(Io, "cannot find the symbolic links in {url}: {source}"))
        };
        self.skip_stalled_access(access, || entry_count.load(Relaxed)).await
    }

    async fn skip_hung_access<T>(&self, access: impl Future<Output = Result<T>>) -> Result<Option<T>> {
        self.skip_stalled_access(access, || 0).await
    }

    /// Returns `None` if `access` is on a hung mount, where `get_progress` stays constant. A slow machine delays the probes
    /// too, so it skips nothing.
    async fn skip_stalled_access<T>(
        &self,
        access: impl Future<Output = Result<T>>,
        get_progress: impl Fn() -> u64,
    ) -> Result<Option<T>> {
        let probes = async {
            let mut idle_count = 0;
            while idle_count < PROBE_COUNT {
                let progress = get_progress();
                tokio::time::sleep(PROBE_INTERVAL).await;
                self.locations.store_boundary.canonicalize_location(self.url).await?;
                idle_count = if get_progress() == progress { idle_count + 1 } else { 0 };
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
    async fn list_protected_data_tables(&self, namespace: &Namespace) -> Result<Vec<(String, String)>> {
        let Some(data_url) = &self.locations.data else { return Ok(Vec::new()) };
        let (data_paths, root_paths) =
            tokio::try_join!(self.list_spellings(data_url), self.list_root_paths())?;
        let entry_name = self.paths.iter().find_map(|path| {
            data_paths.iter().find_map(|data_path| path.strip_prefix(data_path).ok()?.iter().next()?.to_str())
        });
        let listing = namespace.list_data_tables(None);
        let tables = match entry_name {
            Some(_) => listing.await?,
            // Only a symbolic link can then lead to the export, and a bucket has none.
            None if is_local(data_url) && is_local(self.url) => {
                match self.skip_hung_access(listing).await {
                    // A missing mount must stop no export, like a hung one.
                    Err(error) if error.kind == ErrorKind::Io => Default::default(),
                    outcome => outcome?.unwrap_or_default(),
                }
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
