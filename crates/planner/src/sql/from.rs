//! Plans a FROM clause. USING and NATURAL become ON, and each merged column an expression over both sides.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::{DFSchema, JoinType, NullEquality, ScalarValue, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, ExprSchemable, Join, LogicalPlan, LogicalPlanBuilder};
use datafusion::sql::planner::object_name_to_table_reference;
use datafusion::sql::sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};
use plimsoll_expr::{SqlType, get_engine_type, get_type_name};
use plimsoll_protocol::expr::{get_static_scale, is_numeric_type};
use plimsoll_protocol::{Result, bail, error};

use super::clauses::refuse_clauses;
use super::query::{NamedPlan, Planner, VIEW_MARK, apply_column_aliases};
use super::scope::{NamedValue, Scope, format_case_hint, list_references};
use super::spellings::Spellings;
use super::subqueries::build_equality;
use super::syntax::normalize_name;
use super::unnest::ARRAY_SOURCE;
use crate::bind::is_as_of_condition;
use crate::convert_error;
use crate::declared_scale::is_declared;
use crate::lineage::find_type_modifier;
use crate::scalar::{build_logical_call, build_logical_cast, scan_table_function, wrap_error};

/// An extension of a state's configuration: the relation that each name means, unless it is the one of that name.
pub struct RelationTargets(pub HashMap<TableReference, TableReference>);

/// Precedes the version of `AS OF` in the name of a relation. No name has this character.
pub const VERSION_SEPARATOR: char = '\0';

pub fn remove_version(bound_name: &str) -> &str {
    bound_name.split(VERSION_SEPARATOR).next().unwrap_or_default()
}

pub struct FromItem {
    pub plan: LogicalPlan,
    pub scope: Scope,
}

impl FromItem {
    /// Returns one relation, whose name is that of `alias`, or else `name`.
    pub fn new(
        plan: LogicalPlan,
        mut columns: Vec<NamedValue>,
        mut name: Option<TableReference>,
        alias: Option<ast::TableAlias>,
    ) -> Result<Self> {
        if let Some(alias) = alias {
            apply_column_aliases(columns.iter_mut().map(|column| &mut column.name), &alias)?;
            name = Some(TableReference::bare(normalize_name(&alias.name)));
        }
        let relations = Vec::from_iter(name.map(|name| (name, columns.clone())));
        Ok(Self { plan, scope: Scope { columns, relations, whole_rows: vec![] } })
    }
}

pub fn convert_name(name: ast::ObjectName) -> Result<TableReference> {
    object_name_to_table_reference(name, true).map_err(convert_error)
}

