//! The table to which a statement adds rows: its types, defaults and constraints.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::{DataType, Field, Schema};
use datafusion::logical_expr::LogicalPlan;
use parking_lot::Mutex;
use plimsoll_expr::{CompiledExpr, DateInput};
use plimsoll_page::Batch;
use plimsoll_pgformat::input::{InputSettings, TextConverter, count_batch_rows};
use plimsoll_planner::{InsertionTarget, SessionTimes, get_result_schema, get_time_zone};
use plimsoll_protocol::result::ColumnConstraint;
use plimsoll_protocol::{Error, Result, bail};
use plimsoll_store::{Column, Privileges, RelationId, RelationKey, check_row_sizes, enforce_constraints};

use crate::Session;
use crate::binding::{BindingMode, BoundQuery};
use crate::command::TargetName;
use crate::definition::get_permitted_relation;
use crate::managed_table::get_data_type;
use crate::namespace::quote_name;
use crate::resolver::{Purpose, Resolver};
use crate::table_writes::{find_listed_indexes, get_writable_columns, list_constraints};

const MAX_BATCH_DEFAULT_BYTES: usize = 512 << 10;
/// The size of a volatile default can vary.
const DEFAULT_SAMPLE_COUNT: usize = 8;

pub struct WriteTarget {
    pub key: RelationKey,
    pub relation_id: RelationId,
    pub columns: Vec<Column>,
    /// What the statement needs on the table, also when it commits.
    pub privileges: Privileges,
    pub insertion: InsertionTarget,
    pub settings: InputSettings,
    /// For each column.
    defaults: Vec<Option<CompiledExpr>>,
    constraints: Vec<ColumnConstraint>,
    /// These two caches serve a run of similar statements.
    converters: Mutex<HashMap<Vec<DataType>, Arc<TextConverter>>>,
    cast_types: Mutex<HashMap<String, DataType>>,
}

pub(super) fn build_field(column: &Column) -> Field {
    Field::new(&column.name, get_data_type(column.get_declared_type()), true)
}

impl Session {
    /// Fails unless the relation of `name` exists, and has the listed columns.
    pub(crate) async fn check_columns_exist(&self, name: &TargetName) -> Result<()> {
        let TargetName { table, column_names } = name;
        if column_names.is_empty() {
            return self.check_relations_exist(std::slice::from_ref(table)).await;
        }
        let columns = Vec::from_iter(column_names.iter().map(|name| quote_name(name))).join(", ");
        let relation =
            Vec::from_iter(table.schema.iter().chain([&table.name]).map(|name| quote_name(name))).join(".");
        let (resolver, sql) =
            (Resolver::new(self, Purpose::Describe)?, format!("SELECT {columns} FROM {relation}"));
        resolver.plan_query(resolver.bind_sql(&sql, &[], BindingMode::Query).await?).await.map(drop)
    }

    pub(crate) async fn resolve_target(
        &self,
        resolver: &Resolver<'_>,
        name: &TargetName,
        privileges: Privileges,
    ) -> Result<WriteTarget> {
        let namespace = resolver.get_namespace().await?;
        let key = namespace.find_changeable_relation(&name.table, true).await?;
        let key = key.ok_or_else(|| name.table.build_missing_error())?;
        let schema_name = namespace.catalog.get_schema_name(key.schema_id).unwrap_or_default();
        self.audit.relation_names.lock().insert(format!("{schema_name}.{}", key.name));
        let relation = get_permitted_relation(&namespace.catalog, &self.identity, &key, privileges)?;
        let columns = get_writable_columns(&key.name, relation)?;
        let listed_indexes = find_listed_indexes(&key.name, columns, &name.column_names)?;
        Ok(WriteTarget {
            privileges,
            ..resolver.build_target(key, relation.id, columns.to_vec(), listed_indexes).await?
        })
    }
}

impl Resolver<'_> {
    pub async fn build_target(
        &self,
        key: RelationKey,
        relation_id: RelationId,
        columns: Vec<Column>,
        listed_indexes: Vec<usize>,
    ) -> Result<WriteTarget> {
        let (mut trees, mut defaults) = (HashMap::new(), Vec::new());
        for column in &columns {
            let (tree, compiled) = match &column.default_sql {
                Some(sql) => Some(self.compile_default(column, sql).await?).unzip(),
                None => (None, None),
            };
            trees.extend(tree.map(|tree| (column.name.clone(), tree)));
            defaults.push(compiled);
        }
        let schema = Schema::new(Vec::from_iter(columns.iter().map(build_field))).into();
        Ok(WriteTarget {
            key,
            relation_id,
            privileges: Privileges::INSERT,
            insertion: InsertionTarget { schema, listed_indexes, defaults: trees, change: None },
            settings: self.get_input_settings(),
            defaults,
            constraints: list_constraints(&columns),
            columns,
            converters: Mutex::default(),
            cast_types: Mutex::default(),
        })
    }

    pub(super) fn get_input_settings(&self) -> InputSettings {
        let times = self.state.config().get_extension::<SessionTimes>().expect("a resolver sets the times");
        let now =
            times.transaction_start.duration_since(UNIX_EPOCH).ok().map(|elapsed| elapsed.as_micros() as i64);
        let date_input = DateInput { field_order: times.field_order, now, ..DateInput::default() };
        InputSettings { time_zone: get_time_zone(self.state.config_options()), date_input }
    }
}

