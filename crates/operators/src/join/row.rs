//! Packed rows, and the bit fields that [`super::layout`] assigns in them.

use std::marker::PhantomData;
use std::mem::MaybeUninit;

use arrow::buffer::BooleanBuffer;
use plimsoll_page::format::{MAX_SHIFTED_WIDTH, get_bit_mask};
use plimsoll_page::{prefetch, vectorize};

use super::lookup::{BLOCK_ROWS, list_indexes};

/// The bytes after the last row, which let fields be accessed as whole words and rows be copied in blocks.
pub const ROW_PADDING_BYTES: usize = 16;
const REPEATED_WORD_COUNT: usize = 16;
const MAX_CLOSED_GAP_COUNT: u32 = 3;

/// The start of a row in a table that lives for `'table`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Row<'table>(*const u8, PhantomData<&'table [u8]>);

impl Row<'_> {
    /// # Safety
    /// Before it is read, `address` must be the start of a row of the layout that reads it, in a buffer that
    /// is immutable for the lifetime, has [`ROW_PADDING_BYTES`], and owns the row's strings.
    #[inline(always)]
    pub unsafe fn new(address: *const u8) -> Self {
        Self(address, PhantomData)
    }

    #[inline(always)]
    pub fn get_address(self) -> *const u8 {
        self.0
    }

    /// Prefetches the first and last of `length` bytes, which extend to at least one word.
    #[inline(always)]
    pub fn prefetch_bytes(self, length: usize) {
        prefetch(self.0);
        prefetch(self.0.wrapping_add(length.max(8) - 1));
    }

    /// Copies the row of `stride` bytes to the start of `output`, and up to [`ROW_PADDING_BYTES`] of excess after it.
    ///
    /// # Safety
    /// `stride` must be that of the row's layout.
    #[inline(always)]
    pub unsafe fn copy_to(self, stride: usize, output: &mut [u8]) {
        let mut offset = 0;
        loop {
            // SAFETY: the block starts within the row, and the padding covers the rest.
            let block = unsafe { self.0.add(offset).cast::<[u8; ROW_PADDING_BYTES]>().read() };
            output[offset..][..ROW_PADDING_BYTES].copy_from_slice(&block);
            offset += ROW_PADDING_BYTES;
            if offset >= stride {
                return;
            }
        }
    }
}

#[derive(Clone, Copy)]
pub struct Field {
    pub byte_offset: usize,
    shift: u32,
    pub mask: u64,
}

impl Field {
    /// Appends a field of `width` bits to a row that has `row_bits` so far.
    pub fn allocate(row_bits: &mut u32, width: u32) -> Self {
        if width > MAX_SHIFTED_WIDTH {
            *row_bits = row_bits.next_multiple_of(8);
        }
        let start = if width == 0 { 0 } else { *row_bits };
        *row_bits += width;
        Self { byte_offset: start as usize / 8, shift: start % 8, mask: get_bit_mask(width) }
    }

    #[inline(always)]
    pub fn read(self, row: Row) -> u64 {
        // SAFETY: the field starts within the row, and the padding covers the rest of the word.
        let word = unsafe { row.0.add(self.byte_offset).cast::<u64>().read_unaligned() };
        u64::from_le(word) >> self.shift & self.mask
    }

    /// Sets the field, which must be zero, in consecutive rows.
    pub fn write(self, rows: &mut [u8], stride: usize, values: impl Iterator<Item = u64>) {
        if self.mask == 0 {
            return;
        }
        vectorize! {
            let (field, rows, stride) = (self, rows, stride);
            for (index, value) in values.enumerate() {
                let word = rows[index * stride + field.byte_offset..].first_chunk_mut().expect("rows are padded");
                *word = (u64::from_le_bytes(*word) | (value & field.mask) << field.shift).to_le_bytes();
            }
        }
    }
}

/// Rows whose fields are read one field at a time.
pub trait Rows {
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64>;
}

