//! The rows of [`PartStream::Positions`]. Each *record* stands for rows of one file that have one [`RowOperation`].

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewBuilder, Int64Array, RecordBatch};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use plimsoll_page::Batch;
use plimsoll_protocol::result::RowOperation;
use plimsoll_protocol::{Result, error};
use roaring::RoaringBitmap;

#[cfg(doc)]
use crate::PartStream;

/// In the order of the fields of [`Record`].
pub const RECORD_TYPES: [DataType; 5] =
    [DataType::Int64, DataType::Int64, DataType::Int64, DataType::Int64, DataType::BinaryView];

/// A row in the files that one partition writes.
#[derive(Clone, Copy, Default)]
pub struct RowAddress {
    pub sequence: u32,
    pub position: u64,
}

pub struct Record<'a> {
    pub operation: i64,
    pub file_hash: i64,
    /// If the rows were moved, the first of the consecutive rows that they have become.
    pub destination: RowAddress,
    /// See [`decode_positions`].
    pub positions: &'a [u8],
}

pub fn decode_positions(bytes: &[u8]) -> Result<RoaringBitmap> {
    RoaringBitmap::deserialize_from(bytes)
        .map_err(|source| error!(Internal, "a record has invalid positions: {source}"))
}

pub fn narrow_position(position: u64) -> Result<u32> {
    u32::try_from(position).map_err(|_| {
        error!(LimitExceeded, "cannot change row {position} of a file; the limit is {}", u32::MAX)
    })
}

/// `columns` are the file hashes, the positions and the operations of some rows. Any moved rows were written from `start` on.
pub fn encode_records(columns: &[ArrayRef], start: RowAddress) -> Result<Batch> {
    let [file_hashes, positions] = [0, 1].map(|index| columns[index].as_primitive::<Int64Type>());
    let operations = columns[2].as_primitive::<Int32Type>().values();
    let existing_rows = (0..positions.len()).filter(|&row| positions.is_valid(row));
    let mut rows = Vec::from_iter(
        existing_rows.map(|row| [operations[row].into(), file_hashes.value(row), positions.value(row)]),
    );
    if operations[0] != RowOperation::Move as i32 {
        rows.sort_unstable();
    }
    let (mut numbers, mut bitmaps) = (<[Vec<i64>; 4]>::default(), BinaryViewBuilder::new());
    let (mut next_position, mut bytes) = (start.position as i64, Vec::new());
    for run in rows.chunk_by(|left, right| left[..2] == right[..2] && left[2] < right[2]) {
        narrow_position(run[run.len() - 1][2] as u64)?;
        let mut bitmap =
            RoaringBitmap::from_sorted_iter(run.iter().map(|row| row[2] as u32)).expect("a run ascends");
        bitmap.optimize();
        bytes.clear();
        bitmap.serialize_into(&mut bytes).expect("a Vec accepts every write");
        bitmaps.append_value(&bytes);
        let record = [run[0][0], run[0][1], start.sequence.into(), next_position];
        numbers.iter_mut().zip(record).for_each(|(column, value)| column.push(value));
        next_position += run.len() as i64;
    }
    let record_count = numbers[0].len();
    let mut columns = Vec::from(numbers.map(|values| Arc::new(Int64Array::from(values)) as ArrayRef));
    columns.push(Arc::new(bitmaps.finish()));
    Ok(Batch::new(columns, record_count))
}

pub fn decode_records(batch: &RecordBatch) -> impl Iterator<Item = Record<'_>> {
    let numbers = [0, 1, 2, 3].map(|index| batch.column(index).as_primitive::<Int64Type>());
    (0..batch.num_rows()).map(move |row| {
        let [operation, file_hash, sequence, position] = numbers.map(|column| column.value(row));
        let destination = RowAddress { sequence: sequence as u32, position: position as u64 };
        Record { operation, file_hash, destination, positions: batch.column(4).as_binary_view().value(row) }
    })
}
