//! Rewrites the PostgreSQL syntax that DataFusion refuses, or resolves differently, into a form that it
//! resolves in the same way.

use std::collections::HashMap;
use std::ops::ControlFlow;

use arrow::datatypes::Fields;
use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement;
use datafusion::sql::sqlparser::ast::{self, SetExpr, TableFactor, VisitMut, VisitorMut};
use plimsoll_protocol::{Error, Result};
use tokio::runtime::Handle;

use super::syntax::{build_alias, build_select_all, convert_to_flow, normalize_name, quote_name};
use super::{clauses, outputs, set_functions, subqueries};
use crate::{convert_error, scalar};

const SERIES_NAME: &str = "generate_series";

pub fn rewrite_statement(
    state: &SessionState,
    runtime: &Handle,
    statement: &mut ast::Statement,
) -> Result<()> {
    let mut rewriter = Rewriter { state, runtime, scopes: vec![], generated_name_count: 0, copied_bytes: 0 };
    statement.visit(&mut rewriter).break_value().map_or(Ok(()), Err)?;
    scalar::rewrite_statement(statement)
}

/// What is taken out of a query while its body is visited.
struct QueryScope {
    with: Option<ast::With>,
    /// The names of the CTEs in `with` that hide an outer query's, each with its replacement.
    renames: HashMap<String, String>,
    /// The ORDER BY of a query whose body is a SELECT, with which it must be rewritten.
    order_by: Option<ast::OrderBy>,
    has_select_body: bool,
    final_projection: Option<Vec<ast::SelectItem>>,
}

pub struct Rewriter<'a> {
    state: &'a SessionState,
    runtime: &'a Handle,
    scopes: Vec<QueryScope>,
    generated_name_count: usize,
    /// The SQL text that rewrites have duplicated.
    copied_bytes: usize,
}

fn get_column_aliases(factor: &mut TableFactor) -> Option<&mut Vec<ast::TableAliasColumnDef>> {
    match factor {
        TableFactor::Table { alias, .. } | TableFactor::Derived { alias, .. } => {
            alias.as_mut().map(|alias| &mut alias.columns)
        }
        _ => None,
    }
}

impl Rewriter<'_> {
    /// Returns a name that a statement is not expected to contain.
    pub fn generate_name(&mut self) -> String {
        self.generated_name_count += 1;
        format!("?generated {}?", self.generated_name_count)
    }

    fn list_ctes(&self) -> impl Iterator<Item = &ast::Cte> {
        self.scopes.iter().flat_map(|scope| &scope.with).flat_map(|with| &with.cte_tables)
    }

    /// Returns the columns of `factor`. Fails if it reads an outer query.
    pub fn list_fields(&self, factor: &TableFactor) -> Result<Fields> {
        let mut query = build_select_all(factor.clone())?;
        query.with = self
            .scopes
            .iter()
            .find_map(|scope| scope.with.clone())
            .filter(|_| self.list_ctes().next().is_some());
        if let Some(with) = &mut query.with {
            with.cte_tables = self.list_ctes().cloned().collect();
        }
        let mut statement = ast::Statement::Query(Box::new(query));
        scalar::rewrite_statement(&mut statement)?;
        let planning = self.state.statement_to_plan(Statement::Statement(Box::new(statement)));
        let plan = self.runtime.block_on(planning).map_err(convert_error)?;
        Ok(plan.schema().fields().clone())
    }

    /// DataFusion requires an alias for every column, or for none.
    fn complete_column_aliases(&self, factor: &mut TableFactor) {
        let Some(mut aliases) =
            get_column_aliases(factor).filter(|aliases| !aliases.is_empty()).map(std::mem::take)
        else {
            return;
        };
        let fields = self.list_fields(factor).unwrap_or_default();
        let names = fields.iter().skip(aliases.len()).map(|field| field.name());
        aliases
            .extend(names.map(|name| ast::TableAliasColumnDef { name: quote_name(name), data_type: None }));
        get_column_aliases(factor).into_iter().for_each(|own| own.append(&mut aliases));
    }

    /// Visits the CTEs of a query in order, so that each can be planned with those before it.
    fn enter_ctes(&mut self, mut with: ast::With) -> ControlFlow<Error> {
        let (depth, ctes) = (self.scopes.len() - 1, std::mem::take(&mut with.cte_tables));
        self.scopes[depth].with = Some(with);
        for mut cte in ctes {
            cte.query.visit(self)?;
            let name = normalize_name(&cte.alias.name);
            let outer_ctes =
                self.scopes[..depth].iter().flat_map(|scope| &scope.with).flat_map(|with| &with.cte_tables);
            if outer_ctes.map(|outer| normalize_name(&outer.alias.name)).any(|outer| outer == name) {
                let replacement = self.generate_name();
                cte.alias.name = quote_name(&replacement);
                self.scopes[depth].renames.insert(name, replacement);
            }
            self.scopes[depth].with.iter_mut().for_each(|with| with.cte_tables.push(cte.clone()));
        }
        ControlFlow::Continue(())
    }

    fn rewrite_select(&mut self, select: &mut ast::Select) -> Result<()> {
        let mut order_by = self.get_scope().order_by.take();
        clauses::rewrite_select(select, &mut order_by)?;
        let final_projection = outputs::rewrite_names(self, select, &mut order_by)?;
        subqueries::number_subqueries(select, &mut order_by)?;
        let scope = self.get_scope();
        if scope.has_select_body {
            (scope.order_by, scope.final_projection) = (order_by, final_projection);
        }
        Ok(())
    }

    fn get_scope(&mut self) -> &mut QueryScope {
        self.scopes.last_mut().expect("a query is being visited")
    }
}

