//! A `regclass`, `regtype` or `regnamespace` is an id in computations, and a name where it becomes text or reaches the client.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, Select, SelectItem, SetExpr,
    TableFactor, Value,
};
use plimsoll_planner::{build_call, list_arguments};
use plimsoll_protocol::Result;

use super::expand::{get_type_name, is_column};
use super::get_base_name;
use super::id_columns::{Column, Columns, Scope, list_expanded_relations, mark_id_columns};
use crate::binding::get_string_literal;
use crate::parser::parse_tree;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct IdType {
    name: &'static str,
    /// The macro that gives the text of an id.
    output_function: &'static str,
}

impl IdType {
    fn parse(type_name: &str) -> Option<Self> {
        let types =
            [("regclass", "regclassout"), ("regtype", "format_type"), ("regnamespace", "regnamespaceout")];
        let (name, output_function) = types.into_iter().find(|(name, _)| *name == type_name)?;
        Some(Self { name, output_function })
    }

    pub fn mark_column(self, column: Expr) -> Expr {
        build_call(&format!("${}", self.name), [column])
    }

    fn build_name(self, id: Expr) -> Expr {
        build_call(self.output_function, [id])
    }
}

/// Turns the ids that `query` returns into names, marks its references to columns of ids, and names its outputs.
pub fn convert_output_ids(query: &mut ast::Query) -> Result<()> {
    let stop_at_id = |expr: &Expr| {
        if is_lookup(expr) || find_shown_type(expr).is_some() {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    };
    if ast::visit_expressions(query, stop_at_id).is_continue() {
        return Ok(());
    }
    let (columns, scope) = mark_id_columns(query);
    if columns.list.iter().all(|column| column.id_type.is_none()) {
        return Ok(());
    }
    match &mut *query.body {
        SetExpr::Select(select) if !columns.is_complete => convert_select(select, &scope),
        _ => enclose_query(query, columns)?,
    }
    Ok(())
}

/// Converts the ids in an enclosing query, so that `query` sorts, groups and compares the ids themselves.
fn enclose_query(query: &mut ast::Query, columns: Columns) -> Result<()> {
    let mut outer = parse_tree("SELECT * FROM (SELECT 1) AS ids")?;
    let SetExpr::Select(select) = &mut *outer.body else { unreachable!("the template is a SELECT") };
    let TableFactor::Derived { subquery, alias: Some(alias), .. } = &mut select.from[0].relation else {
        unreachable!("the template has a subquery")
    };
    std::mem::swap(&mut **subquery, query);
    if columns.is_complete {
        // The names of `columns` may repeat.
        select.projection.clear();
        for (index, column) in columns.list.into_iter().enumerate() {
            alias.columns.push(ast::TableAliasColumnDef::from_name(format!("c{index}")));
            let value = Expr::Identifier(Ident::new(format!("c{index}")));
            let expr = column.id_type.into_iter().fold(value, |id, id_type| id_type.build_name(id));
            select
                .projection
                .push(SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', column.name) });
        }
    } else {
        convert_select(select, &vec![(None, columns)]);
    }
    *query = *outer;
    Ok(())
}

/// Converts the ids in place, for a `select` whose wildcards have unknown columns.
fn convert_select(select: &mut Select, scope: &Scope) {
    for item in &mut select.projection {
        let relations = list_expanded_relations(item, scope);
        match item {
            SelectItem::ExprWithAlias { expr, .. } | SelectItem::UnnamedExpr(expr) => {
                let id_expr = find_id_type(expr).map(|_| expr.clone());
                convert_id_to_name(expr);
                // The name depends only on the id, so the groups are the same.
                if let ast::GroupByExpr::Expressions(keys, _) = &mut select.group_by
                    && id_expr.is_some_and(|id_expr| keys.contains(&id_expr))
                {
                    keys.push(expr.clone());
                }
            }
            SelectItem::Wildcard(options) | SelectItem::QualifiedWildcard(_, options) => {
                let mut items = Vec::new();
                for (relation, columns) in relations {
                    for Column { name, id_type, .. } in &columns.list {
                        let parts = relation.iter().chain([name]).map(|part| Ident::with_quote('"', part));
                        items.extend(id_type.map(|id_type| {
                            Box::new(ast::ReplaceSelectElement {
                                expr: id_type.build_name(Expr::CompoundIdentifier(parts.collect())),
                                column_name: Ident::with_quote('"', name),
                                as_keyword: true,
                            })
                        }));
                    }
                }
                options.opt_replace = (!items.is_empty()).then_some(ast::ReplaceSelectItem { items });
            }
            _ => {}
        }
    }
}

/// Returns the type of a cast that looks up a name.
pub fn get_object_type_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) => get_object_type_name(inner),
        Expr::Cast { expr: operand, data_type, .. } if !is_column(operand) => get_type_name(data_type),
        _ => None,
    }
}

