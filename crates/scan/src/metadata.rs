//! Parses the fields of a footer that scans use. The field ids and enumeration values are those of parquet.thrift.
//!
//! The parquet crate's parser rejects a whole file for one unknown encoding, malformed statistic or mistyped field,
//! and for more than 32,768 row groups. This one leaves each value to the column that it describes.

use crate::thrift::Value::{self, Binary, Boolean, Integer, Struct};
use crate::thrift::{ELEMENT, walk_struct};

/// An element takes 3 bytes of a footer at least, and far more once it is parsed.
const MAX_SCHEMA_ELEMENTS: usize = 1 << 20;

#[derive(Default)]
pub struct FileMetadata<'a> {
    /// The schema's tree in preorder.
    pub schema: Vec<SchemaElement<'a>>,
    pub row_groups: Vec<RowGroupMetadata<'a>>,
    pub properties: Vec<(&'a [u8], &'a [u8])>,
    pub created_by: &'a [u8],
    /// For each leaf, the field id in the union `ColumnOrder`. Old writers declare none.
    pub column_orders: Vec<i16>,
    row_count: Option<i64>,
}

#[derive(Default)]
pub struct SchemaElement<'a> {
    pub name: &'a str,
    pub physical_type: Option<i64>,
    pub type_length: i64,
    pub repetition: i64,
    pub child_count: i64,
    pub field_id: Option<i32>,
    pub converted_type: Option<i64>,
    /// The field id in the union `LogicalType`.
    pub logical_type: Option<i16>,
    // The remaining fields are the parameters of those two types.
    pub precision: i64,
    pub scale: i64,
    pub bit_width: i64,
    pub is_signed: bool,
    pub is_adjusted_to_utc: bool,
    /// The field id in the union `TimeUnit`.
    pub time_unit: i16,
}

#[derive(Default)]
pub struct RowGroupMetadata<'a> {
    pub row_count: Option<u64>,
    pub chunks: Vec<ChunkMetadata<'a>>,
}

/// A negative count, size or offset is `None`.
#[derive(Default)]
pub struct ChunkMetadata<'a> {
    pub is_in_other_file: bool,
    pub is_encrypted: bool,
    pub codec: Option<i64>,
    pub value_count: Option<u64>,
    pub uncompressed_bytes: Option<u64>,
    pub compressed_bytes: Option<u64>,
    pub data_offset: Option<u64>,
    pub dictionary_offset: Option<u64>,
    pub has_dictionary_encoding: bool,
    pub data_page_count: u64,
    /// Whether a data page is known to hold values, and not dictionary indexes.
    pub has_value_page: bool,
    /// The total length of the strings.
    pub unencoded_bytes: Option<u64>,
    pub statistics: Statistics<'a>,
}

#[derive(Default)]
pub struct Statistics<'a> {
    /// The minimum and the maximum, in the column's declared order.
    pub bounds: [Option<&'a [u8]>; 2],
    /// The same, but compared as signed numbers or signed bytes.
    pub deprecated_bounds: [Option<&'a [u8]>; 2],
    pub is_max_truncated: bool,
    pub null_count: Option<u64>,
    pub distinct_count: Option<u64>,
}

impl<'a> FileMetadata<'a> {
    /// Returns `None` if `bytes` is not a valid footer.
    pub fn parse(mut bytes: &'a [u8]) -> Option<Self> {
        let mut parser = Parser::default();
        walk_struct(&mut bytes, |path, value| parser.set_file_field(path, value))?;
        let file = parser.file;
        // Skipping a damaged list of row groups must not make the file empty.
        (file.row_count? == 0 || !file.row_groups.is_empty()).then_some(file)
    }

    pub fn get_property(&self, key: &str) -> Option<&'a [u8]> {
        self.properties.iter().find(|(name, _)| *name == key.as_bytes()).map(|&(_, value)| value)
    }
}

/// Each field but `file` is the list element that is being parsed.
#[derive(Default)]
struct Parser<'a> {
    file: FileMetadata<'a>,
    element: SchemaElement<'a>,
    row_group: RowGroupMetadata<'a>,
    chunk: ChunkMetadata<'a>,
    property: (&'a [u8], &'a [u8]),
    /// A page type, an encoding, and the number of such pages.
    page_encoding: [i64; 3],
}

