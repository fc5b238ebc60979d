//! PostgreSQL's common type, for the constructs that are not calls. They get it while they are planned, because
//! everything above them reads their types.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::logical_expr::expr::Alias;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, Values, lit};
use plimsoll_expr::{Binder, IdType, SqlType, get_engine_type};
use plimsoll_protocol::expr::{Expr as EngineExpr, get_static_scale};

use super::lower::convert_argument;
use super::operators::build_cast;
use super::padding::check_common_type;
use super::parameters::get_placeholder;
use super::wrap_error;
use crate::logical_types::restore_common_type;
use crate::projection::build_projection;

/// A value whose type is to be unified with others: its type, and the value itself if it is a literal.
pub(super) type Candidate<'a> = (DataType, Option<&'a ScalarValue>);

pub(super) fn describe_expr<'a>(expr: &'a Expr, schema: &DFSchema) -> Result<Candidate<'a>> {
    plimsoll_budget::check_budget();
    Ok((expr.get_type(schema)?, expr.as_literal()))
}

pub(super) fn describe_column(plan: &LogicalPlan, index: usize) -> Candidate<'_> {
    let literal = match plan {
        LogicalPlan::SubqueryAlias(alias) => return describe_column(&alias.input, index),
        LogicalPlan::Limit(limit) => return describe_column(&limit.input, index),
        LogicalPlan::Projection(projection) => match &projection.expr[index] {
            Expr::Alias(alias) => alias.expr.as_literal(),
            expr => expr.as_literal(),
        },
        _ => None,
    };
    (plan.schema().field(index).data_type().clone(), literal)
}

/// Returns the output `index` of the query `plan`, if it is a parameter that has no value yet.
fn find_parameter_output(plan: &LogicalPlan, index: usize) -> Option<&Expr> {
    match plan {
        LogicalPlan::Limit(_) | LogicalPlan::Sort(_) => find_parameter_output(plan.inputs()[0], index),
        LogicalPlan::Projection(projection) => match (&projection.expr[index], &*projection.input) {
            // This projection removes the sort keys that are not in the SELECT list.
            (Expr::Column(column), sort @ LogicalPlan::Sort(_)) => {
                find_parameter_output(sort, sort.schema().maybe_index_of_column(column)?)
            }
            (expr, _) => get_placeholder(expr).map(|_| expr),
        },
        _ => None,
    }
}

pub(super) fn find_common_type(candidates: &[Candidate], construct: &str) -> Result<DataType> {
    combine_candidates(candidates, |binder, exprs| binder.find_common_type(exprs, construct))
}

/// Returns the type in which `=` compares `candidates`.
pub(super) fn find_comparison_type(candidates: &[Candidate]) -> Result<DataType> {
    combine_candidates(candidates, |binder, exprs| binder.find_comparison_type(exprs, "="))
}

fn combine_candidates(
    candidates: &[Candidate],
    combine: impl Fn(&Binder, &[EngineExpr]) -> plimsoll_protocol::Result<DataType>,
) -> Result<DataType> {
    plimsoll_budget::check_budget();
    let input_types: Vec<_> = candidates.iter().map(|(data_type, _)| data_type.clone()).collect();
    let convert = |(index, (_, literal)): (usize, &Candidate)| match literal {
        Some(value @ (ScalarValue::Utf8(_) | ScalarValue::Int64(_))) => convert_argument(value),
        _ => Ok(EngineExpr::Column(index)),
    };
    let exprs: Vec<_> =
        candidates.iter().enumerate().map(convert).collect::<Result<_, _>>().map_err(wrap_error)?;
    // No type depends on the time zone.
    combine(&Binder::new(&input_types, "UTC"), &exprs).map_err(wrap_error)
}

/// The first id or `oid` decides, which is a `bigint` here.
pub fn find_common_id_type(candidates: &[Candidate]) -> Option<IdType> {
    let preceding = candidates.iter().take_while(|candidate| **candidate != (DataType::Int64, None));
    preceding.filter_map(|(data_type, _)| IdType::from_arrow(data_type)).next()
}

/// A column of only NULLs stays untyped.
fn find_column_type(candidates: &[Candidate], construct: &str) -> Result<DataType> {
    check_common_type(candidates)?;
    match candidates.iter().all(|(data_type, _)| data_type.is_null()) {
        true => Ok(DataType::Null),
        false => Ok(match (find_common_type(candidates, construct)?, find_common_id_type(candidates)) {
            (DataType::Int64, Some(id_type)) => SqlType::Id(id_type).get_logical_type(),
            (common_type, _) => {
                restore_common_type(candidates.iter().map(|candidate| &candidate.0), common_type)
            }
        }),
    }
}

pub(super) fn convert_expr(expr: Expr, schema: &DFSchema, target: &DataType) -> Result<Expr> {
    plimsoll_budget::check_budget();
    Ok(if &expr.get_type(schema)? == target { expr } else { build_cast(expr, target) })
}

