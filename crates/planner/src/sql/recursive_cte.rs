//! Plans a CTE that reads itself.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::TableReference;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, lit};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier, Visit, Visitor};
use plimsoll_expr::{SqlType, get_type_name};
use plimsoll_protocol::{Result, bail};

use super::query::{NamedPlan, Planner, apply_column_aliases, build_limit, count_relation_names};
use super::scope::is_volatile_plan;
use super::syntax::normalize_name;
use crate::convert_error;
use crate::recursion::{IterationTable, RecursionCount, format_result_name, list_iteration_scans};
use crate::scalar::{AS_OF_MARK, convert_columns, unify_plans};

/// Returns the type of a column whose first rows have `data_type`. Later rows can have another scale.
fn widen_column_type(data_type: &DataType) -> Result<DataType> {
    let sql_type = match SqlType::from_arrow(data_type)? {
        SqlType::Unknown => SqlType::Text,
        other => remove_scales(&other),
    };
    Ok(sql_type.get_logical_type())
}

fn list_widened_types(plan: &LogicalPlan) -> Result<Vec<DataType>> {
    plan.schema().fields().iter().map(|field| widen_column_type(field.data_type())).collect()
}

fn remove_scales(sql_type: &SqlType) -> SqlType {
    match sql_type {
        SqlType::Decimal { .. } | SqlType::Numeric { .. } => SqlType::Numeric { scale: None },
        _ => sql_type.replace_parts(sql_type.list_parts().into_iter().map(remove_scales).collect()),
    }
}

fn convert_term(term: &mut NamedPlan, types: &[DataType]) -> Result<()> {
    term.plan = Arc::unwrap_or_clone(
        convert_columns(std::mem::take(&mut term.plan).into(), types).map_err(convert_error)?,
    );
    Ok(())
}

fn build_iteration_scan(table_name: &str, types: &[DataType], column_names: &[String]) -> Result<NamedPlan> {
    let fields = types
        .iter()
        .enumerate()
        .map(|(index, data_type)| Field::new(index.to_string(), data_type.clone(), true));
    let table = Arc::new(IterationTable::new(Arc::new(Schema::new(Vec::from_iter(fields)))));
    let scan = LogicalPlanBuilder::scan(TableReference::bare(table_name), table, None)
        .and_then(LogicalPlanBuilder::build);
    Ok(NamedPlan::new(scan.map_err(convert_error)?, column_names.to_vec()))
}

/// The common type of the two terms must be that of `initial`.
fn check_term_types(name: &str, initial: &LogicalPlan, recursive: &LogicalPlan) -> Result<()> {
    let [unified, _] = unify_plans([initial.clone(), recursive.clone()], "UNION").map_err(convert_error)?;
    for (number, fields) in (1..).zip(initial.schema().fields().iter().zip(unified.schema().fields())) {
        let [own_type, common_type] = <[_; 2]>::from(fields).map(|field| get_type_name(field.data_type()));
        if own_type != common_type {
            bail!(
                TypeMismatch,
                "column {number} of recursive query \"{name}\" has type {own_type} in its non-recursive term, but {common_type} overall; cast it there"
            );
        }
    }
    Ok(())
}

/// The names of the relations that a recursive CTE reads, directly or through other CTEs.
#[derive(Default)]
pub struct RecursionInputs(HashSet<String>);

impl RecursionInputs {
    pub fn add_query(&mut self, query: &ast::Query) {
        _ = query.visit(self);
    }
}

impl Visitor for RecursionInputs {
    type Break = ();

    /// Visits each CTE after all that can read it.
    fn post_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        if let Some(with) = &query.with {
            for cte in with.cte_tables.iter().rev() {
                plimsoll_budget::check_budget();
                let name = normalize_name(&cte.alias.name);
                if self.0.contains(&name)
                    || with.recursive && count_relation_names(&cte.query).contains_key(&name)
                {
                    self.0.extend(count_relation_names(&cte.query).into_keys());
                }
            }
        }
        ControlFlow::Continue(())
    }
}

