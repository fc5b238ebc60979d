//! The retry policy: pure functions of a query's [`History`], the list of what has interrupted its attempts.
//!
//! [`History::decide_retry`] says whether and when the query runs again, and [`History::derive_requirements`] says where.
//! Every count is derived from the list, so a correction of one entry corrects all that follows from it.

mod restart;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::Error;
use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::{QueryId, ScratchDemand, WorkerId};
use plimsoll_protocol::failure::{Cause, Failure, Resource};
pub use restart::{FAULT_TIMEOUT, MAX_DETECTION_DURATION, Restart};

use super::heartbeat::MIN_SILENCE_TIMEOUT;
use super::placement::{Capacity, Requirements};

/// The aborts in its own tasks at which a query fails. The first may hit an innocent task, if another has exhausted the heap.
const MAX_ABORT_COUNT: usize = 3;
/// The [counted](History::list_counted_errors) storage and spill errors, at which a query fails. It also bounds the attempts for slow workers.
pub const MAX_FAILURE_COUNT: usize = 4;
/// The faults of any kind at which a query fails.
pub const MAX_FAULT_COUNT: usize = 16;
/// The [sudden losses](Interruption::is_sudden_loss) from which a query may be their cause, as by a kernel's out-of-memory kill.
const SUSPICIOUS_LOSS_COUNT: usize = MAX_FAULT_COUNT / 2;
const MAX_BACKOFF: Duration = Duration::from_secs(30);
/// The [futile](Interruption::is_futile) interruptions at which a query fails.
const MAX_FUTILE_COUNT: usize = 64;
/// The most retries on a new snapshot, and the most with more scratch.
const MAX_REVISION_COUNT: usize = 8;
/// The reports of a changed file at which a query avoids a worker. One that lacks the table's mount makes one on each snapshot.
const MAX_CHANGE_REPORT_COUNT: usize = 3;
/// The unit of the delays before a retry.
pub const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Why an attempt ended without a result.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Symptom {
    /// An error that the plan would repeat on any worker.
    QueryError,
    /// A spill disk, the store or a table's location has failed.
    Storage {
        resource: Resource,
        cause: Cause,
        /// `None` stands for the coordinator.
        reporter_id: Option<WorkerId>,
        /// Whether the next attempt can do without the reporter.
        is_avoidable: bool,
    },
    /// The attempt lacked memory or spill quota. The capacity is one that a listed worker exceeds, and is insufficient.
    Shortage(ScratchDemand, Option<Capacity>),
    /// A worker cannot admit the plan's minimum reservation. The capacity is that of [`Self::Shortage`].
    Refusal(Option<Capacity>),
    /// A worker has aborted in a task of this attempt.
    Abort,
    /// A worker has aborted in a task of another execution.
    ForeignAbort,
    /// A worker is lost or silent, or its peers cannot reach it.
    Unreachable,
    /// A worker's `--drain-timeout` has passed.
    Drain,
    Slowness,
    Preemption,
    /// A worker could not read or write its partition cache, or a plan that reads it has exceeded the spill quota.
    Cache(Cause),
    /// An expression has failed in a plan that reads the partition cache, perhaps on a row that a scan of the files prunes.
    CachedQueryError,
}

impl Symptom {
    pub fn from_coordinator_failure(Failure { resource, cause, .. }: Failure) -> Self {
        match resource {
            Resource::Store | Resource::Location(_) => {
                Self::Storage { resource, cause, reporter_id: None, is_avoidable: false }
            }
            Resource::Cache => Self::Cache(cause),
            _ => Self::QueryError,
        }
    }

    /// Whether the next attempt has a deadline.
    pub fn is_fault(self) -> bool {
        matches!(self, Self::Storage { .. } | Self::Abort | Self::ForeignAbort | Self::Unreachable)
    }

    /// Whether the query's next attempt is a [`Restart`].
    fn causes_restart(self) -> bool {
        self.is_fault() || matches!(self, Self::Drain | Self::Slowness)
    }

    /// Whether the outputs of the attempt's other workers are [kept](super::checkpoints), if they are committed.
    pub fn keeps_outputs(self) -> bool {
        self.causes_restart() && !self.is_file_error() && self != Self::Abort
    }

