//! The parts of a plan through which several queries, its *members*, share stages.
//!
//! Member `i` owns the `i`th stage with [`Output::Result`], and every stage that this one depends on. A *mask* is an
//! `Int64` column with one bit for each predicate that only some members have.

use serde::{Deserialize, Serialize};

use crate::plan::{Node, NodeKind, Output, QueryPlan, Stage, StageId};

/// Bit `i` stands for member `i`.
pub type MemberSet = u64;
pub const MAX_MEMBER_COUNT: usize = MemberSet::BITS as usize;
/// A mask is never negative.
pub const MAX_MASK_BIT_COUNT: usize = 63;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subscription {
    pub stage: StageId,
    /// Positions in the output of `stage`.
    pub columns: Vec<usize>,
    /// A row is taken only if it passes all of these tests.
    pub required: Vec<MaskTest>,
    /// A row is not taken if it passes all of these tests, unless there are none.
    pub excluded: Vec<MaskTest>,
}

/// Passes if the mask in `column` is not NULL, and has all of `bits`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskTest<Column = usize> {
    pub column: Column,
    pub bits: i64,
}

/// Describes a join whose rows go to several members. It may omit pairs that no member takes, and fails if it has far
/// more pairs than input rows. Each array has the probe side first.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinSharing {
    /// `None` for an input whose rows all members accept. A mask in an input is never NULL.
    pub mask_columns: [Option<usize>; 2],
    /// For each member of the join, the bits that it requires in the two masks.
    pub required_bits: Vec<[i64; 2]>,
    /// The estimated pairs over the estimated rows of both inputs.
    pub estimated_pairs_per_row: f64,
}

/// How the scheduler constrains the planner's choice of the queries that run together next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MergeOptions {
    /// Whether to merge all that can be merged, whatever that costs.
    pub is_forced: bool,
    /// The choice must include one of this many offers, from the first.
    pub due_count: usize,
}

/// Returns the first fan-out stage that waits for the subscribers of `stage`. If `stage` itself subscribes, it
/// does so only once it has them all, so its sources wait for them too.
pub fn find_first_waiting_fan_out(stage: StageId, stages: &[Stage]) -> StageId {
    let sources = stages[stage].root.list_subscriptions(stages);
    sources.first().map_or(stage, |&source| find_first_waiting_fan_out(source, stages))
}

impl Node {
    /// Returns the stages whose rows this tree reads, in the order in which it reads them.
    pub fn list_source_stages(&self) -> Vec<StageId> {
        match &self.kind {
            NodeKind::Receive(stage)
            | NodeKind::ReadSpool(stage)
            | NodeKind::Subscribe(Subscription { stage, .. }) => vec![*stage],
            _ => self.get_inputs().into_iter().flat_map(Self::list_source_stages).collect(),
        }
    }

    /// Returns those of [`Self::list_source_stages`] that fan out.
    pub fn list_subscriptions(&self, stages: &[Stage]) -> Vec<StageId> {
        self.list_source_stages()
            .into_iter()
            .filter(|&source| stages[source].output == Output::FanOut)
            .collect()
    }

    /// Returns the spool stages that must finish before this tree starts: its own, and those of its producers.
    pub fn list_required_spools(&self, stages: &[Stage]) -> Vec<StageId> {
        match self.kind {
            NodeKind::ReadSpool(stage) if stages[stage].output == Output::Spool => vec![stage],
            NodeKind::Receive(stage) => stages[stage].root.list_required_spools(stages),
            _ => self.get_inputs().into_iter().flat_map(|input| input.list_required_spools(stages)).collect(),
        }
    }

    /// Returns the last fan-out stage that must finish before this tree starts. A fan-out stage waits for all its
    /// subscribers, so each must subscribe only to later ones, in index order: see [`find_first_waiting_fan_out`].
    pub fn find_awaited_fan_out(&self, stages: &[Stage]) -> Option<StageId> {
        let (mut pending, mut last) =
            (std::collections::BTreeSet::from_iter(self.list_required_spools(stages)), None);
        while let Some(spool) = pending.pop_last() {
            pending.extend(stages[spool].root.list_required_spools(stages));
            last = last.max(stages[spool].root.list_subscriptions(stages).into_iter().max());
        }
        last
    }
}

impl QueryPlan {
    /// Returns the result stage of each member.
    pub fn list_result_stages(&self) -> Vec<StageId> {
        let stages = StageId::iterate_ids().zip(&self.stages);
        stages
            .filter(|(_, stage)| matches!(stage.output, Output::Result | Output::Cache(_)))
            .map(|(id, _)| id)
            .collect()
    }

    /// Returns the members that own each stage.
    pub fn list_stage_members(&self) -> Vec<MemberSet> {
        let mut members = vec![0; self.stages.len()];
        for (index, stage) in self.list_result_stages().into_iter().enumerate() {
            members[stage] = 1 << index;
        }
        for (index, stage) in self.stages.iter().enumerate().rev() {
            if let Output::Exchange { consumer, .. } = stage.output {
                members[index] |= members[consumer];
            }
            stage.root.list_source_stages().into_iter().for_each(|source| members[source] |= members[index]);
        }
        members
    }
}
