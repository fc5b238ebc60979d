//! Plans an expression. DataFusion converts its operators and calls, but sees none of its names or subqueries.

use std::ops::ControlFlow;

use arrow::datatypes::{DataType, Field, IntervalUnit, Schema};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{DFSchema, TableReference};
use datafusion::logical_expr::expr::ScalarFunction;
use datafusion::logical_expr::{Expr, ExprSchemable};
use datafusion::sql::sqlparser::ast::{self, VisitMut, VisitorMut};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};

use super::from::convert_name;
use super::limits::{check_copied_bytes, check_lookup_cost};
use super::query::{Level, Planner};
use super::scope::{
    NamedValue, add_definition, build_qualifier, format_case_hint, get_depth, is_volatile, list_references,
    mark_output, reads_definition,
};
use super::syntax::{convert_to_flow, normalize_name, quote_name};
use super::unnest::{build_field_access, convert_set_call, list_fields};
use crate::convert_error;
use crate::scalar::{
    ARRAY_ELEMENT, build_checked_bpchar, build_logical_call, build_logical_cast, convert_nested_syntax,
    convert_padded_choices, defer_choice_type, has_char_type, is_char_cast, resolve_char_operands,
    resolve_entry_cast, type_array_elements, type_in_list, unify_default, wrap_error,
};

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
    pub fn plan_expr(&mut self, mut expr: ast::Expr) -> Result<Expr> {
        let reference_count = self.get_level().outer_references.len();
        let mut extractor = LeafExtractor { planner: self, leaves: vec![], adjacent_leaf_count: 0 };
        expr.visit(&mut extractor).break_value().map_or(Ok(()), Err)?;
        let leaves = extractor.leaves;
        // A subquery may yet move to an outer query, inside an aggregate. Attaching it records its references.
        self.get_level().outer_references.truncate(reference_count);
        let build_field = |(index, leaf): (usize, &Expr)| {
            Ok(Field::new(index.to_string(), leaf.get_type(&DFSchema::empty())?, true))
        };
        let fields = leaves.iter().enumerate().map(build_field).collect::<Result<Vec<_>, _>>();
        let schema =
            fields.and_then(|fields| DFSchema::try_from(Schema::new(fields))).map_err(convert_error)?;
        let converted =
            self.state.create_logical_expr_from_sql_expr(ast::ExprWithAlias { expr, alias: None }, &schema);
        let mut copied_bytes = 0;
        let mut has_char_operands = schema.fields().iter().any(|field| has_char_type(field.data_type()));
        let complete = |expr| {
            plimsoll_budget::check_budget();
            let expr = self.convert_ids(resolve_entry_cast(expr)?).map_err(wrap_error)?;
            has_char_operands |= is_char_cast(&expr);
            self.record_paired_operands(&expr);
            self.record_ordered_operands(&expr);
            self.record_field_access(&expr);
            let expr = match expr {
                Expr::Column(column) => {
                    let leaf = &leaves[schema.index_of_column(&column)?];
                    copied_bytes += count_text_bytes(leaf);
                    check_copied_bytes(copied_bytes).map_err(wrap_error)?;
                    return Ok(Transformed::yes(leaf.clone()));
                }
                Expr::Alias(alias) => *alias.expr,
                Expr::ScalarFunction(mut call) if is_redundant_cast(&call) => call.args.swap_remove(0),
                Expr::ScalarFunction(ref call) if call.name() == ARRAY_ELEMENT => {
                    self.add_set_call(expr).map_err(wrap_error)?
                }
                Expr::ScalarFunction(call) if call.name() == "add offset" => convert_to_addition(call)?,
                Expr::ScalarFunction(call) if call.name() == "in array" => type_array_elements(call)?,
                Expr::ScalarFunction(ref call) if matches!(call.name(), "is null" | "is not null") => {
                    call.args.iter().for_each(|operand| self.record_expansion(operand, false));
                    expr
                }
                Expr::InList(in_list) => type_in_list(in_list, |element| !self.reads_own_column(element))?,
                Expr::AggregateFunction(ref call) => {
                    check_filter(call.params.filter.as_deref())?;
                    self.add_aggregate(expr).map_err(wrap_error)?
                }
                Expr::WindowFunction(ref call) => {
                    check_filter(call.params.filter.as_deref())?;
                    self.add_window(expr).map_err(wrap_error)?
                }
                _ => expr,
            };
            let expr = if has_char_operands { resolve_char_operands(expr)? } else { expr };
            let (expr, state) = (defer_choice_type(expr), self.state);
            match &mut self.get_level().key_forms {
                Some(forms) => forms.normalize_node(state, expr).map(Transformed::yes),
                None => Ok(Transformed::yes(expr)),
            }
        };
        converted.and_then(|expr| expr.transform_up(complete).data()).map_err(convert_error)
    }

    fn reads_own_column(&self, expr: &Expr) -> bool {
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

    fn add_window(&mut self, mut call: Expr) -> Result<Expr> {
        self.refuse_set_calls(&call, "a window function")?;
        let mut needs_padding_check = false;
        if let Expr::WindowFunction(window) = &mut call
            && let (name @ ("lag" | "lead"), [value, _, default]) =
                (window.fun.name(), &mut window.params.args[..])
        {
            self.record_paired_values([&*value, default]);
            needs_padding_check = convert_padded_choices([value, default]).map_err(convert_error)?;
            unify_default(value, default, name).map_err(convert_error)?;
        }
        let (qualifier, level) = (build_qualifier(self.get_depth(), "window"), self.get_level());
        if let Some(clause) = level.ungrouped_clause {
            bail!(Windowing, "window functions are not allowed in {clause}");
        }
        if reads_definition(&call, &level.windows) {
            bail!(Windowing, "window function calls cannot be nested");
        }
        let reference = add_definition(&mut level.windows, call, qualifier)?;
        Ok(if needs_padding_check { build_checked_bpchar(reference) } else { reference })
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

    /// Returns the column of the current query's FROM clause that `name` means.
    pub fn find_input(&self, name: &str) -> Result<Option<&NamedValue>> {
        let scopes = &self.levels[self.get_depth()].scopes;
        self.spellings.find_column(scopes.iter().flat_map(|scope| &scope.columns), name)
    }

    fn resolve_name(&self, name: &str) -> Result<Expr> {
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
            let rows = level.scopes.iter().flat_map(|scope| &scope.whole_rows);
            if let Some(row) = self.spellings.find_column(rows, name)? {
                return Ok(row.value.clone());
            }
        }
        // An output name inside an expression is an extension, so it never hides a column.
        let level @ Level { outputs, .. } = &self.levels[self.get_depth()];
        match self.spellings.find_output(outputs, name)?.map(|index| (index, &outputs[index].value)) {
            Some((_, value)) if is_volatile(value) => {
                bail!(
                    Unsupported,
                    "volatile output \"{name}\" is not supported in an expression; use a subquery"
                )
            }
            Some((index, value)) if level.needs_output_mark(index) => Ok(mark_output(value.clone(), index)),
            Some((_, value)) => Ok(value.clone()),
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

/// DataFusion would cast the `condition` of FILTER to boolean.
fn check_filter(condition: Option<&Expr>) -> datafusion::common::Result<()> {
    let Some(condition) = condition else { return Ok(()) };
    match condition.get_type(&DFSchema::empty())? {
        DataType::Boolean | DataType::Null | DataType::Utf8 => Ok(()),
        other => Err(wrap_error(error!(
            TypeMismatch,
            "argument of FILTER must be type boolean, not type {}",
            plimsoll_expr::get_type_name(&other)
        ))),
    }
}

/// Whether `call` casts a column to its own type. PostgreSQL drops such a cast, so both are one grouping key.
fn is_redundant_cast(call: &ScalarFunction) -> bool {
    if let ("promote date", [value]) = (call.name(), &call.args[..]) {
        return !matches!(value.get_type(&DFSchema::empty()), Ok(DataType::Date32));
    }
    let ("cast", [Expr::OuterReferenceColumn(field, _), Expr::Literal(target, _)]) =
        (call.name(), &call.args[..])
    else {
        return false;
    };
    target.try_as_str().flatten() == Some(&field.data_type().to_string())
}

/// Returns the `+` that a `call` of `date_add` stands for, so that both are one grouping key.
fn convert_to_addition(mut call: ScalarFunction) -> datafusion::common::Result<Expr> {
    let (schema, interval_type) = (DFSchema::empty(), DataType::Interval(IntervalUnit::MonthDayNano));
    let adds_days = Expr::ScalarFunction(call.clone()).get_type(&schema)? == DataType::Date32;
    if !adds_days && call.args[1].get_type(&schema)? != interval_type {
        call.args[1] = build_logical_cast(std::mem::take(&mut call.args[1]), &interval_type);
    }
    Ok(build_logical_call("+", call.args))
}

fn count_text_bytes(expr: &Expr) -> usize {
    let mut byte_count = 0;
    _ = expr.apply(|node| {
        byte_count += node.as_literal().and_then(|value| value.try_as_str()?).map_or(0, str::len);
        Ok(TreeNodeRecursion::Continue)
    });
    byte_count
}

/// Plans the columns and subqueries of an expression, and replaces each by its index in `leaves`.
struct LeafExtractor<'a, 'b> {
    planner: &'a mut Planner<'b>,
    leaves: Vec<Expr>,
    /// The leaves since the last call or operator, at which DataFusion's traversals check the budget.
    adjacent_leaf_count: usize,
}

impl LeafExtractor<'_, '_> {
    fn extract_leaf(&mut self, expr: &mut ast::Expr) -> Result<()> {
        plimsoll_budget::check_budget();
        convert_nested_syntax(expr);
        convert_set_call(expr);
        self.planner.convert_column_label(expr)?;
        let leaf = match expr {
            ast::Expr::BinaryOp { op: ast::BinaryOperator::And, .. } => return Ok(()),
            ast::Expr::BinaryOp { .. } | ast::Expr::Function(_) => {
                self.adjacent_leaf_count = 0;
                return Ok(());
            }
            ast::Expr::Identifier(name) => self.planner.resolve_name(&normalize_name(name))?,
            ast::Expr::CompoundIdentifier(parts) => self.planner.resolve_path(parts)?,
            _ => match self.planner.plan_subquery_expr(expr)? {
                Some(subquery) => subquery,
                None => return Ok(()),
            },
        };
        if matches!(expr, ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)) {
            self.planner.record_name(expr, &leaf);
        }
        self.adjacent_leaf_count += 1;
        check_lookup_cost(self.adjacent_leaf_count, self.planner.get_level().inputs.len())?;
        let index = self.leaves.iter().position(|known| *known == leaf).unwrap_or_else(|| {
            self.leaves.push(leaf);
            self.leaves.len() - 1
        });
        *expr = ast::Expr::Identifier(quote_name(&index.to_string()));
        Ok(())
    }
}

impl VisitorMut for LeafExtractor<'_, '_> {
    type Break = Error;

    fn pre_visit_expr(&mut self, expr: &mut ast::Expr) -> ControlFlow<Error> {
        convert_to_flow(self.extract_leaf(expr))
    }

    fn pre_visit_query(&mut self, _query: &mut ast::Query) -> ControlFlow<Error> {
        ControlFlow::Break(error!(Unsupported, "a subquery is not supported here"))
    }
}
