//! Cost-based join ordering: dynamic programming over sets of leaves, after greedy steps if there are many.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::rc::Rc;

use plimsoll_protocol::expr::Function;
use plimsoll_protocol::{Result, bail};

use super::join_graph::{JoinGraph, is_reorderable};
use crate::cost::{CostModel, Size};
use crate::estimate::Estimator;
use crate::expression::{
    build_comparison, collect_columns, decode_identity, encode_identity, has_identical_equals,
    rename_columns, split_key,
};
use crate::relation::{ColumnId, ColumnMap, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, Relation};

/// Bit `i` stands for [`JoinGraph::leaves`] at `i`.
type LeafSet = u128;

/// The exhaustive search takes `3^n` steps.
const MAX_SEARCHED_TREES: usize = 9;
/// The right input of a semi or anti join is deduplicated if that leaves at most this part of it.
const MAX_DEDUPLICATED_FRACTION: f64 = 0.25;

/// Reorders the joins in `relation`, of which `required` are read, and sets all its row counts.
pub fn order_joins(
    relation: &mut Relation,
    required: &ColumnSet,
    types: &mut ColumnTypes,
    estimator: &mut Estimator,
    cost_model: &CostModel,
) -> Result<()> {
    while relation.operator.is_barrier() {
        relation.remove_operator();
    }
    if !is_reorderable(relation, types) {
        let required = relation.operator.collect_input_columns(required);
        for input in &mut relation.inputs {
            order_joins(input, &required, types, estimator, cost_model)?;
        }
        return estimator.estimate_relation(relation, types);
    }
    let mut graph = JoinGraph::new(std::mem::take(relation), types);
    if graph.leaves.len() > LeafSet::BITS as usize {
        bail!(
            StatementTooComplex,
            "a join of {} relations exceeds the limit of {}",
            graph.leaves.len(),
            LeafSet::BITS
        );
    }
    let conditions = graph.leaves.iter().flat_map(|leaf| &leaf.conditions);
    let mut leaf_required = required | &collect_columns(conditions.chain(&graph.predicates));
    leaf_required.extend(graph.classes.iter().flatten());
    for leaf in &mut graph.leaves {
        order_joins(&mut leaf.relation, &leaf_required, types, estimator, cost_model)?;
        if !leaf.kind.emits_pairs() {
            reduce_duplicates(&mut leaf.relation, &mut leaf.conditions, types, estimator);
        }
    }
    let search = Search::new(&graph, required, estimator, cost_model);
    let tree = search.find_best_tree();
    let mut leaves: Vec<_> = graph.leaves.iter().map(|leaf| leaf.relation.clone()).collect();
    *relation = search.build_relation(&tree, &mut leaves);
    Ok(())
}

/// Shrinks the right input of a join that asks only whether a match exists.
pub fn reduce_duplicates(
    relation: &mut Relation,
    conditions: &mut [Expr],
    types: &mut ColumnTypes,
    estimator: &mut Estimator,
) {
    let mut columns = Vec::from_iter(&collect_columns(&*conditions) & &relation.collect_columns());
    let group_count = estimator.estimate_group_count(&columns, relation.row_count);
    if columns.is_empty() {
        relation.add_operator(Operator::Limit { order: vec![], offset: 0, count: Some(1) });
        relation.row_count = 1.0;
    } else if group_count < relation.row_count * MAX_DEDUPLICATED_FRACTION {
        // `conditions` may distinguish equal values, such as 0 and -0, so those are grouped by their encoding.
        let (mut decodings, mut renames) = (Vec::new(), ColumnMap::new());
        for column in &mut columns {
            if !has_identical_equals(&types[*column]) {
                let key = types.compute_column(relation, encode_identity(Expr::Column(*column), types));
                let decoded = types.copy_column(*column);
                for new_column in [key, decoded] {
                    estimator.define_column(new_column, &Expr::Column(*column), types);
                }
                decodings.push((decoded, decode_identity(Expr::Column(key), &types[decoded])));
                renames.insert(std::mem::replace(column, key), decoded);
            }
        }
        relation.add_distinct(&columns);
        relation.row_count = group_count;
        relation.add_map(decodings);
        conditions.iter_mut().for_each(|condition| *condition = rename_columns(condition, &renames));
    }
}

struct Tree {
    leaves: LeafSet,
    size: Size,
    cost: f64,
    /// `None` for a single leaf.
    inputs: Option<[Rc<Tree>; 2]>,
}

/// How two trees are joined.
struct Step {
    kind: JoinKind,
    conditions: Vec<Expr>,
    /// The predicates that apply to the join's output.
    predicates: Vec<Expr>,
}

struct Search<'a> {
    graph: &'a JoinGraph,
    estimator: &'a Estimator,
    cost_model: &'a CostModel,
    owners: HashMap<ColumnId, LeafSet>,
    /// The leaves that each of the graph's predicates reads.
    predicate_leaves: Vec<LeafSet>,
    /// For each leaf, the other leaves that its conditions read.
    prerequisites: Vec<LeafSet>,
    /// For each column that is read: its leaf, the leaves of its readers, and its size. Once a tree has all
    /// those leaves, it drops the column. `None` means that the column is read above the joins.
    column_uses: Vec<(LeafSet, Option<LeafSet>, f64)>,
}

