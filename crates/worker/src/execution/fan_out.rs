//! Connects the pipelines of subscribing stages to the fan-out stage whose tasks run them.
//!
//! A fan-out stage starts once each of its subscribers on this worker has handed over its pipeline, or never will.
//! A subscriber that fails, closes or is dropped loses only its own branch.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_operators::Context;
use plimsoll_protocol::plan::StageId;
use plimsoll_protocol::sharing::Subscription;
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use tokio::sync::oneshot;

use super::ExecutionState;
use super::pipeline::{Pipeline, build_closed_error};
use crate::scheduler::TaskGroup;

/// A member is evicted for holding up the others only after it has used this much CPU time on one worker.
const MIN_EVICTION_CPU_TIME: Duration = Duration::from_secs(2);
/// The costliest branch is evicted whenever the members' branches together have used this many times their worker's
/// share of the whole plan's estimated CPU time.
const OVERRUN_FACTOR: u32 = 2;
const SUBSCRIBER_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The part of a subscribing stage that the fan-out stage runs.
#[derive(Clone)]
pub struct Branch {
    /// `None` for rows that the branch has taken before, and deferred.
    pub subscription: Option<Subscription>,
    /// The subscriber owns it, so that its state is released when the subscriber ends, and not with the pass.
    pub pipeline: Weak<Pipeline>,
    pub subscriber: Arc<Subscriber>,
}

pub struct Subscriber {
    /// That of the `Subscribe` node.
    pub context: Arc<Context>,
    /// Whether the branch needs no further rows.
    is_closed: AtomicBool,
    /// Those of its branches. `None` once the rows that are already in them are not needed either.
    pipelines: Mutex<Option<Vec<Arc<Pipeline>>>>,
    outcome: Mutex<Option<oneshot::Sender<Result<()>>>>,
    pub task_group: Arc<TaskGroup>,
    /// The task groups that one member owns.
    member_groups: Vec<Arc<TaskGroup>>,
    /// `None` if several members own the branch.
    cpu_time_limit: Option<Duration>,
}

fn build_eviction_error() -> Error {
    error!(InsufficientResources, "the query held up the other queries of a shared pass")
}

impl Subscriber {
    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    /// Returns a branch with `pipeline`, which lives until the subscriber ends.
    pub fn create_branch(self: &Arc<Self>, subscription: Option<Subscription>, pipeline: Pipeline) -> Branch {
        let pipeline = Arc::new(pipeline);
        if let Some(pipelines) = &mut *self.pipelines.lock() {
            pipelines.push(pipeline.clone());
        }
        Branch { subscription, pipeline: Arc::downgrade(&pipeline), subscriber: self.clone() }
    }

    /// Fails if the member is evicted.
    pub fn check_progress(&self) -> Result<()> {
        let get_branch_time =
            |group: &Arc<TaskGroup>| Duration::from_nanos(group.branch_nanoseconds.load(Relaxed));
        let branch_times = self.member_groups.iter().map(get_branch_time);
        let has_overrun = get_branch_time(&self.task_group) > MIN_EVICTION_CPU_TIME
            && self.cpu_time_limit.is_some_and(|limit| branch_times.clone().sum::<Duration>() > limit)
            && branch_times.max() <= Some(get_branch_time(&self.task_group));
        if has_overrun { Err(build_eviction_error()) } else { Ok(()) }
    }

    /// Closes the branch after an `error` in it. Other lanes may still hold rows that have passed a `LIMIT`, so
    /// the subscriber learns of a closed output only from [`Self::finish_input`].
    pub fn close_branch(&self, error: Error) {
        if error.kind != ErrorKind::OutputClosed {
            self.send_outcome(Err(error));
        }
        self.is_closed.store(true, Relaxed);
    }

    /// Tells the subscriber that the fan-out stage has succeeded on this worker.
    pub fn finish_input(&self) {
        self.send_outcome(if self.is_closed() { Err(build_closed_error()) } else { Ok(()) });
    }

