//! Reads some columns of some section numbers from one holding.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Int32Type};
use plimsoll_memory::Reservation;
use plimsoll_page::{CodedBatch, CodedColumn, MAX_BATCH_BYTES, get_decoded_width};
use plimsoll_protocol::Result;
use plimsoll_protocol::cache::piece::BucketSet;

use super::{CacheReader, Index};
use crate::catalog::StoredHolding;
use crate::coding::decode_chunk;
use crate::disk::PendingAccess;
use crate::file::{ReadBuffer, compute_buffer_cost, count_bytes, plan_requests};
use crate::format::{Block, Section, SystemColumn};

fn intersects_range(set: &BucketSet, range: &Range<u16>) -> bool {
    let runs = set.get_runs();
    runs.get(runs.partition_point(|run| run.end <= range.start)).is_some_and(|run| run.start < range.end)
}

/// Returns the first stripe from `start` on that may have rows of `sections`, and the blocks that may.
pub fn find_blocks(index: &Index, start: usize, sections: &BucketSet) -> Option<(usize, Range<usize>)> {
    let (first_run, last_run) = (sections.get_runs().first()?, sections.get_runs().last()?);
    let start =
        start.max(index.stripes.partition_point(|stripe| stripe.get_sections().end <= first_run.start));
    let stripes =
        index.stripes[start..].iter().take_while(|stripe| stripe.get_sections().start < last_run.end);
    stripes.zip(start..).find_map(|(stripe, stripe_index)| {
        let is_needed = |block: &Block| intersects_range(sections, &block.sections);
        Some((
            stripe_index,
            stripe.blocks.iter().position(is_needed)?..stripe.blocks.iter().rposition(is_needed)? + 1,
        ))
    })
}

/// The blocks of one stripe that have not been decoded yet.
struct StripeRead<Bytes> {
    stripe: usize,
    blocks: Range<usize>,
    bytes: Bytes,
}

pub struct Cursor {
    holding: Arc<StoredHolding>,
    index: Arc<Index>,
    /// The index of each in the holding, and in the read unless it is a system column.
    columns: Vec<(usize, Option<usize>)>,
    sections: BucketSet,
    /// The holding's other section numbers.
    other_sections: BucketSet,
    next_stripe: usize,
    pending: Option<StripeRead<PendingAccess<ReadBuffer>>>,
    current: Option<StripeRead<ReadBuffer>>,
}

impl Cursor {
    pub fn new(
        holding: Arc<StoredHolding>,
        index: Arc<Index>,
        columns: Vec<(usize, Option<usize>)>,
        sections: BucketSet,
    ) -> Self {
        let buckets = &holding.header.buckets;
        let other_sections =
            Section::Spread.list_numbers(buckets).compute_union(buckets).compute_difference(&sections);
        Self {
            holding,
            index,
            columns,
            sections,
            other_sections,
            next_stripe: 0,
            pending: None,
            current: None,
        }
    }

    /// Returns the memory that neither its index's nor its read's reservation pays for.
    pub fn measure_unreserved_bytes(&self) -> usize {
        let run_bytes = size_of_val(self.sections.get_runs()) + size_of_val(self.other_sections.get_runs());
        let index_bytes = self.holding.header.index_bytes - self.index.reservation.get_bytes();
        size_of::<Self>() + size_of_val(&*self.columns) + run_bytes + index_bytes
    }

    /// Returns the reservation of the read that has started.
    pub fn get_reserved_bytes(&self) -> usize {
        let reservation = self.pending.as_ref().and_then(|read| read.bytes.reservation.as_deref());
        reservation.map_or(0, Reservation::get_bytes)
    }

    fn get_section_column(&self) -> usize {
        self.holding.header.columns.len() + SystemColumn::SectionNumber as usize
    }

    /// Whether `block` may have rows that the cursor does not emit.
    fn has_other_rows(&self, block: &Block) -> bool {
        block.is_clipped || intersects_range(&self.other_sections, &block.sections)
    }

