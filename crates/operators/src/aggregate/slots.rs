//! An array of slots that each hold a group's key and all its state, and an open-addressing index of them.
//!
//! Slots are in order of arrival. So new groups are written sequentially, recent ones share cache lines, and
//! a low load costs only index entries. A group is identified by the word offset of its slot, whose state starts as
//! all zero.

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;

use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{prefetch, vectorize};

/// The most rows in one call of [`Slots::find_or_insert`].
pub const BLOCK_ROWS: usize = 512;
/// The most words in one table, whose offsets are 32 bits.
pub const MAX_WORD_COUNT: usize = 1 << 28;
const ENTRIES_PER_SLOT: usize = 3;
const CACHE_LINE_WORDS: usize = 8;
const MAX_UNPREFETCHED_BYTES: usize = 64 << 10;

pub struct Slots {
    /// The groups, then one slot whose key is arbitrary, and then zeros.
    pub words: Vec<u64>,
    /// An entry is 0, or has a slot's number plus 1 in its low bits and hash bits above them.
    index: Vec<u32>,
    key_word_count: usize,
    stride: usize,
    group_count: usize,
    seed: u64,
}

/// Returns the bytes for each group in a full table with slots of `stride` words.
pub fn get_group_bytes(stride: usize) -> usize {
    8 * stride + size_of::<u32>() * ENTRIES_PER_SLOT
}

/// Returns the memory of a table of `slot_count` slots.
pub fn measure_slots(slot_count: usize, stride: usize) -> usize {
    get_allocation_bytes(8 * stride * slot_count) + get_allocation_bytes(get_group_bytes(0) * slot_count)
}

