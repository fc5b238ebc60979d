//! The JSON functions that take any number or any type of arguments, and the operators that other types have too.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{ColumnReference, Expr, Scalar};
use plimsoll_protocol::{Result, bail};

use super::{Binder, build_text_literal};
use crate::SqlType;

/// Each name with the overload that receives its arguments, or all but the first, as one value.
pub(super) const PACKING_FUNCTIONS: &[(&str, &str)] = &[
    ("array_to_json", "format json value"),
    ("json_build_array", "format json array"),
    ("json_build_object", "format json object"),
    ("json_extract_path", "#>"),
    ("json_extract_path_text", "#>>"),
    ("jsonb_build_array", "format json array"),
    ("jsonb_build_object", "format json object"),
    ("jsonb_extract_path", "#>"),
    ("jsonb_extract_path_text", "#>>"),
    ("row_to_json", "format json value"),
    ("to_json", "format json value"),
    ("to_jsonb", "format json value"),
];

/// Whether the overload `name`, whose signature accepts any tagged type, can read a value of `sql_type`.
fn is_packed_type(name: &str, sql_type: &SqlType) -> bool {
    match (name, sql_type) {
        ("finish json_agg", SqlType::Array(_)) => true,
        ("finish json_object_agg", SqlType::Array(element)) => matches!(**element, SqlType::Struct(_)),
        (_, SqlType::Struct(_)) => name.starts_with("format json "),
        _ => false,
    }
}

impl Binder<'_> {
    /// Returns `None` if the call needs no rule of JSON.
    pub(super) fn bind_json_call<C: ColumnReference>(
        &self,
        name: &str,
        arguments: &[Expr<C>],
    ) -> Result<Option<Expr<C>>> {
        if let Some((_, overload)) = PACKING_FUNCTIONS.iter().find(|function| function.0 == name) {
            let arguments = match (name, arguments) {
                _ if *overload != "format json value" => arguments,
                (_, [_])
                | ("array_to_json" | "row_to_json", [_, Expr::Literal(Scalar::Boolean(false), _)]) => {
                    &arguments[..1]
                }
                ("array_to_json" | "row_to_json", [_, _]) => {
                    bail!(Unsupported, "the second argument of {name} is supported only as false")
                }
                _ => bail!(
                    UndefinedFunction,
                    "function {name} does not exist with {} arguments",
                    arguments.len()
                ),
            };
            let json_type = if name.contains("jsonb") { SqlType::Jsonb } else { SqlType::Json };
            return self.bind_packing_call(overload, arguments, &json_type.get_physical_type()).map(Some);
        }
        if let [value] = arguments
            && (name.starts_with("format json ") || name.starts_with("finish json_"))
            && !is_packed_type(name, &SqlType::from_arrow(&self.get_known_type(value)?)?)
        {
            bail!(UndefinedFunction, "function \"{name}\" does not exist for the type of its argument");
        }
        let [left, right] = arguments else { return Ok(None) };
        let [Ok(left), Ok(right)] =
            [left, right].map(|operand| SqlType::from_arrow(&self.get_known_type(operand)?))
        else {
            return Ok(None);
        };
        use SqlType::{Json, Jsonb, Unknown};
        let name = match (name, left, right) {
            ("-", Jsonb, _)
            | ("-", Unknown, SqlType::Text | SqlType::Array(_))
            | ("||", Jsonb, Unknown)
            | ("||", Unknown, Jsonb) => name,
            ("=" | "<>" | "<" | "<=" | ">" | ">=", Json, _) => {
                bail!(UndefinedFunction, "operator does not exist: json {name} json; cast to jsonb")
            }
            _ => return Ok(None),
        };
        self.bind_overload(name, arguments.to_vec()).map(Some)
    }

    fn bind_packing_call<C: ColumnReference>(
        &self,
        overload: &str,
        arguments: &[Expr<C>],
        json_type: &DataType,
    ) -> Result<Expr<C>> {
        if let ("#>" | "#>>", [document, steps @ ..]) = (overload, arguments) {
            let path =
                self.bind_call("build array", self.convert_all(steps.to_vec(), &DataType::Utf8View)?)?;
            return self.bind_overload(overload, vec![self.cast(document.clone(), json_type)?, path]);
        }
        let fields = arguments.iter().flat_map(|value| [build_text_literal("f"), value.clone()]);
        self.cast(
            self.bind_overload(overload, vec![self.bind_call("build row", fields.collect())?])?,
            json_type,
        )
    }
}
