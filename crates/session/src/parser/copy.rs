//! `COPY` and its options.

use std::collections::HashMap;

use plimsoll_pgformat::input::{DelimitedInput, InputFormat, TextEncoding};
use plimsoll_pgformat::{DelimitedFormat, RowFormat};
use plimsoll_protocol::{Result, bail};

use super::tokens::{Tokens, split_statements};
use super::{check_not_repeated, insertion, parse_query, setting_calls};
use crate::command::{Command, Statement, TargetName};
use crate::export_name::ExportName;
use crate::namespace::{RelationName, quote_name};
use crate::settings::parse_boolean;

const PARTITION_OPTION: &str = "partition_by";

type Options = HashMap<String, String>;
/// The options whose values are names of columns.
type ColumnOptions = HashMap<&'static str, Vec<String>>;

pub fn parse_copy(tokens: &mut Tokens) -> Result<Command> {
    let sql = if tokens.take_words("(") {
        let sql = tokens.take_until(&[")"]);
        tokens.expect_words(")").map(|()| sql.to_owned())?
    } else {
        let (parts, column_names) =
            (tokens.parse_qualified_name()?, tokens.parse_list(Tokens::parse_identifier)?);
        if tokens.take_words("from") {
            let target = TargetName { table: RelationName::from_parts(parts)?, column_names };
            return Ok(Command::CopyFromClient { target, format: parse_input_format(tokens)? });
        }
        let (table, columns) = (quote_names(parts, "."), quote_names(column_names, ", "));
        format!("SELECT {} FROM {table}", if columns.is_empty() { "*" } else { &columns })
    };
    tokens.expect_words("to")?;
    let location = (!tokens.take_words("stdout")).then(|| tokens.parse_string()).transpose()?;
    let (options, mut column_options) = parse_options(tokens)?;
    let partition_names = column_options.remove(PARTITION_OPTION);
    if !column_options.is_empty() {
        bail!(Unsupported, "COPY TO does not support the FORCE options");
    }
    let format = build_format(options, location.as_deref())?;
    if partition_names.is_some() && (location.is_none() || format.is_some()) {
        bail!(Unsupported, "COPY with PARTITION_BY writes only Parquet, and only to a location");
    }
    if let Some(statement) = parse_wrapped_statement(&sql)? {
        return match (location, format) {
            (None, Some(format)) => Ok(Command::CopyOutput { statement: statement.into(), format }),
            _ => bail!(Unsupported, "COPY to a location or to Parquet takes only a query"),
        };
    }
    let query = parse_query(&sql)?;
    match (location, format) {
        (Some(location), _) if let Some(partition_names) = partition_names => {
            Ok(Command::CopyToDirectory { query, location, partition_names })
        }
        (Some(location), format) => Ok(Command::CopyToFile { query, location, format }),
        (None, Some(format)) => Ok(Command::CopyToClient { query, format }),
        (None, None) => bail!(Unsupported, "COPY TO STDOUT does not support Parquet; copy to a location"),
    }
}

/// Returns `None` unless `sql` changes rows or calls `set_config`. ADBC wraps each statement with rows in a `COPY`.
fn parse_wrapped_statement(sql: &str) -> Result<Option<Statement>> {
    let Some(mut tokens) = split_statements(sql)?.pop() else { return Ok(None) };
    for parse in [insertion::parse_command, super::row_changes::parse_command, setting_calls::parse_command] {
        match parse(&mut tokens)? {
            Some(command) => {
                let statement = Statement { sql: sql.into(), command };
                if !matches!(statement.command, Command::CallSettings(_)) && !statement.has_returning_clause()
                {
                    bail!(Unsupported, "COPY query must have a RETURNING clause");
                }
                return tokens.expect_end().map(|()| Some(statement));
            }
            None => tokens.rewind(),
        }
    }
    Ok(None)
}

fn quote_names(names: Vec<String>, separator: &str) -> String {
    names.iter().map(|name| quote_name(name)).collect::<Vec<_>>().join(separator)
}

/// Accepts the list in parentheses, and the older syntax of bare keywords.
fn parse_options(tokens: &mut Tokens) -> Result<(Options, ColumnOptions)> {
    tokens.take_words("with");
    let (mut options, mut column_options) = (Vec::new(), ColumnOptions::new());
    if tokens.take_words("(") {
        loop {
            if !parse_column_option(tokens, &mut column_options)? {
                options.push(tokens.parse_option()?);
            }
            if !tokens.take_words(",") {
                break tokens.expect_words(")")?;
            }
        }
    }
    while !tokens.is_at_end() {
        if tokens.starts_with("where") {
            bail!(Unsupported, "COPY with WHERE is not supported");
        }
        if parse_column_option(tokens, &mut column_options)? {
            continue;
        }
        tokens.take_words("stored as");
        let name = tokens.parse_identifier()?;
        tokens.take_words("as");
        options.push(match name.as_str() {
            "csv" | "binary" | "parquet" => ("format".into(), name),
            "header" => (name, "true".into()),
            _ => (name, tokens.parse_string()?),
        });
    }
    let mut distinct_options = Options::new();
    for (name, value) in options {
        check_not_repeated(&name, distinct_options.insert(name.clone(), value))?;
    }
    Ok((distinct_options, column_options))
}

