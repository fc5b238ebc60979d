//! The uses of `generate_series` whose rows are known when planning.

use datafusion::common::DFSchema;
use datafusion::logical_expr::ExprSchemable;
use datafusion::sql::sqlparser::ast::{self, Expr, TableFactor, VisitMut};
use plimsoll_protocol::Result;

use super::query::Planner;
use super::syntax::{build_alias, fill_template, quote_name, visit_own_exprs};
use crate::scalar::contains_parameter;

pub const SERIES_NAME: &str = "generate_series";

impl Planner<'_> {
    /// Returns whether the series of `arguments` becomes rows of the plan, whose count is then known. One of times does not,
    /// because a few months of minutes exceed the size of a plan.
    pub fn is_inlined_series(&mut self, mut arguments: Vec<Expr>) -> Result<bool> {
        if has_expr(&mut arguments, is_variable) {
            return Ok(false);
        }
        let Some(start) = arguments.first().filter(|_| !contains_parameter(&arguments)) else {
            return Ok(true);
        };
        let start_type = self.plan_clause("FROM", start.clone(), &[])?.get_type(&DFSchema::empty());
        Ok(!start_type.is_ok_and(|data_type| data_type.is_temporal()))
    }
}

/// A function in FROM is lateral with or without the keyword, but the parser gives it another form.
pub fn convert_lateral_call(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::Function { name, args, with_ordinality: false, alias, .. } = factor else {
        return Ok(());
    };
    let get_expr = |argument: &ast::FunctionArg| get_positional_argument(argument).cloned();
    let name = name.to_string().to_ascii_lowercase();
    let Some(arguments) = args.iter().map(get_expr).collect::<Option<Vec<_>>>() else { return Ok(()) };
    if name == SERIES_NAME {
        let call_alias = alias.take();
        *factor = build_call_relation(&name, &arguments)?.relation;
        if let TableFactor::Table { alias, .. } = factor {
            *alias = call_alias;
        }
    }
    Ok(())
}

fn build_call_relation(name: &str, arguments: &[Expr]) -> Result<ast::TableWithJoins> {
    let template = format!("{name}({})", format_placeholders(arguments.len(), ", "));
    fill_template(&template, |parser| parser.parse_table_and_joins(), arguments)
}

pub fn get_positional_argument(argument: &ast::FunctionArg) -> Option<&Expr> {
    match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => Some(expr),
        _ => None,
    }
}

/// Names the column of `generate_series`.
pub fn rewrite_series(factor: &mut TableFactor) -> Result<()> {
    let TableFactor::Table { name, alias, args: Some(_), .. } = factor else { return Ok(()) };
    if !name.to_string().eq_ignore_ascii_case(SERIES_NAME) {
        return Ok(());
    }
    name_only_column(alias, SERIES_NAME);
    Ok(())
}

/// A function's only column has the name of its relation, which defaults to that of the function.
fn name_only_column(alias: &mut Option<ast::TableAlias>, function_name: &str) {
    let alias = alias.get_or_insert(build_alias(quote_name(function_name)));
    if alias.columns.is_empty() {
        alias.columns.push(ast::TableAliasColumnDef { name: alias.name.clone(), data_type: None });
    }
}

fn format_placeholders(count: usize, separator: &str) -> String {
    Vec::from_iter((1..=count).map(|number| format!("${number}"))).join(separator)
}

fn is_variable(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Subquery(_))
}

fn has_expr(tree: &mut impl VisitMut, is_match: fn(&Expr) -> bool) -> bool {
    let mut is_found = false;
    visit_own_exprs(tree, |expr| is_found |= is_match(expr));
    is_found
}
