//! The slots of a direct table, in *segments* that are allocated and evicted one by one.
//!
//! A segment whose slots keep filling up is *widened*: its slots are followed by their [carries](super::states).

use plimsoll_memory::{Reservation, get_allocation_bytes};
use plimsoll_page::{prefetch_for_write, vectorize};

use super::states::{CARRY_BITS, MAX_WORD_COUNT, SlotFormat, match_word_count};
use super::update::{PADDING_ROWS, update_rows};

pub const SEGMENT_BITS: u32 = 8;
pub const SEGMENT_SLOT_COUNT: usize = 1 << SEGMENT_BITS;
/// About an eighth of a segment's slots set this many bits of [`Entry::missed_slots`]. A hash table would need as
/// much memory for those groups as the segment does.
const MIN_MISSED_BIT_COUNT: u32 = 20;
/// Each eviction of a segment multiplies the idle time before the next one by this power of two.
const IDLE_BACKOFF_BITS: u32 = 3;

/// A segment is widened once this many of its slots have been emitted because they were full.
const MIN_WIDENING_OVERFLOW_COUNT: u8 = 8;
/// A group is emitted once one of its carries reaches this.
const CARRY_LIMIT: u16 = 1 << 15;
/// The full slots whose carries are prefetched together.
const MAX_PENDING_CARRY_COUNT: usize = 128;
const _: () = assert!(MAX_PENDING_CARRY_COUNT << CARRY_BITS <= CARRY_LIMIT as usize);

/// The operands of some of a batch's rows are copied in blocks of this size.
const MAX_GATHERED_WORD_COUNT: usize = 4096;
/// One in this many rows records the use of its segment.
const USE_SAMPLING_STRIDE: usize = 16;

/// A time, measured in a table's input rows. It wraps around.
pub type Tick = u16;

#[derive(Default)]
pub struct Entry {
    /// Empty unless the segment is allocated.
    slots: Vec<u64>,
    /// A Bloom filter of the slots that rows have needed while the segment was not allocated.
    missed_slots: u32,
    last_use: Tick,
    eviction_count: u8,
    overflow_count: u8,
}

/// The encoded rows of one batch.
pub struct EncodedRows {
    pub slot_numbers: Vec<u32>,
    pub operands: Vec<u64>,
    pub tick: Tick,
}

/// Groups outside a table.
#[derive(Default)]
pub struct PackedGroups {
    pub slot_numbers: Vec<u32>,
    pub slots: Vec<u64>,
    /// For each group, those of [`SlotFormat::carried_fields`].
    pub carries: Vec<u16>,
}

/// Returns the slots of an allocated segment, and their carries, which are empty unless it is widened.
fn split_segment<'a>(words: &'a mut [u64], format: &SlotFormat) -> (&'a mut [u64], &'a mut [u16]) {
    let (slots, carries) = words.split_at_mut(format.word_count * SEGMENT_SLOT_COUNT);
    (slots, bytemuck::cast_slice_mut(carries))
}

/// Like [`split_segment`], for one slot.
fn get_slot<'a>(
    words: &'a mut [u64],
    slot_number: u32,
    format: &SlotFormat,
) -> (&'a mut [u64], &'a mut [u16]) {
    let ((slots, carries), index) = (split_segment(words, format), slot_number as usize % SEGMENT_SLOT_COUNT);
    let carry_count = carries.len() / SEGMENT_SLOT_COUNT;
    (
        &mut slots[index * format.word_count..][..format.word_count],
        &mut carries[index * carry_count..][..carry_count],
    )
}

impl PackedGroups {
    fn move_slot(
        &mut self,
        slot_number: u32,
        (slot, carries): (&mut [u64], &mut [u16]),
        format: &SlotFormat,
    ) {
        self.slot_numbers.push(slot_number);
        self.slots.extend(slot.iter_mut().map(std::mem::take));
        self.carries.extend(carries.iter_mut().map(std::mem::take));
        self.carries.resize(self.slot_numbers.len() * format.carried_fields.len(), 0);
    }

    /// Returns a group without carries for each of `rows`.
    fn gather_rows<const WORD_COUNT: usize>(encoded: &EncodedRows, rows: &[u32]) -> Self {
        let operands = encoded.operands.as_chunks::<WORD_COUNT>().0;
        Self {
            slot_numbers: rows.iter().map(|&row| encoded.slot_numbers[row as usize]).collect(),
            slots: Vec::from_iter(rows.iter().map(|&row| operands[row as usize])).into_flattened(),
            carries: Vec::new(),
        }
    }

