//! A second copy of the build rows, grouped by their position in the input and packed as the cache stores them.
//!
//! A *record* is a row whose fingerprint is the upper 48 bits of its hash, followed by the lower 16, its *tag*.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int32Type;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Usage};
use plimsoll_page::{Pages, Partitioning, ValueRange, get_max_partition_count, vectorize};
use plimsoll_protocol::Result;
use plimsoll_spill::{CHUNK_BYTES, read_ahead};

use crate::join::HashJoin;
use crate::join::layout::{HashSplit, RowLayout};
use crate::join::plan::BUILD;
use crate::join::row::{ROW_PADDING_BYTES, Row};
use crate::join::run_index::RunIndex;
use crate::join::table_builder::{MAX_TABLE_ROWS, TableBuilder};
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Output, Source, Step};

pub type Segment = u8;
pub const NO_SEGMENT: Segment = Segment::MAX;
pub type Tag = u16;

/// Wider rows would make the appends of [`APPEND_ROW_COUNT`] records large, and leave room for few in the cache.
const MAX_STRIDE: usize = 256;
const APPEND_ROW_COUNT: usize = 1024;
/// Converting a partition takes this much for each row, besides the packed row: its hash, segment and index.
const CONVERSION_ROW_BYTES: usize = 32;

struct Conversions {
    /// The unclaimed build partitions, resident ones first.
    partitions: VecDeque<usize>,
    /// The lanes that have claimed one. Each claims the next when it is done.
    lane_count: usize,
}

pub struct Segments {
    join: Arc<HashJoin>,
    pub layout: Arc<RowLayout>,
    pub count: usize,
    position_column: usize,
    min_position: i32,
    /// The segments for each position, in units of 2^-32.
    segments_per_position: u64,
    /// One partition for each segment. It holds records instead of pages.
    records: Arc<PartitionedPages>,
    conversions: Mutex<Conversions>,
    /// The segments that are being loaded, with their unclaimed chunks.
    requests: Mutex<VecDeque<(Segment, Range<usize>)>>,
}

impl Segments {
    /// Returns `None` unless the build rows have several positions, and can be copied as bytes.
    pub fn try_new(join: &Arc<HashJoin>) -> Option<Self> {
        let (position_column, context) = (join.sampler.as_ref()?.position_column, &join.context);
        let ranges = join.build_pages.get_statistics().ranges;
        let &ValueRange { min, max, has_nulls } = ranges.get(position_column)?;
        let split = HashSplit { partition_bits: 0, bucket_bits: 0, fingerprint_bits: 64 - Tag::BITS };
        let layout = RowLayout::new(&join.summarize_columns(BUILD, &ranges), split);
        if min >= max || has_nulls || layout.has_addresses() || layout.stride > MAX_STRIDE {
            return None;
        }
        // The write buffers of the segments can use the memory that the cache takes later.
        let (max_count, position_count) =
            (2 * get_max_partition_count(context.memory.get_pool_capacity_bytes()), (max - min + 1) as usize);
        let count = position_count.min(max_count).min(NO_SEGMENT.into());
        let records = PartitionedPages::with_reservation(
            context,
            count,
            context.memory.create_reservation(Usage::State),
        );
        records.make_all_cold();
        Some(Self {
            join: join.clone(),
            layout: Arc::new(layout),
            count,
            position_column,
            min_position: min as i32,
            segments_per_position: ((count as u64) << 32).div_ceil(position_count as u64),
            records,
            conversions: Mutex::new(Conversions {
                partitions: join.list_resident_partitions_first().into(),
                lane_count: 0,
            }),
            requests: Mutex::default(),
        })
    }

