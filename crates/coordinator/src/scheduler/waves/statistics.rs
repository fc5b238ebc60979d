//! Presents the waves of a query as one attempt at its whole plan.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::execution::NodeMetrics;
use plimsoll_protocol::plan::{Distribution, NodeKind, Output, QueryPlan, StageId};
use plimsoll_protocol::retention::StepId;
use plimsoll_store::StageSpan;
use roaring::RoaringBitmap;

use super::analysis::Division;
use super::steps::{Origin, Step};
use super::{Wave, WaveDriver};
use crate::scheduler::execution::Run;
use crate::scheduler::progress::MAX_FRACTION;

#[derive(Default)]
pub struct WaveStatistics {
    /// When the first of the waves started that have followed each other without an interruption.
    pub attempt_start_time: Option<Duration>,
    /// Those of that attempt, by stage of the whole plan.
    spans: BTreeMap<StageId, StageSpan>,
    pub last_finish_time: Duration,
    /// These three are the sums over all finished waves.
    pub work_duration: Duration,
    pub cpu_time: Duration,
    pub(super) node_metrics: Vec<Vec<NodeMetrics>>,
}

/// Returns the time in which a finished wave has broadcast retained rows, or has awaited its first split.
pub fn measure_setup(plan: &QueryPlan, run: &Run) -> Duration {
    let broadcasts = run.driver.recorder.stages.iter().filter(|(stage, _)| {
        let stage = &plan.stages[**stage];
        matches!(stage.root.kind, NodeKind::ReadRetained(_))
            && matches!(stage.output, Output::Exchange { distribution: Distribution::Broadcast, .. })
    });
    let broadcast_us = broadcasts.filter_map(|(_, span)| Some(span.last_finish_us? - span.start_us)).sum();
    let spans = run.driver.recorder.stages.values();
    Duration::from_micros(spans.filter_map(|span| span.first_split_us).fold(broadcast_us, u64::max))
}

impl WaveStatistics {
    pub fn new(plan: &QueryPlan) -> Self {
        Self { node_metrics: vec![Vec::new(); plan.stages.len()], ..Self::default() }
    }

    pub fn end_attempt(&mut self) {
        (self.attempt_start_time, self.spans) = (None, BTreeMap::new());
    }

    pub(super) fn record_finished_wave(&mut self, step: &Step, run: &Run, now: Duration) {
        self.last_finish_time = now;
        self.work_duration += run.get_duration(now);
        self.cpu_time += run.cpu_time;
        for (origin, nodes) in step.origins.iter().zip(run.driver.list_node_metrics()) {
            match *origin {
                Origin::Copy { stage, added_node_count } => {
                    let (totals, nodes) =
                        (&mut self.node_metrics[stage], nodes.get(added_node_count..).unwrap_or(&[]));
                    totals.resize(totals.len().max(nodes.len()), NodeMetrics::default());
                    totals.iter_mut().zip(nodes).for_each(|(total, node)| total.append_run(node));
                }
                Origin::Sender(stage) => {
                    let Some(output) = self.node_metrics[stage].last_mut() else { continue };
                    for node in nodes {
                        output.append_run(&NodeMetrics {
                            output_row_count: 0,
                            max_output_row_count: 0,
                            ..node
                        });
                    }
                }
                Origin::Filter => {}
            }
        }
    }
}

impl WaveDriver {
    /// Returns the stages of the present attempt, with those of the running `wave`, and with times since the attempt's start.
    pub fn list_stages(&self, wave: &Wave, run: &Run) -> Vec<StageSpan> {
        let (mut spans, start_time) = (self.statistics.spans.clone(), run.driver.recorder.get_start_time());
        let offset_us =
            (start_time - self.statistics.attempt_start_time.unwrap_or(start_time)).as_micros() as u64;
        let shift_time = |time_us: Option<u64>| time_us.map(|time_us| time_us + offset_us);
        for (own_stage, span) in &run.driver.recorder.stages {
            let (Origin::Copy { stage, .. } | Origin::Sender(stage)) =
                self.steps[wave.get_step()].origins[*own_stage]
            else {
                continue;
            };
            let earlier = spans
                .remove(&stage)
                .unwrap_or(StageSpan { start_us: span.start_us + offset_us, ..StageSpan::default() });
            let merged = StageSpan {
                stage: stage.0,
                start_us: earlier.start_us,
                first_split_us: earlier.first_split_us.or(shift_time(span.first_split_us)),
                first_finish_us: shift_time(span.first_finish_us),
                median_finish_us: shift_time(span.median_finish_us),
                last_finish_us: shift_time(span.last_finish_us),
                sent_bytes: earlier.sent_bytes + span.sent_bytes,
                sent_frame_count: earlier.sent_frame_count + span.sent_frame_count,
                ..*span
            };
            spans.insert(stage, merged);
        }
        spans.into_values().collect()
    }

    /// Like [`Self::list_stages`], for a wave that has ended. Later waves of the attempt add to the result.
    pub fn record_stages(&mut self, wave: &Wave, run: &Run) -> Vec<StageSpan> {
        let spans = self.list_stages(wave, run);
        self.statistics.spans = spans.iter().map(|span| (StageId(span.stage), span.clone())).collect();
        spans
    }

    /// Estimates the fraction of the work that is done and not lost. Each step counts by the rows of its nodes.
    pub fn estimate_progress(&self, running: Option<(&Wave, &Run)>) -> f64 {
        let (mut done_weight, mut total_weight) = (0.0, 0.0);
        for (id, step) in StepId::iterate_ids().zip(&self.steps) {
            let (state, running) = (&self.states[id], running.filter(|(wave, _)| wave.get_step() == id));
            let running_count = running.map_or(0.0, |(wave, run)| {
                let count: u64 = wave.list_units(step.division, run).iter().map(RoaringBitmap::len).sum();
                count as f64
                    * if let Division::Splits(_) = step.division { 1.0 } else { run.driver.get_progress(0) }
            });
            let selection = running.and_then(|(_, run)| run.driver.get_split_selection());
            let list = selection.map(|selection| &selection.list).or(state.split_list.as_ref());
            let unit_count = self.count_units(id).or(list.map(|list| list.get_listed_count())).unwrap_or(0);
            let fraction = (state.count_covered_units() as f64 + running_count) / unit_count.max(1) as f64;
            let weight: f64 = step.iterate_nodes().map(|node| node.estimated_row_count as f64 + 1.0).sum();
            done_weight += weight * if self.is_complete(id) { 1.0 } else { fraction };
            total_weight += weight;
        }
        (done_weight / total_weight).min(MAX_FRACTION)
    }
}
