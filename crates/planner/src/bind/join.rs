//! Joins, and the set operations that the logical plan expresses as joins.

use datafusion::common::NullEquality;
use datafusion::logical_expr::{self as logical, Distinct, Join, JoinType, LogicalPlan};
use plimsoll_expr::build_equality_key;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Result, bail};

use super::as_of::is_as_of_condition;
use super::subquery::{has_subquery, is_single_row};
use super::unnest::try_expand_laterally;
use super::window::add_row_number;
use super::{Binder, Bound, Scope};
use crate::expression::build_predicate;
use crate::relation::{Expr, JoinKind, Operator, Relation};

impl Binder<'_> {
    pub(super) fn bind_join(&mut self, join: &Join) -> Result<Bound> {
        let (mut left, left_scope) = self.bind_input(&join.left)?;
        self.outer_scopes.push(left_scope.clone());
        let mut right = self.bind_correlated_plan(&join.right, &left_scope, &mut left.relation, &[])?;
        let right_scope = Scope { schema: join.right.schema().clone(), columns: right.columns.clone() };
        self.outer_scopes.pop();
        let mut is_lateral =
            !right.relation.collect_outer_columns().is_disjoint(&left.relation.collect_columns());
        let mut source_order =
            if is_lateral { [left.get_full_order(), right.get_full_order()].concat() } else { vec![] };
        let kind = match join.join_type {
            JoinType::Inner => JoinKind::Inner,
            JoinType::Left => JoinKind::Left,
            JoinType::Right if !is_lateral => JoinKind::Left,
            JoinType::Full if !is_lateral => JoinKind::Full,
            JoinType::LeftSemi if join.filter.is_none() => JoinKind::Semi,
            JoinType::LeftAnti if join.filter.is_none() => JoinKind::Anti,
            JoinType::Right | JoinType::Full => {
                bail!(InvalidColumnReference, "LATERAL cannot read the left side of a RIGHT or FULL join")
            }
            other => bail!(Unsupported, "{other} join is not supported"),
        };
        if let Some(condition) = join.filter.as_ref().filter(|filter| is_as_of_condition(filter)) {
            if is_lateral {
                bail!(Unsupported, "ASOF JOIN is not supported with LATERAL");
            }
            let scope =
                Scope { schema: join.schema.clone(), columns: [&left.columns[..], &right.columns].concat() };
            return self.bind_as_of_join(kind, condition, &scope, [left, right]);
        }
        self.inline_arithmetic(&[&left.columns[..], &right.columns].concat());
        let equality = match join.null_equality {
            NullEquality::NullEqualsNothing => Function::Equal,
            NullEquality::NullEqualsNull => Function::IsNotDistinctFrom,
        };
        let (mut left_keys, mut right_keys) = (Vec::new(), Vec::new());
        for (left_key, right_key) in &join.on {
            left_keys.push(self.bind_expr(left_key, &left_scope, &mut [&mut left.relation])?);
            right_keys.push(self.bind_expr(right_key, &right_scope, &mut [&mut right.relation])?);
        }
        // In INTERSECT ALL and EXCEPT ALL, the n-th copy of a row matches only the n-th copy on the other side.
        if equality == Function::IsNotDistinctFrom
            && !matches!(*join.left, LogicalPlan::Distinct(Distinct::All(_)))
        {
            for (side, keys) in [(&mut left, &mut left_keys), (&mut right, &mut right_keys)] {
                let columns = self.types.compute_columns(&mut side.relation, keys.clone());
                keys.push(add_row_number(&mut side.relation, &columns, vec![], &mut self.types));
            }
        }
        let pairs = left_keys.into_iter().zip(right_keys);
        let mut conditions: Vec<_> = pairs
            .map(|pair| {
                build_predicate(
                    equality.clone(),
                    <[_; 2]>::from(pair).map(|key| build_equality_key(key, &self.types)),
                )
            })
            .collect();
        let columns =
            if kind.emits_pairs() { [&left.columns[..], &right.columns].concat() } else { left.columns };
        let scope = Scope { schema: join.schema.clone(), columns: columns.clone() };
        let (mut left, mut right) = (left.relation, right.relation);
        if join.join_type == JoinType::Right {
            std::mem::swap(&mut left, &mut right);
        }
        let nullable_columns = match kind {
            JoinKind::Left => vec![right.collect_columns()],
            JoinKind::Full => vec![left.collect_columns(), right.collect_columns()],
            _ => vec![],
        };
        if let Some(filter) = join.filter.as_ref().filter(|_| kind != JoinKind::Inner) {
            match self.bind_outer_conditions(filter, &scope, &mut left, &mut right)? {
                Some(terms) => conditions.extend(terms),
                None if kind == JoinKind::Full => bail!(
                    Unsupported,
                    "a subquery that depends on both sides of a FULL join is not supported in its ON clause"
                ),
                // `LEFT JOIN right ON filter` equals `LEFT JOIN LATERAL (SELECT * FROM right WHERE filter) ON true`.
                None => {
                    // Unlike a lateral subquery, `right` has the same volatile values for all left rows.
                    if !right.has_only(&Operator::has_deterministic_exprs) {
                        self.duplicate_relation(&mut right)?;
                    }
                    self.bind_filter(filter, &scope, &mut right)?;
                    is_lateral = true;
                }
            }
        }
        let matches_every_row = is_lateral && conditions.is_empty() && is_single_row(&right);
        if !matches_every_row {
            nullable_columns.iter().for_each(|columns| self.retain_strict_definitions(columns));
        }
        if matches_every_row {
            self.join_single_row(&mut left, right)?;
        } else if is_lateral {
            if !try_expand_laterally(&mut left, kind, &mut right, &right_scope.columns, &conditions) {
                self.join_subquery(&mut left, kind, right, conditions)?;
            }
        } else {
            left.add_join(kind, right, conditions);
        }
        if let Some(filter) = join.filter.as_ref().filter(|_| kind == JoinKind::Inner) {
            self.bind_filter(filter, &scope, &mut left)?;
        }
        // EXCEPT protects later predicates from the rows that it removes.
        if kind == JoinKind::Anti {
            left.add_barrier();
        }
        if !source_order.is_empty() {
            let own_columns = left.collect_columns();
            source_order.retain(|key| own_columns.contains(&key.column));
        }
        Ok(Bound { source_order, ..Bound::new(left, columns) })
    }

    /// Binds the ON clause of an outer join, joining each subquery to one input. If some subquery needs both,
    /// returns `None` and leaves the inputs unchanged.
    fn bind_outer_conditions(
        &mut self,
        filter: &logical::Expr,
        scope: &Scope,
        left: &mut Relation,
        right: &mut Relation,
    ) -> Result<Option<Vec<Expr>>> {
        let original_inputs = has_subquery(filter).then(|| (left.clone(), right.clone()));
        let enclosing_flag = std::mem::take(&mut self.needs_both_inputs);
        let conditions = self.bind_conditions(filter, scope, &mut [left, right])?;
        if std::mem::replace(&mut self.needs_both_inputs, enclosing_flag)
            && let Some(inputs) = original_inputs
        {
            (*left, *right) = inputs;
            return Ok(None);
        }
        Ok(Some(conditions))
    }
}
