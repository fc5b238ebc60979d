//! `query_result('QUERY_ID')`: a saved result as a relation.
//!
//! `SELECT *` of it streams from the store, in order, and needs no worker. Any other query reads it as a
//! table: from memory if it is small, and otherwise from a temporary Parquet copy.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::TableReference;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, Ident, SetExpr, TableAlias, TableFactor};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use plimsoll_planner::convert_error;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_store::{DataFiles, Manifest, Outcome};

use crate::binding::get_string_argument;
use crate::export::{check_parquet_types, estimate_footer_bytes, is_parquet_type, write_parquet};
use crate::managed_table::build_columns;
use crate::namespace::quote_name;
use crate::{RowStream, Session};

/// The schema in which each saved result is a table, named by its query id.
pub const RESULT_SCHEMA: &str = "saved_result";
const FUNCTION_NAME: &str = "query_result";
/// Names the table in which a result has text for the types that Parquet lacks.
const TEXT_SUFFIX: &str = " as text";
const MAX_MEMORY_TABLE_VALUES: u64 = 8192;
const MAX_MEMORY_TABLE_BYTES: u64 = 1 << 20;

/// Turns a call of `query_result` into a reference to a table.
pub fn bind_result_call(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, args: args @ Some(_), alias, .. } = factor else { return Ok(()) };
    if !name.to_string().eq_ignore_ascii_case(FUNCTION_NAME) {
        return Ok(());
    }
    let argument = args.as_ref().and_then(|args| get_string_argument(&args.args));
    let query_id: QueryId = argument
        .ok_or_else(|| error!(InvalidArgument, "query_result takes one query id as a string"))?
        .parse()?;
    *name = vec![Ident::new(RESULT_SCHEMA), Ident::with_quote('"', query_id.to_string())].into();
    *args = None;
    alias.get_or_insert(TableAlias {
        explicit: true,
        name: Ident::new(FUNCTION_NAME),
        columns: Vec::new(),
        at: None,
    });
    Ok(())
}

/// Returns the query id if `statement` is `SELECT *` of a result, under any alias that renames no column.
pub fn find_whole_result(statement: &Statement, references: &[TableReference]) -> Option<QueryId> {
    let name = references.iter().find(|reference| reference.schema() == Some(RESULT_SCHEMA))?.table();
    let Statement::Statement(tree) = statement else { return None };
    let ast::Statement::Query(query) = &**tree else { return None };
    let (mut body, mut depth) = (&*query.body, 0);
    while let SetExpr::Query(inner) = body {
        (body, depth) = (&inner.body, depth + 1);
    }
    let TableFactor::Table { alias: Some(alias), .. } = &body.as_select()?.from.first()?.relation else {
        return None;
    };
    // Comparing the text excludes every other clause.
    let (text, opening, closing) = (statement.to_string(), "(".repeat(depth), ")".repeat(depth));
    let is_whole = |wildcard: &str| {
        text == format!("{opening}SELECT {wildcard} FROM {RESULT_SCHEMA}.\"{name}\" {alias}{closing}")
    };
    name.parse()
        .ok()
        .filter(|_| alias.columns.is_empty() && (is_whole("*") || is_whole(&format!("{}.*", alias.name))))
}

impl Session {
    pub(crate) async fn read_manifest(&self, query_id: QueryId) -> Result<Arc<Manifest>> {
        let (store, identity) = (&self.service.store, self.read_current_identity().await?);
        if let Some(Outcome::Published(manifest)) = store.read_outcome(query_id).await? {
            let written_at = match manifest.user_created_at {
                None => store.read_outcome_time(query_id).await?.unwrap_or_default(),
                Some(_) => 0,
            };
            if identity.may_access_record(&manifest.user_name, manifest.user_created_at, written_at) {
                return Ok(manifest);
            }
        }
        bail!(
            UndefinedObject,
            "query {query_id} has no saved result: it has not finished, failed, has expired or is another user's"
        )
    }

    /// If Parquet cannot store a column of the result `name`, returns a query that restores it from its text.
    pub(crate) async fn build_restoring_sql(&self, name: &str) -> Result<Option<String>> {
        if name.ends_with(TEXT_SUFFIX) {
            return Ok(None);
        }
        let schema = make_names_unique(&self.read_manifest(name.parse()?).await?.schema);
        let items = schema.fields().iter().map(|field| {
            let column = quote_name(field.name());
            match field.data_type() {
                DataType::Null => format!("NULL AS {column}"),
                DataType::Interval(_) => format!("{column}::interval AS {column}"),
                _ => column,
            }
        });
        let sql = format!(
            "SELECT {} FROM {RESULT_SCHEMA}.\"{name}{TEXT_SUFFIX}\"",
            Vec::from_iter(items).join(", ")
        );
        Ok(schema.fields().iter().any(|field| !is_parquet_type(field.data_type())).then_some(sql))
    }

