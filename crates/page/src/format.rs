//! The page format, which memory, the wire and spill files share.
//!
//! A page is self-delimiting and holds no pointers, so any concatenation of pages is valid. Integers are
//! little-endian. The column types are not stored.
//!
//! ```text
//! page       = encoded_bytes:u32 row_count:u32 decoded_bytes:u32 coding* plane* content*
//! coding     = tag:u8 form:u4 base:int [divisor:int | dictionary]
//! int        = a count of bytes in 4 bits, and then those bytes, signed
//! dictionary = entry_count:u8 (entry_bytes:u8 offsets from the base | length:u8[entry_count] bytes)
//! content    = length:u31 is_packed:u1 (bytes | alphabet:u8[16] nibbles)
//! ```
//!
//! Each value has a *code* of `tag & 0x7F` bits, and each column a coding that says what its codes mean: an offset
//! from the base, that offset divided by a divisor, an index into a dictionary, or each half of a 128-bit value. If
//! `tag & 0x80` is set, a code of all ones is NULL; a column of 64-bit codes has one more bit for that.
//!
//! A row's codes are concatenated and cut into words of 64 bits. A *plane* holds one such word of every row. The
//! last plane is bit-packed. Partitioning thus moves a word at a time, however many columns share it.
//!
//! A string column without a dictionary has its lengths as values, and a content. In a packed content, the low
//! nibbles are the first half of the bytes as indexes into the alphabet, and the high ones are the rest.
//! A page decodes to at most [`MAX_PAGE_BYTES`], unless it is a single row.

use plimsoll_protocol::{Result, bail, error};

use crate::MAX_BATCH_ROWS;

pub const MAX_PAGE_BYTES: usize = 64 << 10;
pub const HEADER_BYTES: usize = 12;

/// The widest value that an unaligned 8-byte access covers at any bit offset. Wider values take 64 bits.
pub const MAX_SHIFTED_WIDTH: u32 = 56;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageHeader {
    /// The size of the page itself, header included.
    pub encoded_bytes: usize,
    pub row_count: usize,
    /// The size of the page's rows as a batch.
    pub decoded_bytes: usize,
}

impl PageHeader {
    /// Reads the header of the first page of `bytes`, and checks that the whole page is present.
    pub fn parse(bytes: &[u8]) -> Result<Self> {
        let Some(fields) = bytes.first_chunk::<HEADER_BYTES>() else {
            bail!(DataCorrupted, "page header is truncated at {} bytes", bytes.len());
        };
        let [encoded_bytes, row_count, decoded_bytes] =
            bytemuck::cast::<_, [[u8; 4]; 3]>(*fields).map(|field| u32::from_le_bytes(field) as usize);
        let header = Self { encoded_bytes, row_count, decoded_bytes };
        // A single row's strings are not packed, but its 16-byte values may shrink to a coding of 2 bytes.
        let max_decoded_bytes = if row_count == 1 { 8 * encoded_bytes } else { MAX_PAGE_BYTES };
        if !(HEADER_BYTES..=bytes.len()).contains(&encoded_bytes)
            || !(1..=MAX_BATCH_ROWS).contains(&row_count)
            || decoded_bytes > max_decoded_bytes
        {
            bail!(DataCorrupted, "invalid {header:?} with {} bytes available", bytes.len());
        }
        Ok(header)
    }

    pub(crate) fn to_bytes(self) -> [u8; HEADER_BYTES] {
        bytemuck::cast(
            [self.encoded_bytes, self.row_count, self.decoded_bytes]
                .map(|field| (field as u32).to_le_bytes()),
        )
    }
}

/// Returns a mask of the low `width` bits, for a `width` of at most 64.
#[inline(always)]
pub fn get_bit_mask(width: u32) -> u64 {
    u64::MAX.checked_shr(64 - width).unwrap_or(0)
}

/// Returns the bits in which values of `width` bits are packed.
pub(crate) fn get_packed_width(width: usize) -> usize {
    if width > MAX_SHIFTED_WIDTH as usize { 64 } else { width }
}

/// Returns the bits that each plane has for a row of `row_bits`.
pub(crate) fn iterate_plane_widths(row_bits: usize) -> impl Iterator<Item = usize> {
    (0..row_bits.div_ceil(64)).map(move |plane| get_packed_width(row_bits - 64 * plane))
}

pub(crate) struct PageReader<'a> {
    /// The unread input. It continues past the page, which lets kernels read whole words.
    pub bytes: &'a [u8],
    pub remaining_bytes: usize,
}

impl<'a> PageReader<'a> {
    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.remaining_bytes = (self.remaining_bytes.checked_sub(length))
            .ok_or_else(|| error!(DataCorrupted, "page ends within a field of {length} bytes"))?;
        let (field, rest) = self.bytes.split_at(length);
        self.bytes = rest;
        Ok(field)
    }

    #[inline]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.read_bytes(LENGTH)?.try_into().expect("the lengths are equal"))
    }
}
