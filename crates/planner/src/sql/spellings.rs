//! Finds a column by its name, or by another letter case in which SQL can name a table's column or a field of one.
//!
//! Such a column keeps its name through `*`, `unnest`, subqueries and views, so the name identifies it throughout a statement.

use std::collections::{BTreeSet, HashMap};

use datafusion::catalog::MemTable;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use plimsoll_expr::SqlType;
use plimsoll_protocol::expr::is_nested_type;
use plimsoll_protocol::{Result, bail};
use plimsoll_table::list_sql_names;

use super::scope::NamedValue;
use crate::convert_error;
use crate::table::visit_tables;

/// By the name of a column.
#[derive(Default)]
pub struct Spellings(HashMap<String, BTreeSet<String>>);

impl Spellings {
    /// Adds those of the tables that `plan` scans.
    pub fn add_tables(&mut self, plan: &LogicalPlan) -> Result<()> {
        let outcome = visit_tables(plan, |provider| {
            for column in &provider.get_table().get_definition().columns {
                self.add_names(&column.name, column.other_names.iter().cloned());
                if is_nested_type(&column.data_type) {
                    SqlType::from_arrow(&column.data_type).iter().for_each(|nested| self.add_fields(nested));
                }
            }
        });
        outcome.and_then(|()| self.add_memory_tables(plan)).map_err(convert_error)
    }

    /// A small saved result is such a table.
    fn add_memory_tables(&mut self, plan: &LogicalPlan) -> datafusion::common::Result<()> {
        let visit_scan = |node: &LogicalPlan| {
            plimsoll_budget::check_budget();
            if let LogicalPlan::TableScan(scan) = node
                && source_as_provider(&scan.source).is_ok_and(|provider| provider.is::<MemTable>())
            {
                for field in scan.projected_schema.fields() {
                    self.add_names(field.name(), list_sql_names(field.name()));
                    SqlType::from_arrow(field.data_type())
                        .iter()
                        .for_each(|sql_type| self.add_fields(sql_type));
                }
            }
            Ok(TreeNodeRecursion::Continue)
        };
        plan.apply_with_subqueries(visit_scan).map(drop)
    }

    fn add_fields(&mut self, sql_type: &SqlType) {
        plimsoll_budget::check_budget();
        if let SqlType::Struct(fields) = sql_type {
            fields.iter().for_each(|(name, _)| self.add_names(name, list_sql_names(name)));
        }
        sql_type.list_parts().into_iter().for_each(|part| self.add_fields(part));
    }

    fn add_names(&mut self, name: &str, sql_names: impl IntoIterator<Item = String>) {
        for other_name in sql_names.into_iter().filter(|other_name| other_name != name) {
            self.0.entry(name.into()).or_default().insert(other_name);
        }
    }

    fn is_other_name(&self, column_name: &str, name: &str) -> bool {
        self.0.get(column_name).is_some_and(|names| names.contains(name))
    }

    /// Returns those of `columns` that have exactly `name`, or else those that have it in another case, with their indexes.
    pub fn list_matches<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a NamedValue> + Clone,
        name: &str,
    ) -> impl Iterator<Item = (usize, &'a NamedValue)> {
        plimsoll_budget::check_budget();
        let is_exact = self.0.is_empty() || columns.clone().into_iter().any(|column| column.name == name);
        columns.into_iter().enumerate().filter(move |(_, column)| {
            if is_exact { column.name == name } else { self.is_other_name(&column.name, name) }
        })
    }

    /// Returns the only one of `columns` that `name` means.
    pub fn find_column<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a NamedValue> + Clone,
        name: &str,
    ) -> Result<Option<&'a NamedValue>> {
        let mut matches = self.list_matches(columns, name).map(|(_, column)| column);
        match (matches.next(), matches.next()) {
            (first, None) => Ok(first),
            _ => bail!(AmbiguousColumn, "column reference \"{name}\" is ambiguous"),
        }
    }

    /// Returns the index of the first of `outputs` that `name` means. Any others must have the same value.
    pub fn find_output(&self, outputs: &[NamedValue], name: &str) -> Result<Option<usize>> {
        let mut matches = self.list_matches(outputs, name);
        let Some((index, first)) = matches.next() else { return Ok(None) };
        if matches.any(|(_, other)| other.value != first.value) {
            bail!(AmbiguousColumn, "\"{name}\" is ambiguous: it names several different output columns");
        }
        Ok(Some(index))
    }

    /// Returns a name of the column `column_name` that one of `other_names` has too.
    pub fn find_common_name<'a, 'b>(
        &'a self,
        column_name: &'a String,
        other_names: impl Iterator<Item = &'b String> + Clone,
    ) -> Option<&'a String> {
        plimsoll_budget::check_budget();
        let mut names = [column_name].into_iter().chain(self.0.get(column_name).into_iter().flatten());
        names.find(|&name| other_names.clone().any(|other| other == name || self.is_other_name(other, name)))
    }
}
