//! An Iceberg REST catalog. Only metadata comes from it: files are read with this cluster's own credentials.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use iceberg::io::MemoryStorageFactory;
use iceberg::spec::TableMetadata;
use iceberg::{Catalog, CatalogBuilder, NamespaceIdent, TableIdent};
use iceberg_catalog_rest::{REST_CATALOG_PROP_URI, RestCatalogBuilder};
use parking_lot::Mutex;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};

use crate::directory::Declaration;
use crate::lake::Revision;
use crate::lake::location::TableLocation;
use crate::lake::source::LakeSource;
use crate::{MetadataStorage, Table};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(12);

pub struct RestCatalog {
    url: String,
    properties: HashMap<String, String>,
    http_client: iceberg_reqwest::Client,
    /// It does not renew its OAuth token, so it is replaced after a failure.
    client: Mutex<Option<Arc<dyn Catalog>>>,
}

/// The levels of a nested namespace are joined with dots.
fn parse_namespace(schema_name: &str) -> NamespaceIdent {
    NamespaceIdent::from_strs(schema_name.split('.')).expect("a split has one part at least")
}

/// The client puts names in a URL's path without escaping them.
fn is_path_segment(name: &str) -> bool {
    !name.trim_matches('.').is_empty()
        && name.trim() == name
        && !name.contains(|character: char| "/\\?#%".contains(character) || character.is_control())
}

impl RestCatalog {
    /// `properties` are those of Iceberg's REST clients, such as `warehouse`, `token` and `credential`.
    pub fn new(url: &str, mut properties: HashMap<String, String>) -> Result<Arc<Self>> {
        if !url::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https")) {
            bail!(InvalidArgument, "the Iceberg catalog \"{url}\" is not an http:// or https:// URL");
        }
        properties.insert(REST_CATALOG_PROP_URI.into(), url.trim_end_matches('/').into());
        // It fails only if a provider is installed already.
        _ = tokio_rustls::rustls::crypto::aws_lc_rs::default_provider().install_default();
        let http_client = iceberg_reqwest::Client::builder().connect_timeout(CONNECT_TIMEOUT).build();
        let http_client =
            http_client.map_err(|source| error!(Io, "cannot create an HTTP client: {source}"))?;
        Ok(Arc::new(Self { url: url.into(), properties, http_client, client: Mutex::default() }))
    }

    /// Returns the names of the top-level namespaces.
    pub async fn list_schemas(&self) -> Result<Vec<String>> {
        let namespaces =
            self.send_request(|client| Box::pin(async move { client.list_namespaces(None).await })).await?;
        Ok(namespaces
            .iter()
            .map(|namespace| namespace.join("."))
            .filter(|name| is_path_segment(name))
            .collect())
    }

    /// A namespace that does not exist has no tables.
    pub async fn list_tables(&self, schema_name: &str) -> Result<Vec<String>> {
        let namespace = &parse_namespace(schema_name);
        match self.send_request(|client| Box::pin(async move { client.list_tables(namespace).await })).await {
            Err(error) if error.kind == ErrorKind::UndefinedTable => Ok(Vec::new()),
            tables => {
                Ok(tables?.into_iter().map(|table| table.name).filter(|name| is_path_segment(name)).collect())
            }
        }
    }

    pub async fn open_table(
        self: &Arc<Self>,
        storage: &MetadataStorage,
        schema_name: &str,
        name: &str,
        revision: Revision,
    ) -> Result<Arc<Table>> {
        let table = TableIdent::new(parse_namespace(schema_name), name.into());
        if !is_path_segment(schema_name) || !is_path_segment(name) {
            return Err(build_missing_error(&table));
        }
        let location = TableLocation::Catalog { catalog: self.clone(), table };
        Ok(Table::from_source(
            LakeSource::open(storage, location, &Declaration::default(), revision).await?,
            None,
        ))
    }

    pub(crate) async fn load_metadata(&self, table: &TableIdent) -> Result<Arc<TableMetadata>> {
        match self.send_request(|client| Box::pin(async move { client.load_table(table).await })).await {
            Err(error) if error.kind == ErrorKind::UndefinedTable => Err(build_missing_error(table)),
            loaded => Ok(loaded?.metadata_ref()),
        }
    }

    /// A request that fails is sent once more, by a new client.
    async fn send_request<'a, T>(
        &self,
        send: impl Fn(Arc<dyn Catalog>) -> BoxFuture<'a, iceberg::Result<T>>,
    ) -> Result<T> {
        let send_once = || async {
            let sending = async { send(self.connect_client().await?).await };
            match tokio::time::timeout(REQUEST_TIMEOUT, sending).await {
                Ok(outcome) => outcome.map_err(|source| self.convert_error(source)),
                Err(_) => {
                    bail!(Io, "no answer from the Iceberg catalog {} within {REQUEST_TIMEOUT:?}", self.url)
                }
            }
        };
        match send_once().await {
            Err(error) if error.kind == ErrorKind::Io => *self.client.lock() = None,
            outcome => return outcome,
        }
        send_once().await
    }

    async fn connect_client(&self) -> iceberg::Result<Arc<dyn Catalog>> {
        if let Some(client) = self.client.lock().clone() {
            return Ok(client);
        }
        // The client requires a storage, which nothing accesses.
        let builder = RestCatalogBuilder::default().with_storage_factory(Arc::new(MemoryStorageFactory));
        let client =
            builder.with_client(self.http_client.clone()).load("iceberg", self.properties.clone()).await?;
        Ok(self.client.lock().insert(Arc::new(client)).clone())
    }

    fn convert_error(&self, source: iceberg::Error) -> Error {
        match source.kind() {
            iceberg::ErrorKind::TableNotFound | iceberg::ErrorKind::NamespaceNotFound => {
                error!(UndefinedTable, "{source}")
            }
            _ => error!(Io, "a request to the Iceberg catalog {} failed: {source}", self.url),
        }
    }
}

fn build_missing_error(table: &TableIdent) -> Error {
    error!(UndefinedTable, "relation \"{table}\" does not exist")
}
