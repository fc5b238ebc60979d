//! Joins on keys and one inequality, of which only the extreme or the nearest right operand matters.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction::{Max, Min};

use super::Rewriter;
use crate::expression::{build_connective, build_predicate, collect_columns, get_call, reads_any};
use crate::optimize::join_conditions::{Comparison, can_precede_keys, split_single_inequality};
use crate::optimize::nearest::{ADDED_OPERATOR_COUNT, add_nearest_operand};
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, RankLimit, Relation};

/// Sorting an input row costs as much as ranking or aggregating this many pairs.
const PAIRS_PER_SORTED_ROW: f64 = 8.0;

/// An operator's demand for only the rows that have the extreme of `column`, among those that agree in `group_columns`.
struct Demand {
    column: ColumnId,
    is_maximum: bool,
    group_columns: ColumnSet,
}

impl Demand {
    fn from_operator(operator: &Operator) -> Option<Self> {
        let (column, is_maximum, keys) = match operator {
            Operator::Window { spec, rank_limit: Some(RankLimit { max_rank: 1, .. }), .. } => {
                (spec.order_keys[0].column, spec.order_keys[0].is_descending, &spec.partition_keys)
            }
            Operator::Aggregate { keys, aggregates }
                if let [(_, Aggregate { function: function @ (Min | Max), column })] = aggregates[..] =>
            {
                (column?, function == Max, keys)
            }
            _ => return None,
        };
        Some(Self { column, is_maximum, group_columns: keys.iter().copied().collect() })
    }

    /// Whether the rows in demand have the nearest right operand of `inequality`.
    fn is_nearest(&self, inequality: &Comparison, types: &[DataType]) -> bool {
        let (source, target) = (&types[self.column], &inequality.right.get_type(types));
        let keeps_order = plimsoll_expr::is_lossless_cast(source, target)
            || matches!((source, target), (DataType::Date32, DataType::Timestamp(..)));
        let operand = match get_call(&inequality.right) {
            Some((Function::Cast, [operand])) if keeps_order => operand,
            _ => &inequality.right,
        };
        *operand == Expr::Column(self.column)
            && inequality.function != Function::NotEqual
            && inequality.is_right_larger() != self.is_maximum
            && can_precede_keys(&inequality.left, types)
    }
}

