//! `(a, b) IN ((1, 2), ...)`, which the planner expands to `a = 1 AND b = 2 OR ...`, and its negation.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function, Scalar};

use super::Plan;
use super::membership::RowSet;
use crate::operand::Kernel;
use crate::properties::{is_deterministic, is_infallible};
use crate::scalar::build_array;

/// The shortest list for which one hash lookup is faster than vectorized comparisons.
const MIN_ROW_COUNT: usize = 32;

/// If `terms` of `connective` are such a list, returns their value for the rows in which no field is NULL.
pub(crate) fn plan_lookup<'a>(
    connective: &Function,
    terms: &'a [Expr],
    input_types: &[DataType],
) -> Result<Option<Plan<'a>>> {
    let (row_function, field_function, is_negated) = match connective {
        Function::Or if terms.len() >= MIN_ROW_COUNT => (Function::And, Function::Equal, false),
        Function::And if terms.len() >= MIN_ROW_COUNT => (Function::Or, Function::NotEqual, true),
        _ => return Ok(None),
    };
    let split_comparison = |comparison| match get_arguments(comparison, &field_function)? {
        [field, Expr::Literal(value, data_type)] if *value != Scalar::Null => {
            let is_hashable =
                *data_type == field.get_type(input_types) && !matches!(data_type, DataType::Interval(_));
            is_hashable.then_some(((field, data_type.clone()), value))
        }
        _ => None,
    };
    let split_row = |term| get_arguments(term, &row_function)?.iter().map(split_comparison).collect();
    let Some::<(Vec<_>, Vec<_>)>((fields, _)) = split_row(&terms[0]) else { return Ok(None) };
    let mut columns = vec![Vec::with_capacity(terms.len()); fields.len()];
    for term in terms {
        let Some((_, values)) = split_row(term).filter(|(others, _)| *others == fields) else {
            return Ok(None);
        };
        columns.iter_mut().zip(values).for_each(|(column, value)| column.push(value.clone()));
    }
    if !fields.iter().all(|(field, _)| is_deterministic(field) && is_infallible(field, input_types)) {
        return Ok(None);
    }
    let arrays = columns.iter().zip(&fields).map(|(column, (_, data_type))| build_array(column, data_type));
    let set = RowSet::new(&arrays.collect::<Result<Vec<_>>>()?);
    let kernel: Kernel = Box::new(move |call| {
        let arrays = call.arguments.iter().map(|field| field.clone().into_array(call.row_count));
        let members = set.find_members(&arrays.collect::<Result<Vec<_>>>()?);
        Ok(Arc::new(BooleanArray::new(if is_negated { !&members } else { members }, call.combine_nulls())))
    });
    Ok(Some(Plan { kernel: Some(kernel), arguments: fields }))
}

fn get_arguments<'a>(expr: &'a Expr, expected: &Function) -> Option<&'a [Expr]> {
    match expr {
        Expr::Call { function, arguments, .. } if function == expected => Some(arguments),
        _ => None,
    }
}