/// Whether each evaluation of `plan` on one snapshot returns the same rows.
fn is_repeatable(plan: &LogicalPlan) -> bool {
    let is_as_of_mark =
        |expr: &Expr| Ok(matches!(expr, Expr::ScalarFunction(call) if call.name() == AS_OF_MARK));
    let stop_at_choice = |node: &LogicalPlan| {
        plimsoll_budget::check_budget();
        let has_choice = match node {
            LogicalPlan::RecursiveQuery(_) => return Ok(TreeNodeRecursion::Jump),
            LogicalPlan::Limit(_) | LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => true,
            LogicalPlan::Join(join) if let Some(condition) = &join.filter => {
                condition.exists(is_as_of_mark)?
            }
            _ => false,
        };
        Ok(if has_choice { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    };
    !is_volatile_plan(plan)
        && !matches!(plan.apply_with_subqueries(stop_at_choice), Ok(TreeNodeRecursion::Stop))
}

impl Planner<'_> {
    /// Each iteration is a query of its own, but all must see the same rows of the CTE `name`. Unless its `body` is
    /// repeatable, it becomes a recursion that ends after its first rows, which are then stored.
    pub fn store_recursion_input(&mut self, name: &str, mut body: NamedPlan) -> Result<NamedPlan> {
        if !self.recursion_inputs.0.contains(name)
            || matches!(body.plan, LogicalPlan::RecursiveQuery(_))
            || is_repeatable(&body.plan)
            || self.reads_enclosing_query(&body)
        {
            return Ok(body);
        }
        let (working_name, types) = (self.create_working_name(name), list_widened_types(&body.plan)?);
        let mut recursive = build_iteration_scan(&working_name, &types, &body.names)?;
        recursive.plan = build_limit(recursive.plan, None, Some(lit(0_i64)));
        convert_term(&mut body, &types)?;
        self.build_recursion(working_name, &types, body, SetQuantifier::All, recursive)
    }

    fn create_working_name(&self, name: &str) -> String {
        let count: Arc<RecursionCount> =
            self.state.config().get_extension().expect("the state of a statement has a RecursionCount");
        format!("{name} {}", count.0.fetch_add(1, Ordering::Relaxed))
    }

    fn reads_enclosing_query(&self, query: &NamedPlan) -> bool {
        !query.outer_references.is_empty()
            || self.working_table_names.iter().any(|name| !list_iteration_scans(&query.plan, name).is_empty())
    }

    /// Plans the `query` of a CTE of WITH RECURSIVE, which need not read itself.
    pub fn plan_recursive_cte(&mut self, query: ast::Query, alias: &ast::TableAlias) -> Result<NamedPlan> {
        let reference_counts = count_relation_names(&query);
        let has_recursive_form = reference_counts.contains_key(&normalize_name(&alias.name))
            && query.order_by.is_none()
            && query.limit_clause.is_none();
        match *query.body {
            SetExpr::SetOperation {
                left,
                op: SetOperator::Union,
                set_quantifier:
                    quantifier @ (SetQuantifier::All | SetQuantifier::Distinct | SetQuantifier::None),
                right,
            } if has_recursive_form => self.plan_nested(|planner| {
                query.with.map_or(Ok(()), |with| planner.plan_ctes(with, &reference_counts))?;
                planner.plan_terms(alias, *left, quantifier, *right)
            }),
            _ => self.plan_query(query),
        }
    }

    fn plan_terms(
        &mut self,
        alias: &ast::TableAlias,
        initial: SetExpr,
        quantifier: SetQuantifier,
        recursive: SetExpr,
    ) -> Result<NamedPlan> {
        let name = normalize_name(&alias.name);
        let working_name = self.create_working_name(&name);
        let mut initial = self.plan_nested(|planner| planner.plan_body(initial, vec![]))?;
        // The result keeps the names of `initial`, so that the caller records which column each alias replaces.
        let (types, mut names) = (list_widened_types(&initial.plan)?, initial.names.clone());
        apply_column_aliases(names.iter_mut(), alias)?;

        let working_table = build_iteration_scan(&working_name, &types, &names)?;
        self.get_level().ctes.push((name.clone(), Some(working_table)));
        self.working_table_names.push(working_name.clone());
        let mut recursive = self.plan_nested(|planner| planner.plan_body(recursive, vec![]))?;
        self.working_table_names.pop();
        match list_iteration_scans(&recursive.plan, &working_name).len() {
            1 if recursive.names.len() == names.len() => {}
            0 | 1 => return self.plan_set_operation(initial, SetOperator::Union, quantifier, recursive),
            _ => bail!(Unsupported, "recursive query \"{name}\" must not read itself more than once"),
        }
        if self.reads_enclosing_query(&initial) || self.reads_enclosing_query(&recursive) {
            bail!(Unsupported, "recursive query \"{name}\" is not supported if it reads an enclosing query");
        }
        for (data_type, field) in types.iter().zip(recursive.plan.schema().fields()) {
            self.record_paired_types([data_type.clone(), field.data_type().clone()]);
        }
        convert_term(&mut initial, &types)?;
        check_term_types(&name, &initial.plan, &recursive.plan)?;
        convert_term(&mut recursive, &types)?;
        self.build_recursion(working_name, &types, initial, quantifier, recursive)
    }

    /// The columns of both terms have `types`.
    fn build_recursion(
        &mut self,
        working_name: String,
        types: &[DataType],
        mut initial: NamedPlan,
        quantifier: SetQuantifier,
        recursive: NamedPlan,
    ) -> Result<NamedPlan> {
        let names = initial.names.clone();
        let (result, is_distinct) = (
            build_iteration_scan(&format_result_name(&working_name), types, &names)?,
            quantifier != SetQuantifier::All,
        );
        if is_distinct {
            initial = self.plan_set_operation(initial, SetOperator::Except, quantifier, result.clone())?;
        }
        let operator = if is_distinct { SetOperator::Except } else { SetOperator::Union };
        let recursive = self.plan_set_operation(recursive, operator, quantifier, result)?;
        let query =
            RecursiveQuery::try_new(working_name, initial.plan.into(), recursive.plan.into(), is_distinct);
        Ok(NamedPlan::new(LogicalPlan::RecursiveQuery(query.map_err(convert_error)?), names))
    }
}
