//! A Parquet table as DataFusion's name resolution sees it, and what a table is told about its statement.

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use arrow::datatypes::{Field, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, not_impl_err};
use datafusion::datasource::source_as_provider;
use datafusion::execution::SessionState;
use datafusion::logical_expr::{Expr, LogicalPlan, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::sql::sqlparser::ast::{self, JoinConstraint, JoinOperator, Visit, Visitor};
use futures::future::try_join_all;
use plimsoll_expr::SqlType;
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_table::{NameUsage, Table};

use crate::expression::{build_named_call, build_null};
use crate::format_1_scale::restore_numeric;
use crate::relation::{self, ColumnSet, Operator, Query, Relation};
use crate::scalar::ALL_FIELDS;
use crate::{convert_error, normalize_name, run_planning_task};

/// The maximum length of a column that is declared `varchar` without one.
pub const UNLIMITED_LENGTH: u32 = u32::MAX;

/// A logical plan that scans this provider keeps its snapshot, so every attempt reads the same files until
/// [`reopen_tables`] is called.
#[derive(Debug)]
pub struct ParquetTable {
    table: Mutex<Arc<Table>>,
    schema: SchemaRef,
    /// The [marker](crate::format_1_scale) of each column that has one, by name.
    format_1_scales: BTreeMap<String, String>,
    /// The names of the `json` columns that the scan reads as text.
    json_names: Vec<String>,
    /// The columns whose static scale was not [declared](crate::declared_scale).
    inferred_scale_indexes: Vec<usize>,
    /// The `n` of each column that is declared `varchar(n)`.
    type_modifiers: Vec<Option<u32>>,
}

impl ParquetTable {
    pub fn new(table: Arc<Table>) -> Self {
        Self {
            schema: table.get_schema().clone(),
            table: table.into(),
            format_1_scales: BTreeMap::new(),
            json_names: Vec::new(),
            inferred_scale_indexes: Vec::new(),
            type_modifiers: Vec::new(),
        }
    }

    pub fn with_inferred_scales(self, indexes: impl IntoIterator<Item = usize>) -> Self {
        Self { inferred_scale_indexes: Vec::from_iter(indexes), ..self }
    }

    pub(crate) fn has_inferred_scale(&self, index: usize) -> bool {
        self.inferred_scale_indexes.contains(&index)
    }

    /// `type_modifiers` has an entry for each column. One that has a modifier becomes a `varchar` or a `varchar[]`.
    pub fn with_type_modifiers(mut self, type_modifiers: Vec<Option<u32>>) -> Self {
        self.type_modifiers = type_modifiers;
        let fields = self.schema.fields().iter().enumerate().map(|(index, field)| {
            let sql_type = match self.type_modifiers.get(index) {
                Some(Some(_)) if field.data_type().is_string() => SqlType::Varchar,
                Some(Some(_)) => SqlType::Array(SqlType::Varchar.into()),
                _ => return field.as_ref().clone(),
            };
            field.as_ref().clone().with_data_type(sql_type.get_logical_type())
        });
        Self { schema: Arc::new(Schema::new(Vec::from_iter(fields))), ..self }
    }

    pub(crate) fn get_type_modifier(&self, index: usize) -> Option<u32> {
        self.type_modifiers.get(index)?.filter(|&length| length != UNLIMITED_LENGTH)
    }

    pub fn with_variable_scales(self, scales: &BTreeMap<String, String>) -> Self {
        Self { format_1_scales: scales.clone(), ..self }.restore_types()
    }

    pub fn with_json_columns(self, json_names: Vec<String>) -> Self {
        Self { json_names, ..self }.restore_types()
    }

    fn restore_types(self) -> Self {
        let fields = self.schema.fields().iter().map(|field| {
            let value = self.restore_value(build_null(field.data_type()), field);
            field.as_ref().clone().with_data_type(value.get_type(&[]))
        });
        Self { schema: Arc::new(Schema::new(Vec::from_iter(fields))), ..self }
    }

    /// Returns the SQL value of `stored`, which the scan read from `field`.
    pub(crate) fn restore_value(&self, stored: relation::Expr, field: &Field) -> relation::Expr {
        if field.data_type().is_string() && self.json_names.contains(field.name()) {
            return build_named_call("restore_json", [stored], SqlType::Json.get_physical_type());
        }
        let marker = self.format_1_scales.get(field.name());
        marker.and_then(|marker| restore_numeric(stored.clone(), field.data_type(), marker)).unwrap_or(stored)
    }

    pub fn get_table(&self) -> Arc<Table> {
        self.lock_table().clone()
    }

    fn lock_table(&self) -> MutexGuard<'_, Arc<Table>> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[async_trait]
impl TableProvider for ParquetTable {
    fn schema(&self) -> SchemaRef {
        plimsoll_budget::check_budget();
        self.schema.clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    async fn scan(
        &self,
        _state: &dyn Session,
        _projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        not_impl_err!("reading a Parquet table on the coordinator")
    }
}

/// An extension of a state's configuration. It gets true when planning starts to list files, and false when it resumes.
pub struct ListingObserver(pub Box<dyn Fn(bool) + Send + Sync>);

/// Runs `listing`, and reports that to the state's [`ListingObserver`], if it has one.
pub async fn observe_listing<T>(
    state: &SessionState,
    listing: impl Future<Output = plimsoll_protocol::Result<T>>,
) -> plimsoll_protocol::Result<T> {
    let observer = state.config().get_extension::<ListingObserver>();
    let report_listing = |is_listing| observer.iter().for_each(|observer| observer.0(is_listing));
    report_listing(true);
    listing.await.inspect(|_| report_listing(false))
}

/// Calls [`Table::check_name_usage`] for each table of `query`, from which no scan has been removed yet.
pub async fn check_name_usage(query: &Query) -> plimsoll_protocol::Result<()> {
    try_join_all(list_table_scans(query).iter().map(|scans| scans.table.check_name_usage())).await.map(drop)
}

/// Takes one snapshot of each table for all its scans in `query`, whose predicates have been pushed down.
pub async fn freeze_tables(query: &Query) -> plimsoll_protocol::Result<()> {
    let tables = list_table_scans(query);
    try_join_all(tables.iter().map(|scans| scans.table.freeze(&scans.specs, scans.row_limit))).await.map(drop)
}

/// Makes the next distributed plan of `plan` take a new snapshot of each table.
pub async fn reopen_tables(
    state: &Arc<SessionState>,
    plan: Arc<LogicalPlan>,
) -> plimsoll_protocol::Result<()> {
    if crate::has_recursion(state) {
        plimsoll_protocol::bail!(
            SourceChanged,
            "a file changed during a recursive query; run the query again"
        );
    }
    run_planning_task(state, move |_, runtime| {
        let mut tables = HashMap::new();
        let collect_table = |provider: &ParquetTable| {
            let table = provider.get_table();
            tables.insert(Arc::as_ptr(&table), table);
        };
        visit_tables(&plan, collect_table).map_err(convert_error)?;
        let reopening = try_join_all(tables.values().map(|table| table.reopen_table()));
        let reopened: HashMap<_, _> =
            tables.keys().copied().zip(plimsoll_budget::wait_for_io(runtime, reopening)?).collect();
        let replace_table = |provider: &ParquetTable| {
            let mut table = provider.lock_table();
            if let Some(replacement) = reopened.get(&Arc::as_ptr(&table)) {
                *table = replacement.clone();
            }
        };
        visit_tables(&plan, replace_table).map_err(convert_error)
    })
    .await
}

/// The arguments of [`Table::freeze`].
struct TableScans<'a> {
    table: &'a Arc<Table>,
    specs: Vec<ScanSpec>,
    row_limit: Option<u64>,
}

fn list_table_scans(query: &Query) -> Vec<TableScans<'_>> {
    let mut tables = Vec::new();
    query.shared.iter().chain([&query.root]).for_each(|relation| collect_scans(relation, None, &mut tables));
    tables
}

/// `row_limit` is set if any that many rows of `relation` suffice.
fn collect_scans<'a>(relation: &'a Relation, row_limit: Option<u64>, tables: &mut Vec<TableScans<'a>>) {
    let input_limit = match &relation.operator {
        Operator::Scan(scan) => {
            let (spec, row_limit) =
                (scan.build_spec(&ColumnSet::new()), row_limit.filter(|_| scan.predicates.is_empty()));
            match tables.iter_mut().find(|scans| Arc::ptr_eq(scans.table, &scan.table)) {
                Some(scans) => {
                    scans.specs.push(spec);
                    scans.row_limit = scans.row_limit.zip(row_limit).map(|(left, right)| left.max(right));
                }
                None => tables.push(TableScans { table: &scan.table, specs: vec![spec], row_limit }),
            }
            return;
        }
        Operator::Limit { order, offset, count: Some(count) } if order.is_empty() => {
            offset.checked_add(*count)
        }
        Operator::Map(_) => row_limit,
        _ => None,
    };
    relation.inputs.iter().for_each(|input| collect_scans(input, input_limit, tables));
}

