//! Answers one candidate scan with its coverage, or submits the fills that it needs.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::ColumnId;
use plimsoll_protocol::cache::plan::CacheCoverage;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::scan::ScanColumn;
use plimsoll_table::ScanEstimate;

use super::Requester;
use super::coverage::{Offer, Selection, choose_compaction};
use super::fills::{FillPlanner, FillSource, PendingFill};
use super::formation::{compute_batch_row_count, compute_target_row_count, form_segments};
use super::policy::FillProposal;
use super::scan::{Readiness, Scan, compute_saving};
use crate::cluster::Shared;
use crate::scheduler::CacheAccess;

/// A scan neither starts nor awaits fills that cost more than this multiple of its own shuffle.
const MAX_WAIT_FACTOR: f64 = 4.0;

/// What one plan's scans have in common.
pub struct Consultation<'a> {
    pub shared: &'a Arc<Shared>,
    pub requester: Requester,
    pub shape: ClusterShape,
    pub access: CacheAccess,
    pub is_forced: bool,
    pub plan_fill: FillPlanner,
}

pub enum Answer {
    Covered(CacheCoverage),
    /// The scan has `coverage` once the fills have ended.
    Filling {
        coverage: CacheCoverage,
        fill_ids: Vec<QueryId>,
        cost: f64,
    },
    /// The scan would wait for fills, if another query started them.
    Unjustified,
    Uncached,
}

