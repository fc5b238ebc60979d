//! Runs this worker's partition of one stage: turns its node tree into pipelines, and runs them in turn.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use futures::future::BoxFuture;
use plimsoll_exchange::Outbox;
use plimsoll_memory::Usage;
use plimsoll_operators::Context;
use plimsoll_operators::aggregate::{CompleteAggregate, PartialAggregate};
use plimsoll_operators::evaluation::{Evaluation, Expand};
use plimsoll_operators::hot_keys::HotKeyRouter;
use plimsoll_operators::join::{HashJoin, TablePhase, list_final_sources};
use plimsoll_operators::pipeline::{Operator, SOURCE_SCRATCH_BYTES, Source};
use plimsoll_operators::sort::{KeySampler, RangePartitioner, Sort};
use plimsoll_operators::spool::Spool;
use plimsoll_operators::streaming::{Limit, Values};
use plimsoll_operators::window::Window;
use plimsoll_protocol::execution::{StageEvent, Traffic};
use plimsoll_protocol::partition_map::PartitionMap;
use plimsoll_protocol::plan::{Distribution, JoinSpec, Node, NodeKind, Output, SortKey, Stage, StageId};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::routing::Route;
use plimsoll_protocol::{Result, error};
use plimsoll_store::ResultWriter;

use super::ExecutionState;
use super::lanes::Lanes;
use super::pipeline::{Pipeline, PipelineNode, ignore_closed_output};
use super::sinks::{ExchangeSink, ResultSink, Routing, Sampling};
use crate::scheduler::{TaskKind, TaskSpec};

/// The rows for each destination that make a page's header negligible.
const MIN_ROWS_PER_DESTINATION: usize = 32;
/// The sort keys that all partitions together sample for each destination of a range exchange.
const SAMPLES_PER_DESTINATION: usize = 128;

/// A plan node with its context.
struct NodeRun<'a> {
    node: &'a Node,
    context: Arc<Context>,
    inputs: Vec<NodeRun<'a>>,
}

impl<'a> NodeRun<'a> {
    fn list_pre_order(&self) -> Vec<&NodeRun<'a>> {
        std::iter::once(self).chain(self.inputs.iter().flat_map(Self::list_pre_order)).collect()
    }
}

fn get_operator_name(node: &Node) -> &'static str {
    match &node.kind {
        NodeKind::Scan(_) => "Scan",
        NodeKind::Values(_) => "Values",
        NodeKind::Receive(_) => "Receive",
        NodeKind::ReadSpool(_) => "ReadSpool",
        NodeKind::Filter { .. } => "Filter",
        NodeKind::Project { .. } => "Project",
        NodeKind::Expand { .. } => "Expand",
        NodeKind::Limit { .. } => "Limit",
        NodeKind::Union(_) => "Union",
        NodeKind::Join { .. } => "Join",
        NodeKind::Aggregate { spec, .. } if spec.is_partial => "PartialAggregate",
        NodeKind::Aggregate { .. } => "Aggregate",
        NodeKind::Sort { .. } => "Sort",
        NodeKind::Window { .. } => "Window",
    }
}

pub struct StageRunner<'a> {
    execution: &'a Arc<ExecutionState>,
    id: StageId,
    stage: &'a Stage,
}

impl<'a> StageRunner<'a> {
    /// Runs the stage and reports its outcome.
    pub async fn run_stage(execution: Arc<ExecutionState>, id: StageId) {
        let runner = StageRunner { execution: &execution, id, stage: &execution.spec.plan.stages[id] };
        let run = execution.task_group.memory.get_owner().run_future(runner.run().boxed());
        let outcome = std::panic::AssertUnwindSafe(run).catch_unwind().await;
        match outcome.unwrap_or_else(|_| Err(error!(Internal, "stage {id} panicked"))) {
            Ok(event) => (execution.report)(event),
            Err(error) => execution.report_failure(error),
        }
    }

    async fn run(&self) -> Result<StageEvent> {
        let (root, context) =
            (self.create_node_run(&self.stage.root), self.create_context("Output", Usage::State));
        let (mut sent_row_counts, mut traffic, mut parts) = (Vec::new(), Traffic::default(), Vec::new());
        match &self.stage.output {
            Output::Exchange { consumer, distribution, hop } => {
                let destination_count = self.execution.spec.plan.stages[*consumer].width as usize;
                let routes = hop.list_routes(self.execution.spec.partition as usize, destination_count);
                (sent_row_counts, traffic) =
                    self.fill_exchange(&root, &context, distribution, destination_count, &routes).await?;
            }
            Output::Spool => {
                let spool = Spool::new(&context, root.node.types.clone());
                self.run_into(&root, spool.clone(), &context).await?;
                self.execution.spools.lock().insert(self.id, spool);
            }
            Output::Result => parts = self.write_result(&root, &context).await?,
        }
        context.counters.output_row_count.store(root.context.get_metrics().output_row_count, Relaxed);
        let contexts: Vec<_> =
            root.list_pre_order().into_iter().map(|run| &run.context).chain([&context]).collect();
        contexts.iter().try_for_each(|context| context.check_revocations())?;
        context.memory.check_revocations()?;
        let nodes = contexts.iter().map(|context| context.get_metrics()).collect();
        Ok(StageEvent::Finished { stage: self.id, sent_row_counts, traffic, nodes, parts })
    }

