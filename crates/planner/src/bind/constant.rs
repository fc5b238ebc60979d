//! Relations and counts whose values are known at planning time.

use std::sync::Arc;

use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::logical_expr::{self as logical, LogicalPlan};
use datafusion::physical_plan::execute_stream;
use futures::StreamExt;
use plimsoll_expr::{evaluate_constant, get_scalar};
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::{Result, bail};

use super::{Binder, Bound, Scope};
use crate::convert_error;
use crate::expression::{build_bigint, build_cast, build_predicate, collect_columns};
use crate::relation::{ColumnId, Expr, JoinKind, Relation, SortKey};
use crate::simplify::simplify_expr;
use crate::sql::SERIES_NAME;

/// Bounds the planner's memory. The plan carries only the rows and columns that the query uses.
const MAX_INLINED_VALUES: usize = 1 << 20;
/// The values of a longer series of integers would fill most of a plan.
const MAX_LISTED_SERIES_LENGTH: usize = 100_000;
/// It is less than the number of blocks, so the offsets are their join's build side, which keeps the rows in order.
const SERIES_BLOCK_LENGTH: usize = 256;

impl Binder<'_> {
    /// Binds `exprs`, which read no input, and returns them with the single row that they apply to.
    pub(super) fn bind_row(&mut self, exprs: &[logical::Expr]) -> Result<(Vec<Expr>, Relation)> {
        let scope = Scope { schema: Arc::new(DFSchema::empty()), columns: vec![] };
        let mut relation = Relation::build_values(vec![], vec![vec![]]);
        Ok((self.bind_exprs(exprs, &scope, &mut relation)?, relation))
    }

    pub(super) fn bind_values(&mut self, values: &logical::Values) -> Result<Bound> {
        let mut columns = self.add_columns(&values.schema)?;
        let is_numbered = values.values.len() > 1;
        columns.extend(is_numbered.then(|| self.types.add_column(DataType::Int64)));
        let (mut literal_rows, mut inputs) = (Vec::new(), Vec::new());
        for (row, index) in values.values.iter().zip(0..) {
            let (mut exprs, mut relation) = self.bind_row(row)?;
            exprs.extend(is_numbered.then(|| build_bigint(index)));
            let types = &self.types;
            let convert = |(expr, &column)| simplify_expr(build_cast(expr, &types[column], types), types);
            let exprs: Vec<_> = exprs.into_iter().zip(&columns).map(convert).collect();
            if exprs.iter().all(|expr| matches!(expr, Expr::Literal(..))) {
                literal_rows.push(exprs.iter().map(evaluate_constant).collect::<Result<_>>()?);
            } else {
                let row_columns = self.types.compute_columns(&mut relation, exprs);
                inputs.push(Bound::new(relation, row_columns));
            }
        }
        if inputs.is_empty() || !literal_rows.is_empty() {
            inputs.push(Bound::new(Relation::build_values(columns.clone(), literal_rows), columns));
        }
        let mut bound = if inputs.len() == 1 { inputs.remove(0) } else { self.build_union(inputs) };
        if let Some(column) = bound.columns.pop_if(|_| is_numbered) {
            bound.source_order.push(SortKey { column, is_descending: false, nulls_first: false });
        }
        Ok(bound)
    }

    /// Reads a relation that exists only on the coordinator, such as a system table.
    pub(super) fn inline_scan(&mut self, plan: &LogicalPlan, name: &str) -> Result<Bound> {
        let columns = self.add_columns(plan.schema())?;
        let physical_plan =
            self.runtime.block_on(self.state.create_physical_plan(plan)).map_err(convert_error)?;
        let mut batches = execute_stream(physical_plan, self.state.task_ctx()).map_err(convert_error)?;
        let mut rows = Vec::<Vec<Scalar>>::new();
        while let Some(batch) = self.runtime.block_on(batches.next()) {
            plimsoll_budget::check_budget();
            let batch = batch.map_err(convert_error)?;
            if (rows.len() + batch.num_rows()) * columns.len().max(1) > MAX_INLINED_VALUES {
                bail!(
                    LimitExceeded,
                    "{name} is not a Parquet table and exceeds the limit of {MAX_INLINED_VALUES} values"
                );
            }
            let arrays =
                batch.columns().iter().zip(&columns).map(|(array, &column)| cast(array, &self.types[column]));
            let arrays = arrays.collect::<Result<Vec<_>, _>>()?;
            for row in 0..batch.num_rows() {
                plimsoll_budget::check_budget();
                rows.push(arrays.iter().map(|array| get_scalar(array, row)).collect());
            }
        }
        let mut source_order = Vec::new();
        if name.strip_suffix("()") == Some(SERIES_NAME)
            && let [column] = columns[..]
            && let [first, second, ..] = &rows[..]
        {
            let is_descending = match (&first[..], &second[..]) {
                ([Scalar::Integer(first)], [Scalar::Integer(second)]) => first > second,
                // The bytes of a `numeric` have the order of its values.
                ([Scalar::Binary(first)], [Scalar::Binary(second)]) => first > second,
                _ => false,
            };
            let key = SortKey { column, is_descending, nulls_first: false };
            if rows.len() > MAX_LISTED_SERIES_LENGTH && self.types[column] == DataType::Int64 {
                let (relation, column) = self.multiply_series(rows);
                return Ok(Bound {
                    source_order: vec![SortKey { column, ..key }],
                    ..Bound::new(relation, vec![column])
                });
            }
            source_order.push(key);
        }
        Ok(Bound { source_order, ..Bound::new(Relation::build_values(columns.clone(), rows), columns) })
    }

    /// Returns the `rows` of a series of integers as the sums of each block's start and each offset in a block.
    fn multiply_series(&mut self, rows: Vec<Vec<Scalar>>) -> (Relation, ColumnId) {
        let get_value = |index: usize| match rows[index][..] {
            [Scalar::Integer(value)] => value,
            _ => unreachable!("a series has one integer in each row"),
        };
        let get_offset = |index: usize| Scalar::Integer(get_value(index) - get_value(0));
        let [start, offset] = [(); 2].map(|()| self.types.add_column(DataType::Int64));
        let starts = rows.iter().step_by(SERIES_BLOCK_LENGTH).cloned();
        let offsets = (0..SERIES_BLOCK_LENGTH).map(|index| vec![get_offset(index)]);
        // The last block may be shorter.
        let last_index = (rows.len() - 1) % SERIES_BLOCK_LENGTH;
        let compare = |function, column, value| {
            build_predicate(function, [Expr::Column(column), Expr::Literal(value, DataType::Int64)])
        };
        let is_within =
            if get_value(1) > get_value(0) { Function::LessOrEqual } else { Function::GreaterOrEqual };
        let terms = [
            compare(Function::NotEqual, start, Scalar::Integer(get_value(rows.len() - 1 - last_index))),
            compare(is_within, offset, get_offset(last_index)),
        ];
        let mut relation = Relation::build_values(vec![start], starts.collect());
        relation.add_join(
            JoinKind::Inner,
            Relation::build_values(vec![offset], offsets.collect()),
            vec![build_predicate(Function::Or, terms)],
        );
        let sum = Expr::build_call(Function::Add, [start, offset].map(Expr::Column).into(), DataType::Int64);
        let value = self.types.compute_column(&mut relation, sum);
        (relation, value)
    }

    /// Evaluates the argument of `clause`, which is LIMIT or OFFSET. NULL is the same as no argument.
    pub(super) fn evaluate_row_count(
        &mut self,
        clause: &str,
        argument: Option<&logical::Expr>,
    ) -> Result<Option<u64>> {
        let Some(argument) = argument else { return Ok(None) };
        let (exprs, _) = self.bind_row(std::slice::from_ref(argument))?;
        if !collect_columns(&exprs).is_empty() {
            bail!(Unsupported, "a column or subquery in {clause} is not supported");
        }
        match evaluate_constant(&exprs[0])? {
            Scalar::Null => Ok(None),
            Scalar::Integer(count) if let Ok(count) = u64::try_from(count) => Ok(Some(count)),
            _ => bail!(InvalidArgument, "{clause} must not be negative"),
        }
    }
}
