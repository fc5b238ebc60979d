//! A set-associative table of the [records](super::segments) of some segments.
//!
//! The upper bits of a hash select a set, and its tag selects one of the set's slots. A record whose set is full is
//! left out, and of two with equal tags only the first is found.
//!
//! Insertion does not block lookups. It writes the row of an empty slot and then publishes its tag, and a lookup reads
//! a row only after it has found the tag. Emptying slots excludes all lookups.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU64};

use arrow::buffer::{BooleanBuffer, NullBuffer};
use parking_lot::{Mutex, RwLock};
use plimsoll_memory::{Reservation, Revocable, Usage, get_allocation_bytes};
use plimsoll_page::{prefetch, vectorize};

use super::segments::{NO_SEGMENT, Segment, Tag};
use crate::Context;
use crate::join::layout::RowLayout;
use crate::join::lookup::{BLOCK_ROWS, list_valid_words};
use crate::join::row::{ROW_PADDING_BYTES, Row, RowWords};

const SET_SLOT_COUNT: usize = 16;
/// The tag of an empty slot. A row that has it is never found.
const EMPTY_TAG: Tag = 0;
/// The mean rows of a set in a full table, which leaves out 4% of its records.
const MAX_ROWS_PER_SET: usize = 13;
/// A new table has room for this many times the rows in demand, since growing it loads every segment again.
const GROWTH_FACTOR: f64 = 1.3;
/// A revocation takes at least this fraction of the memory, for the same reason.
const MIN_REVOCATION_DIVISOR: usize = 8;
const PROTECTED_POOL_DIVISOR: usize = 3;

/// The tags of a set, four in each word, from its lowest bits on.
#[derive(Default)]
#[repr(align(32))]
struct SetTags([AtomicU64; SET_SLOT_COUNT / 4]);

/// Returns the index of the first slot with `tag`, or [`SET_SLOT_COUNT`].
#[inline(always)]
fn find_tag(tags: &SetTags, tag: Tag) -> usize {
    let words = [0, 1, 2, 3].map(
        #[inline(always)]
        |index| tags.0[index].load(Acquire),
    );
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE2 is part of the x86-64 baseline.
    let bits = unsafe {
        use std::arch::x86_64::{
            __m128i, _mm_cmpeq_epi16, _mm_movemask_epi8, _mm_packs_epi16, _mm_set1_epi16,
        };
        let ([low, high], tag) = (bytemuck::cast::<_, [__m128i; 2]>(words), _mm_set1_epi16(tag as i16));
        _mm_movemask_epi8(_mm_packs_epi16(_mm_cmpeq_epi16(low, tag), _mm_cmpeq_epi16(high, tag))) as u16
    };
    #[cfg(not(target_arch = "x86_64"))]
    let bits = (0..SET_SLOT_COUNT).fold(0, |bits, index| {
        bits | u16::from((words[index / 4] >> (16 * (index % 4))) as Tag == tag) << index
    });
    bits.trailing_zeros() as usize
}

#[inline(always)]
fn find_empty_slot(segments: [Segment; SET_SLOT_COUNT]) -> Option<usize> {
    // Subtracting 1 from each byte sets the top bit of the first that is 0.
    const ONES: u128 = u128::MAX / 0xFF;
    let differences = u128::from_le_bytes(segments) ^ (ONES * u128::from(NO_SEGMENT));
    let bits = differences.wrapping_sub(ONES) & !differences & ONES << 7;
    (bits != 0).then(|| bits.trailing_zeros() as usize / 8)
}

#[inline(always)]
fn select_set(hash: u64, set_count: usize) -> usize {
    (((hash >> 32) * u64::from(set_count as u32)) >> 32) as usize
}

#[derive(Default)]
struct Slots {
    /// By set.
    tags: Vec<SetTags>,
    /// A row for each slot, followed by padding. Slot 0 stands for a miss, so set 0 stays empty.
    rows: Vec<AtomicU8>,
    /// By set, the segment of each slot, or [`NO_SEGMENT`]. Its lock is held during an insertion.
    row_segments: Mutex<Vec<[Segment; SET_SLOT_COUNT]>>,
    /// The segments that are loaded, or being loaded.
    segments: Vec<Segment>,
}

