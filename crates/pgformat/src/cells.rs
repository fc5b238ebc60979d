//! Formats many numbers or dates at once, with vector instructions, so that writing a field is one copy of a fixed size.

use plimsoll_expr::format;
use plimsoll_page::vectorize;

const CELL_BYTES: usize = 16;
/// With a sign and a point, this many digits fill a cell.
const MAX_DIGIT_COUNT: u32 = 14;
const TEN_TO_THE_EIGHTH: u64 = 100_000_000;
const ASCII_ZEROS: u64 = u64::from_le_bytes([b'0'; 8]);

/// The text of each row, at the end of a cell of two words. A further cell follows the last.
pub(crate) struct Cells {
    words: Vec<[[u8; 8]; 2]>,
    lengths: Vec<u8>,
}

impl Cells {
    fn new(row_count: usize) -> Self {
        Self { words: vec![Default::default(); row_count + 1], lengths: vec![0; row_count] }
    }

    /// Writes the row's text after its length.
    #[inline(always)]
    pub fn write_field(&self, output: &mut Vec<u8>, row: usize) {
        let (start, length) = (output.len(), usize::from(self.lengths[row]));
        let bytes = self.words[row..row + 2].as_flattened().as_flattened();
        let mut field = [0; 4 + CELL_BYTES];
        field[..4].copy_from_slice(&(length as u32).to_be_bytes());
        field[4..].copy_from_slice(&bytes[CELL_BYTES.saturating_sub(length)..][..CELL_BYTES]);
        output.extend_from_slice(&field);
        output.truncate(start + 4 + length);
    }

    fn prepend_text(&mut self, row: usize, text: &[u8]) {
        self.lengths[row] += text.len() as u8;
        let start = CELL_BYTES - usize::from(self.lengths[row]);
        self.words[row].as_flattened_mut()[start..][..text.len()].copy_from_slice(text);
    }
}

/// Returns `None` if a value does not fit in a cell. An integer has a `scale` of 0.
pub(crate) fn format_numbers<T: Copy + Into<i128>>(values: &[T], scale: u32) -> Option<Cells> {
    let magnitude_bound = values.iter().fold(0, |bits, &value| bits | value.into().unsigned_abs());
    if magnitude_bound >= 10u128.pow(MAX_DIGIT_COUNT) || scale >= MAX_DIGIT_COUNT {
        return None;
    }
    let magnitudes = Vec::from_iter(values.iter().map(|&value| (value.into() as i64).abs()));
    let mut cells = format_magnitudes(&magnitudes, scale);
    for (row, _) in values.iter().enumerate().filter(|(_, value)| (**value).into() < 0) {
        cells.prepend_text(row, b"-");
    }
    Some(cells)
}

fn format_magnitudes(magnitudes: &[i64], scale: u32) -> Cells {
    let split_words = |bits: u128| if scale == 0 { [0; 2] } else { [bits as u64, (bits >> 64) as u64] };
    // The digits before the point move one byte forward.
    let (moved, point) =
        (split_words(u128::MAX >> (8 * scale)), split_words(u128::from(b'.') << (120 - 8 * scale)));
    let mut cells = Cells::new(magnitudes.len());
    vectorize! {
        let (moved, point, scale) = (moved, point, scale);
        for ((words, length), &magnitude) in cells.words.iter_mut().zip(&mut cells.lengths).zip(magnitudes) {
            // Vectors have no integer division. The addend exceeds the rounding error at `MAX_DIGIT_COUNT` digits.
            let quotient = (magnitude as f64 + 0.5) * (1.0 / TEN_TO_THE_EIGHTH as f64);
            // SAFETY: the quotient of an `i64` is finite and within that type's range.
            let high = unsafe { quotient.to_int_unchecked::<i64>() } as u64;
            let [high, low] = [high, magnitude as u64 - high * TEN_TO_THE_EIGHTH];
            let [high, low] = [format::split_digits(high as u32), format::split_digits(low as u32)];
            let zero_count = if high == 0 { 8 + low.trailing_zeros() / 8 } else { high.trailing_zeros() / 8 };
            *length = ((16 - zero_count).max(scale + 1) + u32::from(scale > 0)) as u8;
            let [high, low] = [high | ASCII_ZEROS, low | ASCII_ZEROS];
            words[0] = ((high & moved[0]) >> 8 | (low & moved[1]) << 56 | point[0] | high & !moved[0]).to_le_bytes();
            words[1] = ((low & moved[1]) >> 8 | point[1] | low & !moved[1]).to_le_bytes();
        }
    };
    cells
}

/// Formats each day of the values' range once. Returns `None` unless that is less work than formatting each row.
pub(crate) fn format_dates(days: &[i32]) -> Option<Cells> {
    let (first, last) = vectorize!((days.iter().copied().min(), days.iter().copied().max()));
    let (first, last) =
        first.zip(last).filter(|(first, last)| (first.abs_diff(*last) as usize) < days.len() / 2)?;
    let (mut table, mut text) = (Cells::new(first.abs_diff(last) as usize + 1), Vec::new());
    for (index, day) in (first..=last).enumerate() {
        text.clear();
        format::write_date(&mut text, day.into());
        table.prepend_text(index, &text);
    }
    let mut cells = Cells::new(days.len());
    for ((words, length), day) in cells.words.iter_mut().zip(&mut cells.lengths).zip(days) {
        (*words, *length) = (table.words[(day - first) as usize], table.lengths[(day - first) as usize]);
    }
    Some(cells)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_cell(cells: &Cells, row: usize, write_text: impl Fn(&mut Vec<u8>)) {
        let (mut field, mut text) = (Vec::new(), Vec::new());
        cells.write_field(&mut field, row);
        write_text(&mut text);
        assert_eq!(field, [&(text.len() as u32).to_be_bytes(), &text[..]].concat());
    }

    #[test]
    fn the_quotient_is_exact_around_every_multiple() {
        let magnitudes =
            Vec::from_iter((1..1_000_000).flat_map(|high| [high * 100_000_000 - 1, high * 100_000_000]));
        let cells = format_magnitudes(&magnitudes, 0);
        for (row, magnitude) in magnitudes.into_iter().enumerate() {
            check_cell(&cells, row, |text| format::write_integer(text, magnitude));
        }
    }

    #[test]
    fn cells_have_the_text_of_single_values() {
        let powers = (0..20).map(|exponent| 10i128.pow(exponent));
        let magnitudes = powers.flat_map(|power| [power - 1, power, 98_765_432_109_876_543_210 % power]);
        for value in magnitudes.flat_map(|magnitude| [magnitude, -magnitude]) {
            for scale in 0..16 {
                match format_numbers(&[value; 40], scale) {
                    Some(cells) => check_cell(&cells, 1, |text| format::write_decimal(text, value, scale)),
                    None => assert!(value.abs() >= 10i128.pow(14) || scale > 13),
                }
            }
        }
        for first in [i32::MIN, -719_163, 0, 20_512, 2_932_896, i32::MAX - 2] {
            let days = [2, 0, 1, 1, 0, 2].map(|offset| first + offset);
            for (row, day) in days.into_iter().enumerate() {
                check_cell(&format_dates(&days).unwrap(), row, |text| format::write_date(text, day.into()));
            }
        }
        assert!(format_dates(&[i32::MIN, i32::MAX]).is_none());
    }
}
