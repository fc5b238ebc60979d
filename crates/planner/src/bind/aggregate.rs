//! SQL's aggregate functions, each as an expression over primitive aggregates.

use arrow::datatypes::DataType;
use datafusion::logical_expr as logical;
use plimsoll_expr::{Forms, get_exact_digits, is_deterministic};
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::regression::{PAIR_AGGREGATES, compose_pair_aggregate};
use super::{Binder, Scope};
use crate::expression::{
    build_bigint, build_boolean, build_cast, build_conditional, build_named_call, get_call,
};
use crate::guard::build_truth_test;
use crate::relation::{ColumnId, ColumnTypes, Expr, Relation};
use crate::simplify::remove_widening_cast;

/// Any 10^13 values of this many digits add up without overflow, in any order.
const MAX_UNSPLIT_DIGITS: i32 = 25;
/// The square of a value of this many digits is a decimal too.
const MAX_SQUARED_DIGITS: i32 = 19;

/// Returns the result of a primitive aggregate over an argument, or over all rows.
pub type Accumulate<'a> = dyn FnMut(&mut ColumnTypes, AggregateFunction, Option<Expr>) -> Expr + 'a;

/// Whether DISTINCT cannot change the result of the aggregate `name`.
pub fn ignores_duplicates(name: &str) -> bool {
    matches!(name, "min" | "max" | "bool_and" | "every" | "bool_or" | "any_value")
}

/// Returns the value by which the aggregate `name` removes duplicates.
pub fn get_distinct_argument(name: &str, arguments: &[Expr]) -> Result<Expr> {
    match arguments {
        [] => Ok(build_boolean(true)),
        [argument] => Ok(split_underflow_flag(argument).0),
        _ => bail!(Unsupported, "DISTINCT is not supported in {name} with several arguments"),
    }
}

impl Binder<'_> {
    /// Returns the aggregate's arguments, which are NULL where its FILTER rejects the row. Counting rows needs none.
    /// A term of a sum that can underflow is wrapped in `with_underflow_flag`.
    pub(super) fn bind_aggregate_arguments(
        &mut self,
        name: &str,
        arguments: &[logical::Expr],
        filter: Option<&logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<Expr>> {
        let filter = filter.map(|filter| self.bind_aggregate_filter(filter, scope, input)).transpose()?;
        self.bind_filtered_arguments(name, arguments, filter, scope, input)
    }

    /// Returns a predicate that has the same value wherever it is repeated.
    pub(super) fn bind_aggregate_filter(
        &mut self,
        filter: &logical::Expr,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Expr> {
        let filter = self.bind_predicate(filter, scope, &mut [input])?;
        Ok(if is_deterministic(&filter) {
            filter
        } else {
            Expr::Column(self.types.compute_column(input, filter))
        })
    }

    /// Like [`Self::bind_aggregate_arguments`], with the result of [`Self::bind_aggregate_filter`].
    pub(super) fn bind_filtered_arguments(
        &mut self,
        name: &str,
        arguments: &[logical::Expr],
        filter: Option<Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<Expr>> {
        self.guard.extend(filter.clone().map(build_truth_test));
        let arguments: Vec<Forms<ColumnId>> = match arguments {
            [] => vec![build_boolean(true).into()],
            #[expect(deprecated, reason = "DataFusion can still represent count(*) this way")]
            [logical::Expr::Wildcard { .. }] => vec![build_boolean(true).into()],
            _ => arguments
                .iter()
                .map(|argument| self.bind_forms(argument, scope, &mut [input]))
                .collect::<Result<_>>()?,
        };
        self.guard.clear();
        if name == "count"
            && filter.is_none()
            && matches!(&arguments[..], [value] if is_non_null_literal(&value.fixed))
        {
            return Ok(vec![]);
        }
        let convert = |forms: Forms<ColumnId>| {
            let wide = forms
                .get_wide_expr()
                .filter(|_| matches!(name, "sum" | "avg") && can_round_term(&forms.fixed));
            let wide = wide.cloned().map(|mut wide| {
                if let Some(filter) = &filter {
                    wide = build_conditional(filter.clone(), wide, &self.types);
                }
                Expr::Column(self.types.compute_column(input, wide))
            });
            let mut argument = match &wide {
                Some(wide) => {
                    build_named_call("wide_to_term", [wide.clone()], forms.fixed.get_type(&self.types))
                }
                None => forms.fixed,
            };
            if matches!(name, "sum" | "avg" | "count") {
                argument = remove_widening_cast(&argument, &self.types).clone();
            }
            if !matches!(name, "count" | "min" | "max" | "any_value") {
                plimsoll_expr::relax_operand_cast(&mut argument);
            }
            if let Some(filter) = &filter {
                argument = build_conditional(filter.clone(), argument, &self.types);
            }
            // Several primitive aggregates may read the argument, which must be computed once if it is volatile.
            let is_split = get_exact_digits(&argument.get_type(&self.types))
                .is_some_and(|(digits, scale)| digits + i32::from(scale) > MAX_UNSPLIT_DIGITS);
            if !is_deterministic(&argument)
                || is_split && matches!(name, "sum" | "avg")
                || PAIR_AGGREGATES.contains(&name)
            {
                argument = Expr::Column(self.types.compute_column(input, argument));
            }
            let Some(wide) = wide else { return argument };
            let data_type = argument.get_type(&self.types);
            let is_underflow = build_named_call("is_underflow", [wide, argument.clone()], DataType::Boolean);
            build_named_call("with_underflow_flag", [argument, is_underflow], data_type)
        };
        Ok(arguments.into_iter().map(convert).collect())
    }
}

/// Whether `term` is a rounded product or is converted from a wide form, and so is not vectorized in any case.
fn can_round_term(term: &Expr) -> bool {
    matches!(
        term,
        Expr::Call {
            function: Function::Multiply | Function::Named(_),
            data_type: DataType::Decimal128(..),
            ..
        }
    )
}

/// Returns the value of an aggregate's `argument` and, if it can underflow, whether it did.
fn split_underflow_flag(argument: &Expr) -> (Expr, Option<Expr>) {
    match get_call(argument) {
        Some((Function::Named(name), [value, is_underflow])) if name == "with_underflow_flag" => {
            (value.clone(), Some(is_underflow.clone()))
        }
        _ => (argument.clone(), None),
    }
}

fn is_non_null_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(value, _) if *value != Scalar::Null)
}