impl Rewriter<'_> {
    /// If a join asks only whether some right row satisfies one inequality, keeps only each key's extreme operands.
    pub(super) fn reduce_to_extremes(
        &mut self,
        inputs: &mut [Relation],
        conditions: &mut Vec<Expr>,
    ) -> Result<()> {
        let right_columns = inputs[1].collect_columns();
        let Some((keys, inequality)) = split_single_inequality(conditions, &right_columns, self.types) else {
            return Ok(());
        };
        let functions = match inequality.function {
            _ if conditions.len() > 1 && !can_precede_keys(&inequality.right, self.types) => return Ok(()),
            // The first pairs usually decide, unless all operands of a key are equal.
            Function::NotEqual if self.has_many_matches(inputs, conditions, PAIRS_PER_SORTED_ROW) => {
                &[Min, Max][..]
            }
            Function::NotEqual => return Ok(()),
            // Estimates can miss a hot key, whose pairs would take quadratic time.
            _ if !self.has_many_pairs(inputs) => return Ok(()),
            _ if inequality.is_right_larger() => &[Max],
            _ => &[Min],
        };
        conditions.retain(|condition| !reads_any(condition, &right_columns));
        let (right, mut key_columns, mut aggregates) = (&mut inputs[1], ColumnSet::new(), Vec::new());
        for key in keys {
            let column = self.compute_operand(right, key.right)?;
            key_columns.insert(column);
            conditions.push(build_predicate(key.function, [key.left, Expr::Column(column)]));
        }
        let column = Some(self.compute_operand(right, inequality.right)?);
        let tests = functions.iter().map(|&function| {
            let extreme = self.add_aggregate(&mut aggregates, Aggregate { function, column });
            build_predicate(inequality.function.clone(), [inequality.left.clone(), Expr::Column(extreme)])
        });
        conditions.push(build_connective(Function::Or, tests.collect()));
        self.add_operator(right, Operator::Aggregate { keys: Vec::from_iter(key_columns), aggregates })
    }

    /// If `consumer` keeps only the nearest matches of a join below it, makes that an as-of join.
    pub(super) fn restrict_to_nearest(
        &mut self,
        consumer: &mut Relation,
        required: &ColumnSet,
    ) -> Result<()> {
        if let Some(demand) = Demand::from_operator(&consumer.operator)
            && self.push_demand(&mut consumer.inputs[0], demand, required)? < 1.0
        {
            consumer.row_count = consumer.row_count.min(consumer.inputs[0].row_count);
        }
        Ok(())
    }

    /// Returns the estimated part of its rows that `relation` still emits.
    fn push_demand(
        &mut self,
        relation: &mut Relation,
        mut demand: Demand,
        required: &ColumnSet,
    ) -> Result<f64> {
        let Relation { operator, inputs, row_count } = relation;
        let index = inputs.iter().position(|input| input.collect_columns().contains(&demand.column));
        let Some(index) = index.filter(|_| operator.is_deterministic()) else { return Ok(1.0) };
        let required = &operator.collect_input_columns(required);
        let columns = match operator {
            Operator::Map(definitions) => {
                let keys = definitions.iter().filter(|(column, _)| demand.group_columns.contains(column));
                collect_columns(keys.map(|(_, expr)| expr))
            }
            Operator::Join { kind: kind @ (JoinKind::Inner | JoinKind::Left), conditions }
                if (*kind == JoinKind::Inner || index == 1)
                    && let Some(key) =
                        self.add_nearest_key(inputs, index, conditions, &demand, required)? =>
            {
                conditions.push(key);
                let fraction = (inputs[1 - index].row_count / *row_count).min(1.0);
                *row_count *= fraction;
                return Ok(fraction);
            }
            Operator::Filter(conditions) | Operator::Join { kind: JoinKind::Inner, conditions } => {
                collect_columns(&*conditions)
            }
            Operator::Join { kind, conditions } if *kind != JoinKind::Full && index == 0 => {
                collect_columns(&*conditions)
            }
            _ => return Ok(1.0),
        };
        demand.group_columns.extend(columns);
        let fraction = self.push_demand(&mut inputs[index], demand, required)?;
        *row_count = (*row_count * fraction).max(1.0);
        Ok(fraction)
    }

    /// The input at `right_index` has the column in demand. Extends the other with its nearest value, and returns the equality of the two.
    fn add_nearest_key(
        &mut self,
        inputs: &mut [Relation],
        right_index: usize,
        conditions: &[Expr],
        demand: &Demand,
        required: &ColumnSet,
    ) -> Result<Option<Expr>> {
        let right_columns = inputs[right_index].collect_columns();
        let Some((keys, inequality)) = split_single_inequality(conditions, &right_columns, self.types) else {
            return Ok(None);
        };
        if !demand.group_columns.is_disjoint(&right_columns)
            || !demand.is_nearest(&inequality, self.types)
            || !self.has_many_matches(inputs, conditions, PAIRS_PER_SORTED_ROW)
        {
            return Ok(None);
        }
        let (mut operands, mut renames) = self.duplicate_relation(&mut inputs[right_index], required);
        let left = &mut inputs[1 - right_index];
        let (outputs, row_count) = (&left.collect_columns() & required, left.row_count);
        let (copy, left_renames) = self.copy_relation(left);
        renames.extend(left_renames);
        *left = copy;
        let keys = Vec::from_iter(keys.iter().map(|key| key.rename_columns(&renames)));
        let renamed = inequality.rename_columns(&renames);
        self.prune_columns(
            &mut operands,
            collect_columns(keys.iter().chain([&renamed]).map(|key| &key.right)),
        );
        let mut columns = Vec::from_iter(outputs.iter().map(|column| renames[column]));
        let nearest = add_nearest_operand(left, &mut columns, operands, &keys, &renamed, self.types);
        self.estimate_operators(left, ADDED_OPERATOR_COUNT)?;
        self.estimator.define_column(nearest, &inequality.right, self.types);
        left.row_count = row_count;
        left.add_map(outputs.into_iter().zip(columns.into_iter().map(Expr::Column)).collect());
        Ok(Some(build_predicate(Function::Equal, [Expr::Column(nearest), inequality.right])))
    }

    /// Estimates the operators in the top `level_count` levels of `relation`.
    fn estimate_operators(&mut self, relation: &mut Relation, level_count: usize) -> Result<()> {
        for input in relation.inputs.iter_mut().filter(|_| level_count > 1) {
            self.estimate_operators(input, level_count - 1)?;
        }
        self.estimator.estimate_relation(relation, self.types)
    }
}
