//! The rows that the iterations of a recursive CTE have produced so far.

use arrow::datatypes::DataType;
use datafusion::common::DFSchemaRef;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::LogicalPlanBuilder;
use plimsoll_protocol::{Result, bail};

use super::{Binder, Bound};
use crate::convert_error;
use crate::recursion::IterationTable;
use crate::relation::{Expr, Relation, SortKey};

impl Binder<'_> {
    /// The rows are in the order of their iterations, as in PostgreSQL.
    pub(super) fn bind_iteration_table(
        &mut self,
        table: &IterationTable,
        schema: &DFSchemaRef,
    ) -> Result<Bound> {
        let (mut columns, mut inputs) = (self.add_columns(schema)?, Vec::new());
        columns.push(self.types.add_column(DataType::Int64));
        let Some(parts) = table.list_parts() else {
            bail!(Unsupported, "WITH RECURSIVE has no plan until it runs; use EXPLAIN ANALYZE")
        };
        for part in parts {
            let scan = LogicalPlanBuilder::scan("recursion", provider_as_source(part), None)
                .and_then(LogicalPlanBuilder::build);
            let mut bound = self.bind_plan(&scan.map_err(convert_error)?)?;
            let binder = plimsoll_expr::Binder::new(&self.types, "UTC");
            let values = bound
                .columns
                .iter()
                .zip(&columns)
                .map(|(&source, &target)| binder.cast(Expr::Column(source), &self.types[target]));
            let values = values.collect::<Result<_>>()?;
            bound.columns = self.types.compute_columns(&mut bound.relation, values);
            inputs.push(bound);
        }
        let mut bound = match inputs.len() {
            0 => Bound::new(Relation::build_values(columns.clone(), vec![]), columns),
            1 => inputs.remove(0),
            _ => self.build_union(inputs),
        };
        bound.order.extend(bound.columns.pop().map(|column| SortKey {
            column,
            is_descending: false,
            nulls_first: false,
        }));
        Ok(bound)
    }
}
