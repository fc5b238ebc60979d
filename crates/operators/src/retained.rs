//! Rows that outlive their execution: see [`plimsoll_protocol::retention`]. They are all on disk, and so is their index.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::audit::Owner;
use plimsoll_page::{Batch, Partitioning, get_destination, hash_rows};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::BucketSet;
use plimsoll_protocol::retention::{BUCKETS_PER_SLICE, SLICE_COUNT, get_slice_buckets};
use plimsoll_spill::{CHUNK_BYTES, Chunk, ExtentQueue, read_ahead};

use crate::pipeline::{Operator, Output, Source, Step};
use crate::{Context, PartitionedPages};

/// The slices that are read in turn, which keeps the rows near the order in which they were written.
const OPEN_SLICE_COUNT: usize = 16;
const CHUNKS_PER_STEP: usize = 8;

#[derive(Clone, Default)]
pub struct RetainedRows {
    /// Each chunk has its slice and its row count. The slices ascend.
    chunks: ExtentQueue<2>,
    /// Without keys, all rows are in slice 0, and every reader gets them all.
    keys: Option<Vec<usize>>,
    max_row_bytes: usize,
    pub row_count: u64,
    pub byte_count: u64,
}

fn hash_keys(batch: &Batch, keys: &[usize]) -> Vec<u64> {
    hash_rows(keys.iter().map(|&column| &batch.columns[column]), batch.row_count)
}

/// Takes rows as an operator. As a source it then emits nothing, but writes what is still in memory.
pub struct RetainedWriter {
    context: Arc<Context>,
    keys: Option<Vec<usize>>,
    /// By slice, or without keys by lane.
    pages: Arc<PartitionedPages>,
    /// The partitions of `pages` that are not yet in the rows.
    state: Mutex<(std::ops::Range<usize>, RetainedRows)>,
}

impl RetainedWriter {
    /// The files of `context` must hold nothing else, since they are freed only as a whole.
    pub fn new(context: &Arc<Context>, keys: Option<Vec<usize>>) -> Arc<Self> {
        let partition_count = if keys.is_some() { SLICE_COUNT } else { context.lane_count };
        let pages = PartitionedPages::new(context, partition_count);
        pages.make_all_cold();
        let state = Mutex::new((0..partition_count, RetainedRows::default()));
        Arc::new(Self { context: context.clone(), keys, pages, state })
    }

    /// Must follow the last step.
    pub fn finish_rows(&self) -> Arc<RetainedRows> {
        // The worker's budget for the spill index pays for this copy.
        Owner::WORKER.run(|| {
            Arc::new(RetainedRows {
                keys: self.keys.clone(),
                max_row_bytes: self.pages.get_max_row_bytes(),
                byte_count: self.context.spill_space.get_written_bytes(),
                ..self.state.lock().1.clone()
            })
        })
    }
}

impl Operator for RetainedWriter {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let partitions = if let Some(keys) = &self.keys {
            let get_slice = |hash| get_destination(hash, SLICE_COUNT as u32);
            let partitioning = Partitioning::from_hashes(&hash_keys(&batch, keys), SLICE_COUNT, get_slice);
            self.pages.append_partitioned(&batch, &partitioning)?;
            0..SLICE_COUNT
        } else {
            self.pages.append_batch(output.get_lane(), &batch)?;
            output.get_lane()..output.get_lane() + 1
        };
        // Spare memory would only postpone the writes until no computation overlaps them.
        partitions
            .filter(|&partition| self.pages.get_resident_bytes(partition) > CHUNK_BYTES * 3 / 4)
            .try_for_each(|partition| self.pages.spill_partition(partition))
    }
}

