//! The steps of a stage that concern hot keys.
//!
//! 1. Senders keep back the rows of hot keys. The coordinator tells all workers their hashes when the senders finish.
//! 2. The owner of each hash saves its build rows from the join, and confirms that.
//! 3. Those rows are broadcast, and joined with the kept rows. If no key is hot, that stage never starts.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use plimsoll_memory::Usage;
use plimsoll_operators::Context;
use plimsoll_operators::hot_keys::{HashFilter, HotKeyRouter};
use plimsoll_operators::join::{HotBuildRows, ProbePhase};
use plimsoll_operators::spool::Spool;
use plimsoll_page::assign_partitions;
use plimsoll_protocol::execution::StageEvent;
use plimsoll_protocol::metrics::WaitCause;
use plimsoll_protocol::partition_map::PartitionMap;
use plimsoll_protocol::plan::{Distribution, Node, NodeKind, Output, StageId};
use plimsoll_protocol::{Result, error};

use super::{NodeRun, StageRunner};
use crate::execution::pipeline::{Pipeline, PipelineNode, build_closed_error};
use crate::execution::sinks::Routing;

/// Returns the stage without whose hot keys `node` emits nothing.
fn find_hot_key_stage(node: &Node) -> Option<StageId> {
    match &node.kind {
        NodeKind::ReadSpool(stage) | NodeKind::ReadHotBuildRows(stage) => Some(*stage),
        NodeKind::Aggregate { input, spec } if !spec.keys.is_empty() => find_hot_key_stage(input),
        NodeKind::Filter { input, .. } | NodeKind::Project { input, .. } => find_hot_key_stage(input),
        _ => None,
    }
}

impl<'a> StageRunner<'a> {
    pub(super) async fn send_except_hot_keys(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
        keys: &[usize],
        map: PartitionMap,
        create_pipeline: impl FnOnce(Routing) -> Pipeline,
    ) -> Result<()> {
        let has_reader = self.execution.get_stage(self.id).spool_reader_count.load(Relaxed) > 0;
        let spool = has_reader.then(|| Spool::new_cold(context, root.node.types.clone()));
        self.execution.spools.lock().extend(spool.clone().map(|spool| (self.id, spool)));
        let router = Arc::new(HotKeyRouter::new(keys.to_vec(), map));
        let result =
            self.run_node(root, &create_pipeline(Routing::HashExceptHotKeys(router.clone(), spool))).await;
        self.report_hot_keys(self.id, router.list_hot_hashes());
        result
    }

    /// Whether `node` reads only what belongs to hot keys, and it is known that there are none.
    pub(super) fn lacks_hot_keys(&self, node: &Node) -> bool {
        find_hot_key_stage(node)
            .and_then(|stage| self.execution.get_stage(stage).hot_hashes.get())
            .is_some_and(Vec::is_empty)
    }

    /// Saves the build rows of the hot keys of `sender` that this partition owns.
    pub(super) async fn save_hot_build_rows(
        &self,
        join: &NodeRun<'a>,
        phase: &Arc<ProbePhase>,
        sender: StageId,
    ) -> Result<()> {
        let hashes = self.wait_for_hot_hashes(&join.context, sender).await?;
        let (routing, width) = (self.execution.get_routing(self.id), self.stage.width as usize);
        let owners = assign_partitions(hashes, &routing.create_partition_map(width));
        let destination = routing.find_destination(self.execution.get_partition(self.id) as usize, width);
        let hashes: Vec<_> = hashes
            .iter()
            .zip(owners)
            .filter_map(|(&hash, owner)| (owner as usize == destination).then_some(hash))
            .collect();
        if hashes.is_empty() {
            return Ok(());
        }
        let broadcaster = self
            .find_broadcaster(sender)
            .ok_or_else(|| error!(Internal, "no stage reads the hot build rows of stage {sender}"))?;
        // A context of their own keeps these rows out of the join's row count.
        let context = self.create_context("ReadSpool", Usage::State);
        let spool = Spool::new(&join.context, join.inputs[0].node.types.clone());
        let pipeline = Pipeline::new(PipelineNode::new(spool.clone(), &join.context), None);
        let source = HotBuildRows { phase: phase.clone(), hashes: hashes.clone() };
        self.create_lanes(&context, &pipeline).run_source(Arc::new(source)).await?;
        join.context.counters.add_times(&context.counters);
        *self.execution.get_stage(broadcaster).hot_build_rows.lock() = Some(spool);
        self.report_hot_keys(broadcaster, hashes);
        Ok(())
    }

    pub(super) async fn read_hot_build_rows(&self, context: &Arc<Context>, output: &Pipeline) -> Result<()> {
        let Some(spool) = self.execution.get_stage(self.id).hot_build_rows.lock().take() else {
            return Ok(());
        };
        self.create_lanes(context, output).run_source(spool.create_reader()).await
    }

    /// Emits the `rows` of stage `spool`. If they are a join's hot rows, it drops those of unconfirmed keys.
    /// Their owner has left the join early, as under a `LIMIT`, and would have dropped them too.
    pub(super) async fn read_spool(
        &self,
        run: &NodeRun<'a>,
        spool: StageId,
        rows: Arc<Spool>,
        output: &Pipeline,
    ) -> Result<()> {
        let (Output::Exchange { distribution: Distribution::HashExceptHotKeys(keys), .. }, Some(broadcaster)) =
            (&self.execution.spec.plan.stages[spool].output, self.find_broadcaster(spool))
        else {
            return self.create_lanes(&run.context, output).run_source(rows.create_reader()).await;
        };
        let hashes = if self.lacks_hot_keys(run.node) {
            &[]
        } else {
            self.wait_for_hot_hashes(&run.context, broadcaster).await?
        };
        let filter = HashFilter { keys: keys.clone(), hashes: hashes.to_vec() };
        let context = self.create_context("Filter", Usage::State);
        let output = output.prepend(PipelineNode::new_streaming(Arc::new(filter), &context), &run.node.types);
        let result = self.create_lanes(&run.context, &output).run_source(rows.create_reader()).await;
        run.context.counters.add_times(&context.counters);
        result
    }

    /// Several stages of a merged plan may join the rows of one `sender`, each with a broadcaster of its own.
    fn find_broadcaster(&self, sender: StageId) -> Option<StageId> {
        let skip_relay = |source: StageId| {
            Some(if let NodeKind::Receive(producer) = self.execution.get_root(source)?.kind {
                producer
            } else {
                source
            })
        };
        let mut sources = self.root.list_source_stages().into_iter().filter_map(skip_relay);
        sources.find(|&source| {
            self.execution
                .get_root(source)
                .is_some_and(|root| root.kind == NodeKind::ReadHotBuildRows(sender))
        })
    }

    fn report_hot_keys(&self, stage: StageId, hashes: Vec<u64>) {
        if !hashes.is_empty() {
            (self.execution.report)(StageEvent::HotKeysFound { stage, hashes });
        }
    }

    /// This partition must have received all rows of `stage`, so the hashes are on their way.
    async fn wait_for_hot_hashes(&self, context: &Context, stage: StageId) -> Result<&[u64]> {
        let hashes = self.execution.get_stage(stage).hot_hashes.wait();
        Ok(self.wait_unless_closed(context, WaitCause::Input, hashes).await.ok_or_else(build_closed_error)?)
    }
}
