//! The other letter cases in which SQL can name a column of a table.
//!
//! Such a column keeps its name through `*`, subqueries and views, so the name identifies it throughout a statement.

use std::collections::{BTreeSet, HashMap};

use datafusion::logical_expr::LogicalPlan;
use plimsoll_protocol::{Result, bail};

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
            let table = provider.get_table();
            for column in
                table.get_definition().columns.iter().filter(|column| !column.other_names.is_empty())
            {
                self.0.entry(column.name.clone()).or_default().extend(column.other_names.iter().cloned());
            }
        });
        outcome.map_err(convert_error)
    }

    fn is_other_name(&self, column: &NamedValue, name: &str) -> bool {
        self.0.get(&column.name).is_some_and(|names| names.contains(name))
    }

    /// Returns the only one of `columns` that has exactly `name`, or else the only one that has it in another case.
    pub fn find_column<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a NamedValue> + Clone,
        name: &str,
    ) -> Result<Option<&'a NamedValue>> {
        plimsoll_budget::check_budget();
        let is_exact = self.0.is_empty() || columns.clone().into_iter().any(|column| column.name == name);
        let mut matches = columns
            .into_iter()
            .filter(|column| if is_exact { column.name == name } else { self.is_other_name(column, name) });
        match (matches.next(), matches.next()) {
            (first, None) => Ok(first),
            _ => bail!(AmbiguousColumn, "column reference \"{name}\" is ambiguous"),
        }
    }

    /// Returns a name of `column` that one of `others` has too.
    pub fn find_common_name<'a>(
        &'a self,
        column: &'a NamedValue,
        others: &[NamedValue],
    ) -> Option<&'a String> {
        let mut names = [&column.name].into_iter().chain(self.0.get(&column.name).into_iter().flatten());
        names.find(|&name| others.iter().any(|other| other.name == *name || self.is_other_name(other, name)))
    }
}
