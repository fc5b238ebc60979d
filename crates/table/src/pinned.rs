//! A table that keeps one snapshot for all statements of a `REPEATABLE READ` transaction.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use plimsoll_protocol::{Error, Result, bail};

use crate::column::{NameUsage, TableDefinition};
use crate::directory::apply_widening;
use crate::{AntiJoin, MetadataStorage, SnapshotRequest, Table, TableSnapshot, TableSource, WidenedColumn};

/// What a snapshot retains for one file, apart from its name.
const FILE_ENTRY_BYTES: usize = 128;

#[derive(Clone)]
pub struct PinnedTable {
    source: Arc<dyn TableSource>,
    definition: Arc<TableDefinition>,
    contents: Contents,
}

#[derive(Clone)]
enum Contents {
    Files(TableSnapshot),
    /// The tables of an [`AntiJoin`].
    AntiJoin {
        rows: Box<PinnedTable>,
        deletes: Vec<PinnedTable>,
    },
}

impl PinnedTable {
    /// Keeps the files that all partitions of `table` have now.
    pub async fn new(table: &Table) -> Result<Self> {
        let Some(AntiJoin { rows, deletes }) = table.find_equality_deletes().await? else {
            return Self::pin_files(table).await;
        };
        let deletes = try_join_all(deletes.iter().map(|table| Self::pin_files(table))).await?;
        Ok(Self::from_contents(
            table,
            Contents::AntiJoin { rows: Self::pin_files(&rows).await?.into(), deletes },
        ))
    }

    async fn pin_files(table: &Table) -> Result<Self> {
        let request = SnapshotRequest { scans: &[], filter: &|_| true, row_limit: None };
        Ok(Self::from_contents(table, Contents::Files(table.source.take_snapshot(&request).await?)))
    }

    fn from_contents(table: &Table, contents: Contents) -> Self {
        Self { source: table.source.clone(), definition: table.get_definition().clone(), contents }
    }

    pub fn open_table(&self) -> Arc<Table> {
        Table::from_source(Arc::new(self.clone()), None)
    }

    /// Returns the same files with `widened_columns`. `widened_table` has been opened with those, and finds further ones.
    pub fn widen_columns(mut self, widened_table: &Table, widened_columns: &[WidenedColumn]) -> Self {
        if let Contents::Files(snapshot) = &mut self.contents
            && self.definition.may_lack_columns
        {
            apply_widening(Arc::make_mut(&mut self.definition), widened_columns);
            (snapshot.definition, self.source) = (self.definition.clone(), widened_table.source.clone());
        }
        self
    }

    pub fn estimate_bytes(&self) -> usize {
        match &self.contents {
            Contents::Files(snapshot) => {
                let files = snapshot.get_groups().iter().flat_map(|group| &group.files);
                files.map(|file| FILE_ENTRY_BYTES + file.name.len()).sum()
            }
            Contents::AntiJoin { rows, deletes } => {
                deletes.iter().chain([&**rows]).map(Self::estimate_bytes).sum()
            }
        }
    }
}

#[async_trait]
impl TableSource for PinnedTable {
    fn get_storage(&self) -> &MetadataStorage {
        self.source.get_storage()
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        &self.definition
    }

    fn get_estimated_row_count(&self) -> f64 {
        self.source.get_estimated_row_count()
    }

    fn may_be_export(&self) -> bool {
        self.source.may_be_export()
    }

    async fn find_wider_columns(&self, error: &Error) -> Vec<WidenedColumn> {
        self.source.find_wider_columns(error).await
    }

    async fn check_all_columns(&self, usage: &NameUsage) -> Result<()> {
        self.source.check_all_columns(usage).await
    }

    async fn find_equality_deletes(&self) -> Result<Option<AntiJoin>> {
        let Contents::AntiJoin { rows, deletes } = &self.contents else { return Ok(None) };
        Ok(Some(AntiJoin {
            rows: rows.open_table(),
            deletes: deletes.iter().map(Self::open_table).collect(),
        }))
    }

    async fn take_snapshot(&self, request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        let Contents::Files(snapshot) = &self.contents else {
            bail!(Internal, "{} has equality deletes", self.definition.url)
        };
        self.source.check_scanned_columns(request.scans).await.map(|()| snapshot.clone())
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        let url = &self.definition.url;
        bail!(
            SourceChanged,
            "a file of {url} was replaced or removed after this transaction first read the table"
        )
    }
}
