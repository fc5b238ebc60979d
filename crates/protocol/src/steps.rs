//! The steps of a plan over claimed ranges of the partition cache.
//!
//! ```text
//! input stages ══▶ spool ──▶ task stages ──▶ retained output ══▶ merge stages ══▶ result
//! ```
//!
//! No exchange connects two steps. A stage waits on its own worker for the spools of earlier steps.

use serde::{Deserialize, Serialize};

use crate::cache::plan::CachedRows;
use crate::plan::{NodeKind, Output, QueryPlan, Stage, StageId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// Computes the spools that tasks read.
    Input,
    /// Reads claimed ranges, or subscribes to a stage that does. It has no exchange and no scan.
    Task,
    /// Any other stage. Its partitions are numbered by [`crate::execution::StageCommand::PlaceMerge`].
    Merge,
}

/// Returns the step of each of `stages`.
pub fn assign_steps(stages: &[Stage]) -> Vec<Step> {
    let mut steps: Vec<Step> = Vec::new();
    for stage in stages {
        let is_task = stage.root.list_cache_reads().iter().any(|read| read.rows == CachedRows::Ordinary)
            || stage.root.list_subscriptions(stages).into_iter().any(|source| steps[source] == Step::Task);
        steps.push(if is_task { Step::Task } else { Step::Merge });
    }
    for (index, stage) in stages.iter().enumerate().rev() {
        for source in stage.root.list_source_stages() {
            if steps[index] < Step::Merge && steps[source] == Step::Merge {
                steps[source] = Step::Input;
            }
        }
    }
    steps
}

/// Returns the first stage that breaks the conventions of its step.
pub fn find_invalid_stage(stages: &[Stage], steps: &[Step]) -> Option<StageId> {
    let width = stages.iter().map(|stage| stage.width).max();
    let is_valid = |stage: &Stage, step: Step| {
        let is_readable = |source: StageId| match (steps[source], step) {
            (Step::Task, Step::Task) => stages[source].output == Output::FanOut,
            (source_step, _) if source_step >= step => source_step == step,
            // A merge numbers its partitions differently, so it reads only spools whose partitions are interchangeable.
            (Step::Input, Step::Merge) if !stages[source].root.is_replicated(stages) => false,
            _ => stages[source].output == Output::Spool && Some(stages[source].width) == width,
        };
        let is_allowed = |kind: &NodeKind| match kind {
            NodeKind::ReadCache(_) => step != Step::Merge,
            NodeKind::Scan(_) | NodeKind::Values(_) => step != Step::Task,
            NodeKind::Join { spec, .. } => step != Step::Task || spec.hot_key_stage.is_none(),
            _ => true,
        };
        stage.root.list_source_stages().into_iter().all(is_readable)
            && stage.root.iterate_nodes().all(|node| is_allowed(&node.kind))
            && (step != Step::Task || matches!(stage.output, Output::Spool | Output::FanOut))
    };
    let mut stages = StageId::iterate_ids().zip(stages.iter().zip(steps));
    stages.find(|(_, (stage, step))| !is_valid(stage, **step)).map(|(id, _)| id)
}

impl QueryPlan {
    /// Returns `None` if the plan streams.
    pub fn get_step(&self, stage: StageId) -> Option<Step> {
        self.steps.get(stage.to_index()).copied()
    }

    pub fn iterate_step_stages(&self, step: Step) -> impl Iterator<Item = StageId> + Clone {
        let ids = (0..self.steps.len()).map(StageId::from_index);
        ids.filter(move |&stage| self.steps[stage] == step)
    }

    pub fn has_tasks(&self) -> bool {
        !self.steps.is_empty()
    }
}
