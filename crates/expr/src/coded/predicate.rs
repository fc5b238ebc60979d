//! Finds the rows of a coded batch for which a condition is true.

use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{CodedBatch, Codes, Mapping, select_code_range};
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::{Result, bail};

use super::leaf::Leaf;
use super::{MAX_DEPTH, is_relabeling_cast};
use crate::properties::is_infallible;

pub struct CodedPredicate(Test);

enum Test {
    All(Vec<CodedPredicate>),
    Any(Vec<CodedPredicate>),
    IsNotNull(usize),
    Range(RangeTest, Leaf),
    Leaf(Leaf),
}

/// A comparison of a column with a literal.
struct RangeTest {
    column: usize,
    min: i128,
    max: i128,
    is_negated: bool,
}

/// Returns `x` for `coalesce(x, false)`, which is true for the same rows.
fn unwrap_coalesce(expr: &Expr) -> Option<&Expr> {
    let Expr::Call { function: Function::Coalesce, arguments, .. } = expr else { return None };
    if let [condition, Expr::Literal(Scalar::Boolean(false), _)] = &arguments[..] {
        Some(condition)
    } else {
        None
    }
}

impl CodedPredicate {
    /// `expr` must satisfy [`super::has_coded_form`].
    pub fn compile(expr: &Expr, input_types: &[DataType]) -> Result<Self> {
        Self::compile_at_depth(expr, input_types, 0)
    }

    pub(super) fn compile_at_depth(expr: &Expr, input_types: &[DataType], depth: usize) -> Result<Self> {
        let expr = unwrap_coalesce(expr).unwrap_or(expr);
        let compile_all = |arguments: &[Expr]| {
            arguments
                .iter()
                .map(|argument| Self::compile_at_depth(argument, input_types, depth + 1))
                .collect::<Result<_>>()
        };
        // AND evaluates an argument also where an earlier one is NULL, and may fail there.
        let can_skip_nulls = |arguments: &[Expr]| {
            let mut later =
                arguments.iter().skip_while(|argument| unwrap_coalesce(argument).is_some()).skip(1);
            later.all(|argument| is_infallible(argument, input_types))
        };
        Ok(Self(match expr {
            Expr::Call { function: Function::And, arguments, .. }
                if depth < MAX_DEPTH && can_skip_nulls(arguments) =>
            {
                Test::All(compile_all(arguments)?)
            }
            Expr::Call { function: Function::Or, arguments, .. } if depth < MAX_DEPTH => {
                Test::Any(compile_all(arguments)?)
            }
            Expr::Call { function: Function::IsNotNull, arguments, .. }
                if let [Expr::Column(column)] = arguments[..] =>
            {
                Test::IsNotNull(column)
            }
            _ => match (RangeTest::try_compile(expr, input_types), Leaf::compile(expr, input_types)?) {
                (Some(range), leaf) => Test::Range(range, leaf),
                (None, leaf) => Test::Leaf(leaf),
            },
        }))
    }

    /// Returns the selected rows for which the predicate is true.
    pub fn select_rows(&self, batch: &CodedBatch) -> Result<BooleanBuffer> {
        let rows = match &self.0 {
            Test::All(predicates) => {
                let mut batch = batch.clone();
                for predicate in predicates {
                    let rows = predicate.select_rows(&batch)?;
                    if rows.count_set_bits() == 0 {
                        return Ok(rows);
                    }
                    batch.selection = Some(rows);
                }
                return Ok(batch.get_selected_rows());
            }
            Test::Any(predicates) => {
                let mut undecided = batch.clone();
                for predicate in predicates {
                    let rows = predicate.select_rows(&undecided)?;
                    undecided = undecided.retain_rows(&!&rows);
                }
                !&undecided.get_selected_rows()
            }
            Test::IsNotNull(column) => match batch.columns[*column].get_nulls() {
                Some(nulls) => nulls.into_inner(),
                None => return Ok(batch.get_selected_rows()),
            },
            Test::Range(range, _)
                if let Some(rows) =
                    batch.columns[range.column].as_codes().and_then(|codes| range.select_rows(codes)) =>
            {
                rows
            }
            Test::Range(_, leaf) | Test::Leaf(leaf) => {
                let array = leaf.evaluate(batch)?.to_array();
                match array.as_boolean_opt() {
                    Some(booleans) => array
                        .nulls()
                        .map_or(booleans.values().clone(), |nulls| booleans.values() & nulls.inner()),
                    None if array.data_type().is_null() => BooleanBuffer::new_unset(batch.row_count),
                    None => {
                        bail!(TypeMismatch, "a predicate must be of type boolean, not {}", array.data_type())
                    }
                }
            }
        };
        Ok(batch.selection.as_ref().map_or(rows.clone(), |selection| &rows & selection))
    }
}

impl RangeTest {
    fn try_compile(expr: &Expr, input_types: &[DataType]) -> Option<Self> {
        let Expr::Call { function, arguments, .. } = expr else { return None };
        let (operand, value, literal_type, is_reversed) = match &arguments[..] {
            [operand, Expr::Literal(Scalar::Integer(value), data_type)] => {
                (operand, *value, data_type, false)
            }
            [Expr::Literal(Scalar::Integer(value), data_type), operand] => (operand, *value, data_type, true),
            _ => return None,
        };
        let column = match operand {
            Expr::Column(column) => *column,
            Expr::Call { function: Function::Cast, arguments, data_type }
                if let [Expr::Column(column)] = arguments[..]
                    && is_relabeling_cast(&input_types[column], data_type) =>
            {
                column
            }
            _ => return None,
        };
        // Every coded value is within 64 bits.
        let (lowest, highest) = (i128::from(i64::MIN) - 2, i128::from(i64::MAX) + 2);
        let value = value.clamp(lowest + 1, highest - 1);
        let (min, max) = match (function, is_reversed) {
            (Function::Equal | Function::NotEqual, _) => (value, value),
            (Function::Less, false) | (Function::Greater, true) => (lowest, value - 1),
            (Function::LessOrEqual, false) | (Function::GreaterOrEqual, true) => (lowest, value),
            (Function::Greater, false) | (Function::Less, true) => (value + 1, highest),
            (Function::GreaterOrEqual, false) | (Function::LessOrEqual, true) => (value, highest),
            _ => return None,
        };
        let operand_type = operand.get_type(input_types);
        (operand_type == *literal_type
            || operand_type.is_signed_integer() && literal_type.is_signed_integer())
        .then_some(Self { column, min, max, is_negated: *function == Function::NotEqual })
    }

    /// Returns `None` unless the mapping is linear.
    fn select_rows(&self, codes: &Codes) -> Option<BooleanBuffer> {
        let Mapping::Linear { base, step, .. } = codes.mapping else { return None };
        let (base, step, row_count) = (i128::from(base), i128::from(step), codes.codes.len());
        let min_code = (self.min - base + step - 1).div_euclid(step).max(0);
        let max_code = (self.max - base).div_euclid(step).min(codes.max_code.into());
        let rows = if min_code > max_code {
            BooleanBuffer::new_unset(row_count)
        } else if max_code - min_code == codes.max_code.into() {
            BooleanBuffer::new_set(row_count)
        } else {
            select_code_range(&codes.codes, min_code as u32, max_code as u32)
        };
        let rows = if self.is_negated { !&rows } else { rows };
        Some(codes.nulls.as_ref().map_or(rows.clone(), |nulls| &rows & nulls.inner()))
    }
}
