//! What this process still needs of the files that ended queries wrote.
//!
//! Taking a claim costs no request. A coordinator writes its claims with its activity, at most once a second, and
//! collectors wait for the orphan timeout before they delete what is unclaimed.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::{Catalog, Manifest, Relation, Store};

pub(crate) trait Claim: Send + Sync {
    /// Returns the queries whose files must stay. `newest` is the newest catalog that this process has seen.
    fn list_query_ids(&self, newest: &Catalog) -> Vec<String>;
}

/// Whoever reads a result holds its manifest. If that holds every part, the store is no longer needed.
impl Claim for Manifest {
    fn list_query_ids(&self, _: &Catalog) -> Vec<String> {
        let has_files = self.parts.iter().any(|part| part.inline_content.is_none());
        has_files.then(|| self.attempt_id.query_id.to_string()).into_iter().collect()
    }
}

/// Keeps the files of the managed tables that one statement reads, even if they are dropped or replaced.
pub struct TableClaim {
    /// While the statement is being planned, it may yet open any table of this catalog.
    catalog: Mutex<Option<Arc<Catalog>>>,
    opened_query_ids: Mutex<Vec<String>>,
}

impl TableClaim {
    pub fn add_table(&self, relation: &Relation) {
        self.opened_query_ids.lock().extend(relation.definition.get_query_id().map(String::from));
    }

    /// Narrows the claim to the tables that were passed to [`Self::add_table`].
    pub fn release_unopened_tables(&self) {
        *self.catalog.lock() = None;
    }
}

impl Claim for TableClaim {
    fn list_query_ids(&self, newest: &Catalog) -> Vec<String> {
        let catalog = self.catalog.lock().clone();
        let relations = catalog.iter().flat_map(|catalog| &catalog.relations);
        relations
            .filter(|(name, relation)| newest.relations.get(*name) != Some(relation))
            .filter_map(|(_, relation)| relation.definition.get_query_id().map(String::from))
            .chain(self.opened_query_ids.lock().clone())
            .collect()
    }
}

impl Store {
    /// Claims every table of `catalog`, until the result is narrowed or dropped.
    pub fn claim_tables(&self, catalog: Arc<Catalog>) -> Arc<TableClaim> {
        self.register_claim(TableClaim {
            catalog: Mutex::new(Some(catalog)),
            opened_query_ids: Mutex::default(),
        })
    }

    /// The claim lasts until the last clone of the result is dropped.
    pub(crate) fn register_claim<C: Claim + 'static>(&self, claim: C) -> Arc<C> {
        let claim = Arc::new(claim);
        self.claims.lock().push(Arc::downgrade(&claim) as Weak<dyn Claim>);
        claim
    }

    /// Returns the queries whose files this process is reading, or holds in an open transaction.
    pub fn list_claimed_query_ids(&self) -> BTreeSet<String> {
        let mut claims = Vec::new();
        self.claims.lock().retain(|claim| claim.upgrade().map(|claim| claims.push(claim)).is_some());
        let newest = self.get_cached_catalog();
        claims.iter().flat_map(|claim| claim.list_query_ids(&newest)).collect()
    }
}
