//! The pending fills. Each has a task that plans it when its turn comes, for the pieces that are missing then.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::Schema;
use futures::StreamExt;
use plimsoll_protocol::cache::piece::{BucketSet, ColumnId, Digest, MAX_SEGMENT_FILE_COUNT, SegmentId};
use plimsoll_protocol::cache::plan::{BucketAssignment, CacheFill, CacheKey};
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::failure::Cause;
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::scan::{ScanColumn, ScanSpec};
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use plimsoll_store::QueryStatistics;
use plimsoll_table::CacheInput;

use super::coverage::Segment;
use super::scan::Scan;
use crate::ExecutablePlan;
use crate::cluster::{Shared, State};
use crate::execution::{PlanningOutcome, spawn_unit_task};
use crate::scheduler::{CacheUsage, UnitId};

/// A fault loses all segments of a fill, and its receivers spill all but about one.
const MAX_BATCH_LENGTH: usize = 4;

/// What the planner needs for the plan of a fill.
pub struct FillSpec {
    pub scan: ScanSpec,
    pub assignment: BucketAssignment,
    pub fill: CacheFill,
    pub scanned_row_count: u64,
    pub file_count: u64,
    pub row_bytes: f64,
}

pub type FillPlanner = Arc<dyn Fn(FillSpec, &ClusterShape) -> Result<QueryPlan> + Send + Sync>;

/// A segment, and a scan that has all its files.
#[derive(Clone)]
pub struct FillSource {
    pub segment: Arc<Segment>,
    pub scan: Arc<Scan>,
    pub file_indexes: Arc<[usize]>,
}

#[derive(Clone)]
pub struct PendingFill {
    /// At least one. They have the same layout and hot keys.
    pub sources: Vec<FillSource>,
    /// They include those of the keys.
    pub columns: BTreeMap<ColumnId, ScanColumn>,
    /// The estimated bytes of one decoded value, and of all pieces.
    pub value_bytes: f64,
    pub disk_bytes: u64,
    /// The fill is cancelled when the last of these queries ends. One that no query waits for has none.
    pub requester_ids: BTreeSet<QueryId>,
    /// The queries that have started it for later ones. It is cancelled once all have failed, unless a query waits for it.
    pub sponsor_ids: BTreeSet<QueryId>,
    /// Those of the scans that it serves.
    pub backoff_ids: BTreeSet<Digest>,
    pub planner: FillPlanner,
}

impl FillSource {
    fn list_hot_hashes(&self) -> Vec<u64> {
        self.segment.manifest.hot_keys.iter().map(|key| key.hash).collect()
    }
}

impl PendingFill {
    pub fn find_source(&self, segment_id: SegmentId) -> Option<&FillSource> {
        self.sources.iter().find(|source| source.segment.id == segment_id)
    }

    fn count_rows(&self) -> u64 {
        self.sources.iter().map(|source| source.segment.row_count).sum()
    }

    /// Whether one execution of at most `max_row_count` rows can fill the segments of both.
    fn can_batch(&self, other: &Self, max_row_count: u64) -> bool {
        self.sources.len() + other.sources.len() <= MAX_BATCH_LENGTH
            && self.count_rows() + other.count_rows() <= max_row_count
            && self.columns.keys().eq(other.columns.keys())
            && self.sources[0].list_hot_hashes() == other.sources[0].list_hot_hashes()
    }
}

impl State {
    /// Returns the ids under which `fills` run, which each have one segment. One joins an earlier fill of its segment if that
    /// can still take its columns, and the others run in batches of up to `max_row_count` rows.
    pub(super) fn submit_fills(
        &mut self,
        shared: &Arc<Shared>,
        fills: Vec<PendingFill>,
        max_row_count: u64,
        requester_id: QueryId,
        cpu_time: Duration,
        now: Duration,
    ) -> Vec<QueryId> {
        let (mut fill_ids, mut batches) = (Vec::new(), Vec::<PendingFill>::new());
        for mut fill in fills {
            fill.sponsor_ids.retain(|query_id| self.scheduler.has_query(*query_id));
            if let Some(fill_id) = self.extend_fill(&fill, now) {
                fill_ids.push(fill_id);
            } else if let Some(batch) = batches.iter_mut().find(|batch| batch.can_batch(&fill, max_row_count))
            {
                batch.sources.extend(fill.sources);
                batch.disk_bytes += fill.disk_bytes;
            } else {
                batches.push(fill);
            }
        }
        for fill in batches {
            let (fill_id, task_shared) = (QueryId(rand::random()), shared.clone());
            fill.sources.iter().for_each(|source| self.cache.directory.add_segment(source.segment.clone()));
            self.cache.fills.insert(fill_id, fill);
            self.scheduler.submit_fill(fill_id, requester_id, cpu_time, now);
            let replan = move |shape, _| {
                std::future::ready(plan_fill(&task_shared, fill_id, shape).map(PlanningOutcome::Plan))
            };
            spawn_unit_task(shared, self, UnitId::Query(fill_id), None, replan);
            fill_ids.push(fill_id);
        }
        fill_ids
    }

    /// Adds the columns of `fill` to a pending fill of its segment, if one can still take them.
    fn extend_fill(&mut self, fill: &PendingFill, now: Duration) -> Option<QueryId> {
        let has_columns = |source: &FillSource| {
            fill.columns.iter().all(|(id, column)| source.scan.input.compute_column_id(column) == *id)
        };
        let (fill_id, other) = self.cache.fills.iter_mut().find(|(fill_id, other)| {
            other.find_source(fill.sources[0].segment.id).is_some()
                && other.sources.iter().all(has_columns)
                && self.scheduler.replan_query(**fill_id, now)
        })?;
        other.columns.extend(fill.columns.clone());
        other.sponsor_ids.extend(&fill.sponsor_ids);
        other.disk_bytes = other.disk_bytes.max(fill.disk_bytes * other.sources.len() as u64);
        Some(*fill_id)
    }

