//! A Parquet footer whose row groups are encoded as they end.
//!
//! The parquet crate keeps them decoded until the file ends, in ten times the memory. It encodes only whole footers, but
//! in Thrift's compact protocol a list is a header followed by its elements, so those of several footers can be joined.

use std::sync::Arc;

use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{
    FileMetaData, KeyValue, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::properties::DEFAULT_CREATED_BY;
use parquet::schema::types::{SchemaDescPtr, SchemaDescriptor, Type};

pub(crate) const MAGIC: &[u8] = b"PAR1";
/// The footer's length, and the magic bytes.
const TRAILER_BYTES: usize = 8;
/// The header of the field `created_by`, and the length of its value.
const CREATED_BY_HEADER_BYTES: usize = 2;
/// The header of the field `row_groups`, and that of a list of structures whose length follows as a varint.
const ROW_GROUPS_HEADER: [u8; 2] = [0x19, 0xfc];

#[derive(Default)]
pub(crate) struct ParquetFooter {
    row_groups: Vec<Vec<u8>>,
    row_group_bytes: usize,
    row_count: u64,
}

pub(super) fn encode_varint(mut value: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
    bytes
}

/// Thrift encodes a signed integer in zigzag form.
fn encode_row_count(row_count: u64) -> Vec<u8> {
    encode_varint(2 * row_count)
}

/// Returns the bytes of a footer up to the end of its row groups and `properties`, and the remaining ones without the trailer.
fn encode_footer(
    schema: SchemaDescPtr,
    row_groups: Vec<RowGroupMetaData>,
    properties: Vec<KeyValue>,
) -> Result<(Vec<u8>, Vec<u8>)> {
    let properties = Some(properties).filter(|properties| !properties.is_empty());
    let metadata = FileMetaData::new(1, 0, Some(DEFAULT_CREATED_BY.into()), properties, schema, None);
    let mut bytes = Vec::new();
    ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(metadata, row_groups)).finish()?;
    bytes.truncate(bytes.len() - TRAILER_BYTES);
    // This field follows those, and no later one has text.
    let created_by = DEFAULT_CREATED_BY.as_bytes();
    let offset = bytes.windows(created_by.len()).rposition(|window| window == created_by);
    let suffix = bytes.split_off(offset.expect("the footer has created_by") - CREATED_BY_HEADER_BYTES);
    Ok((bytes, suffix))
}

/// Returns the bytes of a footer before the value of `num_rows`, and those after its row groups.
fn encode_schema(schema: SchemaDescPtr, properties: Vec<KeyValue>) -> Result<(Vec<u8>, Vec<u8>)> {
    let row_groups_end = encode_footer(schema.clone(), Vec::new(), Vec::new())?.0.len();
    let (mut prefix, suffix) = encode_footer(schema, Vec::new(), properties)?;
    let suffix = [prefix.split_off(row_groups_end), suffix].concat();
    prefix.truncate(prefix.len() - encode_row_count(0).len() - ROW_GROUPS_HEADER.len());
    Ok((prefix, suffix))
}

impl ParquetFooter {
    pub fn get_row_group_count(&self) -> usize {
        self.row_groups.len()
    }

    pub fn get_row_group_bytes(&self) -> usize {
        self.row_group_bytes
    }

    pub fn add_row_group(&mut self, metadata: RowGroupMetaData) -> Result<()> {
        let empty_schema = Arc::new(SchemaDescriptor::new(Type::group_type_builder("").build()?.into()));
        let row_count = metadata.num_rows() as u64;
        let offset = encode_schema(empty_schema.clone(), Vec::new())?.0.len()
            + encode_row_count(row_count).len()
            + ROW_GROUPS_HEADER.len();
        let bytes = encode_footer(empty_schema, vec![metadata], Vec::new())?.0[offset..].to_vec();
        self.row_count += row_count;
        self.row_group_bytes += bytes.len();
        self.row_groups.push(bytes);
        Ok(())
    }

    /// Returns the consecutive pieces of the footer and the trailer.
    pub fn finish(self, schema: SchemaDescPtr, properties: Vec<KeyValue>) -> Result<Vec<Vec<u8>>> {
        let (mut prefix, mut suffix) = encode_schema(schema, properties)?;
        prefix.extend(encode_row_count(self.row_count));
        match self.row_groups.len() {
            // A short list has its length in the upper bits of its header.
            length @ ..15 => prefix.extend([ROW_GROUPS_HEADER[0], (length as u8) << 4 | 0x0c]),
            length => prefix.extend(ROW_GROUPS_HEADER.into_iter().chain(encode_varint(length as u64))),
        }
        let footer_bytes = prefix.len() + self.row_group_bytes + suffix.len();
        let footer_bytes = i32::try_from(footer_bytes).map_err(|_| {
            ParquetError::General(format!("the footer of {footer_bytes} bytes exceeds 2 GiB"))
        })?;
        suffix.extend(footer_bytes.to_le_bytes().iter().chain(MAGIC));
        Ok([prefix].into_iter().chain(self.row_groups).chain([suffix]).collect())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, RecordBatch, StringArray};
    use parquet::arrow::ArrowWriter;

    use super::*;

    #[test]
    fn joined_row_groups_equal_a_footer_that_is_encoded_at_once() {
        let column: ArrayRef = Arc::new(StringArray::from(vec![DEFAULT_CREATED_BY; 100]));
        let batch = RecordBatch::try_from_iter([(DEFAULT_CREATED_BY, column)]).unwrap();
        let cases = [1, 14, 15, 128].into_iter().flat_map(|count| [(count, 0), (count, 2)]);
        for (row_group_count, property_count) in cases {
            let property = KeyValue::new(DEFAULT_CREATED_BY.into(), DEFAULT_CREATED_BY.to_owned());
            let properties = vec![property; property_count];
            let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
            for _ in 0..row_group_count {
                writer.write(&batch).and_then(|()| writer.flush()).unwrap();
            }
            let (metadata, mut footer) = (writer.close().unwrap(), ParquetFooter::default());
            metadata
                .row_groups()
                .iter()
                .for_each(|row_group| footer.add_row_group(row_group.clone()).unwrap());
            let schema = metadata.file_metadata().schema_descr_ptr();
            let (prefix, suffix) =
                encode_footer(schema.clone(), metadata.row_groups().to_vec(), properties.clone()).unwrap();
            let footer_bytes = ((prefix.len() + suffix.len()) as u32).to_le_bytes();
            assert_eq!(
                footer.finish(schema, properties).unwrap().concat(),
                [&prefix, &suffix, &footer_bytes[..], MAGIC].concat()
            );
        }
    }
}