    /// Whether a fill passes it on to its waiters. They may neither spill nor read the file at which it has failed.
    pub fn interrupts_waiters(self) -> bool {
        match self {
            Self::Storage { resource: Resource::Location(_), .. } => !self.is_file_error(),
            Self::Storage { resource, cause, .. } => {
                (resource, cause) == (Resource::SpillDisk, Cause::Unresponsive)
            }
            _ => self.causes_restart() && self != Self::Abort,
        }
    }

    /// Whether it concerns one file, which only some members of a group may need, rather than a whole resource.
    pub fn is_file_error(self) -> bool {
        matches!(self, Self::Storage { resource, cause: Cause::Denied | Cause::Changed | Cause::Corrupted, .. }
            if resource != Resource::SpillDisk)
    }

    fn get_resource(self) -> Option<Resource> {
        if let Self::Storage { resource, .. } = self { Some(resource) } else { None }
    }
}

/// Whether `failure` is a storage error that another worker need not have, and that later attempts may meet on further ones.
/// All workers whose reads or spill disks hang report their outages together.
pub fn is_worker_specific(Failure { resource, cause, .. }: Failure) -> bool {
    match resource {
        Resource::SpillDisk => !matches!(cause, Cause::Unresponsive | Cause::QuotaExceeded),
        Resource::Location(_) => matches!(cause, Cause::Denied | Cause::Failed),
        Resource::Store => matches!(cause, Cause::Denied | Cause::Failed | Cause::Unresponsive),
        _ => false,
    }
}

/// The execution that was interrupted. The default stands for a query that had none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempt {
    pub is_shared: bool,
    /// The members that were interrupted with the query, itself included.
    pub member_count: usize,
    pub worker_count: usize,
    pub is_narrowed: bool,
    pub duration: Duration,
}

#[derive(Clone, Debug)]
pub struct Interruption {
    pub symptom: Symptom,
    pub error: Error,
    pub noticed_at: Duration,
    /// How long the fault had lasted by then.
    pub age: Duration,
    pub attempt: Attempt,
    /// The workers of that attempt.
    pub connections: Arc<[ConnectionId]>,
    /// The worker that was lost or silent.
    pub unreachable_worker_id: Option<WorkerId>,
    /// The workers that had the same storage error in that attempt, after its reporter.
    pub other_reporter_ids: Vec<WorkerId>,
    /// That of the cluster, or 0 without an attempt.
    pub healthy_worker_count: usize,
    /// When any query that a fault had interrupted last completed.
    pub last_recovery_time: Duration,
}

impl Interruption {
    pub fn new(symptom: Symptom, error: Error, now: Duration) -> Self {
        let age = error.get_failure().map_or(Duration::ZERO, |failure| failure.age);
        Self {
            symptom,
            error,
            noticed_at: now,
            age,
            attempt: Attempt::default(),
            connections: Arc::default(),
            unreachable_worker_id: None,
            other_reporter_ids: Vec::new(),
            healthy_worker_count: 0,
            last_recovery_time: Duration::ZERO,
        }
    }

    /// Like [`Self::new`], for an error that has waited for further reports since `reported_at`.
    pub fn from_held_error(symptom: Symptom, error: Error, reported_at: Duration, now: Duration) -> Self {
        let mut interruption = Self::new(symptom, error, now);
        if !interruption.age.is_zero() {
            interruption.age += now - reported_at;
        }
        interruption
    }

    /// Whether this is a further report of the outage that caused `previous`: it has blocked the attempt from its start.
    fn continues_outage(&self, previous: &Self) -> bool {
        !self.age.is_zero()
            && self.symptom.get_resource() == previous.symptom.get_resource()
            && self.age + RETRY_DELAY >= self.attempt.duration
    }

    /// Whether another member of the query's group may be the cause, so that the query must run alone to find out.
    pub fn separates_members(&self) -> bool {
        let is_workers_fault =
            self.symptom.causes_restart() || matches!(self.symptom, Symptom::Preemption | Symptom::Cache(_));
        self.attempt.is_shared && (!is_workers_fault || self.symptom.is_file_error() || self.is_abort())
    }

    /// A hung spill disk interrupts every query of its worker, so it is no error of the query's own accesses.
    fn is_storage_error(&self) -> bool {
        matches!(self.symptom, Symptom::Storage { resource, cause, .. } if (resource, cause) != (Resource::SpillDisk, Cause::Unresponsive))
            && !self.separates_members()
    }

    fn get_storage_reporter(&self) -> Option<WorkerId> {
        let Symptom::Storage { reporter_id, .. } = self.symptom else { return None };
        reporter_id.filter(|_| self.is_storage_error())
    }

