//! `generate_series`. DataFusion's steps through timestamps in nanoseconds and with other time zone data, so it
//! serves only for integers.

use std::sync::Arc;

use arrow::array::{Decimal128Array, RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::catalog::{MemTable, TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::execution::SessionState;
use datafusion::functions_table::generate_series::GenerateSeriesFunc;
use datafusion::logical_expr::simplify::SimplifyContext;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::optimizer::simplify_expressions::ExprSimplifier;
use plimsoll_expr::{
    Binder, Zone, build_timestamptz_type, evaluate_constant, generate_timestamps, get_common_type,
    get_engine_type, get_type_name,
};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{bail, error};

use super::common_type::{Candidate, convert_columns, describe_expr, find_common_type};
use super::operators::build_cast;
use super::parameters::has_parameter;
use super::resolve::resolve_constant;
use super::{convert_argument, get_time_zone, wrap_error};

const NAME: &str = "generate_series";
const MAX_VALUE_COUNT: usize = 1 << 20;

/// Returns a scan of the rows that `function` gives for `arguments`.
pub fn scan_table_function(
    state: &SessionState,
    function: &TableFunction,
    mut arguments: Vec<Expr>,
) -> Result<LogicalPlan> {
    if function.name() == NAME {
        type_series_arguments(&mut arguments)?;
    }
    let context = SimplifyContext::builder().with_config_options(state.config_options().clone());
    let simplifier = ExprSimplifier::new(context.build());
    let evaluate = |argument: &Expr| {
        simplifier
            .simplify(simplifier.coerce(resolve_constant(state, argument.clone())?, &DFSchema::empty())?)
    };
    let values = arguments.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
    let provider = function.create_table_provider_with_args(TableFunctionArgs::new(&values, state))?;
    // Equality of scans ignores their sources, so the name has the values.
    let name = TableReference::partial(format!("{values:?}"), format!("{}()", function.name()));
    let mut scan = LogicalPlanBuilder::scan(name, provider_as_source(provider), None)?;
    let is_integer_series = function.name() == NAME && has_integer_type(&arguments)?;
    // A plan with parameters is never run. It keeps them so that their types can be inferred.
    if let Some(predicate) = conjunction(arguments.into_iter().filter(has_parameter).map(Expr::is_not_null)) {
        scan = scan.filter(predicate)?;
    }
    match is_integer_series {
        true => convert_columns(Arc::new(scan.build()?), &[DataType::Int32]).map(Arc::unwrap_or_clone),
        false => scan.build(),
    }
}

/// Returns whether the series of `arguments` is of `integer`. DataFusion's is always of `bigint`.
fn has_integer_type(arguments: &[Expr]) -> Result<bool> {
    let common_type = find_common_type(&describe_arguments(arguments)?, NAME);
    Ok(matches!(common_type, Ok(DataType::Int16 | DataType::Int32)))
}

fn describe_arguments(arguments: &[Expr]) -> Result<Vec<Candidate<'_>>> {
    arguments.iter().map(|argument| describe_expr(argument, &DFSchema::empty())).collect()
}

/// Types the quoted literals and the parameters among `arguments`, which are the bounds and the step.
fn type_series_arguments(arguments: &mut [Expr]) -> Result<()> {
    let candidates = describe_arguments(arguments)?;
    let is_untyped = |(data_type, _): &Candidate| matches!(data_type, DataType::Utf8 | DataType::Null);
    let typed: Vec<_> = candidates.iter().filter(|candidate| !is_untyped(candidate)).cloned().collect();
    let (bound_type, step_type) = match &typed[..] {
        [] => (DataType::Int32, DataType::Int32),
        [(first, _), ..] if first.is_temporal() => {
            let bound_type = if matches!(first, DataType::Timestamp(..)) {
                first.clone()
            } else {
                build_timestamptz_type()
            };
            (bound_type, DataType::Interval(IntervalUnit::MonthDayNano))
        }
        _ => {
            let Ok(common_type) = find_common_type(&candidates, NAME) else { return Ok(()) };
            (common_type.clone(), common_type)
        }
    };
    let untyped_flags: Vec<_> = candidates.iter().map(is_untyped).collect();
    for (index, argument) in arguments.iter_mut().enumerate().filter(|(index, _)| untyped_flags[*index]) {
        *argument = build_cast(std::mem::take(argument), if index < 2 { &bound_type } else { &step_type });
    }
    Ok(())
}

pub(super) fn create_series_function() -> Arc<TableFunction> {
    Arc::new(TableFunction::new(NAME.into(), Arc::new(SeriesFunction)))
}

#[derive(Debug)]
struct SeriesFunction;

impl TableFunctionImpl for SeriesFunction {
    fn call_with_args(&self, call: TableFunctionArgs) -> Result<Arc<dyn TableProvider>> {
        use DataType::*;
        let Some(values) = call.exprs().iter().map(Expr::as_literal).collect::<Option<Vec<_>>>() else {
            return Err(wrap_error(error!(Unsupported, "the arguments of {NAME} must be constants")));
        };
        let types = values.iter().map(|value| get_engine_type(&value.data_type()).map_err(wrap_error));
        let types = types.collect::<Result<Vec<_>>>()?;
        if (1..=3).contains(&types.len()) && types.iter().all(|other| other.is_integer() || other.is_null()) {
            let convert = |value: &&ScalarValue| {
                if value.is_null() { Ok(ScalarValue::Null) } else { value.cast_to(&Int64) }
            };
            let integers = values.iter().map(|value| convert(value).map(lit)).collect::<Result<Vec<_>>>()?;
            return GenerateSeriesFunc {}.call_with_args(TableFunctionArgs::new(&integers, call.session()));
        }
        let bound_type = match &types[..] {
            [start, end, Interval(_) | Null] => get_common_type(start, end),
            // The default step is an integer.
            [_, _] | [_, _, _] => types
                .iter()
                .try_fold(Int16, |left, right| get_common_type(&left, right))
                .filter(DataType::is_decimal),
            _ => None,
        };
        let batch = match bound_type {
            Some(data_type @ Decimal128(..)) => build_decimal_series(&values, data_type),
            Some(data_type @ Timestamp(_, None)) => build_series(&values, data_type, "UTC"),
            Some(Date32 | Timestamp(..)) => build_series(
                &values,
                build_timestamptz_type(),
                &get_time_zone(call.session().config_options()),
            ),
            _ => {
                let names = types.iter().map(get_type_name).collect::<Vec<_>>().join(", ");
                Err(error!(UndefinedFunction, "function {NAME}({names}) does not exist"))
            }
        };
        let batch = batch.map_err(wrap_error)?;
        Ok(Arc::new(MemTable::try_new(batch.schema(), vec![vec![batch]])?))
    }
}

/// `values` are the start, the end and the step.
fn build_series(
    values: &[&ScalarValue],
    data_type: DataType,
    time_zone: &str,
) -> plimsoll_protocol::Result<RecordBatch> {
    let binder = Binder::new(&[], time_zone);
    let convert_bound =
        |value| evaluate_constant(&binder.cast(convert_argument::<usize>(value)?, &data_type)?);
    let timestamps = match (convert_bound(values[0])?, convert_bound(values[1])?, values[2]) {
        (Scalar::Integer(start), Scalar::Integer(end), &ScalarValue::IntervalMonthDayNano(Some(step))) => {
            let timestamps = generate_timestamps([start as i64, end as i64], step, Zone::parse(time_zone)?)?;
            timestamps.take(MAX_VALUE_COUNT + 1).collect()
        }
        _ => Vec::new(),
    };
    check_value_count(timestamps.len())?;
    let array = TimestampMicrosecondArray::from(timestamps).with_data_type(data_type);
    Ok(RecordBatch::try_from_iter([("value", Arc::new(array) as _)])?)
}

/// `values` are the start, the end and, unless it is 1, the step.
fn build_decimal_series(
    values: &[&ScalarValue],
    data_type: DataType,
) -> plimsoll_protocol::Result<RecordBatch> {
    let binder = Binder::new(&[], "UTC");
    let convert = |value| evaluate_constant(&binder.cast(convert_argument::<usize>(value)?, &data_type)?);
    let step = values.get(2).copied().unwrap_or(&ScalarValue::Int64(Some(1)));
    let decimals = match [convert(values[0])?, convert(values[1])?, convert(step)?] {
        [Scalar::Integer(_), Scalar::Integer(_), Scalar::Integer(0)] => {
            bail!(InvalidArgument, "step size cannot equal zero")
        }
        [Scalar::Integer(start), Scalar::Integer(end), Scalar::Integer(step)] => {
            let decimals = std::iter::successors(Some(start), |decimal| decimal.checked_add(step));
            decimals
                .take_while(|decimal| decimal.cmp(&end) != step.cmp(&0))
                .take(MAX_VALUE_COUNT + 1)
                .collect()
        }
        _ => Vec::new(),
    };
    check_value_count(decimals.len())?;
    let array = Decimal128Array::from(decimals).with_data_type(data_type);
    Ok(RecordBatch::try_from_iter([("value", Arc::new(array) as _)])?)
}

fn check_value_count(value_count: usize) -> plimsoll_protocol::Result<()> {
    if value_count > MAX_VALUE_COUNT {
        bail!(LimitExceeded, "{NAME} exceeds the limit of {MAX_VALUE_COUNT} values");
    }
    Ok(())
}
