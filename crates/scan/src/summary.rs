//! Reduces a file's metadata to what planning and scanning need.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_protocol::expr::{Scalar, build_numeric_type, build_scaled_numeric_type};
use plimsoll_protocol::scan::{
    BlockChecksums, ChunkGuarantees, ChunkSizes, Codec, ColumnChunk, ColumnFormat, Levels,
    NUMERIC_PROPERTY_PREFIX, PhysicalType,
};
use plimsoll_protocol::{Result, bail, error};

use crate::duration::{IntegerMeaning, list_integer_meanings};
use crate::metadata::{ChunkMetadata, FileMetadata, Statistics};
use crate::prune::{bound_prefix, compare_scalars};
use crate::range_index::{RangeIndex, list_range_indexes};
use crate::schema::{Group, Subtree};
use crate::temporal::{TemporalFormat, convert_integer_bounds};
use crate::types::{describe_column, parse_decimal};
use crate::writer::{Statistic, Writer, WriterKind};

/// With a column's name, it is the key of the footer's property that has the column's variable scale.
pub const VARIABLE_SCALE_PREFIX: &str = "plimsoll.variable_scale.";
const TYPE_DEFINED_ORDER: i16 = 1;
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
    pub checksums: Option<BlockChecksums>,
    /// By column name. The planner interprets the values.
    pub variable_scales: BTreeMap<String, String>,
    pub range_indexes: Box<[RangeIndex]>,
    pub writer_kind: WriterKind,
}

impl Footer {
    pub fn get_row_count(&self) -> u64 {
        self.row_groups.last().map_or(0, |last| last.first_row_position.saturating_add(last.row_count))
    }

    /// Returns the names of the stored columns, and then of the range indexes that count as columns.
    pub fn list_column_names(&self) -> impl Iterator<Item = &str> {
        let indexes = self.range_indexes.iter().filter(|index| index.is_named && index.matches_row_count);
        self.columns
            .iter()
            .map(|column| column.name.as_str())
            .chain(indexes.map(|index| index.column_name.as_str()))
    }
}

#[derive(Debug, PartialEq)]
pub struct FileColumn {
    pub name: String,
    pub field_id: Option<i32>,
    /// The column's index in [`RowGroupSummary::chunks`] and its format, or the name of an unsupported type.
    pub storage: Result<(usize, ColumnFormat), String>,
    /// It is set if the column is an INT64 that holds durations.
    pub duration_unit: Option<TimeUnit>,
    /// Whether its type or trusted statistics show that it has no value. Writers give such a column an arbitrary type.
    pub is_all_null: bool,
    pub stated_values: StatedValues,
    /// It is set for an array, a struct or a map, whose `storage` is that of one leaf but for its type.
    pub group: Option<Box<Group>>,
}

/// What a file's statistics say of a whole column, whether or not its writer's are trusted to bound the values.
#[derive(Debug, PartialEq)]
pub enum StatedValues {
    Constant(Box<Scalar>),
    Several,
    Unknown,
}

impl StatedValues {
    fn from_chunk(chunk: &ChunkMetadata, format: &ColumnFormat, order: Option<i16>) -> Self {
        match (convert_bounds(&chunk.statistics, format, order), chunk.statistics.null_count) {
            (None, null_count) if null_count == chunk.value_count => Self::Constant(Scalar::Null.into()),
            (None, _) => Self::Unknown,
            (Some((min, max)), None | Some(0))
                if compare_scalars(&min, &max).is_some_and(|order| order.is_eq()) =>
            {
                Self::Constant(max.into())
            }
            (Some(_), _) if chunk.statistics.is_max_truncated => Self::Unknown,
            (Some(_), _) => Self::Several,
        }
    }

    fn merge(self, other: Self) -> Self {
        match (self, other) {
            (left, right) if left == right => left,
            (Self::Unknown, Self::Constant(_)) | (Self::Constant(_), Self::Unknown) => Self::Unknown,
            _ => Self::Several,
        }
    }
}

#[derive(Debug)]
pub struct RowGroupSummary {
    /// The number of rows that precede it in the file.
    pub first_row_position: u64,
    pub row_count: u64,
    pub chunks: Vec<ChunkSummary>,
}

