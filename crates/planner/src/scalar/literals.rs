//! The types of literals.

use std::collections::BTreeSet;

use datafusion::sql::sqlparser::ast::{
    DateTimeField, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentClause, FunctionArguments,
    Interval, SelectItem, SetExpr, UnaryOperator, Value, ValueWithSpan,
};
use plimsoll_protocol::{Result, bail};

use super::parameters::PARAMETER;
use super::sql_types::build_named_cast;
use super::syntax::{
    build_call, build_null, build_text, get_function_name, list_arguments, remove_parentheses,
};
use crate::sql::build_number;

/// The longest element that is repeated to give its type to the quoted literals of its array.
const MAX_MODEL_BYTES: usize = 200;
const MAX_MODEL_COUNT: usize = 8;

/// DataFusion reads only a number of up to 38 digits. A longer one becomes a cast of its text.
pub(super) fn rewrite_number(digits: String) -> Expr {
    let (mantissa, exponent) = digits.split_once(['e', 'E']).unwrap_or((&digits, "0"));
    let exponent = exponent.parse::<i32>().unwrap_or(i32::MAX);
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let count_digits = |digits: &str, shift: i64| (digits.len() as i64 + shift).max(0);
    let digit_count = count_digits(integer.trim_start_matches('0'), exponent.into())
        + count_digits(fraction, -i64::from(exponent));
    if digit_count <= 38 { build_number(digits) } else { build_call("numeric", [build_text(digits)]) }
}

/// A field after the value is the unit of its last number, if that has none, and the precision of the result.
pub(super) fn rewrite_interval(interval: Interval) -> Result<Expr> {
    use DateTimeField::{Day, Hour, Minute, Month, Second, Year};
    let Interval { value, leading_field, leading_precision, last_field, fractional_seconds_precision } =
        interval;
    if leading_precision.or(fractional_seconds_precision).is_some() {
        bail!(Unsupported, "a precision in an interval literal is not supported");
    }
    let cast = |text| build_named_cast(text, "Interval(MonthDayNano)");
    let has_no_hours = leading_field == Some(Minute) && last_field.is_some();
    let Some(field) = last_field.or(leading_field) else { return Ok(cast(*value)) };
    let unit = field.to_string().to_lowercase();
    let text = match *value {
        Expr::Value(ValueWithSpan {
            value: Value::SingleQuotedString(text) | Value::Number(text, _),
            ..
        }) => {
            let is_standard = matches!(field, Year | Month | Day | Hour | Minute | Second);
            build_text(match split_last_number(&text) {
                Some(("", number)) => format!("{number} {unit}"),
                // PostgreSQL takes the word for an alias.
                _ if !is_standard => {
                    bail!(Unsupported, "{field} is supported only after an interval that is one number")
                }
                Some((days, number)) if field == Hour && split_last_number(days).is_some() => {
                    format!("{days} days {number} {unit}")
                }
                Some(_) => format!("{text} {unit}"),
                None if has_no_hours && text.matches(':').count() == 1 => {
                    let (sign, clock) =
                        text.split_at(text.rfind([' ', '+', '-']).map_or(0, |index| index + 1));
                    format!("{sign}0:{clock}")
                }
                None => text,
            })
        }
        count => build_call("||", [count, build_text(format!(" {unit}"))]),
    };
    Ok(match ["second", "millisecond", "week"].iter().any(|exact_unit| unit.starts_with(exact_unit)) {
        true => cast(text),
        false => build_call("date_trunc", [build_text(unit), cast(text)]),
    })
}

/// Splits `text` before the number that it ends with, unless that is part of a time, of `years-months` or of ISO 8601.
fn split_last_number(text: &str) -> Option<(&str, &str)> {
    let text = text.trim_ascii().trim_start_matches('@');
    let start =
        text.trim_end_matches(|character: char| character.is_ascii_digit() || "+-.:".contains(character));
    let number = &text[start.len()..];
    (number.parse::<f64>().is_ok() && !text.starts_with('P')).then_some((start.trim_ascii(), number))
}

/// Types the literals that are whole output columns, which no operator or function types.
pub(super) fn type_output_literals(body: &mut SetExpr) {
    match body {
        SetExpr::SetOperation { left, right, .. } => {
            [left, right].into_iter().for_each(|side| type_output_literals(side))
        }
        SetExpr::Select(select) => {
            for item in &mut select.projection {
                if let SelectItem::ExprWithAlias { expr, .. } = item {
                    type_integer(expr);
                }
            }
        }
        SetExpr::Values(values) => {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).for_each(type_integer)
        }
        _ => {}
    }
}

