//! A Snappy decoder that can stop and resume between elements, so that a large page needs only a window.

#[cfg(target_arch = "x86_64")]
mod vector;

use std::hint::select_unpredictable;

use plimsoll_protocol::{Result, error};

/// The bytes after its end that an element may read or overwrite on the fast path.
const MARGIN: usize = 64;
/// The longest copy element, and the most bytes that precede an element's content.
pub const MAX_COPY_BYTES: usize = 64;
pub const MAX_TAG_BYTES: usize = 5;
/// An attempt to decode groups of elements that consumes less input than this was not worth its time.
const MIN_GROUPED_BYTES: usize = 128;
const MAX_BACKOFF_BYTES: usize = 8 << 10;

#[derive(Default)]
pub struct SnappyDecoder {
    /// The bytes of the current literal that are not yet copied.
    literal_bytes: usize,
    /// Whether decoding failed because a copy refers to bytes before the start of the output.
    pub lacks_history: bool,
    /// The input to decode one element at a time before groups are tried again, and its initial value.
    scalar_bytes: usize,
    backoff_bytes: usize,
}

impl SnappyDecoder {
    /// Returns whether decoding stopped at the end of an element, with no `input` left.
    pub fn is_finished(&self, input: &[u8]) -> bool {
        self.literal_bytes == 0 && input.is_empty()
    }

    /// Decodes elements from `input` into `output[end..]` until one of the two is exhausted, and returns the
    /// new `end`. `output[..end]` holds the bytes that were decoded last.
    pub fn decode(&mut self, input: &mut &[u8], output: &mut [u8], mut end: usize) -> Result<usize> {
        loop {
            let length = self.literal_bytes.min(input.len()).min(output.len() - end);
            output[end..end + length].copy_from_slice(&input[..length]);
            (*input, end) = (&input[length..], end + length);
            self.literal_bytes -= length;
            if self.literal_bytes > 0 {
                return Ok(end);
            }
            end = self.decode_common_elements(input, output, end);
            let mut remainder = *input;
            match parse_element(&mut remainder) {
                Some(Element::Literal { length }) => self.literal_bytes = length,
                Some(Element::Copy { length, distance }) if length <= output.len() - end => {
                    if distance == 0 || distance > end {
                        self.lacks_history = distance > end;
                        return Err(error!(DataCorrupted, "a Snappy copy has the invalid offset {distance}"));
                    }
                    // The source repeats with a period of `distance`, so each step may copy twice as much.
                    let (start, copy_end) = (end - distance, end + length);
                    while end < copy_end {
                        let step = (end - start).min(copy_end - end);
                        output.copy_within(start..start + step, end);
                        end += step;
                    }
                }
                _ => return Ok(end),
            }
            *input = remainder;
        }
    }

    /// Decodes groups of elements, with an exponential backoff to single ones where the input does not suit groups.
    fn decode_common_elements(&mut self, input: &mut &[u8], output: &mut [u8], mut end: usize) -> usize {
        let input_bytes = input.len();
        if self.scalar_bytes == 0 {
            #[cfg(target_arch = "x86_64")]
            {
                end = vector::decode_groups(input, output, end);
            }
            self.backoff_bytes = match input_bytes - input.len() {
                MIN_GROUPED_BYTES.. => self.backoff_bytes / 2,
                _ => (2 * self.backoff_bytes + MARGIN).min(MAX_BACKOFF_BYTES),
            };
            self.scalar_bytes = self.backoff_bytes;
            return end;
        }
        let prefix_bytes = input_bytes.min(self.scalar_bytes + MARGIN);
        let mut prefix = &input[..prefix_bytes];
        end = decode_short_elements(&mut prefix, output, end);
        *input = &input[prefix_bytes - prefix.len()..];
        self.scalar_bytes = self.scalar_bytes.saturating_sub(input_bytes - input.len());
        end
    }
}

enum Element {
    Literal { length: usize },
    Copy { length: usize, distance: usize },
}

fn parse_element(input: &mut &[u8]) -> Option<Element> {
    let tag = usize::from(*input.split_off_first()?);
    let mut read_integer = |width: usize| {
        Some(input.split_off(..width)?.iter().rfold(0, |value, &byte| value << 8 | usize::from(byte)))
    };
    Some(match (tag & 3, tag >> 2) {
        (0, length @ ..60) => Element::Literal { length: length + 1 },
        (0, width) => Element::Literal { length: read_integer(width - 59)? + 1 },
        (1, bits) => Element::Copy { length: (bits & 7) + 4, distance: bits >> 3 << 8 | read_integer(1)? },
        (2, length) => Element::Copy { length: length + 1, distance: read_integer(2)? },
        (_, length) => Element::Copy { length: length + 1, distance: read_integer(4)? },
    })
}

