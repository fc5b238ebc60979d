//! Decides when queries are offered to the planner for merging, and applies its answer.
//!
//! Long queries and groups are merged with each other, and so are medium ones that read the partition cache, which need
//! every worker. A [unit](Unit) that has all its slots, or has barely started, *leads* a merge with the
//! compatible units that wait or have barely started. The planner chooses which of them run together next. They
//! may go before the leader only if one was submitted before its deadline, so every wait is bounded.

use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::clock::ClusterClock;
use plimsoll_protocol::control::{ClusterShape, Precedence, TICK_INTERVAL};
use plimsoll_protocol::execution::{ExecutionId, QueryClass, QueryId, UserId};
use plimsoll_protocol::plan::QueryPlan;
use plimsoll_protocol::sharing::MergeOptions;

use super::admission::Admission;
use super::execution::{Execution, Unit, UnitId};
use super::plan::{CacheUsage, Plan};
use super::priority::PriorityState;
use super::query::{Obstacle, Phase, Query, Submission};
use super::workload::Workload;
use super::{Directive, Effect};

/// Restarts for merges together cost a query at most this fraction of its execution's estimated duration.
const RESTART_DIVISOR: u32 = 5;
/// A merge that takes longer is abandoned, unless it is forced. A unit also waits this long for a forced group to be
/// complete, and then for the plans of the queries that have arrived.
const MERGE_TIMEOUT: Duration = Duration::from_secs(2);
/// It waits this much longer for their fills, which may themselves be waiting for its slots.
const FORCED_FILL_TIMEOUT: Duration = Duration::from_secs(20);
/// This many compatible passes with tasks read at once, since one leaves the CPUs idle during its input step and its claims.
const MAX_READING_PASS_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SharingMode {
    Off,
    On,
    /// Waits for this many compatible queries, and shares whatever that costs.
    Forced(usize),
}

/// Numbers the merges of one coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct GroupId(u64);

#[derive(Clone, Debug)]
pub struct MergeRequest {
    /// The id that a new group will have.
    pub group_id: GroupId,
    pub shape: ClusterShape,
    /// Each unit with its queries, the leader first.
    pub units: Vec<(UnitId, Vec<QueryId>)>,
    pub options: MergeOptions,
}

/// The units that should run next.
pub struct MergeChoice {
    /// Indexes into [`MergeRequest::units`].
    pub unit_indexes: Vec<usize>,
    /// Its members are the units' queries, in order. It is `None` for a single unit.
    pub plan: Option<Arc<QueryPlan>>,
    pub cache: CacheUsage,
}

#[derive(Clone, Default)]
pub struct MergeState {
    /// Whether the unit cannot use the workers that a group would, or a merge that it led has timed out.
    pub is_excluded: bool,
    /// The time for which its members have run in executions that were stopped for a merge.
    lost_duration: Duration,
    /// Whether a merge has chosen the unit to run next. It then lets no others go first.
    is_chosen: bool,
    /// The [`Merger::arrival_count`] up to which the unit has been offered all others.
    examined_arrival_count: u64,
    /// The merge that the unit leads, and when it was requested.
    pending: Option<(MergeRequest, Duration)>,
}

impl MergeState {
    pub fn expire_request(&mut self, now: Duration) {
        let expired = (self.pending).take_if(|(request, requested_at)| {
            !request.options.is_forced && now >= *requested_at + MERGE_TIMEOUT
        });
        self.is_excluded |= expired.is_some();
    }
}

/// What decides with which others a unit may share a pass.
#[derive(Clone, Copy)]
struct SharingProfile<'a> {
    submission: &'a Submission,
    plan: &'a Plan,
    class: QueryClass,
    max_member_count: usize,
}