impl WriteTarget {
    pub fn has_inferred_scale(&self) -> bool {
        self.columns.iter().any(|column| column.has_inferred_scale)
    }

    /// Returns the columns of the files that the statement writes.
    pub fn get_written_columns(&self) -> &[Column] {
        let writes_rows = self.insertion.change.as_ref().is_none_or(|change| change.clauses.writes_rows());
        if writes_rows { &self.columns } else { &[] }
    }

    /// Returns a plan that starts with the columns of [`Self::get_written_columns`].
    pub async fn plan_rows(&self, resolver: &Resolver<'_>, query: BoundQuery) -> Result<Arc<LogicalPlan>> {
        let plan = resolver
            .plan_query(BoundQuery { insertion_target: Some(self.insertion.clone()), ..query })
            .await?;
        // A file with another type would make the whole table unreadable.
        let (plan_schema, table_schema) =
            (get_result_schema(&resolver.state, &plan).await?, &self.insertion.schema);
        if !plan_schema.fields().starts_with(&table_schema.fields()[..self.get_written_columns().len()]) {
            bail!(Internal, "the plan of a write has the columns {plan_schema}, instead of {table_schema}");
        }
        Ok(plan)
    }

    pub async fn resolve_type(&self, resolver: &Resolver<'_>, sql_type: &str) -> Result<DataType> {
        if let Some(data_type) = self.cast_types.lock().get(sql_type) {
            return Ok(data_type.clone());
        }
        let data_type = resolver.build_field("", sql_type).await?.data_type().clone();
        Ok(self.cast_types.lock().entry(sql_type.into()).or_insert(data_type).clone())
    }

    pub fn get_converter(&self, types: Vec<DataType>) -> Result<Arc<TextConverter>> {
        let mut converters = self.converters.lock();
        if !converters.contains_key(&types) {
            converters.insert(types.clone(), TextConverter::new(types.clone(), &self.settings)?.into());
        }
        Ok(converters[&types].clone())
    }

    pub fn compute_defaults(&self, column_index: usize, row_count: usize) -> Result<ArrayRef> {
        match &self.defaults[column_index] {
            Some(default) => default.evaluate(&Batch::new(Vec::new(), row_count)),
            None => Ok(new_null_array(self.insertion.schema.field(column_index).data_type(), row_count)),
        }
    }

    /// Estimates the size of one row's defaults, other than those of the columns at `given_indexes`.
    pub fn estimate_default_bytes(&self, given_indexes: &[usize]) -> usize {
        let measure_default = |default: &CompiledExpr| {
            // An error is reported for the first row that needs the default.
            let samples =
                (0..DEFAULT_SAMPLE_COUNT).flat_map(|_| default.evaluate(&Batch::new(Vec::new(), 1)));
            samples.map(|value| Batch::new(vec![value], 1).get_decoded_bytes()).max().unwrap_or(0)
        };
        let defaults = self.defaults.iter().enumerate().filter(|(index, _)| !given_indexes.contains(index));
        defaults.filter_map(|(_, default)| default.as_ref()).map(measure_default).sum()
    }

    /// Returns how many rows to put in one batch, if each gets defaults of `default_bytes`.
    pub fn count_batch_rows(&self, default_bytes: usize) -> usize {
        count_batch_rows(self.columns.len()).min(MAX_BATCH_DEFAULT_BYTES.div_ceil(default_bytes.max(1)))
    }

    /// Adds the other columns to `arrays`, which are those of the statement, and enforces the constraints.
    /// `locate_error` gets the index of a row that violates one.
    pub fn complete_rows(
        &self,
        arrays: Vec<ArrayRef>,
        locate_error: impl Fn(usize, Error) -> Error,
    ) -> Result<Batch> {
        let row_count = arrays[0].len();
        let mut listed_arrays: HashMap<_, _> =
            self.insertion.list_indexes(arrays.len())?.into_iter().zip(arrays).collect();
        let build_array =
            |index| listed_arrays.remove(&index).map_or_else(|| self.compute_defaults(index, row_count), Ok);
        let columns = (0..self.columns.len()).map(build_array).collect::<Result<_>>()?;
        self.check_rows(columns).map_err(|(row, error)| locate_error(row, error))
    }

    /// Enforces the constraints on `columns`, which are all of the table's. An error comes with the index of its row.
    pub fn check_rows(&self, columns: Vec<ArrayRef>) -> Result<Batch, (usize, Error)> {
        let row_count = columns[0].len();
        let batch = enforce_constraints(Batch::new(columns, row_count), &self.constraints)?;
        check_row_sizes(&batch).map(|()| batch)
    }
}
