//! GROUP BY, with DISTINCT aggregates and grouping sets, as at most two plain groupings.
//!
//! For DISTINCT, the first grouping adds the argument to the keys, and the second aggregates it while it
//! merges the other aggregates. Several DISTINCT arguments each get a copy of the row, with the argument's index, and those of one
//! type, or of integer types, share a column. For grouping sets, each set gets a copy in which the absent keys are NULL; without DISTINCT,
//! it is the first grouping's groups that are copied, not the input rows.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use datafusion::common::{Column, ScalarValue};
use datafusion::logical_expr::expr::AggregateFunctionParams;
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{self as logical, GroupingSet, lit};
use plimsoll_protocol::expr::{Function, Scalar};
use plimsoll_protocol::plan::{self, AggregateFunction};
use plimsoll_protocol::{Result, bail};

use super::aggregate::{compose_aggregate, get_distinct_argument, ignores_duplicates};
use super::ordered::is_ordered_aggregate;
use super::subquery::has_subquery;
use super::window::{Window, extend_order};
use super::{Binder, Bound, Scope};
use crate::convert_error;
use crate::expression::{
    build_bigint, build_boolean, build_cast, build_conditional, build_named_call, build_null,
    build_predicate, rename_columns,
};
use crate::relation::{
    Aggregate, ColumnId, ColumnMap, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, Relation, SortKey,
};
use crate::scalar::{build_logical_call, get_engine_type};
use crate::simplify::simplify_expr;
use crate::sql::is_volatile;

/// Primitive aggregates whose arguments are not computed yet, each with its output column.
#[derive(Default)]
struct Accumulators(Vec<(ColumnId, AggregateFunction, Option<Expr>)>);

impl Accumulators {
    fn add(&mut self, types: &mut ColumnTypes, function: AggregateFunction, argument: Option<Expr>) -> Expr {
        plimsoll_budget::check_budget();
        if let Some(known) = self.0.iter().find(|known| (known.1, &known.2) == (function, &argument)) {
            return Expr::Column(known.0);
        }
        let argument_types = Vec::from_iter(argument.iter().map(|argument| argument.get_type(types)));
        let aggregate = plan::Aggregate { function, column: argument.as_ref().map(|_| 0_usize) };
        let column = types.add_column(aggregate.get_output_type(&argument_types));
        self.0.push((column, function, argument));
        Expr::Column(column)
    }

    /// Extends `input` with the arguments.
    fn compute_arguments(self, types: &mut ColumnTypes, input: &mut Relation) -> Vec<(ColumnId, Aggregate)> {
        let arguments = self.0.iter().filter_map(|(.., argument)| argument.clone()).collect();
        let mut columns = types.compute_columns(input, arguments).into_iter();
        let build = |(output, function, argument): (_, _, Option<Expr>)| {
            (output, Aggregate { function, column: argument.and_then(|_| columns.next()) })
        };
        self.0.into_iter().map(build).collect()
    }
}

/// The aggregate calls of one GROUP BY.
#[derive(Default)]
struct Calls {
    plain: Accumulators,
    /// These read the columns in `distinct_arguments`.
    distinct: Accumulators,
    distinct_arguments: HashMap<Expr, ColumnId>,
    windows: Vec<Window>,
    window_results: Vec<(ColumnId, Aggregate)>,
    sequences: Vec<Sequence>,
    /// The order of the rows of FROM.
    input_order: Vec<SortKey>,
}

/// The calls that list values by one ORDER BY. They break its ties by the same keys, so that their elements at each
/// position come from one row.
struct Sequence {
    order_by: Vec<logical::SortExpr>,
    keys: Vec<SortKey>,
    /// Each with the FILTER, if any, by which it sorts before `keys`.
    windows: Vec<(Option<logical::Expr>, Window)>,
}

