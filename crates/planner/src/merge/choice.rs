//! Chooses the shape of the next pass, and the units in it.
//!
//! For each shape and a few first units, the others that fit are ordered so that each saves the largest part of its
//! cost by joining those before it. That order is cut into *batches* that minimize the sum of all completion times.
//! The best order's first batch runs next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use plimsoll_protocol::Result;
use plimsoll_protocol::sharing::{MAX_MASK_BIT_COUNT, MergeOptions};
use plimsoll_table::CombinedScans;
use tokio::runtime::Handle;

use super::MergeableQuery;
use super::aggregation::{MIN_COMMON_FRACTION, find_grouping};
use super::pass::{estimate_input_rows, find_entry};
use super::shape::{Remainder, Shape, Usage};
use crate::ClusterShape;
use crate::cost::{CERTAIN_SPILL_WEIGHT, CostModel, MAX_POOL_FRACTION, Size};
use crate::expression::collect_columns;
use crate::relation::Expr;
use crate::traffic::Traffic;

/// A group's minimum reservation is at most about this part of the pool, of which admission grants half.
const MAX_MINIMUM_FRACTION: f64 = 0.375;
/// The part of a member's own minimum that it keeps in a group. The rest is for what it shares.
const KEPT_MINIMUM_FRACTION: f64 = 0.4;
/// For each query that waits now, this many more are assumed to arrive before the last has finished.
const FUTURE_QUERY_FACTOR: f64 = 1.0;
/// More groups for each row than this are usually only an upper bound.
const MAX_GROUP_FRACTION: f64 = 0.3;
/// A pass costs this much more if its members' own state would fill the pool, and competes with another kind of operator.
const MIXED_CONTENTION: f64 = 1.0;
/// The same, for each further pool of that state.
const EXCESS_CONTENTION: f64 = 0.1;
/// The same over the cache, for each pool beyond what the members can hold. Their partial aggregations then pass rows on.
const CACHED_CONTENTION: f64 = 2.0;
/// A join holds this many times its packed build rows while it builds its table.
const BUILD_MEMORY_FACTOR: f64 = 3.0;
const MAX_SHAPE_COUNT: usize = 8;
/// Of one member's predicates and mask test, for each row of the pass.
const MASK_COST: f64 = 0.3;
/// Of whatever a member does with each of its rows, at least, and of each join that it defers.
const MEMBER_ROW_COST: f64 = 8.0;

pub struct Batch<'a> {
    pub shape: Shape,
    pub unit_indexes: Vec<usize>,
    pub usages: Vec<Usage<'a>>,
}

/// What a set of members reads from one side.
#[derive(Clone, Default)]
struct InputDemand {
    /// Of the rows that all offered queries together read. Members are taken to be independent.
    row_fraction: f64,
    /// By index in the table's schema.
    column_bytes: BTreeMap<usize, f64>,
    filter_count: f64,
}

/// What a set of members needs from a pass.
#[derive(Clone, Default)]
struct Demand {
    inputs: [InputDemand; 2],
    join_inputs: [InputDemand; 2],
    /// Of what the members do not share.
    own_cost: f64,
    /// Of the aggregations over nearly all rows, by their keys. Members are expected to share each.
    aggregation_costs: Vec<(Vec<Expr>, f64)>,
    /// What those hold on one worker, in a pass over the cache.
    aggregation_bytes: Vec<(Vec<Expr>, f64)>,
    /// What the members' own joins and groupings hold on one worker during the pass.
    state_bytes: f64,
    minimum_bytes: f64,
    member_count: usize,
    /// The members that only group the rows of one side.
    grouping_count: usize,
}

impl Demand {
    fn combine_with(&self, other: &Self) -> Self {
        let mut sum = self.clone();
        for (input, other) in sum
            .inputs
            .iter_mut()
            .chain(&mut sum.join_inputs)
            .zip(other.inputs.iter().chain(&other.join_inputs))
        {
            input.row_fraction += (1.0 - input.row_fraction) * other.row_fraction;
            input.column_bytes.extend(&other.column_bytes);
            input.filter_count += other.filter_count;
        }
        for (entries, others) in [
            (&mut sum.aggregation_costs, &other.aggregation_costs),
            (&mut sum.aggregation_bytes, &other.aggregation_bytes),
        ] {
            for (keys, value) in others {
                let known = find_entry(entries, keys.clone());
                *known = known.max(*value);
            }
        }
        sum.own_cost += other.own_cost;
        sum.state_bytes += other.state_bytes;
        sum.minimum_bytes += other.minimum_bytes;
        sum.member_count += other.member_count;
        sum.grouping_count += other.grouping_count;
        sum
    }
}

