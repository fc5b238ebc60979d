//! Drops the stored rows of a segment that a snapshot lacks: those of excluded files, and deleted ones.

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{Int32Type, Int64Type};
use plimsoll_page::{CodedBatch, CodedColumn, gather_bits, list_set_bits, vectorize};
use plimsoll_protocol::cache::plan::{RowAddress, SegmentRead};

use crate::format::SystemColumn;

const GOLDEN_RATIO: u64 = 0x9E37_79B9_7F4A_7C15;

pub struct SnapshotFilter {
    /// A bitmap with the bit of each deleted row's hash, so that few other rows are searched for. Its length is a power
    /// of two. It is `None` if no row is deleted.
    hash_bits: Option<BooleanBuffer>,
}

/// Returns the system columns that a filter of `read` needs, in the order in which it takes them.
pub fn list_filter_columns(read: &SegmentRead) -> &'static [SystemColumn] {
    if !read.deleted_rows.is_empty() {
        &[SystemColumn::FileIndex, SystemColumn::Position]
    } else if read.excluded_files.iter().any(|&word| word != 0) {
        &[SystemColumn::FileIndex]
    } else {
        &[]
    }
}

#[inline(always)]
fn get_bit_index(address: RowAddress, index_bits: u32) -> u32 {
    (address.0.wrapping_mul(GOLDEN_RATIO) >> (u64::BITS - index_bits)) as u32
}

impl SnapshotFilter {
    pub fn new(read: &SegmentRead) -> Self {
        let build_bitmap = |index_bits: u32| {
            let mut bytes = vec![0u8; 1 << (index_bits - 3)];
            for index in read.deleted_rows.iter().map(|&address| get_bit_index(address, index_bits)) {
                bytes[index as usize / 8] |= 1 << (index % 8);
            }
            BooleanBuffer::new(bytes.into(), 0, 1 << index_bits)
        };
        Self {
            hash_bits: (8 * RowAddress::FILTER_BYTES * read.deleted_rows.len())
                .checked_ilog2()
                .map(build_bitmap),
        }
    }

    /// `system_columns` are the [`list_filter_columns`] of the rows of `batch`.
    pub fn apply_filter(
        &self,
        read: &SegmentRead,
        mut batch: CodedBatch,
        system_columns: &[CodedColumn],
    ) -> CodedBatch {
        let Some(files) = system_columns.first().map(CodedColumn::to_array) else { return batch };
        let (files, words) = (files.as_primitive::<Int32Type>().values(), &read.excluded_files);
        if words.iter().any(|&word| word != 0) {
            let is_included =
                |file: usize| words.get(file / 64).is_none_or(|word| word >> (file % 64) & 1 == 0);
            batch = batch.retain_rows(&BooleanBuffer::collect_bool(files.len(), |row| {
                is_included(files[row] as usize)
            }));
        }
        let Some(hash_bits) = &self.hash_bits else { return batch };
        let positions = system_columns[1].to_array();
        let positions = positions.as_primitive::<Int64Type>().values();
        let get_address = |(&file, &position): (&i32, &i64)| RowAddress::new(file as u32, position as u64);
        let (mut indexes, index_bits) = (Vec::new(), hash_bits.len().ilog2());
        vectorize!(
            indexes.extend(
                files.iter().zip(positions).map(move |row| get_bit_index(get_address(row), index_bits))
            )
        );
        let mut live_rows = vec![u8::MAX; files.len().div_ceil(8)];
        for row in list_set_bits(&gather_bits(hash_bits, &indexes)).into_iter().map(|row| row as usize) {
            let is_deleted =
                read.deleted_rows.binary_search(&get_address((&files[row], &positions[row]))).is_ok();
            live_rows[row / 8] ^= u8::from(is_deleted) << (row % 8);
        }
        batch.retain_rows(&BooleanBuffer::new(live_rows.into(), 0, files.len()))
    }
}