    /// Appends the occupied slots of a segment.
    pub fn append_segment(&mut self, (segment_number, mut words): Segment, format: &SlotFormat) {
        let ((slots, carries), carry_count) =
            (split_segment(&mut words, format), format.carried_fields.len());
        let (start, mut count) = (self.slot_numbers.len(), self.slot_numbers.len());
        self.slot_numbers.resize(count + SEGMENT_SLOT_COUNT, 0);
        self.slots.resize(self.slots.len() + slots.len(), 0);
        // A slot may have moved all its bits to its carries.
        let mut carry_bits = [0; SEGMENT_SLOT_COUNT];
        for (bits, carries) in carry_bits.iter_mut().zip(carries.chunks_exact(carry_count.max(1))) {
            *bits = carries.iter().fold(0, |bits, carry| bits | carry);
        }
        match_word_count!(format.word_count, WORD_COUNT => {
            let copies = self.slots.as_chunks_mut::<WORD_COUNT>().0;
            let slots = slots.as_chunks::<WORD_COUNT>().0.iter().zip(carry_bits);
            for ((slot, carry_bits), slot_number) in slots.zip(segment_number << SEGMENT_BITS..) {
                (self.slot_numbers[count], copies[count]) = (slot_number, *slot);
                count += usize::from(slot.iter().fold(carry_bits.into(), |bits: u64, word| bits | word) != 0);
            }
        });
        self.slot_numbers.truncate(count);
        self.slots.truncate(count * format.word_count);
        if count - start == SEGMENT_SLOT_COUNT {
            self.carries.extend_from_slice(carries);
        } else if !carries.is_empty() {
            for &number in &self.slot_numbers[start..] {
                self.carries
                    .extend(&carries[number as usize % SEGMENT_SLOT_COUNT * carry_count..][..carry_count]);
            }
        }
        self.carries.resize(count * carry_count, 0);
    }
}

/// A segment's number and slots.
pub type Segment = (u32, Vec<u64>);

/// Returns the shard, of `2^shard_bits`, that has a segment. Its index there is `segment_number >> shard_bits`.
#[inline(always)]
pub fn get_shard_index(segment_number: u32, shard_bits: u32) -> u32 {
    (segment_number ^ (segment_number >> shard_bits).wrapping_mul(0x9E37_79B9) >> 24)
        & ((1 << shard_bits) - 1)
}

/// Returns the reservation of a segment of `word_count` words, which includes its element in a list of evicted ones.
fn measure_words(word_count: usize) -> usize {
    get_allocation_bytes(8 * word_count) + 3 * size_of::<Segment>()
}

