//! A table that appears in `--data` makes the name of the catalog's relation ambiguous.
//!
//! The catalog's relations must stay readable while `--data` hangs, so a search that is slow continues in the background,
//! and statements use the result of the last one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{Definition, RelationKey, SchemaId};
use plimsoll_table::Table;
use tokio::time::timeout;

use crate::namespace::{DataTables, Namespace};

const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

/// By the relation's name.
#[derive(Default)]
pub struct HiddenTables {
    urls: Mutex<HashMap<String, String>>,
    slow_searches: Mutex<HashMap<String, tokio::task::JoinHandle<()>>>,
}

/// Returns the URL of a table of `--data` that has `name`, other than the relation's `own_url`.
async fn find_hidden_table(tables: &DataTables, name: &str, own_url: Option<&str>) -> Result<Option<String>> {
    let service = &tables.service;
    for url in tables.find_table(name).await?.into_iter().flatten() {
        let opening = async {
            service.locations.check_data_table(&url).await?;
            match own_url {
                Some(own_url) if service.locations.have_common_files(&url, own_url).await? => Ok(None),
                _ => Table::open(&service.storage, &url).await.map(Some),
            }
        };
        match opening.await {
            // Otherwise any writer's export could disable a relation.
            Ok(Some(table)) if !table.may_be_export() => return Ok(Some(url)),
            Err(error) if error.kind == ErrorKind::Io => return Err(error),
            _ => {}
        }
    }
    Ok(None)
}

impl Namespace {
    /// Fails if `key` is that of a relation of the catalog, and `--data` has a readable table of its name too.
    pub async fn check_unambiguous_name(&self, key: &RelationKey) -> Result<()> {
        let (tables, name) = (&self.data_tables, &key.name);
        let locations = &tables.service.locations;
        let is_exposed = key.schema_id == SchemaId::PUBLIC && locations.data.is_some();
        let Some(relation) = self.catalog.get_relation(key).filter(|_| is_exposed) else { return Ok(()) };
        let own_url = match &relation.definition {
            Definition::External { location, .. } => Some(location.clone()),
            _ => None,
        };
        let hidden = &locations.hidden_tables;
        let has_slow_search = {
            let mut searches = hidden.slow_searches.lock();
            searches.retain(|_, search| !search.is_finished());
            searches.contains_key(name)
        };
        if !has_slow_search {
            let mut search = tokio::spawn(record_hidden_table(tables.clone(), name.clone(), own_url));
            if timeout(SEARCH_TIMEOUT, &mut search).await.is_err() {
                hidden.slow_searches.lock().insert(name.clone(), search);
            }
        }
        match hidden.urls.lock().get(name) {
            Some(url) => bail!(
                DuplicateTable,
                "relation \"{name}\" is ambiguous, because --data now has {url}; rename that, or rename or drop the relation"
            ),
            None => Ok(()),
        }
    }
}

async fn record_hidden_table(tables: Arc<DataTables>, name: String, own_url: Option<String>) {
    let outcome = find_hidden_table(&tables, &name, own_url.as_deref()).await;
    let mut urls = tables.service.locations.hidden_tables.urls.lock();
    match outcome {
        Ok(Some(url)) => _ = urls.insert(name, url),
        Err(error) if error.kind == ErrorKind::Io => {}
        _ => _ = urls.remove(&name),
    }
}
