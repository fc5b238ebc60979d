//! The conversions that PostgreSQL applies to a value that is stored in a column.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use datafusion::common::DFSchema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use plimsoll_expr::SqlType;
use plimsoll_protocol::{Result, bail};

use super::common_type::convert_columns;
use super::operators::build_cast;
use crate::convert_error;

fn check_assignment(data_type: &DataType, field: &Field) -> Result<()> {
    use SqlType::*;
    let is_number = |sql_type: &SqlType| {
        matches!(sql_type, Smallint | Integer | Bigint | Decimal { .. } | Numeric { .. } | Real | Double)
    };
    match (SqlType::from_arrow(data_type)?, SqlType::from_arrow(field.data_type())?) {
        // That is the type of a quoted literal.
        _ if *data_type == DataType::Utf8 => Ok(()),
        (Id(_), _) => bail!(
            Unsupported,
            "the value for column \"{}\" is an object id; cast it to text or bigint",
            field.name()
        ),
        (Unknown, _)
        | (_, Text)
        | (Date | Timestamp | TimestampTz, Date | Timestamp | TimestampTz)
        | (Timestamp | TimestampTz | Interval, Time) => Ok(()),
        (source, target) if source == target || is_number(&source) && is_number(&target) => Ok(()),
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
    Ok(build_cast(value, field.data_type()))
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
