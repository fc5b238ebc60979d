//! `pg_catalog` and `information_schema`, as views and macros that the ordinary engine runs.
//!
//! The queries that clients send use arrays, JSON and PostgreSQL's internal functions, but nearly always on
//! relations that are empty here, such as `pg_index`. [`prune`] removes those parts without changing the
//! answer, and [`expand`] translates the rest.

mod column_filter;
mod expand;
mod object_ids;
mod prune;
pub mod type_lookup;
mod typed_nulls;

use std::collections::{BTreeMap, HashMap};
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::common::TableReference;
use datafusion::sql::parser::Statement;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::ast::{self, Expr, Ident, ObjectName};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use plimsoll_planner::{convert_error, normalize_name};
use plimsoll_protocol::{Result, error};

pub use self::object_ids::{build_id_conversions, find_id_relation, qualify_relation_literals};
use crate::RelationPattern;
use crate::namespace::{INFORMATION_SCHEMA, RelationName, SYSTEM_SCHEMA};
use crate::parser::tables::parse_type;
use crate::parser::tokens::{Tokens, split_statements};
use crate::search_path::VisibleSchemas;

/// The `regclass` of the first relation of `pg_catalog`.
const FIRST_CATALOG_ID: i32 = 12_001;

static DEFINITIONS: LazyLock<Definitions> =
    LazyLock::new(|| Definitions::parse(include_str!("definitions.sql")).expect("definitions.sql is valid"));

#[derive(Default)]
struct Definitions {
    /// By qualified name.
    views: BTreeMap<String, View>,
    macros: HashMap<String, Expr>,
}

struct View {
    sql: String,
    is_empty: bool,
    /// By name. An empty relation declares all, and another has those that its query states.
    column_types: HashMap<String, ast::DataType>,
}

impl Definitions {
    fn parse(source: &str) -> Result<Self> {
        let mut definitions = Self::default();
        split_statements(source)?.into_iter().try_for_each(|tokens| definitions.add_statement(tokens))?;
        let names = definitions.views.keys().filter_map(|name| name.strip_prefix("pg_catalog.pg_"));
        let rows: Vec<_> =
            names.zip(FIRST_CATALOG_ID..).map(|(name, id)| format!("({id}, 'pg_{name}')")).collect();
        let sql = format!("SELECT * FROM (VALUES {}) AS v (id, name)", rows.join(", "));
        definitions.views.insert(
            "pg_catalog.$catalog_relations".into(),
            View { sql, is_empty: false, column_types: HashMap::new() },
        );
        Ok(definitions)
    }

    fn add_statement(&mut self, mut tokens: Tokens) -> Result<()> {
        let kind = tokens.take_any(&["create view", "create table", "create function"]);
        if kind == Some("create function") {
            let names = tokens.parse_separated(",", Tokens::parse_identifier)?;
            tokens.expect_words("return")?;
            let body = parse_expr(tokens.take_rest())?;
            self.macros.extend(names.into_iter().map(|name| (name, body.clone())));
            return Ok(());
        }
        let (name, is_empty) = (tokens.parse_qualified_name()?.join("."), kind == Some("create table"));
        let columns = tokens.parse_list(Tokens::parse_column)?;
        let sql = if is_empty {
            let items: Vec<_> =
                columns.iter().map(|(name, sql_type)| format!("NULL::{sql_type} AS {name}")).collect();
            format!("SELECT {} WHERE false", items.join(", "))
        } else {
            tokens.expect_words("as").map(|()| tokens.take_rest().into())?
        };
        let column_types = match is_empty {
            true => {
                columns.into_iter().filter_map(|(name, text)| Some((name, parse_type(&text).ok()?))).collect()
            }
            false => typed_nulls::collect_stated_types(&sql).unwrap_or_default(),
        };
        self.views.insert(name, View { sql, is_empty, column_types });
        Ok(())
    }

    /// As in PostgreSQL, `pg_catalog` is searched first for an unqualified name.
    fn find_view(&self, schema: Option<&str>, name: &str) -> Option<&View> {
        self.views.get(&format!("{}.{name}", schema.unwrap_or("pg_catalog")))
    }
}

