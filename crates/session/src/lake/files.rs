//! The data files of one statement. They are in a new directory with a unique name, so all there is its own.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use plimsoll_budget::Reservation;
use plimsoll_planner::{plan_data_files, run_planning_task};
use plimsoll_protocol::data_files::{DataFileSpec, WrittenFile};
use plimsoll_protocol::result::{ColumnConstraint, ResultSpec};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_store::{SpanKind, check_quota};
use plimsoll_table::{FileLayout, LakeWrite, MetadataStorage, WriteColumn};

use crate::RowStream;
use crate::query::Execution;

/// The decoded descriptions of files, and the commit that lists them, take this multiple of their encoded size.
const DESCRIPTION_EXPANSION: usize = 16;
/// The workers of a failed query may finish a file after its end.
const SECOND_DELETION_DELAY: Duration = Duration::from_secs(5);

/// Dropping it deletes the directory in the background, unless a commit may have published its files.
struct OwnDirectory {
    storage: MetadataStorage,
    url: String,
    is_kept: bool,
}

impl Drop for OwnDirectory {
    fn drop(&mut self) {
        if self.is_kept {
            return;
        }
        let (storage, url) = (self.storage.clone(), std::mem::take(&mut self.url));
        tokio::spawn(async move {
            _ = storage.delete_directory(&url).await;
            tokio::time::sleep(SECOND_DELETION_DELAY).await;
            if let Err(error) = storage.delete_directory(&url).await {
                tracing::warn!(%error, "cannot delete the files of a statement that has not committed");
            }
        });
    }
}

/// A column that is not stored has the index of its key.
fn list_constraints(layout: &FileLayout) -> Vec<ColumnConstraint> {
    let stored_columns = layout.columns.iter().filter(|column| column.is_stored);
    let key_columns = layout.keys.iter().map(|&(index, _)| &layout.columns[index]);
    let columns = stored_columns
        .map(Some)
        .chain(key_columns.map(|column| Some(column).filter(|column| !column.is_stored)));
    let build_constraint = |(column_index, column): (usize, Option<&WriteColumn>)| {
        let (WriteColumn { name, max_length, .. }, is_not_null) = (column?, !column?.field.is_nullable());
        (is_not_null || max_length.is_some()).then(|| ColumnConstraint {
            column_index,
            column_name: name.clone(),
            is_not_null,
            max_length: *max_length,
        })
    };
    columns.enumerate().filter_map(build_constraint).collect()
}

impl Execution<'_> {
    /// Writes the rows of `plan`, if there is one, submits their commit, and returns their count. `name_prefix` starts the name
    /// of the statement's directory.
    pub(super) async fn write_lake_rows(
        &self,
        write: LakeWrite,
        plan: Option<Arc<LogicalPlan>>,
        name_prefix: &str,
    ) -> Result<u64> {
        // A statement that lacked memory for planning runs again with the same id, while its first directory is deleted.
        let name = format!("{name_prefix}{}-{:08x}", self.handle.get_id(), rand::random::<u32>());
        let url = format!("{}/{name}", write.data_url);
        let mut directory =
            OwnDirectory { storage: self.session.service.storage.clone(), url, is_kept: false };
        let (files, reservation) = match plan {
            Some(plan) => self.write_data_files(&write, plan, &directory.url).await?,
            None => (Vec::new(), self.session.service.memory.statements.create_reservation()),
        };
        let row_count = files.iter().map(|file| file.row_count).sum();
        self.handle.begin_span(SpanKind::Publication);
        let commit = async move {
            let (directory, _reservation) = (&mut directory, reservation);
            directory.is_kept = true;
            let outcome = write.committer.commit_files(&name, &files).await;
            directory.is_kept =
                outcome.as_ref().err().is_none_or(|error| error.kind == ErrorKind::CommitOutcomeUnknown);
            outcome
        };
        self.session.submit_lake_commit(Box::pin(commit)).await.map(|()| row_count)
    }

    async fn write_data_files(
        &self,
        write: &LakeWrite,
        plan: Arc<LogicalPlan>,
        url: &str,
    ) -> Result<(Vec<WrittenFile>, Reservation)> {
        let (service, layout) = (&self.session.service, write.layout.clone());
        let quota_bytes = service.config.table_quota.as_u64();
        let key_names = layout.keys.iter().map(|&(index, _)| layout.columns[index].name.clone());
        let stored_columns = layout.columns.iter().filter(|column| column.is_stored);
        let data_files = DataFileSpec {
            directory_url: url.into(),
            fields: stored_columns.map(|column| column.field.clone().into()).collect(),
            directory_key_names: key_names.filter(|_| layout.has_key_directories).collect(),
            target_file_bytes: write.target_file_bytes,
            quota_bytes,
        };
        let spec = ResultSpec {
            constraints: list_constraints(&layout),
            data_files: Some(data_files.into()),
            ..self.build_client_spec()
        };
        let plan =
            run_planning_task(&self.resolver.state, move |_, _| plan_data_files(plan, &layout)).await?;
        let manifest = self
            .run_plan(&plan, spec)
            .await
            .map_err(|error| match error.kind {
                // Only the list of the files is in doubt, and nothing commits them.
                ErrorKind::CommitOutcomeUnknown => error!(Io, "{}", error.message),
                _ => error,
            })?
            .manifest;
        self.handle.begin_span(SpanKind::Verification);
        let (attempt, mut files) = (manifest.attempt_id.attempt, Vec::<WrittenFile>::new());
        let mut batches = RowStream::read_result(service, manifest).await?.into_batches();
        let (mut reservation, mut reserved_bytes) = (service.memory.statements.create_reservation(), 0);
        while let Some(batch) = batches.try_next().await? {
            for bytes in batch.column(0).as_binary_view().iter().flatten() {
                reserved_bytes += DESCRIPTION_EXPANSION * bytes.len();
                reservation.resize(reserved_bytes)?;
                files.push(
                    postcard::from_bytes(bytes)
                        .map_err(|source| error!(Internal, "a file's description is invalid: {source}"))?,
                );
            }
        }
        check_quota(files.iter().map(|file| file.byte_count).sum(), quota_bytes)?;
        let sizes = service.storage.list_file_sizes(url).await?;
        if let Some(file) = files.iter().find(|file| sizes.get(&file.path) != Some(&file.byte_count)) {
            bail!(
                Io,
                "a worker has written {url}/{}, but it is absent or has another size; does that worker reach the same storage?",
                file.path
            );
        }
        for earlier_attempt in 1..attempt {
            // If this fails, the files remain, and no commit lists them.
            _ = service.storage.delete_directory(&format!("{url}/{earlier_attempt}")).await;
        }
        Ok((files, reservation))
    }
}
