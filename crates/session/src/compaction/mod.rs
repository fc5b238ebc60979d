//! Merges a table's small files, and rewrites files without their deleted rows. The workers do it, as a query of low priority.
//!
//! A merge conflicts with no user's transaction. If two coordinators merge the same file, the second commit is dropped.

mod choice;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use plimsoll_protocol::execution::{AttemptId, UserPriority};
use plimsoll_protocol::result::RowOperation;
use plimsoll_protocol::{ErrorKind, Result};
use plimsoll_store::{Catalog, Change, Column, DataFile, DataFiles, RelationId, compute_fingerprint};
use tokio::time::{Instant, sleep};

use self::choice::{choose_files, has_deletion_before, has_many_vectors, is_sparse};
use crate::binding::BindingMode;
use crate::managed_files::FileScope;
use crate::namespace::{SYSTEM_SCHEMA, quote_name};
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};
use crate::table_writes::{get_writable_columns, plan_write_end};
use crate::{Identity, Service, Session, Settings};

/// 1,000 years. The end of a much longer retention would overflow the clock.
const MAX_RETENTION: Duration = Duration::from_secs(1000 * 365 * 86_400);
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// How many times in each `--deleted-row-retention` a coordinator looks for old deletions in all tables.
const ERASURE_CHECK_COUNT: u32 = 100;
/// The consecutive merges of one table that may fail for insufficient resources, or for a conflict with another merge.
const MAX_REFUSAL_COUNT: u32 = 4;
const CONCURRENT_FOOTER_READS: usize = 16;
const SOURCE_NAME: &str = "merged files";

#[derive(Clone, Copy, PartialEq, Eq)]
enum MergeKind {
    Files,
    Vectors,
}

/// Returns the tables that already have files in `catalog`, and get more files or deletions through `changes`.
pub fn list_changed_tables(catalog: &Catalog, changes: &[Change]) -> Vec<RelationId> {
    let relation_ids = changes.iter().filter_map(|change| match *change {
        Change::AddFiles { relation_id, .. } if !catalog.get_files(relation_id).is_empty() => {
            Some(relation_id)
        }
        Change::DeleteRows { relation_id, .. } => Some(relation_id),
        _ => None,
    });
    relation_ids.collect()
}

pub async fn run_compactions(service: Weak<Service>) -> Option<()> {
    let (mut next_erasure_check, mut refusal_counts) = (Instant::now(), HashMap::<RelationId, u32>::new());
    loop {
        sleep(PASS_INTERVAL).await;
        let service = service.upgrade()?;
        let mut relation_ids = std::mem::take(&mut *service.changed_tables.lock());
        if next_erasure_check <= Instant::now()
            && let Ok(due_ids) = service.list_tables_to_erase().await
        {
            relation_ids.extend(due_ids);
            next_erasure_check = Instant::now()
                + MAX_RETENTION.min(*service.config.deleted_row_retention) / ERASURE_CHECK_COUNT;
        }
        for relation_id in relation_ids {
            if refusal_counts.contains_key(&relation_id)
                && !matches!(service.cluster.get_shape().now_or_never(), Some(Ok(_)))
            {
                service.changed_tables.lock().insert(relation_id);
                continue;
            }
            let refusal_count = refusal_counts.remove(&relation_id).unwrap_or(0) + 1;
            let merge = |kind| {
                let settings = Settings::new(UserPriority::Low);
                let (session, _) = Session::new(service.clone(), Identity::build_system_identity(), settings);
                async move { session.compact_table(relation_id, kind).await }
            };
            let outcomes = (merge(MergeKind::Files).await, merge(MergeKind::Vectors).await);
            match outcomes.0.and_then(|has_merged| Ok(has_merged | outcomes.1?)) {
                Ok(has_merged) => service.changed_tables.lock().extend(has_merged.then_some(relation_id)),
                Err(error) => {
                    // The workers may have gone, the queue may be full, or another coordinator has merged some of the
                    // files. After any other error, the table's next change or old deletion causes another attempt.
                    let is_refused = error.kind == ErrorKind::InsufficientResources;
                    let is_repeated = (is_refused || error.kind == ErrorKind::SourceChanged)
                        && refusal_count < MAX_REFUSAL_COUNT;
                    if is_repeated {
                        refusal_counts.insert(relation_id, refusal_count);
                        service.changed_tables.lock().insert(relation_id);
                    }
                    if !(is_refused && is_repeated) {
                        tracing::warn!("cannot merge the files of a table: {error}");
                    }
                }
            }
        }
    }
}