#[derive(Debug)]
pub struct ChunkSummary {
    pub codec: Codec,
    pub byte_range: std::ops::Range<u64>,
    pub value_count: u64,
    pub null_count: Option<u64>,
    /// Bounds on the values other than NULL and NaN, in the column's engine type. They may not be attained.
    pub bounds: Option<(Scalar, Scalar)>,
    // The remaining fields are estimates.
    pub sizes: ChunkSizes,
    /// `None` if the values were too many for a dictionary.
    pub distinct_count: Option<u32>,
    pub mean_length: f32,
}

impl ChunkSummary {
    /// Describes the chunk to a worker, which reads it as `table_type`.
    pub fn describe_chunk(&self, format: &ColumnFormat, table_type: &DataType) -> ColumnChunk {
        let has_ordinary_times = match (TemporalFormat::new(format), &self.bounds) {
            (Some(format), Some((Scalar::Integer(min), Scalar::Integer(max)))) => {
                [min, max].into_iter().all(|bound| format.get_ordinary_range().contains(bound))
            }
            _ => false,
        };
        // Text that is read as bytes need not be UTF-8.
        let is_binary =
            *table_type == DataType::BinaryView && format.physical_type == PhysicalType::ByteArray;
        let stored_type = if is_binary { table_type } else { &format.stored_type };
        ColumnChunk {
            format: ColumnFormat { stored_type: stored_type.clone(), ..*format },
            codec: self.codec,
            byte_range: self.byte_range.clone(),
            value_count: self.value_count,
            sizes: self.sizes,
            guarantees: ChunkGuarantees {
                has_correct_bounds: self.bounds.is_some() && !matches!(stored_type, DataType::Duration(_)),
                has_correct_null_counts: self.null_count.is_some(),
                has_ordinary_times,
            },
        }
    }
}

