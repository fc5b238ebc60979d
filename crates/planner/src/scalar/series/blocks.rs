//! A long `generate_series` of constant integers, as the cross join of two short ones, whose rows fit in a plan.

use arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, col, lit};
use plimsoll_protocol::error;

use crate::scalar::function::build_call;
use crate::scalar::wrap_error;

const MAX_INLINED_ROW_COUNT: i128 = 1 << 16;
const MAX_ROW_COUNT: i128 = MAX_INLINED_ROW_COUNT * MAX_INLINED_ROW_COUNT;

fn get_integer(argument: &Expr) -> Option<i64> {
    let value = argument.as_literal().filter(|value| value.data_type().is_integer())?;
    if let Ok(ScalarValue::Int64(integer)) = value.cast_to(&DataType::Int64) { integer } else { None }
}

/// Returns `None` unless `arguments` give such a series. `scan_series` takes the arguments of a short one.
pub(super) fn plan_long_series(
    arguments: &[Expr],
    scan_series: impl Fn(&[Expr]) -> Result<LogicalPlanBuilder>,
) -> Result<Option<LogicalPlanBuilder>> {
    let (start, end, step) = match arguments.iter().map(get_integer).collect::<Option<Vec<_>>>().as_deref() {
        Some(&[start, end]) => (start, end, 1),
        Some(&[start, end, step]) if step != 0 => (start, end, step),
        _ => return Ok(None),
    };
    let last_index = match (i128::from(end) - i128::from(start)) / i128::from(step) {
        ..MAX_INLINED_ROW_COUNT => return Ok(None),
        MAX_ROW_COUNT.. => {
            return Err(wrap_error(error!(
                LimitExceeded,
                "generate_series exceeds the limit of {MAX_ROW_COUNT} values"
            )));
        }
        index => index as i64,
    };
    let block_length = last_index.isqrt() + 1;
    let blocks = scan_series(&[0, last_index, block_length].map(lit))?.alias("blocks")?;
    let offsets = scan_series(&[0, block_length - 1].map(lit))?.alias("offsets")?;
    let index = build_call("+", vec![col("blocks.value"), col("offsets.value")]);
    let value = build_call("+", vec![lit(start), build_call("*", vec![index.clone(), lit(step)])]);
    let rows = blocks.cross_join(offsets.build()?)?.filter(build_call("<=", vec![index, lit(last_index)]))?;
    rows.project([value.alias("value")])?.sort([col("value").sort(step > 0, false)]).map(Some)
}
