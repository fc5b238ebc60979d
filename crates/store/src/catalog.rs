//! The catalog of relations and users: a log of transactions, one object for each version.
//!
//! A transaction is validated against version `n` and commits by creating `catalog/<n + 1>`. If that key
//! exists, the transaction is validated again. Versions are never deleted, so no key is created twice.
//!
//! A table's files are written before the catalog refers to them. Its query is *pending* meanwhile, and the
//! table commits only if it still is. The collector ends that state before it deletes the files.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::try_join_all;
use plimsoll_protocol::{Error, Result, error};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::document::Document;

/// How many versions are requested at once when a process is behind.
const CATCH_UP_CONCURRENCY: u64 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    pub version: u64,
    /// That of the transaction that made `version`.
    nonce: u64,
    pub relations: BTreeMap<String, Arc<Relation>>,
    pub users: BTreeMap<String, User>,
    pub pending_query_ids: BTreeSet<String>,
    /// The queries that were pending once.
    pub ended_query_ids: BTreeSet<String>,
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
    External {
        location: String,
        columns: Vec<(String, String)>,
    },
    /// `directory` is relative to the store, so that a copy of the store is complete.
    Managed {
        directory: String,
        /// The bytes of each file, by name. Tables that earlier builds created have no such record.
        file_sizes: Option<BTreeMap<String, u64>>,
    },
    View {
        sql: String,
        column_names: Vec<String>,
        dependencies: Vec<String>,
    },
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
}

/// A value of `None` removes the entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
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
        for change in transaction.changes {
            match change {
                Change::SetRelation { name, relation: Some(relation) } => {
                    _ = self.relations.insert(name, relation)
                }
                Change::SetRelation { name, relation: None } => _ = self.relations.remove(&name),
                Change::SetUser { name, user: Some(user) } => _ = self.users.insert(name, user),
                Change::SetUser { name, user: None } => _ = self.users.remove(&name),
                Change::SetPending { query_id, is_pending: true } => {
                    _ = self.pending_query_ids.insert(query_id)
                }
                Change::SetPending { query_id, is_pending: false } => {
                    self.pending_query_ids.remove(&query_id);
                    self.ended_query_ids.insert(query_id);
                }
            }
        }
    }
}

pub(crate) const CATALOG_PREFIX: &str = "catalog";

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
        let mut catalog = self.get_cached_catalog();
        let mut request_count = 1;
        loop {
            let keys: Vec<_> =
                (1..=request_count).map(|step| get_version_key(catalog.version + step)).collect();
            let transactions = try_join_all(keys.iter().map(|key| self.read_document(key))).await?;
            let transactions: Vec<Transaction> = transactions.into_iter().map_while(|found| found).collect();
            let is_current = transactions.len() < keys.len();
            if !transactions.is_empty() {
                self.sync_directory(&keys[0]).await?;
                self.verify_version(&catalog).await?;
                catalog = self.install_transactions(catalog, transactions);
            }
            if is_current {
                return Ok(catalog);
            }
            request_count = CATCH_UP_CONCURRENCY;
        }
    }

    /// Fails if the store has lost a version that this process has read, or one that later ones follow.
    /// Reading stops at such a gap, which would hide the later tables until a new transaction filled it.
    ///
    /// After a loss is found, [`Self::read_catalog`] fails until this succeeds.
    pub async fn verify_catalog(&self) -> Result<()> {
        let known = self.get_cached_catalog();
        let objects = self.list_objects(CATALOG_PREFIX).await?;
        let versions: BTreeSet<u64> =
            objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect();
        if let Some(version) = (1..=known.version).find(|version| !versions.contains(version)) {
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
        let error = error!(
            DataCorrupted,
            "store {} has lost the committed transaction {}: restore it from a backup",
            self.url,
            get_version_key(version)
        );
        self.catalog_error.lock().insert(error).clone()
    }

    /// Commits the changes that `plan_changes` returns for the current catalog, atomically and durably.
    pub async fn update_catalog(&self, plan_changes: impl Fn(&Catalog) -> Result<Vec<Change>>) -> Result<()> {
        loop {
            let catalog = self.read_catalog().await?;
            let transaction = Transaction { nonce: rand::random(), changes: plan_changes(&catalog)? };
            if transaction.changes.is_empty() {
                return Ok(());
            }
            self.verify_version(&catalog).await?;
            if self.create_document(&get_version_key(catalog.version + 1), &transaction).await?.is_none() {
                self.install_transactions(catalog, vec![transaction]);
                return Ok(());
            }
        }
    }

    fn install_transactions(&self, base: Arc<Catalog>, transactions: Vec<Transaction>) -> Arc<Catalog> {
        let mut catalog = Arc::unwrap_or_clone(base);
        transactions.into_iter().for_each(|transaction| catalog.apply_transaction(transaction));
        let mut cached = self.catalog.lock();
        if catalog.version > cached.version {
            *cached = Arc::new(catalog);
        }
        cached.clone()
    }
}
