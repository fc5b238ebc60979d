//! Deletes parts that can no longer be published. Unlike a collector, the process that knows this needs no write first,
//! so it works on a full store.

use std::collections::HashSet;
use std::fs;
use std::ops::Range;

use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::ResultTarget;

use crate::Store;
use crate::objects::layout::is_store_key;
use crate::results::part_file::{get_attempt_prefix, get_part_key, get_parts_root, parse_attempt_id};

impl Store {
    /// Deletes the parts of a query that has ended without a call of [`Self::publish`].
    pub async fn discard_query(&self, target: ResultTarget, query_id: QueryId) -> Result<()> {
        for attempt_id in self.list_attempts(target).await? {
            if attempt_id.query_id == query_id {
                self.delete_directory(&get_attempt_prefix(target, attempt_id)).await?;
            }
        }
        Ok(())
    }

    /// Deletes the parts of the attempts before `attempt_id`. An attempt starts only once those have failed.
    pub(crate) async fn discard_earlier_attempts(
        &self,
        target: ResultTarget,
        attempt_id: AttemptId,
    ) -> Result<()> {
        for attempt in 1..attempt_id.attempt {
            let prefix = get_attempt_prefix(target, AttemptId { attempt, ..attempt_id });
            match self.directory {
                Some(_) => self.remove_path(&prefix, |path| fs::remove_dir_all(path)).await?,
                None => self.delete_directory(&prefix).await?,
            }
        }
        Ok(())
    }

    /// Deletes the parts of a partition whose writer has not reported them.
    pub(crate) async fn discard_partition(
        &self,
        target: ResultTarget,
        attempt_id: AttemptId,
        partition: u32,
        sequences: Range<u32>,
    ) -> Result<()> {
        for sequence in sequences {
            let key = get_part_key(target, attempt_id, partition, sequence);
            match self.directory {
                Some(_) => self.remove_path(&key, |path| fs::remove_file(path)).await?,
                None => self.delete_object(&key).await?,
            }
        }
        Ok(())
    }

    pub(crate) async fn list_attempts(&self, target: ResultTarget) -> Result<HashSet<AttemptId>> {
        let directories = self.list_directories(get_parts_root(target)).await?;
        let keys = directories.iter().map(AsRef::as_ref);
        Ok(keys.filter(|key| is_store_key(key)).filter_map(parse_attempt_id).collect())
    }
}