struct PassModel<'a> {
    cost_model: &'a CostModel,
    shape: &'a Shape,
    is_partitioned: bool,
    is_cached: bool,
    /// By side, the rows that all offered queries together read.
    row_counts: [f64; 2],
}

impl PassModel<'_> {
    fn describe_usage(&self, usage: &Usage) -> Demand {
        let (member, Remainder { query, columns }) = (usage.member, usage.build_remainder());
        let mut demand = Demand {
            minimum_bytes: member.minimum_bytes as f64 * KEPT_MINIMUM_FRACTION,
            member_count: 1,
            ..Demand::default()
        };
        for (side, site) in usage.iterate_scans() {
            let keys = usage.join.into_iter().flat_map(|join| {
                let input = usize::from(member.sites.scans[join.scans[0]].path != site.path);
                join.keys.iter().map(move |key| &key[input])
            });
            let indexes = collect_columns(columns[side].values().chain(keys));
            let used = site.scan.columns.iter().filter(|(_, index)| indexes.contains(index));
            demand.inputs[side] = InputDemand {
                row_fraction: (site.row_count / self.row_counts[side]).min(1.0),
                column_bytes: used
                    .map(|&(column, index)| (index, member.lock_estimator().get_row_bytes([column])))
                    .collect(),
                filter_count: f64::from(!site.scan.predicates.is_empty()),
            };
        }
        let grouping = find_grouping(&query, 0, 0, &self.shape.convert_columns(&columns).concat());
        let (row_count, deferred_count) = match usage.join {
            Some(join) => (join.row_count, join.deferred_join_count as f64),
            None => (usage.iterate_scans().map(|(_, site)| site.row_count).sum(), 0.0),
        };
        if let Some(join) = usage.join {
            demand.join_inputs = demand.inputs.clone();
            let others =
                member.sites.scans.iter().enumerate().filter(|(index, _)| !join.scans.contains(index));
            let sizes = others.map(|(_, site)| Size {
                row_count: site.row_count,
                row_bytes: member
                    .lock_estimator()
                    .get_row_bytes(site.scan.columns.iter().map(|(column, _)| *column)),
            });
            demand.state_bytes = sizes.map(Size::get_state_bytes).sum::<f64>() * BUILD_MEMORY_FACTOR;
        } else {
            demand.state_bytes = member.memory_bytes.min(self.cost_model.shape.pool_bytes) as f64;
            demand.grouping_count = usize::from(grouping.is_some());
        }
        let step_cost = row_count * MEMBER_ROW_COST;
        demand.own_cost = ((member.cost - self.compute_cost(&demand)) / self.compute_slowdown(&demand))
            .max(step_cost)
            + step_cost * deferred_count;
        let is_nearly_complete =
            usage.iterate_scans().all(|(side, _)| demand.inputs[side].row_fraction >= MIN_COMMON_FRACTION);
        let group_bytes = f64::from(self.is_cached) * member.partial_group_bytes;
        if let Some(grouping) = grouping
            && is_nearly_complete
        {
            let shared_cost =
                demand.own_cost * (1.0 - (grouping.group_count / grouping.row_count).min(MAX_GROUP_FRACTION));
            demand.own_cost -= shared_cost;
            demand.aggregation_bytes.push((grouping.keys.clone(), group_bytes));
            demand.aggregation_costs.push((grouping.keys, shared_cost));
        } else {
            demand.state_bytes += group_bytes;
        }
        demand
    }

    fn compute_sizes(&self, inputs: &[InputDemand; 2]) -> [Size; 2] {
        [0, 1].map(|side| Size {
            row_count: self.row_counts[side] * inputs[side].row_fraction,
            row_bytes: inputs[side].column_bytes.values().sum::<f64>() + inputs[side].filter_count / 8.0,
        })
    }

    fn compute_cost(&self, demand: &Demand) -> f64 {
        let input_costs =
            self.compute_sizes(&demand.inputs).into_iter().zip(&demand.inputs).map(|(size, input)| {
                size.get_scan_cost()
                    + size.row_count * input.filter_count * MASK_COST
                    + f64::from(self.is_partitioned && !self.is_cached) * self.compute_shuffle_cost(size)
            });
        let mut sizes = self.compute_sizes(&demand.join_inputs);
        sizes.sort_by(|left, right| left.get_state_bytes().total_cmp(&right.get_state_bytes()));
        let ([build, probe], cluster) = (sizes, &self.cost_model.shape);
        let output = Size {
            row_count: build.row_count.max(probe.row_count),
            row_bytes: build.row_bytes + probe.row_bytes,
        };
        let (join_cost, state_bytes) = match self.is_cached {
            true => (probe.get_bucket_join_cost(build), 0.0),
            false => (
                build.get_build_cost() + probe.get_probe_cost(build),
                build.get_state_bytes() / f64::from(cluster.worker_count),
            ),
        };
        let spilled_fraction = (1.0 - cluster.pool_bytes as f64 * MAX_POOL_FRACTION / state_bytes).max(0.0);
        let cost = input_costs.sum::<f64>()
            + join_cost
            + self.cost_model.get_output_cost(output)
            + demand.own_cost
            + demand.aggregation_costs.iter().map(|(_, cost)| cost).sum::<f64>()
            + spilled_fraction
                * (build.get_exchange_cost() + probe.get_exchange_cost())
                * CERTAIN_SPILL_WEIGHT;
        cost * self.compute_slowdown(demand)
    }

    fn compute_slowdown(&self, demand: &Demand) -> f64 {
        let shared_bytes: f64 = demand.aggregation_bytes.iter().map(|(_, bytes)| bytes).sum();
        let pressure = (demand.state_bytes + shared_bytes) / self.cost_model.shape.pool_bytes as f64;
        if self.is_cached {
            return 1.0 + CACHED_CONTENTION * (pressure - MAX_POOL_FRACTION).max(0.0);
        }
        let is_mixed = demand.join_inputs[0].row_fraction > 0.0
            || (1..demand.member_count).contains(&demand.grouping_count);
        1.0 + f64::from(is_mixed) * MIXED_CONTENTION * pressure.min(1.0)
            + EXCESS_CONTENTION * (pressure - 1.0).max(0.0)
    }

    fn compute_shuffle_cost(&self, size: Size) -> f64 {
        let ClusterShape { worker_count, pool_bytes, .. } = self.cost_model.shape;
        let traffic = Traffic {
            size,
            relayed_row_count: size.row_count,
            sender_count: worker_count,
            destination_count: worker_count,
            is_broadcast: false,
        };
        let hops = traffic.choose_routing(pool_bytes).list_hops().iter();
        hops.map(|&hop| size.get_exchange_cost() + traffic.get_network_cost(hop, pool_bytes)).sum()
    }

    fn is_admissible(&self, demand: &Demand) -> bool {
        demand.minimum_bytes <= self.cost_model.shape.pool_bytes as f64 * MAX_MINIMUM_FRACTION
            && demand.member_count <= MAX_MASK_BIT_COUNT
    }
}

