//! The page format, which memory, the wire and spill files share.
//!
//! A page is self-delimiting and holds no pointers, so any concatenation of pages is valid. Integers are
//! little-endian. The column types are not stored.
//!
//! ```text
//! page    = encoded_bytes:u32 row_count:u32 decoded_bytes:u32 column*
//! column  = tag:u8 [validity bitmap, if tag & 0x80] (packed | wide) [strings]
//! packed  = base:i64, then `row_count` offsets from it of `tag & 0x7F` bits each
//! wide    = `row_count` values of 16 bytes, if `tag & 0x7F` is 0x7F
//! strings = 0:u8 content | 1:u8 alphabet:u8[16] nibbles | 2:u8 entry_count:u8 length:u8[entry_count] content
//! ```
//!
//! The packed values of a string column are its lengths or, in the third form, indexes of its entries. In the
//! second form, the low nibbles are the first half of the content as indexes into the alphabet, and the high ones
//! are the rest. A page decodes to at most [`MAX_PAGE_BYTES`], unless it is a single row.

use plimsoll_protocol::{Result, bail};

use crate::MAX_BATCH_ROWS;

pub const MAX_PAGE_BYTES: usize = 64 << 10;
pub const HEADER_BYTES: usize = 12;

pub(crate) const HAS_NULLS_TAG: u8 = 0x80;
pub(crate) const WIDE_TAG: u8 = 0x7F;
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
        // A single row has no bit packing to expand, but its 16-byte values may shrink to a 9-byte base.
        let max_decoded_bytes = if row_count == 1 { 2 * encoded_bytes } else { MAX_PAGE_BYTES };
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
