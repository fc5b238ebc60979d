//! Parses page headers, which the parquet crate reveals only after it has allocated and decompressed the page.

use super::varint::{read_signed, read_unsigned};

/// The values of `PageType` in parquet.thrift.
pub mod page_type {
    pub const DATA: u32 = 0;
    pub const DICTIONARY: u32 = 2;
    pub const DATA_V2: u32 = 3;
}

/// The values of `Encoding` in parquet.thrift.
pub mod encoding {
    pub const PLAIN: u32 = 0;
    pub const PLAIN_DICTIONARY: u32 = 2;
    pub const RLE: u32 = 3;
    pub const DELTA_BINARY_PACKED: u32 = 5;
    pub const DELTA_LENGTH_BYTE_ARRAY: u32 = 6;
    pub const DELTA_BYTE_ARRAY: u32 = 7;
    pub const RLE_DICTIONARY: u32 = 8;
    pub const BYTE_STREAM_SPLIT: u32 = 9;
}

// The field types of Thrift's compact protocol.
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const STRUCT: u8 = 12;
const MAX_DEPTH: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct PageHeader {
    pub header_bytes: usize,
    pub page_type: u32,
    pub uncompressed_bytes: usize,
    pub compressed_bytes: usize,
    pub checksum: Option<u32>,
    /// It includes NULLs.
    pub value_count: usize,
    pub encoding: u32,
    pub level_encoding: u32,
    /// In a version 2 page, the sizes of the levels, which precede the values and are not compressed.
    pub repetition_bytes: usize,
    pub definition_bytes: usize,
    /// Whether the values are stored as they are, whatever the column's codec.
    pub is_uncompressed: bool,
}

impl PageHeader {
    /// Returns `None` if `bytes` does not start with a complete and valid header.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut header = Self { level_encoding: encoding::RLE, ..Self::default() };
        let mut input = bytes;
        header.parse_struct(&mut input, 0, 0)?;
        header.header_bytes = bytes.len() - input.len();
        let level_bytes = header.repetition_bytes + header.definition_bytes;
        (level_bytes <= header.compressed_bytes.min(header.uncompressed_bytes)).then_some(header)
    }

    pub fn is_dictionary_encoded(&self) -> bool {
        matches!(self.encoding, encoding::PLAIN_DICTIONARY | encoding::RLE_DICTIONARY)
    }

    /// `parent` is the field of the page header that holds this struct, or 0 for the page header itself.
    fn parse_struct(&mut self, input: &mut &[u8], parent: i64, depth: usize) -> Option<()> {
        let mut field = 0i64;
        loop {
            let byte = *input.split_off_first()?;
            field = match byte {
                0 => return Some(()),
                1..16 => read_signed(input)?,
                _ => field.checked_add(i64::from(byte >> 4))?,
            };
            match byte & 0x0f {
                FALSE if (parent, field) == (8, 7) => self.is_uncompressed = true,
                TRUE | FALSE => {}
                I16 | I32 | I64 => self.set_field(parent, field, read_signed(input)?)?,
                BYTE => *input = input.get(1..)?,
                DOUBLE => *input = input.get(8..)?,
                BINARY => {
                    let length = read_unsigned(input)? as usize;
                    *input = input.get(length..)?;
                }
                STRUCT if depth < MAX_DEPTH => {
                    self.parse_struct(input, if depth == 0 { field } else { -1 }, depth + 1)?
                }
                _ => return None,
            }
        }
    }

    fn set_field(&mut self, parent: i64, field: i64, value: i64) -> Option<()> {
        let size = (0..=i32::MAX.into()).contains(&value).then_some(value as usize);
        match (parent, field) {
            (0, 1) => self.page_type = value as u32,
            (0, 2) => self.uncompressed_bytes = size?,
            (0, 3) => self.compressed_bytes = size?,
            (0, 4) => self.checksum = Some(value as u32),
            (5 | 7 | 8, 1) => self.value_count = size?,
            (5 | 7, 2) | (8, 4) => self.encoding = value as u32,
            (5, 3) => self.level_encoding = value as u32,
            (8, 5) => self.definition_bytes = size?,
            (8, 6) => self.repetition_bytes = size?,
            _ => {}
        }
        Some(())
    }
}
