//! Traces a column of a logical plan to its definitions, for the parts of a SQL type that its Arrow type omits.

use datafusion::common::{NullEquality, ScalarValue};
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::{Distinct, Expr, Join, JoinType, LogicalPlan, lit};
use plimsoll_expr::SqlType;

use crate::ParquetTable;

pub enum Source<'a> {
    /// An expression over the columns of a plan.
    Expr(&'a Expr, &'a LogicalPlan),
    /// A table and the index of its column.
    Table(&'a ParquetTable, usize),
    Other,
}

/// Returns whether `test` accepts every definition of output `index` of `plan`. A set operation has several.
pub fn test_sources(plan: &LogicalPlan, mut index: usize, test: &mut dyn FnMut(Source) -> bool) -> bool {
    plimsoll_budget::check_budget();
    match plan {
        LogicalPlan::Projection(projection) => test(Source::Expr(&projection.expr[index], &projection.input)),
        LogicalPlan::Distinct(Distinct::On(distinct)) => {
            test(Source::Expr(&distinct.select_expr[index], &distinct.input))
        }
        LogicalPlan::Aggregate(aggregate) => {
            let mut keys = aggregate.group_expr.iter().flat_map(|key| match key {
                Expr::GroupingSet(sets) => sets.distinct_expr(),
                _ => vec![key],
            });
            test(keys.nth(index).map_or(Source::Other, |key| Source::Expr(key, &aggregate.input)))
        }
        LogicalPlan::Union(union) => union.inputs.iter().all(|input| test_sources(input, index, test)),
        LogicalPlan::Values(values) => values.values.iter().all(|row| match &row[index] {
            // An alias marks a list of mixed types.
            Expr::Alias(_) => test(Source::Other),
            value => test(Source::Expr(value, plan)),
        }),
        // This is INTERSECT or EXCEPT.
        LogicalPlan::Join(Join {
            left,
            right,
            null_equality: NullEquality::NullEqualsNull,
            join_type: JoinType::LeftSemi | JoinType::LeftAnti,
            ..
        }) => test_sources(left, index, test) && test_sources(right, index, test),
        LogicalPlan::TableScan(scan) => match scan.source.get_logical_plan() {
            Some(view) => test_sources(&view, index, test),
            None => {
                let provider = source_as_provider(&scan.source).ok();
                let table = provider.as_ref().and_then(|provider| provider.downcast_ref::<ParquetTable>());
                test(table.map_or(Source::Other, |table| Source::Table(table, index)))
            }
        },
        // The other operators start with the columns of their inputs.
        _ => {
            for input in plan.inputs() {
                match index.checked_sub(input.schema().fields().len()) {
                    Some(remaining_index) => index = remaining_index,
                    None => return test_sources(input, index, test),
                }
            }
            test(Source::Other)
        }
    }
}

/// Returns the `arguments` of which the function `name` returns one, in the order in which they decide its type.
pub fn list_choices<'a, T>(name: &str, arguments: &'a [T]) -> Vec<&'a T> {
    match (name, arguments) {
        ("coalesce" | "greatest" | "least", _) => arguments.iter().collect(),
        ("nullif", [value, _]) => vec![value],
        ("case", [branches @ .., otherwise]) | ("simple case", [_, branches @ .., otherwise]) => {
            [otherwise].into_iter().chain(branches.iter().skip(1).step_by(2)).collect()
        }
        _ => vec![],
    }
}

/// Returns `n` if `expr`, which reads the columns of `input`, is a `varchar(n)` or a `timestamp(n)`.
pub fn find_type_modifier(expr: &Expr, input: &LogicalPlan) -> Option<u32> {
    let get_number = |expr: &Expr| match expr.as_literal()? {
        &ScalarValue::Int64(number) => number?.try_into().ok(),
        _ => None,
    };
    match expr {
        Expr::Alias(alias) => find_type_modifier(&alias.expr, input),
        Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
            find_column_modifier(input, input.schema().maybe_index_of_column(column)?)
        }
        Expr::ScalarSubquery(subquery) => find_column_modifier(&subquery.subquery, 0),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("round timestamp", [_, digit_count]) => get_number(digit_count),
            ("cast", [Expr::ScalarFunction(prefix), target])
                if prefix.name() == "left"
                    && *target == lit(SqlType::Varchar.get_logical_type().to_string()) =>
            {
                get_number(prefix.args.last()?)
            }
            (name, arguments) => {
                let choices = list_choices(name, arguments);
                let mut modifiers = choices.into_iter().map(|choice| find_type_modifier(choice, input));
                modifiers.next()?.filter(|&first| modifiers.all(|other| other == Some(first)))
            }
        },
        _ => None,
    }
}

fn find_column_modifier(plan: &LogicalPlan, index: usize) -> Option<u32> {
    let mut first = None;
    let is_common = test_sources(plan, index, &mut |source| {
        let modifier = match source {
            Source::Expr(expr, input) => find_type_modifier(expr, input),
            Source::Table(table, index) => table.get_type_modifier(index),
            Source::Other => None,
        };
        modifier.is_some_and(|modifier| *first.get_or_insert(modifier) == modifier)
    });
    first.filter(|_| is_common)
}
