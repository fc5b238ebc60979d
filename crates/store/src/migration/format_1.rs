//! Reads a catalog of format 1, and ends its log.
//!
//! Three releases wrote that format, and each omitted the fields that it did not know.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::UserPriority;
use serde::Deserialize;

use crate::catalog::log::{Head, get_version_key, relocate_export};
use crate::collection::reserve::ReserveUser;
use crate::history::keys::convert_to_microseconds;
use crate::objects::READ_CONCURRENCY;
use crate::objects::document::{Document, FORMAT_VERSION, has_version, skip_unreadable};
use crate::objects::layout::CHECKPOINT_KEY;
use crate::{BOOTSTRAP_USER, Role, Store};

/// That of modification times in a bucket.
const TIME_RESOLUTION: Duration = Duration::from_secs(1);

/// Also the content of a checkpoint.
#[derive(Default, Deserialize)]
pub struct Catalog {
    #[serde(flatten)]
    pub head: Head,
    store_url: Option<String>,
    pub relations: BTreeMap<String, Relation>,
    pub users: BTreeMap<String, User>,
    pub pending_query_ids: BTreeSet<String>,
    pub end_versions: BTreeMap<String, u64>,
    /// The directories of all tables that have ever been committed.
    #[serde(skip)]
    pub committed_directories: BTreeSet<String>,
    /// Whether 73f8706 or edab888 has run on the store.
    #[serde(skip)]
    pub was_upgraded: bool,
    /// That of the transaction at `head`.
    #[serde(skip)]
    committed_at: Option<u64>,
}

impl Document for Catalog {
    const KIND: &'static str = "checkpoint";
}

#[derive(Deserialize)]
pub struct Relation {
    pub owner: String,
    pub definition: Definition,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Definition {
    External { location: String, columns: Vec<(String, String)>, has_column_list: Option<bool> },
    Managed(Table),
    View(View),
}

#[derive(Deserialize)]
pub struct Table {
    pub directory: String,
    pub file_sizes: Option<BTreeMap<String, u64>>,
    #[serde(default)]
    pub has_checksums: bool,
    #[serde(default)]
    pub variable_scales: BTreeMap<String, String>,
}

#[derive(Deserialize)]
pub struct View {
    pub sql: String,
    pub column_names: Vec<String>,
    /// Only 7eb0671 omits it.
    pub renamed_columns: Option<Vec<String>>,
    pub dependencies: Vec<String>,
    /// Only edab888 sets it.
    #[serde(default)]
    pub has_standard_names: bool,
    pub time_zone: Option<String>,
}

#[derive(Deserialize)]
pub struct User {
    pub role: Role,
    pub salt: Vec<u8>,
    pub salted_password: Vec<u8>,
    pub priority: Option<UserPriority>,
    pub created_at: Option<u64>,
}

#[derive(Deserialize)]
#[serde(tag = "change")]
enum Change {
    #[serde(rename = "set_relation")]
    Relation { name: String, relation: Option<Relation> },
    #[serde(rename = "set_user")]
    User { name: String, user: Option<User> },
    #[serde(rename = "set_pending")]
    Pending { query_id: String, is_pending: bool },
}

/// Only edab888 wrote the optional fields.
#[derive(Deserialize)]
struct Transaction {
    nonce: u64,
    parent_nonce: Option<u64>,
    store_url: Option<String>,
    /// A lower bound, in microseconds since the Unix epoch on the store's clock.
    committed_at: Option<u64>,
    changes: Vec<Change>,
}

impl Document for Transaction {
    const KIND: &'static str = "catalog";
}

/// What follows the last version that a replay has applied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LogEnd {
    Absent,
    Seal,
    /// A version with another parent.
    Fork,
    /// A version that names no parent, and that is older than the one before it.
    Abandoned,
}

impl Catalog {
    fn apply_transaction(&mut self, transaction: Transaction, store_url: &str) {
        self.head = Head { version: self.head.version + 1, nonce: transaction.nonce };
        self.committed_at = transaction.committed_at;
        self.was_upgraded |= transaction.parent_nonce.is_some();
        transaction.changes.into_iter().for_each(|change| self.apply_change(change));
        self.relocate_exports(transaction.store_url.as_deref(), store_url);
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Relation { name, relation: Some(relation) } => {
                if let Definition::Managed(table) = &relation.definition {
                    self.committed_directories.insert(table.directory.clone());
                }
                self.relations.insert(name, relation);
            }
            Change::Relation { name, relation: None } => _ = self.relations.remove(&name),
            Change::User { name, user: Some(mut user) } => {
                if let Some(previous) = self.users.get(&name) {
                    user.priority = user.priority.or(previous.priority);
                    user.created_at = user.created_at.or(previous.created_at);
                }
                self.users.insert(name, user);
            }
            Change::User { name, user: None } => {
                self.users.remove(&name);
                // Only edab888 did this in the same transaction. A later user of the name must not own them.
                for relation in self.relations.values_mut().filter(|relation| relation.owner == name) {
                    relation.owner = BOOTSTRAP_USER.into();
                }
            }
            Change::Pending { query_id, is_pending: true } => _ = self.pending_query_ids.insert(query_id),
            Change::Pending { query_id, is_pending: false } => {
                self.pending_query_ids.remove(&query_id);
                self.end_versions.insert(query_id, self.head.version);
            }
        }
    }

    fn relocate_exports(&mut self, previous_url: Option<&str>, store_url: &str) {
        let Some(previous_url) = previous_url.filter(|url| *url != store_url) else { return };
        for relation in self.relations.values_mut() {
            if let Definition::External { location, .. } = &mut relation.definition {
                relocate_export(location, previous_url, store_url);
            }
        }
    }
}

