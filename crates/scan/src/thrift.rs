//! Walks a struct in Thrift's compact protocol, without allocating.
//!
//! A visitor matches on a value's path and type together, so it skips a field of an unexpected type, as Thrift's
//! generated readers do.

use crate::varint::{read_signed, read_unsigned};

const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const MAP: u8 = 11;
const STRUCT: u8 = 12;
const UUID: u8 = 13;
const MAX_DEPTH: usize = 32;

/// In a path, an element of a list, set or map. No field of Parquet has this id.
pub const ELEMENT: i16 = i16::MIN;

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Boolean(bool),
    Integer(i64),
    Binary(&'a [u8]),
    /// It is visited after its fields.
    Struct,
}

/// Consumes a struct, and calls `visit` with each value in it and that value's path of field ids. Returns `None` if
/// the struct is truncated or invalid, or if `visit` does.
pub fn walk_struct<'a>(
    input: &mut &'a [u8],
    visit: impl FnMut(&[i16], Value<'a>) -> Option<()>,
) -> Option<()> {
    Walker { input, visit, path: [0; MAX_DEPTH] }.walk_fields(0)
}

struct Walker<'a, 'b, Visit> {
    input: &'b mut &'a [u8],
    visit: Visit,
    path: [i16; MAX_DEPTH],
}

impl<'a, Visit: FnMut(&[i16], Value<'a>) -> Option<()>> Walker<'a, '_, Visit> {
    fn walk_fields(&mut self, depth: usize) -> Option<()> {
        let mut field = 0i16;
        loop {
            let byte = *self.input.split_off_first()?;
            field = match byte {
                0 => return Some(()),
                1..16 => read_signed(self.input)?.try_into().ok()?,
                _ => field.checked_add(i16::from(byte >> 4))?,
            };
            *self.path.get_mut(depth)? = field;
            match byte & 0x0f {
                kind @ (TRUE | FALSE) => (self.visit)(&self.path[..=depth], Value::Boolean(kind == TRUE))?,
                kind => self.walk_value(kind, depth + 1)?,
            }
        }
    }

    /// Each of the `length` elements is one value of each of `kinds`.
    fn walk_elements(&mut self, length: u64, kinds: &[u8], depth: usize) -> Option<()> {
        *self.path.get_mut(depth)? = ELEMENT;
        (0..length).flat_map(|_| kinds).try_for_each(|&kind| self.walk_value(kind, depth + 1))
    }

    fn walk_value(&mut self, kind: u8, depth: usize) -> Option<()> {
        let value = match kind {
            TRUE | FALSE => Value::Boolean(*self.input.split_off_first()? == TRUE),
            BYTE => Value::Integer((*self.input.split_off_first()? as i8).into()),
            I16..=I64 => Value::Integer(read_signed(self.input)?),
            DOUBLE => return self.input.split_off(..8).map(|_| ()),
            UUID => return self.input.split_off(..16).map(|_| ()),
            BINARY => {
                let length = read_unsigned(self.input)? as usize;
                Value::Binary(self.input.split_off(..length)?)
            }
            LIST | SET => {
                let byte = *self.input.split_off_first()?;
                let length = if byte >> 4 == 15 { read_unsigned(self.input)? } else { u64::from(byte >> 4) };
                return self.walk_elements(length, &[byte & 0x0f], depth);
            }
            MAP => {
                let length = read_unsigned(self.input)?;
                let byte = if length == 0 { 0 } else { *self.input.split_off_first()? };
                return self.walk_elements(length, &[byte >> 4, byte & 0x0f], depth);
            }
            STRUCT => self.walk_fields(depth).map(|()| Value::Struct)?,
            _ => return None,
        };
        (self.visit)(&self.path[..depth], value)
    }
}
