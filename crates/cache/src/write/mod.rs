//! Sorts the rows of one fill, and writes them as a holding.
//!
//! Arriving rows are partitioned by aligned ranges of section numbers, into pages that can spill. Each step then sorts a
//! few partitions in memory. If that memory is refused, it partitions them again by their sort keys, until they fit in scratch.

mod file_writer;
mod order;
mod router;

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Relaxed};
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, AsArray, Int64Array, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Int32Type};
use plimsoll_memory::Reservation;
use plimsoll_operators::pipeline::{Operator, Output, Source, Step};
use plimsoll_operators::{Context, PartitionedPages};
use plimsoll_page::{
    Batch, Column, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Partitioning, decode_batches, get_decoded_width,
    get_max_partition_count,
};
use plimsoll_protocol::cache::piece::{
    BucketSet, ColumnId, EncodedManifest, MAX_FILE_ROW_COUNT, MAX_SEGMENT_FILE_COUNT,
};
use plimsoll_protocol::{Result, bail};

use self::file_writer::{FileWriter, StripeBuilder};
use self::order::{
    SORT_BYTES_PER_ROW, SortKeys, get_section_numbers, get_system_column, split_at_aligned_sections,
};
pub use self::router::SegmentRouter;
use crate::format::{SECTION_NUMBER_COUNT, SYSTEM_COLUMN_COUNT, Section, SystemColumn};
use crate::{PartitionCache, cache_error};

/// Few rows are spread.
const MAX_SPREAD_PARTITION_COUNT: usize = 4;
const NO_PARTITION: u8 = u8::MAX;
/// A step combines partitions up to this many rows, which then make one stripe.
const MAX_STEP_ROW_COUNT: u64 = 48 << 10;
/// The memory in which rows are sorted without a reservation, and the most with one.
const SORT_SCRATCH_BYTES: usize = 2 << 20;
const MAX_SORT_BYTES: usize = 32 << 20;
/// With this many columns, the headers, null bitmaps and rounding of a batch's arrays may take as much as their values.
const OVERHEAD_COLUMN_COUNT: usize = 32;
const RECURSION_BITS: u32 = 4;

pub struct FillSpec {
    pub manifest: EncodedManifest,
    pub columns: Vec<ColumnId>,
    /// By column.
    pub types: Vec<DataType>,
    /// The indexes of the layout's key columns, in an order that is the same in every fill.
    pub keys: Vec<usize>,
    /// The buckets that this worker stores.
    pub buckets: BucketSet,
    /// Whether a read may filter out deleted rows.
    pub stores_positions: bool,
}

/// As an [`Operator`], it takes batches of [`FillSpec::columns`], the `Int32` file index, the `Int64` position and the `Int32`
/// section number, in any order. Once its input is known to be complete, it runs as a [`Source`], which emits nothing and
/// whose last step publishes the holding. Dropping it earlier leaves nothing.
pub struct CacheWriter {
    spec: FillSpec,
    context: Arc<Context>,
    /// Of the table's and the system columns.
    types: Vec<DataType>,
    /// By section number.
    partitions: Vec<u8>,
    _partitions_reservation: Reservation,
    /// By partition.
    first_sections: Vec<u16>,
    pages: Arc<PartitionedPages>,
    /// The partitions of each step.
    steps: OnceLock<Vec<Range<usize>>>,
    started_step_count: AtomicUsize,
    finished_step_count: AtomicUsize,
    file: FileWriter,
}

impl CacheWriter {
    pub fn new(cache: &Arc<PartitionCache>, context: &Arc<Context>, spec: FillSpec) -> Result<Arc<Self>> {
        if cache.get_status().capacity_bytes == 0 && !spec.buckets.is_empty() {
            return Err(cache_error!(Failed, "it is off"));
        }
        let mut reservation = context.reservation.create_sibling();
        // Nothing has been borrowed yet, so the execution's minimum covers it.
        _ = reservation.try_grow_guaranteed(SECTION_NUMBER_COUNT);
        let (mut partitions, mut first_sections) = (vec![NO_PARTITION; SECTION_NUMBER_COUNT], Vec::new());
        let pool_partition_count = get_max_partition_count(context.memory.get_pool_capacity_bytes());
        for (section, max_count) in
            [(Section::Natural, pool_partition_count / 2), (Section::Spread, MAX_SPREAD_PARTITION_COUNT)]
        {
            let numbers = Vec::from_iter(section.list_numbers(&spec.buckets).iterate_buckets());
            let group_numbers =
                |shift: u32| numbers.chunk_by(move |left, right| left >> shift == right >> shift);
            let shift = (0..u16::BITS).find(|&shift| group_numbers(shift).count() <= max_count);
            for group in group_numbers(shift.expect("the largest shift leaves one group")) {
                group.iter().for_each(|&number| partitions[usize::from(number)] = first_sections.len() as u8);
                first_sections.push(group[0]);
            }
        }
        let types = [&spec.types[..], &[DataType::Int32, DataType::Int32, DataType::Int64]].concat();
        Ok(Arc::new(Self {
            context: context.clone(),
            pages: PartitionedPages::new(context, first_sections.len()),
            file: FileWriter::new(cache, context, spec.columns.len() + SYSTEM_COLUMN_COUNT),
            spec,
            types,
            partitions,
            _partitions_reservation: reservation,
            first_sections,
            steps: OnceLock::new(),
            started_step_count: AtomicUsize::new(0),
            finished_step_count: AtomicUsize::new(0),
        }))
    }

