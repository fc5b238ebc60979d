//! What a scan reads, and the unit in which a coordinator assigns it.

use std::ops::Range;
use std::sync::Arc;

use arrow_schema::DataType;
use serde::{Deserialize, Serialize};

use crate::expr::{Expr, Scalar};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanSpec {
    pub table_name: String,
    /// The table's columns that `filter` or `output` use.
    pub columns: Vec<ScanColumn>,
    /// A predicate over `columns`. The scan emits exactly the rows for which it is true.
    pub filter: Option<Expr>,
    /// Indexes into `columns`.
    pub output: Vec<usize>,
    /// Whether `output` is followed by an `Int32` column that holds [`Split::position`].
    pub has_position_column: bool,
    /// Whether the scan may emit equal rows only once.
    pub ignores_duplicates: bool,
}

impl ScanSpec {
    /// Returns an unfiltered scan that emits `columns`.
    pub fn from_columns(columns: Vec<ScanColumn>) -> Self {
        Self {
            table_name: String::new(),
            output: (0..columns.len()).collect(),
            columns,
            filter: None,
            has_position_column: false,
            ignores_duplicates: false,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanColumn {
    pub name: String,
    pub data_type: DataType,
}

/// Followed by a column's name, the key of a Parquet footer's property which says that the column's strings are `numeric`s.
/// Its value is their static scale, or empty.
pub const NUMERIC_PROPERTY_PREFIX: &str = "plimsoll.numeric.";

/// Consecutive row groups of a table. A split describes their column chunks, so a worker reads no footer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Split {
    pub row_groups: Vec<RowGroup>,
    /// The split's index in its scan, which the scheduler sets. It affects only speed.
    pub position: i32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RowGroup {
    pub url: Arc<str>,
    /// The file's entity tag. Reading any other version of the file fails.
    pub version: Arc<str>,
    /// The rows to read. Several splits share a large row group.
    pub rows: Range<u64>,
    /// By index in [`ScanSpec::columns`].
    pub columns: Vec<ColumnSource>,
    /// The indexes of the filter's conjuncts that statistics do not prove true for every row.
    pub conjuncts: Vec<usize>,
    /// They cover all chunks of `columns`. Only the files of a managed table have them.
    pub checksums: Option<BlockChecksums>,
    /// Those of `rows` that the table no longer has. They are dropped before the filter applies.
    pub deleted_rows: Option<DeletedRows>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletedRows {
    /// The number of rows that precede the row group in its file.
    pub first_row_position: u64,
    /// Positions in the file, as a portable 32-bit Roaring bitmap.
    pub bitmap: bytes::Bytes,
}

/// The checksums of consecutive blocks of a file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockChecksums {
    pub byte_range: Range<u64>,
    pub values: Arc<[u32]>,
}

impl RowGroup {
    pub fn list_chunks(&self) -> impl Iterator<Item = &ColumnChunk> {
        self.columns.iter().flat_map(|source| match source {
            ColumnSource::Chunk(chunk) => std::slice::from_ref(chunk),
            ColumnSource::Nested { chunks, .. } => chunks,
            ColumnSource::Constant(_) | ColumnSource::Sequence { .. } => &[],
        })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ColumnSource {
    /// A partition value, or NULL for a column that the file lacks or that the row group does not need.
    Constant(Scalar),
    Chunk(ColumnChunk),
    /// The integers `start + step * row`, where `row` counts from the start of the row group.
    Sequence {
        start: i64,
        step: i64,
    },
    /// An array, a struct or a map, with a chunk for each of its leaves.
    Nested {
        layout: Arc<NestedLayout>,
        chunks: Vec<ColumnChunk>,
    },
}

/// How the values of a nested column are assembled from the leaves of one file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NestedLayout {
    pub root: NestedNode,
    pub leaves: Vec<NestedLeaf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NestedLeaf {
    pub column: ScanColumn,
    /// The type of the values, if the file stores them as text.
    pub parsed_type: Option<DataType>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum NestedNode {
    /// A field that the file lacks.
    Null,
    /// An index into [`NestedLayout::leaves`].
    Leaf(usize),
    /// A leaf that only shows where a struct is NULL, because the file has none of the table's fields.
    /// The level is that of the innermost list around the struct.
    Ignored { leaf: usize, repetition_level: u8 },
    Group {
        /// Those of all `parts`. There is at least one.
        leaves: Range<usize>,
        /// The lowest at which the group is not NULL.
        definition_level: u8,
        /// It is set for a list, whose only part repeats.
        repetition_level: Option<u8>,
        parts: Vec<NestedNode>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnChunk {
    pub format: ColumnFormat,
    pub codec: Codec,
    pub byte_range: Range<u64>,
    /// It includes NULLs and empty lists.
    pub value_count: u64,
    pub sizes: ChunkSizes,
    pub guarantees: ChunkGuarantees,
}

/// What the footer's statistics establish.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkGuarantees {
    /// Whether the writer's bounds and null counts are correct. Otherwise those in page headers are ignored too.
    pub has_correct_bounds: bool,
    pub has_correct_null_counts: bool,
    /// Whether no date or time is out of range or in another calendar.
    pub has_ordinary_times: bool,
}

/// Estimates from the footer, which affect only speed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkSizes {
    /// The number of data pages, and the decompressed size of one.
    pub page_count: u32,
    pub page_bytes: u32,
    /// The dictionary's number of entries, and its decompressed size.
    pub entry_count: u32,
    pub dictionary_bytes: u32,
}

/// How one file stores a column.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnFormat {
    pub physical_type: PhysicalType,
    /// The meaning of the stored values, which a scan converts to [`ScanColumn::data_type`].
    pub stored_type: DataType,
    /// Those of a value that is not NULL, and of one that continues the innermost list.
    pub max_levels: Levels,
    pub calendar: Calendar,
}

impl ColumnFormat {
    pub fn is_nullable(&self) -> bool {
        self.max_levels.definition > 0
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Levels {
    pub definition: u8,
    pub repetition: u8,
}

/// How a writer counted the days of old dates and timestamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Calendar {
    /// The proleptic Gregorian calendar, which Parquet specifies.
    #[default]
    Gregorian,
    /// The same in a managed table, whose values all came from the engine, however far they are from 1970.
    Native,
    /// The Julian calendar before 1582-10-15.
    Hybrid,
    /// The same in a zone other than UTC, whose offset before 1900 was that of the writer's Java version.
    HybridInLocalZone,
    /// Either the Gregorian or the hybrid calendar.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PhysicalType {
    Boolean,
    Int32,
    Int64,
    Int96,
    Float,
    Double,
    ByteArray,
    FixedByteArray(u32),
}

impl PhysicalType {
    /// Returns the bytes of one PLAIN value, if that is a fixed and whole number.
    pub fn get_width(self) -> Option<usize> {
        match self {
            Self::Boolean | Self::ByteArray => None,
            Self::Int32 | Self::Float => Some(4),
            Self::Int64 | Self::Double => Some(8),
            Self::Int96 => Some(12),
            Self::FixedByteArray(width) => Some(width as usize),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Codec {
    Uncompressed,
    Snappy,
    Gzip,
    Lzo,
    Brotli,
    /// LZ4 with Hadoop's framing, LZ4's own framing or none, depending on the writer.
    LegacyLz4,
    Lz4,
    Zstd,
    Unknown,
}
