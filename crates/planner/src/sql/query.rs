//! Plans a query: its CTEs, set operations, VALUES and LIMIT.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, JoinConstraint, JoinType, NullEquality, TableReference};
use datafusion::execution::SessionState;
use datafusion::logical_expr::{
    Distinct, Expr, ExprSchemable, Join, Limit, LogicalPlan, SubqueryAlias, Union, lit,
};
use datafusion::sql::sqlparser::ast::{self, LimitClause, SetExpr, SetOperator, SetQuantifier};
use plimsoll_expr::is_number;
use plimsoll_protocol::{Result, bail};
use tokio::runtime::Handle;

use super::clauses::keeps_ties;
use super::insertion::InsertionTarget;
use super::key_forms::KeyForms;
use super::limits::check_lookup_cost;
use super::recursive_cte::RecursionInputs;
use super::scope::{
    Definition, NamedValue, Scope, build_qualifier, build_references, get_depth, is_volatile_plan,
    list_references,
};
use super::spellings::Spellings;
use super::subqueries::build_subquery;
use super::syntax::normalize_name;
use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{build_logical_cast, build_values, contains_parameter, prepend_ctes, unify_plans};

/// The schemas in the names of the marks of [`Planner::mark_shared`].
pub const CTE_MARK: &str = "CTE";
pub const VIEW_MARK: &str = "view";

pub struct Planner<'a> {
    pub state: &'a SessionState,
    pub runtime: &'a Handle,
    /// The query being planned and those that enclose it, by depth.
    pub levels: Vec<Level>,
    /// The queries planned so far, counting each copy of one.
    pub query_count: usize,
    /// The unqualified names that resolved to an enclosing query, past the FROM clause of a subquery.
    pub outer_names: RefCell<HashSet<String>>,
    /// See [`plimsoll_table::NameUsage::expanded_structs`].
    pub expanded_structs: HashSet<Vec<String>>,
    pub spellings: Spellings,
    /// Whether some expression planned so far has an [`IdType`](plimsoll_expr::IdType).
    pub has_object_ids: bool,
    volatile_relation_count: usize,
    /// One for each recursive term that encloses the query being planned.
    pub working_table_names: Vec<String>,
    pub recursion_inputs: RecursionInputs,
    /// The table whose columns the next VALUES list is assigned to.
    pub values_target: Option<InsertionTarget>,
}

/// The state of one query.
#[derive(Default)]
pub struct Level {
    /// A CTE of WITH RECURSIVE is visible before it has a plan.
    pub ctes: Vec<(String, Option<NamedPlan>)>,
    /// The plans of the CTEs that contain a parameter of unknown type, in the order of their definitions.
    parameterized_ctes: Vec<Arc<LogicalPlan>>,
    /// The items of FROM that are visible to the clause being planned.
    pub scopes: Vec<Scope>,
    /// The columns of all its relations, including those that a join hides.
    pub inputs: Vec<NamedValue>,
    /// The references among `inputs` that USING or NATURAL merges.
    pub merged_references: HashSet<Expr>,
    /// The output columns, once they are planned.
    pub outputs: Vec<NamedValue>,
    /// The clause being planned, if it precedes grouping.
    pub ungrouped_clause: Option<&'static str>,
    /// Set after WHERE if the query has grouping sets.
    pub key_forms: Option<KeyForms>,
    /// The names and numbers in GROUP BY.
    pub key_words: HashSet<String>,
    pub aggregates: Vec<Definition>,
    pub windows: Vec<Definition>,
    /// The calls of set-returning functions outside FROM.
    pub set_calls: Vec<Definition>,
    /// Whether the query has `FETCH ... WITH TIES`.
    pub keeps_ties: bool,
    pub outer_references: Vec<Expr>,
    relation_count: usize,
}

/// A plan, with the names that its columns have in SQL. Those need not be distinct.
#[derive(Clone)]
pub struct NamedPlan {
    pub plan: LogicalPlan,
    pub names: Vec<String>,
    /// The references to enclosing queries.
    pub outer_references: Vec<Expr>,
}

impl NamedPlan {
    pub fn new(plan: LogicalPlan, names: Vec<String>) -> Self {
        Self { plan, names, outer_references: vec![] }
    }

