//! Replaces each `SELECT` over a catalog relation that is always empty, or over a CTE of one, by one that reads nothing.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, FunctionArg, FunctionArgExpr, GroupByExpr, Ident, JoinOperator,
    Select, SelectItem, SetExpr, TableFactor, TableWithJoins, TypedString, UnaryOperator, Value,
    ValueWithSpan, Visit, VisitMut, VisitorMut,
};
use plimsoll_planner::{build_call, is_scalar_function, normalize_name};

use super::{find_named_view, get_base_name, get_column_name};
use crate::binding::build_cast;

pub fn prune_query(query: &mut ast::Query) {
    _ = VisitMut::visit(query, &mut Pruner::default());
}

/// How the names of aggregates start, unless they end in `_agg`. A scalar function that matches is harmless.
const AGGREGATE_PREFIXES: &[&str] = &[
    "any_value",
    "approx_",
    "arbitrary",
    "arg_",
    "avg",
    "bit_",
    "bool_",
    "corr",
    "count",
    "covar",
    "every",
    "listagg",
    "max",
    "median",
    "min",
    "mode",
    "percentile_",
    "quantile",
    "regr_",
    "stddev",
    "sum",
    "var",
];

/// The arrays of the catalog that are always NULL.
const OPTION_COLUMNS: [&str; 4] = ["attfdwoptions", "attoptions", "ftoptions", "reloptions"];

/// The columns of empty relations that are declared as `text`, but are arrays in PostgreSQL.
const UNTYPED_COLUMNS: [&str; 4] = ["confkey", "conkey", "ftoptions", "indkey"];

/// Nodes are identified by their addresses, which do not change until they have been visited.
#[derive(Default)]
struct Pruner {
    /// The `SELECT`s that have an aggregate in the `ORDER BY` of their query.
    aggregated_selects: HashSet<*const Select>,
    /// The operands of `ANY` and `ALL`, where a subquery is a set and not a value.
    set_operands: HashSet<*const Expr>,
    /// Those of the enclosing queries, innermost last.
    ctes: Vec<Cte>,
    pruned_selects: HashSet<*const Select>,
}

struct Cte {
    name: String,
    query: *const ast::Query,
    /// False until its query has been visited, and so wherever it is not visible yet.
    is_empty: bool,
}

impl VisitorMut for Pruner {
    type Break = ();

    /// Pruning stops at a CTE that hides a catalog relation, because the name no longer says what is read.
    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let mut body = &*query.body;
        while let SetExpr::Query(inner) = body {
            body = &inner.body;
        }
        if let SetExpr::Select(select) = body
            && has_aggregate(&query.order_by)
        {
            self.aggregated_selects.insert(&**select);
        }
        let mut ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        let build_cte = |cte: &ast::Cte| Cte {
            name: normalize_name(&cte.alias.name),
            query: &*cte.query,
            is_empty: false,
        };
        self.ctes.extend(ctes.clone().map(build_cte));
        match ctes.any(|cte| find_named_view(&vec![cte.alias.name.clone()].into()).is_some()) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let is_sorted_by_aggregate = self.aggregated_selects.remove(&std::ptr::from_ref(select));
        if select.from.iter().any(|from| self.is_empty_join(from))
            && prune_select(select, is_sorted_by_aggregate)
        {
            self.pruned_selects.insert(select);
        }
        ControlFlow::Continue(())
    }

    /// The sort keys of a pruned query may name what was removed.
    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        self.ctes.truncate(self.ctes.len() - query.with.as_ref().map_or(0, |with| with.cte_tables.len()));
        if self.is_empty_body(&query.body) {
            query.order_by = None;
            self.ctes
                .iter_mut()
                .filter(|cte| std::ptr::eq(cte.query, query))
                .for_each(|cte| cte.is_empty = true);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        if let Expr::AnyOp { right, .. } | Expr::AllOp { right, .. } = expr {
            let mut operand = &**right;
            while let Expr::Nested(inner) = operand {
                operand = inner;
            }
            self.set_operands.insert(operand);
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let is_set_operand = self.set_operands.remove(&std::ptr::from_ref(expr));
        match expr {
            Expr::Subquery(query) if !is_set_operand && self.is_empty_body(&query.body) => {
                *expr = find_first_output(&query.body).cloned().unwrap_or(Expr::value(Value::Null))
            }
            _ => {}
        }
        ControlFlow::Continue(())
    }
}

