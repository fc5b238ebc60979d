//! Window specifications.

use datafusion::sql::sqlparser::ast::{self, Expr, NamedWindowExpr, WindowType};
use plimsoll_protocol::{Result, bail};

use super::syntax::{build_number, normalize_name, take_expr, visit_own_exprs};
use crate::scalar::{COUNT_OFFSETS, RANGE_OFFSETS, build_call, type_integer};

/// DataFusion resolves `WINDOW` names only in the SELECT list, and ignores the name in `OVER (name ...)`.
pub fn inline_named_windows(select: &mut ast::Select, order_by: &mut Option<ast::OrderBy>) -> Result<()> {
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
        let name = normalize_name(&name);
        if windows.iter().any(|window| window.0 == name) {
            bail!(Windowing, "window \"{name}\" is already defined");
        }
        windows.push((name, resolve(&windows, window)?));
    }
    let mut result = Ok(());
    let has_grouping_sets = matches!(&select.group_by, ast::GroupByExpr::Expressions(keys, _)
        if keys.iter().any(|key| matches!(key, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_))));
    let mut inline = |expr: &mut Expr| {
        if let Expr::Function(function) = expr
            && let Some(window) = function.over.take()
        {
            match resolve(&windows, window) {
                Ok(mut spec) => {
                    let sort_keys = spec.order_by.iter_mut().map(|key| &mut key.expr);
                    spec.partition_by
                        .iter_mut()
                        .chain(sort_keys)
                        .filter(|_| has_grouping_sets)
                        .for_each(preserve_constant);
                    function.over = Some(WindowType::WindowSpec(rewrite_frame(spec)));
                }
                Err(error) => result = Err(error),
            }
        }
    };
    visit_own_exprs(select, &mut inline);
    visit_own_exprs(order_by, &mut inline);
    result
}

/// A constant that a window partitions or sorts by can be a grouping key, which is NULL in some grouping sets.
/// This gives it the form of an equal output, and keeps DataFusion from dropping it.
fn preserve_constant(key: &mut Expr) {
    type_integer(key);
    *key = Expr::Nested(Box::new(take_expr(key)));
}

/// Turns RANGE into GROUPS, which means the same without offsets. DataFusion takes only literals as offsets, and would
/// round one to the key's type, or read it by Arrow's rules. So the offsets move to a last sort key: a call of
/// [`RANGE_OFFSETS`] or [`COUNT_OFFSETS`].
fn rewrite_frame(mut spec: ast::WindowSpec) -> ast::WindowSpec {
    let is_rows = spec.window_frame.as_ref().is_some_and(|frame| frame.units == ast::WindowFrameUnits::Rows);
    if spec.order_by.is_empty() && !is_rows {
        return spec;
    }
    let frame = spec.window_frame.get_or_insert_default();
    let is_range = frame.units == ast::WindowFrameUnits::Range;
    if is_range {
        frame.units = ast::WindowFrameUnits::Groups;
    }
    let bounds = [&mut frame.start_bound].into_iter().chain(&mut frame.end_bound);
    let offsets = bounds.filter_map(|bound| match bound {
        ast::WindowFrameBound::Preceding(offset) | ast::WindowFrameBound::Following(offset) => {
            offset.as_mut()
        }
        ast::WindowFrameBound::CurrentRow => None,
    });
    let take_offset = |offset: &mut Box<Expr>| match std::mem::replace(&mut **offset, build_number(1)) {
        // The parser takes any quoted offset for an interval, but its type depends on the key's.
        Expr::Interval(ast::Interval { value, leading_field: None, .. }) => *value,
        other => other,
    };
    let offsets: Vec<_> = offsets.map(take_offset).collect();
    if !offsets.is_empty() {
        spec.order_by.push(ast::OrderByExpr {
            expr: build_call(if is_range { RANGE_OFFSETS } else { COUNT_OFFSETS }, offsets),
            options: Default::default(),
            with_fill: None,
        });
    }
    spec
}
