//! Tells a declared `numeric(p,s)` from a computed `numeric` whose static scale was inferred. Both can have one Arrow
//! type, but only a column of the first kind rounds the values that are inserted into it.

use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};

use crate::lineage::{Source, list_choices, test_sources};
use crate::scalar::is_column_conversion;

/// Returns whether the `numeric` output `index` of `plan` is a cast to `numeric(p,s)`, or a table's column of that type.
pub fn has_declared_scale(plan: &LogicalPlan, index: usize) -> bool {
    test_sources(plan, index, &mut |source| match source {
        Source::Expr(expr, input) => is_declared(expr, input),
        Source::Table(table, index) => !table.has_inferred_scale(index),
        Source::Other => false,
    })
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
            let choices = list_choices(call.name(), &call.args);
            let mut types = choices.iter().map(|choice| choice.get_type(input.schema()).ok());
            choices.iter().all(|choice| is_declared(choice, input))
                && types.next().is_some_and(|first| types.all(|other| other == first))
        }
        _ => false,
    }
}
