//! Window functions, and the clauses that are expressed with `row_number`.

use datafusion::logical_expr::expr::{AggregateFunctionParams, NullTreatment, WindowFunctionParams};
use datafusion::logical_expr::{self as logical, DistinctOn, WindowFunctionDefinition};
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::AggregateFunction;
use plimsoll_protocol::{Result, bail};

use super::aggregate::{compose_aggregate, get_distinct_argument, ignores_duplicates};
use super::frame::split_range_offsets;
use super::ignore_nulls::bind_ignoring_nulls;
use super::inlining::collect_derived_columns;
use super::{Binder, Bound, Scope};
use crate::expression::{build_bigint, build_boolean, build_cast, build_conditional, build_predicate};
use crate::relation::{
    Aggregate, ColumnId, ColumnTypes, Expr, Frame, FrameBound, Operator, Relation, SortKey, WindowFunction,
    WindowSpec,
};
use crate::scalar::get_engine_type;

/// The functions over one PARTITION BY and ORDER BY.
pub struct Window {
    pub spec: WindowSpec,
    pub outputs: Vec<ColumnId>,
}

impl Window {
    pub fn new(mut partition_keys: Vec<ColumnId>, order_keys: Vec<SortKey>) -> Self {
        partition_keys.sort_unstable();
        partition_keys.dedup();
        Self { spec: WindowSpec { partition_keys, order_keys, functions: vec![] }, outputs: vec![] }
    }

    /// Returns the column of `function`.
    pub fn add_function(&mut self, function: WindowFunction, types: &mut ColumnTypes) -> ColumnId {
        if let Some(index) = self.spec.functions.iter().position(|known| *known == function) {
            return self.outputs[index];
        }
        self.spec.functions.push(function);
        let data_type = self.spec.get_function_type(function, types);
        self.outputs.push(types.add_column(data_type));
        self.outputs[self.outputs.len() - 1]
    }

    fn has_same_keys(&self, other: &Self) -> bool {
        self.spec.partition_keys == other.spec.partition_keys && self.spec.order_keys == other.spec.order_keys
    }

    /// Returns the member of `windows` that has the keys of this one, adding it if there is none.
    pub fn merge_into(self, windows: &mut Vec<Window>) -> &mut Window {
        let index = windows.iter().position(|known| known.has_same_keys(&self)).unwrap_or_else(|| {
            windows.push(self);
            windows.len() - 1
        });
        &mut windows[index]
    }

    /// Extends `relation` with `function`, and returns its column.
    pub fn apply_function(
        mut self,
        function: WindowFunction,
        relation: &mut Relation,
        types: &mut ColumnTypes,
    ) -> ColumnId {
        let column = self.add_function(function, types);
        self.apply(relation, &[]);
        column
    }

    /// Extends `relation` with the functions, partitioned by `extra_keys` as well.
    pub fn apply(mut self, relation: &mut Relation, extra_keys: &[ColumnId]) {
        self.spec.partition_keys.extend(extra_keys);
        relation.add_operator(Operator::Window { spec: self.spec, outputs: self.outputs, rank_limit: None });
    }
}

/// Appends those of `keys` that `order` lacks.
pub fn extend_order(order: &mut Vec<SortKey>, mut keys: Vec<SortKey>) {
    keys.retain(|key| !order.contains(key));
    order.extend(keys);
}

/// Extends `relation` with each row's number, from 1, among the rows that agree on `keys`.
pub fn add_row_number(
    relation: &mut Relation,
    keys: &[ColumnId],
    order: Vec<SortKey>,
    types: &mut ColumnTypes,
) -> Expr {
    let window = Window::new(keys.to_vec(), [order, types.compute_tie_breakers(relation, keys)].concat());
    Expr::Column(window.apply_function(WindowFunction::RowNumber, relation, types))
}