/// Whether `expr` is a cast or a call that looks up the id of a relation or a type.
pub fn is_lookup(expr: &Expr) -> bool {
    match expr {
        Expr::Function(function) => {
            get_base_name(&function.name).strip_prefix("to_").and_then(IdType::parse).is_some()
        }
        Expr::Cast { .. } => find_id_type(expr).is_some(),
        _ => false,
    }
}

/// Whether `expr` is a literal that takes the type of an id beside it.
pub fn is_untyped(expr: &Expr) -> bool {
    matches!(expr, Expr::Value(literal) if matches!(literal.value, Value::Null | Value::Number(..)))
}

/// Returns the first output of the first SELECT in `body`.
fn get_first_output(body: &SetExpr) -> Option<&Expr> {
    match body {
        SetExpr::Query(query) => get_first_output(&query.body),
        SetExpr::SetOperation { left, .. } => get_first_output(left),
        _ => match body.as_select()?.projection.first()? {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
            _ => None,
        },
    }
}

/// Returns the type of `expr`, if that is the id of a relation or type that was looked up.
pub fn find_id_type(expr: &Expr) -> Option<IdType> {
    match expr {
        Expr::Nested(inner) => find_id_type(inner),
        Expr::Subquery(query) => find_id_type(get_first_output(&query.body)?),
        Expr::Case { conditions, else_result, .. } => {
            let results = conditions.iter().map(|branch| &branch.result);
            results.chain(else_result.as_deref()).find_map(find_id_type)
        }
        Expr::Function(function) => match get_base_name(&function.name).as_str() {
            "coalesce" | "greatest" | "least" => {
                let mut arguments = list_arguments(function)?.into_iter();
                find_id_type(&arguments.find(|argument| *argument != Expr::value(Value::Null))?)
            }
            "lag" | "lead" | "first_value" | "last_value" | "nth_value" => {
                let FunctionArguments::List(list) = &function.args else { return None };
                let FunctionArg::Unnamed(FunctionArgExpr::Expr(value)) = list.args.first()? else {
                    return None;
                };
                find_id_type(value)
            }
            name => IdType::parse(name.strip_prefix("to_").or(name.strip_prefix('$'))?),
        },
        _ => IdType::parse(&get_object_type_name(expr)?),
    }
}

pub fn convert_id_to_name(expr: &mut Expr) {
    if let Some(id_type) = find_id_type(expr) {
        *expr = id_type.build_name(std::mem::replace(expr, Expr::value(Value::Null)));
    }
}

/// Returns the type of a cast of a column, which shows the name of the id in that column.
pub fn find_shown_type(expr: &Expr) -> Option<IdType> {
    match expr {
        Expr::Nested(inner) => find_shown_type(inner),
        Expr::Cast { expr: operand, data_type, .. } if is_column(operand) => {
            IdType::parse(&get_type_name(data_type)?)
        }
        _ => None,
    }
}

/// If one of the `operands` of a test for equality shows a name, gives the others their canonical names.
pub fn convert_compared_names(operands: Vec<&mut Expr>) {
    let Some(id_type) = operands.iter().find_map(|operand| find_shown_type(operand)) else { return };
    for operand in operands {
        let (id, text) = match &*operand {
            literal if get_string_literal(literal).is_some() => {
                (build_call(&format!("to_{}", id_type.name), [literal.clone()]), Some(literal.clone()))
            }
            id if find_id_type(id) != Some(id_type) => continue,
            id @ Expr::Cast { expr, .. } => (id.clone(), get_string_literal(expr).map(|_| (**expr).clone())),
            id => (id.clone(), None),
        };
        // An unknown name stays as it is, and equals no canonical one.
        *operand = build_call("coalesce", [id_type.build_name(id)].into_iter().chain(text));
    }
}

/// Like [`convert_compared_names`], for an IN list. Each lookup is a join, so a list of names becomes one subquery.
pub fn convert_listed_names(test: &mut Expr) -> Result<()> {
    let Expr::InList { expr: value, list, negated } = test else { return Ok(()) };
    let Some(IdType { name, output_function }) =
        find_shown_type(value).filter(|_| list.iter().all(|element| get_string_literal(element).is_some()))
    else {
        convert_compared_names([&mut **value].into_iter().chain(list).collect());
        return Ok(());
    };
    let mut subquery = parse_tree(&format!(
        "WITH names (name) AS (VALUES ('')) SELECT coalesce({output_function}(to_{name}(name)), name) FROM names"
    ))?;
    if let Some(with) = &mut subquery.with
        && let SetExpr::Values(values) = &mut *with.cte_tables[0].query.body
    {
        let mut row = values.rows.remove(0);
        for element in list.drain(..) {
            row.content = vec![element];
            values.rows.push(row.clone());
        }
    }
    *test = Expr::InSubquery { expr: value.clone(), subquery, negated: *negated };
    Ok(())
}
