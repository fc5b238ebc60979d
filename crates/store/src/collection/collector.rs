//! Deletes what nothing refers to: unpublished parts, expired results, dropped tables and old history.
//!
//! Every coordinator runs a collector. Timeouts decide only *when* it acts. Whether it may delete is decided
//! by the store: a result's parts go only once the manifest's key excludes them, and a table's files only
//! once the catalog records that their query has ended, and does not refer to them. A collector that is wrong about
//! a coordinator therefore fails that coordinator's query, and loses nothing that was reported as saved.

use std::collections::{HashMap, HashSet};
use std::future::ready;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::result::ResultTarget;
use plimsoll_protocol::{Error, ErrorKind, Result};
use tokio::time::Instant;

use crate::collection::activity::StoredActivity;
use crate::collection::reserve::{ReserveUser, is_store_full, skip_full_store};
use crate::objects::READ_CONCURRENCY;
use crate::objects::clock::is_expired;
use crate::objects::document::skip_unreadable;
use crate::objects::layout::{ACTIVITY_PREFIX, CANCELLATION_PREFIX, DOCUMENT_PREFIXES, MANIFEST_PREFIX};
use crate::results::part_file::get_attempt_prefix;
use crate::{Catalog, Change, Claims, Outcome, QueryRecord, Store};

const MAX_EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
/// An orphan timeout takes at least this many passes, so that one pass that the store delays cannot end it.
const MIN_ORPHAN_PASS_COUNT: u32 = 4;
/// For how long a query that was reported as lost may be found to have gone on, and among how many recent records.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(3600);
const RESUMPTION_RECORD_COUNT: usize = 32;

fn build_lost_error(kind: ErrorKind, detail: &str) -> Error {
    Error::new(kind, format!("the query's coordinator was lost{detail}"))
        .with_failure(Resource::Coordinator, Cause::Unresponsive)
}

/// Returns the outcome of a query whose coordinator is lost between its publication and the end of its first delivery.
pub fn build_lost_delivery_error() -> Error {
    build_lost_error(
        ErrorKind::ConnectionFailure,
        " before it had delivered the rows; query_result returns them",
    )
}

fn get_end_us(record: &QueryRecord) -> u64 {
    record.timeline.spans.last().map_or(0, |span| span.end_us)
}

#[derive(Clone, Copy, Debug)]
pub struct Retention {
    pub results: Duration,
    pub history: Duration,
    /// How long a query, or a coordinator's activity, must go unclaimed before it counts as lost.
    pub orphan_timeout: Duration,
}

pub struct Collector {
    pub(super) store: Store,
    retention: Retention,
    /// For how long each query or object that may be abandoned has been seen in its present state.
    pub(super) candidate_ages: HashMap<String, Duration>,
    /// Those of the unclaimed attempts' directories.
    modification_times: HashMap<AttemptId, SystemTime>,
    previous_pass_time: Instant,
    /// The attempts whose manifests were read already.
    published: HashSet<AttemptId>,
    /// Since when each published attempt whose manifest has expired has gone unclaimed. Unlike `candidate_ages`,
    /// this also runs while the store refuses writes, so that a full store frees space.
    expired: HashMap<AttemptId, Instant>,
    /// The removed files that this collector has deleted from directories that still have others.
    pub(super) deleted_keys: HashSet<String>,
    next_expiry: Instant,
    was_unwritable: bool,
    has_refill_failed: bool,
    /// When each query was reported as lost that its coordinator may still complete, and where its timeline then ended.
    resumable_ids: HashMap<String, (Instant, u64)>,
    resumed_ids: Vec<String>,
    /// The queries whose records were restored at the start. Their first delivery may begin later, and decides the outcome.
    restored_ids: HashSet<String>,
}

/// What one pass knows.
pub(super) struct Pass {
    live_query_ids: HashSet<String>,
    pub(super) claims: Claims,
    previous_ages: HashMap<String, Duration>,
    previous_times: HashMap<AttemptId, SystemTime>,
    /// The time since the previous pass that counts toward the orphan timeout.
    elapsed: Duration,
    /// The same for claims, and for the files that nothing needs. It also counts while the store is
    /// full, since those files would free it.
    pub(super) dropped_elapsed: Duration,
}

impl Pass {
    pub(super) fn is_needed(&self, query_id: &str) -> bool {
        self.live_query_ids.contains(query_id) || self.claims.query_ids.contains(query_id)
    }
}

