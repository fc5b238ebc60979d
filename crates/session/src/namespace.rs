//! The names of schemas, and the relations that exist when a query starts.

use std::collections::BTreeMap;
use std::sync::Arc;

use plimsoll_protocol::{Result, bail};
use plimsoll_scan::list_tables;
use plimsoll_store::Catalog;

use crate::Service;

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
    pub catalog: Arc<Catalog>,
    /// The URL of each table in `--data`.
    pub data_tables: BTreeMap<String, String>,
}

impl Namespace {
    pub fn has_relation(&self, name: &str) -> bool {
        self.catalog.relations.contains_key(name) || self.find_data_table(name).is_some()
    }

    /// A name in lower case also finds a table whose directory has capitals.
    pub fn find_data_table(&self, name: &str) -> Option<&String> {
        let mut folded = self.data_tables.iter().filter(|(other, _)| other.to_ascii_lowercase() == name);
        self.data_tables
            .get(name)
            .or_else(|| folded.next().filter(|_| folded.next().is_none()).map(|(_, url)| url))
    }
}

impl Service {
    pub(crate) async fn list_data_tables(&self) -> Result<BTreeMap<String, String>> {
        let Some(url) = &self.locations.data else { return Ok(BTreeMap::new()) };
        Ok(list_tables(&self.storage, url).await?.into_iter().collect())
    }

    pub(crate) async fn read_namespace(&self) -> Result<Namespace> {
        let (catalog, data_tables) = tokio::try_join!(self.store.read_catalog(), self.list_data_tables())?;
        Ok(Namespace { catalog, data_tables })
    }
}
