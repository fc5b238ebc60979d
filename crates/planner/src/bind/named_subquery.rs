//! CTEs and views. Each reference has a copy of the plan, but all references to a CTE must see the same rows.

use std::sync::Arc;

use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Column, DFSchemaRef, TableReference};
use datafusion::logical_expr::{self as logical, LogicalPlan, Subquery, SubqueryAlias};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Error, Result, error};

use super::window::{add_row_number, break_ties};
use super::{Binder, Bound, Scope};
use crate::convert_error;
use crate::expression::{build_comparison, collect_columns};
use crate::relation::{ColumnId, ColumnMap, ColumnSet, Expr, JoinKind, Relation, SortKey};
use crate::sql::{CTE_MARK, VIEW_MARK, is_volatile_plan};

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct PlanIdentity {
    plan: Arc<LogicalPlan>,
    /// Equality of plans ignores their table sources.
    source_addresses: Vec<usize>,
    /// Equal names can mean the columns of different enclosing queries.
    outer_columns: Vec<Option<ColumnId>>,
    /// If the plan is volatile, the references to views that enclose it. Each has values of its own.
    view_marks: Vec<TableReference>,
}

fn build_unshared_error() -> Error {
    error!(
        Unsupported,
        "a correlated CTE or row-valued IN subquery with a volatile function, or with both a ranking and a row-based \
         function over one window, is supported only as a CTE that reads one enclosing query, which is not correlated"
    )
}

/// Adds the marks in `plan` of correlated CTEs with several references, outer ones first, unless they read a relation
/// inside `plan` or one of `inner_schemas`. Qualifiers cannot tell that: those in a view or CTE may equal its reader's.
fn collect_repeated_marks(
    plan: &LogicalPlan,
    inner_schemas: &mut Vec<DFSchemaRef>,
    marks: &mut Vec<SubqueryAlias>,
) {
    plimsoll_budget::check_budget();
    if let LogicalPlan::SubqueryAlias(mark) = plan
        && mark.alias.schema() == Some(CTE_MARK)
        && matches!(*mark.input, LogicalPlan::Subquery(_))
        && !list_outer_columns(mark)
            .any(|column| inner_schemas.iter().any(|schema| schema.has_column(column)))
    {
        marks.push(mark.clone());
    }
    let schema_count = inner_schemas.len();
    inner_schemas.extend(plan.inputs().iter().map(|input| input.schema().clone()));
    _ = plan.apply_subqueries(|subquery| {
        collect_repeated_marks(subquery, inner_schemas, marks);
        Ok(TreeNodeRecursion::Continue)
    });
    inner_schemas.truncate(schema_count);
    for input in plan.inputs() {
        collect_repeated_marks(input, inner_schemas, marks);
        if let LogicalPlan::Join(_) = plan {
            inner_schemas.push(input.schema().clone());
        }
    }
    inner_schemas.truncate(schema_count);
}

/// Returns the columns of enclosing queries that `mark` reads, if it has several references.
fn list_outer_columns(mark: &SubqueryAlias) -> impl Iterator<Item = &Column> {
    let references =
        if let LogicalPlan::Subquery(cte) = &*mark.input { &cte.outer_ref_columns[..] } else { &[] };
    references.iter().filter_map(|reference| match reference {
        logical::Expr::OuterReferenceColumn(_, column) => Some(column),
        _ => None,
    })
}

