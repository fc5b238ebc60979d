//! Converts the syntax tree of an expression to calls of the functions in the registry.

use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue};
use datafusion::logical_expr::expr::{
    AggregateFunction, AggregateFunctionParams, InList, ScalarFunction, WindowFunction, WindowFunctionParams,
};
use datafusion::logical_expr::{Between, Expr, ExprSchemable, SortExpr, WindowFunctionDefinition, lit};
use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, FunctionArg, FunctionArgExpr, UnaryOperator, Value,
};
use plimsoll_protocol::{Result, bail};

use super::limits::{check_copied_bytes, check_lookup_cost};
use super::query::Planner;
use super::syntax::{normalize_name, remove_parentheses};
use super::unnest::convert_set_call;
use super::windows::convert_frame;
use crate::convert_error;
use crate::function_types::{FunctionKind, build_missing_function_error, find_declaration, get_aggregate};
use crate::scalar::{
    ARRAY_ELEMENT, build_logical_call, convert_nested_syntax, convert_number, defer_choice_type,
    find_scalar_function, get_function_name, has_char_type, is_char_cast, require_boolean,
    resolve_char_operands, type_array_elements, type_in_list,
};

pub struct ExprConverter<'a, 'b> {
    planner: &'a mut Planner<'b>,
    /// The size of the strings that output names have copied into the expression.
    copied_bytes: usize,
    /// The leaves since the last call, at which the traversals of a logical plan check the budget.
    adjacent_leaf_count: usize,
    has_char_operands: bool,
}

impl<'a, 'b> ExprConverter<'a, 'b> {
    pub fn new(planner: &'a mut Planner<'b>) -> Self {
        Self { planner, copied_bytes: 0, adjacent_leaf_count: 0, has_char_operands: false }
    }