impl<'a> Parser<'a> {
    fn set_file_field(&mut self, path: &[i16], value: Value<'a>) -> Option<()> {
        use std::mem::take;
        match (path, value) {
            ([2, ELEMENT], Struct) if self.file.schema.len() == MAX_SCHEMA_ELEMENTS => return None,
            ([2, ELEMENT], Struct) => self.file.schema.push(take(&mut self.element)),
            ([2, ELEMENT, path @ ..], _) => self.element.set_field(path, value)?,
            ([3], Integer(count)) => self.file.row_count = Some(count),
            ([4, ELEMENT], Struct) => {
                self.row_group.row_count?;
                self.file.row_groups.push(take(&mut self.row_group));
            }
            ([4, ELEMENT, 1, ELEMENT], Struct) => {
                let chunk = Some(take(&mut self.chunk)).filter(ChunkMetadata::has_required_fields)?;
                self.row_group.chunks.push(chunk);
            }
            ([4, ELEMENT, 1, ELEMENT, path @ ..], _) => self.set_chunk_field(path, value),
            ([4, ELEMENT, 3], Integer(count)) => self.row_group.row_count = count.try_into().ok(),
            ([5, ELEMENT], Struct) if !self.property.0.is_empty() => {
                self.file.properties.push(take(&mut self.property))
            }
            ([5, ELEMENT, 1], Binary(key)) => self.property.0 = key,
            ([5, ELEMENT, 2], Binary(value)) => self.property.1 = value,
            ([6], Binary(text)) => self.file.created_by = text,
            (&[7, ELEMENT, order], Struct) => self.file.column_orders.push(order),
            _ => {}
        }
        Some(())
    }

    fn set_chunk_field(&mut self, path: &[i16], value: Value<'a>) {
        const DICTIONARY_PAGE: i64 = 2;
        const DICTIONARY_ENCODINGS: [i64; 2] = [2, 8];
        let chunk = &mut self.chunk;
        match (path, value) {
            ([1], Binary(file_path)) => chunk.is_in_other_file = !file_path.is_empty(),
            ([8], Struct) => chunk.is_encrypted = true,
            ([3, 2, ELEMENT], Integer(encoding)) => {
                chunk.has_dictionary_encoding |= DICTIONARY_ENCODINGS.contains(&encoding)
            }
            ([3, 4], Integer(codec)) => chunk.codec = Some(codec),
            ([3, 5], Integer(count)) => chunk.value_count = count.try_into().ok(),
            ([3, 6], Integer(bytes)) => chunk.uncompressed_bytes = bytes.try_into().ok(),
            ([3, 7], Integer(bytes)) => chunk.compressed_bytes = bytes.try_into().ok(),
            ([3, 9], Integer(offset)) => chunk.data_offset = offset.try_into().ok(),
            ([3, 11], Integer(offset @ 1..)) => chunk.dictionary_offset = Some(offset as u64),
            (&[3, 12, field], _) => chunk.statistics.set_field(field, value),
            (&[3, 13, ELEMENT, field @ 1..=3], Integer(value)) => {
                self.page_encoding[field as usize - 1] = value
            }
            ([3, 13, ELEMENT], Struct) if self.page_encoding[0] != DICTIONARY_PAGE => {
                let [_, encoding, count] = self.page_encoding;
                chunk.data_page_count += u64::from(count as u32);
                chunk.has_value_page |= !DICTIONARY_ENCODINGS.contains(&encoding);
            }
            ([3, 16, 1], Integer(bytes)) => chunk.unencoded_bytes = bytes.try_into().ok(),
            _ => {}
        }
    }
}

impl ChunkMetadata<'_> {
    fn has_required_fields(&self) -> bool {
        self.is_encrypted || self.codec.and(self.value_count).and(self.compressed_bytes).is_some()
    }
}

impl<'a> SchemaElement<'a> {
    fn set_field(&mut self, path: &[i16], value: Value<'a>) -> Option<()> {
        match (path, value) {
            ([1], Integer(id)) => self.physical_type = Some(id),
            ([2], Integer(length)) => self.type_length = length,
            ([3], Integer(id)) => self.repetition = id,
            ([4], Binary(name)) => self.name = str::from_utf8(name).ok()?,
            ([5], Integer(count)) => self.child_count = count,
            ([6], Integer(id)) => self.converted_type = Some(id),
            ([7] | [10, 5, 1], Integer(scale)) => self.scale = scale,
            ([8] | [10, 5, 2], Integer(precision)) => self.precision = precision,
            ([9], Integer(id)) => self.field_id = id.try_into().ok(),
            (&[10, id], Struct) => self.logical_type = Some(id),
            ([10, 7 | 8, 1], Boolean(value)) => self.is_adjusted_to_utc = value,
            (&[10, 7 | 8, 2, id], Struct) => self.time_unit = id,
            ([10, 10, 1], Integer(width)) => self.bit_width = width,
            ([10, 10, 2], Boolean(value)) => self.is_signed = value,
            _ => {}
        }
        Some(())
    }
}

impl<'a> Statistics<'a> {
    fn set_field(&mut self, field: i16, value: Value<'a>) {
        match (field, value) {
            (1, Binary(max)) => self.deprecated_bounds[1] = Some(max),
            (2, Binary(min)) => self.deprecated_bounds[0] = Some(min),
            (3, Integer(count)) => self.null_count = count.try_into().ok(),
            (4, Integer(count)) => self.distinct_count = count.try_into().ok(),
            (5, Binary(max)) => self.bounds[1] = Some(max),
            (6, Binary(min)) => self.bounds[0] = Some(min),
            (7, Boolean(is_exact)) => self.is_max_truncated = !is_exact,
            _ => {}
        }
    }
}
