//! `generate_series`. DataFusion's steps through timestamps in nanoseconds and with other time zone data, so it
//! serves only for integers.

use std::sync::Arc;

use arrow::array::{RecordBatch, TimestampMicrosecondArray};
use arrow::datatypes::{DataType, TimeUnit};
use datafusion::catalog::{MemTable, TableFunction, TableFunctionArgs, TableFunctionImpl, TableProvider};
use datafusion::common::{Result, ScalarValue};
use datafusion::functions_table::generate_series::GenerateSeriesFunc;
use datafusion::logical_expr::{Expr, lit};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};
use plimsoll_expr::{
    Binder, Zone, evaluate_constant, generate_timestamps, get_common_type, get_engine_type, get_type_name,
};
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::{bail, error};

use super::literals::{is_quoted, type_column};
use super::sql_types::build_named_cast;
use super::syntax::get_function_name;
use super::{convert_argument, get_time_zone, wrap_error};

const NAME: &str = "generate_series";
const MAX_TIMESTAMP_COUNT: usize = 1 << 20;

pub(super) fn type_series_arguments(factor: &mut TableFactor) {
    if let TableFactor::Table { name, args: Some(arguments), .. } = factor
        && get_function_name(name).is_some_and(|name| name == NAME)
    {
        let exprs = arguments.args.iter_mut().filter_map(|argument| match argument {
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => Some(expr),
            _ => None,
        });
        let mut exprs: Vec<_> = exprs.collect();
        // A quoted bound has the type of the other bound, and a quoted step is an interval.
        if let [start, end, step @ ..] = &mut exprs[..] {
            type_column(vec![start, end]);
            for step in step.iter_mut().filter(|step| is_quoted(step)) {
                **step = build_named_cast(step.clone(), "Interval(MonthDayNano)");
            }
        }
    }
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
            _ => None,
        };
        let batch = match bound_type {
            Some(Date32 | Timestamp(_, None)) => {
                build_series(&values, Timestamp(TimeUnit::Microsecond, None), "UTC")
            }
            Some(data_type @ Timestamp(..)) => {
                build_series(&values, data_type, &get_time_zone(call.session().config_options()))
            }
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
    let binder = Binder { input_types: &[], time_zone };
    let convert_bound =
        |value| evaluate_constant(&binder.cast(convert_argument::<usize>(value)?, &data_type)?);
    let timestamps = match (convert_bound(values[0])?, convert_bound(values[1])?, values[2]) {
        (Scalar::Integer(start), Scalar::Integer(end), &ScalarValue::IntervalMonthDayNano(Some(step))) => {
            let timestamps = generate_timestamps([start as i64, end as i64], step, Zone::parse(time_zone)?)?;
            timestamps.take(MAX_TIMESTAMP_COUNT + 1).collect()
        }
        _ => Vec::new(),
    };
    if timestamps.len() > MAX_TIMESTAMP_COUNT {
        bail!(LimitExceeded, "{NAME} exceeds the limit of {MAX_TIMESTAMP_COUNT} values");
    }
    let array = TimestampMicrosecondArray::from(timestamps).with_data_type(data_type);
    Ok(RecordBatch::try_from_iter([("value", Arc::new(array) as _)])?)
}