    pub fn convert_expr(&mut self, mut expr: ast::Expr) -> Result<Expr> {
        plimsoll_budget::check_budget();
        convert_nested_syntax(&mut expr);
        convert_set_call(&mut expr);
        if matches!(expr, ast::Expr::Function(_))
            || matches!(&expr, ast::Expr::BinaryOp { op: operator, .. } if *operator != BinaryOperator::And)
        {
            self.adjacent_leaf_count = 0;
        }
        let converted = match expr {
            ast::Expr::Nested(inner) => return self.convert_expr(*inner),
            ast::Expr::Value(literal) => return convert_value(literal.value),
            ast::Expr::Identifier(name) => {
                return self.record_leaf(self.planner.resolve_name(&normalize_name(&name))?);
            }
            ast::Expr::CompoundIdentifier(parts) => {
                return self.record_leaf(self.planner.resolve_path(&parts)?);
            }
            ast::Expr::UnaryOp { op: UnaryOperator::Not, expr: operand } => {
                Expr::Not(self.convert_condition(*operand, "NOT")?.into())
            }
            ast::Expr::UnaryOp { op: sign, expr: operand } if matches!(*operand, ast::Expr::Value(_)) => {
                return convert_number(&format!("{sign}{operand}"));
            }
            ast::Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                self.convert_condition(*left, "AND")?.and(self.convert_condition(*right, "AND")?)
            }
            ast::Expr::BinaryOp { left, op: operator, right } => {
                build_operation(operator, self.convert_list([*left, *right])?)
            }
            ast::Expr::Between { expr: value, negated, low, high } => {
                let mut convert = |operand: Box<ast::Expr>| self.convert_expr(*operand).map(Box::new);
                Expr::Between(Between::new(convert(value)?, negated, convert(low)?, convert(high)?))
            }
            ast::Expr::InList { expr: value, list, negated } => Expr::InList(InList::new(
                self.convert_expr(*value)?.into(),
                self.convert_list(list)?,
                negated,
            )),
            ast::Expr::Ceil {
                expr: value,
                field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime),
            } => build_logical_call("ceil", self.convert_list([*value])?),
            ast::Expr::Floor {
                expr: value,
                field: ast::CeilFloorKind::DateTimeField(ast::DateTimeField::NoDateTime),
            } => build_logical_call("floor", self.convert_list([*value])?),
            ast::Expr::Function(call) => self.convert_call(call)?,
            ast::Expr::CompoundFieldAccess { root, access_chain } => {
                self.convert_aggregated_element(*root, &access_chain)?
            }
            mut other => match self.planner.plan_subquery_expr(&mut other)? {
                Some(subquery) => return self.record_leaf(subquery),
                None => bail!(Unsupported, "the expression {other} is not supported"),
            },
        };
        self.complete_node(converted)
    }

    fn convert_list(&mut self, exprs: impl IntoIterator<Item = ast::Expr>) -> Result<Vec<Expr>> {
        exprs.into_iter().map(|expr| self.convert_expr(expr)).collect()
    }

    fn convert_condition(&mut self, condition: ast::Expr, construct: &str) -> Result<Expr> {
        require_boolean(self.convert_expr(condition)?, construct)
    }

    /// `leaf` is the value of a name, or a subquery.
    fn record_leaf(&mut self, leaf: Expr) -> Result<Expr> {
        _ = leaf.apply(|node| {
            self.copied_bytes += node.as_literal().and_then(|value| value.try_as_str()?).map_or(0, str::len);
            Ok(TreeNodeRecursion::Continue)
        });
        check_copied_bytes(self.copied_bytes)?;
        self.adjacent_leaf_count += 1;
        check_lookup_cost(self.adjacent_leaf_count, self.planner.get_level().inputs.len())?;
        self.has_char_operands |= has_char_type(&leaf.get_type(&DFSchema::empty()).map_err(convert_error)?);
        Ok(leaf)
    }

    /// Converts the operands of the root of `expr`, and replaces it by a reference if an operator computes it.
    fn complete_node(&mut self, expr: Expr) -> Result<Expr> {
        self.has_char_operands |= is_char_cast(&expr);
        let planner = &mut *self.planner;
        let mut expr = match planner.convert_ids(expr)? {
            Expr::ScalarFunction(mut call) if is_redundant_cast(&call) => call.args.swap_remove(0),
            Expr::ScalarFunction(call) if call.name() == ARRAY_ELEMENT => {
                planner.add_set_call(Expr::ScalarFunction(call))?
            }
            Expr::ScalarFunction(call) if call.name() == "in array" => {
                type_array_elements(call).map_err(convert_error)?
            }
            Expr::InList(in_list) => {
                type_in_list(in_list, |element| !planner.reads_own_column(element)).map_err(convert_error)?
            }
            call @ Expr::AggregateFunction(_) => planner.add_aggregate(call)?,
            call @ Expr::WindowFunction(_) => planner.add_window(call)?,
            other => other,
        };
        if self.has_char_operands {
            expr = resolve_char_operands(expr).map_err(convert_error)?;
        }
        let (expr, state) = (defer_choice_type(expr), planner.state);
        match &mut planner.get_level().key_forms {
            Some(forms) => forms.normalize_node(state, expr).map_err(convert_error),
            None => Ok(expr),
        }
    }

    fn convert_call(&mut self, call: ast::Function) -> Result<Expr> {
        let name = get_function_name(&call.name).unwrap_or_else(|| call.name.to_string());
        let mut params = self.convert_arguments(&name, call.args)?;
        if let Some(function) = find_scalar_function(&name) {
            return Ok(Expr::ScalarFunction(ScalarFunction::new_udf(function.clone(), params.args)));
        }
        let is_within_group = !call.within_group.is_empty();
        if is_within_group {
            if call.within_group.len() > 1 || !params.order_by.is_empty() {
                bail!(Unsupported, "WITHIN GROUP is supported only as the single sort key of {name}");
            }
            params.order_by = self.convert_order(call.within_group)?;
            params.args.insert(0, params.order_by[0].expr.clone());
        }
        let Some(declaration) = find_declaration(&name, params.args.len()) else {
            return Err(build_missing_function_error(&name, &params.args));
        };
        declaration.convert_literals(&mut params.args);
        params.filter =
            call.filter.map(|filter| self.convert_condition(*filter, "FILTER").map(Box::new)).transpose()?;
        params.null_treatment = call.null_treatment.map(Into::into);
        match (declaration.kind, call.over) {
            (FunctionKind::Aggregate | FunctionKind::Window, _) if is_within_group => bail!(
                WrongObjectType,
                "{name} is not an ordered-set aggregate, so it cannot have WITHIN GROUP"
            ),
            (FunctionKind::Window, None) => {
                bail!(WrongObjectType, "window function {name} requires an OVER clause")
            }
            (_, None) => {
                Ok(Expr::AggregateFunction(AggregateFunction { func: declaration.build_aggregate(), params }))
            }
            _ if !params.order_by.is_empty() => bail!(
                Unsupported,
                "ORDER BY and WITHIN GROUP are not supported for {name} as a window function"
            ),
            (_, Some(ast::WindowType::WindowSpec(window))) => {
                self.convert_window_call(declaration.build_window_function(), params, window)
            }
            (_, Some(ast::WindowType::NamedWindow(window))) => {
                bail!(UndefinedObject, "window \"{}\" does not exist", normalize_name(&window))
            }
        }
    }

    fn convert_arguments(
        &mut self,
        name: &str,
        arguments: ast::FunctionArguments,
    ) -> Result<AggregateFunctionParams> {
        let mut params = AggregateFunctionParams {
            args: vec![],
            distinct: false,
            filter: None,
            order_by: vec![],
            null_treatment: None,
        };
        let list = match arguments {
            ast::FunctionArguments::None => return Ok(params),
            ast::FunctionArguments::Subquery(_) => {
                bail!(Syntax, "a subquery as an argument of {name} needs its own parentheses")
            }
            ast::FunctionArguments::List(list) => list,
        };
        params.distinct = list.duplicate_treatment == Some(ast::DuplicateTreatment::Distinct);
        if name == "count" && matches!(list.args[..], [] | [FunctionArg::Unnamed(FunctionArgExpr::Wildcard)])
        {
            params.args.push(lit(1_i64));
        } else {
            for argument in list.args {
                let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = argument else {
                    bail!(UndefinedFunction, "function {name} does not exist with a named argument or *");
                };
                params.args.push(self.convert_expr(value)?);
            }
        }
        for clause in list.clauses {
            let ast::FunctionArgumentClause::OrderBy(keys) = clause else {
                bail!(Unsupported, "{clause} is not supported in the arguments of {name}");
            };
            params.order_by.extend(self.convert_order(keys)?);
        }
        Ok(params)
    }

    fn convert_order(&mut self, keys: Vec<ast::OrderByExpr>) -> Result<Vec<SortExpr>> {
        let convert_key = |key: ast::OrderByExpr| {
            let is_ascending = key.options.asc.unwrap_or(true);
            Ok(self
                .convert_expr(key.expr)?
                .sort(is_ascending, key.options.nulls_first.unwrap_or(!is_ascending)))
        };
        keys.into_iter().map(convert_key).collect()
    }

    fn convert_window_call(
        &mut self,
        function: WindowFunctionDefinition,
        call: AggregateFunctionParams,
        mut window: ast::WindowSpec,
    ) -> Result<Expr> {
        let window_frame = convert_frame(&window)?;
        window.order_by.retain(|key| !matches!(key.expr, ast::Expr::Value(_)));
        let (partition_by, mut order_by) =
            (self.convert_list(window.partition_by)?, self.convert_order(window.order_by)?);
        // A frame of peers needs a sort key, which can be a constant.
        if order_by.is_empty()
            && window.window_frame.is_some_and(|frame| frame.units != ast::WindowFrameUnits::Rows)
        {
            order_by.push(lit(1_i64).sort(true, false));
        }
        let AggregateFunctionParams { args, distinct, filter, null_treatment, order_by: _ } = call;
        let params = WindowFunctionParams {
            args,
            partition_by,
            order_by,
            window_frame,
            filter,
            null_treatment,
            distinct,
        };
        Ok(Expr::from(WindowFunction { fun: function, params }))
    }

    /// Turns `(array_agg(...))[n]`, the only subscript that is not yet a call, into the aggregate `nth_value`.
    fn convert_aggregated_element(
        &mut self,
        mut array: ast::Expr,
        access_chain: &[ast::AccessExpr],
    ) -> Result<Expr> {
        remove_parentheses(&mut array);
        if let (ast::Expr::Function(call), [ast::AccessExpr::Subscript(ast::Subscript::Index { index })]) =
            (array, access_chain)
            && let Expr::AggregateFunction(AggregateFunction { mut params, .. }) = self.convert_call(call)?
        {
            params.args.push(self.convert_expr(index.clone())?);
            return Ok(Expr::AggregateFunction(AggregateFunction {
                func: get_aggregate("nth_value"),
                params,
            }));
        }
        bail!(Internal, "a subscript was not rewritten to a call")
    }
}