/// `data_end` is the offset of `footer_bytes` in the file.
pub fn summarize_file(
    footer_bytes: &[u8],
    data_end: u64,
    version: Arc<str>,
    is_managed: bool,
) -> Result<Footer> {
    let metadata =
        &FileMetadata::parse(footer_bytes).ok_or_else(|| error!(DataCorrupted, "the footer is invalid"))?;
    let Some((fields, leaf_count)) = Subtree::from_schema(&metadata.schema).and_then(Subtree::list_children)
    else {
        bail!(DataCorrupted, "the footer's schema is not a tree")
    };
    let row_groups = metadata
        .row_groups
        .iter()
        .filter_map(|row_group| Some((row_group.row_count.filter(|&count| count > 0)?, &row_group.chunks)));
    if row_groups.clone().any(|(_, chunks)| chunks.len() != leaf_count) {
        bail!(DataCorrupted, "a row group does not have the schema's {leaf_count} columns");
    }
    let writer = Writer::identify(metadata, is_managed);
    let integer_meanings = HashMap::<_, _>::from_iter(list_integer_meanings(metadata).unwrap_or_default());
    let numeric_types =
        HashMap::<_, _>::from_iter(metadata.properties.iter().filter_map(parse_numeric_property));
    let (mut columns, mut leaves) = (Vec::with_capacity(fields.len()), Vec::new());
    let mut describe_leaf = |Subtree { element, first_leaf: leaf, .. }, levels, column: Subtree| {
        let is_flat = column.is_flat();
        let format = describe_column(element, levels, &writer).and_then(|format| {
            let description =
                row_groups.clone().find_map(|(_, chunks)| describe_unreadable_chunk(&chunks[leaf]));
            description.map_or(Ok(format), |description| Err(description.into()))
        });
        let format = format.map(|format| match numeric_types.get(element.name).filter(|_| is_flat) {
            Some(numeric_type)
                if (format.physical_type, &format.stored_type)
                    == (PhysicalType::ByteArray, &DataType::Utf8View) =>
            {
                ColumnFormat { stored_type: numeric_type.clone(), ..format }
            }
            _ => format,
        });
        let is_integer = format.as_ref().is_ok_and(|format| format.stored_type == DataType::Int64);
        let meaning = integer_meanings
            .get(column.element.name)
            .filter(|_| is_integer)
            .and_then(|meanings| *meanings.get(leaf - column.first_leaf)?);
        let (format, duration_unit) = match meaning {
            Some(IntegerMeaning::Period) => (Err("pandas.period".into()), None),
            Some(IntegerMeaning::Duration(unit)) => (format, Some(unit)),
            None => (format, None),
        };
        let stated_values = format.as_ref().ok().and_then(|format| {
            let order = metadata.column_orders.get(leaf).copied().or(Some(TYPE_DEFINED_ORDER));
            let chunks =
                row_groups.clone().map(|(_, chunks)| StatedValues::from_chunk(&chunks[leaf], format, order));
            chunks.reduce(StatedValues::merge)
        });
        let storage = format.map(|format| {
            leaves.push((leaf, format.clone(), element.name, is_flat));
            (leaves.len() - 1, format)
        });
        FileColumn {
            name: element.name.to_owned(),
            field_id: element.field_id,
            storage,
            duration_unit,
            is_all_null: false,
            stated_values: stated_values.unwrap_or(StatedValues::Unknown),
            group: None,
        }
    };
    for field in fields {
        columns.push(
            field.describe_column(Levels::default(), 0, &mut |leaf, levels| {
                describe_leaf(leaf, levels, field)
            }),
        );
    }
    let (mut summaries, mut total_row_count) = (Vec::with_capacity(metadata.row_groups.len()), 0u64);
    for (row_count, stored_chunks) in row_groups {
        let mut chunks = Vec::with_capacity(leaves.len());
        for (leaf, format, name, is_flat) in &leaves {
            let (chunk, order) = (&stored_chunks[*leaf], metadata.column_orders.get(*leaf).copied());
            match summarize_chunk(chunk, format, &writer, order) {
                Some(mut summary)
                    if summary.byte_range.end <= data_end
                        && (summary.value_count == row_count || format.max_levels.repetition > 0) =>
                {
                    // Writers disagree on whether the NULLs of a leaf's ancestors count.
                    summary
                        .null_count
                        .take_if(|count| !is_flat && format.is_nullable() && *count != summary.value_count);
                    chunks.push(summary)
                }
                _ => bail!(DataCorrupted, "the footer is inconsistent for column \"{name}\""),
            }
        }
        summaries.push(RowGroupSummary { first_row_position: total_row_count, row_count, chunks });
        total_row_count = total_row_count.saturating_add(row_count);
    }
    mark_null_columns(&mut columns, &summaries);
    if writer.may_understate_chunk_sizes() {
        extend_chunks(&mut summaries, data_end);
    }
    let variable_scales = metadata.properties.iter().filter_map(parse_variable_scale).collect();
    let range_indexes = list_range_indexes(metadata, &columns, total_row_count).into();
    Ok(Footer {
        version,
        columns,
        row_groups: summaries,
        checksums: None,
        variable_scales,
        range_indexes,
        writer_kind: writer.get_kind(),
    })
}

fn mark_null_columns(columns: &mut [FileColumn], row_groups: &[RowGroupSummary]) {
    for column in columns {
        if let Some(group) = &mut column.group {
            mark_null_columns(&mut group.parts, row_groups);
        } else if let Ok((index, format)) = &column.storage {
            let mut chunks = row_groups.iter().map(|row_group| &row_group.chunks[*index]);
            column.is_all_null = format.stored_type.is_null()
                || chunks.all(|chunk| chunk.null_count == Some(chunk.value_count));
        }
    }
}

/// Makes room in each chunk for an uncounted dictionary page header, up to the start of the next chunk.
fn extend_chunks(row_groups: &mut [RowGroupSummary], data_end: u64) {
    const MAX_HEADER_BYTES: u64 = 64;
    let chunks = row_groups.iter_mut().flat_map(|row_group| &mut row_group.chunks);
    let mut ranges = Vec::from_iter(chunks.map(|chunk| &mut chunk.byte_range));
    ranges.sort_by_key(|range| range.start);
    let mut next_start = data_end;
    for range in ranges.into_iter().rev() {
        range.end = next_start.clamp(range.end, range.end + MAX_HEADER_BYTES);
        next_start = range.start;
    }
}

/// Returns the name and the type of the column, if the property marks one as `numeric`.
fn parse_numeric_property<'a>(&(key, value): &(&'a [u8], &[u8])) -> Option<(&'a str, DataType)> {
    let name = str::from_utf8(key).ok()?.strip_prefix(NUMERIC_PROPERTY_PREFIX)?;
    let scale = str::from_utf8(value).ok()?.parse::<u16>();
    Some((name, scale.map_or_else(|_| build_numeric_type(), |scale| build_scaled_numeric_type(scale.into()))))
}

