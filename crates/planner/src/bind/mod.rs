//! DataFusion's analyzed logical plan to a [`Query`] without subqueries.

mod aggregate;
mod as_of;
mod constant;
mod decorrelate;
mod exact_aggregate;
mod expression;
mod frame;
mod grouping;
mod ignore_nulls;
mod inlining;
mod iteration_table;
mod join;
mod many_percentiles;
mod named_subquery;
mod ordered;
mod protection;
mod regression;
mod subquery;
mod subquery_copies;
mod union;
mod unnest;
mod window;

use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use datafusion::common::{DFSchemaRef, TableReference};
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{self as logical, Distinct, LogicalPlan, TableScan};
use plimsoll_protocol::{Result, bail};
use tokio::runtime::Handle;

pub use self::aggregate::VARIANCE_AGGREGATES;
pub use self::as_of::is_as_of_condition;
pub use self::exact_aggregate::derive_sum_type;
use self::inlining::{InlinedColumn, InlinedSubquery, MAX_INLINED_SUBQUERIES};
use self::named_subquery::PlanIdentity;
pub use self::regression::PAIR_AGGREGATES;
use self::subquery_copies::{ReferenceGuards, SubqueryCopy};
pub use self::unnest::list_expanded_arrays;
pub use self::window::{Window, limit_groups, sees_ties};
use crate::expression::build_cast;
use crate::recursion::{IterationTable, find_result_table};
use crate::relation::{
    ColumnId, ColumnMap, ColumnSet, ColumnTypes, Expr, Operator, Query, Relation, Scan, SortKey,
};
use crate::scalar::{WITH_TIES, get_engine_type};
use crate::{ParquetTable, convert_error, remove_version};

/// Decorrelation copies the correlated relations around a subquery, so nesting grows a plan exponentially.
const MAX_COPIED_OPERATORS: usize = 10_000;

pub fn bind_query(state: &SessionState, runtime: &Handle, plan: &LogicalPlan) -> Result<Query> {
    let create_binder = |repeated_outputs| Binder {
        state,
        runtime,
        time_zone: crate::scalar::get_time_zone(state.config_options()),
        types: ColumnTypes::default(),
        shared: vec![],
        outer_scopes: vec![],
        guard: vec![],
        inlined_columns: HashMap::new(),
        inlined_subqueries: HashMap::new(),
        subquery_copies: HashMap::new(),
        reference_guards: None,
        remaining_subquery_count: MAX_INLINED_SUBQUERIES,
        partial_subquery_count: 0,
        unrepeatable_subquery_count: 0,
        unrepeatable_outputs: HashSet::new(),
        repeated_outputs,
        is_breaking_ties: false,
        volatile_conditions: ColumnSet::new(),
        operand_counts: HashMap::new(),
        needs_both_inputs: false,
        is_in_subquery: false,
        is_in_guarded_subquery: false,
        is_conditional: false,
        partial_shared_indexes: HashSet::new(),
        inlined_shared_indexes: HashSet::new(),
        copied_operator_count: 0,
        named_subqueries: HashMap::new(),
        view_marks: vec![],
    };
    let mut binder = create_binder(HashSet::new());
    let mut bound = binder.bind_plan(plan)?;
    // Breaking ties adds sort keys, so it is limited to the subqueries that a guard needs a copy of.
    if !binder.unrepeatable_outputs.is_empty() {
        binder = create_binder(binder.unrepeatable_outputs);
        bound = binder.bind_plan(plan)?;
    }
    let output = binder.convert_columns(&mut bound, plan.schema())?;
    binder.detach_domains(&mut bound.relation);
    Ok(Query {
        root: bound.relation,
        output,
        order: bound.order,
        shared: binder.shared,
        shared_columns: vec![],
        types: binder.types,
    })
}

/// A logical plan's counterpart.
#[derive(Clone)]
struct Bound {
    relation: Relation,
    /// By field of the logical plan's schema.
    columns: Vec<ColumnId>,
    /// An ORDER BY that no operator has used yet.
    order: Vec<SortKey>,
    /// The order of the rows that tie in `order`, as VALUES, UNION ALL or a set-returning function produced them.
    /// Only aggregates and windows follow it.
    source_order: Vec<SortKey>,
}

