//! `generate_series`. DataFusion's steps through timestamps in nanoseconds and with other time zone data, so it
//! serves only for integers.

use std::sync::Arc;

use arrow::array::{RecordBatch, TimestampMicrosecondArray, new_empty_array};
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
    Binder, Numeric, Zone, build_numeric_array, build_timestamptz_type, evaluate_constant,
    generate_timestamps, get_common_type, get_engine_type, get_type_name,
};
use plimsoll_protocol::expr::{Scalar, build_numeric_type, is_numeric_type};
use plimsoll_protocol::{bail, error};

use super::common_type::{Candidate, convert_columns, describe_expr, find_common_type};
use super::operators::build_cast;
use super::parameters::has_parameter;
use super::resolve::resolve_constant;
use super::{convert_argument, get_time_zone, wrap_error};

const NAME: &str = "generate_series";
const MAX_VALUE_COUNT: usize = 1 << 20;
const MAX_TOTAL_DIGITS: usize = 40 * MAX_VALUE_COUNT;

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
            // A quoted literal keeps its own scale.
            let common_type = if is_any_numeric(&common_type) { build_numeric_type() } else { common_type };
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
                .filter(is_any_numeric),
            _ => None,
        };
        let batch = match bound_type {
            Some(Decimal128(..) | Struct(_)) => build_numeric_series(&values),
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
fn build_numeric_series(values: &[&ScalarValue]) -> plimsoll_protocol::Result<RecordBatch> {
    let (binder, data_type) = (Binder::new(&[], "UTC"), build_numeric_type());
    let convert = |value| -> plimsoll_protocol::Result<_> {
        Ok(match evaluate_constant(&binder.cast(convert_argument::<usize>(value)?, &data_type)?)? {
            Scalar::Binary(bytes) => Some(Numeric::decode(&bytes)),
            _ => None,
        })
    };
    let step = values.get(2).copied().unwrap_or(&ScalarValue::Int64(Some(1)));
    let array = match [convert(values[0])?, convert(values[1])?, convert(step)?] {
        [Some(start), Some(end), Some(step)] => {
            let value_count = count_numerics([&start, &end, &step])?;
            let numbers = std::iter::successors(Some(start), |number| Some(number.add(&step)));
            build_numeric_array(numbers.take(value_count).map(|number| Ok(Some(number))), &data_type)?
        }
        _ => new_empty_array(&data_type),
    };
    Ok(RecordBatch::try_from_iter([("value", array)])?)
}

/// Returns the length of a series, if it is within the limits.
fn count_numerics(arguments @ [start, end, step]: [&Numeric; 3]) -> plimsoll_protocol::Result<usize> {
    if !arguments.into_iter().all(Numeric::is_finite) {
        bail!(InvalidArgument, "the arguments of {NAME} cannot be NaN or infinity");
    }
    if step.is_zero() {
        bail!(InvalidArgument, "step size cannot equal zero");
    }
    let count = end.subtract(start).add(step).divide_to_integer(step)?.to_float() as usize;
    check_value_count(count)?;
    let digit_count = start.abs().add(&end.abs()).add(&step.abs()).to_string().len();
    if count * digit_count > MAX_TOTAL_DIGITS {
        bail!(LimitExceeded, "{NAME} exceeds the limit of {MAX_TOTAL_DIGITS} digits in all its values");
    }
    Ok(count)
}

fn is_any_numeric(data_type: &DataType) -> bool {
    data_type.is_decimal() || is_numeric_type(data_type)
}

fn check_value_count(value_count: usize) -> plimsoll_protocol::Result<()> {
    if value_count > MAX_VALUE_COUNT {
        bail!(LimitExceeded, "{NAME} exceeds the limit of {MAX_VALUE_COUNT} values");
    }
    Ok(())
}
