//! The segments of the partition cache that a user may see.

use std::collections::HashSet;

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
        if identity.role != Role::Administrator {
            let relations = catalog.list_relations();
            let urls =
                HashSet::<_>::from_iter(relations.map(|(_, relation)| self.build_managed_url(relation.id)));
            let prefix = format!("{}#", self.store.get_url());
            segments.retain(|segment| {
                !segment.table_url.starts_with(&prefix) || urls.contains(&segment.table_url)
            });
        }
        segments
    }
}