impl VisitorMut for Rewriter<'_> {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        convert_to_flow(clauses::rewrite_query(query))?;
        let has_select_body = matches!(*query.body, SetExpr::Select(_));
        self.scopes.push(QueryScope {
            with: None,
            renames: HashMap::new(),
            order_by: None,
            has_select_body,
            final_projection: None,
        });
        if let Some(with) = query.with.take() {
            self.enter_ctes(with)?;
        }
        let mut order_by = query.order_by.take_if(|_| has_select_body);
        order_by.visit(self)?;
        self.get_scope().order_by = order_by;
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        if let Some(scope) = self.scopes.pop() {
            query.with = scope.with;
            query.order_by = query.order_by.take().or(scope.order_by);
            query
                .pipe_operators
                .extend(scope.final_projection.map(|exprs| ast::PipeOperator::Select { exprs }));
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        convert_to_flow(set_functions::move_call_to_from(select))
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        convert_to_flow(set_functions::rewrite_unnest(factor))
    }

    fn post_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        convert_to_flow(self.rewrite_select(select))
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        match factor {
            TableFactor::Table { name: ast::ObjectName(parts), alias, args: None, .. } => {
                if let [ast::ObjectNamePart::Identifier(name)] = parts.as_mut_slice()
                    && let Some(replacement) =
                        self.scopes.iter().rev().find_map(|scope| scope.renames.get(&normalize_name(name)))
                {
                    alias.get_or_insert(build_alias(std::mem::replace(name, quote_name(replacement))));
                }
            }
            TableFactor::Table { name, alias, args: Some(arguments), .. }
                if name.to_string().eq_ignore_ascii_case(SERIES_NAME) =>
            {
                convert_to_flow(set_functions::check_series_arguments(arguments))?;
                set_functions::name_only_column(alias, SERIES_NAME);
                convert_to_flow(
                    clauses::check_table_factor(factor).and_then(|()| set_functions::narrow_series(factor)),
                )?
            }
            TableFactor::Derived { alias: alias @ None, .. } => {
                *alias = Some(build_alias(quote_name(&self.generate_name())))
            }
            _ => {}
        }
        self.complete_column_aliases(factor);
        convert_to_flow(clauses::check_table_factor(factor))
    }

    fn post_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        convert_to_flow(clauses::check_expr(expr))?;
        convert_to_flow(subqueries::rewrite_row_subquery(expr, &mut self.copied_bytes))
    }
}
