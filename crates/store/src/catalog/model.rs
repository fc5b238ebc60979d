//! The catalog of relations and users, at one version of its log.
//!
//! A table's files are written before the catalog refers to them. Its query is *pending* meanwhile, and the
//! table commits only if it still is. The collector ends that state before it deletes the files.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use plimsoll_protocol::execution::UserPriority;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    pub version: u64,
    /// That of the transaction that made `version`.
    pub(crate) nonce: u64,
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
    External {
        location: String,
        columns: Vec<(String, String)>,
        /// Whether `columns` are all columns, and not only those of `PARTITIONED BY`. Earlier builds did not record it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        has_column_list: Option<bool>,
    },
    /// `directory` is relative to the store, so that a copy of the store is complete.
    Managed {
        directory: String,
        /// The bytes of each file, by name. Tables that earlier builds created have no such record.
        file_sizes: Option<BTreeMap<String, u64>>,
        /// Whether each file has its block checksums beside it.
        #[serde(default)]
        has_checksums: bool,
        /// How the planner recovers the scale of each value in a computed `numeric` column, by column name.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        variable_scales: BTreeMap<String, String>,
    },
    View {
        sql: String,
        column_names: Vec<String>,
        /// The columns that `column_names` renamed when the view was created, if `sql` may have a wildcard.
        #[serde(default)]
        renamed_columns: Vec<String>,
        dependencies: Vec<String>,
        /// Whether its outputs have this release's default names, rather than those of 73f8706 or 7eb0671.
        #[serde(default)]
        has_standard_names: bool,
        /// The `TimeZone` of the session that created it, in which its literals are read. Earlier releases omit it.
        #[serde(default)]
        time_zone: Option<String>,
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
    /// Microseconds since the Unix epoch. It distinguishes users of one name, and is 0 if an earlier release created it.
    #[serde(default)]
    pub created_at: u64,
}

/// A value of `None` removes the entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "snake_case")]
pub enum Change {
    SetRelation { name: String, relation: Option<Arc<Relation>> },
    SetUser { name: String, user: Option<User> },
    SetPending { query_id: String, is_pending: bool },
}

impl Catalog {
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