fn parse_variable_scale(&(key, value): &(&[u8], &[u8])) -> Option<(String, String)> {
    let name = str::from_utf8(key).ok()?.strip_prefix(VARIABLE_SCALE_PREFIX)?;
    Some((name.into(), str::from_utf8(value).ok()?.into()))
}

fn describe_unreadable_chunk(chunk: &ChunkMetadata) -> Option<&'static str> {
    (chunk.is_encrypted.then_some("encrypted values"))
        .or(chunk.is_in_other_file.then_some("values in another file"))
}

/// `order` is the column's entry in [`FileMetadata::column_orders`].
fn summarize_chunk(
    chunk: &ChunkMetadata,
    format: &ColumnFormat,
    writer: &Writer,
    order: Option<i16>,
) -> Option<ChunkSummary> {
    let (data_offset, statistics) = (chunk.data_offset?, &chunk.statistics);
    let start = chunk.dictionary_offset.map_or(data_offset, |offset| data_offset.min(offset));
    let has_dictionary = chunk.has_dictionary_encoding || start < data_offset;
    let is_correct = |statistic| writer.is_correct(statistic, format, has_dictionary);
    let has_value = statistics
        .bounds
        .iter()
        .chain(&statistics.deprecated_bounds)
        .flatten()
        .any(|bound| !bound.is_empty());
    let is_plausible = |null_count: u64| Some(null_count + u64::from(has_value)) <= chunk.value_count;
    let mut summary = ChunkSummary {
        codec: convert_codec(chunk.codec?),
        byte_range: start..start + chunk.compressed_bytes?,
        value_count: chunk.value_count?,
        null_count: match format.is_nullable() {
            true => {
                statistics.null_count.filter(|&count| is_plausible(count) && is_correct(Statistic::NullCount))
            }
            false => Some(0),
        },
        bounds: convert_bounds(statistics, format, order)
            .filter(|_| is_correct(Statistic::classify_bounds(format))),
        sizes: ChunkSizes::default(),
        distinct_count: None,
        mean_length: 0.0,
    };
    estimate_sizes(&mut summary, chunk, format, data_offset - start);
    Some(summary)
}

fn estimate_sizes(
    summary: &mut ChunkSummary,
    chunk: &ChunkMetadata,
    format: &ColumnFormat,
    stored_dictionary_bytes: u64,
) {
    let saturate = |value: u64| value.min(u32::MAX.into()) as u32;
    let (row_count, total_bytes) = (chunk.value_count.unwrap_or(1), chunk.uncompressed_bytes.unwrap_or(0));
    let value_count = row_count.saturating_sub(chunk.statistics.null_count.unwrap_or(0)).max(1);
    // Bit-packed indexes hardly compress, so compression saved its bytes in the dictionary.
    let saved_bytes = total_bytes.saturating_sub(chunk.compressed_bytes.unwrap_or(0));
    let dictionary_bytes = (stored_dictionary_bytes + saved_bytes.min(3 * stored_dictionary_bytes))
        .min(stored_dictionary_bytes.max(TYPICAL_DICTIONARY_LIMIT_BYTES));
    let data_bytes = total_bytes.saturating_sub(dictionary_bytes);

    let (has_only_indexes, page_count) =
        (dictionary_bytes > 0 && !chunk.has_value_page, chunk.data_page_count);
    summary.sizes.page_count = saturate(page_count.max(1));
    summary.sizes.page_bytes = saturate((data_bytes / page_count.max(1) * 3 / 2).min(data_bytes));

    let bound_length = match &summary.bounds {
        Some((Scalar::Text(min), Scalar::Text(max))) => (min.len() + max.len()) as u64 / 2,
        _ => 16,
    };
    let mean_length = match (format.physical_type, chunk.unencoded_bytes) {
        (PhysicalType::ByteArray, Some(bytes)) => bytes as f32 / value_count as f32,
        (PhysicalType::ByteArray, None) if has_only_indexes => bound_length as f32,
        (PhysicalType::ByteArray, None) => (total_bytes as f32 / value_count as f32 - 4.0).max(1.0),
        (other, _) => other.get_width().unwrap_or(1) as f32,
    };
    let entry_bytes = mean_length + if format.physical_type == PhysicalType::ByteArray { 4.0 } else { 0.0 };
    const PAGE_HEADER_BYTES: u64 = 14;
    let entry_count = (dictionary_bytes.saturating_sub(PAGE_HEADER_BYTES) as f32 / entry_bytes).ceil() as u64;
    summary.sizes.dictionary_bytes = saturate(dictionary_bytes);
    summary.sizes.entry_count = saturate(entry_count.min(value_count));
    summary.distinct_count = chunk
        .statistics
        .distinct_count
        .map(saturate)
        .or(has_only_indexes.then_some(summary.sizes.entry_count));
    if matches!(format.stored_type, DataType::Utf8View | DataType::BinaryView) {
        summary.mean_length = mean_length;
    }
}

