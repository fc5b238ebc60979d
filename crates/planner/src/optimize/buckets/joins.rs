//! Gives a join that would compare too many pairs further keys. Its own conditions remain, and decide the result.
//!
//! Most such keys need several copies of a row. The left rows of an outer, semi, anti or mark join must not be copied,
//! so the copies are made of their *domain*: the distinct values of some expressions over them.

use plimsoll_expr::{build_equality_key, is_deterministic};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use super::Rewriter;
use super::disjunctions::Branch;
use crate::expression::{build_null, build_predicate, collect_columns, rename_columns};
use crate::optimize::join_conditions::Comparison;
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

/// With fewer rows on one side, or fewer pairs, comparing all pairs is faster. The limits are low because an
/// underestimate costs quadratic time, and an overestimate only a few stages.
const MIN_INPUT_ROW_COUNT: f64 = 32.0;
const MIN_PAIR_COUNT: f64 = 1e4;
const MIN_KEYED_PAIR_COUNT: f64 = 1e6;
/// Copying a row and finding its further keys costs as much as testing this many pairs.
pub(super) const PAIRS_PER_COPIED_ROW: f64 = 16.0;

/// One of the joins of the same inputs whose union is another join.
struct Part {
    kind: JoinKind,
    /// The input that is its left one.
    left_index: usize,
    /// It applies besides the other join's conditions.
    condition: Option<Expr>,
}

