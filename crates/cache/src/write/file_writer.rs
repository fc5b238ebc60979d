//! Writes sorted blocks to a holding's file, and publishes it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use parking_lot::Mutex;
use plimsoll_memory::audit::Owner;
use plimsoll_operators::{Context, PartitionedPages};
use plimsoll_page::{Batch, Pages};
use plimsoll_protocol::Result;

use super::FillSpec;
use crate::disk::PendingAccess;
use crate::file::{CacheFile, compute_buffer_cost};
use crate::format::{
    ALIGNMENT, Block, CHECKSUM_BYTES, ColumnSummary, Header, MAX_INDEX_BYTES, MAX_STRIPE_BYTES, Stripe,
    encode_metadata,
};
use crate::{PartitionCache, cache_error, coding};

const MAX_PENDING_WRITE_COUNT: usize = 3;

/// The blocks of one lane that have not been written yet.
#[derive(Default)]
pub struct StripeBuilder {
    blocks: Vec<Block>,
    /// By block and then by column. A summary counts only the decoded bytes.
    chunks: Vec<Vec<(Box<[u8]>, ColumnSummary)>>,
    byte_count: usize,
}

pub struct FileWriter {
    cache: Arc<PartitionCache>,
    context: Arc<Context>,
    file: Arc<CacheFile>,
    /// The encoded [`Stripe`]s, as the content of one partition, which can spill.
    index: Arc<PartitionedPages>,
    index_bytes: AtomicUsize,
    row_count: AtomicUsize,
    summaries: Mutex<Vec<ColumnSummary>>,
    pending_writes: Mutex<VecDeque<PendingAccess<()>>>,
}

impl FileWriter {
    pub fn new(cache: &Arc<PartitionCache>, context: &Arc<Context>, column_count: usize) -> Self {
        Self {
            cache: cache.clone(),
            context: context.clone(),
            file: Owner::WORKER.run(|| CacheFile::new(&cache.directory, rand::random())),
            index: PartitionedPages::new(context, 1),
            index_bytes: AtomicUsize::new(0),
            row_count: AtomicUsize::new(0),
            summaries: Mutex::new(vec![ColumnSummary::EMPTY; column_count]),
            pending_writes: Mutex::default(),
        }
    }

    pub fn get_row_count(&self) -> u64 {
        self.row_count.load(Relaxed) as u64
    }

    /// The rows of `batch` are sorted, and follow those of `builder`.
    pub fn append_block(
        &self,
        builder: &mut StripeBuilder,
        batch: &Batch,
        sections: Range<u16>,
    ) -> Result<()> {
        let (mut chunks, mut byte_count, mut content) =
            (Vec::with_capacity(batch.columns.len()), 0, Vec::new());
        for (column, array) in batch.columns.iter().enumerate() {
            content.clear();
            let range = coding::encode_chunk(array, &mut content)?;
            byte_count += content.len() + CHECKSUM_BYTES;
            chunks.push((
                content[..].into(),
                ColumnSummary::new(range, batch.select_columns(&[column]).get_decoded_bytes()),
            ));
        }
        // Chunks of a few bytes take more memory than their content.
        let list_bytes = builder.chunks.len() * size_of_val(&*chunks);
        if builder.byte_count + list_bytes + byte_count > MAX_STRIPE_BYTES {
            self.write_stripe(std::mem::take(builder))?;
        }
        builder.blocks.push(Block { sections, row_count: batch.row_count as u16, is_clipped: false });
        builder.chunks.push(chunks);
        builder.byte_count += byte_count;
        Ok(())
    }

    pub fn write_stripe(&self, StripeBuilder { blocks, chunks, byte_count }: StripeBuilder) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        let mut buffer = self.cache.allocate_buffer(&self.file, byte_count, None)?;
        let mut stripe = Stripe { offset: buffer.get_end(), blocks, chunk_offsets: vec![0] };
        for column in 0..chunks[0].len() {
            let (start, mut summary) = (buffer.get_end(), ColumnSummary::EMPTY);
            for (content, chunk_summary) in chunks.iter().map(|block| &block[column]) {
                stripe.chunk_offsets.push((buffer.append_record(content).end - stripe.offset) as u32);
                summary.include_summary(chunk_summary);
            }
            summary.scratch_bytes += (buffer.get_end() - start) as usize;
            self.summaries.lock()[column].include_summary(&summary);
        }
        drop(chunks);
        self.append_to_index(&stripe)?;

        let (disk, file) = (&self.cache.directory.disk, self.file.clone());
        let mut reservation = self.context.reservation.create_sibling();
        let is_reserved = reservation.try_grow(compute_buffer_cost(byte_count.next_multiple_of(ALIGNMENT)));
        let mut write = disk.start_access(Some(Arc::new(reservation)), move || file.write_buffer(buffer))?;
        if !is_reserved {
            return write.wait_for_result(disk);
        }
        // The write frees its buffer, so only the disk keeps the reservation.
        write.reservation = None;
        self.pending_writes.lock().push_back(write);
        self.wait_for_writes(MAX_PENDING_WRITE_COUNT)
    }

    fn append_to_index(&self, stripe: &Stripe) -> Result<()> {
        let bytes = stripe.measure_heap_bytes();
        if self.index_bytes.fetch_add(bytes, Relaxed) + bytes > MAX_INDEX_BYTES {
            return Err(cache_error!(
                QuotaExceeded,
                "the index of one segment exceeds {MAX_INDEX_BYTES} bytes"
            ));
        }
        self.row_count
            .fetch_add(stripe.blocks.iter().map(|block| usize::from(block.row_count)).sum(), Relaxed);
        self.index.append_pages(0, Pages { bytes: &encode_metadata(stripe), row_count: 1 }, 0)
    }

    /// Waits until at most `max_count` writes are pending.
    fn wait_for_writes(&self, max_count: usize) -> Result<()> {
        let pop_write =
            || Some(self.pending_writes.lock()).filter(|writes| writes.len() > max_count)?.pop_front();
        std::iter::from_fn(pop_write).try_for_each(|write| write.wait_for_result(&self.cache.directory.disk))
    }

    /// Every call of [`Self::write_stripe`] must have succeeded.
    pub fn publish_file(&self, spec: &FillSpec, max_row_bytes: usize) -> Result<()> {
        self.wait_for_writes(0)?;
        let mut index = Vec::new();
        while let Some(chunk) = self.index.pop_chunk(0)? {
            chunk.read(|stripes| {
                index.extend_from_slice(stripes);
                Ok(())
            })?;
        }
        self.context.check_revocations()?;
        let header = Header {
            segment_id: spec.manifest.compute_segment_id(),
            columns: spec.columns[..].into(),
            summaries: self.summaries.lock().clone(),
            buckets: spec.buckets.clone(),
            is_second_replica: false,
            filled_at: SystemTime::now(),
            row_count: self.get_row_count(),
            max_row_bytes,
            manifest: 0..0,
            index: 0..0,
            index_bytes: self.index_bytes.load(Relaxed),
        };
        let file = self.file.clone();
        let (buffer, header) = self.cache.build_footer(&file, &spec.manifest.0, &index, header, None)?;
        self.cache.directory.disk.run_access(move || file.write_buffer(buffer))?;
        self.cache.publish_holding(&self.file, &header, SystemTime::now())
    }
}
