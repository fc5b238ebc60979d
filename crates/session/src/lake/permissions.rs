//! Who may write outside the store.
//!
//! A catalog has no owners that mean users of this cluster, so a new table records its creator in two properties.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{Owner, Privileges, RoleId};
use plimsoll_table::IcebergTable;

use crate::Session;
use crate::access::{Object, Rights};
use crate::namespace::RelationName;
use crate::query::Execution;

const OWNER_PROPERTY: &str = "plimsoll.owner";
/// Distinguishes the owner from a later user of the same name.
const OWNER_TIME_PROPERTY: &str = "plimsoll.owner-created-at";

impl Session {
    /// The user may have changed since the statement began.
    pub(super) async fn check_lake_writer(&self) -> Result<()> {
        let identity = self.read_current_identity().await?;
        if !identity.get_rights(&self.get_cached_catalog()).has_role(&Owner::Role(RoleId::WRITER)) {
            bail!(PermissionDenied, "permission denied: a write outside the store needs the level writer");
        }
        Ok(())
    }

    pub(super) fn build_owner_properties(&self) -> HashMap<String, String> {
        let values = [self.identity.user_name.clone(), self.identity.created_at.to_string()];
        [OWNER_PROPERTY, OWNER_TIME_PROPERTY].map(String::from).into_iter().zip(values).collect()
    }

    pub(super) fn check_iceberg_owner(&self, name: &str, table: &IcebergTable) -> Result<()> {
        let is_owner =
            self.build_owner_properties().iter().all(|(key, value)| table.get_property(key) == Some(value));
        if !is_owner && !self.identity.get_rights(&self.get_cached_catalog()).is_administrator {
            bail!(PermissionDenied, "must have created Iceberg table \"{name}\", or be an administrator");
        }
        Ok(())
    }
}

impl Execution<'_> {
    /// New files outside the store have the default privileges, which cannot change in the same commit.
    pub(super) fn check_unrestricted_source(&self) -> Result<()> {
        if self.resolver.has_read_restricted.load(Relaxed) {
            bail!(
                PermissionDenied,
                "permission denied: every reader could read these restricted rows; create an empty table, have an administrator revoke the privileges on it and on its location, and INSERT them"
            );
        }
        Ok(())
    }

    /// Fails if restricted rows would go to a restricted table whose files at `url` are open to another external table.
    pub(super) async fn check_restricted_target(&self, name: &RelationName, url: &str) -> Result<()> {
        if !self.resolver.has_read_restricted.load(Relaxed) {
            return Ok(());
        }
        let (namespace, readers) = (self.resolver.get_namespace().await?, Rights::build_for_readers());
        let (catalog, schema_name) = (&namespace.catalog, namespace.resolve_schema_name(name).await?);
        let table = Object::from_relation_name(catalog, schema_name, &name.name);
        if readers.require_usage(catalog, schema_name).is_ok()
            && readers.has_privileges(catalog, &table, Privileges::SELECT)
        {
            return Ok(());
        }
        match self.resolver.build_file_access(readers).await?.resolve_readable(url).await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => Ok(()),
            Err(error) => Err(error),
            Ok(_) => bail!(
                PermissionDenied,
                "permission denied: an external table over {url} could read these restricted rows; have an administrator revoke READ on that location"
            ),
        }
    }
}
