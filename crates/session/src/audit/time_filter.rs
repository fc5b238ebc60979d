//! Finds the period of the audit log that a query needs, so that it reads only those segments.

use std::ops::{ControlFlow, RangeInclusive};

use arrow::array::AsArray;
use arrow::datatypes::TimestampMicrosecondType;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{
    BinaryOperator, Expr, ObjectName, Select, TableFactor, Visit, Visitor,
};
use futures::TryStreamExt;
use plimsoll_planner::{normalize_name, plan_local_query};

use super::AUDIT_TABLE;
use crate::Session;
use crate::binding::BindingMode;
use crate::local::LOCAL_SHAPE;
use crate::resolver::{Purpose, Resolver};

pub const TIME_COLUMN: &str = "started_at";

#[derive(Default)]
struct BoundFinder {
    reference_count: usize,
    /// Each is the text of an expression, and whether it is a lower bound.
    bounds: Vec<(String, bool)>,
}

fn is_audit_table(name: &ObjectName) -> bool {
    name.0.last().and_then(|part| part.as_ident()).is_some_and(|name| normalize_name(name) == AUDIT_TABLE)
}

impl BoundFinder {
    fn add_bounds(&mut self, filter: &Expr, table_name: &str) {
        let is_time = |expr: &Expr| match expr {
            Expr::Identifier(name) => normalize_name(name) == TIME_COLUMN,
            Expr::CompoundIdentifier(names) => names.iter().map(normalize_name).eq([table_name, TIME_COLUMN]),
            _ => false,
        };
        let mut conjuncts = vec![filter];
        while let Some(conjunct) = conjuncts.pop() {
            use BinaryOperator::{And, Gt, GtEq, Lt, LtEq};
            match conjunct {
                Expr::Nested(inner) => conjuncts.push(inner),
                Expr::BinaryOp { left, op: And, right } => conjuncts.extend([&**left, right]),
                Expr::BinaryOp { left, op: op @ (Gt | GtEq | Lt | LtEq), right }
                    if is_time(left) != is_time(right) =>
                {
                    let bound = if is_time(left) { right } else { left };
                    self.bounds.push((bound.to_string(), matches!(op, Gt | GtEq) == is_time(left)));
                }
                Expr::Between { expr, negated: false, low, high } if is_time(expr) => {
                    self.bounds.extend([(low.to_string(), true), (high.to_string(), false)]);
                }
                _ => {}
            }
        }
    }
}

impl Visitor for BoundFinder {
    type Break = ();

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<()> {
        self.reference_count += usize::from(is_audit_table(name));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        if let ([from], Some(filter)) = (&select.from[..], &select.selection)
            && let TableFactor::Table { name, alias, .. } = &from.relation
            && is_audit_table(name)
            && from.joins.is_empty()
            && alias.as_ref().is_none_or(|alias| alias.columns.is_empty())
        {
            self.add_bounds(
                filter,
                &alias.as_ref().map_or(AUDIT_TABLE.into(), |alias| normalize_name(&alias.name)),
            );
        }
        ControlFlow::Continue(())
    }
}

/// Returns the bounds on the time in the only `SELECT` of `statement` that reads the audit log.
pub fn find_time_bounds(statement: &Statement) -> Vec<(String, bool)> {
    let mut finder = BoundFinder::default();
    if let Statement::Statement(tree) = statement {
        _ = tree.visit(&mut finder);
    }
    let is_volatile = |text: &str| {
        ["random", "clock_timestamp", "timeofday"].iter().any(|name| text.to_lowercase().contains(name))
    };
    finder.bounds.retain(|(text, _)| finder.reference_count == 1 && !is_volatile(text));
    finder.bounds
}

impl Session {
    /// Returns microseconds since the Unix epoch. A bound that is not a constant is ignored.
    pub(crate) async fn compute_audit_period(&self, bounds: &[(String, bool)]) -> RangeInclusive<u64> {
        let (mut start, mut end) = (0, u64::MAX);
        for (text, is_lower) in bounds {
            match self.evaluate_time(text).await {
                Some(time) if *is_lower => start = start.max(time),
                Some(time) => end = end.min(time),
                None => {}
            }
        }
        start..=end
    }

    async fn evaluate_time(&self, text: &str) -> Option<u64> {
        let resolver = Resolver::new(self, Purpose::Run(None)).ok()?;
        let query =
            resolver.bind_sql(&format!("SELECT ({text})::timestamptz"), &[], BindingMode::Query).await.ok();
        let plan = resolver
            .plan_at_depth(&resolver.state, query.filter(|query| query.references.is_empty())?, 0)
            .await
            .ok()?;
        let planned = plan_local_query(&resolver.state, plan, &LOCAL_SHAPE).await.ok()?;
        let batch = self
            .service
            .local_executor
            .run_query(planned)
            .await
            .ok()??
            .into_batches()
            .try_next()
            .await
            .ok()??;
        let time = batch.column(0).as_primitive_opt::<TimestampMicrosecondType>()?.iter().next()??;
        Some(time.max(0) as u64)
    }
}
