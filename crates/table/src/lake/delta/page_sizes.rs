//! Limits the memory for a checkpoint's pages. The kernel's decoder allocates whatever size a page's header states.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use delta_kernel::parquet::file::metadata::ParquetMetaDataReader;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_scan::PageHeader;

/// For the largest page of each column, which are in memory together.
const MAX_TOTAL_PAGE_BYTES: usize = 512 << 20;

/// The pages of one file that have been read.
pub struct PageSizes {
    /// The start, the end and the column index of each chunk. The decoder reads whole chunks.
    chunks: BTreeSet<(u64, u64, usize)>,
    /// By column index, decompressed.
    largest_page_bytes: BTreeMap<usize, usize>,
}

impl PageSizes {
    pub fn from_footer(footer: &[u8]) -> Result<Self> {
        let metadata = ParquetMetaDataReader::decode_metadata(footer)
            .map_err(|source| error!(DataCorrupted, "{source}"))?;
        let chunks = metadata.row_groups().iter().flat_map(|group| group.columns().iter().enumerate());
        let chunks = chunks.map(|(index, chunk)| {
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset()) as u64;
            (start, start.saturating_add(chunk.compressed_size() as u64), index)
        });
        Ok(Self { chunks: chunks.collect(), largest_page_bytes: BTreeMap::new() })
    }

    /// `bytes` are the file's `range`.
    pub fn check_range(&mut self, range: &Range<u64>, bytes: &[u8]) -> Result<()> {
        for &(start, end, column_index) in self.chunks.range((range.start, 0, 0)..(range.end, 0, 0)) {
            let mut pages =
                bytes.get((start - range.start) as usize..(end - range.start) as usize).unwrap_or_default();
            let largest_bytes = self.largest_page_bytes.entry(column_index).or_default();
            while !pages.is_empty() {
                let Some(header) = PageHeader::parse(pages) else {
                    bail!(DataCorrupted, "a page's header is invalid")
                };
                *largest_bytes = header.uncompressed_bytes.max(*largest_bytes);
                pages = pages.get(header.header_bytes + header.compressed_bytes..).unwrap_or_default();
            }
        }
        if self.largest_page_bytes.values().sum::<usize>() > MAX_TOTAL_PAGE_BYTES {
            bail!(
                LimitExceeded,
                "the largest pages of its columns exceed the limit of {MAX_TOTAL_PAGE_BYTES} bytes in total"
            );
        }
        Ok(())
    }
}
