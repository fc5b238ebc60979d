//! A coordinator's background work on the store: history, its claim on live queries, and collection.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_coordinator::{MAX_ENDED_COUNT, QueryInfo};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, error};
use plimsoll_store::{Activity, Collector, QueryRecord};
use tokio::time::{Instant, sleep, timeout};

use crate::{Identity, Service};

/// Also bounds how long another coordinator's change to a user, or its cancellation, takes to apply.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// Waiting queries fail after two consecutive synchronizations that each take this long to fail. A worker notices a
/// hung store only when it writes a result, so a queue would otherwise wait for each worker's timeout in turn.
const MIN_HANG_DURATION: Duration = Duration::from_secs(15);
/// How long a statement's confirmation waits for the store to record that it has ended.
const END_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
/// How many times activity is renewed, and collection runs, within one orphan timeout.
const PASSES_PER_ORPHAN_TIMEOUT: u32 = 5;
/// An activity object is rewritten often, so it holds only the start of each statement, and no stages.
const MAX_ACTIVITY_SQL_BYTES: usize = 1 << 10;

/// What this coordinator last wrote as its activity.
#[derive(Default)]
pub struct WrittenActivity {
    query_ids: Vec<String>,
    claimed_query_ids: BTreeSet<String>,
    written_at: Option<Instant>,
}

impl Service {
    pub(crate) async fn start_maintenance(self: &Arc<Self>) -> Result<()> {
        self.restore_history(self.store.read_history(MAX_ENDED_COUNT).await?.into_iter().rev());
        tokio::spawn(run_flushes(Arc::downgrade(self)));
        tokio::spawn(run_history_writes(Arc::downgrade(self)));
        let collector = Collector::new(self.store.clone(), self.config.get_retention());
        tokio::spawn(run_collections(Arc::downgrade(self), collector, self.get_pass_interval()));
        Ok(())
    }

    /// Queues a query that has ended for the next flush. During a store outage the oldest are dropped.
    /// A later record of the same query supersedes it, here or when the history is read.
    pub(crate) fn record_query(&self, info: Option<QueryInfo>) {
        let Some(QueryInfo { record, .. }) = info else { return };
        let mut unsaved = self.unsaved_history.lock();
        match unsaved.iter_mut().rfind(|previous| previous.query_id == record.query_id) {
            Some(previous) => *previous = record,
            None => unsaved.push(record),
        }
        let excess = unsaved.len().saturating_sub(MAX_ENDED_COUNT);
        unsaved.drain(..excess);
    }

    /// Notes that a live query will write a file or change the catalog, so that its result does not tell its outcome.
    pub(crate) fn register_writing_query(&self, query_id: QueryId) {
        self.writing_query_ids.lock().insert(query_id.to_string());
    }

    /// Removes an ended query from the stored activity, which would enter the history as lost if this process were.
    pub(crate) async fn flush_ended_query(self: &Arc<Self>, query_id: QueryId) {
        let service = self.clone();
        let flush = tokio::spawn(async move {
            let is_listed = service.activity.lock().await.query_ids.contains(&query_id.to_string());
            if is_listed { service.flush_history().await } else { Ok(()) }
        });
        // The periodic flushes repeat it, and report their errors.
        _ = timeout(END_RECORD_TIMEOUT, flush).await;
    }

    /// Saves the queries that have ended, and claims those that have not, and the files that sessions need.
    pub async fn flush_history(&self) -> Result<()> {
        let (saving, renewal) = tokio::join!(self.save_history(), self.renew_activity());
        saving.and(renewal)
    }

    async fn save_history(&self) -> Result<()> {
        let _guard = self.history_write_lock.lock().await;
        let ended = std::mem::take(&mut *self.unsaved_history.lock());
        let saving = self.store.append_history(&ended).await;
        saving.inspect_err(|_| _ = self.unsaved_history.lock().splice(..0, ended))
    }

    async fn renew_activity(&self) -> Result<()> {
        let mut written = self.activity.lock().await;
        let (live_queries, writing_query_ids) = {
            let (mut writing_ids, live_queries) = (self.writing_query_ids.lock(), self.list_live_records());
            writing_ids.retain(|query_id| live_queries.iter().any(|record| record.query_id == *query_id));
            (live_queries, writing_ids.clone())
        };
        // A query takes its claims before it ends, so in this order it is in at least one of the two.
        let claimed_query_ids = self.store.list_claimed_query_ids();
        let query_ids: Vec<_> = live_queries.iter().map(|record| record.query_id.clone()).collect();
        let is_due = written.written_at.is_some_and(|instant| instant.elapsed() >= self.get_pass_interval());
        if query_ids != written.query_ids || claimed_query_ids != written.claimed_query_ids || is_due {
            let activity = self.build_activity(live_queries, claimed_query_ids.clone(), writing_query_ids);
            self.store.write_activity(self.coordinator_id, activity).await?;
            // An empty activity is renewed too, because an earlier request may take effect after this one.
            *written = WrittenActivity { query_ids, claimed_query_ids, written_at: Some(Instant::now()) };
        }
        Ok(())
    }

