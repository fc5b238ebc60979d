//! The slots of a direct table, in *segments* that are allocated and evicted one by one.

use plimsoll_memory::{Reservation, get_allocation_bytes};
use plimsoll_page::{prefetch_for_write, vectorize};

use super::states::{WordMasks, match_word_count};

pub const SEGMENT_BITS: u32 = 8;
pub const SEGMENT_SLOT_COUNT: usize = 1 << SEGMENT_BITS;
/// About an eighth of a segment's slots set this many bits of [`Entry::missed_slots`]. A hash table would need as
/// much memory for those groups as the segment does.
const MIN_MISSED_BIT_COUNT: u32 = 20;
/// Each eviction of a segment multiplies the idle time before the next one by this power of two.
const IDLE_BACKOFF_BITS: u32 = 3;

/// The rows whose slots are prefetched together.
const BLOCK_ROWS: usize = 256;
/// One in this many rows records the use of its segment.
const USE_SAMPLING_STRIDE: usize = 16;

/// A time, measured in a table's input rows. It wraps around.
pub type Tick = u16;

#[derive(Default)]
pub struct Entry {
    /// Empty unless the segment is allocated.
    slots: Box<[u64]>,
    /// A Bloom filter of the slots that rows have needed while the segment was not allocated.
    missed_slots: u32,
    last_use: Tick,
    eviction_count: u8,
}

/// The encoded rows of one batch.
pub struct EncodedRows {
    pub slot_numbers: Vec<u32>,
    pub operands: Vec<u64>,
    pub tick: Tick,
    /// Whether the slots are probably not in this core's cache.
    pub needs_prefetch: bool,
}

/// Groups outside a table.
#[derive(Default)]
pub struct PackedGroups {
    pub slot_numbers: Vec<u32>,
    pub slots: Vec<u64>,
}

impl PackedGroups {
    fn move_slot(&mut self, slot_number: u32, slot: &mut [u64]) {
        self.slot_numbers.push(slot_number);
        self.slots.extend(slot.iter_mut().map(std::mem::take));
    }

    /// Replaces the groups with one for each of `rows`.
    fn gather_rows<const WORD_COUNT: usize>(&mut self, encoded: &EncodedRows, rows: &[u32]) {
        self.slot_numbers.resize(rows.len(), 0);
        self.slots.resize(rows.len() * WORD_COUNT, 0);
        let slot_numbers = &encoded.slot_numbers[..];
        let operands = &encoded.operands.as_chunks::<WORD_COUNT>().0[..slot_numbers.len()];
        for ((slot_number, slot), &row) in
            self.slot_numbers.iter_mut().zip(self.slots.as_chunks_mut().0).zip(rows)
        {
            (*slot_number, *slot) = (slot_numbers[row as usize], operands[row as usize]);
        }
    }

    /// Appends the occupied slots of a segment.
    pub fn append_segment(&mut self, (segment_number, slots): &Segment) {
        let word_count = slots.len() / SEGMENT_SLOT_COUNT;
        let mut count = self.slot_numbers.len();
        self.slot_numbers.resize(count + SEGMENT_SLOT_COUNT, 0);
        self.slots.resize(self.slots.len() + slots.len(), 0);
        match_word_count!(word_count, WORD_COUNT => {
            let copies = self.slots.as_chunks_mut::<WORD_COUNT>().0;
            for (slot, slot_number) in slots.as_chunks::<WORD_COUNT>().0.iter().zip(segment_number << SEGMENT_BITS..) {
                (self.slot_numbers[count], copies[count]) = (slot_number, *slot);
                count += usize::from(slot.iter().fold(0, |bits, word| bits | word) != 0);
            }
        });
        self.slot_numbers.truncate(count);
        self.slots.truncate(count * word_count);
    }
}

/// A segment's number and slots.
pub type Segment = (u32, Box<[u64]>);

/// Returns the shard, of `2^shard_bits`, that has a segment. Its index there is `segment_number >> shard_bits`.
#[inline(always)]
pub fn get_shard_index(segment_number: u32, shard_bits: u32) -> u32 {
    (segment_number ^ (segment_number >> shard_bits).wrapping_mul(0x9E37_79B9) >> 24)
        & ((1 << shard_bits) - 1)
}

/// Returns the reservation of one segment, which includes its element in a list of evicted ones.
pub fn get_segment_bytes(word_count: usize) -> usize {
    get_allocation_bytes(8 * word_count * SEGMENT_SLOT_COUNT) + 3 * size_of::<Segment>()
}

/// The segments that share one lock.
pub struct Shard {
    index: u32,
    shard_bits: u32,
    word_count: usize,
    entries: Vec<Entry>,
    /// Covers the allocated segments.
    pub reservation: Reservation,
    /// When the shard was last searched for idle segments.
    pub last_sweep: Tick,
}

