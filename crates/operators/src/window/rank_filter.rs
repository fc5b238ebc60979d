//! The filter before a window of which only the first N ranks of each partition are read.
//!
//! Each lane remembers, for the partitions that it has seen, the N best *prefixes*: 64-bit codes of the first order
//! key that never contradict its order. A row with a worse prefix than all of them is dropped. No row is kept, so a
//! table can be discarded at any time, which only lets more rows pass.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;
use plimsoll_expr::pack_bits;
use plimsoll_memory::{Reservation, Revocable, get_allocation_bytes};
use plimsoll_page::{Batch, Column, Integer, Values, hash_rows, match_values, prefetch};
use plimsoll_protocol::Result;
use plimsoll_protocol::window::RankFilterSpec;

use crate::Context;
use crate::pipeline::{Operator, Output};
use crate::sort::keys::{KeyColumn, normalize_array};

const MIN_TABLE_BYTES: usize = 256 << 10;
const MAX_TABLE_BYTES: usize = 16 << 20;
/// A smaller table grows whenever it is full, since it may be too small to show that partitions repeat.
const TRIAL_TABLE_BYTES: usize = 1 << 20;
const PREFETCH_DISTANCE: usize = 12;
/// After a table that dropped few rows, a lane passes this many times its rows unfiltered.
const BYPASS_FACTOR: u64 = 64;

#[derive(Clone, Copy)]
struct Slot {
    hash: u64,
    /// The root of the partition's heap.
    bound: u64,
    /// The index of the partition's heap and key, or `u32::MAX` in an empty slot.
    partition: u32,
    /// Whether the key is one integer that is not NULL, and so is identified by its hash.
    is_word: bool,
}

const EMPTY_SLOT: Slot = Slot { hash: 0, bound: u64::MAX, partition: u32::MAX, is_word: false };

struct Table {
    /// A power of two, followed by one that stays empty.
    slots: Vec<Slot>,
    /// For each partition, a binary max-heap of N prefixes, padded with `u64::MAX`.
    heaps: Vec<u64>,
    /// For each partition and key column, the result of [`get_key_word`]. That of a long string has its offset in
    /// `strings` in its high half.
    keys: Vec<Option<u128>>,
    strings: Vec<u8>,
    seen_row_count: u64,
    /// The rows whose partition was already known.
    repeated_row_count: u64,
    dropped_row_count: u64,
    is_full: bool,
    _reservation: Reservation,
}

#[derive(Default)]
struct Lane {
    table: Option<Table>,
    /// How often the size of a table was multiplied by 4.
    growth_count: u32,
    bypassed_row_count: u64,
}

pub struct RankFilter {
    context: Arc<Context>,
    spec: RankFilterSpec,
    lanes: Vec<Mutex<Lane>>,
}

/// Returns a word that identifies a value, unless it is a long string, which is returned with its length.
#[inline(always)]
fn get_key_word(column: &Column, row: usize) -> (Option<u128>, Option<&[u8]>) {
    if !column.is_valid(row) {
        return (None, None);
    }
    match_values!(&column.values,
        integers => (Some(widen_integer(integers[row])), None),
        strings => match strings.get_inline_view(row) {
            None => (Some(strings.get_bytes(row).len() as u128), Some(strings.get_bytes(row))),
            view => (view, None),
        },
    )
}

#[inline(always)]
fn widen_integer(value: impl Integer) -> u128 {
    value.into() as u128
}

