//! The default names of outputs in earlier releases, which the migration writes into their views as aliases.
//!
//! All three named an expression after its catalog macros were expanded. 7eb0671 also gave a cast the name of a cast, typed
//! literal or CASE inside it, and a CASE the name of such an ELSE.

use std::collections::HashSet;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{self, Expr, Ident, Select, SelectItem, VisitMut, VisitorMut};
use plimsoll_planner::{
    DEFAULT_NAME, choose_name, derive_name, derive_type_name, list_arguments, normalize_name,
};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::OutputNaming;

use crate::parser::parse_tree;
use crate::pg_catalog::is_catalog_relation;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Release {
    /// 7eb0671.
    First,
    /// 73f8706.
    Second,
    /// edab888, which named session functions and conversions of object ids as this build does.
    Third,
}

pub fn alias_outputs(sql: &str, naming: OutputNaming) -> Result<String> {
    let mut query = parse_tree(sql)?;
    let (mut has_relations, mut reads_catalog) = (false, false);
    _ = ast::visit_relations(&query, |name| {
        has_relations = true;
        reads_catalog |= is_catalog_relation(name);
        ControlFlow::<()>::Continue(())
    });
    let mut column_references = list_column_references(&query);
    if let OutputNaming::Upgraded { dependent_sql } = &naming {
        let dependents = dependent_sql.iter().filter_map(|sql| parse_tree(sql).ok());
        column_references.extend(dependents.flat_map(|dependent| list_column_references(&dependent)));
    }
    let translates_types = reads_catalog || !has_relations;
    let mut aliaser = Aliaser { naming, column_references, translates_types, has_changed: false };
    _ = query.visit(&mut aliaser);
    if !aliaser.has_changed {
        return Ok(sql.into());
    }
    let aliased_sql = query.to_string();
    if parse_tree(&aliased_sql)? != query {
        bail!(Unsupported, "aliases cannot be added to its text");
    }
    Ok(aliased_sql)
}

fn list_column_references(query: &ast::Query) -> HashSet<String> {
    let mut names = HashSet::new();
    _ = ast::visit_expressions(query, |expr| {
        if matches!(expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_)) {
            names.insert(choose_name(expr));
        }
        ControlFlow::<()>::Continue(())
    });
    names
}

struct Aliaser {
    naming: OutputNaming,
    /// The columns that the view and its dependents name.
    column_references: HashSet<String>,
    translates_types: bool,
    has_changed: bool,
}

impl Aliaser {
    /// Omits wildcards.
    fn list_names(&self, select: &Select, release: Release) -> Vec<String> {
        let get_name = |item: &SelectItem| match item {
            SelectItem::UnnamedExpr(expr) => Some(self.choose_name(expr, release)),
            SelectItem::ExprWithAlias { alias, .. } => Some(normalize_name(alias)),
            _ => None,
        };
        select.projection.iter().filter_map(get_name).collect()
    }

    fn choose_name(&self, expr: &Expr, release: Release) -> String {
        if matches!(expr, Expr::Function(_) | Expr::Identifier(_)) {
            return choose_name(expr);
        }
        match (Namer { release, translates_types: self.translates_types }).derive_name(expr) {
            Some(Name::Inherited(name) | Name::Fallback(name)) => name,
            None if release == Release::Third => choose_name(expr),
            None => DEFAULT_NAME.into(),
        }
    }

    fn needs_first_names(&self, select: &Select) -> bool {
        let [first, second] = [Release::First, Release::Second]
            .map(|release| HashSet::<_>::from_iter(self.list_names(select, release)));
        second.len() < first.len()
            || first.difference(&second).any(|name| self.column_references.contains(name))
    }
}

impl VisitorMut for Aliaser {
    type Break = ();

    fn post_visit_select(&mut self, select: &mut Select) -> ControlFlow<()> {
        let release = match self.naming {
            OutputNaming::FirstRelease => Release::First,
            OutputNaming::Upgraded { .. } if self.needs_first_names(select) => Release::First,
            OutputNaming::ThirdRelease => Release::Third,
            _ => Release::Second,
        };
        for item in &mut select.projection {
            if let SelectItem::UnnamedExpr(expr) = item
                && let name = self.choose_name(expr, release)
                && name != choose_name(expr)
            {
                *item = SelectItem::ExprWithAlias { expr: expr.clone(), alias: Ident::with_quote('"', name) };
                self.has_changed = true;
            }
        }
        ControlFlow::Continue(())
    }
}