impl Service {
    /// Returns the time before which deleted rows are due to leave their files. Coordinators start at different times
    /// between a half and three quarters of the retention, so that they seldom do the same work.
    async fn compute_erasure_time(&self) -> Result<SystemTime> {
        let fraction = 0.5 + 0.25 * (self.coordinator_id as f64 / u64::MAX as f64);
        let age = MAX_RETENTION.min(*self.config.deleted_row_retention).mul_f64(fraction);
        Ok(self.store.estimate_time().await?.checked_sub(age).unwrap_or(UNIX_EPOCH))
    }

    async fn list_tables_to_erase(&self) -> Result<Vec<RelationId>> {
        let (catalog, time) = (self.store.get_cached_catalog(), self.compute_erasure_time().await?);
        let is_due =
            |id: &RelationId| catalog.get_files(*id).iter().any(|file| has_deletion_before(file, time));
        Ok(catalog.list_relations().map(|(_, relation)| relation.id).filter(is_due).collect())
    }

    /// Returns those of a table's `files` that are due for a merge.
    async fn choose_merged_files(&self, files: &[Arc<DataFile>]) -> Result<Vec<Arc<DataFile>>> {
        let erasure_time = self.compute_erasure_time().await?;
        let find_due_key = |file: Arc<DataFile>| async move {
            let is_due = has_deletion_before(&file, erasure_time)
                || is_sparse(&file, self.count_stored_rows(&file).await?);
            Result::<_>::Ok(is_due.then(|| file.key.clone()))
        };
        let candidates = Vec::from_iter(files.iter().filter(|file| !file.deletions.is_empty()).cloned());
        let due_keys: Vec<_> = stream::iter(candidates)
            .map(find_due_key)
            .buffer_unordered(CONCURRENT_FOOTER_READS)
            .try_collect()
            .await?;
        let due_keys = HashSet::<_>::from_iter(due_keys.into_iter().flatten());
        // The new files can be larger, and must stay within the quota.
        Ok(choose_files(files, |file| due_keys.contains(&file.key), self.config.table_quota.as_u64() / 16))
    }

    async fn compute_retention_end(&self) -> Result<Option<SystemTime>> {
        Ok(Some(self.store.estimate_time().await? + MAX_RETENTION.min(*self.config.merged_file_retention)))
    }
}

