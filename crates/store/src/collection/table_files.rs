//! The collection of managed tables' files: those of writes that never committed, and those that a commit has removed.

use std::collections::HashSet;
use std::path::Path;
use std::{fs, io};

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::ResultTarget;
use plimsoll_storage::block_checksums::get_checksum_path;

use crate::catalog::log::{Transaction, get_version_key};
use crate::catalog::model::FileRemoval;
use crate::collection::collector::{Collector, Pass};
use crate::collection::reserve::skip_full_store;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::{remove_directory, skip_missing};
use crate::results::part_file::{get_attempt_prefix, parse_attempt_id};
use crate::{Catalog, Outcome, Store};

/// A pending table without files takes no space, and its query may only be queued on a paused coordinator. The catalog
/// may also be half restored, and a commit would fork it.
const EMPTY_TABLE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(3600);

impl Catalog {
    /// Returns the attempts whose directories have a file of a table.
    pub(crate) fn list_referenced_attempts(&self) -> HashSet<AttemptId> {
        self.list_file_keys().filter_map(|key| parse_attempt_id(key)).collect()
    }
}

/// The store may have got another disk since `catalog` was read, such as a restored backup whose tables have these files.
/// So each deletion first finds that version. In a directory, both are on one file system.
impl Store {
    async fn delete_unused_directory(&self, catalog: &Catalog, prefix: &str) -> Result<()> {
        if self.directory.is_some() {
            return self
                .delete_in_directory(catalog, prefix, |root, prefix| remove_directory(&root.join(prefix)))
                .await;
        }
        let objects = self.list_objects(prefix).await?;
        self.verify_version(catalog.version, catalog.nonce).await?;
        self.delete_objects(prefix, stream::iter(objects).map(Ok).boxed()).await
    }

    async fn delete_unused_file(&self, catalog: &Catalog, key: &str) -> Result<()> {
        if self.directory.is_some() {
            let remove_files = |root: &Path, key: &str| {
                skip_missing(fs::remove_file(root.join(key)))?;
                skip_missing(fs::remove_file(root.join(get_checksum_path(key)))).map(drop)
            };
            return self.delete_in_directory(catalog, key, remove_files).await;
        }
        self.verify_version(catalog.version, catalog.nonce).await?;
        let keys = stream::iter([key.into(), get_checksum_path(key)]).map(Ok);
        keys.try_for_each_concurrent(None, |key: String| async move { self.delete_object(&key).await }).await
    }

    /// `remove` gets the store's directory and `key`.
    async fn delete_in_directory(
        &self,
        catalog: &Catalog,
        key: &str,
        remove: fn(&Path, &str) -> io::Result<()>,
    ) -> Result<()> {
        let (key, version_key, nonce) = (key.to_owned(), get_version_key(catalog.version), catalog.nonce);
        self.access_directory("", move |root| {
            let content = fs::read(root.join(&version_key))?;
            match Transaction::decode(&content, &version_key) {
                Ok(transaction) if transaction.nonce == nonce => remove(root, &key),
                _ => Err(io::Error::other(format!("{version_key} is not the version that was read"))),
            }
        })
        .await
    }
}

impl Collector {
    /// Returns whether it has deleted a file.
    pub(super) async fn collect_tables(&mut self, pass: &mut Pass) -> Result<bool> {
        let attempts = self.store.list_attempts(ResultTarget::Table).await?;
        let catalog = self.store.read_catalog().await?;
        let mut candidates = &attempts - &catalog.list_referenced_attempts();
        let removed_keys = catalog.removed_files.keys().filter(|key| !self.deleted_keys.contains(*key));
        candidates
            .extend(removed_keys.filter_map(|key| parse_attempt_id(key)).filter(|id| attempts.contains(id)));
        let retained = self.list_retained_attempts(&catalog).await?;
        candidates.retain(|attempt_id| !retained.contains(attempt_id));
        self.add_renewed_claims(pass, ResultTarget::Table, candidates).await;
        // One commit ends them all, so that many small writes together justify the use of the reserve.
        let (mut query_ids, mut prefixes) = (Vec::new(), Vec::new());
        for query_id in &catalog.pending_query_ids {
            if let Some(own_prefixes) = self.find_abandoned_write(pass, query_id, &attempts).await? {
                query_ids.push(query_id.as_str());
                prefixes.extend(own_prefixes);
            }
        }
        if !query_ids.is_empty()
            && let Ok(reserve_user) = self.store.make_room_for_orphan(&prefixes).await
        {
            skip_full_store(self.end_pending_queries(&query_ids, reserve_user).await)?;
        }
        self.delete_unused_files(pass, &attempts).await
    }

