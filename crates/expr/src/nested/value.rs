//! Reads encoded values.

use std::borrow::Cow;

use plimsoll_page::split_details;

use super::{
    BYTES, DOUBLE, END, ESCAPE, INTERVAL, LIST, MAX_INTEGER_BYTES, NULL, REAL, TAGGED, find_byte_below,
};

/// A nested value, or a part of one. A getter panics if the value has another type.
#[derive(Clone, Copy)]
pub struct Value<'a> {
    /// Values compare as their keys do, with NULL as the greatest.
    pub key: &'a [u8],
    pub details: &'a [u8],
}

/// NULL.
impl Default for Value<'_> {
    fn default() -> Self {
        Self { key: &[NULL], details: &[] }
    }
}

impl<'a> Value<'a> {
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        let (key, details) = split_details(bytes);
        Self { key, details }
    }

    /// Reads a value whose key and details are at the start of `input`.
    pub(crate) fn read_fragment(input: &mut &'a [u8]) -> Self {
        let (length, detail_count) = measure_key(input);
        let key = input.split_off(..length).expect("the key is complete");
        Self { key, details: read_details(input, detail_count) }
    }

    #[inline]
    pub fn is_null(self) -> bool {
        self.key[0] == NULL
    }

    /// NULL has no parts.
    #[inline]
    pub fn iterate_parts(self) -> Parts<'a> {
        Parts { key: &self.key[1..], details: self.details }
    }

    /// Returns the native value of a boolean, integer, decimal, date, time or timestamp.
    #[inline(always)]
    pub fn get_integer(self) -> i128 {
        match self.key[1..] {
            [a] => (a as i8 ^ i8::MIN).into(),
            [a, b] => (i16::from_be_bytes([a, b]) ^ i16::MIN).into(),
            [a, b, c, d] => (i32::from_be_bytes([a, b, c, d]) ^ i32::MIN).into(),
            ref bytes if let Ok(bytes) = bytes.try_into() => (i64::from_be_bytes(bytes) ^ i64::MIN).into(),
            ref bytes => bytes.try_into().map_or(0, |bytes| i128::from_be_bytes(bytes) ^ i128::MIN),
        }
    }

    #[inline(always)]
    pub fn get_float(self) -> f64 {
        match (self.get_integer() as i64, self.key[0]) {
            (0, _) if self.details.last() == Some(&1) => -0.0,
            (0x7fff_ffff, REAL) | (i64::MAX, _) => f64::NAN,
            (key, REAL) => f32::from_bits((key ^ (key >> 63) & i64::from(i32::MAX)) as u32).into(),
            (key, _) => f64::from_bits((key ^ (key >> 63) & i64::MAX) as u64),
        }
    }

    /// Returns the months, days and microseconds.
    pub fn get_interval(self) -> (i32, i32, i64) {
        let fields = self.details.last_chunk().map_or(0, |&bytes| i64::from_le_bytes(bytes));
        let (months, days) = (fields as i32, (fields >> 32) as i32);
        let total_days = i128::from(months) * 30 + i128::from(days);
        (months, days, (self.get_integer() - total_days * i128::from(crate::MICROSECONDS_PER_DAY)) as i64)
    }

    /// Returns a string, or the bytes of a tagged value that is not nested.
    #[inline]
    pub fn get_bytes(self) -> Cow<'a, [u8]> {
        let escaped = &self.key[1..self.key.len() - 1];
        if self.details.is_empty() && !escaped.contains(&ESCAPE) {
            return escaped.into();
        }
        let (mut bytes, mut input) = (Vec::with_capacity(escaped.len() + self.details.len()), escaped.iter());
        while let Some(&byte) = input.next() {
            bytes.push(if byte == ESCAPE { input.next().expect("an escape is complete") - 1 } else { byte });
        }
        bytes.extend_from_slice(read_detail(&mut { self.details }));
        bytes.into()
    }
}

#[derive(Clone)]
pub struct Parts<'a> {
    key: &'a [u8],
    details: &'a [u8],
}

/// Each method reads the next part only if that is of its kind.
impl<'a> Parts<'a> {
    #[inline(always)]
    pub(super) fn read_integer<const WIDTH: usize>(&mut self) -> Option<[u8; WIDTH]> {
        let bytes;
        (bytes, self.key) = self.key.strip_prefix(&[WIDTH as u8])?.split_first_chunk()?;
        Some(*bytes)
    }

    /// Returns its bits.
    #[inline(always)]
    pub(super) fn read_nonzero_double(&mut self) -> Option<i64> {
        let (key, rest) = self.key.split_first_chunk::<9>().filter(|(key, _)| key[0] == DOUBLE)?;
        let value = Some(Value { key, details: &[] }.get_float()).filter(|&value| value != 0.0)?;
        self.key = rest;
        Some(value.to_bits() as i64)
    }

    /// Returns bytes that start with the string, and its length.
    #[inline(always)]
    pub(super) fn read_short_string(&mut self) -> Option<(&'a [u8], usize)> {
        let bytes = self.key.strip_prefix(&[BYTES])?;
        let length = match bytes.first_chunk() {
            Some(&head) => find_byte_below(u128::from_le_bytes(head), ESCAPE + 1),
            None => bytes.iter().position(|&byte| byte <= ESCAPE)?,
        };
        self.key = bytes[length..].strip_prefix(&[END])?;
        Some((bytes, length))
    }
}

impl<'a> Iterator for Parts<'a> {
    type Item = Value<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Value<'a>> {
        let (length, detail_count) = match *self.key.first()? {
            END => return None,
            width @ ..=MAX_INTEGER_BYTES => (1 + usize::from(width), 0),
            BYTES if let Some((_, length)) = self.clone().read_short_string() => (length + 2, 0),
            _ => measure_key(self.key),
        };
        let details = if detail_count == 0 { &[] } else { read_details(&mut self.details, detail_count) };
        Some(Value { key: self.key.split_off(..length)?, details })
    }
}

/// Returns the length of the key at the start of `bytes`, and the number of its details.
fn measure_key(bytes: &[u8]) -> (usize, usize) {
    const ZERO: [u8; 8] = i64::MIN.to_be_bytes();
    let (mut length, mut detail_count, mut depth) = (0, 0, 0);
    loop {
        let (marker, content) = (bytes[length], &bytes[length + 1..]);
        let (content_bytes, has_detail) = match marker {
            END | LIST | NULL => (0, false),
            REAL => (4, content[..4] == ZERO[..4]),
            DOUBLE => (8, content[..8] == ZERO),
            INTERVAL => (16, true),
            BYTES | TAGGED => (memchr::memchr(END, content).expect("a string ends") + 1, marker == TAGGED),
            width => (width.into(), false),
        };
        length += 1 + content_bytes;
        detail_count += usize::from(has_detail);
        depth += i32::from(marker == LIST) - i32::from(marker == END);
        if depth == 0 {
            return (length, detail_count);
        }
    }
}

/// An entry starts with its length: one byte or, if that is 255, the next four.
fn read_detail<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let (length, rest) = match **input {
        [u8::MAX, a, b, c, d, ref rest @ ..] => (u32::from_le_bytes([a, b, c, d]) as usize, rest),
        [length, ref rest @ ..] => (length.into(), rest),
        [] => (0, *input),
    };
    *input = &rest[length..];
    &rest[..length]
}

fn read_details<'a>(input: &mut &'a [u8], count: usize) -> &'a [u8] {
    let start = *input;
    (0..count).for_each(|_| _ = read_detail(input));
    &start[..start.len() - input.len()]
}
