//! A new directory of Parquet files in Hive's layout. It is written under a hidden name beside its own, and then renamed.

use std::sync::Arc;

use datafusion::logical_expr::LogicalPlan;
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_storage::is_local;
use plimsoll_table::{
    Committer, DEFAULT_FILE_BYTES, FileLayout, LakeWrite, MetadataStorage, NewTable, PartitionTransform,
};

use super::creation::define_table;
use crate::command::Query;
use crate::query::Execution;

const STAGING_PREFIX: &str = ".plimsoll-";

struct DirectoryCommitter {
    storage: MetadataStorage,
    parent_url: String,
    url: String,
}

fn build_exists_error(url: &str) -> Error {
    error!(DuplicateFile, "{url} already exists, and an export never overwrites")
}

#[async_trait::async_trait]
impl Committer for DirectoryCommitter {
    async fn commit_files(&self, directory_name: &str, files: &[WrittenFile]) -> Result<()> {
        let staging_url = format!("{}/{directory_name}", self.parent_url);
        // An earlier attempt may still be writing to its own directory.
        let attempt = files.first().and_then(|file| file.path.split('/').next()).unwrap_or("empty");
        let source_url = format!("{staging_url}/{attempt}");
        self.storage.write_file(&format!("{source_url}/_SUCCESS"), Default::default()).await?;
        if !self.storage.rename_directory(&source_url, &self.url).await? {
            return Err(build_exists_error(&self.url));
        }
        _ = self.storage.delete_directory(&staging_url).await;
        Ok(())
    }
}

impl Execution<'_> {
    /// Fails unless a directory may be created at `location`, and returns its URL.
    pub(super) async fn resolve_new_directory(&self, location: &str) -> Result<String> {
        let (storage, url) = (
            &self.session.service.storage,
            self.session.resolve_export(location.trim_end_matches('/')).await?,
        );
        if !is_local(&url) {
            bail!(
                Unsupported,
                "a directory cannot appear in a bucket at one instant; write one file, or a Delta or Iceberg table"
            );
        }
        if storage.describe_file(&url).await?.is_some() || storage.preview_directory(&url).await?.is_some() {
            return Err(build_exists_error(&url));
        }
        Ok(url)
    }

    /// Returns the row count.
    pub(super) async fn write_directory(
        &self,
        url: &str,
        table: &NewTable,
        plan: Option<Arc<LogicalPlan>>,
    ) -> Result<u64> {
        let parent_url = url.rsplit_once('/').unwrap_or_default().0.to_owned();
        let storage = self.session.service.storage.clone();
        let write = LakeWrite {
            layout: FileLayout::from_directory_table(table)?,
            data_url: parent_url.clone(),
            target_file_bytes: DEFAULT_FILE_BYTES,
            committer: Box::new(DirectoryCommitter { storage, parent_url, url: url.into() }),
        };
        self.write_lake_rows(write, plan, STAGING_PREFIX).await
    }

    /// Returns the command tag.
    pub(super) async fn copy_to_directory(
        &self,
        query: &Query,
        location: &str,
        partition_names: &[String],
    ) -> Result<String> {
        self.session.check_lake_transaction()?;
        let (url, plan) = (self.resolve_new_directory(location).await?, self.plan_logically(query).await?);
        self.session.check_lake_writer().await?;
        self.check_unrestricted_source()?;
        let partitioning =
            Vec::from_iter(partition_names.iter().map(|name| (name.clone(), PartitionTransform::Identity)));
        let table = define_table(self.list_result_columns(&plan, &[]).await?, &partitioning)?;
        Ok(format!("COPY {}", self.write_directory(&url, &table, Some(plan)).await?))
    }
}
