//! Constant folding and Boolean algebra.
//!
//! Constants are evaluated by the workers' own kernels, so folding changes neither results nor bounds. A
//! constant that fails is left in place, and fails the query only if a row needs its value.

use arrow::datatypes::{DataType, TimeUnit};
use plimsoll_expr::{evaluate_constant, get_exact_digits, is_deterministic, is_infallible, is_lossless_cast};
use plimsoll_protocol::expr::{Function, Scalar, get_type_tag};

use crate::expression::{
    build_boolean, build_conjunction, build_connective, build_named_call, build_null, build_predicate,
    count_nodes, get_call, mirror_comparison, negate_function, split_conjuncts, split_terms,
};
use crate::guard::is_partial;
use crate::relation::Expr;
use crate::scale_separation::convert_to_decimals;

/// A longer computed string stays an expression, because every worker holds a copy of the plan.
const MAX_FOLDED_BYTES: usize = 4096;
/// The largest value that is repeated for the parts of its IN list.
const MAX_COPIED_NODES: usize = 32;
/// An IN list with more elements that can fail stays whole, because each part adds calls to the plan.
const MAX_LIST_PARTS: usize = 16;

pub fn simplify_expr(expr: Expr, types: &[DataType]) -> Expr {
    let Expr::Call { function, arguments, data_type } = expr else { return expr };
    let arguments = arguments.into_iter().map(|argument| simplify_expr(argument, types)).collect();
    simplify_call(function, arguments, data_type, types)
}

/// Whether `predicate` is the constant false or NULL.
pub fn is_never_true(predicate: &Expr) -> bool {
    matches!(predicate, Expr::Literal(Scalar::Null | Scalar::Boolean(false), _))
}

fn is_literal(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(..))
}

fn is_null(expr: &Expr) -> bool {
    matches!(expr, Expr::Literal(Scalar::Null, _))
}

fn simplify_call(
    function: Function,
    mut arguments: Vec<Expr>,
    data_type: DataType,
    types: &[DataType],
) -> Expr {
    plimsoll_budget::check_budget();
    use Function::{Add, Cast, Divide, Multiply, Negate, Not, Remainder, Subtract};
    let mirrored = mirror_comparison(&function);
    let is_strict = matches!(function, Add | Subtract | Multiply | Divide | Remainder | Negate | Cast | Not);
    if (is_strict || mirrored.is_some()) && arguments.iter().any(is_null) {
        return build_null(&data_type);
    }
    if arguments.iter().all(is_literal) {
        return fold_call(Expr::build_call(function, arguments, data_type));
    }
    match (function, mirrored) {
        (function @ (Function::And | Function::Or), _) => simplify_connective(function, arguments, types),
        (Not, _) => negate_predicate(arguments.swap_remove(0)),
        (Cast, _) if arguments[0].get_type(types) == data_type => arguments.swap_remove(0),
        (Function::Case, _) => simplify_case(arguments, data_type),
        (Function::In, _) if is_null(&arguments[0]) => build_null(&data_type),
        (Function::In, _) if let Some(tests) = split_fallible_elements(&arguments, types) => {
            build_connective(Function::Or, tests)
        }
        (_, Some(mirrored)) if is_literal(&arguments[0]) => {
            arguments.reverse();
            simplify_call(mirrored, arguments, data_type, types)
        }
        (function, Some(_)) if let Some(range) = compare_timestamp(&function, &arguments, types) => range,
        (function, Some(_)) if let Some(decimals) = convert_to_decimals(&arguments, types) => {
            simplify_expr(build_predicate(function, decimals), types)
        }
        (function @ Function::In, _) | (function, Some(_)) => {
            build_predicate(function, narrow_operands(arguments, types))
        }
        (Function::Named(name), _) if matches!(name.as_str(), "->" | "->>" | "#>" | "#>>" | "@>" | "?") => {
            defer_jsonb_normalization(&mut arguments[0]);
            build_named_call(&name, arguments, data_type)
        }
        (function, None) => Expr::build_call(function, arguments, data_type),
    }
}

/// If `document` extracts a part of a `jsonb`, makes it a cast of the part's text, which the next extraction skips.
fn defer_jsonb_normalization(document: &mut Expr) {
    if let Expr::Call { function: Function::Named(name), arguments, data_type } = document
        && matches!(name.as_str(), "->" | "#>")
        && get_type_tag(data_type) == Some("jsonb")
    {
        let text = build_named_call("get jsonb part", std::mem::take(arguments), DataType::Utf8View);
        *document = Expr::build_call(Function::Cast, vec![text], data_type.clone());
    }
}

fn fold_call(call: Expr) -> Expr {
    plimsoll_budget::check_budget();
    match is_deterministic(&call).then(|| evaluate_constant(&call)) {
        Some(Ok(Scalar::Text(text))) if text.len() > MAX_FOLDED_BYTES => call,
        Some(Ok(Scalar::Binary(bytes))) if bytes.len() > MAX_FOLDED_BYTES => call,
        Some(Ok(value)) => Expr::Literal(value, call.get_type(&[])),
        _ => call,
    }
}

fn negate_predicate(predicate: Expr) -> Expr {
    match get_call(&predicate) {
        Some((Function::Not, [operand])) => operand.clone(),
        Some((function, operands)) if let Some(opposite) = negate_function(function) => {
            build_predicate(opposite, operands)
        }
        _ => build_predicate(Function::Not, [predicate]),
    }
}

