//! The text that identifies a [`SqlType`], such as `array<struct<id:int8,price:decimal(9,2)>>`. Stores keep it, so it may not change.

use std::fmt::{self, Display, Formatter};
use std::str::FromStr;
use std::sync::Arc;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use plimsoll_protocol::{Error, Result, error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::nested::MAX_DEPTH;
use crate::sql_type::{IdType, SqlType};

/// The characters that are escaped in a field's name.
const RESERVED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_');

static SIMPLE_TYPES: [(&str, SqlType); 23] = [
    ("unknown", SqlType::Unknown),
    ("bool", SqlType::Boolean),
    ("int2", SqlType::Smallint),
    ("int4", SqlType::Integer),
    ("int8", SqlType::Bigint),
    ("numeric", SqlType::Numeric { scale: None }),
    ("float4", SqlType::Real),
    ("float8", SqlType::Double),
    ("text", SqlType::Text),
    ("varchar", SqlType::Varchar),
    ("bpchar", SqlType::Bpchar),
    ("char", SqlType::Char),
    ("bytea", SqlType::Bytes),
    ("date", SqlType::Date),
    ("time", SqlType::Time),
    ("timestamp", SqlType::Timestamp),
    ("timestamptz", SqlType::TimestampTz),
    ("interval", SqlType::Interval),
    ("regclass", SqlType::Id(IdType::Relation)),
    ("regtype", SqlType::Id(IdType::Type)),
    ("regnamespace", SqlType::Id(IdType::Schema)),
    ("json", SqlType::Json),
    ("jsonb", SqlType::Jsonb),
];

impl Display for SqlType {
    fn fmt(&self, output: &mut Formatter) -> fmt::Result {
        match self {
            Self::Decimal { precision, scale } => write!(output, "decimal({precision},{scale})"),
            Self::Numeric { scale: Some(scale) } => write!(output, "numeric({scale})"),
            Self::Array(element) => write!(output, "array<{element}>"),
            Self::Map(types) => write!(output, "map<{},{}>", types[0], types[1]),
            Self::Struct(fields) => {
                output.write_str("struct<")?;
                for (index, (name, field_type)) in fields.iter().enumerate() {
                    let separator = if index == 0 { "" } else { "," };
                    write!(output, "{separator}{}:{field_type}", utf8_percent_encode(name, RESERVED))?;
                }
                output.write_str(">")
            }
            _ => output.write_str(SIMPLE_TYPES.iter().find(|(_, other)| other == self).ok_or(fmt::Error)?.0),
        }
    }
}

impl FromStr for SqlType {
    type Err = Error;

    fn from_str(descriptor: &str) -> Result<Self> {
        let mut input = descriptor;
        (parse_type(&mut input, 0).filter(|_| input.is_empty()))
            .ok_or_else(|| error!(Unsupported, "values of type {descriptor} are not supported"))
    }
}

impl Serialize for SqlType {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'a> Deserialize<'a> for SqlType {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

fn skip_prefix(input: &mut &str, prefix: &str) -> bool {
    input.strip_prefix(prefix).map(|rest| *input = rest).is_some()
}

/// Returns the text before `delimiter`, and skips both.
fn read_until<'a>(input: &mut &'a str, delimiter: char) -> Option<&'a str> {
    let text;
    (text, *input) = input.split_once(delimiter)?;
    Some(text)
}

fn parse_type(input: &mut &str, depth: usize) -> Option<SqlType> {
    // The entries of a map, and the arrays that hold operands, add levels to a valid type.
    if depth > 2 * MAX_DEPTH {
        return None;
    }
    let parse_part =
        |input: &mut &str, delimiter| parse_type(input, depth + 1).filter(|_| skip_prefix(input, delimiter));
    Some(if skip_prefix(input, "array<") {
        SqlType::Array(parse_part(input, ">")?.into())
    } else if skip_prefix(input, "map<") {
        SqlType::Map(Arc::new([parse_part(input, ",")?, parse_part(input, ">")?]))
    } else if skip_prefix(input, "struct<") {
        let mut fields = Vec::new();
        while !skip_prefix(input, ">") {
            let name = percent_decode_str(read_until(input, ':')?).decode_utf8().ok()?;
            fields.push((name.into_owned(), parse_type(input, depth + 1)?));
            skip_prefix(input, ",");
        }
        SqlType::Struct(fields.into())
    } else if skip_prefix(input, "decimal(") {
        SqlType::Decimal {
            precision: read_until(input, ',')?.parse().ok()?,
            scale: read_until(input, ')')?.parse().ok()?,
        }
    } else if skip_prefix(input, "numeric(") {
        SqlType::Numeric { scale: Some(read_until(input, ')')?.parse().ok()?) }
    } else {
        let name;
        (name, *input) = input.split_at(input.find([',', '>']).unwrap_or(input.len()));
        SIMPLE_TYPES.iter().find(|(other, _)| *other == name)?.1.clone()
    })
}