impl Binder<'_> {
    fn identify_plan(&self, mark: &SubqueryAlias) -> Result<PlanIdentity> {
        let mut source_addresses = Vec::new();
        let visit = |plan: &LogicalPlan| {
            if let LogicalPlan::TableScan(scan) = plan {
                source_addresses.push(Arc::as_ptr(&scan.source).addr());
            }
            Ok(TreeNodeRecursion::Continue)
        };
        mark.input.apply_with_subqueries(visit).map_err(convert_error)?;
        let is_private = !self.view_marks.is_empty() && is_volatile_plan(&mark.input);
        let view_marks = if is_private { self.view_marks.clone() } else { vec![] };
        Ok(PlanIdentity {
            plan: Arc::new(LogicalPlan::SubqueryAlias(mark.clone())),
            source_addresses,
            outer_columns: list_outer_columns(mark).map(|column| self.find_outer_column(column)).collect(),
            view_marks,
        })
    }

    pub(super) fn bind_named_subquery(&mut self, mark: &SubqueryAlias) -> Result<Bound> {
        let identity = self.identify_plan(mark)?;
        if let Some(known) = self.named_subqueries.get(&identity) {
            let (relation, renames) = self.types.copy_relation(&known.relation);
            let rename = |column| *renames.get(&column).unwrap_or(&column);
            let columns = known.columns.iter().copied().map(rename).collect();
            let [order, source_order] = [&known.order, &known.source_order]
                .map(|keys| keys.iter().map(|key| SortKey { column: rename(key.column), ..*key }).collect());
            self.copy_inlined_subqueries(&renames);
            return Ok(Bound { relation, columns, order, source_order });
        }
        let view_count = self.view_marks.len();
        self.view_marks.extend((mark.alias.schema() == Some(VIEW_MARK)).then(|| mark.alias.clone()));
        let mut bound = self.bind_plan(&mark.input)?;
        self.view_marks.truncate(view_count);
        if self.share_relation(&mut bound.relation) {
            self.named_subqueries.insert(identity, bound.clone());
        }
        Ok(bound)
    }

    /// Binds one of several copies of a correlated plan, so that all have the same rows.
    pub(super) fn bind_repeated_plan(&mut self, repeated: &Subquery) -> Result<Bound> {
        let mut bound = self.bind_plan(&repeated.subquery)?;
        let is_repeatable = bound.relation.collect_outer_columns().is_empty()
            || break_ties(&mut bound.relation, &self.shared, &mut self.types);
        is_repeatable.then_some(bound).ok_or_else(build_unshared_error)
    }

    /// Binds `plan`, a subquery that can read `scope`, which has the columns of `outer`. Each CTE in it that reads only
    /// `scope` and has several references is bound first, once. `guard` selects the rows that reach the subquery.
    pub(super) fn bind_correlated_plan(
        &mut self,
        plan: &LogicalPlan,
        scope: &Scope,
        outer: &mut Relation,
        guard: &[Expr],
    ) -> Result<Bound> {
        let (mut identities, mut marks) = (Vec::new(), Vec::new());
        collect_repeated_marks(plan, &mut Vec::new(), &mut marks);
        for mark in marks.into_iter().rev() {
            let identity = self.identify_plan(&mark)?;
            if let LogicalPlan::Subquery(cte) = &*mark.input
                && list_outer_columns(&mark).all(|column| scope.schema.has_column(column))
                && !self.named_subqueries.contains_key(&identity)
            {
                let mut bound = self.bind_plan(&cte.subquery)?;
                if !break_ties(&mut bound.relation, &self.shared, &mut self.types) {
                    self.guard = guard.to_vec();
                    self.share_for_each_row(&mut bound.relation, outer)?;
                }
                self.named_subqueries.insert(identity.clone(), bound);
                identities.push(identity);
            }
        }
        let bound = self.bind_plan(plan);
        self.named_subqueries.retain(|identity, _| !identities.contains(identity));
        bound
    }

    /// Evaluates `cte` once for each row of `outer` that passes the guard, into a shared relation. Replaces `cte` by a
    /// read of the rows for the current outer row.
    fn share_for_each_row(&mut self, cte: &mut Relation, outer: &mut Relation) -> Result<()> {
        let row_id = collect_columns([&add_row_number(outer, &[], vec![], &mut self.types)]);
        let parameters = &(&cte.collect_outer_columns() & &outer.collect_columns()) | &row_id;
        self.restrict_guard(&ColumnSet::new());
        let (mut rows, columns) = self.read_reaching_rows(outer, &parameters)?;
        self.guard.clear();
        let renames: ColumnMap = parameters.into_iter().zip(columns).collect();
        cte.visit_mut(&mut |relation| relation.operator.rename_columns(&renames));
        self.join_subquery(&mut rows, JoinKind::Inner, std::mem::take(cte), vec![])?;
        if !self.share_relation(&mut rows) {
            return Err(build_unshared_error());
        }
        rows.add_filter(
            row_id.iter().map(|id| build_comparison(Function::Equal, renames[id], *id)).collect(),
        );
        *cte = rows;
        Ok(())
    }
}