impl<'a> SharingProfile<'a> {
    /// Returns `None` if the unit may share with none.
    fn new(
        submission: &'a Submission,
        plan: &'a Plan,
        class: QueryClass,
        max_member_count: usize,
    ) -> Option<Self> {
        (max_member_count > 1
            && submission.sharing != SharingMode::Off
            && !plan.sharing_keys.is_empty()
            && (class == QueryClass::Long || class == QueryClass::Medium && plan.cache.ownership.is_some()))
        .then_some(Self { submission, plan, class, max_member_count })
    }

    fn from_query(query: &'a Query) -> Option<Self> {
        let class = query.priority_state.as_ref().filter(|_| !query.cache.is_plan_stale)?.class;
        Self::new(&query.submission, query.plan.as_ref()?, class, query.get_requirements().max_member_count)
    }

    fn from_execution(workload: &'a Workload, execution: &'a Execution) -> Option<Self> {
        let unit = Some(&execution.unit).filter(|unit| !unit.merging.is_excluded)?;
        let submission = &workload.iterate_members(unit).next()?.submission;
        Self::new(submission, &unit.plan, unit.priority_state.class, execution.requirements.max_member_count)
    }

    /// A query of a lower priority would slow the pass of a higher one.
    fn is_compatible(self, other: Option<Self>) -> bool {
        other.is_some_and(|other| {
            self.class == other.class
                && self.submission.user_priority == other.submission.user_priority
                && self.submission.sharing == other.submission.sharing
                && !self.plan.sharing_keys.is_disjoint(&other.plan.sharing_keys)
        })
    }
}

/// Returns what all restarts for merges would have cost after one more.
fn compute_lost_duration(Execution { unit, run, .. }: &Execution, now: Duration) -> Duration {
    let Some(run) = run else { return unit.merging.lost_duration };
    // Workers report their CPU time once a tick.
    let used_duration =
        run.cpu_time / unit.priority_state.thread_count + (now - run.last_active_time).min(TICK_INTERVAL);
    unit.merging.lost_duration + used_duration.min(run.get_duration(now))
}

/// Whether the unit must neither wait for a shared pass nor be stopped for one.
fn is_overdue(workload: &Workload, unit: &Unit) -> bool {
    workload.get_precedence(unit) == Precedence::OverdueRestart
}

/// A restart saves one new member about a pass, and delays all others, and as many queries behind them.
pub fn has_barely_started(workload: &Workload, execution: &Execution, now: Duration) -> bool {
    let (unit, lost_duration) = (&execution.unit, compute_lost_duration(execution, now));
    let duration = unit.priority_state.duration;
    execution.run.as_ref().is_some_and(|run| run.driver.is_reading())
        && lost_duration < duration / RESTART_DIVISOR
        && (lost_duration - unit.merging.lost_duration)
            * 2
            * (unit.members.len() as u32)
            * u32::from(unit.is_shared())
            < duration
        && !is_overdue(workload, unit)
}

/// Whether the execution keeps the bottleneck of its kind of query busy on all workers, or is about to.
fn is_saturating(Execution { unit, run, .. }: &Execution) -> bool {
    run.as_ref().map_or(unit.merging.is_chosen, |run| {
        run.driver.has_work_ahead()
            && !run.stragglers.is_occupying()
            && unit.plan.width == unit.plan.shape.worker_count as usize
    })
}

/// Whether `other` is saturating and more urgent than `unit`.
fn is_ahead(other: &Execution, unit: &Unit) -> bool {
    is_saturating(other) && other.unit.get_priority() < unit.get_priority()
}

