//! Sums, averages and variances of integers and `numeric`s.
//!
//! Wherever a term's digits have a static bound, it is summed in 128-bit states: whole if no partial sum can overflow, and
//! otherwise as 64-bit words. Only the other terms need the slower state of a per-value `numeric`.

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use plimsoll_expr::{get_exact_digits, is_exact_number};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{
    Function, build_numeric_type, build_scaled_numeric_type, get_static_scale, is_numeric_type,
};
use plimsoll_protocol::plan::AggregateFunction::{Count, Max, NumericSum, Sum};

use super::aggregate::Accumulate;
use crate::expression::{build_bigint, build_boolean, build_cast, build_named_call, get_call};
use crate::relation::{ColumnTypes, Expr, Relation};
use crate::scale_separation::separate_scale;
use crate::simplify::simplify_expr;

/// Any 10^13 values of this many digits add up without overflow, in any order.
const MAX_UNSPLIT_DIGITS: u8 = 25;
/// The digits of a 64-bit word, and so of a row count.
const WORD_DIGITS: u8 = 19;
/// The square of a value with more decimals exceeds the scale of a `numeric`.
const MAX_SQUARED_SCALE: i32 = 1000;

fn get_precision(data_type: &DataType) -> Option<u8> {
    get_exact_digits(data_type).map(|(digits, scale)| (digits + i32::from(scale)) as u8)
}

/// Returns the type of the sum of an integer or `numeric` type.
pub fn derive_sum_type(term_type: &DataType) -> DataType {
    match (get_precision(term_type), get_static_scale(term_type)) {
        _ if matches!(term_type, DataType::Int16 | DataType::Int32) => DataType::Int64,
        (Some(precision @ ..=MAX_UNSPLIT_DIGITS), Some(scale)) => {
            DataType::Decimal128(DECIMAL128_MAX_PRECISION.min(precision + WORD_DIGITS), scale as i8)
        }
        (_, scale) => scale.map_or_else(build_numeric_type, build_scaled_numeric_type),
    }
}

/// Returns an equivalent of the deterministic `term` for [`compose_sum`]. The parts that several primitive aggregates
/// read become columns of `input`.
pub fn prepare_term(term: Expr, types: &mut ColumnTypes, input: &mut Relation) -> Expr {
    let data_type = term.get_type(types);
    if let Some(operand) = get_padded_operand(&term, types) {
        build_cast(prepare_term(operand.clone(), types, input), &data_type, types)
    } else if data_type == build_numeric_type()
        && let Some(parts) = separate_scale(&term, types)
    {
        let [value, scale] = parts.map(|part| simplify_expr(part, types));
        build_named_call("set_scale", [prepare_term(value, types, input), scale], data_type)
    } else if let Some(factors) = get_wide_factors(&term, types) {
        let columns = types.compute_columns(input, factors.into());
        Expr::build_call(Function::Multiply, columns.into_iter().map(Expr::Column).collect(), data_type)
    } else if get_precision(&data_type) > Some(MAX_UNSPLIT_DIGITS) {
        Expr::Column(types.compute_column(input, term))
    } else {
        term
    }
}

/// Returns the operand of `term`, if that is a cast to a per-value `numeric` that only appends zeros.
fn get_padded_operand<'a>(term: &'a Expr, types: &[DataType]) -> Option<&'a Expr> {
    let (Function::Cast, [operand]) = get_call(term)? else { return None };
    let target = term.get_type(types);
    let is_scaled = is_numeric_type(&target) && get_static_scale(&target).is_some();
    let pads = |source: DataType| {
        is_exact_number(&source)
            && get_static_scale(&source).is_some_and(|scale| Some(scale) <= get_static_scale(&target))
    };
    (is_scaled && pads(operand.get_type(types))).then_some(operand)
}

/// Returns the factors of `term`, if they are decimals and their product is none.
fn get_wide_factors<'a>(term: &'a Expr, types: &[DataType]) -> Option<&'a [Expr]> {
    let (Function::Multiply, factors) = get_call(term)? else { return None };
    let are_decimals = factors.iter().all(|factor| factor.get_type(types).is_decimal());
    (are_decimals && is_numeric_type(&term.get_type(types))).then_some(factors)
}

/// Returns the sum of `term`, as a `numeric` of either representation.
pub fn compose_sum(term: &Expr, types: &mut ColumnTypes, accumulate: &mut Accumulate) -> Expr {
    let term_type = term.get_type(types);
    let list_indexes = |precision: u8| (0..precision.div_ceil(WORD_DIGITS).into()).map(build_bigint);
    let words = match (get_call(term), get_precision(&term_type)) {
        (Some((Function::Named(name), [value, scale])), _) if name == "set_scale" => {
            let arguments =
                [compose_sum(value, types, accumulate), accumulate(types, Max, Some(scale.clone()))];
            return build_named_call(name, arguments, term_type);
        }
        _ if let Some(operand) = get_padded_operand(term, types) => {
            return build_cast(compose_sum(operand, types, accumulate), &term_type, types);
        }
        _ if let Some(factors) = get_wide_factors(term, types) => {
            let precision = factors.iter().filter_map(|factor| get_precision(&factor.get_type(types))).sum();
            let get_word =
                |index| build_named_call("get_product_word", [factors, &[index]].concat(), DataType::Int64);
            Vec::from_iter(list_indexes(precision).map(get_word))
        }
        (_, None) => return accumulate(types, NumericSum, Some(term.clone())),
        (_, Some(..=MAX_UNSPLIT_DIGITS)) => return accumulate(types, Sum, Some(term.clone())),
        (_, Some(precision)) => {
            let get_word = |index| build_named_call("get_word", [index, term.clone()], DataType::Int64);
            Vec::from_iter(list_indexes(precision).map(get_word))
        }
    };
    let sums = Vec::from_iter(words.into_iter().map(|word| accumulate(types, Sum, Some(word))));
    build_named_call("join_word_sums", sums, derive_sum_type(&term_type))
}

pub fn compose_average(term: &Expr, types: &mut ColumnTypes, accumulate: &mut Accumulate) -> Result<Expr> {
    let counted = match get_call(term) {
        Some((Function::Named(name), [value, _])) if name == "set_scale" => value,
        _ => term,
    };
    let operands =
        vec![compose_sum(term, types, accumulate), accumulate(types, Count, Some(counted.clone()))];
    plimsoll_expr::Binder::new(types, "UTC").bind_call("/", operands)
}

pub fn compose_exact_variance(
    value: &Expr,
    [is_root, is_sample]: [bool; 2],
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Result<Expr> {
    let binder = plimsoll_expr::Binder::new(types, "UTC");
    let square = match get_static_scale(&value.get_type(types)).is_none_or(|scale| scale > MAX_SQUARED_SCALE)
    {
        true => build_named_call("square_term", [value.clone()], build_numeric_type()),
        false => binder.bind_call("*", vec![binder.cast_to_numeric(value.clone())?; 2])?,
    };
    let arguments = [
        accumulate(types, Count, Some(value.clone())),
        compose_sum(value, types, accumulate),
        compose_sum(&square, types, accumulate),
        build_boolean(is_root),
        build_boolean(is_sample),
    ];
    Ok(build_named_call("finish_exact_variance", arguments, build_numeric_type()))
}
