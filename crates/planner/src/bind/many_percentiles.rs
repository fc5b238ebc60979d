//! The same percentiles of many columns. A sort for each column would carry all the others, so a second reader of the
//! input emits a row for each column instead, and one window computes them all.

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::window::OrderedAggregate::{Mode, PercentileContinuous, PercentileDiscrete};

use super::Binder;
use super::window::Window;
use crate::expression::{build_bigint, build_comparison, build_conditional, build_predicate};
use crate::relation::{Aggregate, ColumnId, Expr, Operator, Relation, SortKey, WindowFunction};

/// Fewer sorts cost less than a second pass over the input.
const MIN_WINDOW_COUNT: usize = 8;

fn build_minimum(column: ColumnId) -> Aggregate {
    Aggregate { function: AggregateFunction::Min, column: Some(column) }
}

/// Returns what windows must agree in to be computed together, if `window` reads only its one sort key.
fn describe_window(window: &Window, types: &[DataType]) -> Option<(DataType, bool, Vec<WindowFunction>)> {
    let [SortKey { column, is_descending, nulls_first: false }] = window.spec.order_keys[..] else {
        return None;
    };
    let functions = &window.spec.functions;
    let reads_only_key = |function: &WindowFunction| {
        matches!(
            function,
            WindowFunction::Ordered(Mode | PercentileContinuous { .. } | PercentileDiscrete { .. })
        )
    };
    functions.iter().all(reads_only_key).then(|| (types[column].clone(), is_descending, functions.clone()))
}

impl Binder<'_> {
    /// Removes each large class of similar `windows`, and the `results` that collect their outputs. For each class, returns
    /// a relation that has those results for each group of `input`, and the conditions that join it with the groups.
    pub(super) fn separate_percentiles(
        &mut self,
        input: &mut Relation,
        keys: &[ColumnId],
        windows: &mut Vec<Window>,
        results: &mut Vec<(ColumnId, Aggregate)>,
    ) -> Result<Vec<(Relation, Vec<Expr>)>> {
        let mut joins = Vec::new();
        if windows.len() < MIN_WINDOW_COUNT || !input.collect_outer_columns().is_empty() {
            return Ok(joins);
        }
        for description in
            Vec::from_iter(windows.iter().filter_map(|window| describe_window(window, &self.types)))
        {
            let is_member =
                |window: &Window| describe_window(window, &self.types).as_ref() == Some(&description);
            if windows.iter().filter(|window| is_member(window)).count() >= MIN_WINDOW_COUNT {
                let members = Vec::from_iter(windows.extract_if(.., |window| is_member(window)));
                joins.push(self.compute_together(input, keys, &members, results)?);
            }
        }
        Ok(joins)
    }

    fn compute_together(
        &mut self,
        input: &mut Relation,
        keys: &[ColumnId],
        members: &[Window],
        results: &mut Vec<(ColumnId, Aggregate)>,
    ) -> Result<(Relation, Vec<Expr>)> {
        let (mut relation, renames) = self.duplicate_relation(input)?;
        let (own_keys, order) =
            (Vec::from_iter(keys.iter().map(|key| renames[key])), members[0].spec.order_keys[0]);
        let (index, value) = (self.types.add_column(DataType::Int64), self.types.copy_column(order.column));
        let values = members.iter().map(|member| Expr::Column(renames[&member.spec.order_keys[0].column]));
        let definitions =
            vec![(index, (0..).take(members.len()).map(build_bigint).collect()), (value, values.collect())];
        relation.add_operator(Operator::Expand { copy_count: members.len(), definitions });

        let mut window =
            Window::new([&own_keys[..], &[index]].concat(), vec![SortKey { column: value, ..order }]);
        let mut percentiles = Vec::new();
        for &function in &members[0].spec.functions {
            let column = window.add_function(function, &mut self.types);
            percentiles.push((self.types.copy_column(column), build_minimum(column)));
        }
        let partition_keys = window.spec.partition_keys.iter().copied().collect();
        window.apply(&mut relation, &[]);
        self.types.add_grouping(&mut relation, partition_keys, percentiles.clone());

        let (mut outputs, mut values) = (Vec::new(), Vec::new());
        for (number, member) in (0..).zip(members) {
            let is_own_row = build_predicate(Function::Equal, [Expr::Column(index), build_bigint(number)]);
            for (&column, &(percentile, _)) in member.outputs.iter().zip(&percentiles) {
                for (output, _) in results.extract_if(.., |(_, result)| result.column == Some(column)) {
                    outputs.push(output);
                    values.push(build_conditional(is_own_row.clone(), Expr::Column(percentile), &self.types));
                }
            }
        }
        let arguments = self.types.compute_columns(&mut relation, values).into_iter().map(build_minimum);
        self.types.add_grouping(
            &mut relation,
            own_keys.iter().copied().collect(),
            outputs.into_iter().zip(arguments).collect(),
        );
        let pairs = keys.iter().zip(own_keys);
        Ok((
            relation,
            pairs
                .map(|(&key, own_key)| build_comparison(Function::IsNotDistinctFrom, key, own_key))
                .collect(),
        ))
    }
}
