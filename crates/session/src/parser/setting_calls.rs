//! Functions have no side effects in queries, so `set_config` exists only in the statements that drivers send.

use plimsoll_protocol::Result;

use super::tokens::Tokens;
use crate::command::{Argument, Command, SettingCall};

pub fn parse_command(tokens: &mut Tokens) -> Result<Option<Command>> {
    let calls = tokens.expect_words("select").and_then(|()| tokens.parse_separated(",", parse_call)).ok();
    let calls =
        calls.filter(|calls| tokens.is_at_end() && calls.iter().any(|call| call.assignment.is_some()));
    Ok(calls.map(Command::CallSettings))
}

fn parse_call(tokens: &mut Tokens) -> Result<SettingCall> {
    tokens.take_words("pg_catalog .");
    let function_name = tokens
        .take_any(&["set_config", "current_setting"])
        .ok_or_else(|| tokens.build_error("set_config"))?;
    let setting_name = parse_argument(tokens, "(")?;
    let assignment = match function_name {
        "set_config" => Some((parse_argument(tokens, ",")?, parse_argument(tokens, ",")?)),
        _ => None,
    };
    tokens.expect_words(")")?;
    let column_name = if tokens.take_words("as") { tokens.parse_identifier()? } else { function_name.into() };
    Ok(SettingCall { column_name, setting_name, assignment })
}

fn parse_argument(tokens: &mut Tokens, separator: &str) -> Result<Argument> {
    tokens.expect_words(separator)?;
    Ok(match tokens.take_any(&["null", "true", "false"]) {
        Some(word) => Argument::Literal((word != "null").then(|| word.into())),
        None if let Ok(number) = tokens.parse_parameter() => Argument::Parameter(number),
        None => Argument::Literal(Some(tokens.parse_string()?)),
    })
}
