//! Merges the small files that appends leave in a table. The workers do it, as a query of low priority.
//!
//! A merge conflicts with no user's transaction. If two coordinators merge the same file, the second commit is dropped.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{Catalog, Change, Column, DataFile, DataFiles, RelationId, compute_fingerprint};

use crate::binding::BindingMode;
use crate::namespace::{SYSTEM_SCHEMA, quote_name};
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};
use crate::table_writes::get_writable_columns;
use crate::{Identity, Service, Session, Settings};

const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// A file of this size is never merged again.
const LARGE_FILE_BYTES: u64 = 16 << 20;
/// Rewriting a file of this size costs less than opening it in a few queries does.
const TINY_FILE_BYTES: u64 = 64 << 10;
const MIN_FILE_COUNT: usize = 8;
const MAX_FILE_COUNT: usize = 1000;
const SOURCE_NAME: &str = "merged files";

/// Returns the tables that already have files in `catalog`, and get more through `changes`.
pub fn list_appended_tables(catalog: &Catalog, changes: &[Change]) -> Vec<RelationId> {
    let relation_ids = changes.iter().filter_map(|change| match *change {
        Change::AddFiles { relation_id, .. } if !catalog.get_files(relation_id).is_empty() => {
            Some(relation_id)
        }
        _ => None,
    });
    relation_ids.collect()
}

/// Returns the files to merge, if any. Each at least doubles unless it is tiny, so a row is rewritten only a few times.
fn choose_files(files: &[Arc<DataFile>]) -> Option<DataFiles> {
    let mut chosen =
        Vec::from_iter(files.iter().enumerate().filter(|(_, file)| file.byte_count < LARGE_FILE_BYTES));
    chosen.sort_by_key(|(_, file)| file.byte_count);
    chosen.truncate(MAX_FILE_COUNT);
    let mut total_bytes: u64 = chosen.iter().map(|(_, file)| file.byte_count).sum();
    while let Some((_, file)) =
        chosen.pop_if(|(_, file)| file.byte_count > TINY_FILE_BYTES.max(total_bytes / 2))
    {
        total_bytes -= file.byte_count;
    }
    // Rows that were added at about the same time stay together, so that statistics still prune by time.
    chosen.sort_by_key(|(index, _)| *index);
    (chosen.len() >= MIN_FILE_COUNT)
        .then(|| Arc::new(chosen.into_iter().map(|(_, file)| file.clone()).collect()))
}

pub async fn run_compactions(service: Weak<Service>) -> Option<()> {
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let service = service.upgrade()?;
        let relation_ids = std::mem::take(&mut *service.appended_tables.lock());
        for relation_id in relation_ids {
            let (session, _) = Session::new(
                service.clone(),
                Identity::build_system_identity(),
                Settings::new(UserPriority::Low),
            );
            match session.compact_table(relation_id).await {
                Ok(has_merged) => service.appended_tables.lock().extend(has_merged.then_some(relation_id)),
                // No worker was available.
                Err(error) if error.kind == ErrorKind::InsufficientResources => {
                    _ = service.appended_tables.lock().insert(relation_id)
                }
                // The table's next append causes another attempt.
                Err(error) => tracing::warn!("cannot merge the small files of a table: {error}"),
            }
        }
    }
}

impl Session {
    /// Returns whether there were files to merge.
    async fn compact_table(&self, relation_id: RelationId) -> Result<bool> {
        let namespace = self.read_namespace().await?;
        let relation = namespace.catalog.list_relations().find(|(_, relation)| relation.id == relation_id);
        let Some(((key, relation), files)) =
            relation.zip(choose_files(&namespace.catalog.get_files(relation_id)))
        else {
            return Ok(false);
        };
        namespace.record_read(&key, relation);
        namespace.release_unread_tables();
        let columns = get_writable_columns(&key.name, relation)?;
        let description = format!("-- merge {} small files of {}", files.len(), quote_name(&key.name));
        let handle = self.service.cluster.register_query(
            &self.identity.user_name,
            self.identity.created_at,
            &description,
        );
        self.service.register_writing_query(handle.get_id());
        let resolver = Resolver::new(self, Purpose::Run(Some(handle.get_id())))?;
        let execution = Execution { session: self, handle: &handle, resolver, parameters: &[] };
        let outcome = tokio::select! {
            outcome = execution.merge_files(relation_id, &key.name, columns, files) => outcome,
            reason = handle.wait_until_cancelled() => Err(reason),
        };
        self.service.record_query(handle.finish(outcome.as_ref().copied()));
        outcome.map(|()| true)
    }
}

impl Execution<'_> {
    async fn merge_files(
        &self,
        relation_id: RelationId,
        name: &str,
        columns: &[Column],
        files: DataFiles,
    ) -> Result<()> {
        let (service, resolver) = (&self.session.service, &self.resolver);
        resolver.register_system_table(
            SOURCE_NAME,
            service.open_managed_files(None, name, columns, &Default::default(), files.clone()).await?,
        )?;
        let sql = format!("SELECT * FROM {SYSTEM_SCHEMA}.{}", quote_name(SOURCE_NAME));
        let plan = resolver.plan_query(resolver.bind_sql(&sql, &[], BindingMode::Query).await?).await?;
        let written = self.write_files(&plan, columns).await?;
        let fingerprints = [compute_fingerprint(&files)].into_iter().chain(std::iter::repeat(0));
        let merged_files = written.files.iter().zip(fingerprints);
        let merged_files: DataFiles = Arc::new(
            merged_files
                .map(|(file, fingerprint)| {
                    Arc::new(DataFile { source_fingerprint: Some(fingerprint), ..DataFile::clone(file) })
                })
                .collect(),
        );
        let keys = BTreeSet::from_iter(files.iter().map(|file| file.key.clone()));
        let retained_until =
            Some(service.store.estimate_time().await? + *service.config.merged_file_retention);
        let plan_changes = |catalog: &Catalog| {
            if catalog.get_files(relation_id).iter().filter(|file| keys.contains(&file.key)).count()
                < keys.len()
            {
                bail!(SourceChanged, "files of table \"{name}\" were removed while they were being merged");
            }
            Ok(vec![
                written.plan_end(catalog, true)?,
                Change::RemoveFiles { relation_id, keys: keys.clone(), retained_until },
                Change::AddFiles { relation_id, files: merged_files.clone() },
            ])
        };
        service.store.update_catalog(plan_changes).await.map(drop)
    }
}
