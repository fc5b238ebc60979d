//! Covariance, correlation and linear regression, from exact sums.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction::{Count, ExactFloatSum};
use plimsoll_protocol::{Result, bail};

use super::aggregate::{Accumulate, compose_aggregate, split_product};
use crate::expression::{
    build_bigint, build_boolean, build_cast, build_conditional, build_named_call, build_predicate,
};
use crate::relation::{ColumnTypes, Expr};

pub const PAIR_AGGREGATES: &[&str] = &[
    "corr",
    "covar_pop",
    "covar_samp",
    "regr_avgx",
    "regr_avgy",
    "regr_count",
    "regr_intercept",
    "regr_r2",
    "regr_slope",
    "regr_sxx",
    "regr_sxy",
    "regr_syy",
];

/// Returns the expression for `name(y, x)`, which ignores a row if either argument is NULL.
pub fn compose_pair_aggregate(
    name: &str,
    [y, x]: [&Expr; 2],
    types: &mut ColumnTypes,
    accumulate: &mut Accumulate,
) -> Result<Expr> {
    if [y, x]
        .iter()
        .map(|value| value.get_type(types))
        .any(|data_type| !plimsoll_expr::is_number(&data_type) && !data_type.is_null())
    {
        bail!(UndefinedFunction, "both arguments of {name} must be numbers");
    }
    let [y, x] = [(y, x), (x, y)].map(|(value, other)| {
        let is_paired = build_predicate(Function::IsNotNull, [other.clone()]);
        build_conditional(is_paired, build_cast(value.clone(), &DataType::Float64, types), types)
    });
    // The optimizer removes the accumulators that the result does not read.
    let count = accumulate(types, Count, Some(x.clone()));
    let [xx, xy, yy] = [[&x, &x], [&x, &y], [&y, &y]].map(|pair| {
        let terms = pair.map(Expr::clone).into_iter().chain(split_product(pair));
        let sums = terms.map(|term| accumulate(types, ExactFloatSum, Some(term)));
        let arguments = [count.clone()].into_iter().chain(sums).chain([build_boolean(name == "covar_samp")]);
        build_named_call("finish_covariance", Vec::from_iter(arguments), DataType::Float64)
    });
    let mean_x = compose_aggregate("avg", &[x], &DataType::Float64, types, accumulate)?;
    let mean_y = compose_aggregate("avg", &[y], &DataType::Float64, types, accumulate)?;

    let binder = plimsoll_expr::Binder::new(types, "UTC");
    let call =
        |name, arguments: &[&Expr]| binder.bind_call(name, arguments.iter().copied().cloned().collect());
    let zero = build_bigint(0);
    let divide =
        |dividend: &Expr, divisor: &Expr| call("/", &[dividend, &call("nullif", &[divisor, &zero])?]);
    match name {
        "regr_count" => Ok(count),
        "regr_avgx" => Ok(mean_x),
        "regr_avgy" => Ok(mean_y),
        "regr_sxx" => call("*", &[&xx, &count]),
        "regr_sxy" => call("*", &[&xy, &count]),
        "regr_syy" => call("*", &[&yy, &count]),
        "regr_slope" => divide(&xy, &xx),
        "regr_intercept" => call("-", &[&mean_y, &call("*", &[&divide(&xy, &xx)?, &mean_x])?]),
        "corr" => divide(&xy, &call("sqrt", &[&call("*", &[&xx, &yy])?])?),
        "regr_r2" => {
            let ratio = divide(&call("*", &[&xy, &xy])?, &call("*", &[&xx, &yy])?)?;
            // A horizontal line fits perfectly, and a vertical one has no regression.
            call("coalesce", &[&ratio, &divide(&xx, &xx)?])
        }
        _ => Ok(xy),
    }
}
