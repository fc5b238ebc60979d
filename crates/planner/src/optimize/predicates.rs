//! Moves predicates towards the scans, and derives further ones across joins.
//!
//! As in PostgreSQL, a predicate may then be evaluated, and fail, on a row that a join would have dropped.
//! A derived predicate is always one that cannot fail, and a volatile one never moves.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use plimsoll_expr::{CompiledExpr, build_array, is_deterministic};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};

use super::constants::substitute_constants;
use super::group_comparisons::take_group_comparisons;
use super::join_conditions::convert_null_safe_equality;
use super::sharing::count_readers;
use crate::expression::{
    build_conjunction, build_connective, build_null, collect_columns, count_nodes, get_call,
    get_equivalent_columns, has_identical_equals, is_speculatable, reads_any, reads_only, rename_columns,
    resolve_columns, split_conjuncts,
};
use crate::guard::{apply_guard, build_truth_test, is_partial, split_operands};
use crate::relation::{
    ColumnId, ColumnMap, ColumnSet, Expr, JoinKind, Operator, Query, Relation, WindowSpec,
};
use crate::simplify::{is_never_true, simplify_expr};

/// Substituting definitions into a predicate, or copying it, stops at this size.
const MAX_COPIED_NODES: usize = 2048;

pub fn push_predicates(query: &mut Query) {
    let reader_counts = (0..query.shared.len()).map(|index| count_readers(query, index).ordinary).collect();
    let reader_predicates = vec![vec![]; query.shared.len()];
    let mut pusher = Pusher { types: &query.types, reader_counts, reader_predicates };
    pusher.push(&mut query.root, vec![]);
    for (index, relation) in query.shared.iter_mut().enumerate().rev() {
        let is_read = build_connective(Function::Or, std::mem::take(&mut pusher.reader_predicates[index]));
        pusher.push(relation, vec![is_read]);
    }
}

struct Pusher<'a> {
    types: &'a [DataType],
    /// For each shared relation, its readers other than domains.
    reader_counts: Vec<usize>,
    /// For each shared relation, the predicate that each of those readers applies.
    reader_predicates: Vec<Vec<Expr>>,
}

