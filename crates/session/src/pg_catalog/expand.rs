//! Translates the functions, types and operators that only catalog queries use.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, ArrayElemTypeDef, BinaryOperator, CastKind, DataType, Expr, Select, Value, VisitMut, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use datafusion::sql::sqlparser::tokenizer::Token;
use plimsoll_planner::{IdType, build_call, build_number, convert_to_flow, list_arguments, name_item};
use plimsoll_protocol::{Error, Result, bail, error};

use super::{DEFINITIONS, get_base_name, get_column_name};
use crate::binding::{build_cast, get_parameter_number, get_string_literal};
use crate::namespace::RelationName;
use crate::parser::tokens::split_statements;
use crate::search_path::VisibleSchemas;

/// A macro may repeat its arguments, so nested calls could grow without this limit.
const MAX_EXPANDED_BYTES: usize = 256 << 10;
/// Bounds the parser's recursion in a type.
const MAX_TYPE_NAME_BYTES: usize = 128;
const UNUSED_TYPE_ID: u32 = i32::MAX as u32;

/// Returns the names of the users' relations that the query casts to `regclass`, which must exist.
pub fn expand_tree(tree: &mut impl VisitMut, schemas: &VisibleSchemas) -> Result<Vec<RelationName>> {
    let mut expander = Expander {
        expanded_bytes: 0,
        comparison_depth: 0,
        required_relations: Vec::new(),
        schemas: schemas.clone(),
    };
    tree.visit(&mut expander).break_value().map_or(Ok(expander.required_relations), Err)
}

struct Expander {
    expanded_bytes: usize,
    /// The number of tests for equality that enclose the current expression.
    comparison_depth: usize,
    required_relations: Vec<RelationName>,
    schemas: VisibleSchemas,
}

pub(super) fn get_type_name(data_type: &DataType) -> Option<String> {
    match data_type {
        DataType::Regclass => Some("regclass".into()),
        DataType::Custom(name, modifiers) if modifiers.is_empty() => Some(get_base_name(name)),
        _ => None,
    }
}

fn is_equality_test(expr: &Expr) -> bool {
    matches!(
        expr,
        Expr::BinaryOp { op: BinaryOperator::Eq | BinaryOperator::NotEq, .. }
            | Expr::IsDistinctFrom(..)
            | Expr::IsNotDistinctFrom(..)
            | Expr::Case { operand: Some(_), .. }
            | Expr::InList { .. }
            | Expr::AnyOp { .. }
            | Expr::AllOp { .. }
    )
}

/// Returns the relation that the text of a `regclass` names, unless that is an id or a built-in relation.
pub(super) fn parse_user_relation(text: &str) -> Result<Option<RelationName>> {
    if text.parse::<u32>().is_ok() {
        return Ok(None);
    }
    let statements = <[_; 1]>::try_from(split_statements(text)?);
    let [mut tokens] = statements.map_err(|_| error!(Syntax, "invalid relation name \"{text}\""))?;
    let parts = tokens.parse_qualified_name()?;
    tokens.expect_end()?;
    let is_builtin = matches!(&parts[..], [name] if name.starts_with("pg_"));
    Ok(RelationName::from_parts(parts).ok().filter(|name| !is_builtin && !name.has_builtin_schema()))
}

impl VisitorMut for Expander {
    type Break = Error;

    /// An output keeps its name when macros replace its parts. A subquery passes its own on.
    fn pre_visit_select(&mut self, select: &mut Select) -> ControlFlow<Error> {
        select.projection.iter_mut().for_each(name_item);
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.comparison_depth += usize::from(is_equality_test(expr));
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        self.comparison_depth -= usize::from(is_equality_test(expr));
        convert_to_flow(self.translate_expr(expr).map(|replacement| {
            if let Some(replacement) = replacement {
                *expr = replacement;
            }
        }))
    }
}

