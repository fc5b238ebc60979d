//! One column of a coded batch.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array, new_null_array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::DataType;

use super::kernels::{CodeFilter, gather_bits, gather_codes};
use crate::{
    ARRAY_OVERHEAD_BYTES, Batch, Column, Dictionary, Integer, RowFilter, Strings, ValueRange, Values,
    extend_from_words, find_run_starts, get_decoded_width, match_physical_type, match_values, vectorize,
};

#[derive(Clone, Debug)]
pub enum CodedColumn {
    Array(ArrayRef),
    Codes(Codes),
}

#[derive(Clone, Debug)]
pub struct Codes {
    /// No code exceeds `max_code`, not even that of a NULL or unselected row.
    pub codes: ScalarBuffer<u32>,
    pub max_code: u32,
    pub nulls: Option<NullBuffer>,
    pub mapping: Mapping,
}

/// The value of each code.
#[derive(Clone, Debug)]
pub enum Mapping {
    /// `base + step * code`, which for `max_code` still fits in 64 bits and in `data_type`. `step` is positive, and
    /// `data_type` is one that [`Mapping::is_linear_type`] accepts.
    Linear { base: i64, step: u64, data_type: DataType },
    /// The array has `max_code + 1` entries, none of them NULL. They may repeat, and may outnumber the rows.
    Dictionary(ArrayRef),
}

impl Mapping {
    /// Whether values of `data_type` are ordered as signed integers.
    pub fn is_linear_type(data_type: &DataType) -> bool {
        use DataType::{Date32, Decimal128, Time64, Timestamp};

        data_type.is_signed_integer()
            || matches!(data_type, Date32 | Decimal128(..) | Time64(_) | Timestamp(..))
    }
}

impl Codes {
    /// Returns bounds on the values of a linear mapping.
    pub fn get_range(&self) -> Option<ValueRange> {
        let Mapping::Linear { base, step, .. } = self.mapping else { return None };
        let max = i128::from(base) + i128::from(step) * i128::from(self.max_code);
        Some(ValueRange { min: base.into(), max, has_nulls: self.nulls.is_some() })
    }

    /// Returns the value of each code from 0 to `max_code`.
    pub fn list_entries(&self) -> ArrayRef {
        match &self.mapping {
            Mapping::Dictionary(entries) => entries.clone(),
            Mapping::Linear { .. } => {
                self.replace_codes(Vec::from_iter(0..self.max_code + 1), None).to_array()
            }
        }
    }

    /// Returns other rows with the same mapping.
    pub fn replace_codes(&self, codes: impl Into<ScalarBuffer<u32>>, nulls: Option<NullBuffer>) -> Self {
        let nulls = nulls.filter(|nulls| nulls.null_count() > 0);
        Self { codes: codes.into(), max_code: self.max_code, nulls, mapping: self.mapping.clone() }
    }

    pub fn to_array(&self) -> ArrayRef {
        let (base, step, data_type) = match &self.mapping {
            Mapping::Linear { base, step, data_type } => (*base, *step, data_type),
            Mapping::Dictionary(entries) => {
                return take_array(entries, self.codes.clone(), self.nulls.clone());
            }
        };
        let words =
            self.codes.iter().map(move |&code| base.wrapping_add(step.wrapping_mul(code.into()) as i64));
        let values = match_physical_type!(data_type,
            Native => {
                let mut values = Vec::<Native>::new();
                extend_from_words(&mut values, words);
                Native::wrap_values(values)
            },
            _ => unreachable!("{data_type} has no linear mapping"),
        );
        Column { values, nulls: self.nulls.clone() }.into_array(data_type)
    }
}

/// The result is NULL where `nulls` or the taken row of `array` is.
fn take_array(array: &ArrayRef, rows: ScalarBuffer<u32>, nulls: Option<NullBuffer>) -> ArrayRef {
    match array.as_boolean_opt() {
        Some(booleans) => {
            let nulls = NullBuffer::union(gather_nulls(booleans.nulls(), &rows).as_ref(), nulls.as_ref());
            Arc::new(BooleanArray::new(gather_bits(booleans.values(), &rows), nulls))
        }
        None => take(array, &UInt32Array::new(rows, nulls), None).expect("the rows are within the array"),
    }
}

fn gather_nulls(nulls: Option<&NullBuffer>, rows: &[u32]) -> Option<NullBuffer> {
    nulls.filter(|nulls| nulls.null_count() > 0).map(|nulls| gather_bits(nulls.inner(), rows).into())
}

