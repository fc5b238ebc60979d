//! Statements that write outside the store: to Iceberg tables, Delta tables and directories of Parquet files.
//!
//! ```text
//! targets       finds the table that a statement names, and prepares its format's LakeWrite (permissions)
//! creation      CREATE TABLE (directory: without a log); removal: DROP TABLE
//! files         has the workers write the files, verifies them, and deletes them unless they are committed
//! transactions  commits at once, or with the transaction
//! ```

mod creation;
mod directory;
mod files;
mod permissions;
mod removal;
mod targets;
mod transactions;

use plimsoll_protocol::{Result, bail};

pub use self::transactions::LakeCommit;
use crate::command::{Command, Insertion};
use crate::query::Execution;

impl Execution<'_> {
    /// Returns the command tag, or `None` if `command` writes only to the store, or is refused there.
    pub async fn run_lake_command(&self, command: &Command) -> Result<Option<String>> {
        match command {
            Command::Insert(insertion) => self.insert_lake_rows(insertion).await,
            Command::Drop(command) => self.drop_iceberg_table(command).await,
            Command::CopyToDirectory { query, location, partition_names } => {
                self.copy_to_directory(query, location, partition_names).await.map(Some)
            }
            _ => self.create_lake_table(command).await,
        }
    }

    async fn insert_lake_rows(&self, insertion: &Insertion) -> Result<Option<String>> {
        let Some((write, target)) =
            self.session.prepare_lake_append(&self.resolver, &insertion.target).await?
        else {
            return Ok(None);
        };
        if insertion.returning.is_some() {
            bail!(Unsupported, "RETURNING is not supported for an Iceberg or Delta table");
        }
        self.session.check_lake_transaction()?;
        let plan = target.plan_rows(&self.resolver, self.bind_query(&insertion.query).await?).await?;
        self.check_restricted_target(&insertion.target.table, &write.data_url).await?;
        let row_count = self.write_lake_rows(write, Some(plan), "").await?;
        Ok(Some(format!("INSERT 0 {row_count}")))
    }
}