/// What a tag says about its element. A literal has a distance of 0.
#[derive(Clone, Copy)]
struct TagEntry {
    length: u16,
    /// The distance is the two bytes after the tag, masked, plus the bits that the tag holds.
    distance_mask: u16,
    distance_bits: u16,
    /// A copy from a shorter distance overlaps its own output. No distance reaches it for an unusual element.
    min_distance: u16,
}

const TAG_TABLE: [TagEntry; 256] = {
    let mut table = [TagEntry { length: 0, distance_mask: 0, distance_bits: 0, min_distance: 0 }; 256];
    let mut tag = 0;
    while tag < 256 {
        let (length, distance_mask, distance_bits, min_distance) = match (tag & 3, tag >> 2) {
            (0, bits @ ..60) => (bits + 1, 0, 0, 0),
            (1, bits) => ((bits & 7) + 4, 0xff, bits >> 3 << 8, (bits & 7) + 4),
            (2, bits) => (bits + 1, 0xffff, 0, bits + 1),
            _ => (0, 0, 0, 1),
        };
        table[tag as usize] = TagEntry { length, distance_mask, distance_bits, min_distance };
        tag += 1;
    }
    table
};

/// Decodes elements with fixed-size moves, and without branching on whether an element is a literal or a copy,
/// which is unpredictable. It stops at an unusual element, and near the end of either buffer.
#[inline(never)]
fn decode_short_elements(input: &mut &[u8], output: &mut [u8], mut end: usize) -> usize {
    let input_limit = input[input.len().saturating_sub(MARGIN)..].as_ptr();
    let output_limit = output.len().saturating_sub(MARGIN);
    let (mut source, target) = (input.as_ptr(), output.as_mut_ptr());
    while source < input_limit && end < output_limit {
        // SAFETY: more than `MARGIN` bytes follow `source`.
        let (tag, suffix) = unsafe { (usize::from(*source), source.add(1).cast::<u16>().read_unaligned()) };
        let entry = &TAG_TABLE[tag];
        let distance = usize::from(u16::from_le(suffix) & entry.distance_mask | entry.distance_bits);
        if distance > end {
            break;
        }
        // SAFETY: `from` is just after `source` in the input, or at most `end` in the output. Both buffers have
        // `MARGIN` bytes from there on, and no move extends further than that.
        unsafe {
            let (from, to) = (
                select_unpredictable(distance == 0, source.add(1), target.add(end - distance)),
                target.add(end),
            );
            if distance >= entry.min_distance.into() {
                std::ptr::copy(from, to, 16);
                if entry.length > 16 {
                    std::ptr::copy(from.add(16), to.add(16), MARGIN - 16);
                }
            } else if distance >= 8 {
                (0..MARGIN).step_by(8).for_each(|offset| std::ptr::copy(from.add(offset), to.add(offset), 8));
            } else {
                break;
            }
        }
        // The next tag's address does not wait for the table.
        source = source.wrapping_add(select_unpredictable(tag & 3 == 0, (tag >> 2) + 2, (tag & 3) + 1));
        end += usize::from(entry.length);
    }
    *input = &input[source.addr() - input.as_ptr().addr()..];
    end
}

