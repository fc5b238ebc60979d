//! The scheduler's part: which queries run in waves, on which workers, and what a wave's end or interruption causes.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::{ExecutionId, QueryId, ScratchDemand};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::result::ResultTarget;

use super::policy::{Exposure, Forecast, estimate_retained_bytes};
use super::{RecoveryMode, Wave, WaveDriver};
use crate::scheduler::Scheduler;
use crate::scheduler::execution::{Execution, Unit, UnitId};
use crate::scheduler::placement::Candidates;
use crate::scheduler::plan::Plan;
use crate::scheduler::query::{Completion, Phase};
use crate::scheduler::retry::{History, Interruption, Symptom};

/// How a unit runs next.
pub enum Placement {
    WholePlan,
    Wave(Box<Wave>),
    /// It must first wait for a worker, or be planned again.
    Deferred,
}

impl Scheduler {
    /// Returns a driver if the query should run its plan, which suits `workers`, in waves.
    fn create_wave_driver(
        &self,
        query_id: QueryId,
        plan: &Arc<Plan>,
        workers: &[ConnectionId],
    ) -> Option<WaveDriver> {
        let query = &self.workload.queries[&query_id];
        let retention_id = QueryId(query_id.0 ^ u128::from(self.id_seed));
        match query.submission.recovery {
            _ if query.cache.is_fill || query.submission.result.target == ResultTarget::Memory => {
                return None;
            }
            RecoveryMode::Force => return WaveDriver::new(retention_id, plan.clone(), true),
            RecoveryMode::On if plan.width > 1 => {}
            RecoveryMode::On | RecoveryMode::Off => return None,
        }
        let quota_bytes =
            self.membership.find_minimum(workers, |worker| worker.status.query_spill_quota_bytes)?;
        let estimate =
            Forecast { cpu_time: plan.get_estimated_cpu_time(), elapsed_time: plan.estimate_duration() };
        let exposure = Exposure {
            forecast: query.forecast.unwrap_or(estimate),
            thread_count: plan.shape.worker_count * plan.shape.thread_count,
            lost_attempt_count: query.get_history().iterate_lost_durations().count(),
            lost_duration: query.get_history().iterate_lost_durations().sum(),
            quota_bytes: quota_bytes as f64 * plan.width as f64,
        };
        let driver =
            exposure.justifies_retaining(0.0).then(|| WaveDriver::new(retention_id, plan.clone(), false))?;
        driver.filter(|driver| exposure.justifies_retaining(estimate_retained_bytes(&driver.steps)))
    }

    /// Starts a lone query again in waves if its first seconds show that it was underestimated.
    pub(in crate::scheduler) fn switch_to_waves(&mut self, execution_id: ExecutionId, now: Duration) {
        let Some(Execution { unit, wave: None, run: Some(run), connections, .. }) =
            self.workload.executions.get(&execution_id)
        else {
            return;
        };
        let UnitId::Query(query_id) = unit.id else { return };
        let query = self.workload.queries.get_mut(&query_id).filter(|query| query.forecast.is_none());
        let Some(query) = query else { return };
        let used = Forecast { cpu_time: run.cpu_time, elapsed_time: run.get_duration(now) };
        query.forecast = Forecast::from_measurement(
            used,
            run.driver.get_remaining_cpu_time(0),
            unit.priority_state.thread_count,
        );
        if query.forecast.is_some() && self.create_wave_driver(query_id, &unit.plan, connections).is_some() {
            let unit = unit.clone();
            let query = self.workload.get_query_mut(query_id);
            (query.restart, query.statistics.attempt_count) = (None, query.statistics.attempt_count - 1);
            self.place_unit(unit, now);
        }
    }

    pub(in crate::scheduler) fn choose_placement(
        &mut self,
        unit: &Unit,
        candidates: &Candidates,
    ) -> Placement {
        let is_suitable = unit.plan.suits_workers(candidates);
        let whole_plan = if is_suitable { Placement::WholePlan } else { Placement::Deferred };
        let (UnitId::Query(query_id), Some(_)) = (unit.id, candidates.shape) else { return whole_plan };
        if !self.workload.queries[&query_id].has_started_waves() {
            let driver = is_suitable
                .then(|| self.create_wave_driver(query_id, &unit.plan, &candidates.connections))
                .flatten();
            self.workload.get_query_mut(query_id).waves = driver.map(Box::new);
        }
        let (query, membership) = (self.workload.get_query_mut(query_id), &self.membership);
        let is_quarantined = query.get_requirements().quarantine_cpu_time.is_some();
        let Some(driver) = &mut query.waves else { return whole_plan };

        let members = membership.list_connections();
        driver.retain_workers(|worker| members.binary_search(&worker).is_ok());
        // A worker that is left out may have caused the interruption.
        if let Some(keeps_draining_workers) = driver.keeps_draining_workers.take() {
            driver.retain_workers(|worker| {
                let may_send = self.placer.get_usable().contains_all(&[worker])
                    || keeps_draining_workers && membership[worker].registration.status.is_draining;
                candidates.contains_all(&[worker]) || may_send && !is_quarantined
            });
        }
        let step = driver.find_next_step().expect("the result is incomplete");
        let mut workers = match (driver.steps[step].reads_cache(), &driver.ownership) {
            (true, None) => {
                query.cache.is_plan_stale = true;
                return Placement::Deferred;
            }
            (true, Some(ownership)) => ownership.owners.keys().copied().collect(),
            (false, _) => candidates.connections.clone(),
        };
        let worker_count = workers.len();
        workers.retain(|worker| {
            membership.get_shape(&[*worker]).is_some_and(|shape| driver.plan.fits_workers(shape))
        });
        let active_count = if driver.steps[step].reads_cache() {
            worker_count
        } else {
            driver.count_active_workers(step, workers.len())
        };
        if !(1..=workers.len()).contains(&active_count) {
            query.cache.is_plan_stale = true;
            self.workload.discard_waves(query_id);
            return Placement::Deferred;
        }
        let workers = Candidates { connections: workers, shape: candidates.shape };
        let workers = self.placer.choose_workers(membership, &workers, active_count);
        match driver.plan_wave(
            step,
            &Vec::from_iter(workers.into_iter().map(|worker| (worker, membership.get_weight(worker)))),
        ) {
            Ok(wave) => Placement::Wave(Box::new(wave)),
            Err(error) => {
                self.abandon_waves(query_id, &error);
                whole_plan
            }
        }
    }