    pub fn from_field_names(plan: LogicalPlan) -> Self {
        let names = plan.schema().fields().iter().map(|field| field.name().clone()).collect();
        Self::new(plan, names)
    }
}

/// Replaces the first of `names` by the column names of `alias`.
pub fn apply_column_aliases<'a>(
    names: impl ExactSizeIterator<Item = &'a mut String>,
    alias: &ast::TableAlias,
) -> Result<()> {
    let (relation, count) = (normalize_name(&alias.name), alias.columns.len());
    if count > names.len() {
        bail!(
            InvalidColumnReference,
            "\"{relation}\" has {} columns, but {count} column aliases",
            names.len()
        );
    }
    names.zip(&alias.columns).for_each(|(name, column)| *name = normalize_name(&column.name));
    Ok(())
}

pub fn build_alias_node(plan: LogicalPlan, alias: TableReference) -> Result<LogicalPlan> {
    SubqueryAlias::try_new(Arc::new(plan), alias).map(LogicalPlan::SubqueryAlias).map_err(convert_error)
}

/// Marks a correlated `query` that has several copies, which must have the same rows for each outer row. The mark is a
/// `Subquery` node directly below that of [`Planner::mark_shared`].
pub fn mark_repeated(query: NamedPlan) -> LogicalPlan {
    if query.outer_references.is_empty() { query.plan } else { LogicalPlan::Subquery(build_subquery(query)) }
}

/// Returns how often each unqualified name is read as a relation in `query`.
pub fn count_relation_names(query: &ast::Query) -> HashMap<String, usize> {
    let mut counts = HashMap::new();
    _ = ast::visit_relations(query, |relation| {
        if let [ast::ObjectNamePart::Identifier(name)] = &relation.0[..] {
            *counts.entry(normalize_name(name)).or_default() += 1;
        }
        ControlFlow::<()>::Continue(())
    });
    counts
}

/// Converts a `numeric` or float argument of LIMIT or OFFSET to `bigint`.
fn round_row_count(count: Expr) -> Expr {
    match count.get_type(&DFSchema::empty()) {
        Ok(data_type) if is_number(&data_type) && !data_type.is_integer() => {
            build_logical_cast(count, &DataType::Int64)
        }
        _ => count,
    }
}

pub fn build_limit(plan: LogicalPlan, offset: Option<Expr>, count: Option<Expr>) -> LogicalPlan {
    LogicalPlan::Limit(Limit {
        skip: offset.map(Box::new),
        fetch: count.map(Box::new),
        input: Arc::new(plan),
    })
}

/// Gives both `operands` the columns of either, with NULL for those that one lacks.
fn align_by_name(mut operands: [NamedPlan; 2], spellings: &Spellings) -> Result<[NamedPlan; 2]> {
    let [left_names, right_names] = [[0, 1], [1, 0]].map(|[own, other]| {
        let other_names = HashSet::<_>::from_iter(&operands[other].names);
        Vec::from_iter(operands[own].names.iter().filter(|name| !other_names.contains(name)).cloned())
    });
    // A right column without an exact match takes the name of the left one that has its name in another letter case.
    for name in operands[1].names.iter_mut().filter(|name| right_names.contains(name)) {
        let is_match =
            |left_name: &&String| spellings.find_common_name(name, [*left_name].into_iter()).is_some();
        match Vec::from_iter(left_names.iter().filter(is_match))[..] {
            [] => {}
            [left_name] => name.clone_from(left_name),
            _ => bail!(AmbiguousColumn, "column \"{name}\" of UNION BY NAME is ambiguous"),
        }
    }
    let mut known_names = HashSet::new();
    let names = operands.iter().flat_map(|operand| &operand.names);
    let names = Vec::from_iter(names.filter(|&name| known_names.insert(name)).cloned());
    let [left, right] = operands.map(|operand| {
        let mut columns = HashMap::new();
        for (name, column) in operand.names.iter().zip(operand.plan.schema().columns()) {
            if columns.insert(name, Expr::Column(column)).is_some() {
                bail!(
                    DuplicateColumn,
                    "column \"{name}\" appears more than once in a query of UNION BY NAME"
                );
            }
        }
        let values = names
            .iter()
            .enumerate()
            .map(|(index, name)| columns.remove(name).unwrap_or_default().alias(index.to_string()));
        let plan = build_projection(values.collect(), Arc::new(operand.plan)).map_err(convert_error)?;
        Ok(NamedPlan::new(plan, names.clone()))
    });
    Ok([left?, right?])
}