/// Behind a more urgent compatible execution, a streaming unit would hardly progress, and could no longer be merged. The same holds
/// for a unit with tasks behind [`MAX_READING_PASS_COUNT`] with tasks. Both wait for one that has not started, to which they could
/// yield repeatedly, and for the merge that a compatible one leads: two merges would plan for the same units, and only one would get them.
fn is_held(workload: &Workload, execution: &Execution, profile: SharingProfile) -> bool {
    let unit = &execution.unit;
    let may_wait = !is_overdue(workload, unit);
    let mut reading_pass_count = 0;
    for other in workload.executions.values() {
        let pending = &other.unit.merging.pending;
        if pending.iter().flat_map(|(request, _)| &request.units).any(|(id, _)| *id == unit.id) {
            return true;
        }
        if may_wait
            && (pending.is_some() || execution.run.is_none() && is_ahead(other, unit))
            && profile.is_compatible(SharingProfile::from_execution(workload, other))
        {
            if pending.is_some() || other.run.is_none() || !unit.plan.decoded.has_tasks() {
                return true;
            }
            reading_pass_count += usize::from(other.unit.plan.decoded.has_tasks());
        }
    }
    reading_pass_count >= MAX_READING_PASS_COUNT
}

#[derive(Default)]
pub struct Merger {
    /// How often a query has become available for merging.
    arrival_count: u64,
    merge_count: u64,
}

impl Merger {
    pub fn record_arrival(&mut self) {
        self.arrival_count += 1;
    }

    /// Returns the most urgent execution that has all its slots and nothing to wait for. Those that it passes over wait
    /// for a compatible execution, or for a merge on `shape` that it requests.
    pub fn find_startable(
        &mut self,
        workload: &mut Workload,
        admission: &Admission,
        clock: &ClusterClock,
        shape: ClusterShape,
        now: Duration,
    ) -> Option<ExecutionId> {
        let leader_ids = workload.find_executions(|execution| {
            execution.is_ready()
                || has_barely_started(workload, execution, now)
                    && SharingProfile::from_execution(workload, execution).is_some()
        });
        for leader_id in leader_ids {
            let leader = &workload.executions[&leader_id];
            let Some(profile) = SharingProfile::from_execution(workload, leader) else {
                return Some(leader_id);
            };
            if is_held(workload, leader, profile) {
                continue;
            }
            if leader.unit.merging.examined_arrival_count != self.arrival_count {
                let Some((units, options)) =
                    list_offered_units(workload, admission, clock, leader, profile, now)
                else {
                    continue;
                };
                let Unit { id: unit_id, ref mut merging, .. } = workload.get_execution_mut(leader_id).unit;
                merging.examined_arrival_count = self.arrival_count;
                if units.len() > 1 {
                    self.merge_count += 1;
                    let request = MergeRequest { group_id: GroupId(self.merge_count), shape, units, options };
                    merging.pending = Some((request.clone(), now));
                    workload.effects.push(Effect::Direct(unit_id, Directive::Merge(request)));
                    continue;
                }
            }
            if workload.executions[&leader_id].is_ready() {
                return Some(leader_id);
            }
        }
        None
    }

    /// Returns the unit that must now ask for slots: a new group, or one that goes before the leader.
    pub fn apply_choice(
        &self,
        workload: &mut Workload,
        admission: &mut Admission,
        clock: &ClusterClock,
        request: &MergeRequest,
        mut choice: MergeChoice,
        now: Duration,
    ) -> Option<Unit> {
        if forfeits_cache(workload, request, &choice) {
            (choice.unit_indexes, choice.plan) = (vec![0], None);
        }
        let leader_id = workload.find_unit(request.units[0].0)?.id;
        let leader = &mut workload.get_execution_mut(leader_id).unit;
        leader.merging.pending.take_if(|(pending, _)| pending.group_id == request.group_id)?;
        let has_yielded = !choice.unit_indexes.contains(&0);
        let deadline = leader.get_priority().deadline - u64::from(has_yielded);
        if has_yielded {
            leader.merging.examined_arrival_count = 0;
        } else if choice.plan.is_none() {
            // Further arrivals must not keep it from starting.
            (leader.merging.examined_arrival_count, leader.merging.is_chosen) = (self.arrival_count, true);
            return None;
        }
        let chosen = Vec::from_iter(choice.unit_indexes.iter().map(|&index| {
            let (unit_id, query_ids) = &request.units[index];
            (take_unit(workload, admission, clock, *unit_id, now), &query_ids[..])
        }));
        let mut unit =
            match choice.plan {
                Some(plan) => build_group(workload, clock, request, &chosen, plan, choice.cache, now)?,
                None => chosen.into_iter().next()?.0.filter(|unit| {
                    workload.find_unit(unit.id).is_none_or(|execution| execution.run.is_none())
                })?,
            };
        unit.merging.is_chosen = true;
        unit.priority_state.limit_deadline(deadline);
        Some(unit)
    }
}

