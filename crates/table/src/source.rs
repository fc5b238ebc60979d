//! The interface between a kind of table and the rest of the engine.

use std::sync::Arc;

use async_trait::async_trait;
use plimsoll_protocol::scan::ScanSpec;
use plimsoll_protocol::{Error, Result};

use crate::column::{NameUsage, TableDefinition};
use crate::lake::AntiJoin;
use crate::partition::PartitionFilter;
use crate::snapshot::TableSnapshot;
use crate::{MetadataStorage, WidenedColumn};

/// A table that has been opened for one statement, whose names and types are resolved before its files are chosen.
#[async_trait]
pub trait TableSource: Send + Sync {
    /// Returns the storage through which the snapshot's files are read.
    fn get_storage(&self) -> &MetadataStorage;

    fn get_definition(&self) -> &Arc<TableDefinition>;

    /// Returns the approximate rows of all partitions, once a snapshot has been taken.
    fn get_estimated_row_count(&self) -> f64;

    /// Returns whether `COPY TO` may have written all the sampled files.
    fn may_be_export(&self) -> bool {
        false
    }

    /// Returns the changes of inferred types with which a statement that has failed with `error` can read one more file.
    async fn find_wider_columns(&self, _error: &Error) -> Vec<WidenedColumn> {
        Vec::new()
    }

    /// Fails if any file has a column that the definition lacks, and that a natural join or an outer name of `usage`
    /// would have matched. Only a source that sets [`TableDefinition::may_lack_columns`] needs to implement it.
    async fn check_all_columns(&self, _usage: &NameUsage) -> Result<()> {
        Ok(())
    }

    /// Fails if `scans` use a declared column that no file has. [`Self::take_snapshot`] checks that too.
    async fn check_scanned_columns(&self, _scans: &[ScanSpec]) -> Result<()> {
        Ok(())
    }

    /// Returns the tables that a statement must read instead of this one, if it deletes rows by their values.
    async fn find_equality_deletes(&self) -> Result<Option<AntiJoin>> {
        Ok(None)
    }

    /// Returns every file that `request` needs, and possibly others, as of one state of the table. That state
    /// includes every commit and file that was complete before the source was opened.
    async fn take_snapshot(&self, request: &SnapshotRequest<'_>) -> Result<TableSnapshot>;

    /// Opens the table again, because a file of its snapshot was replaced or removed.
    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>>;
}

/// What a statement reads of a table.
pub struct SnapshotRequest<'a> {
    /// All its scans of the table, with their predicates pushed down.
    pub scans: &'a [ScanSpec],
    /// Whether any of `scans` may match a row of a partition.
    pub filter: PartitionFilter<'a>,
    /// It is set if `scans` have no predicate, and the statement uses only this many of their rows.
    pub row_limit: Option<u64>,
}
