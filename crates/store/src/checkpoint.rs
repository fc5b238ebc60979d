//! A copy of the whole catalog at one version, so that a process replays and verifies only the later ones.
//!
//! It is derived from the log, which stays complete. Any coordinator may therefore overwrite it with any
//! version, and a store without one is whole.
//!
//! A build omits the fields of the log that it does not know. A release that adds a field to the catalog must therefore
//! also change [`CHECKPOINT_KEY`], so that it never reads a checkpoint from an earlier release.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::Result;

use crate::document::{Document, skip_unreadable};
use crate::layout::CHECKPOINT_KEY;
use crate::{Catalog, Store};

/// For how many versions an ended query without files is remembered. A paused worker may still write some.
const ENDED_QUERY_VERSION_COUNT: u64 = 1000;

impl Document for Catalog {
    const KIND: &'static str = "checkpoint";
}

impl Store {
    pub(crate) async fn load_checkpoint(&self) -> Result<()> {
        if let Some(catalog) = skip_unreadable(self.read_document::<Catalog>(CHECKPOINT_KEY).await)?.flatten()
        {
            self.checkpoint_version.fetch_max(catalog.version, Relaxed);
            self.install_catalog(Arc::new(catalog));
        }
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
        self.overwrite_document(CHECKPOINT_KEY, &*catalog).await?;
        self.checkpoint_version.fetch_max(catalog.version, Relaxed);
        Ok(())
    }
}
