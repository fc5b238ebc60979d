//! A commit outside the store cannot be atomic with any other. So a transaction may have one such statement, as its only
//! write and its last query, whose commit waits for `COMMIT`.

use futures::future::BoxFuture;
use plimsoll_protocol::{Result, bail};

use crate::Session;
use crate::command::{Command, TransactionCommand};

/// Dropping it before it is polled discards the statement.
pub type LakeCommit = BoxFuture<'static, Result<()>>;

impl Session {
    pub(super) fn check_lake_transaction(&self) -> Result<()> {
        if self.catalog_transaction.lock().get_step_count() > 0 {
            bail!(
                ActiveTransaction,
                "a write to an Iceberg or Delta table cannot commit atomically with the transaction's earlier writes"
            );
        }
        Ok(())
    }

    /// A replacement conflicts with the commits since its own start, and its query may read an earlier version.
    pub(super) fn check_lake_replacement(&self) -> Result<()> {
        if self.get_snapshot().is_some() {
            bail!(ActiveTransaction, "an Iceberg or Delta table cannot be replaced under REPEATABLE READ");
        }
        self.check_lake_transaction()
    }

    /// Fails if `command` could not see, or could not commit with, an earlier statement's write.
    pub(crate) fn check_pending_lake_commit(&self, command: &Command) -> Result<()> {
        match command {
            _ if self.lake_commit.lock().is_none() => Ok(()),
            Command::Transaction(command) if !matches!(command, TransactionCommand::Savepoint(_)) => Ok(()),
            Command::Set { .. } | Command::Reset(_) | Command::Show(_) => Ok(()),
            _ => bail!(
                ActiveTransaction,
                "only COMMIT or ROLLBACK can follow a write to an Iceberg table, a Delta table or a directory in a transaction"
            ),
        }
    }

    pub(super) async fn submit_lake_commit(&self, commit: LakeCommit) -> Result<()> {
        *self.lake_commit.lock() = Some(commit);
        if self.transaction.is_some() { Ok(()) } else { self.run_lake_commit().await }
    }

    pub(crate) async fn run_lake_commit(&self) -> Result<()> {
        let Some(commit) = self.lake_commit.lock().take() else { return Ok(()) };
        let committing = async {
            self.check_lake_writer().await?;
            self.interrupt.begin_commit(&self.service.commits)?;
            commit.await
        };
        self.interrupt.run(committing).await
    }
}
