//! Runs this worker's partition of one stage: turns its node tree into pipelines, and runs them in turn.
//! [`output`] sends the root node's rows to an exchange or to the store.

mod bucket_loop;
mod hot_keys;
mod join;
mod output;
mod runtime_filters;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures::FutureExt;
use futures::future::BoxFuture;
use plimsoll_memory::Usage;
use plimsoll_operators::Context;
use plimsoll_operators::aggregate::{CompleteAggregate, PartialAggregate};
use plimsoll_operators::buckets::BucketAssigner;
use plimsoll_operators::evaluation::{Evaluation, Expand};
use plimsoll_operators::pipeline::{Operator, Source};
use plimsoll_operators::sort::Sort;
use plimsoll_operators::spool::Spool;
use plimsoll_operators::streaming::{Limit, Values};
use plimsoll_operators::unnest::Unnest;
use plimsoll_operators::window::{RankFilter, Window};
use plimsoll_protocol::execution::{StageEvent, Traffic};
use plimsoll_protocol::metrics::WaitCause;
use plimsoll_protocol::plan::{Node, NodeKind, Output, Stage, StageId};
use plimsoll_protocol::steps::Step;
use plimsoll_protocol::{Result, error};

use self::bucket_loop::Iteration;
pub use self::runtime_filters::FilterRegistry;
use super::ExecutionState;
use super::lanes::Lanes;
use super::pipeline::{Pipeline, PipelineNode, build_closed_error, ignore_closed_output};
use super::progress::ProgressReporter;
use super::retained::RetainedSpool;

/// A plan node with its context.
struct NodeRun<'a> {
    node: &'a Node,
    context: Arc<Context>,
    inputs: Vec<NodeRun<'a>>,
}

impl<'a> NodeRun<'a> {
    fn get_id(&self) -> usize {
        std::ptr::from_ref(self.node).addr()
    }

    fn list_pre_order(&self) -> Vec<&NodeRun<'a>> {
        std::iter::once(self).chain(self.inputs.iter().flat_map(Self::list_pre_order)).collect()
    }
}

pub struct StageRunner<'a> {
    execution: &'a Arc<ExecutionState>,
    id: StageId,
    /// Its root is empty.
    stage: &'a Stage,
    root: &'a Node,
    /// `Some` within a [`bucket_loop`].
    iteration: Option<&'a Iteration<'a>>,
}

impl<'a> StageRunner<'a> {
    /// Runs the stage and reports its outcome.
    pub async fn run_stage(execution: Arc<ExecutionState>, id: StageId) {
        let Some(root) = execution.get_root(id) else { return };
        let runner = StageRunner {
            root: &root,
            execution: &execution,
            id,
            stage: &execution.spec.plan.stages[id],
            iteration: None,
        };
        let run = execution.memory.get_owner().run_future(runner.run().boxed());
        let (run, state) = (std::panic::AssertUnwindSafe(run).catch_unwind(), execution.get_stage(id));
        let outcome = state.dropped.run_until_cancelled(run).await;
        *state.progress.lock() = ProgressReporter::default();
        // The runner may have stored a spool or a filter while another thread dropped the stage.
        let Some(outcome) = outcome.filter(|_| !state.dropped.is_cancelled()) else {
            return execution.release_stage_state(id);
        };
        state.branch_senders.lock().clear();
        match outcome.unwrap_or_else(|_| Err(error!(Internal, "stage {id} panicked"))) {
            Ok(event) => {
                _ = state.finished.set(());
                (execution.report)(event)
            }
            Err(error) => execution.report_failure(error, Some(id)),
        }
    }

