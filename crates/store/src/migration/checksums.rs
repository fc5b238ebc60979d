//! Adds block checksums to the tables of earlier releases.
//!
//! It only creates `_NAME.crc` beside each file. Earlier releases skip that name, and the catalog does not change, so no
//! transaction conflicts with it, and a backup may hold any subset of the checksums.

use std::collections::{BTreeMap, HashSet};

use plimsoll_protocol::{Result, bail};
use plimsoll_storage::block_checksums::{encode_checksums, get_checksum_path};
use rand::seq::SliceRandom;

use crate::objects::document::skip_unreadable;
use crate::results::parquet_footer::MAGIC;
use crate::results::part_file::get_part_key;
use crate::{Definition, Outcome, Store};

pub struct ChecksumMigration {
    store: Store,
    /// The directories in which every file has its checksums.
    completed_directories: HashSet<String>,
}

impl ChecksumMigration {
    pub fn new(store: Store) -> Self {
        Self { store, completed_directories: HashSet::new() }
    }

    /// Migrates the tables of the cached catalog. Returns the last error, after it has tried them all.
    pub async fn migrate_tables(&mut self) -> Result<()> {
        let (catalog, mut outcome) = (self.store.get_cached_catalog(), Ok(()));
        for definition in catalog.relations.values().map(|relation| &relation.definition) {
            if let Definition::Managed { directory, file_sizes, has_checksums: false, .. } = definition
                && !self.completed_directories.contains(directory)
            {
                let query_id = definition.get_query_id().unwrap_or_default();
                match self.migrate_table(directory, query_id, file_sizes.as_ref()).await {
                    Ok(()) => _ = self.completed_directories.insert(directory.clone()),
                    Err(error) => outcome = Err(error),
                }
            }
        }
        outcome
    }

    async fn migrate_table(
        &self,
        directory: &str,
        query_id: &str,
        recorded_sizes: Option<&BTreeMap<String, u64>>,
    ) -> Result<()> {
        let objects = self.store.list_objects(directory).await?;
        let sizes =
            BTreeMap::from_iter(objects.iter().map(|object| (object.location.to_string(), object.size)));
        let is_table_file =
            |key: &str| key.ends_with(".parquet") && !key.contains("/.") && !key.contains("/_");
        let mut files = Vec::from_iter(sizes.iter().filter(|(key, _)| is_table_file(key)));
        let has_file = |(name, bytes)| sizes.get(&format!("{directory}/{name}")) == Some(bytes);
        if files.is_empty() || !recorded_sizes.into_iter().flatten().all(has_file) {
            bail!(DataCorrupted, "{directory} is incomplete");
        }
        files.retain(|(key, _)| !sizes.contains_key(&get_checksum_path(key)));
        // Coordinators that start together then share the work.
        files.shuffle(&mut rand::rng());
        let original_checksums = self.read_original_checksums(query_id).await?;
        let mut outcome = Ok(());
        for (key, &file_bytes) in files {
            let migration = self.migrate_file(key, file_bytes, original_checksums.get(key).copied()).await;
            outcome = outcome.and(migration);
        }
        outcome
    }

    /// Returns the CRC-64 that the writer of each file recorded, by key, unless the query's manifest has expired.
    async fn read_original_checksums(&self, query_id: &str) -> Result<BTreeMap<String, u64>> {
        let outcome = skip_unreadable(self.store.read_outcome(query_id.parse()?).await)?.flatten();
        let Some(Outcome::Published(manifest)) = outcome else { return Ok(BTreeMap::new()) };
        let checksums = manifest.parts.iter().map(|part| {
            (get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence), part.checksum)
        });
        Ok(checksums.collect())
    }

    /// Wrong checksums would make an intact file unreadable, so none are recorded of one that is being copied, or that
    /// reads differently twice.
    async fn migrate_file(&self, key: &str, file_bytes: u64, original_checksum: Option<u64>) -> Result<()> {
        let (store, checksum_key) = (&self.store, get_checksum_path(key));
        if store.read_metadata(&checksum_key).await?.is_some() {
            return Ok(());
        }
        let magic_offset = file_bytes.saturating_sub(MAGIC.len() as u64);
        if magic_offset == 0 || store.read_file_range(key, magic_offset..file_bytes).await? != MAGIC {
            bail!(DataCorrupted, "{key} is truncated");
        }
        let (digest, mut checksums) = store.digest_file(key, file_bytes).await?;
        if original_checksum != Some(digest.finalize()) {
            if store.digest_file(key, file_bytes).await?.1 != checksums {
                bail!(DataCorrupted, "{key} changed while it was read");
            }
            if original_checksum.is_some() {
                tracing::error!("{key} differs from what was written, so queries of its table will fail");
                checksums.iter_mut().for_each(|checksum| *checksum = !*checksum);
            }
        }
        store.put_new(&checksum_key, encode_checksums(&checksums).into()).await.map(drop)
    }
}