    fn plan_steps(&self) -> Vec<Range<usize>> {
        let fits = |partitions: &Range<usize>| {
            let (row_count, bytes) = self.measure_partitions(&self.pages, partitions.clone());
            row_count <= MAX_STEP_ROW_COUNT && bytes <= MAX_SORT_BYTES / 2
        };
        let mut steps = Vec::new();
        if let count @ 1.. = self.first_sections.len() {
            split_at_aligned_sections(
                0..count,
                &|partition| self.first_sections[partition],
                &fits,
                &mut steps,
            );
        }
        steps
    }

    /// Returns the row count of `partitions`, and the memory that sorting them takes.
    fn measure_partitions(&self, pages: &PartitionedPages, partitions: Range<usize>) -> (u64, usize) {
        let sizes = partitions.map(|partition| pages.get_size(partition));
        let (row_count, string_bytes) = sizes.fold((0, 0), |sums, size| (sums.0 + size.0, sums.1 + size.1));
        let row_bytes: usize = self.types.iter().map(get_decoded_width).sum();
        let bytes = row_count as usize * row_bytes + string_bytes as usize;
        let overhead_bytes = (bytes * self.types.len() / OVERHEAD_COLUMN_COUNT).min(2 * bytes);
        (row_count, bytes + overhead_bytes + row_count as usize * SORT_BYTES_PER_ROW)
    }

    fn write_partitions(
        &self,
        pages: &PartitionedPages,
        partitions: Range<usize>,
        builder: &mut StripeBuilder,
        output: &mut dyn Output,
    ) -> Result<()> {
        let (row_count, bytes) = self.measure_partitions(pages, partitions.clone());
        if row_count == 0 {
            return Ok(());
        }
        output.yield_cpu()?;
        let mut reservation = self.context.reservation.create_sibling();
        if bytes <= MAX_SORT_BYTES && reservation.try_grow_revoking(bytes.saturating_sub(SORT_SCRATCH_BYTES))
        {
            let batches = self.load_partitions(pages, partitions)?;
            return self.write_sorted_rows(&self.sort_batches(batches)?, builder);
        }
        let children = self.split_partitions(pages, partitions, output)?;
        (0..1 << RECURSION_BITS)
            .try_for_each(|child| self.write_partitions(&children, child..child + 1, builder, output))
    }

    /// Moves the rows of `partitions` to partitions of consecutive ranges of sort keys.
    fn split_partitions(
        &self,
        pages: &PartitionedPages,
        partitions: Range<usize>,
        output: &mut dyn Output,
    ) -> Result<Arc<PartitionedPages>> {
        let (mut min, mut max) = (u128::MAX, 0);
        for chunk in partitions.clone().flat_map(|partition| pages.read_chunks(partition)) {
            chunk?.decode(&self.types, |batch| {
                for key in SortKeys::new(std::slice::from_ref(&batch), &self.spec.keys).iterate_keys() {
                    (min, max) = (min.min(key), max.max(key));
                }
                output.yield_cpu()
            })?;
        }
        if min >= max {
            bail!(Internal, "a fill of the partition cache has several rows of one file and position");
        }
        // Leading bits keep the boundaries of blocks aligned.
        let shift = ((min ^ max).ilog2() + 1).saturating_sub(RECURSION_BITS);
        let children = PartitionedPages::new(&self.context, 1 << RECURSION_BITS);
        for partition in partitions {
            pages.drain_batches(partition, &self.types, |batch| {
                let keys = SortKeys::new(std::slice::from_ref(&batch), &self.spec.keys);
                let targets = Vec::from_iter(
                    keys.iterate_keys().map(|key| (key >> shift) as u32 % (1 << RECURSION_BITS)),
                );
                children.append_partitioned(&batch, &Partitioning::new(&targets, 1 << RECURSION_BITS))?;
                output.yield_cpu()
            })?;
        }
        Ok(children)
    }

    /// Removes the rows of `partitions`. It combines their small buffers, whose batches would be mostly overhead.
    fn load_partitions(&self, pages: &PartitionedPages, partitions: Range<usize>) -> Result<Vec<Batch>> {
        let (mut batches, mut pending) = (Vec::new(), Vec::with_capacity(MAX_BATCH_BYTES));
        let mut decode_pages = |bytes: &[u8]| {
            decode_batches(&self.types, bytes).try_for_each(|batch| batch.map(|batch| batches.push(batch)))
        };
        for partition in partitions {
            for chunk in pages.read_chunks(partition) {
                chunk?.read(|bytes| {
                    if bytes.len() > MAX_BATCH_BYTES / 2 {
                        return decode_pages(bytes);
                    }
                    pending.extend_from_slice(bytes);
                    if pending.len() > MAX_BATCH_BYTES / 2 {
                        decode_pages(&pending)?;
                        pending.clear();
                    }
                    Ok(())
                })?;
            }
            pages.discard(partition);
        }
        decode_pages(&pending)?;
        Ok(batches)
    }

