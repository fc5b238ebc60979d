//! Collects the rows of a transaction's consecutive small `INSERT`s, as `executemany` sends them, into one file for each table.
//!
//! Each statement converts and checks its own rows. They are written before any other statement runs, and before the commit.

use std::sync::Arc;

use futures::{TryStreamExt, stream};
use plimsoll_budget::Charge;
use plimsoll_page::Batch;
use plimsoll_pgformat::Parameter;
use plimsoll_protocol::{Result, bail};
use plimsoll_store::Column;

use super::WriteTarget;
use super::insertion::format_insert_tag;
use crate::Session;
use crate::command::{Command, Insertion, Statement, TargetName};
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};

/// Beyond this the buffer is written. A statement with more writes its rows itself.
const MAX_BUFFER_BYTES: usize = 4 << 20;
const MAX_TARGET_COUNT: usize = 16;
/// This many batches are joined into one, since a batch of one row is mostly overhead.
const JOINED_BATCH_COUNT: usize = 64;
/// The fraction of the sessions' pool that buffers leave free.
const BUFFER_HEADROOM: f64 = 0.5;

#[derive(Default)]
pub struct InsertBuffer {
    targets: Vec<CachedTarget>,
    tables: Vec<BufferedTable>,
}

/// Saves each further statement a request to the store. One request before the write validates all of them.
struct CachedTarget {
    name: TargetName,
    target: Arc<WriteTarget>,
    /// Whether a statement has used it without reading the catalog.
    is_reused: bool,
}

pub struct BufferedTable {
    /// That of the first statement, under which the write is listed.
    sql: Arc<str>,
    target: Arc<WriteTarget>,
    joined_batches: Vec<Batch>,
    recent_batches: Vec<Batch>,
    byte_count: usize,
    charge: Charge,
}

impl std::fmt::Debug for BufferedTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.target.key.fmt(formatter)
    }
}

fn count_bytes(batch: &Batch) -> usize {
    batch.get_buffer_bytes().max(batch.get_decoded_bytes()) + batch.get_overhead_bytes()
}

impl BufferedTable {
    fn push_batch(&mut self, batch: Batch) -> Result<()> {
        self.byte_count += count_bytes(&batch);
        self.recent_batches.push(batch);
        if self.recent_batches.len() == JOINED_BATCH_COUNT {
            let joined = Batch::concatenate(&self.recent_batches)?.copy_rows()?;
            self.byte_count += count_bytes(&joined);
            self.byte_count -= self.recent_batches.drain(..).map(|batch| count_bytes(&batch)).sum::<usize>();
            self.joined_batches.push(joined);
        }
        Ok(())
    }
}

/// Returns whether a default of `target` may have been compiled to the start time of its statement.
fn may_read_statement_time(target: &WriteTarget) -> bool {
    let mut defaults =
        target.columns.iter().flat_map(|column| &column.default_sql).map(|sql| sql.to_ascii_lowercase());
    defaults.any(|sql| sql.contains("statement_timestamp") || sql.contains("clock_timestamp"))
}

/// Returns whether a statement that is valid for `earlier` stores the same values in the same columns of `later`.
fn is_equivalent_target(earlier: &WriteTarget, later: &WriteTarget) -> bool {
    let is_same_column = |(earlier, later): (&Column, &Column)| {
        (earlier.id, &earlier.default_sql) == (later.id, &later.default_sql)
    };
    earlier.relation_id == later.relation_id
        && earlier.insertion.listed_indexes == later.insertion.listed_indexes
        && earlier.columns.len() <= later.columns.len()
        && earlier.columns.iter().zip(&later.columns).all(is_same_column)
}

impl Session {
    /// Returns the command tag, or `None` if `insertion` must run as a query. Nothing has changed then.
    pub(crate) async fn buffer_insertion(
        &mut self,
        statement: &Statement,
        insertion: &Insertion,
        parameters: &[Parameter],
    ) -> Result<Option<String>> {
        if self.transaction.is_none()
            || self.get_settings().is_read_only()
            || !insertion.is_values_list
            || insertion.returning.is_some()
        {
            return Ok(None);
        }
        let outcome = self.interrupt.run(Box::pin(self.collect_values(insertion, parameters))).await;
        let Some((target, batches)) =
            outcome.inspect_err(|error| self.record_failure(&statement.sql, error))?
        else {
            return Ok(None);
        };
        let InsertBuffer { targets, tables } = &mut self.insert_buffer;
        match targets.iter_mut().find(|cached| Arc::ptr_eq(&cached.target, &target)) {
            Some(cached) => cached.is_reused = true,
            None if may_read_statement_time(&target) => {}
            None => targets.push(CachedTarget {
                name: insertion.target.clone(),
                target: target.clone(),
                is_reused: false,
            }),
        }
        let is_other = |table: &&BufferedTable| {
            table.target.relation_id != target.relation_id || table.target.columns != target.columns
        };
        let table_index = tables.iter().take_while(is_other).count();
        if table_index == tables.len() {
            tables.push(BufferedTable {
                sql: statement.sql.clone(),
                target,
                joined_batches: Vec::new(),
                recent_batches: Vec::new(),
                byte_count: statement.sql.len(),
                charge: self.account.create_charge(),
            });
        }
        let (table, row_count) =
            (&mut tables[table_index], batches.iter().map(|batch| batch.row_count as u64).sum());
        batches.into_iter().try_for_each(|batch| table.push_batch(batch))?;
        if table
            .charge
            .resize(table.byte_count)
            .and_then(|()| self.account.check_headroom(BUFFER_HEADROOM))
            .is_err()
            || tables.iter().map(|table| table.byte_count).sum::<usize>() > MAX_BUFFER_BYTES
            || targets.len().max(tables.len()) > MAX_TARGET_COUNT
        {
            self.write_buffered_rows().await?;
        }
        Ok(Some(format_insert_tag(row_count)))
    }

