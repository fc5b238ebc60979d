//! Clauses that DataFusion lacks or silently ignores.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, GroupByExpr, LimitClause, NamedWindowExpr, TableFactor, Value, VisitMut, VisitorMut,
    WindowType,
};
use plimsoll_protocol::{Result, bail};

use super::MAX_SQL_BYTES;
use super::syntax::{fill_expr, normalize_name, visit_own_exprs};

pub fn rewrite_query(query: &mut ast::Query) -> Result<()> {
    if !query.locks.is_empty() {
        bail!(Unsupported, "FOR UPDATE and FOR SHARE are not supported: tables are read-only");
    }
    if let Some(fetch) = query.fetch.take() {
        if fetch.with_ties || fetch.percent {
            bail!(Unsupported, "FETCH with PERCENT or WITH TIES is not supported");
        }
        let offset = match query.limit_clause.take() {
            None => None,
            Some(LimitClause::LimitOffset { limit: None, offset, .. }) => offset,
            Some(_) => bail!(Syntax, "a query cannot have both LIMIT and FETCH"),
        };
        let limit = fetch.quantity.or_else(|| Some(Expr::value(Value::Number("1".into(), false))));
        query.limit_clause = Some(LimitClause::LimitOffset { limit, offset, limit_by: vec![] });
    }
    Ok(())
}

pub fn check_table_factor(factor: &TableFactor) -> Result<()> {
    match factor {
        TableFactor::Table { sample: Some(_), .. } | TableFactor::Derived { sample: Some(_), .. } => {
            bail!(Unsupported, "TABLESAMPLE is not supported")
        }
        TableFactor::Table { with_ordinality: true, .. } => {
            bail!(Unsupported, "WITH ORDINALITY is not supported")
        }
        _ => Ok(()),
    }
}

pub fn rewrite_select(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    if select.into.is_some() {
        bail!(Unsupported, "SELECT INTO is not supported; use CREATE TABLE AS");
    }
    if let GroupByExpr::Expressions(keys, _) = &mut select.group_by {
        for key in keys {
            if matches!(key, Expr::Tuple(items) if items.is_empty()) {
                *key = Expr::GroupingSets(vec![vec![]]);
            }
        }
    }
    inline_named_windows(select, order_by)
}

/// DataFusion resolves `WINDOW` names only in the SELECT list, and ignores the name in `OVER (name ...)`.
fn inline_named_windows(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
    let mut windows: Vec<(String, ast::WindowSpec)> = Vec::new();
    let resolve = |windows: &[(String, ast::WindowSpec)], window: WindowType| {
        let mut spec = match window {
            WindowType::WindowSpec(spec) => spec,
            WindowType::NamedWindow(name) => ast::WindowSpec {
                window_name: Some(name),
                partition_by: vec![],
                order_by: vec![],
                window_frame: None,
            },
        };
        if let Some(name) = spec.window_name.take().as_ref().map(normalize_name) {
            let Some((_, base)) = windows.iter().find(|window| window.0 == name) else {
                bail!(UndefinedObject, "window \"{name}\" does not exist");
            };
            if !spec.partition_by.is_empty() || !spec.order_by.is_empty() && !base.order_by.is_empty() {
                bail!(Syntax, "cannot override PARTITION BY or ORDER BY of window \"{name}\"");
            }
            spec.partition_by.clone_from(&base.partition_by);
            spec.order_by.extend_from_slice(&base.order_by);
            spec.window_frame = spec.window_frame.or_else(|| base.window_frame.clone());
        }
        Ok(spec)
    };
    for ast::NamedWindowDefinition(name, definition) in std::mem::take(&mut select.named_window) {
        let window = match definition {
            NamedWindowExpr::NamedWindow(name) => WindowType::NamedWindow(name),
            NamedWindowExpr::WindowSpec(spec) => WindowType::WindowSpec(spec),
        };
        windows.push((normalize_name(&name), resolve(&windows, window)?));
    }
    let mut result = Ok(());
    let mut inline = |expr: &mut Expr| {
        if let Expr::Function(function) = expr
            && let Some(window) = function.over.take()
        {
            match resolve(&windows, window) {
                Ok(spec) => function.over = Some(WindowType::WindowSpec(rewrite_frame(spec))),
                Err(error) => result = Err(error),
            }
        }
    };
    visit_own_exprs(select, &mut inline);
    visit_own_exprs(order_by, &mut inline);
    result
}

/// DataFusion takes an interval offset only as a string, and RANGE only for some types of key. Without
/// offsets, RANGE means the same as GROUPS.
fn rewrite_frame(mut spec: ast::WindowSpec) -> ast::WindowSpec {
    use ast::WindowFrameBound::{Following, Preceding};
    if spec.order_by.is_empty() {
        return spec;
    }
    let frame = spec.window_frame.get_or_insert_default();
    let mut has_offset = false;
    for bound in frame.end_bound.iter_mut().chain([&mut frame.start_bound]) {
        let (Preceding(Some(offset)) | Following(Some(offset))) = bound else { continue };
        has_offset = true;
        let (value, unit) = match &**offset {
            Expr::Interval(ast::Interval { value, leading_field, last_field: None, .. }) => {
                (value, leading_field.as_ref())
            }
            Expr::Cast { expr, data_type: ast::DataType::Interval { fields: None, .. }, .. } => (expr, None),
            _ => continue,
        };
        if let Expr::Value(literal) = &**value
            && let Value::SingleQuotedString(text) = &literal.value
        {
            let text = unit.map_or(text.clone(), |unit| format!("{text} {unit}"));
            **offset = Expr::value(Value::SingleQuotedString(text));
        }
    }
    if frame.units == ast::WindowFrameUnits::Range && !has_offset {
        frame.units = ast::WindowFrameUnits::Groups;
    }
    spec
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
        format!("(VALUES (NULL)) AS \"?row?\"({})", join(", ", |number| format!("\"?element {number}?\"")));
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
    _ = rewritten.visit(&mut SourceReplacer(subquery));
    *expr = rewritten;
    Ok(())
}

/// Puts a subquery in the place of the template's `VALUES (NULL)`.
struct SourceReplacer<'a>(&'a ast::Query);

impl VisitorMut for SourceReplacer<'_> {
    type Break = ();

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<()> {
        if let TableFactor::Derived { subquery, alias: Some(alias), .. } = factor
            && alias.name.value == "?row?"
            && subquery.to_string() == "VALUES (NULL)"
        {
            **subquery = self.0.clone();
        }
        ControlFlow::Continue(())
    }
}