    /// Returns the stored columns of `batches`, which are not empty, in order.
    fn sort_batches(&self, mut batches: Vec<Batch>) -> Result<Batch> {
        let rows = UInt32Array::from(SortKeys::new(&batches, &self.spec.keys).sort_rows());
        let column_count = self.spec.columns.len() + SYSTEM_COLUMN_COUNT;
        let mut columns = Vec::with_capacity(column_count);
        if !self.spec.stores_positions {
            batches.iter_mut().for_each(|batch| batch.columns.truncate(column_count - 1));
            columns.push(Arc::new(Int64Array::from(vec![0; rows.len()])) as ArrayRef);
        }
        // One column fits in the CPU's cache, into which its concatenation brings it.
        for column in (0..column_count - columns.len()).rev() {
            let arrays = Vec::from_iter(batches.iter().map(|batch| &*batch.columns[column]));
            let array = concat(&arrays)?;
            batches.iter_mut().for_each(|batch| batch.columns.truncate(column));
            columns.push(take(&array, &rows, None)?);
        }
        columns.reverse();
        Ok(Batch::new(columns, rows.len()))
    }

    fn write_sorted_rows(&self, batch: &Batch, builder: &mut StripeBuilder) -> Result<()> {
        let sections = &batch.columns[self.spec.columns.len() + SystemColumn::SectionNumber as usize];
        let (sections, mut parts) = (sections.as_primitive::<Int32Type>().values(), Vec::new());
        let max_row_count =
            (MAX_BATCH_BYTES * batch.row_count / batch.get_decoded_bytes()).clamp(1, MAX_BATCH_ROWS);
        let get_section = |row: usize| sections[row] as u16;
        split_at_aligned_sections(
            0..batch.row_count,
            &get_section,
            &|part| part.len() <= max_row_count,
            &mut parts,
        );
        for mut part in parts {
            while !part.is_empty() {
                let row_count = part.len() / part.len().div_ceil(max_row_count);
                for block in batch.slice(part.start..part.start + row_count).split_to_limits() {
                    let end = part.start + block.row_count;
                    self.file.append_block(
                        builder,
                        &block,
                        get_section(part.start)..get_section(end - 1) + 1,
                    )?;
                    part.start = end;
                }
            }
        }
        Ok(())
    }
}

impl Operator for CacheWriter {
    fn push(&self, mut batch: Batch, _: &mut dyn Output) -> Result<()> {
        batch.columns[self.spec.columns.len()..].rotate_right(1);
        if batch.bound_row_bytes() > MAX_BATCH_BYTES
            && let Some(bytes) = batch.compute_row_bytes().into_iter().find(|&bytes| bytes > MAX_BATCH_BYTES)
        {
            return Err(cache_error!(QuotaExceeded, "a row of {bytes} bytes exceeds {MAX_BATCH_BYTES}"));
        }
        for (column, limit) in [
            (SystemColumn::FileIndex, MAX_SEGMENT_FILE_COUNT as u64),
            (SystemColumn::Position, MAX_FILE_ROW_COUNT),
        ] {
            let range = Column::from_array(get_system_column(&batch, column)).compute_range();
            if range.has_nulls || range.min < 0 || range.max >= limit.into() {
                return Err(cache_error!(
                    QuotaExceeded,
                    "file indexes or positions of {range:?} exceed {limit}"
                ));
            }
        }
        let get_partition = |&number: &i32| u32::from(self.partitions[number as usize]);
        let partitions = Vec::from_iter(get_section_numbers(&batch).iter().map(get_partition));
        if partitions.contains(&NO_PARTITION.into()) {
            bail!(Internal, "a fill of the partition cache has received a row of another worker's bucket");
        }
        self.pages.append_partitioned(&batch, &Partitioning::new(&partitions, self.first_sections.len()))
    }
}

impl Source for CacheWriter {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let steps = self.steps.get_or_init(|| self.plan_steps());
        let Some(partitions) = steps.get(self.started_step_count.fetch_add(1, Relaxed)) else {
            return Ok(Step::Finished);
        };
        let mut builder = StripeBuilder::default();
        self.write_partitions(&self.pages, partitions.clone(), &mut builder, output)?;
        self.file.write_stripe(builder)?;
        if self.finished_step_count.fetch_add(1, AcqRel) + 1 == steps.len() {
            let (statistics, row_count) = (self.pages.get_statistics(), self.file.get_row_count());
            if row_count != statistics.row_count {
                bail!(
                    Internal,
                    "a fill of the partition cache wrote {row_count} of {} rows",
                    statistics.row_count
                );
            }
            self.file.publish_file(&self.spec, statistics.max_row_bytes)?;
        }
        Ok(Step::Continue)
    }

    /// A step holds the rows that it sorts, a block, and a stripe both as chunks and in its buffer.
    fn get_max_row_bytes(&self) -> usize {
        MAX_BATCH_BYTES
    }
}
