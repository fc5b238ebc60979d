//! The rules of `char(n)` and `"char"` that depend on the types of other operands.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::{InList, InSubquery, SetComparison};
use datafusion::logical_expr::{Between, Expr, Subquery, lit};
use plimsoll_expr::SqlType;
use plimsoll_protocol::error;

use crate::lineage::list_choices;
use crate::projection::build_projection;
use crate::scalar::common_type::{Candidate, describe_expr};
use crate::scalar::function::{BPCHAR_MARK, CHAR_CAST, build_call};
use crate::scalar::{build_logical_cast, get_placeholder, wrap_error};

#[derive(Clone, Copy, PartialEq)]
enum StringType {
    Bpchar,
    /// `"char"`.
    Char,
    Varchar,
    /// A quoted literal or NULL.
    Unknown {
        has_trailing_space: bool,
    },
    /// A parameter that has no type yet, or a column of untyped NULLs.
    Parameter,
    /// `text`, or not a string.
    Other,
}

use StringType::{Bpchar, Char, Other, Parameter, Unknown, Varchar};

/// Returns whether `data_type` is `char(n)`, `"char"`, or an array of either.
pub fn has_char_type(data_type: &DataType) -> bool {
    SqlType::from_arrow(data_type)
        .is_ok_and(|sql_type| matches!(sql_type.split_dimensions().0, SqlType::Bpchar | SqlType::Char))
}

pub fn is_char_cast(expr: &Expr) -> bool {
    matches!(expr, Expr::ScalarFunction(call) if matches!(call.name(), BPCHAR_MARK | CHAR_CAST))
}

/// Converts the operands of the root of `expr`, whose columns are references that carry their types.
pub fn resolve_char_operands(mut expr: Expr) -> Result<Expr> {
    match &mut expr {
        Expr::Between(Between { expr: value, negated, low, high }) => {
            if has_mixed_bounds(value, [low, high])? {
                let test = build_range_test(value, [low, high])?;
                return Ok(if *negated { !test } else { test });
            }
            resolve_pairs(value, vec![low, high])?
        }
        Expr::InList(InList { expr: value, list, .. }) => resolve_list(value, list.len() > 1, list)?,
        Expr::InSubquery(InSubquery { expr: value, subquery: Subquery { subquery, .. }, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery: Subquery { subquery, .. }, .. }) => {
            let (value_type, column_type) = (
                find_type(value)?,
                classify_candidate(&(subquery.schema().field(0).data_type().clone(), None)),
            );
            if needs_trim(value_type, column_type) {
                trim_operand(value);
            } else if needs_trim(column_type, value_type) {
                let column = build_call("rtrim", vec![Expr::Column(subquery.schema().columns().remove(0))]);
                *subquery = Arc::new(build_projection(vec![column.alias("trimmed")], subquery.clone())?);
            }
        }
        Expr::ScalarFunction(call)
            if let ("between symmetric", [value, first, second]) = (call.name(), &call.args[..])
                && has_mixed_bounds(value, [first, second])? =>
        {
            let tests = [[first, second], [second, first]].map(|bounds| build_range_test(value, bounds));
            return Ok(build_call("or", tests.into_iter().collect::<Result<_>>()?));
        }
        Expr::ScalarFunction(call) => {
            check_string_types(&list_types(list_choices(call.name(), &call.args))?)?;
            match (call.func.name(), &mut call.args[..]) {
                (
                    "="
                    | "<>"
                    | "<"
                    | "<="
                    | ">"
                    | ">="
                    | "is distinct from"
                    | "is not distinct from"
                    | "between"
                    | "between symmetric"
                    | "in each",
                    [value, others @ ..],
                ) => resolve_pairs(value, others.iter_mut().collect())?,
                // CASE converts a quoted operand to `text`.
                ("simple case", [value, branches @ .., _]) if value.as_literal().is_none() => {
                    resolve_pairs(value, branches.iter_mut().step_by(2).collect())?
                }
                ("in", [value, list @ ..]) => resolve_list(value, list.len() > 1, list)?,
                ("in array", [value, list @ ..]) => resolve_list(value, false, list)?,
                ("any element" | "all elements", [value, array, _]) => resolve_array(value, array)?,
                ("nullif", [left, right]) => {
                    let (left, right) = (find_type(left)?, find_type(right)?);
                    if needs_trim(left, right) || needs_trim(right, left) {
                        return refuse_bpchar("in NULLIF");
                    }
                }
                ("cast", [value, target]) if find_type(value)? == Char => {
                    let target = target.as_literal().and_then(|name| name.try_as_str()??.parse().ok());
                    match target {
                        Some(DataType::Int32) => return Ok(build_first_byte(value.clone())),
                        Some(target) if plimsoll_expr::is_number(&target) => {
                            let name = plimsoll_expr::get_type_name(&target);
                            return Err(wrap_error(error!(
                                CannotCoerce,
                                "cannot cast type \"char\" to {name}"
                            )));
                        }
                        _ => {}
                    }
                }
                ("numeric", [value]) if find_type(value)? == Char => {
                    return Err(wrap_error(error!(CannotCoerce, "cannot cast type \"char\" to numeric")));
                }
                _ => {}
            }
        }
        _ => {}
    }
    Ok(expr)
}

