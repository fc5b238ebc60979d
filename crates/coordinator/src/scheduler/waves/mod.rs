//! Runs a long query as a series of executions whose outputs outlive them, so that a fault costs only the lost part.
//!
//! The plan is cut into [steps], and each step's input into [units](analysis::Division). A [`Wave`] computes some missing
//! units of one step, and fails as a whole like any execution. The outputs of a lost worker are missing units again.
//!
//! - A step's outputs have disjoint units, and a wave reads a step only while they have all of them.
//! - A wave of a step that is not repeatable discards all later steps, which may have consumed its previous output.

mod analysis;
mod buckets;
mod policy;
mod scheduling;
mod statistics;
mod steps;
mod wave;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use analysis::Division;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::plan::CachedInputId;
use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage};
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::plan::Output;
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::retention::{OutputId, StepId};
pub use policy::Forecast;
use roaring::RoaringBitmap;
pub use scheduling::Placement;
use statistics::WaveStatistics;
use steps::Step;
pub use wave::Wave;

use super::Effect;
use super::buckets::Ownership;
use super::plan::Plan;
use super::scan_bounds::ScanBounds;
use super::split_selection::SplitList;

/// A fault loses the wave in progress, and the end of each wave leaves workers idle for a moment.
const WAVE_DURATION: Duration = Duration::from_secs(4);

/// The `recovery` setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryMode {
    Off,
    On,
    /// Runs every query in waves, with several for each step.
    Force,
}

/// The stored rows that were read of each cached input. `None` means that a reader stopped early.
type StoredRowCounts = Option<BTreeMap<CachedInputId, u64>>;

fn add_row_counts(left: StoredRowCounts, right: &StoredRowCounts) -> StoredRowCounts {
    let mut sums = left?;
    right.as_ref()?.iter().for_each(|(input, count)| *sums.entry(*input).or_default() += count);
    Some(sums)
}

/// The rows that one wave has computed for some units.
struct RetainedOutput {
    wave_index: u32,
    units: RoaringBitmap,
    /// It is lost with any of them. An output that is empty, or is in the store, has none.
    holders: Vec<ConnectionId>,
    parts: Vec<ResultPart>,
    stored_row_counts: StoredRowCounts,
}

#[derive(Default)]
struct StepState {
    outputs: Vec<RetainedOutput>,
    /// The first finished wave of a scan fixes what the indexes of its splits mean.
    split_list: Option<SplitList>,
    /// Those of all its waves so far. They cover all rows once the step `was_complete`.
    summaries: ScanBounds,
    was_complete: bool,
    /// Those of the outputs with which it was last complete.
    stored_row_counts: StoredRowCounts,
    /// The partitions of its last wave.
    width: u32,
    /// The sums over its finished waves.
    computed_unit_count: u64,
    duration: Duration,
    /// The time that its last wave spent on broadcasts and on the listing, which every wave repeats.
    setup_duration: Duration,
}

impl StepState {
    fn collect_covered_units(&self) -> RoaringBitmap {
        self.outputs.iter().fold(RoaringBitmap::new(), |units, output| units | &output.units)
    }

    fn count_covered_units(&self) -> u64 {
        self.outputs.iter().map(|output| output.units.len()).sum()
    }
}

/// The steps of one query's plan, and who holds their outputs. It does no I/O.
pub struct WaveDriver {
    /// The id under which workers keep the outputs. Another scheduler that runs the same query uses another one.
    retention_id: QueryId,
    plan: Arc<Plan>,
    is_forced: bool,
    steps: Vec<Step>,
    /// By step.
    states: Vec<StepState>,
    /// Where the plan's cached inputs are. It is `None` once one of those workers is lost.
    ownership: Option<Arc<Ownership>>,
    /// The units on which interrupted waves had begun, until later waves have computed them.
    interrupted_units: BTreeMap<StepId, RoaringBitmap>,
    /// The work after which the query has advanced substantially since its last interruption.
    min_work_duration: Duration,
    /// `Some` from an interruption to the next wave, with whether draining workers may then keep their outputs.
    keeps_draining_workers: Option<bool>,
    /// The workers that have been told to keep an output.
    holders: BTreeSet<ConnectionId>,
    pub started_wave_count: u32,
    next_result_partition: u32,
    has_interrupted_result: bool,
    pub statistics: WaveStatistics,
}

impl WaveDriver {
    /// Returns `None` if the plan would be a single wave.
    fn new(retention_id: QueryId, plan: Arc<Plan>, is_forced: bool) -> Option<Self> {
        let steps = steps::cut_plan(&plan.decoded);
        (steps.len() > 1 || steps[0].division != Division::Whole).then(|| Self {
            retention_id,
            is_forced,
            states: steps.iter().map(|_| StepState::default()).collect(),
            steps,
            ownership: plan.cache.ownership.clone(),
            interrupted_units: BTreeMap::new(),
            min_work_duration: Duration::ZERO,
            keeps_draining_workers: None,
            holders: BTreeSet::new(),
            started_wave_count: 0,
            next_result_partition: 0,
            has_interrupted_result: false,
            statistics: WaveStatistics::new(&plan.decoded),
            plan,
        })
    }

