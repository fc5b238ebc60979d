//! Finds the columns of subqueries and CTEs that hold a `regclass` or `regtype`, and encloses each reference to one in
//! a macro that returns it. [`super::object_ids`] then recognizes it as it does a cast.

use std::collections::HashMap;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, JoinConstraint, JoinOperator, Select, SelectItem, SelectItemQualifiedWildcardKind,
    SetExpr, TableFactor, TableWithJoins, VisitMut, VisitorMut,
};
use plimsoll_planner::{choose_name, normalize_name};

use super::get_base_name;
use super::object_ids::{IdType, find_id_type, get_object_type_name, is_untyped};

#[derive(Clone)]
pub struct Column {
    pub name: String,
    pub id_type: Option<IdType>,
    /// Whether it takes the type of another operand of a set operation.
    is_untyped: bool,
}

/// The known columns of a relation.
#[derive(Clone, Default)]
pub struct Columns {
    pub list: Vec<Column>,
    /// Whether `list` has all columns, in their order.
    pub is_complete: bool,
}

impl Columns {
    fn append(&mut self, other: Self) {
        self.list.extend(other.list);
        self.is_complete &= other.is_complete;
    }

    fn rename(mut self, alias: &ast::TableAlias) -> Self {
        if !self.is_complete && !alias.columns.is_empty() {
            return Self::default();
        }
        let pairs = self.list.iter_mut().zip(&alias.columns);
        pairs.for_each(|(column, alias)| column.name = normalize_name(&alias.name));
        self
    }

    /// As in PostgreSQL, the first operand that has a type decides.
    fn unify(mut self, other: &Self) -> Self {
        if self.is_complete && other.is_complete {
            for (column, other) in self.list.iter_mut().zip(&other.list).filter(|pair| pair.0.is_untyped) {
                (column.id_type, column.is_untyped) = (other.id_type, other.is_untyped);
            }
        }
        self
    }
}

/// The relations of a FROM clause, each with its name if it has one.
pub type Scope = Vec<(Option<String>, Columns)>;

/// Marks the references in `query`, and returns its columns and the scope of its own SELECT.
pub fn mark_id_columns(query: &mut ast::Query) -> (Columns, Scope) {
    let mut marker = Marker::default();
    _ = query.visit(&mut marker);
    (marker.list_columns(&query.body), marker.last_scope)
}

#[derive(Default)]
struct Marker {
    ctes: Vec<(String, Columns)>,
    /// Innermost last.
    scopes: Vec<Scope>,
    /// The scope that ended last.
    last_scope: Scope,
    queries: Vec<QueryState>,
    /// The clauses that were visited ahead of their SELECT, and are absent from it meanwhile.
    from_clauses: Vec<Vec<TableWithJoins>>,
    /// By the address of a SELECT, which is boxed and therefore does not move.
    select_columns: HashMap<*const Select, Columns>,
}

struct QueryState {
    with: Option<ast::With>,
    outer_cte_count: usize,
    /// Whether its body is a SELECT, whose scope ORDER BY sees.
    has_scope: bool,
}

fn describe_output(expr: &Expr, name: String) -> Column {
    Column { name, id_type: find_id_type(expr), is_untyped: is_untyped(expr) }
}

fn merges_columns(operator: &JoinOperator) -> bool {
    use JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let (Join(constraint)
    | Inner(constraint)
    | Left(constraint)
    | LeftOuter(constraint)
    | Right(constraint)
    | RightOuter(constraint)
    | FullOuter(constraint)) = operator
    else {
        return false;
    };
    matches!(constraint, JoinConstraint::Using(_) | JoinConstraint::Natural)
}

impl Marker {
    fn list_columns(&self, body: &SetExpr) -> Columns {
        match body {
            SetExpr::Select(select) => self.select_columns[&std::ptr::from_ref(&**select)].clone(),
            SetExpr::Query(query) => self.list_columns(&query.body),
            SetExpr::SetOperation { left, right, .. } => {
                self.list_columns(left).unify(&self.list_columns(right))
            }
            SetExpr::Values(values) => {
                let describe = |(expr, number)| describe_output(expr, format!("column{number}"));
                let rows = values.rows.iter().map(|row| row.iter().zip(1_usize..).map(describe).collect());
                let rows = rows.map(|list| Columns { list, is_complete: true });
                rows.reduce(|first, row| first.unify(&row)).unwrap_or_default()
            }
            _ => Columns::default(),
        }
    }

    fn add_relation(&mut self, name: Option<String>, columns: Columns) {
        self.scopes.last_mut().expect("a SELECT is being visited").push((name, columns));
    }

    fn add_joins(&mut self, joins: &mut TableWithJoins) {
        self.add_factor(&mut joins.relation);
        for join in &mut joins.joins {
            self.add_factor(&mut join.relation);
            _ = join.join_operator.visit(self);
            // The columns of `*` are then in another order.
            if merges_columns(&join.join_operator) {
                self.add_relation(None, Columns::default());
            }
        }
    }

