//! Repairs the owners that the migration of 0.5.0 assigned.
//!
//! It matched them by name, so a user whose name 0.3.0 or an earlier release had dropped got the dropped user's relations.

use std::collections::BTreeSet;

use plimsoll_protocol::Result;

use super::format_1;
use crate::catalog::log::Head;
use crate::collection::reserve::ReserveUser;
use crate::objects::document::skip_unreadable;
use crate::{BOOTSTRAP_USER, Catalog, Change, Owner, Relation, RelationId, Store};

impl Store {
    /// Gives [`BOOTSTRAP_USER`] the migrated relations of dropped users. `sealed_head` is the last version of format 1.
    pub(super) async fn repair_owners(&self, sealed_head: Head) -> Result<()> {
        // Only the users of those releases have no creation time.
        if self.get_cached_catalog().users.values().all(|user| user.created_at != 0) {
            return Ok(());
        }
        let relation_ids =
            skip_unreadable(self.find_misassigned_relations(sealed_head).await)?.unwrap_or_default();
        let plan_changes = |catalog: &Catalog| {
            let owner = catalog.find_owner(BOOTSTRAP_USER);
            let relations = catalog.list_relations();
            let changes = relations
                .filter(|(_, relation)| relation_ids.contains(&relation.id) && relation.owner != owner)
                .map(|(key, relation)| {
                    let relation = Relation { owner: owner.clone(), ..Relation::clone(relation) };
                    Change::SetRelation { key, relation: Some(relation.into()) }
                });
            Ok(changes.collect())
        };
        // Only a running coordinator can free a full store.
        if let Err(error) = self.update_catalog_with_reserve(ReserveUser::Orphan, plan_changes).await {
            tracing::warn!("cannot give {BOOTSTRAP_USER} the relations of dropped users: {error}");
        }
        Ok(())
    }

    async fn find_misassigned_relations(&self, sealed_head: Head) -> Result<BTreeSet<RelationId>> {
        let mut sealed = format_1::Catalog::default();
        self.replay_format_1_log(&mut sealed, sealed_head.version, None).await?;
        // After a lost version, the owners are unknown.
        if sealed.head != sealed_head {
            return Ok(BTreeSet::new());
        }
        let find_misassigned_id = |change| match serde_json::from_value(change).ok()? {
            Change::SetRelation { key, relation: Some(relation) }
                if matches!(relation.owner, Owner::Role(_))
                    && sealed.relations.get(&key.name)?.owner == BOOTSTRAP_USER =>
            {
                Some(relation.id)
            }
            _ => None,
        };
        // The migration's transaction follows the seal, and any replacements of discarded versions.
        let mut version = sealed_head.version + 1;
        while let Some(transaction) = self.read_transaction(version).await? {
            if !transaction.changes.is_empty() {
                return Ok(transaction.changes.into_iter().filter_map(find_misassigned_id).collect());
            }
            version += 1;
        }
        Ok(BTreeSet::new())
    }
}