impl Pusher<'_> {
    /// Filters `relation` by the deterministic `predicates`, and optimizes it.
    fn push(&mut self, relation: &mut Relation, predicates: Vec<Expr>) {
        let mut predicates = self.normalize(predicates);
        if predicates.iter().any(is_never_true)
            || matches!(relation.operator, Operator::Limit { count: Some(0), .. })
        {
            return clear_rows(relation);
        }
        let Relation { operator, inputs, .. } = relation;
        match operator {
            Operator::Scan(scan) => scan.predicates.append(&mut predicates),
            Operator::Values { columns, rows } => {
                predicates.retain(|predicate| filter_values(columns, rows, predicate, self.types).is_err())
            }
            Operator::ReadShared { is_domain: true, .. } => {}
            Operator::ReadShared { index, columns, .. } => {
                let usable = match self.reader_counts[*index] {
                    1 => std::mem::take(&mut predicates),
                    _ => predicates.iter().filter(|predicate| self.is_copyable(predicate)).cloned().collect(),
                };
                let predicate =
                    rename_columns(&build_conjunction(usable), &columns.iter().copied().collect());
                self.reader_predicates[*index].push(predicate);
            }
            Operator::Filter(own) => {
                let movable = own.extract_if(.., |predicate| is_deterministic(predicate));
                let movable = movable.chain(predicates.drain(..)).collect();
                self.push(&mut inputs[0], movable);
                if own.is_empty() {
                    relation.remove_operator();
                }
            }
            Operator::Map(definitions) => {
                let substituted = substitute_definitions(definitions, &mut predicates);
                self.push(&mut inputs[0], substituted);
            }
            Operator::Union(columns) => {
                for (index, input) in inputs.iter_mut().enumerate() {
                    let renames = columns.iter().map(|(column, sources)| (*column, sources[index])).collect();
                    self.push(
                        input,
                        predicates.iter().map(|predicate| rename_columns(predicate, &renames)).collect(),
                    );
                }
                predicates.clear();
            }
            Operator::Join { .. } => self.push_into_join(relation, &mut predicates),
            Operator::Expand { .. } | Operator::Unnest { .. } => {
                let passing = self.take_predicates(&mut predicates, &inputs[0].collect_columns());
                self.push(&mut inputs[0], passing);
            }
            Operator::Aggregate { keys, .. }
            | Operator::Window { spec: WindowSpec { partition_keys: keys, .. }, .. } => {
                let keys =
                    keys.iter().copied().filter(|&key| has_identical_equals(&self.types[key])).collect();
                let mut passing = self.take_predicates(&mut predicates, &keys);
                passing.extend(take_group_comparisons(&mut predicates, operator, &inputs[0], self.types));
                self.push(&mut inputs[0], passing);
            }
            Operator::Limit { .. } => {
                let can_pass =
                    |predicate: &mut Expr| operator.is_barrier() && is_speculatable(predicate, self.types);
                let passing = predicates.extract_if(.., can_pass).collect();
                self.push(&mut inputs[0], passing);
            }
        }
        relation.add_filter(predicates);
        if has_no_rows(relation) {
            clear_rows(relation);
        }
    }

    fn normalize(&self, predicates: Vec<Expr>) -> Vec<Expr> {
        let mut seen = std::collections::HashSet::new();
        let terms = predicates
            .into_iter()
            .flat_map(|predicate| split_conjuncts(simplify_expr(predicate, self.types)))
            .map(|term| convert_null_safe_equality(&term, self.types).unwrap_or(term));
        let mut terms: Vec<_> =
            terms.filter(|term| !is_deterministic(term) || seen.insert(term.clone())).collect();
        terms.sort_by_cached_key(|term| !is_speculatable(term, self.types));
        terms
    }

    fn is_copyable(&self, predicate: &Expr) -> bool {
        count_nodes(predicate) <= MAX_COPIED_NODES && is_speculatable(predicate, self.types)
    }

    /// Removes and returns the predicates on `columns`, and adds what the others imply about `columns`.
    fn take_predicates(&self, predicates: &mut Vec<Expr>, columns: &ColumnSet) -> Vec<Expr> {
        let is_local = |predicate: &Expr| {
            reads_any(predicate, columns) && reads_only(predicate, columns) && is_deterministic(predicate)
        };
        let mut taken: Vec<_> = predicates.extract_if(.., |predicate| is_local(predicate)).collect();
        for predicate in predicates {
            // (a1 AND b1) OR (a2 AND b2) implies a1 OR a2.
            let Some((Function::Or, branches)) = get_call(predicate) else { continue };
            let branches = branches.iter().map(|branch| {
                let terms = split_conjuncts(branch.clone()).into_iter();
                build_conjunction(terms.filter(|term| is_local(term) && self.is_copyable(term)).collect())
            });
            taken.push(build_connective(Function::Or, branches.collect()));
        }
        taken
    }

    /// Whether `predicate` cannot be true if all of `columns` are NULL.
    fn rejects_nulls(&self, predicate: &Expr, columns: &ColumnSet) -> bool {
        match get_call(predicate) {
            Some((Function::And, terms)) => terms.iter().any(|term| self.rejects_nulls(term, columns)),
            Some((Function::Or, terms)) => terms.iter().all(|term| self.rejects_nulls(term, columns)),
            _ => {
                let replace = |column| {
                    if columns.contains(&column) {
                        build_null(&self.types[column])
                    } else {
                        Expr::Column(column)
                    }
                };
                reads_any(predicate, columns)
                    && is_never_true(&simplify_expr(predicate.replace_columns(&replace), self.types))
            }
        }
    }

    /// Weakens the outer joins whose NULL-extended rows `predicates` would reject.
    fn reduce_outer_joins(&self, relation: &mut Relation, predicates: &[Expr]) {
        let Operator::Join { kind, .. } = &mut relation.operator else { return };
        let rejects = |input: &Relation| {
            let columns = input.collect_columns();
            predicates.iter().any(|predicate| self.rejects_nulls(predicate, &columns))
        };
        if *kind == JoinKind::Full && rejects(&relation.inputs[1]) {
            relation.inputs.swap(0, 1);
            *kind = JoinKind::Left;
        } else if *kind == JoinKind::Full && rejects(&relation.inputs[0]) {
            *kind = JoinKind::Left;
        }
        if *kind == JoinKind::Left && rejects(&relation.inputs[1]) {
            *kind = JoinKind::Inner;
        }
        let input_count = match kind {
            JoinKind::Inner => 2,
            JoinKind::Full => 0,
            _ => 1,
        };
        relation.inputs[..input_count]
            .iter_mut()
            .for_each(|input| self.reduce_outer_joins(input, predicates));
    }

    /// Leaves in `predicates` those that must stay above `join`.
    fn push_into_join(&mut self, join: &mut Relation, predicates: &mut Vec<Expr>) {
        self.reduce_outer_joins(join, predicates);
        let Relation { operator: Operator::Join { kind, conditions }, inputs, .. } = join else { return };
        let columns = [inputs[0].collect_columns(), inputs[1].collect_columns()];
        if *kind == JoinKind::Inner {
            conditions.append(predicates);
        }
        if *kind != JoinKind::Full {
            substitute_constants(conditions, inputs, self.types);
        }
        *conditions = self.normalize(std::mem::take(conditions));
        let mut pushed = [vec![], vec![]];
        // A join's conditions may filter each input whose unmatched rows it drops.
        let filtered_inputs = match kind {
            JoinKind::Inner | JoinKind::Semi => 0..2,
            JoinKind::Left | JoinKind::Anti | JoinKind::Mark(_) => 1..2,
            JoinKind::Full => 0..0,
        };
        if *kind != JoinKind::Full {
            pushed[0] = self.take_predicates(predicates, &columns[0]);
        }
        for index in filtered_inputs.clone() {
            // A subquery's predicate is evaluated only for the outer rows that reach it.
            if *kind != JoinKind::Semi
                || index == 1
                || !conditions.iter().any(|condition| is_partial(condition, self.types))
            {
                pushed[index].extend(self.take_predicates(conditions, &columns[index]));
            }
            self.reduce_outer_joins(&mut inputs[index], conditions);
        }
        let mut facts = [conditions.as_slice(), &pushed[0], &pushed[1]].concat();
        inputs.iter().for_each(|input| collect_facts(input, &mut facts));
        let mut derived = self.derive_predicates(&facts);
        for index in filtered_inputs {
            pushed[index].extend(self.take_predicates(&mut derived, &columns[index]));
        }
        if conditions.iter().any(is_never_true) && *kind != JoinKind::Full {
            clear_rows(&mut inputs[1]);
        }
        columns.iter().for_each(|columns| self.guard_operands(conditions, columns));
        inputs.iter_mut().zip(pushed).for_each(|(input, pushed)| self.push(input, pushed));
    }

    /// A join evaluates its keys before its other conditions. This keeps an operand on the input that has
    /// `columns` behind the earlier conditions on that input.
    fn guard_operands(&self, conditions: &mut [Expr], columns: &ColumnSet) {
        let mut guard = Vec::new();
        for condition in conditions.iter_mut().filter(|condition| is_deterministic(condition)) {
            if reads_only(condition, columns) {
                guard.push(build_truth_test(condition.clone()));
                continue;
            }
            for operand in split_operands(condition).iter_mut().filter(|operand| reads_only(operand, columns))
            {
                apply_guard(operand, &guard, self.types);
            }
        }
    }

    /// Returns the new predicates that follow from `facts`: `p(b)` for each `a = b` and `p(a)`.
    fn derive_predicates(&self, facts: &[Expr]) -> Vec<Expr> {
        let classes = super::join_graph::group_equal_columns(
            facts.iter().filter_map(|fact| get_equivalent_columns(fact, self.types)),
        );
        let mut derived = Vec::new();
        for fact in facts {
            let [column] = Vec::from_iter(collect_columns([fact]))[..] else { continue };
            if matches!(get_call(fact), Some((Function::IsNotNull, _))) || !self.is_copyable(fact) {
                continue;
            }
            for &other in classes.iter().filter(|class| class.contains(&column)).flatten() {
                let copy = rename_columns(fact, &ColumnMap::from([(column, other)]));
                if !facts.contains(&copy) {
                    derived.push(copy);
                }
            }
        }
        derived
    }
}