impl Slots {
    pub fn new(key_word_count: usize) -> Self {
        let seed = RandomState::new().hash_one(0);
        Self {
            words: Vec::new(),
            index: Vec::new(),
            key_word_count,
            stride: key_word_count,
            group_count: 0,
            seed,
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.group_count
    }

    pub fn get_slot_count(&self) -> usize {
        self.index.len() / ENTRIES_PER_SLOT
    }

    pub fn get_stride(&self) -> usize {
        self.stride
    }

    pub fn get_occupied_words(&mut self) -> &mut [u64] {
        &mut self.words[..self.group_count * self.stride]
    }

    /// Returns the bits of an entry that hold a slot's number.
    fn get_number_mask(&self) -> u32 {
        (self.get_slot_count() + 1).next_power_of_two() as u32 - 1
    }

    /// Moves the groups to `slot_count` slots of `stride` words. Added words are zero.
    pub fn rebuild(&mut self, slot_count: usize, stride: usize) {
        let (mut words, old_stride) = (Vec::with_capacity(slot_count * stride), self.stride);
        if stride == old_stride {
            words.extend_from_slice(self.get_occupied_words());
        } else {
            for old_slot in self.get_occupied_words().chunks_exact(old_stride) {
                words.extend_from_slice(old_slot);
                words.resize(words.len() + stride - old_stride, 0);
            }
        }
        (self.words, self.stride) = (words, stride);
        self.index = vec![0; slot_count * ENTRIES_PER_SLOT];
        let (number_mask, index) = (self.get_number_mask(), &mut self.index[..]);
        for (slot, number) in self.words.chunks_exact(stride).zip(1..) {
            let hash = hash_key(&slot[..self.key_word_count], self.seed);
            let mut position = locate_hash(hash, index.len());
            while index[position] != 0 {
                position = get_next_position(position, index.len());
            }
            index[position] = get_tag(hash, number_mask) | number;
        }
    }

    /// Writes the group of each key to `groups`. There must be room for every key to be new.
    pub fn find_or_insert(&mut self, keys: &[u64], groups: &mut [u32]) {
        let max_group_count = self.group_count + groups.len();
        assert!(
            max_group_count <= self.get_slot_count() && groups.len() <= BLOCK_ROWS,
            "rows exceed the capacity"
        );
        self.words.resize(self.words.len().max(max_group_count * self.stride), 0);
        match self.key_word_count {
            1 => self.look_up::<1>(keys, groups),
            2 => self.look_up::<2>(keys, groups),
            3 => self.look_up::<3>(keys, groups),
            4 => self.look_up::<4>(keys, groups),
            5 => self.look_up::<5>(keys, groups),
            _ => self.look_up::<0>(keys, groups),
        }
    }

    /// `WORD_COUNT` is the key's word count, or 0 to read it at run time.
    fn look_up<const WORD_COUNT: usize>(&mut self, keys: &[u64], groups: &mut [u32]) {
        let (Self { key_word_count, stride, group_count, seed, .. }, number_mask) =
            (&*self, self.get_number_mask());
        let parameters = (*key_word_count, *stride, *group_count, *seed, number_mask);
        let (words, index) = (&mut self.words[..], &mut self.index[..]);
        self.group_count = vectorize! {
            let (words, index, keys, groups) = (words, index, keys, groups);
            let (key_word_count, stride, mut group_count, seed, number_mask) = parameters;
            let word_count = if WORD_COUNT == 0 { key_word_count } else { WORD_COUNT };
            let mut hashes = [0; BLOCK_ROWS];
            for (hash, key) in hashes.iter_mut().zip(keys.chunks_exact(word_count)) {
                *hash = hash_key(key, seed);
                prefetch(index.as_ptr().wrapping_add(locate_hash(*hash, index.len())));
            }

            // Advances `position` to an entry with the bits of `hash`, which may be new, and returns its slot.
            // Whether a key is new is unpredictable, so that takes no branch.
            let entry_count = index.len();
            let mut find_candidate = std::convert::identity(#[inline(always)] |words: &mut [u64], position: &mut usize, hash: u64, key: &[u64]| {
                let tag = get_tag(hash, number_mask);
                while index[*position].min(index[*position] ^ tag) > number_mask {
                    *position = get_next_position(*position, entry_count);
                }
                let is_new = index[*position] == 0;
                let entry = select_unpredictable(is_new, tag | (group_count as u32 + 1), index[*position]);
                index[*position] = entry;
                words[group_count * stride..][..word_count].copy_from_slice(key);
                group_count += usize::from(is_new);
                ((entry & number_mask) - 1) * stride as u32
            });
            for ((group, &hash), key) in groups.iter_mut().zip(&hashes).zip(keys.chunks_exact(word_count)) {
                *group = find_candidate(words, &mut locate_hash(hash, entry_count), hash, key);
            }
            if size_of_val(words) > MAX_UNPREFETCHED_BYTES {
                prefetch_slots(words, groups, stride);
            }

            for ((group, &hash), key) in groups.iter_mut().zip(&hashes).zip(keys.chunks_exact(word_count)) {
                let has_key = |words: &[u64], group: u32| {
                    let slot_key = &words[group as usize..][..word_count];
                    slot_key.iter().zip(key).fold(0, |bits, (left, right)| bits | left ^ right) == 0
                };
                if has_key(words, *group) {
                    continue;
                }
                std::hint::cold_path();
                let mut position = locate_hash(hash, entry_count);
                while !has_key(words, *group) {
                    *group = find_candidate(words, &mut position, hash, key);
                    position = get_next_position(position, entry_count);
                }
            }
            group_count
        };
    }
}

/// A prefetch that misses the TLB holds up the instructions after it, so this loop does nothing else.
#[inline(always)]
fn prefetch_slots(words: &[u64], groups: &[u32], stride: usize) {
    let slots = groups.iter().map(|&group| words.as_ptr().wrapping_add(group as usize));
    if CACHE_LINE_WORDS.is_multiple_of(stride) {
        return slots.for_each(prefetch);
    }
    for slot in slots {
        (0..stride).step_by(CACHE_LINE_WORDS).for_each(|offset| prefetch(slot.wrapping_add(offset)));
        prefetch(slot.wrapping_add(stride - 1));
    }
}

/// The result is independent of the row hash, whose leading bits a partition shares.
#[inline(always)]
fn hash_key(key: &[u64], seed: u64) -> u64 {
    let hash = key.iter().fold(seed, |hash, word| {
        let product = u128::from(hash ^ word) * 0x9E37_79B9_7F4A_7C15;
        product as u64 ^ (product >> 64) as u64
    });
    hash.wrapping_mul(0xC2B2_AE3D_27D4_EB4F)
}

/// Returns the hash bits of an entry, which are never all 0.
#[inline(always)]
fn get_tag(hash: u64, number_mask: u32) -> u32 {
    hash as u32 & !number_mask | 1 << 31
}

#[inline(always)]
fn locate_hash(hash: u64, entry_count: usize) -> usize {
    ((hash >> 32) as usize * entry_count) >> 32
}

#[inline(always)]
fn get_next_position(position: usize, entry_count: usize) -> usize {
    if position + 1 == entry_count { 0 } else { position + 1 }
}