pub struct RowCache {
    layout: Arc<RowLayout>,
    /// At least a word, so that reading a row touches no other.
    slot_bytes: usize,
    protected_bytes: usize,
    /// The slots, if they are allocated, with their memory. No holder of this lock reserves or does I/O.
    state: RwLock<(Slots, Reservation)>,
    /// An empty sibling of that reservation. It is held during a resize, and only ever tried.
    growth: Mutex<Reservation>,
}

impl RowCache {
    pub fn new(context: &Context, layout: Arc<RowLayout>) -> Arc<Self> {
        let reservation = context.memory.create_reservation(Usage::State);
        let growth = Mutex::new(reservation.create_sibling());
        context.register_holder(Self {
            slot_bytes: layout.stride.max(8),
            protected_bytes: context.memory.get_pool_capacity_bytes() / PROTECTED_POOL_DIVISOR,
            layout,
            state: RwLock::new((Slots::default(), reservation)),
            growth,
        })
    }

    fn get_reserved_bytes(&self) -> usize {
        self.state.read().1.get_bytes()
    }

    fn compute_bytes(&self, set_count: usize) -> usize {
        [size_of::<Tag>(), size_of::<Segment>(), self.slot_bytes]
            .iter()
            .map(|bytes| get_allocation_bytes(set_count * SET_SLOT_COUNT * bytes + ROW_PADDING_BYTES))
            .sum()
    }

    pub fn count_fitting_rows(&self, bytes: usize) -> usize {
        let add_bit = |count: usize, bit: u32| {
            if self.compute_bytes(count | 1 << bit) <= bytes { count | 1 << bit } else { count }
        };
        (0..u32::BITS).rev().fold(0, add_bit) * MAX_ROWS_PER_SET
    }

    /// Tries to make room for `row_count` rows, but for no more than `max_row_count`. Returns the rows that fit.
    pub fn reserve_rows(&self, row_count: usize, max_row_count: usize) -> usize {
        let get_capacity = || self.state.read().0.tags.len() * MAX_ROWS_PER_SET;
        let Some(mut growth) = self.growth.try_lock().filter(|_| row_count > get_capacity()) else {
            return get_capacity();
        };
        let target_row_count = max_row_count.min((GROWTH_FACTOR * row_count as f64) as usize);
        let old_bytes = self.get_reserved_bytes();
        let mut bytes =
            self.compute_bytes(target_row_count.div_ceil(MAX_ROWS_PER_SET)).saturating_sub(old_bytes);
        let min_bytes = (old_bytes + bytes) / MIN_REVOCATION_DIVISOR;
        while bytes > min_bytes && !growth.try_grow_revoking(bytes) {
            bytes = bytes / 4 * 3;
        }
        if growth.get_bytes() > 0 || get_capacity() == 0 {
            let ((slots, reservation), granted_bytes) = (&mut *self.state.write(), growth.get_bytes());
            reservation.merge(growth.split(granted_bytes));
            let set_count = self.count_fitting_rows(reservation.get_bytes()) / MAX_ROWS_PER_SET;
            *slots = Slots::default();
            slots.tags.resize_with(set_count, SetTags::default);
            *slots.row_segments.get_mut() = vec![[NO_SEGMENT; _]; set_count];
            slots.rows.resize_with(
                set_count * SET_SLOT_COUNT * self.slot_bytes + ROW_PADDING_BYTES,
                AtomicU8::default,
            );
        }
        get_capacity()
    }

    /// Removes all rows, and releases `bytes` of the memory. The next table uses the remainder.
    pub fn release_bytes(&self, bytes: usize) {
        let (slots, reservation) = &mut *self.state.write();
        *slots = Slots::default();
        reservation.shrink_to(reservation.get_bytes().saturating_sub(bytes));
    }

    pub fn list_segments(&self) -> Vec<Segment> {
        self.state.read().0.segments.clone()
    }

