//! SQL text to DataFusion's logical plan.

use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use datafusion::sql::parser::{DFParserBuilder, Statement};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use plimsoll_protocol::{Result, bail};

use crate::convert_error;

pub const MAX_SQL_BYTES: usize = 1 << 20;
pub(crate) const MAX_NESTING: usize = 100;

/// Parses the statements in `sql`, refusing text past the limits on length and nesting.
pub fn parse_sql(sql: &str) -> Result<Vec<Statement>> {
    if sql.len() > MAX_SQL_BYTES {
        bail!(LimitExceeded, "the SQL text has {} bytes; the limit is {MAX_SQL_BYTES}", sql.len());
    }
    let builder = DFParserBuilder::new(sql).with_dialect(&PostgreSqlDialect {});
    let mut parser = builder.with_recursion_limit(MAX_NESTING).build().map_err(convert_error)?;
    Ok(parser.parse_statements().map_err(convert_error)?.into())
}

/// Resolves the names in `statement`.
pub async fn create_logical_plan(state: &SessionState, statement: Statement) -> Result<LogicalPlan> {
    state.statement_to_plan(statement).await.map_err(convert_error)
}
