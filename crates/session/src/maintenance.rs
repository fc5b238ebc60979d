//! A coordinator's background work on the store: history, its claim on live queries, and collection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_coordinator::{MAX_ENDED_COUNT, QueryInfo, spawn_essential_task};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::{Result, error};
use plimsoll_storage::limit_running_time;
use plimsoll_store::{
    Activity, Claims, Collector, QueryRecord, STORE_OUTAGE_TIMEOUT, StoreAccess, build_lost_delivery_error,
};
use tokio::time::{Instant, sleep, timeout};

use crate::audit::{run_audit_expiry, run_audit_writes};
use crate::compaction::run_compactions;
use crate::migration::run_checksum_migration;
use crate::{Identity, Service};

/// Also bounds how long another coordinator's change to a user, or its cancellation, takes to apply.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// The duration of a store outage at which waiting queries fail. A worker notices a hung store only when it writes a
/// result, so a queue would otherwise wait for each worker's timeout in turn.
const QUEUE_OUTAGE_TIMEOUT: Duration = Duration::from_secs(42);
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a statement's confirmation waits for the store to record that it has ended.
const END_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a commit waits for the store to record its claims on temporary tables.
const TEMPORARY_CLAIM_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENT_DELETIONS: usize = 16;
/// How many times activity is renewed, and collection runs, within one orphan timeout.
const PASSES_PER_ORPHAN_TIMEOUT: u32 = 5;
/// An activity object is rewritten often, so it holds only the start of each statement, and no stages.
const MAX_ACTIVITY_SQL_BYTES: usize = 1 << 10;

/// How a query in the stored activity enters the history if this process is lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ListedState {
    /// As failed, unless it has committed a table. It is live, or its first delivery is in progress.
    Incomplete,
    /// With its own outcome.
    Ended,
}

/// What this coordinator last wrote as its activity.
#[derive(Default)]
pub struct WrittenActivity {
    states: BTreeMap<String, ListedState>,
    claims: Claims,
    written_at: Option<Instant>,
    /// Whether a later write has failed or been abandoned, and may have taken effect.
    is_uncertain: bool,
}

/// What this coordinator last wrote as its claims on temporary tables.
#[derive(Default)]
pub struct WrittenTemporaryClaims {
    /// An abandoned request can take effect after a later one, so a claim is never added to an existing object.
    object_id: u64,
    /// The objects that were replaced or whose creation has failed, and that are not yet deleted.
    obsolete_ids: Vec<u64>,
    query_ids: BTreeSet<String>,
    written_at: Option<Instant>,
    /// Whether a later write has failed or been abandoned, and may have taken effect.
    is_uncertain: bool,
}

