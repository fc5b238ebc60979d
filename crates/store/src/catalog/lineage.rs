//! Separates the catalog of a backup from the versions in it that do not continue its log.
//!
//! A directory is not listed in order, so a copy can have any subset of the versions that were committed while it was
//! made. Its destination can also hold the end of another log. A backup has no probe, and a store in use does.

use std::collections::BTreeSet;
use std::time::Duration;

use plimsoll_protocol::Result;

use crate::catalog::log::{Head, Transaction, get_version_key};
use crate::history::keys::convert_to_microseconds;
use crate::objects::layout::{CHECKPOINT_KEY, HEAD_KEY, PROBE_KEY};
use crate::{Catalog, Store};

/// That of modification times in a bucket.
const TIME_RESOLUTION: Duration = Duration::from_secs(1);

impl Store {
    /// Commits an empty transaction if the store is a backup that no coordinator has used. The versions that followed
    /// it in the original store then no longer continue this log, should a later backup be copied over them.
    pub async fn start_lineage(&self) -> Result<()> {
        if self.get_cached_catalog().version > 0 && self.is_unused_backup().await? {
            let mut catalog = self.read_catalog().await?;
            // The commit needs the store's time, and a probe before it would mark the backup as used.
            self.overwrite_document(HEAD_KEY, &Head { version: catalog.version, nonce: catalog.nonce })
                .await?;
            self.read_clock(HEAD_KEY).await?;
            self.append_version(&mut catalog, &[]).await?;
        }
        Ok(())
    }

    /// Discards `versions`, which were listed before `catalog` was read and do not continue it, if the store is a backup.
    pub(crate) async fn trim_backup(&self, catalog: &Catalog, versions: BTreeSet<u64>) -> Result<()> {
        for &version in &versions {
            // An earlier release may have used the store without writing a probe.
            if self.read_transaction(version).await?.is_some_and(|found| found.parent_nonce.is_none()) {
                return Ok(());
            }
        }
        match self.is_unused_backup().await? {
            true => self.discard_versions((catalog.version, catalog.nonce), versions).await,
            false => Ok(()),
        }
    }

    /// Discards the end of an earlier release's log that a backup was copied over.
    ///
    /// Its versions name no parent. But a copy is never older than its original, so one whose object is older than the
    /// commit of the version before it cannot have followed that.
    pub(crate) async fn discard_earlier_lineage(&self) -> Result<()> {
        let head = self.read_head().await?;
        if head.version == 0 || !self.is_unused_backup().await? {
            return Ok(());
        }
        let (mut version, versions) = (head.version, self.list_versions_after(head.version).await?);
        let Some(mut parent) =
            self.read_transaction(version).await?.filter(|found| found.nonce == head.nonce)
        else {
            return Ok(());
        };
        loop {
            match self.read_transaction(version + 1).await? {
                Some(next) if next.parent_nonce == Some(parent.nonce) => {
                    (version, parent) = (version + 1, next)
                }
                Some(Transaction { parent_nonce: None, .. }) => break,
                _ => return Ok(()),
            }
        }
        // The comparison of the two objects holds even if the destination's clock is behind the store's.
        let parent_time = self.read_version_time(version).await?.min(parent.committed_at);
        let next_time = self.read_version_time(version + 1).await?;
        match next_time.zip(parent_time) {
            Some((time, parent_time)) if time + (TIME_RESOLUTION.as_micros() as u64) < parent_time => {
                self.discard_versions((version, parent.nonce), versions).await
            }
            _ => Ok(()),
        }
    }

    /// Replaces the versions after `end_version`, up to the last of `versions`, by empty transactions, and keeps copies.
    ///
    /// Each follows from its parent alone, so coordinators that do this at once, however late, write the same bytes, and
    /// no later commit has one of these numbers. The first is written last, so the log grows only when all are there.
    async fn discard_versions(
        &self,
        (end_version, mut nonce): (u64, u64),
        versions: BTreeSet<u64>,
    ) -> Result<()> {
        let build_replacement = |version| {
            let parent_nonce = Some(nonce);
            nonce = crc_fast::crc64_nvme(format!("{version} {nonce}").as_bytes());
            (version, Transaction { nonce, parent_nonce, ..Transaction::default() })
        };
        let last_version = versions.last().copied().unwrap_or_default();
        let replacements = Vec::from_iter((end_version + 1..=last_version).map(build_replacement));
        for (version, replacement) in replacements.into_iter().rev() {
            let key = get_version_key(version);
            let original = self.read_transaction(version).await?;
            if let Some(original) = original.filter(|original| original.nonce != replacement.nonce) {
                let new_key = format!("{key}.discarded-{:016x}", original.nonce);
                tracing::warn!(
                    "moving {key} to {new_key}, because it is after the end of this backup's catalog"
                );
                self.overwrite_document(&new_key, &original).await?;
            }
            self.overwrite_document(&key, &replacement).await?;
        }
        Ok(())
    }

    /// Like [`Self::is_unused_backup`], but false for a store of 7eb0671, which can be in use without a probe. Later releases
    /// write one before the head or the checkpoint.
    pub(crate) async fn is_certain_backup(&self) -> Result<bool> {
        Ok(self.is_unused_backup().await?
            && (self.read_metadata(HEAD_KEY).await?.is_some()
                || self.read_metadata(CHECKPOINT_KEY).await?.is_some()))
    }

    async fn is_unused_backup(&self) -> Result<bool> {
        Ok(self.read_metadata(PROBE_KEY).await?.is_none())
    }

    /// Returns the modification time of a version's object, in microseconds since the Unix epoch.
    async fn read_version_time(&self, version: u64) -> Result<Option<u64>> {
        let metadata = self.read_metadata(&get_version_key(version)).await?;
        Ok(metadata.map(|metadata| convert_to_microseconds(metadata.last_modified.into())))
    }
}
