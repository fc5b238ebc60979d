//! The names of a SELECT's output columns.
//!
//! PostgreSQL's default names replace DataFusion's. DataFusion needs them to be distinct, so a repeated one
//! becomes `name:1`, as it does in DataFusion's own subqueries, until [`restore_output_names`].

use std::collections::HashSet;

use datafusion::sql::sqlparser::ast::{
    self, Expr, OrderByKind, SelectItem, SelectItemQualifiedWildcardKind, SetExpr,
};
use plimsoll_protocol::Result;

use super::from::{InputColumns, has_merged_columns, is_outer_column, resolve_from};
use super::positions::resolve_positions;
use super::rewrite::Rewriter;
use super::syntax::{get_bare_name, normalize_name, quote_name, take_expr, visit_own_exprs};

const DEFAULT_NAME: &str = "?column?";

/// Removes the suffixes that made `names` distinct.
pub fn restore_output_names<'a>(names: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut restored: Vec<String> = Vec::new();
    for name in names {
        let is_repeated = |(base, suffix): &(&str, &str)| {
            suffix.parse::<u32>().is_ok() && restored.iter().any(|other| other == base)
        };
        restored
            .push(name.rsplit_once(':').filter(is_repeated).map_or(name.as_str(), |(base, _)| base).into());
    }
    restored
}

fn derive_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(normalize_name(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(normalize_name),
        Expr::Function(function) => return function.name.0.last()?.as_ident().map(normalize_name),
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => return derive_name(inner),
        Expr::Cast { expr, data_type, .. } => {
            return derive_name(expr).or_else(|| Some(derive_type_name(data_type)));
        }
        Expr::TypedString(literal) => return Some(derive_type_name(&literal.data_type)),
        Expr::Subquery(query) => match &*query.body {
            SetExpr::Select(select) => return select.projection.first().and_then(get_item_name),
            _ => return None,
        },
        Expr::Case { else_result, .. } => {
            return else_result.as_deref().and_then(derive_name).or(Some("case".into()));
        }
        Expr::Exists { negated: false, .. } => "exists",
        Expr::Extract { .. } => "extract",
        Expr::Substring { shorthand, .. } => {
            if *shorthand {
                "substr"
            } else {
                "substring"
            }
        }
        Expr::Position { .. } => "position",
        Expr::Overlay { .. } => "overlay",
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Leading), .. } => "ltrim",
        Expr::Trim { trim_where: Some(ast::TrimWhereField::Trailing), .. } => "rtrim",
        Expr::Trim { .. } => "btrim",
        Expr::Ceil { .. } => "ceil",
        Expr::Floor { .. } => "floor",
        Expr::AtTimeZone { .. } => "timezone",
        Expr::Interval(_) => "interval",
        _ => return None,
    };
    Some(name.into())
}

fn derive_type_name(data_type: &ast::DataType) -> String {
    let text = data_type.to_string().to_ascii_lowercase();
    match text.split('(').next().unwrap_or_default() {
        "smallint" => "int2",
        "int" | "integer" => "int4",
        "bigint" => "int8",
        "real" => "float4",
        "float" | "double precision" => "float8",
        "decimal" => "numeric",
        "boolean" => "bool",
        "character varying" => "varchar",
        "timestamp without time zone" => "timestamp",
        "timestamp with time zone" => "timestamptz",
        other => other,
    }
    .into()
}

/// Returns `None` for a wildcard.
fn get_item_name(item: &SelectItem) -> Option<String> {
    match item {
        SelectItem::UnnamedExpr(expr) => Some(derive_name(expr).unwrap_or(DEFAULT_NAME.into())),
        SelectItem::ExprWithAlias { alias, .. } => Some(normalize_name(alias)),
        _ => None,
    }
}

fn set_item_name(item: &mut SelectItem, name: &str) {
    let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else { return };
    // A plain column keeps its qualifier, by which DataFusion finds it for ORDER BY.
    let is_plain = matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_))
        && derive_name(expr).as_deref() == Some(name);
    let expr = take_expr(expr);
    *item = if is_plain {
        SelectItem::UnnamedExpr(expr)
    } else {
        SelectItem::ExprWithAlias { expr, alias: quote_name(name) }
    };
}

fn expand_wildcards(items: Vec<SelectItem>, input: &InputColumns) -> Vec<SelectItem> {
    let expand = |item: SelectItem| {
        let columns = match &item {
            SelectItem::Wildcard(_) => Some(&input.visible),
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
                let name = name.0.last().and_then(|part| part.as_ident()).map(normalize_name);
                input
                    .relations
                    .iter()
                    .find(|relation| Some(&relation.0) == name.as_ref())
                    .map(|relation| &relation.1)
            }
            _ => None,
        };
        let Some(columns) = columns else { return vec![item] };
        columns
            .iter()
            .map(|column| SelectItem::ExprWithAlias {
                expr: column.value.clone(),
                alias: quote_name(&column.name),
            })
            .collect()
    };
    items.into_iter().flat_map(expand).collect()
}

