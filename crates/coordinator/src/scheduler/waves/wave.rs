//! One wave: its workers, units and plan, and the outputs that it leaves.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::StageEvent;
use plimsoll_protocol::partition_map::Weight;
use plimsoll_protocol::plan::{Distribution, NodeKind, Output, QueryPlan, Stage};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::retention::{OutputId, StepId, WaveSpec};
use plimsoll_protocol::runtime_filter::FilterStep;
use roaring::RoaringBitmap;

use super::analysis::Division;
use super::buckets::{divide_buckets, take_cached_buckets};
use super::steps::update_nodes;
use super::{RetainedOutput, StepState, StoredRowCounts, WAVE_DURATION, WaveDriver, add_row_counts};
use crate::scheduler::Effect;
use crate::scheduler::execution::Run;
use crate::scheduler::plan::Plan;
use crate::scheduler::scan_bounds::ScanBounds;
use crate::scheduler::split_selection::SplitSelection;
use crate::scheduler::stages::ScanInputs;

/// What a wave reserves beyond the bound of the whole plan: for its writer's empty slices, and for each stage that it adds.
const WRITER_BYTES: u64 = 64 << 10;
const SENDER_BYTES: u64 = 48 << 10;
/// A wave lasts this many times as long as the broadcasts and the listing that it repeats.
const SETUP_FACTOR: u32 = 16;
/// It also lasts this fraction of all earlier waves, since each leaves an open file on every worker.
const WORK_DIVISOR: u32 = 128;
/// The waves of each step under [`super::RecoveryMode::Force`].
const FORCED_WAVE_COUNT: usize = 3;

/// What one partition of a wave has reported.
#[derive(Clone)]
struct PartitionReport {
    has_rows: bool,
    parts: Vec<ResultPart>,
    stored_row_counts: StoredRowCounts,
}

pub struct Wave {
    pub spec: WaveSpec,
    pub plan: Arc<Plan>,
    /// By partition. Those after `active_count` take part only because they hold a part of the input.
    pub connections: Vec<ConnectionId>,
    pub active_count: usize,
    /// The buckets of each partition, unless any assignment of all buckets will do.
    pub owned_buckets: Option<Vec<BucketSet>>,
    /// Whether it writes the first parts of a result.
    pub begins_result: bool,
    /// By partition.
    reports: Vec<PartitionReport>,
    /// Whether some rows were computed by another worker than the owner of their bucket.
    has_hot_keys: bool,
}

impl Wave {
    pub(super) fn get_step(&self) -> StepId {
        self.spec.output_id.step
    }

    /// Returns the width of the last stage.
    pub(super) fn get_width(&self) -> u32 {
        self.plan.decoded.stages.last().expect("a plan has a stage").width
    }

    pub fn record_event(&mut self, partition: u32, event: &StageEvent) {
        self.has_hot_keys |= matches!(event, StageEvent::HotKeysFound { .. });
        let StageEvent::Finished { stage, sent_row_counts, nodes, parts, .. } = event else { return };
        let (report, stages) = (&mut self.reports[partition as usize], &self.plan.decoded.stages);
        if stage.to_index() + 1 == stages.len() {
            (report.has_rows, report.parts) = (sent_row_counts.iter().any(|count| *count > 0), parts.clone());
        }
        let has_buckets =
            self.owned_buckets.as_ref().is_some_and(|owned| !owned[partition as usize].is_empty());
        for (node, metrics) in stages[*stage].root.iterate_nodes().zip(nodes).filter(|_| has_buckets) {
            if let NodeKind::ReadCache(read) = node.kind {
                let counts = (metrics.exhausted_count > 0)
                    .then(|| BTreeMap::from([(read.input, metrics.stored_row_count)]));
                report.stored_row_counts = add_row_counts(counts, &report.stored_row_counts);
            }
        }
    }