    /// Records the end of a query or a fill.
    pub fn end_cache_user(
        &mut self,
        query_id: QueryId,
        error: Option<&Error>,
        statistics: &QueryStatistics,
        now: Duration,
    ) {
        let Some(fill) = self.cache.fills.remove(&query_id) else {
            for (&fill_id, fill) in &mut self.cache.fills {
                let was_requester = fill.requester_ids.remove(&query_id);
                let was_sponsor = fill.sponsor_ids.remove(&query_id);
                if was_sponsor && error.is_none() {
                    fill.sponsor_ids.clear();
                } else if (was_requester || was_sponsor)
                    && fill.requester_ids.is_empty()
                    && fill.sponsor_ids.is_empty()
                {
                    self.scheduler.cancel_fill(fill_id, now);
                }
            }
            return;
        };
        let manifest = &fill.sources[0].segment.manifest;
        tracing::debug!(
            table_name = manifest.table_name,
            segment_count = fill.sources.len(),
            column_count = fill.columns.len(),
            ?error,
            ?statistics,
            "a fill ended"
        );
        if error.is_none()
            && self.cache.fills.values().all(|other| other.sources[0].scan.layout != manifest.layout)
        {
            self.scheduler.replan_uncached_queries(&manifest.layout, now);
        }
        self.cache.totals.shuffled_bytes += statistics.shuffled_bytes;
        self.cache.totals.finished_count += u64::from(error.is_none());
        let Some(error) = error.filter(|error| error.kind != ErrorKind::Cancelled) else { return };
        tracing::warn!(table_name = manifest.table_name, %error, "cannot fill the partition cache");
        self.cache.totals.failed_count += 1;
        fill.requester_ids.iter().for_each(|requester_id| self.scheduler.forbid_fill_waits(*requester_id));
        // The next snapshot lacks a file that has changed, and can use the other fills.
        if !error.has_cause(Cause::Changed) {
            fill.backoff_ids.iter().for_each(|backoff_id| self.cache.policy.record_failure(*backoff_id, now));
            let siblings =
                self.cache.fills.iter().filter(|(_, other)| other.backoff_ids.is_subset(&fill.backoff_ids));
            siblings.for_each(|(fill_id, _)| self.scheduler.cancel_fill(*fill_id, now));
        }
    }
}

/// An error of kind [`ErrorKind::Cancelled`] makes the waiters look at the cache again.
fn plan_fill(shared: &Shared, fill_id: QueryId, shape: ClusterShape) -> Result<ExecutablePlan> {
    let found = shared.update_state(|state, _| {
        let ownership = state.find_cache_access(&[fill_id]).filter(|access| access.shape == shape)?.ownership;
        let mut fill = state.cache.fills.get(&fill_id)?.clone();
        let (mut buckets, mut missing_ids) = (BucketSet::default(), BTreeSet::new());
        fill.sources.retain(|source| {
            let held = state.cache.directory.get_held_buckets(source.segment.id, &ownership);
            let missing = held.find_missing_buckets(fill.columns.keys());
            missing_ids.extend(fill.columns.keys().copied().filter(|id| !held.is_column_complete(id)));
            buckets = buckets.compute_union(&missing);
            !missing.is_empty()
        });
        (!buckets.is_empty()).then_some((fill, missing_ids, buckets, ownership))
    });
    let (mut fill, missing_ids, buckets, ownership) =
        found.ok_or_else(|| error!(Cancelled, "the fill is obsolete"))?;
    let (scanned_row_count, sources) = (fill.count_rows(), fill.sources);
    let scan = &sources[0].scan;
    let key_ids = Vec::from_iter(scan.candidate.keys.iter().map(|key| scan.columns[key.column]));
    fill.columns.retain(|id, _| key_ids.contains(id) || missing_ids.contains(id));
    let keys = scan.candidate.keys.iter().zip(&key_ids);
    let keys =
        keys.map(|(key, id)| CacheKey { column: fill.columns.range(..id).count(), ..key.clone() }).collect();
    let (column_ids, columns): (Vec<_>, Vec<_>) = fill.columns.into_iter().unzip();
    let manifests = sources.iter().map(|source| source.segment.manifest.encode_manifest()).collect();
    let stores_positions =
        sources.iter().any(|source| source.scan.input.may_have_deletions(&source.file_indexes));
    let spec = FillSpec {
        scan: CacheInput::build_fill_scan(&scan.candidate.scan.table_name, &columns),
        assignment: BucketAssignment {
            keys,
            hot_hashes: sources[0].list_hot_hashes(),
            buckets: buckets.clone(),
        },
        fill: CacheFill { manifests, columns: column_ids, buckets, stores_positions },
        scanned_row_count,
        file_count: sources.iter().map(|source| source.file_indexes.len() as u64).sum(),
        row_bytes: fill.value_bytes * columns.len() as f64,
    };
    Ok(ExecutablePlan {
        plan: Arc::new((fill.planner)(spec, &shape)?),
        schema: Arc::new(Schema::empty()),
        list_splits: Arc::new(move |_, _| {
            let lists = sources.iter().enumerate().map(|(index, FillSource { scan, file_indexes, .. })| {
                scan.input.list_fill_splits(file_indexes, index * MAX_SEGMENT_FILE_COUNT, &columns)
            });
            futures::stream::iter(Vec::from_iter(lists)).flatten().boxed()
        }),
        format_plan: |_, _, _| String::new(),
        mergeable: None,
        cacheable: None,
        cache_usage: CacheUsage { ownership: Some(ownership), uncached_layouts: Vec::new() },
    })
}
