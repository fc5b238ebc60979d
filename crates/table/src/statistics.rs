//! Combines the summaries of column chunks into estimates for the planner.

use plimsoll_protocol::expr::Scalar;

use crate::selector::SelectedColumn;
use plimsoll_scan::prune::compare_scalars;

const MAX_CLUSTERED_COVERAGE: f64 = 0.75;

#[derive(Clone, Debug, Default)]
pub struct ColumnStatistics {
    /// The approximate minimum and maximum.
    pub bounds: Option<(Scalar, Scalar)>,
    /// The integer bounds of row groups that stand for equal numbers of rows. A row group without them is left out.
    pub ranges: Vec<(f64, f64)>,
    pub null_count: u64,
    pub distinct_count: u64,
    /// The mean length of a string, or 0 for other types.
    pub mean_length: f64,
    /// Whether a typical row group lacks a good part of the range.
    pub is_clustered: bool,
}

/// One row group of a sample, which stands for `weight` row groups.
pub struct SampledChunk<'a> {
    pub column: &'a SelectedColumn<'a>,
    pub row_count: f64,
    pub weight: f64,
}

pub fn combine_chunks(chunks: &[SampledChunk]) -> ColumnStatistics {
    let sum = |get_value: &dyn Fn(&SampledChunk) -> f64| {
        chunks.iter().map(|chunk| chunk.weight * get_value(chunk)).sum::<f64>()
    };
    let bounds = chunks.iter().filter_map(|chunk| chunk.column.get_bounds()).reduce(|merged, (min, max)| {
        let is_less = |left, right| compare_scalars(left, right).is_some_and(|ordering| ordering.is_lt());
        (
            if is_less(min, merged.0) { min } else { merged.0 },
            if is_less(merged.1, max) { max } else { merged.1 },
        )
    });
    let (row_count, null_count) = (sum(&|chunk| chunk.row_count), sum(&count_nulls));
    let integer_count = match bounds {
        Some((Scalar::Integer(min), Scalar::Integer(max))) => max.abs_diff(*min) as f64 + 1.0,
        Some((Scalar::Boolean(_), _)) => 2.0,
        _ => f64::INFINITY,
    };
    let distinct_count =
        estimate_distinct_count(chunks, bounds).min(integer_count).min(row_count - null_count);
    let string_bytes = sum(&|chunk| {
        let length = match chunk.column {
            SelectedColumn::Constant(Scalar::Text(text)) => text.len() as f64,
            SelectedColumn::Constant(_) | SelectedColumn::Sequence { .. } => 0.0,
            SelectedColumn::Nested { mean_length, .. } => *mean_length,
            SelectedColumn::Stored { chunk, .. } => chunk.mean_length.into(),
        };
        length * (chunk.row_count - count_nulls(chunk))
    });
    let covered_row_count = sum(&|chunk| {
        let coverage =
            chunk.column.get_bounds().zip(bounds).map(|(part, whole)| measure_coverage(part, whole));
        chunk.row_count * coverage.unwrap_or(1.0)
    });
    ColumnStatistics {
        is_clustered: covered_row_count < MAX_CLUSTERED_COVERAGE * row_count,
        bounds: bounds.map(|(min, max)| (min.clone(), max.clone())),
        ranges: list_ranges(chunks, row_count),
        null_count: null_count.round() as u64,
        distinct_count: distinct_count.ceil() as u64,
        mean_length: string_bytes / (row_count - null_count).max(1.0),
    }
}

fn list_ranges(chunks: &[SampledChunk], row_count: f64) -> Vec<(f64, f64)> {
    const RANGE_COUNT: f64 = 128.0;
    let (mut ranges, mut position) = (Vec::new(), 0.5f64);
    for chunk in chunks {
        position = position.fract() + RANGE_COUNT * chunk.weight * chunk.row_count / row_count;
        if let Some((Scalar::Integer(min), Scalar::Integer(max))) = chunk.column.get_bounds() {
            ranges.extend(std::iter::repeat_n((*min as f64, *max as f64), position as usize));
        }
    }
    ranges
}

fn count_nulls(sample: &SampledChunk) -> f64 {
    match sample.column {
        SelectedColumn::Constant(Scalar::Null) => sample.row_count,
        SelectedColumn::Constant(_) | SelectedColumn::Sequence { .. } | SelectedColumn::Nested { .. } => 0.0,
        SelectedColumn::Stored { chunk, .. } => (chunk.null_count.unwrap_or(0) as f64).min(sample.row_count),
    }
}

/// Chunks whose ranges overlap are taken to draw from one set of values, and disjoint chunks from different sets.
fn estimate_distinct_count(chunks: &[SampledChunk], bounds: Option<(&Scalar, &Scalar)>) -> f64 {
    let mut constants = std::collections::HashMap::new();
    let (mut total_count, mut total_pool, mut total_coverage, mut largest_pool) = (0.0, 0.0, 0.0, 0.0f64);
    for sample in chunks {
        let (value_count, distinct_count) = match sample.column {
            SelectedColumn::Constant(value) => {
                constants.insert(value, sample.weight);
                continue;
            }
            SelectedColumn::Stored { chunk, .. } => {
                (sample.row_count - count_nulls(sample), chunk.distinct_count)
            }
            SelectedColumn::Sequence { .. } | SelectedColumn::Nested { .. } => (sample.row_count, None),
        };
        let distinct_count = distinct_count.map_or(value_count, f64::from).min(value_count);
        let pool = estimate_pool_size(distinct_count, value_count);
        let coverage =
            sample.column.get_bounds().zip(bounds).map_or(1.0, |(part, whole)| measure_coverage(part, whole));
        total_count += sample.weight * distinct_count;
        total_pool += sample.weight * pool;
        total_coverage += sample.weight * coverage;
        largest_pool = largest_pool.max(pool);
    }
    constants.remove(&Scalar::Null);
    (total_pool / total_coverage.max(1.0)).max(largest_pool).min(total_count) + constants.len() as f64
}

/// Returns the size of a set from which `value_count` uniform draws give `distinct_count` different values.
fn estimate_pool_size(distinct_count: f64, value_count: f64) -> f64 {
    if distinct_count > 0.95 * value_count {
        return f64::INFINITY;
    }
    (0..16).fold(distinct_count, |pool, _| {
        distinct_count / (1.0 - (-value_count / pool.max(1.0)).exp()).max(1e-9)
    })
}

/// Returns the fraction of the range `whole` that `part` spans.
fn measure_coverage(part: (&Scalar, &Scalar), whole: (&Scalar, &Scalar)) -> f64 {
    let shared_length = match whole {
        (Scalar::Text(min), Scalar::Text(max)) => {
            min.bytes().zip(max.bytes()).take_while(|(left, right)| left == right).count()
        }
        _ => 0,
    };
    let get_position = |value: &Scalar| match value {
        Scalar::Integer(value) => *value as f64,
        Scalar::Float(bits) => f64::from_bits(*bits),
        Scalar::Text(text) => {
            text.bytes().skip(shared_length).take(6).rfold(0.0, |rest, byte| f64::from(byte) + rest / 256.0)
        }
        _ => 0.0,
    };
    let measure_span = |(min, max)| get_position(max) - get_position(min);
    Some(measure_span(part) / measure_span(whole)).filter(|coverage| coverage.is_finite()).unwrap_or(1.0)
}
