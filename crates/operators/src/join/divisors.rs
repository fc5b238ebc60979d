//! The common divisor of each wide build column, such as the million of timestamps in whole seconds.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use plimsoll_page::{Batch, Column, ExactDivider, Values, get_decoded_width, vectorize};

/// By column, the greatest common divisor of the values so far. That of no values is 0.
pub struct DivisorCollector(Vec<AtomicU64>);

fn compute_common_divisor(mut left: u64, mut right: u64) -> u64 {
    while left > 1 {
        (left, right) = (right % left, left);
    }
    if left == 0 { right } else { 1 }
}

impl DivisorCollector {
    pub fn new(types: &[DataType]) -> Self {
        Self(types.iter().map(|data_type| u64::from(get_decoded_width(data_type) != 8).into()).collect())
    }

    pub fn get_divisor(&self, column: usize) -> u64 {
        self.0[column].load(Relaxed).max(1)
    }

    pub fn add_batch(&self, batch: &Batch) {
        for (shared, array) in
            self.0.iter().zip(&batch.columns).filter(|(shared, _)| shared.load(Relaxed) != 1)
        {
            let (column, divisor) = (Column::from_array(array), shared.load(Relaxed));
            let Values::I64(values) = &column.values else {
                unreachable!("other columns have the divisor 1")
            };
            let are_all_multiples = divisor > 0 && {
                let divider = ExactDivider::new(divisor);
                vectorize!(values.iter().fold(0, |max, value| divider.divide(value.wrapping_abs()).max(max)))
                    <= u64::MAX / divisor
            };
            if !are_all_multiples {
                let magnitudes = (0..values.len())
                    .filter(|&row| column.is_valid(row))
                    .map(|row| values[row].unsigned_abs());
                let divisor = magnitudes.fold(divisor, compute_common_divisor);
                shared.update(Relaxed, Relaxed, |other| compute_common_divisor(divisor, other));
            }
        }
    }
}
