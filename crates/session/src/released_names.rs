//! Release 7eb0671 gave a cast the name of a cast, typed literal or CASE inside it, and a CASE the name of such an ELSE.
//! It and 73f8706 named a cast of a column to `regclass` or `regtype` after its expansion. A view that they stored may be
//! valid only under those names.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Select, SelectItem, VisitMut, VisitorMut};
use plimsoll_planner::{choose_name, derive_type_name};

/// Gives each output of `query` that has no alias the name that 7eb0671 gave it.
pub fn apply_released_names(query: &mut ast::Query) {
    _ = query.visit(&mut Namer);
}

struct Namer;

impl VisitorMut for Namer {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let Some(name) = derive_name(expr).filter(|name| *name != choose_name(expr))
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
            }
        }
        ControlFlow::Continue(())
    }
}

fn derive_name(expr: &Expr) -> Option<String> {
    match expr {
        Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => derive_name(inner),
        Expr::Cast { expr, data_type, .. } => match (derive_type_name(data_type).as_str(), &**expr) {
            ("regclass", Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => Some("max".into()),
            ("regtype", Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => Some("case".into()),
            (type_name, _) => derive_name(expr).or_else(|| Some(type_name.into())),
        },
        Expr::Case { else_result, .. } => {
            else_result.as_deref().and_then(derive_name).or(Some("case".into()))
        }
        _ => Some(choose_name(expr)).filter(|name| name != "?column?"),
    }
}
