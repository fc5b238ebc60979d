//! Runs the steps of [run-time filters](plimsoll_protocol::runtime_filter), and hands finished ones to their scans.

use std::collections::HashMap;
use std::sync::Arc;

use plimsoll_operators::pipeline::Operator;
use plimsoll_operators::runtime_filter::{BloomBuilder, BloomFilter, ShardMerger, ShardReader, Summarizer};
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::StageEvent;
use plimsoll_protocol::plan::{Node, NodeKind, ScanId};
use plimsoll_protocol::runtime_filter::{FilterId, FilterStep, KeyTarget};
use plimsoll_scan::RuntimeFilters;

use super::{NodeRun, StageRunner};
use crate::execution::coalescer::BatchTarget;
use crate::execution::pipeline::{Pipeline, PipelineNode};

/// The filters of one execution that wait for their scans, and the shards that wait to be sent.
#[derive(Default)]
pub struct FilterRegistry {
    scans: HashMap<ScanId, RuntimeFilters>,
    shards: HashMap<FilterId, Arc<BloomFilter>>,
}

impl FilterRegistry {
    pub fn get_scan_filters(&mut self, scan: ScanId) -> &mut RuntimeFilters {
        self.scans.entry(scan).or_default()
    }

    /// Releases the Bloom filters that `node` has published, and that no stage has taken yet.
    pub fn remove_node_filters(&mut self, node: &Node) {
        if let NodeKind::RuntimeFilter {
            filter,
            step: FilterStep::Build { targets, .. } | FilterStep::Merge { targets, .. },
            ..
        } = &node.kind
        {
            self.shards.remove(filter);
            targets.iter().for_each(|target| drop(self.scans.remove(&target.scan)));
        }
    }

    fn publish_filter(&mut self, filter: &Arc<BloomFilter>, targets: &[KeyTarget]) {
        for target in targets {
            let filter = filter.clone();
            self.get_scan_filters(target.scan).add_key_filter(
                target.columns.clone(),
                Box::new(move |keys, row_count| filter.test_keys(keys, row_count)),
            );
        }
    }
}

impl<'a> StageRunner<'a> {
    pub(super) async fn run_filter_step(
        &self,
        run: &NodeRun<'a>,
        filter: FilterId,
        step: &FilterStep,
        output: &Pipeline,
    ) -> Result<()> {
        let (context, registry) = (&run.context, &self.execution.runtime_filters);
        let partition = self.execution.get_partition(self.id);
        let run_input = |operator: Arc<dyn Operator>| async move {
            let mut node = PipelineNode::new(operator, context);
            node.batch_target = BatchTarget::NONE;
            self.run_node(&run.inputs[0], &output.prepend(node, &run.node.types)).await
        };
        match step {
            FilterStep::Summarize { operand, .. } => {
                let summarizer = Arc::new(Summarizer::new(operand, &run.node.types)?);
                run_input(summarizer.clone()).await?;
                (self.execution.report)(StageEvent::Summarized {
                    filter,
                    summary: summarizer.take_summary(),
                });
            }
            FilterStep::Build { keys, word_count, shard_count, is_sent, targets } => {
                let builder = Arc::new(BloomBuilder::new(context, keys, *word_count, *shard_count));
                run_input(builder.clone()).await?;
                self.create_lanes(context, output).run_source(builder.clone()).await?;
                registry.lock().publish_filter(&builder.filter, targets);
                if *is_sent && partition < *shard_count {
                    registry.lock().shards.insert(filter, builder.filter.clone());
                }
            }
            FilterStep::Send => {
                let Some(shard) = registry.lock().shards.remove(&filter) else { return Ok(()) };
                self.create_lanes(context, output).run_source(Arc::new(ShardReader::new(shard))).await?;
            }
            FilterStep::Merge { shard_count, targets } => {
                let merger = Arc::new(ShardMerger::new(context, *shard_count));
                self.run_into(&run.inputs[0], merger.clone(), context).await?;
                if let Some(filter) = merger.get_complete_filter() {
                    registry.lock().publish_filter(filter, targets);
                }
            }
        }
        Ok(())
    }
}
