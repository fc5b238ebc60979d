//! SQL's aggregate functions, each as an expression over primitive aggregates.

use arrow::datatypes::DataType;
use datafusion::logical_expr as logical;
use plimsoll_expr::{is_deterministic, is_exact_number};
use plimsoll_protocol::expr::{Scalar, get_static_scale};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::exact_aggregate::{compose_average, compose_exact_variance, compose_sum, prepare_term};
use super::regression::{PAIR_AGGREGATES, compose_pair_aggregate};
use super::{Binder, Scope};
use crate::expression::{build_boolean, build_cast, build_conditional, build_named_call};
use crate::guard::build_truth_test;
use crate::relation::{ColumnTypes, Expr, Relation};
use crate::simplify::remove_widening_cast;

pub const VARIANCE_AGGREGATES: &[&str] =
    &["stddev", "stddev_pop", "stddev_samp", "var_pop", "var_samp", "variance"];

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
        [argument] => Ok(argument.clone()),
        _ => bail!(Unsupported, "DISTINCT is not supported in {name} with several arguments"),
    }
}

impl Binder<'_> {
    /// Returns the aggregate's arguments, which are NULL where its FILTER rejects the row. Counting rows needs none.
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
        let arguments: Vec<Expr> = match arguments {
            [] => vec![build_boolean(true)],
            #[expect(deprecated, reason = "DataFusion can still represent count(*) this way")]
            [logical::Expr::Wildcard { .. }] => vec![build_boolean(true)],
            _ => arguments
                .iter()
                .map(|argument| self.bind_expr(argument, scope, &mut [input]))
                .collect::<Result<_>>()?,
        };
        self.guard.clear();
        if name == "count"
            && filter.is_none()
            && matches!(&arguments[..], [value] if is_non_null_literal(value))
        {
            return Ok(vec![]);
        }
        let convert = |mut argument: Expr| {
            // The scale of the terms decides the digit at which an average is rounded.
            let narrow = remove_widening_cast(&argument, &self.types);
            let get_scale = |term: &Expr| get_static_scale(&term.get_type(&self.types));
            if matches!(name, "sum" | "count") || name == "avg" && get_scale(narrow) == get_scale(&argument) {
                argument = narrow.clone();
            }
            if let Some(filter) = &filter {
                argument = build_conditional(filter.clone(), argument, &self.types);
            }
            // Several primitive aggregates may read the argument, which must be computed once if it is volatile.
            if !is_deterministic(&argument)
                || PAIR_AGGREGATES.contains(&name)
                || VARIANCE_AGGREGATES.contains(&name)
            {
                return Expr::Column(self.types.compute_column(input, argument));
            }
            if matches!(name, "sum" | "avg") {
                prepare_term(argument, &mut self.types, input)
            } else {
                argument
            }
        };
        Ok(arguments.into_iter().map(convert).collect())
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
    use AggregateFunction::{Count, ExactFloatSum, Max, Min};
    let value = match arguments {
        [] => return Ok(accumulate(types, Count, None)),
        [value] => value.clone(),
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
    let is_exact = is_exact_number(&value.get_type(types));
    let float = build_cast(value.clone(), &DataType::Float64, types);
    let mut apply = |function, argument: &Expr| accumulate(types, function, Some(argument.clone()));
    let result = match name {
        "count" => apply(Count, &value),
        "min" | "bool_and" | "every" | "any_value" => apply(Min, &value),
        "max" | "bool_or" => apply(Max, &value),
        "sum" if is_exact => compose_sum(&value, types, accumulate),
        "avg" if is_exact => compose_average(&value, types, accumulate)?,
        "sum" => build_named_call("finish_float_sum", [apply(ExactFloatSum, &float)], DataType::Float64),
        "avg" => build_named_call(
            "finish_float_avg",
            [apply(ExactFloatSum, &float), apply(Count, &value)],
            DataType::Float64,
        ),
        _ if VARIANCE_AGGREGATES.contains(&name) => {
            let options = [name.starts_with("stddev"), !name.ends_with("_pop")];
            match is_exact {
                true => compose_exact_variance(&value, options, types, accumulate)?,
                false => compose_float_variance(float, options, types, accumulate),
            }
        }
        _ => bail!(Unsupported, "aggregate function {name} is not supported"),
    };
    Ok(build_cast(result, result_type, types))
}

/// Returns two floats that add up to the exact product of `factors`.
pub fn split_product(factors: [&Expr; 2]) -> [Expr; 2] {
    ["product_high", "product_low"]
        .map(|name| build_named_call(name, factors.map(Expr::clone), DataType::Float64))
}

/// Computes a variance or its root from exact sums, so that it depends on neither the order nor the split of the rows.
fn compose_float_variance(
    value: Expr,
    [is_root, is_sample]: [bool; 2],
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Expr {
    let mut arguments = vec![accumulate(types, AggregateFunction::Count, Some(value.clone()))];
    let [high, low] = split_product([&value, &value]);
    arguments.extend(
        [value, high, low].map(|term| accumulate(types, AggregateFunction::ExactFloatSum, Some(term))),
    );
    arguments.push(build_boolean(is_sample));
    let variance = build_named_call("finish_variance", arguments, DataType::Float64);
    if is_root { build_named_call("sqrt", [variance], DataType::Float64) } else { variance }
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
