//! The types of parameters that have no value yet. Each gets the type that a quoted literal would get in its place.
//!
//! Such a parameter is a call of [`PARAMETER`], of type `Null`. The binder converts that type as it does a quoted
//! literal, so the cast that it puts around the parameter has the answer.

use std::collections::HashMap;
use std::iter::zip;
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::{DataType, IntervalUnit};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{
    Column, DFSchema, DFSchemaRef, JoinConstraint, JoinType, NullEquality, Result, ScalarValue,
};
use datafusion::logical_expr::expr::{InSubquery, ScalarFunction, SetComparison};
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::{Expr as EngineExpr, Function};

use super::function::{RANGE_OFFSETS, SqlFunction, build_call};
use super::literals::is_parameter;
use super::operators::{build_cast, convert_operator};
use super::wrap_error;
use crate::bind::PAIR_AGGREGATES;
use crate::lineage::list_choices;

/// Its argument is the placeholder's text, such as `$1`, or a call from [`defer_choice_type`].
pub(super) const PARAMETER: &str = "parameter";

/// Returns the placeholder's text, if `expr` is a parameter.
pub fn get_placeholder(expr: &Expr) -> Option<&str> {
    match expr {
        Expr::Alias(alias) => get_placeholder(&alias.expr),
        Expr::ScalarFunction(call) if call.name() == PARAMETER => {
            call.args.first()?.as_literal()?.try_as_str()?
        }
        _ => None,
    }
}

/// Hides the type of a call such as `coalesce($1, '0')`, which is `text` unless another use types the parameter first.
pub fn defer_choice_type(expr: Expr) -> Expr {
    let Expr::ScalarFunction(call) = &expr else { return expr };
    let mut choices = list_choices(call.name(), &call.args);
    choices.retain(|choice| !matches!(choice.as_literal(), Some(ScalarValue::Null | ScalarValue::Utf8(_))));
    let is_deferred = !choices.is_empty()
        && choices
            .iter()
            .all(|choice| matches!(choice, Expr::ScalarFunction(call) if call.name() == PARAMETER))
        && expr.get_type(&DFSchema::empty()).is_ok_and(|data_type| data_type.is_string());
    if is_deferred { build_call(PARAMETER, vec![expr]) } else { expr }
}

pub(super) fn has_parameter(expr: &Expr) -> bool {
    expr.exists(|expr| Ok(get_placeholder(expr).is_some())).unwrap_or(true)
}