impl Source for RetainedWriter {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if output.get_lane() > 0 {
            return Ok(Step::Finished);
        }
        let ((partitions, rows), space) = (&mut *self.state.lock(), &self.context.spill_space);
        if partitions.start == partitions.end {
            return rows.chunks.merge_roots(space).map(|()| Step::Finished);
        }
        match self.pages.pop_chunk(partitions.start)? {
            Some(chunk) => {
                let slice = if self.keys.is_some() { partitions.start } else { 0 };
                rows.row_count += chunk.get_row_count() as u64;
                rows.chunks.push_back(space, chunk.to_extent(space)?, [slice, chunk.get_row_count()])?;
            }
            None => partitions.start += 1,
        }
        Ok(Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        0
    }
}

/// The unread chunks of one slice of one output.
struct Cursor {
    output_index: usize,
    slice: usize,
    chunks: ExtentQueue<2>,
}

#[derive(Default)]
struct Cursors {
    open: VecDeque<Cursor>,
    /// Numbers the slices of all outputs.
    next_index: usize,
}

/// Emits the rows of some buckets of some outputs.
pub struct RetainedReader {
    context: Arc<Context>,
    types: Vec<DataType>,
    outputs: Vec<Arc<RetainedRows>>,
    buckets: BucketSet,
    cursors: Mutex<Cursors>,
}

impl RetainedReader {
    pub fn new(
        context: &Arc<Context>,
        types: &[DataType],
        outputs: Vec<Arc<RetainedRows>>,
        buckets: BucketSet,
    ) -> Self {
        Self { context: context.clone(), types: types.to_vec(), outputs, buckets, cursors: Mutex::default() }
    }

    /// Returns the next chunk, with its output's index and its slice.
    fn take_chunk(&self) -> Result<Option<(Arc<Chunk>, [usize; 2])>> {
        let Cursors { open, next_index } = &mut *self.cursors.lock();
        loop {
            while open.len() < OPEN_SLICE_COUNT
                && let Some(rows) = self.outputs.get(*next_index / SLICE_COUNT)
            {
                let (output_index, slice) = (*next_index / SLICE_COUNT, *next_index % SLICE_COUNT);
                *next_index += 1;
                if rows.keys.is_none()
                    || !get_slice_buckets(slice).compute_intersection(&self.buckets).is_empty()
                {
                    let chunks = rows.chunks.select_range(|[other, _]| other.cmp(&slice))?;
                    open.push_back(Cursor { output_index, slice, chunks });
                }
            }
            let Some(mut cursor) = open.pop_front() else { return Ok(None) };
            if let Some((extent, [slice, row_count])) =
                cursor.chunks.pop_front_if(|[other, _]| other == cursor.slice)?
            {
                let output_index = cursor.output_index;
                open.push_back(cursor);
                return Ok(Some((Arc::new(Chunk::from_extent(extent, row_count)), [output_index, slice])));
            }
        }
    }
}

impl Source for RetainedReader {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (chunks, mut step) = (std::iter::from_fn(|| self.take_chunk().transpose()), Step::Finished);
        for read in read_ahead(chunks.take(CHUNKS_PER_STEP), &self.context.memory) {
            let (chunk, [output_index, slice]) = read?;
            let is_read: [bool; BUCKETS_PER_SLICE] = std::array::from_fn(|offset| {
                self.buckets.contains_bucket((slice * BUCKETS_PER_SLICE + offset) as Bucket)
            });
            let filter_keys = self.outputs[output_index].keys.as_ref().filter(|_| is_read.contains(&false));
            chunk.decode(&self.types, |batch| {
                let Some(keys) = filter_keys else { return output.emit(batch) };
                let hashes = hash_keys(&batch, keys);
                let mask = BooleanBuffer::collect_bool(hashes.len(), |row| {
                    is_read[get_destination(hashes[row], BUCKET_COUNT as u32) as usize % BUCKETS_PER_SLICE]
                });
                output.emit({ batch }.filter_rows(&BooleanArray::new(mask, None))?)
            })?;
            step = Step::Continue;
        }
        Ok(step)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.outputs.iter().map(|rows| rows.max_row_bytes).max().unwrap_or(0)
    }
}
