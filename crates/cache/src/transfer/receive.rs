//! The receiver's end of a transfer, which writes the blocks of all its sources to one file.

use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_memory::{MemoryPool, Reservation, Usage};
use plimsoll_protocol::cache::piece::{BucketSet, find_held_buckets};
use plimsoll_protocol::cache::transfer::Transfer;
use plimsoll_protocol::execution::Peer;
use plimsoll_protocol::{Result, bail};

use super::{BoxFuture, Connection, Description, Request, TransferMemory, TransferStream, grow_reservation};
use crate::catalog::EvictionRank;
use crate::file::{CacheFile, WriteBuffer, compute_buffer_cost};
use crate::format::{Header, MAX_INDEX_BYTES, Stripe, encode_metadata};
use crate::{PartitionCache, cache_error};

pub trait TransferNetwork: Sync {
    /// Returns a stream whose other end is in [`PartitionCache::send_pieces`] of that very process.
    fn connect_to_peer<'a>(&'a self, peer: &'a Peer) -> BoxFuture<'a, Result<Box<dyn TransferStream>>>;
}

impl PartitionCache {
    /// Publishes a holding with those pieces of `transfer` that the cache lacks, and returns its size. A failure or a
    /// cancellation leaves nothing.
    pub async fn receive_pieces(
        &self,
        mut transfer: Transfer,
        network: &dyn TransferNetwork,
        pool: &Arc<MemoryPool>,
    ) -> Result<u64> {
        let held = {
            let holdings = self.access_catalog(|catalog| catalog.list_holdings(transfer.segment_id));
            let extents = holdings.iter().map(|holding| (&*holding.header.columns, &holding.header.buckets));
            find_held_buckets(extents, &transfer.columns)
        };
        transfer.sources.retain_mut(|source| {
            source.buckets = source.buckets.compute_difference(&held);
            !source.buckets.is_empty()
        });
        if transfer.sources.is_empty() {
            return Ok(0);
        }
        let memory = &TransferMemory::new(pool);
        let mut receiver = Receiver {
            cache: self,
            network,
            memory,
            file: CacheFile::new(&self.directory, rand::random()),
            max_evicted_rank: None,
            index: Vec::new(),
            index_reservation: memory.account.create_reservation(Usage::Stream),
            row_count: 0,
        };
        memory.run_until_revoked(Box::pin(receiver.receive_holding(&transfer))).await?;
        Ok(receiver.file.get_length())
    }
}

struct Receiver<'a> {
    cache: &'a PartitionCache,
    network: &'a dyn TransferNetwork,
    memory: &'a TransferMemory,
    file: Arc<CacheFile>,
    /// The first source's description sets it.
    max_evicted_rank: Option<EvictionRank>,
    /// The encoded stripes.
    index: Vec<u8>,
    /// It has the size of the decoded index, which is larger.
    index_reservation: Reservation,
    row_count: u64,
}

impl Receiver<'_> {
    async fn receive_holding(&mut self, transfer: &Transfer) -> Result<()> {
        let Transfer { segment_id, is_second_replica, ref sources, .. } = *transfer;
        let buckets =
            BucketSet::from_runs(sources.iter().flat_map(|source| source.buckets.get_runs()).cloned());
        let mut combined = None::<(Description, Arc<Reservation>)>;
        for source in sources {
            let mut connection = Connection(self.network.connect_to_peer(&source.peer).await?);
            let request = Request {
                segment_id,
                holding_id: source.holding_id,
                buckets: source.buckets.clone(),
                other_buckets: buckets.compute_difference(&source.buckets),
                needs_manifest: combined.is_none(),
            };
            connection.write_message(request).await?;
            let description: Description = connection.read_message().await?;
            if description.header.columns != transfer.columns {
                bail!(
                    ProtocolViolation,
                    "the source {:?} of a transfer has other columns",
                    source.holding_id
                );
            }
            if let Some((combined, _)) = &mut combined {
                combined.include_description(&description);
            } else {
                let rank =
                    EvictionRank::new(SystemTime::now() - description.idle_duration, is_second_replica);
                let max_rank = *self.max_evicted_rank.insert(rank.compute_transfer_limit());
                self.cache.check_room(transfer.estimated_bytes, &description.header, max_rank)?;
                let manifest_bytes = description.manifest.as_ref().map_or(0, |manifest| manifest.0.len());
                combined = Some((description, self.memory.reserve_bytes(manifest_bytes).await?));
            }
            while let Some((stripe, checksum)) = connection.read_message().await? {
                self.receive_stripe(&mut connection, stripe, checksum).await?;
            }
        }
        let Some((Description { header, idle_duration, age, manifest: Some(manifest) }, _)) = combined else {
            bail!(ProtocolViolation, "the first source of a transfer has sent no manifest");
        };
        let (row_count, index_bytes, now) =
            (self.row_count, self.index_reservation.get_bytes(), SystemTime::now());
        let header =
            Header { buckets, is_second_replica, row_count, index_bytes, filled_at: now - age, ..header };
        let reservation =
            self.memory.reserve_bytes(compute_buffer_cost(manifest.0.len() + self.index.len())).await?;
        let (buffer, header) =
            self.cache.build_footer(&self.file, &manifest.0, &self.index, header, self.max_evicted_rank)?;
        self.write_buffer(buffer, reservation).await?;
        self.cache.publish_holding(&self.file, &header, now - idle_duration)
    }

    async fn receive_stripe(
        &mut self,
        connection: &mut Connection,
        mut stripe: Stripe,
        checksum: u32,
    ) -> Result<()> {
        grow_reservation(&mut self.index_reservation, stripe.measure_heap_bytes()).await?;
        if self.index_reservation.get_bytes() > MAX_INDEX_BYTES {
            return Err(cache_error!(QuotaExceeded, "the index of a copy exceeds {MAX_INDEX_BYTES} bytes"));
        }
        let byte_count = stripe.chunk_offsets.last().map_or(0, |&offset| offset as usize);
        let reservation = self.memory.reserve_bytes(compute_buffer_cost(byte_count)).await?;
        let mut buffer = self.cache.allocate_buffer(&self.file, byte_count, self.max_evicted_rank)?;
        stripe.offset = buffer.get_end();
        let bytes = buffer.append_zeros(byte_count);
        connection.read_bytes(bytes).await?;
        if crc_fast::crc32_iscsi(bytes) != checksum {
            bail!(
                ProtocolViolation,
                "a transferred stripe of {byte_count} bytes does not match its checksum"
            );
        }
        for offsets in stripe.chunk_offsets.windows(2) {
            buffer.replace_checksum(offsets[0] as usize..offsets[1] as usize);
        }
        self.row_count += stripe.blocks.iter().map(|block| u64::from(block.row_count)).sum::<u64>();
        self.index.extend(encode_metadata(&stripe));
        self.write_buffer(buffer, reservation).await
    }

    async fn write_buffer(&self, buffer: WriteBuffer, reservation: Arc<Reservation>) -> Result<()> {
        let file = self.file.clone();
        self.cache.directory.disk.await_access(reservation, move || file.write_buffer(buffer)).await
    }
}

impl Description {
    /// Makes the bounds hold for the blocks of `other` too.
    fn include_description(&mut self, other: &Self) {
        let summaries = self.header.summaries.iter_mut().zip(&other.header.summaries);
        summaries.for_each(|(summary, other)| summary.include_summary(other));
        self.header.max_row_bytes = self.header.max_row_bytes.max(other.header.max_row_bytes);
        self.idle_duration = self.idle_duration.min(other.idle_duration);
        self.age = self.age.max(other.age);
    }
}