impl Collector {
    pub fn new(mut store: Store, retention: Retention) -> Self {
        store.is_collector = true;
        Self {
            store,
            retention,
            candidate_ages: HashMap::new(),
            modification_times: HashMap::new(),
            previous_pass_time: Instant::now(),
            published: HashSet::new(),
            expired: HashMap::new(),
            deleted_keys: HashSet::new(),
            next_expiry: Instant::now(),
            was_unwritable: false,
            has_refill_failed: false,
            resumable_ids: HashMap::new(),
            resumed_ids: Vec::new(),
            restored_ids: HashSet::new(),
        }
    }

    /// Treats each of the ended `query_ids` as resumed if its coordinator lists it as live again.
    pub fn with_restored_queries(self, query_ids: HashSet<String>) -> Self {
        Self { restored_ids: query_ids, ..self }
    }

    /// Runs one pass. `live_query_ids` are this coordinator's. Returns the queries of coordinators that were lost.
    pub async fn collect(&mut self, live_query_ids: HashSet<String>) -> Result<Vec<QueryRecord>> {
        let (elapsed, dropped_elapsed) = self.measure_writable_time().await;
        let pass = Pass {
            live_query_ids,
            claims: self.store.list_claims(),
            previous_ages: std::mem::take(&mut self.candidate_ages),
            previous_times: std::mem::take(&mut self.modification_times),
            elapsed,
            dropped_elapsed,
        };
        // While the store is unavailable no coordinator can renew its claims, so the timeouts start again.
        self.run_pass(pass).await.inspect_err(|_| self.candidate_ages.clear())
    }

    /// Returns the queries that were reported as lost, but whose coordinator has since resumed them. If one has
    /// ended, [`Self::collect`] has returned its real record.
    pub fn take_resumed_query_ids(&mut self) -> Vec<String> {
        std::mem::take(&mut self.resumed_ids)
    }

    async fn run_pass(&mut self, mut pass: Pass) -> Result<Vec<QueryRecord>> {
        let is_expiry_due = Instant::now() >= self.next_expiry;
        let reading = async {
            self.verify_catalog(is_expiry_due).await?;
            self.collect_activity(&mut pass).await
        };
        let mut lost_queries = reading.await.inspect_err(|_| {
            self.expired.values_mut().for_each(|unclaimed_since| *unclaimed_since = Instant::now());
        })?;
        pass.claims.add_merges(&self.store.get_cached_catalog());
        // These two free space, so they precede the catalog's writes, which a full store refuses.
        self.collect_results(&mut pass).await?;
        if is_expiry_due && let Err(error) = self.expire_objects(&pass).await {
            tracing::warn!("cannot delete expired objects: {error}");
        }
        // The reserve must get the freed space before the writers that wait for it.
        if self.collect_tables(&mut pass).await? || is_expiry_due {
            let refill = self.store.refill_reserve().await;
            self.has_refill_failed =
                refill.inspect_err(|error| tracing::warn!("cannot refill the reserve: {error}")).is_err();
        } else if self.has_refill_failed && self.store.is_reserve_exhausted().await == Ok(true) {
            self.has_refill_failed = self.store.refill_reserve().await.is_err();
        }
        match self.read_resumed_records().await {
            Ok(records) => {
                lost_queries.retain(|query| records.iter().all(|record| record.query_id != query.query_id));
                lost_queries.extend(records);
            }
            Err(error) => tracing::warn!("cannot read the history: {error}"),
        }
        if let Err(error) = self.store.reconcile_lineage().await {
            tracing::warn!("cannot record the store's lineage: {error}");
        }
        self.store.save_store_record().await;
        if let Err(error) = self.store.repair_head().await {
            tracing::warn!("cannot read the catalog's head: {error}");
        }
        if is_expiry_due && let Err(error) = self.store.write_checkpoint(&self.deleted_keys).await {
            tracing::warn!("cannot write the catalog's checkpoint: {error}");
        }
        Ok(lost_queries)
    }

    /// Returns the time since the previous pass in which a coordinator could have renewed its claim. It cannot
    /// while the store serves reads and blocks or refuses writes, as a frozen or full file system does.
    /// Also returns that time including any in which the store was full.
    async fn measure_writable_time(&mut self) -> (Duration, Duration) {
        let probe = if self.candidate_ages.is_empty() { None } else { Some(self.probe_store().await) };
        let elapsed = std::mem::replace(&mut self.previous_pass_time, Instant::now()).elapsed();
        let elapsed = elapsed.min(self.retention.orphan_timeout / MIN_ORPHAN_PASS_COUNT);
        match probe {
            Some(Ok(())) => (elapsed, elapsed),
            Some(Err(error)) if is_store_full(&error) => (Duration::ZERO, elapsed),
            _ => (Duration::ZERO, Duration::ZERO),
        }
    }

