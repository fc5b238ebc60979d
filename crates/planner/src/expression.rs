//! Constructors and accessors for expressions.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::DataType;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{self, ColumnReference, Function, Scalar};

use crate::relation::{ColumnId, ColumnMap, ColumnSet, Expr, PositionalExpr};

pub fn build_boolean(value: bool) -> Expr {
    Expr::Literal(Scalar::Boolean(value), DataType::Boolean)
}

pub fn build_bigint(value: i64) -> Expr {
    Expr::Literal(Scalar::Integer(value.into()), DataType::Int64)
}

pub fn build_float(value: f64) -> Expr {
    Expr::Literal(Scalar::Float(value.to_bits()), DataType::Float64)
}

pub fn build_null(data_type: &DataType) -> Expr {
    Expr::Literal(Scalar::Null, data_type.clone())
}

pub fn build_predicate(function: Function, arguments: impl Into<Vec<Expr>>) -> Expr {
    Expr::build_call(function, arguments.into(), DataType::Boolean)
}

pub fn build_comparison(function: Function, left: ColumnId, right: ColumnId) -> Expr {
    build_predicate(function, [Expr::Column(left), Expr::Column(right)])
}

pub fn build_named_call(name: &str, arguments: impl Into<Vec<Expr>>, data_type: DataType) -> Expr {
    Expr::build_call(Function::Named(name.into()), arguments.into(), data_type)
}

pub fn build_cast(expr: Expr, data_type: &DataType, types: &[DataType]) -> Expr {
    if expr.get_type(types) == *data_type {
        return expr;
    }
    Expr::build_call(Function::Cast, vec![expr], data_type.clone())
}

/// Returns `CASE WHEN condition THEN value END`.
pub fn build_conditional(condition: Expr, value: Expr, types: &[DataType]) -> Expr {
    let data_type = value.get_type(types);
    Expr::build_call(Function::Case, vec![condition, value, build_null(&data_type)], data_type)
}

pub fn build_conjunction(terms: Vec<Expr>) -> Expr {
    build_connective(Function::And, terms)
}

/// Combines any number of `terms` with `function`, which is `And` or `Or`.
pub fn build_connective(function: Function, mut terms: Vec<Expr>) -> Expr {
    match terms.len() {
        0 => build_boolean(function == Function::And),
        1 => terms.swap_remove(0),
        _ => build_predicate(function, terms),
    }
}

/// The inverse of [`build_connective`].
pub fn split_terms(connective: &Function, expr: Expr) -> Vec<Expr> {
    match expr {
        Expr::Call { function, arguments, .. } if function == *connective => {
            arguments.into_iter().flat_map(|argument| split_terms(connective, argument)).collect()
        }
        _ if expr == build_boolean(*connective == Function::And) => vec![],
        _ => vec![expr],
    }
}

pub fn split_conjuncts(expr: Expr) -> Vec<Expr> {
    split_terms(&Function::And, expr)
}

pub fn get_call<C>(expr: &expr::Expr<C>) -> Option<(&Function, &[expr::Expr<C>])> {
    plimsoll_budget::check_budget();
    match expr {
        expr::Expr::Call { function, arguments, .. } => Some((function, arguments)),
        _ => None,
    }
}

/// Returns the operands of `=` or `IS NOT DISTINCT FROM`, and whether NULLs match.
pub fn get_equality(expr: &Expr) -> Option<(&Expr, &Expr, bool)> {
    match get_call(expr)? {
        (Function::Equal, [left, right]) => Some((left, right, false)),
        (Function::IsNotDistinctFrom, [left, right]) => Some((left, right, true)),
        _ => None,
    }
}

/// Returns the operands of `left = right` if they are columns that can replace each other where it is true.
pub fn get_equivalent_columns(expr: &Expr, types: &[DataType]) -> Option<(ColumnId, ColumnId)> {
    match get_equality(expr)? {
        (&Expr::Column(left), &Expr::Column(right), false)
            if left != right && types[left] == types[right] && has_identical_equals(&types[left]) =>
        {
            Some((left, right))
        }
        _ => None,
    }
}

/// Whether equal values of `data_type` are indistinguishable, unlike the floats 0 and -0, or those that need an equality key.
pub fn has_identical_equals(data_type: &DataType) -> bool {
    !data_type.is_floating() && !needs_equality_key(data_type)
}

/// Whether joins and groupings, which compare bits, would tell equal values apart, such as 1.0 and 1.00, or 1 day and 24 hours.
pub fn needs_equality_key(data_type: &DataType) -> bool {
    use SqlType::{Double, Interval, Jsonb, Numeric, Real};
    let has_equal_forms =
        |part: &SqlType| matches!(part, Real | Double | Interval | Jsonb | Numeric { scale: None });
    !data_type.is_floating()
        && SqlType::from_arrow(data_type).is_ok_and(|sql_type| sql_type.contains_type(has_equal_forms))
}

