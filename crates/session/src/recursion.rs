//! Runs the recursive CTEs of a statement before the statement itself. Each iteration is a query.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{Int64Array, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::TableProvider;
use datafusion::logical_expr::LogicalPlan;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use plimsoll_budget::Charge;
use plimsoll_planner::{Recursion, plan_local_query, prepare_recursions};
use plimsoll_protocol::{Result, bail};

use crate::RowStream;
use crate::export::{estimate_footer_bytes, is_parquet_type};
use crate::local::LOCAL_SHAPE;
use crate::query::Execution;
use crate::saved_result::build_memory_table;

const MAX_ITERATION_COUNT: usize = 10_000;
/// A plan holds rows up to this size. More become a temporary table.
const MAX_INLINE_BYTES: u64 = 256 << 10;
/// What a value needs in a plan, besides the bytes of a string.
const INLINE_VALUE_BYTES: u64 = 8;

/// The rows of the iterations so far.
#[derive(Default)]
struct ResultParts {
    tables: Vec<Arc<dyn TableProvider>>,
    batches: Vec<RecordBatch>,
    batch_bytes: u64,
    row_count: u64,
}

impl ResultParts {
    fn list_parts(&mut self) -> Result<Vec<Arc<dyn TableProvider>>> {
        let Some(schema) = self.batches.first().map(RecordBatch::schema) else {
            return Ok(self.tables.clone());
        };
        self.batches = vec![concat_batches(&schema, &self.batches)?];
        Ok([self.tables.clone(), vec![build_memory_table(schema, self.batches.clone())?]].concat())
    }
}

/// Returns `schema` with distinct names, and with text for the types that Parquet lacks.
fn build_stored_schema(schema: &Schema) -> Schema {
    Schema::new(Vec::from_iter(schema.fields().iter().enumerate().map(|(index, field)| {
        let data_type =
            if is_parquet_type(field.data_type()) { field.data_type() } else { &DataType::Utf8View };
        Field::new(format!("column{index}"), data_type.clone(), true)
    })))
}

/// Appends a column that numbers `rows`, starting with `next_index`.
fn append_row_indexes(
    rows: RowStream,
    mut next_index: i64,
) -> (SchemaRef, BoxStream<'static, Result<RecordBatch>>) {
    let index_field = Arc::new(Field::new("iteration", DataType::Int64, false));
    let schema = Arc::new(Schema::new([&rows.schema.fields()[..], &[index_field]].concat()));
    let batch_schema = schema.clone();
    let append_column = move |batch: Result<RecordBatch>| {
        let (_, mut columns, row_count) = batch?.into_parts();
        columns.push(Arc::new(Int64Array::from_iter_values((next_index..).take(row_count))));
        next_index += row_count as i64;
        Ok(RecordBatch::try_new(batch_schema.clone(), columns)?)
    };
    (schema, rows.into_batches().map(append_column).boxed())
}

fn estimate_inline_bytes(batch: &RecordBatch) -> u64 {
    let strings = batch.columns().iter().filter_map(|column| plimsoll_page::Strings::try_from_array(column));
    let string_bytes: usize =
        strings.map(|strings| strings.iterate_lengths_in(0..batch.num_rows()).sum::<usize>()).sum();
    (batch.num_rows() * batch.num_columns()) as u64 * INLINE_VALUE_BYTES + string_bytes as u64
}

