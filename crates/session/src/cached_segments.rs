//! The segments of the partition cache that a user may see.

use std::collections::HashMap;

use plimsoll_coordinator::SegmentInfo;
use plimsoll_store::{Catalog, Privileges};

use crate::access::Object;
use crate::{Identity, Service};

impl Service {
    /// Like [`Self::list_cached_segments`], for a client that has no session.
    pub fn list_committed_segments(&self, identity: &Identity) -> Vec<SegmentInfo> {
        self.list_cached_segments(identity, &self.store.get_cached_catalog())
    }

    /// A segment has a row count, so the role must be able to read its table. Only an administrator sees those of a managed
    /// table that `catalog` lacks, such as another session's temporary one.
    pub(crate) fn list_cached_segments(&self, identity: &Identity, catalog: &Catalog) -> Vec<SegmentInfo> {
        let mut segments = self.cluster.list_cached_segments();
        let (relations, rights) = (catalog.list_relations(), identity.get_rights(catalog));
        let tables = HashMap::<_, _>::from_iter(
            relations.map(|(key, relation)| (self.build_managed_url(relation.id), (key, relation))),
        );
        // Several relations and locations can govern the files of a source table.
        let (prefix, may_read_sources) =
            (format!("{}#", self.store.get_url()), rights.may_read_everything(catalog));
        segments.retain_mut(|segment| match tables.get(&segment.table_url) {
            // A segment has the name under which its table was cached.
            Some((key, relation)) => {
                segment.table_name.clone_from(&key.name);
                rights
                    .require_usage(catalog, catalog.get_schema_name(key.schema_id).unwrap_or_default())
                    .is_ok()
                    && rights.has_privileges(
                        catalog,
                        &Object::from_relation(&key.name, relation),
                        Privileges::SELECT,
                    )
            }
            None => rights.is_administrator || may_read_sources && !segment.table_url.starts_with(&prefix),
        });
        segments.sort_by(|left, right| left.table_name.cmp(&right.table_name));
        segments
    }
}
