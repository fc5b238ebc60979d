//! The coding of 64-bit integers.
//!
//! ```text
//! integers = transform:u8 span:u64 base:u64 divisor:u64 codes(low bits) row_set(outliers) codes(their high bits)
//! ```
//!
//! `span` is the greatest quotient. The codes have lanes of 32 bits if it allows.

use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{
    CodedColumn, Codes, Column, ExactDivider, Integer, Mapping, collect_bits, extend_from_words,
    find_divisor, list_set_bits, match_physical_type, mix, remix, undo_remix, unmix, vectorize,
};

use super::bits::{
    Code, RowSet, compute_max_width, encode_row_set, estimate_row_set_bits, get_bit_width, pack_codes,
    read_array, unpack_codes,
};

/// A code is the value's *quotient*: its offset from the minimum, divided by the divisor.
const QUOTIENT_TAG: u8 = 0;
/// A code is the difference from the previous quotient, modulo the least power of two above `span`.
const DELTA_TAG: u8 = 1;
/// A code is the difference from the previous value's remixed hash, by which the rows of an integer key are ordered.
const HASH_DELTA_TAG: u8 = 2;

const SAMPLE_ROW_COUNT: usize = 128;
/// What decoding the sample's rows with differences must save.
const DELTA_COST_BITS: usize = SAMPLE_ROW_COUNT;
/// Decoding one outlier takes as much CPU time as reading this many bits from disk.
const OUTLIER_COST_BITS: usize = 16;

/// Returns the bits of a sample of the codes at the best width of their low part, and that width.
#[inline(always)]
fn choose_width(row_count: usize, get_code: impl Fn(usize) -> u64) -> (usize, u32) {
    let mut counts = [0; 65];
    for index in 0..SAMPLE_ROW_COUNT {
        counts[get_bit_width(get_code(1 + index * (row_count - 1) / SAMPLE_ROW_COUNT)) as usize] += 1;
    }
    minimize_bits(&counts)
}

/// `counts` is by the width of the sampled codes.
fn minimize_bits(counts: &[usize; 65]) -> (usize, u32) {
    let max_width = counts.iter().rposition(|&count| count > 0).unwrap_or(0);
    let (mut best, mut outlier_count) = ((max_width * SAMPLE_ROW_COUNT, max_width as u32), 0);
    for width in (0..max_width).rev() {
        outlier_count += counts[width + 1];
        let outlier_bits = outlier_count * (max_width - width + OUTLIER_COST_BITS)
            + estimate_row_set_bits(outlier_count, SAMPLE_ROW_COUNT);
        best = best.min((width * SAMPLE_ROW_COUNT + outlier_bits, width as u32));
    }
    best
}

/// `words` are not empty, and lie within `min..=max`.
pub fn encode_integers(words: &[i64], min: i64, max: i64, output: &mut Vec<u8>) {
    let (row_count, span) = (words.len(), max.abs_diff(min));
    let divisor = find_divisor(words, None, min, span, row_count).unwrap_or(1);
    let (divider, span_width) = (ExactDivider::new(divisor), get_bit_width(span / divisor));
    let mask = get_bit_mask(span_width);
    let get_quotient = move |word: i64| divider.divide(word.wrapping_sub(min));
    let get_delta = move |(&previous, &word)| get_quotient(word).wrapping_sub(get_quotient(previous)) & mask;
    let get_hash = |word: i64| remix(mix(word as u64));
    let get_hash_delta = move |(&previous, &word)| get_hash(word).wrapping_sub(get_hash(previous));

    let (mut transform, mut width) = (QUOTIENT_TAG, span_width);
    if row_count > 1 {
        let get_pair = |row: usize| (&words[row - 1], &words[row]);
        let add_delta_cost = |(bits, width)| (bits + DELTA_COST_BITS, width);
        ((_, width), transform) = (choose_width(row_count, |row| get_quotient(words[row])), QUOTIENT_TAG)
            .min((add_delta_cost(choose_width(row_count, |row| get_delta(get_pair(row)))), DELTA_TAG))
            .min((
                add_delta_cost(choose_width(row_count, |row| get_hash_delta(get_pair(row)))),
                HASH_DELTA_TAG,
            ));
    }
    // The first hash would be an outlier of 64 bits, which widens all the others.
    let (base, span) = if transform == HASH_DELTA_TAG {
        (get_hash(words[0]), u64::MAX)
    } else {
        (min as u64, span / divisor)
    };
    output.push(transform);
    output.extend_from_slice([span, base, divisor].map(u64::to_le_bytes).as_flattened());
    let (first_code, get_code) = (get_quotient(words[0]), move |(_, &word)| get_quotient(word));
    match (transform, span <= u32::MAX.into()) {
        (QUOTIENT_TAG, true) => {
            pack_with_outliers::<u32>(&list_codes(words, first_code, get_code), width, output)
        }
        (QUOTIENT_TAG, false) => {
            pack_with_outliers::<u64>(&list_codes(words, first_code, get_code), width, output)
        }
        (DELTA_TAG, true) => {
            pack_with_outliers::<u32>(&list_codes(words, first_code, get_delta), width, output)
        }
        (DELTA_TAG, false) => {
            pack_with_outliers::<u64>(&list_codes(words, first_code, get_delta), width, output)
        }
        _ => pack_with_outliers::<u64>(&list_codes(words, 0, get_hash_delta), width, output),
    }
}