impl Expander {
    /// Changes `expr` in place, or returns its replacement.
    fn translate_expr(&mut self, expr: &mut Expr) -> Result<Option<Expr>> {
        match expr {
            Expr::Function(function) => {
                if function.name.0.len() == 2 && function.name.0[0].to_string() == "pg_catalog" {
                    function.name.0.remove(0);
                }
                return self.expand_macro(
                    &get_base_name(&function.name),
                    &list_arguments(function).unwrap_or_default(),
                );
            }
            // The planner gives NULL for an object that does not exist.
            Expr::Cast { kind: CastKind::TryCast | CastKind::SafeCast, data_type, .. }
                if get_type_name(data_type).is_some_and(|name| IdType::parse(&name).is_some()) => {}
            Expr::Cast { expr: operand, data_type, .. } => return self.translate_cast(operand, data_type),
            // A name with COLLATE stays an expression, which ORDER BY does not take for an output name.
            Expr::Collate { expr, collation }
                if ["default", "C"].contains(&get_base_name(collation).as_str())
                    && !matches!(**expr, Expr::Identifier(_)) =>
            {
                return Ok(Some((**expr).clone()));
            }
            Expr::BinaryOp { left, op, right } => {
                // A reference to a function is text here, and PostgreSQL shows the id 0 as a dash.
                if **right == build_number(0)
                    && ["typreceive", "typsend"].contains(&get_column_name(left).as_str())
                {
                    **right = Expr::value(Value::SingleQuotedString("-".into()));
                }
                if let BinaryOperator::PGCustomBinaryOperator(parts) = op {
                    match parts.last().map(String::as_str) {
                        Some("~") => *op = BinaryOperator::PGRegexMatch,
                        Some("!~") => *op = BinaryOperator::PGRegexNotMatch,
                        Some("=") => *op = BinaryOperator::Eq,
                        _ => {}
                    }
                }
            }
            _ => {}
        }
        Ok(None)
    }

