//! Statements that create, change and drop users and groups. Both are roles, and a group usually cannot log in.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{BOOTSTRAP_USER, Catalog, Change, Definition, Owner, Role, SYSTEM_OWNER, User};

use super::ownership::{CatalogDraft, list_objects, plan_reassignment, remove_privileges};
use super::rights::{LEVEL_GROUPS, find_builtin_role};
use super::{Membership, Rights, RoleCommand, RoleName, RoleOptions, list_groups};
use crate::identity::{build_locked_user, build_user};
use crate::role_limits::{CONNECTION_LIMIT, is_limit, normalize_role_setting};
use crate::{Identity, Notice, Session};

/// Plans one statement.
struct RoleEditor<'a> {
    draft: CatalogDraft,
    identity: &'a Identity,
    rights: Rights,
    /// A new entry, with the statement's password. It is random, and a commit must arrive at the same change again.
    template: &'a User,
    /// Whether the coordinator needs no passwords.
    is_trusted: bool,
}

impl Session {
    /// Returns the command tag.
    pub(crate) async fn change_roles(&mut self, command: &RoleCommand) -> Result<&'static str> {
        let (tag, password) = match command {
            RoleCommand::Create { options, .. } => ("CREATE ROLE", options.password.clone().flatten()),
            RoleCommand::Alter { options, .. } => ("ALTER ROLE", options.password.clone().flatten()),
            RoleCommand::Drop { .. } => ("DROP ROLE", None),
            RoleCommand::ChangeMembership(Membership { is_grant: true, .. }) => ("GRANT ROLE", None),
            RoleCommand::ChangeMembership(_) => ("REVOKE ROLE", None),
        };
        let template =
            password.map_or_else(|| Ok(build_locked_user()), |text| build_user(&text, Role::None))?;
        let (owned_command, is_trusted) = (command.clone(), self.service.credentials.is_none());
        let plan_changes = move |catalog: &Catalog, identity: &Identity| {
            let (draft, rights) = (CatalogDraft::new(catalog), identity.get_rights(catalog));
            let mut editor = RoleEditor { draft, identity, rights, template: &template, is_trusted };
            editor.apply_command(&owned_command).map(|()| editor.draft.changes)
        };
        self.identity = self.change_catalog(plan_changes).await?;
        let changed_user = match command {
            RoleCommand::Create { name, .. } => name.clone(),
            RoleCommand::Alter { name, .. } => {
                self.identity.resolve_role_name(&self.get_cached_catalog(), name).into()
            }
            RoleCommand::Drop { names, .. }
            | RoleCommand::ChangeMembership(Membership { group_names: names, .. }) => names.join(", "),
        };
        tracing::info!(user_name = ?self.identity.user_name, ?changed_user, "ran {tag}");
        if matches!(command, RoleCommand::Create { is_user: true, options, .. } if is_reader_by_default(options))
            && self.get_settings().are_notices_enabled()
        {
            self.send_notice(Notice::Information(
                "the user is in pg_reader, which reads every unrestricted table; with ROLE none it has only its grants",
            ));
        }
        Ok(tag)
    }
}

fn is_reader_by_default(options: &RoleOptions) -> bool {
    options.level.is_none() && options.is_superuser.is_none() && options.group_names.is_empty()
}