impl Consultation<'_> {
    pub async fn answer_scan(&self, scan: &Arc<Scan>) -> Answer {
        if scan.files.is_empty() {
            return Answer::Covered(CacheCoverage { columns: scan.columns.clone(), segments: Vec::new() });
        }
        if let Requester::Query { is_first_plan: true, .. } = self.requester {
            let saving = compute_saving(&scan.candidate);
            self.shared.update_state(|state, now| state.cache.policy.record_use(&scan.demand, saving, now));
        }
        let selection = scan.select_segments(self.shared, &self.access.ownership);
        let coverage = scan.build_coverage(&selection);
        let query_id = match self.requester {
            Requester::Query { query_id, .. } if self.access.may_wait => query_id,
            Requester::Group { ref member_ids } => member_ids[0],
            _ => return coverage.map_or(Answer::Uncached, Answer::Covered),
        };
        let record_failure = |error| {
            tracing::warn!(table_name = scan.candidate.scan.table_name, %error, "cannot form segments");
            self.shared
                .update_state(|state, now| state.cache.policy.record_failure(scan.demand.backoff_id, now));
        };
        let Some(coverage) = coverage else {
            return self
                .complete_coverage(scan, query_id, selection)
                .await
                .map_err(record_failure)
                .unwrap_or(Answer::Uncached);
        };
        self.mark_superseded_segments(scan, &selection);
        self.compact_segments(scan, query_id, &selection).await.unwrap_or_else(record_failure);
        Answer::Covered(coverage)
    }

    async fn complete_coverage(
        &self,
        scan: &Arc<Scan>,
        query_id: QueryId,
        selection: Selection<Readiness>,
    ) -> Result<Answer> {
        let estimate = scan.input.estimate_columns(&scan.candidate.scan.columns).await?;
        if let Err(refusal) = self.approve_fills(scan, &selection, &estimate) {
            return Ok(refusal);
        }
        let _guard = self.get_layout_lock(scan).lock_owned().await;
        let selection = scan.select_segments(self.shared, &self.access.ownership);
        if let Some(coverage) = scan.build_coverage(&selection) {
            return Ok(Answer::Covered(coverage));
        }
        let (proposal, wait_cost) = match self.approve_fills(scan, &selection, &estimate) {
            Ok(approved) => approved,
            Err(refusal) => return Ok(refusal),
        };
        // A small fill takes other queries' columns along, so that each of them does not need another.
        let adds_columns = proposal.is_mostly_cached
            && !self.shared.update_state(|state, now| state.cache.policy.has_failed(&scan.demand, now));
        let other_columns =
            if adds_columns { list_common_columns(scan, &selection) } else { BTreeMap::new() };
        let is_awaited = matches!(self.requester, Requester::Query { .. });
        let build_fill = |source, bucket_fraction| {
            let mut fill = self.build_fill(scan, source, &other_columns, &estimate, bucket_fraction);
            fill.sponsor_ids.retain(|_| !is_awaited);
            fill
        };
        let sources = form_segments(scan, &selection.uncovered_indexes, self.shape, self.is_forced).await?;
        let chosen_reads = selection.chosen.iter().map(|offer| offer.overlap.build_read());
        let segments = chosen_reads.chain(sources.iter().map(|source| source.segment.build_read())).collect();
        let coverage = CacheCoverage { columns: scan.columns.clone(), segments };
        let mut fills = Vec::from_iter(sources.into_iter().map(|source| build_fill(source, 1.0)));
        for offer in selection.chosen.iter().filter(|offer| !offer.state.unrequested_columns.is_empty()) {
            fills.extend(
                self.find_source(scan, offer).map(|source| build_fill(source, offer.state.missing_fraction)),
            );
        }
        let mut fill_ids =
            Vec::from_iter(selection.chosen.iter().flat_map(|offer| &offer.state.fill_ids).copied());
        Ok(self.shared.update_state(|state, now| {
            if !state.scheduler.has_query(query_id) {
                return Answer::Uncached;
            }
            if !fills.is_empty() {
                state
                    .cache
                    .policy
                    .charge_fill(&scan.demand, if self.is_forced { 0.0 } else { proposal.cost });
                state.scheduler.replan_uncached_queries(&scan.layout, now);
            }
            let cpu_time = Duration::from_nanos(wait_cost as u64);
            let max_row_count = compute_batch_row_count(&self.access);
            fill_ids.extend(state.submit_fills(self.shared, fills, max_row_count, query_id, cpu_time, now));
            if !is_awaited {
                return Answer::Uncached;
            }
            for fill_id in &fill_ids {
                state.cache.fills.entry(*fill_id).and_modify(|fill| {
                    fill.requester_ids.insert(query_id);
                    fill.backoff_ids.insert(scan.demand.backoff_id);
                });
            }
            Answer::Filling { coverage, fill_ids, cost: wait_cost }
        }))
    }

    fn get_layout_lock(&self, scan: &Scan) -> Arc<tokio::sync::Mutex<()>> {
        self.shared
            .update_state(|state, _| state.cache.layout_locks.entry(scan.layout.clone()).or_default().clone())
    }

    /// Returns the new fills that `selection` needs, and their cost with that of the pending ones.
    fn approve_fills(
        &self,
        scan: &Scan,
        selection: &Selection<Readiness>,
        estimate: &ScanEstimate,
    ) -> Result<(FillProposal, f64), Answer> {
        let (total_count, row_cost) = (estimate.row_count as f64, scan.compute_row_cost(1.0));
        let new_row_count = total_count * scan.input.compute_byte_fraction(&selection.uncovered_indexes);
        let sum_offers = |get_value: &dyn Fn(&Offer<Readiness>) -> f64| {
            selection.chosen.iter().filter(|offer| !offer.is_complete).map(get_value).sum::<f64>()
        };
        let count_missing_rows =
            |offer: &Offer<Readiness>| offer.overlap.segment.row_count as f64 * offer.state.missing_fraction;
        let wait_cost = new_row_count * row_cost
            + sum_offers(&|offer| {
                offer.overlap.segment.row_count as f64 * scan.compute_row_cost(offer.state.missing_fraction)
            });
        let stored_count = new_row_count
            + sum_offers(&|offer| {
                count_missing_rows(offer) * offer.state.unrequested_columns.len() as f64
                    / scan.columns.len() as f64
            });
        let proposal = FillProposal {
            cost: (new_row_count + sum_offers(&|offer| offer.fill_cost)) * row_cost,
            disk_bytes: (stored_count * estimate_stored_row_bytes(scan, estimate)) as u64,
            is_mostly_cached: new_row_count + sum_offers(&count_missing_rows) <= total_count / 2.0,
            may_overdraw: self.access.has_waited
                || selection.uncovered_indexes.is_empty()
                    && selection
                        .chosen
                        .iter()
                        .all(|offer| offer.is_complete || !offer.state.fill_ids.is_empty()),
        };
        let own_ids = HashSet::from_iter(selection.chosen.iter().map(|offer| offer.overlap.segment.id));
        let is_justified = || {
            self.shared.update_state(|state, now| {
                let cache = &state.cache;
                let count_free_bytes = |time| {
                    self.access.capacity_bytes.saturating_sub(cache.count_protected_bytes(&own_ids, time))
                };
                !cache.directory.is_full()
                    && cache.policy.is_fill_justified(&scan.demand, proposal, count_free_bytes, now)
            })
        };
        let (table_name, cold_cost) = (&scan.candidate.scan.table_name, scan.candidate.costs.cold_cost);
        if !self.is_forced && wait_cost > MAX_WAIT_FACTOR * cold_cost {
            return Err(Answer::Uncached);
        }
        let is_approved = self.is_forced || proposal.cost == 0.0 || is_justified();
        tracing::debug!(requester = ?self.requester, table_name, cold_cost, wait_cost, ?proposal, is_approved, "priced a fill");
        is_approved.then_some((proposal, wait_cost)).ok_or(Answer::Unjustified)
    }

    /// A scan that lacks some of a segment's files can fill it only through the scan of a pending fill.
    fn find_source(&self, scan: &Arc<Scan>, Offer { overlap, .. }: &Offer<Readiness>) -> Option<FillSource> {
        if overlap.is_whole_segment() {
            let file_indexes = overlap.iterate_scan_indexes().collect();
            return Some(FillSource { segment: overlap.segment.clone(), scan: scan.clone(), file_indexes });
        }
        self.shared.update_state(|state, _| {
            state.cache.fills.values().find_map(|fill| fill.find_source(overlap.segment.id)).cloned()
        })
    }

    fn build_fill(
        &self,
        scan: &Scan,
        source: FillSource,
        other_columns: &BTreeMap<ColumnId, ScanColumn>,
        estimate: &ScanEstimate,
        bucket_fraction: f64,
    ) -> PendingFill {
        let mut columns = other_columns.clone();
        columns.extend(scan.columns.iter().copied().zip(scan.candidate.scan.columns.iter().cloned()));
        // The source may be that of a statement which saw another definition of the table.
        columns.retain(|id, column| source.scan.input.compute_column_id(column) == *id);
        let row_count = source.segment.row_count as f64 * bucket_fraction;
        PendingFill {
            sources: vec![source],
            columns,
            value_bytes: estimate_decoded_row_bytes(scan, estimate) / scan.columns.len() as f64,
            disk_bytes: (row_count * estimate_stored_row_bytes(scan, estimate)) as u64,
            requester_ids: BTreeSet::new(),
            sponsor_ids: self.requester.get_query_ids().iter().copied().collect(),
            backoff_ids: [scan.demand.backoff_id].into(),
            planner: self.plan_fill.clone(),
        }
    }

    /// Merges small segments of a complete `selection` in fills that no query waits for.
    async fn compact_segments(
        &self,
        scan: &Arc<Scan>,
        query_id: QueryId,
        selection: &Selection<Readiness>,
    ) -> Result<()> {
        let overlaps = selection.chosen.iter().map(|offer| &offer.overlap);
        let file_indexes =
            choose_compaction(overlaps, compute_target_row_count(self.shape), scan.reads_whole_table);
        if file_indexes.is_empty() {
            return Ok(());
        }
        let Ok(_guard) = self.get_layout_lock(scan).try_lock_owned() else { return Ok(()) };
        if self
            .shared
            .update_state(|state, _| state.cache.fills.values().any(|fill| fill.requester_ids.is_empty()))
        {
            return Ok(());
        }
        let estimate = scan.input.estimate_columns(&scan.candidate.scan.columns).await?;
        let merged = Selection { chosen: Vec::new(), rejected: Vec::new(), uncovered_indexes: file_indexes };
        let Ok((_, cost)) = self.approve_fills(scan, &merged, &estimate) else { return Ok(()) };
        let sources = form_segments(scan, &merged.uncovered_indexes, self.shape, self.is_forced).await?;
        let columns = list_common_columns(scan, selection);
        let fills = Vec::from_iter(
            sources.into_iter().map(|source| self.build_fill(scan, source, &columns, &estimate, 1.0)),
        );
        self.shared.update_state(|state, now| {
            if state.scheduler.has_query(query_id) {
                state.cache.policy.charge_fill(&scan.demand, if self.is_forced { 0.0 } else { cost });
                let (max_row_count, cpu_time) =
                    (compute_batch_row_count(&self.access), Duration::from_nanos(cost as u64));
                state.submit_fills(self.shared, fills, max_row_count, query_id, cpu_time, now);
            }
        });
        Ok(())
    }

    /// `selection` is complete.
    fn mark_superseded_segments(&self, scan: &Scan, selection: &Selection<Readiness>) {
        let mut rejected =
            selection.rejected.iter().filter(|offer| offer.overlap.is_whole_segment()).peekable();
        if rejected.peek().is_none() {
            return;
        }
        let mut successor_indexes = vec![0; scan.files.len()];
        for (index, offer) in selection.chosen.iter().enumerate() {
            offer.overlap.iterate_scan_indexes().for_each(|file_index| successor_indexes[file_index] = index);
        }
        let superseded = Vec::from_iter(rejected.filter(|offer| {
            let indexes = BTreeSet::from_iter(
                offer.overlap.iterate_scan_indexes().map(|index| successor_indexes[index]),
            );
            let mut successors = indexes.into_iter().map(|index| &selection.chosen[index]);
            successors.all(|successor| {
                successor.overlap.segment.row_count >= offer.overlap.segment.row_count
                    && offer
                        .state
                        .held
                        .iterate_columns()
                        .all(|column| successor.state.held.is_column_complete(&column))
            })
        }));
        self.shared.update_state(|state, _| {
            for offer in superseded {
                state
                    .cache
                    .directory
                    .find_entry(offer.overlap.segment.id)
                    .into_iter()
                    .for_each(|entry| entry.is_superseded = true);
            }
        });
    }
}

