//! Batches to pages.

use arrow::buffer::ScalarBuffer;

use crate::bit_packing::pack;
use crate::column_encoder::{ColumnEncoder, SourceColumn};
use crate::format::{HEADER_BYTES, MAX_PAGE_BYTES, PageHeader, iterate_plane_widths};
use crate::strings::{BLOCK_BYTES, CONTENT_PREFIX_BYTES};
use crate::{Batch, MAX_BATCH_ROWS, Partitioning, ValueRange, vectorize};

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
    /// By partition, the total length of its strings.
    pub string_bytes: Vec<usize>,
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
    let sources: Vec<_> = batch.columns.iter().map(|array| SourceColumn::new(array)).collect();
    let sizes = RowSizes::new(batch, &sources);
    let mut pages = sizes.cut_pages(partitioning);
    let mean_page_rows = partitioning.get_all_rows().len() / pages.len().max(1);

    let (mut codings, mut row_bits) = (Vec::with_capacity(10 * sources.len()), 0);
    let create_encoder = |source| ColumnEncoder::new(source, mean_page_rows, &mut row_bits, &mut codings);
    let columns: Vec<_> = sources.into_iter().map(create_encoder).collect();
    let contents: Vec<_> = columns.iter().filter_map(|column| column.content.as_ref()).collect();

    let packed_row_bits: usize = iterate_plane_widths(row_bits).sum();
    let get_plane_bytes = |page: &Page| (page.rows.len() * packed_row_bits).div_ceil(8);
    let page_overhead_bytes = HEADER_BYTES + codings.len() + CONTENT_PREFIX_BYTES * contents.len();
    let bound_page_bytes = |page: &Page| {
        page_overhead_bytes + get_plane_bytes(page) + if contents.is_empty() { 0 } else { page.string_bytes }
    };
    // Callers reserve memory for one copy of a long row, so `bytes` must never grow.
    let mut bytes = Vec::with_capacity(pages.iter().map(bound_page_bytes).sum::<usize>() + BLOCK_BYTES);
    let mut offsets = vec![(0, 0); partitioning.get_partition_count() + 1];
    let mut string_bytes = vec![0; partitioning.get_partition_count()];
    for page in &mut pages {
        let (start, row_count) = (bytes.len(), page.rows.len());
        bytes.extend_from_slice(&[0; HEADER_BYTES]);
        bytes.extend_from_slice(&codings);
        page.plane_offset = bytes.len();
        bytes.resize(bytes.len() + get_plane_bytes(page), 0);
        contents.iter().for_each(|content| content.write_content(page.rows, &mut bytes));
        let decoded_bytes = row_count * sizes.fixed_bytes + page.string_bytes;
        let header = PageHeader { encoded_bytes: bytes.len() - start, row_count, decoded_bytes };
        bytes[start..][..HEADER_BYTES].copy_from_slice(&header.to_bytes());
        offsets[page.partition + 1] = (bytes.len(), partitioning.get_range(page.partition).end);
        string_bytes[page.partition] += page.string_bytes;
    }
    // An empty partition ends where the one before it does.
    offsets.iter_mut().fold((0, 0), |previous, offset| {
        *offset = (offset.0.max(previous.0), offset.1.max(previous.1));
        *offset
    });

    // One plane at a time is built for the whole batch, and then distributed among the pages.
    assert!(partitioning.get_input_row_count() <= batch.row_count, "the partitioning has too many rows");
    let (mut words, end) = (Vec::new(), bytes.len());
    bytes.resize(end + size_of::<u64>(), 0);
    for (plane, width) in iterate_plane_widths(row_bits).enumerate() {
        words.clear();
        words.resize(batch.row_count, 0);
        columns.iter().for_each(|column| column.insert_codes(plane, &mut words));
        for &Page { rows, plane_offset, .. } in &pages {
            // SAFETY: the rows are the partitioning's, and `words` has at least its input row count.
            unsafe { pack(&words, rows, width, &mut bytes[plane_offset + 8 * plane * rows.len()..]) };
        }
    }
    bytes.truncate(end);
    let ranges = columns.iter().map(|column| column.range).collect();
    EncodedPages { bytes, offsets, string_bytes, ranges, max_row_bytes: sizes.max_bytes }
}

struct Page<'a> {
    partition: usize,
    rows: &'a [u32],
    string_bytes: usize,
    /// The position of its first plane in the output.
    plane_offset: usize,
}

/// The decoded sizes of a batch's rows.
struct RowSizes {
    fixed_bytes: usize,
    /// By row, unless no column has strings. It omits whatever text a NULL row still refers to, as the pages do.
    string_bytes: Option<ScalarBuffer<i32>>,
    max_bytes: usize,
}

impl RowSizes {
    fn new(batch: &Batch, columns: &[SourceColumn]) -> Self {
        let string_bytes = columns.iter().filter_map(SourceColumn::get_lengths).reduce(|sums, lengths| {
            sums.iter().zip(&lengths).map(|(sum, length)| sum.saturating_add(*length)).collect()
        });
        let max_string_bytes = string_bytes
            .as_deref()
            .map_or(0, |sizes| vectorize!(sizes.iter().fold(0, |max, &size| size.max(max))));
        let fixed_bytes = batch.get_fixed_row_bytes();
        Self { fixed_bytes, string_bytes, max_bytes: fixed_bytes + max_string_bytes as usize }
    }

    fn cut_pages<'a>(&self, partitioning: &'a Partitioning) -> Vec<Page<'a>> {
        let (partition_count, all_rows) = (partitioning.get_partition_count(), partitioning.get_all_rows());
        let min_row_count = (MAX_PAGE_BYTES / self.max_bytes.max(1)).clamp(1, MAX_BATCH_ROWS);
        let mut pages = Vec::with_capacity(partition_count.min(all_rows.len()));
        for partition in 0..partition_count {
            let mut rows = &all_rows[partitioning.get_range(partition)];
            while !rows.is_empty() {
                let (row_count, string_bytes) = self.fill_page(rows, min_row_count.min(rows.len()));
                pages.push(Page { partition, rows: &rows[..row_count], string_bytes, plane_offset: 0 });
                rows = &rows[row_count..];
            }
        }
        pages
    }

    /// Returns the count and string bytes of the leading `rows` that fit in a page, given that `row_count` do.
    fn fill_page(&self, rows: &[u32], mut row_count: usize) -> (usize, usize) {
        let Some(sizes) = self.string_bytes.as_deref() else { return (row_count, 0) };
        let get_size = |&row: &u32| sizes[row as usize] as usize;
        let mut string_bytes = rows[..row_count].iter().map(get_size).sum();
        for size in rows[row_count..rows.len().min(MAX_BATCH_ROWS)].iter().map(get_size) {
            if (row_count + 1) * self.fixed_bytes + string_bytes + size > MAX_PAGE_BYTES {
                break;
            }
            (row_count, string_bytes) = (row_count + 1, string_bytes + size);
        }
        (row_count, string_bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringViewArray};

    use super::*;

    #[test]
    fn a_row_of_several_long_strings_is_allocated_once() {
        let column: ArrayRef = Arc::new(StringViewArray::from_iter_values(["x".repeat(1 << 20)]));
        let pages = encode_batch(&Batch::new(vec![column; 3], 1));
        assert!(pages.bytes.capacity() < (3 << 20) + 1024);
    }
}
