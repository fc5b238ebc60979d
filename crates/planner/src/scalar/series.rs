//! The arguments of `generate_series`, which DataFusion folds to literals and accepts in only a few types.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility, lit,
};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};

use super::literals::{is_quoted, type_column};
use super::sql_types::build_named_cast;
use super::syntax::{build_call, get_function_name};

const NAME: &str = "series argument";

pub(super) fn wrap_series_arguments(factor: &mut TableFactor) {
    if let TableFactor::Table { name, args: Some(arguments), .. } = factor
        && get_function_name(name).is_some_and(|name| name == "generate_series")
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
        exprs.into_iter().for_each(|expr| *expr = build_call(NAME, [expr.clone()]));
    }
}

/// Converts a literal to the type that DataFusion expects.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(super) struct SeriesArgument(Signature);

impl Default for SeriesArgument {
    fn default() -> Self {
        // Being volatile keeps the call from being evaluated before `simplify` sees it.
        Self(Signature::any(1, Volatility::Volatile))
    }
}

/// Days and months are stepped in the time zone of the type.
fn get_series_type(data_type: &DataType, time_zone: &str) -> DataType {
    match data_type {
        DataType::Int16 | DataType::Int32 => DataType::Int64,
        DataType::Date32 => DataType::Timestamp(TimeUnit::Nanosecond, None),
        DataType::Timestamp(_, zone) => {
            DataType::Timestamp(TimeUnit::Nanosecond, zone.as_ref().map(|_| time_zone.into()))
        }

        other => other.clone(),
    }
}

impl ScalarUDFImpl for SeriesArgument {
    fn name(&self) -> &str {
        NAME
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        Ok(get_series_type(&argument_types[0], "UTC"))
    }

    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let Some(value) = arguments[0].as_literal() else {
            return Ok(ExprSimplifyResult::Original(arguments));
        };
        let time_zone = context.config_options().execution.time_zone.as_deref().unwrap_or("UTC");
        Ok(ExprSimplifyResult::Simplified(lit(
            value.cast_to(&get_series_type(&value.data_type(), time_zone))?
        )))
    }

    fn invoke_with_args(&self, _call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("the arguments of generate_series must be constants")
    }
}