    /// Returns the units that each partition has been given so far.
    pub(super) fn list_units(&self, division: Division, run: &Run) -> Vec<RoaringBitmap> {
        match division {
            Division::Splits(_) => {
                run.driver.get_split_selection().map_or(Vec::new(), SplitSelection::list_assigned)
            }
            Division::Buckets => self
                .owned_buckets
                .iter()
                .flatten()
                .map(|owned| owned.iterate_buckets().map(u32::from).collect())
                .collect(),
            Division::Whole => vec![RoaringBitmap::from([0])],
        }
    }
}

/// Makes the estimates, by which operators choose their partitions, those of a `fraction` of the buckets.
fn scale_estimates(stages: &mut [Stage], fraction: f64) {
    let whole = stages.to_vec();
    let divided = stages.iter_mut().filter(|stage| {
        !matches!(stage.output, Output::Exchange { distribution: Distribution::Broadcast, .. })
    });
    for stage in divided {
        update_nodes(&mut stage.root, &mut |node| {
            if let NodeKind::ForEachBucket { estimated_state_bytes, .. } = &mut node.kind {
                *estimated_state_bytes = (*estimated_state_bytes as f64 * fraction) as u64;
            }
            if !node.is_replicated(&whole) {
                node.estimated_row_count = (node.estimated_row_count as f64 * fraction).ceil() as u64;
            }
        });
    }
}

impl WaveDriver {
    /// Returns the width that a stage of `planned_width` has on `worker_count` workers. See [`crate::scheduler::plan`].
    fn adapt_width(&self, planned_width: u32, worker_count: usize) -> u32 {
        let is_full = planned_width > 1 && planned_width >= self.plan.shape.worker_count;
        if is_full { worker_count as u32 } else { planned_width.min(worker_count as u32) }
    }

    /// Returns how many of `worker_count` workers a wave of `step` gives work to.
    pub(super) fn count_active_workers(&self, step: StepId, worker_count: usize) -> usize {
        let widths = self.steps[step].stages.iter().map(|stage| self.adapt_width(stage.width, worker_count));
        widths.max().unwrap_or(1) as usize
    }

    fn get_target_duration(&self, step: StepId) -> Duration {
        let setup_duration = self.states[step].setup_duration;
        WAVE_DURATION.max(setup_duration * SETUP_FACTOR).max(self.statistics.work_duration / WORK_DIVISOR)
    }

    /// Until a wave of the step has finished, the step is assumed to be all of the query.
    fn choose_bucket_count(&self, step: StepId) -> usize {
        let StepState { computed_unit_count, duration, .. } = self.states[step];
        let (bucket_count, duration) = match computed_unit_count {
            _ if self.steps[step].division != Division::Buckets => return BUCKET_COUNT,
            _ if self.is_forced => return BUCKET_COUNT / FORCED_WAVE_COUNT,
            0 => (
                BUCKET_COUNT as u64,
                self.plan.estimate_duration().max(self.statistics.work_duration).max(8 * WAVE_DURATION),
            ),
            _ => (computed_unit_count, duration),
        };
        (bucket_count as f64 * self.get_target_duration(step).div_duration_f64(duration))
            .min(BUCKET_COUNT as f64) as usize
    }