impl Execution<'_> {
    /// Returns the session's charges for the rows that stay in memory.
    pub async fn run_recursions(&self, plan: &Arc<LogicalPlan>) -> Result<Vec<Charge>> {
        let mut charges = Vec::new();
        for recursion in prepare_recursions(&self.resolver.state, plan.clone()).await? {
            let mut charge = self.session.account.create_charge();
            self.run_recursion(&recursion, &mut charge).await?;
            charges.push(charge);
        }
        Ok(charges)
    }

    async fn run_recursion(&self, recursion: &Recursion, charge: &mut Charge) -> Result<()> {
        let query_id = self.handle.get_id();
        let (mut result, mut plan, mut total_bytes) = (ResultParts::default(), &recursion.initial_plan, 0);
        let (quota, mut reads_files) = (self.session.service.config.result_quota, recursion.reads_files);
        recursion.result_table.set_parts(vec![]);
        for iteration_index in 0..=MAX_ITERATION_COUNT {
            let (rows, byte_count) = self.run_iteration(plan, reads_files).await?;
            let mut rows = rows.charge_account(&self.session.account)?;
            let value_count = rows.count_remaining_rows() * (rows.schema.fields().len() as u64 + 1);
            // A recursive term with a UNION of its own can return rows for an empty working table.
            if rows.count_remaining_rows() == 0 && iteration_index > 0 {
                recursion.result_table.set_parts(result.list_parts()?);
                return Ok(());
            }
            total_bytes += byte_count;
            if total_bytes > quota.as_u64() {
                bail!(QuotaExceeded, "the rows of a recursive query exceed the result quota of {quota}");
            }
            rows.schema = Arc::new(build_stored_schema(&rows.schema));
            let footer_bytes = estimate_footer_bytes(&rows);
            let first_index = result.row_count as i64;
            result.row_count += rows.count_remaining_rows();
            let (schema, batches) = append_row_indexes(rows, first_index);
            let is_stored = byte_count.max(value_count * INLINE_VALUE_BYTES) > MAX_INLINE_BYTES;
            let part = if is_stored {
                self.session
                    .write_temporary_batches(schema.clone(), batches, footer_bytes, query_id)
                    .await
                    .inspect(|table| result.tables.push(table.clone()))?
            } else {
                charge.add_bytes(byte_count as usize)?;
                let batches: Vec<_> = batches.try_collect().await?;
                result.batch_bytes += batches.iter().map(estimate_inline_bytes).sum::<u64>();
                result.batches.extend_from_slice(&batches);
                build_memory_table(schema.clone(), batches)?
            };
            if result.batch_bytes > MAX_INLINE_BYTES {
                let rows = RowStream::from_batches(schema, std::mem::take(&mut result.batches));
                result.tables.push(self.session.write_temporary_table(rows, query_id).await?);
                result.batch_bytes = 0;
                charge.resize(byte_count as usize)?;
            }
            recursion.working_table.set_parts(vec![part]);
            let is_complete = recursion.row_limit.is_some_and(|row_limit| result.row_count >= row_limit);
            if recursion.is_distinct || is_complete {
                recursion.result_table.set_parts(result.list_parts()?);
            }
            if is_complete {
                return Ok(());
            }
            reads_files =
                recursion.reads_files || is_stored || recursion.is_distinct && !result.tables.is_empty();
            plan = &recursion.recursive_plan;
        }
        bail!(
            LimitExceeded,
            "a recursive query exceeds the limit of {MAX_ITERATION_COUNT} iterations; end it with a condition in its recursive term"
        )
    }

    /// Returns the rows of `plan`, and their size in bytes.
    async fn run_iteration(&self, plan: &Arc<LogicalPlan>, reads_files: bool) -> Result<(RowStream, u64)> {
        let (service, identity) = (&self.session.service, &self.session.identity);
        if !reads_files {
            let planned = plan_local_query(&self.resolver.state, plan.clone(), &LOCAL_SHAPE).await?;
            if let Some(rows) = service
                .local_executor
                .run_query(planned)
                .await
                .map_err(|error| self.resolver.redact_error(error))?
            {
                let byte_count = rows.resident_bytes as u64;
                return Ok((rows, byte_count));
            }
        }
        let description = format!("-- an iteration of the recursive query {}", self.handle.get_id());
        let handle = service.cluster.register_query(&identity.user_name, identity.created_at, &description);
        if self.resolver.reads_with_owner_rights.load(Relaxed) {
            handle.restrict_statistics();
        }
        let outcome = self.run_attempts(&handle, plan, self.build_client_spec()).await;
        service.record_query(handle.finish(outcome.as_ref().map(drop)));
        let manifest = outcome?.manifest;
        let byte_count = manifest.get_byte_count();
        Ok((RowStream::read_result(service, manifest).await?, byte_count))
    }
}