fn subtract_base<T: Integer>(values: &[T], base: i64, max_code: u32) -> Vec<u32> {
    let mut codes = Vec::new();
    // The value of a NULL row may be outside the range.
    let get_code = move |value: &T| (value.to_word().wrapping_sub(base) as u32).min(max_code);
    vectorize!(codes.extend(values.iter().map(get_code)));
    codes
}

impl CodedColumn {
    /// Returns codes if `array` has integers within a range of 32 bits, or at most 255 distinct strings.
    pub fn encode_array(array: ArrayRef) -> Self {
        let data_type = array.data_type().clone();
        if Mapping::is_linear_type(&data_type)
            && let column = Column::from_array(&array)
            && let range = column.compute_range()
            && let Some((base, ..=u32::BITS)) = range.get_base_and_width()
        {
            let max_code = (range.max.max(base.into()) - i128::from(base)) as u32;
            let codes = match_values!(&column.values,
                integers => subtract_base(integers, base, max_code),
                _ => unreachable!("{data_type} is not a string type"),
            );
            let mapping = Mapping::Linear { base, step: 1, data_type };
            return Self::Codes(Codes { codes: codes.into(), max_code, nulls: column.nulls, mapping });
        }
        if matches!(data_type, DataType::Utf8View | DataType::BinaryView)
            && let valid_values = remove_nulls(&array)
            && let Values::Strings(strings) = Column::from_array(&valid_values).values
            && let Some(Dictionary { codes, first_rows }) = Dictionary::try_from_strings(&strings, u8::MAX)
            && let Some(max_code) = (first_rows.len() as u32).checked_sub(1)
        {
            let entries = take_array(&valid_values, first_rows.into(), None);
            let mapping = Mapping::Dictionary(Strings::compact_array(&entries).unwrap_or(entries));
            return Self::Codes(Codes {
                codes: codes.into_iter().map(u32::from).collect(),
                max_code,
                nulls: Self::Array(array).get_nulls(),
                mapping,
            });
        }
        Self::Array(array)
    }

    pub fn create_nulls(data_type: &DataType, row_count: usize) -> Self {
        if !Mapping::is_linear_type(data_type) {
            return Self::Array(new_null_array(data_type, row_count));
        }
        Self::Codes(Codes {
            codes: vec![0; row_count].into(),
            max_code: 0,
            nulls: Some(NullBuffer::new_null(row_count)),
            mapping: Mapping::Linear { base: 0, step: 1, data_type: data_type.clone() },
        })
    }

    pub fn as_codes(&self) -> Option<&Codes> {
        if let Self::Codes(codes) = self { Some(codes) } else { None }
    }

    pub fn get_type(&self) -> &DataType {
        match self {
            Self::Array(array) | Self::Codes(Codes { mapping: Mapping::Dictionary(array), .. }) => {
                array.data_type()
            }
            Self::Codes(Codes { mapping: Mapping::Linear { data_type, .. }, .. }) => data_type,
        }
    }

    pub fn get_row_count(&self) -> usize {
        match self {
            Self::Array(array) => array.len(),
            Self::Codes(codes) => codes.codes.len(),
        }
    }

    /// Returns `None` if no row is NULL.
    pub fn get_nulls(&self) -> Option<NullBuffer> {
        let nulls = match self {
            Self::Array(array) => array.logical_nulls(),
            Self::Codes(codes) => codes.nulls.clone(),
        };
        nulls.filter(|nulls| nulls.null_count() > 0)
    }

    /// Returns the bytes of one code, or of one value without the content of a string.
    pub fn get_row_bytes(&self) -> usize {
        if let Self::Array(array) = self { get_decoded_width(array.data_type()) } else { size_of::<u32>() }
    }

    /// Returns the array that has the column's values or entries, unless its mapping is linear.
    pub fn get_stored_array(&self) -> Option<&ArrayRef> {
        match self {
            Self::Array(array) | Self::Codes(Codes { mapping: Mapping::Dictionary(array), .. }) => {
                Some(array)
            }
            Self::Codes(_) => None,
        }
    }

    /// Like [`Batch::measure_heap_bytes`].
    pub fn measure_heap_bytes(&self, get_allocation_bytes: fn(usize) -> usize) -> usize {
        let array_bytes = self.get_stored_array().map_or(0, |array| {
            Batch::new(vec![array.clone()], array.len()).measure_heap_bytes(get_allocation_bytes)
        });
        let Self::Codes(Codes { codes, nulls, .. }) = self else { return array_bytes };
        let buffers = nulls.iter().map(NullBuffer::buffer).chain([codes.inner()]);
        let buffer_bytes: usize = buffers.map(|buffer| get_allocation_bytes(buffer.capacity())).sum();
        array_bytes + buffer_bytes + ARRAY_OVERHEAD_BYTES
    }

