//! Sends a stage's rows to its exchange, after sampling them if it is a range exchange, or saves them as the result
//! or in the partition cache.

use std::sync::Arc;

use plimsoll_cache::{CacheWriter, FillSpec, SegmentRouter};
use plimsoll_exchange::Outbox;
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::SOURCE_SCRATCH_BYTES;
use plimsoll_operators::sort::{KeySampler, RangePartitioner};
use plimsoll_operators::spool::Spool;
use plimsoll_protocol::cache::piece::EncodedManifest;
use plimsoll_protocol::cache::plan::CacheFill;
use plimsoll_protocol::execution::{StageEvent, Traffic};
use plimsoll_protocol::metrics::WaitCause;
use plimsoll_protocol::plan::{Distribution, NodeKind, SortKey, StageId};
use plimsoll_protocol::result::ResultPart;
use plimsoll_protocol::routing::Route;
use plimsoll_protocol::{Result, error};
use plimsoll_store::OutputWriter;

use super::{NodeRun, StageRunner};
use crate::execution::ExecutionState;
use crate::execution::coalescer::BatchTarget;
use crate::execution::pipeline::{Pipeline, PipelineNode, ignore_closed_output};
use crate::execution::sinks::{ExchangeSink, ResultSink, Routing, Sampling};
use crate::scheduler::{Task, TaskKind, TaskSpec};

/// The sort keys that all partitions together sample for each destination of a range exchange.
const SAMPLES_PER_DESTINATION: usize = 128;

impl<'a> StageRunner<'a> {
    pub(super) async fn fill_exchange(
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
            let is_hashed =
                matches!(routing, Routing::Hash(..) | Routing::Bucket(..) | Routing::HashExceptHotKeys(..));
            let pool_bytes =
                if is_hashed { context.memory.get_pool_capacity_bytes() / context.lane_count } else { 0 };
            let mut sink = PipelineNode::new(
                Arc::new(ExchangeSink {
                    outbox: outbox.clone(),
                    routing,
                    destination_count,
                    routes: routes.to_vec(),
                }),
                context,
            );
            sink.batch_target = BatchTarget::for_pages(routes.len(), pool_bytes);
            Pipeline::new(sink, Some(outbox.clone()))
        };
        let map = self.execution.get_routing(self.id).create_partition_map(destination_count);
        let result = match distribution {
            Distribution::Range(keys) => {
                self.send_ranges(root, context, keys, destination_count, |routing| {
                    create_pipeline(routing, &outbox)
                })
                .await
            }
            Distribution::Bucket(column) if destination_count > 1 => {
                self.run_node(root, &create_pipeline(Routing::Bucket(*column, map), &outbox)).await
            }
            Distribution::Broadcast => {
                self.run_node(root, &create_pipeline(Routing::Broadcast, &outbox)).await
            }
            Distribution::Hash(keys) if destination_count > 1 => {
                self.run_node(root, &create_pipeline(Routing::Hash(keys.clone(), map), &outbox)).await
            }
            Distribution::HashExceptHotKeys(keys) => {
                self.send_except_hot_keys(root, context, keys, map, |routing| {
                    create_pipeline(routing, &outbox)
                })
                .await
            }
            Distribution::Hash(_) | Distribution::Bucket(_) | Distribution::Any => {
                let routing = Routing::RoundRobin((self.execution.get_partition(self.id) as usize).into());
                self.run_node(root, &create_pipeline(routing, &outbox)).await
            }
        };
        ignore_closed_output(result)?;
        self.close_inputs(root);
        let row_counts =
            self.wait_unless_closed(context, WaitCause::Credit, outbox.finish()).await.transpose()?;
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
        let Some(boundaries) =
            self.wait_unless_closed(context, WaitCause::Input, state.boundaries.wait()).await
        else {
            return Ok(());
        };
        let pipeline = create_pipeline(Routing::Range(RangePartitioner::new(keys, boundaries.clone())));
        self.create_lanes(context, &pipeline).run_source(spool.create_reader()).await
    }

    /// Publishes the rows only once every `Receive` below has ended, which it does when its row counts agree.
    pub(super) async fn fill_cache(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
        fill: &CacheFill,
    ) -> Result<()> {
        let execution = self.execution;
        let stages = StageId::iterate_ids().take(execution.stages.len());
        let roots = Vec::from_iter(stages.filter_map(|stage| execution.get_root(stage)));
        let assignment =
            roots.iter().flat_map(|root| root.iterate_nodes()).find_map(|node| match &node.kind {
                NodeKind::AssignBuckets { spec, .. } => Some(spec),
                _ => None,
            });
        let assignment =
            assignment.ok_or_else(|| error!(Internal, "the plan of a fill assigns no buckets"))?;
        let buckets = fill.buckets.compute_intersection(&execution.list_owned_buckets(self.id)?);
        let create_writer = |manifest: &EncodedManifest| {
            let spec = FillSpec {
                manifest: manifest.clone(),
                columns: fill.columns.clone(),
                types: root.node.types[..fill.columns.len()].to_vec(),
                keys: assignment.keys.iter().map(|key| key.column).collect(),
                buckets: buckets.clone(),
                stores_positions: fill.stores_positions,
            };
            CacheWriter::new(&execution.config.partition_cache, context, spec)
        };
        let writers = fill.manifests.iter().map(create_writer).collect::<Result<Vec<_>>>()?;
        self.run_into(root, Arc::new(SegmentRouter { writers: writers.clone() }), context).await?;
        // The last segments are the likeliest to be in memory.
        for writer in writers.into_iter().rev() {
            let pipeline = Pipeline::new(PipelineNode::new(writer.clone(), context), None);
            self.create_lanes(context, &pipeline).run_source(writer).await?;
        }
        Ok(())
    }

    pub(super) async fn write_result(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
    ) -> Result<Vec<ResultPart>> {
        let ExecutionState { config, spec, memory, scheduler, .. } = &**self.execution;
        let staging_directory = config.spill_directory.get_path();
        let result = spec.results[self.execution.stage_members[self.id].ilog2() as usize].as_ref();
        let (attempt_id, result) =
            result.ok_or_else(|| error!(Cancelled, "the query has left the execution"))?;
        let writer = OutputWriter::new(
            config.store.clone(),
            *attempt_id,
            self.execution.get_partition(self.id),
            result,
            &root.node.types,
            memory,
            staging_directory,
        );
        let _cancellation = writer.create_cancellation_guard();
        let sink = Arc::new(ResultSink(writer));
        self.run_into(root, sink.clone(), context).await?;
        let task = TaskSpec {
            task_group: self.execution.get_resources(self.id).task_group.clone(),
            kind: TaskKind::Drain,
            boost: self.execution.get_stage(self.id).boost.clone(),
            stage: self.id,
            scratch_bytes: SOURCE_SCRATCH_BYTES,
            has_condition_scratch: false,
        };
        let context = context.clone();
        let finish_parts = move |task: &Task| {
            let parts = sink.0.finish();
            context.counters.add_cpu_time(task.clock.measure_cpu_time());
            context.counters.add_wait_time(WaitCause::Storage, task.measure_blocked_time());
            parts
        };
        scheduler.run(task, finish_parts).await
    }
}