impl Calls {
    /// Returns the window for `call`, which needs `order`. In a [`Sequence`], that only breaks the ties of earlier calls.
    fn add_window(
        &mut self,
        name: &str,
        call: &AggregateFunctionParams,
        mut order: Vec<SortKey>,
    ) -> &mut Window {
        let is_repeatable =
            !call.order_by.iter().map(|key| &key.expr).chain(call.filter.as_deref()).any(is_volatile);
        if !matches!(name, "array_agg" | "nth_value" | "string_agg") || call.distinct || !is_repeatable {
            return Window::new(vec![], order).merge_into(&mut self.windows);
        }
        let index =
            self.sequences.iter().position(|known| known.order_by == call.order_by).unwrap_or_else(|| {
                self.sequences.push(Sequence {
                    order_by: call.order_by.clone(),
                    keys: vec![],
                    windows: vec![],
                });
                self.sequences.len() - 1
            });
        let Sequence { keys, windows, .. } = &mut self.sequences[index];
        let filter = call.filter.as_deref().filter(|_| name == "nth_value").cloned();
        extend_order(keys, order.split_off(usize::from(filter.is_some())));
        let index = windows.iter().position(|known| known.0 == filter).unwrap_or_else(|| {
            windows.push((filter, Window::new(vec![], order)));
            windows.len() - 1
        });
        &mut windows[index].1
    }
}

/// A grouping under construction.
struct Grouping {
    input: Relation,
    keys: Vec<ColumnId>,
    aggregates: Vec<(ColumnId, Aggregate)>,
}

/// Returns, for each grouping set, whether it has each of `keys`. Returns `None` for a plain GROUP BY.
fn list_grouping_sets(group_by: &[logical::Expr], keys: &[&logical::Expr]) -> Option<Vec<Vec<bool>>> {
    let [logical::Expr::GroupingSet(GroupingSet::GroupingSets(sets))] = group_by else { return None };
    let sets = sets.iter().inspect(|_| plimsoll_budget::check_budget());
    Some(sets.map(|set| keys.iter().map(|key| set.contains(key)).collect()).collect())
}

/// Returns the value of `GROUPING(arguments)` in each of `sets`, given the index of the current set.
fn compose_grouping_call(
    arguments: &[logical::Expr],
    keys: &[&logical::Expr],
    sets: &[Vec<bool>],
    set_index: ColumnId,
) -> Result<Expr> {
    let mut masks = vec![0; sets.len()];
    for argument in arguments {
        let Some(position) = keys.iter().position(|key| *key == argument).filter(|_| arguments.len() < 32)
        else {
            bail!(Grouping, "GROUPING takes at most 31 arguments, and each must be a grouping expression");
        };
        masks.iter_mut().zip(sets).for_each(|(mask, set)| *mask = *mask << 1 | i64::from(!set[position]));
    }
    let last = build_bigint(masks.pop().unwrap_or(0));
    let branches = masks.into_iter().zip(0..).flat_map(|(mask, index)| {
        let is_current = build_predicate(Function::Equal, [Expr::Column(set_index), build_bigint(index)]);
        [is_current, build_bigint(mask)]
    });
    let mask = Expr::build_call(Function::Case, branches.chain([last]).collect(), DataType::Int64);
    Ok(Expr::build_call(Function::Cast, vec![mask], DataType::Int32))
}

/// Returns `call` with its computed arguments and sort keys NULL for the rows that its FILTER rejects.
fn guard_ordered_call(
    call: &AggregateFunctionParams,
    is_inlined: impl Fn(&Column) -> bool,
) -> AggregateFunctionParams {
    let mut guarded = call.clone();
    let Some(filter) = &call.filter else { return guarded };
    for expr in guarded.args.iter_mut().chain(guarded.order_by.iter_mut().map(|key| &mut key.expr)) {
        if (expr.any_column_refs() || has_subquery(expr))
            && expr.try_as_col().is_none_or(&is_inlined)
            && !is_volatile(filter)
        {
            *expr =
                build_logical_call("case", vec![(**filter).clone(), expr.clone(), lit(ScalarValue::Null)]);
        }
    }
    guarded
}

