//! Normal forms for the expressions of a query with grouping sets, in which equal keys are equal trees.
//!
//! PostgreSQL identifies keys with each other once operators are expanded and their operands are typed, which
//! [`KeyForms`] does. It finds them in the outputs later, when negations have moved inwards: [`normalize_logic`].

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InList, InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, Subquery, lit};
use plimsoll_expr::{SqlType, evaluate_constant};
use plimsoll_protocol::expr::Scalar;

use super::scope::{get_subquery, is_constant, is_volatile};
use crate::scalar::{
    CallIdentity, add_implicit_casts, build_logical_call, build_logical_cast, identify_call, lower_expr,
};

/// Expansions repeat an operand, so nesting them would otherwise grow an expression exponentially.
const MAX_REPEATED_NODES: usize = 64;
const OPPOSITES: [[&str; 2]; 10] = [
    ["=", "<>"],
    ["<", ">="],
    [">", "<="],
    ["~", "!~"],
    ["~*", "!~*"],
    ["~~", "!~~"],
    ["~~*", "!~~*"],
    ["is null", "is not null"],
    ["is true", "is not true"],
    ["is false", "is not false"],
];

/// The first spelling of each call that has constant operands. Its other operands are NULL.
#[derive(Default)]
pub struct KeyForms(HashMap<CallIdentity, ScalarFunction>);

impl KeyForms {
    /// Normalizes the root of `expr`, whose operands are normal.
    pub fn normalize_node(&mut self, state: &SessionState, expr: Expr) -> Result<Expr> {
        let mut compare = |operator, left: &Expr, right: &Expr| {
            self.normalize_node(state, build_logical_call(operator, vec![left.clone(), right.clone()]))
        };
        Ok(match expr {
            _ if is_constant(&expr) => expr,
            Expr::Between(Between { expr: value, negated, low, high }) if is_repeatable(&value) => {
                match negated {
                    false => compare(">=", &value, &low)?.and(compare("<=", &value, &high)?),
                    true => build_logical_call(
                        "or",
                        vec![compare("<", &value, &low)?, compare(">", &value, &high)?],
                    ),
                }
            }
            Expr::InList(InList { expr: value, list, negated }) if list.len() == 1 => {
                compare(if negated { "<>" } else { "=" }, &value, &list[0])?
            }
            Expr::InList(InList { expr: value, list, negated }) => {
                let test =
                    self.normalize_node(state, build_logical_call("in", [vec![*value], list].concat()))?;
                if negated { !test } else { test }
            }
            Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
                ("in each", [value, list @ ..])
                    if is_repeatable(value)
                        && list.iter().filter(|element| is_constant(element)).count() < 2 =>
                {
                    let equalities = list.iter().map(|element| compare("=", value, element));
                    build_logical_call("or", equalities.collect::<Result<_>>()?)
                }
                ("cast", [value, target])
                    if *target == lit(value.get_type(&DFSchema::empty())?.to_string()) =>
                {
                    value.clone()
                }
                (
                    name @ ("is distinct from" | "is not distinct from"),
                    [value, Expr::Literal(ScalarValue::Null, _)],
                ) if !is_struct(value) => build_logical_call(
                    if name == "is distinct from" { "is not null" } else { "is null" },
                    vec![value.clone()],
                ),
                ("numeric", [value]) if is_unconstrained_numeric(value) => value.clone(),
                _ => Expr::ScalarFunction(self.unify_constants(state, expand_casts(state, call))),
            },
            _ => expr,
        })
    }

    /// Spells the constants of `call` as in the first call that binds to the same expression.
    fn unify_constants(&mut self, state: &SessionState, mut call: ScalarFunction) -> ScalarFunction {
        let constant_flags = Vec::from_iter(call.args.iter().map(is_constant));
        // A call with a parameter that has no value yet cannot be bound.
        let Ok(identity) = identify_call(state, &call, &constant_flags) else { return call };
        let variables = (0..call.args.len()).filter(|&index| !constant_flags[index]);
        let variables = Vec::from_iter(variables.map(|index| (index, std::mem::take(&mut call.args[index]))));
        let mut first = self.0.entry(identity).or_insert(call).clone();
        variables.into_iter().for_each(|(index, operand)| first.args[index] = operand);
        first
    }
}

