//! The plan of a query whose rows go to data files: see [`plimsoll_protocol::data_files::DataFileSpec`].

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::logical_expr::{Expr, LogicalPlan, Sort, SortExpr, lit};
use plimsoll_expr::{MICROSECONDS_PER_DAY, SqlType};
use plimsoll_protocol::Result;
use plimsoll_table::{FileLayout, PartitionTransform, WriteColumn};

use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{assign_columns, build_logical_call, build_logical_cast};

const BATCH_TAG: &str = "draw batch tag";

fn build_key(value: Expr, column: &WriteColumn, transform: PartitionTransform) -> Expr {
    let (name, argument) = match transform {
        PartitionTransform::Identity => return value,
        PartitionTransform::Bucket(count) => ("bucket".into(), Some(lit(count as i32))),
        PartitionTransform::Truncate(width) => ("truncate".into(), Some(lit(width as i32))),
        PartitionTransform::Hour => (transform.to_string(), None),
        _ => (
            transform.to_string(),
            Some(lit(if column.sql_type == SqlType::Date { 1 } else { MICROSECONDS_PER_DAY })),
        ),
    };
    build_logical_call(&format!("partition {name}"), [value].into_iter().chain(argument).collect())
}

/// `plan` has a column for each of `layout`, to whose type it is assigned. The result has the stored columns and then the keys,
/// and is sorted by those.
pub fn plan_data_files(plan: Arc<LogicalPlan>, layout: &FileLayout) -> Result<Arc<LogicalPlan>> {
    let fields = layout
        .columns
        .iter()
        .map(|column| Field::new(&column.name, column.sql_type.get_physical_type(), true));
    let plan = assign_columns(plan, &Vec::from_iter(&Vec::from_iter(fields)))?;
    let encode_value =
        |(source, column): (_, &WriteColumn)| match (&column.sql_type, column.field.data_type()) {
            (SqlType::Text, DataType::FixedSizeBinary(_)) => {
                build_logical_call("encode uuid", vec![Expr::Column(source)])
            }
            _ => Expr::Column(source),
        };
    let values = Vec::from_iter(plan.schema().columns().into_iter().zip(&layout.columns).map(encode_value));
    let keys = layout.keys.iter().map(|&(index, transform)| match layout.has_key_directories {
        true => build_logical_cast(values[index].clone(), &DataType::Utf8View),
        false => build_key(values[index].clone(), &layout.columns[index], transform),
    });
    let stored_values = values.iter().zip(&layout.columns).filter(|(_, column)| column.is_stored);
    let outputs = stored_values.map(|(value, _)| value.clone()).chain(keys).enumerate();
    let outputs = outputs.map(|(index, value)| value.alias(format!("written {index}")));
    let input = Arc::new(build_projection(outputs.collect(), plan).map_err(convert_error)?);
    if layout.keys.is_empty() {
        return Ok(input);
    }
    let mut columns = input.schema().columns();
    let keys = columns.split_off(columns.len() - layout.keys.len()).into_iter().map(Expr::Column);
    let expr =
        keys.chain([build_logical_call(BATCH_TAG, Vec::new())]).map(|key| key.sort(true, false)).collect();
    Ok(Arc::new(LogicalPlan::Sort(Sort { expr, input, fetch: None })))
}

/// Returns whether `keys` are those of [`plan_data_files`]. If the query has an order, that replaces the last.
pub fn has_batch_tag(keys: &[SortExpr]) -> bool {
    matches!(keys.last(), Some(SortExpr { expr: Expr::ScalarFunction(call), .. }) if call.name() == BATCH_TAG)
}
