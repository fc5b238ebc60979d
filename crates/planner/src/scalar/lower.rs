//! DataFusion's expressions as the engine's.

use std::collections::HashMap;

use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{BinaryExpr, Expr as LogicalExpr, Operator};
use plimsoll_expr::{Binder, evaluate_constant, get_engine_type, get_scalar, is_deterministic};
use plimsoll_protocol::expr::{Expr, Function, Scalar, is_numeric_type};
use plimsoll_protocol::{Result, bail};

use super::function::{AS_OF_MARK, SqlFunction};
use super::operators::convert_operator;
use super::parameters::get_placeholder;
use crate::convert_error;

/// BETWEEN, NULLIF and simple CASE repeat an operand, so nesting them grows an expression exponentially.
const MAX_EXPRESSION_NODES: usize = 1 << 18;
const COMPARISONS: &[&str] = &["=", "<>", "<", "<=", ">", ">=", "between", "in", "in each"];

/// Binds `expr`, which has no subquery, aggregate or window function, to the columns of `schema`.
/// These have distinct names and no qualifiers.
pub fn lower_expr(expr: &LogicalExpr, schema: &DFSchema) -> Result<Expr> {
    let expr = expr.clone().transform_down(|expr| Ok(Transformed::yes(convert_operator(expr))));
    let input_types = schema.fields().iter().map(|field| field.data_type());
    let input_types: Vec<_> =
        input_types.map(|data_type| get_engine_type(data_type).unwrap_or(data_type.clone())).collect();
    let column_indexes = schema.fields().iter().map(|field| field.name().as_str()).zip(0..).collect();
    Lowering { column_indexes, input_types: &input_types }.lower(&expr.data().map_err(convert_error)?)
}

fn convert_literal<C>(value: &ScalarValue) -> Result<Expr<C>> {
    let data_type = get_engine_type(&value.data_type())?;
    let array = cast(&value.to_array().map_err(convert_error)?, &data_type)?;
    if array.logical_null_count() > usize::from(value.is_null()) {
        bail!(NumericOverflow, "the literal {value} is out of range");
    }
    Ok(Expr::Literal(get_scalar(&array, 0), data_type))
}

/// Converts a literal argument. As in PostgreSQL, a small integer is an `integer`, and a quoted string has
/// no type yet.
pub fn convert_argument<C>(value: &ScalarValue) -> Result<Expr<C>> {
    match value {
        ScalarValue::Utf8(text) => {
            Ok(Expr::Literal(text.clone().map_or(Scalar::Null, Scalar::Text), DataType::Utf8))
        }
        &ScalarValue::Int64(Some(integer)) if i32::try_from(integer).is_ok() => {
            Ok(Expr::Literal(Scalar::Integer(integer.into()), DataType::Int32))
        }
        _ => convert_literal(value),
    }
}

struct Lowering<'a> {
    column_indexes: HashMap<&'a str, usize>,
    input_types: &'a [DataType],
}

