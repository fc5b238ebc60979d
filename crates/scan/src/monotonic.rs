//! Bounds a function of a column by its values at the column's bounds, if it keeps or reverses their order.

use std::ops::RangeInclusive;

use arrow::datatypes::DataType::{self, Date32, Timestamp};
use plimsoll_expr::{MICROSECONDS_PER_DAY, Zone, evaluate_constant, get_exact_digits};
use plimsoll_protocol::expr::{Expr, Function, Scalar};

use crate::prune::compare_scalars;

/// The days of the years 1000 to 9000. Functions may wrap around far beyond, and other years have another width.
const ORDINARY_DAYS: RangeInclusive<i128> = -354_285..=2_567_655;
/// Two offsets of one time zone differ by less than this.
const TRANSITION_MARGIN_DAYS: i64 = 2;
/// Adding months maps the last four days of a month to one, and a zone's offset may change at either end.
const CALENDAR_MARGIN_DAYS: i64 = 4 + 2 * TRANSITION_MARGIN_DAYS;
const ASCENDING_FIELDS: &[&str] = &["year", "isoyear", "epoch", "decade", "century", "millennium"];
const ASCENDING_TEMPLATES: &[&str] = &["YYYY", "YYYY-MM", "YYYYMM", "YYYY-MM-DD", "YYYYMMDD"];

/// How far apart two operands must be for a function to keep, or always reverse, their order.
enum Margin {
    Days(i64),
    /// None, except near a change of the zone's offset.
    NearTransitions(Zone),
}

/// Returns the index of the only argument of `call` that is not a literal, if the call is monotonic in it. Such
/// a call is NULL exactly if that argument is.
pub fn find_monotonic_operand(call: &Expr, types: &[DataType]) -> Option<usize> {
    let Expr::Call { arguments, .. } = call else { return None };
    let is_constant = |argument: &Expr| matches!(argument, Expr::Literal(value, _) if *value != Scalar::Null);
    let index = arguments.iter().position(|argument| !is_constant(argument))?;
    (arguments[index + 1..].iter().all(is_constant) && find_margin(call, index, types).is_some())
        .then_some(index)
}

/// Returns bounds on `call`, given those of its operand at `index`. An error is left for the scan to raise.
pub fn bound_call(call: &Expr, index: usize, bounds: [Scalar; 2], types: &[DataType]) -> Option<[Scalar; 2]> {
    let margin = find_margin(call, index, types)?;
    let Expr::Call { function, arguments, data_type } = call else { return None };
    let operand_type = arguments[index].get_type(types);
    let evaluate_at = |bound: Scalar, direction: i64| {
        let mut arguments = arguments.clone();
        let operand = widen_bound(bound, &operand_type, &margin, direction)?;
        arguments[index] = Expr::Literal(operand, operand_type.clone());
        evaluate_constant(&Expr::build_call(function.clone(), arguments, data_type.clone())).ok()
    };
    let [min, max] = bounds;
    let (first, second) = (evaluate_at(min, -1)?, evaluate_at(max, 1)?);
    Some(if compare_scalars(&first, &second)?.is_gt() { [second, first] } else { [first, second] })
}

fn widen_bound(bound: Scalar, data_type: &DataType, margin: &Margin, direction: i64) -> Option<Scalar> {
    match (&bound, data_type) {
        (&Scalar::Integer(timestamp), Timestamp(..)) => {
            let is_ordinary = ORDINARY_DAYS.contains(&(timestamp / i128::from(MICROSECONDS_PER_DAY)));
            let timestamp = is_ordinary.then_some(timestamp as i64)?;
            let add_days = |day_count: i64| timestamp + day_count * MICROSECONDS_PER_DAY;
            let day_count = match margin {
                Margin::Days(day_count) => *day_count,
                Margin::NearTransitions(zone) => {
                    let mut nearby = (-2 * TRANSITION_MARGIN_DAYS..=2 * TRANSITION_MARGIN_DAYS).map(add_days);
                    let offset = zone.get_offset_seconds(timestamp);
                    if nearby.all(|other| zone.get_offset_seconds(other) == offset) {
                        0
                    } else {
                        TRANSITION_MARGIN_DAYS
                    }
                }
            };
            Some(Scalar::Integer(add_days(direction * day_count).into()))
        }
        (Scalar::Integer(day), Date32) => ORDINARY_DAYS.contains(day).then_some(bound),
        (Scalar::Float(bits), _) => f64::from_bits(*bits).is_finite().then_some(bound),
        _ => Some(bound),
    }
}

/// The fewest significant digits of a `numeric` quotient.
const MIN_QUOTIENT_DIGITS: i32 = 16;

/// Returns `None` unless `call` is monotonic in its argument at `index`.
fn find_margin(call: &Expr, index: usize, types: &[DataType]) -> Option<Margin> {
    use Function::{Add, Cast, Divide, Multiply, Named, Negate, Subtract};
    let Expr::Call { function, arguments, data_type } = call else { return None };
    let operand_type = &arguments[index].get_type(types);
    let is_exact = |data_type| get_exact_digits(data_type).is_some();
    let has_exact_arguments =
        arguments.iter().all(|argument| get_exact_digits(&argument.get_type(types)).is_some());
    let is_instant = |data_type: &DataType| matches!(data_type, Date32 | Timestamp(..));
    let get_text = |index: usize| match arguments.get(index)? {
        Expr::Literal(Scalar::Text(text), _) => Some(text.as_str()),
        _ => None,
    };
    let find_zone_margin = |index| Zone::parse(get_text(index)?).ok().map(Margin::NearTransitions);
    let is_monotonic = match function {
        Cast => {
            is_exact(operand_type) && data_type.is_numeric()
                || is_instant(operand_type) && is_instant(data_type)
        }
        Add | Subtract if is_instant(operand_type) => match (&arguments[1], operand_type) {
            (Expr::Literal(Scalar::Interval { months, .. }, _), Timestamp(..)) if *months != 0 => {
                return Some(Margin::Days(CALENDAR_MARGIN_DAYS));
            }
            _ => is_instant(data_type) || is_exact(data_type),
        },
        Add | Subtract | Multiply | Negate => has_exact_arguments,
        // The scale of a quotient varies with its magnitude, which can reorder those of dividends with more digits.
        Divide if !data_type.is_integer() => {
            let has_few_digits = |(digits, scale): (i32, i8)| digits + i32::from(scale) < MIN_QUOTIENT_DIGITS;
            index == 0 && has_exact_arguments && get_exact_digits(operand_type).is_some_and(has_few_digits)
        }
        Divide => index == 0 && has_exact_arguments,
        Named(name) => match (name.as_str(), index, operand_type) {
            ("floor" | "ceil" | "round" | "trunc", 0, _) => is_exact(operand_type),
            ("to_timestamp", 0, DataType::Float64) => true,
            ("date_trunc", 1, Timestamp(..)) if arguments.len() == 3 => return find_zone_margin(2),
            ("date_trunc" | "date_bin", 1, Timestamp(..)) => true,
            ("timezone", 1, Timestamp(..)) => return find_zone_margin(0),
            ("timestamptz_pl_interval", 1, Timestamp(..)) => return Some(Margin::Days(CALENDAR_MARGIN_DAYS)),
            ("extract", 1, Date32 | Timestamp(..)) => {
                ASCENDING_FIELDS.contains(&get_text(0)?.to_ascii_lowercase().as_str())
            }
            ("to_char", 0, Timestamp(_, None)) => ASCENDING_TEMPLATES.contains(&get_text(1)?),
            _ => false,
        },
        _ => false,
    };
    is_monotonic.then_some(Margin::Days(0))
}
