//! The names of schemas, and the relations that exist when a query starts.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use datafusion::common::TableReference;
use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{
    Catalog, CatalogTransaction, Dependency, PUBLIC_SCHEMA, Relation, RelationKey, SchemaId,
    TEMPORARY_SCHEMA, TableClaim,
};
use plimsoll_table::DataDirectory;
use tokio::sync::OnceCell;

use crate::access::Rights;
use crate::saved_result::RESULT_SCHEMA;
use crate::table_versions::remove_version;
use crate::{Identity, Service, Session, pg_catalog};

pub const CATALOG_NAME: &str = "plimsoll";
pub const USER_SCHEMA: &str = PUBLIC_SCHEMA;
pub const INFORMATION_SCHEMA: &str = "information_schema";
pub const SYSTEM_SCHEMA: &str = "system";
/// The schemas in which users can define nothing.
pub const BUILTIN_SCHEMAS: [&str; 4] = ["pg_catalog", INFORMATION_SCHEMA, SYSTEM_SCHEMA, RESULT_SCHEMA];

/// A relation's name as a statement has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RelationName {
    pub schema: Option<String>,
    pub name: String,
}

impl RelationName {
    pub fn from_parts(mut parts: Vec<String>) -> Result<Self> {
        let (name, schema) = (parts.pop().unwrap_or_default(), parts.pop());
        if !parts.is_empty() && parts != [CATALOG_NAME] {
            bail!(
                UndefinedSchema,
                "cannot use database \"{}\"; relations are in \"{CATALOG_NAME}\"",
                parts.join(".")
            );
        }
        Ok(Self { schema, name })
    }

    pub fn from_reference(reference: &TableReference) -> Self {
        Self { schema: reference.schema().map(String::from), name: remove_version(reference.table()).into() }
    }

    /// Returns the relation that this name means in a view that has `dependencies`.
    pub fn find_dependency(&self, dependencies: &[Dependency]) -> Option<RelationKey> {
        let is_named =
            |used: &&Dependency| used.written_schema == self.schema && used.written_name == self.name;
        dependencies.iter().find(is_named).map(|used| used.key.clone())
    }

    pub fn make_temporary(&mut self) -> Result<()> {
        let schema = self.schema.get_or_insert(TEMPORARY_SCHEMA.into());
        if schema != TEMPORARY_SCHEMA {
            bail!(
                InvalidTableDefinition,
                "cannot create the temporary relation \"{}\" in schema \"{schema}\"",
                self.name
            );
        }
        Ok(())
    }

    pub fn has_builtin_schema(&self) -> bool {
        self.schema.as_deref().is_some_and(|schema| BUILTIN_SCHEMAS.contains(&schema))
    }

    pub fn build_missing_error(&self) -> Error {
        let prefix = self.schema.as_ref().map(|schema| format!("{schema}.")).unwrap_or_default();
        error!(UndefinedTable, "relation \"{prefix}{}\" does not exist", self.name)
    }
}

/// Unlike the text of an `Ident`, this also escapes a quote that is doubled or follows a backslash.
pub fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

/// What a name means.
enum Resolution<'a> {
    /// A relation of the catalog, or a table of `--data`.
    Relation(RelationKey),
    /// A table of `--iceberg-catalog` in this schema.
    IcebergTable(&'a str),
    Missing,
}

pub struct Namespace {
    /// Includes the session's uncommitted changes.
    pub catalog: Arc<Catalog>,
    committed: Arc<Catalog>,
    /// Those of the session's role.
    pub rights: Rights,
    /// The names in `search_path`. Unless it has the temporary schema, that is first.
    pub search_path: Vec<String>,
    /// The names in `search_path` up to the first that is built in or in `catalog`, where a new relation goes by default.
    creation_path: Vec<String>,
    /// The tables of each namespace of `--iceberg-catalog` that the statement has searched.
    iceberg_tables: tokio::sync::Mutex<HashMap<String, Vec<String>>>,
    service: Arc<Service>,
    pub data_tables: Arc<DataTables>,
    table_claim: Arc<TableClaim>,
    transaction: Arc<Mutex<CatalogTransaction>>,
}

/// The tables of `--data`, as one statement lists them.
pub struct DataTables {
    pub service: Arc<Service>,
    /// It is read on demand, since its mount may hang.
    directory: OnceCell<DataDirectory>,
}

impl Namespace {
    /// Notes that the statement reads `relation`. Its files then stay for as long as the namespace exists.
    pub fn record_read(&self, key: &RelationKey, relation: &Arc<Relation>) {
        self.table_claim.add_table(relation.id);
        self.transaction.lock().record_read(&self.committed, key, relation);
    }

    /// Notes that the statement reads the table at `key`, and may delete rows of it.
    pub fn begin_deletion(&self, key: &RelationKey) {
        self.catalog.get_relation(key).inspect(|relation| self.record_read(key, relation));
        self.transaction.lock().begin_deletion(&self.committed);
    }

