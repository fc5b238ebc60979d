//! The arithmetic on ranks that both the window operator and planned expressions use.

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
