//! Grouping sets over many groups: each set merges the groups of its smallest superset, instead of a copy of the finest ones.

use std::cmp::Reverse;
use std::collections::HashSet;

use plimsoll_protocol::Result;

use super::{MIN_ROW_COUNT, Rewriter};
use crate::expression::{collect_columns, get_call, rename_columns};
use crate::relation::{Aggregate, ColumnId, ColumnMap, ColumnSet, Expr, Operator, Relation};

/// Each set adds a stage, and may add a spool.
const MAX_SET_COUNT: usize = 10;

/// An aggregation of copies of the finest groups.
struct GroupingSets<'a> {
    groups: &'a Relation,
    keys: ColumnSet,
    /// How to merge the columns of `groups` that are read.
    merges: Vec<Aggregate>,
    outputs: Vec<ColumnId>,
    /// For each set, the value of each of `outputs` in terms of the columns of `groups`.
    values: Vec<Vec<Expr>>,
}

/// The groups of one set, with its column for each of the finest groups' columns.
struct Level {
    keys: ColumnSet,
    relation: Relation,
    columns: ColumnMap,
}

impl<'a> GroupingSets<'a> {
    fn from_relation(relation: &'a Relation) -> Option<Self> {
        let Operator::Aggregate { keys, aggregates } = &relation.operator else { return None };
        // The union adds a row for each empty set.
        let (expansion, sources, empty_set_count) = match &relation.inputs[0] {
            Relation { operator: Operator::Union(columns), inputs, .. }
                if let [expansion, Relation { operator: Operator::Values { rows, .. }, .. }] =
                    &inputs[..] =>
            {
                (
                    expansion,
                    columns.iter().map(|(column, sources)| (*column, sources[0])).collect(),
                    rows.len(),
                )
            }
            expansion => (expansion, ColumnMap::new(), 0),
        };
        let get_source = |column| *sources.get(&column).unwrap_or(&column);
        let Operator::Expand { copy_count: set_count @ ..=MAX_SET_COUNT, definitions } = &expansion.operator
        else {
            return None;
        };
        let groups = &expansion.inputs[0];
        let Operator::Aggregate { keys: finest_keys, aggregates: states } = &groups.operator else {
            return None;
        };
        let finest_keys = ColumnSet::from_iter(finest_keys.iter().copied());
        let find_copies =
            |&key| definitions.iter().find(|(column, _)| *column == get_source(key)).map(|(_, exprs)| exprs);
        let copies: Vec<_> = keys.iter().map(find_copies).collect::<Option<_>>()?;
        let find_merge = |(_, merge): &(_, Aggregate)| {
            let merge = merge.map_column(get_source);
            let (_, state) = states.iter().find(|(column, _)| merge.column == Some(*column))?;
            (merge.function == state.function.get_merge_function()).then_some(merge)
        };
        let merges: Vec<_> = aggregates.iter().map(find_merge).collect::<Option<_>>()?;
        let list_values = |index: usize| {
            let states = merges.iter().filter_map(|merge| merge.column.map(Expr::Column));
            Vec::from_iter(copies.iter().map(|exprs| exprs[index].clone()).chain(states))
        };
        let values = Vec::from_iter((0..*set_count).map(list_values));
        let is_set_index = |exprs: &&Vec<Expr>| {
            collect_columns(*exprs).is_empty() && exprs.iter().collect::<HashSet<_>>().len() == *set_count
        };
        let is_match = copies.iter().any(is_set_index)
            && copies.iter().copied().flatten().all(|expr| get_call(expr).is_none())
            && collect_columns(copies.iter().copied().flatten()).is_subset(&finest_keys)
            && values.iter().filter(|values| collect_columns(*values).is_disjoint(&finest_keys)).count()
                == empty_set_count;
        let outputs = [keys.clone(), relation.operator.list_definitions()].concat();
        is_match.then_some(Self { groups, keys: finest_keys, merges, outputs, values })
    }
}

impl Rewriter<'_> {
    pub(super) fn cascade_grouping_sets(&mut self, relation: &mut Relation) -> Result<()> {
        let sets = GroupingSets::from_relation(relation)
            .filter(|sets| sets.groups.row_count >= MIN_ROW_COUNT || self.is_forced());
        let Some(GroupingSets { groups, keys, merges, outputs, mut values }) = sets else { return Ok(()) };
        values.sort_by_cached_key(|values| Reverse(collect_columns(values).len()));
        let columns = groups.collect_columns().into_iter().map(|column| (column, column)).collect();
        let mut levels = vec![Level { keys: keys.clone(), relation: groups.clone(), columns }];
        for values in &values {
            let keys = &collect_columns(values) & &keys;
            let superset = levels
                .iter_mut()
                .rfind(|level| level.keys.is_superset(&keys))
                .expect("the finest groups have all keys");
            let level = self.merge_level(superset, keys, &merges)?;
            levels.push(level);
        }
        let (mut inputs, mut columns) =
            (Vec::new(), Vec::from_iter(outputs.into_iter().map(|output| (output, vec![]))));
        for (mut level, values) in levels.into_iter().skip(1).zip(values) {
            let values = values.iter().map(|value| rename_columns(value, &level.columns)).collect();
            let sources = self.types.compute_columns(&mut level.relation, values);
            columns.iter_mut().zip(sources).for_each(|((_, sources), source)| sources.push(source));
            inputs.push(level.relation);
        }
        *relation = Relation::new(Operator::Union(columns), inputs);
        Ok(())
    }

    fn merge_level(&mut self, superset: &mut Level, keys: ColumnSet, merges: &[Aggregate]) -> Result<Level> {
        let (mut relation, renames) =
            self.duplicate_relation(&mut superset.relation, &superset.columns.values().copied().collect());
        let mut columns: ColumnMap =
            superset.columns.iter().filter_map(|(&column, own)| Some((column, *renames.get(own)?))).collect();
        if keys != superset.keys {
            let (sources, mut aggregates) = (columns.clone(), Vec::new());
            for merge in merges {
                let output = self.add_aggregate(&mut aggregates, merge.map_column(|column| sources[&column]));
                columns.extend(merge.column.map(|column| (column, output)));
            }
            let keys = keys.iter().map(|key| columns[key]).collect();
            self.add_operator(&mut relation, Operator::Aggregate { keys, aggregates })?;
        }
        Ok(Level { keys, relation, columns })
    }
}
