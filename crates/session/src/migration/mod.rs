//! The steps of a store's migration from format 1 that need the SQL front end or the Parquet reader.

mod output_names;

use std::time::Duration;

use plimsoll_budget::PlanningBudget;
use plimsoll_protocol::Result;
use plimsoll_store::{Column, DataFiles, OutputNaming, RelationConverter, Store};

use crate::Service;
use crate::managed_table::build_columns;

const CHECKSUM_RETRY_INTERVAL: Duration = Duration::from_secs(60);

impl RelationConverter for Service {
    async fn infer_columns(&self, table_name: &str, files: &DataFiles) -> Result<Vec<Column>> {
        let schema = self
            .open_managed_files(None, table_name, &[], &Default::default(), files.clone())
            .await?
            .schema();
        let names = Vec::from_iter(schema.fields().iter().map(|field| field.name().clone()));
        // Format 1 did not record which scales were declared, so no inserted value is rounded.
        build_columns(&names, &schema, |_| false)
    }

    async fn alias_outputs(&self, sql: &str, naming: OutputNaming) -> Result<String> {
        let (budget, sql) = (PlanningBudget::new(&self.memory.statements), sql.to_owned());
        budget.run_parsing_task(sql.len(), move || output_names::alias_outputs(&sql, naming.clone())).await
    }
}

pub async fn run_checksum_migration(store: Store) {
    while let Err(error) = store.add_missing_checksums().await {
        tracing::warn!("cannot add checksums to a table of an earlier release: {error}");
        tokio::time::sleep(CHECKSUM_RETRY_INTERVAL).await;
    }
}