    fn iterate_storage_reporters(&self) -> impl Iterator<Item = WorkerId> {
        self.get_storage_reporter().into_iter().chain(self.other_reporter_ids.iter().copied())
    }

    /// Whether one such storage error rules out its worker. Any other takes two.
    fn is_own_error(&self) -> bool {
        self.symptom.get_resource() == Some(Resource::SpillDisk) || self.error.has_cause(Cause::Denied)
    }

    /// Returns the time since the fault began to affect the query.
    fn compute_query_age(&self, now: Duration) -> Duration {
        self.age.min(self.attempt.duration) + (now - self.noticed_at)
    }

    fn find_unstable_worker(&self) -> Option<WorkerId> {
        match self.symptom {
            Symptom::Storage {
                reporter_id,
                resource: Resource::SpillDisk,
                cause: Cause::Unresponsive,
                ..
            } => reporter_id,
            symptom => self.unreachable_worker_id.filter(|_| symptom == Symptom::Unreachable),
        }
    }

    fn is_abort(&self) -> bool {
        self.symptom == Symptom::Abort
    }

    /// Whether a responsive worker's connection has closed without the report of an abort.
    fn is_sudden_loss(&self) -> bool {
        self.symptom == Symptom::Unreachable
            && self.unreachable_worker_id.is_some()
            && self.age < MIN_SILENCE_TIMEOUT
    }

    fn is_link_failure(&self) -> bool {
        matches!(self.error.get_failure(), Some(Failure { resource: Resource::Peer(_), .. }))
    }

    /// Whether it is retried although nothing shows that the query, or one that it waits for, has come closer to its end.
    fn is_futile(&self, earlier: &[Self]) -> bool {
        match self.symptom {
            Symptom::Shortage(scratch, _) if scratch.is_contended => scratch.is_contended_by_itself,
            Symptom::Shortage(_, Some(_)) | Symptom::Refusal(Some(_)) => {
                earlier.iter().any(|entry| entry.symptom == self.symptom)
            }
            symptom => !symptom.causes_restart() && symptom != Symptom::Preemption,
        }
    }

    /// Whether the query lacked memory or spill quota on a part of the usable workers.
    fn is_narrowed_shortage(&self) -> bool {
        matches!(self.symptom, Symptom::Shortage(scratch, _) if scratch == ScratchDemand::default())
            && self.attempt.is_narrowed
    }

    /// Whether it did so, and no small worker explains that.
    fn needs_all_workers(&self) -> bool {
        self.is_narrowed_shortage() && matches!(self.symptom, Symptom::Shortage(_, None))
    }
}

#[derive(Debug, PartialEq)]
pub enum Decision {
    /// Run again after `delay`, before other queries. If it `is_demoted`, they first have a turn.
    Restart {
        delay: Duration,
        is_demoted: bool,
    },
    /// Wait like a queued query. If it `is_demoted`, its deadline counts from now.
    Requeue {
        is_demoted: bool,
    },
    /// Call [`History::begin_snapshot`], and plan the query again.
    RefreshSnapshot,
    Fail(Error),
}

#[derive(Default)]
pub struct History {
    interruptions: Vec<Interruption>,
    /// For each snapshot after the first, the number of interruptions before it.
    snapshot_offsets: Vec<usize>,
}

impl History {
    pub fn record_interruption(&mut self, interruption: Interruption) {
        self.interruptions.push(interruption);
    }

