//! The catalog of schemas, relations, files and users, at one version of its log.
//!
//! A table's files are written before the catalog refers to them. Their query is *pending* meanwhile, and the
//! files commit only if it still is. The collector ends that state before it deletes them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::catalog::privileges::AclMap;
use crate::{
    AclKey, DataFile, Definition, DeletionVector, DeletionVectors, Grant, Owner, PUBLIC_SCHEMA, Relation,
    RelationId, RelationKey, RoleId, Schema, SchemaId, TEMPORARY_SCHEMA, User,
};

/// The owner of the schema `public`, and of what the catalog does not define.
pub const SYSTEM_OWNER: &str = "plimsoll";
/// The administrator that the catalog does not define. It inherits the objects of a dropped user.
pub const BOOTSTRAP_USER: &str = "admin";

/// A table's files, in the order of their commits. Versions of the catalog share it until the table changes.
pub type DataFiles = Arc<Vec<Arc<DataFile>>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Catalog {
    pub version: u64,
    /// That of the transaction that made `version`.
    pub(crate) nonce: u64,
    pub schemas: BTreeMap<String, Schema>,
    pub(crate) relations: BTreeMap<SchemaId, BTreeMap<String, Arc<Relation>>>,
    pub(crate) files: BTreeMap<RelationId, DataFiles>,
    /// The files that have left their tables, by key. A checkpoint drops those that were deleted.
    pub(crate) removed_files: Arc<BTreeMap<String, FileRemoval>>,
    pub users: BTreeMap<String, User>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub acls: AclMap,
    pub pending_query_ids: BTreeSet<String>,
    /// The queries that have ceased to be pending. A checkpoint drops the old ones that have no files.
    pub(crate) ended_writes: BTreeMap<String, EndedWrite>,
    /// Whether the log has a [`Change::FinishMigration`].
    pub(crate) is_migrated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FileRemoval {
    pub relation_id: RelationId,
    /// The first version in which the table lacks the file.
    pub version: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_until: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct EndedWrite {
    pub version: u64,
    pub is_committed: bool,
}

/// A value of `None` removes the entry. A rename removes an entry, and sets another with the same id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "change", rename_all = "snake_case", deny_unknown_fields)]
pub enum Change {
    SetSchema {
        name: String,
        schema: Option<Schema>,
    },
    SetRelation {
        key: RelationKey,
        relation: Option<Arc<Relation>>,
    },
    SetUser {
        name: String,
        user: Option<User>,
    },
    SetAcl {
        key: AclKey,
        grants: Option<Vec<Grant>>,
    },
    AddFiles {
        relation_id: RelationId,
        files: DataFiles,
    },
    RemoveFiles {
        relation_id: RelationId,
        keys: BTreeSet<String>,
        /// Until this time of the store's clock, a backup that has copied an earlier version can still copy the files.
        /// [`Change::RemoveAllFiles`] ends that.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        retained_until: Option<SystemTime>,
    },
    /// Adds each vector to its file.
    DeleteRows {
        relation_id: RelationId,
        vectors: Arc<DeletionVectors>,
    },
    /// Each vector replaces the first vectors of its file that together have as many rows, if there still are such.
    MergeVectors {
        relation_id: RelationId,
        vectors: Arc<DeletionVectors>,
        retained_until: Option<SystemTime>,
    },
    /// Removes whichever files the table has at the commit.
    RemoveAllFiles {
        relation_id: RelationId,
    },
    /// Gives each column of the table its declared type. Unlike a `SetRelation`, it commutes with other insertions.
    RemoveInferredScales {
        key: RelationKey,
    },
    BeginWrite {
        query_id: String,
    },
    EndWrite {
        query_id: String,
        is_committed: bool,
    },
    /// Ends the transaction that has the content of a catalog of format 1.
    FinishMigration,
}

impl Default for Catalog {
    fn default() -> Self {
        let public = Schema { id: SchemaId::PUBLIC, owner: Owner::Unlisted(SYSTEM_OWNER.into()) };
        Self {
            version: 0,
            nonce: 0,
            schemas: BTreeMap::from([(PUBLIC_SCHEMA.into(), public)]),
            relations: BTreeMap::new(),
            files: BTreeMap::new(),
            removed_files: Arc::default(),
            users: BTreeMap::new(),
            acls: AclMap::default(),
            pending_query_ids: BTreeSet::new(),
            ended_writes: BTreeMap::new(),
            is_migrated: false,
        }
    }
}

fn set_entry<Key: Ord, T>(entries: &mut BTreeMap<Key, T>, name: Key, value: Option<T>) {
    match value {
        Some(value) => entries.insert(name, value),
        None => entries.remove(&name),
    };
}

fn merge_vectors(file: &DataFile, merged: &DeletionVector) -> Option<Arc<DataFile>> {
    let (mut row_count, mut merged) = (0, merged.clone());
    let last_index = file.deletions.iter().position(|vector| {
        row_count += vector.row_count;
        merged.deleted_at = merged.deleted_at.min(vector.deleted_at);
        row_count == merged.row_count
    })?;
    let deletions = [&[merged], &file.deletions[last_index + 1..]].concat();
    Some(Arc::new(DataFile { deletions, ..file.clone() }))
}

impl Catalog {
    pub fn get_relation(&self, key: &RelationKey) -> Option<&Arc<Relation>> {
        self.relations.get(&key.schema_id)?.get(&key.name)
    }

    pub fn list_relations(&self) -> impl Iterator<Item = (RelationKey, &Arc<Relation>)> {
        self.relations.iter().flat_map(|(&schema_id, relations)| {
            relations
                .iter()
                .map(move |(name, relation)| (RelationKey { schema_id, name: name.clone() }, relation))
        })
    }

    pub fn get_schema_name(&self, schema_id: SchemaId) -> Option<&str> {
        self.schemas.iter().find(|(_, schema)| schema.id == schema_id).map(|(name, _)| name.as_str())
    }

    pub fn get_files(&self, relation_id: RelationId) -> DataFiles {
        self.files.get(&relation_id).cloned().unwrap_or_default()
    }

    /// Returns the keys of all tables' files and deletion vectors.
    pub fn list_file_keys(&self) -> impl Iterator<Item = &String> {
        self.files.values().flat_map(|files| files.iter()).flat_map(|file| file.list_keys())
    }

    pub fn find_owner(&self, user_name: &str) -> Owner {
        self.users
            .get(user_name)
            .map_or_else(|| Owner::Unlisted(user_name.into()), |user| Owner::Role(user.id))
    }

    pub fn get_owner_name<'a>(&'a self, owner: &'a Owner) -> &'a str {
        match owner {
            Owner::Role(id) => {
                let users = self.users.iter().map(|(name, user)| (user.id, name.as_str()));
                let mut roles = RoleId::BUILTIN_NAMES.into_iter().chain(users);
                roles.find(|(other_id, _)| other_id == id).map_or(SYSTEM_OWNER, |(_, name)| name)
            }
            Owner::Unlisted(name) => name,
        }
    }

    /// Returns whether the query has committed the files that it wrote for a table.
    pub(crate) fn has_committed_write(&self, query_id: &str) -> bool {
        self.ended_writes.get(query_id).is_some_and(|write| write.is_committed)
    }

    /// Returns the queries of the merges that made `removals`, by version. Their results say where the rows are now.
    /// A merge commits alone, and only its removals have a retention.
    pub(crate) fn find_merges<'a>(
        &self,
        removals: impl Iterator<Item = &'a FileRemoval>,
    ) -> BTreeMap<u64, &String> {
        let versions = BTreeSet::from_iter(
            removals.filter(|removal| removal.retained_until.is_some()).map(|removal| removal.version),
        );
        let writes = self.ended_writes.iter().filter(|(_, write)| versions.contains(&write.version));
        writes.map(|(query_id, write)| (write.version, query_id)).collect()
    }

    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::SetSchema { name, schema } => set_entry(&mut self.schemas, name, schema),
            Change::SetRelation { key, relation } => {
                let relations = self.relations.entry(key.schema_id).or_default();
                set_entry(relations, key.name, relation);
                if key.schema_id == SchemaId::TEMPORARY {
                    let schema = Schema { id: key.schema_id, owner: Owner::Unlisted(SYSTEM_OWNER.into()) };
                    set_entry(
                        &mut self.schemas,
                        TEMPORARY_SCHEMA.into(),
                        (!relations.is_empty()).then_some(schema),
                    );
                }
                if relations.is_empty() {
                    self.relations.remove(&key.schema_id);
                }
            }
            Change::SetUser { name, user } => set_entry(&mut self.users, name, user),
            Change::SetAcl { key, grants } => set_entry(Arc::make_mut(&mut self.acls.0), key, grants),
            Change::AddFiles { relation_id, files } => {
                Arc::make_mut(self.files.entry(relation_id).or_default()).extend(files.iter().cloned())
            }
            Change::RemoveFiles { relation_id, keys, retained_until } => {
                let removal = FileRemoval { relation_id, version: self.version, retained_until };
                self.replace_files(removal, |file| (!keys.contains(&file.key)).then(|| file.clone()))
            }
            Change::DeleteRows { relation_id, vectors } => {
                for file in self.files.get_mut(&relation_id).into_iter().flat_map(Arc::make_mut) {
                    if let Some(vector) = vectors.get(&file.key) {
                        Arc::make_mut(file).deletions.push(vector.clone());
                    }
                }
            }
            Change::MergeVectors { relation_id, vectors, retained_until } => {
                let removal = FileRemoval { relation_id, version: self.version, retained_until };
                self.replace_files(removal, |file| {
                    vectors
                        .get(&file.key)
                        .and_then(|vector| merge_vectors(file, vector))
                        .or(Some(file.clone()))
                })
            }
            Change::RemoveAllFiles { relation_id } => {
                let removals = Arc::make_mut(&mut self.removed_files).values_mut();
                removals
                    .filter(|removal| removal.relation_id == relation_id)
                    .for_each(|removal| removal.retained_until = None);
                let removal = FileRemoval { relation_id, version: self.version, retained_until: None };
                self.replace_files(removal, |_| None)
            }
            Change::RemoveInferredScales { key } => self.remove_inferred_scales(&key),
            Change::BeginWrite { query_id } => _ = self.pending_query_ids.insert(query_id),
            Change::EndWrite { query_id, is_committed } => {
                self.pending_query_ids.remove(&query_id);
                self.ended_writes.insert(query_id, EndedWrite { version: self.version, is_committed });
            }
            Change::FinishMigration => self.is_migrated = true,
        }
    }

    fn remove_inferred_scales(&mut self, key: &RelationKey) {
        let relation =
            self.relations.get_mut(&key.schema_id).and_then(|relations| relations.get_mut(&key.name));
        if let Some(Relation { definition: Definition::Managed { columns, .. }, .. }) =
            relation.map(Arc::make_mut)
        {
            for column in columns {
                (column.sql_type, column.has_inferred_scale) = (column.get_declared_type(), false);
            }
        }
    }

    /// Replaces each file of the table of `removal`, and applies `removal` to the objects that the table then no longer needs.
    fn replace_files(
        &mut self,
        removal: FileRemoval,
        replace: impl Fn(&Arc<DataFile>) -> Option<Arc<DataFile>>,
    ) {
        let relation_id = removal.relation_id;
        let Some(files) = self.files.remove(&relation_id) else { return };
        let kept = Vec::from_iter(files.iter().filter_map(replace));
        let kept_keys = HashSet::<_>::from_iter(kept.iter().flat_map(|file| file.list_keys()));
        let removed_keys =
            files.iter().flat_map(|file| file.list_keys()).filter(|key| !kept_keys.contains(key));
        Arc::make_mut(&mut self.removed_files).extend(removed_keys.map(|key| (key.clone(), removal)));
        if !kept.is_empty() {
            self.files.insert(relation_id, kept.into());
        }
    }

    /// Returns the state that `change` overwrites, in the form of a change, or `None` if it commutes with other commits.
    pub(crate) fn get_overwritten_state(&self, change: &Change) -> Option<Change> {
        let mut state = change.clone();
        match &mut state {
            Change::SetSchema { name, schema } => *schema = self.schemas.get(name).cloned(),
            Change::SetRelation { key, relation } => *relation = self.get_relation(key).cloned(),
            Change::SetUser { name, user } => *user = self.users.get(name).cloned(),
            Change::SetAcl { key, grants } => *grants = self.acls.get(key).cloned(),
            Change::RemoveFiles { relation_id, keys, .. } => {
                *keys = self.get_files(*relation_id).iter().filter_map(|file| keys.take(&file.key)).collect()
            }
            &mut Change::RemoveAllFiles { relation_id } => {
                return Some(Change::AddFiles { relation_id, files: self.get_files(relation_id) });
            }
            _ => return None,
        }
        Some(state)
    }
}
