//! Checks the conventions of a plan that workers rely on without checking, and whose breach would be a wrong answer.

use crate::cache::plan::{CacheRead, CachedRows};
use crate::plan::{Node, NodeKind, Output, QueryPlan, RowOutput, Stage, StageId};
use crate::routing::Hop;
use crate::sharing::find_first_waiting_fan_out;
use crate::steps::find_invalid_stage;
use crate::{Result, bail};

fn require_condition(is_met: bool, stage: StageId, defect: &str) -> Result<()> {
    if !is_met {
        bail!(Internal, "invalid plan: stage {stage} {defect}");
    }
    Ok(())
}

/// Visits nodes in the order in which they run.
struct Validator<'a> {
    plan: &'a QueryPlan,
    /// By stage.
    is_complete: Vec<bool>,
    /// The [`crate::plan::JoinSpec::hot_key_stage`] of each join so far.
    hot_key_stages: Vec<StageId>,
    /// By scan.
    is_scanned: Vec<bool>,
}

impl QueryPlan {
    /// Checks that each cached row is read exactly once.
    fn check_cached_inputs(&self) -> Result<()> {
        let width = self.stages.iter().map(|stage| stage.width).max();
        let mut read_counts = vec![[0; 2]; self.cached_inputs.len()];
        for (stage, id) in self.stages.iter().zip(StageId::iterate_ids()) {
            for read in stage.root.list_cache_reads() {
                require_condition(Some(stage.width) == width, id, "reads the cache on only some workers")?;
                read_counts[read.input][usize::from(read.rows == CachedRows::Hot)] += 1;
            }
        }
        for (index, (input, counts)) in self.cached_inputs.iter().zip(read_counts).enumerate() {
            let mut spread_keys = input.coverage.segments.iter().flat_map(|segment| &segment.hot_keys);
            if counts != [1, usize::from(!input.hot_hashes.is_empty())]
                || spread_keys.any(|key| input.hot_hashes.binary_search(&key.hash).is_err())
            {
                bail!(Internal, "invalid plan: the rows of cached input {index} are not read exactly once");
            }
        }
        Ok(())
    }

    pub fn validate(&self) -> Result<()> {
        let mut validator = Validator {
            plan: self,
            is_complete: vec![false; self.stages.len()],
            hot_key_stages: Vec::new(),
            is_scanned: vec![false; self.scans.len()],
        };
        require_condition(!self.stages.is_empty(), StageId(0), "is missing")?;
        self.check_cached_inputs()?;
        if let Some(stage) = find_invalid_stage(&self.stages, &self.steps) {
            bail!(Internal, "invalid plan: stage {stage} does not belong to its step");
        }
        for (stage, id) in self.stages.iter().zip(StageId::iterate_ids()) {
            let is_last = id.to_index() + 1 == self.stages.len();
            require_condition(
                matches!(stage.output, Output::Result | Output::Cache(_)) || !is_last,
                id,
                "is the last, but writes no result",
            )?;
            if !matches!(stage.output, Output::Exchange { .. }) {
                validator.check_stage(id)?;
            }
        }
        (validator.is_complete.iter().zip(StageId::iterate_ids()))
            .try_for_each(|(is_complete, id)| require_condition(*is_complete, id, "has no receiver"))
    }
}

