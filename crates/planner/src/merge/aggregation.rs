//! Shares one aggregation among members that group nearly the same rows by the same keys.
//!
//! The rows are grouped by those keys and the members' mask bits, with all the members' aggregates. Each member then
//! merges the groups whose masks it accepts. Where a partial aggregation pays, the rows that all members accept get a
//! table of their own, which has no mask in its key and so can be indexed directly.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::sharing::{MaskTest, MemberSet};

use super::pass::{Part, Pass, Reading, Subscription, find_entry};
use super::shape::build_reader;
use crate::cost::CostModel;
use crate::expression::{build_bigint, collect_columns, count_nodes, is_speculatable};
use crate::relation::{Aggregate, ColumnId, ColumnSet, ColumnTypes, Expr, Operator, Query, Relation};

/// All members of a class accept at least this part of the rows that it aggregates.
pub const MIN_COMMON_FRACTION: f64 = 0.85;
/// Inlining definitions could otherwise take exponential space.
const MAX_EXPRESSION_NODE_COUNT: usize = 256;

type Call = (AggregateFunction, Option<Expr>);

/// A member's aggregation directly over one of its readers, in terms of the pass's columns.
pub(super) struct Grouping {
    member: usize,
    slot: usize,
    pub keys: Vec<Expr>,
    calls: Vec<Call>,
    pub row_count: f64,
    pub group_count: f64,
}

/// Groupings that share an aggregation.
struct Class {
    source: usize,
    sides: Vec<usize>,
    members: MemberSet,
    groupings: Vec<Grouping>,
}

/// A relation whose `columns` are a class's keys, masks and aggregates, in that order.
struct Groups {
    relation: Relation,
    columns: Vec<ColumnId>,
}

/// If `relation` only computes speculatable columns on the reader at `reader_index`, returns all its columns.
fn inline_columns(
    relation: &Relation,
    reader_index: usize,
    columns: &[(ColumnId, Expr)],
    types: &ColumnTypes,
) -> Option<HashMap<ColumnId, Expr>> {
    match &relation.operator {
        Operator::ReadShared { index, .. } if *index == reader_index => {
            Some(columns.iter().cloned().collect())
        }
        Operator::Map(definitions) => {
            let mut columns = inline_columns(&relation.inputs[0], reader_index, columns, types)?;
            for (column, expr) in definitions {
                let inlined = expr.replace_columns(&|input| columns[&input].clone());
                if !is_speculatable(expr, types) || count_nodes(&inlined) > MAX_EXPRESSION_NODE_COUNT {
                    return None;
                }
                columns.insert(*column, inlined);
            }
            Some(columns)
        }
        _ => None,
    }
}

fn is_above_reader(relation: &Relation, reader_index: usize) -> bool {
    match relation.operator {
        Operator::ReadShared { index, .. } => index == reader_index,
        Operator::Map(_) => is_above_reader(&relation.inputs[0], reader_index),
        _ => false,
    }
}

/// Returns the grouping over the reader of `slot`, whose `columns` are given over those of the pass.
pub(super) fn find_grouping(
    query: &Query,
    member: usize,
    slot: usize,
    columns: &[(ColumnId, Expr)],
) -> Option<Grouping> {
    let mut pending = Vec::from_iter(query.list_trees());
    while let Some(relation) = pending.pop() {
        if let Operator::Aggregate { keys, aggregates } = &relation.operator
            && let Some(columns) =
                inline_columns(&relation.inputs[0], query.shared.len() + slot, columns, &query.types)
        {
            return Some(Grouping {
                member,
                slot,
                keys: keys.iter().map(|key| columns[key].clone()).collect(),
                calls: aggregates
                    .iter()
                    .map(|(_, call)| (call.function, call.column.map(|column| columns[&column].clone())))
                    .collect(),
                row_count: relation.inputs[0].row_count,
                group_count: relation.row_count,
            });
        }
        pending.extend(&relation.inputs);
    }
    None
}

impl Part {
    /// Makes the aggregation over the reader of `slot` merge groups, whose columns are the pass's `sources`.
    fn merge_shared_groups(&mut self, slot: usize, sources: Vec<ColumnId>, row_count: f64) {
        let (reader_index, mut types, mut states) =
            (self.query.shared.len() + slot, std::mem::take(&mut self.query.types), Vec::new());
        self.visit_relations(&mut |relation| {
            if let Operator::Aggregate { keys, aggregates } = &mut relation.operator
                && is_above_reader(&relation.inputs[0], reader_index)
            {
                for (output, call) in aggregates {
                    let state = types.copy_column(*output);
                    *call = Aggregate { function: call.function.get_merge_function(), column: Some(state) };
                    states.push((state, *output));
                }
                let columns = keys.iter().copied().chain(states.iter().map(|(state, _)| *state));
                relation.inputs[0] =
                    build_reader(reader_index, columns.zip(sources.clone()).collect(), row_count);
            }
        });
        states
            .into_iter()
            .for_each(|(state, output)| self.estimator.define_column(state, &Expr::Column(output), &types));
        self.query.types = types;
    }
}

