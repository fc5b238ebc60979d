//! Plans a CTE that reads itself.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion::common::TableReference;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, RecursiveQuery};
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier};
use plimsoll_expr::{SqlType, get_type_name};
use plimsoll_protocol::{Result, bail};

use super::query::{NamedPlan, Planner, apply_column_aliases, count_relation_names};
use super::syntax::normalize_name;
use crate::convert_error;
use crate::recursion::{IterationTable, RecursionCount, format_result_name, list_iteration_scans};
use crate::scalar::{convert_columns, unify_plans};

/// Returns the type of a column whose first rows have `data_type`. Later rows can have another scale.
fn widen_column_type(data_type: &DataType) -> Result<DataType> {
    let sql_type = match SqlType::from_arrow(data_type)? {
        SqlType::Unknown => SqlType::Text,
        other => remove_scales(&other),
    };
    Ok(sql_type.get_logical_type())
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

impl Planner<'_> {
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
        let count: Arc<RecursionCount> =
            self.state.config().get_extension().expect("the state of a statement has a RecursionCount");
        let working_name = format!("{name} {}", count.0.fetch_add(1, Ordering::Relaxed));
        let mut initial = self.plan_nested(|planner| planner.plan_body(initial, vec![]))?;
        apply_column_aliases(initial.names.iter_mut(), alias)?;
        let types = initial.plan.schema().fields().iter().map(|field| widen_column_type(field.data_type()));
        let (types, names) = (types.collect::<Result<Vec<_>>>()?, initial.names.clone());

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
        for term in [&initial, &recursive] {
            let reads_outer_iteration = self
                .working_table_names
                .iter()
                .any(|outer_name| !list_iteration_scans(&term.plan, outer_name).is_empty());
            if reads_outer_iteration || !term.outer_references.is_empty() {
                bail!(
                    Unsupported,
                    "recursive query \"{name}\" is not supported if it reads an enclosing query"
                );
            }
        }
        convert_term(&mut initial, &types)?;
        check_term_types(&name, &initial.plan, &recursive.plan)?;
        convert_term(&mut recursive, &types)?;

        let (result, is_distinct) = (
            build_iteration_scan(&format_result_name(&working_name), &types, &names)?,
            quantifier != SetQuantifier::All,
        );
        if is_distinct {
            recursive =
                self.plan_set_operation(recursive, SetOperator::Except, quantifier, result.clone())?;
        }
        let initial = self.plan_set_operation(
            initial,
            if is_distinct { SetOperator::Except } else { SetOperator::Union },
            quantifier,
            result,
        )?;
        let query =
            RecursiveQuery::try_new(working_name, initial.plan.into(), recursive.plan.into(), is_distinct);
        Ok(NamedPlan::new(LogicalPlan::RecursiveQuery(query.map_err(convert_error)?), names))
    }
}
