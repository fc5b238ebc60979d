//! What a column's codes mean, and where they stand in a row: see [`crate::format`].

use plimsoll_protocol::{Result, bail};

use crate::format::{PageReader, get_bit_mask};

const HAS_NULLS_TAG: u8 = 0x80;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Form {
    #[default]
    Offset,
    /// The offset divided by this divisor.
    Quotient(u64),
    /// The entries follow the coding.
    Dictionary,
    /// Two codes of 64 bits, the low one first.
    Wide,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Coding {
    pub form: Form,
    pub base: i64,
    pub field: Field,
    pub has_nulls: bool,
}

/// Up to 64 consecutive bits of a row.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Field {
    pub bit_offset: usize,
    pub width: u32,
}

impl Field {
    pub fn get_end(self) -> usize {
        self.bit_offset + self.width as usize
    }

    /// Returns the bits that the field occupies in the words of `plane`.
    pub fn get_plane_mask(self, plane: usize) -> u64 {
        let mask = u128::from(get_bit_mask(self.width)) << (self.bit_offset % 64);
        match plane.wrapping_sub(self.bit_offset / 64) {
            0 => mask as u64,
            1 => (mask >> 64) as u64,
            _ => 0,
        }
    }
}

impl Coding {
    pub fn get_divisor(&self) -> u64 {
        if let Form::Quotient(divisor) = self.form { divisor } else { 1 }
    }

    /// Returns the high half of a wide value, which is empty in other forms.
    pub fn get_high_field(&self) -> Field {
        Field { bit_offset: self.field.get_end(), width: if self.form == Form::Wide { 64 } else { 0 } }
    }

    /// Returns the field whose bits are all set in NULL rows, and only there.
    pub fn get_null_field(&self) -> Option<Field> {
        let flag = Field { bit_offset: self.get_high_field().get_end(), width: 1 };
        self.has_nulls.then_some(if self.field.width == 64 { flag } else { self.field })
    }

    /// Returns the bit offset of the next column.
    pub fn get_end(&self) -> usize {
        self.get_null_field().unwrap_or(self.get_high_field()).get_end()
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        output.push(self.field.width as u8 | if self.has_nulls { HAS_NULLS_TAG } else { 0 });
        let form = match self.form {
            Form::Offset => 0,
            Form::Quotient(_) => 1,
            Form::Dictionary => 2,
            Form::Wide => 3,
        };
        write_integer(form, self.base, output);
        if let Form::Quotient(divisor) = self.form {
            write_integer(0, divisor as i64, output);
        }
    }

    #[inline]
    pub fn parse(page: &mut PageReader, bit_offset: usize) -> Result<Self> {
        let ([tag], (form, base)) = (page.read_array()?, read_integer(page)?);
        let width = u32::from(tag & !HAS_NULLS_TAG);
        let form = match (form, width) {
            (0, ..=64) => Form::Offset,
            (1, ..=64) => Form::Quotient(read_integer(page)?.1 as u64),
            (2, ..=8) => Form::Dictionary,
            (3, 64) => Form::Wide,
            _ => bail!(DataCorrupted, "page has a column of invalid form {form} or width {width}"),
        };
        Ok(Self { form, base, field: Field { bit_offset, width }, has_nulls: tag & HAS_NULLS_TAG != 0 })
    }
}

/// Appends `value` without the bytes that only extend its sign. Their count shares a byte with `nibble`.
fn write_integer(nibble: u8, value: i64, output: &mut Vec<u8>) {
    let bit_count = 64 - (value ^ value << 1).leading_zeros();
    output.push(nibble << 4 | bit_count.div_ceil(8) as u8);
    output.extend_from_slice(&value.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
}

#[inline]
fn read_integer(page: &mut PageReader) -> Result<(u8, i64)> {
    let [prefix] = page.read_array()?;
    let bytes = page.read_bytes(usize::from(prefix & 0xF))?;
    let sign = bytes.last().map_or(0, |&byte| i64::from(byte as i8) >> 7);
    Ok((prefix >> 4, bytes.iter().rfold(sign, |value, &byte| value << 8 | i64::from(byte))))
}