    /// Returns whether the segment is new, so that the caller should insert its records.
    pub fn add_segment(&self, segment: Segment) -> bool {
        let is_new = |slots: &Slots| !slots.tags.is_empty() && !slots.segments.contains(&segment);
        if !is_new(&self.state.read().0) {
            return false;
        }
        let slots = &mut self.state.write().0;
        is_new(slots).then(|| slots.segments.push(segment)).is_some()
    }

    /// Removes the rows of all other segments.
    pub fn retain_segments(&self, segments: &[Segment]) {
        for removed in self.list_segments().into_iter().filter(|segment| !segments.contains(segment)) {
            let slots = &mut self.state.write().0;
            slots.segments.retain(|&segment| segment != removed);
            vectorize! {
                let words = slots.tags.iter_mut().map(|tags| tags.0.each_mut().map(AtomicU64::get_mut));
                for (words, segments) in words.zip(slots.row_segments.get_mut()) {
                    let masks = segments.map(|segment| if segment == removed { [0; 2] } else { [u8::MAX; 2] });
                    let masks: [[u8; 8]; 4] = bytemuck::cast(masks);
                    words.into_iter().zip(masks).for_each(|(word, mask)| *word &= u64::from_le_bytes(mask));
                    *segments = segments.map(|segment| if segment == removed { NO_SEGMENT } else { segment });
                }
            }
        }
    }

    /// Inserts records of `segment`, unless it has been removed.
    pub fn insert_records(&self, segment: Segment, records: &[u8]) {
        let (stride, slot_bytes, slots) = (self.layout.stride, self.slot_bytes, &self.state.read().0);
        if !slots.segments.contains(&segment) {
            return;
        }
        let (record_bytes, row_segments) = (stride + size_of::<Tag>(), &mut slots.row_segments.lock()[..]);
        records.chunks(64).for_each(|line| prefetch(line.as_ptr()));
        vectorize! {
            let (tags, row_segments, rows) = (&slots.tags[..], row_segments, &slots.rows[..]);
            for block in records.chunks(2 * BLOCK_ROWS * record_bytes).map(|block| block.chunks_exact(record_bytes)) {
                // It holds each record's set, and then its slot.
                let indexes = &mut [0; 2 * BLOCK_ROWS][..block.len()];
                for (set, record) in indexes.iter_mut().zip(block.clone()) {
                    let word = u64::from_le_bytes(*record.first_chunk().expect("a record has a whole hash"));
                    *set = select_set(word << Tag::BITS, tags.len());
                    prefetch(row_segments.as_ptr().wrapping_add(*set));
                }
                for index in &mut *indexes {
                    let set = *index;
                    *index = find_empty_slot(row_segments[set]).filter(|_| set > 0).map_or(0, |slot| {
                        row_segments[set][slot] = segment;
                        set * SET_SLOT_COUNT + slot
                    });
                    prefetch(tags.as_ptr().wrapping_add(set));
                    prefetch(rows.as_ptr().wrapping_add(*index * slot_bytes));
                    prefetch(rows.as_ptr().wrapping_add(*index * slot_bytes + stride - 1));
                }
                for (&slot, record) in indexes.iter().zip(block).filter(|(slot, _)| **slot != 0) {
                    let row = &rows[slot * slot_bytes..][..stride];
                    // SAFETY: both have `stride` bytes, and atomics may be written through a shared reference. The slot
                    // has no tag, so no lookup reads it, and this call has claimed it under the lock.
                    unsafe { std::ptr::copy_nonoverlapping(record.as_ptr(), row.as_ptr().cast::<u8>().cast_mut(), stride) };
                    let tag = Tag::from_le_bytes(*record.last_chunk().expect("a record has a tag"));
                    let word = &tags[slot / SET_SLOT_COUNT].0[slot % SET_SLOT_COUNT / 4];
                    word.store(word.load(Relaxed) | u64::from(tag) << (16 * (slot % 4)), Release);
                }
            }
        }
    }

