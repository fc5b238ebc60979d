//! A join of points with the ranges that contain them, as a hash join.
//!
//! A range of *level* L is narrower than 2^L, so it lies in two adjacent *cells* of that width. One input gets
//! a cell as its key, and the other is copied with both cells that it can match. The join's own conditions remain.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Expr, Function};
use plimsoll_protocol::plan::{Aggregate, AggregateFunction};

use super::BucketPlanner;
use crate::expression::{
    build_bigint, build_comparison, build_named_call, get_call, reads_any, reads_only, rename_columns,
    split_key,
};
use crate::relation::{ColumnId, ColumnSet, JoinKind, Operator, Relation};

/// With fewer rows on one side, or fewer pairs, comparing all pairs is as fast.
const MIN_INPUT_ROW_COUNT: f64 = 64.0;
const MIN_PAIR_COUNT: f64 = 1e7;
const EXPECTED_LEVEL_COUNT: f64 = 2.0;

/// The conditions `low <= point AND point <= high`, each of which may be strict.
pub(super) struct Containment {
    /// The index of the join input that `point` reads.
    point_index: usize,
    point: Expr,
    bounds: [Expr; 2],
}

/// Returns the smaller and the larger operand of an inequality.
fn get_inequality(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match get_call(condition).filter(|_| plimsoll_expr::is_deterministic(condition))? {
        (Function::Less | Function::LessOrEqual, [smaller, larger])
        | (Function::Greater | Function::GreaterOrEqual, [larger, smaller]) => Some((smaller, larger)),
        _ => None,
    }
}

impl BucketPlanner<'_> {
    pub(super) fn find_containment(&self, inputs: &[Relation], conditions: &[Expr]) -> Option<Containment> {
        let columns = [0, 1].map(|index| inputs[index].collect_columns());
        let [left_count, right_count] = [0, 1].map(|index| inputs[index].row_count);
        let is_large =
            left_count.min(right_count) >= MIN_INPUT_ROW_COUNT && left_count * right_count >= MIN_PAIR_COUNT;
        let is_key = |condition| split_key(condition, &|column| columns[0].contains(&column)).is_some();
        if !(is_large || self.is_forced()) || conditions.iter().any(is_key) {
            return None;
        }
        let reads_input =
            |expr: &Expr, index: usize| reads_any(expr, &columns[index]) && reads_only(expr, &columns[index]);
        let inequalities = conditions.iter().filter_map(get_inequality);
        inequalities.clone().find_map(|(low, point)| {
            let (point_index, data_type) =
                ((0..2).find(|&index| reads_input(point, index))?, point.get_type(self.types));
            let is_bound =
                |bound: &Expr| reads_input(bound, 1 - point_index) && bound.get_type(self.types) == data_type;
            let (_, high) = inequalities.clone().find(|(other, high)| *other == point && is_bound(high))?;
            let has_cells = data_type.is_integer()
                || matches!(
                    data_type,
                    DataType::Decimal128(..)
                        | DataType::Date32
                        | DataType::Time64(_)
                        | DataType::Timestamp(..)
                );
            (has_cells && is_bound(low)).then(|| Containment {
                point_index,
                point: point.clone(),
                bounds: [low.clone(), high.clone()],
            })
        })
    }

    /// Extends `inputs` with their cells, and returns the equality of those.
    pub(super) fn add_cells(
        &mut self,
        inputs: &mut [Relation],
        kind: JoinKind,
        required: &ColumnSet,
        Containment { point_index, point, bounds }: Containment,
    ) -> Result<Expr> {
        let [points, ranges] =
            inputs.get_disjoint_mut([point_index, 1 - point_index]).expect("a join has two inputs");
        let (mut levels, renames) = self.duplicate_relation(ranges, required);
        let build_level = |bounds: [Expr; 2]| build_named_call("get_cell_level", bounds, DataType::Int32);
        let own_level = self.compute_column(
            &mut levels,
            build_level(bounds.each_ref().map(|bound| rename_columns(bound, &renames))),
        )?;
        // The rows that an outer, semi, anti or mark join emits must not be copied, so then there is one level.
        let (point_level, range_level) = if kind != JoinKind::Inner && point_index == 0 {
            let mut aggregates = Vec::new();
            let level = self.add_aggregate(
                &mut aggregates,
                Aggregate { function: AggregateFunction::Max, column: Some(own_level) },
            );
            self.add_operator(&mut levels, Operator::Aggregate { keys: vec![], aggregates })?;
            self.prune_columns(&mut levels, [level].into());
            let (copy, renames) = self.duplicate_relation(&mut levels, &[level].into());
            ranges.add_join(JoinKind::Inner, copy, vec![]);
            (level, renames[&level])
        } else {
            levels.add_distinct(&[own_level]);
            levels.row_count = EXPECTED_LEVEL_COUNT;
            self.prune_columns(&mut levels, [own_level].into());
            (own_level, self.compute_column(ranges, build_level(bounds.clone()))?)
        };
        let level_count = levels.row_count;
        points.add_join(JoinKind::Inner, levels, vec![]);
        points.row_count *= level_count;

        let copies_points =
            if kind == JoinKind::Inner { points.row_count < ranges.row_count } else { point_index == 1 };
        let point_cell =
            self.add_cell(points, point_level, &point, if copies_points { &[0, -1] } else { &[0] })?;
        let range_cell =
            self.add_cell(ranges, range_level, &bounds[0], if copies_points { &[0] } else { &[0, 1] })?;
        Ok(build_comparison(Function::Equal, point_cell, range_cell))
    }

    /// Emits each row once for each of `offsets`, with the cell that is so far from that of `value`.
    fn add_cell(
        &mut self,
        relation: &mut Relation,
        level: ColumnId,
        value: &Expr,
        offsets: &[i64],
    ) -> Result<ColumnId> {
        let build_cell = |&offset: &i64| {
            build_named_call(
                "get_cell",
                [Expr::Column(level), value.clone(), build_bigint(offset)],
                DataType::Int64,
            )
        };
        if let [offset] = offsets {
            return self.compute_column(relation, build_cell(offset));
        }
        let cell = self.types.add_column(DataType::Int64);
        let definitions = vec![(cell, offsets.iter().map(build_cell).collect())];
        self.add_operator(relation, Operator::Expand { copy_count: offsets.len(), definitions })
            .map(|()| cell)
    }
}
