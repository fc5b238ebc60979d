//! The simulated cluster, and the promises that it checks at each step.

use std::ops::Range;
use std::time::Duration;

use clap::{Args, FromArgMatches};
use plimsoll_coordinator::QueueLimits;
use plimsoll_protocol::ErrorKind;
use plimsoll_protocol::execution::{AttemptId, QueryId};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::coordinator::{Coordinator, QueryRecord, Records};
use crate::environment::{Environment, Fault, PlantedBug};
use crate::plans::Statement;
use crate::store::Store;
use crate::worker::Worker;

pub const STEP_DURATION: Duration = Duration::from_millis(10);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a query may stay on a failed worker. If most workers fail at once, it takes the lease.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(12);
const SURVIVAL_DURATION: Duration = Duration::from_secs(2);
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const PUBLICATION_TIMEOUT: Duration = Duration::from_secs(30);
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(600);

pub fn parse_limits(arguments: &[&str]) -> QueueLimits {
    let command = QueueLimits::augment_args(clap::Command::new("limits").no_binary_name(true));
    QueueLimits::from_arg_matches(&command.get_matches_from(arguments)).unwrap()
}

pub struct World {
    pub environment: Environment,
    pub records: Records,
    /// `None` while the process is down.
    pub coordinators: Vec<Option<Coordinator>>,
    pub workers: Vec<Option<Worker>>,
    /// Whether a query that still runs [`SURVIVAL_DURATION`] after a transient fault counts as not hit by it. Otherwise the
    /// deadline of that fault also applies to an unrelated preemption.
    pub recognizes_survived_faults: bool,
    /// When a process was last paused. Promised times count from the resumption.
    last_pause_time: Duration,
    /// Every injected fault, and when it was active.
    fault_history: Vec<(Fault, Range<Duration>)>,
    limits: QueueLimits,
    store: Store,
}

impl World {
    /// Starts the processes, and lets the workers register.
    pub fn start(
        seed: u64,
        (coordinator_count, worker_count): (usize, usize),
        limits: QueueLimits,
        bug: Option<PlantedBug>,
    ) -> Self {
        let environment = Environment {
            now: Duration::ZERO,
            random: StdRng::seed_from_u64(seed),
            faults: [].into(),
            bug,
            connections: Vec::new(),
            accepted: vec![Vec::new(); coordinator_count],
            exchanges: Default::default(),
            statements: [].into(),
            worker_indexes: [].into(),
            has_partition_cache: false,
        };
        let mut world = Self {
            environment,
            records: Records::new(),
            coordinators: (0..coordinator_count).map(|_| None).collect(),
            workers: (0..worker_count).map(|_| None).collect(),
            recognizes_survived_faults: false,
            last_pause_time: Duration::ZERO,
            fault_history: Vec::new(),
            limits,
            store: Store::new(StdRng::seed_from_u64(!seed), bug == Some(PlantedBug::IgnoreCreateCondition)),
        };
        world.run_for(Duration::from_secs(1));
        world
    }

    /// Does nothing if the fault is already active.
    pub fn inject_fault(&mut self, fault: Fault, duration: Duration) {
        let now = self.environment.now;
        self.environment.faults.entry(fault).or_insert_with(|| {
            self.fault_history.push((fault, now..now + duration));
            (now, now + duration)
        });
        let Some(worker) = fault.get_worker() else { return };
        for coordinator in self.coordinators.iter().flatten() {
            for query_id in &coordinator.live {
                let record = self.records.get_mut(query_id).unwrap();
                if let Some(statistics) =
                    coordinator.scheduler.get_statistics(*query_id, coordinator.read_clock(now))
                    && statistics.wait_reason.is_none()
                    && record.starts.last().is_some_and(|(_, workers)| workers.contains(&worker))
                {
                    record.interruption = Some((fault, statistics.attempt_count, now));
                }
            }
        }
    }

    /// Makes the latest attempt of `query_id` abort `worker`, which is then down for `duration`. Returns false if it has no such task.
    pub fn abort_worker(&mut self, worker: usize, query_id: QueryId, duration: Duration) -> bool {
        let attempt_id = AttemptId { query_id, attempt: self.records[&query_id].starts.len() as u32 };
        let process = self.workers[worker].as_mut();
        let is_aborted =
            process.is_some_and(|process| process.report_abort(attempt_id, &mut self.environment));
        if is_aborted {
            self.inject_fault(Fault::CrashWorker(worker), duration);
        }
        is_aborted
    }

    /// Returns the coordinator, unless it is down or paused.
    fn find_coordinator(&mut self, index: usize) -> Option<(&mut Coordinator, &mut Records)> {
        let is_paused = self.environment.has_fault(Fault::PauseCoordinator(index));
        Some((self.coordinators[index].as_mut().filter(|_| !is_paused)?, &mut self.records))
    }