/// Returns the expressions of ORDER BY and DISTINCT ON. A bare name among them means an output column.
fn list_sort_exprs<'a>(
    distinct: &'a mut Option<ast::Distinct>,
    order_by: &'a mut Option<ast::OrderBy>,
) -> Vec<&'a mut Expr> {
    let mut exprs = Vec::new();
    if let Some(ast::Distinct::On(keys)) = distinct {
        exprs.extend(keys);
    }
    if let Some(ast::OrderBy { kind: OrderByKind::Expressions(keys), .. }) = order_by {
        exprs.extend(keys.iter_mut().map(|key| &mut key.expr));
    }
    exprs
}

/// Returns the aliases that `exprs` use as, or as part of, a column reference other than a bare name.
fn collect_contested_aliases(items: &[SelectItem], exprs: Vec<&mut Expr>) -> HashSet<String> {
    let mut used = HashSet::new();
    for expr in exprs.into_iter().filter(|expr| get_bare_name(expr).is_none()) {
        visit_own_exprs(expr, |expr| {
            if matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) {
                used.extend(derive_name(expr));
            }
        });
    }
    let is_computed = |item: &&SelectItem| {
        !matches!(item, SelectItem::UnnamedExpr(Expr::Identifier(_) | Expr::CompoundIdentifier(_)))
    };
    items.iter().filter(is_computed).filter_map(get_item_name).filter(|name| used.contains(name)).collect()
}

/// Names the outputs of `select`. Returns the projection that must follow ORDER BY and LIMIT, if any.
pub fn rewrite_names(
    rewriter: &mut Rewriter,
    select: &mut ast::Select,
    order_by: &mut Option<ast::OrderBy>,
) -> Result<Option<Vec<SelectItem>>> {
    for item in &mut select.projection {
        // DataFusion gives an outer query's column another name. In parentheses, it gets an alias below.
        if let SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } = item
            && is_outer_column(expr, &select.from)
        {
            *expr = Expr::Nested(Box::new(take_expr(expr)));
        }
    }
    let has_wildcard =
        select.projection.len() > 1 && select.projection.iter().any(|item| get_item_name(item).is_none());
    resolve_positions(select, order_by)?;
    let contested =
        collect_contested_aliases(&select.projection, list_sort_exprs(&mut select.distinct, order_by));
    let input = if select.from.iter_mut().any(has_merged_columns) {
        Some(resolve_from(rewriter, &mut select.from)?)
    } else if has_wildcard || !contested.is_empty() {
        // This fails for a correlated FROM clause, which is then left to DataFusion.
        resolve_from(rewriter, &mut select.from).ok()
    } else {
        None
    };
    if let Some(input) = &input {
        select.projection = expand_wildcards(std::mem::take(&mut select.projection), input);
    }
    let names = make_names_distinct(&select.projection);
    if let Some(input) = input.as_ref().filter(|input| !input.merged_names.is_empty()) {
        resolve_merged_names(select, order_by, input, &names);
    }
    select.projection.iter_mut().zip(&names).for_each(|(item, name)| set_item_name(item, name));

    // Inside an expression of ORDER BY, PostgreSQL prefers an input column, and DataFusion an output column.
    let is_input =
        |name: &String| input.iter().flat_map(|input| &input.visible).any(|column| column.name == *name);
    if !contested.iter().any(is_input) {
        return Ok(None);
    }
    let mut final_projection = Vec::new();
    for (item, name) in select.projection.iter_mut().zip(names) {
        let hidden_name = if contested.contains(&name) && is_input(&name) {
            rewriter.generate_name()
        } else {
            name.clone()
        };
        set_item_name(item, &hidden_name);
        let reference = Expr::Identifier(quote_name(&hidden_name));
        for expr in list_sort_exprs(&mut select.distinct, order_by) {
            if get_bare_name(expr).as_ref() == Some(&name) {
                *expr = reference.clone();
            }
        }
        final_projection.push(SelectItem::ExprWithAlias { expr: reference, alias: quote_name(&name) });
    }
    Ok(Some(final_projection))
}

/// Returns a name for each item; that of a wildcard is unused.
fn make_names_distinct(items: &[SelectItem]) -> Vec<String> {
    let mut used = HashSet::new();
    let choose_name = |item| {
        let base = get_item_name(item).unwrap_or_default();
        let mut candidates =
            std::iter::once(base.clone()).chain((1..).map(|number| format!("{base}:{number}")));
        candidates.find(|name| used.insert(name.clone())).unwrap_or_default()
    };
    items.iter().map(choose_name).collect()
}

fn resolve_merged_names(
    select: &mut ast::Select,
    order_by: &mut Option<ast::OrderBy>,
    input: &InputColumns,
    output_names: &[String],
) {
    let (from, mut distinct) = (std::mem::take(&mut select.from), select.distinct.take());
    visit_own_exprs(select, |expr| input.resolve_merged_name(expr));
    for expr in list_sort_exprs(&mut distinct, order_by) {
        if get_bare_name(expr).is_none_or(|name| !output_names.contains(&name)) {
            visit_own_exprs(expr, |expr| input.resolve_merged_name(expr));
        }
    }
    (select.from, select.distinct) = (from, distinct);
}
