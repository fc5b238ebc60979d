//! The records of queries: `history/` has those that ended, and `activity/` each coordinator's live ones.
//! `cancellations/` asks other coordinators to stop theirs.

use std::collections::HashSet;
use std::time::SystemTime;

use futures::{StreamExt, stream};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::document::Document;

pub(crate) const HISTORY_PREFIX: &str = "history";
pub(crate) const ACTIVITY_PREFIX: &str = "activity";
pub(crate) const CANCELLATION_PREFIX: &str = "cancellations";
const READ_CONCURRENCY: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRecord {
    pub query_id: String,
    pub user_name: String,
    pub sql: String,
    /// Microseconds since the Unix epoch.
    pub submitted_at: u64,
    pub elapsed_ms: u64,
    pub queued_ms: u64,
    pub cpu_ms: u64,
    pub attempt_count: u32,
    pub peak_memory_bytes: u64,
    pub spilled_bytes: u64,
    pub error: Option<Error>,
    pub plan_text: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Records {
    /// Microseconds since the Unix epoch. It makes each write of an activity object differ from the last.
    pub written_at: u64,
    pub queries: Vec<QueryRecord>,
}

impl Document for Records {
    const KIND: &'static str = "history";
}

impl Records {
    fn new(queries: &[QueryRecord]) -> Self {
        let written_at = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        Self { written_at, queries: queries.to_vec() }
    }
}

impl Store {
    pub async fn append_history(&self, queries: &[QueryRecord]) -> Result<()> {
        let records = Records::new(queries);
        let key = format!("{HISTORY_PREFIX}/{:020}-{:08x}", records.written_at, rand::random::<u32>());
        self.overwrite_document(&key, &records).await
    }

    /// Returns the last `limit` queries that ended on any coordinator, newest first.
    /// An object that cannot be read is skipped, because history must not prevent a start.
    pub async fn read_history(&self, limit: usize) -> Result<Vec<QueryRecord>> {
        let objects = self.list_objects(HISTORY_PREFIX).await?;
        let mut keys: Vec<String> = objects.into_iter().map(|object| object.location.into()).collect();
        keys.sort_unstable();
        let reads =
            stream::iter(keys.into_iter().rev()).map(async |key| self.read_document::<Records>(&key).await);
        let segments = reads.buffered(READ_CONCURRENCY).flat_map(|read| {
            let records = read.inspect_err(|error| tracing::warn!("skipping history: {error}"));
            stream::iter(records.into_iter().flatten().flat_map(|records| records.queries.into_iter().rev()))
        });
        let mut queries: Vec<_> = segments.take(limit).collect().await;
        let mut seen_ids = HashSet::new();
        queries.retain(|query| seen_ids.insert(query.query_id.clone()));
        Ok(queries)
    }

    /// Claims that `queries` are live. Collectors keep their parts for as long as the claim is renewed.
    pub async fn write_activity(&self, coordinator_id: u64, queries: &[QueryRecord]) -> Result<()> {
        let key = format!("{ACTIVITY_PREFIX}/{coordinator_id:016x}");
        match queries {
            [] => self.delete_object(&key).await,
            _ => self.overwrite_document(&key, &Records::new(queries)).await,
        }
    }

    /// Returns the queries that any coordinator has claimed as live.
    pub async fn read_activity(&self) -> Result<Vec<QueryRecord>> {
        let mut queries = Vec::new();
        for object in self.list_objects(ACTIVITY_PREFIX).await? {
            let records = self.read_document::<Records>(object.location.as_ref()).await?;
            queries.extend(records.into_iter().flat_map(|records| records.queries));
        }
        Ok(queries)
    }

    pub async fn request_cancellation(&self, query_id: QueryId) -> Result<()> {
        self.overwrite_document(&format!("{CANCELLATION_PREFIX}/{query_id}"), &Records::new(&[])).await
    }

    /// A request stays listed until the retention of results ends.
    pub async fn list_cancellations(&self) -> Result<Vec<QueryId>> {
        let objects = self.list_objects(CANCELLATION_PREFIX).await?;
        Ok(objects.iter().filter_map(|object| object.location.filename()?.parse().ok()).collect())
    }
}
