//! Carries each [`VariableScale`] through a logical plan, in the metadata of its field.

use std::collections::{BTreeMap, HashMap};

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::metadata::FieldMetadata;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use plimsoll_expr::{ScaleOperand, VariableScale};

const METADATA_KEY: &str = "plimsoll.variable_scale";

pub fn can_have_variable_scale(data_type: &DataType) -> bool {
    data_type.is_decimal() || *data_type == DataType::Float64
}

pub fn get_variable_scale(field: &Field) -> Option<VariableScale> {
    VariableScale::parse(field.metadata().get(METADATA_KEY)?)
}

pub fn set_variable_scale(field: Field, scale: Option<VariableScale>) -> Field {
    field.with_metadata(HashMap::from_iter(scale.map(|scale| (METADATA_KEY.into(), scale.to_string()))))
}

/// Returns the metadata with which an alias replaces the variable scale of its expression.
pub fn build_scale_metadata(scale: Option<VariableScale>) -> FieldMetadata {
    BTreeMap::from([(METADATA_KEY.into(), scale.map_or_else(String::new, |scale| scale.to_string()))]).into()
}

/// `literal` is the operand's value, if it is a literal.
pub(super) fn build_operand(
    data_type: &DataType,
    variable_scale: Option<VariableScale>,
    literal: Option<&ScalarValue>,
) -> ScaleOperand {
    match literal {
        Some(ScalarValue::Decimal128(value, ..)) => {
            ScaleOperand { data_type: data_type.clone(), variable_scale, literal: *value }
        }
        // Text literals are quoted literals, whose cast to `numeric` has their own scale.
        Some(ScalarValue::Utf8(_)) => {
            ScaleOperand { data_type: DataType::Null, variable_scale, literal: None }
        }
        _ => {
            let data_type = super::get_engine_type(data_type).unwrap_or(DataType::Null);
            ScaleOperand { data_type, variable_scale, literal: None }
        }
    }
}

pub(super) fn describe_field(field: &Field, literal: Option<&ScalarValue>) -> ScaleOperand {
    build_operand(field.data_type(), get_variable_scale(field), literal)
}

/// The columns of `expr` are references that carry their fields.
pub(super) fn describe_operand(expr: &Expr) -> Result<ScaleOperand> {
    plimsoll_budget::check_budget();
    Ok(describe_field(&expr.to_field(&DFSchema::empty())?.1, expr.as_literal()))
}

/// Returns the field of `value`, whose columns are references. DataFusion derives no variable scale for an aggregate or
/// window function.
pub fn derive_field(value: &Expr) -> Result<Field> {
    let field = value.to_field(&DFSchema::empty())?.1.as_ref().clone();
    let (name, arguments) = match value {
        _ if !can_have_variable_scale(field.data_type()) => return Ok(field),
        Expr::AggregateFunction(call) => (call.func.name(), &call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &call.params.args),
        _ => return Ok(field),
    };
    let operands = arguments.iter().map(describe_operand).collect::<Result<Vec<_>>>()?;
    let scale = VariableScale::derive(name, &operands, field.data_type());
    Ok(set_variable_scale(field, scale))
}

/// Returns the text of each variable scale in the output of `plan`, by its name in `column_names`.
pub fn list_variable_scales(plan: &LogicalPlan, column_names: &[String]) -> BTreeMap<String, String> {
    let columns = column_names.iter().zip(plan.schema().fields());
    columns.filter_map(|(name, field)| Some((name.clone(), get_variable_scale(field)?.to_string()))).collect()
}

/// Returns `schema` with `scales`, a result of [`list_variable_scales`].
pub fn restore_variable_scales(schema: &Schema, scales: &BTreeMap<String, String>) -> Schema {
    let fields = schema.fields().iter().map(|field| {
        let scale = scales.get(field.name()).and_then(|text| VariableScale::parse(text));
        set_variable_scale(field.as_ref().clone(), scale)
    });
    Schema::new(Vec::from_iter(fields))
}
