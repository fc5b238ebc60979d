//! Batches to pages.

use crate::format::{
    HAS_NULLS_TAG, HEADER_BYTES, MAX_PAGE_BYTES, MAX_SHIFTED_WIDTH, PageHeader, WIDE_TAG, allocate_field,
    get_bit_mask,
};
use crate::{
    Batch, Column, Integer, MAX_BATCH_ROWS, Partitioning, ValueRange, Values, match_values, vectorize,
};

/// Zero or more whole pages.
#[derive(Clone, Copy, Default)]
pub struct Pages<'a> {
    pub bytes: &'a [u8],
    pub row_count: usize,
}

/// The pages of one batch, ordered by partition.
pub struct EncodedPages {
    bytes: Vec<u8>,
    /// The byte offset and row offset at which each partition starts, followed by the totals.
    offsets: Vec<(usize, usize)>,
    /// The range of each column over the whole batch, omitted rows included.
    pub ranges: Vec<ValueRange>,
    /// An upper bound on the decoded bytes of one row.
    pub max_row_bytes: usize,
}

impl EncodedPages {
    pub fn get_partition_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn get_partition(&self, partition: usize) -> Pages<'_> {
        let (start, end) = (self.offsets[partition], self.offsets[partition + 1]);
        Pages { bytes: &self.bytes[start.0..end.0], row_count: end.1 - start.1 }
    }

    pub fn get_all(&self) -> Pages<'_> {
        Pages { bytes: &self.bytes, row_count: self.offsets[self.get_partition_count()].1 }
    }
}

/// Encodes the batch as one partition.
pub fn encode_batch(batch: &Batch) -> EncodedPages {
    encode_partitions(batch, &Partitioning::create_single(batch.row_count))
}

pub fn encode_partitions(batch: &Batch, partitioning: &Partitioning) -> EncodedPages {
    let columns: Vec<_> =
        batch.columns.iter().map(|array| ColumnEncoder::new(Column::from_array(array))).collect();
    let fixed_row_bytes = batch.get_fixed_row_bytes();
    // The lengths omit whatever text a NULL row still refers to, as the pages do.
    let row_bytes = columns.iter().any(|column| !column.lengths.is_empty()).then(|| {
        let mut sizes = vec![fixed_row_bytes; batch.row_count];
        for column in &columns {
            sizes.iter_mut().zip(&column.lengths).for_each(|(size, &length)| *size += length as usize);
        }
        sizes
    });
    let partition_count = partitioning.get_partition_count();

    let mut row_bits = 0;
    columns.iter().for_each(|column| column.allocate_fields(&mut row_bits, |_, _| {}));
    let stride = row_bits.div_ceil(8);
    let mut packed_rows = vec![0; batch.row_count * stride + 16];
    row_bits = 0;
    columns.iter().for_each(|column| column.write_fields(&mut row_bits, &mut packed_rows, stride));

    let header_bytes = partition_count.min(batch.row_count) * (HEADER_BYTES + 10 * columns.len());
    let mut bytes = Vec::with_capacity(batch.get_decoded_bytes() + header_bytes);
    let mut offsets = Vec::with_capacity(partition_count + 1);
    for partition in 0..partition_count {
        let range = partitioning.get_range(partition);
        offsets.push((bytes.len(), range.start));
        let mut rows = &partitioning.get_all_rows()[range];
        while !rows.is_empty() {
            let (row_count, decoded_bytes) = match &row_bytes {
                Some(sizes) => {
                    Batch::count_fitting_rows(rows.iter().map(|&row| sizes[row as usize]), MAX_PAGE_BYTES)
                }
                None => {
                    let row_count =
                        (MAX_PAGE_BYTES / fixed_row_bytes.max(1)).clamp(1, MAX_BATCH_ROWS).min(rows.len());
                    (row_count, row_count * fixed_row_bytes)
                }
            };
            let start = bytes.len();
            bytes.extend_from_slice(&[0; HEADER_BYTES]);
            bytes.extend_from_slice(&(stride as u32).to_le_bytes());
            copy_rows(&packed_rows, stride, &rows[..row_count], &mut bytes);
            columns.iter().for_each(|column| column.encode(&rows[..row_count], &mut bytes));
            let header = PageHeader { encoded_bytes: bytes.len() - start, row_count, decoded_bytes };
            bytes[start..][..HEADER_BYTES].copy_from_slice(&header.to_bytes());
            rows = &rows[row_count..];
        }
    }
    offsets.push((bytes.len(), partitioning.get_all_rows().len()));
    let max_row_bytes = row_bytes.and_then(|sizes| sizes.into_iter().max()).unwrap_or(fixed_row_bytes);
    EncodedPages {
        bytes,
        offsets,
        ranges: columns.iter().map(|column| column.range).collect(),
        max_row_bytes,
    }
}

