//! The part of a cast to an [`IdType`] that needs no catalog.

use plimsoll_protocol::{Result, error};

use super::Type::{Bigint, Text};
use super::{Overload, define_integer};
use crate::IdType;
use crate::row::Row;
use crate::values::text::quote_input;

/// SQL cannot call these.
pub(super) const OVERLOADS: &[Overload] =
    &[define_integer("parse id", &[Text, Text], parse_id).with_result(Bigint).mark_partial()];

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
