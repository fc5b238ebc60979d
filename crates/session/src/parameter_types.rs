//! The types of parameters that a client leaves to the server. Drivers encode each value for the type reported.

use std::collections::{HashMap, HashSet};

use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion::common::DFSchema;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, cast};
use plimsoll_budget::check_budget;
use plimsoll_pgformat::{Parameter, Type, get_postgres_type};
use plimsoll_planner::run_planning_task;
use plimsoll_protocol::{ErrorKind, Result};

use crate::binding::BindingMode;
use crate::resolver::{Purpose, Resolver};
use crate::{Session, Statement};

/// Tried in this order for an argument that cannot have the type of another argument.
const FALLBACK_TYPES: [DataType; 5] = [
    DataType::Utf8View,
    DataType::Float64,
    DataType::Int32,
    DataType::Interval(IntervalUnit::MonthDayNano),
    DataType::Timestamp(TimeUnit::Microsecond, None),
];

impl Session {
    /// Replaces each `Type::UNKNOWN` by the type that the parameter's context implies, or by `text`.
    pub async fn infer_parameter_types(&self, statement: &Statement, types: &mut [Type]) -> Result<()> {
        let Some(query) = statement.command.get_query().filter(|_| types.contains(&Type::UNKNOWN)) else {
            return Ok(());
        };
        let (resolver, nulls) = (Resolver::new(self, Purpose::Describe)?, Parameter::build_nulls(types));
        let query = resolver.bind_sql(&query.sql, &nulls, BindingMode::TypeInference).await;
        let array_numbers: HashSet<_> =
            query.iter().flat_map(|query| query.untyped_array_numbers.clone()).collect();
        let mut inferred = match async { resolver.plan_query(query?).await }.await {
            Ok(plan) => run_planning_task(&resolver.state, move |_, _| Ok(infer_types(&plan))).await?,
            Err(error) if error.kind == ErrorKind::OutOfMemory => return Err(error),
            // A query that cannot be planned with placeholders may well be with values.
            Err(_) => HashMap::new(),
        };
        for (value_type, number) in
            types.iter_mut().zip(1..).filter(|(value_type, _)| **value_type == Type::UNKNOWN)
        {
            let data_type = inferred.remove(&format!("${number}")).unwrap_or(DataType::Utf8View);
            let is_array = array_numbers.contains(&number);
            *value_type =
                get_postgres_type(&if is_array { DataType::new_list(data_type, true) } else { data_type });
        }
        Ok(())
    }
}

/// Returns types by placeholder. DataFusion infers those in comparisons; other operators are calls.
fn infer_types(plan: &LogicalPlan) -> HashMap<String, DataType> {
    let known = plan.get_parameter_types().unwrap_or_default().into_iter();
    let mut types: HashMap<_, _> = known.filter_map(|(name, data_type)| Some((name, data_type?))).collect();
    _ = plan.apply_with_subqueries(|node| {
        let schema = merge_schema(&node.inputs());
        node.apply_expressions(|root| {
            root.apply(|expr| {
                check_budget();
                if let (LogicalPlan::Limit(_), Expr::Placeholder(placeholder)) = (node, expr) {
                    types.insert(placeholder.id.clone(), DataType::Int64);
                }
                for (name, data_type) in infer_operand_types(expr, &schema) {
                    types.entry(name).or_insert(data_type);
                }
                Ok(TreeNodeRecursion::Continue)
            })
        })
    });
    types
}

/// Returns a type for each placeholder that is an operand of `expr`.
fn infer_operand_types(expr: &Expr, schema: &DFSchema) -> Vec<(String, DataType)> {
    let (operands, data_type) = match expr {
        Expr::Cast(operation) => (std::slice::from_ref(&*operation.expr), expr.get_type(schema).ok()),
        Expr::ScalarFunction(call) if call.args.iter().any(is_placeholder) => {
            let data_type = match call.name() {
                "cast" => expr.get_type(schema).ok(),
                "numeric" => Some(DataType::Decimal128(38, 0)),
                _ => find_accepted_type(call, schema),
            };
            (&call.args[..], data_type)
        }
        _ => return Vec::new(),
    };
    let placeholders = operands.iter().filter_map(|operand| match operand {
        Expr::Placeholder(placeholder) => Some((placeholder.id.clone(), data_type.clone()?)),
        _ => None,
    });
    placeholders.collect()
}

/// Returns the first type that makes `call` valid if all its placeholders have it.
fn find_accepted_type(call: &ScalarFunction, schema: &DFSchema) -> Option<DataType> {
    // A quoted literal is `Utf8`, and has no type of its own yet.
    let argument_types = call.args.iter().filter_map(|argument| argument.get_type(schema).ok());
    let argument_types =
        argument_types.filter(|data_type| !matches!(data_type, DataType::Null | DataType::Utf8));
    argument_types.chain(FALLBACK_TYPES).find(|data_type| {
        let arguments = call.args.iter().cloned().map(|argument| match is_placeholder(&argument) {
            true => cast(argument, data_type.clone()),
            false => argument,
        });
        call.func.call(arguments.collect()).get_type(schema).is_ok()
    })
}

fn is_placeholder(expr: &Expr) -> bool {
    matches!(expr, Expr::Placeholder(_))
}