    fn create_context(&self, name: &'static str, usage: Usage) -> Arc<Context> {
        Context::new(
            name,
            &self.execution.task_group.memory,
            usage,
            &self.execution.spill_space,
            self.execution.config.thread_count,
        )
    }

    fn create_node_run(&self, node: &'a Node) -> NodeRun<'a> {
        let is_stream = matches!(&node.kind, NodeKind::Aggregate { spec, .. } if spec.is_partial);
        let context = self
            .create_context(get_operator_name(node), if is_stream { Usage::Stream } else { Usage::State });
        NodeRun {
            node,
            context,
            inputs: node.get_inputs().into_iter().map(|input| self.create_node_run(input)).collect(),
        }
    }

    fn create_lanes(&self, source_context: &Arc<Context>, pipeline: &Pipeline) -> Arc<Lanes> {
        Lanes::new(self.execution, self.id, source_context, pipeline)
    }

    fn estimate_partition_rows(&self, node: &Node) -> u64 {
        node.estimated_row_count / u64::from(self.stage.width)
    }

    async fn fill_exchange(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
        distribution: &Distribution,
        destination_count: usize,
        routes: &[Route],
    ) -> Result<(Vec<u64>, Traffic)> {
        let state = self.execution.get_stage(self.id);
        let outbox =
            state.outbox.lock().clone().ok_or_else(|| error!(Internal, "stage {} has no outbox", self.id))?;
        let create_pipeline = |routing, outbox: &Arc<Outbox>| {
            let mut sink = PipelineNode::new(
                Arc::new(ExchangeSink {
                    outbox: outbox.clone(),
                    routing,
                    destination_count,
                    routes: routes.to_vec(),
                }),
                context,
            );
            sink.min_batch_rows = sink.min_batch_rows.max(MIN_ROWS_PER_DESTINATION * routes.len());
            Pipeline::new(sink, Some(outbox.clone()))
        };
        let map = PartitionMap::new(&self.execution.spec.weights[..destination_count]);
        let result = match distribution {
            Distribution::Range(keys) => {
                self.send_ranges(root, context, keys, destination_count, |routing| {
                    create_pipeline(routing, &outbox)
                })
                .await
            }
            Distribution::Broadcast => {
                self.run_node(root, &create_pipeline(Routing::Broadcast, &outbox)).await
            }
            Distribution::Hash(keys) if destination_count > 1 => {
                self.run_node(root, &create_pipeline(Routing::Hash(keys.clone(), map), &outbox)).await
            }
            Distribution::HashExceptHotKeys(keys) => {
                let spool = Spool::new(context, root.node.types.clone());
                self.execution.spools.lock().insert(self.id, spool.clone());
                let routing = Routing::HashExceptHotKeys(keys.clone(), HotKeyRouter::new(map).into(), spool);
                self.run_node(root, &create_pipeline(routing, &outbox)).await
            }
            Distribution::Hash(_) | Distribution::Any => {
                let routing = Routing::RoundRobin((self.execution.spec.partition as usize).into());
                self.run_node(root, &create_pipeline(routing, &outbox)).await
            }
        };
        ignore_closed_output(result)?;
        self.close_inputs(root);
        let row_counts = state.closed.run_until_cancelled(outbox.finish()).await.transpose()?;
        *state.outbox.lock() = None;
        let mut sent_row_counts = vec![0; destination_count];
        for (route, row_count) in routes.iter().zip(row_counts.unwrap_or_default()) {
            sent_row_counts[route.receiver] = row_count;
        }
        Ok((sent_row_counts, outbox.get_traffic()))
    }

    /// Spools the stage's rows while sampling them, and sends them once the coordinator has chosen the ranges.
    async fn send_ranges(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
        keys: &[SortKey],
        destination_count: usize,
        create_pipeline: impl FnOnce(Routing) -> Pipeline,
    ) -> Result<()> {
        let spool = Spool::new(context, root.node.types.clone());
        let sample_count = (SAMPLES_PER_DESTINATION * destination_count)
            .div_ceil(self.stage.width as usize)
            .clamp(SAMPLES_PER_DESTINATION, 1024);
        let sampler = Arc::new(KeySampler::new(keys, sample_count));
        let pipeline = Pipeline::new(PipelineNode::new(spool.clone(), context), None)
            .prepend(PipelineNode::new(Arc::new(Sampling(sampler.clone())), context), &root.node.types);
        self.run_node(root, &pipeline).await?;
        let (row_count, sampled_keys) = sampler.finish();
        (self.execution.report)(StageEvent::Sampled { stage: self.id, row_count, keys: sampled_keys });
        let state = self.execution.get_stage(self.id);
        let Some(boundaries) = state.closed.run_until_cancelled(state.boundaries.wait()).await else {
            return Ok(());
        };
        let pipeline = create_pipeline(Routing::Range(RangePartitioner::new(keys, boundaries.clone())));
        self.create_lanes(context, &pipeline).run_source(spool.create_reader()).await
    }

    async fn write_result(&self, root: &NodeRun<'a>, context: &Arc<Context>) -> Result<Vec<ResultPart>> {
        let ExecutionState { config, spec, task_group, scheduler, .. } = &**self.execution;
        let staging_directory = config.spill_directory.get_path();
        let writer = ResultWriter::new(
            config.store.clone(),
            spec.attempt_id,
            spec.partition,
            &spec.result,
            &root.node.types,
            &task_group.memory,
            staging_directory,
        );
        let sink = Arc::new(ResultSink(writer));
        self.run_into(root, sink.clone(), context).await?;
        let task = TaskSpec {
            task_group: task_group.clone(),
            kind: TaskKind::Drain,
            stage: self.id,
            scratch_bytes: SOURCE_SCRATCH_BYTES,
        };
        scheduler.run(task, move |_| sink.0.finish()).await
    }

    /// Tells the coordinator that the exchanges below `run` that are still open are not needed.
    fn close_inputs(&self, run: &NodeRun) {
        for run in run.list_pre_order() {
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
            let run_source = |source: Arc<dyn Source>| self.create_lanes(context, output).run_source(source);
            match &run.node.kind {
                NodeKind::Scan(scan) => self.create_lanes(context, output).run_scan(*scan).await,
                NodeKind::Values(_) if self.execution.spec.partition > 0 => Ok(()),
                NodeKind::Values(rows) => run_source(Arc::new(Values::new(rows, types)?)).await,
                NodeKind::Receive(producer) => self.receive(run, *producer, output).await,
                NodeKind::ReadSpool(stage) => {
                    let spool = self.execution.spools.lock().get(stage).cloned();
                    match (spool, &self.execution.spec.plan.stages[*stage].output) {
                        (Some(spool), _) => run_source(spool.create_reader()).await,
                        // An exchange that every consumer closed before it started has kept no hot rows.
                        (None, Output::Exchange { .. }) => Ok(()),
                        (None, _) => Err(error!(Internal, "spool {stage} is missing")),
                    }
                }
                NodeKind::Filter { input, predicate } => {
                    run_input(PipelineNode::new_streaming(
                        Evaluation::create_filter(context, predicate, &input.types)?,
                        context,
                    ))
                    .await
                }
                NodeKind::Project { input, expressions } => {
                    run_input(PipelineNode::new_streaming(
                        Evaluation::create_projection(context, expressions, &input.types)?,
                        context,
                    ))
                    .await
                }
                NodeKind::Expand { input, expressions, projections } => {
                    run_input(PipelineNode::new_streaming(
                        Expand::new(expressions, projections, &input.types)?,
                        context,
                    ))
                    .await
                }
                NodeKind::Limit { offset, count, .. } => {
                    if *count != Some(0) {
                        ignore_closed_output(
                            run_input(PipelineNode::new_streaming(Limit::new(*offset, *count), context))
                                .await,
                        )?;
                    }
                    self.close_inputs(run);
                    Ok(())
                }
                NodeKind::Union(_) => {
                    for input in &run.inputs {
                        self.run_node(input, output).await?;
                    }
                    Ok(())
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
                        self.estimate_partition_rows(input),
                        self.estimate_partition_rows(run.node),
                    );
                    self.run_into(&run.inputs[0], aggregate.clone(), context).await?;
                    run_source(aggregate).await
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

    async fn run_join(&self, run: &NodeRun<'a>, spec: &JoinSpec, output: &Pipeline) -> Result<()> {
        let (context, build, probe) = (&run.context, &run.inputs[0], &run.inputs[1]);
        let join = HashJoin::new(
            context,
            spec,
            &probe.node.types,
            &build.node.types,
            self.estimate_partition_rows(build.node),
        )?;
        let build_pipeline = Pipeline::new(PipelineNode::new(join.clone(), context), None);
        self.run_node(build, &build_pipeline).await?;
        if join.is_output_empty() {
            self.close_inputs(probe);
            return Ok(());
        }
        let table_phase = TablePhase::new(join);
        self.create_lanes(context, &build_pipeline).run_source(table_phase.clone()).await?;
        let operator = PipelineNode::new(table_phase.probe_phase.clone(), context);
        self.run_node(probe, &output.prepend(operator, &run.node.types)).await?;
        for source in list_final_sources(table_phase.probe_phase.clone()) {
            self.create_lanes(context, output).run_source(source).await?;
        }
        Ok(())
    }
}
