//! Window specifications.

use datafusion::sql::sqlparser::ast::{self, Expr, NamedWindowExpr, WindowType};
use plimsoll_protocol::{Result, bail};

use super::syntax::{build_number, normalize_name, visit_own_exprs};
use crate::scalar::{RANGE_OFFSETS, build_call};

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

/// Turns RANGE into GROUPS, which means the same without offsets. DataFusion would round an offset to the key's
/// type, or read it by Arrow's rules, so the offsets move to a last sort key: a call of [`RANGE_OFFSETS`].
fn rewrite_frame(mut spec: ast::WindowSpec) -> ast::WindowSpec {
    if spec.order_by.is_empty() {
        return spec;
    }
    let frame = spec.window_frame.get_or_insert_default();
    if frame.units != ast::WindowFrameUnits::Range {
        return spec;
    }
    frame.units = ast::WindowFrameUnits::Groups;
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
            expr: build_call(RANGE_OFFSETS, offsets),
            options: Default::default(),
            with_fill: None,
        });
    }
    spec
}