/// Whether some members read the partition cache alone, and their pass costs more because the cache lacks some of its rows.
fn forfeits_cache(workload: &Workload, request: &MergeRequest, choice: &MergeChoice) -> bool {
    let query_ids = choice.unit_indexes.iter().flat_map(|&index| &request.units[index].1);
    let mut plans = query_ids.filter_map(|query_id| workload.queries.get(query_id)?.plan.as_ref());
    let separate_ms: u64 =
        plans.clone().map(|plan| plan.decoded.estimated_cpu_ms).fold(0, u64::saturating_add);
    !request.options.is_forced
        && choice.plan.as_ref().is_some_and(|plan| plan.estimated_cpu_ms > separate_ms)
        && plans.any(|plan| plan.cache.ownership.is_some())
}

/// Returns the leader and the units that could join it, or `None` while it waits for the members of a forced group.
#[expect(clippy::type_complexity, reason = "these are the fields of a `MergeRequest`")]
fn list_offered_units(
    workload: &Workload,
    admission: &Admission,
    clock: &ClusterClock,
    leader: &Execution,
    profile: SharingProfile,
    now: Duration,
) -> Option<(Vec<(UnitId, Vec<QueryId>)>, MergeOptions)> {
    let may_yield =
        leader.run.is_none() && !leader.unit.merging.is_chosen && !is_overdue(workload, &leader.unit);
    // A leader that must run next would hold up a more urgent unit, which leads a merge of its own. So does one that is reading ahead of it.
    let placed_ids = workload.find_executions(|other| {
        other.id != leader.id
            && (other.run.is_none()
                || has_barely_started(workload, other, now) && !is_ahead(other, &leader.unit))
            && profile.is_compatible(SharingProfile::from_execution(workload, other))
            && (may_yield || other.unit.get_priority() >= leader.unit.get_priority())
    });
    let placed = placed_ids.iter().map(|id| &workload.executions[id]).map(
        |Execution { unit, requirements, .. }| {
            (unit.id, Vec::from_iter(unit.iterate_members()), requirements.max_member_count)
        },
    );
    let queued_ids = admission.list_mergeable(profile.class, |id| {
        profile.is_compatible(SharingProfile::from_query(&workload.queries[&id]))
    });
    let queued = (queued_ids.into_iter())
        .map(|id| (UnitId::Query(id), vec![id], workload.queries[&id].get_requirements().max_member_count));
    let mut units = vec![(leader.unit.id, Vec::from_iter(leader.unit.iterate_members()))];
    let (mut member_count, mut max_count) = (units[0].1.len(), profile.max_member_count);
    for (unit_id, query_ids, limit) in placed.chain(queued) {
        if member_count + query_ids.len() <= max_count.min(limit) {
            (member_count, max_count) = (member_count + query_ids.len(), max_count.min(limit));
            units.push((unit_id, query_ids));
        }
    }
    let sharing = profile.submission.sharing;
    if let (SharingMode::Forced(forced_count), UnitId::Query(leader_id)) = (sharing, leader.unit.id) {
        let deadline = workload.queries[&leader_id].submitted_at + MERGE_TIMEOUT;
        let is_expected = |query: &Query| {
            query.submission.sharing == sharing
                && query.submitted_at < deadline
                && match query.phase {
                    Phase::Blocked(Obstacle::CacheFill) => now < deadline + FORCED_FILL_TIMEOUT,
                    phase => matches!(phase, Phase::Planning(_)),
                }
        };
        if member_count < forced_count && (now < deadline || workload.queries.values().any(is_expected)) {
            return None;
        }
    }
    let is_due = |(unit_id, query_ids): &(UnitId, Vec<QueryId>)| {
        let mut times = query_ids.iter().map(|id| clock.convert_time(workload.queries[id].submitted_at));
        // Yielding to a unit that already runs would change nothing, so the leader would request the same merge again.
        *unit_id == leader.unit.id
            || may_yield
                && workload.find_unit(*unit_id).is_none_or(|other| other.run.is_none())
                && times.any(|time| leader.unit.priority_state.may_be_overtaken(time))
    };
    units.sort_by_cached_key(|unit| !is_due(unit));
    let options = MergeOptions {
        is_forced: matches!(sharing, SharingMode::Forced(1..)),
        due_count: units.partition_point(is_due),
    };
    Some((units, options))
}