    /// Returns the values of all rows.
    pub fn to_array(&self) -> ArrayRef {
        match self {
            Self::Array(array) => array.clone(),
            Self::Codes(codes) => codes.to_array(),
        }
    }

    pub fn slice(&self, rows: Range<usize>) -> Self {
        let (start, length) = (rows.start, rows.len());
        match self {
            Self::Array(array) => Self::Array(array.slice(start, length)),
            Self::Codes(column @ Codes { codes, nulls, .. }) => Self::Codes(column.replace_codes(
                codes.slice(start, length),
                nulls.as_ref().map(|nulls| nulls.slice(start, length)),
            )),
        }
    }

    pub fn take_rows(&self, rows: &[u32]) -> Self {
        match self {
            Self::Array(array) => Self::Array(take_array(array, rows.to_vec().into(), None)),
            Self::Codes(column @ Codes { codes, nulls, .. }) => Self::Codes(
                column.replace_codes(gather_codes(codes, rows), gather_nulls(nulls.as_ref(), rows)),
            ),
        }
    }

    /// Like [`Self::take_rows`], but an array becomes the dictionary of the result, and is not copied.
    /// The column must not be empty.
    pub fn look_up_rows(&self, rows: &ScalarBuffer<u32>) -> Self {
        match self {
            Self::Array(array) if !matches!(array.data_type(), DataType::Boolean | DataType::Null) => {
                Self::Codes(Codes {
                    codes: rows.clone(),
                    max_code: array.len() as u32 - 1,
                    nulls: gather_nulls(array.nulls(), rows),
                    mapping: Mapping::Dictionary(remove_nulls(array)),
                })
            }
            _ => self.take_rows(rows),
        }
    }

    /// Makes NULL the rows that `nulls` does, as well as those that are already.
    pub fn add_nulls(self, nulls: Option<&NullBuffer>) -> Self {
        let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) else { return self };
        let nulls = NullBuffer::union(self.get_nulls().as_ref(), Some(nulls));
        match self {
            Self::Codes(codes) => Self::Codes(Codes { nulls, ..codes }),
            Self::Array(array) => Self::Array(match array.as_boolean_opt() {
                Some(booleans) => Arc::new(BooleanArray::new(booleans.values().clone(), nulls)),
                None => Column { nulls, ..Column::from_array(&array) }.into_array(array.data_type()),
            }),
        }
    }

    /// Returns the first row, and at least those that differ from the one before them. The column must not be empty.
    pub fn find_run_starts(&self) -> BooleanBuffer {
        find_run_starts(&match self {
            Self::Array(array) => Column::from_array(array),
            Self::Codes(Codes { codes, nulls, .. }) => {
                Column { values: Values::I32(codes.inner().clone().into()), nulls: nulls.clone() }
            }
        })
    }

    /// Keeps the set bits of `rows` in each of `columns`.
    pub fn filter_columns(columns: &[Self], rows: &BooleanBuffer) -> Vec<Self> {
        let (mut array_filter, mut code_filter) = (None, None);
        let filter_column = |column: &Self| match column {
            Self::Array(array) => {
                let create = || RowFilter::new(&BooleanArray::new(rows.clone(), None), columns.len());
                let array = array_filter.get_or_insert_with(create).filter_array(array);
                Self::Array(array.expect("the array has the length of the mask"))
            }
            Self::Codes(column @ Codes { codes, nulls, .. }) => {
                let filter = code_filter.get_or_insert_with(|| CodeFilter::new(rows));
                let nulls = nulls.as_ref().map(|nulls| filter.filter_bits(nulls.inner()).into());
                Self::Codes(column.replace_codes(filter.filter_codes(codes), nulls))
            }
        };
        columns.iter().map(filter_column).collect()
    }
}

/// Gives each NULL row the value of a row that is not NULL, or else a zero or an empty string.
fn remove_nulls(array: &ArrayRef) -> ArrayRef {
    let Some(nulls) = array.nulls().filter(|nulls| nulls.null_count() > 0) else { return array.clone() };
    let Some(valid_row) = nulls.valid_indices().next() else {
        let column = Column::from_array(&new_null_array(array.data_type(), array.len()));
        return Column { nulls: None, ..column }.into_array(array.data_type());
    };
    let rows = nulls.iter().zip(0..).map(|(is_valid, row)| if is_valid { row } else { valid_row as u32 });
    take_array(array, rows.collect(), None)
}
