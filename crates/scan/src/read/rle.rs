//! Decodes Parquet's hybrid of run-length encoding and bit packing.

use plimsoll_protocol::{Result, bail};

use super::mask::Mask;
use super::page::create_truncation_error;
use crate::varint::read_unsigned;

/// Values are bit-packed in groups of this many.
const GROUP_SIZE: usize = 8;
/// The most bytes of one run header and one repeated value.
const MAX_RUN_OVERHEAD_BYTES: usize = 14;

#[derive(Default)]
pub struct RleDecoder {
    unpacker: Unpacker,
    run: Run,
    /// The values that were returned last, and then those that were unpacked with their last group.
    values: Vec<u32>,
    surplus: std::ops::Range<usize>,
    /// The largest value since the start of the page.
    max_value: u32,
}

#[derive(Clone, Copy)]
enum Run {
    Repeated { value: u32, count: usize },
    Packed { group_count: usize },
}

impl Default for Run {
    fn default() -> Self {
        Self::Packed { group_count: 0 }
    }
}

impl RleDecoder {
    pub fn start_page(&mut self, bit_width: u8) -> Result<()> {
        if bit_width > 32 {
            bail!(DataCorrupted, "a page has a bit width of {bit_width}");
        }
        (self.unpacker, self.run, self.surplus) = (Unpacker::new(bit_width.into()), Run::default(), 0..0);
        self.max_value = 0;
        Ok(())
    }

    /// Starts a page of bit-packed values without run headers.
    pub fn start_packed_page(&mut self, bit_width: u8) -> Result<()> {
        self.start_page(bit_width)?;
        self.run = Run::Packed { group_count: usize::MAX };
        Ok(())
    }

    /// Returns an upper bound on the input that decoding `count` values consumes.
    pub fn get_max_input_bytes(&self, count: usize) -> usize {
        (count + GROUP_SIZE) * (1 + self.unpacker.bit_width.div_ceil(8)) + MAX_RUN_OVERHEAD_BYTES * GROUP_SIZE
    }

    /// Decodes the next `count` values, which [`Self::get_values`] then returns.
    pub fn decode(&mut self, input: &mut &[u8], count: usize) -> Result<()> {
        if self.values.len() < count + GROUP_SIZE {
            self.values.reserve_exact(count + GROUP_SIZE - self.values.len());
            self.values.resize(count + GROUP_SIZE, 0);
        }
        self.values.copy_within(self.surplus.clone(), 0);
        let mut end = self.surplus.len();
        while end < count {
            self.run.refill(input, self.unpacker.bit_width)?;
            match &mut self.run {
                Run::Repeated { value, count: run_count } => {
                    let length = (count - end).min(*run_count);
                    self.values[end..end + length].fill(*value);
                    self.max_value = self.max_value.max(*value);
                    (end, *run_count) = (end + length, *run_count - length);
                }
                Run::Packed { group_count } => {
                    let bit_width = self.unpacker.bit_width;
                    let taken_count = (count - end).div_ceil(GROUP_SIZE).min(*group_count);
                    let length = taken_count * GROUP_SIZE;
                    // Some writers omit the padding of the last group.
                    if (length.min(count - end) * bit_width).div_ceil(8) > input.len() {
                        return Err(create_truncation_error());
                    }
                    let max_value = self.unpacker.unpack(input, &mut self.values[end..end + length]);
                    self.max_value = self.max_value.max(max_value);
                    *input = &input[input.len().min(taken_count * bit_width)..];
                    (end, *group_count) = (end + length, *group_count - taken_count);
                }
            }
        }
        self.surplus = count..end;
        Ok(())
    }

    /// Advances by `count` values, and unpacks at most one group of them.
    pub fn skip(&mut self, input: &mut &[u8], mut count: usize) -> Result<()> {
        let unpacked_count = count.min(self.surplus.len());
        self.surplus.start += unpacked_count;
        count -= unpacked_count;
        while count >= GROUP_SIZE {
            self.run.refill(input, self.unpacker.bit_width)?;
            match &mut self.run {
                Run::Repeated { count: run_count, .. } => {
                    let length = count.min(*run_count);
                    (count, *run_count) = (count - length, *run_count - length);
                }
                Run::Packed { group_count } => {
                    let skipped_count = (count / GROUP_SIZE).min(*group_count);
                    let skipped_bytes = skipped_count * self.unpacker.bit_width;
                    input.split_off(..skipped_bytes).ok_or_else(create_truncation_error)?;
                    (count, *group_count) =
                        (count - skipped_count * GROUP_SIZE, *group_count - skipped_count);
                }
            }
        }
        self.decode(input, count)
    }

