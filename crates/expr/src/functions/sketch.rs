//! Sampling, and the sketch of `approx_distinct`.
//!
//! The sketch is Flajolet and Martin's matrix. A value's hash selects a *cell*: a uniform row, and a column that is `n` with
//! probability 2^-(n + 1). The number of distinct cells is logarithmic in that of values, and alone gives the estimate.

use arrow::array::ArrayRef;
use plimsoll_page::{hash_rows, mix};
use plimsoll_protocol::{Result, bail};

use super::Type::{Bigint, FirstArgument, Float, Integer};
use super::{Overload, define_boolean, define_integer, define_vectorized};
use crate::operand::{Call, build_primitive_array};

/// The relative standard error is about 0.7 divided by the root of this.
const ROW_COUNT: u64 = 4096;
const COLUMN_COUNT: u32 = u64::BITS - ROW_COUNT.ilog2();
/// Makes cells independent of the partitioning by the same hash.
const SEED: u64 = 0x5BD1_E995_9E37_79B9;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("get sketch cell", &[FirstArgument], Integer, find_cells).mark_infallible(),
    define_integer("estimate cardinality", &[Bigint], |row| {
        Ok(estimate_cardinality(row.get_integer(0) as f64))
    })
    .with_result(Bigint)
    .mark_infallible(),
    define_boolean("is sampled", &[Float], |row| match row.get_float(0) {
        percentage @ 0.0..=100.0 => Ok(rand::random_bool(percentage / 100.0)),
        percentage => bail!(InvalidArgument, "sample percentage {percentage} is not between 0 and 100"),
    })
    .mark_volatile(),
];

fn find_cells(call: &Call) -> Result<ArrayRef> {
    let find_cell = |hash: u64| {
        let hash = mix(hash ^ SEED);
        (u64::from(hash.leading_zeros().min(COLUMN_COUNT)) * ROW_COUNT + hash % ROW_COUNT) as i32
    };
    let cells = hash_rows([&call.arguments[0].array], call.row_count).into_iter().map(find_cell);
    Ok(build_primitive_array(cells.collect(), call.combine_nulls(), call.data_type))
}

/// Returns the number of values for which `cell_count` cells are expected. That function is concave, so Newton's method
/// converges from below.
fn estimate_cardinality(cell_count: f64) -> i64 {
    let mut cardinality = cell_count;
    for _ in 0..COLUMN_COUNT {
        let (mut expected_count, mut slope) = (0.0, 0.0);
        // From the last column to the first. Doubling a cell's probability squares that of its being empty.
        let mut probability = 0.5f64.powi(u64::BITS as i32);
        let mut occupancy = -(-cardinality * probability).exp_m1();
        for _ in 0..COLUMN_COUNT {
            expected_count += ROW_COUNT as f64 * occupancy;
            slope += ROW_COUNT as f64 * probability * (1.0 - occupancy);
            (probability, occupancy) = (2.0 * probability, occupancy * (2.0 - occupancy));
        }
        let step = (cell_count - expected_count) / slope;
        cardinality += step;
        if step < 0.1 {
            break;
        }
    }
    cardinality.round() as i64
}