fn simplify_connective(function: Function, arguments: Vec<Expr>, types: &[DataType]) -> Expr {
    let dominant = build_boolean(function == Function::Or);
    let terms = split_terms(&function, build_predicate(function.clone(), arguments));
    if terms.contains(&dominant) {
        return dominant;
    }
    if function == Function::And || terms.len() < 2 {
        return build_connective(function, terms);
    }
    // (a AND b) OR (a AND c) = a AND (b OR c), which exposes join keys.
    let branches: Vec<_> = terms.into_iter().map(split_conjuncts).collect();
    let is_common =
        |term: &&Expr| is_deterministic(term) && branches.iter().all(|branch| branch.contains(term));
    // A partial term does not move ahead of a term that may protect it.
    let is_movable = |term: &&Expr| {
        !is_partial(term, types)
            || branches.iter().all(|branch| branch.iter().take_while(is_common).any(|other| other == *term))
    };
    let mut common: Vec<_> = branches[0].iter().filter(is_common).filter(is_movable).cloned().collect();
    let remainders: Vec<_> = branches
        .into_iter()
        .map(|branch| build_conjunction(branch.into_iter().filter(|term| !common.contains(term)).collect()))
        .collect();
    if !remainders.contains(&dominant) {
        common.push(build_connective(function, remainders));
    }
    build_conjunction(common)
}

/// Divides an IN list, whose `operands` are the value and the elements, before each element that can fail.
/// In a disjunction of the results, that element does not see the rows that an earlier one matches.
fn split_fallible_elements(operands: &[Expr], types: &[DataType]) -> Option<Vec<Expr>> {
    let (value, elements) = operands.split_first()?;
    let lists = Vec::from_iter(elements.chunk_by(|_, next| is_infallible(next, types)));
    let is_copyable = || count_nodes(value) <= MAX_COPIED_NODES && is_deterministic(value);
    let build_test = |list: &[Expr]| build_predicate(Function::In, [&operands[..1], list].concat());
    ((2..=MAX_LIST_PARTS).contains(&lists.len()) && is_copyable())
        .then(|| lists.into_iter().map(build_test).collect())
}

fn simplify_case(mut arguments: Vec<Expr>, data_type: DataType) -> Expr {
    let mut otherwise = arguments.pop().expect("CASE has an ELSE argument");
    let mut branches = Vec::new();
    for branch in arguments.chunks(2).filter(|branch| !is_never_true(&branch[0])) {
        if is_literal(&branch[0]) {
            otherwise = branch[1].clone();
            break;
        }
        branches.extend_from_slice(branch);
    }
    if branches.is_empty() {
        return otherwise;
    }
    branches.push(otherwise);
    Expr::build_call(Function::Case, branches, data_type)
}

/// Returns the operand of `expr` if it is a cast that preserves every number, and otherwise `expr`.
pub fn remove_widening_cast<'a>(expr: &'a Expr, types: &[DataType]) -> &'a Expr {
    let Some((Function::Cast, [operand])) = get_call(expr) else { return expr };
    let (source, target) = (operand.get_type(types), expr.get_type(types));
    if get_exact_digits(&target).is_some()
        && get_exact_digits(&source).is_some()
        && is_lossless_cast(&source, &target)
    {
        remove_widening_cast(operand, types)
    } else {
        expr
    }
}

/// Turns a comparison of a widened value with literals into one in the value's own type, if the literals
/// survive the round trip. That saves a cast for each row, and lets Parquet statistics prune.
fn narrow_operands(operands: Vec<Expr>, types: &[DataType]) -> Vec<Expr> {
    let value = remove_widening_cast(&operands[0], types);
    let (narrow_type, wide_type) = (value.get_type(types), operands[0].get_type(types));
    let convert = |literal: &Expr, data_type: &DataType| {
        fold_call(Expr::build_call(Function::Cast, vec![literal.clone()], data_type.clone()))
    };
    let narrow = |literal: &Expr| {
        let narrowed = is_literal(literal).then(|| convert(literal, &narrow_type))?;
        (is_literal(&narrowed) && convert(&narrowed, &wide_type) == *literal).then_some(narrowed)
    };
    if narrow_type == wide_type {
        return operands;
    }
    let narrowed = std::iter::once(Some(value.clone())).chain(operands[1..].iter().map(narrow));
    narrowed.collect::<Option<_>>().unwrap_or(operands)
}

/// Turns `CAST(timestamp AS date) function literal` into bounds on the timestamp, by which statistics prune.
fn compare_timestamp(function: &Function, operands: &[Expr], types: &[DataType]) -> Option<Expr> {
    const MICROSECONDS_PER_DAY: i128 = 86_400_000_000;
    let [cast, Expr::Literal(Scalar::Integer(day), DataType::Date32)] = operands else { return None };
    let (Function::Cast, [timestamp @ Expr::Column(_)]) = get_call(cast)? else { return None };
    let data_type @ DataType::Timestamp(TimeUnit::Microsecond, None) = timestamp.get_type(types) else {
        return None;
    };
    let compare = |function, day: i128| {
        let midnight = i64::try_from(day * MICROSECONDS_PER_DAY).ok()?;
        Some(build_predicate(
            function,
            [timestamp.clone(), Expr::Literal(Scalar::Integer(midnight.into()), data_type.clone())],
        ))
    };
    match function {
        Function::Less | Function::GreaterOrEqual => compare(function.clone(), *day),
        Function::LessOrEqual => compare(Function::Less, day + 1),
        Function::Greater => compare(Function::GreaterOrEqual, day + 1),
        Function::Equal => Some(build_conjunction(vec![
            compare(Function::GreaterOrEqual, *day)?,
            compare(Function::Less, day + 1)?,
        ])),
        _ => None,
    }
}
