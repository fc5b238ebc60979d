//! Merges the small files that appends leave in a table. The workers do it, as a query of low priority.
//!
//! A merge conflicts with no user's transaction. If two coordinators merge the same file, the second commit is dropped.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use plimsoll_protocol::execution::UserPriority;
use plimsoll_protocol::{ErrorKind, Result, bail};
use plimsoll_store::{Catalog, Change, Column, DataFile, DataFiles, RelationId, compute_fingerprint};

use crate::binding::BindingMode;
use crate::namespace::{SYSTEM_SCHEMA, quote_name};
use crate::query::Execution;
use crate::resolver::{Purpose, Resolver};
use crate::table_writes::get_writable_columns;
use crate::{Identity, Service, Session, Settings};

/// 1,000 years. The end of a much longer `--merged-file-retention` would overflow the clock.
const MAX_RETENTION: Duration = Duration::from_secs(1000 * 365 * 86_400);
const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// A file of this size is never merged again.
const LARGE_FILE_BYTES: u64 = 16 << 20;
/// Rewriting a file of this size costs less than opening it in a few queries does.
const TINY_FILE_BYTES: u64 = 64 << 10;
const MIN_FILE_COUNT: usize = 8;
const MAX_FILE_COUNT: usize = 1000;
/// The consecutive merges of one table that may fail for insufficient resources.
const MAX_REFUSAL_COUNT: u32 = 4;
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

/// Small files that are merged together or not at all: one of an append, or those that the workers of one merge wrote.
#[derive(Default)]
struct MergeUnit {
    file_indexes: Vec<usize>,
    byte_count: u64,
}

/// Returns the files to merge, if any. Each unit at least doubles unless it is tiny, so a row is rewritten only a few times.
/// A merge turns several units into one, however many files it writes, so merges end.
fn choose_files(files: &[Arc<DataFile>]) -> Option<DataFiles> {
    let mut units = BTreeMap::<&str, MergeUnit>::new();
    for (index, file) in files.iter().enumerate().filter(|(_, file)| file.byte_count < LARGE_FILE_BYTES) {
        let merge_directory = file.source_fingerprint.and(file.key.rsplit_once('/'));
        let unit = units.entry(merge_directory.map_or(&*file.key, |(directory, _)| directory)).or_default();
        unit.file_indexes.push(index);
        unit.byte_count += file.byte_count;
    }
    let mut chosen = Vec::from_iter(units.into_values());
    chosen.sort_by_key(|unit| (unit.byte_count, unit.file_indexes[0]));
    let mut file_count = 0;
    chosen.retain(|unit| {
        file_count += unit.file_indexes.len();
        file_count <= MAX_FILE_COUNT
    });
    let mut total_bytes: u64 = chosen.iter().map(|unit| unit.byte_count).sum();
    while let Some(unit) = chosen.pop_if(|unit| unit.byte_count > TINY_FILE_BYTES.max(total_bytes / 2)) {
        total_bytes -= unit.byte_count;
    }
    // Rows that were added at about the same time stay together, so that statistics still prune by time.
    let indexes = BTreeSet::from_iter(chosen.iter().flat_map(|unit| &unit.file_indexes));
    // On many workers, `MIN_FILE_COUNT` units may exceed `MAX_FILE_COUNT` files.
    (chosen.len() >= MIN_FILE_COUNT || chosen.len() > 1 && indexes.len() > MAX_FILE_COUNT / 2)
        .then(|| Arc::new(indexes.into_iter().map(|index| files[*index].clone()).collect()))
}

pub async fn run_compactions(service: Weak<Service>) -> Option<()> {
    let mut refusal_counts = HashMap::<RelationId, u32>::new();
    loop {
        tokio::time::sleep(PASS_INTERVAL).await;
        let service = service.upgrade()?;
        let relation_ids = std::mem::take(&mut *service.appended_tables.lock());
        for relation_id in relation_ids {
            if refusal_counts.contains_key(&relation_id)
                && !matches!(service.cluster.get_shape().now_or_never(), Some(Ok(_)))
            {
                service.appended_tables.lock().insert(relation_id);
                continue;
            }
            let (session, _) = Session::new(
                service.clone(),
                Identity::build_system_identity(),
                Settings::new(UserPriority::Low),
            );
            let refusal_count = refusal_counts.remove(&relation_id).unwrap_or(0) + 1;
            match session.compact_table(relation_id).await {
                Ok(has_merged) => service.appended_tables.lock().extend(has_merged.then_some(relation_id)),
                // The workers may have gone, or the queue may be full.
                Err(error)
                    if error.kind == ErrorKind::InsufficientResources
                        && refusal_count < MAX_REFUSAL_COUNT =>
                {
                    refusal_counts.insert(relation_id, refusal_count);
                    service.appended_tables.lock().insert(relation_id);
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
            service.open_file_subset(relation_id, name, columns, files.clone()).await?,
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
        let retained_until = Some(
            service.store.estimate_time().await? + MAX_RETENTION.min(*service.config.merged_file_retention),
        );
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

#[cfg(test)]
mod tests {
    use super::*;

    fn build_files(
        directory: &str,
        file_count: usize,
        byte_count: u64,
        is_merged: bool,
    ) -> Vec<Arc<DataFile>> {
        let build_file = |index| DataFile {
            key: format!("tables/{directory}/{index}.parquet"),
            byte_count,
            has_checksums: true,
            source_fingerprint: is_merged.then_some(0),
        };
        (0..file_count).map(build_file).map(Arc::new).collect()
    }

    #[test]
    fn the_files_of_one_merge_count_as_one() {
        let count_chosen = |files: &[Vec<_>]| choose_files(&files.concat()).map(|chosen| chosen.len());
        let merged = || build_files("merge", 12, 4 << 20, true);
        assert_eq!(count_chosen(&[build_files("insert", 12, 4 << 20, false)]), Some(12));
        assert_eq!(count_chosen(&[merged()]), None);
        assert_eq!(count_chosen(&[build_files("merge", 600, 100, true)]), None);
        assert_eq!(
            count_chosen(&["a", "b", "c", "d"].map(|name| build_files(name, 300, 1000, true))),
            Some(900)
        );
        assert_eq!(count_chosen(&[build_files("merge", 12, 100, true)]), None);
        assert_eq!(count_chosen(&[merged(), build_files("insert", 8, 4 << 20, false)]), Some(8));
        assert_eq!(count_chosen(&[merged(), build_files("insert", 12, 4 << 20, false)]), Some(24));
        assert_eq!(count_chosen(&[build_files("insert", 1200, 100, false)]), Some(MAX_FILE_COUNT));
    }
}
