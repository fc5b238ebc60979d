//! Integers of equal bit width, packed from the lowest bit of the first byte on, as pages and Parquet store them.

use std::sync::LazyLock;

use crate::format::{MAX_SHIFTED_WIDTH, get_bit_mask};
use crate::{Integer, extend_from_words, vectorize};

/// This many values fill whole bytes at any width.
pub const GROUP_SIZE: usize = 8;
/// The values that pass through a buffer on the stack at a time.
const BLOCK_SIZE: usize = 64 * GROUP_SIZE;
/// The widest values that are unpacked with vector instructions.
const MAX_VECTOR_WIDTH: usize = 25;

/// Appends `values[row] - base` for each of `rows`, in `width` bits each.
pub(crate) fn pack<T: Integer>(values: &[T], rows: &[u32], base: i64, width: u32, output: &mut Vec<u8>) {
    if width == 0 {
        return;
    }
    assert!(width <= MAX_SHIFTED_WIDTH || width == 64, "width {width} cannot be packed");
    let byte_count = (rows.len() * width as usize).div_ceil(8);
    output.reserve(byte_count + 8);
    let destination = output.spare_capacity_mut().as_mut_ptr();
    let mask = get_bit_mask(width);
    // SAFETY: each offset is below `byte_count`, and `byte_count + 8` bytes are reserved.
    let store = move |offset: usize, word: u64| unsafe {
        destination.add(offset).cast::<u64>().write_unaligned(word.to_le())
    };
    vectorize! {
        let (mask, width, store, values) = (mask, width, store, values);
        let get_delta = move |&row: &u32| values[row as usize].to_word().wrapping_sub(base) as u64;
        // Each word waits for the one before it, so narrow values share words.
        match width {
            64 => rows.iter().map(get_delta).enumerate().for_each(|(index, delta)| store(8 * index, delta)),
            ..=14 => pack_words::<4>(rows, width, |row| get_delta(row) & mask, store),
            15..=28 => pack_words::<2>(rows, width, |row| get_delta(row) & mask, store),
            _ => pack_words::<1>(rows, width, |row| get_delta(row) & mask, store),
        }
    }
    // SAFETY: the stores above overlap or adjoin, and the last one covers the final byte.
    unsafe { output.set_len(output.len() + byte_count) };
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

/// Appends `row_count` values of `width` bits from the start of `packed`, each plus `base`.
pub(crate) fn unpack<T: Integer>(
    packed: &[u8],
    row_count: usize,
    base: i64,
    width: usize,
    output: &mut Vec<T>,
) {
    match width {
        0 => output.resize(output.len() + row_count, T::from_word(base)),
        1..=MAX_VECTOR_WIDTH => {
            let mut buffer = [0; BLOCK_SIZE];
            for start in (0..row_count).step_by(BLOCK_SIZE) {
                let count = BLOCK_SIZE.min(row_count - start);
                UNPACKERS[width]
                    .unpack(&packed[start / 8 * width..], &mut buffer[..count.next_multiple_of(GROUP_SIZE)]);
                extend_from_words(
                    output,
                    buffer[..count].iter().map(move |&offset| base.wrapping_add(offset.into())),
                );
            }
        }
        64 => {
            let words = packed.as_chunks().0[..row_count].iter();
            extend_from_words(output, words.map(move |&word| base.wrapping_add(i64::from_le_bytes(word))))
        }
        _ => {
            let (mask, whole_word_count) =
                (get_bit_mask(width as u32), (packed.len().saturating_sub(8) * 8 / width).min(row_count));
            let read_word = move |row: usize| {
                // SAFETY: rows below `whole_word_count` start 8 bytes or more before the end.
                let word = unsafe { packed.as_ptr().add(row * width / 8).cast::<u64>().read_unaligned() };
                u64::from_le(word) >> (row * width % 8) & mask
            };
            let add_base = move |offset: u64| base.wrapping_add(offset as i64);
            extend_from_words(output, (0..whole_word_count).map(read_word).map(add_base));
            let tail = (whole_word_count..row_count).map(|row| read_bits(packed, row * width, width));
            output.extend(tail.map(add_base).map(T::from_word));
        }
    }
}

/// By width.
static UNPACKERS: LazyLock<[Unpacker; MAX_VECTOR_WIDTH + 1]> =
    LazyLock::new(|| std::array::from_fn(Unpacker::new));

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