    /// Called when the statement is planned. Until then, the files of all tables stay.
    pub fn release_unread_tables(&self) {
        self.table_claim.release_unopened_tables();
    }

    /// A schema that the catalog lacks may be a namespace of `--iceberg-catalog`, so this fails if that is down.
    async fn resolve_name<'a>(&self, schema_names: &'a [String], name: &str) -> Result<Resolution<'a>> {
        for schema_name in schema_names {
            if let Some(schema) = self.catalog.schemas.get(schema_name) {
                let key = RelationKey { schema_id: schema.id, name: name.into() };
                if self.catalog.get_relation(&key).is_some() || self.is_data_table(&key).await? {
                    return Ok(Resolution::Relation(key));
                }
            } else if self.has_iceberg_table(schema_name, name).await? {
                return Ok(Resolution::IcebergTable(schema_name));
            }
        }
        Ok(Resolution::Missing)
    }

    async fn has_iceberg_table(&self, schema_name: &str, name: &str) -> Result<bool> {
        let mut tables = self.iceberg_tables.lock().await;
        if !tables.contains_key(schema_name) {
            let names = self.service.iceberg_schemas.list_table_names(schema_name).await?;
            tables.insert(schema_name.into(), names.unwrap_or_default());
        }
        Ok(tables[schema_name].iter().any(|other| other == name))
    }

    fn list_searched_schemas<'a>(&'a self, name: &'a RelationName) -> &'a [String] {
        name.schema.as_ref().map_or(&self.search_path[..], std::slice::from_ref)
    }

    /// Returns `None` unless `name` means a relation of the catalog or a table of `--data`.
    pub async fn find_relation(&self, name: &RelationName) -> Result<Option<RelationKey>> {
        Ok(match self.resolve_name(self.list_searched_schemas(name), &name.name).await? {
            Resolution::Relation(key) => Some(key),
            _ => None,
        })
    }

    /// Returns the schema of `--iceberg-catalog` that has the unqualified `name`, if it is the first in `search_path`.
    pub async fn find_iceberg_schema(&self, name: &str) -> Result<Option<&str>> {
        Ok(match self.resolve_name(&self.search_path, name).await? {
            Resolution::IcebergTable(schema_name) => Some(schema_name),
            _ => None,
        })
    }

    /// Returns whether `name` means a table of `--iceberg-catalog`.
    pub async fn is_iceberg_table(&self, name: &RelationName) -> Result<bool> {
        let resolution = self.resolve_name(self.list_searched_schemas(name), &name.name).await?;
        Ok(matches!(resolution, Resolution::IcebergTable(_)))
    }

    /// Returns the schema of the relation that `name` means.
    pub async fn resolve_schema_name<'a>(&'a self, name: &'a RelationName) -> Result<&'a str> {
        match self.resolve_name(self.list_searched_schemas(name), &name.name).await? {
            Resolution::Relation(key) => Ok(self.catalog.get_schema_name(key.schema_id).unwrap_or_default()),
            Resolution::IcebergTable(schema_name) => Ok(schema_name),
            Resolution::Missing => Err(name.build_missing_error()),
        }
    }

    /// Returns the namespace of `--iceberg-catalog` to which a new relation with `name` would go, if any.
    pub async fn find_iceberg_creation_schema<'a>(
        &'a self,
        name: &'a RelationName,
    ) -> Result<Option<&'a str>> {
        for schema_name in name.schema.as_ref().map_or(&self.creation_path[..], std::slice::from_ref) {
            if !self.catalog.schemas.contains_key(schema_name)
                && self.service.iceberg_schemas.has_schema(schema_name).await?
            {
                return Ok(Some(schema_name));
            }
        }
        Ok(None)
    }

    /// Fails if a new relation with `name` would go to a namespace of `--iceberg-catalog`.
    pub async fn check_writable_schema(&self, name: &RelationName) -> Result<()> {
        match self.find_iceberg_creation_schema(name).await? {
            Some(schema_name) => Err(self.service.iceberg_schemas.build_change_error("schema", schema_name)),
            None => Ok(()),
        }
    }

    /// Returns the relation of the catalog that `name` means. It is `None` only with `if_exists`.
    pub async fn find_changeable_relation(
        &self,
        name: &RelationName,
        if_exists: bool,
    ) -> Result<Option<RelationKey>> {
        if self.is_iceberg_table(name).await? {
            return Err(self.service.iceberg_schemas.build_change_error("table", &name.name));
        }
        if let Some(schema_name) = name.schema.as_ref().filter(|_| !if_exists || name.has_builtin_schema())
            && !self.service.iceberg_schemas.has_cached_name(schema_name)
        {
            self.get_changeable_schema(schema_name)?;
        }
        if let Some(schema_name) =
            name.schema.as_ref().filter(|name| self.catalog.schemas.contains_key(*name))
        {
            self.rights.require_usage(&self.catalog, schema_name)?;
        }
        match self.find_relation(name).await? {
            Some(key) if self.catalog.get_relation(&key).is_none() => {
                bail!(PermissionDenied, "table \"{}\" is in --data, which is read-only", key.name)
            }
            None if !if_exists => Err(name.build_missing_error()),
            key => Ok(key),
        }
    }

    /// Returns where a new relation with `name` goes.
    pub fn locate_new_relation(&self, name: &RelationName) -> Result<RelationKey> {
        let current_schema = self.creation_path.last().filter(|name| is_known_schema(&self.catalog, name));
        let Some(schema_name) = name.schema.as_ref().or(current_schema) else {
            bail!(UndefinedSchema, "cannot create \"{}\", because no schema of search_path exists", name.name)
        };
        Ok(RelationKey { schema_id: self.get_changeable_schema(schema_name)?, name: name.name.clone() })
    }

    fn get_changeable_schema(&self, name: &str) -> Result<SchemaId> {
        match self.catalog.schemas.get(name) {
            Some(schema) => Ok(schema.id),
            None if name == TEMPORARY_SCHEMA => Ok(SchemaId::TEMPORARY),
            None if BUILTIN_SCHEMAS.contains(&name) => {
                bail!(UndefinedSchema, "cannot change the built-in schema \"{name}\"")
            }
            None => bail!(UndefinedSchema, "schema \"{name}\" does not exist"),
        }
    }

    /// Returns what defines a relation at `key`, if that is not the catalog.
    pub async fn find_read_only_source(&self, key: &RelationKey) -> Result<Option<&'static str>> {
        if pg_catalog::find_view_sql(&TableReference::bare(key.name.as_str())).is_some() {
            return Ok(Some("pg_catalog"));
        }
        Ok(self.is_data_table(key).await?.then_some("--data"))
    }

    async fn is_data_table(&self, key: &RelationKey) -> Result<bool> {
        Ok(key.schema_id == SchemaId::PUBLIC && self.find_data_table(&key.name).await?.is_some())
    }

    pub async fn find_data_table(&self, name: &str) -> Result<Option<Vec<String>>> {
        self.data_tables.find_table(name).await
    }

    pub async fn list_data_tables(&self, name: Option<&str>) -> Result<BTreeMap<String, Vec<String>>> {
        self.data_tables.list_tables(name).await
    }
}