    /// `reader` is the query that will scan the table. Without one, only the table's schema is of use.
    pub(crate) async fn open_result_table(
        &self,
        name: &str,
        reader: Option<QueryId>,
    ) -> Result<Arc<dyn TableProvider>> {
        let (manifest, service) =
            (self.read_manifest(name.trim_end_matches(TEXT_SUFFIX).parse()?).await?, &self.service);
        let convert_field = |field: &Field| match is_parquet_type(field.data_type()) {
            true => field.clone(),
            false => Field::new(field.name(), DataType::Utf8View, true),
        };
        let fields = Vec::from_iter(
            make_names_unique(&manifest.schema).fields().iter().map(|field| convert_field(field)),
        );
        let schema = Arc::new(Schema::new(fields));
        // Only a Parquet table restores the scales of format 1.
        let scales = manifest.variable_scales.clone();
        let Some(reader) = reader else {
            return match scales.is_empty() {
                true => build_memory_table(schema, Vec::new()),
                false => self.open_temporary_files(&schema, &scales, Default::default()).await,
            };
        };
        let is_small = scales.is_empty()
            && manifest.get_byte_count() <= MAX_MEMORY_TABLE_BYTES
            && manifest.get_row_count() * schema.fields().len() as u64 <= MAX_MEMORY_TABLE_VALUES;
        let mut rows = RowStream::read_result(service, manifest).await?;
        rows.schema = schema.clone();
        if is_small {
            return build_memory_table(schema, rows.into_batches().try_collect().await?);
        }
        let footer_bytes = estimate_footer_bytes(&rows);
        let files =
            self.write_temporary_file(schema.clone(), rows.into_batches(), footer_bytes, reader).await?;
        self.open_temporary_files(&schema, &scales, files).await
    }

    /// Returns `rows` as a table that the workers can scan for as long as the query `reader` runs.
    pub(crate) async fn write_temporary_table(
        &self,
        rows: RowStream,
        reader: QueryId,
    ) -> Result<Arc<dyn TableProvider>> {
        let footer_bytes = estimate_footer_bytes(&rows);
        self.write_temporary_batches(rows.schema.clone(), rows.into_batches(), footer_bytes, reader).await
    }

    pub(crate) async fn write_temporary_batches(
        &self,
        schema: SchemaRef,
        batches: BoxStream<'_, Result<RecordBatch>>,
        footer_bytes: usize,
        reader: QueryId,
    ) -> Result<Arc<dyn TableProvider>> {
        let files = self.write_temporary_file(schema.clone(), batches, footer_bytes, reader).await?;
        self.open_temporary_files(&schema, &BTreeMap::new(), files).await
    }

    async fn write_temporary_file(
        &self,
        schema: SchemaRef,
        batches: BoxStream<'_, Result<RecordBatch>>,
        footer_bytes: usize,
        reader: QueryId,
    ) -> Result<DataFiles> {
        let service = &self.service;
        check_parquet_types(&schema)?;
        let reservation = service.memory.reserve_file_writer(footer_bytes).await?;
        let mut table = service.store.start_temporary_table(reader).await?;
        write_parquet(&mut table.upload, schema, batches, reservation).await?;
        Ok(Arc::new(vec![Arc::new(table.finish().await?)]))
    }

    async fn open_temporary_files(
        &self,
        schema: &Schema,
        variable_scales: &BTreeMap<String, String>,
        files: DataFiles,
    ) -> Result<Arc<dyn TableProvider>> {
        // The file has text for JSON, and for a nested `numeric` or `interval`.
        let names = Vec::from_iter(schema.fields().iter().map(|field| field.name().clone()));
        let columns = build_columns(&names, schema, |_| false)?;
        self.service.open_managed_files(None, "temporary copy", &columns, variable_scales, files).await
    }
}

/// The plan of a query holds the values that it reads from such a table.
pub fn build_memory_table(schema: SchemaRef, batches: Vec<RecordBatch>) -> Result<Arc<dyn TableProvider>> {
    Ok(Arc::new(MemTable::try_new(schema, vec![batches]).map_err(convert_error)?))
}

/// A result may repeat a column name, and a table may not, so repeats get their position as a suffix.
pub fn make_names_unique(schema: &SchemaRef) -> SchemaRef {
    let mut names: HashSet<_> = schema.fields().iter().map(|field| field.name().clone()).collect();
    let mut seen_names = HashSet::new();
    let fields = schema.fields().iter().zip(1..).map(|(field, position)| {
        let mut name = field.name().clone();
        if !seen_names.insert(field.name()) {
            while !names.insert(name.clone()) {
                name = format!("{name}_{position}");
            }
        }
        field.as_ref().clone().with_name(name)
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
