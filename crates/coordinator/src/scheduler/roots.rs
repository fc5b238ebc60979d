//! Decides when the *roots* of a plan start: the stages that no exchange's consumer asks for.
//!
//! A root starts once the spools that it reads are complete. Fan-out stages and their subscribers wait for each other
//! on the workers, so nothing else holds them back. Of the other roots, each member runs one at a time, in index order.
//!
//! Workers wait by themselves for the spools of an earlier [step](plimsoll_protocol::steps). So inputs and tasks start at once,
//! and a merge when it is placed.

use plimsoll_protocol::plan::{Output, QueryPlan, StageId};
use plimsoll_protocol::sharing::MemberSet;
use plimsoll_protocol::steps::Step;

/// The members that run roots at once. Each tick in which none finishes adds one, so that long ones block nobody.
const MIN_CONCURRENCY: usize = 4;

struct Root {
    stage: StageId,
    members: MemberSet,
    required_spools: Vec<StageId>,
    is_unlimited: bool,
    awaits_placement: bool,
    is_started: bool,
}

pub struct RootQueue {
    /// Those that have not finished.
    roots: Vec<Root>,
    idle_tick_count: usize,
}

impl RootQueue {
    pub fn new(plan: &QueryPlan) -> Self {
        let stages = StageId::iterate_ids().zip(&plan.stages).zip(plan.list_stage_members());
        let roots = stages.filter(|((_, stage), _)| !matches!(stage.output, Output::Exchange { .. }));
        let roots = roots.map(|((id, stage), members)| Root {
            stage: id,
            members,
            required_spools: (stage.root.list_required_spools(&plan.stages).into_iter())
                .filter(|&spool| plan.get_step(spool) == plan.get_step(id))
                .collect(),
            awaits_placement: plan.get_step(id) == Some(Step::Merge),
            is_unlimited: plan.get_step(id).is_some_and(|step| step != Step::Merge)
                || stage.output == Output::FanOut
                || !stage.root.list_subscriptions(&plan.stages).is_empty(),
            is_started: false,
        });
        Self { roots: roots.collect(), idle_tick_count: 0 }
    }

    /// Forgets a stage that has finished or is dropped.
    pub fn remove_stage(&mut self, stage: StageId) {
        self.roots.retain(|root| root.stage != stage);
        self.roots.iter_mut().for_each(|root| root.required_spools.retain(|spool| *spool != stage));
        self.idle_tick_count = 0;
    }

    pub fn release_merge(&mut self) {
        self.roots.iter_mut().for_each(|root| root.awaits_placement = false);
        self.idle_tick_count = 0;
    }

    pub fn advance_tick(&mut self) {
        self.idle_tick_count += 1;
    }

    /// Returns a root that should start now.
    pub fn take_next(&mut self) -> Option<StageId> {
        let running = self.roots.iter().filter(|root| root.is_started && !root.is_unlimited);
        let busy_members = match running.clone().count() < MIN_CONCURRENCY + self.idle_tick_count {
            true => running.fold(0, |members, root| members | root.members),
            false => MemberSet::MAX,
        };
        let root = self.roots.iter_mut().find(|root| {
            !root.is_started
                && !root.awaits_placement
                && root.required_spools.is_empty()
                && (root.is_unlimited || root.members & busy_members == 0)
        })?;
        root.is_started = true;
        Some(root.stage)
    }
}