    /// A query that fills the store soon fails and frees it, so the reserve is used only from the second refusal on.
    async fn probe_store(&mut self) -> Result<()> {
        let user = if self.was_unwritable { ReserveUser::Collector } else { ReserveUser::Probe };
        let outcome = self.store.ensure_writable(user).await;
        self.was_unwritable = outcome.is_err();
        outcome
    }

    /// Checks the newest version in each pass, and all since the checkpoint before the next is written or once a loss
    /// is known.
    async fn verify_catalog(&self, is_checkpoint_due: bool) -> Result<()> {
        let is_loss_known = self.store.catalog_error.lock().is_some();
        match is_loss_known || is_checkpoint_due {
            true => self.store.verify_log(false).await,
            false => self.store.verify_log_end(&self.store.get_cached_catalog()).await.map(drop),
        }
    }

    fn is_abandoned(&mut self, pass: &Pass, name: String) -> bool {
        self.advance_age(pass, name, pass.elapsed)
    }

    /// Returns whether the age has reached the orphan timeout.
    pub(super) fn advance_age(&mut self, pass: &Pass, name: String, elapsed: Duration) -> bool {
        let age = pass.previous_ages.get(&name).map_or(Duration::ZERO, |age| *age + elapsed);
        self.candidate_ages.insert(name, age);
        age >= self.retention.orphan_timeout
    }

    pub(super) fn is_orphan(&mut self, pass: &Pass, query_id: String) -> bool {
        !pass.is_needed(&query_id) && self.advance_age(pass, query_id, pass.dropped_elapsed)
    }

