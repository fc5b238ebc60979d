//! What one role may do, through its groups too.

use plimsoll_protocol::{Result, bail};
use plimsoll_store::{
    AclKey, BOOTSTRAP_USER, Catalog, Grant, Owner, Privileges, Role, RoleId, SYSTEM_OWNER, SchemaId, User,
};

use super::object::format_privileges;
use super::{Object, ObjectKind, RoleName};
use crate::Identity;

pub const PUBLIC: Owner = Owner::Role(RoleId::PUBLIC);
pub const READERS: Owner = Owner::Role(RoleId::READER);
pub const WRITERS: Owner = Owner::Role(RoleId::WRITER);
/// Each built-in group, and the lowest level of its members.
pub const LEVEL_GROUPS: [(Owner, Role); 2] = [(READERS, Role::Reader), (WRITERS, Role::Writer)];

#[derive(Clone, PartialEq)]
pub struct Rights {
    /// The role itself, and then those whose privileges it has, nearest first.
    pub(super) roles: Vec<Owner>,
    pub is_administrator: bool,
}

/// Returns the role `name` and its groups at any depth, nearest first. With `is_inherited`, it stops at each `NOINHERIT`.
pub fn list_groups<'a>(catalog: &'a Catalog, name: &str, is_inherited: bool) -> Vec<(&'a String, &'a User)> {
    let (mut roles, mut index) = (Vec::from_iter(catalog.users.get_key_value(name)), 0);
    while let Some(&(_, user)) = roles.get(index) {
        for group_name in user.groups.keys().filter(|_| !(is_inherited && user.is_inheritance_disabled)) {
            if roles.iter().all(|(name, _)| *name != group_name) {
                roles.extend(catalog.users.get_key_value(group_name));
            }
        }
        index += 1;
    }
    roles
}

pub fn find_builtin_role(name: &str) -> Option<Owner> {
    RoleId::BUILTIN_NAMES.into_iter().find(|(_, other)| *other == name).map(|(id, _)| Owner::Role(id))
}

impl Rights {
    pub fn compute(catalog: &Catalog, name: &str, is_administrator: bool) -> Self {
        let groups = list_groups(catalog, name, true);
        let level = groups.iter().map(|(_, user)| user.role).max();
        let mut roles = vec![catalog.find_owner(name)];
        roles.extend(groups.iter().skip(1).map(|(_, user)| Owner::Role(user.id)));
        let level_groups = LEVEL_GROUPS.into_iter().filter(|(_, lowest)| level >= Some(*lowest));
        roles.extend(level_groups.map(|(group, _)| group).chain([PUBLIC]));
        Self { roles, is_administrator }
    }

    pub fn build_unrestricted() -> Self {
        Self { roles: vec![Owner::Unlisted(SYSTEM_OWNER.into())], is_administrator: true }
    }

    /// Returns what every reader may do. Anything else is *restricted*.
    pub fn build_for_readers() -> Self {
        Self { roles: vec![READERS, PUBLIC], is_administrator: false }
    }

    pub fn get_role(&self) -> &Owner {
        &self.roles[0]
    }

    pub fn has_role(&self, role: &Owner) -> bool {
        self.is_administrator || self.roles.contains(role)
    }

    pub(super) fn sum_privileges(&self, grants: &[Grant]) -> Privileges {
        let own_grants = grants.iter().filter(|grant| self.roles.contains(&grant.grantee));
        own_grants.fold(Privileges::NONE, |sum, grant| sum | grant.privileges)
    }

    pub fn has_privileges(&self, catalog: &Catalog, object: &Object, privileges: Privileges) -> bool {
        self.is_administrator || self.sum_privileges(&object.get_grants(catalog)).contains(privileges)
    }

    pub fn require_privileges(
        &self,
        catalog: &Catalog,
        object: &Object,
        privileges: Privileges,
    ) -> Result<()> {
        if !self.has_privileges(catalog, object, privileges) {
            let missing = format_privileges(privileges - self.sum_privileges(&object.get_grants(catalog)));
            let role_name = catalog.get_owner_name(self.get_role());
            bail!(PermissionDenied, "permission denied for {object}: role \"{role_name}\" lacks {missing}");
        }
        Ok(())
    }

    pub fn require_ownership(&self, object: &Object) -> Result<()> {
        if !self.has_role(&object.owner) {
            bail!(PermissionDenied, "must be owner of {object}, or an administrator");
        }
        Ok(())
    }

    pub fn require_creation(&self, catalog: &Catalog, schema_id: SchemaId) -> Result<()> {
        match catalog.get_schema_name(schema_id).filter(|_| schema_id != SchemaId::TEMPORARY) {
            Some(name) => {
                self.require_privileges(catalog, &Object::from_schema_name(catalog, name), Privileges::CREATE)
            }
            None => self.require_privileges(catalog, &Object::from_database(), Privileges::TEMPORARY),
        }
    }

