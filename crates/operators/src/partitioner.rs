//! Hash partitions of pages, some resident and some on disk.
//!
//! A partition becomes *cold* when it first spills. From then on, unless there is memory to spare, it keeps
//! only a write buffer in memory, so that the other partitions stay whole.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable};
use plimsoll_page::{
    Batch, Column, EncodedPages, MIN_PARTITION_COUNT, Pages, Partitioning, ValueRange, encode_batch,
    encode_partitions, get_max_partition_count,
};
use plimsoll_protocol::Result;
use plimsoll_spill::{CHUNK_BYTES, Chunk, ChunkRead, PageStore, read_ahead};

use crate::Context;

/// The rows of one partition at which its hash table still builds mostly in cache.
const TARGET_PARTITION_ROWS: u64 = 200_000;

/// The hash bits that select a partition. Each level of recursion uses the bits below its parent's.
#[derive(Clone, Copy, Debug)]
pub struct Radix {
    /// The leading bits that earlier levels used.
    pub skipped_bits: u32,
    pub bits: u32,
    pub depth: u64,
}

impl Radix {
    pub const SINGLE_PARTITION: Self = Self { skipped_bits: 0, bits: 0, depth: 0 };

    pub fn for_row_count(context: &Context, row_count: u64) -> Self {
        Self::for_partition_count(context, row_count / TARGET_PARTITION_ROWS)
    }

    /// Returns a radix of about `count` partitions, as far as the pool allows.
    pub fn for_partition_count(context: &Context, count: u64) -> Self {
        let max_count = get_max_partition_count(context.memory.get_pool_capacity_bytes());
        let bits = (count as usize).clamp(MIN_PARTITION_COUNT, max_count).next_power_of_two().ilog2();
        Self { skipped_bits: 0, bits, depth: 0 }
    }

    /// Returns the radix that splits one partition of `row_count` rows, unless the hash is used up.
    pub fn get_child(self, context: &Context, row_count: u64) -> Option<Self> {
        let child = Self {
            skipped_bits: self.get_used_bits(),
            depth: self.depth + 1,
            ..Self::for_row_count(context, row_count)
        };
        (child.get_used_bits() <= 40).then_some(child)
    }

    pub fn get_used_bits(self) -> u32 {
        self.skipped_bits + self.bits
    }

    pub fn get_partition_count(self) -> usize {
        1 << self.bits
    }

    pub fn list_partitions(self, hashes: &[u64]) -> Vec<u32> {
        hashes.iter().map(move |&hash| (hash << self.skipped_bits >> 32 >> (32 - self.bits)) as u32).collect()
    }

    pub fn partition_rows(self, hashes: &[u64]) -> Partitioning {
        Partitioning::new(&self.list_partitions(hashes), self.get_partition_count())
    }
}

/// Bounds on all rows ever appended.
#[derive(Clone, Default)]
pub struct RowStatistics {
    /// Empty until the first append.
    pub ranges: Vec<ValueRange>,
    pub max_row_bytes: usize,
    pub row_count: u64,
}

impl RowStatistics {
    fn include_bounds(&mut self, ranges: &[ValueRange], max_row_bytes: usize) {
        self.ranges.resize(ranges.len(), ValueRange::EMPTY);
        self.ranges.iter_mut().zip(ranges).for_each(|(range, other)| range.include(other));
        self.max_row_bytes = self.max_row_bytes.max(max_row_bytes);
    }
}

#[derive(Default)]
struct Partition {
    store: Mutex<PageStore>,
    /// Copies of the store's figures that are readable without its lock, whose holder may wait for the disk.
    resident_bytes: AtomicUsize,
    row_count: AtomicU64,
    /// An upper bound on the total length of the stored strings. It changes only under the store's lock.
    string_bytes: AtomicU64,
    /// Held while resident chunks are being written.
    writer: Mutex<()>,
    is_cold: AtomicBool,
}

pub struct PartitionedPages {
    context: Arc<Context>,
    reservation: Reservation,
    partitions: Vec<Partition>,
    write_buffer_bytes: usize,
    statistics: Mutex<RowStatistics>,
}

impl PartitionedPages {
    pub fn new(context: &Arc<Context>, partition_count: usize) -> Arc<Self> {
        Self::with_reservation(context, partition_count, context.reservation.create_sibling())
    }

    /// Creates partitions whose memory is reserved through siblings of `reservation`.
    pub fn with_reservation(
        context: &Arc<Context>,
        partition_count: usize,
        reservation: Reservation,
    ) -> Arc<Self> {
        let write_buffer_bytes =
            (context.memory.get_pool_capacity_bytes() / 256).clamp(64 << 10, CHUNK_BYTES);
        let create_partition = |_| Partition {
            store: Mutex::new(PageStore::with_chunk_bytes(write_buffer_bytes)),
            ..Partition::default()
        };
        context.register_holder(Self {
            context: context.clone(),
            reservation,
            partitions: (0..partition_count).map(create_partition).collect(),
            write_buffer_bytes,
            statistics: Mutex::default(),
        })
    }

