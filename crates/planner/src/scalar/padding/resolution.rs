//! The rules of `char(n)` and `"char"` that depend on the types of columns. Both have the logical type of `varchar`,
//! so a column is traced to the call that defines it.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{InList, InSubquery, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::{Between, Expr, LogicalPlan, Subquery, lit};
use plimsoll_expr::SqlType;
use plimsoll_protocol::error;

use crate::lineage::{Source, list_choices, test_sources};
use crate::projection::build_projection;
use crate::scalar::function::{BPCHAR_MARK, CHAR_CAST, build_call};
use crate::scalar::{is_column_conversion, wrap_error};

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
    /// `text`, or not a string.
    Other,
}

use StringType::{Bpchar, Char, Other, Unknown, Varchar};

pub fn resolve_char_types(plan: LogicalPlan) -> Result<LogicalPlan> {
    let stop_at_mark = |expr: &Expr| {
        Ok(match expr {
            Expr::ScalarFunction(call) if matches!(call.name(), BPCHAR_MARK | CHAR_CAST) => {
                TreeNodeRecursion::Stop
            }
            _ => TreeNodeRecursion::Continue,
        })
    };
    let search = plan.apply_with_subqueries(|node| {
        plimsoll_budget::check_budget();
        node.apply_expressions(|expr| expr.apply(stop_at_mark))
    })?;
    if search == TreeNodeRecursion::Stop { resolve_plan(plan, &[]).data() } else { Ok(plan) }
}

/// `outer_inputs` have the columns of the enclosing queries.
fn resolve_plan(plan: LogicalPlan, outer_inputs: &[&LogicalPlan]) -> Result<Transformed<LogicalPlan>> {
    plimsoll_budget::check_budget();
    // A LATERAL subquery can read the input to its left.
    let mut own_inputs = Vec::new();
    let resolve_input = |input| {
        let visible = Vec::from_iter(own_inputs.iter().chain(outer_inputs.iter().copied()));
        let input = resolve_plan(input, &visible)?;
        own_inputs.push(input.data.clone());
        Ok(input)
    };
    let node = plan.map_children(resolve_input)?.data;
    if matches!(node, LogicalPlan::Union(_) | LogicalPlan::Values(_) | LogicalPlan::Join(_)) {
        for index in 0..node.schema().fields().len() {
            find_column_type(&node, index, outer_inputs)?;
        }
    }
    let inputs = Vec::from_iter(own_inputs.iter().chain(outer_inputs.iter().copied()));
    let names = NamePreserver::new(&node);
    let node = node.map_subqueries(|subquery| resolve_plan(subquery, &inputs))?.data;
    let node = node.map_expressions(|expr| {
        let name = names.save(&expr);
        let resolved = expr.transform_up(|expr| resolve_expr(expr, &inputs).map(Transformed::yes))?;
        Ok(resolved.update_data(|expr| name.restore(expr)))
    });
    node.data().map(Transformed::yes)
}