    /// Plans the next wave of `step`. If that reads the cache, `workers` must be the owners.
    pub(super) fn plan_wave(&self, step: StepId, workers: &[(ConnectionId, Weight)]) -> Result<Wave> {
        let (mut connections, weights): (Vec<_>, Vec<_>) = workers.iter().copied().unzip();
        let inputs = self.steps[step].inputs.iter().flat_map(|input| &self.states[*input].outputs);
        let holders = BTreeSet::from_iter(inputs.flat_map(|output| &output.holders).copied());
        connections.extend(&holders - &BTreeSet::from_iter(connections.iter().copied()));

        let ownership = self.ownership.as_ref().filter(|_| self.steps[step].reads_cache());
        let owned_buckets =
            (ownership.is_some() || self.steps[step].division == Division::Buckets).then(|| {
                let covered = self.states[step]
                    .collect_covered_units()
                    .into_iter()
                    .map(|unit| unit as Bucket)
                    .collect();
                let (missing, count) =
                    (BucketSet::create_full().compute_difference(&covered), self.choose_bucket_count(step));
                let mut shares = match ownership {
                    Some(ownership) => {
                        let cached = workers
                            .iter()
                            .map(|(connection, _)| ownership.owners[connection].buckets.clone());
                        take_cached_buckets(&missing, count, &Vec::from_iter(cached))
                    }
                    None => divide_buckets(&missing, count, &weights),
                };
                shares.resize(connections.len(), BucketSet::default());
                shares
            });
        let begins_result = step == self.get_last_step() && self.states[step].outputs.is_empty();
        let spec = WaveSpec {
            query_id: self.retention_id,
            output_id: OutputId { step, wave_index: self.started_wave_count },
            buckets: owned_buckets.as_ref().map_or_else(BucketSet::create_full, |shares| {
                BucketSet::from_runs(shares.iter().flat_map(BucketSet::get_runs).cloned())
            }),
            first_result_partition: if begins_result { 0 } else { self.next_result_partition },
        };
        let mut plan = self.build_plan(step, workers.len(), connections.len(), owned_buckets.is_some());
        scale_estimates(&mut plan.stages, spec.buckets.count_buckets() as f64 / BUCKET_COUNT as f64);
        plan.validate_stages()?;
        let report =
            PartitionReport { has_rows: false, parts: Vec::new(), stored_row_counts: Some(BTreeMap::new()) };
        Ok(Wave {
            spec,
            plan: Arc::new(Plan::new(Arc::new(plan), self.plan.shape, BTreeSet::new())),
            reports: vec![report; connections.len()],
            connections,
            active_count: workers.len(),
            owned_buckets,
            begins_result,
            has_hot_keys: false,
        })
    }

    fn build_plan(
        &self,
        step: StepId,
        active_count: usize,
        worker_count: usize,
        has_owners: bool,
    ) -> QueryPlan {
        let (whole, mut stages) = (&*self.plan.decoded, self.steps[step].stages.clone());
        // Only a stage on all workers follows the owners, and can read the hot rows that the senders keep.
        let is_widened = has_owners || stages.iter().any(Stage::reports_hot_keys);
        let adapt_width = |width| {
            if is_widened && width > 1 { worker_count as u32 } else { self.adapt_width(width, active_count) }
        };
        let mut added_bytes = WRITER_BYTES;
        for stage in &mut stages {
            let is_sender = matches!(stage.root.kind, NodeKind::ReadRetained(_));
            added_bytes += SENDER_BYTES * u64::from(is_sender);
            stage.width = if is_sender { worker_count as u32 } else { adapt_width(stage.width) };
            update_nodes(&mut stage.root, &mut |node| {
                if let NodeKind::RuntimeFilter { filter, step: filter_step, .. } = &mut node.kind
                    && let FilterStep::Summarize { shard_count, .. }
                    | FilterStep::Build { shard_count, .. }
                    | FilterStep::Merge { shard_count, .. } = filter_step
                {
                    *shard_count = match self.steps[step].filter_inputs.get(filter) {
                        Some(input) if *shard_count > 1 => self.states[*input].width,
                        _ => adapt_width(*shard_count),
                    };
                }
            });
        }
        let sum_exchange_bytes = |stages: &[Stage]| {
            stages.iter().map(|stage| stage.get_exchange_minimum_bytes(stages) as u64).sum::<u64>()
        };
        QueryPlan {
            minimum_reservation_bytes: whole
                .minimum_reservation_bytes
                .saturating_sub(sum_exchange_bytes(&whole.stages))
                + sum_exchange_bytes(&stages),
            fixed_memory_bytes: whole.fixed_memory_bytes + added_bytes,
            stages,
            scans: whole.scans.clone(),
            cached_inputs: whole.cached_inputs.clone(),
            ..*whole
        }
    }

