//! Aggregates one input of a join first, so that the join and the final grouping see its groups and not its rows.
//!
//! The input must supply all arguments of the aggregates. It is grouped by every other column of it that is read
//! above, so the rows of one group would have met the same rows, and ended in the same groups.

use plimsoll_page::{MAX_INLINE_LENGTH, Strings};
use plimsoll_protocol::Result;

use super::rewriter::Rewriter;
use crate::cost::{CACHE_BYTES, JoinDistribution, STAGE_COST, Size};
use crate::expression::{collect_columns, count_nodes, has_identical_equals, is_speculatable};
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};

// The costs of one row, in the units of `crate::cost`.
const JOINED_ROW_COST: f64 = 5.0;
const CACHED_GROUPING_COST: f64 = 3.0;
const UNCACHED_GROUPING_COST: f64 = 10.0;
const LONG_KEY_BYTE_COST: f64 = 2.0;
/// Substituting definitions can grow an argument exponentially.
const MAX_ARGUMENT_NODES: usize = 256;

/// A relation below an aggregation.
#[derive(Clone)]
struct Site {
    /// An input's index at each level, from the aggregation's input down.
    path: Vec<usize>,
    /// What the operators above the relation read, other than for `arguments`.
    required: ColumnSet,
    /// By aggregate, over the relation's columns.
    arguments: Vec<Option<Expr>>,
    /// Of the joins above the relation, and of the aggregation.
    later_cost: f64,
}

impl Site {
    /// Moves from `relation` to the input that has the arguments, and returns it.
    fn descend<'a>(&mut self, relation: &'a Relation) -> Option<&'a Relation> {
        let index = match &relation.operator {
            operator if !operator.is_deterministic() => return None,
            Operator::Map(definitions) => {
                let replace = |column| {
                    let definition = definitions.iter().find(|(other, _)| *other == column);
                    definition.map_or(Expr::Column(column), |(_, expr)| expr.clone())
                };
                for argument in self.arguments.iter_mut().flatten() {
                    *argument = Some(argument.replace_columns(&replace))
                        .filter(|expr| count_nodes(expr) <= MAX_ARGUMENT_NODES)?;
                }
                let kept = definitions.iter().filter(|(column, _)| self.required.contains(column));
                self.required.extend(collect_columns(kept.map(|(_, expr)| expr)));
                0
            }
            Operator::Filter(predicates) => {
                self.required.extend(collect_columns(predicates));
                0
            }
            Operator::Join { kind, conditions } if *kind != JoinKind::Full => {
                self.required.extend(collect_columns(conditions));
                self.later_cost += relation.row_count * JOINED_ROW_COST;
                let columns = collect_columns(self.arguments.iter().flatten());
                (0..if *kind == JoinKind::Inner { 2 } else { 1 })
                    .filter(|&index| columns.is_subset(&relation.inputs[index].collect_columns()))
                    .max_by_key(|&index| relation.inputs[index].row_count as u64)?
            }
            _ => return None,
        };
        self.path.push(index);
        Some(&relation.inputs[index])
    }
}