fn resolve_expr(mut expr: Expr, inputs: &[&LogicalPlan]) -> Result<Expr> {
    match &mut expr {
        Expr::Between(Between { expr: value, low, high, .. }) => {
            resolve_pairs(value, vec![low, high], inputs)?
        }
        Expr::InList(InList { expr: value, list, .. }) => resolve_list(value, list.len() > 1, list, inputs)?,
        Expr::InSubquery(InSubquery { expr: value, subquery: Subquery { subquery, .. }, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery: Subquery { subquery, .. }, .. }) => {
            let (value_type, column_type) =
                (find_type(value, inputs)?, find_column_type(subquery, 0, inputs)?);
            if needs_trim(value_type, column_type) {
                trim_operand(value);
            } else if needs_trim(column_type, value_type) {
                let column = build_call("rtrim", vec![Expr::Column(subquery.schema().columns().remove(0))]);
                *subquery = Arc::new(build_projection(vec![column.alias("trimmed")], subquery.clone())?);
            }
        }
        Expr::ScalarFunction(call) => {
            find_common_type(&list_types(list_choices(call.name(), &call.args), inputs)?)?;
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
                ) => resolve_pairs(value, others.iter_mut().collect(), inputs)?,
                // CASE converts a quoted operand to `text`.
                ("simple case", [value, branches @ .., _]) if value.as_literal().is_none() => {
                    resolve_pairs(value, branches.iter_mut().step_by(2).collect(), inputs)?
                }
                ("in", [value, list @ ..]) => resolve_list(value, list.len() > 1, list, inputs)?,
                ("in array", [value, list @ ..]) => resolve_list(value, false, list, inputs)?,
                ("nullif", [left, right]) => {
                    let (left, right) = (find_type(left, inputs)?, find_type(right, inputs)?);
                    if needs_trim(left, right) || needs_trim(right, left) {
                        return refuse_bpchar("in NULLIF");
                    }
                }
                ("cast", [value, target]) if find_type(value, inputs)? == Char => {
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
                ("numeric", [value]) if find_type(value, inputs)? == Char => {
                    return Err(wrap_error(error!(CannotCoerce, "cannot cast type \"char\" to numeric")));
                }
                _ => {}
            }
        }
        _ => {}
    }
    Ok(expr)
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
fn resolve_pairs(value: &mut Expr, others: Vec<&mut Expr>, inputs: &[&LogicalPlan]) -> Result<()> {
    let (value_type, mut trim_flags) = (find_type(value, inputs)?, Vec::new());
    for other in others {
        let other_type = find_type(other, inputs)?;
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
fn resolve_list(
    value: &mut Expr,
    includes_value: bool,
    list: &mut [Expr],
    inputs: &[&LogicalPlan],
) -> Result<()> {
    let (value_type, types) = (find_type(value, inputs)?, list_types(&*list, inputs)?);
    let mut candidates = includes_value.then_some(value_type).into_iter().chain(types.iter().copied());
    let list_type = candidates.find(is_known).unwrap_or(value_type);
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

/// A quoted literal or a `varchar` takes the type of the `bpchar` that it is compared with. A `text` does not.
fn needs_trim(own_type: StringType, other_type: StringType) -> bool {
    other_type == Bpchar && matches!(own_type, Varchar | Unknown { has_trailing_space: true })
}

fn trim_operand(operand: &mut Expr) {
    *operand = build_call(BPCHAR_MARK, vec![build_call("rtrim", vec![std::mem::take(operand)])]);
}

fn is_known(string_type: &StringType) -> bool {
    !matches!(string_type, Unknown { .. })
}

fn refuse_bpchar<T>(context: &str) -> Result<T> {
    Err(wrap_error(error!(Unsupported, "type char(n) is not supported {context}: use text or varchar(n)")))
}

fn list_types<'a>(
    exprs: impl IntoIterator<Item = &'a Expr>,
    inputs: &[&LogicalPlan],
) -> Result<Vec<StringType>> {
    exprs.into_iter().map(|expr| find_type(expr, inputs)).collect()
}

/// Fails if the result would be a `bpchar` that can have trailing spaces.
fn find_common_type(types: &[StringType]) -> Result<StringType> {
    let common_type = types.iter().copied().find(is_known).unwrap_or(Other);
    if common_type == Bpchar
        && !types.iter().all(|own| matches!(own, Bpchar | Unknown { has_trailing_space: false }))
    {
        return refuse_bpchar("as the common type of values that can have trailing spaces");
    }
    Ok(common_type)
}

fn find_type(expr: &Expr, inputs: &[&LogicalPlan]) -> Result<StringType> {
    let varchar = SqlType::Varchar.get_logical_type();
    Ok(match expr {
        Expr::Alias(alias) => find_type(&alias.expr, inputs)?,
        Expr::Literal(ScalarValue::Null, _) => Unknown { has_trailing_space: false },
        Expr::Literal(ScalarValue::Utf8(Some(text)), _) => {
            Unknown { has_trailing_space: text.ends_with(' ') }
        }
        _ if let Some((input, index)) = find_input(expr, inputs) => find_column_type(input, index, inputs)?,
        Expr::OuterReferenceColumn(field, _) if *field.data_type() == varchar => Varchar,
        Expr::ScalarSubquery(subquery) => find_column_type(&subquery.subquery, 0, inputs)?,
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            (BPCHAR_MARK, _) => Bpchar,
            (CHAR_CAST, _) => Char,
            ("cast", [_, target]) if *target == lit(varchar.to_string()) => Varchar,
            ("nullif", [value, _]) if find_type(value, inputs)? == Varchar => Other,
            (name, arguments) => find_common_type(&list_types(list_choices(name, arguments), inputs)?)?,
        },
        _ => Other,
    })
}

/// If `expr` is a column, returns the first of `inputs` that has it, and its index there.
fn find_input<'a>(expr: &Expr, inputs: &[&'a LogicalPlan]) -> Option<(&'a LogicalPlan, usize)> {
    let (Expr::Column(column) | Expr::OuterReferenceColumn(_, column)) = expr else { return None };
    inputs.iter().find_map(|&input| Some((input, input.schema().maybe_index_of_column(column)?)))
}

fn find_column_type(plan: &LogicalPlan, index: usize, outer_inputs: &[&LogicalPlan]) -> Result<StringType> {
    if *plan.schema().field(index).data_type() != SqlType::Varchar.get_logical_type() {
        return Ok(Other);
    }
    let mut types = Vec::new();
    collect_source_types(plan, index, outer_inputs, &mut types);
    find_common_type(&types.into_iter().collect::<Result<Vec<_>>>()?)
}

fn collect_source_types(
    plan: &LogicalPlan,
    index: usize,
    outer_inputs: &[&LogicalPlan],
    types: &mut Vec<Result<StringType>>,
) {
    test_sources(plan, index, &mut |source| {
        match source {
            // A set operation has converted this operand.
            Source::Expr(Expr::Alias(alias), input)
                if is_column_conversion(alias)
                    && let Expr::ScalarFunction(cast) = &*alias.expr
                    && let Some((input, index)) = find_input(&cast.args[0], &[input]) =>
            {
                collect_source_types(input, index, outer_inputs, types)
            }
            Source::Expr(expr, input) => types.push(find_type(expr, &[&[input], outer_inputs].concat())),
            Source::Table(table, index) => {
                types.push(Ok(table.get_type_modifier(index).map_or(Other, |_| Varchar)))
            }
            Source::Other => types.push(Ok(Other)),
        }
        true
    });
}