    /// Whether a wave that has not started still has workers that it may use.
    pub(in crate::scheduler) fn is_wave_placed(&self, wave: &Wave, candidates: &Candidates) -> bool {
        let members = self.membership.list_connections();
        wave.connections.iter().all(|worker| members.binary_search(worker).is_ok())
            && (!wave.plan.decoded.list_cache_reads().is_empty()
                || candidates.contains_all(&wave.connections[..wave.active_count]))
    }

    /// Makes the query run as one execution from now on.
    fn abandon_waves(&mut self, query_id: QueryId, error: &plimsoll_protocol::Error) {
        tracing::warn!(%query_id, %error, "running a query without retained outputs");
        self.workload.discard_waves(query_id);
        self.workload.get_query_mut(query_id).submission.recovery = RecoveryMode::Off;
    }

    /// Handles the `completion` of an execution that is a wave.
    pub(in crate::scheduler) fn finish_wave(
        &mut self,
        execution_id: ExecutionId,
        completion: Completion,
        now: Duration,
    ) {
        let query_id = completion.attempt_id.query_id;
        let query = self.workload.queries.get_mut(&query_id).expect("the query has not ended");
        let (Execution { wave: Some(wave), run: Some(run), unit, .. }, Some(driver)) =
            (&self.workload.executions[&execution_id], &mut query.waves)
        else {
            unreachable!("a wave's query has a driver");
        };
        let was_interrupted = driver.lacks_net_progress();
        driver.finish_wave(wave, run, now);
        tracing::debug!(%query_id, step = %wave.get_step(), duration = ?run.get_duration(now), cpu_time = ?run.cpu_time, "a wave has finished");
        let plan = Arc::clone(&driver.plan.decoded);
        if let Some(input) = driver.find_miscounted_input() {
            self.workload.discard_waves(query_id);
            return self.handle_miscounted_input(execution_id, &plan.cached_inputs[input], now);
        }
        if driver.find_next_step().is_none() {
            let parts = driver.states[driver.get_last_step()]
                .outputs
                .iter()
                .flat_map(|output| output.parts.clone())
                .collect();
            let has_other_parts = driver.has_interrupted_result;
            let node_metrics = std::mem::take(&mut driver.statistics.node_metrics);
            return self.end_query(
                query_id,
                Ok(Completion { parts, has_other_parts, plan, node_metrics, ..completion }),
                now,
            );
        }
        if was_interrupted && !driver.lacks_net_progress() {
            query.update_history(History::record_net_progress);
        }
        query.restart = None;
        self.place_unit(unit.clone(), now);
    }

    /// Returns true if retaining outputs may have caused the interruption. The query then starts again without them.
    pub(in crate::scheduler) fn interrupt_waves(
        &mut self,
        query_id: QueryId,
        interruption: &Interruption,
    ) -> bool {
        let query = self.workload.queries.get_mut(&query_id).expect("the query has not ended");
        let Some(driver) = &mut query.waves else { return false };
        if let Phase::Assigned { execution_id, .. } = query.phase
            && let Execution { wave: Some(wave), run: Some(run), .. } =
                &self.workload.executions[&execution_id]
        {
            driver.interrupt_wave(wave, run);
        }
        let Interruption { symptom, error, .. } = interruption;
        driver.keeps_draining_workers =
            Some(matches!(symptom, Symptom::Crash(_) | Symptom::Drain | Symptom::Preemption));
        if let Symptom::Storage { resource: Resource::SpillDisk, reporter_id: Some(reporter_id), .. } =
            symptom
        {
            let reporter = self.membership.find_connection(*reporter_id);
            driver.retain_workers(|worker| Some(worker) != reporter);
        }
        let lacks_room = match *symptom {
            Symptom::Shortage(scratch, _) => scratch == ScratchDemand::default(),
            Symptom::Storage { resource, cause, .. } => {
                (resource, cause) == (Resource::SpillDisk, Cause::Full)
            }
            symptom => matches!(symptom, Symptom::Refusal(_) | Symptom::Cache(Cause::QuotaExceeded)),
        };
        if lacks_room {
            query.statistics.retry_reason = Some(error.message.clone());
            self.workload.set_phase(query_id, Phase::Unplaced);
            self.abandon_waves(query_id, error);
        }
        lacks_room
    }
}
