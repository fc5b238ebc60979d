//! Adds block checksums to the files that 7eb0671 and 73f8706 wrote, in the background.
//!
//! It only creates `_NAME.crc` beside each file. The catalog does not change, so no
//! transaction conflicts with it, and a backup may hold any subset of the checksums.

use plimsoll_protocol::{Result, bail};
use plimsoll_storage::block_checksums::{encode_checksums, get_checksum_path};
use rand::seq::SliceRandom;

use crate::objects::document::skip_unreadable;
use crate::results::parquet_footer::MAGIC;
use crate::results::part_file::{get_part_key, parse_attempt_id};
use crate::{Outcome, Store};

impl Store {
    /// Adds the checksums that the tables of the cached catalog lack. Returns an error only after it has tried every file.
    pub async fn add_missing_checksums(&self) -> Result<()> {
        let catalog = self.get_cached_catalog();
        let mut files = Vec::from_iter(
            catalog.files.values().flat_map(|files| files.iter()).filter(|file| !file.has_checksums),
        );
        // Coordinators that start together then share the work.
        files.shuffle(&mut rand::rng());
        let mut outcome = Ok(());
        for file in files {
            outcome = outcome.and(self.add_checksums(&file.key, file.byte_count).await);
        }
        outcome
    }

    /// Returns the CRC-64 that the writer of the file at `key` recorded, unless its query's manifest has expired.
    async fn read_original_checksum(&self, key: &str) -> Result<Option<u64>> {
        let Some(attempt_id) = parse_attempt_id(key) else { return Ok(None) };
        let outcome = skip_unreadable(self.read_outcome(attempt_id.query_id).await)?.flatten();
        let Some(Outcome::Published(manifest)) = outcome else { return Ok(None) };
        let mut parts = manifest.parts.iter();
        let part = parts.find(|part| {
            get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence) == key
        });
        Ok(part.map(|part| part.checksum))
    }

    /// Wrong checksums would make an intact file unreadable, so none are recorded of one that is being copied, or that
    /// reads differently twice.
    async fn add_checksums(&self, key: &str, file_bytes: u64) -> Result<()> {
        let checksum_key = get_checksum_path(key);
        if self.read_metadata(&checksum_key).await?.is_some() {
            return Ok(());
        }
        if self.read_metadata(key).await?.map(|metadata| metadata.size) != Some(file_bytes) {
            bail!(DataCorrupted, "{key} is missing, or does not have {file_bytes} bytes");
        }
        let magic_offset = file_bytes.saturating_sub(MAGIC.len() as u64);
        if magic_offset == 0 || self.read_file_range(key, magic_offset..file_bytes).await? != MAGIC {
            bail!(DataCorrupted, "{key} is truncated");
        }
        let original_checksum = self.read_original_checksum(key).await?;
        let (digest, mut checksums) = self.digest_file(key, file_bytes).await?;
        if original_checksum != Some(digest.finalize()) {
            if self.digest_file(key, file_bytes).await?.1 != checksums {
                bail!(DataCorrupted, "{key} changed while it was read");
            }
            if original_checksum.is_some() {
                tracing::error!("{key} differs from what was written, so queries of its table will fail");
                checksums.iter_mut().for_each(|checksum| *checksum = !*checksum);
            }
        }
        self.put_new(&checksum_key, encode_checksums(&checksums).into()).await.map(drop)
    }
}
