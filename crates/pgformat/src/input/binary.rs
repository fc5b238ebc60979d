//! The binary format of `COPY`.

use plimsoll_protocol::{Result, bail};

use super::{Item, ParsedItem, RecordParser, Records};
use crate::rows::BINARY_COPY_HEADER;

const SIGNATURE_BYTES: usize = 11;
/// A reader must refuse a header in which any of these flags is set.
const CRITICAL_FLAGS: u32 = 0xffff_0000;

pub(super) struct BinaryParser {
    column_count: usize,
    has_read_header: bool,
}

fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}

impl BinaryParser {
    pub fn new(column_count: usize) -> Self {
        Self { column_count, has_read_header: false }
    }

    fn parse_header(&mut self, input: &mut &[u8]) -> Result<Option<Item>> {
        if !input.iter().zip(&BINARY_COPY_HEADER[..SIGNATURE_BYTES]).all(|(byte, expected)| byte == expected)
        {
            bail!(InvalidCopyFormat, "the data does not start with the signature of the binary format");
        }
        let Some(((_, flags), extension_bytes)) =
            take_array::<SIGNATURE_BYTES>(input).zip(take_array(input)).zip(take_array(input))
        else {
            return Ok(None);
        };
        if u32::from_be_bytes(flags) & CRITICAL_FLAGS != 0 {
            bail!(InvalidCopyFormat, "the header of the binary format has unsupported flags");
        }
        self.has_read_header = input.split_off(..u32::from_be_bytes(extension_bytes) as usize).is_some();
        Ok(self.has_read_header.then_some(Item::Header))
    }

    fn parse_row(&self, input: &mut &[u8], records: &mut Records) -> Result<Option<Item>> {
        match take_array(input).map(i16::from_be_bytes) {
            None => return Ok(None),
            Some(-1) => return Ok(Some(Item::Trailer)),
            Some(field_count) if field_count as usize == self.column_count => {}
            Some(field_count) => {
                bail!(InvalidCopyFormat, "the row has {field_count} fields for {} columns", self.column_count)
            }
        }
        for _ in 0..self.column_count {
            let Some(length) = take_array(input).map(i32::from_be_bytes) else { return Ok(None) };
            if length < -1 {
                bail!(InvalidCopyFormat, "a field has the invalid length {length}");
            }
            let Some(bytes) = input.split_off(..length.max(0) as usize) else { return Ok(None) };
            let start = records.bytes.len();
            records.bytes.extend_from_slice(bytes);
            records.end_field(start, length == -1);
        }
        Ok(Some(Item::Row))
    }
}

impl RecordParser for BinaryParser {
    fn parse_item(&mut self, input: &[u8], _: bool, records: &mut Records) -> Result<Option<ParsedItem>> {
        let (mut rest, line_count) = (input, u64::from(self.has_read_header));
        let item = if self.has_read_header {
            self.parse_row(&mut rest, records)
        } else {
            self.parse_header(&mut rest)
        }?;
        Ok(item.map(|item| ParsedItem { item, byte_count: input.len() - rest.len(), line_count }))
    }
}