/// A wildcard needs the relation's columns, and an aggregate with no groups returns a row. Both stay.
/// Returns whether `select` was pruned.
fn prune_select(select: &mut Select, is_sorted_by_aggregate: bool) -> bool {
    let is_grouped = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if is_plain_grouping(keys));
    let build_null_item = |item: &SelectItem| {
        let (expr, alias) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, Ident::with_quote('"', get_column_name(expr))),
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias.clone()),
            _ => return None,
        };
        let null = build_typed_null(expr, &select.from).unwrap_or(Expr::value(Value::Null));
        let item = SelectItem::ExprWithAlias { expr: null, alias };
        (is_grouped || !has_aggregate(expr)).then_some(item)
    };
    let projection = select.projection.iter().map(build_null_item).collect::<Option<_>>();
    let is_aggregated = is_sorted_by_aggregate
        || select.having.is_some()
        || has_aggregate(&select.distinct)
        || has_aggregate(&select.named_window)
        || matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if !keys.is_empty());
    let Some(projection) = projection.filter(|_| is_grouped || !is_aggregated) else { return false };
    (select.projection, select.from, select.distinct, select.having) = (projection, Vec::new(), None, None);
    select.group_by = GroupByExpr::Expressions(Vec::new(), Vec::new());
    select.selection = Some(Expr::value(Value::Boolean(false)));
    true
}

/// Returns a NULL of the type of `expr`, if the syntax and the declarations of the empty relations in `from` show that type.
fn build_typed_null(expr: &Expr, from: &[TableWithJoins]) -> Option<Expr> {
    use BinaryOperator::{Divide, Minus, Modulo, Multiply, Plus};
    let build_null = |data_type: &DataType| build_cast(Expr::value(Value::Null), data_type.clone());
    Some(match expr {
        Expr::Nested(inner) | Expr::UnaryOp { op: UnaryOperator::Minus, expr: inner } => {
            build_typed_null(inner, from)?
        }
        Expr::Value(ValueWithSpan { value: Value::Number(..) | Value::Boolean(_), .. }) => {
            build_call("nullif", [expr.clone(), expr.clone()])
        }
        // The planner lacks most of the types that only the catalog has.
        Expr::Cast { data_type: DataType::Custom(..) | DataType::Regclass | DataType::Array(_), .. } => {
            return None;
        }
        Expr::Cast { data_type, array: false, .. } | Expr::TypedString(TypedString { data_type, .. }) => {
            build_null(data_type)
        }
        Expr::BinaryOp { left, op: op @ (Plus | Minus | Multiply | Divide | Modulo), right } => {
            let [left, right] = [left, right].map(|operand| build_typed_null(operand, from).map(Box::new));
            Expr::Nested(Box::new(Expr::BinaryOp { left: left?, op: op.clone(), right: right? }))
        }
        Expr::Identifier(name) => build_null(find_declared_type(None, name, from)?),
        Expr::CompoundIdentifier(parts) if let [.., relation, name] = &parts[..] => {
            build_null(find_declared_type(Some(relation), name, from)?)
        }
        Expr::Function(_)
        | Expr::BinaryOp { .. }
        | Expr::UnaryOp { .. }
        | Expr::Case { .. }
        | Expr::InList { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => {
            let [never, null] = [Value::Boolean(false), Value::Null].map(Expr::value);
            build_call("case", [never, replace_columns(expr, from)?, null])
        }
        _ => return None,
    })
}

/// Returns `expr` with a NULL for each column, if the planner knows all its functions and types.
fn replace_columns(expr: &Expr, from: &[TableWithJoins]) -> Option<Expr> {
    let mut copy = expr.clone();
    let outcome = ast::visit_expressions_mut(&mut copy, |part| {
        let data_type = match &*part {
            Expr::Identifier(name) => find_declared_type(None, name, from),
            Expr::CompoundIdentifier(parts) if let [.., relation, name] = &parts[..] => {
                find_declared_type(Some(relation), name, from)
            }
            Expr::Function(call) if is_scalar_function(&get_base_name(&call.name)) => {
                return ControlFlow::Continue(());
            }
            Expr::BinaryOp { op: BinaryOperator::PGCustomBinaryOperator(_), .. }
            | Expr::Cast {
                data_type: DataType::Custom(..) | DataType::Regclass | DataType::Array(_), ..
            } => None,
            Expr::Value(_)
            | Expr::Nested(_)
            | Expr::Cast { .. }
            | Expr::BinaryOp { .. }
            | Expr::UnaryOp { .. }
            | Expr::Case { .. }
            | Expr::InList { .. }
            | Expr::IsNull(_)
            | Expr::IsNotNull(_) => return ControlFlow::Continue(()),
            _ => None,
        };
        let Some(data_type) = data_type else { return ControlFlow::Break(()) };
        *part = build_cast(Expr::value(Value::Null), data_type.clone());
        ControlFlow::Continue(())
    });
    outcome.is_continue().then_some(copy)
}

fn find_declared_type(
    relation: Option<&Ident>,
    column: &Ident,
    from: &[TableWithJoins],
) -> Option<&'static DataType> {
    let mut factors =
        from.iter().flat_map(|from| from.joins.iter().map(|join| &join.relation).chain([&from.relation]));
    let data_type = factors.find_map(|factor| {
        let TableFactor::Table { name, alias, args: None, .. } = factor else { return None };
        let visible_name =
            alias.as_ref().map_or_else(|| get_base_name(name), |alias| normalize_name(&alias.name));
        let view = find_named_view(name)
            .filter(|_| relation.is_none_or(|relation| normalize_name(relation) == visible_name))?;
        view.column_types.get(&normalize_name(column))
    });
    data_type.filter(|_| !UNTYPED_COLUMNS.contains(&normalize_name(column).as_str()))
}