    /// Appends the values at the ascending `offsets` from the next value to `output`, without advancing.
    pub fn peek(&self, mut input: &[u8], offsets: &[u32], output: &mut Vec<u32>) -> Result<()> {
        let (unpacked, bit_width) = (&self.values[self.surplus.clone()], self.unpacker.bit_width);
        let mut offsets = offsets.iter().map(|&offset| offset as usize).peekable();
        while let Some(offset) = offsets.next_if(|&offset| offset < unpacked.len()) {
            output.push(unpacked[offset]);
        }
        let (mut run, mut start) = (self.run, unpacked.len());
        while offsets.peek().is_some() {
            run.refill(&mut input, bit_width)?;
            let (length, run_bytes) = match run {
                Run::Repeated { count, .. } => (count, 0),
                Run::Packed { group_count } => {
                    (group_count.saturating_mul(GROUP_SIZE), group_count.saturating_mul(bit_width))
                }
            };
            while let Some(offset) = offsets.next_if(|&offset| offset - start < length) {
                let bit_offset = (offset - start) * bit_width;
                output.push(match run {
                    Run::Repeated { value, .. } => value,
                    _ if bit_offset + bit_width > input.len() * 8 => return Err(create_truncation_error()),
                    _ => read_bits(input, bit_offset, bit_width) as u32,
                });
            }
            input = input.get(run_bytes..).unwrap_or_default();
            (run, start) = (Run::default(), start.saturating_add(length));
        }
        Ok(())
    }

    pub fn get_values(&self) -> &[u32] {
        &self.values[..self.surplus.start]
    }

    /// Returns whether every value that [`Self::get_values`] returns is less than `limit`.
    pub fn is_below(&self, limit: usize) -> bool {
        // `max_value` includes the padding of a last group, which some writers leave arbitrary.
        (self.max_value as usize) < limit || are_below(self.get_values(), limit)
    }
}

pub fn are_below(values: &[u32], limit: usize) -> bool {
    values.iter().all(|&value| (value as usize) < limit)
}

impl Run {
    /// Reads run headers until the run has values.
    #[inline]
    fn refill(&mut self, input: &mut &[u8], bit_width: usize) -> Result<()> {
        while let Run::Repeated { count: 0, .. } | Run::Packed { group_count: 0 } = self {
            let header = read_unsigned(input).ok_or_else(create_truncation_error)? as usize;
            *self = if header & 1 == 1 {
                Run::Packed { group_count: header >> 1 }
            } else {
                let bytes = input.split_off(..bit_width.div_ceil(8)).ok_or_else(create_truncation_error)?;
                let value = bytes.iter().rfold(0, |value, &byte| value << 8 | u32::from(byte));
                Run::Repeated { value, count: header >> 1 }
            };
        }
        Ok(())
    }
}

/// Decodes definition levels, which have one bit each, straight into a mask.
#[derive(Clone, Default)]
pub struct LevelDecoder {
    run: Run,
    /// The bits of a packed run's first byte that were decoded.
    bit_offset: usize,
}

impl LevelDecoder {
    pub fn decode(&mut self, input: &mut &[u8], count: usize) -> Result<Mask> {
        let mut mask = Mask::with_capacity(count);
        while mask.get_length() < count {
            self.run.refill(input, 1)?;
            let missing_count = count - mask.get_length();
            match &mut self.run {
                Run::Repeated { value, count } => {
                    mask.push_repeated(*value != 0, missing_count.min(*count));
                    *count = count.saturating_sub(missing_count);
                }
                Run::Packed { group_count } => {
                    let end = (self.bit_offset + missing_count).min(group_count.saturating_mul(GROUP_SIZE));
                    if end > input.len() * 8 {
                        return Err(create_truncation_error());
                    }
                    mask.push_bits(input, self.bit_offset..end);
                    (*input, *group_count, self.bit_offset) =
                        (&input[end / 8..], *group_count - end / 8, end % 8);
                }
            }
        }
        Ok(mask)
    }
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

#[derive(Default)]
struct Unpacker {
    bit_width: usize,
    #[cfg(target_arch = "x86_64")]
    vector: Option<avx2::Unpacker>,
}

impl Unpacker {
    fn new(bit_width: usize) -> Self {
        Self {
            bit_width,
            #[cfg(target_arch = "x86_64")]
            vector: avx2::Unpacker::new(bit_width),
        }
    }

    /// Returns the largest value.
    fn unpack(&self, input: &[u8], output: &mut [u32]) -> u32 {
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

    use super::GROUP_SIZE;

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
            ((1..=25).contains(&bit_width) && is_x86_feature_detected!("avx2")).then(|| Self {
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
            let bit_width = self.bit_width.min(25);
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
