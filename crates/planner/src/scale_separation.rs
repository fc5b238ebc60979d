//! Computes a per-value `numeric` as a decimal and a scale, which is several times faster.

use arrow::datatypes::DataType;
use plimsoll_expr::{Binder, Numeric, get_common_type, get_exact_digits};
use plimsoll_protocol::expr::{Function, Scalar, build_numeric_type};

use crate::expression::{build_cast, build_conditional, build_named_call, build_null, build_predicate};
use crate::relation::Expr;

/// If `expr` only chooses among, adds and multiplies values of static scales, as `coalesce(price, 0) * quantity` does, returns
/// its value as a decimal, and its scale. Both are NULL where it is.
pub fn separate_scale(expr: &Expr, types: &[DataType]) -> Option<[Expr; 2]> {
    plimsoll_budget::check_budget();
    let (data_type, binder) = (expr.get_type(types), Binder::new(types, "UTC"));
    if let Some((_, scale)) = get_exact_digits(&data_type) {
        let scale = Expr::Literal(Scalar::Integer(scale.into()), DataType::Int32);
        let scale = build_conditional(build_predicate(Function::IsNotNull, [expr.clone()]), scale, types);
        return Some([binder.cast_to_numeric(expr.clone()).ok()?, scale]);
    }
    let (function, arguments) = match expr {
        _ if data_type != build_numeric_type() => return None,
        Expr::Column(_) => return None,
        Expr::Literal(Scalar::Binary(bytes), _) => {
            let (unscaled, scale) = Numeric::decode(bytes).to_small()?;
            let precision = unscaled.unsigned_abs().checked_ilog10().unwrap_or(0) as u8 + 1;
            let decimal_type = DataType::Decimal128(precision.max(scale as u8), scale);
            return separate_scale(&Expr::Literal(Scalar::Integer(unscaled), decimal_type), types);
        }
        Expr::Literal(..) => return Some([&DataType::Decimal128(1, 0), &DataType::Int32].map(build_null)),
        Expr::Call { function, arguments, .. } => (function, arguments),
    };
    let (operator, scale_function) = match function {
        Function::Cast => return separate_scale(&arguments[0], types),
        Function::Case | Function::Coalesce => return separate_choices(function, arguments, types),
        Function::Add => ("+", "get_sum_scale"),
        Function::Subtract => ("-", "get_sum_scale"),
        Function::Multiply => ("*", "get_product_scale"),
        _ => return None,
    };
    let ([left, left_scale], [right, right_scale]) =
        (separate_scale(&arguments[0], types)?, separate_scale(&arguments[1], types)?);
    let value = binder
        .bind_call(operator, vec![left, right])
        .ok()
        .filter(|value| value.get_type(types).is_decimal())?;
    Some([value, build_named_call(scale_function, [left_scale, right_scale], DataType::Int32)])
}

fn separate_choices(function: &Function, arguments: &[Expr], types: &[DataType]) -> Option<[Expr; 2]> {
    let is_choice =
        |index: &usize| *function != Function::Case || index % 2 == 1 || index + 1 == arguments.len();
    let choice_indexes = (0..arguments.len()).filter(is_choice);
    let (mut values, mut scales, mut value_type) = (arguments.to_vec(), arguments.to_vec(), DataType::Null);
    for index in choice_indexes.clone() {
        [values[index], scales[index]] = separate_scale(&arguments[index], types)?;
        value_type =
            get_common_type(&value_type, &values[index].get_type(types)).filter(DataType::is_decimal)?;
    }
    for index in choice_indexes {
        values[index] = build_cast(values[index].clone(), &value_type, types);
    }
    let build_call = |arguments, data_type| Expr::build_call(function.clone(), arguments, data_type);
    Some([build_call(values, value_type), build_call(scales, DataType::Int32)])
}

/// Returns the `operands` of a comparison as decimals of one type, if they are per-value `numeric`s that can be separated.
pub fn convert_to_decimals(operands: &[Expr], types: &[DataType]) -> Option<Vec<Expr>> {
    let [left, right] = operands else { return None };
    if left.get_type(types) != build_numeric_type() {
        return None;
    }
    let ([left, _], [right, _]) = (separate_scale(left, types)?, separate_scale(right, types)?);
    let common_type =
        get_common_type(&left.get_type(types), &right.get_type(types)).filter(DataType::is_decimal)?;
    Some([left, right].map(|operand| build_cast(operand, &common_type, types)).into())
}