/// Applies OFFSET and LIMIT to each set of rows that agree on `keys`.
pub fn limit_groups(
    relation: &mut Relation,
    keys: &[ColumnId],
    order: Vec<SortKey>,
    offset: u64,
    count: Option<u64>,
    types: &mut ColumnTypes,
) {
    let number = add_row_number(relation, keys, order, types);
    let last = count.map_or(u64::MAX, |count| count.saturating_add(offset));
    let bounds = [(Function::Greater, offset), (Function::LessOrEqual, last)]
        .into_iter()
        .filter(|bound| bound != &(Function::Greater, 0));
    let compare = |(function, bound): (_, u64)| {
        build_predicate(function, [number.clone(), build_bigint(bound.try_into().unwrap_or(i64::MAX))])
    };
    relation.add_filter(bounds.map(compare).collect());
}

/// Keeps the rows of `relation` whose rank by `order` is at most `max_rank`.
pub fn limit_rank(relation: &mut Relation, order: Vec<SortKey>, max_rank: u64, types: &mut ColumnTypes) {
    let rank = Expr::Column(Window::new(vec![], order).apply_function(WindowFunction::Rank, relation, types));
    let max_rank = build_bigint(max_rank.try_into().unwrap_or(i64::MAX));
    relation.add_filter(vec![build_predicate(Function::LessOrEqual, [rank, max_rank])]);
}

pub fn counts_rows(frame: &Frame) -> bool {
    [frame.start, frame.end].iter().any(|bound| matches!(bound, FrameBound::Rows(_)))
}

/// Whether the result of `function` depends on the order of rows that tie.
pub fn sees_ties(function: &WindowFunction) -> bool {
    match function {
        WindowFunction::Aggregate { frame, .. } => counts_rows(frame),
        WindowFunction::RowNumber | WindowFunction::Ntile { .. } | WindowFunction::Shift { .. } => true,
        WindowFunction::NthValue { .. } | WindowFunction::LastValue { .. } => true,
        _ => false,
    }
}

/// Whether the call of `name` over `frame`, in a window without ORDER BY, depends on the order of its input.
fn depends_on_input_order(name: &str, frame: &Frame) -> bool {
    match name {
        "row_number" | "ntile" | "lag" | "lead" | "first_value" | "last_value" | "nth_value" => true,
        "rank" | "dense_rank" | "percent_rank" | "cume_dist" => false,
        _ => counts_rows(frame),
    }
}

/// Whether the result of `call` has the rows of its partition in the window's order.
fn lists_rows(call: &logical::expr::WindowFunction) -> bool {
    call.fun.name() == "string_agg" && !call.params.distinct
}

/// Extends the orders in `relation` so that it emits the same rows each time. Returns whether that succeeded.
pub fn break_ties(relation: &mut Relation, shared: &[Relation], types: &mut ColumnTypes) -> bool {
    let needs_peers = |function: &WindowFunction| match function {
        WindowFunction::NthValue { frame, .. } | WindowFunction::LastValue { frame, .. } => {
            !counts_rows(frame)
        }
        _ => !sees_ties(function),
    };
    let order = match &mut relation.operator {
        Operator::Limit { order, .. } => Some(order),
        Operator::Window { spec, .. } if !spec.functions.iter().any(sees_ties) => None,
        Operator::Window { spec, .. } if spec.functions.iter().any(needs_peers) => return false,
        Operator::Window { spec, .. } => Some(&mut spec.order_keys),
        _ => None,
    };
    if let Some(order) = order {
        let input = &mut relation.inputs[0];
        let columns = Vec::from_iter(&input.collect_columns() - &collect_derived_columns(input, shared));
        order.extend(columns.iter().map(|&column| SortKey {
            column,
            is_descending: false,
            nulls_first: false,
        }));
        order.extend(types.compute_tie_breakers(input, &columns));
    }
    relation.operator.has_deterministic_exprs()
        && relation.inputs.iter_mut().all(|input| break_ties(input, shared, types))
}