    async fn collect_values(
        &self,
        insertion: &Insertion,
        parameters: &[Parameter],
    ) -> Result<Option<(Arc<WriteTarget>, Vec<Batch>)>> {
        let resolver = Resolver::new(self, Purpose::Run(None))?;
        // An error counts only for the current definition, which may have a further column or fewer constraints.
        if let Some(cached) =
            self.insert_buffer.targets.iter().rfind(|cached| cached.name == insertion.target)
            && let Ok(rows) = self.convert_values(&resolver, insertion, &cached.target, parameters).await
        {
            return Ok(rows.map(|batches| (cached.target.clone(), batches)));
        }
        if Box::pin(self.prepare_lake_append(&resolver, &insertion.target)).await?.is_some() {
            return Ok(None);
        }
        let target =
            Arc::new(self.resolve_target(&resolver, &insertion.target, insertion.get_privileges()).await?);
        let rows = self.convert_values(&resolver, insertion, &target, parameters).await?;
        Ok(rows.map(|batches| (target, batches)))
    }

    async fn convert_values(
        &self,
        resolver: &Resolver<'_>,
        insertion: &Insertion,
        target: &Arc<WriteTarget>,
        parameters: &[Parameter],
    ) -> Result<Option<Vec<Batch>>> {
        // The write would change a column's type, which a `Describe` must see.
        if target.has_inferred_scale() {
            return Ok(None);
        }
        let Some(mut rows) = self.compute_values(resolver, insertion, target, parameters).await? else {
            return Ok(None);
        };
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while let Some(batch) = rows.try_next().await? {
            byte_count += batch.get_decoded_bytes();
            if byte_count > MAX_BUFFER_BYTES {
                return Ok(None);
            }
            batches.push(batch.copy_rows()?);
        }
        Ok(Some(batches))
    }

    /// Fails if a statement may have started after another transaction changed the definition that it used.
    async fn validate_targets(&self, targets: &[CachedTarget]) -> Result<()> {
        let resolver = Resolver::new(self, Purpose::Run(None))?;
        for CachedTarget { name, target, .. } in targets.iter().filter(|cached| cached.is_reused) {
            let is_valid =
                match self.resolve_target(&resolver, name, plimsoll_store::Privileges::INSERT).await {
                    Ok(current) => is_equivalent_target(target, &current),
                    Err(error) if error.kind.get_sqlstate().starts_with("42") => false,
                    Err(error) => return Err(error),
                };
            if !is_valid {
                bail!(
                    SourceChanged,
                    "another transaction has changed the definition of table \"{}\" while rows were added to it",
                    target.key.name
                );
            }
        }
        Ok(())
    }

    /// A failure loses the rows, so it fails the transaction.
    pub(crate) async fn write_buffered_rows(&mut self) -> Result<()> {
        self.check_transaction()?;
        let InsertBuffer { targets, tables } = std::mem::take(&mut self.insert_buffer);
        if targets.iter().any(|cached| cached.is_reused) {
            let outcome = self.interrupt.run(Box::pin(self.validate_targets(&targets))).await;
            outcome.inspect_err(|_| self.fail_transaction())?;
        }
        for table in tables {
            let statement =
                Statement { sql: table.sql.clone(), command: Command::WriteBufferedRows(table.into()) };
            let outcome = Box::pin(self.execute_data_statement(&statement, &[], &self.interrupt)).await;
            outcome.inspect_err(|_| self.fail_transaction())?;
        }
        Ok(())
    }
}

impl Execution<'_> {
    /// Returns the command tag.
    pub async fn write_buffered_table(&self, table: &BufferedTable) -> Result<String> {
        let batches =
            Vec::from_iter(table.joined_batches.iter().chain(&table.recent_batches).cloned().map(Ok));
        let written = self.write_batches(&table.target, stream::iter(batches)).await?;
        self.append_files(&table.target, written).await.map(format_insert_tag)
    }
}
