//! References to output columns by position or by expression, where DataFusion takes them for constants or
//! for input columns.

use datafusion::sql::sqlparser::ast::{self, Distinct, Expr, GroupByExpr, OrderByKind, SelectItem, Value};
use plimsoll_protocol::{Result, bail};

use super::syntax::build_number;

fn get_item_expr(item: &SelectItem) -> Option<&Expr> {
    plimsoll_budget::check_budget();
    match item {
        SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => Some(expr),
        _ => None,
    }
}

/// Replaces `expr`, if it is a position, by the expression of that item.
fn resolve_position(expr: &mut Expr, items: &[SelectItem]) -> Result<()> {
    let Expr::Value(ast::ValueWithSpan { value: Value::Number(digits, _), .. }) = expr else { return Ok(()) };
    let preceding = digits.parse().ok().and_then(|position| items.get(..position));
    let exprs: Option<Vec<_>> = preceding.and_then(|items| items.iter().map(get_item_expr).collect());
    let Some(&item) = exprs.as_deref().and_then(<[_]>::last) else {
        bail!(UndefinedColumn, "position {digits} is not an expression in the SELECT list");
    };
    *expr = item.clone();
    Ok(())
}

pub fn resolve_positions(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    let items = &select.projection;
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        for key in keys {
            if let Expr::Rollup(sets) | Expr::Cube(sets) | Expr::GroupingSets(sets) = key {
                sets.iter_mut().flatten().try_for_each(|expr| resolve_position(expr, items))?;
            }
        }
    }
    let sort_exprs = order_by.iter_mut().flat_map(|order_by| match &mut order_by.kind {
        OrderByKind::Expressions(keys) => keys.as_mut_slice(),
        OrderByKind::All(_) => &mut [],
    });
    let sort_exprs = sort_exprs.map(|key| &mut key.expr);
    match &mut select.distinct {
        Some(Distinct::On(keys)) => {
            let mut sort_exprs: Vec<_> = sort_exprs.collect();
            keys.iter_mut()
                .chain(sort_exprs.iter_mut().map(|expr| &mut **expr))
                .try_for_each(|expr| resolve_position(expr, items))?;
            // DataFusion needs the keys in the order of ORDER BY.
            keys.sort_by_key(|key| sort_exprs.iter().position(|expr| *expr == key).unwrap_or(usize::MAX));
            keys.dedup();
        }
        // After DISTINCT, only the outputs are left to sort by.
        Some(Distinct::Distinct) => {
            for expr in sort_exprs.filter(|expr| !matches!(expr, Expr::Identifier(_) | Expr::Value(_))) {
                if let Some(index) = items.iter().map_while(get_item_expr).position(|item| item == expr) {
                    *expr = build_number(index + 1);
                }
            }
        }
        _ => {}
    }
    Ok(())
}
