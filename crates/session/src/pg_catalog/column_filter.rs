//! Finds the relations whose columns a catalog query can return, so that no other relation is opened.
//!
//! A reference to column metadata is *restricted* if the `WHERE` of its own `SELECT` rejects the rows of all other
//! relations, and also the row of NULLs that a left join would return in their place. The result is then the same
//! without those rows. If any reference is not restricted, the query gets the columns of all relations.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, DataType, Expr, JoinConstraint, JoinOperator, Select, TableFactor, TableWithJoins,
    Value, Visit, Visitor,
};
use plimsoll_planner::{list_arguments, normalize_name};

use super::expand::{get_type_name, parse_user_relation};
use super::get_base_name;
use crate::binding::get_string_literal;
use crate::namespace::{INFORMATION_SCHEMA, SYSTEM_SCHEMA};
use crate::relations::RelationPattern;

type Patterns = Vec<RelationPattern>;

/// `query` must be bound, but not yet expanded. The result does not cover users' views that it reads.
pub fn find_described_relations(query: &ast::Query) -> Patterns {
    let mut finder = Finder::default();
    let is_complete =
        query.visit(&mut finder).is_continue() && finder.restricted_count == finder.reference_count;
    if is_complete { finder.patterns } else { vec![RelationPattern::Any] }
}

#[derive(Default)]
struct Finder {
    patterns: Patterns,
    reference_count: usize,
    restricted_count: usize,
}

impl Visitor for Finder {
    type Break = ();

    /// Stops at a CTE that can hide a relation of `pg_catalog`.
    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let mut ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        match ctes.any(|cte| normalize_name(&cte.alias.name).starts_with("pg_")) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<()> {
        self.reference_count +=
            usize::from(get_source(factor).is_some_and(|source| source != Source::Classes));
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        for factor in select.from.iter().flat_map(list_factors) {
            if let Some(patterns) = restrict_reference(select, factor) {
                self.patterns.extend(patterns);
                self.restricted_count += 1;
            }
        }
        ControlFlow::Continue(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Classes,
    Attributes,
    StandardColumns,
    SystemColumns,
}

fn get_source(factor: &TableFactor) -> Option<Source> {
    let TableFactor::Table { name, .. } = factor else { return None };
    let schema = name.0.iter().nth_back(1).and_then(|part| part.as_ident()).map(normalize_name);
    match (schema.as_deref().unwrap_or("pg_catalog"), get_base_name(name).as_str()) {
        ("pg_catalog", "pg_class") => Some(Source::Classes),
        ("pg_catalog", "pg_attribute") => Some(Source::Attributes),
        (INFORMATION_SCHEMA, "columns") => Some(Source::StandardColumns),
        (SYSTEM_SCHEMA, "columns") => Some(Source::SystemColumns),
        _ => None,
    }
}

fn list_factors(item: &TableWithJoins) -> impl Iterator<Item = &TableFactor> {
    std::iter::once(&item.relation).chain(item.joins.iter().map(|join| &join.relation))
}

/// Returns the relations whose rows in `factor` can affect the result of `select`, or `None` if that is unknown.
fn restrict_reference(select: &Select, factor: &TableFactor) -> Option<Patterns> {
    use JoinOperator::{CrossJoin, Inner, Join, Left, LeftOuter};
    let (source, filter) = (get_source(factor)?, select.selection.as_ref()?);
    // The conditions that every row of `factor` in the result has passed, each with the factors in its scope.
    let mut conditions = vec![(filter, Vec::from_iter(select.from.iter().flat_map(list_factors)))];
    for item in &select.from {
        for (index, join) in item.joins.iter().enumerate() {
            let scope = Vec::from_iter(list_factors(item).take(index + 2));
            let is_in_scope = scope.iter().any(|&other| std::ptr::eq(other, factor));
            let (condition, applies) = match &join.join_operator {
                Join(JoinConstraint::On(condition)) | Inner(JoinConstraint::On(condition)) => {
                    (condition, is_in_scope)
                }
                Left(JoinConstraint::On(condition)) | LeftOuter(JoinConstraint::On(condition)) => {
                    (condition, std::ptr::eq(&join.relation, factor))
                }
                CrossJoin(JoinConstraint::None) => continue,
                _ => return None,
            };
            conditions.extend(applies.then_some((condition, scope)));
        }
    }
    let restrict_joined_class = |(condition, scope): &(&Expr, Vec<&TableFactor>)| {
        let is_joined = |class| has_equality(condition, (factor, "attrelid"), (class, "oid"));
        let mut classes = scope.iter().filter(|other| get_source(other) == Some(Source::Classes));
        let class = *classes.find(|class| is_joined(class))?;
        restrict_column(filter, (class, "relname"), Key::Name)
            .or_else(|| restrict_column(filter, (class, "oid"), Key::Id))
    };
    match source {
        Source::Classes => None,
        Source::Attributes => restrict_column(filter, (factor, "attrelid"), Key::Id)
            .or_else(|| conditions.iter().find_map(restrict_joined_class)),
        Source::StandardColumns => restrict_column(filter, (factor, "table_name"), Key::Name),
        Source::SystemColumns => restrict_column(filter, (factor, "relation_id"), Key::Id),
    }
}

/// A relation in `FROM`, and the name of a column that it has.
type Column<'a> = (&'a TableFactor, &'static str);

/// An unqualified name counts, because the query is invalid if another relation in its `FROM` has that column too.
fn is_column(expr: &Expr, column @ (factor, column_name): Column) -> bool {
    let TableFactor::Table { name, alias, args: None, sample: None, .. } = factor else { return false };
    let parts: Vec<_> = match expr {
        _ if alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()) => return false,
        Expr::Nested(inner) => return is_column(inner, column),
        Expr::Identifier(part) => vec![normalize_name(part)],
        Expr::CompoundIdentifier(parts) => parts.iter().map(normalize_name).collect(),
        _ => return false,
    };
    let mut full_name: Vec<_> = match alias {
        Some(alias) => vec![normalize_name(&alias.name)],
        None => name.0.iter().filter_map(|part| part.as_ident()).map(normalize_name).collect(),
    };
    full_name.push(column_name.into());
    full_name.ends_with(&parts)
}

/// Returns whether one of the conjuncts of `condition` equates the two columns.
fn has_equality(condition: &Expr, first: Column, second: Column) -> bool {
    match condition {
        Expr::Nested(inner) => has_equality(inner, first, second),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            has_equality(left, first, second) || has_equality(right, first, second)
        }
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            is_column(left, first) && is_column(right, second)
                || is_column(left, second) && is_column(right, first)
        }
        _ => false,
    }
}

