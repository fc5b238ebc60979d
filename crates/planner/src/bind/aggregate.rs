//! SQL's aggregate functions, each as an expression over primitive aggregates.

use arrow::datatypes::DataType;
use datafusion::logical_expr as logical;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::{Binder, Scope};
use crate::expression::{build_boolean, build_cast, build_conditional, build_named_call, collect_columns};
use crate::relation::{ColumnTypes, Relation};
use crate::simplify::{get_digits, remove_widening_cast};

/// Returns the result of a primitive aggregate over an argument, or over all rows.
pub type Accumulate<'a> = dyn FnMut(&mut ColumnTypes, AggregateFunction, Option<Expr>) -> Expr + 'a;

/// Whether DISTINCT cannot change the result of the aggregate `name`.
pub fn ignores_duplicates(name: &str) -> bool {
    matches!(name, "min" | "max" | "bool_and" | "every" | "bool_or" | "any_value")
}

impl Binder<'_> {
    /// Returns the aggregate's argument, which is NULL where its FILTER rejects the row. `None` counts rows.
    pub(super) fn bind_aggregate_argument(
        &mut self,
        name: &str,
        arguments: &[logical::Expr],
        filter: Option<&logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Option<Expr>> {
        let argument = match arguments {
            [] => build_boolean(true),
            #[expect(deprecated, reason = "DataFusion can still represent count(*) this way")]
            [logical::Expr::Wildcard { .. }] => build_boolean(true),
            [argument] => self.bind_expr(argument, scope, &mut [input])?,
            arguments => bail!(
                Unsupported,
                "aggregate function {name} with {} arguments is not supported",
                arguments.len()
            ),
        };
        let columns = collect_columns([&argument]);
        if !columns.is_empty() && columns.is_disjoint(&input.collect_columns()) {
            bail!(
                Unsupported,
                "aggregate function {name} over only the columns of an outer query is not supported"
            );
        }
        let argument = match name {
            "sum" | "avg" | "count" => remove_widening_cast(&argument, &self.types).clone(),
            _ => argument,
        };
        Ok(match filter {
            Some(filter) => Some(build_conditional(
                self.bind_predicate(filter, scope, &mut [input])?,
                argument,
                &self.types,
            )),
            None if name == "count" && is_non_null_literal(&argument) => None,
            None => Some(argument),
        })
    }
}

fn is_non_null_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(value, _) if *value != Scalar::Null)
}

/// Returns the expression for the aggregate `name` over `argument`.
pub fn compose_aggregate(
    name: &str,
    argument: Option<Expr>,
    result_type: &DataType,
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Result<Expr> {
    use AggregateFunction::{Count, ExactFloatSum, Max, Min, Sum};
    let Some(value) = argument else { return Ok(accumulate(types, Count, None)) };
    if matches!((name, result_type), ("sum" | "avg", DataType::Interval(_))) {
        return compose_interval_aggregate(value, name == "avg", types, accumulate);
    }
    let is_exact = get_digits(&value.get_type(types)).is_some();
    let float = build_cast(value.clone(), &DataType::Float64, types);
    let mut apply = |function, argument: &Expr| accumulate(types, function, Some(argument.clone()));
    let result = match name {
        "count" => apply(Count, &value),
        "min" | "bool_and" | "every" | "any_value" => apply(Min, &value),
        "max" | "bool_or" => apply(Max, &value),
        "sum" if is_exact => apply(Sum, &value),
        "sum" => build_named_call("finish_float_sum", [apply(ExactFloatSum, &float)], DataType::Float64),
        "avg" if is_exact => Expr::build_call(
            Function::Divide,
            vec![apply(Sum, &value), apply(Count, &value)],
            result_type.clone(),
        ),
        "avg" => build_named_call(
            "finish_float_avg",
            [apply(ExactFloatSum, &float), apply(Count, &value)],
            DataType::Float64,
        ),
        "variance" | "var_samp" | "var_pop" => compose_variance(&value, name != "var_pop", types, accumulate),
        "stddev" | "stddev_samp" | "stddev_pop" => build_named_call(
            "sqrt",
            [compose_variance(&value, name != "stddev_pop", types, accumulate)],
            DataType::Float64,
        ),
        _ => bail!(Unsupported, "aggregate function {name} is not supported"),
    };
    Ok(build_cast(result, result_type, types))
}

/// Computes the variance from exact sums, so that it depends on neither the order nor the split of the rows.
fn compose_variance(
    value: &Expr,
    is_sample: bool,
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Expr {
    let (name, function, terms) = match get_digits(&value.get_type(types)) {
        Some((_, scale @ ..=9)) => {
            let square = Expr::build_call(
                Function::Multiply,
                vec![value.clone(); 2],
                DataType::Decimal128(38, 2 * scale as i8),
            );
            ("finish_decimal_variance", AggregateFunction::Sum, vec![value.clone(), square])
        }
        _ => {
            let float = build_cast(value.clone(), &DataType::Float64, types);
            let [high, low] = ["square_high", "square_low"]
                .map(|name| build_named_call(name, [float.clone()], DataType::Float64));
            ("finish_variance", AggregateFunction::ExactFloatSum, vec![float, high, low])
        }
    };
    let mut arguments = vec![accumulate(types, AggregateFunction::Count, Some(value.clone()))];
    arguments.extend(terms.into_iter().map(|term| accumulate(types, function, Some(term))));
    arguments.push(build_boolean(is_sample));
    build_named_call(name, arguments, DataType::Float64)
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
    plimsoll_expr::Binder { input_types: types, time_zone: "UTC" }.bind_call("/", vec![sum, count])
}
