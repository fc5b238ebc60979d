//! The bytes of a string column in [packed rows](super::layout).

use plimsoll_page::{MAX_INLINE_LENGTH, Strings, StringsBuilder, Values, vectorize};

use super::row::{Field, Rows};

/// The bytes after the last string, which let any string be read as a whole block.
pub const STRING_PADDING_BYTES: usize = plimsoll_page::STRING_COPY_BYTES;
/// Linux maps nothing above this many address bits unless a process asks for it.
const ADDRESS_BITS: u32 = 48;
/// Strings stand in their rows if they have at most the first length, and differ by at most the second.
const INLINE_STRING_LIMITS: [(i128, i128); 2] = [(24, 24), (64, 8)];

pub enum StringContent {
    /// Each field but the last has 8 bytes.
    Inline(Vec<Field>),
    /// The address of the bytes, which the table owns.
    Address(Field),
}

impl StringContent {
    pub fn allocate(
        min_length: i128,
        max_length: i128,
        allocate_field: &mut impl FnMut(u32) -> Field,
    ) -> Self {
        let is_within = |(limit, spread)| max_length <= limit && max_length - min_length <= spread;
        if !INLINE_STRING_LIMITS.into_iter().any(is_within) {
            return Self::Address(allocate_field(ADDRESS_BITS));
        }
        let widths = (0..max_length).step_by(8).map(|start| 8 * (max_length - start).min(8) as u32);
        Self::Inline(widths.map(allocate_field).collect())
    }

    /// `data` must have the capacity for the strings that rows address.
    pub fn write_strings(&self, rows: &mut [u8], stride: usize, strings: &Strings, data: &mut Vec<u8>) {
        let values = (0..strings.iterate_lengths().count()).map(|row| strings.get_bytes(row));
        match self {
            Self::Inline(fields) => {
                for (index, field) in fields.iter().enumerate() {
                    field.write(rows, stride, values.clone().map(|bytes| read_word(bytes, 8 * index)));
                }
            }
            Self::Address(field) => {
                let start = data.as_ptr().expose_provenance() as u64;
                assert!(
                    (start + data.capacity() as u64) >> ADDRESS_BITS == 0,
                    "address {start:#x} does not fit in a row"
                );
                let append_string = |bytes| {
                    let address = start + data.len() as u64;
                    data.extend_from_slice(bytes);
                    address
                };
                field.write(rows, stride, values.map(append_string));
            }
        }
    }

    /// `lengths` has 0 for NULL.
    pub fn gather_strings(&self, rows: &(impl Rows + ?Sized), lengths: &[usize]) -> Values {
        let mut builder = StringsBuilder::with_capacity(lengths.len());
        builder.reserve_bytes(lengths.iter().filter(|&&length| length > MAX_INLINE_LENGTH).sum());
        match self {
            Self::Inline(fields) => {
                let mut words = vec![0u64; lengths.len() * fields.len() + STRING_PADDING_BYTES / 8];
                for (index, &field) in fields.iter().enumerate() {
                    rows.read_field(field)
                        .enumerate()
                        .for_each(|(row, word)| words[row * fields.len() + index] = word.to_le());
                }
                for (row, &length) in lengths.iter().enumerate() {
                    builder.push_prefix(bytemuck::cast_slice(&words[row * fields.len()..]), length);
                }
            }
            Self::Address(field) => {
                let list_starts = || {
                    rows.read_field(*field)
                        .map(|start| std::ptr::with_exposed_provenance::<u8>(start as usize))
                };
                for start in list_starts() {
                    plimsoll_page::prefetch(start);
                    plimsoll_page::prefetch(start.wrapping_add(STRING_PADDING_BYTES - 1));
                }
                for (start, &length) in list_starts().zip(lengths) {
                    // SAFETY: `write_strings` stored the address of `length` bytes in a padded buffer that the
                    // row's table owns. For a NULL the length is 0, and the address is within that buffer too.
                    let bytes = unsafe { std::slice::from_raw_parts(start, length + STRING_PADDING_BYTES) };
                    builder.push_prefix(bytes, length);
                }
            }
        }
        builder.finish()
    }
}

/// Returns the 8 bytes at `offset`, padded with zeros.
#[inline(always)]
fn read_word(bytes: &[u8], offset: usize) -> u64 {
    let end = bytes.len().min(offset + 8);
    match bytes[..end].last_chunk() {
        Some(&word) => u64::from_le_bytes(word).unbounded_shr(8 * (offset + 8 - end) as u32),
        None => bytes.iter().skip(offset).rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

/// Returns whether the inline `fields` of `rows` hold `strings`, which must have the same lengths.
pub fn has_inline_strings(fields: &[Field], rows: &impl Rows, strings: &[&[u8]]) -> bool {
    fields.iter().enumerate().all(|(index, &field)| {
        let pairs = rows.read_field(field).zip(strings);
        vectorize!(pairs.fold(0, |bits, (word, bytes)| bits | word ^ read_word(bytes, 8 * index))) == 0
    })
}