    pub fn require_usage(&self, catalog: &Catalog, schema_name: &str) -> Result<()> {
        self.require_privileges(catalog, &Object::from_schema_name(catalog, schema_name), Privileges::USAGE)
    }

    pub fn require_administrator(&self, action: &str) -> Result<()> {
        if !self.is_administrator {
            bail!(PermissionDenied, "permission denied: {action} needs an administrator");
        }
        Ok(())
    }

    pub fn may_read_everything(&self, catalog: &Catalog) -> bool {
        let may_read = |(key, grants): (&AclKey, &Vec<Grant>)| {
            matches!(key, AclKey::Database | AclKey::NewRelations { schema_id: Some(_), .. })
                || self.sum_privileges(grants).contains(ObjectKind::from_key(key).get_reading_privilege())
        };
        self.is_administrator || self.roles.contains(&READERS) && catalog.acls.iter().all(may_read)
    }

    /// Returns whether the role may read any restricted object.
    pub fn may_read_restricted(&self, catalog: &Catalog) -> bool {
        let readers = Self::build_for_readers();
        catalog.acls.iter().any(|(key, grants)| {
            let privilege = ObjectKind::from_key(key).get_reading_privilege();
            !matches!(key, AclKey::Database | AclKey::NewRelations { schema_id: Some(_), .. })
                && !readers.sum_privileges(grants).contains(privilege)
                && (self.is_administrator || self.sum_privileges(grants).contains(privilege))
        })
    }
}

impl Identity {
    /// Returns `current_user`. A role of `SET ROLE` applies only while the user is its member.
    pub(crate) fn get_role_name(&self, catalog: &Catalog) -> &str {
        self.assumed_role
            .as_ref()
            .filter(|name| self.may_assume_role(catalog, name))
            .unwrap_or(&self.user_name)
    }

    pub(crate) fn may_assume_role(&self, catalog: &Catalog, name: &str) -> bool {
        name == self.user_name
            || self.role == Role::Administrator && catalog.users.contains_key(name)
            || list_groups(catalog, &self.user_name, false).iter().any(|(other, _)| *other == name)
    }

    pub(crate) fn get_rights(&self, catalog: &Catalog) -> Rights {
        let name = self.get_role_name(catalog);
        let level = if name == self.user_name { self.role } else { catalog.users[name].role };
        Rights::compute(catalog, name, level == Role::Administrator)
    }

    /// Fails unless the current role is a member of `role`, with or without its privileges.
    pub(super) fn require_membership(&self, catalog: &Catalog, role: &Owner) -> Result<()> {
        let mut groups = list_groups(catalog, self.get_role_name(catalog), false).into_iter();
        if !self.get_rights(catalog).has_role(role) && !groups.any(|(_, user)| Owner::Role(user.id) == *role)
        {
            bail!(PermissionDenied, "must be member of role \"{}\"", catalog.get_owner_name(role));
        }
        Ok(())
    }

    pub(crate) fn resolve_role_name<'a>(&'a self, catalog: &Catalog, name: &'a RoleName) -> &'a str {
        match name {
            RoleName::Named(name) => name,
            RoleName::CurrentRole => self.get_role_name(catalog),
            RoleName::SessionUser => &self.user_name,
        }
    }

    /// Returns a role that can own objects.
    pub(crate) fn find_role(&self, catalog: &Catalog, name: &RoleName) -> Result<Owner> {
        let name = self.resolve_role_name(catalog, name);
        if !catalog.users.contains_key(name)
            && ![BOOTSTRAP_USER, SYSTEM_OWNER, &self.user_name].contains(&name)
        {
            bail!(UndefinedObject, "role \"{name}\" does not exist");
        }
        Ok(catalog.find_owner(name))
    }

    /// Like [`Self::find_role`], for one of which the current role must be a member.
    pub(crate) fn find_own_role(&self, catalog: &Catalog, name: &RoleName) -> Result<Owner> {
        let role = self.find_role(catalog, name)?;
        self.require_membership(catalog, &role).map(|()| role)
    }

    /// Like [`Self::find_own_role`], for a statement on all objects of the role.
    pub(super) fn find_user_role(&self, catalog: &Catalog, name: &RoleName) -> Result<Owner> {
        if self.resolve_role_name(catalog, name) == SYSTEM_OWNER {
            bail!(DependentObjects, "the objects of role \"{SYSTEM_OWNER}\" are built in");
        }
        self.find_own_role(catalog, name)
    }

    pub(super) fn find_grantees(&self, catalog: &Catalog, names: &[RoleName]) -> Result<Vec<Owner>> {
        let find_grantee = |name| match find_builtin_role(self.resolve_role_name(catalog, name)) {
            Some(role) => Ok(role),
            None => self.find_role(catalog, name),
        };
        names.iter().map(find_grantee).collect()
    }
}