struct ColumnEncoder {
    column: Column,
    range: ValueRange,
    /// The base and bit width, or `None` for the wide encoding.
    packing: Option<(i64, u32)>,
    /// For a string column, each row's length, with 0 for NULL.
    lengths: Vec<i32>,
    /// If the column has NULLs, 1 for each valid row and 0 for the others.
    validity: Vec<u8>,
}

impl ColumnEncoder {
    fn new(column: Column) -> Self {
        let mut range = column.compute_range();
        let mut lengths = Vec::new();
        if let Values::Strings(strings) = &column.values {
            lengths.extend(strings.iterate_lengths().map(|length| length as i32));
            if let Some(nulls) = &column.nulls {
                (!nulls.inner()).set_indices().for_each(|row| lengths[row] = 0);
                range.include(&ValueRange { min: 0, max: 0, has_nulls: true });
            }
        }
        let packing = range
            .get_base_and_width()
            .map(|(base, width)| (base, if width > MAX_SHIFTED_WIDTH { 64 } else { width }));
        let mut validity = Vec::new();
        if let Some(nulls) = &column.nulls {
            validity.resize(nulls.len(), 1);
            (!nulls.inner()).set_indices().for_each(|row| validity[row] = 0);
        }
        Self { column, range, packing, lengths, validity }
    }

    /// Calls `visit` with the index and the bit offset of each field: 0 is the validity, 1 and 2 are the value.
    fn allocate_fields(&self, row_bits: &mut usize, mut visit: impl FnMut(usize, usize)) {
        if !self.validity.is_empty() {
            visit(0, allocate_field(row_bits, 1));
        }
        match self.packing {
            Some((_, width)) => visit(1, allocate_field(row_bits, width)),
            None => [1, 2].into_iter().for_each(|index| visit(index, allocate_field(row_bits, 64))),
        }
    }

    fn write_fields(&self, row_bits: &mut usize, rows: &mut [u8], stride: usize) {
        let (base, width) = self.packing.unwrap_or((0, 64));
        self.allocate_fields(row_bits, |index, bit| match (index, &self.column.values) {
            (0, _) => write_field(&self.validity, |&flag| flag.into(), 1, bit, rows, stride),
            (2, Values::I128(values)) => write_field(values, |&value| (value >> 64) as u64, 64, bit, rows, stride),
            (_, values) => match_values!(values,
                integers => write_field(integers, |value| value.to_word().wrapping_sub(base) as u64, width, bit, rows, stride),
                _ => write_field(&self.lengths, |value| value.to_word().wrapping_sub(base) as u64, width, bit, rows, stride),
            ),
        });
    }

    fn encode(&self, rows: &[u32], output: &mut Vec<u8>) {
        let tag = self.packing.map_or(WIDE_TAG, |(_, width)| width as u8);
        output.push(tag | if self.column.nulls.is_some() { HAS_NULLS_TAG } else { 0 });
        output.extend_from_slice(&self.packing.map_or(0, |(base, _)| base).to_le_bytes());
        if let Values::Strings(strings) = &self.column.values {
            strings.copy_prefixes(rows, &self.lengths, output);
        }
    }
}

fn write_field<T>(
    values: &[T],
    get_word: impl Fn(&T) -> u64,
    width: u32,
    bit: usize,
    rows: &mut [u8],
    stride: usize,
) {
    if width == 0 {
        return;
    }
    assert!(rows.len() >= values.len() * stride + 8 && bit / 8 < stride, "the field is outside the rows");
    vectorize! {
        let (start, shift, mask, stride, get_word) = (rows[bit / 8..].as_mut_ptr(), bit % 8, get_bit_mask(width), stride, get_word);
        for (index, value) in values.iter().enumerate() {
            // SAFETY: the assertion above covers a whole word at the field of every row.
            unsafe {
                let word = start.add(index * stride).cast::<u64>();
                word.write_unaligned(word.read_unaligned() | ((get_word(value) & mask) << shift).to_le());
            }
        }
    }
}

fn copy_rows(packed_rows: &[u8], stride: usize, rows: &[u32], output: &mut Vec<u8>) {
    output.reserve(rows.len() * stride + 16);
    let target = output.spare_capacity_mut().as_mut_ptr().cast::<u8>();
    for (index, &row) in rows.iter().enumerate() {
        for offset in (0..stride).step_by(16) {
            let block: [u8; 16] =
                *packed_rows[row as usize * stride + offset..].first_chunk().expect("rows are padded");
            // SAFETY: the block starts within the reserved rows, and 16 further bytes are reserved.
            unsafe { target.add(index * stride + offset).cast::<[u8; 16]>().write(block) };
        }
    }
    // SAFETY: the blocks above cover every row.
    unsafe { output.set_len(output.len() + rows.len() * stride) };
}
