//! A set-associative table of the [records](super::segments) of some segments.
//!
//! The upper bits of a hash select a set, and its tag selects one of the set's slots. A record whose set is full is
//! left out, and of two with equal tags only the first is found.

use std::sync::Arc;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use parking_lot::{Mutex, RwLock};
use plimsoll_memory::{Reservation, Revocable, Usage, get_allocation_bytes};
use plimsoll_page::{prefetch, vectorize};

use super::segments::{Segment, Tag};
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
const GROWTH_FACTOR: f64 = 1.5;
/// A revocation takes at least this fraction of the memory, for the same reason.
const MIN_REVOCATION_DIVISOR: usize = 8;

type SetTags = [Tag; SET_SLOT_COUNT];

/// Returns the index of the first slot with `tag`, or [`SET_SLOT_COUNT`].
#[inline(always)]
fn find_tag(tags: &SetTags, tag: Tag) -> usize {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE2 is part of the x86-64 baseline.
    let bits = unsafe {
        use std::arch::x86_64::{
            __m128i, _mm_cmpeq_epi16, _mm_movemask_epi8, _mm_packs_epi16, _mm_set1_epi16,
        };
        let ([low, high], tag) = (bytemuck::cast::<_, [__m128i; 2]>(*tags), _mm_set1_epi16(tag as i16));
        _mm_movemask_epi8(_mm_packs_epi16(_mm_cmpeq_epi16(low, tag), _mm_cmpeq_epi16(high, tag))) as u16
    };
    #[cfg(not(target_arch = "x86_64"))]
    let bits =
        tags.iter().enumerate().fold(0, |bits, (index, &other)| bits | u16::from(other == tag) << index);
    bits.trailing_zeros() as usize
}

#[inline(always)]
fn select_set(hash: u64, set_count: usize) -> usize {
    (((hash >> 32) * u64::from(set_count as u32)) >> 32) as usize
}

#[derive(Default)]
struct Slots {
    /// By set, as is `row_segments`.
    tags: Vec<SetTags>,
    row_segments: Vec<[Segment; SET_SLOT_COUNT]>,
    /// A row for each slot, followed by padding.
    rows: Vec<u8>,
    /// The segments that are loaded, or being loaded.
    segments: Vec<Segment>,
}

pub struct RowCache {
    layout: Arc<RowLayout>,
    /// The slots, if they are allocated, with their memory. No holder of this lock waits or reserves.
    state: RwLock<(Slots, Reservation)>,
    /// An empty sibling of that reservation. It is held during a resize, and only ever tried.
    growth: Mutex<Reservation>,
}

impl RowCache {
    pub fn new(context: &Context, layout: Arc<RowLayout>) -> Arc<Self> {
        let reservation = context.memory.create_reservation(Usage::State);
        let growth = Mutex::new(reservation.create_sibling());
        context.register_holder(Self { layout, state: RwLock::new((Slots::default(), reservation)), growth })
    }

    fn compute_bytes(&self, set_count: usize) -> usize {
        let slot_bytes = [size_of::<Tag>(), size_of::<Segment>(), self.layout.stride];
        slot_bytes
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
        let old_bytes = self.get_revocable_bytes();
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
            slots.tags = vec![[EMPTY_TAG; _]; set_count];
            slots.row_segments = vec![[0; _]; set_count];
            slots.rows = vec![0; set_count * SET_SLOT_COUNT * self.layout.stride + ROW_PADDING_BYTES];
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
            let entries = slots.tags.as_flattened_mut().iter_mut().zip(slots.row_segments.as_flattened());
            vectorize!(entries.for_each(move |(tag, &segment)| *tag = if segment == removed { EMPTY_TAG } else { *tag }));
        }
    }

    /// Inserts records of `segment`, unless it has been removed.
    pub fn insert_records(&self, segment: Segment, records: &[u8]) {
        let (stride, slots) = (self.layout.stride, &mut self.state.write().0);
        let (record_bytes, set_count) = (stride + size_of::<Tag>(), slots.tags.len());
        let get_set = move |record: &[u8]| {
            select_set(
                u64::from_le_bytes(*record.first_chunk().expect("a record has a whole hash")) << Tag::BITS,
                set_count,
            )
        };
        let is_loading = slots.segments.contains(&segment);
        vectorize! {
            let (tags, row_segments, rows) = (&mut slots.tags[..], &mut slots.row_segments[..], &mut slots.rows[..]);
            for block in records.chunks(2 * BLOCK_ROWS * record_bytes).filter(|_| is_loading) {
                for set in block.chunks_exact(record_bytes).map(get_set) {
                    prefetch(tags.as_ptr().wrapping_add(set));
                    prefetch(row_segments.as_ptr().wrapping_add(set));
                }
                let mut offsets = [None; 2 * BLOCK_ROWS];
                for (record, offset) in block.chunks_exact(record_bytes).zip(&mut offsets) {
                    let set = get_set(record);
                    let index @ ..SET_SLOT_COUNT = find_tag(&tags[set], EMPTY_TAG) else { continue };
                    tags[set][index] = Tag::from_le_bytes(*record.last_chunk().expect("a record has a tag"));
                    row_segments[set][index] = segment;
                    let start = rows.as_ptr().wrapping_add(*offset.insert((set * SET_SLOT_COUNT + index) * stride));
                    prefetch(start);
                    prefetch(start.wrapping_add(stride - 1));
                }
                for (record, offset) in block.chunks_exact(record_bytes).zip(offsets) {
                    offset.inspect(|&offset| rows[offset..][..stride].copy_from_slice(&record[..stride]));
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
        let RowLayout { stride, fingerprint, ref word_offsets, .. } = *self.layout;
        let (mut mask, mut words) =
            (list_valid_words(validity, hashes.len()), RowWords::with_capacity(word_offsets, hashes.len()));
        let state = self.state.read();
        let (tags, rows) = (&state.0.tags[..], state.0.rows.as_ptr());
        if tags.is_empty() {
            return (BooleanBuffer::new_unset(hashes.len()), words);
        }
        let ((whole_blocks, tail), mut last_block) = (hashes.as_chunks::<BLOCK_ROWS>(), [0; BLOCK_ROWS]);
        last_block[..tail.len()].copy_from_slice(tail);
        vectorize! {
            let (tags, rows, stride, fingerprint, block_count) = (tags, rows, stride, fingerprint, mask.len());
            // SAFETY: each slot has a padded row of the layout, which holds no address. It is read only under the lock.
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
                        // Slot 0 stands for a miss, so its own row is never found.
                        *row = get_row(std::hint::select_unpredictable(index < SET_SLOT_COUNT, set * SET_SLOT_COUNT + index, 0));
                    }
                    candidates[index % 2].iter().for_each(|row| row.prefetch_bytes(stride));
                }
                let Some((index, hashes)) = get_block(2) else { continue };
                let (candidates, mut fingerprints, mut bits) = (&candidates[index % 2], [0; BLOCK_ROWS], 0u64);
                fingerprints.iter_mut().zip(candidates).for_each(|(value, &row)| *value = fingerprint.read(row));
                for (row, &hash) in hashes.iter().enumerate() {
                    let has_tag = (candidates[row] != get_row(0)) & (hash as Tag != EMPTY_TAG);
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
    fn get_revocable_bytes(&self) -> usize {
        self.state.read().1.get_bytes()
    }

    fn revoke(&self, bytes: usize) {
        self.release_bytes(bytes.max(self.get_revocable_bytes() / MIN_REVOCATION_DIVISOR));
    }
}
