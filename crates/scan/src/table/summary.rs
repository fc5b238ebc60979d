//! Reduces a file's metadata to what planning and scanning need.

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use parquet::basic::{ColumnOrder, Compression, Encoding, PageType, Repetition, SortOrder};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::statistics::Statistics;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::scan::{ChunkSizes, Codec, ColumnFormat, PhysicalType};
use plimsoll_protocol::{Result, bail, error};

use super::prune::compare_scalars;
use crate::types::{describe_column, parse_decimal};

/// A longer minimum or maximum is not kept.
const MAX_BOUND_BYTES: usize = 128;
/// Writers stop adding to a dictionary at about this size.
const TYPICAL_DICTIONARY_LIMIT_BYTES: u64 = 1100 << 10;

#[derive(Debug)]
pub struct Footer {
    /// The version by which workers open the file.
    pub version: Arc<str>,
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
    pub sizes: ChunkSizes,
    /// `None` if the values were too many for a dictionary.
    pub distinct_count: Option<u32>,
    pub mean_length: f32,
}

/// `data_end` is the offset of the footer.
pub fn summarize_file(metadata: &ParquetMetaData, data_end: u64, version: Arc<str>) -> Result<Footer> {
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
            let column_order = metadata.file_metadata().column_order(*leaf);
            let order = match metadata.file_metadata().created_by() {
                // Arrow before version 4 misordered negative decimals.
                Some(writer)
                    if writer.starts_with("parquet-cpp version") && format.stored_type.is_decimal() =>
                {
                    Some(SortOrder::UNDEFINED)
                }
                _ => (column_order != ColumnOrder::UNKNOWN).then(|| column_order.sort_order()),
            };
            let summary =
                summarize_chunk(chunk, format, order, data_end).filter(|_| chunk.num_values() == row_count);
            chunks.push(summary.ok_or_else(|| {
                error!(DataCorrupted, "the footer is inconsistent for column {}", chunk.column_path())
            })?);
        }
        let row_count = row_count.try_into().map_err(|_| error!(DataCorrupted, "a row count is negative"))?;
        row_groups.push(RowGroupSummary { row_count, chunks });
    }
    Ok(Footer { version, columns, row_groups })
}

/// `order` is `None` if it is from a later version of Parquet, whose statistics a reader must ignore.
fn summarize_chunk(
    chunk: &ColumnChunkMetaData,
    format: &ColumnFormat,
    order: Option<SortOrder>,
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
        bounds: statistics.and_then(|statistics| convert_bounds(statistics, format, order?)),
        sizes: ChunkSizes::default(),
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
    summary.sizes.page_count = saturate(page_count.max(1));
    summary.sizes.page_bytes = saturate((data_bytes / page_count.max(1) * 3 / 2).min(data_bytes));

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
    summary.sizes.dictionary_bytes = saturate(dictionary_bytes);
    summary.sizes.entry_count = saturate(entry_count.min(value_count));
    summary.distinct_count = (chunk.statistics().and_then(Statistics::distinct_count_opt).map(saturate))
        .or(has_only_indexes.then_some(summary.sizes.entry_count));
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
    compare_scalars(&bounds.0, &bounds.1)?.is_le().then_some(bounds)
}

fn convert_float(value: f64) -> Option<Scalar> {
    (!value.is_nan()).then_some(Scalar::Float(value.to_bits()))
}
