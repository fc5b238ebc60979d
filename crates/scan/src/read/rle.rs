//! Decodes Parquet's hybrid of run-length encoding and bit packing.

use plimsoll_page::bit_packing::{GROUP_SIZE, Unpacker, read_bits};
use plimsoll_protocol::{Result, bail};

use super::mask::Mask;
use super::page::create_truncation_error;
use crate::varint::read_unsigned;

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
        (count + GROUP_SIZE) * (1 + self.unpacker.get_bit_width().div_ceil(8))
            + MAX_RUN_OVERHEAD_BYTES * GROUP_SIZE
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
            self.run.refill(input, self.unpacker.get_bit_width())?;
            match &mut self.run {
                Run::Repeated { value, count: run_count } => {
                    let length = (count - end).min(*run_count);
                    self.values[end..end + length].fill(*value);
                    self.max_value = self.max_value.max(*value);
                    (end, *run_count) = (end + length, *run_count - length);
                }
                Run::Packed { group_count } => {
                    let bit_width = self.unpacker.get_bit_width();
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
            self.run.refill(input, self.unpacker.get_bit_width())?;
            match &mut self.run {
                Run::Repeated { count: run_count, .. } => {
                    let length = count.min(*run_count);
                    (count, *run_count) = (count - length, *run_count - length);
                }
                Run::Packed { group_count } => {
                    let skipped_count = (count / GROUP_SIZE).min(*group_count);
                    let skipped_bytes = skipped_count * self.unpacker.get_bit_width();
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
        let (unpacked, bit_width) = (&self.values[self.surplus.clone()], self.unpacker.get_bit_width());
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

/// Decodes definition levels straight into a mask of those that are at the maximum.
#[derive(Clone, Default)]
pub struct LevelDecoder {
    run: Run,
    /// The levels of a packed run's first group that were decoded.
    group_offset: usize,
}

impl LevelDecoder {
    pub fn decode(&mut self, input: &mut &[u8], count: usize, max_level: u8) -> Result<Mask> {
        let bit_width = get_level_width(max_level).into();
        let mut mask = Mask::with_capacity(count);
        while mask.get_length() < count {
            self.run.refill(input, bit_width)?;
            let missing_count = count - mask.get_length();
            match &mut self.run {
                Run::Repeated { value, count } => {
                    mask.push_repeated(*value >= max_level.into(), missing_count.min(*count));
                    *count = count.saturating_sub(missing_count);
                }
                Run::Packed { group_count } => {
                    let end = (self.group_offset + missing_count).min(group_count.saturating_mul(GROUP_SIZE));
                    if end * bit_width > input.len() * 8 {
                        return Err(create_truncation_error());
                    }
                    match bit_width {
                        1 => mask.push_bits(input, self.group_offset..end),
                        _ => compare_levels(input, self.group_offset..end, max_level, &mut mask),
                    }
                    (*input, *group_count, self.group_offset) =
                        (&input[end / 8 * bit_width..], *group_count - end / 8, end % 8);
                }
            }
        }
        Ok(mask)
    }
}

pub fn get_level_width(max_level: u8) -> u8 {
    (u8::BITS - max_level.leading_zeros()) as u8
}

/// Appends whether each of the packed `levels` equals `max_level`. They start in the first group of `input`.
fn compare_levels(input: &[u8], levels: std::ops::Range<usize>, max_level: u8, mask: &mut Mask) {
    const STEP_COUNT: usize = 512;
    let bit_width = usize::from(get_level_width(max_level));
    for start in (0..levels.end).step_by(STEP_COUNT) {
        let (bytes, count) = (&input[start / GROUP_SIZE * bit_width..], STEP_COUNT.min(levels.end - start));
        let mut matches = [0u8; STEP_COUNT / GROUP_SIZE];
        match bytes.get(..count.div_ceil(GROUP_SIZE) * 2).filter(|_| bit_width == 2) {
            Some(groups) => {
                for (output, &group) in matches.iter_mut().zip(groups.as_chunks().0) {
                    let differences = u16::from_le_bytes(group) ^ (0x5555 * u16::from(max_level));
                    let bits = !(differences | differences >> 1) & 0x5555;
                    let bits = (bits | bits >> 1) & 0x3333;
                    let bits = (bits | bits >> 2) & 0x0f0f;
                    *output = (bits | bits >> 4) as u8;
                }
            }
            None => {
                let (level_mask, groups) =
                    ((1 << bit_width) - 1, matches[..count.div_ceil(GROUP_SIZE)].iter_mut());
                for (output, offset) in groups.zip((0..).step_by(bit_width)) {
                    let read_tail =
                        || bytes[offset..].iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
                    let group = bytes[offset..]
                        .first_chunk()
                        .map_or_else(read_tail, |&word| u64::from_le_bytes(word));
                    let is_match = |index| group >> (index * bit_width) & level_mask == u64::from(max_level);
                    *output =
                        (0..GROUP_SIZE).fold(0, |bits, index| bits | u8::from(is_match(index)) << index);
                }
            }
        }
        mask.push_bits(&matches, levels.start.saturating_sub(start)..count);
    }
}