    fn send_outcome(&self, outcome: Result<()>) {
        if let Some(sender) = self.outcome.lock().take() {
            _ = sender.send(outcome);
        }
    }
}

/// Stops the branch of a subscriber that is no longer waiting for it.
struct BranchGuard(Arc<Subscriber>);

impl Drop for BranchGuard {
    fn drop(&mut self) {
        let subscriber = &self.0;
        subscriber.is_closed.store(true, Relaxed);
        subscriber.task_group.branch_nanoseconds.store(0, Relaxed);
        let pipelines = subscriber.pipelines.lock().take();
        drop(pipelines);
    }
}

impl ExecutionState {
    /// Gives each subscribing stage a channel to each of its fan-out stages.
    pub(super) fn open_subscriptions(&self) {
        let stages = &self.spec.plan.stages;
        for (id, stage) in StageId::iterate_ids().zip(stages) {
            for source in stage.root.list_subscriptions(stages) {
                let (sender, receiver) = oneshot::channel();
                self.stages[id].branch_senders.lock().insert(source, sender);
                self.stages[source].branch_receivers.lock().push((id, receiver));
            }
        }
    }

    /// Returns the CPU time on this worker past which `stage` is evicted, unless several members own it.
    fn compute_cpu_time_limit(&self, stage: StageId) -> Option<Duration> {
        let plan = &self.spec.plan;
        let estimate = Duration::from_millis(plan.estimated_cpu_ms) / plan.stages[stage].width;
        self.stage_members[stage]
            .is_power_of_two()
            .then(|| estimate.saturating_mul(OVERRUN_FACTOR).max(MIN_EVICTION_CPU_TIME))
    }

    /// Has the rows of `subscription` pushed through `pipeline`, which belongs to `stage`.
    pub(super) async fn subscribe_pipeline(
        &self,
        stage: StageId,
        subscription: &Subscription,
        context: &Arc<Context>,
        pipeline: &Pipeline,
    ) -> Result<()> {
        let (sender, outcome) = oneshot::channel();
        let guard = BranchGuard(Arc::new(Subscriber {
            context: context.clone(),
            is_closed: false.into(),
            pipelines: Mutex::new(Some(Vec::new())),
            outcome: Mutex::new(Some(sender)),
            task_group: self.get_resources(stage).task_group.clone(),
            member_groups: (self.member_resources.iter())
                .filter(|(members, _)| members.is_power_of_two())
                .map(|(_, resources)| resources.task_group.clone())
                .collect(),
            cpu_time_limit: self.compute_cpu_time_limit(stage),
        }));
        let branch = guard.0.create_branch(Some(subscription.clone()), pipeline.clone());
        let sender = self.stages[stage].branch_senders.lock().remove(&subscription.stage);
        _ = sender.ok_or_else(|| error!(Internal, "stage {stage} subscribes twice"))?.send(branch);
        // If the fan-out stage fails, this waits until the coordinator drops the stage.
        outcome.await.expect("the guard holds the sender")
    }

    /// Waits for the branches of the fan-out stage `stage`.
    pub(super) async fn collect_branches(&self, stage: StageId) -> Vec<Branch> {
        let receivers = std::mem::take(&mut *self.stages[stage].branch_receivers.lock());
        let mut branches = Vec::new();
        for (subscriber, mut receiver) in receivers {
            let branch = loop {
                match tokio::time::timeout(SUBSCRIBER_POLL_INTERVAL, &mut receiver).await {
                    Ok(branch) => break branch.ok(),
                    Err(_)
                        if self
                            .compute_cpu_time_limit(subscriber)
                            .is_some_and(|limit| self.get_cpu_time() > limit) =>
                    {
                        self.report_failure(build_eviction_error(), Some(subscriber));
                        break None;
                    }
                    Err(_) => {}
                }
            };
            branches.extend(branch);
        }
        branches
    }
}
