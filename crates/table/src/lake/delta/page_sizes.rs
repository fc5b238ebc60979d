//! Limits the memory for a checkpoint's pages. The kernel's decoder allocates whatever size a page's header states, and
//! copies a dictionary's value for each row that has it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use delta_kernel::parquet::basic::{Encoding, Type};
use delta_kernel::parquet::column::reader::ColumnReaderImpl;
use delta_kernel::parquet::data_type::ByteArrayType;
use delta_kernel::parquet::errors::ParquetError;
use delta_kernel::parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataReader};
use delta_kernel::parquet::file::serialized_reader::SerializedPageReader;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::PageHeader;

/// For the largest page of each column, which are in memory together.
const MAX_TOTAL_PAGE_BYTES: usize = 512 << 20;
/// Likewise for the largest batch of each column's strings.
const MAX_TOTAL_BATCH_BYTES: usize = 512 << 20;
/// That of the kernel's decoder.
const BATCH_ROW_COUNT: usize = 1000;

/// The pages of one file that have been read.
pub struct PageSizes {
    metadata: ParquetMetaData,
    /// The start, the end, the row group index and the column index of each chunk. The decoder reads whole chunks.
    chunks: BTreeSet<(u64, u64, usize, usize)>,
    /// By column index, decompressed.
    largest_page_bytes: BTreeMap<usize, usize>,
    largest_batch_bytes: BTreeMap<usize, usize>,
}

/// Returns the most bytes that the strings of one batch have, if `chunk` has a dictionary. `pages` are its bytes.
fn measure_largest_batch(chunk: &ColumnChunkMetaData, pages: &[u8]) -> Result<usize, ParquetError> {
    let is_dictionary = |encoding| matches!(encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY);
    if chunk.column_type() != Type::BYTE_ARRAY || !chunk.encodings().any(is_dictionary) {
        return Ok(0);
    }
    let chunk =
        chunk.clone().into_builder().set_dictionary_page_offset(None).set_data_page_offset(0).build()?;
    let pages = SerializedPageReader::new(Arc::new(Bytes::copy_from_slice(pages)), &chunk, 0, None)?;
    let mut reader = ColumnReaderImpl::<ByteArrayType>::new(chunk.column_descr_ptr(), Box::new(pages));
    let mut largest_bytes = 0;
    loop {
        // These values refer to the dictionary's page.
        let (mut definitions, mut repetitions, mut values) = (Vec::new(), Vec::new(), Vec::new());
        match reader.read_records(
            BATCH_ROW_COUNT,
            Some(&mut definitions),
            Some(&mut repetitions),
            &mut values,
        )? {
            (0, ..) => return Ok(largest_bytes),
            _ => largest_bytes = largest_bytes.max(values.iter().map(|value| value.len()).sum()),
        }
    }
}

impl PageSizes {
    pub fn from_footer(footer: &[u8]) -> Result<Self> {
        let metadata = ParquetMetaDataReader::decode_metadata(footer)
            .map_err(|source| error!(DataCorrupted, "{source}"))?;
        let mut chunks = BTreeSet::new();
        for (group_index, group) in metadata.row_groups().iter().enumerate() {
            chunks.extend(group.columns().iter().enumerate().map(|(index, chunk)| {
                let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
                (start, start.saturating_add(chunk.compressed_size() as u64), group_index, index)
            }));
        }
        Ok(Self {
            metadata,
            chunks,
            largest_page_bytes: BTreeMap::new(),
            largest_batch_bytes: BTreeMap::new(),
        })
    }

    /// `bytes` are the file's `range`.
    pub fn check_range(&mut self, range: &Range<u64>, bytes: &[u8]) -> Result<()> {
        for &(start, end, group_index, column_index) in
            self.chunks.range((range.start, 0, 0, 0)..(range.end, 0, 0, 0))
        {
            let Some(chunk_bytes) = bytes.get((start - range.start) as usize..(end - range.start) as usize)
            else {
                continue;
            };
            let (mut pages, largest_bytes) =
                (chunk_bytes, self.largest_page_bytes.entry(column_index).or_default());
            while !pages.is_empty() {
                let Some(header) = PageHeader::parse(pages) else {
                    bail!(DataCorrupted, "a page's header is invalid")
                };
                *largest_bytes = header.uncompressed_bytes.max(*largest_bytes);
                pages = pages.get(header.header_bytes + header.compressed_bytes..).unwrap_or_default();
            }
            if self.largest_page_bytes.values().sum::<usize>() > MAX_TOTAL_PAGE_BYTES {
                bail!(
                    LimitExceeded,
                    "the largest pages of its columns exceed the limit of {MAX_TOTAL_PAGE_BYTES} bytes in total"
                );
            }
            let chunk = self.metadata.row_group(group_index).column(column_index);
            // The kernel reports a damaged chunk, if it needs that.
            let batch_bytes = measure_largest_batch(chunk, chunk_bytes).unwrap_or(0);
            let largest_bytes = self.largest_batch_bytes.entry(column_index).or_default();
            *largest_bytes = batch_bytes.max(*largest_bytes);
            if self.largest_batch_bytes.values().sum::<usize>() > MAX_TOTAL_BATCH_BYTES {
                bail!(
                    LimitExceeded,
                    "the strings of {BATCH_ROW_COUNT} of its rows exceed the limit of {MAX_TOTAL_BATCH_BYTES} bytes"
                );
            }
        }
        Ok(())
    }
}
