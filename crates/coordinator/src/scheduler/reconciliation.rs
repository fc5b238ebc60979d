//! Moves each query as far toward running as the present state allows. It runs once after each event that may matter.

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::control::{CoordinatorMessage, ExecutionStart, Precedence};
use plimsoll_protocol::error;
use plimsoll_protocol::execution::{ExecutionId, Peer, QueryClass, QueryId, StageCommand};

use super::execution::{Execution, Run, Unit, UnitId};
use super::placement::{Candidates, Requirements};
use super::query::{Obstacle, Phase, Query};
use super::stages::StageDriver;
use super::timeline::StageRecorder;
use super::{Directive, Effect, Scheduler};

impl Scheduler {
    pub(super) fn reconcile_workload(&mut self, now: Duration) {
        if std::mem::take(&mut self.is_placement_stale) {
            self.placer.update_usable(&self.membership, &self.health);
            for execution_id in self.workload.find_executions(|execution| execution.run.is_none()) {
                self.revise_execution(execution_id, now);
            }
            for query_id in self.workload.find_queries(|query| !matches!(query.phase, Phase::Assigned { .. }))
            {
                self.revise_query(query_id, now);
            }
        }
        self.resume_executions(now);
        loop {
            let mut query_ids = self.workload.find_queries(|query| query.phase == Phase::Unplaced);
            if query_ids.is_empty() {
                self.start_ready_executions(now);
                let Some(query_id) = self.find_admissible_fill().or_else(|| self.admit_next(now)) else {
                    break;
                };
                query_ids.push(query_id);
            } else {
                self.merger.record_arrival();
            }
            query_ids.into_iter().for_each(|query_id| self.place_query(query_id, now));
        }
        self.workload.record_holds();
        self.workload.release_unneeded_slots();
        self.workload.has_changed = false;
    }

    fn admit_next(&mut self, now: Duration) -> Option<QueryId> {
        let mut classes = QueryClass::ALL.into_iter();
        let (query_id, origin) =
            classes.find_map(|class| self.admission.admit_next(class, &self.workload, &self.clock, now))?;
        self.workload.get_query_mut(query_id).reset_origin(origin);
        Some(query_id)
    }

    pub(super) fn list_candidates(&self, requirements: &Requirements) -> Arc<Candidates> {
        self.placer.list_candidates(&self.membership, &self.health, requirements)
    }

    /// Replaces a request that differs from the one that its unit would make now.
    fn revise_execution(&mut self, execution_id: ExecutionId, now: Duration) {
        let execution = &self.workload.executions[&execution_id];
        let candidates = self.list_candidates(&self.workload.get_requirements(&execution.unit));
        if execution.unit.checkpoint.is_none() && !execution.unit.plan.suits_workers(&candidates)
            || !candidates.contains_all(&execution.connections)
            || execution.precedence != self.workload.get_precedence(&execution.unit)
        {
            self.place_unit(execution.unit.clone(), now);
        }
    }

    fn revise_query(&mut self, query_id: QueryId, now: Duration) {
        let query = &self.workload.queries[&query_id];
        match query.phase {
            Phase::Blocked(Obstacle::CacheFill | Obstacle::OtherFills) => {}
            Phase::Blocked(obstacle)
                if self.find_obstacle(query, &self.list_candidates(query.get_requirements()), now)
                    != Some(obstacle) =>
            {
                self.workload.set_phase(query_id, Phase::Unplaced);
            }
            Phase::Planning(_) if query.get_precedence() == Precedence::OverdueRestart => {
                let shape = self.list_candidates(query.get_requirements()).shape;
                if let Some(plan) =
                    query.plan.as_ref().zip(shape).and_then(|(plan, shape)| plan.adapt_to_workers(shape))
                {
                    tracing::warn!(%query_id, "planning is slow; retrying a query with its previous plan");
                    self.workload.get_query_mut(query_id).plan = Some(Arc::new(plan));
                    self.workload
                        .effects
                        .push(Effect::Direct(UnitId::Query(query_id), Directive::CancelPlanning));
                    self.workload.set_phase(query_id, Phase::Unplaced);
                }
            }
            Phase::Queued(previous_wait) => {
                let wait = self.admission.get_wait(query);
                if discriminant(&wait) != discriminant(&previous_wait) {
                    self.workload.set_phase(query_id, Phase::Queued(wait));
                }
            }
            _ => {}
        }
    }

    fn find_obstacle(&self, query: &Query, candidates: &Candidates, now: Duration) -> Option<Obstacle> {
        let usable_count = self.placer.get_usable().connections.len();
        if candidates.shape.is_some() {
            return query.restart.as_ref()?.is_delayed(usable_count, now).then_some(Obstacle::RetryDelay);
        }
        let insufficient = &query.get_requirements().insufficient_capacities;
        let mut healthy = self.membership.iterate_members().filter(|(_, member)| member.is_healthy());
        Some(match healthy.any(|(_, member)| member.get_capacity().exceeds_all(insufficient)) {
            true => Obstacle::StorageOutage,
            false if usable_count > 0 => Obstacle::NoLargeWorker,
            false => Obstacle::NoWorker,
        })
    }

