//! Rows kept for any number of readers.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use plimsoll_page::Batch;
use plimsoll_protocol::Result;

use crate::Context;
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Operator, Output, Source, Step};

pub struct Spool {
    types: Vec<DataType>,
    /// One partition for each lane, so that writers do not contend.
    pages: Arc<PartitionedPages>,
    lane_count: usize,
}

impl Spool {
    pub fn new(context: &Arc<Context>, types: Vec<DataType>) -> Arc<Self> {
        Arc::new(Self {
            types,
            pages: PartitionedPages::new(context, context.lane_count),
            lane_count: context.lane_count,
        })
    }

    /// Like [`Self::new`], but unless memory is spare, it keeps only write buffers, and so displaces no other state.
    pub fn new_cold(context: &Arc<Context>, types: Vec<DataType>) -> Arc<Self> {
        let spool = Self::new(context, types);
        spool.pages.make_all_cold();
        spool
    }

    /// Returns a source of all rows pushed so far, in no particular order.
    pub fn create_reader(self: &Arc<Self>) -> Arc<dyn Source> {
        Arc::new(SpoolReader {
            spool: self.clone(),
            cursors: (0..self.lane_count).map(|_| AtomicUsize::new(0)).collect(),
        })
    }
}

impl Operator for Spool {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.pages.append_batch(output.get_lane(), &batch)
    }
}

/// Each lane removes the rows that it has pushed, in order.
impl Source for Spool {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let Some(chunk) = self.pages.pop_chunk(output.get_lane() % self.lane_count)? else {
            return Ok(Step::Finished);
        };
        chunk.decode(&self.types, |batch| output.emit(batch)).map(|()| Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.pages.get_max_row_bytes()
    }
}

struct SpoolReader {
    spool: Arc<Spool>,
    /// The index of the next chunk of each partition.
    cursors: Vec<AtomicUsize>,
}

impl Source for SpoolReader {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        for (partition, cursor) in self.cursors.iter().enumerate() {
            let index = cursor.fetch_add(1, Relaxed);
            if let Some(chunk) = self.spool.pages.get_chunk(partition, index)? {
                chunk.decode(&self.spool.types, |batch| output.emit(batch))?;
                return Ok(Step::Continue);
            }
        }
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.spool.pages.get_max_row_bytes()
    }
}
