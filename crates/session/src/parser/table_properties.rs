//! The `WITH` clause of `CREATE TABLE`, in Trino's syntax.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_table::PartitionTransform;

use super::check_not_repeated;
use super::tokens::{Tokens, split_statements};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct TableProperties {
    /// Each has the name of its column.
    pub partitioning: Vec<(String, PartitionTransform)>,
    pub location: Option<String>,
    /// In lower case.
    pub format: Option<String>,
}

pub fn parse_table_properties(tokens: &mut Tokens) -> Result<TableProperties> {
    let (mut properties, mut partitioning) = (TableProperties::default(), None);
    if !tokens.take_words("with (") {
        return Ok(properties);
    }
    loop {
        let name = tokens.parse_identifier()?;
        tokens.expect_words("=")?;
        match name.as_str() {
            "partitioning" => {
                let fields = parse_strings(tokens)?.into_iter().map(|text| parse_partition_field(&text));
                check_not_repeated(&name, partitioning.replace(fields.collect::<Result<_>>()?))?
            }
            "partitioned_by" => {
                let fields =
                    parse_strings(tokens)?.into_iter().map(|name| (name, PartitionTransform::Identity));
                check_not_repeated(&name, partitioning.replace(fields.collect()))?
            }
            "location" | "external_location" => {
                check_not_repeated(&name, properties.location.replace(tokens.parse_string()?))?
            }
            "format" => {
                check_not_repeated(&name, properties.format.replace(tokens.parse_string()?.to_lowercase()))?
            }
            "format_version" if tokens.take_words("2") => {}
            "format_version" => bail!(Unsupported, "only the format_version 2 is supported"),
            _ => bail!(
                Unsupported,
                "the table property \"{name}\" is not supported; use partitioning, location or format"
            ),
        }
        if !tokens.take_words(",") {
            tokens.expect_words(")")?;
            return Ok(TableProperties { partitioning: partitioning.unwrap_or_default(), ..properties });
        }
    }
}

fn parse_strings(tokens: &mut Tokens) -> Result<Vec<String>> {
    tokens.expect_words("array [")?;
    let texts = if tokens.starts_with("]") {
        Vec::new()
    } else {
        tokens.parse_separated(",", Tokens::parse_string)?
    };
    tokens.expect_words("]").map(|()| texts)
}

fn parse_partition_field(text: &str) -> Result<(String, PartitionTransform)> {
    let parse_tokens = |tokens: &mut Tokens| {
        let name = tokens.parse_identifier().ok()?;
        if !tokens.take_words("(") {
            return Some((name, PartitionTransform::Identity));
        }
        let column_name = tokens.parse_identifier().ok()?;
        let argument = match tokens.take_words(",") {
            true => {
                Some(tokens.parse_number().ok()?.parse::<i32>().ok().filter(|&number| number > 0)? as u32)
            }
            false => None,
        };
        let transform = match (name.as_str(), argument) {
            ("bucket", Some(count)) => PartitionTransform::Bucket(count),
            ("truncate", Some(width)) => PartitionTransform::Truncate(width),
            ("year" | "month" | "day" | "hour" | "void", None) => name.parse().ok()?,
            _ => return None,
        };
        tokens.take_words(")").then_some((column_name, transform))
    };
    let field = match split_statements(text).as_deref_mut() {
        Ok([tokens]) => parse_tokens(tokens).filter(|_| tokens.is_at_end()),
        _ => None,
    };
    field.ok_or_else(|| {
        error!(
            InvalidArgument,
            "the partition field '{text}' is not a column, year(c), month(c), day(c), hour(c), void(c), bucket(c, n) or truncate(c, n) with n > 0"
        )
    })
}