/// Returns whether such an option was next.
fn parse_column_option(tokens: &mut Tokens, options: &mut ColumnOptions) -> Result<bool> {
    for name in ["force_null", "force_not_null", "force_quote", PARTITION_OPTION] {
        if let Some(spelling) = tokens.take_any(&[name, &name.replace('_', " ")]) {
            let column_names = match spelling == name {
                _ if name == "force_quote" => bail!(Unsupported, "COPY option \"{name}\" is not supported"),
                true if tokens.starts_with("(") => tokens.parse_list(Tokens::parse_identifier)?,
                true => return Err(tokens.build_error("a list of columns")),
                false => tokens.parse_separated(",", Tokens::parse_identifier)?,
            };
            return check_not_repeated(name, options.insert(name, column_names)).map(|()| true);
        }
    }
    Ok(false)
}

fn parse_input_format(tokens: &mut Tokens) -> Result<InputFormat> {
    if !tokens.take_words("stdin") {
        bail!(
            Unsupported,
            "COPY FROM reads only STDIN; use psql's \\copy, or CREATE EXTERNAL TABLE for Parquet"
        );
    }
    let (mut options, mut column_options) = parse_options(tokens)?;
    if column_options.contains_key(PARTITION_OPTION) {
        bail!(Unsupported, "COPY FROM does not support PARTITION_BY");
    }
    // Committed rows are visible to all transactions anyway.
    options.remove("freeze");
    let encoding = options
        .remove("encoding")
        .map(|name| TextEncoding::parse_name(&name))
        .transpose()?
        .unwrap_or_default();
    let header = options.get_mut("header").filter(|value| value.eq_ignore_ascii_case("match"));
    let is_header_matched = header.map(|value| *value = "true".into()).is_some();
    match build_format(options, None)? {
        None => bail!(Unsupported, "COPY FROM STDIN does not support Parquet; use CREATE EXTERNAL TABLE"),
        Some(RowFormat::Delimited(format)) if format.quoting.is_some() || column_options.is_empty() => {
            Ok(InputFormat::Delimited(DelimitedInput {
                format,
                encoding,
                is_header_matched,
                force_null_names: column_options.remove("force_null").unwrap_or_default(),
                force_not_null_names: column_options.remove("force_not_null").unwrap_or_default(),
            }))
        }
        _ if column_options.is_empty() => Ok(InputFormat::Binary),
        _ => bail!(Unsupported, "FORCE_NULL and FORCE_NOT_NULL need the format csv"),
    }
}

/// Returns `None` for Parquet.
fn build_format(mut options: Options, location: Option<&str>) -> Result<Option<RowFormat>> {
    let file_name = location.map(ExportName::parse).transpose()?;
    let name = match (options.remove("format"), &file_name) {
        (Some(name), _) => name.to_lowercase(),
        (None, None) => "text".into(),
        (None, Some(file_name)) => {
            let (name, delimiter) = file_name.get_default_format()?;
            if let Some(delimiter) = delimiter {
                options.entry("delimiter".into()).or_insert(delimiter.into());
            }
            name.into()
        }
    };
    let format = match name.as_str() {
        "parquet" if file_name.is_some_and(|name| name.compression.is_some()) => {
            bail!(
                Unsupported,
                "COPY does not compress a whole Parquet file; end the name in .parquet or .csv.gz"
            )
        }
        "parquet" => None,
        "binary" => Some(RowFormat::BinaryCopy),
        "csv" | "text" => Some(RowFormat::Delimited(build_delimited_format(&mut options, name == "csv")?)),
        _ => bail!(InvalidArgument, "COPY format \"{name}\" is not one of parquet, csv, text and binary"),
    };
    if let Some(option) = options.keys().next() {
        bail!(Unsupported, "COPY option \"{option}\" is not supported with format {name}");
    }
    Ok(format)
}

fn build_delimited_format(options: &mut Options, is_csv: bool) -> Result<DelimitedFormat> {
    let mut take_character =
        |name: &str, default: u8| match options.remove(name).as_deref().map(str::as_bytes) {
            None => Ok(default),
            Some(&[character]) if !character.is_ascii_alphanumeric() && !b"\r\n.".contains(&character) => {
                Ok(character)
            }
            Some(_) => bail!(InvalidArgument, "COPY {name} must be one ASCII punctuation or space character"),
        };
    let delimiter = take_character("delimiter", if is_csv { b',' } else { b'\t' })?;
    let quote = if is_csv { take_character("quote", b'"')? } else { b'\\' };
    let quoting = is_csv.then(|| take_character("escape", quote)).transpose()?.map(|escape| (quote, escape));
    let null_text = options.remove("null").unwrap_or_else(|| if is_csv { "" } else { "\\N" }.into());
    if delimiter == quote || null_text.bytes().any(|byte| [delimiter, b'\r', b'\n'].contains(&byte)) {
        bail!(InvalidArgument, "COPY delimiter must differ from the quote, and not occur in the null text");
    }
    let has_header = options.remove("header").map_or(Ok(false), |value| parse_boolean("header", &value))?;
    Ok(DelimitedFormat { delimiter, null_text, has_header, quoting })
}
