//! Walks a struct in Thrift's compact protocol, without allocating.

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
const STRUCT: u8 = 12;
const MAX_DEPTH: usize = 16;

/// Consumes a struct. Calls `visit` with the path of field ids, the value and the bytes of each integer, boolean
/// (0 or 1) and binary (its length) in it. Only a binary has bytes. Returns `None` if the struct is truncated or
/// invalid, or if `visit` does.
pub fn walk_struct(input: &mut &[u8], visit: impl FnMut(&[i16], i64, &[u8]) -> Option<()>) -> Option<()> {
    Walker { input, visit, path: [0; MAX_DEPTH] }.walk_fields(0)
}

struct Walker<'a, 'b, Visit> {
    input: &'a mut &'b [u8],
    visit: Visit,
    path: [i16; MAX_DEPTH],
}

impl<Visit: FnMut(&[i16], i64, &[u8]) -> Option<()>> Walker<'_, '_, Visit> {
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
                kind @ (TRUE | FALSE) => (self.visit)(&self.path[..=depth], i64::from(kind == TRUE), &[])?,
                LIST | SET => self.walk_list(depth + 1)?,
                kind => self.walk_value(kind, depth + 1)?,
            }
        }
    }

    /// Parquet has no maps, and no lists of lists.
    fn walk_list(&mut self, depth: usize) -> Option<()> {
        let byte = *self.input.split_off_first()?;
        let length = if byte >> 4 == 15 { read_unsigned(self.input)? } else { u64::from(byte >> 4) };
        (0..length).try_for_each(|_| self.walk_value(byte & 0x0f, depth))
    }

    fn walk_value(&mut self, kind: u8, depth: usize) -> Option<()> {
        let value = match kind {
            TRUE | FALSE | BYTE => i64::from(*self.input.split_off_first()?),
            I16..=I64 => read_signed(self.input)?,
            DOUBLE => return self.input.split_off(..8).map(|_| ()),
            BINARY => {
                let length = read_unsigned(self.input)? as usize;
                return (self.visit)(&self.path[..depth], length as i64, self.input.split_off(..length)?);
            }
            STRUCT => return self.walk_fields(depth),
            _ => return None,
        };
        (self.visit)(&self.path[..depth], value, &[])
    }
}