    /// Asks for slots, or first waits for an obstacle to go or for a plan that suits the workers.
    fn place_query(&mut self, query_id: QueryId, now: Duration) {
        let query = &self.workload.queries[&query_id];
        let candidates = self.list_candidates(query.get_requirements());
        // The first plan fixes the query's files, so it does not wait for a worker.
        let first_shape = self.placer.last_shape.filter(|_| query.priority_state.is_none());
        if let Some(obstacle) = self.find_obstacle(query, &candidates, now).filter(|_| first_shape.is_none())
        {
            self.workload.set_phase(query_id, Phase::Blocked(obstacle));
        } else if !query.cache.is_plan_stale
            && query.plan.as_ref().is_some_and(|plan| plan.suits_workers(&candidates))
        {
            let mut unit = query.build_unit(query_id);
            unit.merging.is_excluded = candidates != *self.placer.get_usable();
            self.place_unit(unit, now);
        } else {
            let shape = candidates.shape.or(first_shape).expect("a lack of workers is an obstacle");
            let directive =
                Directive::Plan { shape, snapshot_index: query.get_history().get_snapshot_index() };
            self.workload.get_query_mut(query_id).cache.is_plan_stale = false;
            self.workload.set_phase(query_id, Phase::Planning(shape));
            self.workload.effects.push(Effect::Direct(UnitId::Query(query_id), directive));
        }
    }

    /// Asks for the unit's slots. If its plan does not suit the workers, its members are placed one by one instead.
    pub(super) fn place_unit(&mut self, mut unit: Unit, now: Duration) {
        let requirements = self.workload.get_requirements(&unit);
        let candidates = self.list_candidates(&requirements);
        let placement = match &unit.checkpoint {
            Some(checkpoint) => checkpoint.place_on(&candidates),
            None => unit.plan.suits_workers(&candidates).then(|| {
                let workers =
                    self.placer.choose_workers(&self.membership, &candidates, &requirements, unit.plan.width);
                (workers, unit.plan.clone())
            }),
        };
        let Some((connections, plan)) = placement else {
            return unit
                .iterate_members()
                .for_each(|query_id| self.workload.set_phase(query_id, Phase::Unplaced));
        };
        unit.plan = plan;
        let registrations = connections.iter().map(|connection| &self.membership[*connection].registration);
        let smallest =
            registrations.min_by_key(|worker| worker.admission_bytes).expect("a plan has a worker");
        let (minimum_bytes, limit_bytes) = (unit.plan.compute_minimum_bytes(), smallest.admission_bytes);
        if minimum_bytes > limit_bytes {
            let error = error!(
                InsufficientResources,
                "the query needs {minimum_bytes} bytes on each worker, but a worker admits at most \
                 {limit_bytes}; simplify the query or raise --memory-cap"
            );
            return self.handle_refusal(&unit, smallest.pool_bytes, error, now);
        }
        self.workload.request_slots(unit, connections, now);
    }

    fn start_ready_executions(&mut self, now: Duration) {
        while let Some(shape) = self.placer.get_usable().shape
            && let Some(execution_id) =
                self.merger.find_startable(&mut self.workload, &self.admission, &self.clock, shape, now)
        {
            self.start_execution(execution_id, now);
        }
    }

    fn start_execution(&mut self, execution_id: ExecutionId, now: Duration) {
        let checkpoint = self.workload.get_execution_mut(execution_id).unit.checkpoint.take();
        let Execution { unit, connections, .. } = &self.workload.executions[&execution_id];
        let peers: Arc<[Peer]> =
            connections.iter().map(|connection| self.membership.get_peer(*connection).clone()).collect();
        let routing = match &unit.plan.cache.ownership {
            Some(ownership) => ownership.build_routing_table(connections),
            None => self
                .buckets
                .build_routing_table(&unit.plan.decoded, &self.membership.list_processes(connections)),
        };
        let has_caches =
            connections.iter().all(|connection| self.membership[*connection].registration.has_input_cache);
        let caching_workers = Vec::from_iter(peers.iter().filter(|_| has_caches).map(|peer| peer.worker_id));
        let (plan, recorder) = (unit.plan.decoded.clone(), StageRecorder::new(&peers, now));
        let driver = StageDriver::start(
            plan,
            &routing,
            &caching_workers,
            &self.split_reassignments,
            &self.split_memory,
            recorder,
            checkpoint.as_ref().map(|checkpoint| checkpoint.build_claims(connections)),
        );
        let results = self.workload.begin_run(execution_id, Run::new(driver, peers.len(), now), now);

        let execution @ Execution { unit, .. } = &self.workload.executions[&execution_id];
        let (plan, priority, user_id) = (unit.plan.encoded.clone(), unit.get_priority(), unit.user_id);
        let user_priority = unit.priority_state.user_priority;
        let checkpoint_id = checkpoint.map(|checkpoint| checkpoint.execution_id);
        let start = ExecutionStart {
            execution_id,
            checkpoint_id,
            plan,
            peers,
            routing,
            priority,
            user_id,
            user_priority,
            results,
        };
        self.workload.effects.push(execution.build_broadcast(CoordinatorMessage::Start(start)));
        if let bytes @ 1.. = execution.requirements.scratch.condition_bytes {
            let command = CoordinatorMessage::Command(execution_id, StageCommand::SetConditionScratch(bytes));
            self.workload.effects.push(execution.build_broadcast(command));
        }
        let absent = unit.members.iter().enumerate().filter(|(_, member)| member.is_none());
        let absent_members = absent.map(|(index, _)| 1 << index).sum();
        self.drive_stages(execution_id, now, |driver| driver.remove_members(absent_members));
    }
}
