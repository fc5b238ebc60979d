//! Joins on `value = ANY (array)`: each distinct element of the array becomes a key.

use arrow::datatypes::DataType;
use plimsoll_expr::{SqlType, has_fallible_arithmetic};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};

use super::Rewriter;
use super::joins::PAIRS_PER_COPIED_ROW;
use crate::expression::{build_comparison, build_named_call, get_call, reads_any, reads_only};
use crate::guard::is_partial;
use crate::relation::{ColumnSet, Expr, JoinKind, Operator, Relation};

/// The third argument of `compare_any` for `=`.
const EQUAL_ORDERINGS: Scalar = Scalar::Integer(0b010);

/// The index of the input that has the array, and each input's operand. The value is an array of one element.
type Membership = (usize, [Expr; 2]);

impl Rewriter<'_> {
    pub(super) fn find_membership(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<Membership> {
        let membership = conditions.iter().find_map(|condition| self.find_arrays(inputs, condition));
        // The join's keys guard the operands against an overflow.
        let membership = membership.filter(|(_, arrays)| {
            arrays.iter().all(|array| !has_fallible_arithmetic(array, self.types))
                || self.list_keys(inputs, conditions).is_empty()
        });
        membership.filter(|_| self.has_many_matches(inputs, conditions, PAIRS_PER_COPIED_ROW))
    }

    /// Extends `inputs`, and returns the further keys.
    pub(super) fn add_element_keys(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        conditions: &[Expr],
        required: &ColumnSet,
        (array_index, mut arrays): Membership,
    ) -> Result<Vec<Expr>> {
        if kind == JoinKind::Inner || array_index == 1 {
            return self.unnest_arrays(inputs, array_index, arrays);
        }
        self.join_with_domain(
            inputs,
            conditions,
            required,
            vec![arrays[0].clone()],
            |rewriter, inputs, _, values| {
                arrays[0] = values[0].clone();
                rewriter.unnest_arrays(inputs, array_index, arrays)
            },
        )
    }

    fn find_arrays(&self, inputs: &[Relation], condition: &Expr) -> Option<Membership> {
        let (Function::Named(name), [array, value, Expr::Literal(orderings, _)]) = get_call(condition)?
        else {
            return None;
        };
        if name != "compare_any" || *orderings != EQUAL_ORDERINGS {
            return None;
        }
        let columns = [0, 1].map(|index| inputs[index].collect_columns());
        let is_operand = |(operand, columns): (&&Expr, &ColumnSet)| {
            reads_any(operand, columns) && reads_only(operand, columns) && !is_partial(operand, self.types)
        };
        let mut orders = [[array, value], [value, array]].into_iter().enumerate();
        let (array_index, operands) =
            orders.find(|(_, operands)| operands.iter().zip(&columns).all(is_operand))?;
        Some((array_index, operands.map(Expr::clone)))
    }

    fn unnest_arrays(
        &mut self,
        inputs: &mut [Relation],
        array_index: usize,
        arrays: [Expr; 2],
    ) -> Result<Vec<Expr>> {
        let mut elements = Vec::new();
        for (index, (input, mut array)) in inputs.iter_mut().zip(arrays).enumerate() {
            let (array_type, row_count) = (array.get_type(self.types), input.row_count);
            let element_type = SqlType::from_arrow(&array_type)?.split_dimensions().0.get_physical_type();
            if index == array_index {
                array = build_named_call("array_distinct", [array], array_type);
            }
            let (array, element) = (self.compute_column(input, array)?, self.types.add_column(element_type));
            let unnest = Operator::Unnest {
                elements: vec![(element, array)],
                position: self.types.add_column(DataType::Int64),
                has_equal_lengths: true,
                is_outer: index != array_index,
            };
            self.add_operator(input, unnest)?;
            if index != array_index {
                input.row_count = row_count;
            }
            elements.push(element);
        }
        Ok(vec![build_comparison(Function::Equal, elements[0], elements[1])])
    }
}
