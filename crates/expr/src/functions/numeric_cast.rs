//! The cast of a float or text to `numeric` with no precision, which must not lose a digit. SQL cannot call these.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{ColumnReference, Expr, Function, Scalar};

use super::Type::{Boolean, Float, Text};
use super::{Overload, define_decimal};
use crate::row::Row;
use crate::types::{MAX_PRECISION, get_scale};
use crate::values::decimal::{Decimal, Rounding, format_significant_digits};

/// The scale of a quotient. It holds all 15 digits of every float from 10^-6 to 10^18.
const FLOAT_SCALE: i8 = 20;
/// It leaves room for every 64-bit integer.
const TEXT_SCALE: i8 = 18;

/// The second argument is whether digits beyond the result's scale may be rounded like those of a product.
pub(super) const OVERLOADS: &[Overload] = &[
    define_decimal("text_to_numeric", &[Text, Boolean], |row| parse_number(row, row.get_text(0)))
        .mark_partial(),
    define_decimal("real_to_numeric", &[Float, Boolean], |row| {
        parse_number(row, &format_significant_digits(row.get_float(0) as f32))
    })
    .mark_partial(),
    define_decimal("double_to_numeric", &[Float, Boolean], |row| {
        parse_number(row, &format_significant_digits(row.get_float(0)))
    })
    .mark_partial(),
];

fn parse_number(row: &Row, text: &str) -> Result<Decimal> {
    let rounding = if row.get_boolean(1) { Rounding::NearestUnlessUnderflow } else { Rounding::Refused };
    Decimal::parse_with_rounding(text, get_scale(row.result_type), rounding)
}

/// `source` is the type of `expr`: a float or text.
pub(crate) fn build_numeric_cast<C: ColumnReference>(expr: Expr<C>, source: &DataType) -> Expr<C> {
    let (name, scale) = match source {
        DataType::Float32 => ("real_to_numeric", FLOAT_SCALE),
        DataType::Float64 => ("double_to_numeric", FLOAT_SCALE),
        _ => ("text_to_numeric", TEXT_SCALE),
    };
    let arguments = vec![expr, Expr::Literal(Scalar::Boolean(false), DataType::Boolean)];
    Expr::build_call(Function::Named(name.into()), arguments, DataType::Decimal128(MAX_PRECISION, scale))
}

/// If an operand of a computation is such a cast, lets it round, so that one small value does not fail a sum.
pub fn relax_operand_cast<C: ColumnReference>(operand: &mut Expr<C>) {
    if let Expr::Call { function: Function::Named(name), arguments, .. } = operand
        && OVERLOADS.iter().any(|overload| overload.name == name)
    {
        arguments[1] = Expr::Literal(Scalar::Boolean(true), DataType::Boolean);
    }
}

/// Applies [`relax_operand_cast`] to the arguments of `expr`, if it is a computation.
pub(crate) fn relax_operand_casts<C: ColumnReference>(mut expr: Expr<C>) -> Expr<C> {
    if let Expr::Call { function: Function::Coalesce | Function::Named(_), arguments, .. } = &mut expr {
        arguments.iter_mut().for_each(relax_operand_cast);
    }
    expr
}