    pub fn get_statistics(&self) -> RowStatistics {
        self.statistics.lock().clone()
    }

    pub fn get_max_row_bytes(&self) -> usize {
        self.statistics.lock().max_row_bytes
    }

    pub fn is_cold(&self, partition: usize) -> bool {
        self.partitions[partition].is_cold.load(Relaxed)
    }

    pub fn make_all_cold(&self) {
        self.partitions.iter().for_each(|partition| partition.is_cold.store(true, Relaxed));
    }

    /// Returns the partition's row count, and an upper bound on the total length of its strings.
    pub fn get_size(&self, partition: usize) -> (u64, u64) {
        let partition = &self.partitions[partition];
        (partition.row_count.load(Relaxed), partition.string_bytes.load(Relaxed))
    }

    pub fn get_resident_bytes(&self, partition: usize) -> usize {
        self.partitions[partition].resident_bytes.load(Relaxed)
    }

    pub fn get_chunk(&self, partition: usize, index: usize) -> Result<Option<Arc<Chunk>>> {
        self.access_store(partition, |store| store.get_chunk(index))
    }

    pub fn count_chunks(&self, partition: usize) -> usize {
        self.access_store(partition, |store| store.count_chunks())
    }

    /// See [`PageStore::take_chunk`].
    pub fn take_chunk(&self, partition: usize, index: usize) -> Result<Option<Arc<Chunk>>> {
        self.access_store(partition, |store| store.take_chunk(index))
    }

    pub fn pop_chunk(&self, partition: usize) -> Result<Option<Arc<Chunk>>> {
        self.access_store(partition, PageStore::pop_chunk)
    }

    pub fn discard(&self, partition: usize) {
        self.access_store(partition, std::mem::take);
    }

    pub fn append_partitioned(&self, batch: &Batch, partitioning: &Partitioning) -> Result<()> {
        self.append_guarded(batch, partitioning, drop)
    }

    /// Like [`Self::append_partitioned`], but holds the result of `lock` while it appends to a partition.
    ///
    /// An append may revoke while it holds the partition's store. If revocations also append to these pages, each
    /// appender must therefore hold a lock that they only try, or two of them could wait for each other.
    pub fn append_guarded<Guard>(
        &self,
        batch: &Batch,
        partitioning: &Partitioning,
        lock: impl Fn(usize) -> Guard,
    ) -> Result<()> {
        let pages = encode_partitions(batch, partitioning);
        self.record_statistics(&pages);
        for index in 0..pages.get_partition_count() {
            let _guard = lock(index);
            self.append_pages(index, pages.get_partition(index), pages.string_bytes[index])?;
        }
        self.stagger_write_buffers()
    }

    /// Writes the fullest buffer if the buffers are over half full on average. Hashing fills them at equal rates,
    /// so they would otherwise all be full at once, and then all wait for the disk at once.
    fn stagger_write_buffers(&self) -> Result<()> {
        let cold_partitions = (0..self.partitions.len()).filter(|&index| self.is_cold(index));
        let buffers = cold_partitions.map(|index| (self.get_resident_bytes(index), index));
        let (count, total_bytes) =
            buffers.clone().fold((0, 0), |(count, sum), (bytes, _)| (count + 1, sum + bytes));
        if total_bytes > (count + 1) * self.write_buffer_bytes / 2
            && !self.context.memory.has_spare_memory()
            && let Some((_, fullest)) = buffers.max()
        {
            self.try_write_partition(fullest)?;
        }
        Ok(())
    }

    pub fn append_batch(&self, partition: usize, batch: &Batch) -> Result<()> {
        let pages = encode_batch(batch);
        self.record_statistics(&pages);
        self.append_pages(partition, pages.get_all(), pages.string_bytes[0])
    }

    /// Calls `access` with the locked store of one partition.
    fn access_store<T>(&self, partition: usize, access: impl FnOnce(&mut PageStore) -> T) -> T {
        let partition = &self.partitions[partition];
        let mut store = partition.store.lock();
        let result = access(&mut store);
        partition.resident_bytes.store(store.get_resident_bytes(), Relaxed);
        partition.row_count.store(store.get_row_count(), Relaxed);
        if store.get_row_count() == 0 {
            partition.string_bytes.store(0, Relaxed);
        }
        result
    }

    /// Removes the partition's batches in order. Those not yet removed remain revocable.
    pub fn drain_batches(
        &self,
        partition: usize,
        types: &[DataType],
        mut visit: impl FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let chunks =
            std::iter::from_fn(|| self.pop_chunk(partition).transpose()).map(|chunk| Ok((chunk?, ())));
        read_ahead(chunks, &self.context.memory).try_for_each(|read| read?.0.decode(types, &mut visit))
    }