/// Returns `call` with its implicit casts, if it can be bound.
fn expand_casts(state: &SessionState, call: ScalarFunction) -> ScalarFunction {
    let identity = identify_call(state, &call, &Vec::from_iter(call.args.iter().map(is_constant)));
    identity.and_then(|identity| add_implicit_casts(&call, &identity)).unwrap_or(call)
}

fn find_type(expr: &Expr) -> Option<SqlType> {
    SqlType::from_arrow(&expr.get_type(&DFSchema::empty()).ok()?).ok()
}

fn is_struct(expr: &Expr) -> bool {
    matches!(find_type(expr), Some(SqlType::Struct(_)))
}

fn is_numeric(expr: &Expr) -> bool {
    matches!(find_type(expr), Some(SqlType::Decimal { .. } | SqlType::Numeric { .. }))
}

fn is_unconstrained_numeric(expr: &Expr) -> bool {
    match expr {
        Expr::ScalarFunction(call) => {
            is_numeric(expr) && !matches!(call.name(), "cast" | "constrain numeric")
        }
        _ => find_type(expr) == Some(SqlType::Numeric { scale: None }),
    }
}

fn is_repeatable(expr: &Expr) -> bool {
    let mut node_count = 0;
    let is_large = expr.exists(|node| {
        node_count += 1;
        Ok(node_count > MAX_REPEATED_NODES || get_subquery(node).is_some())
    });
    !is_large.unwrap_or(true) && !is_volatile(expr)
}

/// Moves each NOT in `expr` to the operators that have no opposite, and makes each chain of AND or OR one call.
/// Also removes comparisons with a boolean constant, and the branches of CASE and COALESCE that constants exclude.
pub fn normalize_logic(expr: Expr) -> Result<Expr> {
    let normalize = |expr| {
        plimsoll_budget::check_budget();
        Ok(Transformed::yes(match expr {
            _ if is_constant(&expr) => expr,
            Expr::Not(operand) => negate_condition(*operand),
            Expr::InSubquery(test) => Expr::InSubquery(InSubquery {
                expr: cast_compared_integer(*test.expr, &test.subquery).into(),
                ..test
            }),
            Expr::SetComparison(test) => Expr::SetComparison(SetComparison {
                expr: cast_compared_integer(*test.expr, &test.subquery).into(),
                ..test
            }),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                connect_terms("and", [*left, *right])
            }
            Expr::ScalarFunction(ScalarFunction { func, args }) if matches!(func.name(), "and" | "or") => {
                connect_terms(func.name(), args)
            }
            Expr::ScalarFunction(ref call) if let Some(simple) = simplify_call(call) => {
                // An excluded branch still decides the result's type.
                if find_type(&simple) == find_type(&expr) { simple } else { expr }
            }
            _ => expr,
        }))
    };
    expr.transform_up(normalize).data()
}

/// Returns `value` as a `numeric`, if it is an integer and the column of `subquery` is a `numeric`.
fn cast_compared_integer(value: Expr, subquery: &Subquery) -> Expr {
    use SqlType::{Bigint, Decimal, Integer, Numeric, Smallint};
    match (find_type(&value), SqlType::from_arrow(subquery.subquery.schema().field(0).data_type())) {
        (Some(Smallint | Integer | Bigint), Ok(Decimal { .. } | Numeric { .. })) => {
            build_logical_call("numeric", vec![value])
        }
        _ => value,
    }
}

