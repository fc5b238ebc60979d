//! Removes the columns that nothing reads.

use crate::expression::{collect_columns, get_equality};
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind, Operator, Query, Relation};

/// Returns the columns that are read from each shared relation.
pub fn prune_columns(query: &mut Query) -> Vec<ColumnSet> {
    let mut shared_columns = vec![ColumnSet::new(); query.shared.len()];
    let mut required = query.collect_result_columns();
    prune_relation(&mut query.root, &mut required, &mut shared_columns);
    for (index, relation) in query.shared.iter_mut().enumerate().rev() {
        prune_relation(relation, &mut shared_columns[index].clone(), &mut shared_columns);
    }
    shared_columns
}

/// `required` only grows. That is precise, because only the operators above a column can read it.
pub fn prune_relation(relation: &mut Relation, required: &mut ColumnSet, shared_columns: &mut [ColumnSet]) {
    let is_redundant = match &mut relation.operator {
        Operator::Scan(scan) => {
            let filtered = collect_columns(&scan.predicates);
            scan.columns.retain(|(column, _)| required.contains(column) || filtered.contains(column));
            false
        }
        Operator::Values { columns, rows } => {
            rows.iter_mut().for_each(|row| retain_required(row, columns, required));
            columns.retain(|column| required.contains(column));
            false
        }
        Operator::ReadShared { index, columns, .. } => {
            columns.retain(|(column, _)| required.contains(column));
            shared_columns[*index].extend(columns.iter().map(|(_, source)| source));
            false
        }
        Operator::Map(definitions) => {
            definitions.retain(|(column, _)| required.contains(column));
            definitions.is_empty()
        }
        Operator::Expand { definitions, .. } => {
            definitions.retain(|(column, _)| required.contains(column));
            false
        }
        Operator::Unnest { elements, has_equal_lengths: true, .. } => {
            elements.sort_by_key(|(element, _)| !required.contains(element));
            elements.truncate(elements.partition_point(|(element, _)| required.contains(element)).max(1));
            false
        }
        Operator::Union(columns) => {
            columns.retain(|(column, _)| required.contains(column));
            false
        }
        Operator::Aggregate { keys, aggregates } => {
            aggregates.retain(|(column, _)| required.contains(column));
            if keys.is_empty() && aggregates.is_empty() {
                *relation = Relation::build_values(vec![], vec![vec![]]);
            }
            false
        }
        Operator::Join { kind: JoinKind::Mark(mark), .. } => !required.contains(mark),
        Operator::Window { spec, outputs, .. } => {
            retain_required(&mut spec.functions, outputs, required);
            outputs.retain(|column| required.contains(column));
            outputs.is_empty()
        }
        Operator::Join { kind: JoinKind::Left, conditions } => {
            is_unread_lookup(&relation.inputs[1], conditions, required)
        }
        Operator::Filter(predicates) => predicates.is_empty(),
        Operator::Join { .. } | Operator::Unnest { .. } | Operator::Limit { .. } => false,
    };
    if is_redundant {
        relation.remove_operator();
        return prune_relation(relation, required, shared_columns);
    }
    required.extend(relation.operator.collect_references());
    relation.inputs.iter_mut().for_each(|input| prune_relation(input, required, shared_columns));
}

/// Returns whether nothing reads `groups`, the result of a subquery for each value of its domain, in which a left join on
/// `conditions` finds at most one row.
fn is_unread_lookup(groups: &Relation, conditions: &[Expr], required: &ColumnSet) -> bool {
    let Operator::Aggregate { keys, .. } = &groups.operator else { return false };
    let columns = groups.collect_columns();
    let is_matched = |key: &ColumnId| {
        conditions.iter().filter_map(get_equality).any(|operands| {
            matches!(operands, (Expr::Column(left), Expr::Column(right), true) if right == key && !columns.contains(left))
        })
    };
    required.is_disjoint(&columns) && keys.iter().all(is_matched)
}

/// Keeps the `items` whose counterpart in `columns` is required.
fn retain_required<T>(items: &mut Vec<T>, columns: &[ColumnId], required: &ColumnSet) {
    let mut columns = columns.iter();
    items.retain(|_| columns.next().is_some_and(|column| required.contains(column)));
}