impl Table {
    /// Creates a table of about `bytes`, unless they are refused.
    fn try_create(context: &Context, spec: &RankFilterSpec, keys: &[Column], bytes: usize) -> Option<Self> {
        const STRING_BYTES: usize = 48;
        let string_count = keys.iter().filter(|key| matches!(key.values, Values::Strings(_))).count();
        let sizes = [
            2 * size_of::<Slot>(),
            spec.max_rank as usize * size_of::<u64>(),
            keys.len() * size_of::<Option<u128>>(),
            string_count * STRING_BYTES,
        ];
        let capacity = 1 << (bytes / sizes.iter().sum::<usize>()).max(1).ilog2();
        let mut reservation = context.reservation.create_sibling();
        let reserved_bytes = sizes.iter().map(|size| get_allocation_bytes(size * (capacity + 1))).sum();
        reservation.try_grow(reserved_bytes).then(|| Self {
            slots: vec![EMPTY_SLOT; 2 * capacity + 1],
            heaps: Vec::with_capacity(capacity * spec.max_rank as usize),
            keys: Vec::with_capacity(capacity * keys.len()),
            strings: Vec::with_capacity(capacity * sizes[3]),
            seen_row_count: 0,
            repeated_row_count: 0,
            dropped_row_count: 0,
            is_full: false,
            _reservation: reservation,
        })
    }

    /// Returns the rows that may be among the first of their partitions.
    fn select_rows(
        &mut self,
        spec: &RankFilterSpec,
        keys: &[Column],
        hashes: &[u64],
        prefixes: &[u64],
    ) -> BooleanBuffer {
        let max_rank = spec.max_rank as usize;
        let has_word_key =
            matches!(keys, [key] if !matches!(key.values, Values::I128(_) | Values::Strings(_)));
        let mut row_slots = vec![0; hashes.len()];
        for (row, row_slot) in row_slots.iter_mut().enumerate() {
            if let Some(&later_hash) = hashes.get(row + PREFETCH_DISTANCE) {
                prefetch(&self.slots[later_hash as usize & (self.slots.len() - 2)]);
            }
            let index = self.find_slot(
                keys,
                row,
                Slot { hash: hashes[row], is_word: has_word_key && keys[0].is_valid(row), ..EMPTY_SLOT },
                max_rank,
            );
            let slot = &mut self.slots[index];
            if prefixes[row] < slot.bound && slot.partition != u32::MAX {
                let heap = &mut self.heaps[slot.partition as usize * max_rank..][..max_rank];
                if max_rank == 1 {
                    slot.bound = prefixes[row];
                } else if !(spec.is_dense && heap.contains(&prefixes[row])) {
                    replace_root(heap, prefixes[row]);
                    slot.bound = heap[0];
                }
            }
            *row_slot = index as u32;
        }
        let selected =
            pack_bits(prefixes, &row_slots, |prefix, slot| prefix <= self.slots[slot as usize].bound);
        self.seen_row_count += selected.len() as u64;
        self.dropped_row_count += (selected.len() - selected.count_set_bits()) as u64;
        selected
    }

    /// Returns the index of the slot of the row's partition or, if there is no room for that, of the last slot.
    #[inline(always)]
    fn find_slot(&mut self, keys: &[Column], row: usize, new_slot: Slot, max_rank: usize) -> usize {
        let index_mask = self.slots.len() - 2;
        let mut index = new_slot.hash as usize & index_mask;
        loop {
            let slot = self.slots[index];
            if slot.partition == u32::MAX {
                return self.add_partition(keys, row, new_slot, index, max_rank);
            }
            if slot.hash == new_slot.hash
                && (slot.is_word && new_slot.is_word || self.has_key(slot.partition as usize, keys, row))
            {
                self.repeated_row_count += 1;
                return index;
            }
            index = (index + 1) & index_mask;
        }
    }

    #[inline(always)]
    fn has_key(&self, partition: usize, keys: &[Column], row: usize) -> bool {
        keys.iter().zip(&self.keys[partition * keys.len()..]).all(|(key, &stored)| {
            match (get_key_word(key, row), stored) {
                ((_, Some(bytes)), Some(stored)) => {
                    stored as u32 as usize == bytes.len()
                        && self.strings[(stored >> 64) as usize..].starts_with(bytes)
                }
                ((word, _), _) => word == stored,
            }
        })
    }

