//! An Iceberg REST catalog. Only metadata comes from it: files are read with this cluster's own credentials.
//!
//! A proxy answers with the status 404 too. A namespace or a table is therefore absent only if a listing lacks it, or if the
//! catalog itself answers by denying that listing.

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::TableMetadata;
use iceberg_reqwest::{Method, StatusCode};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::metadata_json::parse_metadata;
use super::rest_client::{ATTEMPT_TIMEOUT, Properties, RestClient, RestSession, parse_response};
use crate::directory::Declaration;
use crate::lake::location::TableLocation;
use crate::lake::source::LakeSource;
use crate::lake::{Revision, run_blocking};
use crate::{MetadataStorage, Table};

/// It separates the levels of a namespace in a request. In a schema's name, a dot does.
const LEVEL_SEPARATOR: &str = "\x1f";
const PLANNING_MODE_PROPERTY: &str = "scan-planning-mode";

pub struct RestCatalog(RestClient);

/// A page of namespaces or of tables.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct ListingPage {
    namespaces: Option<Vec<Vec<String>>>,
    identifiers: Option<Vec<TableIdentifier>>,
    next_page_token: Option<String>,
}

#[derive(Deserialize)]
struct TableIdentifier {
    name: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct LoadedTable {
    metadata: Map<String, Value>,
    config: Option<Map<String, Value>>,
    read_restrictions: Option<Map<String, Value>>,
}

impl LoadedTable {
    /// Fails if the catalog does not let this client read all of the table's files.
    fn check_unrestricted(&self, full_name: &str, catalog_properties: &Properties) -> Result<()> {
        let is_empty = |value: &Value| value.is_null() || value.as_array().is_some_and(Vec::is_empty);
        if !self.read_restrictions.iter().flat_map(Map::values).all(is_empty) {
            bail!(
                Unsupported,
                "table \"{full_name}\" has read-restrictions (a row filter or column masks), which are not supported"
            );
        }
        let mode = self.config.as_ref().and_then(|config| config.get(PLANNING_MODE_PROPERTY)?.as_str());
        let mode = mode.or(catalog_properties.get(PLANNING_MODE_PROPERTY).map(String::as_str));
        if mode.is_some_and(|mode| mode.eq_ignore_ascii_case("server")) {
            bail!(
                Unsupported,
                "table \"{full_name}\" has {PLANNING_MODE_PROPERTY}=server, which is not supported"
            );
        }
        Ok(())
    }
}

/// All but the unreserved characters of RFC 3986. Java servers decode `+` as a space, and end a path segment at `;`.
const ESCAPED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A proxy may decode an escaped slash.
fn is_path_segment(name: &str) -> bool {
    !name.trim_matches('.').is_empty()
        && name.trim() == name
        && !name.contains(|character: char| "/\\".contains(character) || character.is_control())
}

/// `namespace`, here and below, has its levels joined by [`LEVEL_SEPARATOR`].
fn format_tables_path(namespace: &str) -> String {
    format!("namespaces/{}/tables", utf8_percent_encode(namespace, ESCAPED_CHARACTERS))
}

fn format_table_path(namespace: &str, name: &str) -> String {
    format!("{}/{}", format_tables_path(namespace), utf8_percent_encode(name, ESCAPED_CHARACTERS))
}

fn format_schema_name(namespace: &str) -> String {
    namespace.replace(LEVEL_SEPARATOR, ".")
}

fn build_status_error(subject: &str, status: StatusCode) -> Error {
    error!(Io, "the response for {subject} has the status {status}")
}

impl RestSession {
    /// The inner error is a status with which catalogs answer for an unknown namespace.
    async fn list_names(&self, path: &str, parent: Option<&str>) -> Result<Result<Vec<String>, StatusCode>> {
        let (mut names, mut page_token) = (Vec::new(), None::<String>);
        loop {
            let query = [("parent", parent), ("pageToken", page_token.as_deref())];
            let query = Vec::from_iter(query.into_iter().filter_map(|(name, value)| Some((name, value?))));
            let response = self.get_resource(path, &query).await?;
            if let status @ (StatusCode::NOT_FOUND | StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST) =
                response.status()
            {
                return Ok(Err(status));
            }
            let page: ListingPage = parse_response(response, "a listing").await?;
            match (page.namespaces, page.identifiers) {
                (Some(namespaces), _) => {
                    names.extend(namespaces.iter().map(|levels| levels.join(LEVEL_SEPARATOR)))
                }
                (_, Some(tables)) => names.extend(tables.into_iter().map(|table| table.name)),
                _ => bail!(Io, "the response for a listing has neither namespaces nor identifiers"),
            }
            page_token = page.next_page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(Ok(names));
            }
        }
    }

