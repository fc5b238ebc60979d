//! The sorted rows of the partitions in progress, addressed by *position*: their index in sort order.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Int64Type};
use parking_lot::Mutex;
use plimsoll_memory::audit::Owner;
use plimsoll_memory::{Reservation, Revocable};
use plimsoll_page::{Batch, decode_batch, encode_batch};
use plimsoll_protocol::Result;
use plimsoll_spill::{Extent, ExtentQueue};

use crate::Context;
use crate::pipeline::Output;
use crate::sort::{detach_batch, get_retained_bytes};

/// The blocks that a step keeps decoded: enough for a frame's start, its end and the current row.
const CACHED_BLOCK_COUNT: usize = 3;

/// The `Int64` columns that follow the input's columns in a block.
#[derive(Clone, Copy)]
pub(super) enum Index {
    /// The position of the first row of the row's partition.
    PartitionStart,
    /// The position of the row's first peer.
    PeerStart,
    DenseRank,
}

pub(super) const INDEX_COUNT: usize = 3;

pub(super) struct Block {
    pub positions: Range<usize>,
    pub batch: Batch,
}

impl Block {
    pub fn get_index_column(&self, index: Index) -> usize {
        self.batch.columns.len() - INDEX_COUNT + index as usize
    }

    pub fn get_indexes(&self, index: Index) -> &ScalarBuffer<i64> {
        self.batch.columns[self.get_index_column(index)].as_primitive::<Int64Type>().values()
    }

    pub fn get_last_indexes(&self) -> [i64; INDEX_COUNT] {
        [Index::PartitionStart, Index::PeerStart, Index::DenseRank]
            .map(|index| self.get_indexes(index)[self.batch.row_count - 1])
    }
}

enum Content {
    Resident(Batch, Reservation),
    Spilled(Extent),
}

struct Entry {
    positions: Range<usize>,
    last_indexes: [i64; INDEX_COUNT],
    content: Content,
}

#[derive(Default)]
struct Entries {
    /// The leading blocks, if the worker has many extents. Each has its last `PartitionStart` and `PeerStart`, and
    /// the start and end of its positions.
    spilled: ExtentQueue<4>,
    /// The remaining blocks, which include the last.
    resident: VecDeque<Entry>,
}

pub(super) struct Spool {
    context: Arc<Context>,
    types: Vec<DataType>,
    entries: Mutex<Entries>,
}

impl Spool {
    pub fn new(context: &Arc<Context>, input_types: &[DataType]) -> Arc<Self> {
        let types = [input_types, &[const { DataType::Int64 }; INDEX_COUNT]].concat();
        context.register_holder(Self { context: context.clone(), types, entries: Mutex::default() })
    }

    /// Appends a block within the limits of one batch.
    pub fn append(&self, block: &Block) -> Result<()> {
        let batch = detach_batch(block.batch.clone())?;
        let mut reservation = self.context.reservation.create_sibling();
        let content = match reservation.try_grow_revoking(get_retained_bytes(&batch)) {
            true => Content::Resident(batch, reservation),
            false => Content::Spilled(self.spill_batch(&batch)?),
        };
        let entry =
            Entry { positions: block.positions.clone(), last_indexes: block.get_last_indexes(), content };
        let entries = &mut *self.entries.lock();
        if self.context.spill_space.should_spill_index() {
            self.spill_index(entries)?;
        }
        // The entries are part of the spill index, which has its own budget.
        Owner::WORKER.run(|| entries.resident.push_back(entry));
        Ok(())
    }

    /// Moves the entries up to the last spilled block to disk.
    fn spill_index(&self, Entries { spilled, resident }: &mut Entries) -> Result<()> {
        let last_index = resident.iter().rposition(|entry| matches!(entry.content, Content::Spilled(_)));
        for Entry { positions, last_indexes, content } in
            resident.drain(..last_index.map_or(0, |index| index + 1))
        {
            let extent = match content {
                Content::Resident(batch, _reservation) => self.spill_batch(&batch)?,
                Content::Spilled(extent) => extent,
            };
            let [partition_start, peer_start, _] = last_indexes.map(|index| index as usize);
            spilled.push_back(
                &self.context.spill_space,
                extent,
                [partition_start, peer_start, positions.start, positions.end],
            )?;
        }
        Ok(())
    }

    /// Drops the blocks that end at or before `position`.
    pub fn discard_before(&self, position: usize) -> Result<()> {
        let Entries { spilled, resident } = &mut *self.entries.lock();
        while spilled.pop_front_if(|[.., end]| end <= position)?.is_some() {}
        resident.drain(..resident.partition_point(|entry| entry.positions.end <= position));
        Ok(())
    }

