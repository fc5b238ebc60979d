//! ASOF joins, which give each left row the nearest right row that satisfies an inequality.
//!
//! The left rows and the right bounds are sorted together, and a running extreme gives each left row its nearest bound.
//! An equality join then finds the right row. So no pairs are compared, and every step can spill.

use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{self as logical};
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::window::{Window, limit_groups};
use super::{Binder, Bound, Scope};
use crate::expression::{
    build_boolean, build_cast, build_comparison, build_null, collect_columns, get_call, mirror_comparison,
    reads_any, rename_columns,
};
use crate::relation::{Aggregate, ColumnId, Expr, Frame, FrameBound, JoinKind, SortKey, WindowFunction};
use crate::scalar::AS_OF_MARK;

pub fn is_as_of_condition(condition: &logical::Expr) -> bool {
    let is_mark = |term: &logical::Expr| matches!(term, logical::Expr::ScalarFunction(call) if call.name() == AS_OF_MARK);
    split_conjunction(condition).into_iter().any(is_mark)
}

/// A condition `left function right`.
struct Comparison {
    function: Function,
    left: ColumnId,
    right: ColumnId,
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
        let (keys, inequalities): (Vec<_>, Vec<_>) = comparisons.into_iter().partition(|comparison| {
            matches!(comparison.function, Function::Equal | Function::IsNotDistinctFrom)
        });
        let [inequality] = &inequalities[..] else {
            bail!(Syntax, "ASOF JOIN needs exactly one inequality, but has {}", inequalities.len());
        };

        if kind == JoinKind::Left {
            self.retain_strict_definitions(&right.relation.collect_columns());
        }
        // An inlined column is defined again above the join, so that the guards there protect it.
        let left_outputs = Vec::from_iter(left.columns.iter().map(|&column| self.read_column(column, false)));
        let left_columns = Vec::from_iter(&collect_columns(&left_outputs) & &left.relation.collect_columns());

        // The columns are `left_columns`, the keys, the inequality's operand, that of a right row again, and the side.
        let (bounds, renames) = self.duplicate_relation(&mut right.relation)?;
        let build_null = |column: ColumnId| build_null(&self.types[column]);
        let read_right = |column| Expr::Column(renames[&column]);
        let payload = left_columns.iter().map(|&column| (Expr::Column(column), build_null(column)));
        let operands =
            keys.iter().chain([inequality]).map(|key| (Expr::Column(key.left), read_right(key.right)));
        let tags = [
            (build_null(inequality.right), read_right(inequality.right)),
            (build_boolean(true), build_boolean(false)),
        ];
        let (left_values, right_values) = payload.chain(operands).chain(tags).unzip();
        let inputs = [(left.relation, left_values), (bounds, right_values)].map(|(mut relation, values)| {
            let columns = self.types.compute_columns(&mut relation, values);
            Bound::new(relation, columns)
        });
        let Bound { mut relation, mut columns, .. } = self.build_union(inputs.into());
        let [ref key_columns @ .., operand, bound, is_left] = columns.split_off(left_columns.len())[..]
        else {
            bail!(Internal, "the union of an ASOF join lacks a column");
        };

        let is_descending = matches!(inequality.function, Function::Less | Function::LessOrEqual);
        let is_strict = matches!(inequality.function, Function::Less | Function::Greater);
        let mut order = vec![SortKey { column: operand, is_descending, nulls_first: true }];
        order.extend(is_strict.then_some(SortKey {
            column: is_left,
            is_descending: true,
            nulls_first: true,
        }));
        let mut window = Window::new(key_columns.to_vec(), order);
        let function = if is_descending { AggregateFunction::Min } else { AggregateFunction::Max };
        let frame = Frame { start: FrameBound::Unbounded, end: FrameBound::Groups(0) };
        let aggregate = Aggregate { function, column: Some(bound) };
        let nearest = window.add_function(WindowFunction::Aggregate { aggregate, frame }, &mut self.types);
        window.apply(&mut relation, &[]);
        relation.add_filter(vec![Expr::Column(is_left)]);

        let comparisons = keys.iter().chain([inequality]);
        let right_keys = Vec::from_iter(comparisons.map(|comparison| comparison.right));
        limit_groups(&mut right.relation, &right_keys, vec![], 0, Some(1), &mut self.types);
        let equalities = keys
            .iter()
            .zip(key_columns)
            .map(|(key, &left)| build_comparison(key.function.clone(), left, key.right));
        let is_nearest = build_comparison(Function::Equal, nearest, inequality.right);
        relation.add_join(kind, right.relation, equalities.chain([is_nearest]).collect());
        let renames = left_columns.into_iter().zip(columns).collect();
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
        let find_sides = |operand| columns.each_ref().map(|columns| reads_any(operand, columns));
        let oriented = get_call(condition).and_then(|(function, operands)| {
            let mirrored = match function {
                Function::NotEqual => return None,
                Function::IsNotDistinctFrom => function.clone(),
                _ => mirror_comparison(function)?,
            };
            let [first, second] = operands else { return None };
            let common_type =
                plimsoll_expr::get_common_type(&first.get_type(&self.types), &second.get_type(&self.types))?;
            match [first, second].map(find_sides) {
                [[true, false], [false, true]] => Some((function.clone(), [first, second], common_type)),
                [[false, true], [true, false]] => Some((mirrored, [second, first], common_type)),
                _ => None,
            }
        });
        let Some((function, operands, common_type)) = oriented else {
            bail!(Unsupported, "a condition of ASOF JOIN must compare its two sides by =, <, <=, > or >=");
        };
        let [left, right] = [(left, operands[0]), (right, operands[1])].map(|(side, operand)| {
            let value = build_cast(operand.clone(), &common_type, &self.types);
            self.types.compute_column(&mut side.relation, value)
        });
        Ok(Comparison { function, left, right })
    }
}
