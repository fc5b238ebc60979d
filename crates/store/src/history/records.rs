//! The records of the queries that have ended. A segment holds those of one coordinator within a second.

use std::collections::HashSet;
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt};
use plimsoll_protocol::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::history::keys::{LISTING_PAGE_LENGTH, convert_to_microseconds};
use crate::objects::READ_CONCURRENCY;
use crate::objects::clock::is_expired;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::HISTORY_PREFIX;
use crate::{Store, Timeline};

/// A query's figures over all its attempts.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct QueryStatistics {
    /// The attempts that started.
    pub attempt_count: u32,
    /// The time from submission until the first attempt started.
    pub queued_ms: u64,
    pub cpu_ms: u64,
    /// The largest reservation on any one worker.
    pub peak_memory_bytes: u64,
    /// Summed over all workers.
    pub spilled_bytes: u64,
    /// What workers sent to each other in finished stages.
    pub shuffled_bytes: u64,
    pub partition_cache_read_bytes: u64,
    /// The other queries in the latest attempt's execution. Each has an equal share of its CPU time and spilled bytes.
    pub shared_with_count: u32,
    /// The estimated fraction of the current attempt that is done.
    pub progress: f64,
    /// Why the query is not running.
    pub wait_reason: Option<String>,
    /// The failure that caused the latest retry.
    pub retry_reason: Option<String>,
}

impl QueryStatistics {
    /// Adds one of `share_count` equal shares of the resources that `total` has used.
    pub fn add_share(&mut self, total: &Self, share_count: u64) {
        self.cpu_ms += total.cpu_ms.div_ceil(share_count);
        self.spilled_bytes += total.spilled_bytes.div_ceil(share_count);
        self.shuffled_bytes += total.shuffled_bytes.div_ceil(share_count);
        self.partition_cache_read_bytes += total.partition_cache_read_bytes.div_ceil(share_count);
        self.peak_memory_bytes = self.peak_memory_bytes.max(total.peak_memory_bytes);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryRecord {
    pub query_id: String,
    pub user_name: String,
    /// The user's [`crate::User::created_at`]. Earlier releases omit it.
    pub user_created_at: Option<u64>,
    pub sql: Arc<str>,
    /// Microseconds since the Unix epoch.
    pub submitted_at: u64,
    pub elapsed_ms: u64,
    #[serde(flatten)]
    pub statistics: QueryStatistics,
    pub error: Option<Error>,
    /// The plan as text, with metrics once the query has completed.
    pub plan_text: Option<Arc<str>>,
    /// Empty in the records of earlier builds.
    #[serde(default)]
    pub timeline: Arc<Timeline>,
    /// Whether its times and sizes were saved while it ran. They remain so if its coordinator is lost.
    #[serde(default)]
    pub has_partial_figures: bool,
    /// Whether it read, through a view, a relation that its role may not read. Its plan and figures then describe rows
    /// that the view hides, so only administrators see them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_restricted_statistics: bool,
}

impl QueryRecord {
    pub fn remove_restricted_statistics(&mut self) {
        if self.has_restricted_statistics {
            let QueryStatistics { attempt_count, queued_ms, wait_reason, .. } =
                std::mem::take(&mut self.statistics);
            self.statistics = QueryStatistics { attempt_count, queued_ms, wait_reason, ..Default::default() };
            (self.plan_text, self.timeline) = Default::default();
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Records {
    /// Microseconds since the Unix epoch.
    written_at: u64,
    queries: Vec<QueryRecord>,
}

impl Document for Records {
    const KIND: &'static str = "history";
}

#[derive(Debug, Default)]
pub struct HistoryPage {
    /// The query that ended last is first.
    pub queries: Vec<QueryRecord>,
    /// The `end_time` that selects the next page, or `None` if no segment remains.
    pub next_end_time: Option<u64>,
}

impl Store {
    /// `queries` are in the order in which they ended.
    pub async fn append_history(&self, queries: &[QueryRecord]) -> Result<()> {
        if queries.is_empty() {
            return Ok(());
        }
        let written_at = convert_to_microseconds(self.estimate_time().await?);
        let records = Records { written_at, queries: queries.to_vec() };
        self.overwrite_document(&self.create_segment_key(written_at), &records).await
    }

    /// Returns the last `limit` queries that ended on any coordinator, newest first.
    pub async fn read_history(&self, limit: usize) -> Result<Vec<QueryRecord>> {
        let (queries, mut seen_ids) = (self.read_history_page(None, limit).await?.queries, HashSet::new());
        Ok(queries.into_iter().filter(|query| seen_ids.insert(query.query_id.clone())).take(limit).collect())
    }

    /// Reads whole segments that were saved before `end_time`, until they hold `min_query_count` queries.
    /// `end_time` is in microseconds since the Unix epoch, on the store's clock.
    ///
    /// A corrupted segment is skipped, and counts as one query, so the number of reads is bounded.
    pub async fn read_history_page(
        &self,
        end_time: Option<u64>,
        min_query_count: usize,
    ) -> Result<HistoryPage> {
        let keys = self.stream_newest_segments(end_time.unwrap_or(u64::MAX)).await?;
        let reads = keys.map_ok(|segment| async move {
            let records = self.read_document::<Records>(&segment.key).await;
            Ok((segment.time, skip_unreadable(records)?.flatten()))
        });
        let mut segments = reads.try_buffered(min_query_count.clamp(1, READ_CONCURRENCY));
        let (mut page, mut query_count) = (HistoryPage::default(), 0);
        while let Some((time, records)) = segments.try_next().await? {
            // Segments of the same microsecond go on the same page.
            if query_count >= min_query_count && page.next_end_time.is_some_and(|previous| time < previous) {
                return Ok(page);
            }
            let queries = records.map(|records| records.queries).unwrap_or_default();
            query_count += queries.len().max(1);
            page.queries.extend(queries.into_iter().rev());
            page.next_end_time = Some(time);
        }
        Ok(HistoryPage { next_end_time: None, ..page })
    }

    /// Deletes the oldest segments. It stops after a page of unexpired ones, not after the first, because the key
    /// of a segment from an earlier build has the time of its coordinator's clock.
    pub(crate) async fn expire_history(&self, now: SystemTime, retention: Duration) -> Result<()> {
        let mut unexpired_count = 0;
        let oldest = self.stream_oldest_segments().await?.try_take_while(move |object| {
            unexpired_count += usize::from(!is_expired(object.last_modified, now, retention));
            ready(Ok(unexpired_count < LISTING_PAGE_LENGTH))
        });
        let expired = oldest.try_filter(|object| ready(is_expired(object.last_modified, now, retention)));
        self.delete_objects(HISTORY_PREFIX, expired.boxed()).await?;
        self.delete_empty_periods(now, retention).await
    }
}