    fn add_factor(&mut self, factor: &mut TableFactor) {
        if let TableFactor::NestedJoin { table_with_joins, alias } = factor {
            let depth = self.scopes.len() - 1;
            let relation_count = self.scopes[depth].len();
            self.add_joins(table_with_joins);
            if let Some(alias) = alias {
                let mut columns = Columns { list: vec![], is_complete: true };
                self.scopes[depth].drain(relation_count..).for_each(|relation| columns.append(relation.1));
                self.add_relation(Some(normalize_name(&alias.name)), columns.rename(alias));
            }
            return;
        }
        _ = factor.visit(self);
        let (name, columns, alias) = match factor {
            TableFactor::Derived { subquery, alias, .. } => (None, self.list_columns(&subquery.body), alias),
            TableFactor::Table { name, alias, args, .. } => {
                let (is_bare, name) = (name.0.len() == 1 && args.is_none(), get_base_name(name));
                let cte = self.ctes.iter().rfind(|cte| is_bare && cte.0 == name);
                (Some(name), cte.map(|cte| cte.1.clone()).unwrap_or_default(), alias)
            }
            _ => return self.add_relation(None, Columns::default()),
        };
        match alias {
            Some(alias) => self.add_relation(Some(normalize_name(&alias.name)), columns.rename(alias)),
            None => self.add_relation(name, columns),
        }
    }

    /// Returns `None` also if a relation with unknown columns may hide the column.
    fn find_type(&self, qualifier: Option<&Ident>, name: &Ident) -> Option<IdType> {
        let (qualifier, name) = (qualifier.map(normalize_name), normalize_name(name));
        for scope in self.scopes.iter().rev() {
            let mut relations =
                scope.iter().filter(|relation| qualifier.is_none() || relation.0 == qualifier);
            let mut columns = relations.clone().flat_map(|relation| &relation.1.list);
            if let Some(column) = columns.find(|column| column.name == name) {
                return column.id_type;
            }
            if relations.any(|relation| !relation.1.is_complete) {
                return None;
            }
        }
        None
    }

    fn describe_item(&self, item: &SelectItem) -> Columns {
        let (expr, name) = match item {
            SelectItem::ExprWithAlias { expr, alias } => (expr, normalize_name(alias)),
            SelectItem::UnnamedExpr(Expr::Subquery(query)) => {
                let mut columns = self.list_columns(&query.body);
                columns.list.iter_mut().for_each(|column| column.is_untyped = false);
                return columns;
            }
            _ => {
                let mut columns = Columns { list: vec![], is_complete: true };
                for (_, relation) in list_expanded_relations(item, &self.scopes[self.scopes.len() - 1]) {
                    columns.append(relation.clone());
                }
                // The wildcard may name a relation of an enclosing query.
                columns.is_complete &= !columns.list.is_empty();
                columns.list.iter_mut().for_each(|column| column.is_untyped = false);
                return columns;
            }
        };
        Columns { list: vec![describe_output(expr, name)], is_complete: true }
    }

    fn end_scope(&mut self) {
        self.last_scope = self.scopes.pop().unwrap_or_default();
    }
}

/// Returns the relations of `scope` whose columns `wildcard` stands for.
pub fn list_expanded_relations<'a>(
    wildcard: &SelectItem,
    scope: &'a Scope,
) -> impl Iterator<Item = &'a (Option<String>, Columns)> + use<'a> {
    let qualifier = match wildcard {
        SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), _) => {
            Some(get_base_name(name))
        }
        _ => None,
    };
    scope.iter().filter(move |relation| qualifier.is_none() || relation.0 == qualifier)
}

impl VisitorMut for Marker {
    type Break = ();

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let (mut with, outer_cte_count) = (query.with.take(), self.ctes.len());
        for cte in with.iter_mut().flat_map(|with| &mut with.cte_tables) {
            cte.query.visit(self)?;
            let columns = self.list_columns(&cte.query.body).rename(&cte.alias);
            self.ctes.push((normalize_name(&cte.alias.name), columns));
        }
        self.queries.push(QueryState { with, outer_cte_count, has_scope: query.body.as_select().is_some() });
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<()> {
        let state = self.queries.pop().expect("the query was entered");
        query.with = state.with;
        self.ctes.truncate(state.outer_cte_count);
        if state.has_scope {
            self.end_scope();
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        self.scopes.push(Scope::new());
        let mut from = std::mem::take(&mut select.from);
        from.iter_mut().for_each(|joins| self.add_joins(joins));
        self.from_clauses.push(from);
        // An output keeps its name when macros replace its parts. A subquery passes its own on.
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && !matches!(expr, Expr::Subquery(_))
            {
                let name = choose_name(expr);
                let name =
                    get_object_type_name(expr).filter(|_| name.starts_with("pg_catalog.")).unwrap_or(name);
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
            }
        }
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        select.from = self.from_clauses.pop().unwrap_or_default();
        let mut columns = Columns { list: vec![], is_complete: true };
        select.projection.iter().for_each(|item| columns.append(self.describe_item(item)));
        self.select_columns.insert(std::ptr::from_ref(select), columns);
        if !self.queries.last().is_some_and(|query| query.has_scope) {
            self.end_scope();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<()> {
        let id_type = match expr {
            Expr::Identifier(name) => self.find_type(None, name),
            Expr::CompoundIdentifier(parts) if let [qualifier, name] = &parts[..] => {
                self.find_type(Some(qualifier), name)
            }
            _ => None,
        };
        if let Some(id_type) = id_type {
            *expr = id_type.mark_column(expr.clone());
        }
        ControlFlow::Continue(())
    }
}
