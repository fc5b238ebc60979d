//! The catalog's log: a chain of transactions, one object for each version.
//!
//! A transaction is validated against version `n` and commits by creating `catalog/<n + 1>`. If that key
//! exists, the transaction is validated again. Versions are never deleted, so no key is created twice.
//!
//! A store can lose an object, and a missing version looks like the end of the log. Each transaction therefore names its
//! parent, and the *head* names a version that the log has reached.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::future::try_join_all;
use futures::{FutureExt, TryStreamExt, join, try_join};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result, error};
use plimsoll_storage::prioritize_requests;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::catalog::commit_queue::QueuePosition;
use crate::collection::reserve::ReserveUser;
use crate::objects::READ_CONCURRENCY;
use crate::objects::document::{Document, FORMAT_VERSION, skip_unreadable};
use crate::objects::layout::{CATALOG_PREFIX, CHECKPOINT_KEY, EXPORT_PREFIX, HEAD_KEY};
use crate::{Catalog, Change, Definition, Store};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Transaction {
    /// Distinguishes equal changes by two processes when a key is read back.
    pub nonce: u64,
    /// That of the previous version.
    #[serde(default)]
    pub parent_nonce: u64,
    /// Where the store was, unless the transaction replaces a discarded one.
    pub store_url: Option<String>,
    /// Each is a [`Change`]. They are decoded only if the transaction continues the log.
    pub changes: Vec<Value>,
}

impl Document for Transaction {
    const KIND: &'static str = "catalog";
    const VERSION: u32 = FORMAT_VERSION;
    /// The nonces are all that is read of the version before the log's start, and of those that a backup was copied over.
    const MIN_VERSION: u32 = 1;
}

/// Overwritten after each commit. Writes can fail or overtake each other, so it is a lower bound.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub version: u64,
    pub nonce: u64,
}

impl Document for Head {
    const KIND: &'static str = "head";
}

impl Catalog {
    fn apply_transaction(&mut self, transaction: Transaction, store_url: &str) -> serde_json::Result<()> {
        self.version += 1;
        self.nonce = transaction.nonce;
        for change in transaction.changes {
            self.apply_change(serde_json::from_value(change)?);
        }
        self.relocate_exports(transaction.store_url.as_deref(), store_url);
        Ok(())
    }

    /// Makes the external tables over the exports of a store at `previous_url` follow the store to `store_url`.
    pub(crate) fn relocate_exports(&mut self, previous_url: Option<&str>, store_url: &str) {
        let Some(previous_url) = previous_url.filter(|url| *url != store_url) else { return };
        for relation in self.relations.values_mut().flat_map(BTreeMap::values_mut) {
            if matches!(relation.definition, Definition::External { .. })
                && let Definition::External { location, .. } = &mut Arc::make_mut(relation).definition
            {
                relocate_export(location, previous_url, store_url);
            }
        }
    }
}

pub(crate) fn relocate_export(location: &mut String, previous_url: &str, store_url: &str) {
    if let Some(key) = location.strip_prefix(previous_url).and_then(|path| path.strip_prefix('/'))
        && key.split('/').next() == Some(EXPORT_PREFIX)
    {
        *location = format!("{store_url}/{key}");
    }
}

pub(crate) fn get_version_key(version: u64) -> String {
    format!("{CATALOG_PREFIX}/{version:020}")
}

/// The transaction's checksum has matched, so it is not damaged.
fn build_format_error(version: u64, source: serde_json::Error) -> Error {
    error!(
        Unsupported,
        "store object {} needs a newer build of this coordinator: {source}",
        get_version_key(version)
    )
}

impl Store {
    /// Returns the newest version that this process has seen.
    pub fn get_cached_catalog(&self) -> Arc<Catalog> {
        self.catalog.lock().clone()
    }

    /// Returns a catalog with every transaction that committed before the call.
    pub async fn read_catalog(&self) -> Result<Arc<Catalog>> {
        if let Some(error) = self.catalog_error.lock().clone() {
            return Err(error);
        }
        match self.limit_stall(false, Box::pin(self.read_new_versions())).await? {
            (catalog, false) => Ok(catalog),
            (catalog, true) => Err(self.record_loss(catalog.version)),
        }
    }