    fn add_partition(
        &mut self,
        keys: &[Column],
        row: usize,
        new_slot: Slot,
        index: usize,
        max_rank: usize,
    ) -> usize {
        let words = keys.iter().map(|key| get_key_word(key, row));
        let string_bytes: usize = words.clone().map(|(_, bytes)| bytes.map_or(0, <[u8]>::len)).sum();
        let partition = self.heaps.len() / max_rank;
        if partition == self.slots.len() / 2 || self.strings.len() + string_bytes > self.strings.capacity() {
            self.is_full = true;
            return self.slots.len() - 1;
        }
        for (word, bytes) in words {
            self.keys.push(word.map(|word| word | bytes.map_or(0, |_| (self.strings.len() as u128) << 64)));
            self.strings.extend_from_slice(bytes.unwrap_or_default());
        }
        self.heaps.resize(self.heaps.len() + max_rank, u64::MAX);
        self.slots[index] = Slot { partition: partition as u32, ..new_slot };
        index
    }
}

fn replace_root(heap: &mut [u64], value: u64) {
    let mut parent = 0;
    while let Some(&left) = heap.get(2 * parent + 1) {
        let child = 2 * parent + 1 + usize::from(heap.get(2 * parent + 2).is_some_and(|&right| right > left));
        if heap[child] <= value {
            break;
        }
        (heap[parent], parent) = (heap[child], child);
    }
    heap[parent] = value;
}

impl RankFilter {
    pub fn new(context: &Arc<Context>, spec: &RankFilterSpec) -> Arc<Self> {
        let lanes = (0..context.lane_count).map(|_| Mutex::default()).collect();
        context.register_holder(Self { context: context.clone(), spec: spec.clone(), lanes })
    }

    /// Returns `None` to keep all rows.
    fn select_rows(&self, batch: &Batch, lane: &mut Lane) -> Option<BooleanBuffer> {
        if lane.bypassed_row_count > 0 {
            lane.bypassed_row_count = lane.bypassed_row_count.saturating_sub(batch.row_count as u64);
            return None;
        }
        let (spec, arrays) = (&self.spec, batch.select_columns(&self.spec.partition_keys).columns);
        let keys: Vec<_> = arrays.iter().map(|array| normalize_array(array)).collect();
        let table_bytes = MIN_TABLE_BYTES << (2 * lane.growth_count);
        if lane.table.is_none() {
            lane.table = Table::try_create(&self.context, spec, &keys, table_bytes);
        }
        let Some(table) = &mut lane.table else {
            lane.growth_count = 0;
            return None;
        };
        let prefixes =
            KeyColumn::new(&batch.columns[spec.order_key.column], &spec.order_key).compute_prefixes();
        let selected = table.select_rows(spec, &keys, &hash_rows(&arrays, batch.row_count), &prefixes);
        if let Some(table) = lane.table.take_if(|table| table.is_full) {
            let lane_bytes = self.context.memory.get_pool_capacity_bytes() / (4 * self.lanes.len());
            let [repeated, dropped] = [table.repeated_row_count, table.dropped_row_count]
                .map(|count| count as f64 / table.seen_row_count as f64);
            // With fewer repetitions no table would hold the partitions, and with more a larger one gains little.
            let needs_growth = table_bytes < TRIAL_TABLE_BYTES || (0.03..0.7).contains(&repeated);
            if needs_growth && 4 * table_bytes <= lane_bytes.min(MAX_TABLE_BYTES) {
                lane.growth_count += 1;
            } else if dropped < 0.15 {
                lane.bypassed_row_count = BYPASS_FACTOR * table.seen_row_count;
            }
        }
        Some(selected)
    }
}

impl Operator for RankFilter {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let selected = self.select_rows(&batch, &mut self.lanes[output.get_lane()].lock());
        match selected {
            Some(selected) => output.emit(batch.filter_rows(&BooleanArray::new(selected, None))?),
            None => output.emit(batch),
        }
    }
}

impl Revocable for RankFilter {
    fn get_revocable_bytes(&self) -> usize {
        self.context.reservation.get_consumer_bytes()
    }

    fn revoke(&self, _bytes: usize) {
        self.lanes.iter().filter_map(Mutex::try_lock).for_each(|mut lane| *lane = Lane::default());
    }
}