    /// Returns the attempts that have a merged file which a backup may still need.
    async fn list_retained_attempts(&self, catalog: &Catalog) -> Result<HashSet<AttemptId>> {
        let mut attempts = HashSet::new();
        for (key, removal) in catalog.removed_files.iter() {
            if self.is_retained(removal).await? {
                attempts.extend(parse_attempt_id(key));
            }
        }
        Ok(attempts)
    }

    async fn is_retained(&self, removal: &FileRemoval) -> Result<bool> {
        let Some(deadline) = removal.retained_until else { return Ok(false) };
        Ok(self.store.estimate_time().await? < deadline)
    }

    /// Returns the directories of the pending write `query_id`, if it is abandoned.
    async fn find_abandoned_write(
        &mut self,
        pass: &Pass,
        query_id: &str,
        attempts: &HashSet<AttemptId>,
    ) -> Result<Option<Vec<String>>> {
        if pass.claims.query_ids.contains(query_id) {
            return Ok(None);
        }
        let parsed_id = query_id.parse()?;
        let outcome = skip_unreadable(self.store.read_outcome(parsed_id).await)?.flatten();
        let own_attempts = attempts.iter().filter(|attempt_id| attempt_id.query_id == parsed_id);
        let prefixes = Vec::from_iter(own_attempts.map(|&id| get_attempt_prefix(ResultTarget::Table, id)));
        let is_orphan = self.is_orphan(pass, query_id.into())
            && (!prefixes.is_empty() || self.candidate_ages[query_id] >= EMPTY_TABLE_TIMEOUT);
        Ok((outcome == Some(Outcome::Aborted) || is_orphan).then_some(prefixes))
    }

    /// Deletes each directory of `attempts` in which nothing is needed, and the removed files in the others.
    async fn delete_unused_files(&mut self, pass: &Pass, attempts: &HashSet<AttemptId>) -> Result<bool> {
        let catalog = self.store.get_cached_catalog();
        let (mut retained, mut expired_keys) = (catalog.list_referenced_attempts(), Vec::new());
        self.deleted_keys.retain(|key| catalog.removed_files.contains_key(key));
        for (key, removal) in catalog.removed_files.iter() {
            let attempt_id = parse_attempt_id(key).filter(|id| attempts.contains(id));
            let Some(attempt_id) = attempt_id.filter(|_| !self.deleted_keys.contains(key)) else { continue };
            if pass.claims.includes_file(removal) || self.is_retained(removal).await? {
                retained.insert(attempt_id);
            } else if self.is_unclaimed(pass, attempt_id, key.clone()) {
                expired_keys.push((attempt_id, key));
            }
        }
        let mut has_deleted = false;
        for &attempt_id in attempts.difference(&retained) {
            let directory = get_attempt_prefix(ResultTarget::Table, attempt_id);
            // Files that the catalog has never heard of stay: the catalog may be incomplete, as during a restore.
            let has_ended = catalog.ended_writes.contains_key(&attempt_id.query_id.to_string());
            // A temporary table is confirmed if its write is pending once its claim is stored. That claim can be later than
            // the pass that ended the write, or overwritten by it, so the files stay for another half of the timeout.
            let is_end_old =
                has_ended && self.advance_age(pass, format!("end of {directory}"), 2 * pass.dropped_elapsed);
            if self.is_unclaimed(pass, attempt_id, directory.clone()) && is_end_old {
                self.store.delete_unused_directory(&catalog, &directory).await?;
                has_deleted = true;
            }
        }
        for (_, key) in expired_keys.into_iter().filter(|(attempt_id, _)| retained.contains(attempt_id)) {
            self.store.delete_unused_file(&catalog, key).await?;
            self.deleted_keys.insert(key.clone());
            has_deleted = true;
        }
        Ok(has_deleted)
    }

    /// Returns whether the file or directory at `key` has gone unclaimed for the orphan timeout. Within that time, a
    /// statement that saw a file before its removal has written its claim.
    fn is_unclaimed(&mut self, pass: &Pass, attempt_id: AttemptId, key: String) -> bool {
        !pass.is_needed(&attempt_id.query_id.to_string()) && self.advance_age(pass, key, pass.dropped_elapsed)
    }
}
