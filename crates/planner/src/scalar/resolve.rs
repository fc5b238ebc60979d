//! Converts the remaining operators in a logical plan, and applies the session's time zone and clock.
//!
//! DataFusion's type coercion still runs, for aggregates, window frames and limits. Before it does, every
//! scalar operator has become a call, and the inputs of each set operation and subquery comparison
//! have PostgreSQL's common type, so that it finds nothing to convert in them.

use std::cell::LazyCell;
use std::sync::Arc;
use std::time::SystemTime;

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, Result, ScalarValue};
use datafusion::execution::SessionState;
use datafusion::logical_expr::expr::{InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, ScalarUDF, Subquery, lit};
use plimsoll_expr::{DateInput, FieldOrder, LiteralSource, Zone};
use plimsoll_protocol::error;
use plimsoll_protocol::expr::Expr as EngineExpr;

use super::common_type::{
    convert_columns, convert_expr, describe_column, describe_expr, find_comparison_type,
};
use super::function::SqlFunction;
use super::operators::convert_operator;
use super::wrap_error;
use crate::projection::recompute_schema;
use crate::sql::VIEW_MARK;

/// What a statement's dates and times depend on, besides the time zone. It is an extension of a state's configuration.
#[derive(Clone, Copy)]
pub struct SessionTimes {
    pub transaction_start: SystemTime,
    pub statement_start: SystemTime,
    pub field_order: FieldOrder,
    pub literal_source: LiteralSource,
    /// See [`DateInput::literal_zone`].
    pub literal_zone: Option<Zone>,
}

pub fn resolve_types(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    super::coercion::coerce_plan(Resolver::new(state).resolve_plan(plan)?)
}

/// Applies the settings of `state` to the calls in `plan`, which is a view. Those that already have settings keep them,
/// and its `literal_zone` does not apply to the views that it reads.
pub fn resolve_calls(state: &SessionState, plan: LogicalPlan) -> Result<LogicalPlan> {
    let resolver = Resolver::new(state);
    let times = Arc::new(SessionTimes { literal_zone: None, ..*resolver.times });
    let nested_resolver = Resolver { times, ..Resolver::new(state) };
    let resolve_nested_view = |node| match &node {
        LogicalPlan::SubqueryAlias(mark) if mark.alias.schema() == Some(VIEW_MARK) => nested_resolver
            .resolve_plan(node)
            .map(|view| Transformed::new(view, true, TreeNodeRecursion::Jump)),
        _ => Ok(Transformed::no(node)),
    };
    resolver.resolve_plan(plan.transform_down_with_subqueries(resolve_nested_view).data()?)
}

