//! What is known about the program that wrote a file: its calendar, and which of its statistics are correct.

use arrow::datatypes::DataType;
use plimsoll_protocol::scan::{Calendar, ColumnFormat, PhysicalType};

use crate::metadata::FileMetadata;

/// Java's names for the zones that have always been UTC.
const UTC_NAMES: &[&str] = &["UTC", "Etc/UTC", "GMT", "Etc/GMT", "UCT", "Z", "+00:00", "GMT+00:00"];

/// The writers whose bounds of signed integers are correct in every version.
const SIGNED_BOUND_WRITERS: &[&str] = &[
    "parquet-mr",
    "parquet-mr-trino",
    "parquet-cpp",
    "parquet-cpp-arrow",
    "parquet-rs",
    "datafusion",
    "DuckDB",
    "Polars",
];

/// A major and a minor version.
type Version = (u32, u32);

pub struct Writer<'a> {
    metadata: &'a FileMetadata<'a>,
    /// The first word of `created_by`, and the version in it or else 0.0.
    name: &'a str,
    version: Version,
    is_managed: bool,
}

/// The writers whose files say something about their directory.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriterKind {
    /// It writes only the files of Delta tables.
    DeltaRs,
    /// `COPY TO` uses it.
    ParquetRs,
    Other,
}

/// A kind of statistic. Bounds are divided by the comparison that computes them.
#[derive(Clone, Copy, PartialEq)]
pub enum Statistic {
    NullCount,
    SignedBounds,
    /// Also those of booleans.
    UnsignedBounds,
    FloatBounds,
    StringBounds,
    FixedDecimalBounds,
    VariableDecimalBounds,
}

impl Statistic {
    pub fn classify_bounds(format: &ColumnFormat) -> Self {
        use PhysicalType::*;
        match format.physical_type {
            Int32 | Int64 if !format.stored_type.is_unsigned_integer() => Self::SignedBounds,
            Boolean | Int32 | Int64 | Int96 => Self::UnsignedBounds,
            Float | Double => Self::FloatBounds,
            FixedByteArray(_) if format.stored_type.is_decimal() => Self::FixedDecimalBounds,
            ByteArray if format.stored_type.is_decimal() => Self::VariableDecimalBounds,
            ByteArray | FixedByteArray(_) => Self::StringBounds,
        }
    }
}

fn parse_version(text: &str) -> Version {
    let mut numbers = text.trim_start_matches('v').split(|character: char| !character.is_ascii_digit());
    let mut parse_number = || numbers.next().and_then(|number| number.parse().ok()).unwrap_or(0);
    (parse_number(), parse_number())
}

impl<'a> Writer<'a> {
    /// `is_managed` is whether the file belongs to a managed table.
    pub fn identify(metadata: &'a FileMetadata, is_managed: bool) -> Self {
        let created_by = str::from_utf8(metadata.created_by).unwrap_or_default();
        let version = created_by.split_once(" version ").map_or((0, 0), |(_, text)| parse_version(text));
        Self { metadata, name: created_by.split(' ').next().unwrap_or_default(), version, is_managed }
    }

    pub fn get_kind(&self) -> WriterKind {
        match self.name {
            "delta-rs" => WriterKind::DeltaRs,
            "parquet-rs" => WriterKind::ParquetRs,
            _ => WriterKind::Other,
        }
    }

    /// Lists what each writer is known to get right, since most have at some time got something wrong.
    /// `journal/parquet-writers.md` has the evidence.
    pub fn is_correct(&self, statistic: Statistic, format: &ColumnFormat, has_dictionary: bool) -> bool {
        use Statistic::*;
        match (self.name, statistic) {
            (name, SignedBounds) => SIGNED_BOUND_WRITERS.contains(&name),
            ("parquet-mr" | "parquet-mr-trino", NullCount) => self.version >= (1, 8),
            ("parquet-mr" | "parquet-mr-trino", _) => self.version >= (1, 10),
            (_, VariableDecimalBounds) => false,
            // Arrow computed the statistics of a dictionary array from its dictionary, or from its first chunk.
            ("parquet-cpp-arrow", _) if has_dictionary && format.physical_type == PhysicalType::ByteArray => {
                self.version >= (12, 0)
            }
            ("parquet-cpp-arrow", _) => self.version >= (6, 0),
            ("parquet-rs" | "datafusion", _) => self.version >= (40, 0),
            ("DuckDB", _) => self.version >= (1, 1),
            ("Polars", _) => self.version >= (2, 2),
            _ => false,
        }
    }

    /// Whether a chunk's size may leave out the header of its dictionary page, as it did until parquet-mr 1.2.9.
    pub fn may_understate_chunk_sizes(&self) -> bool {
        self.name == "parquet-mr" && self.version <= (1, 2)
    }

    pub fn get_calendar(&self, physical_type: PhysicalType, stored_type: &DataType) -> Calendar {
        if self.is_managed {
            return Calendar::Native;
        }
        let get_text =
            |key| self.metadata.get_property(key).map(|text| str::from_utf8(text).unwrap_or_default());
        let (is_int96, is_date) = (physical_type == PhysicalType::Int96, *stored_type == DataType::Date32);
        // Spark and Hive got timestamps without a zone together with the proleptic calendar.
        if !is_int96 && !is_date && !matches!(stored_type, DataType::Timestamp(_, Some(_))) {
            return Calendar::Gregorian;
        }
        let is_java = self.name.starts_with("parquet-mr");
        let is_early_spark = is_java && get_text("org.apache.spark.sql.parquet.row.metadata").is_some();
        if let Some(version) = get_text("org.apache.spark.version").or(is_early_spark.then_some("2.0")) {
            let (first_proleptic_version, legacy_key) = match is_int96 {
                true => ((3, 1), "org.apache.spark.legacyINT96"),
                false => ((3, 0), "org.apache.spark.legacyDateTime"),
            };
            let is_legacy =
                parse_version(version) < first_proleptic_version || get_text(legacy_key).is_some();
            let is_utc = get_text("org.apache.spark.timeZone").is_some_and(|name| UTC_NAMES.contains(&name));
            return match (is_legacy, is_date || is_utc) {
                (false, _) => Calendar::Gregorian,
                (true, true) => Calendar::Hybrid,
                (true, false) => Calendar::HybridInLocalZone,
            };
        }
        let is_hive = self.metadata.schema.first().is_some_and(|root| root.name == "hive_schema");
        match get_text("writer.date.proleptic") {
            Some("true") if is_date => Calendar::Gregorian,
            Some("false") if is_date => Calendar::Hybrid,
            _ if is_java && (is_int96 || is_date && is_hive) => Calendar::Unknown,
            _ => Calendar::Gregorian,
        }
    }
}