    /// Each dot of `schema_name` separates two levels, unless the listings have only a namespace with that dot in a level.
    async fn resolve_namespace(&self, schema_name: &str) -> Result<String> {
        let mut candidates = Vec::from_iter(schema_name.contains('.').then(String::new));
        while let Some(candidate) = candidates.pop() {
            if candidate.len() == schema_name.len() {
                return Ok(candidate);
            }
            let parent = Some(candidate.as_str()).filter(|parent| !parent.is_empty());
            let mut children = self.list_names("namespaces", parent).await?.unwrap_or_default();
            children.retain(|child| {
                let rest = schema_name.strip_prefix(&format_schema_name(child));
                child.len() > candidate.len()
                    && rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
            });
            // The shortest is searched first.
            children.sort_by_key(|child| std::cmp::Reverse(child.len()));
            candidates.extend(children);
        }
        Ok(schema_name.replace('.', LEVEL_SEPARATOR))
    }

    async fn list_namespaces(&self, parent: Option<&str>) -> Result<Vec<String>> {
        let names = self.list_names("namespaces", parent).await?;
        names.map_err(|status| match status {
            StatusCode::FORBIDDEN => {
                error!(PermissionDenied, "listing its namespaces is denied with the status {status}")
            }
            _ => build_status_error("the list of namespaces", status),
        })
    }

    /// Returns `None` if the namespace does not exist.
    async fn list_tables(&self, namespace: &str) -> Result<Option<Vec<String>>> {
        let status = match self.list_names(&format_tables_path(namespace), None).await? {
            Ok(names) => return Ok(Some(names)),
            Err(status) => status,
        };
        let mut parent_name = None;
        for end in namespace.match_indices(LEVEL_SEPARATOR).map(|(index, _)| index).chain([namespace.len()]) {
            let names = match self.list_namespaces(parent_name).await {
                // A proxy would give both requests the same status.
                Err(error)
                    if error.kind == ErrorKind::PermissionDenied && status == StatusCode::NOT_FOUND =>
                {
                    return Ok(None);
                }
                names => names?,
            };
            let name = &namespace[..end];
            if !names.iter().any(|other| other == name) {
                return Ok(None);
            }
            parent_name = Some(name);
        }
        // A denial would let a nested namespace, which no listing has, pass for an absent one.
        if status == StatusCode::FORBIDDEN && !namespace.contains(LEVEL_SEPARATOR) {
            bail!(PermissionDenied, "listing the tables of namespace \"{namespace}\" is denied");
        }
        Err(build_status_error("the tables of a listed namespace", status))
    }

    /// Returns `None` if the table does not exist.
    async fn load_table(&self, schema_name: &str, name: &str) -> Result<Option<LoadedTable>> {
        let (namespace, full_name) =
            (self.resolve_namespace(schema_name).await?, format!("{schema_name}.{name}"));
        let response = self.get_resource(&format_table_path(&namespace, name), &[]).await?;
        match response.status() {
            StatusCode::FORBIDDEN => {
                bail!(PermissionDenied, "access to table \"{full_name}\" is denied")
            }
            StatusCode::NOT_FOUND => match self.list_tables(&namespace).await? {
                Some(names) if names.iter().any(|other| other == name) => {
                    Err(build_status_error("a listed table", StatusCode::NOT_FOUND))
                }
                _ => Ok(None),
            },
            _ => {
                let table: LoadedTable = parse_response(response, "a table").await?;
                table.check_unrestricted(&full_name, &self.properties).map(|()| Some(table))
            }
        }
    }
}

impl RestCatalog {
    /// `properties` are those of Iceberg's REST clients, such as `warehouse`, `token` and `credential`.
    pub fn new(url: &str, properties: HashMap<String, String>) -> Result<Arc<Self>> {
        RestClient::new(url, properties).map(|client| Arc::new(Self(client)))
    }

    /// Returns the catalog's URL without its credentials.
    pub fn get_redacted_url(&self) -> &str {
        &self.0.redacted_url
    }

    pub fn is_writable(&self) -> bool {
        self.0.is_writable
    }

    /// Returns the names of the top-level namespaces.
    pub async fn list_schemas(&self) -> Result<Vec<String>> {
        let namespaces =
            self.0.run_operation(|session| async move { session.list_namespaces(None).await }).await?;
        let names = namespaces.iter().map(|namespace| format_schema_name(namespace));
        Ok(names.filter(|name| is_path_segment(name)).collect())
    }

    /// Returns `None` if the namespace does not exist.
    pub async fn list_tables(&self, schema_name: &str) -> Result<Option<Vec<String>>> {
        if !is_path_segment(schema_name) {
            return Ok(None);
        }
        let list_tables = |session: Arc<RestSession>| async move {
            session.list_tables(&session.resolve_namespace(schema_name).await?).await
        };
        self.0.run_operation(list_tables).await
    }