    pub fn assign_segments<'a>(&self, positions: &'a ArrayRef) -> impl Iterator<Item = u32> + use<'a> {
        let &Self { min_position, segments_per_position, count, .. } = self;
        positions.as_primitive::<Int32Type>().values().iter().map(move |position| {
            (((u64::from(position.abs_diff(min_position)) * segments_per_position) >> 32) as u32)
                .min(count as u32 - 1)
        })
    }

    pub fn count_rows(&self, segment: Segment) -> u64 {
        self.records.get_size(segment.into()).0
    }

    pub fn request_records(&self, segment: Segment) {
        let chunks = 0..self.records.count_chunks(segment.into());
        self.requests.lock().push_back((segment, chunks));
    }

    /// Whether some requested chunk is unclaimed.
    pub fn has_requests(&self) -> bool {
        self.requests.lock().iter().any(|(_, chunks)| !chunks.is_empty())
    }

    /// Calls `visit` with requested records, a few at a time, until none is left to claim. Other lanes may then still
    /// be reading the chunks that they have claimed.
    pub fn read_requested_records(
        &self,
        output: &mut dyn Output,
        visit: impl Fn(Segment, &[u8]),
    ) -> Result<()> {
        let slice_bytes = APPEND_ROW_COUNT * (self.layout.stride + size_of::<Tag>());
        let chunks = std::iter::from_fn(|| self.claim_chunk()).filter_map(|(segment, index)| {
            Some(self.records.get_chunk(segment.into(), index).transpose()?.map(|chunk| (chunk, segment)))
        });
        read_ahead(chunks, &self.join.context.memory).try_for_each(|read| {
            let (chunk, segment) = read?;
            output.yield_cpu_without_nesting()?;
            chunk.read(|records| {
                records.chunks(slice_bytes).for_each(|records| visit(segment, records));
                Ok(())
            })
        })
    }

    fn claim_chunk(&self) -> Option<(Segment, usize)> {
        let mut requests = self.requests.lock();
        requests.retain(|(_, chunks)| !chunks.is_empty());
        requests.front_mut().and_then(|(segment, chunks)| Some((*segment, chunks.next()?)))
    }

    /// Writes the records that are still in memory, which the cache and later operators use better.
    pub fn spill_records(&self) -> Result<()> {
        (0..self.count).try_for_each(|segment| self.records.spill_partition(segment))
    }

    fn try_reserve_conversion(&self, partition: usize) -> Option<Reservation> {
        let row_count = self.join.build_pages.get_size(partition).0;
        let mut reservation = self.join.context.memory.create_reservation(Usage::Stream);
        let bytes = row_count as usize * (self.layout.stride + CONVERSION_ROW_BYTES);
        (row_count <= MAX_TABLE_ROWS && reservation.try_grow_revoking(bytes + bytes.min(CHUNK_BYTES)))
            .then_some(reservation)
    }

    /// Makes room by spilling build pages and records, which may be too small for the pool to revoke. All of them are
    /// spilled anyway before the cache is used.
    fn reserve_conversion_by_spilling(&self, partition: usize) -> Result<Option<Reservation>> {
        loop {
            let reservation = self.try_reserve_conversion(partition);
            if reservation.is_some()
                || self.join.build_pages.spill_victim()? == 0 && self.records.spill_victim()? == 0
            {
                return Ok(reservation);
            }
        }
    }

    fn claim_partition(&self) -> Option<usize> {
        let mut conversions = self.conversions.lock();
        conversions.partitions.pop_front().inspect(|_| conversions.lane_count += 1)
    }

    /// Leaves a claimed partition to the other converting lanes. Returns `false` if there is none.
    fn try_requeue_partition(&self, partition: usize) -> bool {
        let mut conversions = self.conversions.lock();
        let has_other_lane = conversions.lane_count > 1;
        if has_other_lane {
            conversions.lane_count -= 1;
            conversions.partitions.push_front(partition);
        }
        has_other_lane
    }

    /// Appends the rows of a build partition to their segments.
    fn convert_partition(
        &self,
        partition: usize,
        _reservation: Reservation,
        output: &mut dyn Output,
    ) -> Result<()> {
        let HashJoin { plan, build_pages, .. } = &*self.join;
        let (row_count, stride) = (build_pages.get_size(partition).0, self.layout.stride);
        let mut builder = TableBuilder::with_capacity(&self.layout, row_count as usize);
        let mut segments = Vec::with_capacity(row_count as usize);
        for chunk in build_pages.read_chunks(partition) {
            chunk?.decode(&plan.sides[BUILD].types, |batch| {
                builder.push(&batch, &plan.sides[BUILD].hash_keys(&batch));
                segments.extend(self.assign_segments(&batch.columns[self.position_column]));
                output.yield_cpu_without_nesting()
            })?;
        }
        let (rows, hashes) = builder.into_rows();
        (RunIndex::build(
            &hashes,
            HashSplit::new(self.join.get_radix().get_used_bits(), row_count, true),
            true,
        )
        .list_duplicate_rows())
        .for_each(|&row| segments[row as usize] = self.count as u32);
        let (partitioning, record_bytes) =
            (Partitioning::new(&segments, self.count), stride + size_of::<Tag>());
        let mut records = vec![0; APPEND_ROW_COUNT * record_bytes + ROW_PADDING_BYTES];
        for segment in 0..self.count {
            for indexes in
                partitioning.get_all_rows()[partitioning.get_range(segment)].chunks(APPEND_ROW_COUNT)
            {
                vectorize! {
                    let (rows, hashes, records, stride) = (&rows[..], &hashes[..], &mut records[..], stride);
                    for (&index, start) in indexes.iter().zip((0..).step_by(record_bytes)) {
                        let (index, record) = (index as usize, &mut records[start..]);
                        // SAFETY: the builder wrote a row of `stride` bytes at each index, and padded the buffer.
                        unsafe { Row::new(rows.as_ptr().add(index * stride)).copy_to(stride, record) };
                        record[stride..][..size_of::<Tag>()].copy_from_slice(&(hashes[index] as Tag).to_le_bytes());
                    }
                }
                let pages =
                    Pages { bytes: &records[..indexes.len() * record_bytes], row_count: indexes.len() };
                self.records.append_pages(segment, pages, 0)?;
            }
        }
        Ok(())
    }
}

/// Converts the build partitions, and spills them. It emits nothing. A lane that is refused memory stops, since the
/// other lanes' conversions may hold it. Only the last lane omits a partition from the segments for that reason.
impl Source for Segments {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let Some(partition) = self.claim_partition() else { return Ok(Step::Finished) };
        let reservation = match self.try_reserve_conversion(partition) {
            None if self.try_requeue_partition(partition) => return Ok(Step::Finished),
            None => self.reserve_conversion_by_spilling(partition)?,
            reservation => reservation,
        };
        if let Some(reservation) = reservation {
            self.convert_partition(partition, reservation, output)?;
        }
        self.conversions.lock().lane_count -= 1;
        self.join.build_pages.spill_partition(partition).map(|()| Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.join.build_pages.get_max_row_bytes()
    }
}
