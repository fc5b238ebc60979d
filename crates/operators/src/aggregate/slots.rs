//! An open-addressing table whose slots hold a group's key and all its state.
//!
//! Cache misses dominate aggregation, and this layout needs one for each row, which is prefetched. A group is
//! identified by the word offset of its slot. An empty slot is all zero, which is also every initial state.

use std::hash::{BuildHasher, RandomState};
use std::hint::select_unpredictable;

use plimsoll_page::{prefetch, vectorize};

/// The most rows in one call of [`Slots::find_or_insert`].
pub const BLOCK_ROWS: usize = 512;
/// The most words in one table, whose offsets are 32 bits.
pub const MAX_WORD_COUNT: usize = 1 << 28;
const CACHE_LINE_WORDS: usize = 8;
/// Fewer rows than this cannot overlap their cache misses, so each follows its probe sequence to the end.
const MIN_ROUND_ROWS: usize = 4;

pub struct Slots {
    pub words: Vec<u64>,
    key_word_count: usize,
    stride: usize,
    slot_count: usize,
    group_count: usize,
    /// Tables emit in hash order, which would make one long cluster in a table with the same hash function.
    seed: u64,
}

/// Returns the slots that hold `group_count` groups at the highest allowed load.
pub fn count_slots(group_count: usize) -> usize {
    group_count + group_count / 2
}

/// Returns the slot size for `word_count` words, padded if that cheaply keeps each slot in one cache line.
pub fn choose_stride(word_count: usize) -> usize {
    if matches!(word_count, 3 | 6 | 7) { word_count.next_power_of_two() } else { word_count }
}

impl Slots {
    pub fn new(key_word_count: usize) -> Self {
        let seed = RandomState::new().hash_one(0);
        Self {
            words: Vec::new(),
            key_word_count,
            stride: key_word_count,
            slot_count: 0,
            group_count: 0,
            seed,
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.group_count
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    pub fn get_stride(&self) -> usize {
        self.stride
    }

    /// Moves the groups to `slot_count` slots of `stride` words. Added words are zero.
    pub fn rebuild(&mut self, slot_count: usize, stride: usize) {
        let mut words = vec![0; slot_count * stride];
        for old_slot in self.words.chunks_exact(self.stride).filter(|slot| slot[0] != 0) {
            let mut offset = stride * locate_key(&old_slot[..self.key_word_count], self.seed, slot_count);
            while words[offset] != 0 {
                offset = if offset + stride == words.len() { 0 } else { offset + stride };
            }
            words[offset..][..old_slot.len()].copy_from_slice(old_slot);
        }
        (self.words, self.slot_count, self.stride) = (words, slot_count, stride);
    }

    pub fn clear(&mut self) {
        self.words.fill(0);
        self.group_count = 0;
    }

    /// Replaces `groups` with up to `max_count` groups from `*cursor` on, and advances the cursor past them.
    pub fn list_groups(&self, cursor: &mut usize, max_count: usize, groups: &mut Vec<u32>) {
        groups.resize(max_count, 0);
        let (mut offset, mut count) = (*cursor, 0);
        while offset < self.words.len() && count < max_count {
            groups[count] = offset as u32;
            count += usize::from(self.words[offset] != 0);
            offset += self.stride;
        }
        groups.truncate(count);
        *cursor = offset;
    }

    /// Writes the group of each key to `groups`. There must be room for every key to be new.
    pub fn find_or_insert(&mut self, keys: &[u64], groups: &mut [u32]) {
        assert!(
            count_slots(self.group_count + groups.len()) <= self.slot_count && groups.len() <= BLOCK_ROWS,
            "rows exceed the capacity"
        );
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
        let Self { key_word_count, stride, slot_count, seed, .. } = *self;
        let words = &mut self.words[..];
        self.group_count += vectorize! {
            let (words, keys, groups, stride, slot_count, seed) = (words, keys, groups, stride, slot_count, seed);
            let word_count = if WORD_COUNT == 0 { key_word_count } else { WORD_COUNT };
            for (group, key) in groups.iter_mut().zip(keys.chunks_exact(word_count)) {
                *group = (locate_key(key, seed, slot_count) * stride) as u32;
            }
            prefetch_slots(words, groups, stride);

            // Probing is unpredictable. So in each round every remaining row tries one slot, without a branch.
            let mut inserted_count = 0;
            let mut try_slot = |words: &mut [u64], group: &mut u32, key: &[u64]| {
                let slot = &mut words[*group as usize..][..word_count];
                let (is_empty, mut difference) = (slot[0] == 0, 0);
                let key_mask = u64::from(is_empty).wrapping_neg();
                for (word, &key_word) in slot.iter_mut().zip(key) {
                    *word |= key_word & key_mask;
                    difference |= *word ^ key_word;
                }
                inserted_count += usize::from(is_empty);
                let next = *group + stride as u32;
                let next = select_unpredictable(next as usize == words.len(), 0, next);
                *group = select_unpredictable(difference == 0, *group, next);
                difference == 0
            };
            let (mut remaining, mut remaining_count) = ([0u16; BLOCK_ROWS], 0);
            for (index, (group, key)) in groups.iter_mut().zip(keys.chunks_exact(word_count)).enumerate() {
                remaining[remaining_count % BLOCK_ROWS] = index as u16;
                remaining_count += usize::from(!try_slot(words, group, key));
            }
            let get_key = |index: u16| &keys[usize::from(index) * word_count..][..word_count];
            while remaining_count >= MIN_ROUND_ROWS {
                for &index in &remaining[..remaining_count] {
                    let slot = words.as_ptr().wrapping_add(groups[usize::from(index)] as usize);
                    prefetch(slot);
                    prefetch(slot.wrapping_add(stride.max(CACHE_LINE_WORDS)));
                }
                for position in 0..std::mem::take(&mut remaining_count) {
                    let index = remaining[position % BLOCK_ROWS];
                    remaining[remaining_count % BLOCK_ROWS] = index;
                    remaining_count += usize::from(!try_slot(words, &mut groups[usize::from(index)], get_key(index)));
                }
            }
            for &index in &remaining[..remaining_count] {
                while !try_slot(words, &mut groups[usize::from(index)], get_key(index)) {}
            }
            inserted_count
        };
    }
}

/// A prefetch that misses the TLB holds up the instructions after it, so this loop does nothing else.
#[inline(always)]
fn prefetch_slots(words: &[u64], groups: &[u32], stride: usize) {
    let may_straddle = !CACHE_LINE_WORDS.is_multiple_of(stride);
    for slot in groups.iter().map(|&group| words.as_ptr().wrapping_add(group as usize)) {
        prefetch(slot);
        if may_straddle {
            prefetch(slot.wrapping_add(stride - 1));
        }
    }
}

/// Returns a key's first slot. It is independent of the row hash, whose leading bits a partition shares.
#[inline(always)]
fn locate_key(key: &[u64], seed: u64, slot_count: usize) -> usize {
    let hash = key.iter().fold(seed, |hash, word| {
        let product = u128::from(hash ^ word) * 0x9E37_79B9_7F4A_7C15;
        product as u64 ^ (product >> 64) as u64
    });
    ((hash.wrapping_mul(0xC2B2_AE3D_27D4_EB4F) >> 32) as usize * slot_count) >> 32
}