impl Lowering<'_> {
    fn lower(&self, expr: &LogicalExpr) -> Result<Expr> {
        plimsoll_budget::check_budget();
        if let Some(placeholder) = get_placeholder(expr) {
            bail!(ProtocolViolation, "parameter {placeholder} has no value");
        }
        match expr {
            LogicalExpr::Alias(alias) => self.lower(&alias.expr),
            LogicalExpr::Column(column) => Ok(Expr::Column(self.column_indexes[column.name()])),
            LogicalExpr::Literal(value, _) => convert_literal(value),
            LogicalExpr::Not(operand) => self.lower_logic("not", &[operand]),
            LogicalExpr::BinaryExpr(BinaryExpr { left, op: Operator::And, right }) => {
                self.lower_logic("and", &[left, right])
            }
            LogicalExpr::ScalarFunction(call) if call.name() == AS_OF_MARK => {
                bail!(Unsupported, "OR is not supported in the condition of ASOF JOIN")
            }
            LogicalExpr::ScalarFunction(ScalarFunction { func: function, args: arguments }) => {
                match function.inner().downcast_ref::<SqlFunction>().filter(|function| !function.is_clock()) {
                    Some(function) => self.lower_call(function, arguments),
                    None => bail!(Unsupported, "function {} is not supported in this query", function.name()),
                }
            }
            other => bail!(Unsupported, "{} expressions are not supported", other.variant_name()),
        }
    }

    fn lower_logic(&self, name: &str, operands: &[&LogicalExpr]) -> Result<Expr> {
        let operands = operands.iter().map(|operand| self.lower(operand)).collect::<Result<_>>()?;
        Binder::new(self.input_types, "UTC").bind_call(name, operands)
    }

    fn lower_call(&self, function: &SqlFunction, arguments: &[LogicalExpr]) -> Result<Expr> {
        let lower_argument = |argument: &LogicalExpr| match argument.as_literal() {
            Some(literal) => convert_argument(literal),
            None => self.lower(argument),
        };
        let lowered = arguments.iter().map(lower_argument).collect::<Result<Vec<_>>>()?;
        self.bind_call(function, &Vec::from_iter(arguments.iter().map(LogicalExpr::as_literal)), &lowered)
    }

    /// A call's type must be the one that DataFusion saw, so it is bound to the same literals. A comparison
    /// is always boolean, and is bound to folded constants so that it can narrow them.
    fn bind_call(
        &self,
        function: &SqlFunction,
        literals: &[Option<&ScalarValue>],
        lowered: &[Expr],
    ) -> Result<Expr> {
        let types: Vec<_> = lowered.iter().map(|argument| argument.get_type(self.input_types)).collect();
        let sizes: Vec<_> = lowered.iter().map(count_nodes).collect();
        let template = match COMPARISONS.contains(&function.name.as_str()) {
            true => {
                let operands = lowered
                    .iter()
                    .enumerate()
                    .map(|(index, operand)| fold_constant(operand).unwrap_or(Expr::Column(index)));
                function.bind(operands.collect(), &types)?
            }
            false => function.bind_template(literals, &types)?,
        };
        // Every row evaluates the second bound, but first under a condition. A term that simplification removes reads
        // it before that, so that a subquery there is joined once, for all rows.
        let template = match (function.name.as_str(), literals) {
            ("between symmetric", [_, _, None]) => {
                let build_test = |function, operands| Expr::build_call(function, operands, DataType::Boolean);
                let is_null = build_test(Function::IsNull, vec![Expr::Column(2)]);
                let never = Expr::Literal(Scalar::Boolean(false), DataType::Boolean);
                build_test(Function::Or, vec![build_test(Function::And, vec![is_null, never]), template])
            }
            _ => template,
        };
        let mut node_count = count_nodes(&template);
        let mut use_counts = vec![0; lowered.len()];
        template.visit_columns(&mut |index| {
            node_count += sizes[index];
            use_counts[index] += 1;
        });
        check_node_count(node_count)?;
        // A volatile operand is evaluated once, except by BETWEEN, which repeats it in PostgreSQL too.
        let is_shared = |&index: &usize| {
            use_counts[index] > 1
                && !function.name.starts_with("between")
                && !is_deterministic(&lowered[index])
        };
        let shared_indexes = Vec::from_iter((0..lowered.len()).filter(is_shared));
        let body = template.replace_columns(&|index| match shared_indexes.binary_search(&index) {
            Ok(variable) => Expr::build_call(Function::Variable(variable), vec![], types[index].clone()),
            Err(_) => lowered[index].clone(),
        });
        if shared_indexes.is_empty() {
            return Ok(body);
        }
        let data_type = body.get_type(self.input_types);
        let values = shared_indexes.iter().map(|&index| lowered[index].clone());
        Ok(Expr::build_call(Function::Let, values.chain([body]).collect(), data_type))
    }
}

/// Returns `expr` as a literal, if it is one or is a constant of bounded size.
pub(super) fn fold_constant(expr: &Expr) -> Option<Expr> {
    let Expr::Call { data_type, .. } = expr else {
        return matches!(expr, Expr::Literal(..)).then(|| expr.clone());
    };
    let mut is_constant = (data_type.is_primitive() || is_numeric_type(data_type)) && is_deterministic(expr);
    expr.visit_columns(&mut |_| is_constant = false);
    Some(Expr::Literal(is_constant.then(|| evaluate_constant(expr))?.ok()?, data_type.clone()))
}

pub(super) fn check_node_count(node_count: usize) -> Result<()> {
    if node_count > MAX_EXPRESSION_NODES {
        bail!(StatementTooComplex, "an expression expands to more than {MAX_EXPRESSION_NODES} operations");
    }
    Ok(())
}

/// Counts each 64 bytes of a string literal as a node too.
pub(super) fn count_nodes(expr: &Expr) -> usize {
    match expr {
        Expr::Call { arguments, .. } => 1 + arguments.iter().map(count_nodes).sum::<usize>(),
        Expr::Literal(Scalar::Text(text), _) => 1 + text.len() / 64,
        _ => 1,
    }
}
