//! Scalar expressions. Each subquery becomes a join on an input relation.

use std::collections::BTreeSet;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema};
use datafusion::logical_expr::{self as logical, ExprSchemable, SortExpr};
use plimsoll_expr::is_deterministic;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Result, bail};

use super::{Binder, Scope};
use crate::convert_error;
use crate::expression::{build_boolean, build_cast, build_predicate, get_call, reads_any, split_conjuncts};
use crate::guard::{apply_guard, build_truth_test};
use crate::relation::{ColumnId, Expr, PositionalExpr, Relation, SortKey};
use crate::scalar::{get_engine_type, lower_expr};
use crate::simplify::simplify_expr;
use crate::sql::{get_subquery, split_id_conversion};

/// The elements of an IN list that guard its later subqueries, each of which copies the guard.
const MAX_GUARDING_ELEMENTS: usize = 16;

impl Scope {
    pub(super) fn find_column(&self, column: &Column) -> Option<ColumnId> {
        self.schema.maybe_index_of_column(column).map(|index| self.columns[index])
    }
}

/// A column or subquery in an expression.
struct Leaf {
    expr: logical::Expr,
    data_type: DataType,
    /// Each with the guard that it was bound under.
    values: Vec<(Vec<Expr>, Expr)>,
}

/// Binds the leaf with an index, joining a subquery to one of the given inputs.
type LeafBinder<'a, B> = dyn FnMut(&mut B, usize, &mut [&mut Relation]) -> Result<Expr> + 'a;

fn needs_join(expr: &logical::Expr) -> bool {
    get_subquery(expr).is_some() || split_id_conversion(expr).is_some()
}

fn has_variable(expr: &Expr) -> bool {
    get_call(expr).is_some_and(|(function, arguments)| {
        matches!(function, Function::Variable(_)) || arguments.iter().any(has_variable)
    })
}