impl<'a> Search<'a> {
    fn new(
        graph: &'a JoinGraph,
        required: &ColumnSet,
        estimator: &'a Estimator,
        cost_model: &'a CostModel,
    ) -> Self {
        let mut owners = HashMap::new();
        for (index, leaf) in graph.leaves.iter().enumerate() {
            let mark = if let JoinKind::Mark(mark) = leaf.kind { Some(mark) } else { None };
            owners.extend(
                leaf.relation.collect_columns().into_iter().chain(mark).map(|column| (column, 1 << index)),
            );
        }
        let mut readers: std::collections::BTreeMap<ColumnId, Option<LeafSet>> = Default::default();
        let mut add_reader = |columns: &ColumnSet, own_leaf: LeafSet| {
            let leaves = columns.iter().fold(own_leaf, |leaves, column| leaves | owners[column]);
            for &column in columns {
                *readers.entry(column).or_default().get_or_insert(0) |= leaves;
            }
            leaves & !own_leaf
        };
        // A predicate that reads no column goes with the first leaf.
        let predicate_leaves = graph
            .predicates
            .iter()
            .map(|predicate| add_reader(&collect_columns([predicate]), 0).max(1))
            .collect();
        let prerequisites = graph
            .leaves
            .iter()
            .enumerate()
            .map(|(index, leaf)| add_reader(&collect_columns(&leaf.conditions), 1 << index))
            .collect();
        graph.classes.iter().for_each(|class| _ = add_reader(class, 0));
        readers.extend(
            required.iter().filter(|column| owners.contains_key(column)).map(|&column| (column, None)),
        );
        let column_uses = readers
            .into_iter()
            .map(|(column, leaves)| (owners[&column], leaves, estimator.get_row_bytes([column])))
            .collect();
        Self { graph, estimator, cost_model, owners, predicate_leaves, prerequisites, column_uses }
    }

    fn find_best_tree(&self) -> Rc<Tree> {
        let mut trees: Vec<_> = self
            .graph
            .leaves
            .iter()
            .enumerate()
            .map(|(index, leaf)| {
                let size = self.get_size(1 << index, leaf.relation.row_count);
                Rc::new(Tree { leaves: 1 << index, size, cost: 0.0, inputs: None })
            })
            .collect();
        while trees.len() > MAX_SEARCHED_TREES {
            self.join_smallest_pair(&mut trees);
        }
        let best = self.search_subsets(&trees, false).or_else(|| self.search_subsets(&trees, true));
        best.expect("the written order is a valid one")
    }

    /// Returns the cheapest join of all `trees`, from the cheapest join of each subset.
    fn search_subsets(&self, trees: &[Rc<Tree>], allows_cross_join: bool) -> Option<Rc<Tree>> {
        let mut best: Vec<Option<Rc<Tree>>> = vec![None; 1 << trees.len()];
        for (index, tree) in trees.iter().enumerate() {
            best[1 << index] = Some(tree.clone());
        }
        for set in 1..best.len() {
            let mut left = (set - 1) & set;
            while left > 0 {
                if let (Some(left_tree), Some(right_tree)) = (&best[left], &best[set ^ left])
                    && (left > set ^ left || self.get_kind(right_tree) != JoinKind::Inner)
                    && let Some(tree) = self.join_trees(left_tree, right_tree, allows_cross_join)
                    && best[set].as_ref().is_none_or(|best| tree.cost < best.cost)
                {
                    best[set] = Some(Rc::new(tree));
                }
                left = (left - 1) & set;
            }
        }
        best.pop().flatten()
    }

    /// Joins the two trees whose join has the fewest rows.
    fn join_smallest_pair(&self, trees: &mut Vec<Rc<Tree>>) {
        let find_pair = |allows_cross_join| {
            let pairs = trees.iter().flat_map(|left| trees.iter().map(move |right| (left, right)));
            let candidates =
                pairs.filter(|(left, right)| left.leaves != right.leaves).filter_map(|(left, right)| {
                    let tree = self.join_trees(left, right, allows_cross_join)?;
                    Some((tree.size.row_count, tree))
                });
            candidates.min_by(|left, right| left.0.total_cmp(&right.0))
        };
        let (_, tree) =
            find_pair(false).or_else(|| find_pair(true)).expect("the written order is a valid one");
        trees.retain(|other| other.leaves & tree.leaves == 0);
        trees.push(Rc::new(tree));
    }

    fn get_size(&self, leaves: LeafSet, row_count: f64) -> Size {
        let is_kept = |&&(owner, readers, _): &&(LeafSet, Option<LeafSet>, f64)| {
            owner & leaves != 0 && readers.is_none_or(|readers| readers & !leaves != 0)
        };
        Size { row_count, row_bytes: self.column_uses.iter().filter(is_kept).map(|column| column.2).sum() }
    }

    /// Returns the kind of a join that has `tree` as its right input.
    fn get_kind(&self, tree: &Tree) -> JoinKind {
        if tree.inputs.is_some() {
            JoinKind::Inner
        } else {
            self.graph.leaves[tree.leaves.ilog2() as usize].kind
        }
    }