#[derive(Clone)]
struct Candidate<'a> {
    unit_index: usize,
    usages: Vec<Usage<'a>>,
    demand: Demand,
    /// Its cost without further members.
    cost: f64,
}

pub fn choose_batch<'a>(
    units: &'a [Vec<Arc<MergeableQuery>>],
    cost_model: &CostModel,
    options: MergeOptions,
    runtime: &Handle,
) -> Result<Batch<'a>> {
    let mut shapes = Vec::<Shape>::new();
    for shape in units.iter().flatten().flat_map(|member| member.list_shapes()) {
        if shapes.len() < MAX_SHAPE_COUNT
            && shapes.iter().all(|known| known.0 != shape.0)
            && find_usages(&units[0], &shape, options).is_some()
        {
            shapes.push(shape);
        }
    }
    let mut best =
        (f64::INFINITY, Batch { shape: Shape(Vec::new()), unit_indexes: vec![0], usages: Vec::new() });
    for shape in shapes {
        let fitting = list_fitting_units(units, &shape, options, runtime)?;
        if fitting.len() < 2 {
            continue;
        }
        let usages = Vec::from_iter(fitting.iter().flat_map(|(_, usages)| usages.clone()));
        let model = PassModel {
            cost_model,
            shape: &shape,
            is_partitioned: !shape.0[0].keys.is_empty(),
            is_cached: usages[0].is_cached(),
            row_counts: estimate_input_rows(&shape, &usages, runtime)?,
        };
        let all_candidates = describe_candidates(fitting, &model);
        let others = units
            .iter()
            .enumerate()
            .filter(|(index, _)| all_candidates.iter().all(|candidate| candidate.unit_index != *index));
        let other_costs = Vec::from_iter(others.flat_map(|(_, unit)| unit).map(|member| member.cost));
        for first_index in list_first_indexes(&all_candidates, options) {
            let mut candidates = order_candidates(all_candidates.clone(), first_index, &model);
            let (score, length) = match options.is_forced {
                true => score_forced_batch(&candidates, &model),
                false => cut_into_batches(&candidates, &other_costs, &model),
            };
            if score < best.0 {
                candidates.truncate(length);
                // Members finish in this order.
                candidates.sort_by(|left, right| left.cost.total_cmp(&right.cost));
                let unit_indexes = candidates.iter().map(|candidate| candidate.unit_index).collect();
                best = (
                    score,
                    Batch {
                        shape: shape.clone(),
                        unit_indexes,
                        usages: candidates.into_iter().flat_map(|candidate| candidate.usages).collect(),
                    },
                );
            }
        }
    }
    Ok(best.1)
}