    /// Decides what follows the last interruption.
    pub fn decide_retry(&self) -> Decision {
        let last = self.interruptions.last().expect("a decision follows an interruption");
        let fail_with =
            |suffix: String| Decision::Fail(Error::new(last.error.kind, format!("{}; {suffix}", last.error)));
        let fail_after = |count| fail_with(format!("the query has failed {count} times and is not retried"));
        let restart_after = |delay| Decision::Restart { delay, is_demoted: false };
        let faults = self.interruptions.iter().filter(|entry| {
            entry.symptom.is_fault()
                && !entry.symptom.is_file_error()
                && entry.symptom != Symptom::ForeignAbort
        });
        if let Some(count) = find_reached_limit(faults, MAX_FAULT_COUNT) {
            return fail_with(format!("faults have interrupted the query {count} times"));
        }
        // Drains, slow workers, and the needs and aborts of other queries never fail a query. Nothing else is retried without a limit.
        let entries = self.interruptions.iter().enumerate();
        let futile_count =
            entries.filter(|(index, entry)| entry.is_futile(&self.interruptions[..*index])).count();
        if futile_count >= MAX_FUTILE_COUNT {
            return fail_after(futile_count);
        }
        match last.symptom {
            Symptom::Storage { .. } if !last.is_storage_error() => restart_after(Duration::ZERO),
            Symptom::Abort => match self.count_entries(Interruption::is_abort) {
                count @ MAX_ABORT_COUNT.. if !last.attempt.is_shared => fail_after(count),
                _ => restart_after(Duration::ZERO),
            },
            _ if last.separates_members() => Decision::Requeue { is_demoted: true },
            Symptom::Storage { is_avoidable, .. } if last.symptom.is_file_error() => {
                // An earlier outage says nothing about the file, and its reports count once.
                let file_errors =
                    self.list_counted_errors().into_iter().filter(|entry| entry.symptom.is_file_error());
                let is_final = !is_avoidable
                    || self.count_storage_reporters(Symptom::is_file_error) > 1
                    || file_errors.count() >= MAX_FAILURE_COUNT;
                let reached_count = self.find_reached_error_limit();
                if !is_final && reached_count.is_none() {
                    return restart_after(Duration::ZERO);
                }
                // One worker's denial does not refute another's report that a file has changed.
                match self.iterate_storage_errors().rfind(|entry| entry.error.has_cause(Cause::Changed)) {
                    Some(_) if self.snapshot_offsets.len() < MAX_REVISION_COUNT => Decision::RefreshSnapshot,
                    None if let Some(count) = reached_count.filter(|_| !is_final) => fail_after(count),
                    change => Decision::Fail(change.unwrap_or(last).error.clone()),
                }
            }
            Symptom::Storage { resource, cause, .. } => {
                if let Some(count) = self.find_reached_error_limit() {
                    return fail_after(count);
                }
                let error_count = self.iterate_storage_errors().count();
                let earlier_count = error_count.min(MAX_FAILURE_COUNT - 1) - 1;
                let is_shared_storage = resource != Resource::SpillDisk;
                let is_counted =
                    self.list_counted_errors().last().is_some_and(|entry| std::ptr::eq(*entry, last));
                // A first timeout has been a delay already, and a first spill error is probably that of one disk.
                let is_delayed = (earlier_count > 0 || is_shared_storage && cause != Cause::Unresponsive)
                    && (is_counted || error_count < MAX_FAILURE_COUNT);
                let delay = RETRY_DELAY * (u32::from(is_delayed) << earlier_count);
                // In an outage, the query would otherwise use all its attempts before any later one had a turn.
                Decision::Restart { delay, is_demoted: is_shared_storage }
            }
            Symptom::ForeignAbort | Symptom::Unreachable | Symptom::Drain | Symptom::Slowness => {
                restart_after(Duration::ZERO)
            }
            Symptom::Shortage(scratch, capacity)
                if capacity.is_some() || last.needs_all_workers() || self.may_add_scratch(scratch) =>
            {
                match last.error.has_cause(Cause::QuotaExceeded) {
                    // A default quota follows the worker's free space, so a full disk may be the cause.
                    true => restart_after(Duration::ZERO),
                    false => Decision::Requeue { is_demoted: true },
                }
            }
            Symptom::Refusal(Some(_))
            | Symptom::Preemption
            | Symptom::Cache(_)
            | Symptom::CachedQueryError => Decision::Requeue { is_demoted: false },
            Symptom::QueryError | Symptom::Shortage(..) | Symptom::Refusal(None) => {
                Decision::Fail(last.error.clone())
            }
        }
    }

    /// Returns a pseudorandom delay for the restart after repeated sudden losses. A query that causes them meets every one, so
    /// it reaches [`MAX_FAULT_COUNT`] before each query that was waiting during one, on any coordinator.
    pub fn compute_backoff(&self, query_id: QueryId) -> Duration {
        let loss_count = self.count_entries(Interruption::is_sudden_loss);
        match self.interruptions.last() {
            Some(last) if last.is_sudden_loss() && loss_count >= SUSPICIOUS_LOSS_COUNT => {
                let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one((query_id, loss_count));
                let max_delay = (4 * (RETRY_DELAY + last.attempt.duration)).min(MAX_BACKOFF);
                max_delay.mul_f64(hash as f64 / u64::MAX as f64)
            }
            _ => Duration::ZERO,
        }
    }

