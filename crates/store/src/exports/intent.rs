//! `export_intents/QUERY` tells other processes of an export in progress.
//!
//! For a directory, it names the staging file, which a collector deletes if the coordinator is lost.
//!
//! A bucket has no condition on a prefix, so there it excludes concurrent commits of `a` and `a/b`. Each export writes its
//! intent, reads the others, checks the bucket and commits. Of two that conflict, the later to read finds the intent of
//! the other, or else its object.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use futures::future::try_join_all;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail};
use plimsoll_storage::{is_local, limit_file_request, run_file_access};
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use crate::collection::reserve::is_store_full;
use crate::exports::upload::STAGING_NAME_PREFIX;
use crate::objects::clock::is_expired;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::EXPORT_INTENT_PREFIX;
use crate::objects::skip_missing;
use crate::{FileUpload, Store};

/// An export withdraws its intent for a random time after each conflict, so that one of two succeeds.
const MAX_CONFLICT_COUNT: usize = 10;
const MAX_CONFLICT_DELAY: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct StoredIntent {
    /// That of a directory's staging file, or of a bucket's object.
    url: String,
}

impl Document for StoredIntent {
    const KIND: &'static str = "export";
}

/// Dropping it deletes the intent in the background, since the store may hang.
pub struct ExportIntent {
    store: Store,
    key: String,
    /// A write goes on if its statement is cancelled, and must not take effect after the deletion.
    pending_write: Option<JoinHandle<Result<()>>>,
}

impl ExportIntent {
    async fn write_url(&mut self, url: String) -> Result<()> {
        let (store, key) = (self.store.clone(), self.key.clone());
        let write = tokio::spawn(async move { store.overwrite_document(&key, &StoredIntent { url }).await });
        let outcome = self.pending_write.insert(write).await;
        self.pending_write = None;
        outcome.map_err(|source| self.store.build_error(&self.key, source))?
    }
}

impl Drop for ExportIntent {
    fn drop(&mut self) {
        let (store, key, pending_write) = (self.store.clone(), self.key.clone(), self.pending_write.take());
        tokio::spawn(async move {
            if let Some(write) = pending_write {
                _ = write.await;
            }
            // A collector deletes it if this fails.
            store.delete_object(&key).await
        });
    }
}

fn is_below(url: &str, parent_url: &str) -> bool {
    url.strip_prefix(parent_url).is_some_and(|suffix| suffix.starts_with('/'))
}

impl Store {
    /// `staging_url` is from [`FileUpload::get_staging_url`].
    pub async fn record_staging_file(
        &self,
        query_id: QueryId,
        staging_url: Option<String>,
    ) -> Option<ExportIntent> {
        let (url, mut intent) = (staging_url?, self.create_intent(query_id));
        if let Err(error) = intent.write_url(url).await {
            tracing::warn!("cannot record the staging file of an export: {error}");
        }
        Some(intent)
    }

    /// Fails unless the object at `url` may be created while the result exists. Returns `None` for a directory.
    pub async fn lock_export_name(&self, query_id: QueryId, url: &str) -> Result<Option<ExportIntent>> {
        if is_local(url) {
            return Ok(None);
        }
        let (mut intent, mut conflict_count) = (self.create_intent(query_id), 0);
        loop {
            match intent.write_url(url.into()).await {
                // Exporting a saved result elsewhere is a way to free a full store.
                Err(error) if is_store_full(&error) => {}
                outcome => outcome?,
            }
            let objects = self.list_objects(EXPORT_INTENT_PREFIX).await?;
            let reads = objects.iter().map(|object| self.read_intent_url(object.location.as_ref()));
            let mut other_urls = try_join_all(reads).await?.into_iter().flatten();
            let Some(other_url) = other_urls.find(|other| is_below(url, other) || is_below(other, url))
            else {
                return FileUpload::check_absent(&self.storage, url).await.map(|()| Some(intent));
            };
            conflict_count += 1;
            if conflict_count == MAX_CONFLICT_COUNT {
                bail!(DuplicateFile, "cannot write {url}, because an export to {other_url} is committing");
            }
            self.delete_object(&intent.key).await?;
            tokio::time::sleep(MAX_CONFLICT_DELAY.mul_f64(rand::random())).await;
        }
    }

    /// Deletes the intents that are older than `retention` and whose query is not live, with their staging files.
    pub(crate) async fn expire_export_intents(
        &self,
        now: SystemTime,
        retention: Duration,
        is_live: impl Fn(&str) -> bool,
    ) -> Result<()> {
        for object in self.list_objects(EXPORT_INTENT_PREFIX).await? {
            if is_expired(object.last_modified, now, retention)
                && !is_live(object.location.filename().unwrap_or_default())
            {
                let store = self.clone();
                // The mount of the staging file may hang.
                tokio::spawn(async move {
                    if let Err(error) = store.discard_intent(object.location.as_ref()).await {
                        tracing::warn!("cannot delete the staging file of a lost export: {error}");
                    }
                });
            }
        }
        Ok(())
    }

    async fn discard_intent(&self, key: &str) -> Result<()> {
        if let Some(url) = self.read_intent_url(key).await?
            && let Some(path) = url.strip_prefix("file://").map(PathBuf::from)
            && path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(STAGING_NAME_PREFIX))
        {
            // `object_store` appends the suffix until the file is complete.
            let paths = [format!("{}#1", path.display()).into(), path];
            let delete_files =
                move || paths.iter().try_for_each(|path| skip_missing(std::fs::remove_file(path)).map(drop));
            let deletion = limit_file_request(&url, run_file_access(&url, delete_files)).await??;
            deletion.map_err(|source| self.build_error(key, format_args!("{url}: {source}")))?;
        }
        self.delete_object(key).await
    }

    fn create_intent(&self, query_id: QueryId) -> ExportIntent {
        ExportIntent {
            store: self.clone(),
            key: format!("{EXPORT_INTENT_PREFIX}/{query_id}"),
            pending_write: None,
        }
    }

    async fn read_intent_url(&self, key: &str) -> Result<Option<String>> {
        let intent = skip_unreadable(self.read_document::<StoredIntent>(key).await)?.flatten();
        Ok(intent.map(|intent| intent.url))
    }
}
