//! The namespaces of `--iceberg-catalog`, as schemas. A schema of the store hides a namespace of its name.
//!
//! A namespace exists for a coordinator once the catalog has named it. Each statement asks the catalog, and fails
//! while that is down, since a name that it cannot verify could mean another table.

use std::collections::{HashMap, HashSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_store::Catalog;
use plimsoll_table::{RestCatalog, Revision, Table};

use crate::namespace::BUILTIN_SCHEMAS;
use crate::{Notice, Service, ServiceConfig, Session};

/// Drivers list the schemas when they connect, which an outage of the catalog must not prevent.
const BRIEF_REFRESH_TIMEOUT: Duration = Duration::from_secs(3);
const CONCURRENT_LISTINGS: usize = 16;

/// It has no schemas if there is no `--iceberg-catalog`.
pub struct IcebergSchemas {
    catalog: Option<Arc<RestCatalog>>,
    /// The result of the last successful listing.
    cached_names: Mutex<Option<Vec<String>>>,
    /// The namespaces that existed when a statement last named them. No listing has the nested ones.
    found_names: Mutex<HashSet<String>>,
}

pub fn is_reserved_name(name: &str) -> bool {
    BUILTIN_SCHEMAS.contains(&name) || name.starts_with("pg_")
}

fn read_properties(path: &Path) -> Result<HashMap<String, String>> {
    let option = format!("--iceberg-properties-file {}", path.display());
    let text = std::fs::read_to_string(path)
        .map_err(|source| error!(InvalidArgument, "cannot read {option}: {source}"))?;
    let lines =
        text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty() && !line.starts_with('#'));
    let parse_line = |(line, number): (&str, usize)| match line.split_once('=') {
        Some((name, value)) => Ok((name.trim().into(), value.trim().into())),
        None => bail!(InvalidArgument, "line {number} of {option} is not NAME=VALUE"),
    };
    lines.map(parse_line).collect()
}

impl IcebergSchemas {
    pub fn new(config: &ServiceConfig) -> Result<Arc<Self>> {
        let properties =
            config.iceberg_properties_file.as_deref().map(read_properties).transpose()?.unwrap_or_default();
        let catalog =
            config.iceberg_catalog.as_deref().map(|url| RestCatalog::new(url, properties)).transpose()?;
        Ok(Arc::new(Self { catalog, cached_names: Mutex::default(), found_names: Mutex::default() }))
    }

    pub async fn refresh_names(&self) -> Result<()> {
        if let Some(catalog) = &self.catalog {
            let mut names = catalog.list_schemas().await?;
            names.retain(|name| !is_reserved_name(name));
            let earlier_names = self.cached_names.lock().replace(names.clone()).unwrap_or_default();
            // A listing may omit a namespace that this client can read.
            self.found_names.lock().retain(|name| names.contains(name) || !earlier_names.contains(name));
        }
        Ok(())
    }

    /// Returns false if the catalog fails or is slow. A slow listing continues, so that later statements have its names.
    async fn refresh_names_briefly(self: Arc<Self>) -> bool {
        if self.catalog.is_none() {
            return true;
        }
        let refresh = tokio::spawn(async move { self.refresh_names().await });
        match tokio::time::timeout(BRIEF_REFRESH_TIMEOUT, refresh).await {
            Ok(Ok(outcome)) => outcome.err().is_none_or(|error| error.kind == ErrorKind::PermissionDenied),
            _ => false,
        }
    }

    pub fn get_writable_catalog(&self) -> Option<&Arc<RestCatalog>> {
        self.catalog.as_ref().filter(|catalog| catalog.is_writable())
    }

    /// Returns the error of a statement that cannot change the schema or table `name`.
    pub fn build_change_error(&self, kind: &str, name: &str) -> Error {
        match self.get_writable_catalog() {
            Some(_) => error!(
                Unsupported,
                "{kind} \"{name}\" is in --iceberg-catalog, which supports only CREATE TABLE, DROP TABLE, and INSERT without RETURNING"
            ),
            None => error!(PermissionDenied, "{kind} \"{name}\" is in --iceberg-catalog, which is read-only"),
        }
    }

    pub fn get_redacted_url(&self) -> &str {
        self.catalog.as_ref().map_or("", |catalog| catalog.get_redacted_url())
    }

    fn has_listed_name(&self, name: &str) -> bool {
        self.cached_names.lock().iter().flatten().any(|other| other == name)
    }

    pub fn has_cached_name(&self, name: &str) -> bool {
        self.has_listed_name(name) || self.found_names.lock().contains(name)
    }

    fn record_existence(&self, name: &str, exists: bool) {
        match exists {
            true => self.found_names.lock().insert(name.into()),
            false => self.found_names.lock().remove(name),
        };
    }