fn find_usages<'a>(
    unit: &'a [Arc<MergeableQuery>],
    shape: &Shape,
    options: MergeOptions,
) -> Option<Vec<Usage<'a>>> {
    // A member cannot loop over the buckets of a pass, so a pass over the cache must also do its join.
    let is_suitable = |usage: &Usage| {
        options.is_forced
            || usage.iterate_scans().all(|(_, site)| !site.feeds_limit)
                && (!usage.is_cached() || usage.join.is_some())
    };
    unit.iter()
        .map(|member| member.find_usage(shape).filter(is_suitable))
        .collect::<Option<_>>()
        .filter(|_| !unit.is_empty())
}

/// Returns the units that can use `shape`, and whose snapshots can be combined with those of the earlier ones. The first is the
/// leader, or there are none.
fn list_fitting_units<'a>(
    units: &'a [Vec<Arc<MergeableQuery>>],
    shape: &Shape,
    options: MergeOptions,
    runtime: &Handle,
) -> Result<Vec<(usize, Vec<Usage<'a>>)>> {
    let (mut fitting, mut combined) =
        (Vec::<(usize, Vec<Usage>)>::new(), [(); 2].map(|()| CombinedScans::default()));
    for (index, unit) in units.iter().enumerate() {
        plimsoll_budget::check_budget();
        let Some(usages) = find_usages(unit, shape, options) else { continue };
        let mut extended = combined.clone();
        for (side, site) in usages.iter().flat_map(Usage::iterate_scans) {
            extended[side].add_scan(site.load_files(runtime)?);
        }
        let mut all_usages = fitting.iter().flat_map(|(_, usages)| usages).chain(&usages);
        let is_cached = all_usages.clone().next().is_some_and(Usage::is_cached);
        let is_compatible = extended.iter().all(CombinedScans::is_compatible)
            && (options.is_forced || usages.iter().all(|usage| usage.is_cached() == is_cached))
            // A left join cannot exclude any row of its right side.
            && (extended[1].has_one_version() || !all_usages.any(|usage| usage.join.is_some_and(|join| join.is_left_join)));
        match is_compatible {
            true => {
                fitting.push((index, usages));
                combined = extended;
            }
            false if index == 0 => break,
            false => {}
        }
    }
    Ok(fitting)
}