/// DataFusion makes every integer literal a `bigint`. As an operand, a small one is an `integer`.
/// The result is the same expression as `1::integer`, which matters if one of them is a grouping key.
pub fn type_integer(expr: &mut Expr) {
    if is_integer_literal(expr) {
        *expr = build_named_cast(expr.clone(), "Int32");
    }
}

/// Returns whether `expr` is a literal of type `integer`.
fn is_integer_literal(expr: &Expr) -> bool {
    let unsigned = match remove_parentheses(expr) {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => expr,
        other => other,
    };
    matches!(unsigned, Expr::Value(ValueWithSpan { value: Value::Number(digits, _), .. }) if digits.parse::<i32>().is_ok())
}

/// Types the literal whose type an aggregate or window function returns, and those in its ORDER BY, which
/// are not positions.
pub(super) fn type_aggregate_literals(name: &str, function: &mut Function) {
    const NAMES: &[&str] = &[
        "array_agg",
        "sum",
        "min",
        "max",
        "any_value",
        "lag",
        "lead",
        "first_value",
        "last_value",
        "nth_value",
    ];
    function.within_group.iter_mut().for_each(|key| type_integer(&mut key.expr));
    let FunctionArguments::List(list) = &mut function.args else { return };
    if let (true, Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(value)))) =
        (NAMES.contains(&name), list.args.first_mut())
    {
        type_integer(value);
    }
    if let ("bool_and" | "bool_or" | "every", [FunctionArg::Unnamed(FunctionArgExpr::Expr(value))]) =
        (name, &mut list.args[..])
        && matches!(remove_parentheses(value), Expr::Value(literal) if !matches!(literal.value, Value::Number(..)))
    {
        *value = build_named_cast(value.clone(), "Boolean");
    }
    for clause in &mut list.clauses {
        if let FunctionArgumentClause::OrderBy(keys) = clause {
            keys.iter_mut().for_each(|key| type_integer(&mut key.expr));
        }
    }
}

/// Gives the elements of an array PostgreSQL's common type, by making each share a CASE with *models*:
/// a NULL of each type that an element is cast to and, for an untyped one, the other elements.
pub(super) fn type_column(entries: Vec<&mut Expr>) {
    let is_model = |entry: &&&mut Expr| {
        !is_untyped(entry) && ***entry != build_null() && entry.to_string().len() <= MAX_MODEL_BYTES
    };
    let typed_entries: Vec<_> =
        entries.iter().filter(is_model).take(MAX_MODEL_COUNT).map(|entry| (**entry).clone()).collect();
    let cast_types: BTreeSet<_> = entries.iter().filter_map(|entry| get_cast_type(entry)).collect();
    for entry in entries {
        let own_type = get_cast_type(entry);
        let other_types = cast_types.iter().filter(|&cast_type| Some(cast_type) != own_type.as_ref());
        let nulls = other_types
            .take(MAX_MODEL_COUNT)
            .map(|cast_type| build_call("cast", [build_null(), cast_type.clone()]));
        let models: Vec<_> =
            nulls.chain(typed_entries.iter().filter(|_| is_untyped(entry)).cloned()).collect();
        if models.is_empty() {
            type_integer(entry);
        } else {
            let branches = models.into_iter().flat_map(|model| [Expr::value(Value::Boolean(false)), model]);
            *entry = build_call("case", branches.chain([entry.clone()]));
        }
    }
}

/// Returns the type argument of a rewritten cast.
fn get_cast_type(expr: &Expr) -> Option<Expr> {
    let Expr::Function(function) = expr else { return None };
    get_function_name(&function.name)
        .filter(|name| name == "cast")
        .and_then(|_| list_arguments(function)?.pop())
}

pub(super) fn is_parameter(expr: &Expr) -> bool {
    matches!(expr, Expr::Function(function) if get_function_name(&function.name).is_some_and(|name| name == PARAMETER))
}

pub(super) fn is_untyped(expr: &Expr) -> bool {
    is_quoted(expr) || is_parameter(expr)
}

pub(super) fn is_quoted(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(_), .. }))
}
