//! Decides every type in a logical plan.
//!
//! DataFusion's type coercion still runs, for aggregates, window frames and limits. Before it does, every
//! scalar operator has become a call, and the inputs of each set operation and subquery comparison
//! have PostgreSQL's common type, so that it finds nothing to convert in them.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, DFSchemaRef, JoinType, NullEquality, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Distinct, Expr, ExprSchemable, LogicalPlan, ScalarUDF, Subquery, Union, lit};
use plimsoll_expr::{Binder, get_common_type, get_engine_type, get_type_name};
use plimsoll_protocol::error;
use plimsoll_protocol::expr::Expr as EngineExpr;

use super::function::SqlFunction;
use super::lower::convert_argument;
use super::operators::{build_cast, convert_operator};
use super::wrap_error;
use crate::projection::{build_projection, recompute_schema};

pub fn resolve_types(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let options = state.config_options();
    let start_time = state
        .execution_props()
        .query_execution_start_time
        .unwrap_or_else(|| std::time::SystemTime::now().into());
    let resolver = Resolver {
        time_zone: get_time_zone(options),
        now: build_timestamp_literal(start_time.timestamp_micros()),
    };
    super::coercion::coerce_plan(resolver.resolve_plan(plan, &[])?)
}

/// A session's offset is east of UTC, and its `CET` is the zone and not the abbreviation.
pub fn get_time_zone(options: &ConfigOptions) -> String {
    let name = options.execution.time_zone.as_deref().unwrap_or("UTC");
    match name.split_at_checked(1) {
        Some(("+", offset)) => format!("-{offset}"),
        Some(("-", offset)) => format!("+{offset}"),
        _ if ["CET", "EET", "MET", "WET"].contains(&name) => format!(":{name}"),
        _ => name.to_owned(),
    }
}

pub(super) fn build_timestamp_literal(microseconds: i64) -> Expr {
    lit(ScalarValue::TimestampMicrosecond(Some(microseconds), Some("UTC".into())))
}

struct Resolver {
    time_zone: String,
    now: Expr,
}

/// A value whose type is to be unified with others: its type, and the value itself if it is a literal.
type Candidate<'a> = (DataType, Option<&'a ScalarValue>);

impl Resolver {
    /// `outer_schemas` are the resolved inputs of the enclosing queries, the innermost last.
    fn resolve_plan(&self, plan: LogicalPlan, outer_schemas: &[&DFSchema]) -> Result<LogicalPlan> {
        let mut previous_schema: Option<DFSchemaRef> = None;
        let is_join = matches!(plan, LogicalPlan::Join(_));
        let resolve_input = |input: LogicalPlan| {
            let lateral_schema = previous_schema.take().filter(|_| is_join);
            let schemas: Vec<_> = outer_schemas.iter().copied().chain(lateral_schema.as_deref()).collect();
            let resolved = self.resolve_plan(input, &schemas)?;
            previous_schema = Some(resolved.schema().clone());
            Ok(Transformed::yes(resolved))
        };
        match plan.map_children(resolve_input).data()? {
            LogicalPlan::Union(union) => {
                Union::try_new_with_loose_types(self.unify_inputs(union.inputs, "UNION")?)
                    .map(LogicalPlan::Union)
            }
            // Only these two set operations join with NULLs equal.
            LogicalPlan::Join(mut join) if join.null_equality == NullEquality::NullEqualsNull => {
                let construct = if join.join_type == JoinType::LeftSemi { "INTERSECT" } else { "EXCEPT" };
                // Duplicates are removed after the conversion, which can make different values equal.
                let (left, is_distinct) = match &*join.left {
                    LogicalPlan::Distinct(Distinct::All(input)) => (input.clone(), true),
                    _ => (join.left, false),
                };
                let mut inputs = self.unify_inputs(vec![left, join.right], construct)?;
                (join.right, join.left) = (inputs.remove(1), inputs.remove(0));
                if is_distinct {
                    join.left = Arc::new(LogicalPlan::Distinct(Distinct::All(join.left)));
                }
                LogicalPlan::Join(join).recompute_schema()
            }
            node => self.resolve_expressions(node, outer_schemas),
        }
    }

    fn resolve_expressions(&self, node: LogicalPlan, outer_schemas: &[&DFSchema]) -> Result<LogicalPlan> {
        plimsoll_budget::check_budget();
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        let subquery_schemas = [outer_schemas, &[&schema]].concat();
        let node = node
            .map_subqueries(|subquery| self.resolve_plan(subquery, &subquery_schemas).map(Transformed::yes))
            .data()?;
        let resolve_expr = |expr: Expr| {
            let name = names.save(&expr);
            let resolved = expr.transform_down_up(
                |expr| {
                    Ok(Transformed::yes(
                        self.apply_session(convert_operator(retype_outer_reference(expr, outer_schemas))),
                    ))
                },
                |expr| self.resolve_subquery_comparison(expr, &schema).map(Transformed::yes),
            )?;
            Ok(resolved.update_data(|expr| name.restore(expr)))
        };
        recompute_schema(node.map_expressions(resolve_expr).data()?)
    }