    pub fn submit_query(
        &mut self,
        coordinator: usize,
        user_name: &str,
        statement: Statement,
    ) -> Option<QueryId> {
        let (query_id, now) = (QueryId(self.environment.random.random()), self.environment.now);
        self.environment.statements.insert(query_id, statement);
        let (coordinator, records) = self.find_coordinator(coordinator)?;
        coordinator.submit_query(query_id, user_name, now);
        records.insert(query_id, QueryRecord::new(statement, now));
        Some(query_id)
    }

    pub fn abandon_random_query(&mut self, coordinator: usize) {
        let (choice, now) = (self.environment.random.random::<u32>() as usize, self.environment.now);
        if let Some((coordinator, records)) = self.find_coordinator(coordinator)
            && let Some(query_id) =
                coordinator.live.iter().nth(choice % coordinator.live.len().max(1)).copied()
        {
            coordinator.abandon_query(query_id, now, records);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(STEP_DURATION) as u64 {
            self.step();
        }
    }

    pub fn run_until_answered(&mut self) {
        let deadline = self.environment.now + COMPLETION_TIMEOUT;
        while self.coordinators.iter().flatten().any(|coordinator| !coordinator.live.is_empty()) {
            assert!(self.environment.now < deadline, "queries hang: {:?}", self.list_wait_reasons());
            self.step();
        }
    }

    pub fn list_wait_reasons(&self) -> Vec<(usize, Option<String>)> {
        let coordinators = self.coordinators.iter().flatten();
        let queries =
            coordinators.flat_map(|coordinator| coordinator.live.iter().map(move |id| (coordinator, *id)));
        let reasons = queries.filter_map(|(coordinator, query_id)| {
            let statistics = coordinator
                .scheduler
                .get_statistics(query_id, coordinator.read_clock(self.environment.now))?;
            Some((coordinator.index, statistics.wait_reason))
        });
        reasons.collect()
    }

    pub fn step(&mut self) {
        let environment = &mut self.environment;
        environment.now += STEP_DURATION;
        environment.faults.retain(|_, (_, end_time)| environment.now < *end_time);
        self.store.advance(environment.now, environment.has_fault(Fault::StoreOutage));
        for (index, slot) in self.coordinators.iter_mut().enumerate() {
            if environment.has_fault(Fault::CrashCoordinator(index)) {
                slot.take().into_iter().for_each(|crashed| crashed.crash(environment, &mut self.records));
            } else if environment.has_fault(Fault::PauseCoordinator(index)) {
                self.last_pause_time = environment.now;
                slot.iter_mut().for_each(|paused| paused.active_since = environment.now);
            } else {
                let coordinator =
                    slot.get_or_insert_with(|| Coordinator::start(index, self.limits, self.store.clone()));
                coordinator.advance(environment, &mut self.records);
            }
        }
        for (index, slot) in self.workers.iter_mut().enumerate() {
            let has_drained =
                environment.has_fault(Fault::DrainWorker(index)) && slot.as_ref().is_none_or(Worker::is_idle);
            if environment.has_fault(Fault::PowerOffWorker(index)) {
                *slot = None;
            } else if has_drained || environment.has_fault(Fault::CrashWorker(index)) {
                slot.take().inspect(|exited| exited.close_connections(environment));
            } else if environment.has_fault(Fault::PauseWorker(index)) {
                self.last_pause_time = environment.now;
            } else {
                slot.get_or_insert_with(|| Worker::start(index, environment)).advance(environment);
            }
        }
        self.check_release();
        self.check_detection();
        self.check_restarts();
    }

    /// Checks that each execution, and each stage of a group's, is gone 30 s after the last query that needed it.
    fn check_release(&self) {
        let is_overdue = |query_id: &QueryId| {
            let ended_at = self.records[query_id].ended_at;
            ended_at
                .is_some_and(|time| self.environment.now >= time.max(self.last_pause_time) + RELEASE_TIMEOUT)
        };
        for execution in self.workers.iter().flatten().flat_map(|worker| worker.executions.values()) {
            let members = execution.list_members();
            assert!(!members.iter().all(is_overdue), "an execution is not released");
            if members.iter().any(is_overdue) {
                let is_released = !execution.list_stage_owners().any(|owners| owners.iter().all(is_overdue));
                assert!(is_released, "a member's stage is not released");
            }
        }
    }

    /// Checks that no query keeps running on a worker that has failed.
    fn check_detection(&self) {
        let now = self.environment.now;
        for (fault, (start_time, _)) in &self.environment.faults {
            let (worker, only_coordinator) = match *fault {
                Fault::CrashWorker(worker) | Fault::PowerOffWorker(worker) | Fault::PauseWorker(worker) => {
                    (worker, None)
                }
                Fault::CutUpstream { worker, coordinator } => (worker, Some(coordinator)),
                _ => continue,
            };
            let coordinators = self.coordinators.iter().flatten();
            for coordinator in
                coordinators.filter(|it| only_coordinator.is_none_or(|index| index == it.index))
            {
                if now < coordinator.active_since.max(*start_time) + DETECTION_TIMEOUT {
                    continue;
                }
                for query_id in &coordinator.live {
                    let statistics =
                        coordinator.scheduler.get_statistics(*query_id, coordinator.read_clock(now));
                    let is_running = statistics.is_some_and(|statistics| statistics.wait_reason.is_none());
                    let uses_worker =
                        self.records[query_id].starts.last().is_some_and(|start| start.1.contains(&worker));
                    assert!(!(is_running && uses_worker), "a query still runs despite {fault:?}");
                }
            }
        }
    }

    /// Checks that no query is still waiting for its next attempt 60 s after a fault hit it. A full disk or a cut
    /// between workers hits a query only when it writes or sends, which is at most `DETECTION_TIMEOUT` before it stops.
    fn check_restarts(&mut self) {
        let now = self.environment.now;
        for coordinator in self.coordinators.iter().flatten() {
            for query_id in &coordinator.live {
                let interruption = &mut self.records.get_mut(query_id).unwrap().interruption;
                let Some((fault, attempt_count, fault_time)) = interruption else { continue };
                let statistics = coordinator.scheduler.get_statistics(*query_id, coordinator.read_clock(now));
                let has_survived = self.recognizes_survived_faults
                    && !matches!(fault, Fault::CrashWorker(_) | Fault::PowerOffWorker(_))
                    && self
                        .fault_history
                        .iter()
                        .all(|(other, period)| other != fault || now > period.end + SURVIVAL_DURATION);
                match statistics.filter(|it| it.attempt_count == *attempt_count).map(|it| it.wait_reason) {
                    Some(Some(reason)) => assert!(
                        now < coordinator.active_since.max(*fault_time) + RESTART_TIMEOUT,
                        "a query is neither restarted nor failed {RESTART_TIMEOUT:?} after {fault:?}: {reason}"
                    ),
                    Some(None) if self.environment.has_fault(*fault) => {
                        *fault_time = now.saturating_sub(DETECTION_TIMEOUT).max(*fault_time);
                    }
                    Some(None) if has_survived || now > *fault_time + 2 * DETECTION_TIMEOUT => {
                        *interruption = None
                    }
                    _ => {}
                }
            }
        }
    }

    /// Checks that the faults during each failed query's lifetime permit its error.
    pub fn check_errors(&self) {
        for record in self.records.values() {
            let Some(Err(error)) = &record.response else { continue };
            let faults = Vec::from_iter(self.fault_history.iter().filter_map(|(fault, period)| {
                let overlaps =
                    period.start <= record.ended_at? && record.submitted_at < period.end + DETECTION_TIMEOUT;
                overlaps.then_some(*fault)
            }));
            let count_faults =
                |predicate: fn(&Fault) -> bool| faults.iter().copied().filter(predicate).count();
            let is_unusable = |worker| {
                faults
                    .iter()
                    .any(|fault| fault.get_worker() == Some(worker) || *fault == Fault::DrainWorker(worker))
            };
            let is_every_worker_faulty = (0..self.workers.len()).all(is_unusable);
            let is_permitted = match error.kind {
                _ if ["abandoned", "the coordinator crashed"].contains(&&*error.message) => true,
                ErrorKind::InsufficientResources => is_every_worker_faulty,
                // The timeout of a publication, which follows the scheduler's end, includes the coordinator's pauses.
                ErrorKind::Io => {
                    let end_time = record.ended_at.unwrap();
                    faults.contains(&Fault::StoreOutage)
                        || self.fault_history.iter().any(|(fault, period)| {
                            matches!(fault, Fault::StoreOutage | Fault::PauseCoordinator(_))
                                && (end_time..end_time + PUBLICATION_TIMEOUT).contains(&period.start)
                        })
                }
                // At most half of the workers are excluded, so a query can meet one of several faults repeatedly.
                ErrorKind::DiskFull | ErrorKind::SpillFailure | ErrorKind::ConnectionFailure => {
                    is_every_worker_faulty
                        || count_faults(|fault| fault.get_worker().is_some() || *fault == Fault::StoreOutage)
                            > 1
                            && record.starts.len() >= 4
                }
                _ => false,
            };
            assert!(is_permitted, "the faults {faults:?} do not permit the error {error:?}");
        }
    }

    /// Waits for every query, and checks that nothing is left on the workers and that the store agrees with
    /// all that clients were told.
    pub fn check_final_state(&mut self) {
        self.run_until_answered();
        // A paused worker cannot release anything, so its time counts from its resumption.
        self.environment.faults.retain(|fault, _| !matches!(fault, Fault::PauseWorker(_)));
        self.run_for(RELEASE_TIMEOUT);
        assert!(self.workers.iter().flatten().all(Worker::is_idle), "a request is not released");
        for (query_id, record) in &self.records {
            let stored = self.store.read_outcome(*query_id);
            let is_stable = record.outcomes.iter().all(|outcome| Some(outcome) == stored.as_ref());
            assert!(is_stable, "the store's outcome changed: {:?}, then {stored:?}", record.outcomes);
            match stored.flatten() {
                Some(rows) => {
                    assert_eq!(rows, record.statement.compute_expected_rows(), "a wrong result is published")
                }
                None => assert!(matches!(record.response, Some(Err(_))), "a saved result is missing"),
            }
        }
    }
}
