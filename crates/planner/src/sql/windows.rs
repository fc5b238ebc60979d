//! Window specifications.

use datafusion::sql::sqlparser::ast::{self, Expr, NamedWindowExpr, Value, WindowType};
use plimsoll_protocol::{Result, bail};

use super::syntax::{normalize_name, visit_all_exprs, visit_own_exprs};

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

/// DataFusion accepts RANGE only for some types of key. Without offsets, it means the same as GROUPS.
///
/// An interval offset must stay a literal, so it is a string until [`restore_interval_offsets`].
fn rewrite_frame(mut spec: ast::WindowSpec) -> ast::WindowSpec {
    if spec.order_by.is_empty() {
        return spec;
    }
    let frame = spec.window_frame.get_or_insert_default();
    if frame.units == ast::WindowFrameUnits::Range && list_offsets(frame).next().is_none() {
        frame.units = ast::WindowFrameUnits::Groups;
    }
    for offset in list_offsets(frame) {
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
    spec
}

fn list_offsets(frame: &mut ast::WindowFrame) -> impl Iterator<Item = &mut Box<Expr>> {
    frame.end_bound.iter_mut().chain([&mut frame.start_bound]).filter_map(|bound| match bound {
        ast::WindowFrameBound::Preceding(offset) | ast::WindowFrameBound::Following(offset) => {
            offset.as_mut()
        }
        ast::WindowFrameBound::CurrentRow => None,
    })
}

/// Turns each frame offset that is a string into an INTERVAL literal.
pub fn restore_interval_offsets(statement: &mut ast::Statement) {
    visit_all_exprs(statement, |expr| {
        if let Expr::Function(ast::Function { over: Some(WindowType::WindowSpec(spec)), .. }) = expr {
            for offset in spec.window_frame.iter_mut().flat_map(list_offsets) {
                if matches!(&**offset, Expr::Value(literal) if matches!(literal.value, Value::SingleQuotedString(_)))
                {
                    **offset = Expr::Interval(ast::Interval {
                        value: offset.clone(),
                        leading_field: None,
                        leading_precision: None,
                        last_field: None,
                        fractional_seconds_precision: None,
                    });
                }
            }
        }
    });
}