impl Bound {
    fn new(relation: Relation, columns: Vec<ColumnId>) -> Self {
        Self { relation, columns, order: vec![], source_order: vec![] }
    }

    fn get_full_order(&self) -> Vec<SortKey> {
        [&self.order[..], &self.source_order].concat()
    }
}

/// The names that an expression can use.
#[derive(Clone)]
struct Scope {
    schema: DFSchemaRef,
    columns: Vec<ColumnId>,
}

struct Binder<'a> {
    state: &'a SessionState,
    runtime: &'a Handle,
    /// The session's, as [`plimsoll_expr::Binder`] takes it.
    time_zone: String,
    types: ColumnTypes,
    shared: Vec<Relation>,
    /// The shared relations that have, or read one that has, a partial expression.
    partial_shared_indexes: HashSet<usize>,
    inlined_shared_indexes: HashSet<usize>,
    copied_operator_count: usize,
    /// The scopes of the enclosing queries, innermost last.
    outer_scopes: Vec<Scope>,
    /// The conditions under which a row reaches the subexpression being bound. None of them is ever NULL.
    guard: Vec<Expr>,
    inlined_columns: HashMap<ColumnId, InlinedColumn>,
    inlined_subqueries: HashMap<ColumnId, Rc<InlinedSubquery>>,
    subquery_copies: HashMap<ColumnId, Vec<SubqueryCopy>>,
    /// While it is set, a reference to one of `inlined_subqueries` only records its guard.
    reference_guards: Option<ReferenceGuards>,
    /// How many more copies of `inlined_subqueries` can be bound.
    remaining_subquery_count: usize,
    /// The subqueries with a partial expression that were bound so far.
    partial_subquery_count: usize,
    /// Those whose rows could differ if they were bound again.
    unrepeatable_subquery_count: usize,
    /// The outputs with such a subquery that a guarded reference has read.
    unrepeatable_outputs: HashSet<logical::Expr>,
    /// The `unrepeatable_outputs` of the first pass, if this is the second.
    repeated_outputs: HashSet<logical::Expr>,
    /// Whether one of `repeated_outputs` is being bound.
    is_breaking_ties: bool,
    /// The columns that hold a volatile term of a guard.
    volatile_conditions: ColumnSet,
    /// The number of operands of each UNION ALL, by the column that holds a row's operand index.
    operand_counts: HashMap<ColumnId, i64>,
    /// Whether a subquery in the outer join condition being bound, or a guard that it needs, reads both inputs.
    needs_both_inputs: bool,
    /// Whether the plan being bound is part of an expression.
    is_in_subquery: bool,
    /// Whether some enclosing subquery has a guard.
    is_in_guarded_subquery: bool,
    /// Whether the operand being bound follows the first one of a CASE or COALESCE.
    is_conditional: bool,
    /// Each reference to a CTE or view has a copy of its plan. This finds the copies again.
    named_subqueries: HashMap<PlanIdentity, Bound>,
    /// The marks of the views that enclose the plan being bound.
    view_marks: Vec<TableReference>,
}

