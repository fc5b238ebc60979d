//! Privileges on files, so that an external table or an export is no way around those on a table.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{AclKey, Catalog, FileUpload, Grant, Privileges};
use plimsoll_table::DataDirectory;
use tokio::sync::OnceCell;

use super::acl::add_grant;
use super::rights::{READERS, WRITERS};
use super::{Object, Rights};
use crate::Service;
use crate::namespace::USER_SCHEMA;
use crate::query::Execution;

/// The files that one role may read, for one statement.
pub struct FileAccess {
    pub(super) service: Arc<Service>,
    catalog: Arc<Catalog>,
    pub(super) rights: Rights,
    /// The name and the ACL path of each source table that the role may not read.
    denied_tables: OnceCell<Vec<(String, String)>>,
}

impl FileAccess {
    pub(super) fn new(service: &Arc<Service>, catalog: &Arc<Catalog>, rights: Rights) -> Self {
        Self { service: service.clone(), catalog: catalog.clone(), rights, denied_tables: OnceCell::new() }
    }

    /// Returns the URL of `location`, if the role may read all files at and below it.
    pub async fn resolve_readable(&self, location: &str) -> Result<String> {
        let locations = &self.service.locations;
        let url = locations.resolve_readable(location).await?;
        if !self.rights.is_administrator {
            self.check_path(&locations.find_acl_path(&url).await?).await?;
        }
        Ok(url)
    }

    /// Fails unless the role may read all files at and below the ACL path `path`.
    pub(super) async fn check_path(&self, path: &str) -> Result<()> {
        self.rights.require_privileges(&self.catalog, &Object::from_location(path), Privileges::READ)?;
        self.check_nested_locations(path)?;
        self.check_overlapping_tables(path).await
    }

    /// Fails if the ACL path `path` overlaps a source table that the role may not read.
    pub(super) async fn check_overlapping_tables(&self, path: &str) -> Result<()> {
        let list_tables = async || {
            let mut tables =
                [self.list_denied_data_tables().await?, self.list_denied_iceberg_tables().await?].concat();
            for (_, url) in &mut tables {
                *url = self.service.locations.find_acl_path(url).await?;
            }
            Result::<_>::Ok(tables)
        };
        for (name, table_path) in self.denied_tables.get_or_try_init(list_tables).await? {
            if Path::new(path).starts_with(table_path) || Path::new(table_path).starts_with(path) {
                bail!(
                    PermissionDenied,
                    "permission denied for location {path}: it has files of table {name}"
                );
            }
        }
        Ok(())
    }

    /// Fails if a new file at the ACL path `path` would belong to a table of `--data` that the role may read.
    async fn check_outside_readable_tables(&self, path: &str) -> Result<()> {
        let Service { locations, storage, .. } = &*self.service;
        let Some(data_url) = &locations.data else { return Ok(()) };
        let mut tables = DataDirectory::read(storage, data_url).await?.list_tables(storage, None).await?;
        // The file may start a new table.
        if let Ok(relative_path) = Path::new(path).strip_prefix(locations.find_acl_path(data_url).await?)
            && let Some(name) = relative_path.iter().next().and_then(|name| name.to_str())
        {
            tables.push((name.into(), format!("{data_url}/{name}")));
        }
        for (name, url) in &tables {
            if self.may_read_table(USER_SCHEMA, name)
                && Path::new(path).starts_with(locations.find_acl_path(url).await?)
            {
                bail!(
                    PermissionDenied,
                    "cannot export restricted rows to {path}: pg_reader could read them through \"{name}\" in --data"
                );
            }
        }
        Ok(())
    }

    /// Fails if a location below `path` has privileges of its own, under which the role may not read it.
    fn check_nested_locations(&self, path: &str) -> Result<()> {
        self.catalog.acls.keys().try_for_each(|key| match key {
            AclKey::Location(nested) if Path::new(nested).starts_with(path) => self
                .rights
                .require_privileges(&self.catalog, &Object::from_location(nested), Privileges::READ),
            _ => Ok(()),
        })
    }

