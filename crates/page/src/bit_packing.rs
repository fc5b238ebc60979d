//! Integers of equal bit width, packed from the lowest bit of the first byte on, as pages and Parquet store them.

use crate::format::{MAX_SHIFTED_WIDTH, get_packed_width};

/// This many values fill whole bytes at any width.
pub const GROUP_SIZE: usize = 8;
/// The widest values that are unpacked with vector instructions.
#[cfg(target_arch = "x86_64")]
const MAX_VECTOR_WIDTH: usize = 25;

/// Writes `words[row]`, which must fit in `width` bits, for each of `rows` to the start of `output`. The 8 bytes that
/// must follow there keep their values.
///
/// # Safety
/// Each of `rows` must be an index of `words`.
#[inline(always)]
pub(crate) unsafe fn pack(words: &[u64], rows: &[u32], width: usize, output: &mut [u8]) {
    assert_eq!(width, get_packed_width(width), "the width cannot be packed");
    // SAFETY: the caller guarantees it.
    let get_word = |&row: &u32| unsafe { *words.get_unchecked(row as usize) };
    let byte_count = (rows.len() * width).div_ceil(8);
    if width == 64 {
        let targets = output[..byte_count].as_chunks_mut().0.iter_mut();
        return targets.zip(rows).for_each(|(target, row)| *target = get_word(row).to_le_bytes());
    }
    let following_bytes: [u8; 8] = *output[byte_count..].first_chunk().expect("8 bytes follow");
    let (destination, width) = (output.as_mut_ptr(), width as u32);
    // SAFETY: each offset is at most `byte_count`, and 8 more bytes follow.
    let store = move |offset: usize, word: u64| unsafe {
        destination.add(offset).cast::<u64>().write_unaligned(word.to_le())
    };
    // Each word waits for the one before it, so narrow values share words.
    match MAX_SHIFTED_WIDTH / width.max(1) {
        4.. => pack_words::<4>(rows, width, get_word, store),
        3 => pack_words::<3>(rows, width, get_word, store),
        2 => pack_words::<2>(rows, width, get_word, store),
        _ => pack_words::<1>(rows, width, get_word, store),
    }
    store(byte_count, u64::from_le_bytes(following_bytes));
}

/// Packs `COUNT` values at a time, which together have at most [`MAX_SHIFTED_WIDTH`] bits. Each word goes to `store`
/// with the offset of the byte that holds the first bit of its first value.
#[inline(always)]
fn pack_words<const COUNT: usize>(
    rows: &[u32],
    width: u32,
    get_delta: impl Fn(&u32) -> u64,
    store: impl Fn(usize, u64),
) {
    let (mut offset, mut pending, mut pending_width) = (0, 0u64, 0);
    let (groups, tail) = rows.as_chunks::<COUNT>();
    let combine = |rows: &[u32]| rows.iter().rev().fold(0, |word, row| word << width | get_delta(row));
    for group in groups {
        pending |= combine(group) << pending_width;
        pending_width += COUNT as u32 * width;
        store(offset, pending);
        offset += (pending_width / 8) as usize;
        pending >>= pending_width & !7;
        pending_width &= 7;
    }
    if !tail.is_empty() {
        store(offset, pending | combine(tail) << pending_width);
    }
}

/// Fills `words` with values of `width` bits from the start of `packed`. The bits above `width` are arbitrary.
#[inline(always)]
pub(crate) fn unpack(packed: &[u8], width: usize, words: &mut [u64]) {
    if width == 64 {
        let byte_count = size_of_val(words);
        bytemuck::cast_slice_mut(words).copy_from_slice(&packed[..byte_count]);
        return words.iter_mut().for_each(|word| *word = u64::from_le(*word));
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512vbmi") {
        // SAFETY: every processor with VBMI has the other features too.
        return unsafe { unpack_with_vbmi(packed, width, words) };
    }
    unpack_with_shifts(packed, width, words)
}

/// Unpacks a group with one permutation and one shift.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi,bmi2")]
fn unpack_with_vbmi(mut packed: &[u8], width: usize, words: &mut [u64]) {
    use std::arch::x86_64::*;

    let bit_offsets =
        _mm512_mul_epu32(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(width as i64));
    let first_bytes = _mm512_multishift_epi64_epi8(_mm512_set1_epi8(3), bit_offsets);
    let indexes = _mm512_add_epi8(first_bytes, _mm512_set1_epi64(0x0706_0504_0302_0100));
    let shifts = _mm512_and_si512(bit_offsets, _mm512_set1_epi64(7));
    let mut unpack_group = |group: &mut [u64]| {
        let bytes = packed.split_off(..(group.len() * width).div_ceil(8)).expect("the input has all values");
        let get_mask = |length: usize| _bzhi_u64(u64::MAX, length as u32);
        // SAFETY: the masks confine the accesses to `bytes` and `group`.
        unsafe {
            let input = _mm512_maskz_loadu_epi8(get_mask(bytes.len()), bytes.as_ptr().cast());
            let values = _mm512_srlv_epi64(_mm512_permutexvar_epi8(indexes, input), shifts);
            _mm512_mask_storeu_epi64(group.as_mut_ptr().cast(), get_mask(group.len()) as u8, values);
        }
    };
    let (groups, tail) = words.as_chunks_mut::<GROUP_SIZE>();
    groups.iter_mut().for_each(|group| unpack_group(group));
    unpack_group(tail);
}

