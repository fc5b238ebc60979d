//! The types in which `IN` compares a value with the elements of a list.
//!
//! PostgreSQL gives a common type only to the value and the *constants*: the elements that read no column of their own
//! query, which can be subqueries and outer columns. It compares each other element as `=` would.

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::logical_expr::Expr;
use datafusion::logical_expr::expr::{InList, ScalarFunction};
use plimsoll_expr::is_number;
use plimsoll_protocol::expr::is_numeric_type;

use super::common_type::{convert_expr, describe_expr, find_common_id_type, find_common_type};
use super::function::build_call;
use super::parameters::get_placeholder;

/// The columns of `in_list` are references that carry their types.
pub fn type_in_list(in_list: InList, is_constant: impl Fn(&Expr) -> bool) -> Result<Expr> {
    // A parameter that is being described needs one type, which must not lose the precision of any element.
    let is_parameter = get_placeholder(&in_list.expr).is_some();
    if is_parameter || in_list.list.len() < 2 || in_list.list.iter().all(&is_constant) {
        return Ok(Expr::InList(in_list));
    }
    let InList { expr: value, mut list, negated } = in_list;
    convert_constants(&value, list.iter_mut().filter(|element| is_constant(element)).collect())?;
    let call = build_call("in each", [*value].into_iter().chain(list).collect());
    Ok(if negated { Expr::Not(Box::new(call)) } else { call })
}

/// Gives the quoted literals and parameters in `value = ANY(ARRAY[...])` the common type of the other elements.
pub fn type_array_elements(mut call: ScalarFunction) -> Result<Expr> {
    let is_untyped = |element: &Expr| {
        matches!(element, Expr::Literal(ScalarValue::Utf8(_), _)) || get_placeholder(element).is_some()
    };
    let (schema, elements) = (DFSchema::empty(), call.args.get_mut(1..).unwrap_or_default());
    if elements.iter().any(is_untyped) && !elements.iter().all(is_untyped) {
        let candidates =
            elements.iter().map(|element| describe_expr(element, &schema)).collect::<Result<Vec<_>>>()?;
        let element_type = find_common_type(&candidates, "ARRAY")?;
        if !element_type.is_string() && find_common_id_type(&candidates).is_none() {
            for element in elements.iter_mut().filter(|element| is_untyped(element)) {
                convert_constant(element, &element_type)?;
            }
        }
    }
    Ok(Expr::ScalarFunction(call))
}

fn convert_constants(value: &Expr, constants: Vec<&mut Expr>) -> Result<()> {
    let schema = DFSchema::empty();
    let operands = [value].into_iter().chain(constants.iter().map(|constant| &**constant));
    let candidates = operands.map(|operand| describe_expr(operand, &schema)).collect::<Result<Vec<_>>>()?;
    let common_type = find_common_type(&candidates, "IN").ok();
    let Some(common_type) = common_type.filter(|data_type| constants.len() > 1 && !data_type.is_string())
    else {
        return Ok(());
    };
    constants.into_iter().try_for_each(|constant| convert_constant(constant, &common_type))
}

fn convert_constant(constant: &mut Expr, common_type: &DataType) -> Result<()> {
    let schema = DFSchema::empty();
    // Integers and decimals compare exactly without a cast, which could overflow.
    let data_type = describe_expr(constant, &schema)?.0;
    if common_type.is_floating() || !is_number(&data_type) {
        *constant = match data_type {
            DataType::Utf8 if common_type.is_decimal() || is_numeric_type(common_type) => {
                build_call("numeric", vec![constant.clone()])
            }
            _ => convert_expr(std::mem::take(constant), &schema, common_type)?,
        };
    }
    Ok(())
}
