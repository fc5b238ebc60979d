//! Statements on users and groups.

use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::Role;

use super::access::{parse_names, parse_role_name, parse_role_names};
use super::check_not_repeated;
use super::control::{parse_assignment, parse_setting_name};
use super::definition::parse_cascade;
use super::tokens::Tokens;
use crate::access::{Membership, RoleCommand, RoleOptions};
use crate::command::Command;
use crate::role_limits::CONNECTION_LIMIT;

const OPTION_CLAUSES: &[&str] = &[
    "password",
    "encrypted password",
    "role",
    "in role",
    "in group",
    "priority",
    "connection limit",
    "set",
    "reset all",
    "reset",
    "superuser",
    "nosuperuser",
    "login",
    "nologin",
    "inherit",
    "noinherit",
    "nocreatedb",
    "nocreaterole",
    "noreplication",
    "nobypassrls",
    "valid until 'infinity'",
];

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let Some(verb) = tokens.take_any(&["create", "alter", "drop", "grant", "revoke"]) else {
        return Ok(None);
    };
    if let "grant" | "revoke" = verb {
        let membership = (!tokens.contains_words("on")).then(|| parse_membership(tokens, verb == "grant"));
        return Ok(membership.transpose()?.map(RoleCommand::ChangeMembership).map(Command::Role));
    }
    let Some(noun) = tokens.take_any(&["user", "role", "group"]) else { return Ok(None) };
    let is_user = noun == "user";
    Ok(Some(Command::Role(match verb {
        "create" => RoleCommand::Create {
            name: tokens.parse_identifier()?,
            is_user,
            options: parse_options(tokens, true)?,
        },
        "alter" => {
            RoleCommand::Alter { name: parse_role_name(tokens)?, options: parse_options(tokens, false)? }
        }
        _ => RoleCommand::Drop {
            if_exists: tokens.take_words("if exists"),
            names: parse_names(tokens)?,
            is_user,
        },
    })))
}

fn parse_membership(tokens: &mut Tokens, is_grant: bool) -> Result<Membership> {
    let revokes_option = !is_grant && tokens.take_words("admin option for");
    let group_names = parse_names(tokens)?;
    tokens.expect_words(if is_grant { "to" } else { "from" })?;
    let members = parse_role_names(tokens)?;
    let has_admin_option = revokes_option || is_grant && tokens.take_words("with admin option");
    if !is_grant {
        parse_cascade(tokens);
    }
    Ok(Membership { group_names, members, is_grant, has_admin_option })
}

fn parse_options(tokens: &mut Tokens, is_new: bool) -> Result<RoleOptions> {
    let mut options = RoleOptions::default();
    tokens.take_words("with");
    while let Some(clause) = tokens.take_any(OPTION_CLAUSES) {
        let set_flag =
            |flag: &mut Option<bool>| check_not_repeated(clause, flag.replace(!clause.starts_with("no")));
        match clause {
            "password" | "encrypted password" => {
                check_not_repeated("password", options.password.replace(parse_password(tokens)?))?
            }
            "role" => check_not_repeated(clause, options.level.replace(parse_level(tokens)?))?,
            "in role" | "in group" if is_new => options.group_names.extend(parse_names(tokens)?),
            "in role" | "in group" => bail!(Syntax, "IN ROLE is only for a new role; use GRANT"),
            "priority" => {
                tokens.take_any(&["=", "to"]);
                let value = (!tokens.take_words("default")).then(|| tokens.parse_value()).transpose()?;
                options.settings.push((clause.into(), value));
            }
            "connection limit" => options
                .settings
                .push((CONNECTION_LIMIT.into(), Some(tokens.parse_number()?).filter(|text| text != "-1"))),
            "set" => options.settings.push(parse_assignment(tokens)?),
            "reset" => options.settings.push((parse_setting_name(tokens)?, None)),
            "reset all" => options.resets_settings = true,
            "superuser" | "nosuperuser" => set_flag(&mut options.is_superuser)?,
            "login" | "nologin" => set_flag(&mut options.can_login)?,
            "inherit" | "noinherit" => set_flag(&mut options.inherits)?,
            _ => {}
        }
    }
    if let Some(clause) =
        tokens.take_any(&["createdb", "createrole", "replication", "bypassrls", "valid until", "rename"])
    {
        bail!(Unsupported, "{} is not supported for roles", clause.to_uppercase());
    }
    for (name, value) in options.settings.extract_if(.., |(name, _)| name == "priority") {
        let priority = value.map_or(Ok(UserPriority::default()), |value| value.parse())?;
        check_not_repeated(&name, options.priority.replace(priority))?;
    }
    Ok(options)
}

fn parse_level(tokens: &mut Tokens) -> Result<Role> {
    let mut levels = [Role::None, Role::Reader, Role::Writer, Role::Administrator].into_iter();
    let level = levels.find(|level| tokens.take_words(level.get_name()));
    level.ok_or_else(|| tokens.build_error("none, reader, writer or administrator"))
}

fn parse_password(tokens: &mut Tokens) -> Result<Option<String>> {
    let password = (!tokens.take_words("null")).then(|| tokens.parse_string()).transpose()?;
    if password.as_deref().is_some_and(is_password_verifier) {
        bail!(
            Unsupported,
            "a SCRAM or MD5 verifier is not supported as a PASSWORD; give the password itself"
        );
    }
    Ok(password)
}

/// Returns whether PostgreSQL would take `text` for the hash of a password.
fn is_password_verifier(text: &str) -> bool {
    let is_md5_digest =
        |digest: &str| digest.len() == 32 && digest.bytes().all(|byte| byte.is_ascii_hexdigit());
    text.starts_with("SCRAM-SHA-256$") || text.strip_prefix("md5").is_some_and(is_md5_digest)
}
