//! Joins on ranges, without comparing all pairs that have equal keys.
//!
//! A range of *level* L is narrower than 2^L, so it lies in two adjacent *cells* of that width. One input gets
//! a cell as its key, and the other is copied with each cell that it can match. The join's own conditions remain.

use arrow::datatypes::DataType;
use plimsoll_expr::is_exact_number;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar, is_numeric_type};
use plimsoll_protocol::plan::AggregateFunction;

use super::Rewriter;
use crate::expression::{
    build_bigint, build_comparison, build_connective, build_named_call, build_predicate, get_call, reads_any,
    reads_only, rename_columns, split_key,
};
use crate::guard::is_partial;
use crate::optimize::join_conditions::can_precede_keys;
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};
use crate::simplify::remove_widening_cast;

/// With fewer rows on one side, or fewer pairs, comparing all pairs is faster. The limits are low because an
/// underestimate costs quadratic time, and an overestimate only a few stages.
const MIN_INPUT_ROW_COUNT: f64 = 32.0;
const MIN_PAIR_COUNT: f64 = 1e4;
const MIN_KEYED_PAIR_COUNT: f64 = 1e6;
/// Finding a row's cells costs as much as testing this many pairs.
const PAIRS_PER_CELL_LOOKUP: f64 = 16.0;
const EXPECTED_LEVEL_COUNT: f64 = 2.0;
/// The cell of a per-value `numeric` is that of the nearest value of this type.
const APPROXIMATE_TYPE: DataType = DataType::Decimal128(38, 16);

/// Two conditions which say that a range of the left input overlaps one of the right. Each range is its low and
/// its high bound. A point is a range with equal bounds.
pub(super) type Ranges = [[Expr; 2]; 2];

/// Returns the smaller and the larger operand of an inequality.
fn get_inequality(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match get_call(condition).filter(|_| plimsoll_expr::is_deterministic(condition))? {
        (Function::Less | Function::LessOrEqual, [smaller, larger])
        | (Function::Greater | Function::GreaterOrEqual, [larger, smaller]) => Some((smaller, larger)),
        _ => None,
    }
}

fn reads_input(expr: &Expr, input: &Relation) -> bool {
    let columns = input.collect_columns();
    reads_any(expr, &columns) && reads_only(expr, &columns)
}

pub(super) fn build_cell(level: ColumnId, value: &Expr, offset: i64) -> Expr {
    build_named_call("get_cell", [Expr::Column(level), value.clone(), build_bigint(offset)], DataType::Int64)
}

pub(super) fn build_level(bounds: [Expr; 2]) -> Expr {
    build_named_call("get_cell_level", bounds, DataType::Int32)
}