/// Returns the columns that the workers hold of all the chosen segments of which they hold any.
fn list_common_columns(scan: &Scan, selection: &Selection<Readiness>) -> BTreeMap<ColumnId, ScanColumn> {
    let sets = selection.chosen.iter().map(|offer| BTreeSet::from_iter(offer.state.held.iterate_columns()));
    let ids = sets.filter(|ids| !ids.is_empty()).reduce(|left, right| &left & &right).unwrap_or_default();
    let columns = scan.input.iterate_columns().map(|column| (scan.input.compute_column_id(&column), column));
    columns.filter(|(id, _)| ids.contains(id)).collect()
}

fn estimate_decoded_row_bytes(scan: &Scan, estimate: &ScanEstimate) -> f64 {
    let columns = scan.candidate.scan.columns.iter().zip(&estimate.columns);
    columns
        .map(|(column, statistics)| {
            column.data_type.primitive_width().map_or(statistics.mean_length + 1.0, |width| width as f64)
        })
        .sum()
}

/// Pieces are packed but not compressed, and lose the order of their files.
fn estimate_stored_row_bytes(scan: &Scan, estimate: &ScanEstimate) -> f64 {
    (estimate.compressed_bytes as f64 / estimate.row_count.max(1) as f64)
        .max(estimate_decoded_row_bytes(scan, estimate) / 2.0)
}
