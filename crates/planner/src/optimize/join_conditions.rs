//! The conditions of a join as comparisons of its two inputs.

use arrow::datatypes::DataType;
use plimsoll_expr::{get_common_type, is_deterministic};
use plimsoll_protocol::expr::Function;

use crate::expression::{
    build_cast, build_predicate, collect_columns, get_call, is_speculatable, mirror_comparison, reads_any,
    rename_columns,
};
use crate::guard::is_partial;
use crate::relation::{ColumnMap, ColumnSet, Expr};
use crate::simplify::remove_widening_cast;

/// A condition `left function right`. Each operand reads one input, and they have the same type.
#[derive(Clone)]
pub struct Comparison {
    pub function: Function,
    pub left: Expr,
    pub right: Expr,
}

impl Comparison {
    pub fn from_condition(
        condition: &Expr,
        input_columns: [&ColumnSet; 2],
        types: &[DataType],
    ) -> Option<Self> {
        let (function, [first, second]) = get_call(condition)? else { return None };
        let mirrored = match function {
            Function::IsNotDistinctFrom => function.clone(),
            _ => mirror_comparison(function)?,
        };
        let orders = [(function.clone(), [first, second]), (mirrored, [second, first])];
        let (function, operands) = orders.into_iter().find(|(_, operands)| {
            operands.map(|operand| input_columns.map(|columns| reads_any(operand, columns)))
                == [[true, false], [false, true]]
        })?;
        let common_type = get_common_type(&first.get_type(types), &second.get_type(types))?;
        let [left, right] = operands.map(|operand| build_cast(operand.clone(), &common_type, types));
        Some(Self { function, left, right })
    }

    pub fn is_key(&self) -> bool {
        matches!(self.function, Function::Equal | Function::IsNotDistinctFrom)
    }

    pub fn is_right_larger(&self) -> bool {
        matches!(self.function, Function::Less | Function::LessOrEqual)
    }

    pub fn rename_columns(&self, renames: &ColumnMap) -> Self {
        let [left, right] = [&self.left, &self.right].map(|operand| rename_columns(operand, renames));
        Self { function: self.function.clone(), left, right }
    }
}

/// Whether `operand` may be evaluated for the rows that a join's keys reject. Adding a constant to a date or timestamp
/// counts too, since it overflows only after 290,000 years.
pub fn can_precede_keys(operand: &Expr, types: &[DataType]) -> bool {
    match operand {
        Expr::Call {
            function: function @ (Function::Add | Function::Subtract | Function::Cast),
            arguments,
            data_type: DataType::Date32 | DataType::Timestamp(..),
        } if *function == Function::Cast
            || arguments.iter().any(|argument| matches!(argument, Expr::Literal(..))) =>
        {
            !is_partial(operand, types) && arguments.iter().all(|argument| can_precede_keys(argument, types))
        }
        _ => is_speculatable(operand, types),
    }
}

/// Returns the keys and the only other comparison, if the remaining `conditions` neither read `right_columns` nor can fail.
pub fn split_single_inequality(
    conditions: &[Expr],
    right_columns: &ColumnSet,
    types: &[DataType],
) -> Option<(Vec<Comparison>, Comparison)> {
    let left_columns = &collect_columns(conditions) - right_columns;
    let readers = conditions
        .iter()
        .filter(|condition| reads_any(condition, right_columns) || !is_speculatable(condition, types));
    let mut keys: Vec<_> = readers
        .map(|condition| Comparison::from_condition(condition, [&left_columns, right_columns], types))
        .collect::<Option<_>>()?;
    let [inequality] =
        Vec::from_iter(keys.extract_if(.., |comparison| !comparison.is_key())).try_into().ok()?;
    conditions.iter().all(is_deterministic).then_some((keys, inequality))
}

/// Returns `a IS NOT DISTINCT FROM b` for `a = b OR a IS NULL AND b IS NULL`. One is true only if the other is.
/// A key's operands are evaluated for all rows, so they must not fail.
pub fn convert_null_safe_equality(predicate: &Expr, types: &[DataType]) -> Option<Expr> {
    let (Function::Or, [first, second]) = get_call(predicate)? else { return None };
    let (operands, tests) =
        [(first, second), (second, first)].into_iter().find_map(|(equality, tests)| {
            match (get_call(equality)?, get_call(tests)?) {
                ((Function::Equal, [left, right]), (Function::And, [first, second])) => {
                    Some(([left, right], [first, second]))
                }
                _ => None,
            }
        })?;
    let is_tested = |operand: &Expr, test: &Expr| {
        let Some((Function::IsNull, [tested])) = get_call(test) else { return false };
        remove_widening_cast(tested, types) == remove_widening_cast(operand, types)
    };
    let is_match = [0, 1]
        .into_iter()
        .any(|index| is_tested(operands[0], tests[index]) && is_tested(operands[1], tests[1 - index]));
    (is_match && operands.iter().all(|operand| can_precede_keys(operand, types)))
        .then(|| build_predicate(Function::IsNotDistinctFrom, operands.map(Expr::clone)))
}
