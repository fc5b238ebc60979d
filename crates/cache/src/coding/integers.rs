//! The coding of 64-bit integers.
//!
//! ```text
//! integers = transform:u8 span_width:u8 base:u64 divisor:u64 codes(low bits) row_set(outliers) codes(their high bits)
//! ```
//!
//! The codes have lanes of 32 bits if `span_width` allows.

use arrow::datatypes::DataType;
use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{
    ExactDivider, Integer, Values, collect_bits, extend_from_words, find_divisor, list_set_bits,
    match_physical_type, mix, remix, undo_remix, unmix, vectorize,
};

use super::bits::{
    Code, compute_max_width, decode_row_set, encode_row_set, estimate_row_set_bits, get_bit_width,
    pack_codes, read_array, unpack_codes,
};

/// A code is the value's *quotient*: its offset from the minimum, divided by the divisor.
const QUOTIENT_TAG: u8 = 0;
/// A code is the difference from the previous quotient, modulo `2^span_width`.
const DELTA_TAG: u8 = 1;
/// A code is the difference from the previous value's remixed hash, by which the rows of an integer key are ordered.
const HASH_DELTA_TAG: u8 = 2;

const SAMPLE_ROW_COUNT: usize = 128;
/// What decoding the sample's rows with differences, or with outliers, must save.
const DELTA_COST_BITS: usize = SAMPLE_ROW_COUNT;
const OUTLIER_COST_BITS: usize = SAMPLE_ROW_COUNT / 2;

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
        let outlier_bits =
            outlier_count * (max_width - width) + estimate_row_set_bits(outlier_count, SAMPLE_ROW_COUNT);
        best = best.min((width * SAMPLE_ROW_COUNT + outlier_bits + OUTLIER_COST_BITS, width as u32));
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
    let (base, span_width) =
        if transform == HASH_DELTA_TAG { (get_hash(words[0]), u64::BITS) } else { (min as u64, span_width) };
    output.extend_from_slice(&[transform, span_width as u8]);
    output.extend_from_slice([base, divisor].map(u64::to_le_bytes).as_flattened());
    let (first_code, get_code) = (get_quotient(words[0]), move |(_, &word)| get_quotient(word));
    match (transform, span_width <= u32::BITS) {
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

pub fn decode_integers(input: &mut &[u8], data_type: &DataType, row_count: usize) -> Option<Values> {
    let decode =
        if u32::from(*input.get(1)?) <= u32::BITS { decode_codes::<u32> } else { decode_codes::<u64> };
    decode(input, data_type, row_count)
}

fn decode_codes<C: Code>(input: &mut &[u8], data_type: &DataType, row_count: usize) -> Option<Values> {
    let [transform, span_width] = read_array(input)?;
    let (base, divisor) = (u64::from_le_bytes(read_array(input)?), u64::from_le_bytes(read_array(input)?));
    let width = u32::from(*input.first()?);
    let mut codes = unpack_codes::<C>(input, row_count)?;
    let outliers = list_set_bits(&decode_row_set(input, row_count)?);
    let (high_parts, codes) = (unpack_codes::<C>(input, outliers.len())?, &mut codes[..]);
    for (&row, &high_part) in outliers.iter().zip(&high_parts) {
        codes[row as usize] = codes[row as usize] | high_part << width;
    }
    if transform != QUOTIENT_TAG {
        codes.iter_mut().fold(0, |sum: u64, code| {
            let sum = sum.wrapping_add((*code).into());
            *code = C::truncate_word(sum);
            sum
        });
    }
    let (mut offset, mut factor, mask) = (base, divisor, C::truncate_word(get_bit_mask(span_width.into())));
    if transform == HASH_DELTA_TAG && C::BITS == u64::BITS {
        let get_word = move |code: C| C::truncate_word(unmix(undo_remix(base.wrapping_add(code.into()))));
        vectorize!(codes.iter_mut().for_each(move |code| *code = get_word(*code)));
        (offset, factor) = (0, 1);
    }
    let words =
        codes.iter().map(move |&code| factor.wrapping_mul((code & mask).into()).wrapping_add(offset) as i64);
    match_physical_type!(data_type,
        Native => {
            let mut values = Vec::<Native>::new();
            extend_from_words(&mut values, words);
            Some(Native::wrap_values(values))
        },
        _ => None,
    )
}
