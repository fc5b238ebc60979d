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
use super::joins::PAIRS_PER_COPIED_ROW;
use crate::expression::{
    build_bigint, build_comparison, build_connective, build_float, build_named_call, build_predicate,
    get_call, reads_any, reads_only, rename_columns,
};
use crate::guard::is_partial;
use crate::optimize::join_conditions::can_precede_keys;
use crate::relation::{Aggregate, ColumnId, ColumnSet, Expr, JoinKind, Operator, Relation};
use crate::simplify::remove_widening_cast;

/// With fewer pairs for each row, even cells of the widest range's level cost less than further joins.
const MIN_PAIRS_PER_REJOINED_ROW: f64 = 64.0;
/// The result of `floor_to_cell` and `get_text_prefix`.
const WIDE_INTEGER_TYPE: DataType = DataType::Decimal128(38, 0);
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

    /// Returns ranges whose bounds [`Self::convert_bounds`] accepts. It prefers a point to a range.
    pub(super) fn find_ranges(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<Ranges> {
        // An open range also matches a NULL, unless a plain inequality reads that operand.
        let is_compared = |operand: &Expr| {
            conditions
                .iter()
                .filter_map(get_inequality)
                .any(|(smaller, larger)| [smaller, larger].contains(&operand))
        };
        let inequalities = conditions.iter().filter_map(|condition| self.get_bounds(condition));
        let inequalities = Vec::from_iter(inequalities.filter(|(low, _)| is_compared(low)));
        if inequalities.len() < 2
            || !self.has_many_pairs(inputs)
            || !self.list_keys(inputs, conditions).is_empty()
                && !self.has_many_matches(inputs, conditions, PAIRS_PER_COPIED_ROW)
        {
            return None;
        }
        // The inequalities whose smaller operand reads the input at `index`, and whose larger one reads the other.
        let list_inequalities = |index: usize| {
            inequalities.iter().filter(move |(low, high)| {
                reads_input(low, &inputs[index]) && reads_input(high, &inputs[1 - index])
            })
        };
        let candidates = list_inequalities(0).flat_map(|(left_low, right_high)| {
            list_inequalities(1)
                .map(move |(right_low, left_high)| [[left_low, left_high], [right_low, right_high]])
        });
        let candidates = candidates.map(|ranges| ranges.map(|bounds| bounds.map(Expr::clone)));
        let candidates = candidates.filter(|ranges| self.convert_bounds(ranges).is_some());
        candidates.min_by_key(|ranges| ranges.iter().all(|[low, high]| low != high))
    }

    /// If both inputs have ranges, returns two conditions of which each pair satisfies one. Each makes a low bound a point in
    /// the other range, so that one wide range does not widen all cells.
    pub(super) fn split_overlap(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<[Expr; 2]> {
        let [[left_low, left_high], [right_low, right_high]] = self.find_ranges(inputs, conditions)?;
        let lows = [left_low, right_low];
        let is_split = lows[0] != left_high
            && lows[1] != right_high
            && lows[0].get_type(self.types) == lows[1].get_type(self.types)
            && lows.iter().all(|low| can_precede_keys(low, self.types))
            && self.has_many_matches(inputs, conditions, MIN_PAIRS_PER_REJOINED_ROW);
        is_split.then(|| {
            [Function::GreaterOrEqual, Function::Less].map(|function| build_predicate(function, lows.clone()))
        })
    }

    /// Maps the bounds to a type that has cells. A greater bound never gets a smaller value.
    pub(super) fn convert_bounds(&self, ranges: &Ranges) -> Option<Ranges> {
        let ranges = ranges.each_ref().map(|bounds| bounds.each_ref());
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
        if types.iter().all(DataType::is_floating) {
            // With all bits of the mantissa, each float has a bucket of its own.
            let bit_count =
                Expr::Literal(Scalar::Integer((f64::MANTISSA_DIGITS - 1).into()), DataType::Int32);
            let get_bucket = |bound: &Expr| {
                build_named_call(
                    "get_bucket",
                    [bit_count.clone(), build_float(0.0), bound.clone()],
                    DataType::Int64,
                )
            };
            return Some(ranges.map(|bounds| bounds.map(get_bucket)));
        }
        if types.iter().all(|data_type| *data_type == DataType::Utf8View) {
            let get_prefix =
                |bound: &Expr| build_named_call("get_text_prefix", [bound.clone()], WIDE_INTEGER_TYPE);
            return Some(ranges.map(|bounds| bounds.map(get_prefix)));
        }
        let has_cells = types[0].is_integer()
            || matches!(
                types[0],
                DataType::Decimal128(..) | DataType::Date32 | DataType::Time64(_) | DataType::Timestamp(..)
            );
        (has_cells && types.iter().all(|other| *other == types[0]))
            .then(|| ranges.map(|bounds| bounds.map(Expr::clone)))
    }

    /// Cells need the bounds of every row, but a bound may fail only for a pair that passes the keys and the earlier `conditions`.
    /// This gives a row whose bound fails no cell, and tests `conditions` on all pairs of such a row instead. That
    /// join either fails or is empty.
    pub(super) fn protect_bounds(
        &mut self,
        inputs: &mut [Relation],
        conditions: &[Expr],
        required: &ColumnSet,
        ranges: &mut Ranges,
    ) {
        let has_keys = !self.list_keys(inputs, conditions).is_empty();
        let unguarded = get_call(&conditions[0]).map_or(&[][..], |(_, operands)| operands);
        for (index, bounds) in ranges.iter_mut().enumerate() {
            let mut failure_tests = Vec::new();
            let is_guarded = |bound: &Expr, types: &[DataType]| match has_keys {
                true => !can_precede_keys(bound, types),
                false => is_partial(bound, types) && !unguarded.contains(bound),
            };
            for bound in bounds.iter_mut().filter(|bound| is_guarded(bound, self.types)) {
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

    /// Extends `inputs`, and returns the further keys of their join.
    pub(super) fn add_range_keys(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        conditions: &[Expr],
        required: &ColumnSet,
        ranges: Ranges,
    ) -> Result<Vec<Expr>> {
        let needs_domain = kind != JoinKind::Inner
            && ranges.each_ref().map(|[low, high]| low == high) == [true, false]
            && !self.cost_model.is_minimal
            && self.has_many_matches(inputs, conditions, MIN_PAIRS_PER_REJOINED_ROW);
        match needs_domain {
            true => self.pair_ranges_with_cells(inputs, conditions, required, ranges),
            false => Ok(vec![self.add_cells(inputs, kind, required, ranges)?]),
        }
    }

    /// Copies each right range for each cell in it that has a left point. The cells have the mean level of the ranges, which
    /// a few wide ranges do not raise.
    fn pair_ranges_with_cells(
        &mut self,
        inputs: &mut [Relation],
        conditions: &[Expr],
        required: &ColumnSet,
        [[point, _], bounds]: Ranges,
    ) -> Result<Vec<Expr>> {
        let totals = [AggregateFunction::Sum, AggregateFunction::Count]
            .map(|function| (function, build_level(bounds.clone())));
        let right_level = self.add_total(&mut inputs[1], required, totals.into(), |totals| {
            let cast = |expr, data_type| Expr::build_call(Function::Cast, vec![expr], data_type);
            let totals = totals.into_iter().map(|total| cast(total, DataType::Float64)).collect();
            cast(Expr::build_call(Function::Divide, totals, DataType::Float64), DataType::Int32)
        })?;
        let (level, renames) = self.copy_relation(&inputs[1].inputs[1]);
        inputs[0].add_join(JoinKind::Inner, level, vec![]);
        let left_level = renames[&right_level];
        let round_down =
            |level, value| build_named_call("floor_to_cell", [Expr::Column(level), value], WIDE_INTEGER_TYPE);
        let [low, high] = bounds.map(|bound| round_down(right_level, bound));
        let required = &(required | &[left_level, right_level].into());
        let cells = vec![round_down(left_level, point)];
        self.join_with_domain(inputs, conditions, required, cells, |rewriter, inputs, required, cells| {
            inputs[0].row_count = inputs[0].row_count.min(inputs[1].row_count);
            let (cell, is_ordered) = (&cells[0], |low: &Expr, high: &Expr| {
                build_predicate(Function::LessOrEqual, [low.clone(), high.clone()])
            });
            let ranges = [[cell.clone(), cell.clone()], [low.clone(), high.clone()]];
            let key = rewriter.add_cells(inputs, JoinKind::Inner, required, ranges)?;
            Ok(vec![is_ordered(&low, cell), is_ordered(cell, &high), key])
        })
    }

    /// Extends `inputs` with their cells, and returns the equality of those.
    fn add_cells(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        required: &ColumnSet,
        ranges: Ranges,
    ) -> Result<Expr> {
        let is_point = ranges.each_ref().map(|[low, high]| low == high);
        // The left rows of an outer, semi, anti or mark join must not be copied.
        let may_copy_left = kind == JoinKind::Inner;
        let levels = match is_point {
            [_, true] => self.pair_points_with_levels(inputs, 1, required, &ranges[0])?,
            [true, _] if may_copy_left => self.pair_points_with_levels(inputs, 0, required, &ranges[1])?,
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