impl Binder<'_> {
    pub(super) fn bind_distinct_on(&mut self, plan: &DistinctOn) -> Result<Bound> {
        let (bound, scope) = self.bind_input(&plan.input)?;
        let (input_order, mut relation) = (bound.get_full_order(), bound.relation);
        let keys = self.bind_columns(&plan.on_expr, &scope, &mut relation)?;
        let mut order =
            self.bind_order(plan.sort_expr.as_deref().unwrap_or_default(), &scope, &mut relation)?;
        // ORDER BY starts with the keys, so the rest of it only chooses each group's row.
        let choice = [order.split_off(order.len().min(keys.len())), input_order].concat();
        limit_groups(&mut relation, &keys, choice, 0, Some(1), &mut self.types);
        let columns = self.bind_columns(&plan.select_expr, &scope, &mut relation)?;
        Ok(Bound { order, ..Bound::new(relation, columns) })
    }

    pub(super) fn bind_window(&mut self, plan: &logical::Window) -> Result<Bound> {
        let (Bound { mut relation, mut columns, order, source_order }, scope) =
            self.bind_input(&plan.input)?;
        self.join_subquery_copies(&plan.window_expr, &scope, &mut relation)?;
        let (mut windows, mut results) = (Vec::new(), Vec::new());
        // These calls need further sorts, after those of `windows`. Each has the index of its result.
        let (mut ordered_calls, mut null_skipping_calls) = (Vec::new(), Vec::new());
        // Equal keys of different calls must become the same column.
        let mut key_columns = std::collections::HashMap::new();
        for (expr, field) in plan.window_expr.iter().zip(&plan.schema.fields()[columns.len()..]) {
            let logical::Expr::WindowFunction(call) = expr.clone().unalias().unalias_nested().data else {
                bail!(Unsupported, "{expr} is not supported as a window function");
            };
            let (order_by, range_offsets) = split_range_offsets(&call.params.order_by);
            let key = (call.params.partition_by.clone(), order_by.to_vec());
            if !key_columns.contains_key(&key) {
                let partition_keys = self.bind_columns(&key.0, &scope, &mut relation)?;
                key_columns
                    .insert(key.clone(), (partition_keys, self.bind_order(&key.1, &scope, &mut relation)?));
            }
            let (partition_keys, mut order_keys) = key_columns[&key].clone();
            let mut frame =
                self.bind_frame(&call.params.window_frame, range_offsets, &order_keys, &mut relation)?;
            // DataFusion orders a RANGE frame without ORDER BY by a constant.
            let is_unordered = order_by.iter().all(|key| key.expr.as_literal().is_some());
            // A window that needs no sort does not get one for the source order.
            let is_sorted =
                !order.is_empty() || !partition_keys.is_empty() || call.fun.name() == "string_agg";
            let input_order = if is_sorted { [&order[..], &source_order].concat() } else { vec![] };
            if matches!(call.fun.name(), "median" | "string_agg") {
                let is_edge =
                    |bound| bound == FrameBound::Unbounded || is_unordered && bound == FrameBound::Groups(0);
                if !is_edge(frame.start) || !is_edge(frame.end) {
                    bail!(
                        Unsupported,
                        "{} is supported in a window only if the frame is the whole partition",
                        call.fun.name()
                    );
                }
                let order = if is_unordered { input_order } else { order_keys };
                ordered_calls.push((results.len(), call, Window::new(partition_keys, order)));
                results.push(build_boolean(false));
                continue;
            }
            if is_unordered && !input_order.is_empty() && depends_on_input_order(call.fun.name(), &frame) {
                order_keys = input_order;
                let bounds = [&mut frame.start, &mut frame.end].into_iter();
                bounds
                    .filter(|bound| **bound == FrameBound::Groups(0))
                    .for_each(|bound| *bound = FrameBound::Unbounded);
            }
            if call.params.null_treatment == Some(NullTreatment::IgnoreNulls) {
                let function =
                    self.bind_window_function(call.fun.name(), &call.params, frame, &scope, &mut relation)?;
                let window = Window::new(partition_keys, order_keys).merge_into(&mut windows);
                let number = window.add_function(WindowFunction::RowNumber, &mut self.types);
                null_skipping_calls.push((results.len(), function, window.spec.clone(), number));
                results.push(build_boolean(false));
                continue;
            }
            let window = Window::new(partition_keys, order_keys).merge_into(&mut windows);
            let result_type = get_engine_type(field.data_type())?;
            let (name, input) = (call.fun.name(), &mut relation);
            results.push(if let WindowFunctionDefinition::AggregateUDF(_) = call.fun {
                let filter = call.params.filter.as_deref();
                let mut arguments =
                    self.bind_aggregate_arguments(name, &call.params.args, filter, &scope, input)?;
                if call.params.distinct && !ignores_duplicates(name) {
                    let value = get_distinct_argument(name, &arguments)?;
                    arguments = vec![self.keep_first_occurrences(value, &window.spec, frame, input)?];
                }
                let accumulate = &mut |types: &mut ColumnTypes, function, argument: Option<Expr>| {
                    let aggregate = Aggregate {
                        function,
                        column: argument.map(|argument| types.compute_column(input, argument)),
                    };
                    Expr::Column(window.add_function(WindowFunction::Aggregate { aggregate, frame }, types))
                };
                compose_aggregate(name, &arguments, &result_type, &mut self.types, accumulate)?
            } else {
                let function = self.bind_window_function(name, &call.params, frame, &scope, input)?;
                build_cast(
                    Expr::Column(window.add_function(function, &mut self.types)),
                    &result_type,
                    &self.types,
                )
            });
        }
        // If another function sees the order of a window's ties, `string_agg` follows that order.
        for (_, _, own) in ordered_calls.iter_mut().filter(|(_, call, _)| lists_rows(call)) {
            let is_match =
                |other: &&mut Window| other.has_same_keys(own) && other.spec.functions.iter().any(sees_ties);
            if let Some(window) = windows.iter_mut().find(is_match) {
                let column = window.add_function(WindowFunction::RowNumber, &mut self.types);
                own.spec.order_keys = vec![SortKey { column, is_descending: false, nulls_first: false }];
            }
        }
        // Rows that are partitioned by some keys are also partitioned by more. A window with none needs one worker.
        windows
            .sort_by_key(|window| (window.spec.partition_keys.is_empty(), window.spec.partition_keys.len()));
        windows.into_iter().for_each(|window| window.apply(&mut relation, &[]));
        for (index, function, spec, number) in null_skipping_calls {
            results[index] = bind_ignoring_nulls(function, spec, number, &mut relation, &mut self.types)?;
        }
        while let Some((_, first, window)) = ordered_calls.first() {
            let (is_shared, keys) = (
                lists_rows(first),
                Window::new(window.spec.partition_keys.clone(), window.spec.order_keys.clone()),
            );
            let mut calls = vec![ordered_calls.remove(0)];
            calls.extend(
                ordered_calls.extract_if(.., |(_, call, own)| {
                    is_shared && lists_rows(call) && own.has_same_keys(&keys)
                }),
            );
            let (indexes, calls): (Vec<_>, Vec<_>) =
                calls.into_iter().map(|(index, call, _)| (index, *call)).unzip();
            let values = self.bind_ordered_windows(&calls, keys.spec, &scope, &mut relation)?;
            indexes.into_iter().zip(values).for_each(|(index, column)| results[index] = Expr::Column(column));
        }
        columns.extend(self.types.compute_columns(&mut relation, results));
        Ok(Bound { relation, columns, order, source_order })
    }

    /// Binds ordered aggregates whose frame is the whole partition, with one sort. Each breaks the ties of earlier ones.
    fn bind_ordered_windows(
        &mut self,
        calls: &[logical::expr::WindowFunction],
        spec: WindowSpec,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<ColumnId>> {
        let [mut sorted, mut spread] = [(); 2].map(|()| Window::new(spec.partition_keys.clone(), vec![]));
        let mut columns = Vec::new();
        for call in calls {
            let WindowFunctionParams { args, distinct, filter, null_treatment, .. } = call.params.clone();
            let parameters =
                AggregateFunctionParams { args, distinct, filter, order_by: vec![], null_treatment };
            let order = if distinct { &[] } else { &spec.order_keys[..] };
            let (function, order) =
                self.bind_ordered_aggregate(call.fun.name(), &parameters, order, scope, input)?;
            extend_order(&mut sorted.spec.order_keys, order);
            let column = Some(sorted.add_function(function, &mut self.types));
            let function = WindowFunction::Aggregate {
                aggregate: Aggregate { function: AggregateFunction::Min, column },
                frame: Frame { start: FrameBound::Unbounded, end: FrameBound::Unbounded },
            };
            columns.push(spread.add_function(function, &mut self.types));
        }
        [sorted, spread].into_iter().for_each(|window| window.apply(input, &[]));
        Ok(columns)
    }

    /// Returns `value` in the first row of each partition that has it, and NULL in the later ones.
    fn keep_first_occurrences(
        &mut self,
        value: Expr,
        spec: &WindowSpec,
        frame: Frame,
        input: &mut Relation,
    ) -> Result<Expr> {
        let is_prefix = frame.start == FrameBound::Unbounded && !matches!(frame.end, FrameBound::Rows(_));
        if !is_prefix {
            bail!(
                Unsupported,
                "DISTINCT in a window function is supported only if the frame starts at UNBOUNDED PRECEDING, \
                 and does not end at a ROWS offset or the current row of ROWS"
            );
        }
        let column = self.types.compute_column(input, value);
        let keys = [&spec.partition_keys[..], &[column]].concat();
        let number = add_row_number(input, &keys, spec.order_keys.clone(), &mut self.types);
        let is_first = build_predicate(Function::Equal, [number, build_bigint(1)]);
        Ok(build_conditional(is_first, Expr::Column(column), &self.types))
    }

    fn bind_window_function(
        &mut self,
        name: &str,
        call: &WindowFunctionParams,
        frame: Frame,
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<WindowFunction> {
        if call.filter.is_some() {
            bail!(Unsupported, "FILTER is not supported for window function {name}");
        }
        if call.distinct {
            bail!(Unsupported, "DISTINCT is not supported for window function {name}");
        }
        let arguments = self.bind_exprs(&call.args, scope, input)?;
        let get_integer = |index: usize, minimum: i64| match arguments.get(index) {
            None => Ok(1),
            Some(&Expr::Literal(Scalar::Integer(value), ref data_type)) if data_type.is_integer() => {
                match value as i64 {
                    value if value >= minimum => Ok(value),
                    _ => {
                        bail!(InvalidArgument, "argument {} of {name} must be at least {minimum}", index + 1)
                    }
                }
            }
            Some(_) => bail!(Unsupported, "argument {} of {name} must be an integer constant", index + 1),
        };
        let types = &mut self.types;
        let column =
            arguments.first().map_or(ColumnId(0), |value| types.compute_column(input, value.clone()));
        Ok(match name {
            "row_number" => WindowFunction::RowNumber,
            "rank" => WindowFunction::Rank,
            "dense_rank" => WindowFunction::DenseRank,
            "percent_rank" => WindowFunction::PercentRank,
            "cume_dist" => WindowFunction::CumulativeDistribution,
            "ntile" => WindowFunction::Ntile { bucket_count: get_integer(0, 1)? as u64 },
            "first_value" | "nth_value" => {
                WindowFunction::NthValue { column, index: get_integer(1, 1)? as u64 - 1, frame }
            }
            "last_value" => WindowFunction::LastValue { column, frame },
            "lag" | "lead" => {
                let offset = get_integer(1, -i64::MAX)? * if name == "lag" { -1 } else { 1 };
                let default =
                    arguments.get(2).map(|default| build_cast(default.clone(), &types[column], types));
                WindowFunction::Shift {
                    column,
                    offset,
                    default_column: default.map(|default| types.compute_column(input, default)),
                }
            }
            _ => bail!(Unsupported, "window function {name} is not supported"),
        })
    }
}
