//! The system tables of roles and privileges.

use plimsoll_protocol::Result;
use plimsoll_store::{AclKey, BOOTSTRAP_USER, Catalog, Grant, Owner, Privileges, Role, SYSTEM_OWNER, User};

use super::acl::add_grant;
use super::object::format_privileges;
use super::rights::{LEVEL_GROUPS, PUBLIC, READERS, WRITERS};
use super::{Object, PRIVILEGE_NAMES, Rights, list_groups};
use crate::namespace::quote_name;
use crate::relations::{compute_owner_id, compute_schema_id};
use crate::role_limits::CONNECTION_LIMIT;
use crate::system_tables::{Columns, build_booleans, build_small_integers, build_text};
use crate::{RelationInfo, Session};

/// What the catalog's views show of one object's privileges.
#[derive(Clone, Default)]
pub struct AclInfo {
    /// It includes the owner's grant options.
    grants: Vec<Grant>,
    /// The text of an `aclitem[]`.
    pub text: Option<String>,
    /// Whether the session's role owns the object or has any privilege on it.
    pub is_accessible: bool,
}

impl AclInfo {
    pub fn new(catalog: &Catalog, rights: &Rights, object: &Object) -> Self {
        let mut grants = object.get_grants(catalog);
        let text = Some(format_array(grants.iter().map(|grant| format_grant(catalog, grant))));
        let is_accessible = rights.has_role(&object.owner) || !rights.sum_privileges(&grants).is_empty();
        let (owner, grant_options) = (&object.owner, object.get_kind().get_all_privileges());
        let implicit = Grant {
            grantee: owner.clone(),
            grantor: owner.clone(),
            privileges: Privileges::NONE,
            grant_options,
        };
        add_grant(&mut grants, implicit);
        Self { grants, text, is_accessible }
    }
}

fn format_array(elements: impl Iterator<Item = String>) -> String {
    let quote_element = |text: String| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    format!("{{{}}}", Vec::from_iter(elements.map(quote_element)).join(","))
}

fn format_grant(catalog: &Catalog, grant: &Grant) -> String {
    let format_role = |role: &Owner| match catalog.get_owner_name(role) {
        _ if *role == PUBLIC => String::new(),
        name if name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') => name.into(),
        name => quote_name(name),
    };
    let mut letters = String::new();
    for (privilege, _, letter) in PRIVILEGE_NAMES {
        letters.extend(grant.privileges.contains(privilege).then_some(letter));
        letters.extend(grant.grant_options.contains(privilege).then_some('*'));
    }
    format!("{}={letters}/{}", format_role(&grant.grantee), format_role(&grant.grantor))
}

struct RoleRow<'a> {
    name: &'a str,
    user: Option<&'a User>,
    rights: Rights,
}

/// Returns the roles of the catalog, the built-in ones, and the names that own an object or this session.
fn list_roles<'a>(session: &'a Session, catalog: &'a Catalog) -> Vec<RoleRow<'a>> {
    let owners = catalog.list_relations().map(|(_, relation)| &relation.owner);
    let owners = owners.chain(catalog.schemas.values().map(|schema| &schema.owner));
    let unlisted_names = owners.filter_map(|owner| match owner {
        Owner::Unlisted(name) => Some(name.as_str()),
        Owner::Role(_) => None,
    });
    let mut names = std::collections::BTreeSet::from([SYSTEM_OWNER, &session.identity.user_name]);
    names.extend(session.service.credentials.as_ref().map(|_| BOOTSTRAP_USER));
    names.extend(unlisted_names.chain(catalog.users.keys().map(String::as_str)));
    let build_row = |name| {
        let user = catalog.users.get(name);
        let is_session_user = name == session.identity.user_name;
        let level = if is_session_user {
            session.identity.role
        } else {
            user.map_or(Role::Administrator, |user| user.role)
        };
        RoleRow { name, user, rights: Rights::compute(catalog, name, level == Role::Administrator) }
    };
    let builtin_rows = [(&READERS, vec![READERS, PUBLIC]), (&WRITERS, vec![WRITERS, READERS, PUBLIC])].map(
        |(role, roles)| RoleRow {
            name: catalog.get_owner_name(role),
            user: None,
            rights: Rights { roles, is_administrator: false },
        },
    );
    names.into_iter().map(build_row).chain(builtin_rows).collect()
}

pub fn list_role_columns(session: &Session) -> Columns {
    let catalog = session.get_cached_catalog();
    let roles = list_roles(session, &catalog);
    let get_connection_limit = |row: &RoleRow| row.user?.settings.get(CONNECTION_LIMIT)?.parse().ok();
    let format_settings = |row: &RoleRow| {
        let mut settings = row.user?.settings.iter().filter(|(name, _)| *name != CONNECTION_LIMIT).peekable();
        settings
            .peek()
            .is_some()
            .then(|| format_array(settings.map(|(name, value)| format!("{name}={value}"))))
    };
    let can_login =
        |row: &RoleRow| row.user.map_or(row.rights.is_administrator, |user| !user.is_login_disabled);
    vec![
        ("role_id", build_small_integers(&roles, |row| compute_owner_id(row.name))),
        ("name", build_text(&roles, |row| row.name.to_owned())),
        ("is_administrator", build_booleans(&roles, |row| row.rights.is_administrator)),
        ("can_login", build_booleans(&roles, can_login)),
        ("inherits", build_booleans(&roles, |row| row.user.is_none_or(|user| !user.is_inheritance_disabled))),
        ("connection_limit", build_small_integers(&roles, |row| get_connection_limit(row).unwrap_or(-1))),
        ("settings", build_text(&roles, format_settings)),
    ]
}

