//! The coordinator's side of the partition cache.
//!
//! ```text
//! cold plan ─▶ each candidate scan ─▶ coverage ── complete ─────────────▶ a plan that reads the cache
//!                                        ▲      └─ policy ── refuses ───▶ the cold plan
//!                                    directory           └── fills ─────▶ wait, and plan again
//! ```
//!
//! [`coverage`], [`directory`] and [`policy`] do no I/O. [`planning`] connects them for one plan, and [`consultation`] for
//! one [`scan`]. [`formation`] makes new segments, and [`fills`] runs their fills under the scheduler.
//! [`replication`] has workers copy pieces, and [`holders`] chooses among those that have them.

mod consultation;
mod coverage;
mod directory;
mod fills;
mod formation;
mod holders;
mod planning;
mod policy;
mod replication;
mod scan;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use directory::Directory;
use fills::PendingFill;
pub use fills::{FillPlanner, FillSpec};
pub use planning::CacheablePlan;
pub(crate) use planning::{MAX_CONSULTED_FILE_COUNT, Requester, apply_cache, apply_cached_rows};
use plimsoll_protocol::cache::piece::{CacheCommand, CacheReport, Layout, SegmentId};
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage, LEASE_DURATION};
use plimsoll_protocol::execution::QueryId;

use policy::Policy;
use replication::Replicator;
use serde::Serialize;

use crate::Cluster;
use crate::cluster::State;
use crate::scheduler::{CacheAccess, Effect, Scheduler};

/// How long queries wait for the pieces of one worker, before they fill them from the files.
const HANDOVER_TIMEOUT: Duration = LEASE_DURATION;

/// Second replicas wait while queries wait for fills of more bytes for each worker, whose links and disks they would take.
const MAX_APPEND_BYTES: u64 = 1 << 20;

/// One segment of which some worker holds pieces.
#[derive(Clone, Debug, Serialize)]
pub struct SegmentInfo {
    pub segment_id: String,
    #[serde(skip)]
    pub table_url: String,
    pub table_name: String,
    pub key_names: Vec<String>,
    pub file_count: u64,
    pub row_count: u64,
    pub hot_key_count: u64,
    /// The columns that a query can read without a fill.
    pub complete_column_count: u64,
    /// The fewest workers that have those columns of one bucket.
    pub replica_count: u64,
    pub disk_bytes: u64,
}

/// The fills that this coordinator has ended.
#[derive(Clone, Debug, Default)]
pub struct FillTotals {
    pub finished_count: u64,
    pub failed_count: u64,
    pub shuffled_bytes: u64,
    /// What workers have copied from each other on its orders.
    pub copied_bytes: u64,
}

#[derive(Default)]
pub(crate) struct PartitionCache {
    pub directory: Directory,
    policy: Policy,
    replicator: Replicator,
    fills: BTreeMap<QueryId, PendingFill>,
    /// A query holds one from choosing its fills until it has submitted them, so that others do not choose the same.
    layout_locks: HashMap<Layout, Arc<tokio::sync::Mutex<()>>>,
    totals: FillTotals,
}

impl PartitionCache {
    pub fn handle_report(&mut self, connection: ConnectionId, report: CacheReport, now: Duration) {
        if let CacheReport::TransfersEnded(outcome) = report {
            self.totals.copied_bytes += outcome.byte_count;
            self.replicator.end_order(connection, outcome, now);
        }
        self.directory.handle_report(connection, report, now);
    }

    fn handle_tick(&mut self, scheduler: &Scheduler, now: Duration) {
        let sources = self.fills.values().flat_map(|fill| &fill.sources);
        self.directory.advance_tick(&sources.map(|source| source.segment.id).collect(), now);
        let workers = scheduler.list_caching_workers();
        let awaited = self.fills.values().filter(|fill| !fill.requester_ids.is_empty());
        let is_deferred =
            awaited.map(|fill| fill.disk_bytes).sum::<u64>() > MAX_APPEND_BYTES * workers.len() as u64;
        self.replicator.advance_tick(&mut self.directory, &scheduler.buckets.map, &workers, is_deferred, now);
        self.layout_locks.retain(|_, lock| Arc::strong_count(lock) > 1);
    }

    /// Lets the fills that `query_id` has requested, but does not await, go on after its success.
    fn sponsor_fills(&mut self, query_id: QueryId, fill_ids: &[QueryId]) {
        for (_, fill) in self.fills.iter_mut().filter(|(fill_id, _)| fill_ids.contains(fill_id)) {
            if fill.requester_ids.remove(&query_id) && fill.requester_ids.is_empty() {
                fill.sponsor_ids.insert(query_id);
            }
        }
    }

    /// Returns the bytes of pending fills, of `own_ids`, and of the segments that have been used since `use_time`.
    fn count_protected_bytes(&self, own_ids: &HashSet<SegmentId>, use_time: Duration) -> u64 {
        let entries = self.directory.iterate_entries();
        let protected = entries.filter(|(id, entry)| own_ids.contains(id) || entry.last_use_time >= use_time);
        protected
            .map(|(_, entry)| entry.disk_bytes - entry.second_replica_bytes)
            .chain(self.fills.values().map(|fill| fill.disk_bytes))
            .sum()
    }
}