    fn translate_cast(&mut self, operand: &Expr, data_type: &mut DataType) -> Result<Option<Expr>> {
        let Some(type_name) = get_type_name(data_type) else { return Ok(None) };
        if let DataType::Custom(name, _) = data_type
            && let [.., schema, _] = &name.0[..]
            && schema.as_ident().is_none_or(|schema| plimsoll_planner::normalize_name(schema) != "pg_catalog")
        {
            bail!(UndefinedObject, "type \"{name}\" does not exist");
        }
        let sql_type = match type_name.as_str() {
            "regclass" => {
                if let Some(text) = get_string_literal(operand) {
                    self.required_relations.extend(parse_user_relation(text)?);
                }
                return Ok(None);
            }
            "regtype" if let Some(text) = get_string_literal(operand) => {
                return self.expand_type_name(operand, text);
            }
            "regnamespace" => {
                let is_known = |text: &str| {
                    let name = if text.starts_with('"') {
                        text.trim_matches('"').into()
                    } else {
                        text.trim().to_lowercase()
                    };
                    text.parse::<u32>().is_ok() || name == "pg_toast" || self.schemas.all.contains(&name)
                };
                if let Some(text) = get_string_literal(operand).filter(|text| !is_known(text)) {
                    bail!(UndefinedSchema, "schema \"{text}\" does not exist");
                }
                return Ok(None);
            }
            "char" => return Ok(None),
            "regproc" => "text",
            other => other,
        };
        let parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql_type);
        if let Ok(parsed) = parser.and_then(|mut parser| parser.parse_data_type()) {
            *data_type = parsed;
        }
        Ok(None)
    }

    /// Expands the cast of the literal `operand`, whose value is `text`, to `regtype`. An unknown type is an error,
    /// except in a test for equality: clients compare with types that only PostgreSQL has, and no column has those.
    fn expand_type_name(&mut self, operand: &Expr, text: &str) -> Result<Option<Expr>> {
        let Some(id) = self.expand_macro("to_regtype", std::slice::from_ref(operand))? else {
            return Ok(None);
        };
        if self.comparison_depth > 0 || text.parse::<u32>().is_ok() {
            return Ok(Some(build_call(
                "coalesce",
                [id, build_number(text.parse().unwrap_or(UNUSED_TYPE_ID))],
            )));
        }
        let name = text.trim().to_lowercase();
        let name = name.strip_prefix("pg_catalog.").unwrap_or(&name);
        // Only the catalog has quoted names, and those of array types, such as `_int4`.
        if name.starts_with('_') || name.contains('"') && !name.starts_with("\"char\"") {
            return Ok(None);
        }
        let parse_type = || {
            let mut parser = Parser::new(&PostgreSqlDialect {}).try_with_sql(name).ok()?;
            parser.parse_data_type().ok().filter(|_| parser.consume_token(&Token::EOF))
        };
        let Some(mut data_type) = (text.len() <= MAX_TYPE_NAME_BYTES).then(parse_type).flatten() else {
            bail!(Syntax, "invalid type name \"{text}\"")
        };
        while let DataType::Array(ArrayElemTypeDef::SquareBracket(element_type, _)) = data_type {
            data_type = *element_type;
        }
        // The planner refuses this cast if it does not know the type.
        let test = Expr::IsNull(Box::new(build_cast(Expr::value(Value::Null), data_type)));
        Ok(Some(build_call("case", [test, id, Expr::value(Value::Null)])))
    }

    /// An argument that the call omits is NULL.
    fn expand_macro(&mut self, name: &str, arguments: &[Expr]) -> Result<Option<Expr>> {
        let overload = DEFINITIONS.macros.get(&format!("{name}/{}", arguments.len()));
        let Some(mut body) = overload.or(DEFINITIONS.macros.get(name)).cloned() else {
            return Ok(evaluate_array_function(&self.schemas.search_path, name, arguments));
        };
        body.visit(self).break_value().map_or(Ok(()), Err)?;
        let substitution = ast::visit_expressions_mut(&mut body, |expr| {
            if let Some(number) = get_parameter_number(expr) {
                let argument = arguments.get(number - 1).cloned();
                *expr =
                    argument.map_or(Expr::value(Value::Null), |argument| Expr::Nested(Box::new(argument)));
                self.expanded_bytes += expr.to_string().len();
            }
            if self.expanded_bytes > MAX_EXPANDED_BYTES {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        });
        if substitution.is_break() {
            bail!(
                StatementTooComplex,
                "calls of catalog functions expand to more than {MAX_EXPANDED_BYTES} bytes"
            );
        }
        Ok(Some(body))
    }
}

fn get_elements(array: &Expr) -> Option<&[Expr]> {
    match array {
        Expr::Nested(array) => get_elements(array),
        Expr::Array(array) => Some(&array.elem),
        _ => None,
    }
}

/// The search path becomes an array literal, whose length is a constant for `generate_series`.
fn evaluate_array_function(search_path: &[String], name: &str, arguments: &[Expr]) -> Option<Expr> {
    match (name, arguments) {
        ("current_schemas", [Expr::Value(literal)]) => {
            let adds_catalog =
                literal.value == Value::Boolean(true) && search_path.iter().all(|name| name != "pg_catalog");
            let names = adds_catalog
                .then_some("pg_catalog")
                .into_iter()
                .chain(search_path.iter().map(String::as_str));
            let elem = Vec::from_iter(names.map(|name| Expr::value(Value::SingleQuotedString(name.into()))));
            let is_empty = elem.is_empty();
            let array = Expr::Array(ast::Array { elem, named: true });
            let array_type = DataType::Array(ArrayElemTypeDef::SquareBracket(DataType::Text.into(), None));
            Some(if is_empty { build_cast(array, array_type) } else { array })
        }
        ("array_upper", [array, dimension]) if *dimension == build_number(1) => get_elements(array)
            .filter(|elements| !elements.is_empty())
            .map(|elements| build_number(elements.len())),
        _ => None,
    }
}
