//! PostgreSQL's order on plain values, and random tables that are hard to sort.

use std::cmp::Ordering;

use arrow::datatypes::{DataType, IntervalUnit};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::plan::SortKey;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::tables::{Row, TYPES, create_value};

const INTERVAL: DataType = DataType::Interval(IntervalUnit::MonthDayNano);

/// Compares two values that are not NULL.
pub fn compare_values(left: &Scalar, right: &Scalar) -> Ordering {
    let get_number = |value: &Scalar| match *value {
        Scalar::Boolean(value) => value.into(),
        Scalar::Integer(value) => value,
        Scalar::Interval { months, days, nanoseconds } => {
            (months as i128 * 30 + days as i128) * 86_400_000_000_000 + nanoseconds as i128
        }
        _ => panic!("{value:?} is not a number"),
    };
    match (left, right) {
        (&Scalar::Float(left), &Scalar::Float(right)) => {
            let (left, right) = (f64::from_bits(left), f64::from_bits(right));
            left.partial_cmp(&right).unwrap_or_else(|| left.is_nan().cmp(&right.is_nan()))
        }
        (Scalar::Text(left), Scalar::Text(right)) => left.cmp(right),
        (Scalar::Binary(left), Scalar::Binary(right)) => left.cmp(right),
        _ => get_number(left).cmp(&get_number(right)),
    }
}

pub fn compare_by_key(left: &Scalar, right: &Scalar, key: &SortKey) -> Ordering {
    match (left, right) {
        (Scalar::Null, Scalar::Null) => Ordering::Equal,
        (Scalar::Null, _) if key.nulls_first => Ordering::Less,
        (_, Scalar::Null) if !key.nulls_first => Ordering::Less,
        (Scalar::Null, _) | (_, Scalar::Null) => Ordering::Greater,
        _ if key.is_descending => compare_values(right, left),
        _ => compare_values(left, right),
    }
}

pub fn compare_rows(left: &Row, right: &Row, keys: &[SortKey]) -> Ordering {
    keys.iter().fold(Ordering::Equal, |ordering, key| {
        ordering.then_with(|| compare_by_key(&left[key.column], &right[key.column], key))
    })
}

pub fn create_ascending_key(column: usize) -> SortKey {
    SortKey { column, is_descending: false, nulls_first: false }
}

pub fn draw_key(random: &mut StdRng, column: usize) -> SortKey {
    SortKey { column, is_descending: random.random(), nulls_first: random.random() }
}

pub fn draw_type(random: &mut StdRng) -> DataType {
    [&TYPES[..], &[DataType::Null, INTERVAL, DataType::Utf8View]].concat().choose(random).unwrap().clone()
}

/// Each column gets its own share of NULLs, number of distinct values, value range and string prefix.
pub fn draw_rows(random: &mut StdRng, types: &[DataType], row_count: usize) -> Vec<Row> {
    let mut rows = vec![Vec::new(); row_count];
    for data_type in types {
        let null_probability = *[0.0, 0.0, 0.02, 0.6].choose(random).unwrap();
        let value_bits = random.random_range(1..120);
        let prefix = "p".repeat(*[0, 0, 9, 150].choose(random).unwrap());
        let distinct_count = *[1, 3, 40, 1000, row_count as u32 + 1].choose(random).unwrap();
        let values: Vec<_> = (0..distinct_count)
            .map(|index| draw_value(random, data_type, index, value_bits, &prefix))
            .collect();
        for row in &mut rows {
            let is_null = random.random_bool(null_probability);
            row.push(if is_null { Scalar::Null } else { values.choose(random).unwrap().clone() });
        }
    }
    rows
}

fn draw_value(
    random: &mut StdRng,
    data_type: &DataType,
    index: u32,
    value_bits: usize,
    prefix: &str,
) -> Scalar {
    match data_type {
        DataType::Null => Scalar::Null,
        &INTERVAL => Scalar::Interval {
            months: random.random_range(-2..3),
            days: random.random_range(-3..4) * 15,
            nanoseconds: random.random_range(-2..3) * 43_200_000_000_000,
        },
        DataType::Utf8View => {
            let alphabet =
                if value_bits < 32 { &["\0", "\0", "\0", "a"][..] } else { &["\0", "a", "b", "z", "é"] };
            let suffix =
                (0..random.random_range(0..=value_bits / 4)).map(|_| *alphabet.choose(random).unwrap());
            Scalar::Text([prefix].into_iter().chain(suffix).collect())
        }
        DataType::Int32 | DataType::Int64 | DataType::Decimal128(..) if value_bits.is_multiple_of(2) => {
            Scalar::Integer(
                random.random::<i128>() >> (128 - value_bits.min(8 * data_type.primitive_width().unwrap())),
            )
        }
        _ => create_value(data_type, index),
    }
}
