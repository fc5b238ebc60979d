//! Tells whether two calls differ only in how their constants are written, as `a + 1` and `a + '1'` do.

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr as LogicalExpr, ExprSchemable};
use plimsoll_protocol::expr::{Expr, Function};

use super::lower::{fold_constant, lower_expr};
use super::resolve::resolve_constant;
use super::wrap_error;

#[derive(PartialEq, Eq, Hash)]
pub struct CallIdentity {
    name: String,
    /// `None` for a constant.
    argument_types: Vec<Option<DataType>>,
    bound: Expr,
    /// The logical type, which `bound` lacks.
    result_type: DataType,
}

impl CallIdentity {
    /// Returns the index of each variable argument, and the type that binding converts it to.
    pub(super) fn list_bound_types(&self) -> Vec<(usize, DataType)> {
        let types = self.argument_types.iter().cloned().enumerate();
        let mut variables = Vec::from_iter(types.filter_map(|(index, data_type)| Some((index, data_type?))));
        record_conversions(&self.bound, &mut variables);
        variables
    }
}

fn record_conversions(call: &Expr, variables: &mut [(usize, DataType)]) {
    let Expr::Call { arguments, .. } = call else { return };
    for argument in arguments {
        match (argument, find_converted_column(argument)) {
            (Expr::Call { data_type, .. }, Some(column)) => variables[column].1 = data_type.clone(),
            _ => record_conversions(argument, variables),
        }
    }
}

fn find_converted_column(expr: &Expr) -> Option<usize> {
    match expr {
        Expr::Column(column) => Some(*column),
        Expr::Call { function: Function::Cast, arguments, .. } => find_converted_column(&arguments[0]),
        Expr::Call { function: Function::Named(name), arguments, .. } if name == "timezone" => {
            find_converted_column(arguments.last()?)
        }
        _ => None,
    }
}

/// `constant_flags` tell which arguments of `call` are constants. The columns of the others carry their types.
pub fn identify_call(
    state: &SessionState,
    call: &ScalarFunction,
    constant_flags: &[bool],
) -> Result<CallIdentity> {
    let (mut fields, mut arguments, mut argument_types) = (Vec::new(), Vec::new(), Vec::new());
    for (argument, &is_constant) in call.args.iter().zip(constant_flags) {
        let data_type = (!is_constant).then(|| argument.get_type(&DFSchema::empty())).transpose()?;
        let name = fields.len().to_string();
        fields.extend(data_type.clone().map(|data_type| Field::new(&name, data_type, true)));
        arguments.push(if is_constant {
            argument.clone()
        } else {
            LogicalExpr::Column(Column::from_name(name))
        });
        argument_types.push(data_type);
    }
    let template = resolve_constant(state, call.func.call(arguments))?;
    let schema = Schema::new(fields).try_into()?;
    let mut bound = lower_expr(&template, &schema).map_err(wrap_error)?;
    fold_constants(&mut bound);
    let name = if call.name() == "in array" { "in" } else { call.name() };
    Ok(CallIdentity { name: name.into(), argument_types, bound, result_type: template.get_type(&schema)? })
}

fn fold_constants(expr: &mut Expr) {
    if let Some(literal) = fold_constant(expr) {
        *expr = literal;
    } else if let Expr::Call { arguments, .. } = expr {
        arguments.iter_mut().for_each(fold_constants);
    }
}