    /// Reads until a version is missing or has another parent. Also returns whether it was the latter.
    pub(crate) async fn read_new_versions(&self) -> Result<(Arc<Catalog>, bool)> {
        let known = self.get_cached_catalog();
        let (mut catalog, mut request_count, mut is_forked) = (known.clone(), 1, false);
        loop {
            let last_version = catalog.version + request_count as u64;
            let reads = (catalog.version + 1..=last_version).map(|version| self.read_transaction(version));
            for transaction in try_join_all(reads).await?.into_iter().map_while(|found| found) {
                is_forked = transaction.parent_nonce != catalog.nonce;
                if is_forked {
                    break;
                }
                let catalog = Arc::make_mut(&mut catalog);
                catalog
                    .apply_transaction(transaction, &self.url)
                    .map_err(|source| build_format_error(catalog.version, source))?;
            }
            if catalog.version < last_version {
                break;
            }
            request_count = READ_CONCURRENCY.min(4 * request_count);
        }
        self.check_bucket_attached().await?;
        if catalog.version > known.version {
            self.sync_directory(&get_version_key(catalog.version)).await?;
            self.verify_version(known.version, known.nonce).await?;
        }
        Ok((self.install_catalog(catalog), is_forked))
    }

    /// Reads the new versions, and fails if the store has lost a version since the checkpoint:
    /// one that this process has read, that the head includes, or that later ones follow.
    ///
    /// After a loss is found, [`Self::read_catalog`] fails until this succeeds. If `is_starting`, the store may be a backup.
    pub(crate) async fn verify_log(&self, is_starting: bool) -> Result<()> {
        let head = self.read_head().await?;
        let (known, checkpoint_version) = (self.get_cached_catalog(), self.checkpoint_version.load(Relaxed));
        let mut versions = self.list_versions_after(checkpoint_version).await?;
        if let Some(version) =
            (checkpoint_version + 1..=known.version).find(|version| !versions.contains(version))
        {
            self.check_bucket_attached().await?;
            return Err(self.record_loss(version));
        }
        self.verify_version(known.version, known.nonce).await?;
        let (catalog, is_forked) = self.read_new_versions().await?;
        let lost_version = if is_forked { catalog.version } else { catalog.version + 1 };
        if catalog.version < head.version || (is_forked && head.version == 0) {
            return Err(self.record_loss(lost_version));
        }
        if head.version >= checkpoint_version {
            self.verify_version(head.version, head.nonce).await?;
        }
        let later_versions = versions.split_off(&(catalog.version + 1));
        if let Some(&last_version) = later_versions.last() {
            if is_starting {
                self.trim_backup(&catalog, later_versions).await?;
            }
            if !is_starting || self.read_new_versions().await?.0.version < last_version {
                return Err(self.record_loss(lost_version));
            }
        }
        *self.catalog_error.lock() = None;
        Ok(())
    }

    pub(crate) async fn list_versions_after(&self, version: u64) -> Result<BTreeSet<u64>> {
        let offset = get_version_key(version).into();
        let objects: Vec<_> = self.stream_objects(CATALOG_PREFIX, Some(&offset)).try_collect().await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }

    /// Returns false if later versions than `catalog` were found. Fails if the store has lost its version or the next.
    pub(crate) async fn verify_log_end(&self, catalog: &Catalog) -> Result<bool> {
        let later_key = get_version_key(catalog.version + 2);
        let (head, later_object, ()) = try_join!(
            self.read_head(),
            self.read_metadata(&later_key),
            self.verify_version(catalog.version, catalog.nonce)
        )?;
        if head.version == catalog.version && head.nonce != catalog.nonce {
            return Err(self.record_loss(catalog.version));
        }
        let reached_version = head.version.max(later_object.map_or(0, |_| catalog.version + 2));
        if reached_version <= catalog.version {
            return Ok(true);
        }
        match self.read_catalog().await?.version {
            version if version < reached_version => Err(self.record_loss(version + 1)),
            _ => Ok(false),
        }
    }

