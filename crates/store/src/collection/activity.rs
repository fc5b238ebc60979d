//! `activity/` has each coordinator's live queries and claims. `cancellations/` asks it to stop a query.
//!
//! Claims on temporary tables are in other objects. A collector deletes the activity of a silent coordinator, and that
//! request can take effect after the coordinator has resumed and confirmed another write to such a table.
//!
//! A full store refuses an activity. In a directory, its coordinator then sets the modification times of the old one, and of the
//! directories of the files that it still needs. That takes no space.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::Path;
use std::time::SystemTime;

use plimsoll_protocol::Result;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::result::ResultTarget;
use plimsoll_storage::prioritize_requests;
use serde::{Deserialize, Serialize};

use crate::collection::reserve::{ReserveUser, is_store_full};
use crate::history::records::Records;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::{ACTIVITY_PREFIX, CANCELLATION_PREFIX};
use crate::objects::{Marker, skip_missing};
use crate::results::part_file::{get_attempt_prefix, parse_attempt_id};
use crate::{Claims, QueryRecord, RelationId, Store};

#[derive(Clone, Debug, Default)]
pub struct Activity {
    /// The `error` of each is its outcome if the coordinator is lost after the query's result was published.
    pub live_queries: Vec<QueryRecord>,
    /// The final records of queries that were live in the previous write, and may not be in the history yet.
    pub ended_queries: Vec<QueryRecord>,
    /// From [`Store::list_claims`].
    pub claims: Claims,
    /// The live queries whose effect is not their result, but a file or a change of the catalog.
    pub writing_query_ids: BTreeSet<String>,
}

/// A delivery of a saved result, other than the first on the query's coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRead {
    /// A cancellation names this instead of `query_id`, so that it stops no later read.
    pub read_id: String,
    pub query_id: String,
    pub user_name: String,
    pub user_created_at: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct StoredActivity {
    /// Makes each write differ from the last. It is only compared for equality.
    #[serde(rename = "written_at")]
    pub nonce: u64,
    #[serde(rename = "queries")]
    pub live_queries: Vec<QueryRecord>,
    #[serde(default)]
    pub ended_queries: Vec<QueryRecord>,
    #[serde(default)]
    pub claimed_query_ids: BTreeSet<String>,
    #[serde(default)]
    pub temporary_query_ids: BTreeSet<String>,
    /// Whether it is the object that has `temporary_query_ids`. That has nothing else, and outlasts its coordinator.
    #[serde(default, rename = "is_abandoned")]
    pub has_temporary_claims: bool,
    #[serde(default)]
    pub claimed_table_versions: BTreeMap<RelationId, u64>,
    #[serde(default)]
    pub writing_query_ids: BTreeSet<String>,
    #[serde(default)]
    pub result_reads: Vec<ResultRead>,
}

impl Document for StoredActivity {
    const KIND: &'static str = Records::KIND;
}

fn get_activity_key(object_id: u64) -> String {
    format!("{ACTIVITY_PREFIX}/{object_id:016x}")
}

fn set_modification_time(path: &Path) -> io::Result<()> {
    skip_missing(File::open(path).and_then(|file| file.set_modified(SystemTime::now()))).map(drop)
}

impl Store {
    /// Collectors keep the files of all queries in `activity` for as long as it is renewed.
    pub async fn write_activity(&self, coordinator_id: u64, activity: Activity) -> Result<()> {
        let key = get_activity_key(coordinator_id);
        let stored = StoredActivity {
            nonce: rand::random(),
            live_queries: activity.live_queries,
            ended_queries: activity.ended_queries,
            claimed_query_ids: activity.claims.query_ids.clone(),
            temporary_query_ids: BTreeSet::new(),
            has_temporary_claims: false,
            claimed_table_versions: activity.claims.table_versions.clone(),
            writing_query_ids: activity.writing_query_ids,
            result_reads: activity.claims.result_reads.clone(),
        };
        if stored.live_queries.is_empty()
            && stored.ended_queries.is_empty()
            && activity.claims == Claims::default()
        {
            return self.delete_object(&key).await;
        }
        // A collector takes a late renewal for a lost coordinator.
        let outcome = prioritize_requests(self.overwrite_document(&key, &stored)).await;
        if outcome.as_ref().is_err_and(is_store_full) && self.directory.is_some() {
            self.renew_modification_times(&key, &stored.live_queries, &activity.claims).await?;
        }
        outcome
    }