impl Planner<'_> {
    pub fn plan_from(&mut self, from: Vec<ast::TableWithJoins>) -> Result<FromItem> {
        let mut tables = from.into_iter();
        let Some(first) = tables.next() else {
            let plan = LogicalPlanBuilder::empty(true).build().map_err(convert_error)?;
            return Ok(FromItem { plan, scope: Scope::default() });
        };
        self.get_level().ungrouped_clause = Some("FROM");
        let mut joined = self.plan_joins(first)?;
        for table in tables {
            let operator = JoinOperator::CrossJoin(JoinConstraint::None);
            joined = self.plan_join(joined, operator, |planner| planner.plan_joins(table))?;
        }
        self.get_level().ungrouped_clause = None;
        Ok(joined)
    }

    fn plan_joins(&mut self, table: ast::TableWithJoins) -> Result<FromItem> {
        let mut joined = self.plan_factor(table.relation)?;
        for ast::Join { relation, global, join_operator } in table.joins {
            refuse_clauses([("GLOBAL JOIN", global)])?;
            joined = self.plan_join(joined, join_operator, |planner| planner.plan_factor(relation))?;
        }
        Ok(joined)
    }

    fn plan_join(
        &mut self,
        mut left: FromItem,
        operator: JoinOperator,
        plan_right: impl FnOnce(&mut Self) -> Result<FromItem>,
    ) -> Result<FromItem> {
        let (join_type, constraint) = split_operator(operator)?;
        // A LATERAL subquery can read everything to its left.
        self.get_level().scopes.push(left.scope);
        let mut right = plan_right(self)?;
        left.scope = self.get_level().scopes.pop().unwrap_or_default();

        let (mut merged_columns, mut equalities) = (Vec::new(), Vec::new());
        let merged_names = list_merged_names(&constraint, &left.scope, &right.scope, &self.spellings)?;
        if constraint == JoinConstraint::Natural {
            let sorted_names = BTreeSet::from_iter(merged_names.iter().map(|name| name.to_lowercase()));
            self.record_column_list("NATURAL JOIN", &Vec::from_iter(sorted_names));
        }
        let (merges_columns, mut side_values) =
            (matches!(constraint, JoinConstraint::Natural | JoinConstraint::Using(_)), Vec::new());
        if merges_columns {
            self.record_merged_columns(&merged_names, [left.plan.schema(), right.plan.schema()]);
        }
        for name in merged_names {
            let right_value = take_column(&mut right.scope, &name, &self.spellings)?.value;
            let NamedValue { name, value } = take_column(&mut left.scope, &name, &self.spellings)?;
            let sides = [value, right_value];
            self.get_level().merged_references.extend(sides.iter().flat_map(list_references).cloned());
            self.record_paired_values(&sides);
            side_values.extend_from_slice(&sides);
            equalities.push(build_equality(sides[0].clone(), sides[1].clone())?);
            let value = merge_values(sides, [&left.plan, &right.plan], join_type).map_err(convert_error)?;
            merged_columns.push(NamedValue { name, value: self.convert_ids(value)? });
        }
        if merges_columns {
            self.record_merged_spellings(&side_values);
        }
        let mut scope = left.scope;
        scope.columns.splice(..0, merged_columns);
        scope.append(right.scope)?;

        let inputs = [&**left.plan.schema(), right.plan.schema()];
        let condition = if let JoinConstraint::On(condition) = constraint {
            // ON can read only the two sides of its join.
            let lateral_scopes = std::mem::replace(&mut self.get_level().scopes, vec![scope]);
            let condition = self.plan_clause("JOIN conditions", condition, &inputs)?;
            scope = std::mem::replace(&mut self.get_level().scopes, lateral_scopes).remove(0);
            if is_as_of_condition(&condition) && !matches!(join_type, JoinType::Inner | JoinType::Left) {
                bail!(Unsupported, "ASOF JOIN is supported only as an INNER or LEFT join");
            }
            let is_quoted = matches!(condition, Expr::Literal(ScalarValue::Utf8(_), _));
            Some(if is_quoted { build_logical_cast(condition, &DataType::Boolean) } else { condition })
        } else {
            conjunction(equalities).map(|condition| self.attach_expr(condition, &inputs)).transpose()?
        };
        let join = Join::try_new(
            Arc::new(left.plan),
            Arc::new(right.plan),
            vec![],
            condition,
            join_type,
            datafusion::common::JoinConstraint::On,
            NullEquality::NullEqualsNothing,
            false,
        );
        Ok(FromItem { plan: LogicalPlan::Join(join.map_err(convert_error)?), scope })
    }

    fn plan_factor(&mut self, factor: TableFactor) -> Result<FromItem> {
        if let Some(item) = self.plan_set_function(&factor)? {
            return Ok(item);
        }
        let (relation, name, alias) = match factor {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                return self.plan_joins(*table_with_joins);
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let joined = self.plan_joins(*table_with_joins)?;
                self.record_column_aliases(
                    alias.as_ref(),
                    joined.scope.columns.iter().map(|column| &column.name),
                );
                return FromItem::new(joined.plan, joined.scope.columns, None, alias);
            }
            TableFactor::Table { name, alias, args: None, .. } => {
                let (relation, name) = self.plan_table(convert_name(name)?)?;
                (relation, Some(name), alias)
            }
            TableFactor::Table { name, alias, args: Some(arguments), .. } => {
                (self.plan_table_function(convert_name(name)?, arguments.args)?, None, alias)
            }
            TableFactor::Derived { lateral, subquery, alias, .. } => {
                let hidden_scopes =
                    if lateral { vec![] } else { std::mem::take(&mut self.get_level().scopes) };
                let relation = match alias.as_ref().is_some_and(|alias| alias.name.value == ARRAY_SOURCE) {
                    true => self.plan_operand_query(*subquery, 1)?,
                    false => self.plan_query(*subquery)?,
                };
                self.get_level().scopes.extend(hidden_scopes);
                (relation, None, alias)
            }
            _ => bail!(Unsupported, "{factor} is not supported in FROM"),
        };
        self.record_column_aliases(alias.as_ref(), relation.names.iter());
        let (plan, columns) = self.add_relation(relation)?;
        FromItem::new(plan, columns, name, alias)
    }

    /// Returns the CTE, table or view that `name` means, and its full name.
    fn plan_table(&mut self, name: TableReference) -> Result<(NamedPlan, TableReference)> {
        let plain_name = remove_version(name.table());
        if name.schema().is_none()
            && let Some(cte) = self.find_cte(plain_name)?
        {
            if plain_name != name.table() {
                bail!(
                    Unsupported,
                    "WITH query \"{plain_name}\" has no earlier versions; for a table of that name, add its schema"
                );
            }
            return Ok((cte, name));
        }
        let targets = self.state.config().get_extension::<RelationTargets>();
        let target =
            targets.and_then(|targets| targets.0.get(&name).cloned()).unwrap_or_else(|| name.clone());
        let defaults = &self.state.config_options().catalog;
        let target = target.resolve(&defaults.default_catalog, &defaults.default_schema);
        let schema = self.state.schema_for_ref(target.clone()).map_err(convert_error)?;
        let provider = self.runtime.block_on(schema.table(&target.table)).map_err(convert_error)?;
        let provider =
            provider.ok_or_else(|| error!(UndefinedTable, "relation \"{name}\" does not exist"))?;
        let plan = match provider.get_logical_plan() {
            Some(view) => self.mark_shared(
                view.into_owned(),
                VIEW_MARK,
                &TableReference::from(target.clone()).to_quoted_string(),
            )?,
            None => LogicalPlanBuilder::scan(name.clone(), provider_as_source(provider.clone()), None)
                .and_then(LogicalPlanBuilder::build)
                .map_err(convert_error)?,
        };
        self.spellings.add_tables(&plan)?;
        let full_name = name.resolve(&target.catalog, &target.schema);
        Ok((NamedPlan::from_field_names(plan), full_name.into()))
    }

    fn plan_table_function(
        &mut self,
        name: TableReference,
        arguments: Vec<ast::FunctionArg>,
    ) -> Result<NamedPlan> {
        let is_built_in = name.schema().is_none_or(|schema| schema == "pg_catalog");
        let Some(function) = self.state.table_functions().get(name.table()).filter(|_| is_built_in) else {
            bail!(UndefinedTable, "table function '{name}' not found");
        };
        let plan_argument = |argument| match argument {
            ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(expr)) => {
                self.plan_clause("FROM", expr, &[])
            }
            _ => bail!(Syntax, "{name} takes only positional arguments"),
        };
        let arguments = arguments.into_iter().map(plan_argument).collect::<Result<_>>()?;
        scan_table_function(self.state, function, arguments)
            .map(NamedPlan::from_field_names)
            .map_err(convert_error)
    }
}

