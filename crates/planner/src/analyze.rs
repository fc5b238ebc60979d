//! Runs DataFusion's type coercion on a logical plan of bounded size.

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use plimsoll_protocol::{Result, bail};

use crate::convert_error;
use crate::scalar::resolve_types;

/// Counted with each reference to a CTE or view expanded, which can grow exponentially with the SQL text.
const MAX_OPERATOR_COUNT: usize = 10_000;

/// Unlike DataFusion's own driver, this does not refuse the subqueries that DataFusion cannot decorrelate.
pub fn analyze_plan(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut operator_count = 0;
    let count_operator = |_: &LogicalPlan| {
        operator_count += 1;
        Ok(if operator_count > MAX_OPERATOR_COUNT {
            TreeNodeRecursion::Stop
        } else {
            TreeNodeRecursion::Continue
        })
    };
    plan.apply_with_subqueries(count_operator).map_err(convert_error)?;
    if operator_count > MAX_OPERATOR_COUNT {
        bail!(
            StatementTooComplex,
            "with its CTEs and views expanded, the query exceeds the limit of {MAX_OPERATOR_COUNT} operators"
        );
    }
    resolve_types(state, plan).map_err(convert_error)
}
