//! A copy of the whole catalog at one version, so that a process replays and verifies only the later ones.
//!
//! It is derived from the log, which stays complete. Any coordinator may therefore overwrite it with any
//! version, and a store without one is whole.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::Result;
use plimsoll_protocol::result::ResultTarget;
use serde::{Deserialize, Serialize};

use crate::catalog::log::Head;
use crate::objects::document::{Document, FORMAT_VERSION, skip_unreadable};
use crate::objects::layout::CHECKPOINT_KEY;
use crate::objects::permissions::replace_private_file;
use crate::results::part_file::parse_attempt_id;
use crate::{Catalog, Store};

/// For how many versions an ended query without files is remembered. A paused worker may still write some.
const ENDED_QUERY_VERSION_COUNT: u64 = 1000;

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    store_url: String,
    catalog: Arc<Catalog>,
}

impl Document for Checkpoint {
    const KIND: &'static str = "checkpoint";
    const VERSION: u32 = FORMAT_VERSION;
}

impl Store {
    /// Returns the version that the checkpoint is a copy of.
    pub(crate) async fn read_checkpoint_head(&self) -> Result<Option<Head>> {
        let checkpoint = skip_unreadable(self.read_document::<Checkpoint>(CHECKPOINT_KEY).await)?.flatten();
        Ok(checkpoint
            .map(|Checkpoint { catalog, .. }| Head { version: catalog.version, nonce: catalog.nonce }))
    }

    pub(crate) async fn load_checkpoint(&self) -> Result<()> {
        let checkpoint = skip_unreadable(self.read_document(CHECKPOINT_KEY).await)?.flatten();
        if let Some(Checkpoint { store_url, mut catalog }) = checkpoint {
            Arc::make_mut(&mut catalog).relocate_exports(Some(&store_url), &self.url);
            self.checkpoint_version.fetch_max(catalog.version, Relaxed);
            self.install_catalog(catalog);
        }
        Ok(())
    }

    /// Saves the cached catalog unless the checkpoint has it, without the ended queries and removed files that no collector needs.
    /// `deleted_keys` are the files that were deleted from directories that still exist.
    pub(crate) async fn write_checkpoint(&self, deleted_keys: &HashSet<String>) -> Result<()> {
        let listed_version = self.get_cached_catalog().version;
        // The store can lose a write, and another coordinator can overwrite it with an older version.
        if listed_version <= self.checkpoint_version.load(Relaxed)
            && listed_version <= self.read_checkpoint_head().await?.unwrap_or_default().version
        {
            return Ok(());
        }
        let mut attempts = self.list_attempts(ResultTarget::Table).await?;
        let catalog = {
            let mut cached = self.catalog.lock();
            let catalog = Arc::make_mut(&mut cached);
            // A directory can be absent until it is restored from a backup.
            attempts.extend(catalog.list_referenced_attempts());
            Arc::make_mut(&mut catalog.removed_files).retain(|key, removal| {
                removal.version > listed_version
                    || parse_attempt_id(key).is_some_and(|id| attempts.contains(&id))
                        && !deleted_keys.contains(key)
            });
            let query_ids: HashSet<_> = attempts.iter().map(|id| id.query_id.to_string()).collect();
            catalog.ended_writes.retain(|query_id, write| {
                write.version + ENDED_QUERY_VERSION_COUNT > listed_version || query_ids.contains(query_id)
            });
            cached.clone()
        };
        let checkpoint = Checkpoint { store_url: self.url.to_string(), catalog };
        let content = checkpoint.encode()?;
        match self.directory {
            // It has the salted passwords, and is in no private subdirectory.
            Some(_) => {
                self.access_directory(CHECKPOINT_KEY, move |path| replace_private_file(path, &content))
                    .await?
            }
            None => self.overwrite_object(CHECKPOINT_KEY, content).await?,
        }
        self.checkpoint_version.fetch_max(checkpoint.catalog.version, Relaxed);
        Ok(())
    }
}