impl Rows for [Row<'_>] {
    #[inline(always)]
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64> {
        self.iter().map(move |&row| field.read(row))
    }
}

/// Copies of the 8-byte words that cover the columns of some rows. Reading a field from them vectorizes.
pub struct RowWords<'table> {
    /// Each word's byte offset in a row, and its value in each row.
    words: Vec<(usize, Vec<u64>)>,
    /// The words may hold the addresses of the table's strings.
    table: PhantomData<&'table [u8]>,
}

impl<'table> RowWords<'table> {
    pub fn with_capacity(word_offsets: &[usize], row_count: usize) -> Self {
        let words = word_offsets.iter().map(|&offset| (offset, Vec::with_capacity(row_count)));
        Self { words: words.collect(), table: PhantomData }
    }

    /// Keeps the rows that have a bit in `mask`.
    pub fn retain_rows(&mut self, mask: &BooleanBuffer) {
        for (_, values) in &mut self.words {
            mask.set_indices().enumerate().for_each(|(index, row)| values[index] = values[row]);
            values.truncate(mask.count_set_bits());
        }
    }

    /// It has one row for each run in `runs`. Repeats that `starts[run + 1] - starts[run]` times.
    pub fn repeat_rows(&mut self, runs: &BooleanBuffer, starts: &[u32]) {
        for (_, values) in &mut self.words {
            let mut copies = Vec::with_capacity(starts[runs.len()] as usize + REPEATED_WORD_COUNT);
            let count = vectorize! {
                let (output, mut values, mut count) = (copies.spare_capacity_mut(), values.iter(), 0);
                for (first_run, end_run) in runs.set_slices() {
                    for (bounds, &value) in starts[first_run..=end_run].windows(2).zip(&mut values) {
                        let end = count + (bounds[1] - bounds[0]) as usize;
                        // The next run overwrites the excess, so most runs take one iteration.
                        while count < end {
                            output[count..][..REPEATED_WORD_COUNT].fill(MaybeUninit::new(value));
                            count += REPEATED_WORD_COUNT;
                        }
                        count = end;
                    }
                }
                count
            };
            // SAFETY: the loop has written every element before `count`.
            unsafe { copies.set_len(count) };
            *values = copies;
        }
    }

    /// Appends the rows that have a bit in `bits`.
    #[inline(always)]
    pub fn append_block(&mut self, rows: &[Row<'table>; BLOCK_ROWS], bits: u64) {
        // Closing a few gaps costs less than selecting each row.
        let mut selected = *rows;
        if bits.count_zeros() <= MAX_CLOSED_GAP_COUNT {
            for (index, closed_count) in list_indexes(!bits).zip(0..) {
                selected.copy_within(index + 1 - closed_count.., index - closed_count);
            }
        } else {
            selected.iter_mut().zip(list_indexes(bits)).for_each(|(row, index)| *row = rows[index]);
        }
        self.append_rows(selected[..bits.count_ones() as usize].iter().copied());
    }

    #[inline(always)]
    fn append_rows(&mut self, rows: impl Iterator<Item = Row<'table>> + Clone) {
        for &mut (byte_offset, ref mut values) in &mut self.words {
            let field = Field { byte_offset, shift: 0, mask: u64::MAX };
            values.extend(rows.clone().map(move |row| field.read(row)));
        }
    }
}

impl Rows for RowWords<'_> {
    #[inline(always)]
    fn read_field(&self, field: Field) -> impl ExactSizeIterator<Item = u64> {
        let index = self.words.partition_point(|&(offset, _)| offset <= field.byte_offset);
        // A field of no bits may precede every word.
        let (offset, values) = &self.words[index.saturating_sub(1)];
        let shift = 8 * field.byte_offset.saturating_sub(*offset) as u32 + field.shift;
        values.iter().map(move |value| value >> shift & field.mask)
    }
}