    /// Starts to read the next stripe, into scratch or else into `reservation`. Returns false if that cannot grow.
    pub fn start_read(&mut self, reader: &CacheReader, mut reservation: Option<Reservation>) -> Result<bool> {
        if self.pending.is_some() {
            return Ok(true);
        }
        let Some((stripe_index, blocks)) = find_blocks(&self.index, self.next_stripe, &self.sections) else {
            return Ok(true);
        };
        let stripe = &self.index.stripes[stripe_index];
        let mut columns = Vec::from_iter(self.columns.iter().map(|&(column, _)| column));
        if stripe.blocks[blocks.clone()].iter().any(|block| self.has_other_rows(block)) {
            columns.push(self.get_section_column());
        }
        columns.sort_unstable();
        let requests = plan_requests(columns.iter().map(|&column| stripe.locate_chunks(column, &blocks)));
        let byte_count = count_bytes(&requests);
        if reservation
            .as_mut()
            .is_some_and(|reservation| !reservation.try_grow(compute_buffer_cost(byte_count)))
        {
            return Ok(false);
        }
        reader.read_bytes.fetch_add(byte_count as u64, Relaxed);
        let (file, buffer) = (self.holding.file.clone(), ReadBuffer::new(requests));
        let bytes = reader
            .cache
            .directory
            .disk
            .start_access(reservation.map(Arc::new), move || file.fill_buffer(buffer))?;
        (self.pending, self.next_stripe) =
            (Some(StripeRead { stripe: stripe_index, blocks, bytes }), stripe_index + 1);
        Ok(true)
    }

    /// Returns the next rows, which are not empty.
    pub fn read_batch(&mut self, reader: &CacheReader) -> Result<Option<CodedBatch>> {
        self.read_block(reader).inspect_err(|error| reader.cache.record_read_error(&self.holding, error))
    }

    fn read_block(&mut self, reader: &CacheReader) -> Result<Option<CodedBatch>> {
        loop {
            while let Some(block) = self.current.as_mut().and_then(|read| read.blocks.next()) {
                if let Some(batch) =
                    self.decode_block(block, &reader.spec.types)?.filter(|batch| batch.row_count > 0)
                {
                    return Ok(Some(batch));
                }
            }
            self.current = None;
            self.start_read(reader, None)?;
            let Some(StripeRead { stripe, blocks, bytes }) = self.pending.take() else { return Ok(None) };
            self.start_read(reader, Some(reader.context.reservation.create_sibling()))?;
            self.current = Some(StripeRead {
                stripe,
                blocks,
                bytes: bytes.wait_for_result(&reader.cache.directory.disk)?,
            });
        }
    }

    fn decode_block(&self, block: usize, types: &[DataType]) -> Result<Option<CodedBatch>> {
        let read = self.current.as_ref().expect("the block's stripe has been read");
        let stripe = &self.index.stripes[read.stripe];
        let (sections, row_count) =
            (&stripe.blocks[block].sections, usize::from(stripe.blocks[block].row_count));
        if !intersects_range(&self.sections, sections) {
            return Ok(None);
        }
        let decode_column = |&(column, index): &(usize, Option<usize>)| {
            let chunk = self
                .holding
                .file
                .get_record(&read.bytes, &stripe.locate_chunks(column, &(block..block + 1)))?;
            let is_position = column == self.holding.header.columns.len() + SystemColumn::Position as usize;
            let system_type = if is_position { &DataType::Int64 } else { &DataType::Int32 };
            let data_type = index.map_or(system_type, |index| &types[index]);
            let column = decode_chunk(chunk, data_type, row_count)?;
            // The scratch is for the decoded size of a block, which the codes of many narrow columns would exceed.
            let is_too_wide = get_decoded_width(data_type) < size_of::<u32>()
                && size_of::<u32>() * row_count * types.len() > MAX_BATCH_BYTES;
            Ok(if is_too_wide { CodedColumn::Array(column.to_array()) } else { column })
        };
        let batch =
            CodedBatch::new(self.columns.iter().map(decode_column).collect::<Result<_>>()?, row_count);
        if !self.has_other_rows(&stripe.blocks[block]) {
            return Ok(Some(batch));
        }
        let numbers = decode_column(&(self.get_section_column(), None))?.to_array();
        let (numbers, mut mask) = (numbers.as_primitive::<Int32Type>().values(), vec![false; row_count]);
        let find_row = |number: u16| {
            numbers.partition_point(|&other| other < number.clamp(sections.start, sections.end).into())
        };
        self.sections
            .get_runs()
            .iter()
            .for_each(|run| mask[find_row(run.start)..find_row(run.end)].fill(true));
        Ok(Some(batch.retain_rows(&BooleanBuffer::collect_bool(row_count, |row| mask[row])).compact()))
    }
}
