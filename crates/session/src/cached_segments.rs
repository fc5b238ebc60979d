//! The segments of the partition cache that a user may see.

use std::collections::HashMap;

use plimsoll_coordinator::SegmentInfo;
use plimsoll_store::{Catalog, Role};

use crate::{Identity, Service};

impl Service {
    /// Like [`Self::list_cached_segments`], for a client that has no session.
    pub fn list_committed_segments(&self, identity: &Identity) -> Vec<SegmentInfo> {
        self.list_cached_segments(identity, &self.store.get_cached_catalog())
    }

    /// Only an administrator sees those of a managed table that `catalog` lacks, such as another session's temporary one.
    pub(crate) fn list_cached_segments(&self, identity: &Identity, catalog: &Catalog) -> Vec<SegmentInfo> {
        let mut segments = self.cluster.list_cached_segments();
        let relations = catalog.list_relations();
        let keys = HashMap::<_, _>::from_iter(
            relations.map(|(key, relation)| (self.build_managed_url(relation.id), key)),
        );
        let prefix = format!("{}#", self.store.get_url());
        segments.retain_mut(|segment| match keys.get(&segment.table_url) {
            // A segment has the name under which its table was cached.
            Some(key) => {
                segment.table_name.clone_from(&key.name);
                true
            }
            None => identity.role == Role::Administrator || !segment.table_url.starts_with(&prefix),
        });
        segments.sort_by(|left, right| left.table_name.cmp(&right.table_name));
        segments
    }
}