fn unpack_with_shifts(packed: &[u8], width: usize, words: &mut [u64]) {
    let readable_bits = packed.len().saturating_sub(8) * 8;
    let count = if words.len() * width <= readable_bits { words.len() } else { readable_bits / width };
    let (words, tail) = words.split_at_mut(count);
    for (row, word) in words.iter_mut().enumerate() {
        // SAFETY: rows below `count` start 8 bytes or more before the end.
        let bytes = unsafe { packed.as_ptr().add(row * width / 8).cast::<[u8; 8]>().read() };
        *word = u64::from_le_bytes(bytes) >> (row * width % 8);
    }
    tail.iter_mut().zip(count..).for_each(|(word, row)| *word = read_bits(packed, row * width, width));
}

/// Returns `bit_width` bits, at most 64, that start at `bit_offset`. Bits past the end of `input` are zero.
#[inline]
pub fn read_bits(input: &[u8], bit_offset: usize, bit_width: usize) -> u64 {
    let input = input.get(bit_offset / 8..).unwrap_or_default();
    let bytes = input.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..input.len()].copy_from_slice(input);
        padded
    });
    ((u128::from_le_bytes(bytes) >> (bit_offset % 8)) & ((1 << bit_width) - 1)) as u64
}

/// Unpacks values of up to 32 bits.
#[derive(Default)]
pub struct Unpacker {
    bit_width: usize,
    #[cfg(target_arch = "x86_64")]
    vector: Option<avx2::Unpacker>,
}

impl Unpacker {
    pub fn new(bit_width: usize) -> Self {
        Self {
            bit_width,
            #[cfg(target_arch = "x86_64")]
            vector: avx2::Unpacker::new(bit_width),
        }
    }

    pub fn get_bit_width(&self) -> usize {
        self.bit_width
    }

    /// Returns the largest value.
    pub fn unpack(&self, input: &[u8], output: &mut [u32]) -> u32 {
        #[cfg(target_arch = "x86_64")]
        let (start, mut max_value) =
            self.vector.as_ref().map_or((0, 0), |vector| vector.unpack(input, output));
        #[cfg(not(target_arch = "x86_64"))]
        let (start, mut max_value) = (0, 0);
        for (index, value) in output.iter_mut().enumerate().skip(start) {
            *value = read_bits(input, index * self.bit_width, self.bit_width) as u32;
            max_value = max_value.max(*value);
        }
        max_value
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{GROUP_SIZE, MAX_VECTOR_WIDTH};

    /// Unpacks a group with one shuffle, one shift and one mask. Each half of the vector holds four values.
    pub struct Unpacker {
        bit_width: usize,
        /// For each value, the indexes of the 4 bytes that hold it, within the 16 bytes of its half.
        shuffle: [u32; GROUP_SIZE],
        shifts: [u32; GROUP_SIZE],
    }

    impl Unpacker {
        pub fn new(bit_width: usize) -> Option<Self> {
            let get_bit_offset = |index: usize| (index * bit_width - index / 4 * (bit_width / 2 * 8)) as u32;
            ((1..=MAX_VECTOR_WIDTH).contains(&bit_width) && is_x86_feature_detected!("avx2")).then(|| Self {
                bit_width,
                shuffle: std::array::from_fn(|index| 0x0302_0100 + 0x0101_0101 * (get_bit_offset(index) / 8)),
                shifts: std::array::from_fn(|index| get_bit_offset(index) % 8),
            })
        }

        /// Unpacks the groups whose loads stay within `input`, and returns their value count and maximum.
        pub fn unpack(&self, input: &[u8], output: &mut [u32]) -> (usize, u32) {
            // SAFETY: `new` detected AVX2.
            unsafe { self.unpack_groups(input, output) }
        }

        #[target_feature(enable = "avx2")]
        fn unpack_groups(&self, mut input: &[u8], output: &mut [u32]) -> (usize, u32) {
            let (shuffle, shifts) = (bytemuck::cast(self.shuffle), bytemuck::cast(self.shifts));
            let mask = _mm256_set1_epi32((1 << self.bit_width) - 1);
            let bit_width = self.bit_width.min(MAX_VECTOR_WIDTH);
            let (mut count, mut maxima) = (0, _mm256_setzero_si256());
            for group in output.as_chunks_mut::<GROUP_SIZE>().0 {
                let Some(bytes) = input.first_chunk::<32>() else { break };
                let load = |offset: usize| bytemuck::pod_read_unaligned(&bytes[offset..offset + 16]);
                let words = _mm256_shuffle_epi8(_mm256_set_m128i(load(bit_width / 2), load(0)), shuffle);
                let values = _mm256_and_si256(_mm256_srlv_epi32(words, shifts), mask);
                (*group, maxima) = (bytemuck::cast(values), _mm256_max_epu32(maxima, values));
                (input, count) = (&input[bit_width..], count + GROUP_SIZE);
            }
            (count, bytemuck::cast::<_, [u32; GROUP_SIZE]>(maxima).into_iter().fold(0, u32::max))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::get_bit_mask;

    #[test]
    fn every_kernel_unpacks_the_same_bits() {
        for (width, count) in (1..=56).flat_map(|width| (1..40).map(move |count| (width, count))) {
            let packed = Vec::from_iter(
                (0..usize::div_ceil(width * count, 8)).map(|index| crate::mix(index as u64 + 1) as u8),
            );
            for kernel in [unpack, unpack_with_shifts] {
                let mut words = vec![0; count];
                kernel(&packed, width, &mut words);
                let expected = (0..count).map(|row| read_bits(&packed, row * width, width));
                assert!(
                    words.iter().map(|word| word & get_bit_mask(width as u32)).eq(expected),
                    "{count} of {width} bits"
                );
            }
        }
    }
}