impl<'a> Planner<'a> {
    pub fn new(state: &'a SessionState, runtime: &'a Handle) -> Self {
        Self {
            state,
            runtime,
            levels: vec![],
            query_count: 0,
            outer_names: RefCell::default(),
            expanded_structs: HashSet::new(),
            spellings: Spellings::default(),
            has_object_ids: false,
            values_target: None,
            volatile_relation_count: 0,
            working_table_names: vec![],
            recursion_inputs: RecursionInputs::default(),
        }
    }

    pub fn get_depth(&self) -> usize {
        self.levels.len() - 1
    }

    pub fn get_level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("a query is being planned")
    }

    /// Runs `plan_body` as a query of its own, inside the current one.
    pub fn plan_nested(
        &mut self,
        plan_body: impl FnOnce(&mut Self) -> Result<NamedPlan>,
    ) -> Result<NamedPlan> {
        self.query_count += 1;
        self.levels.push(Level::default());
        let mut nested = plan_body(self)?;
        let level = self.levels.pop().unwrap_or_default();
        nested.plan = prepend_ctes(nested.plan, &level.parameterized_ctes).map_err(convert_error)?;
        nested.outer_references = level.outer_references;
        self.record_outer_references(&nested.outer_references);
        Ok(nested)
    }

    pub fn record_outer_references<'e>(&mut self, references: impl IntoIterator<Item = &'e Expr>) {
        for reference in references {
            plimsoll_budget::check_budget();
            if get_depth(reference) < Some(self.get_depth())
                && !self.get_level().outer_references.contains(reference)
            {
                self.get_level().outer_references.push(reference.clone());
            }
        }
    }

    /// Prepares `expr` for an operator over `inputs`: its references to them become plain columns.
    pub fn attach_expr(&mut self, expr: Expr, inputs: &[&DFSchema]) -> Result<Expr> {
        self.record_outer_references(list_references(&expr));
        let convert = |expr| {
            plimsoll_budget::check_budget();
            match expr {
                Expr::OuterReferenceColumn(_, column)
                    if inputs.iter().any(|input| input.has_column(&column)) =>
                {
                    Ok(Transformed::yes(Expr::Column(column)))
                }
                _ => Ok(Transformed::no(expr)),
            }
        };
        expr.transform_down(convert).data().map_err(convert_error)
    }

    /// Makes `relation` an input of the current query, and returns it with references to its columns.
    pub fn add_relation(&mut self, relation: NamedPlan) -> Result<(LogicalPlan, Vec<NamedValue>)> {
        plimsoll_budget::check_budget();
        self.get_level().relation_count += 1;
        let qualifier = build_qualifier(self.get_depth(), self.get_level().relation_count);
        let plan = build_alias_node(relation.plan, qualifier)?;
        let columns = relation.names.into_iter().zip(build_references(&plan));
        let columns: Vec<_> = columns.map(|(name, value)| NamedValue { name, value }).collect();
        self.get_level().inputs.extend_from_slice(&columns);
        Ok((plan, columns))
    }

    /// Marks `plan` so that the binder evaluates it once for all its copies, and for any equal plan unless it is
    /// volatile. The mark is an alias directly below that of [`Self::add_relation`].
    pub fn mark_shared(&mut self, plan: LogicalPlan, schema: &str, name: &str) -> Result<LogicalPlan> {
        if !is_volatile_plan(&plan) {
            return build_alias_node(plan, TableReference::partial(schema, name));
        }
        self.volatile_relation_count += 1;
        build_alias_node(
            plan,
            TableReference::partial(schema, format!("{name} {}", self.volatile_relation_count)),
        )
    }

    pub fn plan_query(&mut self, query: ast::Query) -> Result<NamedPlan> {
        self.plan_nested(|planner| {
            let values_target = planner.values_target.take();
            let query = planner.plan_with_clause(query)?;
            planner.values_target = values_target;
            let sort_keys = match query.order_by.map(|order_by| order_by.kind) {
                None => vec![],
                Some(ast::OrderByKind::Expressions(keys)) => keys,
                Some(ast::OrderByKind::All(_)) => bail!(Syntax, "ORDER BY ALL is not supported"),
            };
            planner.get_level().keeps_ties = keeps_ties(query.limit_clause.as_ref());
            let mut result = planner.plan_body(*query.body, sort_keys)?;
            let (offset, count) = match query.limit_clause {
                None => return Ok(result),
                Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                    (offset.map(|offset| offset.value), limit)
                }
                Some(clause) => bail!(Syntax, "{clause} is not supported"),
            };
            let [offset, count] = [offset, count]
                .map(|expr| expr.map(|expr| planner.plan_clause("LIMIT", expr, &[]).map(round_row_count)));
            result.plan = build_limit(result.plan, offset.transpose()?, count.transpose()?);
            Ok(result)
        })
    }

    /// Returns the rest of `query`.
    pub fn plan_with_clause(&mut self, mut query: ast::Query) -> Result<ast::Query> {
        if query.with.is_none() {
            return Ok(query);
        }
        self.recursion_inputs.add_query(&query);
        let reference_counts = count_relation_names(&query);
        query.with.take().map_or(Ok(()), |with| self.plan_ctes(with, &reference_counts)).map(|()| query)
    }

    pub fn plan_ctes(&mut self, with: ast::With, reference_counts: &HashMap<String, usize>) -> Result<()> {
        let names: Vec<_> = with.cte_tables.iter().map(|cte| normalize_name(&cte.alias.name)).collect();
        if with.recursive {
            self.get_level().ctes.extend(names.iter().map(|name| (name.clone(), None)));
        }
        for (index, (cte, name)) in with.cte_tables.into_iter().zip(&names).enumerate() {
            if names[..index].contains(name) {
                bail!(DuplicateAlias, "WITH query name \"{name}\" specified more than once");
            }
            let has_parameter = contains_parameter(&cte.query);
            let mut body = if with.recursive {
                self.plan_recursive_cte(*cte.query, &cte.alias)?
            } else {
                self.plan_query(*cte.query)?
            };
            self.record_column_aliases(Some(&cte.alias), body.names.iter());
            apply_column_aliases(body.names.iter_mut(), &cte.alias)?;
            body = self.store_recursion_input(name, body)?;
            if cte.materialized == Some(ast::CteAsMaterialized::Materialized) {
                body.plan = build_limit(body.plan, Some(lit(0)), None);
            }
            if reference_counts.get(name) > Some(&1) {
                body.plan = mark_repeated(body.clone());
            }
            body.plan = self.mark_shared(body.plan, CTE_MARK, name)?;
            if has_parameter {
                self.get_level().parameterized_ctes.push(Arc::new(body.plan.clone()));
            }
            self.get_level().ctes.push((name.clone(), Some(body)));
        }
        Ok(())
    }

    pub fn find_cte(&mut self, name: &str) -> Result<Option<NamedPlan>> {
        match self.levels.iter().flat_map(|level| &level.ctes).rfind(|cte| cte.0 == name).cloned() {
            None => Ok(None),
            Some((_, None)) => {
                bail!(
                    Unsupported,
                    "in WITH RECURSIVE, \"{name}\" can be read only by later queries, and after its own UNION if that has no ORDER BY or LIMIT"
                )
            }
            Some((_, Some(cte))) => {
                self.record_outer_references(&cte.outer_references);
                Ok(Some(cte))
            }
        }
    }

    pub fn plan_body(&mut self, body: SetExpr, sort_keys: Vec<ast::OrderByExpr>) -> Result<NamedPlan> {
        let rows = match body {
            SetExpr::Select(select) => return self.plan_select(*select, sort_keys),
            SetExpr::Query(query) => self.plan_query(*query)?,
            SetExpr::Values(values) => self.plan_values(values)?,
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let left = self.plan_nested(|planner| planner.plan_body(*left, vec![]))?;
                let right = self.plan_nested(|planner| planner.plan_body(*right, vec![]))?;
                self.plan_set_operation(left, op, set_quantifier, right)?
            }
            _ => bail!(Unsupported, "{body} is not supported in a query"),
        };
        if sort_keys.is_empty() {
            return Ok(rows);
        }
        let (plan, columns) = self.add_relation(rows)?;
        self.get_level().scopes = vec![Scope { columns: columns.clone(), ..Scope::default() }];
        self.get_level().outputs = columns;
        let targets = self.plan_targets(sort_keys, None)?;
        self.apply_targets(plan, targets)
    }

    fn plan_values(&mut self, values: ast::Values) -> Result<NamedPlan> {
        let ast::Values { explicit_row: _, value_keyword: _, rows } = values;
        if rows.iter().any(|row| row.len() != rows[0].len()) {
            bail!(Syntax, "VALUES lists must all be the same length");
        }
        let target = self.values_target.take();
        let fields = target.as_ref().map(|target| target.list_fields(rows[0].len())).transpose()?;
        let rows = rows.into_iter().map(|row| {
            let plan_entry = |(index, entry): (usize, _)| match &fields {
                Some(fields) => self.plan_inserted_value(entry, fields[index]),
                None => self.plan_clause("VALUES", entry, &[]),
            };
            row.content.into_iter().enumerate().map(plan_entry).collect::<Result<_>>()
        });
        let mut rows: Vec<Vec<_>> = rows.collect::<Result<_>>()?;
        for index in 0..rows[0].len() {
            self.record_paired_values(rows.iter().map(|row| &row[index]));
            self.convert_quoted_values(rows.iter_mut().map(|row| &mut row[index]).collect())?;
        }
        Ok(NamedPlan::from_field_names(build_values(rows).map_err(convert_error)?))
    }

    pub fn plan_set_operation(
        &mut self,
        mut left: NamedPlan,
        operator: SetOperator,
        quantifier: SetQuantifier,
        mut right: NamedPlan,
    ) -> Result<NamedPlan> {
        let quantifier = match (operator, quantifier) {
            (
                SetOperator::Union,
                SetQuantifier::ByName | SetQuantifier::DistinctByName | SetQuantifier::AllByName,
            ) => {
                [left, right] = align_by_name([left, right], &self.spellings)?;
                if quantifier == SetQuantifier::AllByName {
                    SetQuantifier::All
                } else {
                    SetQuantifier::Distinct
                }
            }
            _ => quantifier,
        };
        self.record_column_pairs(&left.names, &right.names);
        let (names, right_count) = (left.names.clone(), right.names.len());
        if names.len() != right_count {
            bail!(Syntax, "the queries of {operator} have {} and {right_count} columns", names.len());
        }
        let apply_quantifier = match quantifier {
            SetQuantifier::All => |plan| plan,
            SetQuantifier::None | SetQuantifier::Distinct => {
                |plan| LogicalPlan::Distinct(Distinct::All(Arc::new(plan)))
            }
            _ => bail!(Unsupported, "{operator} {quantifier} is not supported"),
        };
        for (left, right) in left.plan.schema().fields().iter().zip(right.plan.schema().fields()) {
            self.record_paired_types([left, right].map(|field| field.data_type().clone()));
        }
        left = self.convert_quoted_outputs(left, &right.plan)?;
        right = self.convert_quoted_outputs(right, &left.plan)?;
        // Duplicates are removed after the conversion, which can make different values equal.
        [left.plan, right.plan] =
            unify_plans([left.plan, right.plan], &operator.to_string()).map_err(convert_error)?;
        let join_type = match operator {
            SetOperator::Union => {
                let union = Union::try_new_with_loose_types(vec![Arc::new(left.plan), Arc::new(right.plan)]);
                let plan = LogicalPlan::Union(union.map_err(convert_error)?);
                return Ok(NamedPlan::new(apply_quantifier(plan), names));
            }
            SetOperator::Intersect => JoinType::LeftSemi,
            SetOperator::Except | SetOperator::Minus => JoinType::LeftAnti,
        };
        check_lookup_cost(right_count, right_count)?;
        let (left, right) = (self.add_relation(left)?.0, self.add_relation(right)?.0);
        let [left_keys, right_keys] =
            [&left, &right].map(|input| input.schema().columns().into_iter().map(Expr::Column));
        let join = Join::try_new(
            Arc::new(apply_quantifier(left)),
            Arc::new(right),
            left_keys.zip(right_keys).collect(),
            None,
            join_type,
            JoinConstraint::On,
            NullEquality::NullEqualsNull,
            false,
        );
        Ok(NamedPlan::new(LogicalPlan::Join(join.map_err(convert_error)?), names))
    }
}