fn simplify_call(call: &ScalarFunction) -> Option<Expr> {
    match (call.name(), &call.args[..]) {
        (operator @ ("=" | "<>"), [left, right]) => {
            let (value, constant) = if is_constant(left) { (right, left) } else { (left, right) };
            let is_boolean = find_type(value)? == SqlType::Boolean;
            let Scalar::Boolean(constant) = is_boolean.then(|| evaluate_condition(constant))?? else {
                return None;
            };
            Some(if constant == (operator == "=") { value.clone() } else { negate_condition(value.clone()) })
        }
        // A cast to `numeric(p, s)` converts to `numeric` and then rounds.
        ("cast", [value, target])
            if !is_numeric(value) && is_numeric(&Expr::ScalarFunction(call.clone())) =>
        {
            Some(call.func.call(vec![build_logical_call("numeric", vec![value.clone()]), target.clone()]))
        }
        ("case", [branches @ .., otherwise]) => {
            let (mut arguments, mut otherwise) = (Vec::new(), otherwise);
            for [condition, result] in branches.as_chunks().0 {
                match evaluate_condition(condition) {
                    Some(Scalar::Boolean(true)) => {
                        otherwise = result;
                        break;
                    }
                    Some(_) => {}
                    None => arguments.extend([condition.clone(), result.clone()]),
                }
            }
            arguments.push(otherwise.clone());
            Some(if arguments.len() == 1 { arguments.remove(0) } else { call.func.call(arguments) })
        }
        ("coalesce", arguments) => {
            let is_null = |argument: &&Expr| argument.as_literal().is_some_and(|value| value.is_null());
            let mut arguments =
                Vec::from_iter(arguments.iter().filter(|argument| !is_null(argument)).cloned());
            if let Some(index) = arguments.iter().position(|argument| argument.as_literal().is_some()) {
                arguments.truncate(index + 1);
            }
            Some(call.func.call(arguments))
        }
        _ => None,
    }
    // As an argument, a literal can have another type than the call that it would replace.
    .filter(|simple| !is_constant(simple))
}

/// Returns the value of `condition`, if it is a constant that does not depend on the session's settings.
fn evaluate_condition(condition: &Expr) -> Option<Scalar> {
    let schema = DFSchema::empty();
    if !is_constant(condition) || condition.exists(|node| Ok(node.get_type(&schema)?.is_temporal())).ok()? {
        return None;
    }
    evaluate_constant(&lower_expr(&build_logical_cast(condition.clone(), &DataType::Boolean), &schema).ok()?)
        .ok()
}

fn connect_terms(connective: &str, operands: impl IntoIterator<Item = Expr>) -> Expr {
    let mut terms = Vec::new();
    for operand in operands {
        match operand {
            Expr::ScalarFunction(call) if call.name() == connective => terms.extend(call.args),
            _ if evaluate_condition(&operand) == Some(Scalar::Boolean(connective == "and")) => {}
            _ => terms.push(operand),
        }
    }
    match terms.len() {
        0 => lit(connective == "and"),
        1 => terms.remove(0),
        _ => build_logical_call(connective, terms),
    }
}

fn negate_condition(condition: Expr) -> Expr {
    match condition {
        Expr::Not(operand) => *operand,
        Expr::ScalarFunction(call) if matches!(call.name(), "and" | "or") => connect_terms(
            if call.name() == "or" { "and" } else { "or" },
            call.args.into_iter().map(negate_condition),
        ),
        // A struct that has both NULL and other fields fails both tests.
        Expr::ScalarFunction(ref call)
            if matches!(call.name(), "is null" | "is not null") && call.args.iter().any(is_struct) =>
        {
            !condition
        }
        Expr::ScalarFunction(call)
            if let Some(pair) = OPPOSITES.iter().find(|pair| pair.contains(&call.name())) =>
        {
            build_logical_call(pair[usize::from(pair[0] == call.name())], call.args)
        }
        _ => Expr::Not(Box::new(condition)),
    }
}
