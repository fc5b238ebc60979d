//! Deletes parts that can no longer be published. Unlike a collector, the process that knows this needs no write first,
//! so it works on a full store.

use std::collections::HashSet;
use std::fs;
use std::ops::Range;

use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::{ResultPart, ResultTarget};

use crate::Store;
use crate::results::part_file::{get_attempt_prefix, get_part_key, get_parts_root, parse_attempt_id};

impl Store {
    /// A coordinator that runs a query for another numbers its attempts from above this.
    pub const DELEGATED_ATTEMPT_OFFSET: u32 = 1 << 16;

    /// Deletes the parts of a query that has ended without a call of [`Self::publish`].
    pub async fn discard_query(&self, target: ResultTarget, query_id: QueryId) -> Result<()> {
        for attempt_id in self.list_attempts(target).await? {
            if attempt_id.query_id == query_id {
                self.delete_directory(&get_attempt_prefix(target, attempt_id)).await?;
            }
        }
        Ok(())
    }

    /// Deletes the parts of the same coordinator's attempts before `attempt_id`, which have all failed. Another
    /// coordinator's may be published.
    pub(crate) async fn discard_earlier_attempts(
        &self,
        target: ResultTarget,
        attempt_id: AttemptId,
    ) -> Result<()> {
        let offset = attempt_id.attempt - attempt_id.attempt % Self::DELEGATED_ATTEMPT_OFFSET;
        for attempt in offset + 1..attempt_id.attempt {
            let prefix = get_attempt_prefix(target, AttemptId { attempt, ..attempt_id });
            match self.directory {
                Some(_) => self.remove_path(&prefix, |path| fs::remove_dir_all(path)).await?,
                None => self.delete_directory(&prefix).await?,
            }
        }
        Ok(())
    }

    /// Deletes what the directory of an attempt has besides `parts`.
    pub async fn discard_other_parts(
        &self,
        target: ResultTarget,
        attempt_id: AttemptId,
        parts: &[ResultPart],
    ) -> Result<()> {
        let keys: HashSet<_> = parts
            .iter()
            .map(|part| get_part_key(target, attempt_id, part.partition, part.sequence))
            .collect();
        for object in self.list_objects(&get_attempt_prefix(target, attempt_id)).await? {
            if !keys.contains(object.location.as_ref()) {
                self.delete_object(object.location.as_ref()).await?;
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
        Ok(directories.iter().filter_map(|directory| parse_attempt_id(directory.as_ref())).collect())
    }
}