    pub(super) fn may_read_table(&self, schema_name: &str, name: &str) -> bool {
        let Self { catalog, rights, .. } = self;
        rights.has_privileges(catalog, &Object::from_schema_name(catalog, schema_name), Privileges::USAGE)
            && rights.has_privileges(
                catalog,
                &Object::from_source_table(schema_name, name),
                Privileges::SELECT,
            )
    }

    /// Returns the schema and the name of each source table that has privileges of its own, and is denied.
    fn list_denied_names(&self) -> impl Iterator<Item = (&String, &String)> {
        self.catalog.acls.keys().filter_map(|key| match key {
            AclKey::SourceTable { schema_name, name } if !self.may_read_table(schema_name, name) => {
                Some((schema_name, name))
            }
            _ => None,
        })
    }

    /// Returns names and URLs. It reads `--data`, whose mount may hang, only if a table can be denied.
    async fn list_denied_data_tables(&self) -> Result<Vec<(String, String)>> {
        // No table has an empty name, so that one has the default privileges.
        let may_be_denied = !self.may_read_table(USER_SCHEMA, "")
            || self.list_denied_names().any(|(schema_name, _)| schema_name == USER_SCHEMA);
        let Some(url) = self.service.locations.data.as_ref().filter(|_| may_be_denied) else {
            return Ok(Vec::new());
        };
        let storage = &self.service.storage;
        let tables = DataDirectory::read(storage, url).await?.list_tables(storage, None).await?;
        Ok(tables.into_iter().filter(|(name, _)| !self.may_read_table(USER_SCHEMA, name)).collect())
    }

    async fn list_denied_iceberg_tables(&self) -> Result<Vec<(String, String)>> {
        let (schemas, mut tables) = (&self.service.iceberg_schemas, Vec::new());
        let has_own_acl = |schema_name: &str| {
            self.catalog.acls.keys().any(|key| {
                matches!(key, AclKey::SourceSchema(name) | AclKey::SourceTable { schema_name: name, .. }
                    if name != USER_SCHEMA && (schema_name.is_empty() || *name == schema_name.to_lowercase()))
            })
        };
        if !has_own_acl("") {
            return Ok(tables);
        }
        schemas.refresh_names().await?;
        for schema_name in schemas.list_cached_names(&self.catalog) {
            let names = if has_own_acl(&schema_name) {
                schemas.list_table_names(&schema_name).await?.unwrap_or_default()
            } else {
                Vec::new()
            };
            for name in names {
                if !self.may_read_table(&schema_name, &name) {
                    match schemas.find_table_url(&schema_name, &name).await {
                        Err(error) if error.kind == ErrorKind::UndefinedTable => {}
                        url => tables.push((name, url?)),
                    }
                }
            }
        }
        Ok(tables)
    }
}

impl Execution<'_> {
    /// If the statement has read restricted rows, keeps the file at `url` from the readers at large. This commits at
    /// once, since a `ROLLBACK` does not remove the file.
    pub async fn restrict_export(&self, url: &str) -> Result<()> {
        if !self.resolver.has_read_restricted.load(Relaxed) {
            return Ok(());
        }
        let (service, rights) = (&self.session.service, &self.resolver.get_namespace().await?.rights);
        FileUpload::check_absent(&service.storage, url).await?;
        let path = service.locations.find_acl_path(url).await?;
        let readers = self.resolver.build_file_access(Rights::build_for_readers()).await?;
        readers.check_outside_readable_tables(&path).await?;
        let object = Object::from_location(&path);
        let plan_changes = |catalog: &Catalog| {
            let mut grants = object.get_grants(catalog);
            let removed =
                Vec::from_iter(grants.extract_if(.., |grant| [READERS, WRITERS].contains(&grant.grantee)));
            if !removed.iter().any(|grant| grant.privileges.contains(Privileges::READ)) {
                return Ok(Vec::new());
            }
            let (grantee, grantor) = (rights.get_role().clone(), object.owner.clone());
            add_grant(
                &mut grants,
                Grant { grantee, grantor, privileges: Privileges::READ, grant_options: Privileges::READ },
            );
            Ok(Vec::from_iter(object.plan_grants(catalog, grants)))
        };
        service.store.update_catalog(plan_changes).await.map(drop)
    }
}
