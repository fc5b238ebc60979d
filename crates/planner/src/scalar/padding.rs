//! `char(n)` and `bpchar`, whose trailing spaces are shown but not compared.
//!
//! The engine has no such type. A cast to one becomes text where its consumer ignores the spaces, and is
//! refused elsewhere, unless it is of a literal that has none.

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType as SqlType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
    SelectItem, Value, ValueWithSpan,
};
use plimsoll_protocol::{Result, bail};

use super::literals::is_parameter;
use super::parameters::PARAMETER;
use super::sql_types::{build_named_cast, get_length};
use super::syntax::{
    build_call, build_null, build_text, get_function_name, list_arguments, remove_parentheses,
};
use crate::sql::build_number;

/// The functions that convert their arguments to `text`, or count without the spaces.
const TEXT_FUNCTIONS: &[&str] = &[
    "char_length",
    "character_length",
    "initcap",
    "left",
    "length",
    "lower",
    "lpad",
    "md5",
    "replace",
    "right",
    "rpad",
    "rtrim",
    "upper",
];

/// Returns `None` for another type, and `Some(None)` for `bpchar` of any length.
fn get_padded_length(sql_type: &SqlType) -> Option<Option<u64>> {
    match sql_type {
        SqlType::Char(length) | SqlType::Character(length) => Some(Some(length.map_or(1, get_length))),
        SqlType::Custom(name, modifiers) if get_function_name(name).is_some_and(|name| name == "bpchar") => {
            Some(modifiers.first().and_then(|length| length.parse().ok()))
        }
        _ => None,
    }
}

pub(super) fn check_padded_cast(operand: &Expr, sql_type: &SqlType) -> Result<()> {
    let Some(length) = get_padded_length(sql_type) else { return Ok(()) };
    match operand {
        Expr::Value(ValueWithSpan { value: Value::Null, .. }) => Ok(()),
        _ if is_parameter(operand) => Ok(()),
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. })
            if !text.ends_with(' ') && length.is_none_or(|length| length == text.chars().count() as u64) =>
        {
            Ok(())
        }
        _ => bail!(
            Unsupported,
            "type {sql_type} is supported only in a comparison, a concatenation or a cast: use text or varchar(n)"
        ),
    }
}

fn is_padded(expr: &Expr) -> bool {
    matches!(remove_parentheses(expr), Expr::Cast { data_type, .. } if get_padded_length(data_type).is_some())
}

fn is_untyped(expr: &Expr) -> bool {
    matches!(remove_parentheses(expr), Expr::Value(_))
}

/// Rewrites the operand of a cast to a padded type: marks a placeholder as `bpchar`, and removes the redundant cast
/// to `bpchar` that its value is bound with.
fn rewrite_padded_operand(operand: &mut Expr) {
    match remove_parentheses(operand) {
        Expr::Value(ValueWithSpan { value: Value::Placeholder(name), .. }) => {
            *operand = build_call(PARAMETER, [build_text(name.as_str()), build_text("bpchar")])
        }
        Expr::Cast { expr: value, data_type, .. }
            if is_untyped(value) && get_padded_length(data_type) == Some(None) =>
        {
            *operand = (**value).clone();
            rewrite_padded_operand(operand);
        }
        _ => {}
    }
}

/// Replaces a cast to a padded type by its text without trailing spaces. Returns whether `expr` was one.
fn convert_to_text(expr: &mut Expr) -> bool {
    let (mut operand, length) = match remove_parentheses(expr) {
        Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr: operand, data_type, .. } => {
            let Some(length) = get_padded_length(data_type) else { return false };
            ((**operand).clone(), length)
        }
        _ => return false,
    };
    rewrite_padded_operand(&mut operand);
    let text = build_named_cast(operand, "Utf8View");
    let text = length.into_iter().fold(text, |text, length| build_call("left", [text, build_number(length)]));
    *expr = build_call("rtrim", [text]);
    true
}

/// A quoted literal or a `varchar` takes the type of the padded value that it is compared with. A `text` does not.
fn convert_comparison<'a>(value: &'a mut Expr, others: impl IntoIterator<Item = &'a mut Expr>) {
    let is_value_padded = convert_to_text(value);
    let mut are_others_padded = true;
    for other in others {
        are_others_padded &= convert_to_text(other);
        if is_value_padded {
            trim_untyped(other);
        }
    }
    if are_others_padded {
        trim_untyped(value);
    }
}

fn trim_untyped(expr: &mut Expr) {
    match remove_parentheses(expr) {
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. }) => {
            *expr = build_text(text.trim_end_matches(' '))
        }
        Expr::Cast { data_type: SqlType::Varchar(_) | SqlType::CharacterVarying(_), .. } => {
            *expr = build_call("rtrim", [std::mem::replace(expr, build_null())])
        }
        _ => {}
    }
}

/// Converts the padded operands of `expr`, if it ignores their trailing spaces.
pub(super) fn remove_padding(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, StringConcat};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => convert_comparison(left, [&mut **right]),
        // One padded element gives its type to all the quoted literals.
        Expr::InList { expr: value, list, .. }
            if list.iter().any(is_padded)
                && list.iter().chain([&**value]).all(|operand| is_padded(operand) || is_untyped(operand)) =>
        {
            for operand in list.iter_mut().chain([&mut **value]) {
                convert_to_text(operand);
                trim_untyped(operand);
            }
        }
        // PostgreSQL converts a list of constants to one type, even if they are `text`.
        Expr::InList { expr: value, list, .. }
            if list.iter().all(|element| !matches!(element, Expr::Cast { data_type: SqlType::Text, .. })) =>
        {
            convert_comparison(value, list)
        }
        Expr::Between { expr: value, low, high, .. } => convert_comparison(value, [&mut **low, &mut **high]),
        Expr::BinaryOp { left, op: StringConcat, right } => {
            _ = (convert_to_text(left), convert_to_text(right))
        }
        Expr::Cast { expr: operand, data_type, .. } if data_type != &SqlType::Bytea => {
            if get_padded_length(data_type).is_some() {
                rewrite_padded_operand(operand);
            }
            convert_to_text(operand);
        }
        Expr::IsNull(operand) | Expr::IsNotNull(operand) => _ = convert_to_text(operand),
        Expr::Function(function)
            if get_function_name(&function.name)
                .is_some_and(|name| TEXT_FUNCTIONS.contains(&name.as_str())) =>
        {
            if let FunctionArguments::List(list) = &mut function.args
                && let Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(first))) = list.args.first_mut()
            {
                convert_to_text(first);
            }
        }
        _ => {}
    }
}

/// Refuses the comparisons of a padded value that [`remove_padding`] has left.
pub(super) fn check_padded_comparison(expr: &Expr) -> Result<()> {
    let is_padded_item = |item: &SelectItem| matches!(item, SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } if is_padded(expr));
    let has_padded_operand = match expr {
        Expr::InList { expr: value, .. } => is_padded(value),
        Expr::InSubquery { expr: value, subquery, .. } => {
            is_padded(value)
                || subquery
                    .body
                    .as_select()
                    .is_some_and(|select| select.projection.iter().any(is_padded_item))
        }
        Expr::Function(function)
            if get_function_name(&function.name).is_some_and(|name| name == "nullif") =>
        {
            list_arguments(function).iter().flatten().any(is_padded)
        }
        _ => false,
    };
    if has_padded_operand {
        bail!(Unsupported, "type char(n) is not supported in this comparison: use text or varchar(n)");
    }
    Ok(())
}