    fn build_activity(
        &self,
        mut live_queries: Vec<QueryRecord>,
        claimed_query_ids: BTreeSet<String>,
        writing_query_ids: BTreeSet<String>,
    ) -> Activity {
        let find_record = |query_id: &String| {
            let info = query_id.parse().ok().and_then(|query_id| self.cluster.find_query(query_id));
            info.map_or_else(
                || QueryRecord { query_id: query_id.clone(), ..QueryRecord::default() },
                |info| info.record,
            )
        };
        let mut uncommitted_queries: Vec<_> = claimed_query_ids
            .intersection(&self.store.get_cached_catalog().pending_query_ids)
            .filter(|query_id| live_queries.iter().all(|record| record.query_id != **query_id))
            .map(find_record)
            .collect();
        for record in live_queries.iter_mut().chain(&mut uncommitted_queries) {
            record.sql = record.sql[..record.sql.floor_char_boundary(MAX_ACTIVITY_SQL_BYTES)].into();
            Arc::make_mut(&mut record.timeline).limit_stages(0);
            record.plan_text = None;
        }
        Activity { live_queries, uncommitted_queries, claimed_query_ids, writing_query_ids }
    }

    async fn synchronize_with_store(&self) -> Result<()> {
        let catalog = self.store.read_catalog().await;
        self.renew_activity().await?;
        if !self.activity.lock().await.query_ids.is_empty() {
            for query_id in self.store.list_cancellations().await? {
                self.cluster.cancel_query(query_id);
            }
        }
        catalog.map(drop)
    }

    /// Like [`Self::cancel_query`], but also reaches a query that another coordinator has claimed.
    pub(crate) async fn cancel_query_anywhere(&self, identity: &Identity, query_id: QueryId) -> Result<()> {
        if self.cluster.find_query(query_id).is_none() {
            let (claimed, id_text) = (self.store.read_activity().await?, query_id.to_string());
            if claimed.iter().any(|record| record.query_id == id_text && identity.may_access_query(record)) {
                return self.store.request_cancellation(query_id).await;
            }
        }
        self.cancel_query(identity, query_id)
    }

    fn get_pass_interval(&self) -> Duration {
        *self.config.orphan_timeout / PASSES_PER_ORPHAN_TIMEOUT
    }

    fn list_live_records(&self) -> Vec<QueryRecord> {
        self.cluster
            .list_queries()
            .into_iter()
            .filter(|info| !info.state.has_ended())
            .map(|info| info.record)
            .collect()
    }

    fn restore_history(&self, records: impl IntoIterator<Item = QueryRecord>) {
        let known_ids: BTreeSet<_> =
            self.cluster.list_queries().into_iter().map(|info| info.record.query_id).collect();
        let unknown_records = records.into_iter().filter(|record| !known_ids.contains(&record.query_id));
        unknown_records.for_each(|record| self.cluster.restore_query(record));
    }
}

async fn run_flushes(service: Weak<Service>) {
    let mut previous_failure_duration = Duration::ZERO;
    loop {
        sleep(FLUSH_INTERVAL).await;
        let Some(service) = service.upgrade() else { return };
        let start_time = Instant::now();
        let Err(error) = service.synchronize_with_store().await else {
            previous_failure_duration = Duration::ZERO;
            continue;
        };
        tracing::warn!("cannot synchronize with the store: {error}");
        if previous_failure_duration.min(start_time.elapsed()) >= MIN_HANG_DURATION {
            service
                .cluster
                .abort_waiting_queries(&error!(InsufficientResources, "the store does not respond"));
        }
        previous_failure_duration = start_time.elapsed();
    }
}

/// Runs apart from [`run_flushes`], so that claims are renewed while the history fails or hangs.
async fn run_history_writes(service: Weak<Service>) -> Option<()> {
    loop {
        sleep(FLUSH_INTERVAL).await;
        if let Err(error) = service.upgrade()?.save_history().await {
            tracing::warn!("cannot save the history: {error}");
        }
    }
}

async fn run_collections(service: Weak<Service>, mut collector: Collector, interval: Duration) -> Option<()> {
    loop {
        let live_query_ids =
            service.upgrade()?.list_live_records().into_iter().map(|record| record.query_id).collect();
        let outcome = collector.collect(live_query_ids).await;
        for query_id in collector.take_resumed_query_ids().iter().filter_map(|text| text.parse().ok()) {
            service.upgrade()?.cluster.remove_restored_query(query_id);
        }
        match outcome {
            Ok(lost_queries) if lost_queries.is_empty() => {}
            Ok(lost_queries) => service.upgrade()?.restore_history(lost_queries),
            Err(error) => tracing::warn!("cannot collect unused objects: {error}"),
        }
        sleep(interval).await;
    }
}