    /// Awaits a `request` about the namespace `name`. Returns the default if it fails, and a new listing lacks `name`.
    async fn ask_catalog<T: Default>(
        &self,
        name: &str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let is_unknown =
            || !self.has_cached_name(name) && !self.has_cached_name(name.split('.').next().unwrap_or(name));
        let deadline = tokio::time::Instant::now() + BRIEF_REFRESH_TIMEOUT;
        match request.await {
            // The listing may work although this request does not.
            Err(error) if is_unknown() => {
                match tokio::time::timeout_at(deadline, self.refresh_names()).await {
                    Ok(Ok(())) if is_unknown() => Ok(T::default()),
                    _ => Err(error),
                }
            }
            outcome => outcome,
        }
    }

    /// Fails if the catalog is down.
    pub async fn has_schema(&self, name: &str) -> Result<bool> {
        if self.catalog.is_none() || is_reserved_name(name) {
            return Ok(false);
        }
        let request = async {
            if !name.contains('.') {
                match self.refresh_names().await {
                    Err(error) if error.kind == ErrorKind::PermissionDenied => {}
                    Ok(()) if self.has_cached_name(name) && !self.has_listed_name(name) => {}
                    outcome => return outcome.map(|()| self.has_listed_name(name)),
                }
            }
            Ok(self.request_table_names(name).await?.is_some())
        };
        match self.ask_catalog(name, request).await {
            // A catalog may deny every request about a namespace that it does not have.
            Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(self.has_cached_name(name)),
            outcome => outcome,
        }
    }

    /// Returns the names that no schema of `store_catalog` hides.
    pub fn list_cached_names(&self, store_catalog: &Catalog) -> Vec<String> {
        let names = self.cached_names.lock();
        names.iter().flatten().filter(|name| !store_catalog.schemas.contains_key(*name)).cloned().collect()
    }

    pub async fn find_table_url(&self, schema_name: &str, name: &str) -> Result<String> {
        self.catalog
            .as_ref()
            .expect("the catalog has listed the table")
            .find_table_url(schema_name, name)
            .await
    }

    /// Returns `None` if the namespace does not exist.
    pub async fn list_table_names(&self, schema_name: &str) -> Result<Option<Vec<String>>> {
        self.ask_catalog(schema_name, self.request_table_names(schema_name)).await
    }

    async fn request_table_names(&self, schema_name: &str) -> Result<Option<Vec<String>>> {
        let Some(catalog) = self.catalog.as_ref().filter(|_| !is_reserved_name(schema_name)) else {
            return Ok(None);
        };
        catalog
            .list_tables(schema_name)
            .await
            .inspect(|names| self.record_existence(schema_name, names.is_some()))
    }

    /// Also returns whether the catalog denied the listing of a namespace, whose tables are then omitted.
    async fn list_tables(&self, store_catalog: &Catalog) -> Result<(Vec<(String, String)>, bool)> {
        self.refresh_names().await?;
        let list_schema = |schema_name: String| async move {
            let names = match self.list_table_names(&schema_name).await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => return Ok(None),
                names => names?.unwrap_or_default(),
            };
            Result::<_>::Ok(Some(Vec::from_iter(names.into_iter().map(|name| (schema_name.clone(), name)))))
        };
        let listings = stream::iter(self.list_cached_names(store_catalog)).map(list_schema);
        let listings: Vec<_> = listings.buffered(CONCURRENT_LISTINGS).try_collect().await?;
        let has_denial = listings.contains(&None);
        Ok((listings.into_iter().flatten().flatten().collect(), has_denial))
    }
}

impl Service {
    pub(crate) async fn open_iceberg_table(
        &self,
        schema_name: &str,
        name: &str,
        revision: Revision,
    ) -> Result<Arc<Table>> {
        let Some(catalog) = &self.iceberg_schemas.catalog else {
            bail!(UndefinedTable, "relation \"{schema_name}.{name}\" does not exist")
        };
        let table = catalog.open_table(&self.storage, schema_name, name, revision).await?;
        self.iceberg_schemas.record_existence(schema_name, true);
        Ok(table)
    }
}

impl Session {
    /// Returns the namespaces that no schema of `store_catalog` hides.
    pub(crate) async fn list_iceberg_schemas(&self, store_catalog: &Catalog) -> Vec<String> {
        let schemas = &self.service.iceberg_schemas;
        if !schemas.clone().refresh_names_briefly().await && self.get_settings().are_warnings_enabled() {
            self.send_notice(Notice::Warning(
                "new namespaces of --iceberg-catalog may be omitted, because listing them failed or is slow",
            ));
        }
        schemas.list_cached_names(store_catalog)
    }

    /// Returns the schema and the name of each table. An outage must not fail the listing of other relations.
    pub(crate) async fn list_iceberg_tables(&self, store_catalog: &Catalog) -> Vec<(String, String)> {
        let (tables, warning) = match self.service.iceberg_schemas.list_tables(store_catalog).await {
            Ok((tables, false)) => return tables,
            Ok((tables, true)) => (
                tables,
                "the tables of some namespaces of --iceberg-catalog are omitted, because listing them is denied",
            ),
            Err(error) => {
                tracing::warn!(%error, "cannot list the tables of --iceberg-catalog");
                (Vec::new(), "the tables of --iceberg-catalog are omitted, because listing them failed")
            }
        };
        if self.get_settings().are_warnings_enabled() {
            self.send_notice(Notice::Warning(warning));
        }
        tables
    }
}