impl Shard {
    pub fn new(
        index: u32,
        shard_bits: u32,
        segment_count: usize,
        word_count: usize,
        reservation: Reservation,
    ) -> Self {
        let entries = (0..segment_count.div_ceil(1 << shard_bits)).map(|_| Entry::default()).collect();
        Self { index, shard_bits, word_count, entries, reservation, last_sweep: 0 }
    }

    /// Returns the bytes of all empty shards of a table.
    pub fn measure_directory(shard_bits: u32, segment_count: usize) -> usize {
        let entry_bytes = size_of::<Entry>() * segment_count.div_ceil(1 << shard_bits);
        (get_allocation_bytes(entry_bytes) + 2 * size_of::<Self>()) << shard_bits
    }

    fn list_entries(&mut self) -> impl Iterator<Item = (u32, &mut Entry)> {
        let Self { index, shard_bits, .. } = *self;
        let first_numbers = (0..).step_by(1 << shard_bits);
        first_numbers
            .map(move |first| first | get_shard_index(first | index, shard_bits))
            .zip(&mut self.entries)
    }

    /// Moves every entry to the one of `shards` that has its new segment number.
    pub fn move_entries(&mut self, shards: &mut [Self], renumber: impl Fn(u32) -> u32) {
        let (shard_bits, segment_bytes) = (self.shard_bits, get_segment_bytes(self.word_count));
        let mut reservation = self.reservation.split(self.reservation.get_bytes());
        for (number, entry) in self.list_entries().filter(|(_, entry)| entry.missed_slots != 0) {
            let number = renumber(number);
            let shard = &mut shards[get_shard_index(number, shard_bits) as usize];
            if !entry.slots.is_empty() {
                shard.reservation.merge(reservation.split(segment_bytes));
            }
            shard.entries[(number >> shard_bits) as usize] = std::mem::take(entry);
        }
    }

    /// Aggregates `rows`, or else all rows, and returns those whose segment is not allocated. Moves slots that are
    /// full to `full_groups`.
    pub fn update_slots(
        &mut self,
        encoded: &EncodedRows,
        rows: Option<&[u32]>,
        masks: &WordMasks,
        full_groups: &mut PackedGroups,
    ) -> Vec<u32> {
        let (mut missed_rows, mut missed_indexes, mut gathered) =
            (Vec::new(), [0; BLOCK_ROWS], PackedGroups::default());
        let (row_count, word_count) = (rows.map_or(encoded.slot_numbers.len(), <[_]>::len), self.word_count);
        for start in (0..row_count).step_by(BLOCK_ROWS) {
            let end = row_count.min(start + BLOCK_ROWS);
            let (slot_numbers, operands) = match rows {
                None => (&encoded.slot_numbers[start..end], &encoded.operands[start * word_count..]),
                Some(rows) => {
                    match_word_count!(word_count, WORD_COUNT => gathered.gather_rows::<WORD_COUNT>(encoded, &rows[start..end]));
                    (&gathered.slot_numbers[..], &gathered.slots[..])
                }
            };
            for &slot_number in slot_numbers.iter().step_by(USE_SAMPLING_STRIDE) {
                self.get_entry(slot_number).last_use = encoded.tick;
            }
            if encoded.needs_prefetch {
                self.prefetch_slots(slot_numbers);
            }
            let missed_count = match_word_count!(word_count, WORD_COUNT => {
                self.update_block::<WORD_COUNT>(slot_numbers, operands, masks, &mut missed_indexes, full_groups)
            });
            for index in missed_indexes[..missed_count].iter().map(|&index| usize::from(index)) {
                let entry = self.get_entry(slot_numbers[index]);
                entry.missed_slots |= 1 << ((slot_numbers[index] as u8).wrapping_mul(157) >> 3);
                entry.last_use = encoded.tick;
                missed_rows.push(rows.map_or((start + index) as u32, |rows| rows[start + index]));
            }
        }
        missed_rows
    }

    fn get_entry(&mut self, slot_number: u32) -> &mut Entry {
        &mut self.entries[(slot_number >> (SEGMENT_BITS + self.shard_bits)) as usize]
    }

    #[inline(never)]
    fn prefetch_slots(&self, slot_numbers: &[u32]) {
        let (entries, entry_shift, word_count) =
            (&self.entries[..], SEGMENT_BITS + self.shard_bits, self.word_count);
        for slot_number in slot_numbers.iter().map(|&number| number as usize) {
            let slots = entries[slot_number >> entry_shift].slots.as_ptr();
            prefetch_for_write(slots.wrapping_add(slot_number % SEGMENT_SLOT_COUNT * word_count));
        }
    }