fn find_first_output(body: &SetExpr) -> Option<&Expr> {
    match body {
        SetExpr::Select(select)
            if let Some(SelectItem::ExprWithAlias { expr, .. }) = select.projection.first() =>
        {
            Some(expr)
        }
        SetExpr::Query(query) => find_first_output(&query.body),
        SetExpr::SetOperation { left, .. } => find_first_output(left),
        _ => None,
    }
}

/// Looks outside subqueries only.
fn has_aggregate(node: &(impl Visit + VisitMut + Clone)) -> bool {
    let mut own_node = node.clone();
    _ = VisitMut::visit(&mut own_node, &mut SubqueryRemover);
    let found = ast::visit_expressions(&own_node, |expr| match expr {
        Expr::Function(function) if function.over.is_none() && is_aggregate(function) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn is_aggregate(function: &ast::Function) -> bool {
    let name = get_base_name(&function.name);
    name.ends_with("_agg")
        || !function.within_group.is_empty()
        || AGGREGATE_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
}

struct SubqueryRemover;

impl VisitorMut for SubqueryRemover {
    type Break = ();

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        (select.projection, select.from, select.selection, select.having) = Default::default();
        ControlFlow::Continue(())
    }
}

/// Grouping sets can return a row for no input.
fn is_plain_grouping(keys: &[Expr]) -> bool {
    let is_set =
        |key: &Expr| matches!(key, Expr::GroupingSets(_) | Expr::Rollup(_) | Expr::Cube(_) | Expr::Tuple(_));
    !keys.is_empty() && !keys.iter().any(is_set)
}

impl Pruner {
    fn is_empty_body(&self, body: &SetExpr) -> bool {
        match body {
            SetExpr::Select(select) => self.pruned_selects.contains(&std::ptr::from_ref(&**select)),
            SetExpr::Query(query) => self.is_empty_body(&query.body),
            SetExpr::SetOperation { left, right, .. } => {
                self.is_empty_body(left) && self.is_empty_body(right)
            }
            _ => false,
        }
    }

    fn is_empty_join(&self, from: &TableWithJoins) -> bool {
        use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
        from.joins.iter().fold(self.is_empty_factor(&from.relation), |is_left_empty, join| {
            match join.join_operator {
                Join(_) | Inner(_) | CrossJoin(_) => is_left_empty || self.is_empty_factor(&join.relation),
                Left(_) | LeftOuter(_) => is_left_empty,
                _ => false,
            }
        })
    }

    fn is_empty_factor(&self, factor: &TableFactor) -> bool {
        match factor {
            TableFactor::Table { name, args: None, .. } => {
                let cte = self.ctes.iter().rfind(|cte| name.0.len() == 1 && cte.name == get_base_name(name));
                cte.map_or(find_named_view(name).is_some_and(|view| view.is_empty), |cte| cte.is_empty)
            }
            TableFactor::Table { name, args: Some(arguments), .. } if get_base_name(name) == "unnest" => {
                matches!(&arguments.args[..], [FunctionArg::Unnamed(FunctionArgExpr::Expr(array))]
                    if OPTION_COLUMNS.contains(&get_column_name(array).as_str()))
            }
            TableFactor::Derived { subquery, .. } => self.is_empty_body(&subquery.body),
            TableFactor::NestedJoin { table_with_joins, .. } => self.is_empty_join(table_with_joins),
            _ => false,
        }
    }
}
