//! The statements on roles and privileges.

use plimsoll_protocol::execution::UserPriority;
use plimsoll_store::{Privileges, Role};

use super::ObjectKind;
use crate::namespace::RelationName;

#[derive(Clone, Debug)]
pub enum RoleName {
    Named(String),
    CurrentRole,
    SessionUser,
}

/// These may have a password, so they get no query id and are not in the history.
#[derive(Clone, Debug)]
pub enum RoleCommand {
    /// `is_user` tells `CREATE USER` from `CREATE ROLE`, and likewise for `Drop`.
    Create {
        name: String,
        is_user: bool,
        options: RoleOptions,
    },
    Alter {
        name: RoleName,
        options: RoleOptions,
    },
    Drop {
        names: Vec<String>,
        is_user: bool,
        if_exists: bool,
    },
    ChangeMembership(Membership),
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct RoleOptions {
    /// `Some(None)` is `PASSWORD NULL`.
    pub password: Option<Option<String>>,
    pub level: Option<Role>,
    pub is_superuser: Option<bool>,
    pub can_login: Option<bool>,
    pub inherits: Option<bool>,
    pub priority: Option<UserPriority>,
    pub group_names: Vec<String>,
    /// A value of `None` removes the entry.
    pub settings: Vec<(String, Option<String>)>,
    pub resets_settings: bool,
}

#[derive(Clone, Debug)]
pub struct Membership {
    pub group_names: Vec<String>,
    pub members: Vec<RoleName>,
    pub is_grant: bool,
    /// A `REVOKE` with it removes only the option.
    pub has_admin_option: bool,
}

#[derive(Clone, Debug)]
pub enum AccessCommand {
    ChangePrivileges {
        target: GrantTarget,
        action: GrantAction,
    },
    /// A `kind` of `None` has no objects here, as with sequences.
    ChangeDefaults {
        owners: Vec<RoleName>,
        schema_names: Vec<String>,
        kind: Option<ObjectKind>,
        action: GrantAction,
    },
    SetOwner {
        target: OwnedTarget,
        owner: RoleName,
    },
    ReassignOwned {
        roles: Vec<RoleName>,
        owner: RoleName,
    },
    DropOwned {
        roles: Vec<RoleName>,
        cascade: bool,
    },
}

#[derive(Clone, Debug)]
pub struct GrantAction {
    pub is_grant: bool,
    /// `None` is `ALL`.
    pub privileges: Option<Privileges>,
    pub grantees: Vec<RoleName>,
    /// A `REVOKE` with it removes only the option.
    pub has_grant_option: bool,
    pub cascade: bool,
}

#[derive(Clone, Debug)]
pub enum GrantTarget {
    Relations(Vec<RelationName>),
    /// Without `has_relations`, these are all sequences or routines, of which there are none.
    SchemaContents {
        schema_names: Vec<String>,
        has_relations: bool,
    },
    Schemas(Vec<String>),
    Locations(Vec<String>),
    Database,
}

#[derive(Clone, Debug)]
pub enum OwnedTarget {
    Relation { name: RelationName, is_view: bool, if_exists: bool },
    Schema(String),
}