    /// Returns `None` if joining `left` with `right` would change the result.
    fn plan_step(&self, left: &Tree, right: &Tree) -> Option<Step> {
        let (kind, right_index) = (self.get_kind(right), right.leaves.ilog2() as usize);
        if self.get_kind(left) != JoinKind::Inner
            || kind != JoinKind::Inner && self.prerequisites[right_index] & !left.leaves != 0
        {
            return None;
        }
        let is_new = |leaves: LeafSet| {
            leaves & !(left.leaves | right.leaves) == 0
                && leaves & !left.leaves != 0
                && (leaves & !right.leaves != 0 || kind != JoinKind::Inner)
        };
        let predicates =
            self.graph.predicates.iter().zip(&self.predicate_leaves).filter(|(_, leaves)| is_new(**leaves));
        let predicates = predicates.map(|(predicate, _)| predicate.clone());
        if kind != JoinKind::Inner {
            return Some(Step {
                kind,
                conditions: self.graph.leaves[right_index].conditions.clone(),
                predicates: predicates.collect(),
            });
        }
        let has_member =
            |class: &ColumnSet, leaves: LeafSet| class.iter().any(|column| self.owners[column] & leaves != 0);
        let classes = self.graph.classes.iter();
        let classes = Vec::from_iter(
            classes.filter(|class| has_member(class, left.leaves) && has_member(class, right.leaves)),
        );
        let keys = classes.iter().filter_map(|class| {
            // The columns of one leaf are estimated as a composite key, and those of several as independent.
            let rank_member = |column: &ColumnId| {
                let key_count = classes.iter().filter(|class| has_member(class, self.owners[column])).count();
                (Reverse(key_count), self.estimator.get_distinct_count(*column) as u64)
            };
            let find_member = |tree: &Tree| {
                class
                    .iter()
                    .copied()
                    .filter(|column| self.owners[column] & tree.leaves != 0)
                    .min_by_key(rank_member)
            };
            Some(build_comparison(Function::Equal, find_member(left)?, find_member(right)?))
        });
        Some(Step { kind, conditions: keys.chain(predicates).collect(), predicates: vec![] })
    }

    fn join_trees(&self, left: &Rc<Tree>, right: &Rc<Tree>, allows_cross_join: bool) -> Option<Tree> {
        plimsoll_budget::check_budget();
        let step = self.plan_step(left, right)?;
        if step.kind == JoinKind::Inner && step.conditions.is_empty() && !allows_cross_join {
            return None;
        }
        let is_left = |column: ColumnId| self.owners[&column] & left.leaves != 0;
        let row_counts = [left.size.row_count, right.size.row_count];
        let row_count = self.estimator.estimate_join(step.kind, &step.conditions, row_counts, &is_left);
        let leaves = left.leaves | right.leaves;
        let size = self
            .get_size(leaves, (row_count * self.estimator.estimate_selectivity(&step.predicates)).max(1.0));
        let has_keys = step.conditions.iter().any(|condition| split_key(condition, &is_left).is_some());
        let estimate_keys = |build_index: usize| {
            let row_counts = [row_counts[1 - build_index], row_counts[build_index]];
            self.estimator.estimate_matches(&step.conditions, row_counts, &|column| {
                is_left(column) == (build_index == 1)
            })
        };
        let (_, cost) = self.cost_model.choose_join_method(
            step.kind,
            has_keys,
            [left.size, right.size],
            [false; 2],
            &estimate_keys,
        );
        let cost = left.cost + right.cost + cost + self.cost_model.get_output_cost(size);
        Some(Tree { leaves, size, cost, inputs: Some([left.clone(), right.clone()]) })
    }

    fn build_relation(&self, tree: &Tree, leaves: &mut [Relation]) -> Relation {
        let Some([left, right]) = &tree.inputs else {
            let mut relation = std::mem::take(&mut leaves[tree.leaves.ilog2() as usize]);
            if self.get_kind(tree) == JoinKind::Inner {
                relation.add_filter(self.list_leaf_predicates(tree.leaves));
            }
            return relation;
        };
        let step = self.plan_step(left, right).expect("the search planned this step");
        let mut relation = self.build_relation(left, leaves);
        relation.add_join(step.kind, self.build_relation(right, leaves), step.conditions);
        relation.row_count = tree.size.row_count;
        relation.add_filter(step.predicates);
        relation
    }

    /// Returns the predicates and equalities that are within one leaf.
    fn list_leaf_predicates(&self, leaf: LeafSet) -> Vec<Expr> {
        let predicates =
            self.graph.predicates.iter().zip(&self.predicate_leaves).filter(|(_, leaves)| **leaves == leaf);
        let mut predicates: Vec<_> = predicates.map(|(predicate, _)| predicate.clone()).collect();
        for class in &self.graph.classes {
            let members: Vec<_> = class.iter().filter(|column| self.owners[column] == leaf).collect();
            predicates
                .extend(members.windows(2).map(|pair| build_comparison(Function::Equal, *pair[0], *pair[1])));
        }
        predicates
    }
}