/// Returns whether the trailing spaces of `value` count beside only one of the `bounds` of BETWEEN.
fn has_mixed_bounds(value: &Expr, [low, high]: [&Expr; 2]) -> Result<bool> {
    let value_type = find_type(value)?;
    Ok(needs_trim(value_type, find_type(low)?) != needs_trim(value_type, find_type(high)?))
}

fn build_range_test(value: &Expr, [low, high]: [&Expr; 2]) -> Result<Expr> {
    let compare = |operator, bound: &Expr| {
        resolve_char_operands(build_call(operator, vec![value.clone(), bound.clone()]))
    };
    Ok(compare(">=", low)?.and(compare("<=", high)?))
}

/// Returns the first byte of the UTF-8 encoding of `text`, as a signed integer.
fn build_first_byte(text: Expr) -> Expr {
    let code_point = build_call("ascii", vec![text]);
    let apply = |operator, left: &Expr, right: i64| build_call(operator, vec![left.clone(), lit(right)]);
    let ranges = [(0x80, 0, 0), (0x800, 6, 0x40), (0x1_0000, 12, 0x20), (0x11_0000, 18, 0x10)];
    let branches = ranges.into_iter().flat_map(|(end, shift, offset)| {
        [apply("<", &code_point, end), apply("-", &apply("/", &code_point, 1 << shift), offset)]
    });
    build_call("case", branches.chain([Expr::default()]).collect())
}

/// Resolves a separate comparison of `value` with each of `others`.
fn resolve_pairs(value: &mut Expr, others: Vec<&mut Expr>) -> Result<()> {
    let (value_type, is_single, mut trim_flags) = (find_type(value)?, others.len() == 1, Vec::new());
    for other in others {
        let other_type = find_type(other)?;
        if value_type == Char {
            convert_to_char(other);
        } else if other_type == Char && is_single {
            convert_to_char(value);
        }
        trim_flags.push(needs_trim(value_type, other_type));
        if needs_trim(other_type, value_type) {
            trim_operand(other);
        }
    }
    match (trim_flags.contains(&true), trim_flags.contains(&false)) {
        (true, true) => return refuse_bpchar("together with another type in this comparison"),
        (true, false) => trim_operand(value),
        _ => {}
    }
    Ok(())
}

/// Resolves a comparison of `value` with `list`, which has one type. With `includes_value`, `value` can decide it.
fn resolve_list(value: &mut Expr, includes_value: bool, list: &mut [Expr]) -> Result<()> {
    let (value_type, types) = (find_type(value)?, list_types(&*list)?);
    let mut candidates = includes_value.then_some(value_type).into_iter().chain(types.iter().copied());
    let list_type = candidates.find(is_known).unwrap_or(value_type);
    if list_type == Char {
        list.iter_mut().chain([&mut *value]).for_each(convert_to_char);
    }
    if list_type == Bpchar || needs_trim(list_type, value_type) {
        for (element, element_type) in list.iter_mut().zip(types) {
            if element_type != Bpchar {
                trim_operand(element);
            }
        }
    }
    if needs_trim(value_type, list_type) {
        trim_operand(value);
    }
    Ok(())
}