    fn apply_session(&self, mut expr: Expr) -> Expr {
        if let Expr::ScalarFunction(ScalarFunction { func: function, args: arguments }) = &mut expr
            && let Some(current) = function.inner().downcast_ref::<SqlFunction>()
        {
            if current.name == "now" && arguments.is_empty() {
                return self.now.clone();
            }
            if current.time_zone != self.time_zone {
                *function =
                    ScalarUDF::from(SqlFunction { time_zone: self.time_zone.clone(), ..current.clone() })
                        .into();
            }
        }
        expr
    }

    fn unify(&self, candidates: &[Candidate], construct: &str) -> Result<DataType> {
        plimsoll_budget::check_budget();
        let input_types: Vec<_> = candidates.iter().map(|(data_type, _)| data_type.clone()).collect();
        let convert = |(index, (_, literal)): (usize, &Candidate)| match literal {
            Some(text @ ScalarValue::Utf8(_)) => convert_argument(text),
            _ => Ok(EngineExpr::Column(index)),
        };
        let exprs: Vec<_> =
            candidates.iter().enumerate().map(convert).collect::<Result<_, _>>().map_err(wrap_error)?;
        Binder { input_types: &input_types, time_zone: &self.time_zone }
            .find_common_type(&exprs, construct)
            .map_err(wrap_error)
    }

    fn convert(&self, expr: Expr, schema: &DFSchema, target: &DataType) -> Result<Expr> {
        plimsoll_budget::check_budget();
        Ok(if &expr.get_type(schema)? == target {
            expr
        } else {
            self.apply_session(build_cast(expr, target))
        })
    }

    fn convert_columns(&self, plan: Arc<LogicalPlan>, types: &[DataType]) -> Result<Arc<LogicalPlan>> {
        let schema = plan.schema();
        if schema.fields().iter().map(|field| field.data_type()).eq(types) {
            return Ok(plan);
        }
        let convert = |(column, target): (Column, _)| {
            Ok(self
                .convert(Expr::Column(column.clone()), schema, target)?
                .alias_qualified(column.relation, column.name))
        };
        let exprs = schema.columns().into_iter().zip(types).map(convert).collect::<Result<_>>()?;
        build_projection(exprs, plan).map(Arc::new)
    }

    fn unify_inputs(&self, inputs: Vec<Arc<LogicalPlan>>, construct: &str) -> Result<Vec<Arc<LogicalPlan>>> {
        let unify_column = |index| {
            let candidates: Vec<_> = inputs.iter().map(|input| describe_column(input, index)).collect();
            match candidates.iter().all(|(data_type, _)| data_type.is_null()) {
                true => Ok(DataType::Null),
                false => self.unify(&candidates, construct),
            }
        };
        let types = (0..inputs[0].schema().fields().len()).map(unify_column).collect::<Result<Vec<_>>>()?;
        inputs.into_iter().map(|input| self.convert_columns(input, &types)).collect()
    }

    fn resolve_subquery_comparison(&self, mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
        if let Expr::InSubquery(InSubquery { expr: value, subquery: Subquery { subquery, .. }, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery: Subquery { subquery, .. }, .. }) =
            &mut expr
            && subquery.schema().fields().len() == 1
        {
            let candidates = [describe_expr(value, schema)?, describe_column(subquery, 0)];
            let unified = self.unify(&candidates, "IN").map_err(|_| {
                let [left, right] = candidates.each_ref().map(|(data_type, _)| {
                    get_engine_type(data_type).map_or("unknown", |data_type| get_type_name(&data_type))
                });
                wrap_error(error!(UndefinedFunction, "operator does not exist: {left} = {right}"))
            })?;
            // Unlike a set operation, a comparison of `real` with another number is in double precision.
            let common_type = get_common_type(&candidates[0].0, &candidates[1].0)
                .filter(DataType::is_floating)
                .unwrap_or(unified);
            **value = self.convert((**value).clone(), schema, &common_type)?;
            *subquery = self.convert_columns(subquery.clone(), &[common_type])?;
        }
        Ok(expr)
    }
}

/// An outer reference carries a type, which was recorded before set operations were unified.
fn retype_outer_reference(mut expr: Expr, outer_schemas: &[&DFSchema]) -> Expr {
    if let Expr::OuterReferenceColumn(field, column) = &mut expr
        && let Some(resolved) = outer_schemas
            .iter()
            .rev()
            .find_map(|schema| Some(schema.field(schema.maybe_index_of_column(column)?)))
    {
        *field = resolved.clone();
    }
    expr
}

fn describe_expr<'a>(expr: &'a Expr, schema: &DFSchema) -> Result<Candidate<'a>> {
    Ok((expr.get_type(schema)?, expr.as_literal()))
}

fn describe_column(plan: &LogicalPlan, index: usize) -> Candidate<'_> {
    let literal = match plan {
        LogicalPlan::SubqueryAlias(alias) => return describe_column(&alias.input, index),
        LogicalPlan::Projection(projection) => match &projection.expr[index] {
            Expr::Alias(alias) => alias.expr.as_literal(),
            expr => expr.as_literal(),
        },
        _ => None,
    };
    (plan.schema().field(index).data_type().clone(), literal)
}