    async fn collect_activity(&mut self, pass: &mut Pass) -> Result<Vec<QueryRecord>> {
        let mut lost_queries = Vec::new();
        'activities: for object in self.store.list_objects(ACTIVITY_PREFIX).await? {
            let key = object.location.as_ref();
            let Some(activity) = skip_unreadable(self.store.read_document::<StoredActivity>(key).await)?
            else {
                if self.is_abandoned(pass, format!("{key}@{}", object.last_modified)) {
                    self.store.delete_object(key).await?;
                }
                continue;
            };
            let Some(activity) = activity else { continue };
            // A silent coordinator may only be paused, and its sessions cannot repeat what they wrote to temporary tables.
            if activity.has_temporary_claims {
                match is_expired(
                    object.last_modified,
                    self.store.estimate_time().await?,
                    self.retention.results,
                ) {
                    true => self.store.delete_object(key).await?,
                    false => pass.claims.query_ids.extend(activity.temporary_query_ids),
                }
                continue;
            }
            let mut queries = activity.live_queries;
            let modification_time = self.store.read_modification_time(key).await?;
            if !self.is_abandoned(pass, format!("{key}@{}@{modification_time:?}", activity.nonce)) {
                for query in queries.iter().filter(|query| self.restored_ids.remove(&query.query_id)) {
                    self.resumable_ids.insert(query.query_id.clone(), (Instant::now(), get_end_us(query)));
                }
                let listed_ids = queries.iter().map(|query| &query.query_id);
                self.resumed_ids
                    .extend(listed_ids.filter(|id| self.resumable_ids.contains_key(*id)).cloned());
                // A full store keeps an activity from being rewritten, so claims that have ended would keep it full.
                if !self.advance_age(
                    pass,
                    format!("claims of {key}@{}", activity.nonce),
                    pass.dropped_elapsed,
                ) {
                    pass.live_query_ids.extend(queries.into_iter().map(|query| query.query_id));
                    pass.claims.query_ids.extend(activity.claimed_query_ids);
                    for (relation_id, version) in activity.claimed_table_versions {
                        pass.claims.add_table(relation_id, version);
                    }
                }
                continue;
            }
            queries.retain(|query| !pass.live_query_ids.contains(&query.query_id));
            let mut resumable_ids = Vec::new();
            for query in &mut queries {
                let is_writing = activity.writing_query_ids.contains(&query.query_id);
                let Some(error) = skip_full_store(self.end_lost_query(query, is_writing).await)? else {
                    continue 'activities;
                };
                let is_resumable = match error {
                    Some(_) => query.statistics.attempt_count == 0 || is_writing,
                    None => query.error.is_some(),
                };
                resumable_ids.extend(
                    is_resumable.then(|| (query.query_id.clone(), (Instant::now(), get_end_us(query)))),
                );
                query.error = error.or(query.error.take());
            }
            let ended_queries = activity.ended_queries.into_iter();
            queries.extend(ended_queries.filter(|query| !pass.live_query_ids.contains(&query.query_id)));
            if let Err(error) = self.store.append_history(&queries).await {
                tracing::warn!("cannot record the queries of a lost coordinator: {error}");
                continue;
            }
            if skip_full_store(self.store.delete_object(key).await)?.is_none() {
                continue;
            }
            self.resumable_ids.extend(resumable_ids);
            lost_queries.extend(queries);
        }
        Ok(lost_queries)
    }

    /// Returns the query's error, unless it has published a result or committed a table. One that had started is
    /// prevented from doing so later. One that had not may still run, if its coordinator was only paused.
    async fn end_lost_query(&self, query: &QueryRecord, is_writing: bool) -> Result<Option<Error>> {
        let query_id = query.query_id.as_str();
        let (outcome, catalog) = if query.statistics.attempt_count == 0 {
            (
                skip_unreadable(self.store.read_outcome(query_id.parse()?).await)?.flatten(),
                self.store.read_catalog().await?,
            )
        } else {
            (
                skip_unreadable(self.store.write_tombstone(query_id.parse()?).await)?,
                self.end_pending_queries(&[query_id], ReserveUser::Probe).await?,
            )
        };
        let has_succeeded = if catalog.ended_writes.contains_key(query_id)
            || catalog.pending_query_ids.contains(query_id)
        {
            catalog.has_committed_write(query_id)
        } else if is_writing {
            return Ok(Some(build_lost_error(
                ErrorKind::CommitOutcomeUnknown,
                " before it confirmed the statement, which takes effect whole or not at all",
            )));
        } else {
            matches!(outcome, Some(Outcome::Published(manifest)) if manifest.target == ResultTarget::Client)
        };
        Ok((!has_succeeded).then(|| build_lost_error(ErrorKind::ConnectionFailure, "")))
    }

    /// Returns the records that coordinators have saved of queries that were reported as lost.
    async fn read_resumed_records(&mut self) -> Result<Vec<QueryRecord>> {
        self.resumable_ids.retain(|_, (reported_at, _)| reported_at.elapsed() < RESUMPTION_TIMEOUT);
        if self.resumable_ids.is_empty() {
            return Ok(Vec::new());
        }
        let mut records = self.store.read_history_page(None, RESUMPTION_RECORD_COUNT).await?.queries;
        records.retain(|record| {
            record.error.as_ref().and_then(Error::get_failure).is_none_or(|failure| failure.resource != Resource::Coordinator)
                // The history may have a record from before the query's delivery.
                && self.resumable_ids.get(&record.query_id).is_some_and(|(_, end_us)| get_end_us(record) >= *end_us)
                && self.resumable_ids.remove(&record.query_id).is_some()
        });
        self.resumed_ids.extend(records.iter().map(|record| record.query_id.clone()));
        Ok(records)
    }

    pub(super) async fn end_pending_queries(
        &self,
        query_ids: &[&str],
        reserve_user: ReserveUser,
    ) -> Result<Arc<Catalog>> {
        let plan_changes = |catalog: &Catalog| {
            let pending_ids =
                query_ids.iter().filter_map(|query_id| catalog.pending_query_ids.get(*query_id).cloned());
            Ok(pending_ids.map(|query_id| Change::EndWrite { query_id, is_committed: false }).collect())
        };
        self.store.update_catalog_with_reserve(reserve_user, plan_changes).await
    }

    async fn expire_objects(&mut self, pass: &Pass) -> Result<()> {
        self.next_expiry = Instant::now() + MAX_EXPIRY_INTERVAL.min(self.retention.results / 4);
        let now = self.store.measure_time().await?;
        // The manifest goes first, so that a result is never found with parts missing.
        let retained_ids = self.expire_query_objects(pass, MANIFEST_PREFIX, now).await?;
        let expired = self.published.extract_if(|attempt_id| !retained_ids.contains(&attempt_id.query_id));
        self.expired.extend(expired.map(|attempt_id| (attempt_id, Instant::now())));
        self.expire_query_objects(pass, CANCELLATION_PREFIX, now).await?;
        let is_live = |query_id: &str| pass.live_query_ids.contains(query_id);
        self.store.expire_export_intents(now, self.retention.results, is_live).await?;
        for prefix in [""].into_iter().chain(DOCUMENT_PREFIXES) {
            self.store.delete_staging_files(prefix, now, self.retention.orphan_timeout).await?;
        }
        self.store.expire_history(now, self.retention.history).await
    }

    /// Applies the retention of results to the unclaimed objects `prefix/QUERY`. Returns the remaining queries.
    async fn expire_query_objects(
        &self,
        pass: &Pass,
        prefix: &str,
        now: SystemTime,
    ) -> Result<HashSet<QueryId>> {
        let mut retained_ids = HashSet::new();
        let expired = self.store.stream_objects(prefix, None).try_filter(|object| {
            let query_id = object.location.filename().unwrap_or_default();
            let has_expired =
                is_expired(object.last_modified, now, self.retention.results) && !pass.is_needed(query_id);
            if !has_expired {
                retained_ids.extend(query_id.parse::<QueryId>());
            }
            ready(has_expired)
        });
        self.store.delete_objects(prefix, expired.boxed()).await?;
        Ok(retained_ids)
    }

    /// Counts each of `attempts` as claimed whose directory has another modification time than in the previous pass.
    /// That is how a coordinator renews a claim in a full store.
    pub(super) async fn add_renewed_claims(
        &mut self,
        pass: &mut Pass,
        target: ResultTarget,
        attempts: HashSet<AttemptId>,
    ) {
        for attempt_id in attempts {
            let query_id = attempt_id.query_id.to_string();
            if !pass.is_needed(&query_id)
                && let Ok(Some(time)) =
                    self.store.read_modification_time(&get_attempt_prefix(target, attempt_id)).await
            {
                self.modification_times.insert(attempt_id, time);
                if pass.previous_times.get(&attempt_id).is_some_and(|previous| *previous != time) {
                    pass.claims.query_ids.insert(query_id);
                }
            }
        }
    }

    async fn collect_results(&mut self, pass: &mut Pass) -> Result<()> {
        let mut attempts = self.store.list_attempts(ResultTarget::Client).await?;
        self.published.retain(|attempt_id| attempts.remove(attempt_id));
        self.expired.retain(|attempt_id, _| attempts.contains(attempt_id));
        self.add_renewed_claims(pass, ResultTarget::Client, attempts.clone()).await;
        for (attempt_id, unclaimed_since) in &mut self.expired {
            if pass.is_needed(&attempt_id.query_id.to_string()) {
                *unclaimed_since = Instant::now();
            }
            // The claims were read after the start of this pass, however long it has taken since.
            if self.previous_pass_time < *unclaimed_since + self.retention.orphan_timeout {
                attempts.remove(attempt_id);
            }
        }
        let store = &self.store.clone();
        let reads = stream::iter(attempts)
            .map(|attempt_id| async move { (attempt_id, store.read_outcome(attempt_id.query_id).await) });
        // The reads finish first, because a deletion would let their deadlines pass.
        let outcomes: Vec<_> = reads.buffer_unordered(READ_CONCURRENCY).collect().await;
        let mut is_full = false;
        for (attempt_id, outcome) in outcomes {
            let (query_id, prefix) =
                (attempt_id.query_id, get_attempt_prefix(ResultTarget::Client, attempt_id));
            let outcome = match skip_unreadable(outcome)? {
                Some(Some(outcome)) => outcome,
                // A query that has published cannot do so again, so it needs no tombstone.
                Some(None) if self.expired.contains_key(&attempt_id) => Outcome::Aborted,
                Some(None)
                    if self.is_orphan(pass, query_id.to_string())
                        && !is_full
                        && store.make_room_for_orphan(std::slice::from_ref(&prefix)).await.is_ok() =>
                {
                    let outcome = skip_full_store(store.write_tombstone(query_id).await)?;
                    is_full = outcome.is_none();
                    let Some(outcome) = outcome else { continue };
                    outcome
                }
                _ => continue,
            };
            if matches!(outcome, Outcome::Published(manifest) if manifest.attempt_id == attempt_id) {
                self.expired.remove(&attempt_id);
                self.published.insert(attempt_id);
            } else {
                store.delete_directory(&prefix).await?;
            }
        }
        Ok(())
    }
}
