//! Gives every long option of a command three sources. In order of precedence, `--memory-cap` comes from the
//! command line, from `PLIMSOLL_MEMORY_CAP`, or from the key `memory-cap` in the TOML file named by `--config`.

use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::{Arg, ArgMatches, Command, value_parser};

pub const CONFIG_OPTION: &str = "config";

pub fn get_variable_name(long_option: &str) -> String {
    format!("PLIMSOLL_{}", long_option.to_uppercase().replace('-', "_"))
}

/// Parses the process's options. Prints help or a usage error and exits where clap would.
pub fn parse_options(command: Command) -> anyhow::Result<ArgMatches> {
    let mut command = match command.has_subcommands() {
        true => command.mut_subcommands(add_option_sources),
        false => add_option_sources(command),
    };
    let partial = command.clone().ignore_errors(true).get_matches();
    let (selected, partial) = match partial.subcommand() {
        Some((name, matches)) => (command.find_subcommand_mut(name).expect("clap matched it"), matches),
        None => (&mut command, &partial),
    };
    if let Ok(Some(path)) = partial.try_get_one::<PathBuf>(CONFIG_OPTION) {
        *selected = apply_file(selected.clone(), path)
            .with_context(|| format!("cannot use the configuration file {}", path.display()))?;
    }
    Ok(command.get_matches())
}

fn add_option_sources(command: Command) -> Command {
    let config = Arg::new(CONFIG_OPTION)
        .long(CONFIG_OPTION)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help_heading(None)
        .help("A TOML file whose keys are this command's long options");
    command
        .arg(config)
        .mut_args(|arg| match arg.get_long().map(get_variable_name) {
            Some(variable_name) if !is_service_link(&variable_name) => arg.env(variable_name).hide_env(true),
            _ => arg,
        })
        .after_help("Each option can also be set by a variable: --memory-cap is PLIMSOLL_MEMORY_CAP.")
}

/// For a Service named `plimsoll`, Kubernetes sets `PLIMSOLL_PORT=tcp://IP:PORT` in every pod of the namespace.
fn is_service_link(variable_name: &str) -> bool {
    variable_name.ends_with("_PORT")
        && std::env::var(variable_name).is_ok_and(|value| value.starts_with("tcp://"))
}

/// Makes each value in the file the default of its option. A default neither triggers nor satisfies clap's
/// `requires`, so each command checks the relations between its options after parsing.
fn apply_file(mut command: Command, path: &Path) -> anyhow::Result<Command> {
    let table: toml::Table = std::fs::read_to_string(path)?.parse()?;
    let mut seen_ids = Vec::new();
    for (key, value) in table {
        let long_option = key.replace('_', "-");
        let Some(arg) = command.get_arguments().find(|arg| arg.get_long() == Some(&long_option)) else {
            bail!("\"{key}\" is not an option of `{}`", command.get_name());
        };
        let id = arg.get_id().clone();
        if seen_ids.contains(&id) {
            bail!("\"{long_option}\" is set twice");
        }
        let values = match value {
            toml::Value::Array(values) if matches!(arg.get_action(), clap::ArgAction::Append) => values,
            value => vec![value],
        };
        let texts = values.into_iter().map(|value| match value {
            toml::Value::String(text) => Ok(text),
            toml::Value::Array(_) | toml::Value::Table(_) => bail!("\"{key}\" takes a single value"),
            other => Ok(other.to_string()),
        });
        let texts = texts.collect::<anyhow::Result<Vec<_>>>()?;
        command = command.mut_arg(&id, |arg| arg.required(false).default_values(texts));
        seen_ids.push(id);
    }
    Ok(command)
}
