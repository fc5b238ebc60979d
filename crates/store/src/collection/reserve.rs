//! Space that is set aside for the small writes that must precede a deletion, so that a full store can free itself.

use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::{Error, Result};

use crate::objects::Marker;
use crate::objects::layout::{PROBE_KEY, RESERVE_PREFIX};
use crate::{Catalog, Change, Store};

const BLOCK_BYTES: usize = 256 << 10;
const BLOCK_COUNT: usize = 6;
/// Other writes use up what a probe releases, so the remaining blocks are kept for the writes that free files.
const COLLECTOR_BLOCK_COUNT: usize = 3;

/// In the order of the blocks that they may use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ReserveUser {
    /// May delete no block.
    Probe,
    Collector,
    /// A collector's write that frees more than the whole reserve, the removal of a small table, or the claims
    /// that precede a removal. One block stays.
    Orphan,
    DropTable,
}

impl ReserveUser {
    /// Returns the user for a commit of `changes` to `catalog`. The last block goes only to one that frees twice as
    /// much, since writers take some of that space before the block is rewritten.
    pub(crate) fn find_for_commit(catalog: &Catalog, changes: &[Change]) -> Self {
        let removed_sizes = changes.iter().filter_map(|change| match change {
            Change::RemoveAllFiles { relation_id } => {
                Some(catalog.get_files(*relation_id).iter().map(|file| file.byte_count).sum::<u64>())
            }
            Change::FinishMigration => Some(u64::MAX),
            _ => None,
        });
        match removed_sizes.reduce(u64::saturating_add) {
            None => Self::Probe,
            Some(byte_count) if byte_count < 2 * BLOCK_BYTES as u64 => Self::Orphan,
            Some(_) => Self::DropTable,
        }
    }
}

pub(crate) fn is_store_full(error: &Error) -> bool {
    error.has_cause(Cause::Full)
}

/// Returns `None` if the store is full. A collector then goes on, to delete the files that need no write.
pub(crate) fn skip_full_store<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_store_full(&error) => Ok(None),
        other => other.map(Some),
    }
}

fn get_block_key(index: usize) -> String {
    format!("{RESERVE_PREFIX}/{index}")
}

impl Store {
    /// Fails unless the store accepts a small write, after deleting as much of the reserve as that takes.
    pub(crate) async fn ensure_writable(&self, user: ReserveUser) -> Result<()> {
        self.write_with_reserve(user, || self.overwrite_document(PROBE_KEY, &Marker {})).await
    }

    /// Repeats `write` while the store is full, each time after deleting a block that `user` may use.
    pub(crate) async fn write_with_reserve<T, Write: Future<Output = Result<T>>>(
        &self,
        user: ReserveUser,
        write: impl Fn() -> Write,
    ) -> Result<T> {
        let block_count = match user {
            ReserveUser::Probe => 0,
            ReserveUser::Collector => COLLECTOR_BLOCK_COUNT,
            ReserveUser::Orphan => BLOCK_COUNT - 1,
            ReserveUser::DropTable => BLOCK_COUNT,
        };
        let mut keys = (0..block_count).rev().map(get_block_key);
        loop {
            match write().await {
                Err(error) if is_store_full(&error) && self.delete_first(&mut keys).await == Ok(true) => {}
                outcome => return outcome,
            }
        }
    }

    /// Like [`Self::ensure_writable`], for the write that lets a collector delete the directories at `prefixes`.
    /// Returns the user that this write is.
    pub(crate) async fn make_room_for_orphan(&self, prefixes: &[String]) -> Result<ReserveUser> {
        match self.ensure_writable(ReserveUser::Collector).await {
            Err(error) if is_store_full(&error) => {
                let mut byte_count = 0;
                for prefix in prefixes {
                    byte_count += self.measure_directory(prefix).await?;
                }
                match byte_count > (BLOCK_COUNT * BLOCK_BYTES) as u64 {
                    true => self.ensure_writable(ReserveUser::Orphan).await.map(|()| ReserveUser::Orphan),
                    false => Err(error),
                }
            }
            outcome => outcome.map(|()| ReserveUser::Collector),
        }
    }

    /// Writes the blocks that are missing, starting with those that only `DROP TABLE` may use.
    pub(crate) async fn refill_reserve(&self) -> Result<()> {
        let blocks = self.list_objects(RESERVE_PREFIX).await?;
        for key in (0..BLOCK_COUNT).rev().map(get_block_key) {
            if blocks.iter().all(|block| block.location.as_ref() != key) {
                // Random bytes take their space on a file system that compresses.
                let mut content = vec![0u8; BLOCK_BYTES];
                rand::fill(&mut content[..]);
                self.overwrite_object(&key, content.into()).await?;
            }
        }
        Ok(())
    }

    /// Returns whether the block that is used last is missing.
    pub(crate) async fn is_reserve_exhausted(&self) -> Result<bool> {
        Ok(!self.has_object(&get_block_key(BLOCK_COUNT - 1)).await?)
    }

    /// Deletes the first of `keys` that exists, and returns whether there was one.
    async fn delete_first(&self, keys: &mut impl Iterator<Item = String>) -> Result<bool> {
        for key in keys {
            if self.read_metadata(&key).await?.is_some() {
                return self.delete_object(&key).await.map(|()| true);
            }
        }
        Ok(false)
    }
}