impl Binder<'_> {
    pub(super) fn bind_aggregate(&mut self, plan: &logical::Aggregate) -> Result<Bound> {
        let (bound, scope) = self.bind_input(&plan.input)?;
        let (input_order, mut input) = (bound.get_full_order(), bound.relation);
        self.stop_inlining_arithmetic(&scope.columns);
        let key_exprs = grouping_set_to_exprlist(&plan.group_expr).map_err(convert_error)?;
        let sets = list_grouping_sets(&plan.group_expr, &key_exprs);
        let keys = self.bind_columns(key_exprs.iter().copied(), &scope, &mut input)?;
        self.stop_inlining(&keys);
        self.join_subquery_copies(&plan.aggr_expr, &scope, &mut input)?;
        let set_index = self.types.add_column(DataType::Int64);
        let (mut calls, mut results) = (Calls { input_order, ..Calls::default() }, Vec::new());
        let fields = plan.schema.fields();
        for (expr, field) in plan.aggr_expr.iter().zip(&fields[fields.len() - plan.aggr_expr.len()..]) {
            let logical::Expr::AggregateFunction(call) = expr.clone().unalias() else {
                bail!(Unsupported, "{expr} is not supported as an aggregate");
            };
            results.push(if call.func.name() == "grouping" {
                let plain_set = [vec![true; keys.len()]];
                let mask = compose_grouping_call(
                    &call.params.args,
                    &key_exprs,
                    sets.as_deref().unwrap_or(&plain_set),
                    set_index,
                )?;
                match sets {
                    Some(_) => mask,
                    None if !self.has_partial_exprs(&input) => mask,
                    // A condition on a constant would move below the grouping, and below the joins that guard its keys.
                    None => calls.plain.add(&mut self.types, AggregateFunction::Max, Some(mask)),
                }
            } else {
                self.bind_call(&call, &get_engine_type(field.data_type())?, &scope, &mut input, &mut calls)?
            });
        }
        let mut grouping = Grouping { input, keys, aggregates: vec![] };
        let percentile_joins = match sets {
            None => self.separate_percentiles(
                &mut grouping.input,
                &grouping.keys,
                &mut calls.windows,
                &mut calls.window_results,
            )?,
            Some(_) => vec![],
        };
        self.apply_grouping(&mut grouping, sets.as_deref(), calls);
        for (percentiles, conditions) in percentile_joins {
            grouping.input.add_join(JoinKind::Inner, percentiles, conditions);
        }
        let Grouping { input: mut relation, keys: mut columns, .. } = grouping;
        let renames = ColumnMap::from_iter(columns.last().map(|&column| (set_index, column)));
        let results = results
            .iter()
            .map(|result| simplify_expr(rename_columns(result, &renames), &self.types))
            .collect();
        columns.extend(self.types.compute_columns(&mut relation, results));
        Ok(Bound::new(relation, columns))
    }

    /// Adds the primitive aggregates of `call` to `calls`, and returns its result in terms of them.
    fn bind_call(
        &mut self,
        call: &logical::expr::AggregateFunction,
        result_type: &DataType,
        scope: &Scope,
        input: &mut Relation,
        calls: &mut Calls,
    ) -> Result<Expr> {
        let (name, call) = (call.func.name(), &call.params);
        if is_ordered_aggregate(name) {
            let call = &guard_ordered_call(call, |name| {
                scope.find_column(name).is_some_and(|column| self.inlined_columns.contains_key(&column))
            });
            let input_order =
                if call.order_by.is_empty() && !call.distinct { &calls.input_order[..] } else { &[] };
            let (function, order) = match name {
                "array_agg" => self.bind_array_aggregate(call, input_order, scope, input)?,
                "nth_value" => self.bind_array_element(call, input_order, scope, input)?,
                _ => self.bind_ordered_aggregate(name, call, input_order, scope, input)?,
            };
            let window = calls.add_window(name, call, order);
            let column = window.add_function(function, &mut self.types);
            let output = self.types.copy_column(column);
            calls
                .window_results
                .push((output, Aggregate { function: AggregateFunction::Min, column: Some(column) }));
            return Ok(match name {
                "array_agg" => build_named_call(
                    "collect_fragments",
                    [Expr::Column(output), build_boolean(call.distinct)],
                    result_type.clone(),
                ),
                _ => build_cast(Expr::Column(output), result_type, &self.types),
            });
        }
        let mut arguments =
            self.bind_aggregate_arguments(name, &call.args, call.filter.as_deref(), scope, input)?;
        let mut accumulators = &mut calls.plain;
        if call.distinct && !ignores_duplicates(name) {
            let compute = |value: &Expr| self.types.compute_column(input, value.clone());
            let argument = get_distinct_argument(name, &arguments)?;
            let column = calls.distinct_arguments.entry(argument).or_insert_with_key(compute);
            (arguments, accumulators) = (vec![Expr::Column(*column)], &mut calls.distinct);
        }
        let accumulate = &mut |types: &mut _, function, argument| accumulators.add(types, function, argument);
        compose_aggregate(name, &arguments, result_type, &mut self.types, accumulate)
    }

    /// Replaces `grouping.input` by the groups. With `sets`, the keys end with the index of the set.
    fn apply_grouping(&mut self, grouping: &mut Grouping, sets: Option<&[Vec<bool>]>, mut calls: Calls) {
        grouping.aggregates = calls.plain.compute_arguments(&mut self.types, &mut grouping.input);
        grouping.aggregates.extend(calls.window_results);
        for Sequence { keys, windows, .. } in calls.sequences {
            for (_, mut window) in windows {
                extend_order(&mut window.spec.order_keys, keys.clone());
                calls.windows.push(window);
            }
        }
        let mut distinct_columns: ColumnSet = calls.distinct_arguments.into_values().collect();
        let is_mergeable = distinct_columns.is_empty() && calls.windows.is_empty();
        if let Some(sets) = sets.filter(|_| !is_mergeable) {
            grouping.expand_sets(&mut self.types, sets);
        }
        calls.windows.into_iter().for_each(|window| window.apply(&mut grouping.input, &grouping.keys));
        let mut replacements = Vec::new();
        if distinct_columns.len() > 1 {
            (distinct_columns, replacements) =
                grouping.expand_distinct_arguments(&mut self.types, &distinct_columns);
        }
        if sets.is_some() || !distinct_columns.is_empty() {
            grouping.group_in_advance(&mut self.types, &distinct_columns);
        }
        if !replacements.is_empty() {
            let (columns, values): (Vec<_>, _) = replacements.into_iter().unzip();
            let renames =
                columns.into_iter().zip(self.types.compute_columns(&mut grouping.input, values)).collect();
            let arguments = calls.distinct.0.iter_mut().flat_map(|(.., argument)| argument);
            arguments.for_each(|argument| *argument = rename_columns(argument, &renames));
        }
        if let Some(sets) = sets.filter(|_| is_mergeable) {
            grouping.expand_sets(&mut self.types, sets);
        }
        grouping.aggregates.extend(calls.distinct.compute_arguments(&mut self.types, &mut grouping.input));
        self.add_empty_sets(grouping, sets.unwrap_or_default());
        let aggregates = std::mem::take(&mut grouping.aggregates);
        grouping.add_aggregate(&mut self.types, &ColumnSet::new(), aggregates);
    }

    /// Adds a row of NULLs for each empty grouping set, which has a group even if there is no input.
    fn add_empty_sets(&mut self, grouping: &mut Grouping, sets: &[Vec<bool>]) {
        let arguments = grouping.aggregates.iter().filter_map(|(_, aggregate)| aggregate.column);
        let columns: Vec<_> = grouping.keys.iter().copied().chain(arguments).collect();
        let mut rows = Vec::new();
        for (_, index) in sets.iter().zip(0..).filter(|(set, _)| !set.contains(&true)) {
            let mut row = vec![Scalar::Null; columns.len()];
            row[grouping.keys.len() - 1] = Scalar::Integer(index);
            rows.push(row);
        }
        if rows.is_empty() {
            return;
        }
        let row_columns: Vec<_> = columns.iter().map(|&column| self.types.copy_column(column)).collect();
        let null_rows = Bound::new(Relation::build_values(row_columns.clone(), rows), row_columns);
        let union =
            self.build_union(vec![Bound::new(std::mem::take(&mut grouping.input), columns), null_rows]);
        let arguments = grouping.aggregates.iter_mut().filter_map(|(_, aggregate)| aggregate.column.as_mut());
        grouping
            .keys
            .iter_mut()
            .chain(arguments)
            .zip(union.columns)
            .for_each(|(column, merged)| *column = merged);
        grouping.input = union.relation;
    }
}