    /// Reads the partition's chunks in order, and leaves them in it. Nothing may be appended meanwhile.
    pub fn read_chunks(&self, partition: usize) -> impl Iterator<Item = Result<ChunkRead>> {
        let chunks = (0..).map_while(move |index| self.get_chunk(partition, index).transpose());
        read_ahead(chunks.map(|chunk| Ok((chunk?, ()))), &self.context.memory).map(|read| Ok(read?.0))
    }

    /// Makes the partition cold, and writes all that it has in memory.
    pub fn spill_partition(&self, partition: usize) -> Result<()> {
        self.partitions[partition].is_cold.store(true, Relaxed);
        self.access_store(partition, |store| store.spill(&self.context.spill_space, usize::MAX))
    }

    /// Spills the partition if all that it has in memory is a write buffer.
    pub fn flush_write_buffer(&self, partition: usize) -> Result<()> {
        match self.get_resident_bytes(partition) <= self.write_buffer_bytes {
            true => self.spill_partition(partition),
            false => Ok(()),
        }
    }

    /// Spills the partition that costs least to lose, skipping locked ones. Returns the bytes released.
    pub fn spill_victim(&self) -> Result<usize> {
        let mut candidates: Vec<_> = self
            .partitions
            .iter()
            .enumerate()
            .filter_map(|(index, partition)| {
                let bytes = partition.resident_bytes.load(Relaxed);
                let is_full_buffer = partition.is_cold.load(Relaxed) && bytes >= self.write_buffer_bytes / 2;
                (bytes > 0).then_some(((is_full_buffer, bytes), index))
            })
            .collect();
        candidates.sort_unstable_by_key(|(rank, _)| std::cmp::Reverse(*rank));
        for (_, partition) in candidates {
            if let bytes @ 1.. = self.try_write_partition(partition)? {
                return Ok(bytes);
            }
        }
        Ok(0)
    }

    /// Widens the statistics' bounds to those of `batch`, which is stored elsewhere.
    pub fn include_bounds(&self, batch: &Batch) {
        let ranges =
            Vec::from_iter(batch.columns.iter().map(|array| Column::from_array(array).compute_range()));
        self.statistics.lock().include_bounds(&ranges, batch.bound_row_bytes());
    }

    fn record_statistics(&self, pages: &EncodedPages) {
        let mut statistics = self.statistics.lock();
        statistics.include_bounds(&pages.ranges, pages.max_row_bytes);
        statistics.row_count += pages.get_all().row_count as u64;
    }

    /// Makes the partition cold and writes its resident chunks, unless it is locked. Returns their bytes.
    /// The store is unlocked during each write, since other lanes append to it for each of their batches.
    ///
    /// A revocation may call this while it holds another store. Such waits form no cycle: each is for a store that
    /// was free after the waiter had locked its own.
    fn try_write_partition(&self, index: usize) -> Result<usize> {
        let partition = &self.partitions[index];
        let Some(_writer) = partition.writer.try_lock() else { return Ok(0) };
        let Some(chunks) = partition.store.try_lock().map(|store| store.list_resident_chunks()) else {
            return Ok(0);
        };
        partition.is_cold.store(true, Relaxed);
        let mut released_bytes = 0;
        for chunk in chunks {
            let copy = chunk.write(&self.context.spill_space, Pages::default())?;
            released_bytes += chunk.get_resident_bytes();
            self.access_store(index, |store| store.replace_chunk(&chunk, copy));
        }
        self.access_store(index, |store| store.spill_index(&self.context.spill_space))?;
        Ok(released_bytes)
    }

    pub fn append_pages(&self, partition: usize, pages: Pages, string_bytes: usize) -> Result<()> {
        if pages.row_count == 0 {
            return Ok(());
        }
        let space = &self.context.spill_space;
        let is_buffer_full = self.get_resident_bytes(partition) + pages.bytes.len() > self.write_buffer_bytes;
        if self.is_cold(partition) && is_buffer_full && !self.context.memory.has_spare_memory() {
            self.try_write_partition(partition)?;
        }
        let count_strings =
            || self.partitions[partition].string_bytes.fetch_add(string_bytes as u64, Relaxed);
        let is_appended = self.access_store(partition, |store| {
            if store.get_resident_bytes() == 0 {
                store.compact(space)?;
            }
            Result::<_>::Ok(store.try_append(pages, &self.reservation).then(count_strings).is_some())
        })?;
        if is_appended {
            return Ok(());
        }
        self.spill_victim()?;
        self.access_store(partition, |store| {
            store.append(pages, &self.reservation, space)?;
            count_strings();
            self.partitions[partition].is_cold.fetch_or(store.get_resident_bytes() == 0, Relaxed);
            Ok(())
        })
    }
}

impl Revocable for PartitionedPages {
    fn get_revocable_bytes(&self) -> usize {
        self.partitions.iter().map(|partition| partition.resident_bytes.load(Relaxed)).sum()
    }

    fn revoke(&self, bytes: usize) {
        self.context.revoke_until(bytes, || self.spill_victim());
    }
}