impl Rewriter<'_> {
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

    /// Returns the smaller and the larger operand of an inequality. In `a < b OR b IS NULL`, a NULL is the type's greatest value.
    fn get_bounds(&self, condition: &Expr) -> Option<(Expr, Expr)> {
        let Some((Function::Or, [first, second])) = get_call(condition) else {
            return get_inequality(condition).map(|(smaller, larger)| (smaller.clone(), larger.clone()));
        };
        [(first, second), (second, first)].into_iter().find_map(|(inequality, test)| {
            let (smaller, larger) = get_inequality(inequality)?;
            let data_type = larger.get_type(self.types);
            let maximum = match data_type {
                _ if *test != build_predicate(Function::IsNull, [larger.clone()]) => return None,
                DataType::Int32 | DataType::Date32 => i32::MAX.into(),
                DataType::Int64 | DataType::Timestamp(..) => i64::MAX.into(),
                _ => return None,
            };
            let arguments = vec![larger.clone(), Expr::Literal(Scalar::Integer(maximum), data_type.clone())];
            Some((smaller.clone(), Expr::build_call(Function::Coalesce, arguments, data_type)))
        })
    }

    pub(super) fn find_ranges(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<Ranges> {
        let left_columns = inputs[0].collect_columns();
        let is_key = |condition| split_key(condition, &|column| left_columns.contains(&column)).is_some();
        let has_keys = conditions.iter().any(is_key);
        // An open range also matches a NULL, unless a plain inequality reads that operand.
        let is_compared = |operand: &Expr| {
            conditions
                .iter()
                .filter_map(get_inequality)
                .any(|(smaller, larger)| [smaller, larger].contains(&operand))
        };
        let inequalities =
            conditions.iter().filter_map(|condition| self.get_bounds(condition)).filter(|(low, high)| {
                is_compared(low)
                    && (!has_keys || [low, high].iter().all(|bound| can_precede_keys(bound, self.types)))
            });
        let inequalities = Vec::from_iter(inequalities);
        if inequalities.len() < 2
            || !self.has_many_pairs(inputs)
            || has_keys && !self.has_many_matches(inputs, conditions, PAIRS_PER_CELL_LOOKUP)
        {
            return None;
        }
        // The inequalities whose smaller operand reads the input at `index`, and whose larger one reads the other.
        let list_inequalities = |index: usize| {
            inequalities.iter().filter(move |(low, high)| {
                reads_input(low, &inputs[index]) && reads_input(high, &inputs[1 - index])
            })
        };
        let mut candidates = list_inequalities(0).flat_map(|(left_low, right_high)| {
            list_inequalities(1)
                .map(move |(right_low, left_high)| [[left_low, left_high], [right_low, right_high]])
        });
        candidates.find_map(|ranges| {
            let types = Vec::from_iter(ranges.as_flattened().iter().map(|bound| bound.get_type(self.types)));
            if types.iter().any(is_numeric_type) && types.iter().all(is_exact_number) {
                let approximate = |bound| {
                    build_named_call(
                        "approximate_numeric",
                        [remove_widening_cast(bound, self.types).clone()],
                        APPROXIMATE_TYPE,
                    )
                };
                return Some(ranges.map(|bounds| bounds.map(approximate)));
            }
            let has_cells = types[0].is_integer()
                || matches!(
                    types[0],
                    DataType::Decimal128(..)
                        | DataType::Date32
                        | DataType::Time64(_)
                        | DataType::Timestamp(..)
                );
            (has_cells && types.iter().all(|other| *other == types[0]))
                .then(|| ranges.map(|bounds| bounds.map(Expr::clone)))
        })
    }

    /// Cells need the bounds of every row, but a bound may fail only for a pair that passes the earlier `conditions`.
    /// This gives a row whose bound fails no cell, and tests `conditions` on all pairs of such a row instead. That
    /// join either fails or is empty.
    pub(super) fn protect_bounds(
        &mut self,
        inputs: &mut [Relation],
        conditions: &[Expr],
        required: &ColumnSet,
        ranges: &mut Ranges,
    ) {
        let unguarded = get_call(&conditions[0]).map_or(&[][..], |(_, operands)| operands);
        for (index, bounds) in ranges.iter_mut().enumerate() {
            let mut failure_tests = Vec::new();
            for bound in
                bounds.iter_mut().filter(|bound| is_partial(bound, self.types) && !unguarded.contains(bound))
            {
                let outcome =
                    build_predicate(Function::Try, [build_predicate(Function::IsNull, [bound.clone()])]);
                failure_tests.push(build_predicate(Function::IsNull, [outcome]));
                *bound = Expr::build_call(Function::Try, vec![bound.clone()], bound.get_type(self.types));
            }
            failure_tests.dedup();
            if failure_tests.is_empty() {
                continue;
            }
            let (mut failures, mut renames) = self.duplicate_relation(&mut inputs[index], required);
            let (other_input, other_renames) = self.duplicate_relation(&mut inputs[1 - index], required);
            renames.extend(other_renames);
            failures
                .add_filter(vec![rename_columns(&build_connective(Function::Or, failure_tests), &renames)]);
            failures.row_count = 1.0;
            let conditions = conditions.iter().map(|condition| rename_columns(condition, &renames));
            failures.add_join(JoinKind::Inner, other_input, conditions.collect());
            self.prune_columns(&mut failures, ColumnSet::new());
            let smaller_index = usize::from(inputs[1].row_count <= inputs[0].row_count);
            inputs[smaller_index].add_join(JoinKind::Anti, failures, vec![]);
        }
    }

    /// Extends `inputs` with their cells, and returns the equality of those.
    pub(super) fn add_cells(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        required: &ColumnSet,
        mut ranges: Ranges,
    ) -> Result<Expr> {
        let is_point = ranges.each_ref().map(|[low, high]| low == high);
        // The left rows of an outer, semi, anti or mark join must not be copied.
        let may_copy_left = kind == JoinKind::Inner;
        let levels = match is_point {
            [_, true] => self.pair_points_with_levels(inputs, 1, required, &ranges[0])?,
            [true, _] if may_copy_left => self.pair_points_with_levels(inputs, 0, required, &ranges[1])?,
            [true, _] if !self.cost_model.is_minimal => {
                let required = &self.clamp_to_last_range(inputs, required, &mut ranges)?;
                self.add_common_level(inputs, required, &ranges)?
            }
            _ => self.add_common_level(inputs, required, &ranges)?,
        };
        let copied_index = usize::from(!may_copy_left || inputs[1].row_count <= inputs[0].row_count);
        // A low bound matches the next cell if its own range has a width, and the previous one if the other has.
        let offsets = [(-1, !is_point[1 - copied_index]), (0, true), (1, !is_point[copied_index])];
        let offsets: Vec<_> =
            offsets.into_iter().filter_map(|(offset, is_needed)| is_needed.then_some(offset)).collect();
        let mut add_cell = |index: usize| {
            let offsets = if index == copied_index { &offsets[..] } else { &[0] };
            self.add_cell(&mut inputs[index], levels[index], &ranges[index][0], offsets)
        };
        Ok(build_comparison(Function::Equal, add_cell(0)?, add_cell(1)?))
    }

    /// Gives each range its own level, and copies each point for each such level. Returns each input's column.
    fn pair_points_with_levels(
        &mut self,
        inputs: &mut [Relation],
        point_index: usize,
        required: &ColumnSet,
        bounds: &[Expr; 2],
    ) -> Result<[ColumnId; 2]> {
        let (mut levels, level) = self.duplicate_levels(&mut inputs[1 - point_index], required, bounds);
        let level = self.compute_column(&mut levels, level)?;
        levels.add_distinct(&[level]);
        levels.row_count = EXPECTED_LEVEL_COUNT;
        self.prune_columns(&mut levels, [level].into());
        inputs[point_index].add_join(JoinKind::Inner, levels, vec![]);
        inputs[point_index].row_count *= EXPECTED_LEVEL_COUNT;
        let mut columns = [level; 2];
        columns[1 - point_index] =
            self.compute_column(&mut inputs[1 - point_index], build_level(bounds.clone()))?;
        Ok(columns)
    }

    /// Lowers all bounds to at most the right input's greatest low bound, which keeps every overlap. A last range that
    /// never ends then does not widen the cells. Returns `required` with the columns of that limit.
    fn clamp_to_last_range(
        &mut self,
        inputs: &mut [Relation],
        required: &ColumnSet,
        ranges: &mut Ranges,
    ) -> Result<ColumnSet> {
        let (mut limits, renames) = self.duplicate_relation(&mut inputs[1], required);
        let limit = self.aggregate_all_rows(
            &mut limits,
            AggregateFunction::Max,
            rename_columns(&ranges[1][0], &renames),
        )?;
        self.prune_columns(&mut limits, [limit].into());
        let mut required = required.clone();
        for (input, bounds) in inputs.iter_mut().zip(ranges) {
            let (copy, renames) = self.duplicate_relation(&mut limits, &[limit].into());
            input.add_join(JoinKind::Inner, copy, vec![]);
            required.insert(renames[&limit]);
            for bound in bounds {
                let limit = Expr::Column(renames[&limit]);
                let is_beyond = build_predicate(Function::Greater, [bound.clone(), limit.clone()]);
                *bound = Expr::build_call(
                    Function::Case,
                    vec![is_beyond, limit, bound.clone()],
                    bound.get_type(self.types),
                );
            }
        }
        Ok(required)
    }

    /// Gives all rows the level of the widest range. Returns each input's column.
    fn add_common_level(
        &mut self,
        inputs: &mut [Relation],
        required: &ColumnSet,
        ranges: &Ranges,
    ) -> Result<[ColumnId; 2]> {
        let (mut widest, mut maxima) = (Relation::build_values(vec![], vec![vec![]]), Vec::new());
        widest.row_count = 1.0;
        for (input, bounds) in inputs.iter_mut().zip(ranges).filter(|(_, [low, high])| low != high) {
            let (mut levels, level) = self.duplicate_levels(input, required, bounds);
            maxima.push(Expr::Column(self.aggregate_all_rows(&mut levels, AggregateFunction::Max, level)?));
            widest.add_join(JoinKind::Inner, levels, vec![]);
        }
        let level =
            self.compute_column(&mut widest, build_named_call("greatest", maxima, DataType::Int32))?;
        self.prune_columns(&mut widest, [level].into());
        let (copy, renames) = self.duplicate_relation(&mut widest, &[level].into());
        inputs[0].add_join(JoinKind::Inner, widest, vec![]);
        inputs[1].add_join(JoinKind::Inner, copy, vec![]);
        Ok([level, renames[&level]])
    }

    /// Returns a second relation with the rows of `input`, and the level of `bounds` in it.
    fn duplicate_levels(
        &mut self,
        input: &mut Relation,
        required: &ColumnSet,
        bounds: &[Expr; 2],
    ) -> (Relation, Expr) {
        let (copy, renames) = self.duplicate_relation(input, required);
        (copy, rename_columns(&build_level(bounds.clone()), &renames))
    }

    fn aggregate_all_rows(
        &mut self,
        relation: &mut Relation,
        function: AggregateFunction,
        value: Expr,
    ) -> Result<ColumnId> {
        let (mut aggregates, column) = (Vec::new(), Some(self.compute_column(relation, value)?));
        let output = self.add_aggregate(&mut aggregates, Aggregate { function, column });
        self.add_operator(relation, Operator::Aggregate { keys: vec![], aggregates }).map(|()| output)
    }

    /// Emits each row once for each of `offsets`, with the cell that is so far from that of `value`.
    fn add_cell(
        &mut self,
        relation: &mut Relation,
        level: ColumnId,
        value: &Expr,
        offsets: &[i64],
    ) -> Result<ColumnId> {
        let build_cell = |&offset: &i64| build_cell(level, value, offset);
        if let [offset] = offsets {
            return self.compute_column(relation, build_cell(offset));
        }
        let cell = self.types.add_column(DataType::Int64);
        let definitions = vec![(cell, offsets.iter().map(build_cell).collect())];
        self.add_operator(relation, Operator::Expand { copy_count: offsets.len(), definitions })
            .map(|()| cell)
    }
}