impl DataTables {
    /// A name in lower case also finds a table whose directory has capitals.
    pub async fn find_table(&self, name: &str) -> Result<Option<Vec<String>>> {
        let mut tables = self.list_tables(Some(name)).await?;
        let is_folded = tables.len() == 1 && name == name.to_ascii_lowercase();
        Ok(if is_folded { tables.into_values().next() } else { tables.remove(name) })
    }

    /// Returns the URLs of each table name in `--data`. A directory and a file may have the same name.
    /// With `name`, returns only the names that equal it apart from case.
    async fn list_tables(&self, name: Option<&str>) -> Result<BTreeMap<String, Vec<String>>> {
        let (storage, mut tables) = (&self.service.storage, BTreeMap::<_, Vec<_>>::new());
        let Some(url) = &self.service.locations.data else { return Ok(tables) };
        let directory = self.directory.get_or_try_init(|| DataDirectory::read(storage, url)).await?;
        for (name, table_url) in directory.list_tables(storage, name).await? {
            tables.entry(name).or_default().push(table_url);
        }
        Ok(tables)
    }
}

fn is_known_schema(catalog: &Catalog, name: &str) -> bool {
    catalog.schemas.contains_key(name) || BUILTIN_SCHEMAS.contains(&name)
}

impl Session {
    pub(crate) async fn read_namespace(&self) -> Result<Namespace> {
        let store = &self.service.store;
        let (committed, catalog) = CatalogTransaction::read_catalog(&self.catalog_transaction, store).await?;
        // The login and the statement's start may have checked the user against an older catalog.
        let identity = match self.identity == Identity::build_system_identity() {
            true => self.identity.clone(),
            false => self.service.refresh_identity(&self.identity)?,
        };
        let table_claim = store.claim_tables(committed.clone());
        let mut search_path = self.list_search_path(&catalog);
        let mut creation_paths = search_path.split_inclusive(|name| is_known_schema(&catalog, name));
        let creation_path = creation_paths.next().unwrap_or_default().to_vec();
        if !search_path.contains(&TEMPORARY_SCHEMA.into()) {
            search_path.insert(0, TEMPORARY_SCHEMA.into());
        }
        Ok(Namespace {
            rights: identity.get_rights(&catalog),
            search_path,
            creation_path,
            iceberg_tables: Default::default(),
            catalog,
            committed,
            service: self.service.clone(),
            data_tables: Arc::new(DataTables { service: self.service.clone(), directory: OnceCell::new() }),
            table_claim,
            transaction: self.catalog_transaction.clone(),
        })
    }

    /// Returns the newest catalog that this coordinator has seen, with the session's uncommitted changes.
    pub(crate) fn get_cached_catalog(&self) -> Arc<Catalog> {
        self.catalog_transaction.lock().overlay_changes(self.service.store.get_cached_catalog())
    }
}