impl<'a> Validator<'a> {
    fn get_stage(&self, id: StageId) -> &'a Stage {
        &self.plan.stages[id]
    }

    fn check_stage(&mut self, id: StageId) -> Result<()> {
        let stage = self.get_stage(id);
        require_condition(stage.width > 0, id, "has no partition")?;
        self.check_node(&stage.root, id)?;
        let subscriptions = stage.root.list_subscriptions(&self.plan.stages);
        if !subscriptions.is_empty() {
            let awaited = stage.root.find_awaited_fan_out(&self.plan.stages);
            require_condition(
                !matches!(stage.output, Output::Exchange { .. })
                    && awaited.iter().chain(&subscriptions).is_sorted_by(|&&earlier, &&later| {
                        earlier < find_first_waiting_fan_out(later, &self.plan.stages)
                    }),
                id,
                "might never reach a fan-out stage that waits for it",
            )?;
        }
        require_condition(!std::mem::replace(&mut self.is_complete[id], true), id, "has two receivers")
    }

    fn is_bucket_local(&self, node: &Node) -> bool {
        use NodeKind::{Aggregate, Expand, Filter, Join, Project, RankFilter, ReadCache, Union, Window};
        let stages = &self.plan.stages;
        match &node.kind {
            ReadCache(read) => read.rows == CachedRows::Ordinary,
            Join { build, probe, spec } if build.is_replicated(stages) => {
                build.list_source_stages().iter().all(|&source| stages[source].output == Output::Spool)
                    && spec.build_rows == RowOutput::None
                    && self.is_bucket_local(probe)
            }
            Filter { .. }
            | Project { .. }
            | Expand { .. }
            | Union(_)
            | Join { .. }
            | Aggregate { .. }
            | Window { .. }
            | RankFilter { .. } => node.get_inputs().into_iter().all(|input| self.is_bucket_local(input)),
            _ => false,
        }
    }

    fn check_node(&mut self, node: &Node, id: StageId) -> Result<()> {
        node.get_inputs().into_iter().try_for_each(|input| self.check_node(input, id))?;
        let (stage, require) = (self.get_stage(id), |is_met, defect| require_condition(is_met, id, defect));
        match &node.kind {
            NodeKind::ForEachBucket { input, .. } => {
                require(self.is_bucket_local(input), "loops over rows that do not belong to one bucket")?;
                let inputs = Vec::from_iter(
                    input.list_cache_reads().iter().map(|read| &self.plan.cached_inputs[read.input]),
                );
                require(
                    inputs.iter().all(|input| {
                        input.has_fixed_owners == inputs[0].has_fixed_owners
                            && input.hot_hashes == inputs[0].hot_hashes
                            && input.keys.len() == inputs[0].keys.len()
                    }),
                    "loops over inputs that are not co-partitioned",
                )
            }
            NodeKind::Scan(scan) | NodeKind::ReadCache(CacheRead { scan, .. }) => {
                let is_first = self
                    .is_scanned
                    .get_mut(scan.to_index())
                    .is_some_and(|flag| !std::mem::replace(flag, true));
                require(is_first, "reads a scan that is missing or has another reader")
            }
            NodeKind::Receive(producer) => {
                require(*producer < id, "precedes its producer")?;
                let source = self.get_stage(*producer);
                let Output::Exchange { consumer, hop, .. } = source.output else {
                    return require(false, "receives from a stage without an exchange");
                };
                let is_relay = matches!(stage.output, Output::Exchange { hop: Hop::FromRelay, .. });
                require(
                    consumer == id && source.root.types == node.types,
                    "differs from what its producer expects",
                )?;
                require(
                    is_relay == (hop == Hop::ToRelay),
                    "must be a relay if and only if it receives a first hop",
                )?;
                require(
                    hop != Hop::FromRelay || source.width == stage.width,
                    "differs in width from its relays",
                )?;
                self.check_stage(*producer)
            }
            NodeKind::ReadSpool(spool) => {
                require(
                    self.is_complete.get(spool.to_index()) == Some(&true),
                    "reads a spool before it is complete",
                )?;
                require(self.get_stage(*spool).width == stage.width, "differs in width from its spool")
            }
            NodeKind::Subscribe(subscription) => {
                require(subscription.stage < id, "precedes its fan-out stage")?;
                let source = self.get_stage(subscription.stage);
                let types = subscription.columns.iter().map(|&column| &source.root.types[column]);
                require(
                    source.output == Output::FanOut && source.width == stage.width && types.eq(&node.types),
                    "differs from its fan-out stage",
                )
            }
            NodeKind::ReadHotBuildRows(sender) => require(
                self.hot_key_stages.contains(sender)
                    && stage.root == *node
                    && self.get_stage(*sender).width == stage.width,
                "reads build rows that no join has saved",
            ),
            NodeKind::Join { build, probe, spec } => {
                self.hot_key_stages.extend(spec.hot_key_stage);
                let has_equal_types = spec
                    .keys
                    .iter()
                    .all(|key| build.types[key.build_column] == probe.types[key.probe_column]);
                require(has_equal_types, "joins keys of different types, which hash differently")?;
                require(
                    !build.is_replicated(&self.plan.stages)
                        || stage.width == 1
                        || spec.build_rows == RowOutput::None,
                    "emits the rows of a broadcast input",
                )
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::cache::piece::{Digest, HotKey, SegmentId};
    use crate::cache::plan::{CacheCoverage, CachedInput, CachedInputId, SegmentRead};
    use crate::plan::{Distribution, ScanId};
    use crate::scan::ScanSpec;

    fn create_node(kind: NodeKind) -> Node {
        Node { kind, types: Vec::new(), estimated_row_count: 0 }
    }

    fn create_plan(stages: Vec<Stage>) -> QueryPlan {
        QueryPlan {
            stages,
            steps: Vec::new(),
            scans: Vec::new(),
            cached_inputs: Vec::new(),
            minimum_reservation_bytes: 0,
            fixed_memory_bytes: 0,
            stage_memory_bytes: Vec::new(),
            estimated_memory_bytes: 0,
            estimated_cpu_ms: 0,
        }
    }

    /// Validates a plan whose last stage, of `width`, is the union of `inputs` from a stage of width 2.
    fn validate_union(inputs: &[NodeKind], width: u32) -> Result<()> {
        let output = Output::Exchange {
            consumer: StageId(1),
            distribution: Distribution::HashExceptHotKeys(Vec::new()),
            hop: Hop::Direct,
        };
        let union = create_node(NodeKind::Union(inputs.iter().cloned().map(create_node).collect()));
        let stages = vec![
            Stage { root: create_node(NodeKind::Values(Vec::new())), output, width: 2 },
            Stage { root: union, output: Output::Result, width },
        ];
        create_plan(stages).validate()
    }

    /// Validates a plan of one stage, which is the union of `inputs`. Its one cached input spreads the key hash 7.
    fn validate_cache_reads(inputs: &[NodeKind], hot_hashes: &[u64]) -> Result<()> {
        let segment = SegmentRead {
            segment: SegmentId(Digest([0; 16])),
            row_count: 1,
            excluded_files: Vec::new(),
            deleted_rows: Vec::new(),
            hot_keys: vec![HotKey { hash: 7, estimated_row_count: 1 }],
        };
        let coverage = CacheCoverage { columns: Vec::new(), segments: vec![segment] }.into();
        let scan = ScanSpec {
            table_name: String::new(),
            columns: Vec::new(),
            filter: None,
            output: Vec::new(),
            has_position_column: false,
            ignores_duplicates: false,
        };
        let root = create_node(NodeKind::Union(inputs.iter().cloned().map(create_node).collect()));
        QueryPlan {
            scans: vec![scan; 2],
            cached_inputs: vec![CachedInput {
                keys: Vec::new(),
                coverage,
                hot_hashes: hot_hashes.to_vec(),
                has_fixed_owners: false,
            }],
            ..create_plan(vec![Stage { root, output: Output::Result, width: 2 }])
        }
        .validate()
    }

    #[test]
    fn rejects_plans_that_would_lose_or_repeat_cached_rows() {
        let [ordinary, hot] = [(CachedRows::Ordinary, 0), (CachedRows::Hot, 1)].map(|(rows, scan)| {
            NodeKind::ReadCache(CacheRead { input: CachedInputId(0), scan: ScanId(scan), rows })
        });
        let [ordinary_loop, hot_loop] = [&ordinary, &hot].map(|kind| NodeKind::ForEachBucket {
            input: create_node(kind.clone()).into(),
            estimated_state_bytes: 0,
        });
        validate_cache_reads(&[ordinary_loop, hot], &[7]).unwrap();
        for (inputs, hot_hashes, expected_message) in [
            (vec![ordinary.clone()], &[7][..], "exactly once"),
            (vec![ordinary.clone()], &[], "exactly once"),
            (vec![ordinary, hot_loop], &[7], "do not belong to one bucket"),
        ] {
            assert!(
                validate_cache_reads(&inputs, hot_hashes).unwrap_err().message.contains(expected_message)
            );
        }
    }

    #[test]
    fn rejects_plans_that_would_lose_or_repeat_rows() {
        use NodeKind::{ReadSpool, Receive, Scan};
        validate_union(&[Receive(StageId(0)), ReadSpool(StageId(0))], 2).unwrap();
        for (inputs, width, expected_message) in [
            (&[ReadSpool(StageId(0)), Receive(StageId(0))][..], 2, "before it is complete"),
            (&[Receive(StageId(0)), ReadSpool(StageId(0))], 1, "differs in width"),
            (&[Receive(StageId(0)), Receive(StageId(0))], 2, "two receivers"),
            (&[], 2, "no receiver"),
            (&[Receive(StageId(0)), Scan(ScanId(0))], 2, "scan that is missing"),
        ] {
            assert!(validate_union(inputs, width).unwrap_err().message.contains(expected_message));
        }
    }
}