/// Appends predicates that are true for every row of `relation`.
fn collect_facts(relation: &Relation, facts: &mut Vec<Expr>) {
    let input_count = match &relation.operator {
        Operator::Filter(predicates) | Operator::Join { kind: JoinKind::Inner, conditions: predicates } => {
            facts.extend_from_slice(predicates);
            relation.inputs.len()
        }
        Operator::Join { kind: JoinKind::Full, .. } | Operator::Union(_) => 0,
        Operator::Aggregate { keys, .. } if keys.is_empty() => 0,
        _ => relation.inputs.len().min(1),
    };
    relation.inputs[..input_count].iter().for_each(|input| collect_facts(input, facts));
}

/// Removes the predicates that can be expressed without `definitions`, and returns them in that form.
fn substitute_definitions(definitions: &[(ColumnId, Expr)], predicates: &mut Vec<Expr>) -> Vec<Expr> {
    let definitions: HashMap<_, _> = definitions.iter().map(|(column, expr)| (*column, expr)).collect();
    let mut substituted = Vec::new();
    predicates.retain(|predicate| {
        let mut added_node_count = 0;
        predicate.visit_columns(&mut |column| {
            added_node_count += definitions.get(&column).map_or(0, |expr| count_nodes(expr))
        });
        if added_node_count > 0 && added_node_count + count_nodes(predicate) > MAX_COPIED_NODES {
            return true;
        }
        let copy = predicate.replace_columns(&|column| {
            definitions.get(&column).map_or(Expr::Column(column), |&expr| expr.clone())
        });
        let is_movable = is_deterministic(&copy);
        substituted.extend(is_movable.then_some(copy));
        !is_movable
    });
    substituted
}

