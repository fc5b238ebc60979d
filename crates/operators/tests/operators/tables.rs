//! Seeded random tables, as rows of plain values.

use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_expr::{build_array, get_scalar};
use plimsoll_page::Batch;
use plimsoll_protocol::expr::Scalar;
use rand::Rng;
use rand::rngs::StdRng;

pub type Row = Vec<Scalar>;

pub const TYPES: [DataType; 11] = [
    DataType::Int64,
    DataType::Int32,
    DataType::Int16,
    DataType::Boolean,
    DataType::Float64,
    DataType::Float32,
    DataType::Decimal128(38, 2),
    DataType::Date32,
    DataType::Timestamp(TimeUnit::Microsecond, None),
    DataType::Utf8View,
    DataType::BinaryView,
];

/// Returns the value of a type with this index. Low indexes give edge cases. Keys have constant low bits or
/// long common prefixes. Different indexes give different values, as far as the type has them.
pub fn create_value(data_type: &DataType, index: u32) -> Scalar {
    let signed = if index.is_multiple_of(2) { i128::from(index) } else { -i128::from(index) };
    let text =
        || format!("{}{index}", ["", "né", "a prefix longer than any inline string "][index as usize % 3]);
    match (data_type, index) {
        (DataType::Boolean, _) => Scalar::Boolean(index % 2 == 1),
        (DataType::Float32 | DataType::Float64, _) => {
            let edge_cases = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
            Scalar::Float(edge_cases.get(index as usize).copied().unwrap_or(signed as f64 / 4.0).to_bits())
        }
        (DataType::Utf8View, 0) => Scalar::Text(String::new()),
        (DataType::Utf8View, _) => Scalar::Text(text()),
        (DataType::BinaryView, _) => {
            Scalar::Binary([text().as_bytes(), &[0, 0xFF][..index as usize % 3]].concat())
        }
        (DataType::Int64, 1) => Scalar::Integer(i64::MIN.into()),
        (DataType::Int64, 2) => Scalar::Integer(i64::MAX.into()),
        (DataType::Int64, _) => Scalar::Integer(signed << 32),
        (DataType::Decimal128(..), _) => Scalar::Integer(signed << if index % 7 == 3 { 70 } else { 0 }),
        (DataType::Int16, _) => Scalar::Integer((signed as i16).into()),
        _ => Scalar::Integer(signed),
    }
}

pub fn draw_value(
    random: &mut StdRng,
    data_type: &DataType,
    distinct_count: u32,
    null_probability: f64,
) -> Scalar {
    if random.random_bool(null_probability) {
        return Scalar::Null;
    }
    create_value(data_type, random.random_range(0..distinct_count))
}

/// Maps values that SQL considers equal to one representation.
pub fn normalize_value(value: &Scalar) -> Scalar {
    match value {
        Scalar::Float(bits) if f64::from_bits(*bits).is_nan() => Scalar::Float(f64::NAN.to_bits()),
        Scalar::Float(bits) if f64::from_bits(*bits) == 0.0 => Scalar::Float(0),
        other => other.clone(),
    }
}

/// Converts rows to batches of random sizes, each a slice at a nonzero offset where possible.
pub fn build_batches(random: &mut StdRng, types: &[DataType], rows: &[Row]) -> Vec<Batch> {
    let columns = types.iter().enumerate().map(|(column, data_type)| {
        build_array(&rows.iter().map(|row| row[column].clone()).collect::<Vec<_>>(), data_type).unwrap()
    });
    let table = Batch::new(columns.collect(), rows.len());
    let (mut batches, mut start) = (Vec::new(), 0);
    while start < rows.len() {
        let end = rows.len().min(start + random.random_range(1..3000));
        batches.extend(table.slice(start..end).split_to_limits());
        start = end;
    }
    batches
}

pub fn list_rows(batches: &[Batch]) -> Vec<Row> {
    let get_row = |batch: &Batch, row| batch.columns.iter().map(|column| get_scalar(column, row)).collect();
    batches.iter().flat_map(|batch| (0..batch.row_count).map(move |row| get_row(batch, row))).collect()
}

/// Asserts that two sets of rows are equal as multisets.
pub fn assert_same_rows(actual: &[Row], expected: &[Row], case: &str) {
    let mut excess = std::collections::HashMap::<Row, i64>::new();
    for (rows, weight) in [(actual, 1), (expected, -1)] {
        rows.iter()
            .for_each(|row| *excess.entry(row.iter().map(normalize_value).collect()).or_default() += weight);
    }
    let differences: Vec<_> = excess.iter().filter(|(_, count)| **count != 0).take(4).collect();
    assert!(
        differences.is_empty(),
        "{case}: {} rows, expected {}; excess: {differences:?}",
        actual.len(),
        expected.len()
    );
}