/// Resolves a comparison of `value` with each element of `array`, which is not a list of expressions.
fn resolve_array(value: &mut Expr, array: &mut Expr) -> Result<()> {
    let array_type = SqlType::from_arrow(&describe_expr(array, &DFSchema::empty())?.0).map_err(wrap_error)?;
    let element_type = match array.as_literal() {
        Some(ScalarValue::Utf8(_)) => Unknown { has_trailing_space: true },
        _ if !matches!(array_type, SqlType::Array(_)) => return Ok(()),
        _ => classify_candidate(&(array_type.split_dimensions().0.get_logical_type(), None)),
    };
    let value_type = find_type(value)?;
    if needs_trim(value_type, element_type) {
        trim_operand(value);
    } else if needs_trim(element_type, value_type) {
        let text_array = SqlType::Array(SqlType::Text.into()).get_physical_type();
        let elements =
            build_call("list elements", vec![build_logical_cast(std::mem::take(array), &text_array)]);
        // In the text of an array, only the quote that ends an element can follow a space.
        let text = build_logical_cast(elements, &DataType::Utf8View);
        let trimmed = build_call("regexp_replace", vec![text, lit(" +\""), lit("\""), lit("g")]);
        *array = build_logical_cast(trimmed, &text_array);
    }
    Ok(())
}

/// A quoted literal or a `varchar` takes the type of the `bpchar` that it is compared with. A `text` does not.
fn needs_trim(own_type: StringType, other_type: StringType) -> bool {
    other_type == Bpchar && matches!(own_type, Varchar | Parameter | Unknown { has_trailing_space: true })
}

/// A quoted literal that is compared with a `"char"` is one too, and so has only its first character.
fn convert_to_char(operand: &mut Expr) {
    if let Expr::Literal(ScalarValue::Utf8(Some(text)), _) = operand {
        text.truncate(text.ceil_char_boundary(1));
    }
}

fn trim_operand(operand: &mut Expr) {
    if get_placeholder(operand).is_some() {
        *operand = build_logical_cast(std::mem::take(operand), &SqlType::Bpchar.get_logical_type());
    }
    *operand = build_call(BPCHAR_MARK, vec![build_call("rtrim", vec![std::mem::take(operand)])]);
}

fn is_known(string_type: &StringType) -> bool {
    !matches!(string_type, Parameter | Unknown { .. })
}

fn refuse_bpchar<T>(context: &str) -> Result<T> {
    Err(wrap_error(error!(Unsupported, "type char(n) is not supported {context}: use text or varchar(n)")))
}

fn list_types<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> Result<Vec<StringType>> {
    exprs.into_iter().map(find_type).collect()
}

/// Fails if the result would be a `bpchar` that can have trailing spaces.
pub fn check_common_type(candidates: &[Candidate]) -> Result<()> {
    check_string_types(&Vec::from_iter(candidates.iter().map(classify_candidate)))
}

/// Converts `choices` to `text` if their common type is a `bpchar` that can have trailing spaces. Returns whether it did.
/// The chosen value then needs [`build_checked_bpchar`].
pub fn convert_padded_choices(choices: [&mut Expr; 2]) -> Result<bool> {
    let mut are_strings = true;
    for choice in &choices {
        let sql_type = SqlType::from_arrow(&describe_expr(choice, &DFSchema::empty())?.0);
        are_strings &= sql_type.is_ok_and(|sql_type| sql_type.get_physical_type().is_string());
    }
    if !are_strings || check_string_types(&list_types(choices.iter().map(|choice| &**choice))?).is_ok() {
        return Ok(false);
    }
    for choice in choices {
        *choice = build_logical_cast(std::mem::take(choice), &DataType::Utf8View);
    }
    Ok(true)
}

/// Returns `text` as a `bpchar`. A row in which it has a trailing space fails.
pub fn build_checked_bpchar(text: Expr) -> Expr {
    build_call(BPCHAR_MARK, vec![build_call("check unpadded", vec![text])])
}

fn check_string_types(types: &[StringType]) -> Result<()> {
    let common_type = types.iter().copied().find(is_known).unwrap_or(Other);
    if common_type == Bpchar
        && !types.iter().all(|own| matches!(own, Bpchar | Parameter | Unknown { has_trailing_space: false }))
    {
        return refuse_bpchar("as the common type of values that can have trailing spaces");
    }
    Ok(())
}

fn find_type(expr: &Expr) -> Result<StringType> {
    Ok(classify_candidate(&describe_expr(expr, &DFSchema::empty())?))
}

fn classify_candidate((data_type, literal): &Candidate) -> StringType {
    match (SqlType::from_arrow(data_type), literal) {
        (_, Some(ScalarValue::Utf8(Some(text)))) => Unknown { has_trailing_space: text.ends_with(' ') },
        (Ok(SqlType::Unknown), Some(_)) => Unknown { has_trailing_space: false },
        (Ok(SqlType::Unknown), None) => Parameter,
        (Ok(SqlType::Bpchar), _) => Bpchar,
        (Ok(SqlType::Char), _) => Char,
        (Ok(SqlType::Varchar), _) => Varchar,
        _ => Other,
    }
}
