//! The source's end of a transfer.

use std::ops::Range;
use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest};
use plimsoll_memory::{MemoryPool, Reservation};
use plimsoll_protocol::cache::piece::{BucketSet, EncodedManifest};
use plimsoll_protocol::{Result, bail};

use super::{Connection, Description, Request, TransferMemory, TransferStream};
use crate::catalog::StoredHolding;
use crate::file::{ReadBuffer, compute_buffer_cost, count_bytes, plan_requests};
use crate::format::{Block, SECTION_NUMBER_COUNT, Section, Stripe, decode_index};
use crate::{PartitionCache, cache_error};

impl PartitionCache {
    /// Answers the request of a worker in [`Self::receive_pieces`]. Drops the holding if it is damaged.
    pub async fn send_pieces(&self, stream: Box<dyn TransferStream>, pool: &Arc<MemoryPool>) -> Result<()> {
        let (mut connection, memory) = (Connection(stream), &TransferMemory::new(pool));
        let request: Request = connection.read_message().await?;
        let (holding, use_time) = self
            .access_catalog(|catalog| catalog.find_holding(request.segment_id, request.holding_id))
            .ok_or_else(|| cache_error!(Changed, "a requested file has been deleted"))?;
        if !holding.header.buckets.contains_set(&request.buckets) {
            bail!(ProtocolViolation, "a transfer requests buckets that {:?} lacks", request.holding_id);
        }
        let description = Description {
            header: holding.header.clone(),
            idle_duration: use_time.elapsed().unwrap_or_default(),
            age: holding.header.filled_at.elapsed().unwrap_or_default(),
            manifest: None,
        };
        let mut sender = Sender { connection, memory, holding: &holding };
        let result = memory.run_until_revoked(Box::pin(sender.send_holding(&request, description))).await;
        // The errors of the connection and of the pool name no resource.
        if let Some(error) = result.as_ref().err().filter(|error| error.get_failure().is_some()) {
            self.record_read_error(&holding, error);
        }
        result
    }
}

struct Sender<'a> {
    connection: Connection,
    memory: &'a TransferMemory,
    holding: &'a StoredHolding,
}

impl Sender<'_> {
    async fn send_holding(&mut self, request: &Request, mut description: Description) -> Result<()> {
        let StoredHolding { file, header, .. } = self.holding;
        let _index_reservation = self.memory.reserve_bytes(header.index_bytes).await?;
        let index = {
            let manifest = request.needs_manifest.then_some(&header.manifest);
            // The buffer, the description and its two encodings each hold the manifest.
            let (buffer, _reservation) =
                self.read_ranges(manifest.into_iter().chain([&header.index]).cloned().collect(), 4).await?;
            let manifest = manifest.map(|range| file.get_record(&buffer, range)).transpose()?;
            description.manifest = manifest.map(|bytes| EncodedManifest(bytes.to_vec().into()));
            self.connection.write_message(description).await?;
            decode_index(file.get_record(&buffer, &header.index)?)?
        };
        let [stored, requested, other] =
            [&header.buckets, &request.buckets, &request.other_buckets].map(Section::list_all_numbers);
        let gaps = BucketSet::from_run(0..SECTION_NUMBER_COUNT as u16).compute_difference(&other);
        for gap in gaps.get_runs() {
            let sections = BucketSet::from_run(gap.clone()).compute_intersection(&requested);
            let (Some(first), Some(last)) = (sections.get_runs().first(), sections.get_runs().last()) else {
                continue;
            };
            let skipped = stored.compute_difference(&sections);
            let clip_block = |block: &Block| Block {
                sections: block.sections.start.max(first.start)..block.sections.end.min(last.end),
                is_clipped: block.is_clipped || skipped.intersects_range(&block.sections),
                ..block.clone()
            };
            for stripe in &index {
                for blocks in find_block_ranges(stripe, &sections) {
                    let clipped_blocks = stripe.blocks[blocks.clone()].iter().map(clip_block).collect();
                    self.send_blocks(stripe, blocks, clipped_blocks).await?;
                }
            }
        }
        self.connection.write_message(None::<(Stripe, u32)>).await
    }

    /// The reservation is for `copy_count` copies of the buffer.
    async fn read_ranges(
        &mut self,
        ranges: Vec<Range<u64>>,
        copy_count: usize,
    ) -> Result<(ReadBuffer, Arc<Reservation>)> {
        let (file, requests) = (self.holding.file.clone(), plan_requests(ranges));
        let reservation =
            self.memory.reserve_bytes(copy_count * compute_buffer_cost(count_bytes(&requests))).await?;
        let read = move || file.fill_buffer(ReadBuffer::new(requests));
        Ok((self.holding.file.directory.disk.await_access(reservation.clone(), read).await?, reservation))
    }

    /// Sends the chunks of `blocks` as a stripe of `clipped_blocks`.
    async fn send_blocks(
        &mut self,
        stripe: &Stripe,
        blocks: Range<usize>,
        clipped_blocks: Vec<Block>,
    ) -> Result<()> {
        let columns = 0..self.holding.header.summaries.len();
        let ranges = Vec::from_iter(columns.map(|column| stripe.locate_chunks(column, &blocks)));
        let (buffer, _reservation) = self.read_ranges(ranges.clone(), 1).await?;
        let (mut chunk_offsets, mut digest) = (vec![0], Digest::new(CrcAlgorithm::Crc32Iscsi));
        for (column, range) in ranges.iter().enumerate() {
            let column_offset = chunk_offsets[chunk_offsets.len() - 1];
            for block in blocks.clone() {
                let chunk = stripe.locate_chunks(column, &(block..block + 1));
                self.holding.file.get_record(&buffer, &chunk)?;
                chunk_offsets.push(column_offset + (chunk.end - range.start) as u32);
            }
            digest.update(buffer.get_bytes(range));
        }
        let stripe = Stripe { offset: 0, blocks: clipped_blocks, chunk_offsets };
        self.connection.write_message(Some((stripe, digest.finalize() as u32))).await?;
        for range in &ranges {
            self.connection.write_bytes(buffer.get_bytes(range)).await?;
        }
        Ok(())
    }
}

/// Returns the ranges of consecutive blocks of `stripe` that may have rows of `sections`.
fn find_block_ranges(stripe: &Stripe, sections: &BucketSet) -> Vec<Range<usize>> {
    let mut ranges = Vec::<Range<usize>>::new();
    for index in
        (0..stripe.blocks.len()).filter(|&index| sections.intersects_range(&stripe.blocks[index].sections))
    {
        match ranges.last_mut().filter(|range| range.end == index) {
            Some(range) => range.end += 1,
            None => ranges.push(index..index + 1),
        }
    }
    ranges
}