fn convert_value(value: Value) -> Result<Expr> {
    Ok(match value {
        Value::Number(digits, _) => convert_number(&digits)?,
        Value::Null => lit(ScalarValue::Null),
        Value::Boolean(value) => lit(value),
        Value::SingleQuotedString(text) | Value::EscapedStringLiteral(text) => lit(text),
        Value::DollarQuotedString(text) => lit(text.value),
        _ => bail!(Unsupported, "the literal {value} is not supported"),
    })
}

/// A chain of OR becomes one call, because naming a call formats its whole subtree.
fn build_operation(operator: BinaryOperator, operands: Vec<Expr>) -> Expr {
    let split_disjuncts = |operand| match operand {
        Expr::ScalarFunction(call) if call.name() == "or" => call.args,
        other => vec![other],
    };
    match operator {
        BinaryOperator::Or => {
            build_logical_call("or", operands.into_iter().flat_map(split_disjuncts).collect())
        }
        BinaryOperator::PGCustomBinaryOperator(name) => {
            build_logical_call(name.join(".").to_lowercase().trim_start_matches("pg_catalog."), operands)
        }
        _ => build_logical_call(&operator.to_string().to_lowercase(), operands),
    }
}

/// Whether `call` casts a column to its own type. PostgreSQL drops such a cast, so both are one grouping key.
fn is_redundant_cast(call: &ScalarFunction) -> bool {
    let ("cast", [Expr::OuterReferenceColumn(field, _), Expr::Literal(target, _)]) =
        (call.name(), &call.args[..])
    else {
        return false;
    };
    target.try_as_str().flatten() == Some(&field.data_type().to_string())
}
