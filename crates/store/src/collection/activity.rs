//! `activity/` has each coordinator's live queries and claims. `cancellations/` asks it to stop a query.
//!
//! A full store refuses an activity. In a directory, its coordinator then sets the modification times of the old one, and of the
//! directories of the files that it still needs. That takes no space.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::SystemTime;

use plimsoll_protocol::Result;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::result::ResultTarget;
use serde::{Deserialize, Serialize};

use crate::collection::reserve::is_store_full;
use crate::history::records::Records;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::{ACTIVITY_PREFIX, CANCELLATION_PREFIX};
use crate::objects::{Marker, skip_missing};
use crate::results::part_file::get_attempt_prefix;
use crate::{QueryRecord, Store};

#[derive(Clone, Debug, Default)]
pub struct Activity {
    /// The `error` of each is its outcome if the coordinator is lost after the query's result was published.
    pub live_queries: Vec<QueryRecord>,
    /// The final records of queries that were live in the previous write, and may not be in the history yet.
    pub ended_queries: Vec<QueryRecord>,
    /// The ended queries whose tables are in open transactions.
    pub uncommitted_queries: Vec<QueryRecord>,
    /// From [`Store::list_claimed_query_ids`].
    pub claimed_query_ids: BTreeSet<String>,
    /// The live queries whose effect is not their result, but a file or a change of the catalog.
    pub writing_query_ids: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct StoredActivity {
    /// Makes each write differ from the last. It is only compared for equality.
    #[serde(rename = "written_at")]
    pub nonce: u64,
    /// The live queries, and then the uncommitted ones: an earlier build keeps only the files of what is listed here.
    queries: Vec<QueryRecord>,
    #[serde(default)]
    uncommitted_count: usize,
    #[serde(default)]
    pub ended_queries: Vec<QueryRecord>,
    #[serde(default)]
    pub claimed_query_ids: BTreeSet<String>,
    #[serde(default)]
    pub writing_query_ids: BTreeSet<String>,
}

impl Document for StoredActivity {
    const KIND: &'static str = Records::KIND;
}

impl StoredActivity {
    pub fn get_live_queries(&self) -> &[QueryRecord] {
        &self.queries[..self.queries.len().saturating_sub(self.uncommitted_count)]
    }
}

impl Store {
    /// Collectors keep the files of all queries in `activity` for as long as it is renewed.
    pub async fn write_activity(&self, coordinator_id: u64, activity: Activity) -> Result<()> {
        let key = format!("{ACTIVITY_PREFIX}/{coordinator_id:016x}");
        let stored = StoredActivity {
            nonce: rand::random(),
            uncommitted_count: activity.uncommitted_queries.len(),
            queries: [activity.live_queries, activity.uncommitted_queries].concat(),
            ended_queries: activity.ended_queries,
            claimed_query_ids: activity.claimed_query_ids,
            writing_query_ids: activity.writing_query_ids,
        };
        if stored.queries.is_empty() && stored.ended_queries.is_empty() && stored.claimed_query_ids.is_empty()
        {
            return self.delete_object(&key).await;
        }
        let outcome = self.overwrite_document(&key, &stored).await;
        if self.directory.is_some() && outcome.as_ref().is_err_and(is_store_full) {
            self.renew_modification_times(&key, &stored).await?;
        }
        outcome
    }

    async fn renew_modification_times(&self, key: &str, activity: &StoredActivity) -> Result<()> {
        let set_time = |path: &Path| {
            skip_missing(File::open(path).and_then(|file| file.set_modified(SystemTime::now()))).map(drop)
        };
        self.access_directory(key, set_time).await?;
        for target in [ResultTarget::Client, ResultTarget::Table] {
            for attempt_id in self.list_attempts(target).await? {
                let query_id = attempt_id.query_id.to_string();
                if activity.claimed_query_ids.contains(&query_id)
                    || activity.queries.iter().any(|query| query.query_id == query_id)
                {
                    self.access_directory(&get_attempt_prefix(target, attempt_id), set_time).await?;
                }
            }
        }
        Ok(())
    }

    /// Returns `None` in a bucket, or if `key` does not exist. Opening the file makes NFS revalidate its attributes.
    pub(crate) async fn read_modification_time(&self, key: &str) -> Result<Option<SystemTime>> {
        self.access_directory(key, |path| {
            skip_missing(File::open(path).and_then(|file| file.metadata()?.modified()))
        })
        .await
    }

    /// Returns the queries that any coordinator lists as live.
    pub async fn read_activity(&self) -> Result<Vec<QueryRecord>> {
        let mut queries = Vec::new();
        for object in self.list_objects(ACTIVITY_PREFIX).await? {
            let activity = self.read_document::<StoredActivity>(object.location.as_ref()).await;
            let activity = skip_unreadable(activity)?.flatten();
            queries.extend(activity.iter().flat_map(StoredActivity::get_live_queries).cloned());
        }
        Ok(queries)
    }

    pub async fn request_cancellation(&self, query_id: QueryId) -> Result<()> {
        self.overwrite_document(&format!("{CANCELLATION_PREFIX}/{query_id}"), &Marker {}).await
    }

    /// A request stays listed until the retention of results ends.
    pub async fn list_cancellations(&self) -> Result<Vec<QueryId>> {
        let objects = self.list_objects(CANCELLATION_PREFIX).await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }
}
