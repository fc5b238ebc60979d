//! Tells a declared `numeric(p,s)` from a computed `numeric` whose static scale was inferred. Both can have one Arrow
//! type, but only a column of the first kind rounds the values that are inserted into it.

use datafusion::common::NullEquality;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, Join, JoinType, LogicalPlan};

use crate::ParquetTable;
use crate::scalar::is_column_conversion;

/// Returns whether the `numeric` output `index` of `plan` is a cast to `numeric(p,s)`, or a table's column of that type.
pub fn has_declared_scale(plan: &LogicalPlan, mut index: usize) -> bool {
    plimsoll_budget::check_budget();
    match plan {
        LogicalPlan::Projection(projection) => is_declared(&projection.expr[index], &projection.input),
        LogicalPlan::Distinct(Distinct::On(distinct)) => {
            is_declared(&distinct.select_expr[index], &distinct.input)
        }
        LogicalPlan::Aggregate(aggregate) => {
            let mut keys = aggregate.group_expr.iter().flat_map(|key| match key {
                Expr::GroupingSet(sets) => sets.distinct_expr(),
                _ => vec![key],
            });
            keys.nth(index).is_some_and(|key| is_declared(key, &aggregate.input))
        }
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| has_declared_scale(input, index)),
        // An alias marks a list of mixed types.
        LogicalPlan::Values(values) => values
            .values
            .iter()
            .all(|row| !matches!(row[index], Expr::Alias(_)) && is_declared(&row[index], plan)),
        // This is INTERSECT or EXCEPT.
        LogicalPlan::Join(Join {
            left,
            right,
            null_equality: NullEquality::NullEqualsNull,
            join_type: JoinType::LeftSemi | JoinType::LeftAnti,
            ..
        }) => has_declared_scale(left, index) && has_declared_scale(right, index),
        LogicalPlan::TableScan(scan) => match scan.source.get_logical_plan() {
            Some(view) => has_declared_scale(&view, index),
            None => source_as_provider(&scan.source).is_ok_and(|provider| {
                provider.downcast_ref::<ParquetTable>().is_some_and(|table| !table.has_inferred_scale(index))
            }),
        },
        // The other operators start with the columns of their inputs.
        _ => {
            for input in plan.inputs() {
                match index.checked_sub(input.schema().fields().len()) {
                    Some(remaining_index) => index = remaining_index,
                    None => return has_declared_scale(input, index),
                }
            }
            false
        }
    }
}

/// Like [`has_declared_scale`], for an expression over the columns of `input`.
pub(crate) fn is_declared(expr: &Expr, input: &LogicalPlan) -> bool {
    match expr {
        Expr::Alias(alias) => !is_column_conversion(alias) && is_declared(&alias.expr, input),
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
            input.schema().maybe_index_of_column(column).is_some_and(|index| has_declared_scale(input, index))
        }
        Expr::ScalarSubquery(subquery) => has_declared_scale(&subquery.subquery, 0),
        Expr::ScalarFunction(call) if matches!(call.name(), "cast" | "constrain numeric") => true,
        Expr::ScalarFunction(call) => {
            let choices = list_choices(call);
            let mut types = choices.iter().map(|choice| choice.get_type(input.schema()).ok());
            choices.iter().all(|choice| is_declared(choice, input))
                && types.next().is_some_and(|first| types.all(|other| other == first))
        }
        _ => false,
    }
}

/// Returns the arguments of which `call` returns one, if it is a conditional.
fn list_choices(call: &ScalarFunction) -> Vec<&Expr> {
    match (call.name(), &call.args[..]) {
        ("coalesce" | "greatest" | "least", arguments) => arguments.iter().collect(),
        ("nullif", [value, _]) => vec![value],
        ("case", [branches @ .., otherwise]) | ("simple case", [_, branches @ .., otherwise]) => {
            branches.iter().skip(1).step_by(2).chain([otherwise]).collect()
        }
        _ => vec![],
    }
}