    fn read_block(&self, position: usize) -> Result<Block> {
        let mut entries = self.entries.lock();
        let (extent, positions) = match entries.spilled.find_first(|[.., end]| end > position)? {
            Some((extent, [.., start, end])) => (extent, start..end),
            None => {
                let entry = &entries.resident
                    [entries.resident.partition_point(|entry| entry.positions.end <= position)];
                let positions = entry.positions.clone();
                match &entry.content {
                    Content::Resident(batch, _) => return Ok(Block { positions, batch: batch.clone() }),
                    Content::Spilled(extent) => (extent.clone(), positions),
                }
            }
        };
        drop(entries);
        let batch = decode_batch(&self.types, &mut &extent.read()?[..])?;
        assert_eq!(batch.row_count, positions.len(), "a block is one batch");
        Ok(Block { positions, batch })
    }

    fn spill_batch(&self, batch: &Batch) -> Result<Extent> {
        Extent::write(&self.context.spill_space, &[encode_batch(batch).get_all().bytes])
    }

    /// Spills the last blocks first, because they are needed last.
    fn spill_entries(&self, entries: &mut VecDeque<Entry>, mut bytes: usize) -> Result<()> {
        for entry in entries.iter_mut().rev() {
            if let (Content::Resident(batch, reservation), 1..) = (&entry.content, bytes) {
                bytes = bytes.saturating_sub(reservation.get_bytes());
                entry.content = Content::Spilled(self.spill_batch(batch)?);
            }
        }
        Ok(())
    }
}

impl Revocable for Spool {
    fn get_revocable_bytes(&self) -> usize {
        self.context.reservation.get_consumer_bytes()
    }

    fn revoke(&self, bytes: usize) {
        if let Some(mut entries) = self.entries.try_lock() {
            self.context.move_revoked_rows(|| self.spill_entries(&mut entries.resident, bytes));
        }
    }
}

/// One step's access to the spool. It yields the CPU whenever it reads another block.
pub(super) struct Loader<'a> {
    pub spool: &'a Spool,
    pub output: &'a mut dyn Output,
    /// The most recently used block is last.
    cache: Vec<Rc<Block>>,
}

impl<'a> Loader<'a> {
    pub fn new(spool: &'a Spool, output: &'a mut dyn Output) -> Self {
        Self { spool, output, cache: Vec::new() }
    }

    pub fn load_block(&mut self, position: usize) -> Result<Rc<Block>> {
        let block = match self.cache.iter().position(|block| block.positions.contains(&position)) {
            Some(index) => self.cache.remove(index),
            None => {
                self.cache.drain(..self.cache.len().saturating_sub(CACHED_BLOCK_COUNT - 1));
                self.output.yield_cpu()?;
                Rc::new(self.spool.read_block(position)?)
            }
        };
        assert!(block.positions.contains(&position), "position {position} was discarded");
        self.cache.push(block.clone());
        Ok(block)
    }

    /// Returns the position after the partition or the peers that begin at `start`. They must be complete.
    pub fn find_end(&mut self, index: Index, start: i64) -> Result<usize> {
        let mut entries = self.spool.entries.lock();
        let Entries { spilled, resident } = &mut *entries;
        let entry_index = resident.partition_point(|entry| entry.last_indexes[index as usize] <= start);
        let position = match (
            spilled.find_first(|values| values[index as usize] > start as usize)?,
            resident.get(entry_index),
        ) {
            (Some((_, [.., position, _])), _) => position,
            (None, Some(entry)) => entry.positions.start,
            (None, None) => return Ok(resident[entry_index - 1].positions.end),
        };
        drop(entries);
        Ok(position + self.load_block(position)?.get_indexes(index).partition_point(|&other| other <= start))
    }
}

/// Reads one column at any position, converting a block at a time.
pub(super) struct ColumnReader<T, F = fn(&dyn Array) -> T> {
    column: usize,
    convert: F,
    positions: Range<usize>,
    values: Option<T>,
}

impl<T, F: Fn(&dyn Array) -> T> ColumnReader<T, F> {
    pub fn new(column: usize, convert: F) -> Self {
        Self { column, convert, positions: 0..0, values: None }
    }

    /// Returns the values of the block that holds `position`, and the row of `position` in them.
    #[inline]
    pub fn read(&mut self, loader: &mut Loader, position: usize) -> Result<(&T, usize)> {
        if !self.positions.contains(&position) {
            self.load(loader, position)?;
        }
        Ok((self.values.as_ref().expect("a block is loaded"), position - self.positions.start))
    }

    /// Returns the positions of the block that was read last.
    pub fn get_positions(&self) -> Range<usize> {
        self.positions.clone()
    }

    #[cold]
    fn load(&mut self, loader: &mut Loader, position: usize) -> Result<()> {
        self.values = None;
        let block = loader.load_block(position)?;
        self.values = Some((self.convert)(&block.batch.columns[self.column]));
        self.positions = block.positions.clone();
        Ok(())
    }
}
