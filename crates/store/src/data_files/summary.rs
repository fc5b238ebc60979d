//! The statistics of a file's columns, from those of its column chunks.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::{DataType, Float32Type, Float64Type};
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use plimsoll_protocol::data_files::{Bounds, ColumnSummary};
use plimsoll_protocol::expr::Scalar;

/// Counts the NULLs and NaNs of `arrays`, and returns whether they have any other value.
pub fn count_special_values(summary: &mut ColumnSummary, arrays: &[ArrayRef]) -> bool {
    let mut has_other_value = false;
    for array in arrays {
        let nan_count = match array.data_type() {
            DataType::Float32 => {
                array.as_primitive::<Float32Type>().iter().flatten().filter(|x| x.is_nan()).count()
            }
            DataType::Float64 => {
                array.as_primitive::<Float64Type>().iter().flatten().filter(|x| x.is_nan()).count()
            }
            _ => 0,
        };
        summary.null_count += array.null_count() as u64;
        summary.nan_count += nan_count as u64;
        has_other_value |= array.null_count() + nan_count < array.len();
    }
    has_other_value
}

/// `bytes` are in Parquet's plain encoding.
fn decode_bound(bytes: &[u8], statistics: &Statistics, data_type: &DataType) -> Option<Scalar> {
    let convert_float = |value: f64| (!value.is_nan()).then(|| Scalar::Float(value.to_bits()));
    Some(match statistics {
        Statistics::Boolean(_) => Scalar::Boolean(bytes != [0]),
        Statistics::Int32(_) => Scalar::Integer(i32::from_le_bytes(bytes.try_into().ok()?).into()),
        Statistics::Int64(_) => Scalar::Integer(i64::from_le_bytes(bytes.try_into().ok()?).into()),
        Statistics::Float(_) => convert_float(f32::from_le_bytes(bytes.try_into().ok()?).into())?,
        Statistics::Double(_) => convert_float(f64::from_le_bytes(bytes.try_into().ok()?))?,
        _ if data_type.is_decimal() => {
            let sign = i128::from(*bytes.first()? as i8 >> 7);
            Scalar::Integer(bytes.iter().fold(sign, |value, &byte| value << 8 | i128::from(byte)))
        }
        _ => Scalar::Binary(bytes.into()),
    })
}

/// `chunk` has a value that is neither NULL nor NaN.
pub fn read_chunk_bounds(chunk: &ColumnChunkMetaData, data_type: &DataType) -> Bounds {
    let read_values = |statistics: &Statistics| {
        let decode_bytes = |bytes: Option<&[u8]>| decode_bound(bytes?, statistics, data_type);
        Some([decode_bytes(statistics.min_bytes_opt())?, decode_bytes(statistics.max_bytes_opt())?])
    };
    chunk.statistics().and_then(read_values).map_or(Bounds::Unknown, Bounds::Known)
}
