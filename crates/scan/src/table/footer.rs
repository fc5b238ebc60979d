//! Reads a file's footer and reduces it to what planning and scanning need.

use std::panic::catch_unwind;
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use parquet::basic::{Compression, Encoding, PageType, Repetition, SortOrder};
use parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaData, ParquetMetaDataOptions, ParquetMetaDataReader,
};
use parquet::file::statistics::Statistics;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{Codec, ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, bail, error};
use tokio::sync::Semaphore;

use crate::Location;
use crate::read::fetch_range;
use crate::types::{describe_column, parse_decimal};

pub const MAGIC: &[u8; 4] = b"PAR1";
const ENCRYPTED_MAGIC: &[u8; 4] = b"PARE";
/// The footer's length, and the magic bytes.
const TRAILER_BYTES: u64 = 8;
/// The end of a file that the first request reads. Most footers fit in it.
const TAIL_BYTES: u64 = 32 << 10;
const MAX_FOOTER_BYTES: u64 = 64 << 20;
const CACHE_BYTES: u64 = 256 << 20;
const MAX_CONCURRENT_READS: usize = 256;
/// A longer minimum or maximum is not kept.
const MAX_BOUND_BYTES: usize = 128;
/// Writers stop adding to a dictionary at about this size.
const TYPICAL_DICTIONARY_LIMIT_BYTES: u64 = 1100 << 10;

#[derive(Debug)]
pub struct Footer {
    pub columns: Vec<FileColumn>,
    pub row_groups: Vec<RowGroupSummary>,
}

#[derive(Debug, PartialEq)]
pub struct FileColumn {
    pub name: String,
    /// The column's index in [`RowGroupSummary::chunks`] and its format, or the name of an unsupported type.
    pub storage: Result<(usize, ColumnFormat), String>,
}

#[derive(Debug)]
pub struct RowGroupSummary {
    pub row_count: u64,
    pub chunks: Vec<ChunkSummary>,
}

#[derive(Debug)]
pub struct ChunkSummary {
    pub codec: Codec,
    pub byte_range: std::ops::Range<u64>,
    pub null_count: Option<u64>,
    /// Bounds on the values other than NULL and NaN, in the column's engine type. They may not be attained.
    pub bounds: Option<(Scalar, Scalar)>,
    // The remaining fields are estimates.
    pub page_bytes: u32,
    pub dictionary_bytes: u32,
    pub entry_count: u32,
    /// `None` if the values were too many for a dictionary.
    pub distinct_count: Option<u32>,
    pub mean_length: f32,
}

/// The footers of recently used file versions, shared by all queries.
pub struct FooterCache {
    footers: quick_cache::sync::Cache<(Arc<str>, Arc<str>), Arc<Footer>, FooterWeighter>,
    reads: Semaphore,
    /// One permit a byte, for the footers larger than the tail.
    large_reads: Semaphore,
}

#[derive(Clone)]
struct FooterWeighter;

impl quick_cache::Weighter<(Arc<str>, Arc<str>), Arc<Footer>> for FooterWeighter {
    fn weight(&self, (url, _): &(Arc<str>, Arc<str>), footer: &Arc<Footer>) -> u64 {
        const ENTRY_BYTES: usize = 256;
        const ALLOCATION_BYTES: usize = 24;
        let get_bound_bytes = |bound: &Scalar| match bound {
            Scalar::Text(text) => ALLOCATION_BYTES + text.len(),
            Scalar::Binary(bytes) => ALLOCATION_BYTES + bytes.len(),
            _ => 0,
        };
        let columns = footer
            .columns
            .iter()
            .map(|column| size_of::<FileColumn>() + ALLOCATION_BYTES + column.name.len());
        let chunks = footer.row_groups.iter().flat_map(|row_group| &row_group.chunks).map(|chunk| {
            let bound_bytes =
                chunk.bounds.as_ref().map_or(0, |(min, max)| get_bound_bytes(min) + get_bound_bytes(max));
            size_of::<ChunkSummary>() + bound_bytes
        });
        let row_group_bytes = footer.row_groups.len() * (size_of::<RowGroupSummary>() + ALLOCATION_BYTES);
        (ENTRY_BYTES + url.len() + row_group_bytes + columns.chain(chunks).sum::<usize>()) as u64
    }
}

