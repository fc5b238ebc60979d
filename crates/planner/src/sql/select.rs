//! Plans a SELECT, in the order in which SQL evaluates its clauses.

use std::sync::Arc;

use datafusion::logical_expr::{LogicalPlan, Window};
use datafusion::sql::sqlparser::ast::{self, SelectItem, SelectItemQualifiedWildcardKind};
use plimsoll_protocol::{Result, bail, error};

use super::from::{FromItem, convert_name};
use super::grouping::collect_key_words;
use super::key_forms::KeyForms;
use super::key_identity::has_grouping_sets;
use super::limits::{check_lookup_cost, check_output_count};
use super::query::{NamedPlan, Planner};
use super::scope::{NamedValue, count_references, reads_definition};
use super::syntax::quote_name;
use super::table_modifiers::UNREAD_COLUMNS;
use super::unnest::list_fields;
use crate::convert_error;
use crate::scalar::{ALL_FIELDS, list_arguments};

impl Planner<'_> {
    pub fn plan_select(
        &mut self,
        mut select: ast::Select,
        sort_keys: Vec<ast::OrderByExpr>,
    ) -> Result<NamedPlan> {
        let has_from = !select.from.is_empty();
        let FromItem { mut plan, scope } = self.plan_from(select.from)?;
        self.get_level().scopes.extend(has_from.then_some(scope));
        if let Some(condition) = select.selection {
            let condition = self.plan_clause("WHERE", condition, &[])?;
            plan = self.add_filter(plan, condition)?;
        }
        self.get_level().key_forms = has_grouping_sets(&mut select.group_by).then(KeyForms::default);
        self.get_level().key_words = collect_key_words(&mut select.group_by);
        for item in select.projection {
            plimsoll_budget::check_budget();
            let outputs = self.plan_item(item)?;
            self.get_level().outputs.extend(outputs);
            check_output_count(self.get_level().outputs.len())?;
        }
        let mut having = select.having.map(|condition| self.plan_expr(condition)).transpose()?;
        if having.as_ref().is_some_and(|condition| reads_definition(condition, &self.get_level().windows)) {
            bail!(Windowing, "window functions are not allowed in HAVING");
        }
        let mut qualify = select.qualify.map(|condition| self.plan_expr(condition)).transpose()?;
        let mut targets = self.plan_targets(sort_keys, select.distinct)?;
        let grouping = self.plan_grouping(select.group_by, &mut targets.values, having.is_some())?;
        let mut windows = std::mem::take(&mut self.get_level().windows);
        having
            .iter()
            .chain(&qualify)
            .try_for_each(|condition| self.refuse_set_calls(condition, "HAVING or QUALIFY"))?;
        let mut set_calls = std::mem::take(&mut self.get_level().set_calls);

        if let Some(grouping) = grouping {
            let key_calls = Vec::from_iter(set_calls.extract_if(.., |call| grouping.reads_definition(call)));
            if !key_calls.is_empty() {
                plan = self.expand_arrays(plan, &key_calls)?.0;
            }
            let calls = windows.iter_mut().chain(&mut set_calls).map(|call| &mut call.value);
            for expr in calls.chain(&mut having).chain(&mut qualify) {
                grouping.replace_keys(expr, self.get_level())?;
            }
            plan = self.apply_grouping(plan, &grouping)?;
        }
        if let Some(condition) = having {
            plan = self.add_filter(plan, condition)?;
        }
        if !windows.is_empty() {
            check_lookup_cost(count_references(&windows), plan.schema().fields().len())?;
            let calls = windows.iter().map(|window| self.attach_expr(window.build_alias(), &[plan.schema()]));
            let window = Window::try_new(calls.collect::<Result<_>>()?, Arc::new(plan));
            plan = LogicalPlan::Window(window.map_err(convert_error)?);
        }
        if let Some(condition) = qualify {
            plan = self.add_filter(plan, condition)?;
        }
        if !set_calls.is_empty() {
            // PostgreSQL expands the rows before or after DISTINCT ON, depending on its plan.
            if targets.has_distinct_on() {
                bail!(
                    Unsupported,
                    "a set-returning function is not supported with DISTINCT ON; move it to FROM"
                );
            }
            let position;
            (plan, position) = self.expand_arrays(plan, &set_calls)?;
            if !self.get_level().keeps_ties {
                targets.break_ties(position);
            }
        }
        self.apply_targets(plan, targets)
    }

    /// Returns the output columns of `item`, which [`super::outputs::name_item`] has named.
    pub fn plan_item(&mut self, item: SelectItem) -> Result<Vec<NamedValue>> {
        let (value, name) = match item {
            SelectItem::ExprWithAlias { expr: ast::Expr::Function(call), .. }
                if call.name == vec![quote_name(ALL_FIELDS)].into()
                    && let Some([record]) = list_arguments(&call).as_deref() =>
            {
                let record = self.plan_expr(record.clone())?;
                self.record_expansion(&record, true);
                return list_fields(&record)
                    .ok_or_else(|| error!(WrongObjectType, "the value before .* is not a struct"));
            }
            SelectItem::ExprWithAlias { expr: ast::Expr::Function(call), .. }
                if call.name == vec![quote_name(UNREAD_COLUMNS)].into()
                    && self.get_level().outputs.is_empty()
                    && let Some(arguments) = list_arguments(&call) =>
            {
                return self.list_unread_columns(arguments);
            }
            SelectItem::ExprWithAlias { expr, alias } => {
                (self.plan_expr(expr)?, super::normalize_name(&alias))
            }
            SelectItem::UnnamedExpr(ast::Expr::Subquery(query)) => self.plan_scalar_subquery(*query)?,
            SelectItem::Wildcard(options) => {
                match self.get_level().scopes.first().map(|scope| scope.columns.clone()) {
                    Some(columns) => return self.apply_wildcard_options(columns, options),
                    None => bail!(Syntax, "SELECT * needs a FROM clause"),
                }
            }
            SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options) => {
                let parts = Vec::from_iter(name.0.iter().filter_map(|part| part.as_ident().cloned()));
                let columns = convert_name(name).and_then(|name| Ok(self.resolve_relation(&name)?.to_vec()));
                let columns = columns.or_else(|error| {
                    self.resolve_path(&parts).ok().as_ref().and_then(list_fields).ok_or(error)
                })?;
                return self.apply_wildcard_options(columns, options);
            }
            _ => bail!(Unsupported, "{item} is not supported in a SELECT list"),
        };
        Ok(vec![NamedValue { name, value }])
    }
}
