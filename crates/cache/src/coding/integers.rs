//! The coding of 64-bit integers.
//!
//! ```text
//! integers = transform:u8 span_width:u8 base:u64 divisor:u64 codes(low bits) row_set(outliers) codes(their high bits)
//! ```

use plimsoll_page::format::get_bit_mask;
use plimsoll_page::{ExactDivider, find_divisor, mix, remix, undo_remix, unmix, vectorize};

use super::bits::{
    compute_max_width, decode_row_set, encode_row_set, estimate_row_set_bits, get_bit_width, pack_codes,
    read_array, unpack_codes,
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
    let (mut codes, pairs) = (Vec::with_capacity(row_count), words.iter().zip(&words[1..]));
    match transform {
        QUOTIENT_TAG => vectorize!(codes.extend(words.iter().copied().map(get_quotient))),
        DELTA_TAG => {
            codes.push(get_quotient(words[0]));
            vectorize!(codes.extend(pairs.map(get_delta)))
        }
        _ => {
            codes.push(get_hash(words[0]));
            vectorize!(codes.extend(pairs.map(get_hash_delta)))
        }
    }
    output.extend_from_slice(&[transform, span_width as u8]);
    // The first hash would be an outlier of 64 bits, which widens all the others.
    let base = if transform == HASH_DELTA_TAG { std::mem::take(&mut codes[0]) } else { min as u64 };
    output.extend_from_slice([base, divisor].map(u64::to_le_bytes).as_flattened());
    pack_with_outliers(&codes, width, output);
}

fn pack_with_outliers(codes: &[u64], width: u32, output: &mut Vec<u8>) {
    pack_codes(codes, width, output);
    let (mask, mut flags) = (get_bit_mask(width), Vec::new());
    if compute_max_width(codes) > width {
        vectorize!(flags.extend(codes.iter().map(move |&code| u8::from(code > mask))));
    }
    let outliers = plimsoll_page::collect_bits(flags);
    let high_parts = Vec::from_iter(outliers.set_indices().map(|row| codes[row] >> width));
    encode_row_set(&outliers, output);
    pack_codes(&high_parts, compute_max_width(&high_parts), output);
}

pub fn decode_integers(input: &mut &[u8], row_count: usize) -> Option<Vec<i64>> {
    let [transform, span_width] = read_array(input)?;
    let (base, divisor) = (u64::from_le_bytes(read_array(input)?), u64::from_le_bytes(read_array(input)?));
    let width = *input.first()?;
    let mut codes = unpack_codes(input, row_count)?;
    let outliers = decode_row_set(input, row_count)?;
    for (row, high_part) in outliers.set_indices().zip(unpack_codes(input, outliers.count_set_bits())?) {
        codes[row] |= high_part << width;
    }
    if transform != QUOTIENT_TAG {
        codes.iter_mut().fold(0, |sum, code| {
            *code = code.wrapping_add(sum);
            *code
        });
    }
    let mask = get_bit_mask(span_width.into());
    if transform == HASH_DELTA_TAG {
        vectorize!(codes.iter_mut().for_each(move |code| *code = unmix(undo_remix(code.wrapping_add(base)))));
    } else if (transform, base, divisor) != (QUOTIENT_TAG, 0, 1) {
        vectorize!(
            codes
                .iter_mut()
                .for_each(move |code| *code = (*code & mask).wrapping_mul(divisor).wrapping_add(base))
        );
    }
    Some(codes.into_iter().map(u64::cast_signed).collect())
}
