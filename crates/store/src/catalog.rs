//! The catalog of relations and users: a log of transactions, one object for each version.
//!
//! A transaction is validated against version `n` and commits by creating `catalog/<n + 1>`. If that key
//! exists, the transaction is validated again. Versions are never deleted, so no key is created twice.
//!
//! A table's files are written before the catalog refers to them. Its query is *pending* meanwhile, and the
//! table commits only if it still is. The collector ends that state before it deletes the files.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::TryStreamExt;
use futures::future::try_join_all;
use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{Error, Result, error};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::document::Document;
use crate::layout::{CATALOG_PREFIX, CHECKPOINT_KEY};
use crate::objects::READ_CONCURRENCY;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: u64,
    /// That of the transaction that made `version`.
    nonce: u64,
    pub relations: BTreeMap<String, Arc<Relation>>,
    pub users: BTreeMap<String, User>,
    pub pending_query_ids: BTreeSet<String>,
    /// The version at which each query ceased to be pending. A checkpoint drops the old ones that have no files.
    pub(crate) end_versions: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relation {
    pub owner: String,
    pub definition: Definition,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Definition {
    /// `columns` holds names and SQL types. If it is empty, the files decide.
    External { location: String, columns: Vec<(String, String)> },
    /// `directory` is relative to the store, so that a copy of the store is complete.
    Managed {
        directory: String,
        /// The bytes of each file, by name. Tables that earlier builds created have no such record.
        file_sizes: Option<BTreeMap<String, u64>>,
        /// Whether each file has its block checksums beside it.
        #[serde(default)]
        has_checksums: bool,
    },
    View {
        sql: String,
        column_names: Vec<String>,
        /// The columns that `column_names` renamed when the view was created, if `sql` may have a wildcard.
        #[serde(default)]
        renamed_columns: Vec<String>,
        dependencies: Vec<String>,
    },
}

impl Definition {
    /// Returns the query that wrote the files of a managed table.
    pub(crate) fn get_query_id(&self) -> Option<&str> {
        match self {
            Self::Managed { directory, .. } => directory.split(['/', '.']).nth(1),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Reader,
    Writer,
    Administrator,
}

impl Role {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Administrator => "administrator",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub role: Role,
    pub salt: Vec<u8>,
    /// SCRAM-SHA-256's `SaltedPassword`.
    pub salted_password: Vec<u8>,
    /// The default and the highest priority of the user's sessions.
    #[serde(default)]
    pub priority: UserPriority,
}

/// A value of `None` removes the entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Change {
    SetRelation { name: String, relation: Option<Arc<Relation>> },
    SetUser { name: String, user: Option<User> },
    SetPending { query_id: String, is_pending: bool },
}

#[derive(Serialize, Deserialize)]
struct Transaction {
    /// Distinguishes equal changes by two processes when a key is read back.
    nonce: u64,
    changes: Vec<Change>,
}

impl Document for Transaction {
    const KIND: &'static str = "catalog";
}

impl Catalog {
    fn apply_transaction(&mut self, transaction: Transaction) {
        self.version += 1;
        self.nonce = transaction.nonce;
        transaction.changes.into_iter().for_each(|change| self.apply_change(change));
    }

    pub(crate) fn apply_change(&mut self, change: Change) {
        match change {
            Change::SetRelation { name, relation: Some(relation) } => {
                _ = self.relations.insert(name, relation)
            }
            Change::SetRelation { name, relation: None } => _ = self.relations.remove(&name),
            Change::SetUser { name, user: Some(user) } => _ = self.users.insert(name, user),
            Change::SetUser { name, user: None } => _ = self.users.remove(&name),
            Change::SetPending { query_id, is_pending: true } => _ = self.pending_query_ids.insert(query_id),
            Change::SetPending { query_id, is_pending: false } => {
                self.pending_query_ids.remove(&query_id);
                self.end_versions.insert(query_id, self.version);
            }
        }
    }

    /// Returns the present value of the entry that `change` sets, as the change that would restore it.
    pub(crate) fn get_entry(&self, change: &Change) -> Change {
        let mut entry = change.clone();
        match &mut entry {
            Change::SetRelation { name, relation } => *relation = self.relations.get(name).cloned(),
            Change::SetUser { name, user } => *user = self.users.get(name).cloned(),
            Change::SetPending { query_id, is_pending } => {
                *is_pending = self.pending_query_ids.contains(query_id)
            }
        }
        entry
    }

    /// Returns the queries that wrote the managed tables.
    pub(crate) fn list_table_query_ids(&self) -> HashSet<String> {
        self.relations
            .values()
            .filter_map(|relation| relation.definition.get_query_id())
            .map(String::from)
            .collect()
    }
}

fn get_version_key(version: u64) -> String {
    format!("{CATALOG_PREFIX}/{version:020}")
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
        self.read_new_versions().await
    }

    async fn read_new_versions(&self) -> Result<Arc<Catalog>> {
        let known = self.get_cached_catalog();
        let (mut catalog, mut request_count) = (known.clone(), 1);
        loop {
            let last_version = catalog.version + request_count as u64;
            let keys: Vec<_> = (catalog.version + 1..=last_version).map(get_version_key).collect();
            let transactions = try_join_all(keys.iter().map(|key| self.read_document(key))).await?;
            for transaction in transactions.into_iter().map_while(|found| found) {
                Arc::make_mut(&mut catalog).apply_transaction(transaction);
            }
            if catalog.version < last_version {
                break;
            }
            request_count = READ_CONCURRENCY.min(4 * request_count);
        }
        if catalog.version > known.version {
            self.sync_directory(&get_version_key(catalog.version)).await?;
            self.verify_version(&known).await?;
        }
        Ok(self.install_catalog(catalog))
    }

    /// Loads the catalog, from the checkpoint on, and fails if the store has lost a version since the checkpoint:
    /// one that this process has read, or one that later ones follow.
    /// Reading stops at such a gap, which would hide the later tables until a new transaction filled it.
    ///
    /// After a loss is found, [`Self::read_catalog`] fails until this succeeds.
    pub async fn verify_catalog(&self) -> Result<()> {
        if self.get_cached_catalog().version == 0 {
            self.load_checkpoint().await?;
        }
        let (known, checkpoint_version) = (self.get_cached_catalog(), self.checkpoint_version.load(Relaxed));
        let offset = get_version_key(checkpoint_version).into();
        let objects: Vec<_> = self.stream_objects(CATALOG_PREFIX, Some(&offset)).try_collect().await?;
        let versions: BTreeSet<u64> =
            objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect();
        if let Some(version) =
            (checkpoint_version + 1..=known.version).find(|version| !versions.contains(version))
        {
            return Err(self.record_loss(version));
        }
        self.verify_version(&known).await?;
        let next_version = self.read_new_versions().await?.version + 1;
        if versions.last().is_some_and(|last_version| *last_version > next_version) {
            return Err(self.record_loss(next_version));
        }
        *self.catalog_error.lock() = None;
        Ok(())
    }

    /// Fails unless the store still holds the transaction that made `catalog`.
    pub(crate) async fn verify_version(&self, catalog: &Catalog) -> Result<()> {
        if catalog.version == 0 {
            return Ok(());
        }
        match self.read_document::<Transaction>(&get_version_key(catalog.version)).await? {
            Some(transaction) if transaction.nonce == catalog.nonce => Ok(()),
            _ => Err(self.record_loss(catalog.version)),
        }
    }

    fn record_loss(&self, version: u64) -> Error {
        let alternative = match version == self.checkpoint_version.load(Relaxed) {
            true => format!(", or delete {CHECKPOINT_KEY} and restart to continue without it"),
            false => String::new(),
        };
        let error = error!(
            DataCorrupted,
            "store {} has lost the committed transaction {}: restore it from a backup{alternative}",
            self.url,
            get_version_key(version)
        );
        self.catalog_error.lock().insert(error).clone()
    }

    /// Commits the changes that `plan_changes` returns for the current catalog, atomically and durably.
    /// Returns the catalog that they result in.
    pub async fn update_catalog(
        &self,
        plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>>,
    ) -> Result<Arc<Catalog>> {
        loop {
            let mut catalog = self.read_catalog().await?;
            let transaction = Transaction { nonce: rand::random(), changes: plan_changes(&catalog)? };
            if transaction.changes.is_empty() {
                return Ok(catalog);
            }
            self.verify_version(&catalog).await?;
            if self.create_document(&get_version_key(catalog.version + 1), &transaction).await?.is_none() {
                Arc::make_mut(&mut catalog).apply_transaction(transaction);
                self.install_catalog(catalog.clone());
                return Ok(catalog);
            }
        }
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