impl Default for FooterCache {
    fn default() -> Self {
        Self {
            footers: quick_cache::sync::Cache::with_weighter(10_000, CACHE_BYTES, FooterWeighter),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
            large_reads: Semaphore::new(MAX_FOOTER_BYTES as usize),
        }
    }
}

impl FooterCache {
    pub fn get_footer(&self, url: &Arc<str>, version: &Arc<str>) -> Option<Arc<Footer>> {
        self.footers.get(&(url.clone(), version.clone()))
    }

    /// Concurrent calls for one file version share a read.
    pub async fn load_footer(
        &self,
        url: Arc<str>,
        version: Arc<str>,
        location: Location,
        file_bytes: u64,
    ) -> Result<Arc<Footer>> {
        let read = self.read_footer(location, version.clone(), file_bytes);
        self.footers.get_or_insert_async(&(url, version), read).await
    }

    async fn read_footer(
        &self,
        location: Location,
        version: Arc<str>,
        file_bytes: u64,
    ) -> Result<Arc<Footer>> {
        let _permit = self.reads.acquire().await;
        let tail_range = file_bytes.saturating_sub(TAIL_BYTES)..file_bytes;
        let tail = fetch_range(location.clone(), version.clone(), tail_range).await?;
        let (tail, footer_bytes) = parse_trailer(&tail, file_bytes)?;
        let data_end = file_bytes - TRAILER_BYTES - footer_bytes;
        if let Some(start) = tail.len().checked_sub(footer_bytes as usize) {
            return parse_footer(&tail[start..], data_end);
        }
        let _permit = self.large_reads.acquire_many(footer_bytes as u32).await;
        let bytes = fetch_range(location, version, data_end..data_end + footer_bytes).await?;
        let parsing = tokio::task::spawn_blocking(move || parse_footer(&bytes, data_end));
        parsing.await.map_err(|source| error!(Internal, "{source}"))?
    }
}

/// Returns `tail` without the trailer, and the footer's length.
fn parse_trailer(tail: &[u8], file_bytes: u64) -> Result<(&[u8], u64)> {
    if tail.ends_with(ENCRYPTED_MAGIC) {
        bail!(Unsupported, "encrypted Parquet files are not supported");
    }
    let Some((tail, &length)) = tail.strip_suffix(MAGIC).and_then(<[u8]>::split_last_chunk) else {
        bail!(DataCorrupted, "the file is truncated or is not a Parquet file: it does not end with PAR1")
    };
    match u64::from(u32::from_le_bytes(length)) {
        length if length + TRAILER_BYTES > file_bytes => {
            bail!(DataCorrupted, "the footer's length of {length} bytes exceeds the file")
        }
        length if length > MAX_FOOTER_BYTES => {
            bail!(LimitExceeded, "the footer of {length} bytes exceeds the limit of {MAX_FOOTER_BYTES} bytes")
        }
        length => Ok((tail, length)),
    }
}

fn parse_footer(bytes: &[u8], data_end: u64) -> Result<Arc<Footer>> {
    let parse = || {
        let options = ParquetMetaDataOptions::new().with_encoding_stats_as_mask(false);
        let metadata = ParquetMetaDataReader::decode_metadata_with_options(bytes, Some(&options))
            .map_err(|source| error!(DataCorrupted, "the footer is invalid: {source}"))?;
        summarize_file(&metadata, data_end).map(Arc::new)
    };
    catch_unwind(parse).unwrap_or_else(|_| Err(error!(DataCorrupted, "the footer is invalid")))
}

