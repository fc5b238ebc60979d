//! A table that keeps one snapshot for all statements of a `REPEATABLE READ` transaction.

use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use plimsoll_protocol::{Result, bail};

use crate::column::{NameUsage, TableDefinition};
use crate::{AntiJoin, MetadataStorage, SnapshotRequest, Table, TableSnapshot, TableSource};

struct PinnedSource {
    source: Arc<dyn TableSource>,
    contents: Contents,
}

enum Contents {
    Files(TableSnapshot),
    /// The pinned tables of an [`AntiJoin`].
    AntiJoin {
        rows: Arc<dyn TableSource>,
        deletes: Vec<Arc<dyn TableSource>>,
    },
}

impl Table {
    /// Returns a source that always has the files that all partitions have now.
    pub async fn pin_source(&self) -> Result<Arc<dyn TableSource>> {
        let Some(AntiJoin { rows, deletes }) = self.find_equality_deletes().await? else {
            return self.pin_files().await;
        };
        let deletes = try_join_all(deletes.iter().map(|table| table.pin_files())).await?;
        let contents = Contents::AntiJoin { rows: rows.pin_files().await?, deletes };
        Ok(Arc::new(PinnedSource { source: self.source.clone(), contents }))
    }

    async fn pin_files(&self) -> Result<Arc<dyn TableSource>> {
        let request = SnapshotRequest { scans: &[], filter: &|_| true, row_limit: None };
        let contents = Contents::Files(self.source.take_snapshot(&request).await?);
        Ok(Arc::new(PinnedSource { source: self.source.clone(), contents }))
    }
}

#[async_trait]
impl TableSource for PinnedSource {
    fn get_storage(&self) -> &MetadataStorage {
        self.source.get_storage()
    }

    fn get_definition(&self) -> &Arc<TableDefinition> {
        self.source.get_definition()
    }

    fn get_estimated_row_count(&self) -> f64 {
        self.source.get_estimated_row_count()
    }

    async fn check_all_columns(&self, usage: &NameUsage) -> Result<()> {
        self.source.check_all_columns(usage).await
    }

    async fn find_equality_deletes(&self) -> Result<Option<AntiJoin>> {
        let Contents::AntiJoin { rows, deletes } = &self.contents else { return Ok(None) };
        let open_table = |source: &Arc<dyn TableSource>| Table::from_source(source.clone(), None);
        Ok(Some(AntiJoin { rows: open_table(rows), deletes: deletes.iter().map(open_table).collect() }))
    }

    async fn take_snapshot(&self, request: &SnapshotRequest<'_>) -> Result<TableSnapshot> {
        let Contents::Files(snapshot) = &self.contents else {
            bail!(Internal, "{} has equality deletes", self.get_definition().url)
        };
        self.source.check_scanned_columns(request.scans).await.map(|()| snapshot.clone())
    }

    async fn reopen_source(&self) -> Result<Arc<dyn TableSource>> {
        let url = &self.get_definition().url;
        bail!(
            SourceChanged,
            "a file of {url} was replaced or removed after this transaction first read the table"
        )
    }
}
