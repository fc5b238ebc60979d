//! Functions with which the planner divides the values of a key into ranges. SQL cannot call them.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use plimsoll_page::{Column, StringsBuilder, match_physical_type};
use plimsoll_protocol::{Result, bail};

use super::Type::{Bigint, Bytes, FirstArgument, Float, Integer, Numeric, Text};
use super::{Overload, define_decimal, define_integer, define_vectorized};
use crate::element::Halves;
use crate::kernels::comparison::get_float_key;
use crate::operand::Call;
use crate::types::{MAX_PRECISION, get_scale};
use crate::values::decimal::Decimal;

const MAX_LEVEL: i32 = 127;
/// The bytes of a string that decide its bucket. Digits give 1,000 buckets.
const HEAD_BYTES: usize = 3;
/// The leading bits of an encoded `numeric` that tell about as much as the sign and exponent of a float.
const NUMERIC_EXPONENT_BITS: u32 = 16;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("get_bucket", &[Integer, Float, FirstArgument], Bigint, compute_buckets)
        .mark_infallible(),
    define_vectorized("get_cell_level", &[FirstArgument, FirstArgument], Integer, compute_levels)
        .mark_infallible(),
    define_vectorized("get_cell", &[Integer, FirstArgument, Bigint], Bigint, compute_cells).mark_infallible(),
    define_vectorized("floor_to_cell", &[Integer, FirstArgument], Numeric, compute_cell_starts)
        .mark_infallible(),
    // The leading bytes as a number, which never decreases as the text increases.
    define_decimal("get_text_prefix", &[Text], |row| {
        let mut bytes = [0; size_of::<i128>()];
        bytes[1..].iter_mut().zip(row.get_bytes(0)).for_each(|(target, source)| *target = *source);
        Ok(Decimal::new(i128::from_be_bytes(bytes), 0))
    })
    .mark_infallible(),
    // Rounds to the result's scale, and saturates. The result never decreases as the value increases.
    define_decimal("approximate_numeric", &[Numeric], |row| {
        let (value, scale) = (row.get_numeric(0), get_scale(row.result_type));
        let limit = i128::from(value.get_sign()) * (10i128.pow(MAX_PRECISION.into()) - 1);
        Ok(Decimal::new(value.round(scale.into()).to_small().map_or(limit, |(unscaled, _)| unscaled), scale))
    })
    .mark_infallible(),
    define_integer("measure_common_prefix", &[Text, Text], |row| {
        Ok(row.get_bytes(0).iter().zip(row.get_bytes(1)).take_while(|(left, right)| left == right).count()
            as i64)
    })
    .mark_infallible(),
    define_vectorized("get_text_head", &[Integer, Text], Bytes, compute_heads).mark_infallible(),
];

/// Maps the stored values of the third argument to integers that never decrease as the values increase. The
/// constants before it are a bit count and an origin: a bucket is that many leading mantissa bits, and the
/// exponent, of the distance from the origin. That of a string or a per-value `numeric` is its leading bits.
fn compute_buckets(call: &Call) -> Result<ArrayRef> {
    let bit_count = call.arguments[0].get_values::<u32>()[0];
    let shift = f64::MANTISSA_DIGITS - 1 - bit_count;
    let map_leading_bits = |count: u32| {
        call.map_total(|view: Halves| i64::from(((view.low >> 32) as u32).swap_bytes() >> (32 - count)))
    };
    let origin = call.arguments[1].get_values::<f64>()[0];
    let get_bucket = |value: f64| get_float_key(value - origin) >> shift;
    match call.arguments[2].get_type() {
        DataType::Float32 => call.map_total(|value: f32| get_bucket(value.into())),
        DataType::Float64 => call.map_total(get_bucket),
        DataType::Struct(_) => map_leading_bits(NUMERIC_EXPONENT_BITS + bit_count),
        other => match_physical_type!(other,
            Native => call.map_total(|value: Native| get_bucket(value as f64)),
            _ => map_leading_bits(8 * HEAD_BYTES as u32),
        ),
    }
}

/// Takes the length of a prefix and a text that has it, and returns the next bytes.
fn compute_heads(call: &Call) -> Result<ArrayRef> {
    let (lengths, texts) = (&call.arguments[0], &call.arguments[1]);
    let (prefix_lengths, strings) = (lengths.get_values::<u32>(), texts.array.as_string_view());
    let mut builder = StringsBuilder::with_capacity(call.row_count);
    for row in 0..call.row_count {
        let bytes = strings.value(texts.get_index(row)).as_bytes();
        let rest = bytes.get(prefix_lengths[lengths.get_index(row)] as usize..).unwrap_or_default();
        builder.push_prefix(rest, rest.len().min(HEAD_BYTES));
    }
    Ok(Column { values: builder.finish(), nulls: call.combine_nulls() }.into_array(call.data_type))
}

/// Returns the bit length of the difference between two stored values, or 0 if the second is not larger.
fn compute_levels(call: &Call) -> Result<ArrayRef> {
    let get_level =
        |low: i128, high: i128| (128 - high.max(low).abs_diff(low).leading_zeros() as i32).min(MAX_LEVEL);
    match_physical_type!(call.arguments[0].get_type(),
        Native => call.map_binary_exact(|low: Native, high: Native| Ok(get_level(widen(low), widen(high)))),
        _ => bail!(Internal, "strings have no cells"),
    )
}

/// Takes a level, a value and a constant offset. The result has the level in its low bits, and above them the
/// offset plus the stored value divided by 2^level.
fn compute_cells(call: &Call) -> Result<ArrayRef> {
    let offset = call.arguments[2].get_values::<i64>()[0];
    let get_cell = |level: i32, value: i128| {
        ((value >> (level & MAX_LEVEL)) as i64).wrapping_add(offset) << MAX_LEVEL.count_ones()
            | i64::from(level)
    };
    match_physical_type!(call.arguments[1].get_type(),
        Native => call.map_binary(
            |level, value: Native| (get_cell(level, widen(value)), true),
            |level, value| Ok(get_cell(level, widen(value))),
        ),
        _ => bail!(Internal, "strings have no cells"),
    )
}

/// Takes a level and a value, and rounds the stored value down to a multiple of 2^level.
fn compute_cell_starts(call: &Call) -> Result<ArrayRef> {
    match_physical_type!(call.arguments[1].get_type(),
        Native => call.map_binary_exact(|level: i32, value: Native| Ok(widen(value) & -1 << (level & MAX_LEVEL))),
        _ => bail!(Internal, "strings have no cells"),
    )
}

fn widen(value: impl Into<i128>) -> i128 {
    value.into()
}