pub fn convert_columns(plan: Arc<LogicalPlan>, types: &[DataType]) -> Result<Arc<LogicalPlan>> {
    let schema = plan.schema();
    if schema.fields().iter().map(|field| field.data_type()).eq(types) {
        return Ok(plan);
    }
    let convert = |(index, (column, target)): (usize, (Column, &DataType))| {
        // The cast gives a parameter its type, and reads `'today'`, only if it is the operand.
        let value = match (find_parameter_output(&plan, index), describe_column(&plan, index).1) {
            (Some(parameter), _) => parameter.clone().unalias(),
            (_, Some(text @ ScalarValue::Utf8(_)))
                if target.is_temporal() || plimsoll_expr::SqlType::has_temporal_part(target) =>
            {
                lit(text.clone())
            }
            _ => Expr::Column(column.clone()),
        };
        Ok(convert_expr(value, schema, target)?.alias_qualified(column.relation, column.name))
    };
    let exprs = schema.columns().into_iter().zip(types).enumerate().map(convert).collect::<Result<_>>()?;
    build_projection(exprs, plan).map(Arc::new)
}

/// Returns whether `alias` is a cast that [`convert_columns`] added. Unlike a cast in a select list, it keeps the qualifier
/// and the name of its operand.
pub fn is_column_conversion(alias: &Alias) -> bool {
    let Expr::ScalarFunction(call) = &*alias.expr else { return false };
    matches!(call.args.first(), Some(Expr::Column(column)) if column.relation == alias.relation && column.name == alias.name)
}

/// Returns `plan` with the type `text` for each column that has only untyped NULLs, as a stored table needs.
pub fn type_null_columns(plan: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
    let types = Vec::from_iter(plan.schema().fields().iter().map(|field| match field.data_type() {
        DataType::Null => DataType::Utf8View,
        other => other.clone(),
    }));
    convert_columns(plan, &types)
}

/// Converts the operands of the set operation `construct`, which have equal numbers of columns.
pub fn unify_plans(plans: [LogicalPlan; 2], construct: &str) -> Result<[LogicalPlan; 2]> {
    let find_type =
        |index| find_column_type(&plans.each_ref().map(|plan| describe_column(plan, index)), construct);
    let types = (0..plans[0].schema().fields().len()).map(find_type).collect::<Result<Vec<_>>>()?;
    let [left, right] = plans.map(|plan| convert_columns(Arc::new(plan), &types).map(Arc::unwrap_or_clone));
    Ok([left?, right?])
}

/// Converts the arguments `value` and `default` of the window function `name`.
pub fn unify_default(value: &mut Expr, default: &mut Expr, name: &str) -> Result<()> {
    unify_exprs(vec![value, default], name).map(drop)
}

/// Converts `exprs`, whose columns are references that carry their types, and returns the common type.
fn unify_exprs(exprs: Vec<&mut Expr>, construct: &str) -> Result<DataType> {
    let schema = DFSchema::empty();
    let candidates = exprs.iter().map(|expr| describe_expr(expr, &schema)).collect::<Result<Vec<_>>>()?;
    let common_type = find_column_type(&candidates, construct)?;
    let literal_type = if common_type.is_string() { &DataType::Utf8View } else { &common_type };
    for expr in exprs {
        // Lowering gives a literal its engine type, which spares long lists of strings a cast for each.
        if expr
            .as_literal()
            .is_none_or(|value| get_engine_type(&value.data_type()).as_ref() != Ok(literal_type))
        {
            *expr = convert_expr(std::mem::take(expr), &schema, &common_type)?;
        }
    }
    Ok(common_type)
}

/// Returns a VALUES list of `rows`, which have equal lengths.
pub fn build_values(mut rows: Vec<Vec<Expr>>) -> Result<LogicalPlan> {
    let mut fields = Vec::new();
    for index in 0..rows.first().map_or(0, Vec::len) {
        let get_type = |row: &Vec<Expr>| row[index].get_type(&DFSchema::empty()).ok();
        let has_mixed_types = rows.windows(2).any(|pair| get_type(&pair[0]) != get_type(&pair[1]));
        let data_type = unify_exprs(rows.iter_mut().map(|row| &mut row[index]).collect(), "VALUES")?;
        if has_mixed_types && !data_type.is_integer() && get_static_scale(&data_type).is_some() {
            // Otherwise the added casts would pass for a declaration of the scale.
            rows[0][index] = std::mem::take(&mut rows[0][index]).alias("common type");
        }
        fields.push(Field::new(format!("column{}", index + 1), data_type, true));
    }
    Ok(LogicalPlan::Values(Values { schema: Arc::new(Schema::new(fields).try_into()?), values: rows }))
}
