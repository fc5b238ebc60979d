//! The types of the outputs of a `SELECT` that is [pruned](super::prune), as far as its syntax and the catalog's definitions show them.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, Ident, Select, SelectItem, TableFactor, TableWithJoins,
    TypedString, UnaryOperator, Value, ValueWithSpan,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use plimsoll_planner::{build_call, is_scalar_function, normalize_name};

use super::{DEFINITIONS, View, find_named_view, get_base_name};
use crate::binding::build_cast;

/// The columns of empty relations that are declared as `text`, but are arrays in PostgreSQL.
const UNTYPED_COLUMNS: [&str; 4] = ["confkey", "conkey", "ftoptions", "indkey"];

/// The items of FROM of the current `SELECT` and of those that enclose it, innermost last.
#[derive(Default)]
pub struct Scopes(Vec<Vec<FromItem>>);

struct FromItem {
    name: String,
    /// Set if it is a relation of the catalog.
    view: Option<&'static View>,
}

fn collect_items(from: &TableWithJoins, items: &mut Vec<FromItem>) {
    for factor in from.joins.iter().map(|join| &join.relation).chain([&from.relation]) {
        match factor {
            TableFactor::Table { name, alias, args, .. } => items.push(FromItem {
                name: alias.as_ref().map_or_else(|| get_base_name(name), |alias| normalize_name(&alias.name)),
                view: find_named_view(name).filter(|_| args.is_none()),
            }),
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                collect_items(table_with_joins, items)
            }
            TableFactor::Derived { alias: Some(alias), .. }
            | TableFactor::Function { alias: Some(alias), .. }
            | TableFactor::NestedJoin { alias: Some(alias), .. }
            | TableFactor::UNNEST { alias: Some(alias), .. } => {
                items.push(FromItem { name: normalize_name(&alias.name), view: None })
            }
            _ => {}
        }
    }
}

/// Returns the type of `expr`, if it is a cast, or an integer or boolean literal.
fn find_stated_type(expr: &Expr) -> Option<DataType> {
    match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => find_stated_type(expr),
        Expr::Value(literal) => match &literal.value {
            Value::Number(digits, _) if digits.parse::<i32>().is_ok() => Some(DataType::Integer(None)),
            Value::Boolean(_) => Some(DataType::Boolean),
            _ => None,
        },
        // The planner lacks most of the types that only the catalog has.
        Expr::Cast { data_type: DataType::Custom(..) | DataType::Regclass | DataType::Array(_), .. } => None,
        Expr::Cast { data_type, array: false, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            Some(data_type.clone())
        }
        _ => None,
    }
}

/// Returns the types that the query `sql` of a catalog view states for its columns, by name.
pub fn collect_stated_types(sql: &str) -> Option<HashMap<String, DataType>> {
    let query = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).ok()?.parse_query().ok()?;
    let types = query.body.as_select()?.projection.iter().filter_map(|item| match item {
        SelectItem::ExprWithAlias { expr, alias } => Some((normalize_name(alias), find_stated_type(expr)?)),
        _ => None,
    });
    Some(types.collect())
}

fn build_null(data_type: DataType) -> Expr {
    build_cast(Expr::value(Value::Null), data_type)
}

/// Returns a NULL of the type of `expr`, which is planned but never evaluated.
fn build_unevaluated(expr: Expr) -> Expr {
    let [never, null] = [Value::Boolean(false), Value::Null].map(Expr::value);
    build_call("case", [never, expr, null])
}

impl Scopes {
    pub fn enter_select(&mut self, select: &Select) {
        let mut items = Vec::new();
        select.from.iter().for_each(|from| collect_items(from, &mut items));
        self.0.push(items);
    }

    pub fn leave_select(&mut self) {
        self.0.pop();
    }

    /// Returns a NULL of the type of `expr`, which reads nothing from the current `SELECT`.
    pub fn build_typed_null(&self, expr: &Expr) -> Option<Expr> {
        use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
        Some(match expr {
            Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } => {
                self.build_typed_null(inner)?
            }
            Expr::Value(ValueWithSpan { value: Value::Number(..) | Value::Boolean(_), .. }) => {
                build_call("nullif", [expr.clone(), expr.clone()])
            }
            Expr::Cast { .. } | Expr::TypedString(_) => build_null(find_stated_type(expr)?),
            // No type was inferred for a parameter in a pruned output, so it is `text`.
            Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide | Modulo, right }
                if [left, right].iter().any(|operand| find_stated_type(operand) == Some(DataType::Text)) =>
            {
                return None;
            }
            Expr::BinaryOp { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right } => {
                let [left, right] = [left, right].map(|operand| self.build_typed_null(operand).map(Box::new));
                Expr::Nested(Box::new(Expr::BinaryOp { left: left?, op: op.clone(), right: right? }))
            }
            _ if let Some(null) = self.replace_leaf(expr) => null,
            Expr::Function(_)
            | Expr::BinaryOp { .. }
            | Expr::UnaryOp { .. }
            | Expr::Case { .. }
            | Expr::InList { .. }
            | Expr::IsNull(_)
            | Expr::IsNotNull(_) => build_unevaluated(self.replace_columns(expr)?),
            _ => return None,
        })
    }

    /// Returns `expr` with a NULL for each column, if the planner knows all its functions and types.
    fn replace_columns(&self, expr: &Expr) -> Option<Expr> {
        let mut copy = expr.clone();
        let outcome = ast::visit_expressions_mut(&mut copy, |part| {
            match &*part {
                Expr::Function(call) if is_scalar_function(&get_base_name(&call.name)) => {}
                Expr::BinaryOp { op: BinaryOperator::PGCustomBinaryOperator(_), .. }
                | Expr::Cast {
                    data_type: DataType::Custom(..) | DataType::Regclass | DataType::Array(_),
                    ..
                } => {
                    return ControlFlow::Break(());
                }
                Expr::Value(_)
                | Expr::Nested(_)
                | Expr::Cast { .. }
                | Expr::BinaryOp { .. }
                | Expr::UnaryOp { .. }
                | Expr::Case { .. }
                | Expr::InList { .. }
                | Expr::IsNull(_)
                | Expr::IsNotNull(_) => {}
                _ if let Some(null) = self.replace_leaf(part) => *part = null,
                _ => return ControlFlow::Break(()),
            }
            ControlFlow::Continue(())
        });
        outcome.is_continue().then_some(copy)
    }

    /// Returns a NULL for a column, or for a call of one of the catalog's functions.
    fn replace_leaf(&self, expr: &Expr) -> Option<Expr> {
        let (own_items, outer_scopes) = self.0.split_last()?;
        let find_null = |item: &FromItem, column: &Ident| {
            let name = normalize_name(column);
            let data_type = item.view?.column_types.get(&name).filter(|_| !UNTYPED_COLUMNS.contains(&&*name));
            data_type.cloned().map(build_null)
        };
        match expr {
            Expr::Function(call) => {
                find_stated_type(DEFINITIONS.macros.get(&get_base_name(&call.name))?).map(build_null)
            }
            Expr::Identifier(column) => own_items.iter().find_map(|item| find_null(item, column)),
            Expr::CompoundIdentifier(parts) if let [.., relation, column] = &parts[..] => {
                let has_name = |item: &&FromItem| item.name == normalize_name(relation);
                if let Some(item) = own_items.iter().find(has_name) {
                    return find_null(item, column);
                }
                match outer_scopes.iter().rev().flatten().find(has_name)? {
                    FromItem { view: None, .. } => Some(build_unevaluated(expr.clone())),
                    item => find_null(item, column),
                }
            }
            _ => None,
        }
    }
}