impl RoleEditor<'_> {
    fn apply_command(&mut self, command: &RoleCommand) -> Result<()> {
        match command {
            RoleCommand::Create { name, is_user, options } => self.create_role(name, *is_user, options),
            RoleCommand::Alter { name, options } => {
                self.alter_role(self.identity.resolve_role_name(&self.draft.catalog, name), options)
            }
            RoleCommand::Drop { names, is_user, if_exists } => {
                self.rights.require_administrator("dropping a role")?;
                names.iter().try_for_each(|name| self.drop_role(name, *is_user, *if_exists))
            }
            RoleCommand::ChangeMembership(membership) => self.change_membership(membership),
        }
    }

    fn get_user(&self, name: &str) -> Result<User> {
        if name == BOOTSTRAP_USER {
            bail!(PermissionDenied, "user \"{name}\" is defined by --admin-password-file");
        }
        let user = self.draft.catalog.users.get(name).cloned();
        user.ok_or_else(|| error!(UndefinedObject, "role \"{name}\" does not exist"))
    }

    fn set_user(&mut self, name: &str, user: Option<User>) {
        if self.draft.catalog.users.get(name) != user.as_ref() {
            self.draft.add_changes([Change::SetUser { name: name.into(), user }]);
        }
    }

    fn create_role(&mut self, name: &str, is_user: bool, options: &RoleOptions) -> Result<()> {
        self.rights.require_administrator("creating a role")?;
        if name == BOOTSTRAP_USER || self.draft.catalog.users.contains_key(name) {
            self.get_user(name)?;
            bail!(DuplicateObject, "role \"{name}\" already exists");
        }
        if name.starts_with("pg_") || ["public", "none", SYSTEM_OWNER].contains(&name) {
            bail!(ReservedName, "role name \"{name}\" is reserved");
        }
        // Without passwords, anyone could have created objects under this name.
        let former_role = Owner::Unlisted(name.into());
        let owner = if self.is_trusted {
            Owner::Role(self.template.id)
        } else {
            Owner::Unlisted(BOOTSTRAP_USER.into())
        };
        self.draft.add_changes(plan_reassignment(&self.draft.catalog, &former_role, &owner));
        let role = if is_user && is_reader_by_default(options) { Role::Reader } else { Role::None };
        self.apply_options(
            name,
            User { role, is_login_disabled: !is_user, ..self.template.clone() },
            options,
        )?;
        self.change_membership(&Membership {
            group_names: options.group_names.clone(),
            members: vec![RoleName::Named(name.into())],
            is_grant: true,
            has_admin_option: false,
        })
    }

    fn alter_role(&mut self, name: &str, options: &RoleOptions) -> Result<()> {
        let own_options = RoleOptions {
            password: options.password.clone(),
            settings: options.settings.iter().filter(|(name, _)| !is_limit(name)).cloned().collect(),
            ..RoleOptions::default()
        };
        if name != self.identity.user_name || *options != own_options {
            self.rights.require_administrator("changing this role")?;
        }
        // Where every name is trusted, one that has no entry can be given a priority.
        if self.is_trusted && options.priority.is_some() && !self.draft.catalog.users.contains_key(name) {
            return self.create_role(name, true, options);
        }
        self.apply_options(name, self.get_user(name)?, options)
    }

    fn apply_options(&mut self, name: &str, mut user: User, options: &RoleOptions) -> Result<()> {
        if options.password.is_some() {
            (user.salt, user.salted_password) =
                (self.template.salt.clone(), self.template.salted_password.clone());
        }
        let level = options.level.unwrap_or(user.role);
        user.role = match options.is_superuser {
            Some(true) => Role::Administrator,
            Some(false) if level == Role::Administrator => Role::None,
            _ => level,
        };
        user.is_login_disabled = options.can_login.map_or(user.is_login_disabled, |can_login| !can_login);
        user.is_inheritance_disabled =
            options.inherits.map_or(user.is_inheritance_disabled, |inherits| !inherits);
        if options.resets_settings {
            user.priority = Default::default();
            user.settings.retain(|name, _| name == CONNECTION_LIMIT);
        }
        user.priority = options.priority.unwrap_or(user.priority);
        for (setting_name, value) in &options.settings {
            match normalize_role_setting(setting_name, value.as_deref())? {
                (setting_name, Some(value)) => user.settings.insert(setting_name, value),
                (setting_name, None) => user.settings.remove(&setting_name),
            };
        }
        self.set_user(name, Some(user));
        Ok(())
    }

    /// `DROP USER` gives the role's objects to `admin` and revokes its privileges. `DROP ROLE` fails if it has any.
    fn drop_role(&mut self, name: &str, is_user: bool, if_exists: bool) -> Result<()> {
        if if_exists && name != BOOTSTRAP_USER && !self.draft.catalog.users.contains_key(name) {
            return Ok(());
        }
        let role = Owner::Role(self.get_user(name)?.id);
        if is_user {
            self.check_no_delegation(name, &role)?;
            let administrator = Owner::Unlisted(BOOTSTRAP_USER.into());
            self.draft.add_changes(plan_reassignment(&self.draft.catalog, &role, &administrator));
            remove_privileges(&mut self.draft, &role, |_| true)?;
        }
        for object in list_objects(&self.draft.catalog) {
            let mut grants = object.get_grants(&self.draft.catalog).into_iter();
            if object.owner == role || grants.any(|grant| grant.grantee == role || grant.grantor == role) {
                bail!(
                    DependentObjects,
                    "role \"{name}\" owns or has privileges on {object}; use REASSIGN OWNED and DROP OWNED first"
                );
            }
        }
        for (member_name, mut member) in self.draft.catalog.users.clone() {
            if member.groups.remove(name).is_some() {
                self.set_user(&member_name, Some(member));
            }
        }
        self.set_user(name, None);
        Ok(())
    }

    /// A view or an external table reads with its owner's rights, so one that passed to `admin` could read more.
    fn check_no_delegation(&self, name: &str, role: &Owner) -> Result<()> {
        let catalog = &self.draft.catalog;
        let mut owned = catalog.list_relations().filter(|(_, relation)| relation.owner == *role);
        match owned.find(|(_, relation)| !matches!(relation.definition, Definition::Managed { .. })) {
            Some((key, _)) if Rights::build_unrestricted().may_read_restricted(catalog) => bail!(
                DependentObjects,
                "\"{}\" reads with the rights of its owner \"{name}\"; use REASSIGN OWNED or DROP OWNED first",
                key.name
            ),
            _ => Ok(()),
        }
    }

    fn change_membership(&mut self, membership: &Membership) -> Result<()> {
        let (identity, mut member_names) = (self.identity, Vec::new());
        for member in &membership.members {
            // A role without an entry is an administrator, and needs no group.
            if let Owner::Role(_) = identity.find_role(&self.draft.catalog, member)? {
                member_names.push(identity.resolve_role_name(&self.draft.catalog, member));
            }
        }
        for group_name in &membership.group_names {
            let builtin_role = find_builtin_role(group_name);
            match LEVEL_GROUPS.into_iter().find(|(group, _)| Some(group) == builtin_role.as_ref()) {
                Some((_, level)) => self.change_levels(&member_names, level, membership.is_grant)?,
                None => self.change_members(group_name, &member_names, membership)?,
            }
        }
        Ok(())
    }

    fn change_levels(&mut self, member_names: &[&str], level: Role, is_grant: bool) -> Result<()> {
        self.rights.require_administrator("changing the members of a built-in role")?;
        let lower_level = if level == Role::Writer { Role::Reader } else { Role::None };
        for name in member_names {
            let user = self.get_user(name)?;
            let keeps_level = is_grant || user.role == Role::Administrator;
            let role = if keeps_level { user.role.max(level) } else { user.role.min(lower_level) };
            self.set_user(name, Some(User { role, ..user }));
        }
        Ok(())
    }

    fn change_members(
        &mut self,
        group_name: &str,
        member_names: &[&str],
        membership: &Membership,
    ) -> Result<()> {
        let catalog = &self.draft.catalog;
        let mut own_roles = list_groups(catalog, self.identity.get_role_name(catalog), false).into_iter();
        if self.get_user(group_name)?.role == Role::Administrator {
            self.rights.require_administrator("changing the members of an administrator")?;
        }
        if !self.rights.is_administrator
            && !own_roles.any(|(_, role)| role.groups.get(group_name) == Some(&true))
        {
            bail!(PermissionDenied, "must have admin option on role \"{group_name}\"");
        }
        for name in member_names {
            let mut user = self.get_user(name)?;
            match (membership.is_grant, membership.has_admin_option) {
                (true, _)
                    if list_groups(&self.draft.catalog, group_name, false)
                        .iter()
                        .any(|(other, _)| other == name) =>
                {
                    bail!(InvalidGrant, "role \"{group_name}\" is a member of role \"{name}\"")
                }
                (true, has_admin_option) => {
                    *user.groups.entry(group_name.into()).or_default() |= has_admin_option
                }
                (false, true) => {
                    _ = user.groups.entry(group_name.into()).and_modify(|has_option| *has_option = false)
                }
                (false, false) => _ = user.groups.remove(group_name),
            }
            self.set_user(name, Some(user));
        }
        Ok(())
    }
}