/// Returns the reservation of one segment that is not widened.
pub fn get_segment_bytes(word_count: usize) -> usize {
    measure_words(word_count * SEGMENT_SLOT_COUNT)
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
        let shard_bits = self.shard_bits;
        let mut reservation = self.reservation.split(self.reservation.get_bytes());
        for (number, entry) in self.list_entries().filter(|(_, entry)| entry.missed_slots != 0) {
            let number = renumber(number);
            let shard = &mut shards[get_shard_index(number, shard_bits) as usize];
            if !entry.slots.is_empty() {
                shard.reservation.merge(reservation.split(measure_words(entry.slots.len())));
            }
            shard.entries[(number >> shard_bits) as usize] = std::mem::take(entry);
        }
    }

    /// Aggregates `rows`, or else all rows, and returns those whose segment is not allocated. Moves groups that have
    /// no room for another row to `full_groups`.
    pub fn update_slots(
        &mut self,
        encoded: &EncodedRows,
        rows: Option<&[u32]>,
        format: &SlotFormat,
        full_groups: &mut PackedGroups,
    ) -> Vec<u32> {
        let Some(rows) = rows else {
            return self.add_operands(
                (&encoded.slot_numbers, &encoded.operands),
                encoded.tick,
                format,
                full_groups,
            );
        };
        let mut missed_rows = Vec::new();
        for rows in rows.chunks(MAX_GATHERED_WORD_COUNT / format.word_count) {
            let PackedGroups { slot_numbers, slots, .. } = match_word_count!(self.word_count, WORD_COUNT => PackedGroups::gather_rows::<WORD_COUNT>(encoded, rows));
            let missed_indexes =
                self.add_operands((&slot_numbers, &slots), encoded.tick, format, full_groups);
            missed_rows.extend(missed_indexes.into_iter().map(|index| rows[index as usize]));
        }
        missed_rows
    }

    /// Like [`Self::update_slots`], for all of these rows.
    fn add_operands(
        &mut self,
        (slot_numbers, operands): (&[u32], &[u64]),
        tick: Tick,
        format: &SlotFormat,
        full_groups: &mut PackedGroups,
    ) -> Vec<u32> {
        for &slot_number in slot_numbers.iter().step_by(USE_SAMPLING_STRIDE) {
            self.get_entry(slot_number).last_use = tick;
        }
        let mut dummy_slot = [0; MAX_WORD_COUNT];
        let dummy_address = dummy_slot.as_mut_ptr();
        let (addresses, missed_rows) = self.find_addresses(slot_numbers, dummy_address);
        let (mut start, mut pending, first_full_index) =
            (0, PackedGroups::default(), full_groups.slot_numbers.len());
        // SAFETY: each address is that of `dummy_slot`, or of a slot in a segment of `self`, of which the loop
        // allocates and frees none. No reference to a slot outlives an iteration.
        while let Some(row) = unsafe { update_rows(&addresses, operands, start, format) } {
            start = row + 1;
            if addresses[row] == dummy_address {
                // SAFETY: the address is that of `dummy_slot`, which has this many words.
                unsafe { dummy_address.write_bytes(0, MAX_WORD_COUNT) };
                continue;
            }
            self.make_room(slot_numbers[row], format, &mut pending, full_groups);
            if pending.slot_numbers.len() == MAX_PENDING_CARRY_COUNT {
                self.add_carries(&mut pending, format, full_groups);
            }
        }
        self.add_carries(&mut pending, format, full_groups);
        for &slot_number in &full_groups.slot_numbers[first_full_index..] {
            self.record_overflow(slot_number, format);
        }
        for slot_number in missed_rows.iter().map(|&row| slot_numbers[row as usize]) {
            let entry = self.get_entry(slot_number);
            entry.missed_slots |= 1 << ((slot_number as u8).wrapping_mul(157) >> 3);
            entry.last_use = tick;
        }
        missed_rows
    }

    fn get_entry_shift(&self) -> u32 {
        SEGMENT_BITS + self.shard_bits
    }

    fn get_entry(&mut self, slot_number: u32) -> &mut Entry {
        let index = slot_number >> self.get_entry_shift();
        &mut self.entries[index as usize]
    }

    /// Returns the padded addresses for [`update_rows`], and the rows whose segment is not allocated. Those rows and
    /// the padding have `dummy_address`.
    #[inline(never)]
    fn find_addresses(&mut self, slot_numbers: &[u32], dummy_address: *mut u64) -> (Vec<*mut u64>, Vec<u32>) {
        let (entry_shift, word_count, entries) =
            (self.get_entry_shift(), self.word_count, &mut self.entries[..]);
        let (mut addresses, mut has_misses) = (Vec::with_capacity(slot_numbers.len() + PADDING_ROWS), false);
        vectorize! {
            let (entry_shift, word_count, dummy_address) = (entry_shift, word_count, dummy_address);
            let mut any_bits = 0;
            addresses.extend(slot_numbers.iter().map(|&slot_number| {
                let slots = &mut entries[(slot_number >> entry_shift) as usize].slots;
                if slots.is_empty() {
                    std::hint::cold_path();
                    any_bits = 1;
                    return dummy_address;
                }
                slots.as_mut_ptr().wrapping_add(slot_number as usize % SEGMENT_SLOT_COUNT * word_count)
            }));
            has_misses = any_bits != 0;
        }
        let rows = (0..).zip(&addresses).take_while(|_| has_misses);
        let missed_rows =
            rows.filter(|&(_, &address)| address == dummy_address).map(|(row, _)| row).collect();
        addresses.resize(slot_numbers.len() + PADDING_ROWS, dummy_address);
        (addresses, missed_rows)
    }

    /// Clears the guards of a full slot. Its carried bits go to `pending`, or else its group goes to `full_groups`.
    fn make_room(
        &mut self,
        slot_number: u32,
        format: &SlotFormat,
        pending: &mut PackedGroups,
        full_groups: &mut PackedGroups,
    ) {
        let (slot, carries) = get_slot(&mut self.get_entry(slot_number).slots, slot_number, format);
        if carries.is_empty() {
            return full_groups.move_slot(slot_number, (slot, carries), format);
        }
        prefetch_for_write(carries.as_ptr());
        pending.slot_numbers.push(slot_number);
        for (word, carried_bits) in slot.iter_mut().zip(&format.masks.carried) {
            pending.slots.push(*word);
            *word &= !carried_bits;
        }
    }

    /// Widens the segment of a group that was emitted because it was full, if that has happened often.
    fn record_overflow(&mut self, slot_number: u32, format: &SlotFormat) {
        let index = slot_number >> self.get_entry_shift();
        let entry = &mut self.entries[index as usize];
        entry.overflow_count = entry.overflow_count.saturating_add(1);
        let word_count = (8 * format.word_count + 2 * format.carried_fields.len()) * SEGMENT_SLOT_COUNT / 8;
        if entry.overflow_count >= MIN_WIDENING_OVERFLOW_COUNT
            && word_count > entry.slots.len()
            && self.reservation.try_grow(measure_words(word_count) - measure_words(entry.slots.len()))
        {
            entry.slots.reserve_exact(word_count - entry.slots.len());
            entry.slots.resize(word_count, 0);
        }
    }

    /// Empties `pending`, which has slots of widened segments as they were before their carried bits were cleared.
    fn add_carries(
        &mut self,
        pending: &mut PackedGroups,
        format: &SlotFormat,
        full_groups: &mut PackedGroups,
    ) {
        let mut carry_bits = 0;
        for (&slot_number, words) in pending.slot_numbers.iter().zip(pending.slots.chunks(format.word_count))
        {
            let (_, carries) = get_slot(&mut self.get_entry(slot_number).slots, slot_number, format);
            for (carry, &(word, shift)) in carries.iter_mut().zip(&format.carried_fields) {
                *carry += (words[word] >> shift) as u16 % (1 << CARRY_BITS);
                carry_bits |= *carry;
            }
        }
        // The fields of a group agree with each other only now.
        for &slot_number in pending.slot_numbers.iter().take_while(|_| carry_bits >= CARRY_LIMIT) {
            let (slot, carries) = get_slot(&mut self.get_entry(slot_number).slots, slot_number, format);
            if carries.iter().any(|&carry| carry >= CARRY_LIMIT) {
                full_groups.move_slot(slot_number, (slot, carries), format);
            }
        }
        pending.slot_numbers.clear();
        pending.slots.clear();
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
            self.entries[index].slots = vec![0; self.word_count * SEGMENT_SLOT_COUNT];
        }
        is_granted
    }

    /// Removes the segments that have been idle for `min_idle_ticks` at `tick`.
    pub fn evict_idle_segments(&mut self, tick: Tick, min_idle_ticks: usize) -> (Vec<Segment>, Reservation) {
        self.evict_segments(usize::MAX, &|entry| {
            usize::from(tick.wrapping_sub(entry.last_use).cast_signed().max(0).cast_unsigned())
                >= min_idle_ticks << (IDLE_BACKOFF_BITS * u32::from(entry.eviction_count))
        })
    }

    pub fn evict_all_segments(&mut self) -> (Vec<Segment>, Reservation) {
        self.evict_segments(usize::MAX, &|_| true)
    }

    /// Removes up to `max_count` segments. Widened ones come last, since a page packs all its rows as wide as the
    /// largest.
    pub fn evict_next_segments(&mut self, max_count: usize) -> (Vec<Segment>, Reservation) {
        let narrow_length = self.word_count * SEGMENT_SLOT_COUNT;
        let evicted = self.evict_segments(max_count, &|entry| entry.slots.len() == narrow_length);
        if evicted.0.is_empty() { self.evict_segments(max_count, &|_| true) } else { evicted }
    }

    fn evict_segments(
        &mut self,
        max_count: usize,
        is_evicted: &dyn Fn(&Entry) -> bool,
    ) -> (Vec<Segment>, Reservation) {
        let evict = |(number, entry): (u32, &mut Entry)| {
            entry.eviction_count = (entry.eviction_count + 1).min(2);
            (number, std::mem::take(&mut entry.slots))
        };
        let entries = self.list_entries().filter(|(_, entry)| !entry.slots.is_empty() && is_evicted(entry));
        let segments: Vec<_> = entries.take(max_count).map(evict).collect();
        let reservation =
            self.reservation.split(segments.iter().map(|(_, words)| measure_words(words.len())).sum());
        (segments, reservation)
    }
}
