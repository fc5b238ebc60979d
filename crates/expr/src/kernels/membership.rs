//! IN lists. A long list of literals becomes a hash set; other elements are compared one by one.

use std::sync::Arc;

use arrow::array::BooleanArray;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use hashbrown::HashSet;
use plimsoll_page::{Column, match_values};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Scalar};

use super::Plan;
use super::comparison::{Relation, compare_operands, convert_to_keys};
use crate::operand::{Kernel, Operand};
use crate::scalar::build_array;

/// The longest list for which vectorized comparisons are faster than one hash lookup.
const MAX_COMPARED_LITERALS: usize = 8;

#[derive(Default)]
struct LiteralSet {
    integers: HashSet<i128>,
    strings: HashSet<Box<[u8]>>,
}

impl LiteralSet {
    fn new(literals: &[Scalar], data_type: &DataType) -> Result<Self> {
        let keys = convert_to_keys(&Operand::from_array(build_array(literals, data_type)?))?;
        let mut set = Self::default();
        match_values!(Column::from_array(&keys.array).values,
            integers => set.integers.extend(integers.iter().map(|&key| Into::<i128>::into(key))),
            strings => set.strings.extend((0..literals.len()).map(|row| strings.get_bytes(row).into())),
        );
        Ok(set)
    }

    fn find_members(&self, operand: &Operand) -> Result<BooleanBuffer> {
        let row_count = operand.array.len();
        Ok(match_values!(Column::from_array(&convert_to_keys(operand)?.array).values,
            integers => BooleanBuffer::collect_bool(row_count, |row| {
                self.integers.contains(&Into::<i128>::into(integers[row]))
            }),
            strings => BooleanBuffer::collect_bool(row_count, |row| self.strings.contains(strings.get_bytes(row))),
        ))
    }
}

pub(super) fn plan_call<'a>(arguments: &'a [Expr], common_type: &DataType) -> Result<Plan<'a>> {
    let get_literal = |element: &'a Expr| match element {
        Expr::Literal(scalar, data_type) if scalar != &Scalar::Null && data_type == common_type => {
            Some(scalar)
        }
        _ => None,
    };
    let literals: Vec<_> = arguments[1..].iter().filter_map(get_literal).cloned().collect();
    let uses_set = literals.len() > MAX_COMPARED_LITERALS;
    let set = uses_set.then(|| LiteralSet::new(&literals, common_type)).transpose()?;
    let kernel: Kernel = Box::new(move |call| {
        let value = Operand::from_array(call.arguments[0].clone().into_array(call.row_count)?);
        let mut matched = match &set {
            Some(set) => set.find_members(&value)?,
            None => BooleanBuffer::new_unset(call.row_count),
        };
        for element in &call.arguments[1..] {
            let is_equal = compare_operands(Relation::Equal, &value, element)?;
            matched |= &element
                .get_nulls(call.row_count)
                .map_or(is_equal.clone(), |nulls| &is_equal & nulls.inner());
        }
        let nulls = call.combine_nulls().map(|all_valid| {
            NullBuffer::new(all_valid.inner() | &(&matched & &value.get_validity(call.row_count)))
        });
        Ok(Arc::new(BooleanArray::new(matched, nulls)))
    });
    let compared = arguments[1..].iter().filter(|element| !uses_set || get_literal(element).is_none());
    let arguments =
        [&arguments[0]].into_iter().chain(compared).map(|argument| (argument, common_type.clone()));
    Ok(Plan { kernel: Some(kernel), arguments: arguments.collect() })
}