struct Namer {
    release: Release,
    /// Whether `release` replaced types such as `oid` and `name` in this query.
    translates_types: bool,
}

enum Name {
    /// An enclosing cast or CASE has it too.
    Inherited(String),
    /// Since 73f8706, an enclosing cast or CASE has its own name instead.
    Fallback(String),
}

impl Namer {
    fn derive_name(&self, expr: &Expr) -> Option<Name> {
        let inherit_name = |operand: Option<&Expr>, fallback: &str| {
            let name = operand.and_then(|operand| self.derive_name(operand));
            let name =
                name.filter(|name| self.release == Release::First || matches!(name, Name::Inherited(_)));
            name.or_else(|| Some(Name::Fallback(fallback.into())))
        };
        match expr {
            Expr::Nested(inner) | Expr::Collate { expr: inner, .. } => self.derive_name(inner),
            Expr::Cast { expr, data_type, .. } if !self.translates_types => {
                inherit_name(Some(expr), &derive_type_name(data_type))
            }
            Expr::Cast { expr, data_type, .. } => {
                match (derive_type_name(data_type).trim_start_matches("pg_catalog."), &**expr) {
                    (type_name @ ("regclass" | "regtype" | "regnamespace"), _)
                        if self.release == Release::Third =>
                    {
                        inherit_name(Some(expr), type_name)
                    }
                    ("regtype", Expr::Identifier(_) | Expr::CompoundIdentifier(_)) => {
                        inherit_name(None, "case")
                    }
                    ("regclass" | "regtype", _) => Some(Name::Inherited("max".into())),
                    ("name" | "regproc" | "regnamespace", _) => inherit_name(Some(expr), "text"),
                    ("oid", _) => inherit_name(Some(expr), "int8"),
                    ("\"char\"", _) => inherit_name(Some(expr), "varchar"),
                    (type_name, _) => inherit_name(Some(expr), type_name),
                }
            }
            Expr::Case { else_result, .. } => inherit_name(else_result.as_deref(), "case"),
            Expr::CompoundFieldAccess { .. }
                if choose_name(expr) == "current_schemas"
                    || self.translates_types && choose_name(expr) == "array" =>
            {
                inherit_name(None, "case")
            }
            Expr::TypedString(_) | Expr::Interval(_) => Some(Name::Fallback(choose_name(expr))),
            Expr::Function(function) => match choose_name(expr).as_str() {
                name @ ("to_regclass" | "to_regtype") if self.release == Release::Third => {
                    Some(Name::Inherited(name.into()))
                }
                "pg_get_userbyid" | "pg_get_viewdef" | "to_regclass" | "to_regtype" => {
                    Some(Name::Inherited("max".into()))
                }
                "format_type" | "pg_encoding_to_char" => inherit_name(None, "case"),
                "array_to_string" if self.translates_types => {
                    inherit_name(list_arguments(function)?.first(), "text")
                }
                name if is_listed(name, SIZE_MACROS) => inherit_name(None, "int8"),
                name if is_listed(name, TEXT_MACROS) => inherit_name(None, "text"),
                name if is_listed(name, UNNAMED_FUNCTIONS) => None,
                name => Some(Name::Inherited(name.into())),
            },
            Expr::Identifier(Ident { quote_style: None, .. })
                if ["current_role", "current_schema"].contains(&&*choose_name(expr)) =>
            {
                None
            }
            _ => derive_name(expr).map(Name::Inherited),
        }
    }
}

/// The macros that expanded to `NULL::bigint`.
const SIZE_MACROS: &str = "pg_relation_size pg_table_size pg_total_relation_size pg_database_size";
/// The macros that expanded to `NULL::text`.
const TEXT_MACROS: &str = "obj_description col_description shobj_description pg_get_expr pg_get_constraintdef \
    pg_get_indexdef pg_get_partkeydef pg_get_serial_sequence";
/// The macros and session functions that expanded to a literal or an operator.
const UNNAMED_FUNCTIONS: &str = "pg_size_pretty pg_is_in_recovery pg_type_is_visible pg_function_is_visible \
    pg_collation_is_visible pg_table_is_visible has_database_privilege has_schema_privilege has_table_privilege \
    has_column_privilege has_any_column_privilege current_user session_user current_role user current_catalog \
    current_database current_schema pg_backend_pid version current_setting array_upper";

fn is_listed(name: &str, names: &str) -> bool {
    names.split(' ').any(|listed| listed == name)
}
