//! The catalog queries by which the planner converts a `regclass`, `regtype` or `regnamespace` to and from text.

use std::ops::ControlFlow;

use datafusion::common::TableReference;
use datafusion::sql::sqlparser::ast::{self, ArrayElemTypeDef, DataType, Expr, Ident, Value};
use plimsoll_planner::{CONVERSION_OPERAND, IdConversion, IdConversions, IdType, build_call};
use plimsoll_store::{Catalog, Dependency, RelationKey};

use super::expand::{expand_tree, get_type_name, parse_user_relation};
use super::get_base_name;
use crate::binding::get_string_literal;
use crate::namespace::quote_name;
use crate::search_path::VisibleSchemas;

/// Returns the macro that finds an id, the macro that finds a name, and the relation that they read.
fn describe_id_type(id_type: IdType) -> [&'static str; 3] {
    match id_type {
        IdType::Relation => ["$find_relation", "regclassout", "$relations"],
        IdType::Type => ["$find_type", "format_type", "pg_type"],
        IdType::Schema => ["$find_schema", "regnamespaceout", "pg_namespace"],
    }
}

pub fn build_id_conversions() -> IdConversions {
    let expand_call = |name| {
        let mut call = build_call(name, [Expr::Identifier(Ident::with_quote('"', CONVERSION_OPERAND))]);
        expand_tree(&mut call, &VisibleSchemas::default()).expect("definitions.sql is valid");
        call
    };
    let conversions = IdType::ALL.map(|id_type| {
        let [id_macro, name_macro, _] = describe_id_type(id_type);
        (id_type, IdConversion { name_to_id: expand_call(id_macro), id_to_name: expand_call(name_macro) })
    });
    IdConversions(conversions.into())
}

/// If `expr` is a cast or a call that creates an id, returns the relation that its conversions read.
pub fn find_id_relation(expr: &Expr) -> Option<TableReference> {
    let type_name = match expr {
        Expr::Function(function) => get_base_name(&function.name).strip_prefix("to_")?.into(),
        Expr::Cast {
            data_type: DataType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)), ..
        } => get_type_name(element_type)?,
        Expr::Cast { data_type, .. } => get_type_name(data_type)?,
        Expr::TypedString(literal) => get_type_name(&literal.data_type)?,
        _ => return None,
    };
    let [.., relation] = describe_id_type(IdType::parse(&type_name)?);
    Some(TableReference::partial("pg_catalog", relation))
}

/// Makes each `'name'::regclass` of a stored view mean what it did at the view's creation, whatever the reader's
/// `search_path`. A view of store format 1 has no `dependencies` for these, and `public` was its only schema.
pub fn qualify_relation_literals(query: &mut ast::Query, dependencies: &[Dependency], catalog: &Catalog) {
    _ = ast::visit_expressions_mut(query, |expr| {
        if let Expr::Cast { expr: operand, data_type, .. } = expr
            && get_type_name(data_type).as_deref() == Some("regclass")
            && let Some(Ok(Some(name))) = get_string_literal(operand).map(parse_user_relation)
            && let Some(key) = name
                .find_dependency(dependencies)
                .or_else(|| name.schema.is_none().then(|| RelationKey::in_public_schema(&name.name)))
            && let Some(schema_name) = catalog.get_schema_name(key.schema_id)
        {
            let text = format!("{}.{}", quote_name(schema_name), quote_name(&key.name));
            **operand = Expr::value(Value::SingleQuotedString(text));
        }
        ControlFlow::<()>::Continue(())
    });
}