    /// Returns the storage errors on this snapshot, less those that help to rule out a faulty worker. All count once
    /// every worker has had one, an outage has reached its deadline, or there are [`MAX_FAULT_COUNT`].
    fn list_counted_errors(&self) -> Vec<&Interruption> {
        let mut errors = Vec::from_iter(self.iterate_storage_errors());
        let mut report_counts = BTreeMap::new();
        let is_counted = |entry: &&Interruption| {
            let reporter_count = entry.get_storage_reporter().and_then(|id| report_counts.get(&id).copied());
            entry.iterate_storage_reporters().for_each(|id| *report_counts.entry(id).or_insert(0) += 1);
            entry.get_storage_reporter().is_none()
                || !entry.error.get_failure().is_some_and(is_worker_specific)
                || reporter_count.unwrap_or(0) > usize::from(!entry.is_own_error())
        };
        let counted = Vec::from_iter(errors.iter().copied().filter(is_counted));
        let may_rule_out_workers = errors.last().is_some_and(|last| {
            report_counts.len() < last.healthy_worker_count
                && self.find_shared_outage_age(last.noticed_at).is_none_or(|age| age < FAULT_TIMEOUT)
        });
        if may_rule_out_workers && errors.len() < MAX_FAULT_COUNT {
            errors = counted;
        }
        errors
    }

    /// Returns the number of all storage errors on this snapshot, if the counted ones fail the query.
    fn find_reached_error_limit(&self) -> Option<usize> {
        find_reached_limit(self.list_counted_errors().into_iter(), MAX_FAILURE_COUNT)
            .map(|_| self.iterate_storage_errors().count())
    }

    pub fn derive_requirements(&self) -> Requirements {
        let mut requirements = Requirements::default();
        let (mut last_restart_time, mut scratch_count) = (None, 0);
        let narrowing_offset = self.find_narrowing_offset();
        for (index, entry) in self.interruptions.iter().enumerate() {
            let is_restart = entry.symptom.causes_restart() && entry.symptom != Symptom::ForeignAbort;
            let previous_time = is_restart.then(|| last_restart_time.replace(entry.noticed_at)).flatten();
            let mut max_member_count = 1;
            match entry.symptom {
                _ if entry.separates_members() || entry.needs_all_workers() => {}
                _ if entry.is_narrowed_shortage() && index < narrowing_offset => {}
                Symptom::Shortage(scratch, _) if is_scratch_retried(scratch, scratch_count + 1) => {
                    scratch_count += usize::from(!scratch.is_contended);
                    requirements.scratch = requirements.scratch.compute_union(scratch);
                }
                Symptom::Shortage(_, capacity) | Symptom::Refusal(capacity) => {
                    requirements.insufficient_capacities.extend(capacity);
                }
                // If no restart has completed between two faults, the query's groups are halved, so that one fits there.
                _ if previous_time.is_some_and(|time| entry.last_recovery_time <= time) => {
                    max_member_count = entry.attempt.member_count.div_ceil(2).max(1);
                }
                _ => continue,
            }
            requirements.max_member_count = requirements.max_member_count.min(max_member_count);
        }
        if self.count_entries(Interruption::is_storage_error) >= MAX_FAILURE_COUNT / 2 {
            requirements.max_member_count = 1;
        }
        requirements.resources =
            self.interruptions.iter().filter_map(|entry| entry.symptom.get_resource()).collect();
        requirements.collects_storage_errors =
            self.count_entries(Interruption::is_storage_error) >= MAX_FAILURE_COUNT / 2;
        requirements.failed_worker_ids = self.list_failed_workers();
        requirements.link_failure_time = self.interruptions[narrowing_offset..]
            .iter()
            .find(|entry| entry.is_link_failure())
            .map(|entry| entry.noticed_at);
        let unstable_ids =
            self.interruptions[narrowing_offset..].iter().filter_map(Interruption::find_unstable_worker);
        if unstable_ids.clone().count() + 1 >= MAX_FAILURE_COUNT {
            requirements.unstable_worker_ids = unstable_ids.collect();
        }
        let denials = self.iterate_storage_errors().filter(|entry| entry.error.has_cause(Cause::Denied));
        requirements.denied_worker_ids = denials.flat_map(Interruption::iterate_storage_reporters).collect();
        requirements.needs_all_workers = self.interruptions.iter().any(Interruption::needs_all_workers);
        if !requirements.needs_all_workers {
            let drain_count = self.count_entries(|entry| entry.symptom == Symptom::Drain);
            requirements.halving_count = drain_count.saturating_sub(MAX_FAILURE_COUNT - 2) as u32;
        }
        requirements
    }