/// `id` is a value of `CompressionCodec` in parquet.thrift.
fn convert_codec(id: i64) -> Codec {
    use Codec::*;
    *[Uncompressed, Snappy, Gzip, Lzo, Brotli, LegacyLz4, Zstd, Lz4].get(id as usize).unwrap_or(&Unknown)
}

/// Returns `None` unless the file states that the writer ordered the values as SQL does.
fn convert_bounds(
    statistics: &Statistics,
    format: &ColumnFormat,
    order: Option<i16>,
) -> Option<(Scalar, Scalar)> {
    // Old writers declared no order, and compared every type as signed numbers or signed bytes.
    let is_signed = format.physical_type == PhysicalType::Boolean
        || matches!(Statistic::classify_bounds(format), Statistic::SignedBounds | Statistic::FloatBounds);
    let [min, max] = match (order, statistics.bounds) {
        (None | Some(TYPE_DEFINED_ORDER), [None, None]) if is_signed => statistics.deprecated_bounds,
        (None, bounds) if is_signed => bounds,
        (Some(TYPE_DEFINED_ORDER), bounds) => bounds,
        _ => return None,
    };
    let mut max = Cow::from(max?);
    if statistics.is_max_truncated && matches!(format.stored_type, DataType::Utf8View | DataType::BinaryView)
    {
        max = bound_prefix(&max)?.into();
    }
    match (parse_bound(min?, format)?, parse_bound(&max, format)?) {
        (min, max) if compare_scalars(&min, &max)?.is_gt() => None,
        (Scalar::Integer(min), Scalar::Integer(max)) => Some(convert_integer_bounds(format, min, max)),
        bounds => Some(bounds),
    }
}

fn parse_bound(bytes: &[u8], format: &ColumnFormat) -> Option<Scalar> {
    Some(Scalar::Integer(match (format.physical_type, &format.stored_type) {
        (PhysicalType::Boolean, _) => return Some(Scalar::Boolean(*bytes.first()? != 0)),
        (PhysicalType::Float, _) => return convert_float(f32::from_le_bytes(bytes.try_into().ok()?).into()),
        (PhysicalType::Double, _) => return convert_float(f64::from_le_bytes(bytes.try_into().ok()?)),
        (PhysicalType::Int32, DataType::UInt32) => u32::from_le_bytes(bytes.try_into().ok()?).into(),
        (PhysicalType::Int32, _) => i32::from_le_bytes(bytes.try_into().ok()?).into(),
        (PhysicalType::Int64, DataType::UInt64) => u64::from_le_bytes(bytes.try_into().ok()?).into(),
        (PhysicalType::Int64, _) => i64::from_le_bytes(bytes.try_into().ok()?).into(),
        _ if bytes.len() > MAX_BOUND_BYTES => return None,
        (PhysicalType::FixedByteArray(width), DataType::Decimal128(..)) if bytes.len() != width as usize => {
            return None;
        }
        (_, DataType::Decimal128(..)) => parse_decimal(bytes)?.to_i128()?,
        (_, DataType::BinaryView) => return Some(Scalar::Binary(bytes.to_vec())),
        (PhysicalType::ByteArray, DataType::Utf8View) => {
            return Some(Scalar::Text(str::from_utf8(bytes).ok()?.into()));
        }
        _ => return None,
    }))
}

fn convert_float(value: f64) -> Option<Scalar> {
    (!value.is_nan()).then_some(Scalar::Float(value.to_bits()))
}
