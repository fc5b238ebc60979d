//! Bit-packed codes, and sets of rows.
//!
//! ```text
//! codes   = width:u8 vector*
//! row_set = count:u16 [codes(the gaps between the rows) | bitmap]
//! ```
//!
//! A vector has 64 bytes, in lanes of 32 or 64 bits. Consecutive codes are in consecutive lanes, so all lanes shift alike at any width.

use std::ops::{BitAnd, BitOr, Shl, Shr};

use arrow::buffer::{BooleanBuffer, Buffer};
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{list_set_bits, vectorize};

const VECTOR_BYTES: usize = 64;
/// A set of at least this fraction of the rows is a bitmap.
const BITMAP_DIVISOR: usize = 7;

/// The integer of one lane.
pub trait Code:
    bytemuck::Pod
    + Ord
    + Into<u64>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + Shl<u32, Output = Self>
    + Shr<u32, Output = Self>
{
    const BITS: u32 = 8 * size_of::<Self>() as u32;
    const LANE_COUNT: usize = VECTOR_BYTES / size_of::<Self>();
    type Vector: bytemuck::Pod + AsRef<[Self]>;

    fn truncate_word(word: u64) -> Self;
    fn build_vector(get_lane: impl Fn(usize) -> Self) -> Self::Vector;
    fn flatten_vectors(vectors: Vec<Self::Vector>) -> Vec<Self>;
    /// It is its own inverse.
    fn to_little_endian(self) -> Self;
}

macro_rules! implement_code {
    ($($code:ty),*) => {$(
        impl Code for $code {
            type Vector = [Self; Self::LANE_COUNT];

            #[inline(always)]
            fn truncate_word(word: u64) -> Self {
                word as Self
            }

            #[inline(always)]
            fn build_vector(get_lane: impl Fn(usize) -> Self) -> Self::Vector {
                let mut vector = [0; Self::LANE_COUNT];
                for (index, lane) in vector.iter_mut().enumerate() {
                    *lane = get_lane(index);
                }
                vector
            }

            fn flatten_vectors(vectors: Vec<Self::Vector>) -> Vec<Self> {
                vectors.into_flattened()
            }

            #[inline(always)]
            fn to_little_endian(self) -> Self {
                self.to_le()
            }
        }
    )*};
}
implement_code!(u32, u64);

pub fn get_bit_width(code: u64) -> u32 {
    u64::BITS - code.leading_zeros()
}

pub fn compute_max_width<C: Code>(codes: &[C]) -> u32 {
    get_bit_width(vectorize!(codes.iter().fold(C::zeroed(), |union, &code| union | code)).into())
}

fn count_vectors<C: Code>(code_count: usize, width: u32) -> usize {
    (code_count.div_ceil(C::LANE_COUNT) * width as usize).div_ceil(C::BITS as usize)
}

/// Appends the low `width` bits of each code.
pub fn pack_codes<C: Code>(codes: &[C], width: u32, output: &mut Vec<u8>) {
    output.push(width as u8);
    let start = output.len();
    // The last vector is stored even if it has no bits.
    output.resize(start + (count_vectors::<C>(codes.len(), width) + 1) * VECTOR_BYTES, 0);
    let (groups, tail) = codes.split_at(codes.len() / C::LANE_COUNT * C::LANE_COUNT);
    let last_group = C::build_vector(|lane| tail.get(lane).copied().unwrap_or(C::zeroed()));
    vectorize! {
        let (groups, vectors) = (bytemuck::cast_slice::<C, C::Vector>(groups), output[start..].as_chunks_mut().0);
        let mut store_vector = |index: usize, vector: C::Vector| {
            vectors[index] = bytemuck::cast::<_, [u8; VECTOR_BYTES]>(C::build_vector(|lane| vector.as_ref()[lane].to_little_endian()));
        };
        let (width, mask) = (width, C::truncate_word(get_bit_mask(width)));
        let (mut pending, mut index, mut shift) = (C::build_vector(|_| C::zeroed()), 0, 0);
        for group in 0..codes.len().div_ceil(C::LANE_COUNT) {
            let group = *groups.get(group).unwrap_or(&last_group);
            pending = C::build_vector(|lane| pending.as_ref()[lane] | (group.as_ref()[lane] & mask) << shift);
            if shift + width >= C::BITS {
                store_vector(index, pending);
                pending = C::build_vector(|lane| (group.as_ref()[lane] & mask) >> 1 >> (C::BITS - 1 - shift));
                index += 1;
            }
            shift = (shift + width) % C::BITS;
        }
        store_vector(index, pending);
    }
    output.truncate(output.len() - VECTOR_BYTES);
}

