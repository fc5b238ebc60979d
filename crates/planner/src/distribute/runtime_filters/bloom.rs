//! Chooses the keys, the size and the targets of a join's Bloom filter.

use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::plan::JoinKey;
use plimsoll_protocol::runtime_filter::{FilterStep, KeyEstimate, KeyTarget};
use plimsoll_protocol::scan::ScanSpec;

use super::trace::Origin;
use super::{Broadcast, Distributor, FilteringJoin, PlannedFilter};
use crate::bloom_cost::BloomSize;

/// Returns the column of `scan` that has the hash of `expr`. Integers of all widths hash alike.
fn find_hashed_column(expr: &Expr, scan: &ScanSpec) -> Option<usize> {
    match expr {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Cast, arguments, data_type } if data_type.is_signed_integer() => {
            find_hashed_column(&arguments[0], scan)
                .filter(|&column| scan.columns[column].data_type.is_signed_integer())
        }
        _ => None,
    }
}

struct Candidate {
    origin: Origin,
    target: KeyTarget,
    /// The work that the filter saves on this scan's rows, less that of testing them.
    gain: f64,
}

impl Distributor<'_> {
    /// If the keys of the join come from different scans, one of them may still be selective.
    pub(super) fn plan_bloom_filter(&self, join: &FilteringJoin) -> Option<PlannedFilter> {
        let (keys, estimates) = (&join.spec.keys, &join.spec.estimates);
        let plan_single_key =
            |(key, estimate)| self.plan_key_filter(join, std::slice::from_ref(key), estimate);
        let single_keys = keys.iter().zip(estimates.iter().skip(1)).filter_map(plan_single_key);
        (self.plan_key_filter(join, keys, estimates.first()?))
            .or_else(|| single_keys.max_by(|left, right| left.gain.total_cmp(&right.gain)))
    }

    fn plan_key_filter(
        &self,
        join: &FilteringJoin,
        keys: &[JoinKey],
        estimate: &KeyEstimate,
    ) -> Option<PlannedFilter> {
        let (model, is_forced) = (self.cost_model, self.cost_model.forced_filters.is_some());
        let size = BloomSize::new(estimate, &model.shape);
        let exprs = Vec::from_iter(keys.iter().map(|key| Expr::Column(key.probe_column)));
        let candidates = self.trace_probe_exprs(join, &exprs).into_iter().filter_map(|origin| {
            let columns = origin.exprs.iter().map(|expr| find_hashed_column(expr, &self.scans[origin.scan]));
            let target = KeyTarget { scan: origin.scan, columns: columns.collect::<Option<_>>()? };
            let gain = size.get_gain(origin.row_count, origin.path_cost);
            (is_forced || gain > 0.0).then_some(Candidate { origin, target, gain })
        });
        let get_width = |candidate: &Candidate| self.stages[candidate.origin.stage].width;
        let sum_gains =
            |candidates: &[Candidate]| candidates.iter().map(|candidate| candidate.gain).sum::<f64>();
        let (local, mut remote): (Vec<_>, Vec<_>) = candidates.partition(|candidate| {
            join.shard_count == 1 && get_width(candidate) <= self.stages[join.stage].width
        });
        // The filter is sent once, so it must reach the workers of every later target.
        let receiver_count = remote.iter().map(get_width).max().unwrap_or(0);
        remote.drain(..remote.iter().take_while(|candidate| get_width(candidate) < receiver_count).count());
        // Unless the build rows are partitioned by the filter's keys, each shard spans all words.
        let copy_count = if keys.len() == join.spec.keys.len() { 1 } else { join.shard_count };
        let remote_gain = sum_gains(&remote)
            - size.get_broadcast_cost(join.shard_count, copy_count, receiver_count, &model.shape);
        remote.retain(|_| is_forced || remote_gain > 0.0);
        let gain = sum_gains(&local) + remote_gain.max(0.0)
            - size.get_build_cost(join.build.estimated_row_count as f64);
        if local.is_empty() && remote.is_empty() || !is_forced && gain <= 0.0 {
            return None;
        }
        let list_targets =
            |candidates: Vec<Candidate>| candidates.into_iter().map(|candidate| candidate.target).collect();
        let broadcast = (remote.first().map(|first| first.origin.stage)).map(|stage| Broadcast {
            stage,
            shard_count: join.shard_count,
            targets: list_targets(remote),
        });
        let step = FilterStep::Build {
            keys: keys.iter().map(|key| key.build_column).collect(),
            word_count: size.initial_word_count,
            shard_count: join.shard_count,
            is_sent: broadcast.is_some(),
            targets: list_targets(local),
        };
        Some(PlannedFilter { step, broadcast, memory_bytes: size.folded_bytes, gain, pruning: None })
    }
}