    /// Returns the workers with a denial, an error of their own spill disk, two errors of shared storage on this snapshot, or
    /// [`MAX_CHANGE_REPORT_COUNT`] reports of a changed file. From the third error on, one failed access of shared storage
    /// suffices too, and after as many new snapshots one report of a change, if at most half of the workers made one. The errors before a shortage on the other workers do not count.
    fn list_failed_workers(&self) -> BTreeSet<WorkerId> {
        let snapshot_offset = self.snapshot_offsets.last().copied().unwrap_or(0);
        let first_index = self.find_narrowing_offset();
        let has_several_errors = self.iterate_storage_errors().count() + 1 >= MAX_FAILURE_COUNT;
        let (mut failed_ids, mut seen_ids, mut change_counts) =
            (BTreeSet::new(), BTreeSet::new(), BTreeMap::new());
        for (index, entry) in self.interruptions.iter().enumerate().skip(first_index) {
            // An error that most workers have at once is probably that of the storage.
            let is_widespread =
                !entry.is_own_error() && 2 * entry.other_reporter_ids.len() >= entry.healthy_worker_count;
            for worker_id in
                entry.iterate_storage_reporters().take(if is_widespread { 1 } else { usize::MAX })
            {
                let change_count = change_counts.entry(worker_id).or_insert(0);
                *change_count += usize::from(entry.error.has_cause(Cause::Changed));
                if index >= snapshot_offset
                    && (!seen_ids.insert(worker_id)
                        || entry.is_own_error()
                        || has_several_errors && entry.error.has_cause(Cause::Failed))
                    || *change_count >= MAX_CHANGE_REPORT_COUNT
                {
                    failed_ids.insert(worker_id);
                }
            }
        }
        // A narrow query seldom returns to a worker, so it would use up its snapshots before any had made enough reports.
        change_counts.retain(|_, count| *count > 0);
        let healthy_worker_count = self.interruptions.iter().map(|entry| entry.healthy_worker_count).max();
        if self.snapshot_offsets.len() >= MAX_CHANGE_REPORT_COUNT
            && Some(2 * change_counts.len()) <= healthy_worker_count
        {
            failed_ids.extend(change_counts.into_keys());
        }
        failed_ids
    }

    /// Returns the index of the first interruption that may still keep the query off a worker.
    fn find_narrowing_offset(&self) -> usize {
        self.interruptions.iter().rposition(Interruption::needs_all_workers).unwrap_or(0)
    }

    pub fn has_lost_worker(&self, worker_id: WorkerId) -> bool {
        self.interruptions.iter().any(|entry| entry.find_unstable_worker() == Some(worker_id))
    }

    pub fn may_leave_slow_worker(&self) -> bool {
        self.count_entries(|entry| entry.symptom == Symptom::Slowness) + 1 < MAX_FAILURE_COUNT
    }

    /// A query that has twice found the cache lacking, once hanging or over a limit, or has failed on it, does without it.
    /// So does one that its next abort would fail.
    pub fn may_read_cache(&self) -> bool {
        self.count_entries(|entry| matches!(entry.symptom, Symptom::Cache(_))) < MAX_FAILURE_COUNT / 2
            && self.count_entries(Interruption::is_abort) + 1 < MAX_ABORT_COUNT
            && self.count_entries(|entry| {
                matches!(
                    entry.symptom,
                    Symptom::Cache(Cause::Unresponsive | Cause::QuotaExceeded) | Symptom::CachedQueryError
                )
            }) == 0
    }

    /// A fill uses every worker, and could meet the query's storage error again, or be the cause of its losses.
    pub fn may_await_fill(&self) -> bool {
        self.get_snapshot_entries().iter().all(|entry| entry.symptom.get_resource().is_none())
            && self.count_entries(Interruption::is_sudden_loss) < SUSPICIOUS_LOSS_COUNT
    }

    pub fn has_fault(&self) -> bool {
        self.interruptions.iter().any(|entry| entry.symptom.is_fault())
    }