pub fn unpack_codes<C: Code>(input: &mut &[u8], code_count: usize) -> Option<Vec<C>> {
    let width = u32::from(*input.split_off_first()?);
    let vectors = input
        .split_off(..count_vectors::<C>(code_count, width) * VECTOR_BYTES)?
        .as_chunks::<VECTOR_BYTES>()
        .0;
    if vectors.is_empty() {
        return Some(vec![C::zeroed(); code_count]);
    }
    let group_count = code_count.div_ceil(C::LANE_COUNT);
    let mut groups = Vec::with_capacity(group_count);
    vectorize! {
        let (vectors, width, mask) = (vectors, width, C::truncate_word(get_bit_mask(width)));
        let load_vector = |index: u32| bytemuck::cast::<_, C::Vector>(vectors[(index as usize).min(vectors.len() - 1)]);
        for (group, index) in groups.spare_capacity_mut()[..group_count].iter_mut().zip(0..) {
            let (first, shift) = (index * width / C::BITS, index * width % C::BITS);
            let (low, high) = (load_vector(first), load_vector(first + 1));
            group.write(C::build_vector(|lane| {
                let (low, high) = (low.as_ref()[lane].to_little_endian(), high.as_ref()[lane].to_little_endian());
                (low >> shift | high << 1 << (C::BITS - 1 - shift)) & mask
            }));
        }
    }
    // SAFETY: the loop has written `group_count` groups.
    unsafe { groups.set_len(group_count) };
    let mut codes = C::flatten_vectors(groups);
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
        let (mut gaps, mut next_row) = (list_set_bits(rows), 0);
        gaps.iter_mut().for_each(|row| *row -= std::mem::replace(&mut next_row, *row + 1));
        pack_codes(&gaps, compute_max_width(&gaps), output);
    }
}

/// A decoded set, in the form in which it was stored.
pub enum RowSet {
    Bitmap(BooleanBuffer),
    /// Ascending, and below the row count.
    List(Vec<u32>),
}

impl RowSet {
    pub fn decode(input: &mut &[u8], row_count: usize) -> Option<Self> {
        let count = usize::from(u16::from_le_bytes(read_array(input)?));
        if count > row_count / BITMAP_DIVISOR {
            let bytes = input.split_off(..row_count.div_ceil(8))?.to_vec();
            return Some(Self::Bitmap(BooleanBuffer::new(Buffer::from_vec(bytes), 0, row_count)));
        }
        let mut rows = if count == 0 { Vec::new() } else { unpack_codes::<u32>(input, count)? };
        let end = rows.iter_mut().fold(0, |next_row, gap| {
            let row = next_row + *gap as usize;
            *gap = row as u32;
            row + 1
        });
        (end <= row_count).then_some(Self::List(rows))
    }

    pub fn into_list(self) -> Vec<u32> {
        match self {
            Self::Bitmap(bits) => list_set_bits(&bits),
            Self::List(rows) => rows,
        }
    }

    /// Returns `None` for an empty set.
    pub fn into_bitmap(self, row_count: usize) -> Option<BooleanBuffer> {
        match self {
            Self::Bitmap(bits) => Some(bits),
            Self::List(rows) => (!rows.is_empty()).then(|| {
                let mut bytes = vec![0u8; row_count.div_ceil(8)];
                rows.iter().for_each(|&row| bytes[row as usize / 8] |= 1 << (row % 8));
                BooleanBuffer::new(Buffer::from_vec(bytes), 0, row_count)
            }),
        }
    }
}

pub fn read_array<const LENGTH: usize>(input: &mut &[u8]) -> Option<[u8; LENGTH]> {
    input.split_off(..LENGTH)?.try_into().ok()
}