    /// Whether stopping the query for a shared pass or a fill would waste too much.
    pub fn has_substantial_work(&self) -> bool {
        self.statistics.work_duration >= WAVE_DURATION / 2
    }

    /// Whether the query has yet to get past the point at which it was last interrupted.
    pub fn lacks_net_progress(&self) -> bool {
        !self.interrupted_units.is_empty() || self.statistics.work_duration < self.min_work_duration
    }

    /// Returns `None` while the splits are not all listed.
    fn count_units(&self, step: StepId) -> Option<u64> {
        match self.steps[step].division {
            Division::Splits(_) => self.states[step].split_list.as_ref()?.get_final_count(),
            Division::Buckets => Some(BUCKET_COUNT as u64),
            Division::Whole => Some(1),
        }
    }

    fn is_complete(&self, step: StepId) -> bool {
        self.count_units(step) == Some(self.states[step].count_covered_units())
    }

    fn get_last_step(&self) -> StepId {
        StepId::from_index(self.steps.len() - 1)
    }

    /// Returns the first incomplete step on which the result depends, through incomplete steps.
    fn find_next_step(&self) -> Option<StepId> {
        let (mut needed, mut first) = (BTreeSet::from([self.get_last_step()]), None);
        while let Some(step) = needed.pop_last() {
            if !self.is_complete(step) {
                needed.extend(&self.steps[step].inputs);
                first = Some(step);
            }
        }
        first
    }

    /// Forgets the outputs and the cached rows of each worker that is not `is_kept`.
    fn retain_workers(&mut self, is_kept: impl Fn(ConnectionId) -> bool) {
        for state in &mut self.states {
            state.outputs.retain(|output| output.holders.iter().copied().all(&is_kept));
        }
        self.ownership.take_if(|ownership| !ownership.owners.keys().copied().all(&is_kept));
    }

    /// Takes the owners of the cached inputs from a new plan of the query. Returns false if that reads other segments.
    pub fn adopt_ownership(&mut self, plan: &Plan) -> bool {
        let is_covered = self.started_wave_count > 0
            && self.plan.decoded.cached_inputs.iter().all(|input| plan.decoded.cached_inputs.contains(input));
        self.ownership = plan.cache.ownership.clone().filter(|_| is_covered);
        is_covered
    }

    /// Returns the effects that leave each worker with exactly its valid outputs, and room for that of `wave`.
    fn synchronize_holders(&mut self, wave: &Wave) -> Vec<Effect> {
        let mut kept = BTreeMap::from_iter(self.holders.iter().map(|holder| (*holder, Vec::new())));
        for (step, state) in StepId::iterate_ids().zip(&self.states) {
            for RetainedOutput { wave_index, holders, .. } in &state.outputs {
                let id = OutputId { step, wave_index: *wave_index };
                holders.iter().for_each(|holder| kept.entry(*holder).or_default().push(id));
            }
        }
        if self.steps[wave.get_step()].get_last_stage().output != Output::Result {
            let writers = &wave.connections[..wave.get_width() as usize];
            writers.iter().for_each(|writer| kept.entry(*writer).or_default().push(wave.spec.output_id));
        }
        self.holders = kept.iter().filter(|(_, ids)| !ids.is_empty()).map(|(holder, _)| *holder).collect();
        let build_effect = |(holder, ids)| {
            Effect::Send(vec![holder], CoordinatorMessage::KeepOutputs(self.retention_id, ids))
        };
        kept.into_iter().map(build_effect).collect()
    }

    /// Returns the effect that deletes all outputs.
    pub fn release_outputs(self) -> Effect {
        Effect::Send(
            Vec::from_iter(self.holders),
            CoordinatorMessage::KeepOutputs(self.retention_id, Vec::new()),
        )
    }

    /// Returns a cached input of which the steps together have read another number of rows than its segments have.
    fn find_miscounted_input(&self) -> Option<CachedInputId> {
        let readers = self
            .steps
            .iter()
            .zip(&self.states)
            .filter(|(step, _)| step.reads_cache() && !step.builds_filter());
        let sums =
            readers.map(|(_, state)| &state.stored_row_counts).fold(Some(BTreeMap::new()), add_row_counts)?;
        let miscounted = sums.into_iter().find(|(input, row_count)| {
            let segments = &self.plan.decoded.cached_inputs[*input].coverage.segments;
            segments.iter().map(|segment| segment.row_count).sum::<u64>() != *row_count
        });
        miscounted.map(|(input, _)| input)
    }
}
