//! Replaces each `SELECT` over a catalog relation that is always empty, or over a CTE of one, by one that reads nothing.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, GroupByExpr, Ident, JoinOperator, Select, SelectItem, SetExpr,
    TableFactor, TableWithJoins, Value, Visit, VisitMut, VisitorMut,
};
use plimsoll_planner::normalize_name;

use super::typed_nulls::Scopes;
use super::{find_named_view, get_base_name, get_column_name};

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
    scopes: Scopes,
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

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.scopes.enter_select(select);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let is_sorted_by_aggregate = self.aggregated_selects.remove(&std::ptr::from_ref(select));
        if select.from.iter().any(|from| self.is_empty_join(from))
            && prune_select(select, is_sorted_by_aggregate, &self.scopes)
        {
            self.pruned_selects.insert(select);
        }
        self.scopes.leave_select();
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
fn prune_select(select: &mut Select, is_sorted_by_aggregate: bool, scopes: &Scopes) -> bool {
    let is_grouped = matches!(&select.group_by, GroupByExpr::Expressions(keys, _) if is_plain_grouping(keys));
    let build_null_item = |item: &SelectItem| {
        let (expr, alias) = match item {
            SelectItem::UnnamedExpr(expr) => (expr, Ident::with_quote('"', get_column_name(expr))),
            SelectItem::ExprWithAlias { expr, alias } => (expr, alias.clone()),
            _ => return None,
        };
        let null = scopes.build_typed_null(expr).unwrap_or(Expr::value(Value::Null));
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
