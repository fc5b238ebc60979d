//! The conversions that PostgreSQL applies to a value that is stored in a column.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::catalog::TableProvider;
use datafusion::common::{DFSchema, TableReference};
use datafusion::datasource::{ViewTable, provider_as_source};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, LogicalPlanBuilder};
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::is_nested_type;
use plimsoll_protocol::{Result, bail};

use super::common_type::convert_columns;
use super::operators::build_cast;
use crate::convert_error;

/// Fails unless a value of `data_type` can be stored in `field` without an explicit cast.
pub fn check_assignment(data_type: &DataType, field: &Field) -> Result<()> {
    use SqlType::*;
    let is_number = |sql_type: &SqlType| {
        matches!(sql_type, Smallint | Integer | Bigint | Decimal { .. } | Numeric { .. } | Real | Double)
    };
    match (SqlType::from_arrow(data_type)?, SqlType::from_arrow(field.data_type())?) {
        // That is the type of a quoted literal.
        _ if *data_type == DataType::Utf8 => Ok(()),
        (source, _) if matches!(source.split_dimensions().0, Id(_)) => bail!(
            Unsupported,
            "the value for column \"{}\" is an object id; cast it to text or bigint",
            field.name()
        ),
        (Unknown, _)
        | (_, Text)
        | (Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz)
        | (Timestamp | TimestampTz | Interval, Time)
        | (Time, Interval)
        | (Json | Jsonb, Json | Jsonb) => Ok(()),
        (source @ Array(_), target @ Array(_))
            if source.split_dimensions().1 != target.split_dimensions().1 =>
        {
            bail!(
                TypeMismatch,
                "column \"{}\" has arrays of {} dimensions, but its value has {}",
                field.name(),
                target.split_dimensions().1,
                source.split_dimensions().1
            )
        }
        (source, target) if source == target || is_number(&source) && is_number(&target) => Ok(()),
        (ref source, ref target) if let Some(mut pairs) = source.pair_parts(target) => {
            pairs.try_for_each(|(source, target)| {
                check_assignment(
                    &source.get_physical_type(),
                    &Field::new(field.name(), target.get_physical_type(), true),
                )
            })
        }
        (source, target) => bail!(
            TypeMismatch,
            "column \"{}\" has type {}, but its value has type {}; cast the value",
            field.name(),
            target.get_name(),
            source.get_name()
        ),
    }
}

/// The columns of `value` are references that carry their types.
pub fn assign_value(value: Expr, field: &Field) -> Result<Expr> {
    check_assignment(&value.get_type(&DFSchema::empty()).map_err(convert_error)?, field)?;
    let is_literal = value.as_literal().is_some();
    let converted = build_cast(value, field.data_type());
    // A quoted array keeps the dimensions of its text.
    if is_literal && is_nested_type(field.data_type()) {
        check_assignment(&converted.get_type(&DFSchema::empty()).map_err(convert_error)?, field)?;
    }
    Ok(converted)
}

/// `fields` has one entry for each column of `plan`.
pub fn assign_columns(plan: Arc<LogicalPlan>, fields: &[&Field]) -> Result<Arc<LogicalPlan>> {
    fields
        .iter()
        .enumerate()
        .try_for_each(|(index, field)| check_assignment(plan.schema().field(index).data_type(), field))?;
    convert_columns(plan, &Vec::from_iter(fields.iter().map(|field| field.data_type().clone())))
        .map_err(convert_error)
}

/// Returns a view of `table` whose columns have `types`.
pub fn build_casting_view(
    name: &str,
    table: Arc<dyn TableProvider>,
    types: &[DataType],
) -> Result<Arc<dyn TableProvider>> {
    let scan = LogicalPlanBuilder::scan(TableReference::bare(name), provider_as_source(table), None)
        .and_then(LogicalPlanBuilder::build);
    let plan = scan.and_then(|scan| convert_columns(scan.into(), types)).map_err(convert_error)?;
    Ok(Arc::new(ViewTable::new(Arc::unwrap_or_clone(plan), None)))
}
