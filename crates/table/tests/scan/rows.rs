//! Random rows and writer settings.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, FixedSizeBinaryArray, Float64Array, Int64Array, RecordBatch,
    StringArray,
};
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, TimeUnit};
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use plimsoll_expr::get_engine_type;
use plimsoll_page::Batch;
use rand::prelude::*;

/// Returns one column for each kind of stored type. Each has its own cardinality, order and share of NULLs.
pub fn generate_rows(random: &mut StdRng, row_count: usize) -> RecordBatch {
    let types = [
        DataType::Boolean,
        DataType::Int8,
        DataType::UInt16,
        DataType::Int32,
        DataType::UInt32,
        DataType::Int64,
        DataType::UInt64,
        DataType::Float32,
        DataType::Float64,
        DataType::Date32,
        DataType::Timestamp(TimeUnit::Millisecond, Some("UTC".into())),
        DataType::Timestamp(TimeUnit::Nanosecond, None),
        DataType::Decimal128(7, 2),
        DataType::Decimal128(15, 2),
        DataType::Decimal128(30, 4),
        DataType::Utf8,
        DataType::Binary,
        DataType::FixedSizeBinary(13),
    ];
    let columns = types.iter().enumerate().map(|(index, data_type)| {
        let values = build_column(&generate_integers(random, row_count), data_type);
        let null_share = *[0.0, 0.0, 0.0, 0.005, 0.3, 0.99, 1.0].choose(random).unwrap();
        let is_null: BooleanArray = (0..row_count).map(|_| Some(random.random_bool(null_share))).collect();
        (format!("c{index}"), nullif(&values, &is_null).unwrap(), null_share > 0.0 || random.random())
    });
    RecordBatch::try_from_iter_with_nullable(columns).unwrap()
}

fn generate_integers(random: &mut StdRng, row_count: usize) -> Vec<i64> {
    let bound = 1i64 << [0, 2, 5, 9, 12, 16, 62].choose(random).unwrap();
    let mut integers: Vec<i64> = (0..row_count).map(|_| random.random_range(-bound..bound)).collect();
    if random.random() {
        integers.sort_unstable();
    }
    integers
}

fn build_column(integers: &[i64], data_type: &DataType) -> ArrayRef {
    let map_integers = |convert: fn(i64) -> i64| -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(integers.iter().map(|&value| convert(value))))
    };
    let convert_float = |&value: &i64| match value {
        3 => f64::NAN,
        -1 => -0.0,
        _ => value as f64 / 4.0,
    };
    let format_text = |value: &i64| {
        format!("{value:x}{}", ["", "-suffix", "é"][*value as usize % 3].repeat(*value as usize % 23))
    };
    let source: ArrayRef = match data_type {
        DataType::Boolean => map_integers(|value| (value > 0).into()),
        DataType::Int8 => map_integers(|value| (value as i8).into()),
        DataType::UInt16 => map_integers(|value| (value as u16).into()),
        DataType::Int32 => map_integers(|value| (value as i32).into()),
        DataType::UInt32 => map_integers(|value| (value as u32).into()),
        DataType::UInt64 => {
            Arc::new(arrow::array::UInt64Array::from_iter_values(integers.iter().map(|&value| value as u64)))
        }
        DataType::Date32 | DataType::Timestamp(TimeUnit::Millisecond, _) => {
            map_integers(|value| value % 500_000)
        }
        DataType::Timestamp(TimeUnit::Nanosecond, _) => map_integers(|value| value % (1 << 52) * 1000),
        DataType::Float32 | DataType::Float64 => {
            Arc::new(Float64Array::from_iter_values(integers.iter().map(convert_float)))
        }
        DataType::Decimal128(precision, _) => {
            let values =
                integers.iter().map(|&value| i128::from(value) * 1_000_003 % 10i128.pow((*precision).into()));
            Arc::new(Decimal128Array::from_iter_values(values).with_data_type(data_type.clone()))
        }
        DataType::Utf8 | DataType::Binary => {
            Arc::new(StringArray::from_iter_values(integers.iter().map(format_text)))
        }
        DataType::FixedSizeBinary(width) => {
            let values =
                integers.iter().map(|&value| i128::from(value).to_le_bytes()[..*width as usize].to_vec());
            Arc::new(FixedSizeBinaryArray::try_from_iter(values).unwrap())
        }
        _ => map_integers(|value| value),
    };
    cast(&source, data_type).unwrap()
}

pub fn list_codecs() -> [Compression; 7] {
    [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
        Compression::ZSTD(Default::default()),
    ]
}

pub fn generate_properties(random: &mut StdRng, rows: &RecordBatch, codec: Compression) -> WriterProperties {
    let page_row_count =
        *[rows.num_rows() / 37 + 1, rows.num_rows() / 3 + 1, usize::MAX].choose(random).unwrap();
    let mut builder = WriterProperties::builder()
        .set_compression(codec)
        .set_writer_version(*[WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0].choose(random).unwrap())
        .set_max_row_group_row_count(Some(rows.num_rows() / [1, 1, 2, 9].choose(random).unwrap() + 1))
        .set_write_batch_size(page_row_count.min(333))
        .set_data_page_row_count_limit(page_row_count)
        .set_data_page_size_limit(*[5000, 64 << 20, 64 << 20].choose(random).unwrap())
        .set_dictionary_page_size_limit(*[2000, 1 << 20].choose(random).unwrap())
        .set_write_page_header_statistics(random.random())
        .set_statistics_truncate_length(*[None, Some(3)].choose(random).unwrap())
        .set_statistics_enabled(if random.random_bool(0.9) {
            EnabledStatistics::Page
        } else {
            EnabledStatistics::None
        });
    for field in rows.schema().fields() {
        let encodings: &[Encoding] = match field.data_type() {
            DataType::Boolean => &[Encoding::PLAIN, Encoding::RLE],
            DataType::Float32 | DataType::Float64 => &[Encoding::PLAIN, Encoding::BYTE_STREAM_SPLIT],
            DataType::Utf8 | DataType::Binary => {
                &[Encoding::PLAIN, Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY]
            }
            DataType::FixedSizeBinary(_) | DataType::Decimal128(19.., _) => {
                &[Encoding::PLAIN, Encoding::BYTE_STREAM_SPLIT, Encoding::DELTA_BYTE_ARRAY]
            }
            _ => &[Encoding::PLAIN, Encoding::DELTA_BINARY_PACKED, Encoding::BYTE_STREAM_SPLIT],
        };
        builder = builder
            .set_column_dictionary_enabled(field.name().as_str().into(), random.random())
            .set_column_encoding(field.name().as_str().into(), *encodings.choose(random).unwrap());
    }
    builder.build()
}

pub fn convert_to_engine_types(rows: &RecordBatch) -> Batch {
    let convert = |column: &ArrayRef| cast(column, &get_engine_type(column.data_type()).unwrap()).unwrap();
    Batch::new(rows.columns().iter().map(convert).collect(), rows.num_rows())
}
