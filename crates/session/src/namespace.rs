//! The names of schemas, and the relations that exist when a query starts.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::{Catalog, CatalogTransaction, PUBLIC_SCHEMA, Relation, RelationKey, TableClaim};
use plimsoll_table::DataDirectory;
use tokio::sync::OnceCell;

use crate::{Service, Session};

pub const CATALOG_NAME: &str = "plimsoll";
pub const USER_SCHEMA: &str = PUBLIC_SCHEMA;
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

/// Unlike the text of an `Ident`, this also escapes a quote that is doubled or follows a backslash.
pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

pub struct Namespace {
    /// Includes the session's uncommitted changes.
    pub catalog: Arc<Catalog>,
    committed: Arc<Catalog>,
    service: Arc<Service>,
    /// It is read only for a name that is not in the catalog, since its mount may hang.
    data_directory: OnceCell<DataDirectory>,
    table_claim: Arc<TableClaim>,
    transaction: Arc<Mutex<CatalogTransaction>>,
}

impl Namespace {
    /// Notes that the statement reads `relation`. Its files then stay for as long as the namespace exists.
    pub fn record_read(&self, key: &RelationKey, relation: &Arc<Relation>) {
        self.table_claim.add_table(relation.id);
        self.transaction.lock().record_read(&self.committed, key, relation);
    }

    /// Called when the statement is planned. Until then, the files of all tables stay.
    pub fn release_unread_tables(&self) {
        self.table_claim.release_unopened_tables();
    }

    pub async fn has_relation(&self, name: &str) -> Result<bool> {
        Ok(self.catalog.get_relation(&RelationKey::in_public_schema(name)).is_some()
            || self.find_data_table(name).await?.is_some())
    }

    /// A name in lower case also finds a table whose directory has capitals.
    pub async fn find_data_table(&self, name: &str) -> Result<Option<Vec<String>>> {
        let mut tables = self.list_data_tables(Some(name)).await?;
        let is_folded = tables.len() == 1 && name == name.to_ascii_lowercase();
        Ok(if is_folded { tables.into_values().next() } else { tables.remove(name) })
    }

    /// Returns the URLs of each table name in `--data`. A directory and a file may have the same name.
    /// With `name`, returns only the names that equal it apart from case.
    pub async fn list_data_tables(&self, name: Option<&str>) -> Result<BTreeMap<String, Vec<String>>> {
        let (storage, mut tables) = (&self.service.storage, BTreeMap::<_, Vec<_>>::new());
        let Some(url) = &self.service.locations.data else { return Ok(tables) };
        let directory = self.data_directory.get_or_try_init(|| DataDirectory::read(storage, url)).await?;
        for (name, table_url) in directory.list_tables(storage, name).await? {
            tables.entry(name).or_default().push(table_url);
        }
        Ok(tables)
    }
}

impl Session {
    pub(crate) async fn read_namespace(&self) -> Result<Namespace> {
        let store = &self.service.store;
        let committed = store.read_catalog().await?;
        let table_claim = store.claim_tables(committed.clone());
        let catalog = self.catalog_transaction.lock().overlay_changes(committed.clone());
        Ok(Namespace {
            catalog,
            committed,
            service: self.service.clone(),
            data_directory: OnceCell::new(),
            table_claim,
            transaction: self.catalog_transaction.clone(),
        })
    }

    /// Returns the newest catalog that this coordinator has seen, with the session's uncommitted changes.
    pub(crate) fn get_cached_catalog(&self) -> Arc<Catalog> {
        self.catalog_transaction.lock().overlay_changes(self.service.store.get_cached_catalog())
    }
}
