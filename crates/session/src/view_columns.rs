//! A view's column list renames by position, and its wildcards expand anew for each query. If a table's columns
//! move, the list would give a name to the values of another column.

use datafusion::catalog::TableProvider;
use datafusion::logical_expr::LogicalPlan;
use plimsoll_planner::get_result_schema;
use plimsoll_protocol::{Result, bail};

use crate::resolver::Resolver;

impl Resolver<'_> {
    /// Returns the query's own names for the first `column_count` columns of `plan`, from [`Self::plan_view`].
    pub async fn list_renamed_columns(&self, plan: &LogicalPlan, column_count: usize) -> Result<Vec<String>> {
        if column_count == 0 {
            return Ok(Vec::new());
        }
        let LogicalPlan::Projection(renaming) = plan else {
            bail!(Internal, "the view's plan is not a projection")
        };
        let schema = get_result_schema(&self.state, &renaming.input).await?;
        Ok(schema.fields().iter().take(column_count).map(|field| field.name().clone()).collect())
    }

    pub async fn check_renamed_columns(
        &self,
        name: &str,
        view: &dyn TableProvider,
        expected: &[String],
    ) -> Result<()> {
        let plan = view.get_logical_plan().expect("it is a view");
        let actual = self.list_renamed_columns(&plan, expected.len()).await?;
        if actual != expected {
            bail!(
                UndefinedColumn,
                "view \"{name}\" renames the columns ({}), but its query now starts with ({}); redefine it",
                expected.join(", "),
                actual.join(", ")
            );
        }
        Ok(())
    }
}
