//! Counts and sums over sliding frames. All are exact, so a row that leaves the frame is subtracted.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryViewBuilder, Decimal128Builder, Int64Array, NullBufferBuilder,
};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, Float64Type, i256};
use plimsoll_expr::{ExactSum, Numeric, is_negative_zero};
use plimsoll_page::{Column, StringsBuilder, Values, match_values};
use plimsoll_protocol::{Result, error};

use super::spool::{ColumnReader, Loader};

const NON_FINITE_VALUES: [f64; 3] = [f64::INFINITY, f64::NEG_INFINITY, f64::NAN];

#[derive(Clone, Default)]
struct Total {
    valid_count: i64,
    /// Wider than the result, because only the final sum may overflow.
    integer_sum: i256,
    float_sum: ExactSum,
    negative_zero_count: i64,
    numeric_sum: Numeric,
    /// How many terms of `numeric_sum` have its scale.
    max_scale_count: i64,
    /// How often each of [`NON_FINITE_VALUES`] is in the frame.
    non_finite_counts: [i64; 3],
}

impl Total {
    fn add_non_finite(&mut self, value: f64, sign: i64) {
        self.non_finite_counts[if value.is_nan() { 2 } else { usize::from(value < 0.0) }] += sign;
    }

    fn list_non_finite_values(&self) -> impl Iterator<Item = f64> {
        let counts = NON_FINITE_VALUES.into_iter().zip(self.non_finite_counts);
        counts.filter_map(|(value, count)| (count > 0).then_some(value))
    }

    fn add_numeric(&mut self, value: &Numeric, sign: i64) {
        if !value.is_finite() {
            return self.add_non_finite(value.to_float(), sign);
        }
        match value.get_scale().cmp(&self.numeric_sum.get_scale()) {
            Ordering::Greater => self.max_scale_count = 1,
            Ordering::Equal => self.max_scale_count += sign,
            Ordering::Less => {}
        }
        self.numeric_sum =
            if sign > 0 { self.numeric_sum.add(value) } else { self.numeric_sum.subtract(value) };
    }

    /// Whether `numeric_sum` has the scale of terms that have all left the frame.
    fn has_stale_scale(&self) -> bool {
        self.max_scale_count == 0 && self.numeric_sum.get_scale() > Some(0)
    }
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

    pub fn sum_numerics(
        &mut self,
        column: usize,
        output_type: &DataType,
        frames: &[Range<usize>],
        loader: &mut Loader,
    ) -> Result<ArrayRef> {
        let add = |total: &mut Total, column: &Column, row: usize, sign: i64| {
            let Values::Strings(terms) = &column.values else {
                panic!("NumericSum needs a per-value numeric")
            };
            total.add_numeric(&Numeric::decode(terms.get_bytes(row)), sign);
        };
        let (mut sums, mut bytes) = (StringsBuilder::with_capacity(frames.len()), Vec::new());
        let mut nulls = NullBufferBuilder::new(frames.len());
        let push_sum = |total: Option<&Total>| {
            bytes.clear();
            if let Some(total) = total {
                match total.list_non_finite_values().reduce(|sum, value| sum + value) {
                    Some(sum) => Numeric::from_float(sum).encode(&mut bytes)?,
                    None => total.numeric_sum.encode(&mut bytes)?,
                }
            }
            sums.push(&bytes);
            nulls.append(total.is_some());
            Ok(())
        };
        self.slide(column, |array| Column::from_array(array), frames, loader, add, push_sum)?;
        Ok(Column { values: sums.finish(), nulls: nulls.finish() }.into_array(output_type))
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
                return total.float_sum.merge_serialized(sums.get_bytes(row));
            }
            let value =
                f64::from_bits(match_values!(&column.values, bits => widen(bits[row]) as u64, _ => 0));
            match value.is_finite() {
                true if is_negative_zero(value) => total.negative_zero_count += sign,
                true => total.float_sum.add(value * sign as f64),
                false => total.add_non_finite(value, sign),
            }
        };
        let (mut sums, mut bytes) = (BinaryViewBuilder::with_capacity(frames.len()), Vec::new());
        let push_sum = |total: Option<&Total>| {
            bytes.clear();
            sums.append_option(total.map(|total| {
                // Terms that have left the frame cancel to +0 in `float_sum`.
                let is_negative_zero = total.negative_zero_count == total.valid_count;
                let mut sum = if is_negative_zero { ExactSum::default() } else { total.float_sum.clone() };
                total.list_non_finite_values().for_each(|value| sum.add(value));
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
            if self.total.has_stale_scale() {
                self.total = Total::default();
                update(&mut self.total, &mut entering, frame.clone(), 1)?;
            }
            self.frame = frame.clone();
            push_result(Some(&self.total).filter(|total| total.valid_count > 0))?;
        }
        Ok(())
    }
}

fn widen(value: impl Into<i128>) -> i128 {
    value.into()
}
