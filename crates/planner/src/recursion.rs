//! The tables through which the iterations of a recursive CTE pass their rows. The session runs the iterations.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError};

use arrow::datatypes::SchemaRef;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    FetchType, LogicalPlan, RecursiveQuery, SkipType, TableScan, TableSource, lit,
};
use plimsoll_protocol::{Result, error};

use crate::projection::build_projection;
use crate::table::visit_tables;
use crate::{bind, convert_error, optimize, run_planning_task};

/// An extension of a state's configuration: the number of recursive CTEs in the statement and its views.
#[derive(Default)]
pub struct RecursionCount(pub(crate) AtomicUsize);

pub fn has_recursion(state: &SessionState) -> bool {
    state.config().get_extension::<RecursionCount>().is_some_and(|count| count.0.load(Ordering::Relaxed) > 0)
}

/// The concatenation of some tables, which change between iterations. Their columns are cast to the types of `schema`.
/// Each has one more column, which numbers the rows of all iterations.
pub struct IterationTable {
    schema: SchemaRef,
    /// `None` until the recursion starts.
    parts: Mutex<Option<Vec<Arc<dyn TableProvider>>>>,
}

impl IterationTable {
    pub(crate) fn new(schema: SchemaRef) -> Self {
        Self { schema, parts: Mutex::default() }
    }

    pub(crate) fn from_scan(scan: &TableScan) -> Option<Arc<Self>> {
        (scan.source.clone() as Arc<dyn std::any::Any + Send + Sync>).downcast().ok()
    }

    pub(crate) fn list_parts(&self) -> Option<Vec<Arc<dyn TableProvider>>> {
        self.parts.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn set_parts(&self, parts: Vec<Arc<dyn TableProvider>>) {
        *self.parts.lock().unwrap_or_else(PoisonError::into_inner) = Some(parts);
    }
}

impl TableSource for IterationTable {
    fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

pub struct Recursion {
    pub initial_plan: Arc<LogicalPlan>,
    pub recursive_plan: Arc<LogicalPlan>,
    /// The rows of the last iteration.
    pub working_table: Arc<IterationTable>,
    /// The rows of all iterations. If `is_distinct`, both plans exclude these. Otherwise it must stay empty until the end.
    pub result_table: Arc<IterationTable>,
    pub is_distinct: bool,
    pub reads_files: bool,
    /// Set if the statement reads only that many first rows.
    pub row_limit: Option<u64>,
}

/// Returns the table of each scan in `plan` of the iteration table `name`.
pub(crate) fn list_iteration_scans(plan: &LogicalPlan, name: &str) -> Vec<Arc<IterationTable>> {
    let mut tables = Vec::new();
    _ = plan.apply_with_subqueries(|node| {
        plimsoll_budget::check_budget();
        if let LogicalPlan::TableScan(scan) = node
            && scan.table_name.table() == name
        {
            tables.extend(IterationTable::from_scan(scan));
        }
        Ok(TreeNodeRecursion::Continue)
    });
    tables
}

pub(crate) fn format_result_name(working_name: &str) -> String {
    format!("{working_name} result")
}

fn find_iteration_table(plan: &LogicalPlan, name: &str) -> Result<Arc<IterationTable>> {
    list_iteration_scans(plan, name)
        .pop()
        .ok_or_else(|| error!(Internal, "a recursive CTE does not scan {name}"))
}

pub(crate) fn find_result_table(query: &RecursiveQuery) -> Result<Arc<IterationTable>> {
    find_iteration_table(&query.recursive_term, &format_result_name(&query.name))
}

/// If `plan` is a constant LIMIT of all rows of a recursive CTE, returns the CTE's name and the number of rows read.
fn find_row_limit(plan: &LogicalPlan) -> Option<(&str, u64)> {
    let LogicalPlan::Limit(limit) = plan else { return None };
    let (Ok(SkipType::Literal(offset)), Ok(FetchType::Literal(Some(count)))) =
        (limit.get_skip_type(), limit.get_fetch_type())
    else {
        return None;
    };
    let mut input = &limit.input;
    loop {
        input = match &**input {
            LogicalPlan::RecursiveQuery(query) => {
                return Some((&query.name, offset.saturating_add(count) as u64));
            }
            LogicalPlan::SubqueryAlias(alias) => &alias.input,
            LogicalPlan::Projection(projection) if bind::list_expanded_arrays(projection).is_empty() => {
                &projection.input
            }
            _ => return None,
        };
    }
}

/// Lists the recursive CTEs of `plan`, each after those that it reads. Takes a complete snapshot of their tables, so
/// that all iterations and `plan` read the same files.
pub async fn prepare_recursions(state: &Arc<SessionState>, plan: Arc<LogicalPlan>) -> Result<Vec<Recursion>> {
    run_planning_task(state, move |state, runtime| {
        let mut queries = Vec::new();
        let (mut reference_counts, mut row_limits) =
            (HashMap::<_, usize>::new(), HashMap::<_, Vec<_>>::new());
        _ = crate::analyze::analyze_plan(state, Arc::unwrap_or_clone(plan))?.apply_with_subqueries(|node| {
            if let Some((name, row_limit)) = find_row_limit(node) {
                row_limits.entry(name.to_owned()).or_default().push(row_limit);
            }
            if let LogicalPlan::RecursiveQuery(query) = node {
                *reference_counts.entry(query.name.clone()).or_default() += 1;
                queries.retain(|known: &RecursiveQuery| known.name != query.name);
                queries.push(query.clone());
            }
            Ok(TreeNodeRecursion::Continue)
        });
        let prepare_query = |query: RecursiveQuery| {
            let scans = list_file_scans(&LogicalPlan::RecursiveQuery(query.clone()))?;
            for scan in &scans {
                let all_rows =
                    build_projection(vec![lit(1_i64)], scan.clone().into()).map_err(convert_error)?;
                optimize::prepare_scans(state, &mut bind::bind_query(state, runtime, &all_rows)?, runtime)?;
            }
            let limits =
                row_limits.get(&query.name).filter(|limits| limits.len() == reference_counts[&query.name]);
            Ok(Recursion {
                row_limit: limits.and_then(|limits| limits.iter().copied().max()),
                working_table: find_iteration_table(&query.recursive_term, &query.name)?,
                result_table: find_result_table(&query)?,
                initial_plan: query.static_term,
                recursive_plan: query.recursive_term,
                is_distinct: query.is_distinct,
                reads_files: !scans.is_empty(),
            })
        };
        queries.into_iter().rev().map(prepare_query).collect()
    })
    .await
}

fn list_file_scans(plan: &LogicalPlan) -> Result<Vec<LogicalPlan>> {
    let mut scans = Vec::new();
    let collect_scan = |node: &LogicalPlan| {
        if let LogicalPlan::TableScan(_) = node {
            visit_tables(node, |_| scans.push(node.clone()))?;
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(collect_scan).map_err(convert_error)?;
    Ok(scans)
}