impl Service {
    pub(crate) async fn start_maintenance(self: &Arc<Self>) -> Result<()> {
        let activity = self.store.read_activity().await?;
        let live_ids = BTreeSet::from_iter(activity.into_iter().map(|record| record.query_id));
        let records = self.store.read_history(MAX_ENDED_COUNT).await?.into_iter().rev();
        // A query whose delivery began after its record was saved has no outcome yet.
        let records = Vec::from_iter(records.filter(|record| !live_ids.contains(&record.query_id)));
        let finished_records = records.iter().filter(|record| record.error.is_none());
        let finished_ids = finished_records.map(|record| record.query_id.clone()).collect();
        self.restore_history(records);
        spawn_essential_task(run_flushes(Arc::downgrade(self)));
        spawn_essential_task(run_temporary_claim_renewals(Arc::downgrade(self)));
        spawn_essential_task(run_outage_checks(Arc::downgrade(self)));
        spawn_essential_task(run_history_writes(Arc::downgrade(self)));
        spawn_essential_task(run_audit_writes(Arc::downgrade(self)));
        tokio::spawn(run_audit_expiry(Arc::downgrade(self), *self.config.audit_retention));
        tokio::spawn(run_compactions(Arc::downgrade(self)));
        tokio::spawn(run_checksum_migration(self.store.clone()));
        let collector = Collector::new(self.store.clone(), self.config.get_retention())
            .with_restored_queries(finished_ids);
        spawn_essential_task(run_collections(Arc::downgrade(self), collector, self.get_pass_interval()));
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

    /// Waits until the stored activity has the query in `state`, its present one, or does not list it.
    ///
    /// The write adds no other query, since each of those would then need a write of its own before it is confirmed.
    pub(crate) async fn update_listed_query(&self, query_id: QueryId, state: ListedState) {
        let query_id = query_id.to_string();
        let is_listed = || self.listed_query_ids.lock().contains(&query_id);
        let update = async {
            let mut written = self.activity.lock().await;
            match is_listed() && (written.is_uncertain || written.states.get(&query_id) != Some(&state)) {
                true => self.write_activity(&mut written, false).await,
                false => Ok(()),
            }
        };
        if is_listed() {
            // The periodic flushes repeat it, and report their errors.
            _ = timeout(END_RECORD_TIMEOUT, update).await;
        }
    }

    /// Waits until the store has claims on the temporary tables' files that `query_ids` wrote.
    ///
    /// It precedes the commit's check that their writes are pending, so no pause can lose a confirmed table.
    pub(crate) async fn save_temporary_claims(
        &self,
        query_ids: BTreeSet<String>,
        may_use_reserve: bool,
    ) -> Result<()> {
        let mut last_error = error!(Io, "the store did not answer");
        let update = async {
            while !query_ids.is_empty() {
                let mut written = self.temporary_claims.lock().await;
                if query_ids.is_subset(&written.query_ids) {
                    break;
                }
                let Err(error) = self.write_temporary_claims(&mut written, may_use_reserve).await else {
                    break;
                };
                last_error = error;
                drop(written);
                sleep(OUTAGE_CHECK_INTERVAL).await;
            }
        };
        let outcome = limit_running_time(TEMPORARY_CLAIM_TIMEOUT, update).await;
        outcome.ok_or_else(|| last_error.with_context(format_args!("cannot claim a temporary table's files")))
    }

    /// Writes them if they have changed, or their renewal is due.
    async fn write_temporary_claims(
        &self,
        written: &mut WrittenTemporaryClaims,
        may_use_reserve: bool,
    ) -> Result<()> {
        let query_ids = self.store.list_claims().temporary_query_ids;
        let is_due = written.is_uncertain
            || written.written_at.is_some_and(|instant| instant.elapsed() >= self.get_pass_interval());
        if query_ids != written.query_ids || is_due {
            let (previous_id, is_new) = (written.object_id, !query_ids.is_subset(&written.query_ids));
            let object_id = if is_new { rand::random() } else { previous_id };
            written.obsolete_ids.extend(is_new.then_some(object_id));
            written.is_uncertain = true;
            self.store.write_temporary_claims(previous_id, object_id, &query_ids, may_use_reserve).await?;
            if is_new {
                written.obsolete_ids.pop();
                written.obsolete_ids.extend(written.written_at.map(|_| previous_id));
            }
            (written.object_id, written.query_ids) = (object_id, query_ids);
            (written.written_at, written.is_uncertain) = (Some(Instant::now()), false);
        }
        Ok(())
    }

    /// Ensures that a finished query whose first delivery has just begun does not stay finished if this process is lost.
    pub(crate) async fn withdraw_record(&self, query_id: QueryId) {
        let id_text = query_id.to_string();
        if self.unsaved_history.lock().extract_if(.., |record| record.query_id == id_text).count() == 0 {
            self.listed_query_ids.lock().insert(id_text);
        }
        self.update_listed_query(query_id, ListedState::Incomplete).await;
    }

    /// Saves the audit log and the queries that have ended, and claims those that have not, and the files that sessions need.
    pub async fn flush_history(&self) -> Result<()> {
        let (saving, auditing) = tokio::join!(self.save_history(), self.audit_writer.flush_records());
        let (activity_outcome, claims_outcome) =
            futures::join!(self.renew_activity(), self.renew_temporary_claims());
        saving.and(auditing).and(activity_outcome).and(claims_outcome)
    }

    async fn save_history(&self) -> Result<()> {
        let _guard = self.history_write_lock.lock().await;
        let ended = std::mem::take(&mut *self.unsaved_history.lock());
        let saving = self.store.append_history(&ended).await;
        saving.inspect_err(|_| _ = self.unsaved_history.lock().splice(..0, ended))
    }

    async fn renew_activity(&self) -> Result<()> {
        self.write_activity(&mut *self.activity.lock().await, true).await
    }

    async fn renew_temporary_claims(&self) -> Result<()> {
        let mut written = self.temporary_claims.lock().await;
        let outcome = self.write_temporary_claims(&mut written, false).await;
        let obsolete_ids = written.obsolete_ids.clone();
        // A slow deletion must not delay a commit.
        drop(written);
        let delete_claims = |object_id| async move {
            self.store.delete_temporary_claims(object_id).await?;
            self.temporary_claims.lock().await.obsolete_ids.retain(|&other_id| other_id != object_id);
            Ok(())
        };
        outcome.and(
            stream::iter(obsolete_ids)
                .map(Ok)
                .try_for_each_concurrent(CONCURRENT_DELETIONS, delete_claims)
                .await,
        )
    }

    /// Lists the queries of `listed_query_ids`. A renewal adds the incomplete ones, and omits those that the history has.
    async fn write_activity(&self, written: &mut WrittenActivity, is_renewal: bool) -> Result<()> {
        let (live_queries, writing_query_ids, mut omitted_ids) = {
            // A query that ends after the records are read finds itself in `listed_ids`.
            let mut listed_ids = self.listed_query_ids.lock();
            let mut writing_ids = self.writing_query_ids.lock();
            let mut records = self.cluster.list_incomplete_records();
            writing_ids.retain(|query_id| records.iter().any(|record| record.query_id == *query_id));
            records.retain(|record| is_renewal || listed_ids.contains(&record.query_id));
            let live_ids = BTreeSet::from_iter(records.iter().map(|record| record.query_id.clone()));
            let omitted_ids = &*listed_ids - &live_ids;
            listed_ids.extend(live_ids);
            (records, writing_ids.clone(), omitted_ids)
        };
        let ended_ids = omitted_ids.iter().filter(|query_id| !is_renewal || self.may_be_unsaved(query_id));
        let ended_queries = Vec::from_iter(ended_ids.filter_map(|query_id| self.find_record(query_id)));
        // A query takes its claims before it ends, so in this order it is in at least one of the two.
        let claims = Claims { result_reads: self.cluster.list_result_reads(), ..self.store.list_claims() };
        let live_states =
            live_queries.iter().map(|record| (record.query_id.clone(), ListedState::Incomplete));
        let ended_states = ended_queries.iter().map(|record| (record.query_id.clone(), ListedState::Ended));
        let states = BTreeMap::from_iter(live_states.chain(ended_states));
        omitted_ids.retain(|query_id| !states.contains_key(query_id));
        let is_due = written.is_uncertain
            || written.written_at.is_some_and(|instant| instant.elapsed() >= self.get_pass_interval());
        if states != written.states || claims != written.claims || is_due {
            let activity =
                self.build_activity(live_queries, ended_queries, claims.clone(), writing_query_ids);
            written.is_uncertain = true;
            self.store.write_activity(self.coordinator_id, activity).await?;
            // An empty activity is renewed too, because an earlier request may take effect after this one.
            let written_at = Some(Instant::now());
            *written = WrittenActivity { states, claims, written_at, is_uncertain: false };
        }
        let mut listed_ids = self.listed_query_ids.lock();
        // A delivery may have begun during the write.
        for record in self.cluster.list_incomplete_records() {
            omitted_ids.remove(&record.query_id);
        }
        listed_ids.retain(|query_id| !omitted_ids.contains(query_id));
        Ok(())
    }

    fn may_be_unsaved(&self, query_id: &str) -> bool {
        let is_queued = self.unsaved_history.lock().iter().any(|record| record.query_id == query_id);
        is_queued || self.history_write_lock.try_lock().is_err()
    }

    fn find_record(&self, query_id: &str) -> Option<QueryRecord> {
        Some(self.cluster.find_query(query_id.parse().ok()?)?.record)
    }

    fn build_activity(
        &self,
        mut live_queries: Vec<QueryRecord>,
        mut ended_queries: Vec<QueryRecord>,
        claims: Claims,
        writing_query_ids: BTreeSet<String>,
    ) -> Activity {
        for record in live_queries.iter_mut().chain(&mut ended_queries) {
            record.sql = record.sql[..record.sql.floor_char_boundary(MAX_ACTIVITY_SQL_BYTES)].into();
            Arc::make_mut(&mut record.timeline).limit_stages(0);
            record.plan_text = None;
        }
        for record in live_queries.iter_mut().filter(|record| !writing_query_ids.contains(&record.query_id)) {
            record.error.get_or_insert_with(build_lost_delivery_error);
        }
        Activity { live_queries, ended_queries, claims, writing_query_ids }
    }

    async fn synchronize_with_store(&self) -> Result<()> {
        let catalog = self.store.read_catalog().await;
        self.renew_activity().await?;
        if !self.listed_query_ids.lock().is_empty() || !self.cluster.list_result_reads().is_empty() {
            for query_id in self.store.list_cancellations().await? {
                self.cluster.cancel_query(query_id);
            }
        }
        catalog.map(|catalog| self.uncache_dropped_tables(&catalog))
    }

    /// Like [`Self::cancel_query`], but also reaches a query that another coordinator has claimed, and the reads of its result.
    pub(crate) async fn cancel_query_anywhere(&self, identity: &Identity, query_id: QueryId) -> Result<()> {
        let local_read_ids = identity.select_result_reads(self.cluster.list_result_reads(), query_id);
        local_read_ids.iter().for_each(|&read_id| _ = self.cluster.cancel_query(read_id));
        let outcome = self.cancel_query(identity, query_id);
        // A cancellation on this coordinator must not need the store.
        if outcome.is_ok() || !local_read_ids.is_empty() {
            return Ok(());
        }
        let mut remote_ids = identity.select_result_reads(self.store.read_result_reads().await?, query_id);
        if self.cluster.find_query(query_id).is_none() {
            let (claimed, id_text) = (self.store.read_activity().await?, query_id.to_string());
            if claimed.iter().any(|record| record.query_id == id_text && identity.may_access_query(record)) {
                remote_ids.push(query_id);
            }
        }
        for &remote_id in &remote_ids {
            self.store.request_cancellation(remote_id).await?;
        }
        if remote_ids.is_empty() { outcome } else { Ok(()) }
    }

    fn get_pass_interval(&self) -> Duration {
        *self.config.orphan_timeout / PASSES_PER_ORPHAN_TIMEOUT
    }

    /// A record replaces a restored one with another outcome, which was saved before the query's delivery began.
    fn restore_history(&self, records: impl IntoIterator<Item = QueryRecord>) {
        let queries = self.cluster.list_queries();
        let known_queries = BTreeMap::from_iter(queries.iter().map(|info| (&info.record.query_id, info)));
        for record in records {
            match known_queries.get(&record.query_id) {
                None => {}
                Some(info) if info.is_restored && info.record.error.is_none() && record.error.is_some() => {
                    self.cluster.remove_restored_query(info.query_id);
                }
                Some(_) => continue,
            }
            self.cluster.restore_query(record);
        }
    }
}

async fn run_flushes(service: Weak<Service>) -> Option<()> {
    loop {
        sleep(FLUSH_INTERVAL).await;
        if let Err(error) = service.upgrade()?.synchronize_with_store().await {
            tracing::warn!("cannot synchronize with the store: {error}");
        }
    }
}

/// It has its own task, since its deletion of empty claims must not delay the activity's renewal.
async fn run_temporary_claim_renewals(service: Weak<Service>) -> Option<()> {
    loop {
        sleep(FLUSH_INTERVAL).await;
        if let Err(error) = service.upgrade()?.renew_temporary_claims().await {
            tracing::warn!("cannot renew the claims on temporary tables: {error}");
        }
    }
}

/// Ends the queries that an outage of the store holds up. One that computes goes on, since the outage may end before it does.
async fn run_outage_checks(service: Weak<Service>) -> Option<()> {
    loop {
        sleep(OUTAGE_CHECK_INTERVAL).await;
        let service = service.upgrade()?;
        let duration = service.store.get_outage_duration(StoreAccess::ReadWrite);
        if duration >= QUEUE_OUTAGE_TIMEOUT {
            let error = error!(InsufficientResources, "the store does not respond");
            service.cluster.abort_waiting_queries(&error, duration >= STORE_OUTAGE_TIMEOUT);
        }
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
        let live_records = service.upgrade()?.cluster.list_incomplete_records();
        let live_query_ids = live_records.into_iter().map(|record| record.query_id).collect();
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
