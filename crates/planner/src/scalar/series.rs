//! The arguments of `generate_series`, which DataFusion folds to literals and accepts in only a few types.

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::{Result, internal_err};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDFImpl, Signature, Volatility, lit,
};
use datafusion::sql::sqlparser::ast::{FunctionArg, FunctionArgExpr, TableFactor};

use super::syntax::{build_call, get_function_name};

const NAME: &str = "series argument";

pub(super) fn wrap_series_arguments(factor: &mut TableFactor) {
    if let TableFactor::Table { name, args: Some(arguments), .. } = factor
        && get_function_name(name).is_some_and(|name| name == "generate_series")
    {
        for argument in &mut arguments.args {
            if let FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) = argument {
                *expr = build_call(NAME, [expr.clone()]);
            }
        }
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
        DataType::Utf8 => DataType::Interval(IntervalUnit::MonthDayNano),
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
