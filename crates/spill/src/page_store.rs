//! An ordered sequence of pages, held in reserved memory or on disk.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow_schema::DataType;
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{Buffer, Reservation};
use plimsoll_page::{Batch, Pages, decode_batches};
use plimsoll_protocol::Result;

use crate::{Extent, ExtentQueue, SpillSpace};

/// The size up to which appends are combined into one chunk, and so into one disk access.
pub const CHUNK_BYTES: usize = 1008 << 10;
const COMPACTION_FAN_IN: usize = 8;
const MIN_BUFFER_BYTES: usize = 1 << 10;
const MAX_BUFFER_BYTES: usize = 64 << 10;

static EMPTY_CHUNK: LazyLock<Arc<Chunk>> = LazyLock::new(|| Arc::new(Chunk::EMPTY));

enum Location {
    Memory(Vec<Buffer>),
    Disk(Extent),
}

/// Consecutive whole pages: at most the store's chunk size, or else a single append.
pub struct Chunk {
    location: Location,
    byte_count: usize,
    row_count: usize,
}

impl Chunk {
    const EMPTY: Self = Self { location: Location::Memory(Vec::new()), byte_count: 0, row_count: 0 };

    pub fn from_extent(extent: Extent, row_count: usize) -> Self {
        Self { byte_count: extent.get_length(), row_count, location: Location::Disk(extent) }
    }

    /// Returns the chunk's extent, or writes one if the chunk is resident.
    pub fn to_extent(&self, space: &SpillSpace) -> Result<Extent> {
        self.get_extent().cloned().map_or_else(|| self.write_extent(space, &[]), Ok)
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.get_buffers().iter().map(Buffer::get_reserved_bytes).sum()
    }

    /// Calls `visit` with the pages in order, in one or more parts. A chunk on disk is read into scratch.
    pub fn read(&self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        match &self.location {
            Location::Memory(buffers) => buffers.iter().try_for_each(|buffer| visit(buffer)),
            Location::Disk(extent) => visit(&extent.read()?),
        }
    }

    /// Calls `visit` with the chunk's rows in order.
    pub fn decode(&self, types: &[DataType], mut visit: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        self.read(|pages| decode_batches(types, pages).try_for_each(|batch| visit(batch?)))
    }

    pub(crate) fn get_extent(&self) -> Option<&Extent> {
        match &self.location {
            Location::Memory(_) => None,
            Location::Disk(extent) => Some(extent),
        }
    }

    /// The worker's budget for the spill index pays for this allocation.
    fn into_shared(self) -> Arc<Self> {
        Owner::WORKER.run(|| Arc::new(self))
    }

    fn get_buffers(&self) -> &[Buffer] {
        match &self.location {
            Location::Memory(buffers) => buffers,
            Location::Disk(_) => &[],
        }
    }

    /// Writes this resident chunk, followed by `pages`, as one extent.
    pub fn write(&self, space: &SpillSpace, pages: Pages) -> Result<Self> {
        Ok(Self::from_extent(self.write_extent(space, pages.bytes)?, self.row_count + pages.row_count))
    }

    fn write_extent(&self, space: &SpillSpace, suffix: &[u8]) -> Result<Extent> {
        Extent::write(
            space,
            &Vec::from_iter(self.get_buffers().iter().map(|buffer| &**buffer).chain([suffix])),
        )
    }
}

/// The leading chunks of a store, once their index is on disk. They have consecutive numbers.
#[derive(Default)]
struct SpilledIndex {
    /// Each extent has its chunk's number and row count.
    extents: ExtentQueue<2>,
    numbers: Range<usize>,
    /// The chunks that [`PageStore::take_chunk`] has emptied.
    taken_numbers: Vec<Range<usize>>,
}

impl SpilledIndex {
    fn get_chunk(&mut self, number: usize) -> Result<Arc<Chunk>> {
        if self.taken_numbers.iter().any(|numbers| numbers.contains(&number)) {
            return Ok(EMPTY_CHUNK.clone());
        }
        let found = self.extents.find_first(|[other, _]| other >= number)?;
        let (extent, [_, row_count]) = found.expect("each number has an extent");
        Ok(Arc::new(Chunk::from_extent(extent, row_count)))
    }

    fn mark_taken(&mut self, number: usize) {
        match self.taken_numbers.iter_mut().find(|numbers| numbers.end == number) {
            Some(numbers) => numbers.end += 1,
            None => self.taken_numbers.push(number..number + 1),
        }
    }
}

/// Spilling changes neither the order nor the indexes of the chunks. A reader that holds a clone of a chunk
/// keeps its memory reserved until it drops the clone.
pub struct PageStore {
    spilled_index: SpilledIndex,
    /// The chunks that follow those of `spilled_index`.
    chunks: VecDeque<Arc<Chunk>>,
    chunk_bytes: usize,
    byte_count: u64,
    row_count: u64,
    resident_bytes: usize,
}

