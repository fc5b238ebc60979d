//! Joins on alternatives, such as `a = b OR a = c`, `a IN (b, c)`, or the `a = b OR a IS NULL OR b IS NULL` of `NOT IN`.
//!
//! Each pair that matches is in at least one *branch*, which has keys or filters. A join that emits pairs copies each row
//! for each branch, and keeps a pair only in its first one. Any other join becomes a mark join for each branch.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;

use super::Rewriter;
use super::joins::PAIRS_PER_COPIED_ROW;
use crate::expression::{
    build_bigint, build_boolean, build_comparison, build_conditional, build_conjunction, build_connective,
    build_null, build_predicate, get_call, is_speculatable, reads_only, rename_columns, split_conjuncts,
};
use crate::guard::is_partial;
use crate::optimize::join_conditions::{Comparison, can_precede_keys};
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

/// Each branch adds a join, or a copy of the rows.
const MAX_BRANCH_COUNT: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Branch {
    keys: Vec<Comparison>,
    /// The predicates on each input.
    filters: [Vec<Expr>; 2],
    /// A further condition of the branch's mark join.
    residual: Option<Expr>,
}

impl Branch {
    pub(super) fn from_residual(condition: Expr) -> Self {
        Self { residual: Some(condition), ..Self::default() }
    }

    /// Keeps the conjuncts of `term` that may be evaluated for all rows. Returns `None` if there is none.
    /// If the join `has_keys`, those guard the term against an overflow.
    fn from_term(term: Expr, has_keys: bool, columns: &[ColumnSet; 2], types: &[DataType]) -> Option<Self> {
        let mut branch = Self::default();
        for (position, conjunct) in split_conjuncts(term).into_iter().enumerate() {
            let is_safe = |operand: &Expr| {
                can_precede_keys(operand, types) || position == 0 && !has_keys && !is_partial(operand, types)
            };
            if let Some(index) = columns.iter().position(|columns| reads_only(&conjunct, columns)) {
                branch.filters[index].extend(is_speculatable(&conjunct, types).then_some(conjunct));
            } else if let Some(key) = Comparison::from_condition(&conjunct, columns.each_ref(), types) {
                branch
                    .keys
                    .extend((key.is_key() && is_safe(&key.left) && is_safe(&key.right)).then_some(key));
            }
        }
        (!branch.list_conditions().is_empty()).then_some(branch)
    }

    fn intersect(&self, other: &Self) -> Self {
        Self {
            keys: [&self.keys[..], &other.keys].concat(),
            filters: [0, 1].map(|index| [&self.filters[index][..], &other.filters[index]].concat()),
            residual: None,
        }
    }

    fn list_key_conditions(&self) -> impl Iterator<Item = Expr> {
        self.keys.iter().cloned().map(|key| build_predicate(key.function, [key.left, key.right]))
    }

    fn list_conditions(&self) -> Vec<Expr> {
        self.list_key_conditions().chain(self.filters.concat()).collect()
    }

    /// Returns the function of each key, and its operand on the input at `index`.
    fn list_operands(&self, index: usize) -> Vec<(&Function, &Expr)> {
        self.keys.iter().map(|key| (&key.function, [&key.left, &key.right][index])).collect()
    }

    /// Returns `value` for the rows of the input at `index` that can match in this branch, and otherwise NULL.
    fn build_guarded_value(&self, index: usize, value: Expr, types: &[DataType]) -> Expr {
        let operands =
            self.list_operands(index).into_iter().filter(|(function, _)| **function == Function::Equal);
        let null_tests = operands.map(|(_, operand)| build_predicate(Function::IsNotNull, [operand.clone()]));
        build_conditional(
            build_conjunction(null_tests.chain(self.filters[index].clone()).collect()),
            value,
            types,
        )
    }
}

fn list_alternatives(condition: &Expr) -> Vec<Expr> {
    match get_call(condition) {
        Some((Function::Or, terms)) => terms.iter().flat_map(list_alternatives).collect(),
        Some((Function::In, [value, elements @ ..]))
            if !elements.iter().all(|element| matches!(element, Expr::Literal(..))) =>
        {
            elements
                .iter()
                .map(|element| build_predicate(Function::Equal, [value.clone(), element.clone()]))
                .collect()
        }
        _ => vec![condition.clone()],
    }
}