    /// Whether an attempt of `duration` has run well past the time at which each earlier one had its storage error.
    pub fn outlasts_storage_errors(&self, duration: Duration) -> bool {
        self.iterate_storage_errors().all(|entry| duration > 2 * entry.attempt.duration + RETRY_DELAY)
    }

    /// Whether several workers have had errors of shared storage that their own credentials do not explain.
    pub fn is_storage_at_fault(&self) -> bool {
        self.count_storage_reporters(|_| true) > 1
    }

    /// Counts those that have had such an error with a symptom that `is_relevant`.
    fn count_storage_reporters(&self, is_relevant: impl Fn(Symptom) -> bool) -> usize {
        let reporter_ids = self.get_snapshot_entries().iter().filter_map(|entry| match entry.symptom {
            symptom if !is_relevant(symptom) => None,
            Symptom::Storage { resource: Resource::SpillDisk, .. }
            | Symptom::Storage { cause: Cause::Denied, .. } => None,
            Symptom::Storage { reporter_id, .. } => Some(reporter_id),
            _ => None,
        });
        BTreeSet::from_iter(reporter_ids).len()
    }

    /// If the last interruptions are one outage of storage that several workers share, returns how long it has affected the query.
    pub fn find_shared_outage_age(&self, now: Duration) -> Option<Duration> {
        let outage =
            self.interruptions.chunk_by(|previous, next| next.continues_outage(previous)).next_back()?;
        let reporter_ids =
            BTreeSet::from_iter(outage.iter().filter_map(|entry| entry.get_storage_reporter()));
        (reporter_ids.len() > 1).then(|| outage[0].compute_query_age(now))
    }

    /// Returns the last interruption if it was no fault, and a fault that its attempt had met could be noticed only now.
    pub fn find_recent_requeue(&self, now: Duration) -> Option<&Interruption> {
        let last = self.interruptions.last()?;
        (!last.symptom.is_fault() && now < last.noticed_at + MAX_DETECTION_DURATION).then_some(last)
    }

    pub fn find_last_error(&self, predicate: impl Fn(Symptom) -> bool) -> Option<&Error> {
        self.interruptions.iter().rfind(|entry| predicate(entry.symptom)).map(|entry| &entry.error)
    }

    pub fn begin_snapshot(&mut self) {
        self.snapshot_offsets.push(self.interruptions.len());
    }

    pub fn get_snapshot_index(&self) -> u32 {
        self.snapshot_offsets.len() as u32
    }

    /// Returns those of the present snapshot.
    fn get_snapshot_entries(&self) -> &[Interruption] {
        &self.interruptions[self.snapshot_offsets.last().copied().unwrap_or(0)..]
    }

    fn iterate_storage_errors(&self) -> impl DoubleEndedIterator<Item = &Interruption> {
        self.get_snapshot_entries().iter().filter(|entry| entry.is_storage_error())
    }

    fn may_add_scratch(&self, scratch: ScratchDemand) -> bool {
        let is_counted = |entry: &Interruption| matches!(entry.symptom, Symptom::Shortage(scratch, _) if !scratch.is_contended);
        is_scratch_retried(scratch, self.count_entries(is_counted))
    }

    fn count_entries(&self, predicate: impl Fn(&Interruption) -> bool) -> usize {
        self.interruptions.iter().filter(|entry| predicate(entry)).count()
    }
}

/// Whether a query asks for the `scratch` that it lacked in its shortage number `shortage_count`. Those for which other
/// queries left no room are not limited.
fn is_scratch_retried(scratch: ScratchDemand, shortage_count: usize) -> bool {
    scratch != ScratchDemand::default() && (scratch.is_contended || shortage_count <= MAX_REVISION_COUNT)
}

/// Returns the number of `reports` if they amount to `limit` faults. Those of one outage are one fault, until it has
/// lasted for [`FAULT_TIMEOUT`].
fn find_reached_limit<'a>(reports: impl Iterator<Item = &'a Interruption>, limit: usize) -> Option<usize> {
    let reports = Vec::from_iter(reports);
    let count_faults = |outage: &[&Interruption]| {
        let duration = outage[0].compute_query_age(outage[outage.len() - 1].noticed_at);
        if duration < FAULT_TIMEOUT { 1 } else { outage.len() }
    };
    let outages = reports.chunk_by(|previous, next| next.continues_outage(previous));
    (outages.map(count_faults).sum::<usize>() >= limit).then_some(reports.len())
}
