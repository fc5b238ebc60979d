//! `char(n)` and `bpchar`, whose trailing spaces are shown but not compared.
//!
//! The engine has no such type. A cast to one becomes text where its consumer ignores the spaces, and is
//! refused elsewhere, unless it is of a literal that has none. [`resolve_char_operands`] completes its comparisons.

mod resolution;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, CastKind, DataType as SqlType, Expr, FunctionArg, FunctionArgExpr, FunctionArguments,
    SelectItem, Value, ValueWithSpan,
};
use plimsoll_protocol::{Result, bail};
pub use resolution::{
    build_checked_bpchar, check_common_type, convert_padded_choices, has_char_type, is_char_cast,
    resolve_char_operands,
};

use super::function::BPCHAR_MARK;
use super::literals::is_parameter;

use super::sql_types::{build_named_cast, get_length};
use super::syntax::{build_call, build_null, get_function_name, list_arguments, remove_parentheses};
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
pub(super) fn get_padded_length(sql_type: &SqlType) -> Option<Option<u64>> {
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
        Expr::Function(cast)
            if let Some([value, _]) = list_arguments(cast).as_deref()
                && is_parameter(remove_parentheses(value))
                && *operand == build_bpchar_cast(value.clone()) =>
        {
            Ok(())
        }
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

fn build_bpchar_cast(operand: Expr) -> Expr {
    build_named_cast(operand, &plimsoll_expr::SqlType::Bpchar.get_logical_type().to_string())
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
        Expr::Value(ValueWithSpan { value: Value::Placeholder(_), .. }) => {
            *operand = build_bpchar_cast(operand.clone())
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

/// Like [`convert_to_text`], for the operands of a comparison, whose types still matter.
fn mark_operands<'a>(operands: impl IntoIterator<Item = &'a mut Expr>) {
    for operand in operands {
        if convert_to_text(operand) {
            *operand = build_call(BPCHAR_MARK, [std::mem::replace(operand, build_null())]);
        }
    }
}

/// Converts the padded operands of `expr`, if it ignores their trailing spaces.
pub(super) fn remove_padding(expr: &mut Expr) {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq, StringConcat};
    match expr {
        Expr::BinaryOp { left, op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right }
        | Expr::IsDistinctFrom(left, right)
        | Expr::IsNotDistinctFrom(left, right) => match (&mut **left, &mut **right) {
            (Expr::Tuple(left), Expr::Tuple(right)) => mark_operands(left.iter_mut().chain(right)),
            (left, right) => mark_operands([left, right]),
        },
        // PostgreSQL converts a list of constants to one type, even if they are `text`.
        Expr::InList { expr: value, list, .. }
            if list.iter().all(|element| !matches!(element, Expr::Cast { data_type: SqlType::Text, .. })) =>
        {
            mark_operands(list.iter_mut().chain([&mut **value]))
        }
        Expr::Between { expr: value, low, high, .. } => {
            mark_operands([&mut **value, &mut **low, &mut **high])
        }
        Expr::AnyOp { left, compare_op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right, .. }
        | Expr::AllOp { left, compare_op: Eq | NotEq | Lt | LtEq | Gt | GtEq, right } => {
            mark_operands([&mut **left]);
            // `ARRAY['a ']` is `text[]` and keeps its spaces, unlike `'{"a "}'`, or the `['a ']` of an untyped parameter.
            let mut right = &mut **right;
            while let Expr::Nested(inner) = right {
                right = inner;
            }
            if let Expr::Array(array) = right
                && array.named
                && array.elem.iter().all(is_untyped)
            {
                for element in array.elem.iter_mut().filter(|element| element.to_string().ends_with(" '")) {
                    *element = build_named_cast(element.clone(), "Utf8View");
                }
            }
        }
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