impl Pass {
    /// Connects the readers that get a shared aggregation, and takes them from `readings`.
    pub(super) fn share_aggregations(
        &mut self,
        parts: &mut [Part],
        readings: &mut [[Option<Reading>; 2]],
        is_forced: bool,
        cost_model: &CostModel,
    ) -> Result<()> {
        let mut groupings = Vec::new();
        for (member, (part, readings)) in parts.iter().zip(&*readings).enumerate() {
            for (slot, reading) in
                readings.iter().enumerate().filter_map(|(slot, reading)| Some((slot, reading.as_ref()?)))
            {
                groupings.extend(
                    find_grouping(&part.query, member, slot, &reading.columns)
                        .map(|grouping| (grouping, reading)),
                );
            }
        }
        groupings.sort_by(|left, right| right.0.row_count.total_cmp(&left.0.row_count));
        let mut classes = Vec::<Class>::new();
        for (grouping, reading) in groupings {
            let is_suitable = |class: &Class| {
                let keys = &class.groupings[0].keys;
                class.source == reading.source
                    && keys.iter().all(|key| grouping.keys.contains(key))
                    && grouping.keys.iter().all(|key| keys.contains(key))
                    && (is_forced
                        || self.estimate_common_fraction(&class.sides, class.members | 1 << grouping.member)
                            >= MIN_COMMON_FRACTION)
            };
            let index = classes.iter().position(is_suitable).unwrap_or_else(|| {
                classes.push(Class {
                    source: reading.source,
                    sides: reading.sides.clone(),
                    members: 0,
                    groupings: Vec::new(),
                });
                classes.len() - 1
            });
            classes[index].members |= 1 << grouping.member;
            classes[index].groupings.push(grouping);
        }
        for class in classes.iter().filter(|class| class.groupings.len() > 1) {
            class.groupings.iter().for_each(|grouping| readings[grouping.member][grouping.slot] = None);
            self.add_class(class, parts, cost_model)?;
        }
        Ok(())
    }

    /// Of the rows with the bits that all of `members` require, returns the part that has the bits of each.
    fn estimate_common_fraction(&self, sides: &[usize], members: MemberSet) -> f64 {
        let estimate_side = |&side: &usize| {
            let bits = self.masks[side]
                .bits
                .iter()
                .filter(|(owners, _)| ![0, members].contains(&(owners & members)));
            self.estimator
                .estimate_selectivity(&Vec::from_iter(bits.flat_map(|(_, conjuncts)| conjuncts.clone())))
        };
        sides.iter().map(estimate_side).product()
    }

