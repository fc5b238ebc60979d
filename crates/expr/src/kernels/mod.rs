//! Vectorized kernels for operators and casts.

pub(crate) mod arithmetic;
pub(crate) mod bits;
pub(crate) mod cast;
pub(crate) mod comparison;
pub(crate) mod decimal;
pub(crate) mod distinct;
mod mask;
mod membership;
pub(crate) mod numeric;
pub(crate) mod row_list;

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::{Result, bail, error};

use crate::operand::Kernel;
use crate::types::{get_common_type, get_engine_type};
use crate::{Binder, DateInput, FieldOrder, functions};

/// How to evaluate one call.
pub(crate) struct Plan<'a> {
    /// With `None`, the result is the only argument, or NULL if there is no argument.
    pub kernel: Option<Kernel>,
    /// The expressions to evaluate, each with the type that the kernel expects.
    pub arguments: Vec<(&'a Expr, DataType)>,
}

impl<'a> Plan<'a> {
    pub fn new(kernel: Kernel, arguments: &'a [Expr], types: impl IntoIterator<Item = DataType>) -> Self {
        Self { kernel: Some(kernel), arguments: arguments.iter().zip(types).collect() }
    }
}

pub(crate) fn plan_call<'a>(
    function: &Function,
    arguments: &'a [Expr],
    data_type: &DataType,
    input_types: &[DataType],
) -> Result<Plan<'a>> {
    let types: Vec<_> = arguments.iter().map(|argument| argument.get_type(input_types)).collect();
    match (function, arguments) {
        (
            Function::Named(name),
            [_, Expr::Literal(Scalar::Text(time_zone), _), Expr::Literal(Scalar::Integer(order), _)],
        ) if name == "cast nested" => {
            let field_order = [FieldOrder::DayFirst, FieldOrder::YearFirst]
                .into_iter()
                .find(|&other| other as i128 == *order)
                .unwrap_or_default();
            let session = Binder {
                input_types,
                time_zone,
                date_input: DateInput { field_order, ..DateInput::default() },
            };
            let (kernel, source_type) =
                crate::nested::cast::build_kernel(&get_engine_type(&types[0])?, data_type, &session)?;
            Ok(Plan::new(kernel, arguments, [source_type]))
        }
        (Function::Named(name), _) => {
            let types = types.iter().map(get_engine_type).collect::<Result<Vec<_>>>()?;
            functions::plan_call(name, arguments, &types, input_types)
        }
        (Function::Cast, [argument]) => {
            Ok(Plan { kernel: None, arguments: vec![(argument, data_type.clone())] })
        }
        (Function::IsNull | Function::IsNotNull, [_]) => {
            let is_negated = function == &Function::IsNull;
            let kernel: Kernel = Box::new(move |call| {
                let validity = call.arguments[0].get_validity(call.row_count);
                Ok(Arc::new(BooleanArray::new(if is_negated { !&validity } else { validity }, None)))
            });
            Ok(Plan::new(kernel, arguments, types))
        }
        (Function::BuildMask, _) => {
            Ok(Plan::new(Box::new(mask::build_mask), arguments, std::iter::repeat(DataType::Boolean)))
        }
        (&Function::SelectBits(bits), [_]) => {
            let kernel: Kernel = Box::new(move |call| call.map_total(|mask: i64| mask & bits));
            Ok(Plan::new(kernel, arguments, types))
        }
        (Function::Not, [_]) => {
            let kernel: Kernel =
                Box::new(|call| Ok(Arc::new(arrow::compute::not(call.arguments[0].array.as_boolean())?)));
            Ok(Plan::new(kernel, arguments, [DataType::Boolean]))
        }
        (Function::In, [_, ..]) => membership::plan_call(arguments, &find_comparison_type(&types)?),
        (Function::Negate, [_])
        | (
            Function::Add | Function::Subtract | Function::Multiply | Function::Divide | Function::Remainder,
            [_, _],
        ) => {
            if types.iter().chain([data_type]).any(DataType::is_null) {
                return Ok(Plan { kernel: None, arguments: Vec::new() });
            }
            let (kernel, types) = arithmetic::build_kernel(function, &types, data_type)?;
            Ok(Plan::new(kernel, arguments, types))
        }
        (_, [_, _]) => {
            let common_type = find_comparison_type(&types)?;
            Ok(Plan::new(comparison::build_kernel(function)?, arguments, [common_type.clone(), common_type]))
        }
        _ => bail!(Internal, "{function:?} does not take {} arguments", arguments.len()),
    }
}

fn find_comparison_type(types: &[DataType]) -> Result<DataType> {
    let common_type = types.iter().try_fold(DataType::Null, |common_type, next_type| {
        get_common_type(&common_type, next_type)
            .ok_or_else(|| error!(TypeMismatch, "types {common_type} and {next_type} cannot be compared"))
    })?;
    Ok(if common_type.is_null() { DataType::Boolean } else { common_type })
}
