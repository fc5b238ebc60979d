//! Parses page headers, which the parquet crate reveals only after it has allocated and decompressed the page.

use crate::thrift::Value::{self, Binary, Boolean, Integer};
use crate::thrift::walk_struct;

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
    /// The page's statistics. The bounds are meaningful only for a column of signed integers.
    pub min_value: Option<i64>,
    pub max_value: Option<i64>,
    pub null_count: Option<usize>,
}

impl PageHeader {
    /// Returns `None` if `bytes` does not start with a complete and valid header.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let mut header = Self { level_encoding: encoding::RLE, ..Self::default() };
        let mut input = bytes;
        walk_struct(&mut input, |path, value| header.set_field(path, value))?;
        header.header_bytes = bytes.len() - input.len();
        let level_bytes = header.repetition_bytes + header.definition_bytes;
        (level_bytes <= header.compressed_bytes.min(header.uncompressed_bytes)).then_some(header)
    }

    pub fn is_dictionary_encoded(&self) -> bool {
        matches!(self.encoding, encoding::PLAIN_DICTIONARY | encoding::RLE_DICTIONARY)
    }

    fn set_field(&mut self, path: &[i16], value: Value) -> Option<()> {
        // The fields of `PageHeader` in parquet.thrift that hold each page type's own header.
        const DATA: i16 = 5;
        const DICTIONARY: i16 = 7;
        const DATA_V2: i16 = 8;
        let get_size = |value: i64| (0..=i32::MAX.into()).contains(&value).then_some(value as usize);
        match (path, value) {
            ([1], Integer(value)) => self.page_type = value as u32,
            ([2], Integer(value)) => self.uncompressed_bytes = get_size(value)?,
            ([3], Integer(value)) => self.compressed_bytes = get_size(value)?,
            ([4], Integer(value)) => self.checksum = Some(value as u32),
            ([DATA | DICTIONARY | DATA_V2, 1], Integer(value)) => self.value_count = get_size(value)?,
            ([DATA | DICTIONARY, 2] | [DATA_V2, 4], Integer(value)) => self.encoding = value as u32,
            ([DATA, 3], Integer(value)) => self.level_encoding = value as u32,
            ([DATA_V2, 5], Integer(value)) => self.definition_bytes = get_size(value)?,
            ([DATA_V2, 6], Integer(value)) => self.repetition_bytes = get_size(value)?,
            ([DATA_V2, 7], Boolean(is_compressed)) => self.is_uncompressed = !is_compressed,
            ([DATA, 5, 3] | [DATA_V2, 8, 3], Integer(value)) => self.null_count = get_size(value),
            ([DATA, 5, 5] | [DATA_V2, 8, 5], Binary(bytes)) => self.max_value = parse_integer(bytes),
            ([DATA, 5, 6] | [DATA_V2, 8, 6], Binary(bytes)) => self.min_value = parse_integer(bytes),
            _ => {}
        }
        Some(())
    }
}

/// Parses an INT32 or INT64 in the PLAIN encoding.
fn parse_integer(bytes: &[u8]) -> Option<i64> {
    let narrow = bytes.try_into().map(|bytes| i32::from_le_bytes(bytes).into());
    narrow.or(bytes.try_into().map(i64::from_le_bytes)).ok()
}