    /// Collectors keep the files of `query_ids` until the object `object_id` is rewritten or deleted, for at most the
    /// retention of results. `previous_id` is the object that has the claims so far, and may equal `object_id`.
    ///
    /// `may_use_reserve` is for the claims of a commit that removes a table's files. The last block stays for that commit.
    pub async fn write_temporary_claims(
        &self,
        previous_id: u64,
        object_id: u64,
        query_ids: &BTreeSet<String>,
        may_use_reserve: bool,
    ) -> Result<()> {
        if query_ids.is_empty() {
            return self.delete_temporary_claims(object_id).await;
        }
        let (previous_key, key) = (get_activity_key(previous_id), get_activity_key(object_id));
        let stored = StoredActivity {
            nonce: rand::random(),
            temporary_query_ids: query_ids.clone(),
            has_temporary_claims: true,
            ..Default::default()
        };
        let write = || prioritize_requests(self.overwrite_document(&key, &stored));
        let reserve_user = if may_use_reserve { ReserveUser::Orphan } else { ReserveUser::Probe };
        let outcome = self.write_with_reserve(reserve_user, write).await;
        if !outcome.as_ref().is_err_and(is_store_full) {
            return outcome;
        }
        self.access_directory(&previous_key, set_modification_time).await?;
        // Unlike other claims, those on temporary tables do not lapse, so ending them needs this write.
        match &self.list_released_prefixes(&previous_key, &stored).await?[..] {
            [] => outcome,
            prefixes => self.write_with_reserve(self.make_room_for_orphan(prefixes).await?, write).await,
        }
    }

    pub async fn delete_temporary_claims(&self, object_id: u64) -> Result<()> {
        self.delete_object(&get_activity_key(object_id)).await
    }

    /// Returns the directories of the temporary tables that the activity at `key` claims, and `later` does not.
    async fn list_released_prefixes(&self, key: &str, later: &StoredActivity) -> Result<Vec<String>> {
        let earlier = skip_unreadable(self.read_document::<StoredActivity>(key).await)?.flatten();
        let query_ids = &earlier.unwrap_or_default().temporary_query_ids - &later.temporary_query_ids;
        if query_ids.is_empty() {
            return Ok(Vec::new());
        }
        let attempts = self.list_attempts(ResultTarget::Table).await?.into_iter();
        let released = attempts.filter(|attempt_id| query_ids.contains(&attempt_id.query_id.to_string()));
        Ok(released.map(|attempt_id| get_attempt_prefix(ResultTarget::Table, attempt_id)).collect())
    }

    async fn renew_modification_times(
        &self,
        key: &str,
        live_queries: &[QueryRecord],
        claims: &Claims,
    ) -> Result<()> {
        let (mut query_ids, catalog) = (claims.query_ids.clone(), self.get_cached_catalog());
        query_ids.extend(live_queries.iter().map(|query| query.query_id.clone()));
        for (key, _) in catalog.removed_files.iter().filter(|(_, removal)| claims.includes_file(removal)) {
            query_ids.extend(parse_attempt_id(key).map(|attempt_id| attempt_id.query_id.to_string()));
        }
        self.access_directory(key, set_modification_time).await?;
        for target in [ResultTarget::Client, ResultTarget::Table] {
            for attempt_id in self.list_attempts(target).await? {
                if query_ids.contains(&attempt_id.query_id.to_string()) {
                    self.access_directory(&get_attempt_prefix(target, attempt_id), set_modification_time)
                        .await?;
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
        self.read_activity_entries(|activity| activity.live_queries).await
    }

    /// Returns those that any coordinator lists.
    pub async fn read_result_reads(&self) -> Result<Vec<ResultRead>> {
        self.read_activity_entries(|activity| activity.result_reads).await
    }

    async fn read_activity_entries<T>(&self, get_entries: fn(StoredActivity) -> Vec<T>) -> Result<Vec<T>> {
        let mut entries = Vec::new();
        for object in self.list_objects(ACTIVITY_PREFIX).await? {
            let activity = self.read_document::<StoredActivity>(object.location.as_ref()).await;
            let activity = skip_unreadable(activity)?.flatten();
            entries.extend(activity.into_iter().flat_map(get_entries));
        }
        Ok(entries)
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
