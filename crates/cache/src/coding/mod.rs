//! The coding of one chunk. Unlike a [page](plimsoll_page::format), it exploits the order of the rows.
//!
//! ```text
//! chunk = RUNS       row_set(the first row of each run) chunk(one value for each run)
//!       | INTEGERS   row_set(the NULL rows) integers
//!       | DICTIONARY row_set(the NULL rows) codes page*(the distinct strings)
//!       | PAGES      page*
//! ```
//!
//! Only chunks whose checksum holds are decoded.

mod bits;
mod integers;

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use plimsoll_page::{
    Batch, CodedColumn, Codes, Column, Dictionary, Integer, Mapping, RowFilter, ValueRange, Values,
    decode_batch, encode_batch, find_run_starts, list_run_indexes, match_values, vectorize,
};
use plimsoll_protocol::Result;

pub use self::bits::get_bit_width;
use self::bits::{RowSet, encode_row_set, pack_codes, unpack_codes};
use self::integers::{decode_integers, encode_integers};
use crate::cache_error;

const RUNS_TAG: u8 = 0;
const INTEGERS_TAG: u8 = 1;
const PAGES_TAG: u8 = 2;
const DICTIONARY_TAG: u8 = 3;
/// Pages have dictionaries. They are tried for integers of more bits than this, if the first rows repeat themselves.
const MIN_DICTIONARY_BITS: usize = 12;
const DICTIONARY_SAMPLE_ROW_COUNT: usize = 64;
const MAX_SAMPLE_ENTRY_COUNT: u8 = 60;

/// Appends the chunk of `array`, which has the size of a batch, and returns the range of its values.
pub fn encode_chunk(array: &ArrayRef, output: &mut Vec<u8>) -> Result<ValueRange> {
    let column = Column::from_array(array);
    let run_starts = find_run_starts(&column);
    if !(2..=array.len() / 2).contains(&run_starts.count_set_bits())
        || array.data_type() == &DataType::Boolean
    {
        return Ok(encode_values(array, &column, output));
    }
    output.push(RUNS_TAG);
    encode_row_set(&run_starts, output);
    let values = RowFilter::new(&BooleanArray::new(run_starts, None), 1).filter_array(array)?;
    Ok(encode_values(&values, &Column::from_array(&values), output))
}

fn encode_values(array: &ArrayRef, column: &Column, output: &mut Vec<u8>) -> ValueRange {
    let (range, start, row_count) = (column.compute_range(), output.len(), array.len());
    let null_rows = column.nulls.as_ref().map_or(BooleanBuffer::new_unset(0), |nulls| !nulls.inner());
    if matches!(column.values, Values::Strings(_))
        && let CodedColumn::Codes(codes) = CodedColumn::encode_array(array.clone())
        && codes.has_few_entries(row_count)
    {
        output.push(DICTIONARY_TAG);
        encode_row_set(&null_rows, output);
        pack_codes(&codes.codes, get_bit_width(codes.max_code.into()), output);
        let entries = Batch::new(vec![codes.list_entries()], codes.max_code as usize + 1);
        output.extend_from_slice(encode_batch(&entries).get_all().bytes);
        return range;
    }
    let mut words = Vec::new();
    if let Some((min, _)) = range.get_base_and_width() {
        match_values!(&column.values, integers => widen_integers(integers, &mut words), _ => ());
        if !words.is_empty() {
            // A repeated value has the cheapest difference.
            null_rows.set_indices().for_each(|row| words[row] = if row == 0 { min } else { words[row - 1] });
            output.push(INTEGERS_TAG);
            encode_row_set(&null_rows, output);
            encode_integers(&words, min, range.max.max(min.into()) as i64, output);
            let sample = &words[..row_count.min(DICTIONARY_SAMPLE_ROW_COUNT)];
            if 8 * (output.len() - start) <= MIN_DICTIONARY_BITS * row_count
                || Dictionary::try_from_integers(sample, MAX_SAMPLE_ENTRY_COUNT).is_none()
            {
                return range;
            }
        }
    }
    let pages = encode_batch(&Batch::new(vec![array.clone()], row_count));
    if output.len() == start || start + pages.get_all().bytes.len() < output.len() {
        output.truncate(start);
        output.push(PAGES_TAG);
        output.extend_from_slice(pages.get_all().bytes);
    }
    range
}

fn widen_integers<T: Integer>(values: &[T], words: &mut Vec<i64>) {
    vectorize!(words.extend(values.iter().map(|value| value.to_word())))
}

pub fn decode_chunk(mut input: &[u8], data_type: &DataType, row_count: usize) -> Result<CodedColumn> {
    let column = decode_column(&mut input, data_type, row_count);
    (column.filter(|column| column.get_row_count() == row_count && input.is_empty()))
        .ok_or_else(|| cache_error!(Corrupted, "invalid chunk of {row_count} rows of type {data_type}"))
}

fn decode_column(input: &mut &[u8], data_type: &DataType, row_count: usize) -> Option<CodedColumn> {
    let decode_nulls = |input: &mut &[u8]| {
        Some(RowSet::decode(input, row_count)?.into_bitmap(row_count).map(|rows| NullBuffer::new(!&rows)))
    };
    let decode_pages =
        |input: &mut &[u8]| decode_batch(std::slice::from_ref(data_type), input).ok()?.columns.pop();
    match *input.split_off_first()? {
        RUNS_TAG => {
            let run_starts = RowSet::decode(input, row_count)?.into_bitmap(row_count)?;
            let values = decode_column(input, data_type, run_starts.count_set_bits())?;
            Some(values.look_up_rows(list_run_indexes(&run_starts).values()))
        }
        INTEGERS_TAG => {
            let nulls = decode_nulls(input)?;
            decode_integers(input, data_type, row_count, nulls)
        }
        DICTIONARY_TAG => {
            let (nulls, codes) = (decode_nulls(input)?, unpack_codes::<u32>(input, row_count)?.into());
            let entries = decode_pages(input)?;
            let max_code = (entries.len() as u32).checked_sub(1)?;
            Some(CodedColumn::Codes(Codes { codes, max_code, nulls, mapping: Mapping::Dictionary(entries) }))
        }
        PAGES_TAG => decode_pages(input).map(CodedColumn::Array),
        _ => None,
    }
}