impl Store {
    /// Ensures that a transaction of format 2 follows the last of format 1, and returns the catalog before it.
    /// It writes nothing if the store has lost a version.
    pub(super) async fn seal_format_1_log(&self) -> Result<Catalog> {
        let head = self.read_head().await?;
        let mut checkpoint = skip_unreadable(self.read_document::<Catalog>(CHECKPOINT_KEY).await)?.flatten();
        let mut catalog = Catalog { was_upgraded: checkpoint.is_some(), ..Catalog::default() };
        loop {
            // Both precede the replay, so they show nothing of what another coordinator does after a seal that it misses.
            let is_backup = self.is_unused_backup().await?;
            let mut versions = self.list_versions_after(catalog.head.version).await?;
            let last_version = versions.last().copied().unwrap_or_default().max(catalog.head.version);
            let backup_head = Some(head).filter(|head| is_backup && head.version > 0);
            let log_end = self.replay_format_1_log(&mut catalog, last_version + 1, backup_head).await?;
            let end = catalog.head;
            // The log has attributes that an earlier release's checkpoint omits, so the checkpoint only bridges a gap.
            if let Some(mut newer) = checkpoint.take_if(|checkpoint| checkpoint.head.version > end.version) {
                self.verify_version(newer.head.version, newer.head.nonce).await?;
                newer.relocate_exports(newer.store_url.clone().as_deref(), &self.url);
                catalog = Catalog { was_upgraded: true, ..newer };
                continue;
            }
            let later_versions = versions.split_off(&(end.version + 1));
            let loss_error = || self.build_loss_error(end.version + u64::from(log_end != LogEnd::Fork));
            if log_end == LogEnd::Seal {
                return Ok(catalog);
            } else if end.version < head.version || (log_end == LogEnd::Fork && head.version == 0) {
                return Err(loss_error());
            }
            self.verify_version(head.version, head.nonce).await?;
            if !later_versions.is_empty() {
                if !is_backup || (log_end != LogEnd::Abandoned && !self.have_parents(&later_versions).await?)
                {
                    return Err(loss_error());
                }
                // The first of the replacements is the seal.
                return self.discard_versions(end, later_versions).await.map(|()| catalog);
            }
            self.ensure_writable(ReserveUser::DropTable).await?;
            let sealed = crate::Catalog { version: end.version, nonce: end.nonce, ..Default::default() };
            if self.append_version(&mut Arc::new(sealed), &[], ReserveUser::DropTable).await? {
                return Ok(catalog);
            }
        }
    }

    /// `backup_head` is the head of a backup that no coordinator has used.
    pub(super) async fn replay_format_1_log(
        &self,
        catalog: &mut Catalog,
        last_version: u64,
        backup_head: Option<Head>,
    ) -> Result<LogEnd> {
        let read_version = |version| async move { self.read_object(&get_version_key(version)).await };
        let mut contents = stream::iter(catalog.head.version + 1..=last_version)
            .map(read_version)
            .buffered(READ_CONCURRENCY);
        while let Some(Some(content)) = contents.try_next().await? {
            let key = get_version_key(catalog.head.version + 1);
            // A damaged version is a gap, which the checkpoint may bridge.
            let Some(link) = skip_unreadable(crate::catalog::log::Transaction::decode(&content, &key))?
            else {
                break;
            };
            if has_version(&content, FORMAT_VERSION) {
                return Ok(if link.parent_nonce == catalog.head.nonce { LogEnd::Seal } else { LogEnd::Fork });
            }
            let transaction = Transaction::decode(&content, &key)?;
            let follows_head = backup_head.is_some_and(|head| head.version <= catalog.head.version);
            match transaction.parent_nonce {
                Some(nonce) if nonce != catalog.head.nonce => return Ok(LogEnd::Fork),
                None if follows_head && self.is_next_version_older(catalog).await? => {
                    return Ok(LogEnd::Abandoned);
                }
                _ => catalog.apply_transaction(transaction, &self.url),
            }
        }
        Ok(LogEnd::Absent)
    }

    /// A copy is never older than its original, so a version whose object is older than the commit of the one before it
    /// cannot have followed that. It is left from a log that the backup was copied over.
    async fn is_next_version_older(&self, catalog: &Catalog) -> Result<bool> {
        let read_time = |version| async move {
            let metadata = self.read_metadata(&get_version_key(version)).await?;
            Result::<_>::Ok(metadata.map(|metadata| convert_to_microseconds(metadata.last_modified.into())))
        };
        // The comparison of the two objects holds even if the destination's clock is behind the store's.
        let parent_time = read_time(catalog.head.version).await?.min(catalog.committed_at);
        let times = read_time(catalog.head.version + 1).await?.zip(parent_time);
        Ok(times.is_some_and(|(time, parent_time)| time + (TIME_RESOLUTION.as_micros() as u64) < parent_time))
    }

    /// Returns whether each of `versions` names its parent. If not, 7eb0671 may have used the store without writing a probe.
    async fn have_parents(&self, versions: &BTreeSet<u64>) -> Result<bool> {
        for &version in versions {
            if self.read_transaction(version).await?.is_some_and(|transaction| transaction.parent_nonce == 0)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