pub fn collect_name_usage(statement: &ast::Statement) -> NameUsage {
    let mut collector = NameCollector::default();
    _ = statement.visit(&mut collector);
    collector.usage.has_natural_join |= collector.has_wildcard && collector.has_operation_by_name;
    collector.usage
}

/// Passes `usage` to each table that `plan` scans.
pub fn report_name_usage(plan: &LogicalPlan, usage: &NameUsage) -> Result<()> {
    visit_tables(plan, |provider| provider.get_table().add_name_usage(usage))
}

/// Calls `visit` for each scan of a table in `plan`.
pub fn visit_tables(plan: &LogicalPlan, mut visit: impl FnMut(&ParquetTable)) -> Result<()> {
    let visit_scan = |node: &LogicalPlan| {
        plimsoll_budget::check_budget();
        if let LogicalPlan::TableScan(scan) = node
            && let Ok(provider) = source_as_provider(&scan.source)
            && let Some(table) = provider.downcast_ref::<ParquetTable>()
        {
            visit(table);
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(visit_scan).map(drop)
}

#[derive(Default)]
struct NameCollector {
    usage: NameUsage,
    has_wildcard: bool,
    has_operation_by_name: bool,
}

impl Visitor for NameCollector {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        use ast::SetQuantifier::{AllByName, ByName, DistinctByName};
        let mut pending = vec![&*query.body];
        while let Some(body) = pending.pop() {
            if let ast::SetExpr::SetOperation { set_quantifier, left, right, .. } = body {
                self.has_operation_by_name |= matches!(set_quantifier, ByName | AllByName | DistinctByName);
                pending.extend([&**left, &**right]);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.usage.has_natural_join |= select.from.iter().any(has_natural_join);
        for item in &select.projection {
            if let ast::SelectItem::Wildcard(options) | ast::SelectItem::QualifiedWildcard(_, options) = item
            {
                self.has_wildcard = true;
                self.usage.has_partial_wildcard |= options.opt_exclude.is_some()
                    || options.opt_except.is_some()
                    || options.opt_replace.is_some()
                    || options.opt_ilike.is_some();
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &ast::Expr) -> ControlFlow<()> {
        match expr {
            ast::Expr::Identifier(name) => _ = self.usage.names.insert(normalize_name(name)),
            ast::Expr::Function(call)
                if call.name == vec![ast::Ident::with_quote('"', ALL_FIELDS)].into() =>
            {
                self.has_wildcard = true
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

fn has_natural_join(table: &ast::TableWithJoins) -> bool {
    use JoinConstraint::Natural;
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let has_nested_join = |factor: &ast::TableFactor| matches!(factor, ast::TableFactor::NestedJoin { table_with_joins, .. } if has_natural_join(table_with_joins));
    let is_natural = |join: &ast::Join| {
        matches!(
            join.join_operator,
            Join(Natural)
                | Inner(Natural)
                | Left(Natural)
                | LeftOuter(Natural)
                | Right(Natural)
                | RightOuter(Natural)
                | FullOuter(Natural)
        )
    };
    has_nested_join(&table.relation)
        || table.joins.iter().any(|join| is_natural(join) || has_nested_join(&join.relation))
}
