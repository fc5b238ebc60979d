//! The operators that end a stage.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::AsArray;
use arrow::datatypes::Int32Type;
use plimsoll_exchange::Outbox;
use plimsoll_operators::hot_keys::HotKeyRouter;
use plimsoll_operators::pipeline::{Operator, Output};
use plimsoll_operators::sort::{KeySampler, RangePartitioner};
use plimsoll_operators::spool::Spool;
use plimsoll_page::{Batch, Partitioning, assign_partitions, encode_batch, encode_partitions, hash_rows};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::partition_map::PartitionMap;
use plimsoll_protocol::routing::Route;
use plimsoll_store::OutputWriter;

pub enum Routing {
    Hash(Vec<usize>, PartitionMap),
    /// Without a spool, the rows of hot keys are dropped.
    HashExceptHotKeys(Arc<HotKeyRouter>, Option<Arc<Spool>>),
    /// By the section number in this column.
    Bucket(usize, PartitionMap),
    Broadcast,
    Range(RangePartitioner),
    /// Batches go to the destinations in turn, starting with this one.
    RoundRobin(AtomicUsize),
}

pub struct ExchangeSink {
    pub outbox: Arc<Outbox>,
    pub routing: Routing,
    pub destination_count: usize,
    /// One for each channel of the outbox.
    pub routes: Vec<Route>,
}

impl Operator for ExchangeSink {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let destination_count = self.destination_count;
        let hash_keys =
            |keys: &[usize]| hash_rows(keys.iter().map(|&column| &batch.columns[column]), batch.row_count);
        let partitioning = match &self.routing {
            Routing::Broadcast => return self.outbox.broadcast(encode_batch(&batch).get_all()),
            Routing::RoundRobin(next) => {
                return self
                    .outbox
                    .send(next.fetch_add(1, Relaxed) % destination_count, encode_batch(&batch).get_all());
            }
            Routing::Hash(keys, map) => {
                Partitioning::new(&assign_partitions(&hash_keys(keys), map), destination_count)
            }
            Routing::HashExceptHotKeys(router, spool) => {
                let (partitioning, hot_rows) = router.partition_rows(&batch);
                if let Some(spool) = spool.as_ref().filter(|_| !hot_rows.is_empty()) {
                    spool.push(batch.take_rows(&hot_rows)?, output)?;
                }
                partitioning
            }
            Routing::Bucket(column, map) => {
                let sections = batch.columns[*column].as_primitive::<Int32Type>().values();
                let mut buckets =
                    Vec::from_iter(sections.iter().map(|&section| section as u32 % BUCKET_COUNT as u32));
                map.map_buckets(&mut buckets);
                Partitioning::new(&buckets, destination_count)
            }
            Routing::Range(partitioner) => partitioner.partition(&batch)?,
        };
        let ranges = self.routes.iter().map(|route| route.destinations.clone());
        self.outbox.push(&encode_partitions(&batch, &partitioning.merge_partitions(ranges)))
    }
}

/// Passes rows on while sampling their sort keys.
pub struct Sampling(pub Arc<KeySampler>);

impl Operator for Sampling {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        self.0.add_batch(&batch)?;
        output.emit(batch)
    }
}

pub struct ResultSink(pub OutputWriter);

impl Operator for ResultSink {
    fn push(&self, batch: Batch, _output: &mut dyn Output) -> Result<()> {
        self.0.write(batch)
    }

    fn get_extra_scratch_bytes(&self) -> usize {
        self.0.get_scratch_bytes()
    }
}