/// How a column identifies a relation.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Key {
    Name,
    Id,
}

/// Returns patterns of which `column` matches one if `filter` is true, or `None` if that is unknown.
fn restrict_column(filter: &Expr, column: Column, key: Key) -> Option<Patterns> {
    let restrict_operand = |operand: &Expr| restrict_column(operand, column, key);
    let parse_value = |value: &Expr| match key {
        Key::Name => Some(RelationPattern::Name(get_string_literal(value)?.into())),
        Key::Id => parse_relation_id(value),
    };
    match filter {
        Expr::Nested(inner) => restrict_operand(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            restrict_operand(left).or_else(|| restrict_operand(right))
        }
        Expr::BinaryOp { left, op: BinaryOperator::Or, right } => {
            let mut patterns = restrict_operand(left)?;
            patterns.extend(restrict_operand(right)?);
            Some(patterns)
        }
        Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
            let (_, value) =
                [(left, right), (right, left)].into_iter().find(|(side, _)| is_column(side, column))?;
            Some(vec![parse_value(value)?])
        }
        Expr::InList { expr, list, negated: false } if is_column(expr, column) => {
            list.iter().map(parse_value).collect()
        }
        Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } if is_column(left, column) => {
            let Expr::Array(array) = &**right else { return None };
            array.elem.iter().map(parse_value).collect()
        }
        Expr::Like { negated: false, any: false, expr, pattern, escape_char: None }
            if key == Key::Name && is_column(expr, column) =>
        {
            Some(vec![RelationPattern::Like(get_string_literal(pattern)?.into())])
        }
        _ => None,
    }
}

fn parse_relation_id(value: &Expr) -> Option<RelationPattern> {
    let parse_regclass = |operand: &Expr| {
        let name = parse_user_relation(get_string_literal(operand)?).ok()??.name;
        name.is_ascii().then_some(RelationPattern::FoldedName(name))
    };
    match value {
        Expr::Nested(inner) => parse_relation_id(inner),
        Expr::Value(literal) => match &literal.value {
            Value::Number(text, _) | Value::SingleQuotedString(text) => {
                text.parse().ok().map(RelationPattern::Id)
            }
            _ => None,
        },
        Expr::Cast { expr, data_type, .. } => match (data_type, get_type_name(data_type).as_deref()) {
            (_, Some("regclass")) => parse_regclass(expr),
            (DataType::Int(None) | DataType::Integer(None) | DataType::BigInt(None), _)
            | (_, Some("oid")) => parse_relation_id(expr),
            _ => None,
        },
        Expr::Function(function) if get_base_name(&function.name) == "to_regclass" => {
            parse_regclass(list_arguments(function)?.first()?)
        }
        _ => None,
    }
}