/// Refuses `view` if an array in it lacks a subscript for some dimension. That gives NULL, but gave the inner array
/// in 0.5.0, and a stored view must not change its meaning.
pub fn check_view_subscripts(view: &LogicalPlan) -> Result<()> {
    let check_node = |node: &LogicalPlan| {
        let schema = LazyCell::new(|| merge_schema(&node.inputs()));
        let mut check_expr = |expr: &Expr| {
            plimsoll_budget::check_budget();
            if let Expr::ScalarFunction(ScalarFunction { func, args }) = expr
                && let Some(function) = func.inner().downcast_ref::<SqlFunction>()
                && function.name == "subscript of"
            {
                let types =
                    args.iter().map(|argument| argument.get_type(&*schema)).collect::<Result<Vec<_>>>()?;
                let literals = Vec::from_iter(args.iter().map(Expr::as_literal));
                if let Ok(EngineExpr::Literal(..)) = function.bind_for_types(&literals, &types) {
                    return Err(wrap_error(error!(
                        Unsupported,
                        "an array in a view needs one subscript for each dimension; use element_at for an inner array"
                    )));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut check_expr))
    };
    view.apply_with_subqueries(check_node).map(drop)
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

fn build_timestamp_literal(time: SystemTime) -> Expr {
    lit(ScalarValue::TimestampMicrosecond(Some(convert_to_microseconds(time)), Some("UTC".into())))
}

fn convert_to_microseconds(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64
}

/// Like [`resolve_types`], for an expression that has no column or subquery.
pub(super) fn resolve_constant(state: &SessionState, expr: Expr) -> Result<Expr> {
    let resolver = Resolver::new(state);
    expr.transform_down(|expr| Ok(Transformed::yes(resolver.apply_session(convert_operator(expr))))).data()
}

struct Resolver {
    time_zone: String,
    times: Arc<SessionTimes>,
}

impl Resolver {
    fn new(state: &SessionState) -> Self {
        let times = state.config().get_extension().expect("the state of a statement has SessionTimes");
        Self { time_zone: get_time_zone(state.config_options()), times }
    }

    fn resolve_plan(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        plan.transform_up_with_subqueries(|node| self.resolve_expressions(node).map(Transformed::yes)).data()
    }

    fn resolve_expressions(&self, node: LogicalPlan) -> Result<LogicalPlan> {
        plimsoll_budget::check_budget();
        let (names, schema) = (NamePreserver::new(&node), merge_schema(&node.inputs()));
        let resolve_expr = |expr: Expr| {
            let name = names.save(&expr);
            let resolved = expr.transform_down_up(
                |expr| Ok(Transformed::yes(self.apply_session(convert_operator(expr)))),
                |expr| {
                    let expr = self.resolve_subquery_comparison(expr, &schema)?;
                    self.check_new_literals(&expr, &schema).map(|()| Transformed::yes(expr))
                },
            )?;
            Ok(resolved.update_data(|expr| name.restore(expr)))
        };
        recompute_schema(node.map_expressions(resolve_expr).data()?)
    }

    /// Reads the quoted operands of `expr` if it is in a new view, which is stored without being run.
    fn check_new_literals(&self, expr: &Expr, schema: &DFSchema) -> Result<()> {
        match expr {
            _ if self.times.literal_source != LiteralSource::NewView => Ok(()),
            Expr::ScalarFunction(_) => expr.get_type(schema).map(drop),
            Expr::InSubquery(InSubquery { expr: value, .. })
            | Expr::SetComparison(SetComparison { expr: value, .. }) => value.get_type(schema).map(drop),
            _ => Ok(()),
        }
    }

    fn apply_session(&self, mut expr: Expr) -> Expr {
        if let Expr::ScalarFunction(ScalarFunction { func: function, args: arguments }) = &mut expr
            && let Some(current) = function.inner().downcast_ref::<SqlFunction>()
        {
            let SessionTimes {
                transaction_start,
                statement_start,
                field_order,
                literal_source,
                literal_zone,
            } = *self.times;
            match (current.name.as_str(), &arguments[..]) {
                ("now", []) => return build_timestamp_literal(transaction_start),
                ("statement now", []) => return build_timestamp_literal(statement_start),
                _ if current.date_input.is_some() => return expr,
                _ => {}
            }
            let now = Some(convert_to_microseconds(transaction_start));
            let (name, time_zone) = (current.name.clone(), self.time_zone.clone());
            let date_input = Some(DateInput { field_order, literal_source, literal_zone, now });
            *function = ScalarUDF::from(SqlFunction { name, time_zone, date_input }).into();
        }
        expr
    }

    fn resolve_subquery_comparison(&self, mut expr: Expr, schema: &DFSchema) -> Result<Expr> {
        if let Expr::InSubquery(InSubquery { expr: value, subquery: Subquery { subquery, .. }, .. })
        | Expr::SetComparison(SetComparison { expr: value, subquery: Subquery { subquery, .. }, .. }) =
            &mut expr
            && subquery.schema().fields().len() == 1
        {
            let candidates = [describe_expr(value, schema)?, describe_column(subquery, 0)];
            let common_type = find_comparison_type(&candidates)?;
            **value = self.apply_session(convert_expr((**value).clone(), schema, &common_type)?);
            let converted = convert_columns(subquery.clone(), &[common_type])?;
            if !Arc::ptr_eq(&converted, subquery) {
                *subquery = Arc::new(self.resolve_expressions(Arc::unwrap_or_clone(converted))?);
            }
        }
        Ok(expr)
    }
}