fn summarize_file(metadata: &ParquetMetaData, data_end: u64) -> Result<Footer> {
    let schema = metadata.file_metadata().schema_descr();
    let mut columns = Vec::with_capacity(schema.root_schema().get_fields().len());
    let mut leaves = Vec::new();
    let mut leaf = 0;
    for (index, field) in schema.root_schema().get_fields().iter().enumerate() {
        while leaf < schema.num_columns() && schema.get_column_root_idx(leaf) < index {
            leaf += 1;
        }
        let is_flat = field.is_primitive() && field.get_basic_info().repetition() != Repetition::REPEATED;
        let format =
            if is_flat { describe_column(&schema.column(leaf)) } else { Err("list, map or struct".into()) };
        let storage = format.map(|format| {
            leaves.push((leaf, format.clone()));
            (leaves.len() - 1, format)
        });
        columns.push(FileColumn { name: field.name().to_owned(), storage });
    }
    let mut row_groups = Vec::with_capacity(metadata.num_row_groups());
    for row_group in metadata.row_groups().iter().filter(|row_group| row_group.num_rows() != 0) {
        let row_count = row_group.num_rows();
        let mut chunks = Vec::with_capacity(leaves.len());
        for (leaf, format) in &leaves {
            let chunk = row_group.column(*leaf);
            if chunk.file_path().is_some_and(|path| !path.is_empty()) {
                bail!(Unsupported, "column chunks in other files are not supported");
            }
            let order = metadata.file_metadata().column_order(*leaf).sort_order();
            let summary =
                summarize_chunk(chunk, format, order, data_end).filter(|_| chunk.num_values() == row_count);
            chunks.push(summary.ok_or_else(|| {
                error!(DataCorrupted, "the footer is inconsistent for column {}", chunk.column_path())
            })?);
        }
        let row_count = row_count.try_into().map_err(|_| error!(DataCorrupted, "a row count is negative"))?;
        row_groups.push(RowGroupSummary { row_count, chunks });
    }
    Ok(Footer { columns, row_groups })
}

fn summarize_chunk(
    chunk: &ColumnChunkMetaData,
    format: &ColumnFormat,
    order: SortOrder,
    data_end: u64,
) -> Option<ChunkSummary> {
    let data_offset = u64::try_from(chunk.data_page_offset()).ok()?;
    let dictionary_offset = chunk.dictionary_page_offset().filter(|&offset| offset > 0);
    let start = dictionary_offset.map_or(data_offset, |offset| data_offset.min(offset as u64));
    let end = start + u64::try_from(chunk.compressed_size()).ok()?;
    let statistics = chunk.statistics();
    let mut summary = ChunkSummary {
        codec: convert_codec(chunk.compression()),
        byte_range: (end <= data_end).then_some(start..end)?,
        null_count: if format.is_nullable {
            statistics.and_then(Statistics::null_count_opt)
        } else {
            Some(0)
        },
        bounds: statistics.and_then(|statistics| convert_bounds(statistics, format, order)),
        page_bytes: 0,
        dictionary_bytes: 0,
        entry_count: 0,
        distinct_count: None,
        mean_length: 0.0,
    };
    estimate_sizes(&mut summary, chunk, format, data_offset - start);
    Some(summary)
}

fn estimate_sizes(
    summary: &mut ChunkSummary,
    chunk: &ColumnChunkMetaData,
    format: &ColumnFormat,
    stored_dictionary_bytes: u64,
) {
    let saturate = |value: u64| value.min(u32::MAX.into()) as u32;
    let (row_count, total_bytes) =
        (chunk.num_values().max(1) as u64, chunk.uncompressed_size().max(0) as u64);
    let value_count = row_count.saturating_sub(summary.null_count.unwrap_or(0)).max(1);
    // Bit-packed indexes hardly compress, so compression saved its bytes in the dictionary.
    let saved_bytes = total_bytes.saturating_sub(chunk.compressed_size() as u64);
    let dictionary_bytes = (stored_dictionary_bytes + saved_bytes.min(3 * stored_dictionary_bytes))
        .min(stored_dictionary_bytes.max(TYPICAL_DICTIONARY_LIMIT_BYTES));
    let data_bytes = total_bytes.saturating_sub(dictionary_bytes);

    let pages = chunk
        .page_encoding_stats()
        .into_iter()
        .flatten()
        .filter(|pages| pages.page_type != PageType::DICTIONARY_PAGE);
    let is_indexed = |encoding| matches!(encoding, Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY);
    let has_only_indexes = dictionary_bytes > 0 && pages.clone().all(|pages| is_indexed(pages.encoding));
    let page_count: u64 = pages.map(|pages| pages.count.max(0) as u64).sum();
    summary.page_bytes = saturate((data_bytes / page_count.max(1) * 3 / 2).min(data_bytes));

    let bound_length = match &summary.bounds {
        Some((Scalar::Text(min), Scalar::Text(max))) => (min.len() + max.len()) as u64 / 2,
        _ => 16,
    };
    let mean_length = match (format.physical_type, chunk.unencoded_byte_array_data_bytes()) {
        (PhysicalType::ByteArray, Some(bytes)) => bytes.max(0) as f32 / value_count as f32,
        (PhysicalType::ByteArray, None) if has_only_indexes => bound_length as f32,
        (PhysicalType::ByteArray, None) => (total_bytes as f32 / value_count as f32 - 4.0).max(1.0),
        (other, _) => other.get_width().unwrap_or(1) as f32,
    };
    let entry_bytes = mean_length + if format.physical_type == PhysicalType::ByteArray { 4.0 } else { 0.0 };
    const PAGE_HEADER_BYTES: u64 = 14;
    let entry_count = (dictionary_bytes.saturating_sub(PAGE_HEADER_BYTES) as f32 / entry_bytes).ceil() as u64;
    summary.dictionary_bytes = saturate(dictionary_bytes);
    summary.entry_count = saturate(entry_count.min(value_count));
    summary.distinct_count = (chunk.statistics().and_then(Statistics::distinct_count_opt).map(saturate))
        .or(has_only_indexes.then_some(summary.entry_count));
    if matches!(format.stored_type, DataType::Utf8View | DataType::BinaryView) {
        summary.mean_length = mean_length;
    }
}

