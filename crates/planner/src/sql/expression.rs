//! Resolves the names in an expression, and assigns its aggregates and window functions to their queries.

use datafusion::common::{DFSchema, TableReference};
use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast;
use plimsoll_protocol::{ErrorKind, Result, bail, error};

use super::conversion::ExprConverter;
use super::from::convert_name;
use super::query::Planner;
use super::scope::{
    NamedValue, add_definition, build_qualifier, find_column, find_output, format_case_hint, get_depth,
    is_volatile, list_references, reads_definition,
};
use super::syntax::normalize_name;
use super::unnest::{build_field_access, list_fields};
use crate::convert_error;
use crate::scalar::unify_default;

impl Planner<'_> {
    /// Plans `expr` for `clause`, which precedes grouping, as an expression of an operator over `inputs`.
    pub fn plan_clause(
        &mut self,
        clause: &'static str,
        expr: ast::Expr,
        inputs: &[&DFSchema],
    ) -> Result<Expr> {
        let enclosing_clause = self.get_level().ungrouped_clause.replace(clause);
        let expr = self.plan_expr(expr)?;
        self.get_level().ungrouped_clause = enclosing_clause;
        self.attach_expr(expr, inputs)
    }

    /// Returns `expr` with a reference for each column, aggregate and window function.
    pub fn plan_expr(&mut self, expr: ast::Expr) -> Result<Expr> {
        let reference_count = self.get_level().outer_references.len();
        let converted = ExprConverter::new(self).convert_expr(expr)?;
        // A subquery may yet move to an outer query, inside an aggregate. Attaching it records its references.
        self.get_level().outer_references.truncate(reference_count);
        Ok(converted)
    }

    pub fn reads_own_column(&self, expr: &Expr) -> bool {
        list_references(expr).into_iter().any(|reference| get_depth(reference) == Some(self.get_depth()))
    }

    /// An aggregate belongs to the innermost query whose columns it reads.
    pub fn add_aggregate(&mut self, call: Expr) -> Result<Expr> {
        self.refuse_set_calls(&call, "an aggregate function")?;
        let depth =
            list_references(&call).into_iter().filter_map(get_depth).max().unwrap_or(self.get_depth());
        let level = &mut self.levels[depth];
        if let Some(clause) = level.ungrouped_clause {
            bail!(Grouping, "aggregate functions are not allowed in {clause}");
        }
        if reads_definition(&call, &level.aggregates) || reads_definition(&call, &level.windows) {
            bail!(Grouping, "an aggregate function call cannot contain an aggregate or window function call");
        }
        add_definition(&mut level.aggregates, call, build_qualifier(depth, "aggregate"))
    }

    pub fn add_window(&mut self, mut call: Expr) -> Result<Expr> {
        self.refuse_set_calls(&call, "a window function")?;
        if let Expr::WindowFunction(window) = &mut call
            && let (name @ ("lag" | "lead"), [value, _, default]) =
                (window.fun.name(), &mut window.params.args[..])
        {
            unify_default(value, default, name).map_err(convert_error)?;
        }
        let (qualifier, level) = (build_qualifier(self.get_depth(), "window"), self.get_level());
        if let Some(clause) = level.ungrouped_clause {
            bail!(Windowing, "window functions are not allowed in {clause}");
        }
        if reads_definition(&call, &level.windows) {
            bail!(Windowing, "window function calls cannot be nested");
        }
        add_definition(&mut level.windows, call, qualifier)
    }

    /// Returns the columns of the innermost relation that `name` means.
    pub fn resolve_relation<'s>(&'s self, name: &'s TableReference) -> Result<&'s [NamedValue]> {
        for level in self.levels.iter().rev() {
            let mut matches = level.scopes.iter().flat_map(|scope| scope.find_relations(name));
            match (matches.next(), matches.next()) {
                (None, _) => {}
                (Some(columns), None) => return Ok(columns),
                _ => bail!(AmbiguousAlias, "table reference \"{name}\" is ambiguous"),
            }
        }
        bail!(UndefinedTable, "no FROM clause that is visible here has a table \"{name}\"")
    }

    /// Resolves a column with any qualifiers, followed by any fields. The longest qualifier takes precedence.
    pub fn resolve_path(&self, parts: &[ast::Ident]) -> Result<Expr> {
        let resolve_column =
            |index: usize| self.resolve_qualified_name(&parts[..index], &normalize_name(&parts[index]));
        resolve_column(parts.len() - 1).or_else(|mut first_error| {
            for index in (0..parts.len() - 1).rev() {
                match resolve_column(index) {
                    Ok(record) if list_fields(&record).is_some() => {
                        return Ok(parts[index + 1..]
                            .iter()
                            .fold(record, |record, name| build_field_access(record, &normalize_name(name))));
                    }
                    Err(error)
                        if error.kind == ErrorKind::AmbiguousColumn
                            || index > 0 && error.kind == ErrorKind::UndefinedColumn =>
                    {
                        first_error = error
                    }
                    _ => {}
                }
            }
            Err(first_error)
        })
    }

    fn resolve_qualified_name(&self, qualifier: &[ast::Ident], name: &str) -> Result<Expr> {
        if qualifier.is_empty() {
            return self.resolve_name(name);
        }
        let relation = convert_name(qualifier.to_vec().into())?;
        let columns = self.resolve_relation(&relation)?;
        let column = self.spellings.find_column(columns, name)?;
        column.map(|column| column.value.clone()).ok_or_else(|| {
            error!(
                UndefinedColumn,
                "column {relation}.{name} does not exist{}",
                format_case_hint(columns, name)
            )
        })
    }

    pub fn resolve_name(&self, name: &str) -> Result<Expr> {
        for (depth, level) in self.levels.iter().enumerate().rev() {
            let columns = level.scopes.iter().flat_map(|scope| &scope.columns);
            if let Some(NamedValue { value, .. }) = self.spellings.find_column(columns, name)? {
                if self.levels[depth + 1..].iter().any(|inner| !inner.inputs.is_empty()) {
                    self.outer_names.borrow_mut().insert(name.into());
                }
                return Ok(value.clone());
            }
        }
        for level in self.levels.iter().rev() {
            if let Some(row) = find_column(level.scopes.iter().flat_map(|scope| &scope.whole_rows), name)? {
                return Ok(row.clone());
            }
        }
        // An output name inside an expression is an extension, so it never hides a column.
        let outputs = &self.levels[self.get_depth()].outputs;
        match find_output(outputs, name)?.map(|index| &outputs[index].value) {
            Some(value) if is_volatile(value) => {
                bail!(
                    Unsupported,
                    "volatile output \"{name}\" is not supported in an expression; use a subquery"
                )
            }
            Some(value) => Ok(value.clone()),
            None if self.resolve_relation(&TableReference::bare(name)).is_ok() => {
                bail!(Unsupported, "the whole row of \"{name}\" is not supported as a value; name a column")
            }
            None => {
                let scopes = self.levels.iter().rev().flat_map(|level| &level.scopes);
                let hint = format_case_hint(scopes.flat_map(|scope| &scope.columns).chain(outputs), name);
                bail!(UndefinedColumn, "column \"{name}\" does not exist{hint}")
            }
        }
    }
}