impl Default for PageStore {
    fn default() -> Self {
        Self::with_chunk_bytes(CHUNK_BYTES)
    }
}

impl PageStore {
    pub fn with_chunk_bytes(chunk_bytes: usize) -> Self {
        Self {
            spilled_index: SpilledIndex::default(),
            chunks: VecDeque::new(),
            chunk_bytes,
            byte_count: 0,
            row_count: 0,
            resident_bytes: 0,
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    pub fn count_chunks(&self) -> usize {
        self.spilled_index.numbers.len() + self.chunks.len()
    }

    pub fn get_chunk(&mut self, index: usize) -> Result<Option<Arc<Chunk>>> {
        match index.checked_sub(self.spilled_index.numbers.len()) {
            Some(index) => Ok(self.chunks.get(index).cloned()),
            None => self.spilled_index.get_chunk(self.spilled_index.numbers.start + index).map(Some),
        }
    }

    pub fn list_resident_chunks(&self) -> Vec<Arc<Chunk>> {
        let mut missing_bytes = self.resident_bytes;
        let chunks = self.chunks.iter().rev().take_while(|chunk| {
            let is_needed = missing_bytes > 0;
            missing_bytes -= chunk.get_resident_bytes();
            is_needed
        });
        chunks.filter(|chunk| chunk.get_resident_bytes() > 0).cloned().collect()
    }

    /// Replaces `chunk` with its `copy` on disk, unless it has meanwhile been removed or spilled.
    pub fn replace_chunk(&mut self, chunk: &Arc<Chunk>, copy: Chunk) {
        if let Some(entry) = self.chunks.iter_mut().rfind(|entry| Arc::ptr_eq(entry, chunk)) {
            self.resident_bytes -= chunk.get_resident_bytes();
            *entry = copy.into_shared();
        }
    }

    pub fn pop_chunk(&mut self) -> Result<Option<Arc<Chunk>>> {
        let chunk = self.take_chunk(0)?;
        match self.spilled_index.numbers.next() {
            Some(number) => drop(self.spilled_index.extents.pop_front_if(|[other, _]| other == number)?),
            None => drop(self.chunks.pop_front()),
        }
        Ok(chunk)
    }

    /// Replaces a chunk with an empty one, so that the others keep their indexes.
    pub fn take_chunk(&mut self, index: usize) -> Result<Option<Arc<Chunk>>> {
        let Some(chunk) = self.get_chunk(index)? else { return Ok(None) };
        match index.checked_sub(self.spilled_index.numbers.len()) {
            Some(index) => self.chunks[index] = EMPTY_CHUNK.clone(),
            None => self.spilled_index.mark_taken(self.spilled_index.numbers.start + index),
        }
        self.byte_count -= chunk.byte_count as u64;
        self.row_count -= chunk.row_count as u64;
        self.resident_bytes -= chunk.get_resident_bytes();
        if self.byte_count == 0 {
            // This releases the files.
            let numbers = self.spilled_index.numbers.clone();
            self.spilled_index = SpilledIndex {
                extents: ExtentQueue::default(),
                taken_numbers: vec![numbers.clone()],
                numbers,
            };
        }
        Ok(Some(chunk))
    }

    pub fn push_chunk(&mut self, chunk: Arc<Chunk>) {
        self.byte_count += chunk.byte_count as u64;
        self.row_count += chunk.row_count as u64;
        self.resident_bytes += chunk.get_resident_bytes();
        self.chunks.push_back(chunk);
    }

    /// Copies `pages` into memory reserved for the consumer of `reservation`, revoking if necessary.
    /// Returns false, having appended nothing, if the memory is refused.
    #[must_use]
    pub fn try_append(&mut self, pages: Pages, reservation: &Reservation) -> bool {
        let length = pages.bytes.len();
        if length == 0 {
            return true;
        }
        let last_buffer = self.get_open_chunk(length).and_then(|chunk| chunk.get_buffers().last());
        let new_buffer = if last_buffer.is_some_and(|buffer| buffer.get_spare_bytes() >= length) {
            None
        } else {
            let fit_capacity = |bytes: usize| {
                let capacity = bytes.clamp(MIN_BUFFER_BYTES, MAX_BUFFER_BYTES).next_power_of_two();
                if length > capacity / 4 { length.max(MIN_BUFFER_BYTES) } else { capacity }
            };
            // A store that has just been written out will soon be as full again.
            let spilled_bytes = (self.byte_count as usize).min(self.chunk_bytes);
            let (mut capacity, mut grant) = (
                fit_capacity((self.resident_bytes / 8).max(spilled_bytes / 16)),
                reservation.create_sibling(),
            );
            if !grant.try_grow(Buffer::compute_cost(capacity)) {
                capacity = fit_capacity(self.resident_bytes / 8);
                if !grant.try_grow_revoking(Buffer::compute_cost(capacity)) {
                    return false;
                }
            }
            self.resident_bytes += grant.get_bytes();
            Buffer::try_allocate(&mut grant, capacity)
        };
        if self.get_open_chunk(length).is_none() {
            self.chunks.push_back(Chunk::EMPTY.into_shared());
        }
        let Some(Chunk { location: Location::Memory(buffers), byte_count, row_count }) =
            self.get_open_chunk(length)
        else {
            unreachable!("the last chunk is open");
        };
        buffers.extend(new_buffer);
        buffers.last_mut().expect("an open chunk has a buffer").append(pages.bytes);
        *byte_count += length;
        *row_count += pages.row_count;
        self.byte_count += length as u64;
        self.row_count += pages.row_count as u64;
        true
    }

    /// Appends to memory or, if that is refused, spills the whole store along with `pages`.
    pub fn append(&mut self, pages: Pages, reservation: &Reservation, space: &SpillSpace) -> Result<()> {
        if self.try_append(pages, reservation) {
            return Ok(());
        }
        if let Some(last) = self.get_open_chunk(pages.bytes.len()) {
            let resident_bytes = last.get_resident_bytes();
            *last = last.write(space, pages)?;
            self.resident_bytes -= resident_bytes;
        } else {
            self.chunks.push_back(Chunk::EMPTY.write(space, pages)?.into_shared());
        }
        self.byte_count += pages.bytes.len() as u64;
        self.row_count += pages.row_count as u64;
        self.spill(space, usize::MAX)
    }

    /// Moves resident chunks to disk, last first, until `bytes` are released or none is left.
    pub fn spill(&mut self, space: &SpillSpace, bytes: usize) -> Result<()> {
        let target_bytes = self.resident_bytes.saturating_sub(bytes);
        for chunk in self.chunks.iter_mut().rev() {
            if self.resident_bytes <= target_bytes {
                break;
            }
            if let resident_bytes @ 1.. = chunk.get_resident_bytes() {
                *chunk = chunk.write(space, Pages::default())?.into_shared();
                self.resident_bytes -= resident_bytes;
            }
        }
        self.spill_index(space)
    }

    /// Moves the index of the spilled chunks to disk, if the worker has many extents. It leaves the last chunks to
    /// [`Self::compact`]. After an error, every chunk is still in the store.
    pub fn spill_index(&mut self, space: &SpillSpace) -> Result<()> {
        if !space.should_spill_index() {
            return Ok(());
        }
        let mut suffix_bytes = 0;
        let last_index = self.chunks.iter().rposition(|chunk| {
            suffix_bytes += chunk.byte_count;
            suffix_bytes > self.chunk_bytes && chunk.get_extent().is_some()
        });
        for _ in 0..last_index.map_or(0, |index| index + 1) {
            let extent = self.chunks[0].to_extent(space)?;
            let (chunk, index) =
                (self.chunks.pop_front().expect("the chunk was just read"), &mut self.spilled_index);
            self.resident_bytes -= chunk.get_resident_bytes();
            index.numbers.end += 1;
            index.extents.push_back(space, extent, [index.numbers.end - 1, chunk.row_count])?;
        }
        self.chunks.shrink_to(2 * self.chunks.len());
        Ok(())
    }

    /// Rewrites a series of small chunks at the end of the store as one, which changes the chunks' indexes.
    /// A writer that has little memory calls it to keep its extents few and its later reads large.
    pub fn compact(&mut self, space: &SpillSpace) -> Result<()> {
        let (mut count, mut byte_count, mut merged_count) = (0, 0, 0);
        for chunk in self.chunks.iter().rev().take_while(|chunk| chunk.get_buffers().is_empty()) {
            (count, byte_count) = (count + 1, byte_count + chunk.byte_count);
            if byte_count > self.chunk_bytes {
                break;
            }
            // A chunk is rewritten only into one that is several times larger, so that happens only a few times.
            if count >= COMPACTION_FAN_IN && byte_count >= COMPACTION_FAN_IN / 2 * chunk.byte_count {
                merged_count = count;
            }
        }
        if merged_count == 0 {
            return Ok(());
        }
        let (start, mut bytes, mut row_count) = (self.chunks.len() - merged_count, Vec::new(), 0);
        for chunk in self.chunks.range(start..) {
            chunk.read(|pages| {
                bytes.extend_from_slice(pages);
                Ok(())
            })?;
            row_count += chunk.row_count;
        }
        self.chunks[start] = Chunk::EMPTY.write(space, Pages { bytes: &bytes, row_count })?.into_shared();
        self.chunks.truncate(start + 1);
        Ok(())
    }

    /// Returns the last chunk if it is resident, unshared, and empty or able to take `length` more bytes.
    fn get_open_chunk(&mut self, length: usize) -> Option<&mut Chunk> {
        let chunk = Arc::get_mut(self.chunks.back_mut()?)?;
        let has_room = chunk.byte_count == 0 || chunk.byte_count + length <= self.chunk_bytes;
        (has_room && matches!(chunk.location, Location::Memory(_))).then_some(chunk)
    }
}