fn describe_candidates<'a>(fitting: Vec<(usize, Vec<Usage<'a>>)>, model: &PassModel) -> Vec<Candidate<'a>> {
    Vec::from_iter(fitting.into_iter().map(|(unit_index, usages)| {
        let demand = usages
            .iter()
            .fold(Demand::default(), |sum, usage| sum.combine_with(&model.describe_usage(usage)));
        let cost = if let [only] = &usages[..] { only.member.cost } else { model.compute_cost(&demand) };
        Candidate { unit_index, usages, demand, cost }
    }))
}

/// Returns the leader, and the due candidates of the least, the median and the greatest cost.
fn list_first_indexes(candidates: &[Candidate], options: MergeOptions) -> BTreeSet<usize> {
    let mut due = Vec::from_iter(
        (0..candidates.len()).filter(|&index| candidates[index].unit_index < options.due_count),
    );
    due.sort_by(|&left, &right| candidates[left].cost.total_cmp(&candidates[right].cost));
    [0, due[0], due[due.len() / 2], due[due.len() - 1]].into()
}

fn order_candidates<'a>(
    mut candidates: Vec<Candidate<'a>>,
    first_index: usize,
    model: &PassModel,
) -> Vec<Candidate<'a>> {
    candidates.swap(0, first_index);
    let mut total = Demand::default();
    for index in 1..candidates.len() {
        plimsoll_budget::check_budget();
        total = total.combine_with(&candidates[index - 1].demand);
        let total_cost = model.compute_cost(&total);
        let compute_added_fraction = |Candidate { demand, .. }: &Candidate| {
            (model.compute_cost(&total.combine_with(demand)) - total_cost) / model.compute_cost(demand)
        };
        let fractions = (index..).zip(candidates[index..].iter().map(compute_added_fraction));
        let (best_index, _) =
            fractions.min_by(|left, right| left.1.total_cmp(&right.1)).expect("a candidate remains");
        candidates.swap(index, best_index);
    }
    candidates
}

/// Returns the demand of each prefix of `candidates` that can run as one batch.
fn iterate_prefixes(candidates: &[Candidate], model: &PassModel) -> impl Iterator<Item = (usize, Demand)> {
    let sums = candidates.iter().scan(Demand::default(), |sum, candidate| {
        *sum = sum.combine_with(&candidate.demand);
        Some(sum.clone())
    });
    (1..).zip(sums).take_while(|(length, demand)| *length == 1 || model.is_admissible(demand))
}

/// Returns the least sum of completion times, and the length of the first batch that gives it. Queries with
/// `other_costs` run alone afterwards.
fn cut_into_batches(candidates: &[Candidate], other_costs: &[f64], model: &PassModel) -> (f64, usize) {
    let member_count =
        other_costs.len() + candidates.iter().map(|candidate| candidate.demand.member_count).sum::<usize>();
    let mut waiting_count = member_count as f64 * FUTURE_QUERY_FACTOR;
    let other_score =
        other_costs.iter().sum::<f64>() * (waiting_count + (other_costs.len() + 1) as f64 / 2.0);
    waiting_count += other_costs.len() as f64;
    let mut best = vec![(other_score, 0); candidates.len() + 1];
    for (start, first) in candidates.iter().enumerate().rev() {
        waiting_count += first.demand.member_count as f64;
        let choices = iterate_prefixes(&candidates[start..], model).map(|(length, demand)| {
            let cost = if length == 1 { first.cost } else { model.compute_cost(&demand) };
            (cost * waiting_count + best[start + length].0, length)
        });
        best[start] = choices.min_by(|left, right| left.0.total_cmp(&right.0)).expect("one unit is a batch");
    }
    best[0]
}

/// Prefers the shape that saves the most scans, shuffles and joins, whatever their sizes.
fn score_forced_batch(candidates: &[Candidate], model: &PassModel) -> (f64, usize) {
    let length = iterate_prefixes(candidates, model).count();
    let usages = candidates[..length].iter().flat_map(|candidate| &candidate.usages);
    (
        -usages
            .map(|usage| 1.0 + f64::from(model.is_partitioned) + f64::from(usage.join.is_some()))
            .sum::<f64>(),
        length,
    )
}