    pub(crate) async fn verify_version(&self, version: u64, nonce: u64) -> Result<()> {
        if version == 0 || self.read_transaction(version).await?.is_some_and(|found| found.nonce == nonce) {
            return Ok(());
        }
        self.check_bucket_attached().await?;
        Err(self.record_loss(version))
    }

    /// Fails unless the store has the newest version that this process has seen. So it is not on an old disk.
    pub(crate) async fn verify_cached_version(&self) -> Result<()> {
        let catalog = self.get_cached_catalog();
        self.verify_version(catalog.version, catalog.nonce).await
    }

    pub(crate) async fn read_transaction(&self, version: u64) -> Result<Option<Transaction>> {
        self.read_document(&get_version_key(version)).await
    }

    /// Returns a random number that all coordinators share, no client sees, and neither a commit nor a restore changes.
    /// A store without the catalog's first version has none.
    pub async fn read_secret(&self) -> Result<Option<u64>> {
        if self.first_nonce.get().is_none()
            && self.get_cached_catalog().version > 0
            && let Some(transaction) = self.read_transaction(1).await?
        {
            _ = self.first_nonce.set(transaction.nonce);
        }
        Ok(self.first_nonce.get().copied())
    }

    pub(crate) async fn read_head(&self) -> Result<Head> {
        Ok(skip_unreadable(self.read_document(HEAD_KEY).await)?.flatten().unwrap_or_default())
    }

    fn record_loss(&self, version: u64) -> Error {
        self.catalog_error.lock().insert(self.build_loss_error(version)).clone()
    }

    pub(crate) fn build_loss_error(&self, version: u64) -> Error {
        error!(
            DataCorrupted,
            "store {} has lost the committed transaction {}: restore it from a backup, or delete all later versions, \
             {HEAD_KEY} and {CHECKPOINT_KEY}, and restart every coordinator to continue without them",
            self.url,
            get_version_key(version)
        )
    }

    /// Commits the changes that `plan_changes` returns for the current catalog, atomically and durably.
    /// Returns the catalog that they result in.
    ///
    /// No commit is in doubt during a call of `plan_changes`, or before the first. It is called repeatedly while
    /// this waits for other processes.
    pub async fn update_catalog(
        &self,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>>,
    ) -> Result<Arc<Catalog>> {
        self.update_catalog_with_reserve(ReserveUser::Probe, plan_changes).await
    }

    /// Like [`Self::update_catalog`], but in a full store it may use at least the reserve of `reserve_user`.
    pub(crate) async fn update_catalog_with_reserve(
        &self,
        reserve_user: ReserveUser,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>>,
    ) -> Result<Arc<Catalog>> {
        self.commit_planned_changes(reserve_user, move |catalog| std::future::ready(plan_changes(&catalog)))
            .await
    }

    /// Like [`Self::update_catalog`], for a plan that needs the store. This process commits nothing else meanwhile.
    pub async fn update_catalog_asynchronously<Planning: Future<Output = Result<Vec<Change>>>>(
        &self,
        plan_changes: impl Fn(Arc<Catalog>) -> Planning,
    ) -> Result<Arc<Catalog>> {
        let plan_changes = move |catalog| self.limit_stall(false, Box::pin(plan_changes(catalog)));
        self.commit_planned_changes(ReserveUser::Probe, plan_changes).await
    }

    async fn commit_planned_changes<Planning: Future<Output = Result<Vec<Change>>>>(
        &self,
        reserve_user: ReserveUser,
        plan_changes: impl Fn(Arc<Catalog>) -> Planning,
    ) -> Result<Arc<Catalog>> {
        let mut position = self.limit_stall(false, QueuePosition::wait_for_local_turn(self).map(Ok)).await?;
        loop {
            let mut catalog = self.read_catalog().await?;
            let changes = plan_changes(catalog.clone()).await?;
            if changes.is_empty() {
                return Ok(catalog);
            }
            let reserve_user = reserve_user.max(ReserveUser::find_for_commit(&catalog, &changes));
            let reads = async { try_join!(self.verify_log_end(&catalog), position.count_predecessors()) };
            let (is_newest, predecessor_count) = self.limit_stall(false, Box::pin(reads)).await?;
            if is_newest
                && predecessor_count == 0
                && self.append_version(&mut catalog, &changes, reserve_user).await?
            {
                return Ok(catalog);
            }
            self.limit_stall(false, position.wait_for_retry(catalog.version, predecessor_count).map(Ok))
                .await?;
        }
    }

