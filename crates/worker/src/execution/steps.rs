//! What the stages of a plan with [steps](plimsoll_protocol::steps) wait for on this worker, and which run ahead.

use std::time::Duration;

use plimsoll_protocol::plan::{Output, StageId};
use plimsoll_protocol::steps::Step;

use super::ExecutionState;

/// The CPU time on each thread for which a stage runs ahead. A merge that needs more is no mere barrier.
const MAX_BOOSTED_TIME: Duration = Duration::from_millis(500);

impl ExecutionState {
    /// Whether `stage` keeps its rows in the execution's [retained outputs](super::retained).
    pub(super) fn is_retained(&self, stage: StageId) -> bool {
        let plan = &self.spec.plan;
        plan.get_step(stage).is_some_and(|step| step != Step::Merge)
            && plan.stages[stage].output == Output::Spool
    }

    /// Ends the input step, if an earlier execution has run it.
    pub(super) fn inherit_inputs(&self) {
        for stage in
            self.spec.plan.iterate_step_stages(Step::Input).filter(|_| self.retained.outputs.is_inherited)
        {
            let state = &self.stages[stage];
            (*state.inbox.lock(), *state.outbox.lock()) = (None, None);
            _ = state.finished.set(());
        }
    }

    /// Other workers wait for inputs and merges, so only a task waits for its worker's memory.
    pub(super) fn is_suspendable(&self, stage: StageId) -> bool {
        self.spec.plan.get_step(stage).is_none_or(|step| step == Step::Task)
    }

    pub(super) async fn wait_for_admission(&self) {
        let mut suspension = self.is_suspended.subscribe();
        suspension.wait_for(|is_suspended| !is_suspended).await.expect("the execution holds the sender");
    }

    pub(super) fn has_committed_task(&self) -> bool {
        let mut stages = self.spec.plan.iterate_step_stages(Step::Task).map(|stage| &self.stages[stage]);
        self.spec.plan.has_tasks()
            && stages.all(|stage| stage.finished.initialized() || stage.dropped.is_cancelled())
    }

    /// Lets the stages of `step` run ahead, because other workers wait for them.
    pub(super) fn boost_step(&self, step: Step) {
        for stage in self.spec.plan.iterate_step_stages(step) {
            self.stages[stage].boost.set_limit(MAX_BOOSTED_TIME * self.config.thread_count as u32);
        }
    }
}