    /// Returns how many indexes of `slot_numbers` it wrote to `missed_indexes`.
    fn update_block<const WORD_COUNT: usize>(
        &mut self,
        slot_numbers: &[u32],
        operands: &[u64],
        masks: &WordMasks,
        missed_indexes: &mut [u16; BLOCK_ROWS],
        full_groups: &mut PackedGroups,
    ) -> usize {
        let (mut start, mut missed_count, entry_shift) = (0, 0, SEGMENT_BITS + self.shard_bits);
        // The inner loop makes no call, so its values stay in registers.
        while let Some(full_index) = vectorize! {
            let (entries, entry_shift, slot_numbers) = (&mut self.entries[..], entry_shift, slot_numbers);
            let operands = &operands.as_chunks::<WORD_COUNT>().0[..slot_numbers.len()];
            let WordMasks { sums, flags, extremes, guards } = masks.clone();
            // One word takes scalar instructions, which are worth skipping.
            let (is_only_sums, is_only_flags) = (flags[0] | extremes[0] == 0, sums[0] | extremes[0] == 0);
            for row in start..slot_numbers.len() {
                let (slot_number, operand) = (slot_numbers[row], operands[row]);
                let slots = &mut entries[(slot_number >> entry_shift) as usize].slots;
                let Some(slots) = slots.get_mut(..WORD_COUNT * SEGMENT_SLOT_COUNT) else {
                    std::hint::cold_path();
                    missed_indexes[missed_count] = row as u16;
                    missed_count += 1;
                    continue;
                };
                let slot = &mut slots.as_chunks_mut::<WORD_COUNT>().0[slot_number as usize % SEGMENT_SLOT_COUNT];
                let (mut words, mut set_guards) = (*slot, 0);
                for index in 0..WORD_COUNT {
                    let word = words[index].wrapping_add(operand[index] & sums[index]) | operand[index] & flags[index];
                    words[index] = match WORD_COUNT {
                        1 if is_only_sums => words[index].wrapping_add(operand[index]),
                        1 if is_only_flags => words[index] | operand[index],
                        _ => word.max(word & !extremes[index] | operand[index] & extremes[index]),
                    };
                    set_guards |= words[index] & guards[index];
                }
                *slot = words;
                if set_guards != 0 {
                    return Some(row);
                }
            }
            None
        } {
            let slot_number = slot_numbers[full_index];
            let slots = self.get_entry(slot_number).slots.as_chunks_mut::<WORD_COUNT>().0;
            full_groups.move_slot(slot_number, &mut slots[slot_number as usize % SEGMENT_SLOT_COUNT]);
            start = full_index + 1;
        }
        missed_count
    }

    /// Returns the indexes of the entries that `missed_rows` need: of all that have enough groups, and of up to
    /// `max_sparse_count` others.
    pub fn select_entries(
        &self,
        encoded: &EncodedRows,
        missed_rows: &[u32],
        mut max_sparse_count: usize,
    ) -> Vec<usize> {
        let mut is_selected = vec![0u64; self.entries.len().div_ceil(64)];
        let mut indexes = Vec::new();
        for &row in missed_rows {
            let index = (encoded.slot_numbers[row as usize] >> (SEGMENT_BITS + self.shard_bits)) as usize;
            let is_sparse = self.entries[index].missed_slots.count_ones() < MIN_MISSED_BIT_COUNT;
            if is_selected[index / 64] >> (index % 64) & 1 == 0 && (!is_sparse || max_sparse_count > 0) {
                is_selected[index / 64] |= 1 << (index % 64);
                max_sparse_count -= usize::from(is_sparse);
                indexes.push(index);
            }
        }
        indexes
    }

    /// Allocates the segments of the entries at `indexes`, unless the memory is refused.
    pub fn try_allocate(&mut self, indexes: &[usize]) -> bool {
        let is_granted =
            self.reservation.try_grow_revoking(indexes.len() * get_segment_bytes(self.word_count));
        for &index in indexes.iter().filter(|_| is_granted) {
            self.entries[index].slots = vec![0; self.word_count * SEGMENT_SLOT_COUNT].into();
        }
        is_granted
    }

    /// Removes up to `max_count` segments that have been idle for `min_idle_ticks` at `tick`.
    pub fn evict_segments(
        &mut self,
        tick: Tick,
        min_idle_ticks: usize,
        max_count: usize,
    ) -> (Vec<Segment>, Reservation) {
        let is_idle = |entry: &Entry| {
            usize::from(tick.wrapping_sub(entry.last_use).cast_signed().max(0).cast_unsigned())
                >= min_idle_ticks << (IDLE_BACKOFF_BITS * u32::from(entry.eviction_count))
        };
        let evict = |(number, entry): (u32, &mut Entry)| {
            entry.eviction_count = (entry.eviction_count + 1).min(2);
            (number, std::mem::take(&mut entry.slots))
        };
        let entries = self.list_entries().filter(|(_, entry)| !entry.slots.is_empty() && is_idle(entry));
        let segments: Vec<_> = entries.take(max_count).map(evict).collect();
        let reservation = self.reservation.split(segments.len() * get_segment_bytes(self.word_count));
        (segments, reservation)
    }
}
