//! The subqueries that DataFusion refuses or confuses.

use std::collections::HashMap;

use datafusion::sql::sqlparser::ast::{self, Expr, TableFactor};
use plimsoll_protocol::{Result, bail};

use super::MAX_SQL_BYTES;
use super::syntax::{build_number, fill_expr, take_expr, visit_all_exprs, visit_own_exprs};

/// Stands for the subquery in the template of [`rewrite_row_subquery`].
const ROW_SOURCE: &str = "SELECT \"?source?\"";

/// DataFusion names a subquery by its kind alone, and refuses two grouping keys, aggregates or windows of one
/// name. So each different subquery goes into a `CASE` with a number of its own, which folds away.
pub fn number_subqueries(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    let (mut numbers, template) = (HashMap::new(), fill_expr("CASE WHEN 0 <= 0 THEN NULL END", &[])?);
    let mut wrap = |expr: &mut Expr| {
        use Expr::{AllOp, AnyOp, Exists, InSubquery, Subquery};
        // The operand of ANY or ALL must stay a bare subquery.
        if let AnyOp { right, .. } | AllOp { right, .. } = expr {
            unwrap_subquery(right);
        }
        let is_comparison =
            matches!(expr, AnyOp { right, .. } | AllOp { right, .. } if matches!(**right, Subquery(_)));
        if !is_comparison && !matches!(expr, Exists { .. } | InSubquery { .. } | Subquery(_)) {
            return;
        }
        let next_number = numbers.len();
        let number = *numbers.entry(expr.clone()).or_insert(next_number);
        let subquery = std::mem::replace(expr, template.clone());
        if let Expr::Case { conditions, .. } = expr
            && let ast::CaseWhen { condition: Expr::BinaryOp { right, .. }, result } = &mut conditions[0]
        {
            (**right, *result) = (build_number(number), subquery);
        }
    };
    let (from, selection) = (std::mem::take(&mut select.from), select.selection.take());
    visit_own_exprs(select, &mut wrap);
    visit_own_exprs(order_by, &mut wrap);
    (select.from, select.selection) = (from, selection);
    Ok(())
}

fn unwrap_subquery(expr: &mut Expr) {
    if let Expr::Case { conditions, else_result: None, .. } = expr
        && let [ast::CaseWhen { result: subquery @ Expr::Subquery(_), .. }] = &mut conditions[..]
    {
        *expr = take_expr(subquery);
    }
}

/// Expresses `(a, b) [NOT] IN (subquery)` with EXISTS.
///
/// If no row is equal, the result is NULL if some row is not known to differ. Only rows that have a NULL can
/// be such, so each side's rows with a NULL are compared with the other side, and all else is a hash join.
pub fn rewrite_row_subquery(expr: &mut Expr, copied_bytes: &mut usize) -> Result<()> {
    let Expr::InSubquery { expr: row, subquery, negated } = expr else { return Ok(()) };
    let Expr::Tuple(operands) = &**row else { return Ok(()) };
    *copied_bytes += 2 * subquery.to_string().len() + 3 * row.to_string().len();
    if *copied_bytes > MAX_SQL_BYTES {
        bail!(
            StatementTooComplex,
            "expanding row-valued IN subqueries exceeds the limit of {MAX_SQL_BYTES} bytes of SQL"
        );
    }
    let join = |separator: &str, format_term: fn(usize) -> String| {
        Vec::from_iter((1..=operands.len()).map(format_term)).join(separator)
    };
    let source =
        format!("({ROW_SOURCE}) AS \"?row?\"({})", join(", ", |number| format!("\"?element {number}?\"")));
    let is_equal = join(" AND ", |number| format!("(${number}) = \"?element {number}?\""));
    let has_null_operand = join(" OR ", |number| format!("(${number}) IS NULL"));
    let has_null_element = join(" OR ", |number| format!("\"?element {number}?\" IS NULL"));
    let template = format!(
        "{} (EXISTS (SELECT 1 FROM {source} WHERE {is_equal}) OR NULL AND (
           EXISTS (SELECT 1 FROM {source} WHERE ({has_null_element}) AND ({is_equal}) IS NULL) OR
           EXISTS (SELECT 1 FROM (SELECT DISTINCT 1 WHERE {has_null_operand}) AS \"?null?\", {source} WHERE ({is_equal}) IS NULL)))",
        if *negated { "NOT" } else { "" }
    );
    let mut rewritten = fill_expr(&template, operands)?;
    visit_all_exprs(&mut rewritten, |expr| {
        if let Expr::Exists { subquery: test, .. } = expr
            && let ast::SetExpr::Select(select) = &mut *test.body
            && let Some(TableFactor::Derived { subquery: source, .. }) =
                select.from.last_mut().map(|table| &mut table.relation)
            && source.to_string() == ROW_SOURCE
        {
            source.clone_from(subquery);
        }
    });
    *expr = rewritten;
    Ok(())
}