/// `get_code` takes each word but the first, after the one before it.
fn list_codes<'a, C: Code>(
    words: &'a [i64],
    first_code: u64,
    get_code: impl Fn((&'a i64, &'a i64)) -> u64,
) -> Vec<C> {
    let mut codes = Vec::with_capacity(words.len());
    codes.push(C::truncate_word(first_code));
    vectorize!(codes.extend(words.iter().zip(&words[1..]).map(move |pair| C::truncate_word(get_code(pair)))));
    codes
}

fn pack_with_outliers<C: Code>(codes: &[C], width: u32, output: &mut Vec<u8>) {
    pack_codes(codes, width, output);
    let (mask, mut flags) = (C::truncate_word(get_bit_mask(width)), Vec::new());
    if compute_max_width(codes) > width {
        vectorize!(flags.extend(codes.iter().map(move |&code| u8::from(code > mask))));
    }
    let outliers = collect_bits(flags);
    let high_parts = Vec::from_iter(list_set_bits(&outliers).iter().map(|&row| codes[row as usize] >> width));
    encode_row_set(&outliers, output);
    pack_codes(&high_parts, compute_max_width(&high_parts), output);
}

pub fn decode_integers(
    input: &mut &[u8],
    data_type: &DataType,
    row_count: usize,
    nulls: Option<NullBuffer>,
) -> Option<CodedColumn> {
    let [transform] = read_array(input)?;
    let mut read_word = || read_array(input).map(u64::from_le_bytes);
    let (span, mut base, mut step) = (read_word()?, read_word()?, read_word()?);
    let codes = match u32::try_from(span) {
        Ok(max_code) if Mapping::is_linear_type(data_type) => {
            let codes = decode_codes::<u32>(input, transform, span, row_count)?.into();
            let mapping = Mapping::Linear { base: base as i64, step, data_type: data_type.clone() };
            return Some(CodedColumn::Codes(Codes { codes, max_code, nulls, mapping }));
        }
        Ok(_) => decode_codes::<u32>(input, transform, span, row_count)?.into_iter().map(u64::from).collect(),
        Err(_) => decode_codes::<u64>(input, transform, span, row_count)?,
    };
    let mut codes: Vec<u64> = codes;
    if transform == HASH_DELTA_TAG {
        vectorize!(
            codes.iter_mut().for_each(move |code| *code = unmix(undo_remix(base.wrapping_add(*code))))
        );
        (base, step) = (0, 1);
    }
    let words = codes.iter().map(move |&code| step.wrapping_mul(code).wrapping_add(base) as i64);
    let values = match_physical_type!(data_type,
        Native => {
            let mut values = Vec::<Native>::new();
            extend_from_words(&mut values, words);
            Native::wrap_values(values)
        },
        _ => return None,
    );
    Some(CodedColumn::Array(Column { values, nulls }.into_array(data_type)))
}

/// Returns the quotients, or else the offsets of the remixed hashes.
fn decode_codes<C: Code>(input: &mut &[u8], transform: u8, span: u64, row_count: usize) -> Option<Vec<C>> {
    let width = u32::from(*input.first()?);
    let mut codes = unpack_codes::<C>(input, row_count)?;
    let outliers = RowSet::decode(input, row_count)?.into_list();
    add_high_parts(&mut codes, &outliers, &unpack_codes(input, outliers.len())?, width);
    if transform != QUOTIENT_TAG {
        compute_prefix_sums(&mut codes, get_bit_mask(get_bit_width(span)));
    }
    Some(codes)
}

#[inline(never)]
fn add_high_parts<C: Code>(codes: &mut [C], rows: &[u32], high_parts: &[C], width: u32) {
    for (&row, &high_part) in rows.iter().zip(high_parts) {
        codes[row as usize] = codes[row as usize] | high_part << width;
    }
}

/// Replaces each code with the bits of `mask` in the wrapping sum of all up to it.
#[inline(never)]
fn compute_prefix_sums<C: Code>(codes: &mut [C], mask: u64) {
    let add_code = |sum: u64, code: &mut C| {
        let sum = sum.wrapping_add((*code).into());
        *code = C::truncate_word(sum & mask);
        sum
    };
    let (groups, tail) = codes.as_chunks_mut::<16>();
    let sum = groups.iter_mut().fold(0, |sum, group| group.iter_mut().fold(sum, add_code));
    tail.iter_mut().fold(sum, add_code);
}
