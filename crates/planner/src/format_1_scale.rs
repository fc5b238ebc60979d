//! The unconstrained `numeric` columns of store format 1, and of the exports of its releases.
//!
//! Such a column pads its values to one scale. Its *marker*, such as `quotient 2`, tells how they were computed and the largest
//! scale of their operands, from which each value's own scale follows.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{Function, Scalar, build_numeric_type};

use crate::expression::build_named_call;
use crate::relation::Expr;

/// Returns `stored`, which has `stored_type`, as a per-value `numeric`, if `marker` is valid for that type.
pub fn restore_numeric(stored: Expr, stored_type: &DataType, marker: &str) -> Option<Expr> {
    let (origin, min_scale) = marker.split_once(' ')?;
    let name = match (origin, stored_type) {
        ("variance", DataType::Float64) => {
            let digits = Expr::build_call(Function::Cast, vec![stored], DataType::Utf8View);
            return Some(Expr::build_call(Function::Cast, vec![digits], build_numeric_type()));
        }
        ("quotient", DataType::Decimal128(..)) => "restore_quotient_scale",
        ("rounded", DataType::Decimal128(..)) => "restore_rounded_scale",
        ("float" | "parsed", DataType::Decimal128(..)) => "restore_parsed_scale",
        _ => return None,
    };
    let min_scale = Expr::Literal(Scalar::Integer(min_scale.parse::<u8>().ok()?.into()), DataType::Int32);
    Some(build_named_call(name, [stored, min_scale], build_numeric_type()))
}
