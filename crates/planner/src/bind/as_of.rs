//! ASOF joins, which give each left row the nearest right row that satisfies an inequality.
//!
//! [`add_nearest_operand`] gives each left row the nearest operand, and an equality join then finds its right row.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Result, bail};

use super::window::limit_groups;
use super::{Binder, Bound, Scope};
use crate::expression::{build_predicate, collect_columns, rename_columns};
use crate::optimize::join_conditions::Comparison;
use crate::optimize::nearest::add_nearest_operand;
use crate::relation::{Expr, JoinKind};
use crate::scalar::AS_OF_MARK;

pub fn is_as_of_condition(condition: &logical::Expr) -> bool {
    let is_mark = |term: &logical::Expr| matches!(term, logical::Expr::ScalarFunction(call) if call.name() == AS_OF_MARK);
    split_conjunction(condition).into_iter().any(is_mark)
}

impl Binder<'_> {
    pub(super) fn bind_as_of_join(
        &mut self,
        kind: JoinKind,
        condition: &logical::Expr,
        scope: &Scope,
        [mut left, mut right]: [Bound; 2],
    ) -> Result<Bound> {
        let mut comparisons = Vec::new();
        for term in split_conjunction(condition).into_iter().filter(|term| !is_as_of_condition(term)) {
            for condition in
                self.bind_conditions(term, scope, &mut [&mut left.relation, &mut right.relation])?
            {
                comparisons.push(self.compute_operands(&condition, &mut left, &mut right)?);
            }
        }
        let (keys, inequalities): (Vec<_>, Vec<_>) = comparisons.into_iter().partition(Comparison::is_key);
        let [inequality] = &inequalities[..] else {
            bail!(Syntax, "ASOF JOIN needs exactly one inequality, but has {}", inequalities.len());
        };

        if kind == JoinKind::Left {
            self.retain_strict_definitions(&right.relation.collect_columns());
        }
        // An inlined column is defined again above the join, so that the guards there protect it.
        let left_outputs = Vec::from_iter(left.columns.iter().map(|&column| self.read_column(column, false)));
        let (operands, renames) = self.duplicate_relation(&mut right.relation)?;
        let read_columns = collect_columns(keys.iter().map(|key| &key.left).chain(&left_outputs));
        let sources = Vec::from_iter(&read_columns & &left.relation.collect_columns());
        let (mut relation, mut columns) = (left.relation, sources.clone());
        let nearest = add_nearest_operand(
            &mut relation,
            &mut columns,
            operands,
            &Vec::from_iter(keys.iter().map(|key| key.rename_columns(&renames))),
            &inequality.rename_columns(&renames),
            &mut self.types,
        );
        let renames = sources.into_iter().zip(columns).collect();
        let is_nearest =
            Comparison { function: Function::Equal, left: Expr::Column(nearest), ..inequality.clone() };
        let keys = Vec::from_iter(keys.iter().map(|key| key.rename_columns(&renames)).chain([is_nearest]));
        let right_keys = Vec::from_iter(collect_columns(keys.iter().map(|key| &key.right)));
        limit_groups(&mut right.relation, &right_keys, vec![], 0, Some(1), &mut self.types);
        let conditions = keys.into_iter().map(|key| build_predicate(key.function, [key.left, key.right]));
        relation.add_join(kind, right.relation, conditions.collect());
        let left_outputs = left_outputs.iter().map(|output| rename_columns(output, &renames)).collect();
        let columns = self.types.compute_columns(&mut relation, left_outputs);
        let joined = Bound::new(relation, [columns, right.columns].concat());
        self.inline_partial_outputs(&joined);
        Ok(joined)
    }

    /// Extends `left` and `right` with their operands of `condition`, in a common type.
    fn compute_operands(
        &mut self,
        condition: &Expr,
        left: &mut Bound,
        right: &mut Bound,
    ) -> Result<Comparison> {
        let columns = [&left.relation, &right.relation].map(|relation| relation.collect_columns());
        let comparison = Comparison::from_condition(condition, columns.each_ref(), &self.types);
        let Some(mut comparison) = comparison.filter(|comparison| comparison.function != Function::NotEqual)
        else {
            bail!(Unsupported, "a condition of ASOF JOIN must compare its two sides by =, <, <=, > or >=");
        };
        for (side, operand) in [(left, &mut comparison.left), (right, &mut comparison.right)] {
            *operand = Expr::Column(self.types.compute_column(&mut side.relation, operand.clone()));
        }
        Ok(comparison)
    }
}
