//! Separates the catalog of a backup from the versions in it that do not continue its log.
//!
//! A directory is not listed in order, so a copy can have any subset of the versions that were committed while it was
//! made. Its destination can also hold the end of another log. A backup has no probe, and a store in use does.

use std::collections::BTreeSet;

use plimsoll_protocol::{Result, bail};

use crate::catalog::log::{Head, Transaction, get_version_key};
use crate::collection::reserve::ReserveUser;
use crate::objects::document::Document;
use crate::objects::layout::{CHECKPOINT_KEY, HEAD_KEY, PROBE_KEY, RESERVE_PREFIX};
use crate::{Catalog, Store};

impl Store {
    /// Commits an empty transaction if the store is a backup that no coordinator has used. The versions that followed
    /// it in the original store then no longer continue this log, should a later backup be copied over them.
    ///
    /// A store that has moved gets one too, so that [`Self::check_no_later_change`] finds a version of its new location.
    pub(crate) async fn start_lineage(&self) -> Result<()> {
        if !self.is_unused_backup().await?
            && self.read_last_used_url().await?.is_none_or(|url| url == *self.url)
        {
            return Ok(());
        }
        let mut catalog = self.read_catalog().await?;
        if catalog.version > 0 {
            self.append_version(&mut catalog, &[], ReserveUser::Probe).await?;
        }
        self.ensure_writable(ReserveUser::Probe).await
    }

    /// Discards what a backup's destination had committed after the backup's head, and the checkpoint of that.
    ///
    /// Those versions continue the log, as do those that the source committed during the copy, but they name another location
    /// than the head does. The head may lag, so one that names the same may be confirmed. The log starts after `start_version`.
    pub(crate) async fn discard_overwritten_log(&self, start_version: u64) -> Result<()> {
        if !self.is_unused_backup().await? {
            return Ok(());
        }
        let (mut end, checkpoint) = (self.read_head().await?, self.read_checkpoint_head().await?);
        let mut versions = self.list_versions_after(end.version).await?;
        let head_transaction = self.read_transaction(end.version).await?;
        // This follows the reads, so they show no statement of a coordinator that has started meanwhile.
        let is_backup = self.is_unused_backup().await?;
        let Some(head_transaction) = head_transaction
            .filter(|found| is_backup && found.nonce == end.nonce && end.version > start_version)
        else {
            return Ok(());
        };
        let (mut is_overwritten, mut has_kept_change) = (false, false);
        while !is_overwritten
            && versions.contains(&(end.version + 1))
            && let Some(next) = self.read_transaction(end.version + 1).await?
            && next.parent_nonce == end.nonce
        {
            is_overwritten = !next.changes.is_empty()
                && head_transaction.store_url.is_some()
                && next.store_url != head_transaction.store_url;
            if !is_overwritten {
                end = Head { version: end.version + 1, nonce: next.nonce };
                has_kept_change |= !next.changes.is_empty();
            }
        }
        // The store may have moved since such a change, which only the versions that are discarded show.
        if has_kept_change {
            self.check_no_later_change().await?;
        }
        if let Some(Head { version, nonce }) = checkpoint
            && (version > end.version
                || self.read_transaction(version).await?.is_some_and(|found| found.nonce != nonce))
        {
            tracing::warn!("deleting {CHECKPOINT_KEY}, because it is not of this backup's catalog");
            self.delete_object(CHECKPOINT_KEY).await?;
        }
        if is_overwritten {
            self.discard_versions(end, versions.split_off(&(end.version + 1))).await?;
        }
        Ok(())
    }

