//! Who may write outside the store.
//!
//! A catalog has no owners that mean users of this cluster, so a new table records its creator in two properties.

use std::collections::HashMap;

use plimsoll_protocol::{Result, bail};
use plimsoll_store::Role;
use plimsoll_table::IcebergTable;

use crate::Session;

const OWNER_PROPERTY: &str = "plimsoll.owner";
/// Distinguishes the owner from a later user of the same name.
const OWNER_TIME_PROPERTY: &str = "plimsoll.owner-created-at";

impl Session {
    /// The user may have changed since the statement began.
    pub(super) async fn check_lake_writer(&self) -> Result<()> {
        self.read_current_identity().await?.require_role(Role::Writer, "this statement")
    }

    pub(super) fn build_owner_properties(&self) -> HashMap<String, String> {
        let values = [self.identity.user_name.clone(), self.identity.created_at.to_string()];
        [OWNER_PROPERTY, OWNER_TIME_PROPERTY].map(String::from).into_iter().zip(values).collect()
    }

    pub(super) fn check_iceberg_owner(&self, name: &str, table: &IcebergTable) -> Result<()> {
        let is_owner =
            self.build_owner_properties().iter().all(|(key, value)| table.get_property(key) == Some(value));
        if !is_owner && self.identity.role != Role::Administrator {
            bail!(PermissionDenied, "must have created Iceberg table \"{name}\", or be an administrator");
        }
        Ok(())
    }
}