pub fn contains_parameter(query: &impl datafusion::sql::sqlparser::ast::Visit) -> bool {
    let search = ast::visit_expressions(query, |expr| {
        if is_parameter(expr) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    search.is_break()
}

/// Makes `ctes` the first relations of `plan`, so that inference visits them in order, even those that nothing reads.
/// Each is the input of an anti join on `false`, which preserves the schema and the rows.
pub fn prepend_ctes(plan: LogicalPlan, ctes: &[Arc<LogicalPlan>]) -> Result<LogicalPlan> {
    if ctes.is_empty() {
        return Ok(plan);
    }
    let prepend_cte = |relation, cte: &Arc<LogicalPlan>| {
        let join = Join::try_new(
            cte.clone(),
            Arc::new(relation),
            vec![],
            Some(lit(false)),
            JoinType::RightAnti,
            JoinConstraint::On,
            NullEquality::NullEqualsNothing,
            false,
        );
        join.map(LogicalPlan::Join)
    };
    plan.transform_down(|node| {
        if !matches!(node, LogicalPlan::SubqueryAlias(_)) && !node.inputs().is_empty() {
            return Ok(Transformed::no(node));
        }
        Ok(Transformed::new(ctes.iter().try_rfold(node, prepend_cte)?, true, TreeNodeRecursion::Stop))
    })
    .data()
}

/// Returns types by the placeholder's text. As in PostgreSQL, the first use that implies a type decides.
pub fn infer_parameter_types(plan: &LogicalPlan) -> plimsoll_protocol::Result<HashMap<String, DataType>> {
    let mut inference = Inference::default();
    inference.visit_plan(plan).map_err(crate::convert_error)?;
    Ok(inference.types)
}

/// Returns the value and the bounds, if `expr` is a `BETWEEN`.
fn find_between_operands(expr: &Expr) -> Option<[&Expr; 3]> {
    match expr {
        Expr::Between(between) => Some([&*between.expr, &*between.low, &*between.high]),
        Expr::ScalarFunction(call) => match (call.name(), &call.args[..]) {
            ("between" | "between symmetric", [value, low, high]) => Some([value, low, high]),
            _ => None,
        },
        _ => None,
    }
}

/// Returns, for each argument of a simple CASE, the operand that it is compared with.
fn list_case_operands(expr: &Expr) -> impl Iterator<Item = Option<&Expr>> {
    let arguments = match expr {
        Expr::ScalarFunction(call) if call.name() == "simple case" => &call.args[..call.args.len() - 1],
        _ => &[],
    };
    (0..arguments.len()).map(|index| (index % 2 == 1).then(|| &arguments[0]))
}

#[derive(Default)]
struct Inference {
    types: HashMap<String, DataType>,
    /// The targets, keys, aggregates and window functions that no visited expression has read yet, with their input schemas.
    definitions: HashMap<Column, (Expr, DFSchemaRef)>,
}

impl Inference {
    fn is_untyped(&self, expr: &Expr) -> bool {
        get_placeholder(expr).is_some_and(|placeholder| !self.types.contains_key(placeholder))
    }

    fn record_type<'a>(&mut self, exprs: impl IntoIterator<Item = &'a Expr>, data_type: &DataType) {
        for expr in exprs.into_iter().filter(|_| !data_type.is_null()) {
            let Some(placeholder) = get_placeholder(expr) else { continue };
            self.types.entry(placeholder.into()).or_insert_with(|| data_type.clone());
        }
    }

    /// Casts the parameters in `expr` that an earlier use has typed. A `text` is bound as a quoted literal, and needs no cast.
    fn apply_known_types(&self, expr: Expr) -> Result<Expr> {
        let apply_type = |expr| {
            Ok(match get_placeholder(&expr).and_then(|placeholder| self.types.get(placeholder)) {
                Some(data_type) if !data_type.is_string() => Transformed::yes(build_cast(expr, data_type)),
                None if let Expr::ScalarFunction(call) = &expr
                    && let (PARAMETER, [choice @ Expr::ScalarFunction(_)]) =
                        (call.name(), &call.args[..]) =>
                {
                    Transformed::yes(choice.clone())
                }
                _ => Transformed::no(expr),
            })
        };
        expr.transform_up(apply_type).data()
    }

    /// Visits FROM, the SELECT list, WHERE and then the keys, which is PostgreSQL's order. WHERE precedes SET.
    fn visit_plan(&mut self, plan: &LogicalPlan) -> Result<()> {
        let (mut clauses, mut node) = (Vec::new(), plan);
        while let [input] = node.inputs()[..]
            && !matches!(node, LogicalPlan::SubqueryAlias(_))
            && !crate::sql::is_change_projection(node)
        {
            clauses.push(std::mem::replace(&mut node, input));
        }
        node.inputs().into_iter().try_for_each(|input| self.visit_plan(input))?;
        clauses.reverse();
        // This projection also computes sort keys that are not in the SELECT list.
        let sort_input = clauses.windows(3).find_map(|nodes| {
            matches!(nodes, [_, LogicalPlan::Sort(_), LogicalPlan::Projection(_)]).then_some(nodes[0])
        });
        let is_deferred = |clause: &LogicalPlan| {
            matches!(clause, LogicalPlan::Aggregate(_) | LogicalPlan::Window(_) | LogicalPlan::Sort(_))
                || sort_input.is_some_and(|input| std::ptr::eq(input, clause))
        };
        clauses.sort_by_key(|clause| {
            (is_deferred(clause), matches!(clause, LogicalPlan::Filter(_) | LogicalPlan::Limit(_)))
        });
        for clause in clauses.iter().filter(|clause| is_deferred(clause)) {
            self.record_definitions(clause)?;
        }
        [node].into_iter().chain(clauses).try_for_each(|clause| self.visit_node(clause))
    }

    fn record_definitions(&mut self, node: &LogicalPlan) -> Result<TreeNodeRecursion> {
        let mut record = |expr: &Expr| {
            if let Expr::Alias(alias) = expr {
                let definition = ((*alias.expr).clone(), node.inputs()[0].schema().clone());
                self.definitions.insert(Column::new(alias.relation.clone(), &alias.name), definition);
            }
            Ok(TreeNodeRecursion::Continue)
        };
        node.apply_expressions(|expr| expr.apply(&mut record))
    }

    fn visit_node(&mut self, node: &LogicalPlan) -> Result<()> {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|expr| {
            match node {
                LogicalPlan::Filter(_) | LogicalPlan::Join(_) => self.record_type([expr], &DataType::Boolean),
                LogicalPlan::Limit(_) => self.record_type([expr], &DataType::Int64),
                _ => {}
            }
            self.visit_expr(expr, &schema)
        })
        .map(drop)
    }

    fn visit_expr(&mut self, expr: &Expr, schema: &DFSchema) -> Result<TreeNodeRecursion> {
        plimsoll_budget::check_budget();
        if let Expr::Column(column) = expr
            && let Some((mut definition, input_schema)) = self.definitions.remove(column)
        {
            // The keys of a window follow the other clauses, and are visited with its node.
            if let Expr::WindowFunction(call) = &mut definition {
                call.params.partition_by.clear();
                call.params.order_by.clear();
            }
            return self.visit_expr(&definition, &input_schema);
        }
        // As in PostgreSQL, the comparison with the lower bound precedes the uses inside the upper bound.
        if let Some([value, low, high]) = find_between_operands(expr)
            && self.is_untyped(value) != self.is_untyped(low)
            && get_placeholder(high).is_none()
            && has_parameter(high)
        {
            self.visit_expr(&value.clone().gt_eq(low.clone()), schema)?;
            return self.visit_expr(high, schema);
        }
        if let Some(subquery) = crate::sql::get_subquery(expr) {
            self.visit_plan(&subquery.subquery)?;
        }
        let (mut has_parameter_operand, mut case_operands) = (false, list_case_operands(expr));
        expr.apply_children(|operand| {
            has_parameter_operand |= get_placeholder(operand).is_some();
            // A comparison of a simple CASE precedes the uses inside its result.
            if let Some(value) = case_operands.next().flatten()
                && self.is_untyped(operand)
                && !self.is_untyped(value)
            {
                let comparison = self.apply_known_types(value.clone().eq(operand.clone()))?;
                _ = self.type_operands(&convert_operator(comparison), schema);
            }
            self.visit_expr(operand, schema)
        })?;

        if has_parameter_operand || matches!(expr, Expr::WindowFunction(_)) {
            // If the types conflict, binding the values reports that.
            _ = self.type_operands(&convert_operator(self.apply_known_types(expr.clone())?), schema);
        }
        Ok(TreeNodeRecursion::Continue)
    }

    fn type_operands(&mut self, expr: &Expr, schema: &DFSchema) -> Result<()> {
        match expr {
            // With the target type, an invalid value would fail before the cast.
            Expr::ScalarFunction(call) if call.name() == "try cast" => {
                self.record_type(&call.args, &DataType::Utf8View)
            }
            Expr::ScalarFunction(call) if call.name() == "cast" => {
                self.record_type(&call.args, &expr.get_type(schema)?)
            }
            Expr::ScalarFunction(call) => self.type_arguments(call, schema)?,
            Expr::BinaryExpr(conjunction) => {
                self.record_type([&*conjunction.left, &*conjunction.right], &DataType::Boolean)
            }
            Expr::Not(operand) if get_placeholder(operand).is_none() => {
                self.type_operands(operand, schema)?
            }
            Expr::Not(operand) => self.record_type([&**operand], &DataType::Boolean),
            Expr::InSubquery(InSubquery { expr: operand, subquery, .. })
            | Expr::SetComparison(SetComparison { expr: operand, subquery, .. }) => {
                // `varchar` has no comparison of its own.
                let data_type = subquery.subquery.schema().field(0).data_type();
                self.record_type(
                    [&**operand],
                    if data_type.is_string() { &DataType::Utf8View } else { data_type },
                )
            }
            Expr::AggregateFunction(call) => {
                self.type_aggregate(call.func.name(), &call.params.args, call.params.filter.as_deref())
            }
            Expr::WindowFunction(call) => {
                self.type_aggregate(call.fun.name(), &call.params.args, call.params.filter.as_deref());
                if let [key, last] = &call.params.order_by[..]
                    && let Expr::ScalarFunction(offsets) = &last.expr
                    && offsets.name() == RANGE_OFFSETS
                {
                    let offset_type = match key.expr.get_type(schema)? {
                        DataType::Float32 => DataType::Float64,
                        key_type if key_type.is_temporal() => DataType::Interval(IntervalUnit::MonthDayNano),
                        key_type => key_type,
                    };
                    self.record_type(&offsets.args, &offset_type);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn type_arguments(&mut self, call: &ScalarFunction, schema: &DFSchema) -> Result<()> {
        let Some(function) = call.func.inner().downcast_ref::<SqlFunction>() else { return Ok(()) };
        let literals: Vec<Option<&ScalarValue>> = call.args.iter().map(Expr::as_literal).collect();
        let types = call.args.iter().map(|argument| argument.get_type(schema)).collect::<Result<Vec<_>>>()?;
        // The engine's types, which the casts have, do not distinguish `varchar` from `text`.
        let varchar = SqlType::Varchar.get_logical_type();
        let mut choices = zip(list_choices(call.name(), &types), list_choices(call.name(), &literals))
            .filter(|(data_type, literal)| !data_type.is_null() && literal.is_none());
        if choices.next().is_some_and(|(data_type, _)| *data_type == varchar) {
            self.record_type(list_choices(call.name(), &call.args), &varchar);
        }
        self.record_casts(&function.bind_for_types(&literals, &types).map_err(wrap_error)?, &call.args);
        Ok(())
    }

    /// The columns of `template` stand for `arguments`.
    fn record_casts(&mut self, template: &EngineExpr, arguments: &[Expr]) {
        let EngineExpr::Call { function, arguments: operands, data_type } = template else { return };
        match (function, &operands[..]) {
            (Function::Cast, &[EngineExpr::Column(index)]) => {
                self.record_type([&arguments[index]], data_type)
            }
            _ => operands.iter().for_each(|operand| self.record_casts(operand, arguments)),
        }
    }

    /// Types the arguments of an aggregate or window function.
    fn type_aggregate(&mut self, name: &str, arguments: &[Expr], filter: Option<&Expr>) {
        match name {
            "ntile" => self.record_type(arguments, &DataType::Int32),
            "lag" | "lead" | "nth_value" => self.record_type(arguments.get(1), &DataType::Int32),
            "percentile_cont" | "percentile_disc" => self.record_type(arguments.get(1), &DataType::Float64),
            "bool_and" | "bool_or" | "every" => self.record_type(arguments, &DataType::Boolean),
            _ if PAIR_AGGREGATES.contains(&name) => self.record_type(arguments, &DataType::Float64),
            _ => {}
        }
        self.record_type(filter, &DataType::Boolean);
    }
}
