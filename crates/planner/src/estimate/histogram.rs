//! The distribution of a column that is stored as integers, taking the values of each row group to be uniform.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use plimsoll_expr::build_array;
use plimsoll_page::mix;
use plimsoll_protocol::expr::Scalar;

const DRAWN_VALUE_COUNT: usize = 1024;

/// Inclusive ranges with equal numbers of rows. There is at least one, and they may overlap.
#[derive(Clone)]
pub struct Histogram(pub Vec<(f64, f64)>);

impl Histogram {
    /// Returns the part of the rows from `start` to `end`, inclusive.
    pub fn measure_range(&self, (start, end): (f64, f64)) -> f64 {
        let measure_overlap = |&(low, high): &(f64, f64)| match high.min(end) - low.max(start) {
            ..0.0 => 0.0,
            _ if low == high => 1.0,
            length => length / (high - low),
        };
        self.0.iter().map(measure_overlap).sum::<f64>() / self.0.len() as f64
    }

    /// Returns the part of the rows whose ranges intersect `start` to `end`. One range may stand for several row groups, so
    /// at least one counts.
    pub fn measure_intersecting_groups(&self, (start, end): (f64, f64)) -> f64 {
        self.0.iter().filter(|(low, high)| *low <= end && start <= *high).count().max(1) as f64
            / self.0.len() as f64
    }

    /// Returns random values, if `data_type` is an integer, date or timestamp type.
    pub fn draw_values(&self, data_type: &DataType) -> Option<ArrayRef> {
        let draw_value = |index: usize| {
            let (low, high) = self.0[index * self.0.len() / DRAWN_VALUE_COUNT];
            let position = mix(index as u64) as f64 / u64::MAX as f64;
            Scalar::Integer(((low + position * (high - low + 1.0)).floor().min(high) as i64).into())
        };
        (data_type.is_integer() || matches!(data_type, DataType::Date32 | DataType::Timestamp(..)))
            .then(|| build_array(&Vec::from_iter((0..DRAWN_VALUE_COUNT).map(draw_value)), data_type).ok())?
    }
}
