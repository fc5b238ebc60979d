//! The arithmetic on ranks that both the window operator and planned expressions use.

use arrow::datatypes::IntervalMonthDayNano;
use plimsoll_protocol::Result;

use crate::values::interval::Interval;

/// Returns the 0-based tile of `row`. The first `row_count % tile_count` tiles have one more row.
pub fn find_tile(row: usize, row_count: usize, tile_count: usize) -> usize {
    let (tile_rows, larger_count) = (row_count / tile_count, row_count % tile_count);
    if row < larger_count * (tile_rows + 1) {
        row / (tile_rows + 1)
    } else {
        (row - larger_count) / tile_rows
    }
}

/// Returns the percentile at `offset`, given the values at its floor and its ceiling.
pub fn interpolate_percentile(lower: f64, upper: f64, offset: f64) -> f64 {
    if offset.fract() == 0.0 { lower } else { lower + (upper - lower) * offset.fract() }
}

/// Like [`interpolate_percentile`]. As in PostgreSQL, it computes field by field, so months stay months.
pub fn interpolate_interval(
    lower: IntervalMonthDayNano,
    upper: IntervalMonthDayNano,
    offset: f64,
) -> Result<IntervalMonthDayNano> {
    let (lower, upper) = (Interval::from(lower), Interval::from(upper));
    upper.add(lower.negate()?)?.scale(|field| field * offset.fract())?.add(lower)?.to_arrow()
}
