//! Parses page headers, which the parquet crate reveals only after it has allocated and decompressed the page.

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
        walk_struct(&mut input, |path, value, binary| header.set_field(path, value, binary))?;
        header.header_bytes = bytes.len() - input.len();
        let level_bytes = header.repetition_bytes + header.definition_bytes;
        (level_bytes <= header.compressed_bytes.min(header.uncompressed_bytes)).then_some(header)
    }

    pub fn is_dictionary_encoded(&self) -> bool {
        matches!(self.encoding, encoding::PLAIN_DICTIONARY | encoding::RLE_DICTIONARY)
    }

    fn set_field(&mut self, path: &[i16], value: i64, binary: &[u8]) -> Option<()> {
        // The fields of `PageHeader` in parquet.thrift that hold each page type's own header.
        const DATA: i16 = 5;
        const DICTIONARY: i16 = 7;
        const DATA_V2: i16 = 8;
        let size = (0..=i32::MAX.into()).contains(&value).then_some(value as usize);
        match path {
            [1] => self.page_type = value as u32,
            [2] => self.uncompressed_bytes = size?,
            [3] => self.compressed_bytes = size?,
            [4] => self.checksum = Some(value as u32),
            [DATA | DICTIONARY | DATA_V2, 1] => self.value_count = size?,
            [DATA | DICTIONARY, 2] | [DATA_V2, 4] => self.encoding = value as u32,
            [DATA, 3] => self.level_encoding = value as u32,
            [DATA_V2, 5] => self.definition_bytes = size?,
            [DATA_V2, 6] => self.repetition_bytes = size?,
            [DATA_V2, 7] => self.is_uncompressed = value == 0,
            [DATA, 5, 3] | [DATA_V2, 8, 3] => self.null_count = size,
            [DATA, 5, 5] | [DATA_V2, 8, 5] => self.max_value = parse_integer(binary),
            [DATA, 5, 6] | [DATA_V2, 8, 6] => self.min_value = parse_integer(binary),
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
