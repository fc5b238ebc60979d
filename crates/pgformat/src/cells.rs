//! Formats a whole column of numbers or dates without a branch, so that writing each field is one copy of a fixed size.

use plimsoll_expr::format;

const ASCII_ZEROS: u128 = u128::from_le_bytes([b'0'; 16]);
/// With a sign and a point, this many digits fill a cell.
const MAX_DIGIT_COUNT: u32 = 13;
const TEN_TO_THE_EIGHTH: u64 = 100_000_000;

/// Up to 15 bytes of text, with their count in the last byte.
#[derive(Clone, Copy)]
pub(crate) struct Cell([u8; 16]);

impl Cell {
    /// Writes the text after its length.
    #[inline(always)]
    pub fn write_field(&self, output: &mut Vec<u8>) {
        let (start, length) = (output.len(), self.0[15]);
        let mut field = [0; 20];
        field[..4].copy_from_slice(&u32::from(length).to_be_bytes());
        field[4..].copy_from_slice(&self.0);
        output.extend_from_slice(&field);
        output.truncate(start + 4 + usize::from(length));
    }
}

/// Returns `None` if a value does not fit in a cell. An integer has a `scale` of 0.
pub(crate) fn format_numbers<T: Copy + Into<i128>>(values: &[T], scale: u32) -> Option<Vec<Cell>> {
    let magnitude_bound = values.iter().fold(0, |bits, &value| bits | value.into().unsigned_abs());
    if magnitude_bound >= 10u128.pow(MAX_DIGIT_COUNT) || scale >= MAX_DIGIT_COUNT {
        return None;
    }
    let values = values.iter().map(|&value| value.into() as i64);
    Some(match (magnitude_bound < TEN_TO_THE_EIGHTH.into(), scale) {
        (true, 0) => values.map(|value| format_number(value, true, 0)).collect(),
        (is_short, _) => values.map(|value| format_number(value, is_short, scale)).collect(),
    })
}

/// `is_short` means that `value` has at most eight digits.
#[inline(always)]
fn format_number(value: i64, is_short: bool, scale: u32) -> Cell {
    let magnitude = value.unsigned_abs();
    let [high, low] = if is_short {
        [0, magnitude]
    } else {
        [magnitude / TEN_TO_THE_EIGHTH, magnitude % TEN_TO_THE_EIGHTH]
    };
    let digits = u128::from(format::split_digits(high)) | u128::from(format::split_digits(low)) << 64;
    let (mut text, mut length) = (digits | ASCII_ZEROS, (16 - digits.trailing_zeros() / 8).max(scale + 1));
    if scale > 0 {
        let whole_mask = u128::MAX >> (8 * scale);
        text = (text & whole_mask) >> 8 | u128::from(b'.') << (8 * (15 - scale)) | text & !whole_mask;
        length += 1;
    }
    text >>= 8 * (16 - length);
    text = std::hint::select_unpredictable(value < 0, text << 8 | u128::from(b'-'), text);
    Cell((text | u128::from(length + u32::from(value < 0)) << 120).to_le_bytes())
}

/// Formats each day of the column's range once. Returns `None` unless that is less work than formatting each row.
pub(crate) fn format_dates(days: &[i32]) -> Option<Vec<Cell>> {
    let (first, last) = (*days.iter().min()?, *days.iter().max()?);
    if first.abs_diff(last) as usize >= days.len() / 2 {
        return None;
    }
    let mut text = Vec::new();
    let format_day = |day: i32| {
        text.clear();
        format::write_date(&mut text, day.into());
        let mut bytes = [text.len() as u8; 16];
        bytes[..15].get_mut(..text.len())?.copy_from_slice(&text);
        Some(Cell(bytes))
    };
    let cells: Vec<_> = (first..=last).map(format_day).collect::<Option<_>>()?;
    Some(days.iter().map(|day| cells[day.abs_diff(first) as usize]).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_cell(cell: Cell, write_text: impl Fn(&mut Vec<u8>)) {
        let (mut field, mut text) = (Vec::new(), Vec::new());
        cell.write_field(&mut field);
        write_text(&mut text);
        assert_eq!(field, [&(text.len() as u32).to_be_bytes(), &text[..]].concat());
    }

    #[test]
    fn cells_have_the_text_of_single_values() {
        let powers = (0..20).map(|exponent| 10i128.pow(exponent));
        let magnitudes = powers.flat_map(|power| [power - 1, power, 98_765_432_109_876_543_210 % power]);
        for value in magnitudes.flat_map(|magnitude| [magnitude, -magnitude]) {
            for scale in 0..16 {
                match format_numbers(&[value], scale) {
                    Some(cells) => check_cell(cells[0], |text| format::write_decimal(text, value, scale)),
                    None => assert!(value.abs() >= 10i128.pow(13) || scale > 12),
                }
            }
        }
        for first in [-800_000, -719_163, 0, 20_512, 2_932_896, i32::MAX - 2] {
            let days = [2, 0, 1, 1, 0, 2].map(|offset| first + offset);
            for (cell, day) in format_dates(&days).unwrap().into_iter().zip(days) {
                check_cell(cell, |text| format::write_date(text, day.into()));
            }
        }
        assert!(format_dates(&[i32::MIN; 6]).is_none() && format_dates(&[i32::MIN, i32::MAX]).is_none());
    }
}