/// Returns the operands of an equality as the keys of a hash join, if they have a common type.
pub fn build_join_keys(operands: [&Expr; 2], types: &[DataType]) -> Option<[Expr; 2]> {
    let data_type =
        plimsoll_expr::get_common_type(&operands[0].get_type(types), &operands[1].get_type(types))?;
    Some(operands.map(|operand| {
        plimsoll_expr::build_equality_key(build_cast(operand.clone(), &data_type, types), types)
    }))
}

/// Returns a value that is equal only for identical values of `expr`, and that grouping and `min` do not normalize.
pub fn encode_identity(expr: Expr, types: &[DataType]) -> Expr {
    match expr.get_type(types) {
        DataType::Interval(_) => build_named_call("encode_identity", [expr], DataType::Decimal128(38, 0)),
        data_type if data_type.is_floating() => build_named_call("encode_identity", [expr], DataType::Int64),
        data_type if has_identical_equals(&data_type) => expr,
        _ => build_named_call("encode_identity", [expr], DataType::BinaryView),
    }
}

/// The inverse of [`encode_identity`] for a value of `data_type`.
pub fn decode_identity(expr: Expr, data_type: &DataType) -> Expr {
    if has_identical_equals(data_type) {
        expr
    } else {
        build_named_call("decode_identity", [expr], data_type.clone())
    }
}

/// Returns the comparison that gives the same result with its operands exchanged.
pub fn mirror_comparison(function: &Function) -> Option<Function> {
    Some(match function {
        Function::Less => Function::Greater,
        Function::LessOrEqual => Function::GreaterOrEqual,
        Function::Greater => Function::Less,
        Function::GreaterOrEqual => Function::LessOrEqual,
        Function::Equal | Function::NotEqual => function.clone(),
        _ => return None,
    })
}

/// Returns the predicate function that gives the opposite result.
pub fn negate_function(function: &Function) -> Option<Function> {
    const OPPOSITES: [(Function, Function); 5] = [
        (Function::Equal, Function::NotEqual),
        (Function::Less, Function::GreaterOrEqual),
        (Function::Greater, Function::LessOrEqual),
        (Function::IsNull, Function::IsNotNull),
        (Function::IsDistinctFrom, Function::IsNotDistinctFrom),
    ];
    let mut pairs =
        OPPOSITES.into_iter().flat_map(|(left, right)| [(left.clone(), right.clone()), (right, left)]);
    pairs.find(|(left, _)| left == function).map(|(_, right)| right)
}

pub fn collect_columns<'a, C: ColumnReference + Ord + 'a>(
    exprs: impl IntoIterator<Item = &'a expr::Expr<C>>,
) -> BTreeSet<C> {
    plimsoll_budget::check_budget();
    let mut columns = BTreeSet::new();
    for expr in exprs {
        expr.visit_columns(&mut |column| _ = columns.insert(column));
    }
    columns
}

pub fn reads_only(expr: &Expr, columns: &ColumnSet) -> bool {
    collect_columns([expr]).is_subset(columns)
}

pub fn reads_any<C: ColumnReference + Ord>(expr: &expr::Expr<C>, columns: &BTreeSet<C>) -> bool {
    !collect_columns([expr]).is_disjoint(columns)
}

/// Renames the columns that are in `renames`, and keeps the others.
pub fn rename_columns(expr: &Expr, renames: &ColumnMap) -> Expr {
    expr.replace_columns(&|column| Expr::Column(*renames.get(&column).unwrap_or(&column)))
}

/// Replaces the columns of `expr`, which must all be in `positions`, by their positions.
pub fn resolve_columns(expr: &Expr, positions: &HashMap<ColumnId, usize>) -> PositionalExpr {
    expr.replace_columns(&|column| PositionalExpr::Column(positions[&column]))
}

pub fn count_nodes<C>(expr: &expr::Expr<C>) -> usize {
    1 + get_call(expr).map_or(0, |(_, arguments)| arguments.iter().map(count_nodes).sum())
}

/// Whether evaluating `expr` more often, or on more rows, cannot change a query's outcome.
pub fn is_speculatable(expr: &Expr, types: &[DataType]) -> bool {
    plimsoll_expr::is_deterministic(expr) && plimsoll_expr::is_infallible(expr, types)
}

/// If `condition` can be a hash join's key, returns its left and right operands, and whether NULLs match.
pub fn split_key<'a>(
    condition: &'a Expr,
    is_left: &impl Fn(ColumnId) -> bool,
) -> Option<(&'a Expr, &'a Expr, bool)> {
    let (first, second, nulls_match) = get_equality(condition)?;
    let find_sides = |operand: &Expr| {
        let mut sides = [false; 2];
        operand.visit_columns(&mut |column| sides[usize::from(!is_left(column))] = true);
        sides
    };
    match (find_sides(first), find_sides(second)) {
        _ if !plimsoll_expr::is_deterministic(condition) => None,
        ([true, false], [false, true]) => Some((first, second, nulls_match)),
        ([false, true], [true, false]) => Some((second, first, nulls_match)),
        _ => None,
    }
}