fn split_operator(operator: JoinOperator) -> Result<(JoinType, JoinConstraint)> {
    use JoinOperator::{CrossJoin, FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    let (join_type, constraint) = match operator {
        CrossJoin(JoinConstraint::None) => return Ok((JoinType::Inner, JoinConstraint::None)),
        Join(constraint) | Inner(constraint) => (JoinType::Inner, constraint),
        Left(constraint) | LeftOuter(constraint) => (JoinType::Left, constraint),
        Right(constraint) | RightOuter(constraint) => (JoinType::Right, constraint),
        FullOuter(constraint) => (JoinType::Full, constraint),
        _ => bail!(Unsupported, "only INNER, LEFT, RIGHT, FULL and CROSS joins are supported"),
    };
    if constraint == JoinConstraint::None {
        bail!(Syntax, "JOIN needs ON or USING; for all pairs, write CROSS JOIN");
    }
    Ok((join_type, constraint))
}

fn list_merged_names(
    constraint: &JoinConstraint,
    left: &Scope,
    right: &Scope,
    spellings: &Spellings,
) -> Result<Vec<String>> {
    let mut names = Vec::new();
    match constraint {
        JoinConstraint::Using(columns) => {
            for column in columns {
                let name = match &column.0[..] {
                    [ast::ObjectNamePart::Identifier(name)] => normalize_name(name),
                    _ => bail!(Syntax, "column {column} of USING must not be qualified"),
                };
                if names.contains(&name) {
                    bail!(DuplicateColumn, "column \"{name}\" appears more than once in USING");
                }
                names.push(name);
            }
        }
        JoinConstraint::Natural => {
            let right_names = right.columns.iter().map(|column| &column.name);
            let find_name = |name| spellings.find_common_name(name, right_names.clone());
            names.extend(left.columns.iter().map(|column| &column.name).filter_map(find_name).cloned());
        }
        _ => {}
    }
    Ok(names)
}

/// Removes the column `name` from one side of a join, and returns it.
fn take_column(side: &mut Scope, name: &str, spellings: &Spellings) -> Result<NamedValue> {
    let Some(found) = spellings.find_column(&side.columns, name)?.cloned() else {
        bail!(
            UndefinedColumn,
            "column \"{name}\" of USING must exist in both sides of the join{}",
            format_case_hint(&side.columns, name)
        );
    };
    side.columns.retain(|column| column.name != found.name);
    Ok(found)
}

/// Returns the value of a merged column, in the common type of both sides.
fn merge_values(
    [left, right]: [Expr; 2],
    [left_plan, right_plan]: [&LogicalPlan; 2],
    join_type: JoinType,
) -> datafusion::common::Result<Expr> {
    let either = build_logical_call("coalesce", vec![left.clone(), right.clone()]);
    let logical_type = either.get_type(&DFSchema::empty())?;
    let common_type = get_engine_type(&logical_type).map_err(wrap_error)?;
    // PostgreSQL converts a side to drop its length or precision, or between `text` and `varchar`.
    let is_varchar = |data_type: &_| *data_type == SqlType::Varchar.get_logical_type();
    let modifiers = [find_type_modifier(&left, left_plan), find_type_modifier(&right, right_plan)];
    let [converts_left, converts_right] =
        [(&left, modifiers[0]), (&right, modifiers[1])].map(|(value, modifier)| {
            modifier.is_some() && modifiers[0] != modifiers[1]
                || value
                    .get_type(&DFSchema::empty())
                    .is_ok_and(|own| is_varchar(&own) != is_varchar(&logical_type))
        });
    let get_type =
        |value: &Expr| value.get_type(&DFSchema::empty()).ok().and_then(|own| get_engine_type(&own).ok());
    let has_common_type = |value: &Expr| {
        get_type(value).is_some_and(|data_type| get_type_name(&data_type) == get_type_name(&common_type))
    };
    // Equal values can differ in scale. PostgreSQL prefers a side that needs neither a cast nor another precision.
    let is_unconverted = |value: &Expr, plan| match get_type(value) {
        Some(own) if own.is_decimal() || is_numeric_type(&own) => {
            has_common_type(value) && (get_static_scale(&own).is_none() || !is_declared(value, plan))
        }
        own => own.as_ref() == Some(&common_type),
    };
    let has_one_declaration = get_type(&left) == get_type(&right)
        && is_declared(&left, left_plan)
        && is_declared(&right, right_plan);
    let prefers_right = !converts_right
        && is_unconverted(&right, right_plan)
        && (converts_left || !is_unconverted(&left, left_plan));
    let (value, is_converted) = match join_type {
        JoinType::Full => return Ok(either),
        JoinType::Right => (right, converts_right),
        JoinType::Inner if prefers_right => (right, false),
        _ => (left, converts_left),
    };
    let value = match has_common_type(&value) {
        false => build_logical_cast(value, &common_type),
        // This cast returns `value`, but is another grouping key.
        true if is_converted => build_logical_cast(value, &logical_type),
        true => value,
    };
    // The merged column is a `numeric(p,s)` only if both sides are the same one.
    let drops_declaration = !has_one_declaration
        && (common_type.is_decimal() || is_numeric_type(&common_type))
        && (is_declared(&value, left_plan) || is_declared(&value, right_plan));
    Ok(if drops_declaration { build_logical_call("numeric", vec![value]) } else { value })
}
