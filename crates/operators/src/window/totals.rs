//! Counts and sums over sliding frames. All are exact, so a row that leaves the frame is subtracted.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryViewBuilder, Decimal128Builder, Int64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, Float64Type, i256};
use plimsoll_expr::ExactSum;
use plimsoll_page::{Column, Values, match_values};
use plimsoll_protocol::{Result, error};

use super::spool::{ColumnReader, Loader};

const NON_FINITE_VALUES: [f64; 3] = [f64::INFINITY, f64::NEG_INFINITY, f64::NAN];

#[derive(Clone, Default)]
struct Total {
    valid_count: i64,
    /// Wider than the result, because only the final sum may overflow.
    integer_sum: i256,
    finite_sum: ExactSum,
    /// How often each of [`NON_FINITE_VALUES`] is in the frame.
    non_finite_counts: [i64; 3],
}

/// The total of the most recent frame that was not empty.
#[derive(Clone, Default)]
pub(super) struct SlidingTotal {
    frame: Range<usize>,
    total: Total,
}

impl SlidingTotal {
    pub fn count_values(
        &mut self,
        column: usize,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<ArrayRef> {
        let mut counts = Vec::with_capacity(frames.len());
        let push_count = |total: Option<&Total>| {
            counts.push(total.map_or(0, |total| total.valid_count));
            Ok(())
        };
        self.slide(column, |array| Column::from_array(array), frames, loader, |_, _, _, _| {}, push_count)?;
        Ok(Arc::new(Int64Array::from(counts)))
    }

    pub fn sum_integers(
        &mut self,
        column: usize,
        output_type: &DataType,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<ArrayRef> {
        let add = |total: &mut Total, column: &Column, row: usize, sign: i64| {
            let value = i256::from_i128(match_values!(&column.values, values => widen(values[row]), _ => 0));
            total.integer_sum = if sign > 0 {
                total.integer_sum.wrapping_add(value)
            } else {
                total.integer_sum.wrapping_sub(value)
            };
        };
        let mut sums = Decimal128Builder::with_capacity(frames.len()).with_data_type(output_type.clone());
        let push_sum = |total: Option<&Total>| {
            let narrow = |total: &Total| {
                (total.integer_sum.to_i128())
                    .filter(|&sum| {
                        Decimal128Type::is_valid_decimal_precision(sum, Decimal128Type::MAX_PRECISION)
                    })
                    .ok_or_else(|| error!(NumericOverflow, "the sum of a window frame exceeds 38 digits"))
            };
            sums.append_option(total.map(narrow).transpose()?);
            Ok(())
        };
        self.slide(column, |array| Column::from_array(array), frames, loader, add, push_sum)?;
        Ok(Arc::new(sums.finish()))
    }

    /// Adds floats or serialized [`ExactSum`]s, and returns the latter.
    pub fn sum_floats(
        &mut self,
        column: usize,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<ArrayRef> {
        let convert = |array: &dyn Array| {
            if array.data_type() == &DataType::BinaryView {
                return Column::from_array(array);
            }
            let array = cast(array, &DataType::Float64).expect("floats widen");
            Column::from_array(array.as_primitive::<Float64Type>())
        };
        let add = |total: &mut Total, column: &Column, row: usize, sign: i64| {
            if let Values::Strings(sums) = &column.values {
                assert!(sign > 0, "a frame of serialized sums starts with its partition");
                return total.finite_sum.merge_serialized(sums.get_bytes(row));
            }
            let value =
                f64::from_bits(match_values!(&column.values, bits => widen(bits[row]) as u64, _ => 0));
            match value.is_finite() {
                true => total.finite_sum.add(value * sign as f64),
                false => {
                    total.non_finite_counts[if value.is_nan() { 2 } else { usize::from(value < 0.0) }] += sign
                }
            }
        };
        let (mut sums, mut bytes) = (BinaryViewBuilder::with_capacity(frames.len()), Vec::new());
        let push_sum = |total: Option<&Total>| {
            bytes.clear();
            sums.append_option(total.map(|total| {
                let mut sum = total.finite_sum.clone();
                let present =
                    NON_FINITE_VALUES.iter().zip(total.non_finite_counts).filter(|(_, count)| *count > 0);
                present.for_each(|(&value, _)| sum.add(value));
                sum.serialize(&mut bytes);
                &bytes
            }));
            Ok(())
        };
        self.slide(column, convert, frames, loader, add, push_sum)?;
        Ok(Arc::new(sums.finish()))
    }

    /// Calls `add` with sign 1 or -1 for each value that enters or leaves the frame, and `push_result` with
    /// each frame's total, or with `None` if the frame has no value.
    #[inline]
    fn slide(
        &mut self,
        column: usize,
        convert: fn(&dyn Array) -> Column,
        frames: &[Range<usize>],
        loader: &mut Loader,
        add: impl Fn(&mut Total, &Column, usize, i64),
        mut push_result: impl FnMut(Option<&Total>) -> Result<()>,
    ) -> Result<()> {
        let (mut entering, mut leaving) =
            (ColumnReader::new(column, convert), ColumnReader::new(column, convert));
        let mut update =
            |total: &mut Total, reader: &mut ColumnReader<Column>, positions: Range<usize>, sign| {
                for position in positions {
                    let (values, row) = reader.read(loader, position)?;
                    if values.is_valid(row) {
                        total.valid_count += sign;
                        add(total, values, row, sign);
                    }
                }
                Result::<()>::Ok(())
            };
        for frame in frames {
            if frame.is_empty() {
                push_result(None)?;
                continue;
            }
            if frame.start >= self.frame.end {
                *self = Self { frame: frame.start..frame.start, total: Total::default() };
            }
            update(&mut self.total, &mut entering, self.frame.end..frame.end, 1)?;
            update(&mut self.total, &mut leaving, self.frame.start..frame.start, -1)?;
            self.frame = frame.clone();
            push_result(Some(&self.total).filter(|total| total.valid_count > 0))?;
        }
        Ok(())
    }
}

fn widen(value: impl Into<i128>) -> i128 {
    value.into()
}