impl Grouping {
    fn add_aggregate(
        &mut self,
        types: &mut ColumnTypes,
        extra_keys: &ColumnSet,
        aggregates: Vec<(ColumnId, Aggregate)>,
    ) {
        types.add_grouping(
            &mut self.input,
            self.keys.iter().chain(extra_keys).copied().collect(),
            aggregates,
        );
    }

    /// Groups by the keys and `extra_keys`, so that the aggregates only have to be merged.
    fn group_in_advance(&mut self, types: &mut ColumnTypes, extra_keys: &ColumnSet) {
        let partials = self.aggregates.iter_mut().map(|(output, aggregate)| {
            let partial = types.copy_column(*output);
            let merge =
                Aggregate { function: aggregate.function.get_merge_function(), column: Some(partial) };
            (partial, std::mem::replace(aggregate, merge))
        });
        let partials = partials.collect();
        self.add_aggregate(types, extra_keys, partials);
    }

    /// Copies each row for each of `columns`. Returns the columns to group the copies by, and for each of `columns`
    /// an expression over those that is NULL in the other copies. The other aggregates see only the first copy.
    fn expand_distinct_arguments(
        &mut self,
        types: &mut ColumnTypes,
        columns: &ColumnSet,
    ) -> (ColumnSet, Vec<(ColumnId, Expr)>) {
        let define_nulls = |types: &mut ColumnTypes, data_type: DataType| {
            let exprs = vec![build_null(&data_type); columns.len()];
            (types.add_column(data_type), exprs)
        };
        let copy_index = types.add_column(DataType::Int32);
        let build_index = |index: usize| Expr::Literal(Scalar::Integer(index as i128), DataType::Int32);
        let (mut definitions, mut replacements) = (Vec::<(ColumnId, Vec<Expr>)>::new(), Vec::new());
        let integer_types =
            columns.iter().map(|&column| types[column].clone()).filter(DataType::is_signed_integer);
        let widest_integer = integer_types.max_by_key(DataType::primitive_width);
        for (index, &column) in columns.iter().enumerate() {
            plimsoll_budget::check_budget();
            let own_type = types[column].clone();
            let data_type =
                widest_integer.as_ref().filter(|_| own_type.is_signed_integer()).unwrap_or(&own_type);
            let position = definitions
                .iter()
                .position(|(shared, _)| types[*shared] == *data_type)
                .unwrap_or_else(|| {
                    definitions.push(define_nulls(types, data_type.clone()));
                    definitions.len() - 1
                });
            let (shared_column, exprs) = &mut definitions[position];
            exprs[index] = build_cast(Expr::Column(column), data_type, types);
            let is_own_copy =
                build_predicate(Function::Equal, [Expr::Column(copy_index), build_index(index)]);
            let value = build_conditional(is_own_copy, Expr::Column(*shared_column), types);
            replacements.push((column, build_cast(value, &own_type, types)));
        }
        definitions.push((copy_index, (0..columns.len()).map(build_index).collect()));
        let keys = definitions.iter().map(|(column, _)| *column).collect();
        for (_, aggregate) in &mut self.aggregates {
            plimsoll_budget::check_budget();
            let value = aggregate.column.map_or(build_boolean(true), Expr::Column);
            let (column, mut exprs) = define_nulls(types, value.get_type(types));
            (exprs[0], aggregate.column) = (value, Some(column));
            definitions.push((column, exprs));
        }
        self.input.add_operator(Operator::Expand { copy_count: columns.len(), definitions });
        (keys, replacements)
    }

    fn expand_sets(&mut self, types: &mut ColumnTypes, sets: &[Vec<bool>]) {
        let mut definitions = Vec::new();
        for (position, &key) in self.keys.iter().enumerate() {
            let values = sets
                .iter()
                .map(|set| if set[position] { Expr::Column(key) } else { build_null(&types[key]) });
            let values = values.collect();
            definitions.push((types.copy_column(key), values));
        }
        definitions
            .push((types.add_column(DataType::Int64), (0..sets.len() as i64).map(build_bigint).collect()));
        self.keys = definitions.iter().map(|(column, _)| *column).collect();
        self.input.add_operator(Operator::Expand { copy_count: sets.len(), definitions });
    }
}
