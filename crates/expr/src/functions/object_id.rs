//! The casts to `oid`, `name` and `bpchar`, and the part of a cast to an [`IdType`] that needs no catalog.

use plimsoll_protocol::{Result, bail, error};

use super::Type::{Bigint, Text};
use super::{Overload, define_integer, define_text};
use crate::IdType;
use crate::row::Row;
use crate::values::text::quote_input;

const MAX_NAME_BYTES: usize = 63;

/// SQL cannot call these.
pub(super) const OVERLOADS: &[Overload] = &[
    define_integer("parse id", &[Text, Text], parse_id).with_result(Bigint).mark_partial(),
    define_integer("wrap oid", &[Bigint], |row| {
        let value = row.get_integer(0);
        let id = u32::try_from(value).or_else(|_| i32::try_from(value).map(i32::cast_unsigned));
        id.map(i64::from).map_err(|_| error!(NumericOverflow, "value {value} is out of range for type oid"))
    })
    .with_result(Bigint)
    .mark_overflowing(),
    define_text("truncate name", &[Text], |row, output| {
        let text = row.get_text(0);
        output.push_str(&text[..text.floor_char_boundary(MAX_NAME_BYTES)])
    })
    .mark_infallible(),
    define_text("check unpadded", &[Text], |row, output| match row.get_text(0) {
        text if text.ends_with(' ') => bail!(
            Unsupported,
            "the trailing spaces of {} are not supported in type char(n): use text or varchar(n)",
            quote_input(text)
        ),
        text => output.push_str(text),
    })
    .mark_partial(),
];

/// Takes text that names no object, and the name of its [`IdType`].
fn parse_id(row: &Row) -> Result<i64> {
    let text = row.get_text(0);
    text.parse::<u32>().map(i64::from).map_err(|_| {
        match (IdType::parse(row.get_text(1)), quote_input(text)) {
            (Some(IdType::Relation), name) => error!(UndefinedTable, "relation {name} does not exist"),
            (Some(IdType::Schema), name) => error!(UndefinedSchema, "schema {name} does not exist"),
            (_, name) => error!(UndefinedObject, "type {name} does not exist"),
        }
    })
}