/// Has a row for each role and each role of which it is a member at any depth, including itself and `public`.
pub fn list_membership_columns(session: &Session) -> Columns {
    let catalog = session.get_cached_catalog();
    let (roles, mut rows) = (list_roles(session, &catalog), Vec::new());
    for member in &roles {
        let groups = list_groups(&catalog, member.name, false).into_iter().skip(1);
        let groups =
            groups.map(|(name, user)| (name.as_str(), member.rights.roles.contains(&Owner::Role(user.id))));
        let builtin_groups =
            member.rights.roles[1..].iter().filter(|role| [READERS, WRITERS, PUBLIC].contains(role));
        let builtin_groups = builtin_groups.map(|role| (catalog.get_owner_name(role), true));
        for (name, is_inherited) in [(member.name, true)].into_iter().chain(groups).chain(builtin_groups) {
            let admin_option = member.user.and_then(|user| {
                let is_level = |(group, level): &(Owner, Role)| {
                    *level == user.role && catalog.get_owner_name(group) == name
                };
                user.groups.get(name).copied().or(LEVEL_GROUPS.iter().any(is_level).then_some(false))
            });
            rows.push((member.name, name, is_inherited, admin_option));
        }
    }
    vec![
        ("member_id", build_small_integers(&rows, |(member, ..)| compute_owner_id(member))),
        ("member_name", build_text(&rows, |(member, ..)| member.to_string())),
        ("role_id", build_small_integers(&rows, |(_, name, ..)| compute_owner_id(name))),
        ("role_name", build_text(&rows, |(_, name, ..)| name.to_string())),
        ("is_inherited", build_booleans(&rows, |&(_, _, is_inherited, _)| is_inherited)),
        ("is_direct", build_booleans(&rows, |(.., admin_option)| admin_option.is_some())),
        ("has_admin_option", build_booleans(&rows, |&(.., admin_option)| admin_option == Some(true))),
    ]
}

struct ObjectRow {
    kind: &'static str,
    id: i32,
    schema_name: Option<String>,
    name: String,
    owner: String,
    is_visible: bool,
    acl: AclInfo,
}

pub async fn list_grant_columns(
    session: &Session,
    relations: &[RelationInfo],
    has_rows: bool,
) -> Result<Columns> {
    let catalog = session.get_cached_catalog();
    let rights = session.identity.get_rights(&catalog);
    let mut objects = Vec::from_iter(relations.iter().map(|info| ObjectRow {
        kind: "table",
        id: info.id,
        schema_name: Some(info.schema_name.clone()),
        name: info.name.clone(),
        owner: info.owner.clone(),
        is_visible: info.is_visible,
        acl: info.acl.clone(),
    }));
    if has_rows {
        let schemas = session.list_schemas().await?.into_iter();
        let schemas =
            schemas.map(|(name, _)| (compute_schema_id(&name), Object::from_schema_name(&catalog, &name)));
        let locations = catalog.acls.keys().filter_map(|key| match key {
            AclKey::Location(path) => Some((0, Object::from_location(path))),
            _ => None,
        });
        objects.extend(schemas.chain(locations).chain([(1, Object::from_database())]).map(|(id, object)| {
            let (kind, acl) = (object.get_kind().get_name(), AclInfo::new(&catalog, &rights, &object));
            ObjectRow {
                kind,
                id,
                schema_name: None,
                owner: catalog.get_owner_name(&object.owner).into(),
                name: object.name,
                is_visible: true,
                acl,
            }
        }));
    }
    let rows = Vec::from_iter(
        objects.iter().flat_map(|object| object.acl.grants.iter().map(move |grant| (object, grant))),
    );
    Ok(vec![
        ("object_kind", build_text(&rows, |(object, _)| object.kind.to_owned())),
        ("object_id", build_small_integers(&rows, |(object, _)| object.id)),
        ("schema_name", build_text(&rows, |(object, _)| object.schema_name.clone())),
        ("object_name", build_text(&rows, |(object, _)| object.name.clone())),
        ("owner", build_text(&rows, |(object, _)| object.owner.clone())),
        ("is_visible", build_booleans(&rows, |(object, _)| object.is_visible)),
        ("grantor", build_text(&rows, |(_, grant)| catalog.get_owner_name(&grant.grantor).to_owned())),
        ("grantee", build_text(&rows, |(_, grant)| catalog.get_owner_name(&grant.grantee).to_owned())),
        ("privileges", build_text(&rows, |(_, grant)| format_privileges(grant.privileges))),
        ("grant_options", build_text(&rows, |(_, grant)| format_privileges(grant.grant_options))),
    ])
}

pub fn list_default_columns(session: &Session) -> Columns {
    let catalog = session.get_cached_catalog();
    let rows = Vec::from_iter(catalog.acls.iter().filter_map(|(key, grants)| {
        let (owner, schema_id, kind) = match key {
            AclKey::NewRelations { owner, schema_id } => (owner, *schema_id, "table"),
            AclKey::NewSchemas { owner } => (owner, None, "schema"),
            _ => return None,
        };
        Some((
            catalog.get_owner_name(owner),
            schema_id.and_then(|id| catalog.get_schema_name(id)),
            kind,
            grants,
        ))
    }));
    let format_grants =
        |grants: &[Grant]| format_array(grants.iter().map(|grant| format_grant(&catalog, grant)));
    vec![
        ("owner_id", build_small_integers(&rows, |(owner, ..)| compute_owner_id(owner))),
        (
            "schema_id",
            build_small_integers(&rows, |(_, schema_name, ..)| schema_name.map_or(0, compute_schema_id)),
        ),
        ("object_kind", build_text(&rows, |(_, _, kind, _)| kind.to_string())),
        ("acl", build_text(&rows, |(.., grants)| format_grants(grants))),
    ]
}