/// If `bytes` holds only literals, joins their content in place and returns its range.
/// Writers produce such pages from incompressible data, such as bit-packed indexes and hashes.
pub fn join_literals(bytes: &mut [u8], start: usize) -> Option<std::ops::Range<usize>> {
    let find_literal = |bytes: &[u8], position: usize| {
        let mut input = &bytes[position..];
        let Element::Literal { length } = parse_element(&mut input)? else { return None };
        let start = bytes.len() - input.len();
        (length <= input.len()).then_some(start..start + length)
    };
    let mut joined = find_literal(bytes, start)?;
    let mut position = joined.end;
    while position < bytes.len() {
        position = find_literal(bytes, position)?.end;
    }
    position = joined.end;
    while position < bytes.len() {
        let literal = find_literal(bytes, position)?;
        bytes.copy_within(literal.clone(), joined.end);
        (position, joined.end) = (literal.end, joined.end + literal.len());
    }
    Some(joined)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::varint::read_unsigned;

    /// Mixes incompressible stretches with repeats of every short period and length.
    fn generate_bytes(random: &mut StdRng, length: usize) -> Vec<u8> {
        let mut bytes = vec![0];
        while bytes.len() < length {
            let (count, period) = (1 << random.random_range(0..9), 1 << random.random_range(0..13));
            let (count, period) = (random.random_range(1..=count), random.random_range(1..=period));
            let is_repeat = random.random::<bool>() && period <= bytes.len();
            (0..count).for_each(|_| {
                bytes.push(if is_repeat { bytes[bytes.len() - period] } else { random.random() })
            });
        }
        bytes
    }

    fn compress_elements(bytes: &[u8]) -> Vec<u8> {
        let compressed = snap::raw::Encoder::new().compress_vec(bytes).unwrap();
        let mut elements = &compressed[..];
        assert_eq!(read_unsigned(&mut elements), Some(bytes.len() as u64));
        elements.to_vec()
    }

    #[test]
    fn decodes_input_that_arrives_in_pieces() {
        for seed in 0..200 {
            let random = &mut StdRng::seed_from_u64(seed);
            let expected = generate_bytes(random, 1 << (seed % 18));
            let elements = compress_elements(&expected);
            let (mut decoder, mut output) = (SnappyDecoder::default(), vec![0; expected.len()]);
            let (mut position, mut end) = (0, 0);
            while end < expected.len() {
                let mut input =
                    &elements[position..elements.len().min(position + random.random_range(1..2000))];
                let (input_length, output_end) =
                    (input.len(), expected.len().min(end + random.random_range(1..2000)));
                end = decoder.decode(&mut input, &mut output[..output_end], end).unwrap();
                position += input_length - input.len();
            }
            assert!(output == expected && position == elements.len(), "seed {seed}");
        }
    }

    /// `compressed` starts with `length`, in two bytes.
    fn check_against_reference(compressed: &[u8], length: usize) {
        let (mut decoder, mut input, mut output) =
            (SnappyDecoder::default(), &compressed[2..], vec![0; length]);
        let is_valid = decoder.decode(&mut input, &mut output, 0) == Ok(length) && decoder.is_finished(input);
        assert_eq!(is_valid.then_some(output), snap::raw::Decoder::new().decompress_vec(compressed).ok());
    }

    #[test]
    fn agrees_with_the_reference_on_damaged_input() {
        let random = &mut StdRng::seed_from_u64(0);
        let original = generate_bytes(random, 3000);
        let compressed = snap::raw::Encoder::new().compress_vec(&original).unwrap();
        for _ in 0..20_000 {
            let mut damaged = compressed.clone();
            *damaged[2..].choose_mut(random).unwrap() = random.random();
            check_against_reference(&damaged, original.len());
        }
    }

    #[test]
    fn agrees_with_the_reference_on_long_runs_of_short_elements() {
        for seed in 0..600 {
            let random = &mut StdRng::seed_from_u64(seed);
            let max_length = [5, 12, 40, 70][seed as usize % 4];
            let mut original: Vec<u8> = random.random_iter().take(max_length).collect();
            while original.len() < 10_000 {
                let length = random.random_range(1..=max_length);
                let distance = random.random_range(length..=original.len().min(max_length << (seed % 9)));
                match random.random_bool(0.4) {
                    true => original.extend(random.random_iter::<u8>().take(length)),
                    false => original
                        .extend_from_within(original.len() - distance..original.len() - distance + length),
                }
            }
            let compressed = snap::raw::Encoder::new().compress_vec(&original).unwrap();
            for round in 0..30 {
                let mut damaged = compressed.clone();
                *damaged[2..].choose_mut(random).unwrap() ^= random.random::<u8>() * u8::from(round > 0);
                check_against_reference(&damaged, original.len());
            }
        }
    }

    #[test]
    fn joins_literals_and_leaves_other_input_unchanged() {
        let random = &mut StdRng::seed_from_u64(0);
        let mut bytes: Vec<u8> = random.random_iter().take(200_000).collect();
        let mut elements = compress_elements(&bytes);
        let range = join_literals(&mut elements, 0).unwrap();
        assert!(elements[range] == bytes);

        bytes.extend([7; 100_000]);
        let mut elements = compress_elements(&bytes);
        assert_eq!(join_literals(&mut elements, 0), None);
        assert!(elements == compress_elements(&bytes));
    }
}
