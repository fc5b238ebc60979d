//! Functions with which the planner divides the values of a key into ranges. SQL cannot call them.

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::DataType;
use plimsoll_page::{Column, StringsBuilder, match_physical_type};
use plimsoll_protocol::{Result, bail};

use super::Type::{Bigint, Bytes, FirstArgument, Float, Integer, Text};
use super::{Overload, define_integer, define_vectorized};
use crate::element::Halves;
use crate::kernels::comparison::get_float_key;
use crate::operand::Call;

const MAX_LEVEL: i32 = 127;
/// The bytes of a string that decide its bucket. Digits give 1,000 buckets.
const HEAD_BYTES: usize = 3;

pub(super) const OVERLOADS: &[Overload] = &[
    define_vectorized("get_bucket", &[Integer, Float, FirstArgument], Bigint, compute_buckets)
        .mark_infallible(),
    define_vectorized("get_cell_level", &[FirstArgument, FirstArgument], Integer, compute_levels)
        .mark_infallible(),
    define_vectorized("get_cell", &[Integer, FirstArgument, Bigint], Bigint, compute_cells).mark_infallible(),
    define_integer("measure_common_prefix", &[Text, Text], |row| {
        Ok(row.get_bytes(0).iter().zip(row.get_bytes(1)).take_while(|(left, right)| left == right).count()
            as i64)
    })
    .mark_infallible(),
    define_vectorized("get_text_head", &[Integer, Text], Bytes, compute_heads).mark_infallible(),
];

/// Maps the stored values of the third argument to integers that never decrease as the values increase. The
/// constants before it are a bit count and an origin: a bucket is that many leading mantissa bits, and the
/// exponent, of the distance from the origin. That of a string is its leading bytes.
fn compute_buckets(call: &Call) -> Result<ArrayRef> {
    let shift = f64::MANTISSA_DIGITS - 1 - call.arguments[0].get_values::<u32>()[0];
    let origin = call.arguments[1].get_values::<f64>()[0];
    let get_bucket = |value: f64| get_float_key(value - origin) >> shift;
    match call.arguments[2].get_type() {
        DataType::Float32 => call.map_total(|value: f32| get_bucket(value.into())),
        DataType::Float64 => call.map_total(get_bucket),
        other => match_physical_type!(other,
            Native => call.map_total(|value: Native| get_bucket(value as f64)),
            _ => call.map_total(|view: Halves| i64::from(((view.low >> 32) as u32).swap_bytes() >> (32 - 8 * HEAD_BYTES))),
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

fn widen(value: impl Into<i128>) -> i128 {
    value.into()
}
