//! Statements on privileges and ownership.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::Privileges;

use super::definition::{parse_cascade, parse_table_name, refuse_clause};
use super::tokens::Tokens;
use crate::access::{
    AccessCommand, GrantAction, GrantTarget, ObjectKind, OwnedTarget, PRIVILEGE_NAMES, RoleName,
};
use crate::command::Command;

/// There are no such objects, so a statement on all of them has no effect.
const ABSENT_KINDS: [&str; 5] = ["sequences", "functions", "procedures", "routines", "types"];

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let verbs = [
        "grant",
        "revoke",
        "alter default privileges",
        "alter table",
        "alter view",
        "alter schema",
        "reassign owned by",
        "drop owned by",
    ];
    let Some(verb) = tokens.take_any(&verbs) else { return Ok(None) };
    Ok(Some(Command::Access(match verb {
        "grant" | "revoke" => {
            let (action, target) = parse_action(tokens, verb == "grant", parse_target)?;
            AccessCommand::ChangePrivileges { target, action }
        }
        "alter default privileges" => parse_defaults(tokens)?,
        "reassign owned by" => AccessCommand::ReassignOwned {
            roles: parse_role_names(tokens)?,
            owner: tokens.expect_words("to").and_then(|()| parse_role_name(tokens))?,
        },
        "drop owned by" => {
            AccessCommand::DropOwned { roles: parse_role_names(tokens)?, cascade: parse_cascade(tokens) }
        }
        _ => {
            let target = match verb {
                "alter schema" => OwnedTarget::Schema(tokens.parse_identifier()?),
                _ => OwnedTarget::Relation {
                    is_view: verb == "alter view",
                    if_exists: tokens.take_words("if exists"),
                    name: parse_table_name(tokens)?,
                },
            };
            if !tokens.take_words("owner to") {
                return Ok(None);
            }
            AccessCommand::SetOwner { target, owner: parse_role_name(tokens)? }
        }
    })))
}

pub fn parse_role_name(tokens: &mut Tokens) -> Result<RoleName> {
    Ok(match tokens.take_any(&["current_user", "current_role", "session_user"]) {
        Some("session_user") => RoleName::SessionUser,
        Some(_) => RoleName::CurrentRole,
        None => RoleName::Named(tokens.parse_identifier()?),
    })
}

pub fn parse_role_names(tokens: &mut Tokens) -> Result<Vec<RoleName>> {
    tokens.parse_separated(",", |tokens| {
        tokens.take_words("group");
        parse_role_name(tokens)
    })
}

pub fn parse_names(tokens: &mut Tokens) -> Result<Vec<String>> {
    tokens.parse_separated(",", Tokens::parse_identifier)
}

/// Parses what follows `GRANT` or `REVOKE`. `parse_objects` parses what follows `ON`, and also returns its kind.
fn parse_action<T>(
    tokens: &mut Tokens,
    is_grant: bool,
    parse_objects: impl Fn(&mut Tokens) -> Result<(T, Option<ObjectKind>)>,
) -> Result<(GrantAction, T)> {
    let revokes_option = !is_grant && tokens.take_words("grant option for");
    let is_all = tokens.take_any(&["all privileges", "all"]).is_some();
    let names = if is_all { Vec::new() } else { parse_names(tokens)? };
    if tokens.starts_with("(") {
        bail!(
            Unsupported,
            "privileges on columns are not supported; grant SELECT on a view of those columns"
        );
    }
    tokens.expect_words("on")?;
    let (objects, kind) = parse_objects(tokens)?;
    let mut privileges = None;
    for (name, kind) in names.iter().zip(kind.into_iter().cycle()) {
        privileges = Some(privileges.unwrap_or(Privileges::NONE) | find_privilege(name, kind)?);
    }
    tokens.expect_words(if is_grant { "to" } else { "from" })?;
    let grantees = parse_role_names(tokens)?;
    let has_grant_option = revokes_option || is_grant && tokens.take_words("with grant option");
    if tokens.take_words("granted by") && !matches!(parse_role_name(tokens)?, RoleName::CurrentRole) {
        bail!(Unsupported, "GRANTED BY takes only CURRENT_USER");
    }
    let cascade = !is_grant && parse_cascade(tokens);
    Ok((GrantAction { is_grant, privileges, grantees, has_grant_option, cascade }, objects))
}