impl Binder<'_> {
    fn bind_plan(&mut self, plan: &LogicalPlan) -> Result<Bound> {
        plimsoll_budget::check_budget();
        match plan {
            LogicalPlan::RecursiveQuery(query) => {
                self.bind_iteration_table(&*find_result_table(query)?, plan.schema())
            }
            LogicalPlan::TableScan(scan) if let Some(table) = IterationTable::from_scan(scan) => {
                Ok(Bound { order: vec![], ..self.bind_iteration_table(&table, plan.schema())? })
            }
            LogicalPlan::TableScan(scan) => self.bind_scan(plan, scan),
            LogicalPlan::EmptyRelation(empty) => {
                let columns = self.add_columns(&empty.schema)?;
                let rows = vec![vec![]; usize::from(empty.produce_one_row)];
                Ok(Bound::new(Relation::build_values(columns.clone(), rows), columns))
            }
            LogicalPlan::Values(values) => self.bind_values(values),
            LogicalPlan::Projection(projection) if !list_expanded_arrays(projection).is_empty() => {
                self.bind_unnest(projection)
            }
            LogicalPlan::Projection(projection) => {
                let (mut bound, scope) = self.bind_input(&projection.input)?;
                bound.columns = self.bind_outputs(&projection.expr, &scope, &mut bound.relation)?;
                Ok(bound)
            }
            LogicalPlan::Filter(filter) => {
                let (mut bound, scope) = self.bind_input(&filter.input)?;
                self.bind_filter(&filter.predicate, &scope, &mut bound.relation)?;
                Ok(bound)
            }
            LogicalPlan::Sort(sort) => {
                let (mut bound, scope) = self.bind_input(&sort.input)?;
                let keeps_order = crate::data_files::has_batch_tag(&sort.expr) && !bound.order.is_empty();
                let keys = &sort.expr[..sort.expr.len() - usize::from(keeps_order)];
                let order = self.bind_order(keys, &scope, &mut bound.relation)?;
                bound.order.retain(|key| keeps_order && order.iter().all(|other| other.column != key.column));
                bound.order.splice(..0, order);
                Ok(bound)
            }
            LogicalPlan::Limit(limit) => {
                let offset = self.evaluate_row_count("OFFSET", limit.skip.as_deref())?;
                let mut count = self.evaluate_row_count("LIMIT", limit.fetch.as_deref())?;
                let mut bound = self.bind_plan(&limit.input)?;
                if matches!(limit.fetch.as_deref(), Some(logical::Expr::ScalarFunction(call)) if call.name() == WITH_TIES)
                    && let Some(count) = count.take_if(|count| *count > 0)
                {
                    let max_rank = count.saturating_add(offset.unwrap_or(0));
                    window::limit_rank(&mut bound.relation, bound.order.clone(), max_rank, &mut self.types);
                }
                bound.columns.iter().for_each(|column| _ = self.inlined_subqueries.remove(column));
                match (offset, count) {
                    (None, None) => {}
                    (Some(0), None) => bound.relation.add_barrier(),
                    _ => {
                        let order =
                            if self.is_breaking_ties { bound.get_full_order() } else { bound.order.clone() };
                        bound.relation.add_operator(Operator::Limit {
                            order,
                            offset: offset.unwrap_or(0),
                            count,
                        });
                    }
                }
                Ok(bound)
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let Bound { mut relation, columns, .. } = self.bind_plan(input)?;
                self.stop_inlining(&columns);
                // A grouping without keys would have a row even for no input.
                if columns.is_empty() {
                    relation.add_operator(Operator::Limit { order: vec![], offset: 0, count: Some(1) });
                } else {
                    self.types.add_grouping(&mut relation, columns.iter().copied().collect(), vec![]);
                }
                Ok(Bound::new(relation, columns))
            }
            LogicalPlan::Distinct(Distinct::On(distinct)) => self.bind_distinct_on(distinct),
            LogicalPlan::Window(window) => self.bind_window(window),
            LogicalPlan::Aggregate(aggregate) => self.bind_aggregate(aggregate),
            LogicalPlan::Join(join) => self.bind_join(join),
            LogicalPlan::Union(union) => self.bind_union(union),
            LogicalPlan::SubqueryAlias(alias) => {
                let item = match &*alias.input {
                    LogicalPlan::SubqueryAlias(shared) => self.bind_named_subquery(shared)?,
                    input => self.bind_plan(input)?,
                };
                self.inline_partial_outputs(&item);
                Ok(item)
            }
            LogicalPlan::Subquery(repeated) => self.bind_repeated_plan(repeated),
            _ => bail!(Unsupported, "{} is not supported in a query", plan.display()),
        }
    }

    fn bind_input(&mut self, input: &LogicalPlan) -> Result<(Bound, Scope)> {
        let bound = self.bind_plan(input)?;
        let scope = Scope { schema: input.schema().clone(), columns: bound.columns.clone() };
        Ok((bound, scope))
    }

    fn add_columns(&mut self, schema: &DFSchemaRef) -> Result<Vec<ColumnId>> {
        schema
            .fields()
            .iter()
            .map(|field| Ok(self.types.add_column(get_engine_type(field.data_type())?)))
            .collect()
    }

    /// Returns the columns of `bound`, cast to the types of `schema`.
    fn convert_columns(&mut self, bound: &mut Bound, schema: &DFSchemaRef) -> Result<Vec<ColumnId>> {
        let casts = bound.columns.iter().zip(schema.fields()).map(|(&column, field)| {
            Ok(build_cast(Expr::Column(column), &get_engine_type(field.data_type())?, &self.types))
        });
        let casts = casts.collect::<Result<_>>()?;
        Ok(self.types.compute_columns(&mut bound.relation, casts))
    }

    fn bind_scan(&mut self, plan: &LogicalPlan, scan: &TableScan) -> Result<Bound> {
        let provider = source_as_provider(&scan.source).map_err(convert_error)?;
        let Some(table) = provider.downcast_ref::<ParquetTable>() else {
            return self.inline_scan(plan, scan.table_name.table());
        };
        let opened_table = table.get_table();
        let fields = opened_table.get_schema().fields();
        let indexes = scan.projection.clone().unwrap_or_else(|| (0..fields.len()).collect());
        let columns = Vec::from_iter(
            indexes.iter().map(|&index| (self.types.add_column(fields[index].data_type().clone()), index)),
        );
        let values = columns
            .iter()
            .map(|&(column, index)| table.restore_value(Expr::Column(column), &fields[index]))
            .collect();
        let scan = Scan {
            table: opened_table.clone(),
            table_name: remove_version(scan.table_name.table()).into(),
            columns,
            predicates: vec![],
            size: Default::default(),
        };
        let mut relation = Relation::new(Operator::Scan(scan), vec![]);
        let columns = self.types.compute_columns(&mut relation, values);
        Ok(Bound::new(relation, columns))
    }

    /// Replaces `relation` by a read of a new shared relation, unless it is correlated.
    fn share_relation(&mut self, relation: &mut Relation) -> bool {
        if !relation.collect_outer_columns().is_empty() {
            return false;
        }
        let (body, renames) = self.types.copy_relation(relation);
        let columns =
            relation.collect_columns().into_iter().map(|column| (column, renames[&column])).collect();
        *relation = Relation::new(
            Operator::ReadShared { index: self.shared.len(), columns, is_domain: false },
            vec![],
        );
        if self.has_partial_exprs(&body) {
            self.partial_shared_indexes.insert(self.shared.len());
        }
        self.shared.push(body);
        true
    }

    fn has_partial_exprs(&self, relation: &Relation) -> bool {
        !relation.has_only(&|operator| match operator {
            Operator::ReadShared { index, .. } => !self.partial_shared_indexes.contains(index),
            _ => !operator.has_partial_exprs(&self.types),
        })
    }

    /// Returns a relation with the same rows as `relation`, and its column for each of `relation`'s.
    fn duplicate_relation(&mut self, relation: &mut Relation) -> Result<(Relation, ColumnMap)> {
        if !self.share_relation(relation) && !window::break_ties(relation, &self.shared, &mut self.types) {
            bail!(
                Unsupported,
                "a correlated subquery with a volatile function, or with both a ranking and a row-based function \
                 over one window, is not supported as the operand of IN, ANY or ALL, or around another subquery"
            );
        }
        self.copied_operator_count = add_copied_operators(self.copied_operator_count, relation)?;
        Ok(self.types.copy_relation(relation))
    }
}

/// Returns `operator_count` plus the operators of `relation`, which is about to be copied.
fn add_copied_operators(mut operator_count: usize, relation: &Relation) -> Result<usize> {
    relation.visit(&mut |_| operator_count += 1);
    if operator_count > MAX_COPIED_OPERATORS {
        bail!(
            StatementTooComplex,
            "with its correlated subqueries expanded, the query exceeds the limit of {MAX_COPIED_OPERATORS} operators"
        );
    }
    Ok(operator_count)
}
