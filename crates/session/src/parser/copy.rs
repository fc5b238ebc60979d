//! `COPY ... TO` and its options.

use std::collections::HashMap;

use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_pgformat::{DelimitedFormat, RowFormat};
use plimsoll_protocol::{Result, bail};

use super::tokens::Tokens;
use super::{check_not_repeated, parse_query};
use crate::command::Command;
use crate::export_name::ExportName;
use crate::namespace::quote_name;
use crate::settings::parse_boolean;

type Options = HashMap<String, String>;

pub fn parse_copy(tokens: &mut Tokens) -> Result<Command> {
    let sql = if tokens.take_words("(") {
        let sql = tokens.take_until(&[Token::RParen]);
        tokens.expect_words(")").map(|()| sql.to_owned())?
    } else {
        let table = quote_names(tokens.parse_qualified_name()?, ".");
        let columns = quote_names(tokens.parse_list(Tokens::parse_identifier)?, ", ");
        format!("SELECT {} FROM {table}", if columns.is_empty() { "*" } else { &columns })
    };
    if tokens.starts_with("from") {
        bail!(Unsupported, "COPY FROM is not supported; use CREATE EXTERNAL TABLE");
    }
    tokens.expect_words("to")?;
    let location = (!tokens.take_words("stdout")).then(|| tokens.parse_string()).transpose()?;
    let format = build_format(parse_options(tokens)?, location.as_deref())?;
    let query = parse_query(&sql)?;
    match (location, format) {
        (Some(location), format) => Ok(Command::CopyToFile { query, location, format }),
        (None, Some(format)) => Ok(Command::CopyToClient { query, format }),
        (None, None) => bail!(Unsupported, "COPY TO STDOUT does not support Parquet; copy to a location"),
    }
}

fn quote_names(names: Vec<String>, separator: &str) -> String {
    names.iter().map(|name| quote_name(name)).collect::<Vec<_>>().join(separator)
}

/// Accepts the list in parentheses, and the older syntax of bare keywords.
fn parse_options(tokens: &mut Tokens) -> Result<Options> {
    tokens.take_words("with");
    let mut options = tokens.parse_list(Tokens::parse_option)?;
    while !tokens.is_at_end() {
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
    Ok(distinct_options)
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