    pub async fn open_table(
        self: &Arc<Self>,
        storage: &MetadataStorage,
        schema_name: &str,
        name: &str,
        revision: Revision,
    ) -> Result<Arc<Table>> {
        if !is_path_segment(schema_name) || !is_path_segment(name) {
            return Err(build_missing_error(schema_name, name));
        }
        let location = TableLocation::Catalog {
            catalog: self.clone(),
            schema_name: schema_name.into(),
            name: name.into(),
        };
        Ok(Table::from_source(
            LakeSource::open(storage, location, &Declaration::default(), revision).await?,
            None,
        ))
    }

    pub async fn find_table_url(&self, schema_name: &str, name: &str) -> Result<String> {
        let metadata = self.load_metadata(schema_name, name).await?;
        crate::lake::files::convert_absolute_path(metadata.location().trim_end_matches('/'))
    }

    pub(crate) async fn load_metadata(&self, schema_name: &str, name: &str) -> Result<Arc<TableMetadata>> {
        let metadata = self.request_metadata(schema_name, name).await?;
        let metadata = metadata.ok_or_else(|| build_missing_error(schema_name, name))?;
        let subject = format!("the metadata of table \"{schema_name}.{name}\"");
        run_blocking(move || parse_metadata(&subject, metadata)).await
    }

    /// Returns `None` if the table does not exist.
    pub(super) async fn request_metadata(
        &self,
        schema_name: &str,
        name: &str,
    ) -> Result<Option<Map<String, Value>>> {
        if !is_path_segment(schema_name) || !is_path_segment(name) {
            return Ok(None);
        }
        let table =
            self.0.run_operation(|session| async move { session.load_table(schema_name, name).await });
        Ok(table.await?.map(|table| table.metadata))
    }

    /// Returns the metadata that the catalog gives a new table. `request` has `stage-create`, so it may be repeated.
    pub(super) async fn stage_table(
        &self,
        schema_name: &str,
        name: &str,
        request: &Value,
    ) -> Result<Map<String, Value>> {
        if !is_path_segment(name) {
            bail!(InvalidArgument, "the name \"{name}\" cannot be a part of a catalog's URL");
        }
        let stage_table = |session: Arc<RestSession>| async move {
            let path = format_tables_path(&session.resolve_namespace(schema_name).await?);
            let response = session.send_change(Method::POST, &path, Some(request)).await?;
            match response.status() {
                StatusCode::CONFLICT => {
                    bail!(DuplicateTable, "relation \"{schema_name}.{name}\" already exists")
                }
                StatusCode::FORBIDDEN => {
                    bail!(PermissionDenied, "creating table \"{schema_name}.{name}\" is denied")
                }
                _ => parse_response::<LoadedTable>(response, "a staged table").await,
            }
        };
        Ok(self.0.run_operation(stage_table).await?.metadata)
    }

    /// Sends a commit, or a deletion without a `body`, once. After the outer error it was not sent, and after the inner one its
    /// outcome is unknown.
    pub(super) async fn send_change(
        &self,
        schema_name: &str,
        name: &str,
        method: Method,
        mut body: Option<Value>,
    ) -> Result<Result<StatusCode>> {
        let resolve_namespace = |session: Arc<RestSession>| async move {
            Ok((session.resolve_namespace(schema_name).await?, session))
        };
        let (namespace, session) = self.0.run_operation(resolve_namespace).await?;
        let mut path = format_table_path(&namespace, name);
        match &mut body {
            Some(body) => {
                body["identifier"] =
                    json!({"namespace": Vec::from_iter(namespace.split(LEVEL_SEPARATOR)), "name": name})
            }
            None => path += "?purgeRequested=false",
        }
        let response =
            tokio::time::timeout(ATTEMPT_TIMEOUT, session.send_change(method, &path, body.as_ref())).await;
        Ok(response
            .unwrap_or_else(|_| bail!(Io, "no answer within {ATTEMPT_TIMEOUT:?}"))
            .map(|response| response.status()))
    }

    pub(super) fn build_refusal_error(&self, action: &str, table_name: &str, status: StatusCode) -> Error {
        let kind = if status == StatusCode::FORBIDDEN { ErrorKind::PermissionDenied } else { ErrorKind::Io };
        let url = self.get_redacted_url();
        Error::new(
            kind,
            format!(
                "the Iceberg catalog {url} refuses {action} table \"{table_name}\" with the status {status}"
            ),
        )
    }

    /// `status` is an inner outcome of [`Self::send_change`].
    pub(super) fn build_unanswered_error(&self, status: Result<StatusCode>) -> Error {
        let error = status.map_or_else(|error| error, |status| build_status_error("a change", status));
        error
            .with_context(format_args!("a request to the Iceberg catalog {} failed", self.get_redacted_url()))
    }
}

fn build_missing_error(schema_name: &str, name: &str) -> Error {
    error!(UndefinedTable, "relation \"{schema_name}.{name}\" does not exist")
}