    /// Commits `changes` and applies them to `catalog`. Returns false if another transaction has taken the version.
    pub(crate) async fn append_version(
        &self,
        catalog: &mut Arc<Catalog>,
        changes: &[Change],
        reserve_user: ReserveUser,
    ) -> Result<bool> {
        let version = catalog.version + 1;
        let convert_error = |source| build_format_error(version, source);
        let changes =
            changes.iter().map(serde_json::to_value).collect::<Result<_, _>>().map_err(convert_error)?;
        let transaction = Transaction {
            nonce: rand::random(),
            parent_nonce: catalog.nonce,
            store_url: Some(self.url.to_string()),
            changes,
        };
        let (key, parent) =
            (get_version_key(version), Head { version: catalog.version, nonce: catalog.nonce });
        if self
            .create_confirmed_document(&key, &transaction, reserve_user, || self.check_parent(parent))
            .await?
            .is_some()
        {
            return Ok(false);
        }
        Arc::make_mut(catalog).apply_transaction(transaction, &self.url).map_err(convert_error)?;
        self.install_catalog(catalog.clone());
        join!(self.write_head(catalog), self.save_store_record());
        Ok(true)
    }

    /// Fails unless the store has `parent`. A write can outlast an outage, after which the store may have another disk.
    async fn check_parent(&self, parent: Head) -> Result<()> {
        if parent.version == 0 {
            return self.check_bucket_attached().await;
        }
        match self.read_transaction(parent.version).await? {
            Some(found) if found.nonce == parent.nonce => Ok(()),
            _ => Err(self
                .build_error(&get_version_key(parent.version), "the previous version is missing or differs")),
        }
    }

    async fn write_head(&self, catalog: &Catalog) {
        let head = Head { version: catalog.version, nonce: catalog.nonce };
        let is_recorded = || async { Ok(self.read_head().await?.version >= head.version) };
        let write = self.await_reply_or_effect(self.overwrite_document(HEAD_KEY, &head), is_recorded);
        if let Err(error) = self.limit_stall(true, Box::pin(prioritize_requests(write))).await {
            tracing::warn!("cannot record the catalog's head: {error}");
        }
    }

    /// Repeats a write of the head that has failed or was overtaken, since a restore can end the log there.
    pub(crate) async fn repair_head(&self) -> Result<()> {
        let (version, head) = (self.get_cached_catalog().version, self.read_head().await?);
        // A commit of this process that is in progress writes the head itself.
        if (1..version).contains(&head.version) && self.commit_lock.try_lock().is_ok() {
            self.write_head(&*self.read_catalog().await?).await;
        }
        Ok(())
    }

    /// Returns the error for a request for the rows of a query that wrote a table. It tells the commit's outcome.
    pub(crate) async fn build_table_query_error(&self, query_id: QueryId) -> Result<Error> {
        let (catalog, id_text) = (self.read_catalog().await?, query_id.to_string());
        Ok(if catalog.has_committed_write(&id_text) {
            error!(InvalidArgument, "query {query_id} wrote a table, and has no rows")
        } else if catalog.pending_query_ids.contains(&id_text) {
            error!(
                UndefinedObject,
                "query {query_id} has no saved result: its table is not committed, but may yet be"
            )
        } else {
            error!(
                UndefinedObject,
                "query {query_id} has no saved result: its table was not committed, or has expired"
            )
        })
    }

    /// Returns the newer of `catalog` and the cached one, and caches it.
    pub(crate) fn install_catalog(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        let mut cached = self.catalog.lock();
        if catalog.version > cached.version {
            *cached = catalog;
        }
        cached.clone()
    }
}