    /// Returns which of the valid `hashes` have a row, and copies of those rows. As in [`crate::join::lookup`], each
    /// stage prefetches for the next, and runs one block ahead of it.
    pub fn find_rows(
        &self,
        hashes: &[u64],
        validity: Option<&NullBuffer>,
    ) -> (BooleanBuffer, RowWords<'static>) {
        let RowLayout { fingerprint, ref word_offsets, .. } = *self.layout;
        let (mut mask, mut words) =
            (list_valid_words(validity, hashes.len()), RowWords::with_capacity(word_offsets, hashes.len()));
        let state = self.state.read();
        let (tags, rows) = (&state.0.tags[..], state.0.rows.as_ptr().cast::<u8>());
        if tags.is_empty() {
            return (BooleanBuffer::new_unset(hashes.len()), words);
        }
        let ((whole_blocks, tail), mut last_block) = (hashes.as_chunks::<BLOCK_ROWS>(), [0; BLOCK_ROWS]);
        last_block[..tail.len()].copy_from_slice(tail);
        vectorize! {
            let (tags, rows, stride, fingerprint, block_count) = (tags, rows, self.slot_bytes, fingerprint, mask.len());
            // SAFETY: each slot has a padded row of the layout, which holds no address. The slots that are read
            // below cannot change while the lock is held.
            let get_row = |slot: usize| unsafe { Row::new(rows.add(slot * stride)) };
            let (mut sets, mut candidates) = ([[0; BLOCK_ROWS]; 2], [[get_row(0); BLOCK_ROWS]; 2]);
            for step in 0..block_count + 2 {
                let get_block = |stage: usize| {
                    let index = step.checked_sub(stage).filter(|&index| index < block_count)?;
                    Some((index, whole_blocks.get(index).unwrap_or(&last_block)))
                };
                if let Some((index, hashes)) = get_block(0) {
                    sets[index % 2].iter_mut().zip(hashes).for_each(|(set, &hash)| *set = select_set(hash, tags.len()));
                    sets[index % 2].iter().for_each(|&set| prefetch(tags.as_ptr().wrapping_add(set)));
                }
                if let Some((index, hashes)) = get_block(1) {
                    for ((row, &set), &hash) in candidates[index % 2].iter_mut().zip(&sets[index % 2]).zip(hashes) {
                        // SAFETY: `select_set` returns less than its count.
                        let index = find_tag(unsafe { tags.get_unchecked(set) }, hash as Tag);
                        let is_found = (index < SET_SLOT_COUNT) & (hash as Tag != EMPTY_TAG);
                        *row = get_row(std::hint::select_unpredictable(is_found, set * SET_SLOT_COUNT + index, 0));
                    }
                    candidates[index % 2].iter().for_each(|row| row.prefetch_bytes(stride));
                }
                let Some((index, hashes)) = get_block(2) else { continue };
                let (candidates, mut fingerprints, mut bits) = (&candidates[index % 2], [0; BLOCK_ROWS], 0u64);
                fingerprints.iter_mut().zip(candidates).for_each(|(value, &row)| *value = fingerprint.read(row));
                for (row, &hash) in hashes.iter().enumerate() {
                    let has_tag = candidates[row] != get_row(0);
                    bits |= if has_tag & (fingerprints[row] == hash >> Tag::BITS) { 1 << row } else { 0 };
                }
                bits &= mask[index];
                mask[index] = bits.to_le();
                words.append_block(candidates, bits);
            }
        }
        (BooleanBuffer::new(mask.into(), 0, hashes.len()), words)
    }
}

impl Revocable for RowCache {
    /// A byte of the cache saves far more spilling than one of any other state, and a revocation loads it all again.
    /// Up to its protected size it therefore counts as a tiny holder, which yields to more urgent queries and to
    /// waiters, but not to the operators of its own query.
    fn get_revocable_bytes(&self) -> usize {
        let bytes = self.get_reserved_bytes();
        bytes.saturating_sub(self.protected_bytes).max(bytes.min(1))
    }

    fn revoke(&self, bytes: usize) {
        self.release_bytes(bytes.max(self.get_reserved_bytes() / MIN_REVOCATION_DIVISOR));
    }
}
