//! A session's temporary tables and views, which only its coordinator knows.
//!
//! The queries that wrote their files stay pending, and the session claims them. So the collector deletes the files once
//! the table or the session is gone, or the coordinator has been silent for the retention of results.

use std::collections::BTreeSet;

use crate::collection::claims::Claim;
use crate::results::part_file::parse_attempt_id;
use crate::{AclKey, Catalog, Change, Claims, RelationId, RelationKey, SchemaId};

/// Holds the changes that add them to a catalog.
#[derive(Default)]
pub struct TemporaryRelations(pub(super) Vec<Change>);

impl TemporaryRelations {
    /// Returns the queries that wrote their files.
    pub fn list_query_ids(&self) -> BTreeSet<String> {
        let files = self.0.iter().flat_map(|change| match change {
            Change::AddFiles { files, .. } => &files[..],
            _ => &[],
        });
        let keys = files.flat_map(|file| file.list_keys());
        keys.filter_map(|key| Some(parse_attempt_id(key)?.query_id.to_string())).collect()
    }
}

impl Claim for TemporaryRelations {
    fn add_claims(&self, claims: &mut Claims, _: &Catalog) {
        let query_ids = self.list_query_ids();
        claims.query_ids.extend(query_ids.clone());
        claims.temporary_query_ids.extend(query_ids);
    }
}

impl Catalog {
    pub(super) fn list_temporary_ids(&self) -> impl Iterator<Item = RelationId> {
        self.relations.get(&SchemaId::TEMPORARY).into_iter().flatten().map(|(_, relation)| relation.id)
    }

    pub(super) fn extract_temporary_relations(&self) -> TemporaryRelations {
        let relations = self.relations.get(&SchemaId::TEMPORARY).into_iter().flatten();
        let changes = relations.flat_map(|(name, relation)| {
            let key = RelationKey { schema_id: SchemaId::TEMPORARY, name: name.clone() };
            let acl_key = AclKey::Relation(relation.id);
            [
                Change::SetAcl { grants: self.acls.get(&acl_key).cloned(), key: acl_key },
                Change::SetRelation { key, relation: Some(relation.clone()) },
                Change::AddFiles { relation_id: relation.id, files: self.get_files(relation.id) },
            ]
        });
        TemporaryRelations(changes.collect())
    }
}

/// Returns those of one statement's `changes` that the store records.
pub(super) fn select_durable_changes(
    mut changes: Vec<Change>,
    temporary_ids: &BTreeSet<RelationId>,
) -> Vec<Change> {
    let has_temporary_files = changes.iter().any(|change| match change {
        Change::AddFiles { relation_id, .. } | Change::DeleteRows { relation_id, .. } => {
            temporary_ids.contains(relation_id)
        }
        _ => false,
    });
    changes.retain(|change| match change {
        Change::SetRelation { key, .. } | Change::RemoveInferredScales { key } => {
            key.schema_id != SchemaId::TEMPORARY
        }
        Change::AddFiles { relation_id, .. }
        | Change::RemoveFiles { relation_id, .. }
        | Change::DeleteRows { relation_id, .. }
        | Change::MergeVectors { relation_id, .. }
        | Change::RemoveAllFiles { relation_id } => !temporary_ids.contains(relation_id),
        Change::SetAcl { key: AclKey::Relation(id), .. } => !temporary_ids.contains(id),
        Change::EndWrite { .. } => !has_temporary_files,
        Change::SetSchema { .. }
        | Change::SetUser { .. }
        | Change::SetAcl { .. }
        | Change::BeginWrite { .. }
        | Change::FinishMigration => true,
    });
    changes
}
