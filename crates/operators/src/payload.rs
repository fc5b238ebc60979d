//! Packs the columns that an operator only carries into one binary column.
//!
//! A page holds only a few rows of hundreds of columns, so moving them by column would spend nearly all its time on
//! creating arrays. Each packed value is a validity byte and, unless it is NULL, its bytes, which for a string
//! follow its 32-bit length.

use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{
    Batch, Column, Integer, Strings, StringsBuilder, Values, get_decoded_width, match_physical_type,
    match_values, prefetch,
};

use crate::sort::iterate_slices;

/// From this expected size, packing a row is faster than moving its columns.
const MIN_PACKED_BYTES: usize = 768;
const EXPECTED_STRING_BYTES: usize = 32;

pub(crate) struct Payload {
    types: Vec<DataType>,
    /// In ascending order. A packed batch has these columns, and then the packed one.
    key_columns: Vec<usize>,
}

impl Payload {
    /// Returns `None` if the columns other than `key_columns` are narrow.
    pub fn try_new(types: &[DataType], mut key_columns: Vec<usize>) -> Option<Self> {
        key_columns.sort_unstable();
        key_columns.dedup();
        let payload = Self { types: types.to_vec(), key_columns };
        let estimate_bytes = |column: usize| {
            get_decoded_width(&types[column])
                + EXPECTED_STRING_BYTES * usize::from(Strings::is_string_type(&types[column]))
        };
        (payload.iterate_columns().map(estimate_bytes).sum::<usize>() >= MIN_PACKED_BYTES).then_some(payload)
    }

    fn iterate_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.types.len()).filter(|column| self.key_columns.binary_search(column).is_err())
    }

    pub fn list_packed_types(&self) -> Vec<DataType> {
        self.key_columns
            .iter()
            .map(|&column| self.types[column].clone())
            .chain([DataType::BinaryView])
            .collect()
    }

    /// Returns the index of a key column in a packed batch.
    pub fn find_packed_column(&self, column: usize) -> usize {
        self.key_columns.partition_point(|&other| other < column)
    }

    /// Returns the row size for which a task needs scratch, since a row exists both packed and unpacked.
    pub fn bound_row_bytes(&self, row_bytes: usize) -> usize {
        row_bytes + row_bytes / 2 + self.bound_added_bytes()
    }

    /// Returns a bound on the bytes that unpacking adds to a row.
    fn bound_added_bytes(&self) -> usize {
        self.iterate_columns().map(|column| get_decoded_width(&self.types[column])).sum()
    }

    pub fn pack_batch(&self, batch: &Batch) -> Batch {
        let columns: Vec<_> =
            self.iterate_columns().map(|column| Column::from_array(&batch.columns[column])).collect();
        let (mut builder, mut bytes) = (StringsBuilder::with_capacity(batch.row_count), Vec::new());
        builder.reserve_bytes(batch.get_decoded_bytes() + batch.row_count * columns.len());
        for row in 0..batch.row_count {
            bytes.clear();
            for column in &columns {
                bytes.push(column.is_valid(row).into());
                if column.is_valid(row) {
                    match_values!(&column.values,
                        integers => bytes.extend_from_slice(&integers[row].to_ne_bytes()),
                        strings => {
                            bytes.extend_from_slice(&(strings.get_bytes(row).len() as u32).to_ne_bytes());
                            bytes.extend_from_slice(strings.get_bytes(row));
                        },
                    );
                }
            }
            builder.push(&bytes);
        }
        drop(bytes);
        let mut packed = batch.select_columns(&self.key_columns);
        packed
            .columns
            .push(Column { values: builder.finish(), nulls: None }.into_array(&DataType::BinaryView));
        packed
    }

    /// Keeps the columns that follow the packed one.
    fn unpack_batch(&self, batch: &Batch) -> Batch {
        let packed = Strings::try_from_array(&batch.columns[self.key_columns.len()])
            .expect("the last column is binary");
        let mut rows: Vec<_> = (0..batch.row_count).map(|row| packed.get_bytes(row)).collect();
        let unpack_column = |(column, data_type)| match self.key_columns.binary_search(&column) {
            Ok(index) => batch.columns[index].clone(),
            Err(_) => {
                let has_nulls = rows.iter().any(|row| row[0] == 0);
                let nulls = has_nulls.then(|| NullBuffer::from_iter(rows.iter().map(|row| row[0] != 0)));
                let values = match_physical_type!(data_type,
                    Native => read_integers::<Native>(&mut rows),
                    _ => read_strings(&mut rows),
                );
                Column { values, nulls }.into_array(data_type)
            }
        };
        let added_columns = batch.columns[self.key_columns.len() + 1..].iter().cloned();
        Batch::new(
            self.types.iter().enumerate().map(unpack_column).chain(added_columns).collect(),
            batch.row_count,
        )
    }
}

/// Yields `rows`, which `payload` has packed if there is one, unpacked in batches of at most `batch_bytes`.
pub(crate) fn iterate_unpacked(
    payload: Option<&Payload>,
    rows: &Batch,
    batch_bytes: usize,
) -> impl Iterator<Item = Batch> {
    iterate_slices(rows, batch_bytes, payload.map_or(0, Payload::bound_added_bytes)).map(move |batch| {
        match payload {
            Some(payload) => payload.unpack_batch(&batch),
            None => batch,
        }
    })
}

/// Removes a validity byte and the integer that may follow it. NULL gives 0.
#[inline(always)]
fn read_integer<T: Integer>(row: &mut &[u8]) -> T {
    let (field, rest) = row.split_at(1 + size_of::<T>() * usize::from(row[0]));
    *row = rest;
    bytemuck::try_pod_read_unaligned(&field[1..]).unwrap_or_default()
}

fn read_integers<T: Integer>(rows: &mut [&[u8]]) -> Values {
    T::wrap_values(rows.iter_mut().map(read_integer).collect())
}

fn read_strings(rows: &mut [&[u8]]) -> Values {
    let lengths: Vec<_> = rows.iter_mut().map(|row| read_integer::<i32>(row) as usize).collect();
    let mut builder = StringsBuilder::with_capacity(rows.len());
    builder.reserve_bytes(lengths.iter().sum());
    for (row, length) in rows.iter_mut().zip(lengths) {
        builder.push_prefix(row, length);
        *row = &row[length..];
        prefetch(row.as_ptr().wrapping_add(64));
    }
    builder.finish()
}