/// Applies `predicate` now, so that the plan carries fewer rows. If it fails, `rows` are unchanged.
fn filter_values(
    columns: &[ColumnId],
    rows: &mut Vec<Vec<Scalar>>,
    predicate: &Expr,
    types: &[DataType],
) -> Result<()> {
    let read_columns = collect_columns([predicate]);
    let (mut positions, mut arrays, mut array_types) = (HashMap::new(), Vec::new(), Vec::new());
    for (index, &column) in columns.iter().enumerate().filter(|(_, column)| read_columns.contains(column)) {
        positions.insert(column, arrays.len());
        arrays.push(build_array(&Vec::from_iter(rows.iter().map(|row| row[index].clone())), &types[column])?);
        array_types.push(types[column].clone());
    }
    let predicate = CompiledExpr::compile(&resolve_columns(predicate, &positions), &array_types)?;
    let mask = predicate.evaluate_predicate(&Batch::new(arrays, rows.len()))?;
    let mut mask = mask.values().iter();
    rows.retain(|_| mask.next() == Some(true));
    Ok(())
}

fn has_no_rows(relation: &Relation) -> bool {
    let inputs = &relation.inputs;
    match &relation.operator {
        Operator::Join { kind: JoinKind::Inner | JoinKind::Semi, .. } => {
            inputs.iter().any(Relation::is_empty)
        }
        Operator::Join { kind: JoinKind::Full, .. } | Operator::Union(_) => {
            inputs.iter().all(Relation::is_empty)
        }
        Operator::Aggregate { keys, .. } if keys.is_empty() => false,
        _ => inputs.first().is_some_and(has_no_rows) || relation.is_empty(),
    }
}

fn clear_rows(relation: &mut Relation) {
    *relation = Relation::build_values(relation.collect_columns().into_iter().collect(), vec![]);
}
