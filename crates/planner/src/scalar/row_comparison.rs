//! Comparisons of row constructors and with array literals. They expand to scalar comparisons, by which scans can prune.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Array, BinaryOperator, Expr, Value, ValueWithSpan, visit_expressions};
use plimsoll_expr::is_volatile_name;
use plimsoll_protocol::{Result, bail};

use super::literals::type_column;
use super::sql_types::list_cast_elements;
use super::syntax::{
    build_call, build_null, build_operation, build_text, get_function_name, list_arguments, negate_if,
    remove_parentheses,
};
use crate::sql::build_number;

/// The comparisons repeat their left operands. This limits the copies in one statement.
const MAX_REPEATED_BYTES: usize = 1 << 20;

/// Expands comparisons of rows, and comparisons with the elements of an array literal.
pub(super) fn rewrite_comparison(mut expr: Expr, repeated_bytes: &mut usize) -> Result<Expr> {
    use BinaryOperator::{And, Eq, NotEq, Or};
    let is_all = matches!(expr, Expr::AllOp { .. });
    if let Expr::AnyOp { left, compare_op: Eq, right, .. } | Expr::AllOp { left, compare_op: NotEq, right } =
        &mut expr
        && !matches!(**left, Expr::Tuple(_))
        && let Some(list) = take_array_elements(right)?.filter(|list| !list.is_empty())
    {
        return Ok(negate_if(is_all, build_call("in array", [(**left).clone()].into_iter().chain(list))));
    }
    let mut array_elements;
    let (value, operator, elements, connective) = match &expr {
        Expr::Between { expr: row, negated, low, high } if matches!(**row, Expr::Tuple(_)) => {
            return Ok(negate_if(*negated, test_row_range(row, [low, high], repeated_bytes)?));
        }
        Expr::Function(call)
            if get_function_name(&call.name).is_some_and(|name| name == "between symmetric")
                && let Some([row @ Expr::Tuple(_), first, second]) = list_arguments(call).as_deref() =>
        {
            let ascending = test_row_range(row, [first, second], repeated_bytes)?;
            return Ok(build_operation(ascending, Or, test_row_range(row, [second, first], repeated_bytes)?));
        }
        Expr::BinaryOp { left, op: operator, right }
            if matches!((&**left, &**right), (Expr::Tuple(_), Expr::Tuple(_))) =>
        {
            (left, operator, std::slice::from_ref(&**right), Or)
        }
        Expr::InList { expr: value, list, negated } if matches!(**value, Expr::Tuple(_)) => {
            if *negated {
                (value, &NotEq, &list[..], And)
            } else {
                (value, &Eq, &list[..], Or)
            }
        }
        Expr::AnyOp { left, compare_op, right, .. } | Expr::AllOp { left, compare_op, right } => {
            let Some(list) = list_array_elements(right)? else { return Ok(expr) };
            array_elements = list;
            // The operand stays, because it may be the query's only aggregate.
            if array_elements.is_empty() {
                let mut terms = [test_fields(true, (**left).clone()), Expr::value(Value::Boolean(is_all))];
                return Ok(connect_all(&mut terms, if is_all { &Or } else { &And }));
            }
            // PostgreSQL compares such rows as records, in which NULL is a value.
            if matches!(**left, Expr::Tuple(_)) {
                return Ok(expr);
            }
            type_column(array_elements.iter_mut().collect());
            (left, compare_op, &array_elements[..], if is_all { And } else { Or })
        }
        _ => return Ok(expr),
    };
    // An ordering of rows uses each entry of both twice.
    *repeated_bytes += elements.len() * value.to_string().len()
        + elements.iter().map(|element| element.to_string().len()).sum::<usize>();
    if *repeated_bytes > MAX_REPEATED_BYTES {
        bail!(
            StatementTooComplex,
            "comparisons with rows and arrays expand to more than {MAX_REPEATED_BYTES} bytes"
        );
    }
    let (mut value, mut shared) = ((**value).clone(), Vec::new());
    // PostgreSQL evaluates a row again for each entry of an IN list.
    if elements.len() > 1 && !matches!(value, Expr::Tuple(_)) {
        share_volatile_operand(&mut value, &mut shared);
    }
    let comparisons = elements.iter().map(|element| match (&value, element) {
        (Expr::Tuple(left), Expr::Tuple(right)) => compare_rows(left, operator, right),
        _ => Ok(build_operation(value.clone(), operator.clone(), element.clone())),
    });
    Ok(bind_shared_operands(shared, connect_all(&mut comparisons.collect::<Result<Vec<_>>>()?, &connective)))
}

/// Returns `row >= low AND row <= high`.
fn test_row_range(row: &Expr, [low, high]: [&Expr; 2], repeated_bytes: &mut usize) -> Result<Expr> {
    let mut compare = |op, bound: &Expr| {
        let comparison = Expr::BinaryOp { left: Box::new(row.clone()), op, right: Box::new(bound.clone()) };
        rewrite_comparison(comparison, repeated_bytes)
    };
    Ok(build_operation(
        compare(BinaryOperator::GtEq, low)?,
        BinaryOperator::And,
        compare(BinaryOperator::LtEq, high)?,
    ))
}