/// Returns lists of terms. If `condition` is true, so is at least one term of each.
fn list_disjunctions(condition: &Expr) -> Vec<Vec<Expr>> {
    let never_false = match get_call(condition) {
        Some((Function::Or | Function::In, _)) => return vec![list_alternatives(condition)],
        Some((Function::IsNull, [operand])) => operand,
        Some((Function::IsDistinctFrom, [operand, other])) if *other == build_boolean(false) => operand,
        _ => return vec![],
    };
    let list_terms = |conjunct: Expr| {
        let (Function::Equal, [left, right]) = get_call(&conjunct)? else { return None };
        let null_tests = [left, right].map(|operand| build_predicate(Function::IsNull, [operand.clone()]));
        Some([conjunct.clone()].into_iter().chain(null_tests).collect())
    };
    split_conjuncts(never_false.clone()).into_iter().filter_map(list_terms).collect()
}

/// Whether the rows of the input at `index` need no copies, since all `branches` have the same operands and no filter.
fn has_common_operands(branches: &[Branch], index: usize) -> bool {
    let operands = branches[0].list_operands(index);
    branches.iter().all(|branch| branch.filters[index].is_empty() && branch.list_operands(index) == operands)
}

impl Rewriter<'_> {
    /// Divides the join by each disjunction in `conditions`, for as long as a branch has too many pairs.
    pub(super) fn find_branches(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<Vec<Branch>> {
        let disjunctions = Vec::from_iter(conditions.iter().flat_map(list_disjunctions));
        if disjunctions.is_empty() {
            return None;
        }
        let (columns, mut branches) =
            ([0, 1].map(|index| inputs[index].collect_columns()), vec![Branch::default()]);
        let has_keys = !self.list_keys(inputs, conditions).is_empty();
        for terms in disjunctions.into_iter().filter(|terms| terms.len() <= MAX_BRANCH_COUNT) {
            let parts = terms.into_iter().map(|term| Branch::from_term(term, has_keys, &columns, self.types));
            let parts = parts.collect::<Option<Vec<_>>>();
            let Some(parts) = parts.filter(|parts| parts.iter().any(|part| !part.keys.is_empty())) else {
                continue;
            };
            let divide_branch = |branch: &Branch| {
                let conditions = [conditions, &branch.list_conditions()].concat();
                match self.has_many_matches(inputs, &conditions, PAIRS_PER_COPIED_ROW) {
                    true => parts.iter().map(|part| branch.intersect(part)).collect(),
                    false => vec![branch.clone()],
                }
            };
            let divided = Vec::from_iter(branches.iter().flat_map(divide_branch));
            if divided.len() <= MAX_BRANCH_COUNT {
                branches = divided;
            }
        }
        (branches.len() > 1).then_some(branches)
    }

    /// Replaces a semi, anti or mark `join` by a mark join for each of `branches`.
    pub(super) fn split_into_marks(
        &mut self,
        join: &mut Relation,
        required: &ColumnSet,
        branches: Vec<Branch>,
    ) -> Result<()> {
        let Relation { operator: Operator::Join { kind, conditions }, mut inputs, .. } = std::mem::take(join)
        else {
            unreachable!("only a join has branches")
        };
        let (mut left, mut required, mut marks) = (inputs.remove(0), required.clone(), Vec::new());
        for branch in branches {
            let (mut right, renames) = self.duplicate_relation(&mut inputs[0], &required);
            let rename = |expr: Expr| rename_columns(&expr, &renames);
            if !branch.filters[1].is_empty() {
                self.add_operator(
                    &mut right,
                    Operator::Filter(branch.filters[1].iter().cloned().map(rename).collect()),
                )?;
            }
            let mut conditions = Vec::from_iter(
                branch
                    .list_key_conditions()
                    .chain(conditions.clone())
                    .chain(branch.residual.clone())
                    .map(rename),
            );
            // As a key, the left filter is not evaluated for each pair.
            if !branch.filters[0].is_empty() {
                let constant = Expr::Column(self.compute_column(&mut right, build_bigint(0))?);
                let value = branch.build_guarded_value(0, build_bigint(0), self.types);
                conditions.push(build_predicate(Function::Equal, [value, constant]));
            }
            let mark = self.types.add_column(DataType::Boolean);
            left.add_join(JoinKind::Mark(mark), right, conditions);
            self.rewrite_inequalities(&mut left, &required)?;
            required.insert(mark);
            marks.push(Expr::Column(mark));
        }
        let has_match = build_connective(Function::Or, marks);
        match kind {
            JoinKind::Mark(mark) => left.add_map(vec![(mark, has_match)]),
            JoinKind::Anti => left.add_filter(vec![build_predicate(Function::Not, [has_match])]),
            _ => left.add_filter(vec![has_match]),
        }
        *join = left;
        Ok(())
    }

    /// Extends the inputs of an inner or left join, and returns the conditions that match each pair in its first branch.
    pub(super) fn add_branch_keys(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        conditions: &[Expr],
        required: &ColumnSet,
        mut branches: Vec<Branch>,
    ) -> Result<Vec<Expr>> {
        if kind == JoinKind::Inner || has_common_operands(&branches, 0) {
            return self.copy_for_branches(inputs, &branches);
        }
        let exprs = list_left_exprs(&mut branches).map(|expr| expr.clone()).collect();
        self.join_with_domain(inputs, conditions, required, exprs, |rewriter, inputs, _, values| {
            list_left_exprs(&mut branches).zip(values).for_each(|(expr, value)| expr.clone_from(value));
            rewriter.copy_for_branches(inputs, &branches)
        })
    }

    fn copy_for_branches(&mut self, inputs: &mut [Relation], branches: &[Branch]) -> Result<Vec<Expr>> {
        // For each key of the join, the comparison that each branch has in it. Those of one type share a key.
        let mut slots: Vec<(DataType, Vec<Option<&Comparison>>)> = Vec::new();
        for (branch_index, branch) in branches.iter().enumerate() {
            for key in &branch.keys {
                let data_type = key.left.get_type(self.types);
                let position =
                    slots.iter().position(|slot| slot.0 == data_type && slot.1[branch_index].is_none());
                let position = position.unwrap_or_else(|| {
                    slots.push((data_type, vec![None; branches.len()]));
                    slots.len() - 1
                });
                slots[position].1[branch_index] = Some(key);
            }
        }
        let uncopied_index = (0..2).find(|&index| has_common_operands(branches, index));
        let (mut operands, mut branch_columns): ([Vec<Expr>; 2], Vec<ColumnId>) = Default::default();
        for (index, input) in inputs.iter_mut().enumerate() {
            let list_values = |(data_type, keys): &(DataType, Vec<Option<&Comparison>>)| {
                let get_value = |key: &Option<&Comparison>| {
                    key.map_or_else(|| build_null(data_type), |key| [&key.left, &key.right][index].clone())
                };
                Vec::from_iter(keys.iter().map(get_value))
            };
            if uncopied_index == Some(index) {
                operands[index].extend(slots.iter().map(|slot| list_values(slot).swap_remove(0)));
                continue;
            }
            let mut definitions = Vec::from_iter(
                slots.iter().map(|slot| (self.types.add_column(slot.0.clone()), list_values(slot))),
            );
            operands[index].extend(definitions.iter().map(|(column, _)| Expr::Column(*column)));
            let branch_column = self.types.add_column(DataType::Int64);
            let numbers = (0..).zip(branches);
            let numbers = numbers
                .map(|(number, branch)| branch.build_guarded_value(index, build_bigint(number), self.types));
            definitions.push((branch_column, numbers.collect()));
            self.add_operator(input, Operator::Expand { copy_count: branches.len(), definitions })?;
            input.add_filter(vec![build_predicate(Function::IsNotNull, [Expr::Column(branch_column)])]);
            branch_columns.push(branch_column);
        }
        let [left_operands, right_operands] = operands;
        let keys = left_operands.into_iter().zip(right_operands);
        let mut conditions = Vec::from_iter(
            keys.map(|(left, right)| build_predicate(Function::IsNotDistinctFrom, [left, right])),
        );
        if let [left, right] = branch_columns[..] {
            conditions.push(build_comparison(Function::Equal, left, right));
        }
        let cases = (0..).zip(branches);
        let cases = cases
            .flat_map(|(number, branch)| [build_conjunction(branch.list_conditions()), build_bigint(number)]);
        let first_branch = Expr::build_call(
            Function::Case,
            cases.chain([build_null(&DataType::Int64)]).collect(),
            DataType::Int64,
        );
        conditions.push(build_predicate(Function::Equal, [first_branch, Expr::Column(branch_columns[0])]));
        Ok(conditions)
    }
}

fn list_left_exprs(branches: &mut [Branch]) -> impl Iterator<Item = &mut Expr> {
    branches
        .iter_mut()
        .flat_map(|branch| branch.keys.iter_mut().map(|key| &mut key.left).chain(&mut branch.filters[0]))
}
