//! The names of schemas, and the relations that exist when a query starts.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail};
use plimsoll_scan::list_tables;
use plimsoll_store::{Catalog, CatalogTransaction, Relation, TableClaim};

use crate::{Service, Session};

pub const CATALOG_NAME: &str = "plimsoll";
pub const USER_SCHEMA: &str = "public";
pub const INFORMATION_SCHEMA: &str = "information_schema";
pub const SYSTEM_SCHEMA: &str = "system";

/// Returns the name of a relation that users can define, given its qualified name.
pub fn get_relation_name(mut parts: Vec<String>) -> Result<String> {
    let name = parts.pop().unwrap_or_default();
    match parts.join(".").as_str() {
        "" | "public" | "plimsoll.public" => Ok(name),
        schema => {
            bail!(UndefinedSchema, "cannot change schema \"{schema}\"; relations are in \"{USER_SCHEMA}\"")
        }
    }
}

pub struct Namespace {
    /// Includes the session's uncommitted changes.
    pub catalog: Arc<Catalog>,
    /// The URLs of each table name in `--data`. A directory and a file may have the same name.
    pub data_tables: BTreeMap<String, Vec<String>>,
    table_claim: Arc<TableClaim>,
    transaction: Arc<Mutex<CatalogTransaction>>,
}

impl Namespace {
    /// Notes that the statement reads `relation`. Its files then stay for as long as the namespace exists.
    pub fn record_read(&self, name: &str, relation: &Arc<Relation>) {
        self.table_claim.add_table(relation);
        self.transaction.lock().record_read(name, relation);
    }

    /// Called when the statement is planned. Until then, the files of all tables stay.
    pub fn release_unread_tables(&self) {
        self.table_claim.release_unopened_tables();
    }

    pub fn has_relation(&self, name: &str) -> bool {
        self.catalog.relations.contains_key(name) || self.find_data_table(name).is_some()
    }

    /// A name in lower case also finds a table whose directory has capitals.
    pub fn find_data_table(&self, name: &str) -> Option<&Vec<String>> {
        let mut folded = self.data_tables.iter().filter(|(other, _)| other.to_ascii_lowercase() == name);
        self.data_tables
            .get(name)
            .or_else(|| folded.next().filter(|_| folded.next().is_none()).map(|(_, urls)| urls))
    }
}

impl Service {
    pub(crate) async fn list_data_tables(&self) -> Result<BTreeMap<String, Vec<String>>> {
        let Some(url) = &self.locations.data else { return Ok(BTreeMap::new()) };
        let mut tables = BTreeMap::<_, Vec<_>>::new();
        for (name, table_url) in list_tables(&self.storage, url).await? {
            tables.entry(name).or_default().push(table_url);
        }
        Ok(tables)
    }
}

impl Session {
    pub(crate) async fn read_namespace(&self) -> Result<Namespace> {
        let store = &self.service.store;
        let claim_catalog = async {
            let committed = store.read_catalog().await?;
            Ok((store.claim_tables(committed.clone()), committed))
        };
        let ((table_claim, committed), data_tables) =
            tokio::try_join!(claim_catalog, self.service.list_data_tables())?;
        let catalog = self.catalog_transaction.lock().overlay_changes(committed);
        Ok(Namespace { catalog, data_tables, table_claim, transaction: self.catalog_transaction.clone() })
    }

    /// Returns the newest catalog that this coordinator has seen, with the session's uncommitted changes.
    pub(crate) fn get_cached_catalog(&self) -> Arc<Catalog> {
        self.catalog_transaction.lock().overlay_changes(self.service.store.get_cached_catalog())
    }
}
