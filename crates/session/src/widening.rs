//! A statement that fails on the type of an unsampled file runs again as a new query, with that column widened.
//!
//! No other statement gets the wider type, since it could change an answer or fail on another file.

use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_pgformat::Parameter;
use plimsoll_protocol::{Error, ErrorKind, Result};
use plimsoll_table::{Table, WidenedColumn};

use crate::command::{Command, Statement};
use crate::{Interrupt, Response, Session};

/// Each run may find only the next wider type of a column.
const MAX_RUN_COUNT: usize = 8;

/// The state of one run of a statement.
#[derive(Default)]
pub struct Widening {
    pub columns: Vec<WidenedColumn>,
    sampled_tables: Mutex<Vec<Arc<Table>>>,
}

impl Widening {
    fn new(columns: Vec<WidenedColumn>) -> Arc<Self> {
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
    pub(crate) async fn execute_data_statement(
        &self,
        statement: &Statement,
        parameters: &[Parameter],
        interrupt: &Interrupt,
    ) -> Result<Response> {
        let max_run_count = match &statement.command {
            Command::Query(_)
            | Command::CopyToClient { .. }
            | Command::Explain { .. }
            | Command::CopyToFile { .. }
            | Command::CopyToDirectory { .. }
            | Command::CreateTable { .. }
            | Command::Insert(_)
            | Command::ChangeRows(_) => MAX_RUN_COUNT,
            _ => 1,
        };
        let (mut columns, mut run_count) = (Vec::new(), 0);
        loop {
            let widening = Widening::new(columns.clone());
            let outcome = self.run_data_statement(statement, parameters, interrupt, &widening).await;
            run_count += 1;
            let error = match outcome {
                Err(error) if matches!(error.kind, ErrorKind::TypeMismatch | ErrorKind::InvalidData) => error,
                outcome => return outcome,
            };
            let wider_columns =
                interrupt.run(async { Ok(widening.find_wider_columns(&error).await) }).await?;
            if wider_columns.is_empty() || run_count >= max_run_count {
                return Err(error);
            }
            columns.extend(wider_columns);
        }
    }
}
