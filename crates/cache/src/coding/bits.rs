//! Bit-packed codes, and sets of rows.
//!
//! ```text
//! codes   = width:u8 (u64[8])*
//! row_set = count:u16 [codes(the gaps between the rows) | bitmap]
//! ```
//!
//! Code `i` is in lane `i % 8` of the vectors, so all lanes shift alike at any width.

use arrow::buffer::{BooleanBuffer, Buffer};
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::vectorize;

const LANE_COUNT: usize = 8;
/// A set of at least this fraction of the rows is a bitmap.
const BITMAP_DIVISOR: usize = 7;

type Vector = [u64; LANE_COUNT];

pub fn get_bit_width(code: u64) -> u32 {
    u64::BITS - code.leading_zeros()
}

pub fn compute_max_width(codes: &[u64]) -> u32 {
    get_bit_width(vectorize!(codes.iter().fold(0, |union, code| union | code)))
}

fn count_vectors(code_count: usize, width: u32) -> usize {
    (code_count.div_ceil(LANE_COUNT) * width as usize).div_ceil(64)
}

/// Appends the low `width` bits of each code.
pub fn pack_codes(codes: &[u64], width: u32, output: &mut Vec<u8>) {
    output.push(width as u8);
    output.reserve(count_vectors(codes.len(), width) * size_of::<Vector>());
    let (groups, tail) = codes.as_chunks::<LANE_COUNT>();
    let last_group: Vector = std::array::from_fn(|lane| tail.get(lane).copied().unwrap_or(0));
    vectorize! {
        let mut append_vector =
            |vector: Vector| output.extend_from_slice(bytemuck::bytes_of(&vector.map(u64::to_le)));
        let (width, mask, mut pending, mut shift) = (width, get_bit_mask(width), [0; LANE_COUNT], 0);
        for index in 0..codes.len().div_ceil(LANE_COUNT) {
            let group = groups.get(index).unwrap_or(&last_group).map(|code| code & mask);
            pending = std::array::from_fn(|lane| pending[lane] | group[lane] << shift);
            if shift + width >= 64 {
                append_vector(pending);
                pending = group.map(|code| code >> 1 >> (63 - shift));
            }
            shift = (shift + width) % 64;
        }
        if shift > 0 {
            append_vector(pending);
        }
    }
}

pub fn unpack_codes(input: &mut &[u8], code_count: usize) -> Option<Vec<u64>> {
    let width = u32::from(*input.split_off_first()?);
    let bytes = input.split_off(..count_vectors(code_count, width) * size_of::<Vector>())?;
    let vectors = bytes.as_chunks::<{ size_of::<Vector>() }>().0;
    if vectors.is_empty() {
        return Some(vec![0; code_count]);
    }
    let mut groups = Vec::<Vector>::with_capacity(code_count.div_ceil(LANE_COUNT));
    vectorize! {
        let (vectors, mask) = (vectors, get_bit_mask(width));
        let load_vector = |index: usize| {
            bytemuck::cast::<_, Vector>(vectors[index.min(vectors.len() - 1)]).map(u64::from_le)
        };
        for offset in (0..code_count.div_ceil(LANE_COUNT)).map(|group| group * width as usize) {
            let (low, high, shift) = (load_vector(offset / 64), load_vector(offset / 64 + 1), offset % 64);
            groups.push(std::array::from_fn(|lane| (low[lane] >> shift | high[lane] << 1 << (63 - shift)) & mask));
        }
    }
    let mut codes = groups.into_flattened();
    codes.truncate(code_count);
    Some(codes)
}

/// Returns the approximate bits of a set of `member_count` of `row_count` rows.
pub fn estimate_row_set_bits(member_count: usize, row_count: usize) -> usize {
    row_count.min(member_count * (BITMAP_DIVISOR + 1))
}

pub fn encode_row_set(rows: &BooleanBuffer, output: &mut Vec<u8>) {
    let count = rows.count_set_bits();
    output.extend_from_slice(&(count as u16).to_le_bytes());
    if count > rows.len() / BITMAP_DIVISOR {
        output.extend_from_slice(&rows.sliced()[..rows.len().div_ceil(8)]);
    } else if count > 0 {
        let mut next_row = 0;
        let gaps = Vec::from_iter(
            rows.set_indices().map(|row| (row - std::mem::replace(&mut next_row, row + 1)) as u64),
        );
        pack_codes(&gaps, compute_max_width(&gaps), output);
    }
}

/// An empty set has length 0.
pub fn decode_row_set(input: &mut &[u8], row_count: usize) -> Option<BooleanBuffer> {
    let count = usize::from(u16::from_le_bytes(read_array(input)?));
    if count == 0 {
        return Some(BooleanBuffer::new_unset(0));
    }
    let (mut bytes, mut next_row) = (vec![0u8; row_count.div_ceil(8)], 0);
    if count > row_count / BITMAP_DIVISOR {
        bytes.copy_from_slice(input.split_off(..row_count.div_ceil(8))?);
    } else {
        for gap in unpack_codes(input, count)? {
            let row = next_row + gap as usize;
            *bytes.get_mut(row / 8)? |= 1 << (row % 8);
            next_row = row + 1;
        }
    }
    Some(BooleanBuffer::new(Buffer::from_vec(bytes), 0, row_count))
}

pub fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    input.split_off(..LENGTH)?.try_into().ok()
}
