//! `query_result('QUERY_ID')`: a saved result as a relation.
//!
//! `SELECT *` of it streams from the store, in order, and needs no worker. Any other query reads it as a
//! table: from memory if it is small, and otherwise from a temporary Parquet copy.

use std::sync::Arc;

use arrow::datatypes::{Schema, SchemaRef};
use datafusion::catalog::{MemTable, TableProvider};
use datafusion::common::TableReference;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{Ident, TableAlias, TableFactor};
use futures::TryStreamExt;
use plimsoll_planner::{ParquetTable, convert_error};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::Table;
use plimsoll_store::{FileUpload, Manifest, Outcome};

use crate::binding::get_string_argument;
use crate::export::{check_parquet_types, write_parquet};
use crate::{RowStream, Session};

/// The schema in which each saved result is a table, named by its query id.
pub const RESULT_SCHEMA: &str = "saved_result";
const FUNCTION_NAME: &str = "query_result";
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

/// Returns the query id if `statement` is `SELECT *` of a result.
pub fn find_whole_result(statement: &Statement, references: &[TableReference]) -> Option<QueryId> {
    let name = references.iter().find(|reference| reference.schema() == Some(RESULT_SCHEMA))?.table();
    let whole_sql = format!("SELECT * FROM {RESULT_SCHEMA}.\"{name}\" AS {FUNCTION_NAME}");
    name.parse().ok().filter(|_| statement.to_string() == whole_sql)
}

impl Session {
    pub(crate) async fn read_manifest(&self, query_id: QueryId) -> Result<Arc<Manifest>> {
        match self.service.store.read_outcome(query_id).await? {
            Some(Outcome::Published(manifest)) if self.identity.may_access(&manifest.user_name) => {
                Ok(manifest)
            }
            _ => bail!(
                UndefinedObject,
                "query {query_id} has no saved result: it has not finished, failed, has expired or is another user's"
            ),
        }
    }

    /// `reader` is the query that will scan the table. Without one, only the table's schema is of use.
    pub(crate) async fn open_result_table(
        &self,
        name: &str,
        reader: Option<QueryId>,
    ) -> Result<Arc<dyn TableProvider>> {
        let (manifest, service) = (self.read_manifest(name.parse()?).await?, &self.service);
        let schema = make_names_unique(&manifest.schema);
        let build_memory_table =
            |batches| MemTable::try_new(schema.clone(), vec![batches]).map_err(convert_error);
        let Some(reader) = reader else { return Ok(Arc::new(build_memory_table(Vec::new())?)) };
        let is_small = manifest.get_byte_count() <= MAX_MEMORY_TABLE_BYTES
            && manifest.get_row_count() * schema.fields().len() as u64 <= MAX_MEMORY_TABLE_VALUES;
        let mut rows = RowStream::read_result(service, manifest).await?;
        rows.schema = schema.clone();
        if is_small {
            return Ok(Arc::new(build_memory_table(rows.into_batches().try_collect().await?)?));
        }
        check_parquet_types(&schema)?;
        let reservation = service.memory.reserve_file_writer().await?;
        let url = service.store.create_temporary_url(reader);
        let mut upload = FileUpload::start(&service.storage, &url).await?;
        let outcome = write_parquet(&mut upload, rows, reservation).await;
        upload.finish(outcome).await?;
        Ok(Arc::new(ParquetTable::new(Table::open(&service.storage, &url).await?)))
    }
}

/// A result may repeat a column name, and a table may not, so repeats get their position as a suffix.
fn make_names_unique(schema: &SchemaRef) -> SchemaRef {
    let fields =
        schema.fields().iter().enumerate().map(|(index, field)| match schema.index_of(field.name()) {
            Ok(first) if first < index => {
                field.as_ref().clone().with_name(format!("{}_{}", field.name(), index + 1))
            }
            _ => field.as_ref().clone(),
        });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}