/// Returns a copy of a chosen unit, and takes it from the queue if it is there. Returns `None` if it can no longer be merged.
fn take_unit(
    workload: &mut Workload,
    admission: &mut Admission,
    clock: &ClusterClock,
    unit_id: UnitId,
    now: Duration,
) -> Option<Unit> {
    if let Some(execution) = workload.find_unit(unit_id) {
        return SharingProfile::from_execution(workload, execution).map(|_| execution.unit.clone());
    }
    let UnitId::Query(query_id) = unit_id else { return None };
    let query =
        workload.queries.get_mut(&query_id).filter(|query| matches!(query.phase, Phase::Queued(_)))?;
    admission.admit_for_merge(query_id, query, now).then(|| {
        query.reset_origin(clock.convert_time(query.submitted_at));
        query.build_unit(query_id)
    })
}

/// Returns `None` if all `chosen` units are gone. Each has the queries that it had when `plan` was requested.
fn build_group(
    workload: &mut Workload,
    clock: &ClusterClock,
    request: &MergeRequest,
    chosen: &[(Option<Unit>, &[QueryId])],
    plan: Arc<QueryPlan>,
    cache: CacheUsage,
    now: Duration,
) -> Option<Unit> {
    let units = chosen.iter().filter_map(|(unit, _)| unit.as_ref());
    let submission = &workload.iterate_members(units.clone().next()?).next()?.submission;
    let plan = Plan::new(
        plan,
        request.shape,
        units.clone().flat_map(|unit| &unit.plan.sharing_keys).copied().collect(),
    );
    let thread_count = request.shape.worker_count * request.shape.thread_count;
    let members = chosen.iter().flat_map(|(unit, query_ids)| {
        query_ids.iter().map(move |id| unit.as_ref()?.iterate_members().find(|member| member == id))
    });
    let mut group = Unit {
        id: UnitId::Group(request.group_id),
        members: members.collect(),
        priority_state: PriorityState::new_long(
            plan.get_estimated_cpu_time(),
            thread_count,
            submission.user_priority,
        ),
        plan: Arc::new(Plan { cache, ..plan }),
        user_id: UserId::from_name(&submission.user_name),
        merging: MergeState::default(),
        checkpoint: None,
    };
    if units.clone().all(|unit| unit.priority_state.class == QueryClass::Medium) {
        group.priority_state.make_medium(group.members.len() as u32);
    }
    group.priority_state.reset_origin(clock.convert_time(now));
    for unit in units {
        group.priority_state.limit_deadline(unit.get_priority().deadline);
        let (Some(execution), merging) = (workload.find_unit(unit.id), &mut group.merging) else { continue };
        merging.lost_duration = merging.lost_duration.max(compute_lost_duration(execution, now));
        merging.examined_arrival_count =
            merging.examined_arrival_count.max(unit.merging.examined_arrival_count);
        if execution.run.is_some() {
            unit.iterate_members()
                .for_each(|query_id| workload.get_query_mut(query_id).statistics.attempt_count -= 1);
        }
    }
    Some(group)
}
