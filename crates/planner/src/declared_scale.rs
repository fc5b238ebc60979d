//! Tells a declared `numeric(p,s)` from a computed `numeric` whose static scale was inferred. Both can have one Arrow
//! type, but only a column of the first kind rounds the values that are inserted into it.

use datafusion::common::ScalarValue;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use crate::lineage::{Source, list_choices, test_sources};
use crate::scalar::is_column_conversion;

/// Selects calls of "constrain numeric" by their arguments.
type CastFilter = fn(&[Expr]) -> bool;

/// Returns whether the `numeric` output `index` of `plan` is a cast to `numeric(p,s)`, or a table's column of that type.
pub fn has_declared_scale(plan: &LogicalPlan, index: usize) -> bool {
    test_output(plan, index, |_| true)
}

/// Returns whether that output is declared with a scale that is negative or exceeds its precision, which no column records.
pub fn has_unstorable_scale(plan: &LogicalPlan, index: usize) -> bool {
    let is_storable = |arguments: &[Expr]| {
        matches!(arguments, [_, Expr::Literal(ScalarValue::Int64(Some(scale)), _), Expr::Literal(ScalarValue::Int64(Some(precision)), _)]
            if (0..=*precision).contains(scale))
    };
    has_declared_scale(plan, index) && !test_output(plan, index, is_storable)
}

/// Like [`has_declared_scale`], for an expression over the columns of `input`.
pub(crate) fn is_declared(expr: &Expr, input: &LogicalPlan) -> bool {
    test_expr(expr, input, |_| true)
}

fn test_output(plan: &LogicalPlan, index: usize, filter: CastFilter) -> bool {
    test_sources(plan, index, &mut |source| match source {
        Source::Expr(expr, input) => test_expr(expr, input, filter),
        Source::Table(table, index) => !table.has_inferred_scale(index),
        Source::Other => false,
    })
}

fn test_expr(expr: &Expr, input: &LogicalPlan, filter: CastFilter) -> bool {
    match expr {
        Expr::Alias(alias) => !is_column_conversion(alias) && test_expr(&alias.expr, input, filter),
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => input
            .schema()
            .maybe_index_of_column(column)
            .is_some_and(|index| test_output(input, index, filter)),
        Expr::ScalarSubquery(subquery) => test_output(&subquery.subquery, 0, filter),
        Expr::ScalarFunction(call) if call.name() == "cast" => true,
        Expr::ScalarFunction(call) if call.name() == "constrain numeric" => filter(&call.args),
        Expr::ScalarFunction(call) => {
            let choices = list_choices(call.name(), &call.args);
            let mut types = choices.iter().map(|choice| choice.get_type(input.schema()).ok());
            choices.iter().all(|choice| test_expr(choice, input, filter))
                && types.next().is_some_and(|first| types.all(|other| other == first))
        }
        _ => false,
    }
}