impl Rewriter<'_> {
    /// The inputs of `join` must emit `required`.
    pub(super) fn rewrite_join(&mut self, join: &mut Relation, required: &ColumnSet) -> Result<()> {
        use JoinKind::{Anti, Full, Inner, Left};
        let Relation { operator: Operator::Join { kind, conditions }, inputs, .. } = join else {
            return Ok(());
        };
        if self.cost_model.is_minimal || !conditions.iter().all(is_deterministic) {
            return self.rewrite_inequalities(join, required);
        }
        let build_part = |kind, left_index, condition| Part { kind, left_index, condition };
        let (branches, membership) =
            (self.find_branches(inputs, conditions), self.find_membership(inputs, conditions));
        let keys = match (*kind, branches, membership) {
            (Full, None, None)
                if self.find_ranges(inputs, conditions).is_none()
                    || !self.has_many_matches(inputs, conditions, PAIRS_PER_COPIED_ROW) =>
            {
                vec![]
            }
            (Full, ..) => {
                return self.split_into_union(
                    join,
                    required,
                    [build_part(Left, 0, None), build_part(Anti, 1, None)],
                );
            }
            (Inner | Left, Some(branches), _) => {
                self.add_branch_keys(inputs, *kind, conditions, required, branches)?
            }
            (_, Some(branches), _) => return self.split_into_marks(join, required, branches),
            (_, None, Some(membership)) => {
                self.add_element_keys(inputs, *kind, conditions, required, membership)?
            }
            (kind, None, None) if let Some(cases) = self.split_overlap(inputs, conditions) => {
                return match kind {
                    Inner => self.split_into_union(
                        join,
                        required,
                        cases.map(|case| build_part(Inner, 0, Some(case))),
                    ),
                    Left => self.split_into_union(
                        join,
                        required,
                        [Inner, Anti].map(|kind| build_part(kind, 0, None)),
                    ),
                    _ => self.split_into_marks(join, required, cases.map(Branch::from_residual).into()),
                };
            }
            _ => vec![],
        };
        conditions.extend(keys);
        self.rewrite_inequalities(join, required)
    }

    /// Replaces `join` by the union of `parts`, which are rewritten in turn. The columns that an anti join lacks are NULL.
    fn split_into_union(
        &mut self,
        join: &mut Relation,
        required: &ColumnSet,
        parts: [Part; 2],
    ) -> Result<()> {
        let outputs = &join.collect_columns() & required;
        let mut columns = Vec::from_iter(outputs.iter().map(|&output| (output, Vec::new())));
        let Relation { operator: Operator::Join { conditions, .. }, mut inputs, row_count } =
            std::mem::take(join)
        else {
            unreachable!("only a join has parts")
        };
        let mut part_joins = Vec::new();
        for Part { kind, left_index, condition } in parts {
            let (mut part, mut renames) = self.duplicate_relation(&mut inputs[left_index], required);
            let (right, right_renames) = self.duplicate_relation(&mut inputs[1 - left_index], required);
            renames.extend(right_renames);
            let conditions =
                conditions.iter().chain(&condition).map(|condition| rename_columns(condition, &renames));
            part.add_join(kind, right, conditions.collect());
            let (emitted, part_row_count) =
                (part.collect_columns(), if kind.emits_pairs() { row_count } else { part.row_count });
            self.rewrite_join(
                &mut part,
                &required.iter().filter_map(|column| renames.get(column).copied()).collect(),
            )?;
            part.row_count = part_row_count;
            let get_value = |output: &ColumnId| match emitted.contains(&renames[output]) {
                true => Expr::Column(renames[output]),
                false => build_null(&self.types[*output]),
            };
            let values = outputs.iter().map(get_value).collect();
            let sources = self.types.compute_columns(&mut part, values);
            columns.iter_mut().zip(sources).for_each(|((_, sources), source)| sources.push(source));
            part_joins.push(part);
        }
        *join = Relation::new(Operator::Union(columns), part_joins);
        Ok(())
    }

    pub(super) fn rewrite_inequalities(&mut self, join: &mut Relation, required: &ColumnSet) -> Result<()> {
        let Relation { operator: Operator::Join { kind, conditions }, inputs, .. } = join else {
            return Ok(());
        };
        if !kind.emits_pairs() {
            self.reduce_to_extremes(inputs, conditions)?;
        }
        if *kind != JoinKind::Full
            && let Some(ranges) = self.find_ranges(inputs, conditions)
            && let Some(mut ranges) = self.convert_bounds(&ranges)
        {
            let required = &(required | &collect_columns(&*conditions));
            self.protect_bounds(inputs, conditions, required, &mut ranges);
            let keys = self.add_range_keys(inputs, *kind, conditions, required, ranges)?;
            conditions.extend(keys);
        }
        Ok(())
    }

    pub(super) fn has_many_pairs(&self, inputs: &[Relation]) -> bool {
        let [left_count, right_count] = [0, 1].map(|index| inputs[index].row_count);
        self.is_forced()
            || left_count.min(right_count) >= MIN_INPUT_ROW_COUNT
                && left_count * right_count >= MIN_PAIR_COUNT
    }

    /// Whether the keys among `conditions` are expected to match at least `pairs_per_row` pairs for each input row.
    pub(super) fn has_many_matches(
        &self,
        inputs: &[Relation],
        conditions: &[Expr],
        pairs_per_row: f64,
    ) -> bool {
        let (left_columns, row_counts) =
            (inputs[0].collect_columns(), [0, 1].map(|index| inputs[index].row_count));
        let pair_count = self
            .estimator
            .estimate_key_pairs(conditions, row_counts, &|column| left_columns.contains(&column));
        self.is_forced()
            || pair_count >= MIN_KEYED_PAIR_COUNT.max(pairs_per_row * (row_counts[0] + row_counts[1]))
    }

    pub(super) fn list_keys(&self, inputs: &[Relation], conditions: &[Expr]) -> Vec<Comparison> {
        let columns = [0, 1].map(|index| inputs[index].collect_columns());
        let comparisons = conditions
            .iter()
            .filter(|condition| is_deterministic(condition))
            .filter_map(|condition| Comparison::from_condition(condition, columns.each_ref(), self.types));
        comparisons.filter(Comparison::is_key).collect()
    }

    /// Replaces the right input by its inner join with the domain of `exprs`, and returns the keys that join the left input
    /// with that. `add_keys` gets the inner join's inputs, their required columns and the domain's column for each of `exprs`.
    /// It returns the inner join's conditions, to which the keys among `conditions` are added.
    pub(super) fn join_with_domain(
        &mut self,
        inputs: &mut [Relation],
        conditions: &[Expr],
        required: &ColumnSet,
        exprs: Vec<Expr>,
        add_keys: impl FnOnce(&mut Self, &mut [Relation], &ColumnSet, &[Expr]) -> Result<Vec<Expr>>,
    ) -> Result<Vec<Expr>> {
        let keys = self.list_keys(inputs, conditions);
        let (mut domain, renames) = self.duplicate_relation(&mut inputs[0], required);
        let (mut group_keys, mut aggregates, mut values) = (ColumnSet::new(), Vec::new(), Vec::new());
        let mut outer_keys: Vec<Expr> = Vec::new();
        for expr in exprs.iter().chain(keys.iter().map(|key| &key.left)) {
            if let Some(index) = exprs.iter().take(values.len()).position(|other| other == expr) {
                values.push(Expr::clone(&values[index]));
                continue;
            }
            let column = self.compute_operand(&mut domain, rename_columns(expr, &renames))?;
            let key =
                self.compute_operand(&mut domain, build_equality_key(Expr::Column(column), self.types))?;
            let representative = Aggregate { function: AggregateFunction::Min, column: Some(column) };
            let value = if key == column { key } else { self.add_aggregate(&mut aggregates, representative) };
            group_keys.insert(key);
            values.push(Expr::Column(value));
            outer_keys
                .push(build_predicate(Function::IsNotDistinctFrom, [expr.clone(), Expr::Column(value)]));
        }
        self.add_operator(&mut domain, Operator::Aggregate { keys: Vec::from_iter(group_keys), aggregates })?;
        let domain_columns = domain.collect_columns();
        self.prune_columns(&mut domain, domain_columns.clone());

        let mut pair = [domain, std::mem::take(&mut inputs[1])];
        let (values, key_values) = values.split_at(exprs.len());
        let mut inner_conditions = add_keys(self, &mut pair, &(required | &domain_columns), values)?;
        let inner_keys = keys.into_iter().zip(key_values);
        inner_conditions
            .extend(inner_keys.map(|(key, value)| build_predicate(key.function, [value.clone(), key.right])));
        let row_count = pair[0].row_count.max(pair[1].row_count);
        let operator = Operator::Join { kind: JoinKind::Inner, conditions: inner_conditions };
        inputs[1] = Relation { operator, inputs: pair.into(), row_count };
        Ok(outer_keys)
    }
}