    /// Fails if the changes after a backup's head can be left from the store that it was copied over.
    ///
    /// That state equals a snapshot whose head lags, so only an operator can decide. The checkpoint is no evidence, since it
    /// can be left too.
    pub(crate) async fn check_no_later_change(&self) -> Result<()> {
        // Only a collector writes the reserve, so a copy alone has none.
        if !self.is_unused_backup().await? || self.list_objects(RESERVE_PREFIX).await?.is_empty() {
            return Ok(());
        }
        let (head, last_used_url) = (self.read_head().await?, self.read_last_used_url().await?);
        if self.read_transaction(head.version).await?.is_none_or(|found| found.nonce != head.nonce) {
            return Ok(());
        }
        // If the reserve is of another location than the later versions, those were committed during the copy.
        let (mut end, mut has_change, mut is_of_destination) = (head, false, last_used_url.is_none());
        while !(has_change && is_of_destination) {
            let next = self.read_transaction(end.version + 1).await?;
            let Some(next) = next.filter(|next| next.parent_nonce == end.nonce) else { return Ok(()) };
            end = Head { version: end.version + 1, nonce: next.nonce };
            has_change |= !next.changes.is_empty();
            is_of_destination |=
                next.store_url == last_used_url || next.store_url.as_deref() == Some(&self.url);
        }
        // Another coordinator may have started meanwhile.
        if self.is_unused_backup().await? {
            bail!(
                InvalidArgument,
                "store {} has no {PROBE_KEY}, and commits that are later than its {HEAD_KEY}: if a backup was copied over it, delete \
                 the versions after {}; to keep them, as in a snapshot, delete {HEAD_KEY}",
                self.url,
                get_version_key(head.version)
            );
        }
        Ok(())
    }

    /// Discards `versions`, which were listed before `catalog` was read and do not continue it, if the store is a backup.
    pub(crate) async fn trim_backup(&self, catalog: &Catalog, versions: BTreeSet<u64>) -> Result<()> {
        match self.is_unused_backup().await? {
            true => {
                self.discard_versions(Head { version: catalog.version, nonce: catalog.nonce }, versions).await
            }
            false => Ok(()),
        }
    }

    /// Replaces the versions after `end_version`, up to the last of `versions`, by empty transactions, and keeps copies.
    ///
    /// Each follows from its parent alone, so coordinators that do this at once, however late, write the same bytes, and
    /// no later commit has one of these numbers. The first is written last, so the log grows only when all are there.
    pub(crate) async fn discard_versions(
        &self,
        Head { version: end_version, mut nonce }: Head,
        versions: BTreeSet<u64>,
    ) -> Result<()> {
        let build_replacement = |version| {
            let parent_nonce = nonce;
            nonce = crc_fast::crc64_nvme(format!("{version} {nonce}").as_bytes());
            (version, Transaction { nonce, parent_nonce, ..Transaction::default() })
        };
        let last_version = versions.last().copied().unwrap_or_default();
        let replacements = Vec::from_iter((end_version + 1..=last_version).map(build_replacement));
        for (version, replacement) in replacements.into_iter().rev() {
            let key = get_version_key(version);
            if let Some(content) = self.read_object(&key).await?
                && let original = Transaction::decode(&content, &key)?
                && original.nonce != replacement.nonce
            {
                let new_key = format!("{key}.discarded-{:016x}", original.nonce);
                tracing::warn!(
                    "moving {key} to {new_key}, because it is after the end of this backup's catalog"
                );
                self.put_new(&new_key, content).await?;
            }
            self.overwrite_document(&key, &replacement).await?;
        }
        Ok(())
    }

    /// Like [`Self::is_unused_backup`], but only if the store has an object that no coordinator writes without a probe.
    pub(crate) async fn is_certain_backup(&self) -> Result<bool> {
        Ok(self.is_unused_backup().await?
            && (self.read_metadata(HEAD_KEY).await?.is_some()
                || self.read_metadata(CHECKPOINT_KEY).await?.is_some()))
    }

    pub(crate) async fn is_unused_backup(&self) -> Result<bool> {
        let probe = self.read_metadata(PROBE_KEY).await?;
        self.check_bucket_attached().await.map(|()| probe.is_none())
    }
}
