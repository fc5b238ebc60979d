//! The layout of a holding's file.
//!
//! ```text
//! file   = stripe* manifest index header padding header_offset:u64 header_end:u64
//! stripe = the chunk of each block in the first column, then in the second, ...
//! ```
//!
//! Rows are ordered by section number, key hash, file index and position, so every fill of a bucket stores its rows in the
//! same order. A *block* is the rows of one batch, and a *chunk* is one [coded](crate::coding) column of it. A *stripe* is
//! the consecutive blocks of one write. Blocks and stripes span small buckets, and end at multiples of the highest possible
//! power of two, so that an aligned range of buckets consists of whole ones in every segment.
//!
//! Each chunk, the manifest, the index and the header is a *record*, which ends in a checksum of its content, its offset and
//! the random number in the file's name. So a torn file, or a block of another file, is detected without any `fsync`.

use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{ValueRange, mix};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::{BucketSet, ColumnId, SegmentId};
use serde::{Deserialize, Serialize};

use crate::cache_error;

/// Raise it whenever the layout, a coding, the page format or the order of rows changes. Other files are deleted.
pub const FORMAT_VERSION: u32 = 5;
/// The alignment of addresses, offsets and lengths that direct I/O requires.
pub const ALIGNMENT: usize = 4096;
pub const CHECKSUM_BYTES: usize = 4;
pub const TRAILER_BYTES: usize = size_of::<[u64; 2]>();
pub const MAX_STRIPE_BYTES: usize = 1 << 20;
/// The most memory of one decoded index. It suffices for about 100 million narrow rows, or 4 GB of wide ones.
pub const MAX_INDEX_BYTES: usize = 1 << 20;
pub const SECTION_NUMBER_COUNT: usize = 2 * BUCKET_COUNT;

/// A row's *section number* is its bucket, plus [`BUCKET_COUNT`] if it is spread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    /// The rows whose bucket follows from their key.
    Natural,
    Spread,
}

impl Section {
    /// Returns the numbers of both sections of `buckets`.
    pub(crate) fn list_all_numbers(buckets: &BucketSet) -> BucketSet {
        Self::Spread.list_numbers(buckets).compute_union(buckets)
    }

    pub(crate) fn list_numbers(self, buckets: &BucketSet) -> BucketSet {
        let shift_run = |run: &Range<u16>| run.start + BUCKET_COUNT as u16..run.end + BUCKET_COUNT as u16;
        match self {
            Self::Natural => buckets.clone(),
            Self::Spread => BucketSet::from_runs(buckets.get_runs().iter().map(shift_run)),
        }
    }
}

/// The columns that follow those of the table.
#[derive(Clone, Copy)]
pub enum SystemColumn {
    SectionNumber,
    FileIndex,
    /// It orders the rows. It is stored as 0 unless [`crate::FillSpec::stores_positions`].
    Position,
}

pub const SYSTEM_COLUMN_COUNT: usize = SystemColumn::Position as usize + 1;

/// The part of a file's metadata that stays in memory.
#[derive(Clone, Serialize, Deserialize)]
pub struct Header {
    pub segment_id: SegmentId,
    pub columns: Arc<[ColumnId]>,
    /// By stored column.
    pub summaries: Vec<ColumnSummary>,
    pub buckets: BucketSet,
    pub is_second_replica: bool,
    /// The end of the earliest fill that its rows come from, on this worker's clock.
    pub filled_at: SystemTime,
    /// That of all blocks.
    pub row_count: u64,
    pub max_row_bytes: usize,
    /// The byte ranges of those records.
    pub manifest: Range<u64>,
    pub index: Range<u64>,
    /// The memory of the decoded index.
    pub index_bytes: usize,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ColumnSummary {
    min: i128,
    max: i128,
    has_nulls: bool,
    /// The most that its chunks in one stripe and one of its decoded blocks take together.
    pub scratch_bytes: usize,
}

impl ColumnSummary {
    pub const EMPTY: Self = Self::new(ValueRange::EMPTY, 0);

    pub const fn new(ValueRange { min, max, has_nulls }: ValueRange, scratch_bytes: usize) -> Self {
        Self { min, max, has_nulls, scratch_bytes }
    }

    pub fn get_range(&self) -> ValueRange {
        ValueRange { min: self.min, max: self.max, has_nulls: self.has_nulls }
    }

    pub fn include_summary(&mut self, other: &Self) {
        let mut range = self.get_range();
        range.include(&other.get_range());
        *self = Self::new(range, self.scratch_bytes.max(other.scratch_bytes));
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Block {
    /// It bounds the section numbers of the rows that belong to the holding.
    pub sections: Range<u16>,
    pub row_count: u16,
    /// Whether it was copied from another file, and may have rows outside `sections` or the holding's buckets.
    pub is_clipped: bool,
}

/// The index lists them in the order of their rows, which need not be that of their offsets.
#[derive(Serialize, Deserialize)]
pub struct Stripe {
    pub offset: u64,
    /// At least one.
    pub blocks: Vec<Block>,
    /// The start of each chunk within the stripe, followed by the end of the last one.
    pub chunk_offsets: Vec<u32>,
}

impl Stripe {
    pub fn get_sections(&self) -> Range<u16> {
        self.blocks[0].sections.start..self.blocks[self.blocks.len() - 1].sections.end
    }

    /// Returns the bytes of the file that hold `column` of `blocks`.
    pub fn locate_chunks(&self, column: usize, blocks: &Range<usize>) -> Range<u64> {
        let get_offset =
            |block| self.offset + u64::from(self.chunk_offsets[column * self.blocks.len() + block]);
        get_offset(blocks.start)..get_offset(blocks.end)
    }

    /// Includes its entry in a list that grows by doubling.
    pub fn measure_heap_bytes(&self) -> usize {
        let list_bytes = [size_of_val(&*self.blocks), size_of_val(&*self.chunk_offsets)];
        2 * size_of::<Self>() + list_bytes.map(get_allocation_bytes).iter().sum::<usize>()
    }
}

pub fn compute_checksum(content: &[u8], file_number: u64, offset: u64) -> [u8; CHECKSUM_BYTES] {
    (crc_fast::crc32_iscsi(content) ^ mix(file_number ^ offset) as u32).to_le_bytes()
}

/// Returns the content of the `record` at `offset`.
pub fn verify_record(record: &[u8], file_number: u64, offset: u64) -> Result<&[u8]> {
    match record.split_last_chunk() {
        Some((content, checksum)) if *checksum == compute_checksum(content, file_number, offset) => {
            Ok(content)
        }
        _ => Err(cache_error!(Corrupted, "checksum mismatch at offset {offset} of file {file_number:016x}")),
    }
}

pub fn encode_metadata(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("all sequences have a known length")
}

/// Advances `input` past the value.
pub fn decode_metadata<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input)
        .map_err(|source| cache_error!(Corrupted, "invalid metadata: {source}"))?;
    Ok(value)
}

/// `input` is a concatenation of stripes, in which those that share a section number are in order.
pub fn decode_index(mut input: &[u8]) -> Result<Vec<Stripe>> {
    let mut stripes = Vec::<Stripe>::new();
    while !input.is_empty() {
        let stripe: Stripe = decode_metadata(&mut input)?;
        let start = stripe.get_sections().start;
        stripes.insert(stripes.partition_point(|other| other.get_sections().start <= start), stripe);
    }
    Ok(stripes)
}
