//! Normal forms for the expressions of a query with grouping sets, in which equal keys are equal trees.
//!
//! PostgreSQL identifies keys with each other once operators are expanded and constants are typed, which
//! [`KeyForms`] does. It finds them in the outputs later, when negations have moved inwards: [`normalize_logic`].

use std::collections::HashMap;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InList, ScalarFunction};
use datafusion::logical_expr::{Between, BinaryExpr, Expr, ExprSchemable, Operator, lit};

use super::scope::{get_subquery, is_constant, is_volatile};
use crate::scalar::{CallIdentity, build_logical_call, identify_call};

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
                _ => Expr::ScalarFunction(self.unify_constants(state, call)),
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

fn is_repeatable(expr: &Expr) -> bool {
    let mut node_count = 0;
    let is_large = expr.exists(|node| {
        node_count += 1;
        Ok(node_count > MAX_REPEATED_NODES || get_subquery(node).is_some())
    });
    !is_large.unwrap_or(true) && !is_volatile(expr)
}

/// Moves each NOT in `expr` to the operators that have no opposite, and makes each chain of AND or OR one call.
pub fn normalize_logic(expr: Expr) -> Result<Expr> {
    let normalize = |expr| {
        plimsoll_budget::check_budget();
        Ok(Transformed::yes(match expr {
            _ if is_constant(&expr) => expr,
            Expr::Not(operand) => negate_condition(*operand),
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                connect_terms("and", [*left, *right])
            }
            Expr::ScalarFunction(ScalarFunction { func, args }) if matches!(func.name(), "and" | "or") => {
                connect_terms(func.name(), args)
            }
            _ => expr,
        }))
    };
    expr.transform_up(normalize).data()
}

fn connect_terms(connective: &str, operands: impl IntoIterator<Item = Expr>) -> Expr {
    let mut terms = Vec::new();
    for operand in operands {
        match operand {
            Expr::ScalarFunction(call) if call.name() == connective => terms.extend(call.args),
            _ if operand == lit(connective == "and") => {}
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
        Expr::ScalarFunction(call)
            if let Some(pair) = OPPOSITES.iter().find(|pair| pair.contains(&call.name())) =>
        {
            build_logical_call(pair[usize::from(pair[0] == call.name())], call.args)
        }
        _ => Expr::Not(Box::new(condition)),
    }
}