/// Returns the expression for the aggregate `name` over `arguments`.
pub fn compose_aggregate(
    name: &str,
    arguments: &[Expr],
    result_type: &DataType,
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Result<Expr> {
    use AggregateFunction::{Count, ExactFloatSum, Max, Min, Sum};
    let (value, is_underflow) = match arguments {
        [] => return Ok(accumulate(types, Count, None)),
        [value] => split_underflow_flag(value),
        [y, x] if PAIR_AGGREGATES.contains(&name) => {
            return compose_pair_aggregate(name, [y, x], types, accumulate);
        }
        _ => bail!(
            Unsupported,
            "aggregate function {name} with {} arguments is not supported",
            arguments.len()
        ),
    };
    if matches!((name, result_type), ("sum" | "avg", DataType::Interval(_))) {
        return compose_interval_aggregate(value, name == "avg", types, accumulate);
    }
    if let ("sum" | "avg", Some(digits)) = (name, get_exact_digits(&value.get_type(types))) {
        let terms = split_wide_decimal(value.clone(), digits.0 + i32::from(digits.1)).into_iter();
        let mut sums: Vec<_> = terms.map(|term| accumulate(types, Sum, Some(term))).collect();
        let sum_type = DataType::Decimal128(38, digits.1);
        let mut sum = match sums.len() {
            1 => sums.remove(0),
            _ => build_named_call("join_word_sums", sums, sum_type.clone()),
        };
        if let Some(is_underflow) = is_underflow {
            sum = build_named_call(
                "check_sum_underflow",
                [sum, accumulate(types, Max, Some(is_underflow))],
                sum_type,
            );
        }
        return Ok(match name {
            "sum" => build_cast(sum, result_type, types),
            _ => build_named_call(
                "divide_sum",
                [sum, accumulate(types, Count, Some(value))],
                result_type.clone(),
            ),
        });
    }
    let float = build_cast(value.clone(), &DataType::Float64, types);
    let mut apply = |function, argument: &Expr| accumulate(types, function, Some(argument.clone()));
    let result = match name {
        "count" => apply(Count, &value),
        "min" | "bool_and" | "every" | "any_value" => apply(Min, &value),
        "max" | "bool_or" => apply(Max, &value),
        "sum" => build_named_call("finish_float_sum", [apply(ExactFloatSum, &float)], DataType::Float64),
        "avg" => build_named_call(
            "finish_float_avg",
            [apply(ExactFloatSum, &float), apply(Count, &value)],
            DataType::Float64,
        ),
        "variance" | "var_samp" | "var_pop" | "stddev" | "stddev_samp" | "stddev_pop" => {
            compose_variance(name, &value, types, accumulate)
        }
        _ => bail!(Unsupported, "aggregate function {name} is not supported"),
    };
    Ok(build_cast(result, result_type, types))
}

/// Returns the terms to sum for `value`: itself or, if a partial sum could overflow, its high and low words.
/// Only the total then decides whether a sum overflows.
fn split_wide_decimal(value: Expr, digit_count: i32) -> Vec<Expr> {
    if digit_count <= MAX_UNSPLIT_DIGITS { vec![value] } else { split_into_words(&value).into() }
}

fn split_into_words(value: &Expr) -> [Expr; 2] {
    ["get_high_word", "get_low_word"].map(|name| build_named_call(name, [value.clone()], DataType::Int64))
}

/// Returns two floats that add up to the exact product of `factors`.
pub fn split_product(factors: [&Expr; 2]) -> [Expr; 2] {
    ["product_high", "product_low"]
        .map(|name| build_named_call(name, factors.map(Expr::clone), DataType::Float64))
}

/// Computes the variance or standard deviation `name` from exact sums, so that it depends on neither the order nor the split of the rows.
fn compose_variance(name: &str, value: &Expr, types: &mut ColumnTypes, accumulate: &mut Accumulate) -> Expr {
    let mut arguments = vec![accumulate(types, AggregateFunction::Count, Some(value.clone()))];
    let (is_root, is_sample) = (name.starts_with("stddev"), !name.ends_with("_pop"));
    let exact_digits = get_exact_digits(&value.get_type(types));
    let (name, function, terms) = match exact_digits {
        Some((digits, scale)) if digits + i32::from(scale) > MAX_SQUARED_DIGITS => {
            let get_word = |index| {
                build_named_call(
                    "get_square_word",
                    [value.clone(), build_bigint(index)],
                    DataType::Decimal128(20, 0),
                )
            };
            let terms = split_into_words(value).into_iter().chain([3, 2, 1, 0].map(get_word));
            arguments.push(build_bigint(scale.into()));
            ("finish_split_variance", AggregateFunction::Sum, terms.collect())
        }
        Some((digits, scale)) => {
            let square = Expr::build_call(
                Function::Multiply,
                vec![value.clone(); 2],
                DataType::Decimal128(38, 2 * scale),
            );
            let terms =
                [vec![value.clone()], split_wide_decimal(square, 2 * (digits + i32::from(scale)))].concat();
            ("finish_decimal_variance", AggregateFunction::Sum, terms)
        }
        _ => {
            let float = build_cast(value.clone(), &DataType::Float64, types);
            let [high, low] = split_product([&float, &float]);
            ("finish_variance", AggregateFunction::ExactFloatSum, vec![float, high, low])
        }
    };
    arguments.extend(terms.into_iter().map(|term| accumulate(types, function, Some(term))));
    arguments.extend(exact_digits.map(|_| build_boolean(is_root)));
    arguments.push(build_boolean(is_sample));
    let result = build_named_call(name, arguments, DataType::Float64);
    match exact_digits {
        None if is_root => build_named_call("sqrt", [result], DataType::Float64),
        _ => result,
    }
}

/// Sums the months, days and microseconds of intervals separately, as PostgreSQL does.
fn compose_interval_aggregate(
    value: Expr,
    is_average: bool,
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Result<Expr> {
    let sum_field = |name| {
        let field = build_named_call(name, [value.clone()], DataType::Int64);
        accumulate(types, AggregateFunction::Sum, Some(field))
    };
    let fields = ["get_interval_months", "get_interval_days", "get_interval_microseconds"].map(sum_field);
    let sum = build_named_call("build_interval", fields, value.get_type(types));
    if !is_average {
        return Ok(sum);
    }
    let count = accumulate(types, AggregateFunction::Count, Some(value));
    plimsoll_expr::Binder::new(types, "UTC").bind_call("/", vec![sum, count])
}