    async fn run(&self) -> Result<StageEvent> {
        let (root, mut context) =
            (self.create_node_run(self.root, false), self.create_context("Output", Usage::State));
        if self.execution.is_retained(self.id) {
            let settings = Arc::get_mut(&mut context).expect("the context is new");
            settings.spill_space = settings.spill_space.create_separate_sibling();
        }
        let contexts: Vec<_> =
            root.list_pre_order().into_iter().map(|run| &run.context).chain([&context]).collect();
        *self.execution.get_stage(self.id).progress.lock() = ProgressReporter::new(&contexts);
        if self.execution.spec.plan.get_step(self.id) == Some(Step::Task) {
            self.wait_unless_closed(&context, WaitCause::Memory, self.execution.wait_for_admission()).await;
        }
        let (mut sent_row_counts, mut traffic, mut parts) = (Vec::new(), Traffic::default(), Vec::new());
        let mut subscribers = Vec::new();
        match &self.stage.output {
            Output::Exchange { consumer, distribution, hop } => {
                let destination_count = self.execution.spec.plan.stages[*consumer].width as usize;
                let (routing, partition) =
                    (self.execution.get_routing(self.id), self.execution.get_partition(self.id));
                let routes = routing.list_routes(distribution, *hop, partition as usize, destination_count);
                (sent_row_counts, traffic) =
                    self.fill_exchange(&root, &context, distribution, destination_count, &routes).await?;
            }
            Output::Spool if self.execution.is_retained(self.id) => {
                let rows = Spool::new(&context, root.node.types.clone());
                let spool = RetainedSpool { rows, spill_space: context.spill_space.clone() };
                self.run_into(&root, spool.rows.clone(), &context).await?;
                self.execution.retained.outputs.add_spool(self.id, spool);
            }
            Output::Spool => {
                let spool = Spool::new(&context, root.node.types.clone());
                self.run_into(&root, spool.clone(), &context).await?;
                self.execution.spools.lock().insert(self.id, spool);
            }
            Output::FanOut => {
                let branches = self.execution.collect_branches(self.id).await;
                subscribers.extend(branches.iter().map(|branch| branch.subscriber.clone()));
                if !branches.is_empty() {
                    let pipeline = Pipeline::new(PipelineNode::new_fan_out(branches, &context), None);
                    ignore_closed_output(self.run_node(&root, &pipeline).await)?;
                }
                self.close_inputs(&root);
            }
            Output::Cache(fill) => self.fill_cache(&root, &context, fill).await?,
            Output::Result => parts = self.write_result(&root, &context).await?,
        }
        // A task commits only with all its inputs, which a later execution may inherit.
        if self.execution.spec.plan.get_step(self.id) == Some(Step::Task) {
            let sources = self.root.list_source_stages().into_iter();
            for source in sources.filter(|&source| self.execution.is_retained(source)) {
                self.wait_for_spool(&context, source).await?;
            }
        }
        context.counters.output_row_count.store(root.context.get_metrics().output_row_count, Relaxed);
        contexts.iter().try_for_each(|context| context.check_revocations())?;
        context.memory.check_revocations()?;
        subscribers.iter().for_each(|subscriber| subscriber.finish_input());
        let nodes = contexts.iter().map(|context| context.get_metrics()).collect();
        Ok(StageEvent::Finished { stage: self.id, sent_row_counts, traffic, nodes, parts })
    }

    /// Waits until this worker has the retained spool of `stage`.
    async fn wait_for_spool(&self, context: &Context, stage: StageId) -> Result<()> {
        let finished = self.execution.get_stage(stage).finished.wait();
        self.wait_unless_closed(context, WaitCause::Input, finished)
            .await
            .map(drop)
            .ok_or_else(build_closed_error)
    }

    fn create_context(&self, name: &'static str, usage: Usage) -> Arc<Context> {
        Context::new(
            name,
            &self.execution.memory,
            usage,
            &self.execution.get_resources(self.id).spill_space,
            self.execution.config.thread_count,
        )
    }

