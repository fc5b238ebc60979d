//! Turns the syntax of arrays and structs into function calls.

use arrow::datatypes::DataType;
use datafusion::sql::sqlparser::ast::{
    AccessExpr, DuplicateTreatment, Expr, Function, FunctionArg, FunctionArgExpr, FunctionArgumentList,
    FunctionArguments, Subscript,
};
use plimsoll_protocol::expr::is_nested_type;
use plimsoll_protocol::{Result, bail};

use super::literals::{is_parameter, type_integer};
use super::row_comparison::list_array_elements;
use super::syntax::{
    build_call, build_null, build_text, get_function_name, list_arguments, remove_parentheses,
};
use crate::sql::{build_number, normalize_name};

const MAX_FRACTION_COUNT: usize = 128;

/// Converts an array, a row or a comparison with an array that no earlier rewrite has expanded.
pub fn convert_nested_syntax(expr: &mut Expr) {
    let name = if matches!(expr, Expr::AllOp { .. }) { "all elements" } else { "any element" };
    *expr = match std::mem::replace(expr, build_null()) {
        Expr::Array(array) => build_call("build array", array.elem),
        Expr::Tuple(fields) => build_call(
            "build row",
            (1..).zip(fields).flat_map(|(number, field)| [build_text(format!("f{number}")), field]),
        ),
        Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right }
            if !matches!(*right, Expr::Subquery(_)) =>
        {
            build_call(name, [*left, *right, build_text(compare_op.to_string())])
        }
        other => other,
    }
}

pub(super) fn rewrite_access_chain(mut value: Expr, access_chain: Vec<AccessExpr>) -> Result<Expr> {
    let mut accesses = access_chain.into_iter().peekable();
    while let Some(access) = accesses.next() {
        value = match (value, access) {
            // Name resolution tells a table's column from a struct's field.
            (Expr::Identifier(first), AccessExpr::Dot(Expr::Identifier(name))) => {
                Expr::CompoundIdentifier(vec![first, name])
            }
            (Expr::CompoundIdentifier(parts), AccessExpr::Dot(Expr::Identifier(name))) => {
                Expr::CompoundIdentifier([parts, vec![name]].concat())
            }
            (record, AccessExpr::Dot(Expr::Identifier(name))) => {
                build_call("get field", [record, build_text(normalize_name(&name))])
            }
            (_, AccessExpr::Dot(other)) => {
                bail!(Syntax, "{other} is not the name of a field; put it in double quotes")
            }
            (array, AccessExpr::Subscript(first)) => {
                let mut subscripts = vec![first];
                while let Some(AccessExpr::Subscript(next)) =
                    accesses.next_if(|next| matches!(next, AccessExpr::Subscript(_)))
                {
                    subscripts.push(next);
                }
                apply_subscripts(array, subscripts)?
            }
        };
    }
    Ok(value)
}

/// Beside a slice, `[n]` means `[1:n]`.
fn apply_subscripts(mut array: Expr, subscripts: Vec<Subscript>) -> Result<Expr> {
    let (has_slice, mut bounds) =
        (subscripts.iter().any(|subscript| matches!(subscript, Subscript::Slice { .. })), Vec::new());
    for subscript in subscripts {
        match subscript {
            Subscript::Slice { stride: Some(_), .. } => bail!(Syntax, "a slice has no step"),
            Subscript::Slice { lower_bound, upper_bound, .. } => bounds.extend([
                lower_bound.unwrap_or(build_number(1)),
                upper_bound.unwrap_or(build_number(i32::MAX)),
            ]),
            Subscript::Index { index } if has_slice => bounds.extend([build_number(1), index]),
            Subscript::Index { ref index } if bounds.is_empty() && is_aggregated_element(&array, index) => {
                let element = Expr::CompoundFieldAccess {
                    root: Box::new(array),
                    access_chain: vec![AccessExpr::Subscript(subscript)],
                };
                // This has as many dimensions as the aggregated array.
                array = build_call("build array", [element]);
                bounds.push(build_number(1));
            }
            Subscript::Index { index } => bounds.push(index),
        }
    }
    Ok(build_call(if has_slice { "slice array" } else { "subscript of" }, [array].into_iter().chain(bounds)))
}

/// DataFusion turns `(array_agg(...))[n]` into an aggregate `nth_value`, whose group can have any size.
fn is_aggregated_element(array: &Expr, index: &Expr) -> bool {
    matches!(remove_parentheses(array), Expr::Function(function)
        if get_function_name(&function.name).is_some_and(|name| name == "array_agg")
            && function.over.is_none()
            && matches!(&function.args, FunctionArguments::List(list) if list.duplicate_treatment != Some(DuplicateTreatment::Distinct))
            && matches!(index.to_string().parse(), Ok(1..=i32::MAX)))
}

/// Returns whether the rewritten `expr` casts NULL, or a parameter that has no value yet, to an array.
fn is_null_array(expr: &Expr) -> bool {
    let Some((mut operand, target)) = split_cast(expr) else { return false };
    while let Some((inner, _)) = split_cast(&operand) {
        operand = inner;
    }
    is_nested_type(&target) && (operand == build_null() || is_parameter(&operand))
}

/// Returns the operand and the target of a rewritten cast.
fn split_cast(expr: &Expr) -> Option<(Expr, DataType)> {
    let Expr::Function(call) = remove_parentheses(expr) else { return None };
    get_function_name(&call.name).filter(|name| name == "cast")?;
    let [operand, Expr::Value(target)] = &list_arguments(call)?[..] else { return None };
    Some((remove_parentheses(operand).clone(), target.clone().into_string()?.parse().ok()?))
}

/// Turns a percentile of an array of fractions into an array of percentiles, which is NULL for an empty group.
pub(super) fn expand_fractions(call: &Function) -> Result<Option<Expr>> {
    let FunctionArguments::List(list) = &call.args else { return Ok(None) };
    let [FunctionArg::Unnamed(FunctionArgExpr::Expr(fractions))] = &list.args[..] else { return Ok(None) };
    // A statement is described with NULL for each parameter.
    let null_array = Some(fractions).filter(|fractions| is_null_array(fractions));
    let fractions = match list_array_elements(fractions) {
        Ok(Some(fractions)) => fractions,
        _ if null_array.is_some() => vec![build_number(0)],
        _ => return Ok(None),
    };
    if !(1..=MAX_FRACTION_COUNT).contains(&fractions.len()) {
        bail!(Unsupported, "{} takes an array of 1 to {MAX_FRACTION_COUNT} fractions", call.name);
    }
    let build_percentile = |fraction| {
        plimsoll_budget::check_budget();
        let mut call = call.clone();
        call.args = FunctionArguments::List(FunctionArgumentList {
            args: vec![FunctionArg::Unnamed(FunctionArgExpr::Expr(fraction))],
            ..list.clone()
        });
        call.within_group.iter_mut().for_each(|key| type_integer(&mut key.expr));
        Expr::Function(call)
    };
    let percentiles = Vec::from_iter(fractions.into_iter().map(build_percentile));
    let has_value =
        build_call("is distinct from", [null_array.unwrap_or(&percentiles[0]).clone(), build_null()]);
    Ok(Some(build_call("case", [has_value, build_call("build array", percentiles), build_null()])))
}
