//! Which `numeric` expressions have a scale that varies by value in PostgreSQL, and how it is recovered.
//!
//! A column pads each value to the scale of its type, but PostgreSQL's scale decides the value's text and where its quotient is
//! rounded. A [`VariableScale`] depends only on how the expression was computed, so an operand and a column have the same.
//! An expression without one has the scale of its type. That is also the choice wherever a value does not determine its scale.

use std::fmt;

use arrow::datatypes::DataType::{self, *};

use super::resolve_alias;
use crate::types::{get_exact_digits, get_scale};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// A quotient, root or logarithm whose magnitude bounds its scale.
    Quotient,
    /// It was rounded once, at a scale that only its last digits show.
    Rounded,
    /// A cast of a float, which has no trailing zeros.
    Float,
    /// It derives from text or floats. Its text has no padding, but its source may have had trailing zeros.
    Parsed,
    /// A variance or standard deviation of exact numbers. Its range needs a float, whose shortest digits are its value.
    Variance,
}

const ORIGIN_NAMES: [(Origin, &str); 5] = [
    (Origin::Quotient, "quotient"),
    (Origin::Rounded, "rounded"),
    (Origin::Float, "float"),
    (Origin::Parsed, "parsed"),
    (Origin::Variance, "variance"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VariableScale {
    pub(super) origin: Origin,
    /// The largest scale of the operands whose scale does not vary.
    pub(super) min_scale: i8,
}

/// An argument of [`VariableScale::derive`].
pub struct ScaleOperand {
    pub data_type: DataType,
    pub variable_scale: Option<VariableScale>,
    /// The unscaled value, if the argument is a literal number.
    pub literal: Option<i128>,
}

impl ScaleOperand {
    fn get_origin(&self) -> Option<Origin> {
        self.variable_scale.map(|scale| scale.origin)
    }

    fn get_min_scale(&self) -> i8 {
        self.variable_scale.map_or_else(|| get_scale(&self.data_type), |scale| scale.min_scale)
    }

    fn is_rounded(&self) -> bool {
        self.variable_scale.is_some_and(|scale| !scale.is_parsed())
    }

    /// Returns whether division by this operand cannot increase a magnitude.
    fn is_at_least_one(&self) -> bool {
        let scale = get_scale(&self.data_type);
        scale == 0 || self.literal.is_some_and(|value| value.unsigned_abs() >= 10u128.pow(scale as u32))
    }
}

/// Returns whether argument `index` of the conditional `name` is one of its results.
pub(super) fn is_result_argument(name: &str, index: usize, argument_count: usize) -> bool {
    match name {
        "case" | "simple case" => {
            index + 1 == argument_count || index > 0 && (argument_count - index).is_multiple_of(2)
        }
        _ => true,
    }
}

impl VariableScale {
    /// Returns the variable scale of a call of `name`, which is a scalar, aggregate or window function.
    pub fn derive(name: &str, arguments: &[ScaleOperand], result_type: &DataType) -> Option<Self> {
        if let ("variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop", [value]) =
            (name, arguments)
        {
            return get_exact_digits(&value.data_type)
                .map(|_| Self { origin: Origin::Variance, min_scale: 0 });
        }
        let &Decimal128(_, result_scale) = result_type else { return None };
        let derived = match (resolve_alias(name), arguments) {
            ("numeric", [source]) if get_exact_digits(&source.data_type).is_none() => {
                let origin = match source.data_type {
                    Float32 | Float64 => Origin::Float,
                    Utf8View => Origin::Parsed,
                    _ => return None,
                };
                Some(Self { origin, min_scale: 0 })
            }
            ("numeric" | "+" | "-" | "abs" | "min" | "max" | "any_value" | "mode", [value])
            | ("first_value" | "last_value" | "nth_value" | "lag" | "lead", [value, ..])
            | ("nullif" | "percentile_disc", [value, _])
            | ("let", [.., value])
            | ("variable", [_, value]) => value.variable_scale,
            (name @ ("case" | "simple case" | "coalesce" | "greatest" | "least"), _) => {
                let is_result = |&index: &usize| is_result_argument(name, index, arguments.len());
                Self::unify((0..arguments.len()).filter(is_result).map(|index| &arguments[index]))
            }
            ("+" | "-", [left, right]) if left.is_rounded() != right.is_rounded() => {
                let unified = Self::unify(arguments)?;
                Some(Self { origin: Origin::Rounded, ..unified })
            }
            ("+" | "-" | "%" | "sum", _) => Self::derive_parsed(arguments, i8::max),
            ("*", _) => Self::derive_parsed(arguments, i8::saturating_add),
            ("avg", [value]) => {
                Some(Self { origin: Origin::Quotient, min_scale: get_scale(&value.data_type) })
            }
            (name @ ("/" | "sqrt" | "ln" | "log"), _) => Self::derive_quotient(name, arguments),
            _ => None,
        };
        derived.filter(|scale| scale.is_parsed() || scale.min_scale < result_scale)
    }

    /// Returns the variable scale of an expression or column whose each value is that of one of `choices`.
    pub fn unify<'a>(choices: impl IntoIterator<Item = &'a ScaleOperand>) -> Option<Self> {
        let (mut origin, mut min_scale) = (None, 0);
        for choice in choices {
            min_scale = min_scale.max(choice.get_min_scale());
            origin = match (origin, choice.get_origin()) {
                (left, right) if left == right || left.is_none() || right.is_none() => left.or(right),
                (Some(Origin::Float | Origin::Parsed), Some(Origin::Float | Origin::Parsed)) => {
                    Some(Origin::Parsed)
                }
                (Some(Origin::Quotient | Origin::Rounded), Some(Origin::Quotient | Origin::Rounded)) => {
                    Some(Origin::Rounded)
                }
                _ => return None,
            };
        }
        Some(Self { origin: origin?, min_scale })
    }

    fn derive_parsed(arguments: &[ScaleOperand], combine_scales: fn(i8, i8) -> i8) -> Option<Self> {
        Self::unify(arguments).filter(|unified| unified.is_parsed())?;
        let min_scale = arguments.iter().map(ScaleOperand::get_min_scale).fold(0, combine_scales);
        Some(Self { origin: Origin::Parsed, min_scale })
    }

    fn derive_quotient(name: &str, arguments: &[ScaleOperand]) -> Option<Self> {
        let is_bounded = match (name, arguments) {
            ("/", [dividend, divisor]) if dividend.get_origin() == Some(Origin::Quotient) => {
                divisor.variable_scale.is_none() && divisor.is_at_least_one()
            }
            _ => !arguments.iter().any(ScaleOperand::is_rounded),
        };
        let get_min_scale = |argument: &ScaleOperand| match argument.get_origin() {
            Some(Origin::Parsed) => get_scale(&argument.data_type),
            _ => argument.get_min_scale(),
        };
        let min_scale = arguments.iter().map(get_min_scale).max()?;
        Some(Self { origin: if is_bounded { Origin::Quotient } else { Origin::Rounded }, min_scale })
    }

    /// Returns whether the value's text omits the padding of its type.
    pub(super) fn is_parsed(self) -> bool {
        matches!(self.origin, Origin::Float | Origin::Parsed)
    }

    /// Parses the result of `to_string`, which the catalog stores.
    pub fn parse(text: &str) -> Option<Self> {
        let (name, min_scale) = text.split_once(' ')?;
        let (origin, _) = ORIGIN_NAMES.into_iter().find(|(_, known_name)| *known_name == name)?;
        Some(Self { origin, min_scale: min_scale.parse().ok()? })
    }
}

impl fmt::Display for VariableScale {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} {}", ORIGIN_NAMES[self.origin as usize].1, self.min_scale)
    }
}
