//! The casts and functions of `json` and `jsonb`. Those of both types read the same text.

pub(super) mod building;
pub(super) mod editing;
pub(super) mod reading;

use arrow::datatypes::DataType;
use plimsoll_page::split_details;
use plimsoll_protocol::expr::{get_type_tag, is_json_type};
use plimsoll_protocol::{Result, bail, error};

use super::Type;
use crate::row::{Row, RowFunction};
use crate::text_writer::TextWriter;
use crate::types::{get_type_name, is_number};
use crate::values::json::{Kind, count_entries};
use crate::values::jsonb::write_jsonb;
use crate::values::numeric::Numeric;
use crate::values::text::parse_float;

const JSON: Type = Type::Described("json");
const JSONB: Type = Type::Described("jsonb");
const TEXT_ARRAY: Type = Type::Described("array<text>");

fn is_jsonb(data_type: &DataType) -> bool {
    get_type_tag(data_type) == Some("jsonb")
}

fn convert_to_text(bytes: &[u8]) -> Result<&str> {
    str::from_utf8(bytes).map_err(|source| error!(Internal, "a text value is not UTF-8: {source}"))
}

/// Returns the text of a `json` or `jsonb` argument. That of a `text` argument is not validated yet.
#[inline]
fn get_document<'a>(row: &Row<'a>, argument: usize) -> Result<&'a str> {
    match row.get_argument_type(argument) {
        DataType::Utf8View => Ok(row.get_text(argument)),
        data_type if is_jsonb(data_type) => convert_to_text(split_details(row.get_bytes(argument)).1),
        _ => convert_to_text(row.get_bytes(argument)),
    }
}

/// Writes a valid `document` in the result type.
fn write_document(row: &Row, document: &str, output: &mut TextWriter) -> Result<()> {
    if is_jsonb(row.result_type) { write_jsonb(document, output) } else { output.push_str(document) }
}

/// Returns the first argument, which must be of the `expected` kind for `operation`.
fn require_kind<'a>(row: &Row<'a>, expected: Kind, operation: &str) -> Result<&'a str> {
    let document = get_document(row, 0)?;
    match Kind::from_document(document) {
        kind if kind == expected => Ok(document),
        kind => bail!(InvalidArgument, "cannot {operation} a JSON {}", kind.get_name()),
    }
}

fn get_cast_scalar<'a>(row: &Row<'a>, expected: Kind) -> Result<&'a str> {
    let document = get_document(row, 0)?;
    match Kind::from_document(document) {
        kind if kind == expected => Ok(document),
        kind => bail!(
            InvalidArgument,
            "cannot cast jsonb {} to type {}",
            kind.get_name(),
            get_type_name(row.result_type)
        ),
    }
}

/// Returns the function of a cast from or to a JSON type.
pub(crate) fn select_cast(source: &DataType, target: &DataType) -> Option<RowFunction> {
    use DataType::{Boolean, Float32, Float64, Utf8View};
    Some(match (source, target) {
        (Utf8View, _) if is_json_type(target) => RowFunction::Text(|row, output| {
            count_entries(row.get_text(0))?;
            write_document(row, row.get_text(0), output)
        }),
        _ if is_json_type(source) && (is_json_type(target) || *target == Utf8View) => {
            RowFunction::Text(|row, output| write_document(row, get_document(row, 0)?, output))
        }
        _ if !is_jsonb(source) => return None,
        (_, Boolean) => RowFunction::Boolean(|row| Ok(get_cast_scalar(row, Kind::Boolean)? == "true")),
        (_, Float32) => RowFunction::Float(|row| {
            parse_float::<f32>(get_cast_scalar(row, Kind::Number)?, row.result_type).map(f64::from)
        }),
        (_, Float64) => {
            RowFunction::Float(|row| parse_float(get_cast_scalar(row, Kind::Number)?, row.result_type))
        }
        _ if target.is_integer() => RowFunction::Integer(|row| {
            Numeric::parse(get_cast_scalar(row, Kind::Number)?)?.to_integer(row.result_type)
        }),
        _ if is_number(target) => {
            RowFunction::Numeric(|row| Numeric::parse(get_cast_scalar(row, Kind::Number)?))
        }
        _ => return None,
    })
}
