//! What this process still needs of the files that ended queries wrote.
//!
//! Taking a claim costs no request. A coordinator writes its claims with its activity, at most once a second, and
//! collectors wait for the orphan timeout before they delete what is unclaimed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::catalog::model::FileRemoval;
use crate::{Catalog, Manifest, RelationId, ResultRead, Store};

/// A transaction that stays open cannot keep deleted rows in the store for longer than this.
const TRANSACTION_CLAIM_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claims {
    /// The queries whose results are being read, or whose files are in an open transaction.
    pub query_ids: BTreeSet<String>,
    /// Those of `query_ids` that wrote the files of temporary tables.
    pub temporary_query_ids: BTreeSet<String>,
    /// The oldest version of the catalog at which each table is being read. Its size does not grow with the files.
    pub table_versions: BTreeMap<RelationId, u64>,
    /// The coordinator adds these. They keep no file.
    pub result_reads: Vec<ResultRead>,
}

impl Claims {
    pub(crate) fn add_table(&mut self, relation_id: RelationId, version: u64) {
        let oldest_version = self.table_versions.entry(relation_id).or_insert(version);
        *oldest_version = version.min(*oldest_version);
    }

    /// Claims the results of the merges of claimed files, in which a transaction finds the rows that it has deleted.
    pub(crate) fn add_merges(&mut self, catalog: &Catalog) {
        let removals = catalog.removed_files.values().filter(|removal| self.includes_file(removal));
        self.query_ids.extend(catalog.find_merges(removals).into_values().cloned());
    }

    pub(crate) fn includes_file(&self, removal: &FileRemoval) -> bool {
        self.table_versions.get(&removal.relation_id).is_some_and(|&version| version < removal.version)
    }
}

pub(crate) trait Claim: Send + Sync {
    /// `newest` is the newest catalog that this process has seen.
    fn add_claims(&self, claims: &mut Claims, newest: &Catalog);
}

/// Whoever reads a result holds its manifest. If that holds every part, the store is no longer needed.
impl Claim for Manifest {
    fn add_claims(&self, claims: &mut Claims, _: &Catalog) {
        if self.parts.iter().any(|part| part.inline_content.is_none()) {
            claims.query_ids.insert(self.attempt_id.query_id.to_string());
        }
    }
}

/// Keeps the files of the managed tables that one statement reads, even if later commits remove them.
pub struct TableClaim {
    version: u64,
    deadline: Option<Instant>,
    /// While the statement is being planned, it may yet open any table of this catalog.
    catalog: Mutex<Option<Arc<Catalog>>>,
    opened_ids: Mutex<Vec<RelationId>>,
}

impl TableClaim {
    pub fn add_table(&self, relation_id: RelationId) {
        self.opened_ids.lock().push(relation_id);
    }

    /// Narrows the claim to the tables that were passed to [`Self::add_table`].
    pub fn release_unopened_tables(&self) {
        *self.catalog.lock() = None;
    }
}

impl Claim for TableClaim {
    fn add_claims(&self, claims: &mut Claims, newest: &Catalog) {
        if self.deadline.is_some_and(|deadline| deadline <= Instant::now()) {
            return;
        }
        let catalog = self.catalog.lock().clone();
        let tables = catalog.iter().flat_map(|catalog| &catalog.files);
        let changed_ids = tables.filter(|(id, files)| newest.files.get(id) != Some(files)).map(|(&id, _)| id);
        changed_ids.chain(self.opened_ids.lock().clone()).for_each(|id| claims.add_table(id, self.version));
    }
}

impl Store {
    /// Claims every table of `catalog`, until the result is narrowed or dropped.
    pub fn claim_tables(&self, catalog: Arc<Catalog>) -> Arc<TableClaim> {
        self.claim_tables_until(catalog, None)
    }

    pub(crate) fn claim_tables_for_transaction(&self, catalog: Arc<Catalog>) -> Arc<TableClaim> {
        self.claim_tables_until(catalog, Some(Instant::now() + TRANSACTION_CLAIM_TIMEOUT))
    }

    fn claim_tables_until(&self, catalog: Arc<Catalog>, deadline: Option<Instant>) -> Arc<TableClaim> {
        self.register_claim(TableClaim {
            deadline,
            version: catalog.version,
            catalog: Mutex::new(Some(catalog)),
            opened_ids: Mutex::default(),
        })
    }

    /// The claim lasts until the last clone of the result is dropped.
    pub(crate) fn register_claim<C: Claim + 'static>(&self, claim: C) -> Arc<C> {
        let claim = Arc::new(claim);
        self.claims.lock().push(Arc::downgrade(&claim) as Weak<dyn Claim>);
        claim
    }

    pub fn list_claims(&self) -> Claims {
        let mut holders = Vec::new();
        self.claims.lock().retain(|claim| claim.upgrade().map(|claim| holders.push(claim)).is_some());
        let (mut claims, newest) = (Claims::default(), self.get_cached_catalog());
        holders.iter().for_each(|holder| holder.add_claims(&mut claims, &newest));
        claims
    }
}
