//! PostgreSQL's scalar expressions.

use arrow::datatypes::DataType;
use datafusion::common::DFSchema;
use datafusion::execution::SessionStateBuilder;
use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::{Result, bail};

pub fn configure(builder: SessionStateBuilder) -> SessionStateBuilder {
    builder
}

pub fn lower_expr(expr: &datafusion::logical_expr::Expr, _schema: &DFSchema) -> Result<Expr> {
    bail!(Unsupported, "{expr} is not supported")
}

pub fn get_engine_type(data_type: &DataType) -> Result<DataType> {
    Ok(data_type.clone())
}