/// If `operand` is volatile, moves it to `shared` and leaves a variable, which can be repeated.
pub fn share_volatile_operand(operand: &mut Expr, shared: &mut Vec<Expr>) {
    let search = visit_expressions(operand, |expr| match expr {
        Expr::Function(call) if get_function_name(&call.name).is_some_and(|name| is_volatile_name(&name)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    if search.is_break() {
        let variable = build_call("variable", [build_number(shared.len()), operand.clone()]);
        shared.push(std::mem::replace(operand, variable));
    }
}

pub fn bind_shared_operands(shared: Vec<Expr>, body: Expr) -> Expr {
    if shared.is_empty() { body } else { build_call("let", shared.into_iter().chain([body])) }
}

/// Returns `operand IS [NOT] NULL`, which tests each field of a row as one value, even if that is a struct.
pub(super) fn test_fields(is_null: bool, operand: Expr) -> Expr {
    let Expr::Tuple(fields) = operand else {
        return build_call(if is_null { "is null" } else { "is not null" }, [operand]);
    };
    let name = if is_null { "is not distinct from" } else { "is distinct from" };
    let tests = fields.into_iter().map(|field| build_call(name, [field, build_null()]));
    connect_all(&mut Vec::from_iter(tests), &BinaryOperator::And)
}

/// Returns `left IS [NOT] DISTINCT FROM right`, for values or rows.
pub(super) fn test_distinctness(is_distinct: bool, left: Expr, right: Expr) -> Result<Expr> {
    let (name, connective) = match is_distinct {
        true => ("is distinct from", BinaryOperator::Or),
        false => ("is not distinct from", BinaryOperator::And),
    };
    let (left, right) = match (left, right) {
        (Expr::Tuple(left), Expr::Tuple(right)) => (left, right),
        (left, right) => (vec![left], vec![right]),
    };
    check_row_lengths(&left, &right)?;
    let tests = left.into_iter().zip(right).map(|(left, right)| build_call(name, [left, right]));
    Ok(connect_all(&mut Vec::from_iter(tests), &connective))
}

fn check_row_lengths(left: &[Expr], right: &[Expr]) -> Result<()> {
    if left.len() != right.len() || left.is_empty() {
        bail!(Syntax, "unequal number of entries in row expressions");
    }
    Ok(())
}

/// Like [`list_array_elements`], but empties an `ARRAY[...]`, whose copy could exceed the planning budget.
pub(super) fn take_array_elements(expr: &mut Expr) -> Result<Option<Vec<Expr>>> {
    match expr {
        Expr::Nested(inner) => take_array_elements(inner),
        Expr::Array(array) if has_one_dimension(array) => Ok(Some(std::mem::take(&mut array.elem))),
        _ => list_array_elements(expr),
    }
}

fn has_one_dimension(array: &Array) -> bool {
    !array.elem.iter().any(|element| matches!(element, Expr::Array(_)))
}

/// Returns the elements of `ARRAY[a, b]` or `'{a,b}'`, if it has one dimension.
pub(super) fn list_array_elements(expr: &Expr) -> Result<Option<Vec<Expr>>> {
    Ok(match remove_parentheses(expr) {
        Expr::Array(array) if has_one_dimension(array) => Some(array.elem.clone()),
        Expr::Value(ValueWithSpan { value: Value::SingleQuotedString(text), .. })
            if text.split('{').nth(1).is_none_or(|first| !first.trim_ascii().is_empty()) =>
        {
            let elements = plimsoll_expr::parse_array(text)?;
            let build_element = |text: &Option<String>| {
                plimsoll_budget::check_budget();
                text.as_deref().map_or_else(build_null, build_text)
            };
            Some(elements.iter().map(build_element).collect())
        }
        other => list_cast_elements(other)?,
    })
}

/// Joins `terms` in a balanced tree, so that a long list does not nest deeply.
fn connect_all(terms: &mut [Expr], connective: &BinaryOperator) -> Expr {
    match terms {
        [] => Expr::value(Value::Boolean(connective == &BinaryOperator::And)),
        [term] => std::mem::replace(term, build_null()),
        _ => {
            let (left, right) = terms.split_at_mut(terms.len() / 2);
            build_operation(connect_all(left, connective), connective.clone(), connect_all(right, connective))
        }
    }
}

fn compare_rows(left: &[Expr], operator: &BinaryOperator, right: &[Expr]) -> Result<Expr> {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    check_row_lengths(left, right)?;
    let (mut left, mut right, mut shared) = (left.to_vec(), right.to_vec(), Vec::new());
    if matches!(operator, Lt | LtEq | Gt | GtEq) {
        let repeated = left.iter_mut().zip(&mut right).rev().skip(1);
        repeated.flat_map(<[_; 2]>::from).for_each(|field| share_volatile_operand(field, &mut shared));
    }
    let compare = |index: usize, operator: &BinaryOperator| {
        build_operation(left[index].clone(), operator.clone(), right[index].clone())
    };
    let strict = match operator {
        Eq | NotEq => {
            let mut terms: Vec<_> = (0..left.len()).map(|index| compare(index, operator)).collect();
            return Ok(connect_all(&mut terms, if operator == &Eq { &And } else { &Or }));
        }
        BinaryOperator::Overlaps => return Ok(build_call("overlaps", [left, right].concat())),
        Lt | LtEq => Lt,
        Gt | GtEq => Gt,
        _ => bail!(UndefinedFunction, "operator does not exist: record {operator} record"),
    };
    // The first pair that is unequal or NULL decides.
    let last = left.len() - 1;
    let deciders = (0..last).flat_map(|index| {
        [negate_if(true, build_call("is true", [compare(index, &Eq)])), compare(index, &strict)]
    });
    Ok(bind_shared_operands(shared, build_call("case", deciders.chain([compare(last, operator)]))))
}