fn parse_expr(sql: &str) -> Result<Expr> {
    let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql);
    parser.and_then(|mut parser| parser.parse_expr()).map_err(|source| error!(Syntax, "{source}"))
}

/// Returns the query of a relation of the two schemas.
pub fn find_view_sql(reference: &TableReference) -> Option<&'static str> {
    DEFINITIONS.find_view(reference.schema(), reference.table()).map(|view| view.sql.as_str())
}

/// Returns whether `reference` is a relation of the two schemas, or a system table.
pub fn is_builtin_relation(reference: &TableReference) -> bool {
    reference.schema() == Some(SYSTEM_SCHEMA) || find_view_sql(reference).is_some()
}

/// Returns the name and the query of each relation of `information_schema`, in name order.
pub fn list_information_schema() -> impl Iterator<Item = (&'static str, &'static str)> {
    DEFINITIONS.views.iter().filter_map(|(name, view)| {
        Some((name.strip_prefix(INFORMATION_SCHEMA)?.strip_prefix('.')?, view.sql.as_str()))
    })
}

/// Adds the schema to each unqualified name of a relation of `information_schema`, unless a CTE has that name.
pub fn qualify_information_schema(query: &mut ast::Query) -> Result<()> {
    let statement = Statement::Statement(Box::new(ast::Statement::Query(Box::new(query.clone()))));
    let (_, ctes) = resolve_table_references(&statement, true).map_err(convert_error)?;
    _ = ast::visit_relations_mut(query, |relation| {
        let name = get_base_name(relation);
        if relation.0.len() == 1
            && DEFINITIONS.find_view(Some(INFORMATION_SCHEMA), &name).is_some()
            && !ctes.iter().any(|cte| cte.table() == name)
        {
            relation.0.insert(0, ast::ObjectNamePart::Identifier(Ident::new(INFORMATION_SCHEMA)));
        }
        ControlFlow::<()>::Continue(())
    });
    Ok(())
}

/// Turns a call of `pg_get_keywords` into a reference to its view.
pub fn bind_keyword_call(factor: &mut ast::TableFactor) {
    const FUNCTION_NAME: &str = "pg_get_keywords";
    if let ast::TableFactor::Table { name, args, alias, .. } = factor
        && get_base_name(name) == FUNCTION_NAME
        && args.take_if(|arguments| arguments.args.is_empty()).is_some()
    {
        *name = vec![Ident::new("pg_catalog"), Ident::with_quote('"', format!("${FUNCTION_NAME}"))].into();
        let name = Ident::new(FUNCTION_NAME);
        alias.get_or_insert(ast::TableAlias { explicit: true, name, columns: Vec::new(), at: None });
    }
}

pub fn is_catalog_relation(name: &ObjectName) -> bool {
    find_named_view(name).is_some()
}

fn find_named_view(name: &ObjectName) -> Option<&'static View> {
    let schema = name.0.iter().nth_back(1).and_then(|part| part.as_ident()).map(normalize_name);
    DEFINITIONS.find_view(schema.as_deref(), &get_base_name(name))
}

/// Rewrites a query that reads the catalog into SQL that the planner supports.
/// Returns the names of the relations that must exist, although the query does not read them, and the relations
/// whose column metadata it needs.
pub fn rewrite_query(
    query: &mut ast::Query,
    schemas: &VisibleSchemas,
) -> Result<(Vec<RelationName>, Vec<RelationPattern>)> {
    prune::prune_query(query);
    let described_relations = column_filter::find_described_relations(query);
    Ok((expand::expand_tree(query, schemas)?, described_relations))
}

/// Returns the last part of `name`.
fn get_base_name(name: &ObjectName) -> String {
    name.0.last().and_then(|part| part.as_ident()).map(normalize_name).unwrap_or_default()
}

/// Returns the name that PostgreSQL gives an output column with no alias.
fn get_column_name(expr: &Expr) -> String {
    match expr {
        Expr::Identifier(name) => normalize_name(name),
        Expr::CompoundIdentifier(names) => normalize_name(&names[names.len() - 1]),
        Expr::Function(function) => get_base_name(&function.name),
        Expr::Cast { expr, .. } | Expr::Nested(expr) => get_column_name(expr),
        Expr::Case { .. } => "case".into(),
        _ => "?column?".into(),
    }
}