    /// Returns what the wave's scans take from earlier waves. The `effects` must precede the wave's start.
    pub fn start_wave(&mut self, wave: &Wave, effects: &mut Vec<Effect>) -> ScanInputs {
        let step = wave.get_step();
        if !self.steps[step].is_repeatable {
            self.states[step.to_index() + 1..].fill_with(StepState::default);
        }
        self.started_wave_count += 1;
        if step == self.get_last_step() {
            self.next_result_partition = wave.spec.first_result_partition + wave.get_width();
        }
        effects.extend(self.synchronize_holders(wave));
        let mut bounds = ScanBounds::default();
        for state in self.states[..step.to_index()].iter().filter(|state| state.was_complete) {
            bounds.merge_summaries(&state.summaries, |_| true);
        }
        let Division::Splits(scan) = self.steps[step].division else {
            return ScanInputs { bounds, selection: None };
        };
        let (state, active_count) = (&self.states[step], wave.active_count);
        let (duration, divisor) = if self.is_forced {
            (Duration::ZERO, FORCED_WAVE_COUNT)
        } else {
            (self.get_target_duration(step), usize::MAX)
        };
        let selection = SplitSelection::new(
            state.split_list.clone(),
            state.collect_covered_units(),
            active_count,
            duration,
            divisor,
        );
        ScanInputs { bounds, selection: Some((scan, selection)) }
    }

    /// Records the outputs of a wave whose stages have all finished.
    pub(super) fn finish_wave(&mut self, wave: &Wave, run: &Run, now: Duration) {
        let (id, duration) = (wave.get_step(), run.get_duration(now));
        let (step, state) = (&self.steps[id], &mut self.states[id]);
        let mut units = wave.list_units(step.division, run);
        units.resize(wave.connections.len(), RoaringBitmap::new());
        // Such a partition's rows do not follow from its own units.
        let is_joint = step.division == Division::Whole || wave.has_hot_keys;
        let partitions = Vec::from_iter(0..wave.connections.len());
        let build_output = |partitions: &[usize]| {
            let reports = partitions.iter().map(|&index| &wave.reports[index]);
            let holders = partitions.iter().filter(|&&index| wave.reports[index].has_rows);
            RetainedOutput {
                wave_index: wave.spec.output_id.wave_index,
                units: partitions.iter().flat_map(|&index| &units[index]).collect(),
                holders: holders.map(|&index| wave.connections[index]).collect(),
                parts: reports.clone().flat_map(|report| report.parts.clone()).collect(),
                stored_row_counts: reports
                    .map(|report| &report.stored_row_counts)
                    .fold(Some(BTreeMap::new()), add_row_counts),
            }
        };
        let outputs = partitions.chunks(if is_joint { partitions.len() } else { 1 }).map(build_output);
        state.outputs.extend(outputs.filter(|output| !output.units.is_empty() || !output.parts.is_empty()));
        if let Some(selection) = run.driver.get_split_selection() {
            let (split_list, skipped) = selection.finish_list();
            state.split_list = Some(split_list);
            state.outputs.push(RetainedOutput { units: skipped, ..build_output(&[]) });
        }
        state.summaries.merge_summaries(&run.driver.bounds, |filter| step.summary_ids.contains(&filter));
        state.computed_unit_count += units.iter().map(RoaringBitmap::len).sum::<u64>();
        (state.width, state.duration) = (wave.get_width(), state.duration + duration);
        state.setup_duration = super::statistics::measure_setup(&wave.plan.decoded, run);
        self.statistics.record_finished_wave(step, run, now);

        let is_complete = self.is_complete(id);
        let state = &mut self.states[id];
        if is_complete {
            let counts = state.outputs.iter().map(|output| &output.stored_row_counts);
            (state.was_complete, state.stored_row_counts) =
                (true, counts.fold(Some(BTreeMap::new()), add_row_counts));
        }
        self.interrupted_units.retain(|step, interrupted| {
            units.iter().filter(|_| *step == id).for_each(|units| *interrupted -= units);
            !(interrupted.is_empty() || *step == id && is_complete)
        });
    }

    pub(super) fn interrupt_wave(&mut self, wave: &Wave, run: &Run) {
        let step = wave.get_step();
        self.min_work_duration = self.statistics.work_duration + WAVE_DURATION / 2;
        self.has_interrupted_result |= step == self.get_last_step();
        let units =
            wave.list_units(self.steps[step].division, run).into_iter().filter(|units| !units.is_empty());
        units.for_each(|units| *self.interrupted_units.entry(step).or_default() |= units);
    }
}