impl State {
    pub fn handle_cache_tick(&mut self, now: Duration) {
        let (mut draining, sources) =
            (self.scheduler.list_draining_workers(), self.list_awaited_sources(now));
        draining.retain(|connection| !sources.contains_key(connection));
        if !draining.is_empty() {
            self.cache
                .directory
                .effects
                .push(Effect::Send(draining, CoordinatorMessage::Cache(CacheCommand::AllowExit)));
        }
        self.cache.handle_tick(&self.scheduler, now);
    }

    /// Whether plans should wait for a transfer, instead of filling its pieces from the files.
    fn is_handover_pending(&mut self, now: Duration) -> bool {
        self.list_awaited_sources(now).into_values().any(|start_time| now < start_time + HANDOVER_TIMEOUT)
    }

    /// Returns the workers with pieces that their best holders lack, but will soon have, and since when that has been so.
    fn list_awaited_sources(&mut self, now: Duration) -> BTreeMap<ConnectionId, Duration> {
        let Some(access) = self.find_cache_access(&[]) else { return BTreeMap::new() };
        let handovers = self.cache.directory.list_handovers(&access.ownership);
        self.cache.replicator.list_awaited_sources(&handovers, &self.scheduler, now)
    }

    /// Like [`Scheduler::find_cache_access`], with each bucket at its [best holder](holders).
    fn find_cache_access(&mut self, query_ids: &[QueryId]) -> Option<CacheAccess> {
        let access = self.scheduler.find_cache_access(query_ids)?;
        Some(CacheAccess {
            ownership: self.cache.directory.holders.choose_best_holders(access.ownership),
            ..access
        })
    }
}

impl Cluster {
    pub fn list_cached_segments(&self) -> Vec<SegmentInfo> {
        let mut infos: Vec<_> = self.shared.update_state(|state, _| {
            let access = state.find_cache_access(&[]);
            let directory = &mut state.cache.directory;
            let entries = directory.iterate_entries().filter(|(_, entry)| entry.disk_bytes > 0);
            let segments = Vec::from_iter(
                entries.filter_map(|(_, entry)| Some((entry.segment.clone()?, entry.disk_bytes))),
            );
            let build_info = |(segment, disk_bytes): (Arc<coverage::Segment>, u64)| {
                let held =
                    access.as_ref().map(|access| directory.get_held_buckets(segment.id, &access.ownership));
                let held = held.unwrap_or_default();
                let columns =
                    Vec::from_iter(held.iterate_columns().filter(|column| held.is_column_complete(column)));
                let runs = directory.list_replicas([(segment.id, &columns[..])]);
                SegmentInfo {
                    segment_id: format!("{:?}", segment.id.0),
                    table_url: segment.manifest.layout.table_url.clone(),
                    table_name: segment.manifest.table_name.clone(),
                    key_names: segment.manifest.key_names.clone(),
                    file_count: segment.manifest.files.len() as u64,
                    row_count: segment.row_count,
                    hot_key_count: segment.manifest.hot_keys.len() as u64,
                    complete_column_count: columns.len() as u64,
                    replica_count: runs.iter().map(|(_, replicas)| replicas.len() as u64).min().unwrap_or(0),
                    disk_bytes,
                }
            };
            segments.into_iter().map(build_info).collect()
        });
        infos.sort_by_cached_key(|info| {
            (info.table_name.clone(), info.key_names.clone(), info.segment_id.clone())
        });
        infos
    }

    pub fn get_fill_totals(&self) -> FillTotals {
        self.shared.update_state(|state, _| state.cache.totals.clone())
    }

    /// Returns the URLs of the cached tables that this coordinator has not used or seen filled for a lease.
    pub fn list_idle_cached_tables(&self) -> HashSet<String> {
        self.shared.update_state(|state, now| {
            let mut use_times = HashMap::<&str, Duration>::new();
            let used = state
                .cache
                .directory
                .iterate_entries()
                .filter_map(|(_, entry)| Some((entry.segment.as_ref()?, entry.last_use_time)));
            for (segment, time) in
                used.chain(state.cache.fills.values().map(|fill| (&fill.sources[0].segment, now)))
            {
                let use_time = use_times.entry(&segment.manifest.layout.table_url).or_default();
                *use_time = time.max(*use_time);
            }
            use_times
                .into_iter()
                .filter(|(_, time)| now >= *time + LEASE_DURATION)
                .map(|(url, _)| url.into())
                .collect()
        })
    }

    /// Deletes the cached rows of the table at `table_url` from the registered workers.
    pub fn drop_cached_table(&self, table_url: &str) {
        self.shared.update_state(|state, _| {
            state.cache.directory.drop_segments(|entry| {
                entry.segment.as_ref().is_some_and(|segment| segment.manifest.layout.table_url == table_url)
            });
        });
    }
}
