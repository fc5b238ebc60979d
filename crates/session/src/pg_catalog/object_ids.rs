//! A `regclass` or `regtype` is an id in computations, and a name where it becomes text or reaches the client.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Select, SelectItem, SetExpr};
use plimsoll_planner::list_arguments;
use plimsoll_protocol::Result;

use super::expand::{get_type_name, is_column};
use super::{get_base_name, get_column_name, parse_expr};
use crate::binding::get_parameter_number;

/// Turns the ids that `body` returns into names.
pub fn convert_output_ids(body: &mut SetExpr) -> Result<()> {
    match body {
        SetExpr::Select(select) => convert_select(select),
        SetExpr::Query(query) => convert_output_ids(&mut query.body),
        SetExpr::SetOperation { left, right, .. } if has_equal_outputs(left, right) => {
            convert_output_ids(left).and_then(|()| convert_output_ids(right))
        }
        SetExpr::Values(values) => {
            values.rows.iter_mut().flat_map(|row| row.iter_mut()).try_for_each(convert_id_to_name)
        }
        _ => Ok(()),
    }
}

fn convert_select(select: &mut Select) -> Result<()> {
    for item in &mut select.projection {
        if let SelectItem::UnnamedExpr(expr) = item
            && has_output_function(expr)
        {
            let alias =
                Ident::with_quote('"', get_object_type_name(expr).unwrap_or_else(|| get_column_name(expr)));
            *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias };
        }
        if let SelectItem::ExprWithAlias { expr, .. } = item {
            let id_expr = has_output_function(expr).then(|| expr.clone());
            convert_id_to_name(expr)?;
            // The name depends only on the id, so the groups are the same.
            if let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by
                && id_expr.is_some_and(|id_expr| keys.contains(&id_expr))
            {
                keys.push(expr.clone());
            }
        }
    }
    Ok(())
}

/// Whether all operands have the same kinds of id in the same columns, so that their names compare as the ids do.
fn has_equal_outputs(left: &SetExpr, right: &SetExpr) -> bool {
    fn is_uniform(body: &SetExpr) -> bool {
        match body {
            SetExpr::Query(query) => is_uniform(&query.body),
            SetExpr::SetOperation { left, right, .. } => has_equal_outputs(left, right),
            _ => body.as_select().is_some(),
        }
    }
    let [left_kinds, right_kinds] =
        [left, right].map(|body| list_first_outputs(body).map(find_output_function));
    left_kinds.eq(right_kinds) && is_uniform(left) && is_uniform(right)
}

/// Returns the expressions of the first SELECT in `body`.
fn list_first_outputs(mut body: &SetExpr) -> impl Iterator<Item = &Expr> {
    loop {
        body = match body {
            SetExpr::Query(query) => &query.body,
            SetExpr::SetOperation { left, .. } => left,
            _ => break,
        };
    }
    body.as_select().into_iter().flat_map(|select| &select.projection).filter_map(|item| match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    })
}

/// Returns the type of a cast that looks up a name.
fn get_object_type_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => get_object_type_name(inner),
        Expr::Cast { expr: operand, data_type, .. } if !is_column(operand) => get_type_name(data_type),
        _ => None,
    }
}

fn has_output_function(expr: &Expr) -> bool {
    find_output_function(expr).is_some()
}

/// Returns the macro that gives the text of `expr`, if that is the id of a relation or type that was looked up.
fn find_output_function(expr: &Expr) -> Option<&'static str> {
    let name = match expr {
        Expr::Nested(inner) => return find_output_function(inner),
        Expr::Subquery(query) => return list_first_outputs(&query.body).find_map(find_output_function),
        Expr::Case { conditions, else_result, .. } => {
            let results = conditions.iter().map(|branch| &branch.result);
            return results.chain(else_result.as_deref()).find_map(find_output_function);
        }
        Expr::Function(function) if get_base_name(&function.name) == "coalesce" => {
            let mut arguments = list_arguments(function)?.into_iter();
            return find_output_function(
                &arguments.find(|argument| *argument != Expr::value(ast::Value::Null))?,
            );
        }
        Expr::Function(function) => get_base_name(&function.name).strip_prefix("to_")?.into(),
        _ => get_object_type_name(expr)?,
    };
    [("regclass", "regclassout"), ("regtype", "format_type")]
        .into_iter()
        .find_map(|(type_name, function_name)| (type_name == name).then_some(function_name))
}

pub fn convert_id_to_name(expr: &mut Expr) -> Result<()> {
    let Some(function_name) = find_output_function(expr) else { return Ok(()) };
    let mut call = parse_expr(&format!("{function_name}($1)"))?;
    _ = ast::visit_expressions_mut(&mut call, |argument| {
        if get_parameter_number(argument).is_some() {
            std::mem::swap(argument, expr);
        }
        ControlFlow::<()>::Continue(())
    });
    *expr = call;
    Ok(())
}