fn convert_codec(compression: Compression) -> Codec {
    match compression {
        Compression::UNCOMPRESSED => Codec::Uncompressed,
        Compression::SNAPPY => Codec::Snappy,
        Compression::GZIP(_) => Codec::Gzip,
        Compression::LZO => Codec::Lzo,
        Compression::BROTLI(_) => Codec::Brotli,
        Compression::LZ4 => Codec::LegacyLz4,
        Compression::LZ4_RAW => Codec::Lz4,
        Compression::ZSTD(_) => Codec::Zstd,
    }
}

/// Returns `None` unless the writer ordered the values as SQL does.
fn convert_bounds(
    statistics: &Statistics,
    format: &ColumnFormat,
    order: SortOrder,
) -> Option<(Scalar, Scalar)> {
    let stored_type = &format.stored_type;
    let is_bytes = matches!(format.physical_type, PhysicalType::ByteArray | PhysicalType::FixedByteArray(_));
    // Old writers compared every type as signed integers or signed bytes.
    let needs_declared_order = is_bytes || stored_type.is_unsigned_integer();
    let expected_order = if stored_type.is_decimal() { SortOrder::SIGNED } else { SortOrder::UNSIGNED };
    if needs_declared_order && (statistics.is_min_max_deprecated() || order != expected_order) {
        return None;
    }
    let convert_bound = |bytes: &[u8]| {
        let integer = match (format.physical_type, stored_type) {
            (PhysicalType::Boolean, _) => return Some(Scalar::Boolean(*bytes.first()? != 0)),
            (PhysicalType::Float, _) => {
                return convert_float(f32::from_le_bytes(bytes.try_into().ok()?).into());
            }
            (PhysicalType::Double, _) => return convert_float(f64::from_le_bytes(bytes.try_into().ok()?)),
            (PhysicalType::Int32, DataType::UInt32) => u32::from_le_bytes(bytes.try_into().ok()?).into(),
            (PhysicalType::Int32, _) => i32::from_le_bytes(bytes.try_into().ok()?).into(),
            (PhysicalType::Int64, DataType::UInt64) => u64::from_le_bytes(bytes.try_into().ok()?).into(),
            (PhysicalType::Int64, _) => i64::from_le_bytes(bytes.try_into().ok()?).into(),
            _ if bytes.len() > MAX_BOUND_BYTES => return None,
            (_, DataType::Decimal128(..)) => parse_decimal(bytes)?,
            (_, DataType::BinaryView) => return Some(Scalar::Binary(bytes.to_vec())),
            (PhysicalType::ByteArray, DataType::Utf8View) => {
                return Some(Scalar::Text(str::from_utf8(bytes).ok()?.into()));
            }
            _ => return None,
        };
        Some(Scalar::Integer(match stored_type {
            DataType::Timestamp(unit, _) | DataType::Time32(unit) | DataType::Time64(unit) => match unit {
                TimeUnit::Second => integer * 1_000_000,
                TimeUnit::Millisecond => integer * 1000,
                TimeUnit::Microsecond => integer,
                TimeUnit::Nanosecond => integer / 1000,
            },
            _ => integer,
        }))
    };
    let bounds = (convert_bound(statistics.min_bytes_opt()?)?, convert_bound(statistics.max_bytes_opt()?)?);
    super::prune::compare_scalars(&bounds.0, &bounds.1)?.is_le().then_some(bounds)
}

fn convert_float(value: f64) -> Option<Scalar> {
    (!value.is_nan()).then_some(Scalar::Float(value.to_bits()))
}