impl Rewriter<'_> {
    pub fn aggregate_eagerly(&mut self, relation: &mut Relation) -> Result<()> {
        relation.inputs.iter_mut().try_for_each(|input| self.aggregate_eagerly(input))?;
        let Relation { operator: Operator::Aggregate { keys, aggregates }, inputs, .. } = relation else {
            return Ok(());
        };
        let Some((site, kept_fraction)) = self.choose_site(keys, aggregates, &inputs[0]) else {
            return Ok(());
        };
        let mut input = &mut inputs[0];
        for &index in &site.path {
            if let Operator::Map(definitions) = &mut input.operator {
                definitions.retain(|(column, _)| site.required.contains(column));
            }
            input.row_count = (input.row_count * kept_fraction).max(1.0);
            input = &mut input.inputs[index];
        }
        let keys = Vec::from_iter(&site.required & &input.collect_columns());
        let arguments = Vec::from_iter(site.arguments.into_iter().flatten());
        let columns = self.types.compute_columns(input, arguments.clone());
        for (&column, argument) in columns.iter().zip(&arguments) {
            self.estimator.define_column(column, argument, self.types);
        }
        let (mut columns, mut early_aggregates) = (columns.into_iter(), Vec::new());
        for (output, aggregate) in aggregates {
            let state = self.types.copy_column(*output);
            early_aggregates.push((
                state,
                Aggregate { column: aggregate.column.and_then(|_| columns.next()), ..*aggregate },
            ));
            *aggregate = Aggregate { function: aggregate.function.get_merge_function(), column: Some(state) };
        }
        let group_count = input.row_count * kept_fraction;
        input.add_operator(Operator::Aggregate { keys, aggregates: early_aggregates });
        self.estimator.estimate_relation(input, self.types)?;
        input.row_count = group_count.max(1.0);
        Ok(())
    }

    /// Returns the input of a join at which grouping saves most, and the part of its rows that would remain.
    fn choose_site(
        &self,
        keys: &[ColumnId],
        aggregates: &[(ColumnId, Aggregate)],
        mut relation: &Relation,
    ) -> Option<(Site, f64)> {
        let strings = keys.iter().filter(|&&key| Strings::is_string_type(&self.types[key]));
        let key_bytes = strings.map(|&key| self.estimator.get_row_bytes([key]));
        let long_bytes: f64 = key_bytes.filter(|&bytes| bytes > MAX_INLINE_LENGTH as f64).sum();
        let mut site = Site {
            path: vec![],
            required: keys.iter().copied().collect(),
            arguments: aggregates.iter().map(|(_, aggregate)| aggregate.column.map(Expr::Column)).collect(),
            later_cost: relation.row_count * (CACHED_GROUPING_COST + LONG_KEY_BYTE_COST * long_bytes),
        };
        // Tests have too few rows for a gain, so `force_distribution = broadcast` also forces this.
        let is_forced = self.cost_model.forced_distribution == Some(JoinDistribution::Broadcast);
        let (mut best, mut best_gain) = (None, if is_forced { f64::MIN } else { 0.0 });
        while let Some(input) = site.descend(relation) {
            if matches!(relation.operator, Operator::Join { .. })
                && let Some((kept_fraction, cost)) = self.estimate_grouping(&site, input)
                && let gain = (1.0 - kept_fraction) * site.later_cost - cost
                && gain > best_gain
            {
                (best, best_gain) = (Some((site.clone(), kept_fraction)), gain);
            }
            relation = input;
        }
        best
    }

    /// Returns the part of `input` that grouping leaves and its cost, or `None` if it could change the result.
    fn estimate_grouping(&self, site: &Site, input: &Relation) -> Option<(f64, f64)> {
        let keys = Vec::from_iter(&site.required & &input.collect_columns());
        // Without keys, an empty input would give a row.
        if keys.is_empty()
            || !keys.iter().all(|&key| has_identical_equals(&self.types[key]))
            || !site.arguments.iter().flatten().all(|argument| is_speculatable(argument, self.types))
        {
            return None;
        }
        let value_count = self.estimator.estimate_group_count(&keys, f64::MAX);
        let row_bytes = self.estimator.get_row_bytes(keys) + 8.0 * site.arguments.len() as f64;
        let groups = Size { row_count: value_count.min(input.row_count), row_bytes };
        let worker_count = f64::from(self.cost_model.shape.worker_count);
        let partial = Size { row_count: input.row_count.min(groups.row_count * worker_count), row_bytes };
        let row_cost = if groups.get_state_bytes() <= CACHE_BYTES {
            CACHED_GROUPING_COST
        } else {
            UNCACHED_GROUPING_COST
        };
        let cost = input.row_count * row_cost + partial.get_exchange_cost() + partial.get_build_cost();
        Some((groups.row_count / input.row_count, cost + STAGE_COST * worker_count))
    }
}