impl Session {
    /// Returns whether there was anything to merge.
    async fn compact_table(&self, relation_id: RelationId, kind: MergeKind) -> Result<bool> {
        let (service, start_time) = (&self.service, self.service.store.estimate_time().await?);
        let namespace = self.read_namespace().await?;
        let relation = namespace.catalog.list_relations().find(|(_, relation)| relation.id == relation_id);
        let all_files = namespace.catalog.get_files(relation_id);
        let files = match kind {
            MergeKind::Files => service.choose_merged_files(&all_files).await?,
            MergeKind::Vectors => all_files.iter().filter(|file| has_many_vectors(file)).cloned().collect(),
        };
        let Some((key, relation)) = relation.filter(|_| !files.is_empty()) else { return Ok(false) };
        namespace.record_read(&key, relation);
        namespace.release_unread_tables();
        let columns = get_writable_columns(&key.name, relation)?;
        let subject = if kind == MergeKind::Vectors { "the deletion vectors of " } else { "" };
        let description = format!("-- merge {subject}{} files of {}", files.len(), quote_name(&key.name));
        let handle =
            service.cluster.register_query(&self.identity.user_name, self.identity.created_at, &description);
        service.register_writing_query(handle.get_id());
        let resolver = Resolver::new(self, Purpose::Run(Some(handle.get_id())))?;
        let execution = Execution { session: self, handle: &handle, resolver, parameters: &[] };
        let merging = async {
            match kind {
                MergeKind::Vectors => execution.merge_vectors(relation_id, &files).await,
                MergeKind::Files => {
                    execution.merge_files(relation_id, &key.name, columns, files.into(), start_time).await
                }
            }
        };
        let outcome = tokio::select! {
            outcome = merging => outcome,
            reason = handle.wait_until_cancelled() => Err(reason),
        };
        service.record_query(handle.finish(outcome.as_ref().copied()));
        outcome.map(|()| true)
    }
}

impl Execution<'_> {
    /// `files` were read from the catalog after `start_time`.
    async fn merge_files(
        &self,
        relation_id: RelationId,
        name: &str,
        columns: &[Column],
        files: DataFiles,
        start_time: SystemTime,
    ) -> Result<()> {
        let (service, resolver, files) = (&self.session.service, &self.resolver, &files);
        resolver.register_system_table(
            SOURCE_NAME,
            service.open_with_row_ids(FileScope::Subset(relation_id), name, columns, files.clone()).await?,
        )?;
        let sql = format!(
            "SELECT *, {} FROM {SYSTEM_SCHEMA}.{}",
            RowOperation::Move as i32,
            quote_name(SOURCE_NAME)
        );
        let plan = resolver.plan_query(resolver.bind_sql(&sql, &[], BindingMode::Query).await?).await?;
        let manifest = &self.run_plan(&plan, self.begin_write(columns).await?).await?.manifest;
        let written = &self.verify_files(manifest).await?;
        let fingerprints = [compute_fingerprint(files)].into_iter().chain(std::iter::repeat(0));
        let merged_files = written.files.iter().zip(fingerprints).map(|(file, fingerprint)| {
            Arc::new(DataFile { source_fingerprint: Some(fingerprint), ..DataFile::clone(file) })
        });
        let merged_files: &DataFiles = &Arc::new(merged_files.collect());
        let plan_changes = |catalog: Arc<Catalog>| async move {
            let mut changes = vec![
                written.plan_end(&catalog, true)?,
                Change::RemoveFiles {
                    relation_id,
                    keys: BTreeSet::from_iter(files.iter().map(|file| file.key.clone())),
                    retained_until: service.compute_retention_end().await?,
                },
                Change::AddFiles { relation_id, files: merged_files.clone() },
            ];
            let current_files = catalog.get_files(relation_id);
            let vectors =
                service.store.move_later_deletions(manifest, files, &current_files, start_time).await?;
            changes.extend(
                (!vectors.is_empty()).then(|| Change::DeleteRows { relation_id, vectors: vectors.into() }),
            );
            Ok(changes)
        };
        service.store.update_catalog_asynchronously(plan_changes).await.map(drop)
    }

    async fn merge_vectors(&self, relation_id: RelationId, files: &[Arc<DataFile>]) -> Result<()> {
        let (service, query_id) = (&self.session.service, self.handle.get_id());
        self.begin_write(&[]).await?;
        let vectors = Arc::new(service.store.merge_vectors(AttemptId { query_id, attempt: 1 }, files).await?);
        let retained_until = service.compute_retention_end().await?;
        let plan_changes = |catalog: &Catalog| {
            Ok(vec![
                plan_write_end(catalog, query_id.to_string(), true)?,
                Change::MergeVectors { relation_id, vectors: vectors.clone(), retained_until },
            ])
        };
        service.store.update_catalog(plan_changes).await.map(drop)
    }
}