fn find_privilege(name: &str, kind: ObjectKind) -> Result<Privileges> {
    let keyword = if name == "temp" { "TEMPORARY".into() } else { name.to_uppercase() };
    let privilege =
        PRIVILEGE_NAMES.into_iter().find(|(_, other, _)| *other == keyword).map(|(privilege, ..)| privilege);
    if privilege.is_none() && name != "execute" {
        bail!(Syntax, "unrecognized privilege type \"{name}\"");
    }
    let privilege = privilege.filter(|privilege| kind.get_all_privileges().contains(*privilege));
    privilege.ok_or_else(|| error!(InvalidGrant, "invalid privilege type {keyword} for {}", kind.get_name()))
}

fn parse_target(tokens: &mut Tokens) -> Result<(GrantTarget, Option<ObjectKind>)> {
    if tokens.take_words("all") {
        let has_relations = tokens.take_any(&ABSENT_KINDS).is_none();
        tokens.expect_words(if has_relations { "tables in schema" } else { "in schema" })?;
        let target = GrantTarget::SchemaContents { schema_names: parse_names(tokens)?, has_relations };
        return Ok((target, has_relations.then_some(ObjectKind::Relation)));
    }
    let keywords = [
        "table",
        "schema",
        "database",
        "location",
        "sequence",
        "function",
        "procedure",
        "routine",
        "type",
        "domain",
        "language",
        "tablespace",
        "parameter",
        "foreign",
        "large",
    ];
    // A table may have one of these names.
    let keyword = tokens.try_parse(|tokens| {
        tokens
            .take_any(&keywords)
            .filter(|_| !["to", "from", ",", "."].iter().any(|word| tokens.starts_with(word)))
    });
    let (target, kind) = match keyword {
        Some("table") | None => (
            GrantTarget::Relations(tokens.parse_separated(",", Tokens::parse_relation_name)?),
            ObjectKind::Relation,
        ),
        Some("schema") => (GrantTarget::Schemas(parse_names(tokens)?), ObjectKind::Schema),
        // Any name means the one database, as it does in a login.
        Some("database") => parse_names(tokens).map(|_| (GrantTarget::Database, ObjectKind::Database))?,
        Some("location") => {
            (GrantTarget::Locations(tokens.parse_separated(",", Tokens::parse_string)?), ObjectKind::Location)
        }
        Some(keyword) => bail!(Unsupported, "privileges ON {} are not supported", keyword.to_uppercase()),
    };
    Ok((target, Some(kind)))
}

fn parse_defaults(tokens: &mut Tokens) -> Result<AccessCommand> {
    let (mut owners, mut schema_names) = (vec![RoleName::CurrentRole], Vec::new());
    while let Some(clause) = tokens.take_any(&["for role", "for user", "in schema"]) {
        match clause {
            "in schema" => schema_names = parse_names(tokens)?,
            _ => owners = parse_role_names(tokens)?,
        }
    }
    let verb = tokens
        .take_any(&["grant", "revoke"])
        .ok_or_else(|| refuse_clause(tokens, "alter default privileges"))?;
    let (action, kind) = parse_action(tokens, verb == "grant", |tokens| {
        let kind = match tokens.take_any(&["tables", "schemas"]) {
            Some("tables") => Some(ObjectKind::Relation),
            Some(_) => Some(ObjectKind::Schema),
            None => {
                tokens.take_any(&ABSENT_KINDS).map(|_| None).ok_or_else(|| tokens.build_error("TABLES"))?
            }
        };
        Ok((kind, kind))
    })?;
    if kind == Some(ObjectKind::Schema) && !schema_names.is_empty() {
        bail!(InvalidGrant, "IN SCHEMA cannot be used with ON SCHEMAS");
    }
    Ok(AccessCommand::ChangeDefaults { owners, schema_names, kind, action })
}
