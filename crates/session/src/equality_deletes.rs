//! Plans a table that has Iceberg's equality deletes as a view.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::{Column, Result};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    Expr, LogicalPlan, LogicalPlanBuilder, Operator, binary_expr, lit, not_exists, out_ref_col,
};
use plimsoll_planner::ParquetTable;
use plimsoll_table::{AntiJoin, SEQUENCE_COLUMN, Table};

const ROWS: &str = "data_files";
const DELETES: &str = "equality_deletes";

/// `schema` has the columns that SQL sees.
pub fn plan_anti_join(AntiJoin { rows, deletes }: AntiJoin, schema: &Schema) -> Result<LogicalPlan> {
    let scan_table = |name: &str, table: Arc<Table>| {
        LogicalPlanBuilder::scan(name, provider_as_source(Arc::new(ParquetTable::new(table))), None)
    };
    let build_column = |table_name: &str, name: &str| Expr::Column(Column::new(Some(table_name), name));
    let mut plan = scan_table(ROWS, rows)?;
    for table in deletes {
        let conditions = table.get_schema().fields().iter().map(|field| {
            let operator =
                if field.name() == SEQUENCE_COLUMN { Operator::Lt } else { Operator::IsNotDistinctFrom };
            let value = out_ref_col(field.data_type().clone(), Column::new(Some(ROWS), field.name()));
            binary_expr(value, operator, build_column(DELETES, field.name()))
        });
        let condition = conjunction(conditions).expect("there is a sequence number");
        let matches = scan_table(DELETES, table)?.filter(condition)?.build()?;
        plan = plan.filter(not_exists(matches.into()))?;
    }
    // No expression that can fail moves below `OFFSET 0`, where it would see deleted rows.
    let plan = plan.limit_by_expr(Some(lit(0i64)), None)?;
    plan.project(schema.fields().iter().map(|field| build_column(ROWS, field.name())))?.build()
}
