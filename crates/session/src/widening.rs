//! A statement that fails on the type of an unsampled file runs again as a new query, with that column widened.
//!
//! No other statement gets the wider type, since it could change an answer or fail on another file.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_pgformat::Parameter;
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_table::{Table, WidenedColumn};

use crate::command::{Command, Query, Statement};
use crate::{Interrupt, Response, Session};

/// Each run may find only the next wider type of a column.
const MAX_RUN_COUNT: usize = 8;

/// The state of one run of a statement.
#[derive(Default)]
pub struct Widening {
    pub columns: Vec<WidenedColumn>,
    sampled_tables: Mutex<Vec<Arc<Table>>>,
}

/// The session's last query that was widened, by the hash of its text. A client that had described it prepares it again.
pub type WidenedQuery = Option<(u64, Vec<WidenedColumn>)>;

fn hash_query(query: &Query) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(&query.sql)
}

impl Widening {
    pub fn new(columns: Vec<WidenedColumn>) -> Arc<Self> {
        Arc::new(Self { columns, ..Self::default() })
    }

    pub fn record_table(&self, table: &Arc<Table>) {
        if table.get_definition().may_lack_columns {
            self.sampled_tables.lock().push(table.clone());
        }
    }

    async fn find_wider_columns(&self, error: &Error) -> Vec<WidenedColumn> {
        let (tables, mut columns) = (std::mem::take(&mut *self.sampled_tables.lock()), Vec::new());
        for table in tables {
            columns.extend(table.find_wider_columns(error).await);
        }
        columns
    }
}

impl Session {
    pub(crate) fn list_widened_columns(&self, query: &Query) -> Vec<WidenedColumn> {
        let widened = self.widened_query.lock();
        let widened = widened.as_ref().filter(|(hash, _)| *hash == hash_query(query));
        widened.map(|(_, columns)| columns.clone()).unwrap_or_default()
    }

    pub(crate) async fn execute_data_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let (described_query, max_run_count) = match &statement.command {
            Command::Query(query) | Command::CopyToClient { query, .. } => (Some(query), MAX_RUN_COUNT),
            Command::Explain { .. }
            | Command::CopyToFile { .. }
            | Command::CreateTable { .. }
            | Command::Insert(_) => (None, MAX_RUN_COUNT),
            _ => (None, 1),
        };
        let mut columns = described_query.map(|query| self.list_widened_columns(query)).unwrap_or_default();
        let (mut is_retained, mut run_count) = (!columns.is_empty(), 0);
        loop {
            let widening = Widening::new(columns.clone());
            let outcome = self.run_data_statement(statement, parameters, interrupt, &widening).await;
            run_count += 1;
            let error = match outcome {
                Err(error) if matches!(error.kind, ErrorKind::TypeMismatch | ErrorKind::InvalidData) => error,
                outcome => {
                    if let Some(query) = described_query.filter(|_| !columns.is_empty()) {
                        *self.widened_query.lock() = outcome.is_ok().then(|| (hash_query(query), columns));
                    }
                    return outcome;
                }
            };
            // With other parameters, the query may read other files, which need the inferred types.
            if std::mem::take(&mut is_retained) {
                (*self.widened_query.lock(), columns) = (None, Vec::new());
                continue;
            }
            let wider_columns =
                interrupt.run(async { Ok(widening.find_wider_columns(&error).await) }).await?;
            if wider_columns.is_empty() || run_count >= max_run_count {
                return Err(error);
            }
            columns.extend(wider_columns);
        }
    }
}
