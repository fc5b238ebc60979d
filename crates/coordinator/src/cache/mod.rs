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

mod consultation;
mod coverage;
mod directory;
mod fills;
mod formation;
mod planning;
mod policy;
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
use plimsoll_protocol::cache::piece::{Layout, SegmentId};
use plimsoll_protocol::control::LEASE_DURATION;
use plimsoll_protocol::execution::QueryId;

use policy::Policy;
use serde::Serialize;

use crate::Cluster;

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
    pub disk_bytes: u64,
}

/// The fills that this coordinator has ended.
#[derive(Clone, Debug, Default)]
pub struct FillTotals {
    pub finished_count: u64,
    pub failed_count: u64,
    pub shuffled_bytes: u64,
}

#[derive(Default)]
pub(crate) struct PartitionCache {
    pub directory: Directory,
    policy: Policy,
    fills: BTreeMap<QueryId, PendingFill>,
    /// A query holds one from choosing its fills until it has submitted them, so that others do not choose the same.
    layout_locks: HashMap<Layout, Arc<tokio::sync::Mutex<()>>>,
    totals: FillTotals,
}

impl PartitionCache {
    pub fn handle_tick(&mut self, now: Duration) {
        self.directory.advance_tick(&self.fills.values().map(|fill| fill.source.segment.id).collect(), now);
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
            .map(|(_, entry)| entry.disk_bytes)
            .chain(self.fills.values().map(|fill| fill.disk_bytes))
            .sum()
    }
}

impl Cluster {
    pub fn list_cached_segments(&self) -> Vec<SegmentInfo> {
        let mut infos: Vec<_> = self.shared.update_state(|state, _| {
            let shape = state.scheduler.get_shape(Duration::ZERO).ok().flatten();
            let access = shape.and_then(|shape| state.scheduler.find_cache_access(&[], shape));
            let directory = &mut state.cache.directory;
            let entries = directory.iterate_entries().filter(|(_, entry)| entry.disk_bytes > 0);
            let segments = Vec::from_iter(
                entries.filter_map(|(_, entry)| Some((entry.segment.clone()?, entry.disk_bytes))),
            );
            let build_info = |(segment, disk_bytes): (Arc<coverage::Segment>, u64)| {
                let held =
                    access.as_ref().map(|access| directory.get_held_buckets(segment.id, &access.ownership));
                let held = held.unwrap_or_default();
                SegmentInfo {
                    segment_id: format!("{:?}", segment.id.0),
                    table_url: segment.manifest.layout.table_url.clone(),
                    table_name: segment.manifest.table_name.clone(),
                    key_names: segment.manifest.key_names.clone(),
                    file_count: segment.manifest.files.len() as u64,
                    row_count: segment.row_count,
                    hot_key_count: segment.manifest.hot_keys.len() as u64,
                    complete_column_count: held
                        .iterate_columns()
                        .filter(|column| held.is_column_complete(column))
                        .count() as u64,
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
                used.chain(state.cache.fills.values().map(|fill| (&fill.source.segment, now)))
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