    fn create_node_run(&self, node: &'a Node, is_in_loop: bool) -> NodeRun<'a> {
        use NodeKind::{Aggregate, ForEachBucket, Join, RankFilter, Window};

        let is_stream = matches!(&node.kind, Aggregate { spec, .. } if spec.is_partial);
        let mut context = self
            .create_context(node.get_operator_name(), if is_stream { Usage::Stream } else { Usage::State });
        let settings = Arc::get_mut(&mut context).expect("the context is new");
        if matches!(&node.kind, Join { spec, .. } if spec.residual.is_some()) {
            settings.condition_scratch_bytes = self.execution.condition_scratch_bytes.load(Relaxed);
        }
        if is_in_loop
            && matches!(node.kind, Join { .. } | Aggregate { .. } | Window { .. } | RankFilter { .. })
        {
            settings.lane_count = 1;
        }
        let is_in_loop = is_in_loop || matches!(node.kind, ForEachBucket { .. });
        let inputs = node.get_inputs().into_iter().map(|input| self.create_node_run(input, is_in_loop));
        NodeRun { node, context, inputs: inputs.collect() }
    }

    fn create_lanes(&self, source_context: &Arc<Context>, pipeline: &Pipeline) -> Arc<Lanes> {
        match self.iteration {
            Some(Iteration { lanes, lane, .. }) => lanes.create_nested_lane(*lane, source_context, pipeline),
            None => Lanes::new(self.execution, self.id, source_context, pipeline),
        }
    }

    /// Waits for `future` while no lane runs. Returns `None` if the stage's output is closed first.
    async fn wait_unless_closed<T>(
        &self,
        context: &Context,
        cause: WaitCause,
        future: impl Future<Output = T>,
    ) -> Option<T> {
        let start_time = Instant::now();
        let value = self.execution.get_stage(self.id).closed.run_until_cancelled(future).await;
        context.counters.add_wait_time(cause, start_time.elapsed() * context.lane_count as u32);
        value
    }

    fn estimate_partition_rows(&self, node: &Node) -> u64 {
        match self.iteration {
            Some(iteration) => iteration.estimate_range_rows(node.estimated_row_count),
            None => node.estimated_row_count / u64::from(self.stage.width),
        }
    }

    /// Gives up the exchanges below `run` that are still open, and the subscriptions that it has not reached.
    fn close_inputs(&self, run: &NodeRun) {
        for run in run.list_pre_order() {
            if let NodeKind::Subscribe(subscription) = &run.node.kind {
                self.execution.get_stage(self.id).branch_senders.lock().remove(&subscription.stage);
            }
            if let NodeKind::Receive(producer) = run.node.kind
                && self.execution.get_stage(producer).inbox.lock().take().is_some()
            {
                (self.execution.report)(StageEvent::InputClosed { producer });
            }
        }
    }

    async fn run_into(
        &self,
        run: &NodeRun<'a>,
        sink: Arc<dyn Operator>,
        context: &Arc<Context>,
    ) -> Result<()> {
        self.run_node(run, &Pipeline::new(PipelineNode::new(sink, context), None)).await
    }

    /// Pushes all rows of a node through `output`.
    fn run_node<'b>(&'b self, run: &'b NodeRun<'a>, output: &'b Pipeline) -> BoxFuture<'b, Result<()>> {
        let future = async move {
            let (context, types) = (&run.context, &run.node.types);
            let run_input = |operator| async move {
                self.run_node(&run.inputs[0], &output.prepend(operator, types)).await
            };
            let run_streaming =
                |operator: Arc<dyn Operator>| run_input(PipelineNode::new_streaming(operator, context));
            let run_source = |source: Arc<dyn Source>| self.create_lanes(context, output).run_source(source);
            match &run.node.kind {
                NodeKind::Scan(scan) => self.create_lanes(context, output).run_scan(*scan).await,
                NodeKind::ReadCache(_) => self.read_cache(run, output).await,
                NodeKind::ForEachBucket { estimated_state_bytes, .. } => {
                    self.run_bucket_loop(run, &run.inputs[0], *estimated_state_bytes, output).await
                }
                NodeKind::AssignBuckets { input, spec } => {
                    run_streaming(Arc::new(BucketAssigner::new(spec, &input.types)?)).await
                }
                NodeKind::Values(_) if self.execution.get_partition(self.id) > 0 => Ok(()),
                NodeKind::Values(rows) => run_source(Arc::new(Values::new(rows, types)?)).await,
                NodeKind::Receive(producer)
                    if self.execution.get_root(*producer).is_some_and(|root| self.lacks_hot_keys(&root)) =>
                {
                    self.close_inputs(run);
                    Ok(())
                }
                NodeKind::ReadHotBuildRows(_) => self.read_hot_build_rows(context, output).await,
                NodeKind::Receive(producer) => self.receive(run, *producer, output).await,
                NodeKind::ReadSpool(stage) if self.execution.is_retained(*stage) => {
                    self.wait_for_spool(context, *stage).await?;
                    let spools = self.execution.retained.outputs.list_spools(*stage);
                    for spool in spools.ok_or_else(|| error!(Internal, "spool {stage} is missing"))? {
                        run_source(spool.create_reader()).await?;
                    }
                    Ok(())
                }
                NodeKind::ReadSpool(stage) => {
                    let spool = self.share_across_ranges(run, || Ok(self.execution.open_spool(*stage)))?;
                    match (Arc::unwrap_or_clone(spool), &self.execution.spec.plan.stages[*stage].output) {
                        (Some(spool), _) => self.read_spool(run, *stage, spool, output).await,
                        // An exchange that every consumer closed before it started has kept no hot rows.
                        (None, Output::Exchange { .. }) => Ok(()),
                        (None, _) => Err(error!(Internal, "spool {stage} is missing")),
                    }
                }
                NodeKind::Subscribe(subscription) => {
                    self.execution.subscribe_pipeline(self.id, subscription, context, output).await
                }
                NodeKind::Filter { predicate, .. } => {
                    let create =
                        || Evaluation::create_filter(context, predicate, types, (0..types.len()).collect());
                    run_streaming(self.share_across_ranges(run, create)?).await
                }
                NodeKind::Project { input, expressions } => {
                    let create = || Evaluation::create_projection(context, expressions, &input.types);
                    run_streaming(self.share_across_ranges(run, create)?).await
                }
                NodeKind::Expand { input, expressions, projections } => {
                    let create = || Expand::new(expressions, projections, &input.types);
                    run_streaming(self.share_across_ranges(run, create)?).await
                }
                NodeKind::Unnest { spec, .. } => run_streaming(Arc::new(Unnest::new(spec, types))).await,
                NodeKind::Limit { offset, count, .. } => {
                    if *count != Some(0) {
                        ignore_closed_output(run_streaming(Arc::new(Limit::new(*offset, *count))).await)?;
                    }
                    self.close_inputs(run);
                    Ok(())
                }
                NodeKind::Union(_) => {
                    for input in &run.inputs {
                        let result = self.run_node(input, output).await;
                        let row_counts = run
                            .inputs
                            .iter()
                            .map(|input| input.context.counters.output_row_count.load(Relaxed));
                        context.counters.output_row_count.store(row_counts.sum(), Relaxed);
                        result?;
                    }
                    Ok(())
                }
                NodeKind::RuntimeFilter { filter, step, .. } => {
                    self.run_filter_step(run, *filter, step, output).await
                }
                NodeKind::Join { spec, .. } => self.run_join(run, spec, output).await,
                NodeKind::Aggregate { input, spec } if spec.is_partial => {
                    let aggregate = PartialAggregate::new(context, spec, &input.types);
                    run_input(PipelineNode::new(aggregate.clone(), context)).await?;
                    run_source(aggregate).await
                }
                NodeKind::Aggregate { input, spec } => {
                    let aggregate = CompleteAggregate::new(
                        context,
                        spec,
                        &input.types,
                        self.estimate_partition_rows(run.node),
                    );
                    self.run_into(&run.inputs[0], aggregate.clone(), context).await?;
                    run_source(aggregate).await
                }
                NodeKind::RankFilter { spec, .. } => {
                    run_input(PipelineNode::new(RankFilter::new(context, spec), context)).await
                }
                NodeKind::Window { input, spec } => {
                    let window = Window::new(context.clone(), &input.types, spec);
                    self.run_into(&run.inputs[0], window.clone(), context).await?;
                    run_source(window.finish()).await
                }
                NodeKind::Sort { keys, limit, .. } => {
                    let sort = Sort::new(context.clone(), types.clone(), keys.clone(), *limit);
                    self.run_into(&run.inputs[0], sort.clone(), context).await?;
                    run_source(sort.finish()).await
                }
            }
        };
        let future =
            future.inspect(|_| run.context.counters.is_finished.store(self.iteration.is_none(), Relaxed));
        run.context.owner.run_future(future.boxed()).boxed()
    }

    async fn receive(&self, run: &NodeRun<'a>, producer: StageId, output: &Pipeline) -> Result<()> {
        let slot = &self.execution.get_stage(producer).inbox;
        let inbox = slot.lock().clone().ok_or_else(|| error!(Internal, "stage {producer} has no inbox"))?;
        (self.execution.report)(StageEvent::InputOpened { producer });
        self.create_lanes(&run.context, output).run_inbox(inbox, run.node.types.as_slice().into()).await?;
        *slot.lock() = None;
        Ok(())
    }
}
