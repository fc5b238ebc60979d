//! PostgreSQL's default names of output columns.

use datafusion::sql::sqlparser::ast::{self, Expr, SelectItem, SetExpr};

use super::syntax::{normalize_name, quote_name, remove_parentheses, take_expr};

pub const DEFAULT_NAME: &str = "?column?";

/// Gives `item` an alias, unless it is a wildcard or a subquery, whose names are known once they are planned.
pub fn name_item(item: &mut SelectItem) {
    let SelectItem::UnnamedExpr(expr) = item else { return };
    remove_parentheses(expr);
    if !matches!(expr, Expr::Subquery(_)) {
        *item = SelectItem::ExprWithAlias { alias: quote_name(&choose_name(expr)), expr: take_expr(expr) };
    }
}

/// Returns the name of an output column that has no alias.
pub fn choose_name(expr: &Expr) -> String {
    derive_name(expr).unwrap_or_else(|| match expr {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => choose_name(inner),
        Expr::Cast { data_type, .. } => derive_type_name(data_type),
        Expr::TypedString(literal) => derive_type_name(&literal.data_type),
        Expr::Interval(_) => "interval".into(),
        Expr::Case { .. } => "case".into(),
        _ => DEFAULT_NAME.into(),
    })
}

fn derive_first_name(body: &SetExpr) -> Option<String> {
    match body {
        SetExpr::Select(select) => match select.projection.first()? {
            SelectItem::UnnamedExpr(expr) => Some(choose_name(expr)),
            SelectItem::ExprWithAlias { alias, .. } => Some(normalize_name(alias)),
            _ => None,
        },
        SetExpr::Query(query) => derive_first_name(&query.body),
        SetExpr::SetOperation { left, .. } => derive_first_name(left),
        _ => Some("column1".into()),
    }
}

/// Returns the name that `expr` passes on to a cast or a CASE around it.
pub fn derive_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Identifier(name) => return Some(normalize_name(name)),
        Expr::CompoundIdentifier(parts) => return parts.last().map(normalize_name),
        Expr::Function(function) => return function.name.0.last()?.as_ident().map(normalize_name),
        Expr::CompoundFieldAccess { access_chain, .. }
            if let Some(ast::AccessExpr::Dot(field)) =
                access_chain.iter().rfind(|access| matches!(access, ast::AccessExpr::Dot(_))) =>
        {
            return derive_name(field);
        }
        Expr::Array(_) => "array",
        Expr::Tuple(_) => "row",
        Expr::Nested(inner)
        | Expr::Collate { expr: inner, .. }
        | Expr::Cast { expr: inner, .. }
        | Expr::CompoundFieldAccess { root: inner, .. }
        | Expr::Case { else_result: Some(inner), .. } => return derive_name(inner),
        Expr::Subquery(query) => return derive_first_name(&query.body),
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
        _ => return None,
    };
    Some(name.into())
}

pub fn derive_type_name(data_type: &ast::DataType) -> String {
    let text = data_type.to_string().to_ascii_lowercase();
    match text.trim_start_matches("pg_catalog.").split(['(', '[']).next().unwrap_or_default() {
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
