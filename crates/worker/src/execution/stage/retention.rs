//! The steps of a stage that write and read [retained outputs](plimsoll_protocol::retention).

use std::sync::Arc;

use plimsoll_operators::Context;
use plimsoll_operators::retained::{RetainedReader, RetainedWriter};
use plimsoll_protocol::retention::{SLICE_COUNT, StepId, WaveSpec};
use plimsoll_protocol::{Result, error};

use super::{NodeRun, StageRunner};
use crate::execution::coalescer::BatchTarget;
use crate::execution::pipeline::{Pipeline, PipelineNode};

impl<'a> StageRunner<'a> {
    fn get_wave(&self) -> Result<&WaveSpec> {
        self.execution.spec.wave.as_ref().ok_or_else(|| error!(Internal, "stage {} is in no wave", self.id))
    }

    /// Returns the number of rows.
    pub(super) async fn retain_rows(
        &self,
        root: &NodeRun<'a>,
        context: &Arc<Context>,
        keys: Option<&[usize]>,
    ) -> Result<u64> {
        let writer = RetainedWriter::new(context, keys.map(Vec::from));
        let mut sink = PipelineNode::new(writer.clone(), context);
        if keys.is_some() {
            let pool_bytes = context.memory.get_pool_capacity_bytes() / context.lane_count;
            sink.batch_target = BatchTarget::for_pages(SLICE_COUNT, pool_bytes);
        }
        let pipeline = Pipeline::new(sink, None);
        self.run_node(root, &pipeline).await?;
        self.create_lanes(context, &pipeline).run_source(writer.clone()).await?;
        let rows = writer.finish_rows();
        self.execution.retained_outputs.store_output(self.get_wave()?, rows.clone());
        Ok(rows.row_count)
    }

    pub(super) async fn read_retained_rows(
        &self,
        run: &NodeRun<'a>,
        step: StepId,
        output: &Pipeline,
    ) -> Result<()> {
        let wave = self.get_wave()?;
        let outputs = self.execution.retained_outputs.list_outputs(wave.query_id, step)?;
        let reader = RetainedReader::new(&run.context, &run.node.types, outputs, wave.buckets.clone());
        self.create_lanes(&run.context, output).run_source(Arc::new(reader)).await
    }
}