impl Binder<'_> {
    /// Binds `expr`, which reads the columns of `inputs`: one relation, or the two sides of a join.
    pub(super) fn bind_expr(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        let (mut fields, mut leaves) = (Vec::new(), Vec::new());
        let replace_leaf = |expr: logical::Expr| {
            let is_column =
                matches!(expr, logical::Expr::Column(_) | logical::Expr::OuterReferenceColumn(..));
            if !is_column && !needs_join(&expr) {
                return Ok(Transformed::no(expr));
            }
            plimsoll_budget::check_budget();
            let name = leaves.len().to_string();
            let data_type = expr.get_type(&scope.schema)?;
            fields.push(Field::new(&name, data_type.clone(), true));
            leaves.push(Leaf { expr, data_type, values: vec![] });
            Ok(Transformed::new(
                logical::Expr::Column(Column::from_name(name)),
                true,
                TreeNodeRecursion::Jump,
            ))
        };
        let rewritten = expr.clone().transform_down(replace_leaf).map_err(convert_error)?;
        let schema = DFSchema::try_from(Schema::new(fields)).map_err(convert_error)?;
        let lowered = lower_expr(&rewritten.data, &schema)?;
        let is_subquery = |leaf| needs_join(leaf) || self.reads_inlined_subquery(leaf, scope);
        let subqueries = (0..leaves.len()).filter(|&index| is_subquery(&leaves[index].expr)).collect();
        let bound = self.bind_leaves(lowered, &[], &subqueries, inputs, &mut |binder, index, inputs| {
            // BETWEEN and NULLIF repeat an operand. A subquery has a value only for the rows that passed its guard.
            let leaf = &mut leaves[index];
            if let Some((_, value)) = leaf.values.iter().find(|(guard, _)| binder.guard.starts_with(guard)) {
                return Ok(value.clone());
            }
            let value = binder.bind_leaf(leaf, scope, inputs)?;
            if subqueries.contains(&index) {
                leaf.values.push((binder.guard.clone(), value.clone()));
            }
            Ok(value)
        })?;
        Ok(simplify_expr(bound, &self.types))
    }

    /// Replaces each column of `expr` by the result of `bind_leaf`, in the order of evaluation. For those in
    /// `subqueries`, the guard has the conditions of the enclosing CASE, COALESCE, AND and OR. `variables` are the
    /// bound values of the enclosing `Let`.
    fn bind_leaves(
        &mut self,
        expr: PositionalExpr,
        variables: &[Expr],
        subqueries: &BTreeSet<usize>,
        inputs: &mut [&mut Relation],
        bind_leaf: &mut LeafBinder<Self>,
    ) -> Result<Expr> {
        match expr {
            PositionalExpr::Column(index) => bind_leaf(self, index, inputs),
            PositionalExpr::Literal(value, data_type) => Ok(Expr::Literal(value, data_type)),
            PositionalExpr::Call { function: Function::Variable(index), .. }
                if let Some(column @ Expr::Column(_)) = variables.get(index) =>
            {
                Ok(column.clone())
            }
            PositionalExpr::Call { function, arguments, data_type } => {
                let has_subquery =
                    |argument: &PositionalExpr| !subqueries.is_empty() && reads_any(argument, subqueries);
                let last_guarded_index = arguments.iter().rposition(has_subquery).unwrap_or(0);
                let (guard_length, was_conditional) = (self.guard.len(), self.is_conditional);
                let argument_count = arguments.len();
                let mut bound_arguments = Vec::with_capacity(argument_count);
                for (index, argument) in arguments.into_iter().enumerate() {
                    self.is_conditional = was_conditional
                        || index > 0 && matches!(function, Function::Case | Function::Coalesce);
                    let is_body = function == Function::Let && index + 1 == argument_count;
                    let variables = if is_body { &bound_arguments[..] } else { variables };
                    bound_arguments
                        .push(self.bind_leaves(argument, variables, subqueries, inputs, bind_leaf)?);
                    if index < last_guarded_index {
                        if matches!(
                            function,
                            Function::And | Function::Or | Function::Coalesce | Function::Let
                        ) || function == Function::Case && index % 2 == 0
                        {
                            self.compute_volatile_condition(&mut bound_arguments[index], inputs);
                        }
                        self.advance_guard(&function, &bound_arguments);
                    }
                }
                self.guard.truncate(guard_length);
                self.is_conditional = was_conditional;
                Ok(Expr::build_call(function, bound_arguments, data_type))
            }
        }
    }

    /// Makes a volatile `condition` a column, so that a guard can read its value without evaluating it again.
    fn compute_volatile_condition(&mut self, condition: &mut Expr, inputs: &mut [&mut Relation]) {
        if let [input] = inputs
            && !is_deterministic(condition)
            && !has_variable(condition)
            && self.guard.iter().all(is_deterministic)
        {
            let mut value = simplify_expr(condition.clone(), &self.types);
            if !is_deterministic(&value) {
                apply_guard(&mut value, &self.guard, &self.types);
                let column = self.types.compute_column(input, value);
                self.volatile_conditions.insert(column);
                *condition = Expr::Column(column);
            }
        }
    }

    /// Updates the guard for the argument of `function` that follows those in `preceding`.
    fn advance_guard(&mut self, function: &Function, preceding: &[Expr]) {
        let build_inequality = |operand: &Expr, value| {
            build_predicate(Function::IsDistinctFrom, [operand.clone(), build_boolean(value)])
        };
        let term = match (function, preceding) {
            (Function::And | Function::Or, [.., last]) => build_inequality(last, *function == Function::Or),
            (Function::In, [value, .., last]) if preceding.len() <= MAX_GUARDING_ELEMENTS => {
                build_inequality(&build_predicate(Function::Equal, [value.clone(), last.clone()]), true)
            }
            (Function::Coalesce, [.., last]) => build_predicate(Function::IsNull, [last.clone()]),
            (Function::Case, [.., condition]) if preceding.len() % 2 == 1 => {
                build_truth_test(condition.clone())
            }
            (Function::Case, [.., condition, _]) => {
                self.guard.pop();
                build_inequality(condition, true)
            }
            _ => return,
        };
        self.guard.push(simplify_expr(term, &self.types));
    }

    pub(super) fn find_outer_column(&self, column: &Column) -> Option<ColumnId> {
        self.outer_scopes.iter().rev().find_map(|scope| scope.find_column(column))
    }

    fn bind_leaf(&mut self, leaf: &Leaf, scope: &Scope, inputs: &mut [&mut Relation]) -> Result<Expr> {
        plimsoll_budget::check_budget();
        let Leaf { expr, data_type, .. } = leaf;
        let target = get_engine_type(data_type)?;
        let column = match expr {
            logical::Expr::Column(name) => scope.find_column(name),
            logical::Expr::OuterReferenceColumn(_, name) => self.find_outer_column(name),
            _ if self.reference_guards.is_some() => {
                return self.skip_subquery(expr, target, scope, inputs[0]);
            }
            _ if let Some((operand, body)) = split_id_conversion(expr) => {
                return self.bind_id_conversion(operand, body, scope, inputs);
            }
            _ => {
                let enclosing = (self.guard.clone(), std::mem::take(&mut self.is_conditional));
                let value = self.bind_subquery_value(expr, scope, inputs)?;
                (self.guard, self.is_conditional) = enclosing;
                return Ok(build_cast(value, &target, &self.types));
            }
        };
        let Some(column) = column else { bail!(Unsupported, "a reference to {expr} is not supported here") };
        if let (logical::Expr::Column(_), [input]) = (expr, inputs)
            && let Some(value) = self.bind_inlined_subquery(column, input)?
        {
            return Ok(build_cast(value, &target, &self.types));
        }
        // An outer column has the type that was recorded for it, which must not round its value.
        let source = &self.types[column];
        if matches!(expr, logical::Expr::OuterReferenceColumn(..))
            && !plimsoll_expr::is_lossless_cast(source, &target)
        {
            bail!(
                Unsupported,
                "{expr} is not supported here without a cast: it is {source}, but was taken for {target}"
            );
        }
        let is_guarded =
            self.is_in_guarded_subquery && matches!(expr, logical::Expr::OuterReferenceColumn(..));
        Ok(build_cast(self.read_column(column, is_guarded), &target, &self.types))
    }

    pub(super) fn bind_exprs<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.bind_expr(expr, scope, &mut [input])).collect()
    }

    pub(super) fn bind_predicate(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        let predicate = self.bind_expr(expr, scope, inputs)?;
        plimsoll_expr::Binder::new(&self.types, "UTC").coerce_to_boolean(predicate, "a condition")
    }

    /// Returns the conjuncts of the predicate of a filter or join.
    pub(super) fn bind_conditions(
        &mut self,
        expr: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Vec<Expr>> {
        let mut conditions = split_conjuncts(self.bind_predicate(expr, scope, inputs)?);
        self.restore_key_columns(&mut conditions, &scope.columns);
        Ok(conditions)
    }

    /// Extends `input` with the values of `exprs`, and returns their columns.
    pub(super) fn bind_columns<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e logical::Expr>,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<ColumnId>> {
        let exprs = self.bind_exprs(exprs, scope, input)?;
        Ok(self.types.compute_columns(input, exprs))
    }

    pub(super) fn bind_order(
        &mut self,
        keys: &[SortExpr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<SortKey>> {
        let columns = self.bind_columns(keys.iter().map(|key| &key.expr), scope, input)?;
        Ok(build_sort_keys(keys, columns))
    }
}

/// `columns` hold the values of `keys`.
pub(super) fn build_sort_keys(keys: &[SortExpr], columns: Vec<ColumnId>) -> Vec<SortKey> {
    let build_key = |(key, column): (&SortExpr, _)| SortKey {
        column,
        is_descending: !key.asc,
        nulls_first: key.nulls_first,
    };
    keys.iter().zip(columns).map(build_key).collect()
}
