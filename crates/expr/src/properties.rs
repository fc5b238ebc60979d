//! What an optimizer may assume about an expression.

use arrow::datatypes::DataType;
use plimsoll_page::Strings;
use plimsoll_protocol::expr::{
    ColumnReference, Expr, Function, Scalar, is_json_type, is_nested_type, is_numeric_type, is_tagged_type,
};

use crate::functions::like::MAX_UNCHECKED_PATTERN_BYTES;
use crate::functions::{Behavior, has_behavior, select_overload};
use crate::types::{get_engine_type, get_exact_digits, get_integer_digits, is_lossless_cast, is_number};
use crate::values::numeric::Numeric;

/// Returns whether no input can make `expr` fail, so that it may run on rows that a filter would drop.
pub fn is_infallible<C: ColumnReference>(expr: &Expr<C>, input_types: &[DataType]) -> bool {
    check_calls(expr, &|function, arguments, data_type| {
        is_infallible_call(function, arguments, data_type, input_types)
    })
}

/// Returns whether `expr` always gives the same value for the same input.
pub fn is_deterministic<C: ColumnReference>(expr: &Expr<C>) -> bool {
    // A variable stands for a volatile value, and cannot leave its `Let`.
    check_calls(expr, &|function, _, _| {
        !is_volatile_function(function) && !matches!(function, Function::Variable(_))
    })
}

/// Returns whether some ordinary value is outside the domain of `expr`, as for a division or a cast from text.
pub fn is_partial<C: ColumnReference>(expr: &Expr<C>, input_types: &[DataType]) -> bool {
    !check_calls(expr, &|function, arguments, data_type| {
        !is_partial_call(function, arguments, data_type, input_types)
    })
}

/// Returns whether `expr` has a fallible call whose operands and result have a fixed size, such as an integer addition.
pub fn has_fallible_arithmetic<C: ColumnReference>(expr: &Expr<C>, input_types: &[DataType]) -> bool {
    !check_calls(expr, &|function, arguments, data_type| {
        !data_type.is_primitive()
            || arguments.iter().any(|argument| Strings::is_string_type(&argument.get_type(input_types)))
            || is_infallible_call(function, arguments, data_type, input_types)
    })
}

fn is_partial_call<C: ColumnReference>(
    function: &Function,
    arguments: &[Expr<C>],
    data_type: &DataType,
    input_types: &[DataType],
) -> bool {
    let may_be_invalid = |argument: &Expr<C>| match argument {
        Expr::Literal(Scalar::Binary(bytes), data_type) if is_numeric_type(data_type) => {
            Numeric::decode(bytes).is_zero()
        }
        Expr::Literal(value, _) => matches!(value, Scalar::Integer(0) | Scalar::Float(0)),
        _ => true,
    };
    match function {
        Function::Divide | Function::Remainder => may_be_invalid(&arguments[1]),
        Function::Cast => is_partial_cast(&arguments[0].get_type(input_types), data_type),
        Function::Named(name) => {
            let types = arguments.iter().map(|argument| get_engine_type(&argument.get_type(input_types)));
            let overload =
                types.collect::<Result<Vec<_>, _>>().and_then(|types| select_overload(name, &types, false));
            match overload.map_or(Behavior::Partial, |(overload, _)| overload.behavior) {
                Behavior::Infallible | Behavior::Overflowing | Behavior::Volatile => false,
                Behavior::PartialIn(indexes) => {
                    indexes.iter().filter_map(|&index| arguments.get(index)).any(may_be_invalid)
                }
                Behavior::Partial => true,
            }
        }
        _ => false,
    }
}

fn is_partial_cast(source: &DataType, target: &DataType) -> bool {
    // No decimal holds NaN.
    let is_widest = matches!(target, DataType::Decimal128(38, _)) && get_exact_digits(source).is_some()
        || *target == DataType::Float64
        || is_numeric_type(target);
    (source.is_string()
        || is_nested_type(source)
        || is_json_type(source)
        || is_number(source) && is_number(target) && !is_widest)
        && !target.is_string()
        && !is_lossless_cast(source, target)
}

/// Returns whether evaluating `expr` costs about as little as selecting its input rows would. It then computes no string.
pub(crate) fn is_cheap(expr: &Expr, input_types: &[DataType]) -> bool {
    const MAX_CALL_COUNT: usize = 16;
    let call_count = std::cell::Cell::new(0);
    check_calls(expr, &|function, arguments, data_type| {
        call_count.update(|count| count + 1);
        call_count.get() <= MAX_CALL_COUNT
            && !is_tagged_type(data_type)
            && match function {
                Function::Named(name) => {
                    matches!(name.as_str(), "extract" | "date_trunc")
                        && matches!(arguments, [Expr::Literal(..), _])
                }
                Function::Cast => {
                    let source = arguments[0].get_type(input_types);
                    !source.is_floating()
                        && !Strings::is_string_type(&source)
                        && !Strings::is_string_type(data_type)
                }
                Function::Divide | Function::Remainder => {
                    !matches!(data_type, DataType::Decimal128(..))
                        && matches!(arguments[1], Expr::Literal(..))
                }
                _ => true,
            }
    })
}

/// Returns whether the function `name` gives a new value on each call.
pub fn is_volatile_name(name: &str) -> bool {
    has_behavior(name, Behavior::Volatile)
}

pub(crate) fn has_volatile_call(expr: &Expr) -> bool {
    !check_calls(expr, &|function, _, _| !is_volatile_function(function))
}

pub(crate) fn is_volatile_function(function: &Function) -> bool {
    matches!(function, Function::Named(name) if is_volatile_name(name))
}

fn check_calls<C: ColumnReference>(
    expr: &Expr<C>,
    check: &impl Fn(&Function, &[Expr<C>], &DataType) -> bool,
) -> bool {
    let Expr::Call { function, arguments, data_type } = expr else { return true };
    check(function, arguments, data_type) && arguments.iter().all(|argument| check_calls(argument, check))
}

fn is_infallible_call<C: ColumnReference>(
    function: &Function,
    arguments: &[Expr<C>],
    data_type: &DataType,
    input_types: &[DataType],
) -> bool {
    let get_type = |index: usize| arguments[index].get_type(input_types);
    match function {
        Function::Cast => match (get_type(0), data_type) {
            (DataType::Timestamp(..), DataType::Date32) | (DataType::Int32, DataType::Boolean) => true,
            (source, _) if get_exact_digits(&source).is_some() && data_type.is_floating() => true,
            (source, _) => is_lossless_cast(&source, data_type),
        },
        Function::Add | Function::Subtract | Function::Multiply => {
            let [Some(left), Some(right)] = [0, 1].map(|index| get_integer_digits(&get_type(index))) else {
                return false;
            };
            let required = if function == &Function::Multiply { left + right } else { left.max(right) + 1 };
            is_numeric_type(data_type)
                || data_type.is_decimal() && Some(required) <= get_integer_digits(data_type)
        }
        Function::Divide | Function::Remainder => {
            data_type.is_integer() && matches!(arguments[1], Expr::Literal(Scalar::Integer(1..), _))
        }
        Function::Negate => !data_type.is_integer() && !data_type.is_temporal(),
        Function::Named(name) if name == "like" || name == "ilike" => {
            matches!(&arguments[1..], [Expr::Literal(Scalar::Text(pattern), _)] if pattern.len() <= MAX_UNCHECKED_PATTERN_BYTES && !pattern.ends_with('\\'))
        }
        Function::Named(name) => has_behavior(name, Behavior::Infallible),
        _ => true,
    }
}