    fn add_class(&mut self, class: &Class, parts: &mut [Part], cost_model: &CostModel) -> Result<()> {
        let (mut keys, mut calls) = (Vec::<(Expr, ())>::new(), Vec::<(Call, ())>::new());
        class.groupings[0].keys.iter().for_each(|key| *find_entry(&mut keys, key.clone()));
        class
            .groupings
            .iter()
            .flat_map(|grouping| &grouping.calls)
            .for_each(|call| *find_entry(&mut calls, call.clone()));
        let (keys, calls) = (
            Vec::from_iter(keys.into_iter().map(|(key, ())| key)),
            Vec::from_iter(calls.into_iter().map(|(call, ())| call)),
        );
        let list_tests = |pass: &Self, members: MemberSet| {
            let is_selected =
                |owners: MemberSet| owners & members != 0 && owners & class.members != class.members;
            Vec::from_iter(class.sides.iter().filter_map(|&side| pass.masks[side].build_test(is_selected)))
        };
        let tests = list_tests(self, class.members);
        let all_rows = Subscription {
            source: class.source,
            required: self.list_tests(&class.sides, class.members),
            excluded: Vec::new(),
        };
        let Grouping { row_count, group_count, .. } = class.groupings[0];
        let other_row_count =
            (row_count * (1.0 - self.estimate_common_fraction(&class.sides, class.members))).max(group_count);
        let other_group_count = other_row_count.min(group_count * class.groupings.len() as f64);
        let mask_keys = tests.iter().map(|test| {
            Expr::build_call(
                Function::SelectBits(test.bits),
                vec![Expr::Column(test.column)],
                DataType::Int64,
            )
        });
        let masked_keys = Vec::from_iter(keys.iter().cloned().chain(mask_keys));
        let is_local = !self.sources[class.source].keys.is_empty() || cost_model.shape.worker_count == 1;
        let groups = if tests.is_empty()
            || is_local
            || 2.0 * group_count * f64::from(cost_model.shape.worker_count) > row_count
        {
            self.build_groups(all_rows, masked_keys, &calls, [row_count, group_count])?
        } else {
            let common_rows =
                Subscription { required: [&all_rows.required[..], &tests].concat(), ..all_rows.clone() };
            let common = self.build_groups(common_rows, keys.clone(), &calls, [row_count, group_count])?;
            let other_rows = Subscription { excluded: tests.clone(), ..all_rows };
            let others =
                self.build_groups(other_rows, masked_keys, &calls, [other_row_count, other_group_count])?;
            self.unite_groups(common, others, keys.len(), &tests)?
        };

        let (row_count, source) = (groups.relation.row_count, self.add_source(groups.relation, Vec::new()));
        let (key_columns, other_columns) = groups.columns.split_at(keys.len());
        let (mask_columns, call_columns) = other_columns.split_at(tests.len());
        let key_columns = HashMap::<_, _>::from_iter(keys.iter().zip(key_columns));
        let mask_columns = HashMap::<_, _>::from_iter(tests.iter().map(|test| test.column).zip(mask_columns));
        let call_columns = Vec::from_iter(calls.iter().zip(call_columns));
        for grouping in &class.groupings {
            let required = list_tests(self, 1 << grouping.member)
                .into_iter()
                .map(|test| MaskTest { column: *mask_columns[&test.column], ..test });
            let subscription = Subscription { source, required: required.collect(), excluded: Vec::new() };
            let states = grouping
                .calls
                .iter()
                .filter_map(|call| call_columns.iter().find(|(known, _)| *known == call))
                .map(|(_, column)| **column);
            let columns = Vec::from_iter(grouping.keys.iter().map(|key| *key_columns[key]).chain(states));
            self.require_columns(&subscription, columns.clone());
            parts[grouping.member].subscriptions[grouping.slot] = Some(subscription);
            parts[grouping.member].merge_shared_groups(grouping.slot, columns, row_count);
        }
        Ok(())
    }

    fn build_groups(
        &mut self,
        subscription: Subscription,
        keys: Vec<Expr>,
        calls: &[Call],
        [row_count, group_count]: [f64; 2],
    ) -> Result<Groups> {
        let exprs =
            Vec::from_iter(keys.iter().chain(calls.iter().flat_map(|(_, argument)| argument)).cloned());
        let mut relation = self.add_reader(subscription, collect_columns(&exprs), row_count);
        let mut columns = self.compute_columns(&mut relation, exprs);
        let mut arguments = columns.split_off(keys.len()).into_iter();
        let masks = ColumnSet::from_iter(self.masks.iter().map(|mask| mask.column));
        self.mask_keys.extend(
            columns
                .iter()
                .zip(&keys)
                .filter(|(_, key)| !collect_columns([*key]).is_disjoint(&masks))
                .map(|(column, _)| column),
        );
        let aggregates = Vec::from_iter(calls.iter().map(|(function, argument)| {
            let call =
                Aggregate { function: *function, column: argument.as_ref().and_then(|_| arguments.next()) };
            (self.types.add_column(call.get_output_type(&self.types)), call)
        }));
        let keys = columns.clone();
        columns.extend(aggregates.iter().map(|(column, _)| column));
        relation.add_operator(Operator::Aggregate { keys, aggregates });
        self.estimator.estimate_relation(&mut relation, &self.types)?;
        relation.row_count = group_count;
        Ok(Groups { relation, columns })
    }

    /// Gives the `common` groups masks that pass all `tests`, and appends `others`.
    fn unite_groups(
        &mut self,
        mut common: Groups,
        others: Groups,
        key_count: usize,
        tests: &[MaskTest<ColumnId>],
    ) -> Result<Groups> {
        let masks = self.compute_columns(
            &mut common.relation,
            tests.iter().map(|test| build_bigint(test.bits)).collect(),
        );
        common.columns.splice(key_count..key_count, masks);
        let pairs = common.columns.into_iter().zip(others.columns);
        let outputs =
            Vec::from_iter(pairs.map(|(left, right)| (self.types.copy_column(left), vec![left, right])));
        let columns = outputs.iter().map(|(column, _)| *column).collect();
        let mut relation = Relation::new(Operator::Union(outputs), vec![common.relation, others.relation]);
        self.estimator.estimate_relation(&mut relation, &self.types)?;
        Ok(Groups { relation, columns })
    }
}
