//! Joins on `value = ANY (array)`: each distinct element of the array becomes a key.

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};

use super::Rewriter;
use super::joins::PAIRS_PER_COPIED_ROW;
use crate::expression::{build_comparison, build_named_call, get_call, reads_any, reads_only};
use crate::guard::is_partial;
use crate::relation::{ColumnSet, Expr, JoinKind, Operator, Relation};

/// The third argument of `compare_any` for `=`.
const EQUAL_ORDERINGS: Scalar = Scalar::Integer(0b010);

impl Rewriter<'_> {
    /// Extends `inputs` if one of `conditions` has that form, and returns the further keys.
    pub(super) fn add_element_keys(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        conditions: &[Expr],
        required: &ColumnSet,
    ) -> Result<Vec<Expr>> {
        let Some((array_index, mut arrays)) =
            conditions.iter().find_map(|condition| self.find_arrays(inputs, condition))
        else {
            return Ok(vec![]);
        };
        if !self.has_many_matches(inputs, conditions, PAIRS_PER_COPIED_ROW) {
            return Ok(vec![]);
        }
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

    /// Returns the index of the input that has the array, and each input's operand. The value is an array of one element.
    fn find_arrays(&self, inputs: &[Relation], condition: &Expr) -> Option<(usize, [Expr; 2])> {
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
