//! A copy of the whole catalog at one version, so that a process replays and verifies only the later ones.
//!
//! It is derived from the log, which stays complete. Any coordinator may therefore overwrite it with any
//! version, and a store without one is whole.
//!
//! A build omits the fields of the log that it does not know. A release that adds a field to the catalog must therefore
//! raise [`CATALOG_REVISION`], so that it replays the log instead of reading a checkpoint from an earlier release.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::Result;
use serde::{Deserialize, Serialize};

use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::CHECKPOINT_KEY;
use crate::{Catalog, Store};

/// For how many versions an ended query without files is remembered. A paused worker may still write some.
const ENDED_QUERY_VERSION_COUNT: u64 = 1000;
const CATALOG_REVISION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Checkpoint {
    #[serde(default)]
    revision: u32,
    store_url: Option<String>,
    #[serde(flatten)]
    catalog: Arc<Catalog>,
}

impl Document for Checkpoint {
    const KIND: &'static str = "checkpoint";
}

impl Store {
    pub(crate) async fn load_checkpoint(&self) -> Result<()> {
        let Some(Checkpoint { revision, store_url, mut catalog }) =
            skip_unreadable(self.read_document(CHECKPOINT_KEY).await)?.flatten()
        else {
            return Ok(());
        };
        Arc::make_mut(&mut catalog).relocate_exports(store_url.as_deref(), &self.url);
        let is_outdated = revision < CATALOG_REVISION;
        if is_outdated {
            // The checkpoint is still installed if the log has a gap before it.
            skip_unreadable(self.read_new_versions().await)?;
        }
        // An outdated checkpoint is rewritten even if no version follows it.
        self.checkpoint_version.fetch_max(catalog.version.saturating_sub(is_outdated.into()), Relaxed);
        self.install_catalog(catalog);
        Ok(())
    }

    /// Saves the cached catalog if it has changed, after removing the ended queries that no collector needs.
    ///
    /// `table_query_ids` are the queries that had table files in a listing that began after `listed_version`.
    pub(crate) async fn write_checkpoint(
        &self,
        table_query_ids: HashSet<String>,
        listed_version: u64,
    ) -> Result<()> {
        let catalog = {
            let mut cached = self.catalog.lock();
            if cached.version <= self.checkpoint_version.load(Relaxed) {
                return Ok(());
            }
            let referenced = cached.list_table_query_ids();
            Arc::make_mut(&mut cached).end_versions.retain(|query_id, version| {
                *version + ENDED_QUERY_VERSION_COUNT > listed_version
                    || table_query_ids.contains(query_id)
                    || referenced.contains(query_id)
            });
            cached.clone()
        };
        let checkpoint =
            Checkpoint { revision: CATALOG_REVISION, store_url: Some(self.url.to_string()), catalog };
        self.overwrite_document(CHECKPOINT_KEY, &checkpoint).await?;
        self.checkpoint_version.fetch_max(checkpoint.catalog.version, Relaxed);
        Ok(())
    }
}
