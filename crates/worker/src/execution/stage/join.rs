//! Runs the pipelines of one join: those of an indexed join if its input is coded, and those of the hybrid join for
//! whatever that leaves.

use std::sync::Arc;

use plimsoll_operators::join::{
    CachingProbe, HashJoin, IndexedJoin, JoinPlan, TablePhase, list_final_sources,
};
use plimsoll_operators::pipeline::Operator;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{JoinSpec, Node, NodeKind};

use super::{NodeRun, StageRunner};
use crate::execution::pipeline::{Pipeline, PipelineNode};

/// Rows in no particular order are looked up faster in a packed table, once their columns outgrow the CPU's cache.
const MAX_UNORDERED_ROW_COUNT: u64 = 1 << 17;

impl<'a> StageRunner<'a> {
    /// Whether `node` may emit coded batches.
    fn reads_cache(&self, node: &Node) -> bool {
        match &node.kind {
            NodeKind::ReadCache(_) => true,
            NodeKind::Subscribe(subscription) => {
                self.execution.get_root(subscription.stage).is_some_and(|root| self.reads_cache(&root))
            }
            _ => node.get_inputs().into_iter().any(|input| self.reads_cache(input)),
        }
    }

    fn prefers_indexed_join(&self, spec: &JoinSpec, build: &Node, probe: &Node) -> bool {
        self.execution.config.uses_codes
            && !spec.keys.is_empty()
            && spec.hot_key_stage.is_none()
            && spec.build_position_column.is_none()
            && (self.iteration.is_some() && self.reads_cache(build)
                || self.estimate_partition_rows(build) <= MAX_UNORDERED_ROW_COUNT && self.reads_cache(probe))
    }

    pub(super) async fn run_join(&self, run: &NodeRun<'a>, spec: &JoinSpec, output: &Pipeline) -> Result<()> {
        let (context, build, probe) = (&run.context, &run.inputs[0], &run.inputs[1]);
        let plan =
            self.share_across_ranges(run, || JoinPlan::new(spec, &probe.node.types, &build.node.types))?;
        let join = HashJoin::new(context, spec, plan, self.estimate_partition_rows(build.node));
        let indexed_join =
            self.prefers_indexed_join(spec, build.node, probe.node).then(|| IndexedJoin::new(&join));
        let sink = indexed_join.clone().map_or(join.clone() as Arc<dyn Operator>, |join| join);
        let build_pipeline = Pipeline::new(PipelineNode::new(sink, context), None);
        self.run_node(build, &build_pipeline).await?;
        let create_pipeline = |operator: Arc<dyn Operator>| {
            output.prepend(PipelineNode::new(operator, context), &run.node.types)
        };
        let mut remaining_rows = None;
        if let Some(indexed_join) = indexed_join {
            self.create_lanes(context, &build_pipeline).run_source(indexed_join.clone()).await?;
            if let Some(indexed_probe) = indexed_join.try_start_probe() {
                self.run_node(probe, &create_pipeline(indexed_probe.clone())).await?;
                self.create_lanes(context, output).run_source(indexed_probe.clone()).await?;
                let Some(rows) = indexed_probe.find_remaining_rows() else { return Ok(()) };
                remaining_rows = Some(rows);
            }
        }
        if join.is_output_empty() {
            self.close_inputs(probe);
            return Ok(());
        }
        let table_phase = TablePhase::new(join);
        if let Some(caching_probe) =
            CachingProbe::try_new(&table_phase, self.estimate_partition_rows(probe.node))
        {
            self.run_node(probe, &create_pipeline(caching_probe.clone())).await?;
            self.create_lanes(context, output).run_source(caching_probe).await?;
        } else {
            self.create_lanes(context, &build_pipeline).run_source(table_phase.clone()).await?;
            let pipeline = create_pipeline(table_phase.probe_phase.clone());
            match remaining_rows {
                Some(rows) => {
                    self.create_lanes(context, &pipeline.exclude_input_from_counts()).run_source(rows).await?
                }
                None => self.run_node(probe, &pipeline).await?,
            }
        }
        if let Some(sender) = spec.hot_key_stage {
            self.save_hot_build_rows(run, &table_phase.probe_phase, sender).await?;
        }
        for source in list_final_sources(table_phase.probe_phase.clone()) {
            self.create_lanes(context, output).run_source(source).await?;
        }
        Ok(())
    }
}
