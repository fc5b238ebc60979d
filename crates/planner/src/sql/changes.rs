//! Plans UPDATE, DELETE and MERGE, as a query that has one row for each changed row.
//!
//! The statement arrives as `WITH ... SELECT NULL, expressions FROM source WHERE condition`, without its target. The expressions
//! are the conditions of the [`ChangeAction`]s, then their values, and then the list of RETURNING.
//! [`RowOperation`] describes the plan's columns.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::{JoinConstraint, JoinType, NullEquality, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Distinct, DistinctOn, Expr, Join, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{self, SelectItem};
use plimsoll_protocol::result::RowOperation;
use plimsoll_protocol::{Error, Result, bail, error};

use super::from::FromItem;
use super::insertion::{InsertionTarget, is_default_keyword};
use super::query::{NamedPlan, Planner};
use super::scope::{Definition, NamedValue, Scope, build_qualifier, list_references};
use super::syntax::{quote_name, visit_own_exprs};
use crate::convert_error;
use crate::projection::build_projection;
use crate::scalar::{
    assign_value, build_logical_call, build_logical_cast, get_function_name, list_arguments,
};

/// The name by which RETURNING reads the value of `merge_action()`.
const MERGE_ACTION_NAME: &str = "merge_action()";

const QUALIFIER_KIND: &str = "change";

#[derive(Clone)]
pub struct ChangeTarget {
    /// Its last two columns are the hash of a row's file, and the row's position there.
    pub table: Arc<dyn TableProvider>,
    /// The alias, or else the full name.
    pub name: TableReference,
    /// The `n` of each column that is a `varchar(n)`.
    pub max_lengths: Vec<Option<u32>>,
    /// The error of a statement that reads a column of `table`, if the user may not.
    pub read_error: Option<Error>,
    pub clauses: ChangeClauses,
}

#[derive(Clone, Debug)]
pub struct ChangeClauses {
    pub is_merge: bool,
    /// Whether there is a FROM or USING.
    pub has_source: bool,
    /// A row gets the first that applies to it. UPDATE and DELETE have one.
    pub actions: Vec<ChangeAction>,
}

#[derive(Clone, Debug)]
pub struct ChangeAction {
    pub match_kind: MatchKind,
    pub has_condition: bool,
    pub kind: ActionKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MatchKind {
    Matched,
    NotMatchedByTarget,
    NotMatchedBySource,
}

#[derive(Clone, Debug)]
pub enum ActionKind {
    Insert { column_names: Vec<String>, value_count: usize },
    Update(Vec<Assignment>),
    Delete,
    DoNothing,
}

#[derive(Clone, Debug)]
pub enum Assignment {
    Value(String),
    /// `(a, b) = (SELECT ...)`.
    Subquery(Vec<String>),
}

impl ActionKind {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Insert { .. } => "INSERT",
            Self::Update(_) => "UPDATE",
            Self::Delete => "DELETE",
            Self::DoNothing => "DO NOTHING",
        }
    }

    fn writes_row(&self) -> bool {
        matches!(self, Self::Insert { .. } | Self::Update(_))
    }
}

impl ChangeClauses {
    /// If it is false, the plan has none of the table's columns.
    pub fn writes_rows(&self) -> bool {
        self.actions.iter().any(|action| action.kind.writes_row())
    }

    /// Returns the names of the columns that the actions assign.
    pub fn list_column_names(&mut self) -> impl Iterator<Item = &mut String> {
        self.actions.iter_mut().flat_map(|action| match &mut action.kind {
            ActionKind::Insert { column_names, .. } => Vec::from_iter(column_names),
            ActionKind::Update(assignments) => {
                Vec::from_iter(assignments.iter_mut().flat_map(|assignment| match assignment {
                    Assignment::Value(name) => std::slice::from_mut(name),
                    Assignment::Subquery(names) => names,
                }))
            }
            ActionKind::Delete | ActionKind::DoNothing => Vec::new(),
        })
    }

    fn has_match_kind(&self, match_kind: MatchKind) -> bool {
        self.actions.iter().any(|action| action.match_kind == match_kind)
    }
}

struct ChangePlanner<'a, 'b> {
    planner: &'a mut Planner<'b>,
    target: &'a InsertionTarget,
    change: &'a ChangeTarget,
    /// The expressions that are not yet planned.
    items: std::iter::Skip<std::vec::IntoIter<SelectItem>>,
    plan: LogicalPlan,
    target_scope: Scope,
    source_scope: Scope,
    /// References to the hash of the target row's file, and to its position.
    row_id: Vec<Expr>,
    definition_count: usize,
}

impl Planner<'_> {
    pub fn plan_change(
        &mut self,
        query: ast::Query,
        target: &InsertionTarget,
        change: &ChangeTarget,
    ) -> Result<NamedPlan> {
        self.plan_nested(|planner| {
            let ast::SetExpr::Select(select) = *planner.plan_with_clause(query)?.body else {
                bail!(Internal, "the expressions of a change are not in a SELECT")
            };
            let source = planner.plan_from(select.from)?;
            let mut planner = ChangePlanner::new(planner, target, change, select.projection)?;
            let has_source_row = planner.join_source(source, select.selection)?;
            let action_index = planner.choose_action(has_source_row)?;
            let new_values = planner.plan_new_values(&action_index)?;
            planner.plan_outputs(&action_index, new_values)
        })
    }
}

/// Returns whether `plan` computes the action or the new values of each changed row.
pub fn is_change_projection(plan: &LogicalPlan) -> bool {
    matches!(plan, LogicalPlan::Projection(projection) if matches!(projection.expr.last(),
        Some(Expr::Alias(alias)) if alias.relation == Some(build_qualifier(0, QUALIFIER_KIND))))
}

fn build_case(branches: impl IntoIterator<Item = [Expr; 2]>, otherwise: Expr) -> Expr {
    let mut arguments = Vec::from_iter(branches.into_iter().flatten());
    if arguments.is_empty() {
        return otherwise;
    }
    arguments.push(otherwise);
    build_logical_call("case", arguments)
}

fn build_action_test(action_index: &Expr, index: usize) -> Expr {
    build_logical_call("=", vec![action_index.clone(), lit(index as i32)])
}

/// Returns an expression for the one of `values` that has the index of a row's action.
fn select_by_action(action_index: &Expr, mut values: Vec<Expr>, data_type: &DataType) -> Expr {
    let last = values.pop().expect("a statement has an action");
    let others = values.into_iter().enumerate().filter(|(_, value)| *value != last);
    let branches =
        Vec::from_iter(others.map(|(index, value)| [build_action_test(action_index, index), value]));
    build_logical_cast(build_case(branches, last), data_type)
}

impl<'a, 'b> ChangePlanner<'a, 'b> {
    fn new(
        planner: &'a mut Planner<'b>,
        target: &'a InsertionTarget,
        change: &'a ChangeTarget,
        items: Vec<SelectItem>,
    ) -> Result<Self> {
        let scan = match change.table.get_logical_plan() {
            Some(view) => view.into_owned(),
            None => {
                LogicalPlanBuilder::scan(change.name.clone(), provider_as_source(change.table.clone()), None)
                    .and_then(LogicalPlanBuilder::build)
                    .map_err(convert_error)?
            }
        };
        planner.spellings.add_tables(&scan)?;
        let (plan, mut columns) = planner.add_relation(NamedPlan::from_field_names(scan))?;
        let row_id = columns.split_off(columns.len() - 2).into_iter().map(|column| column.value).collect();
        let FromItem { plan, scope } = FromItem::new(plan, columns, Some(change.name.clone()), None)?;
        Ok(Self {
            planner,
            target,
            change,
            items: items.into_iter().skip(1),
            plan,
            target_scope: scope,
            source_scope: Scope::default(),
            row_id,
            definition_count: 0,
        })
    }

    /// Makes the relations visible that a row of `match_kind` has.
    fn set_scope(&mut self, match_kind: MatchKind) -> Result<()> {
        let (target, source) = (self.target_scope.clone(), self.source_scope.clone());
        let (mut scope, rest) = match match_kind {
            MatchKind::Matched if self.change.clauses.is_merge => (source, target),
            MatchKind::Matched => (target, source),
            MatchKind::NotMatchedByTarget => (source, Scope::default()),
            MatchKind::NotMatchedBySource => (target, Scope::default()),
        };
        scope.append(rest)?;
        self.planner.get_level().scopes = vec![scope];
        Ok(())
    }

    fn check_reads<'e>(&self, references: impl IntoIterator<Item = &'e Expr>) -> Result<()> {
        let is_target_column = |reference: &Expr| {
            self.target_scope.columns.iter().any(|column| list_references(&column.value).contains(&reference))
        };
        match &self.change.read_error {
            Some(error) if references.into_iter().any(is_target_column) => Err(error.clone()),
            _ => Ok(()),
        }
    }

    fn plan_expr(&mut self, clause: &'static str, expr: ast::Expr) -> Result<Expr> {
        let expr = self.planner.plan_clause(clause, expr, &[])?;
        self.planner.refuse_set_calls(&expr, clause)?;
        self.check_reads(list_references(&expr)).map(|()| expr)
    }

    fn take_expr(&mut self) -> Result<ast::Expr> {
        match self.items.next() {
            Some(SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) => Ok(expr),
            _ => bail!(Internal, "an action lacks one of its expressions"),
        }
    }

    /// Adds `values` to the plan's columns, so that each is computed once, and returns references to them.
    fn add_columns(&mut self, values: Vec<Expr>) -> Result<Vec<Expr>> {
        let mut exprs = Vec::from_iter(self.plan.schema().columns().into_iter().map(Expr::Column));
        let mut references = Vec::new();
        for value in values {
            self.definition_count += 1;
            let qualifier = build_qualifier(self.planner.get_depth(), QUALIFIER_KIND);
            let definition = Definition::new(value, qualifier, self.definition_count)?;
            exprs.push(self.planner.attach_expr(definition.build_alias(), &[self.plan.schema()])?);
            references.push(definition.reference);
        }
        self.plan = build_projection(exprs, std::mem::take(&mut self.plan).into()).map_err(convert_error)?;
        Ok(references)
    }

    fn add_join(&mut self, right: LogicalPlan, join_type: JoinType, condition: Option<Expr>) -> Result<()> {
        let left = std::mem::take(&mut self.plan);
        let attach = |condition| self.planner.attach_expr(condition, &[left.schema(), right.schema()]);
        let (condition, null_equality) =
            (condition.map(attach).transpose()?, NullEquality::NullEqualsNothing);
        let (left, right) = (Arc::new(left), Arc::new(right));
        let join = Join::try_new(
            left,
            right,
            vec![],
            condition,
            join_type,
            JoinConstraint::On,
            null_equality,
            false,
        );
        self.plan = LogicalPlan::Join(join.map_err(convert_error)?);
        Ok(())
    }

    /// Returns a condition that is true for the rows that have a source row.
    fn join_source(&mut self, source: FromItem, condition: Option<ast::Expr>) -> Result<Expr> {
        let clauses = &self.change.clauses;
        self.source_scope = source.scope;
        self.set_scope(MatchKind::Matched)?;
        let clause = if clauses.is_merge { "JOIN conditions" } else { "WHERE" };
        let condition = condition.map(|condition| self.plan_expr(clause, condition)).transpose()?;
        if !clauses.is_merge {
            return self.select_target_rows(source.plan, condition).map(|()| lit(true));
        }
        let target_plan = std::mem::replace(&mut self.plan, source.plan);
        let keeps_target = clauses.has_match_kind(MatchKind::NotMatchedBySource);
        let has_source_row = match keeps_target {
            true => self.add_columns(vec![lit(true)])?.remove(0).is_not_null(),
            false => lit(true),
        };
        let join_type = match (clauses.has_match_kind(MatchKind::NotMatchedByTarget), keeps_target) {
            (false, false) => JoinType::Inner,
            (true, false) => JoinType::Left,
            (false, true) => JoinType::Right,
            (true, true) => JoinType::Full,
        };
        self.add_join(target_plan, join_type, condition).map(|()| has_source_row)
    }

    /// Applies the WHERE of an UPDATE or DELETE. A target row that several source rows match gets any one of them.
    fn select_target_rows(&mut self, source: LogicalPlan, condition: Option<Expr>) -> Result<()> {
        let has_source = self.change.clauses.has_source;
        if has_source {
            self.add_join(source, JoinType::Inner, None)?;
        }
        if let Some(condition) = condition {
            self.plan = self.planner.add_filter(std::mem::take(&mut self.plan), condition)?;
        }
        if has_source {
            let input = Arc::new(std::mem::take(&mut self.plan));
            let keys = self.row_id.iter().map(|key| self.planner.attach_expr(key.clone(), &[input.schema()]));
            let columns = input.schema().columns().into_iter().map(Expr::Column).collect();
            let distinct = DistinctOn::try_new(keys.collect::<Result<_>>()?, columns, None, input);
            self.plan = LogicalPlan::Distinct(Distinct::On(distinct.map_err(convert_error)?));
        }
        Ok(())
    }

    /// Drops the rows that no action changes, and returns the index of each other row's action.
    fn choose_action(&mut self, has_source_row: Expr) -> Result<Expr> {
        let clauses = &self.change.clauses;
        if !clauses.is_merge {
            return Ok(lit(0));
        }
        let mut branches = Vec::new();
        for (action, index) in clauses.actions.iter().zip(0..) {
            let mut condition = match action.match_kind {
                MatchKind::Matched => self.row_id[1].clone().is_not_null().and(has_source_row.clone()),
                MatchKind::NotMatchedByTarget => self.row_id[1].clone().is_null(),
                MatchKind::NotMatchedBySource => !has_source_row.clone(),
            };
            if action.has_condition {
                self.set_scope(action.match_kind)?;
                let own_condition = self.take_expr()?;
                let own_condition = self.plan_expr("MERGE WHEN conditions", own_condition)?;
                condition = build_case([[!condition, lit(false)], [own_condition, lit(true)]], lit(false));
            }
            branches.push([
                condition,
                lit(if matches!(action.kind, ActionKind::DoNothing) { -1 } else { index }),
            ]);
        }
        let action_index = self.add_columns(vec![build_case(branches, lit(-1))])?.remove(0);
        let has_action = build_logical_call(">=", vec![action_index.clone(), lit(0)]);
        self.plan = self.planner.add_filter(std::mem::take(&mut self.plan), has_action)?;
        Ok(action_index)
    }

    /// Returns a reference to each column's value after a row's action. That of a deleted row is its last one.
    fn plan_new_values(&mut self, action_index: &Expr) -> Result<Vec<Expr>> {
        let fields = self.target.schema.fields();
        let mut alternatives = vec![Vec::new(); fields.len()];
        for (index, action) in self.change.clauses.actions.iter().enumerate() {
            self.set_scope(action.match_kind)?;
            let assigned = match &action.kind {
                ActionKind::Insert { column_names, value_count } => {
                    self.plan_insert(column_names, *value_count)?
                }
                ActionKind::Update(assignments) => {
                    self.plan_update(assignments, build_action_test(action_index, index))?
                }
                ActionKind::Delete | ActionKind::DoNothing => vec![None; fields.len()],
            };
            for (column_index, value) in assigned.into_iter().enumerate() {
                let value = value.unwrap_or_else(|| self.target_scope.columns[column_index].value.clone());
                alternatives[column_index].push(assign_value(value, &fields[column_index])?);
            }
        }
        let columns = alternatives.into_iter().zip(fields);
        self.add_columns(
            columns
                .map(|(values, field)| select_by_action(action_index, values, field.data_type()))
                .collect(),
        )
    }

    fn find_column(&self, name: &str) -> Result<usize> {
        let index = self.target.schema.index_of(name);
        index.map_err(|_| {
            error!(UndefinedColumn, "table \"{}\" has no column \"{name}\"", self.change.name.table())
        })
    }

    fn plan_default(&mut self, column_index: usize) -> Result<Expr> {
        self.plan_expr("DEFAULT", self.target.get_default(self.target.schema.field(column_index)))
    }

    fn plan_next_value(&mut self, clause: &'static str, column_index: usize) -> Result<Expr> {
        match self.take_expr()? {
            expr if is_default_keyword(&expr) => self.plan_default(column_index),
            expr => self.plan_expr(clause, expr),
        }
    }

    /// Returns the value of each column.
    fn plan_insert(&mut self, column_names: &[String], value_count: usize) -> Result<Vec<Option<Expr>>> {
        let listed_indexes = column_names.iter().map(|name| self.find_column(name)).collect::<Result<_>>()?;
        let mut values = vec![None; self.target.schema.fields().len()];
        for index in (InsertionTarget { listed_indexes, ..self.target.clone() }).list_indexes(value_count)? {
            if values[index].replace(self.plan_next_value("VALUES", index)?).is_some() {
                bail!(
                    DuplicateColumn,
                    "column \"{}\" specified more than once",
                    self.target.schema.field(index).name()
                );
            }
        }
        for (index, value) in values.iter_mut().enumerate().filter(|(_, value)| value.is_none()) {
            *value = Some(self.plan_default(index)?);
        }
        Ok(values)
    }

    /// Returns the value of each assigned column. `is_chosen` is true for the rows that get this action.
    fn plan_update(&mut self, assignments: &[Assignment], is_chosen: Expr) -> Result<Vec<Option<Expr>>> {
        let mut values = vec![None; self.target.schema.fields().len()];
        for assignment in assignments {
            let (names, assigned) = match assignment {
                Assignment::Value(name) => (
                    std::slice::from_ref(name),
                    vec![self.plan_next_value("UPDATE", self.find_column(name)?)?],
                ),
                Assignment::Subquery(names) => (&names[..], self.join_subquery(is_chosen.clone())?),
            };
            if names.len() != assigned.len() {
                bail!(Syntax, "SET has {} values for {} columns", assigned.len(), names.len());
            }
            for (name, value) in names.iter().zip(assigned) {
                if values[self.find_column(name)?].replace(value).is_some() {
                    bail!(Syntax, "multiple assignments to the same column \"{name}\"");
                }
            }
        }
        Ok(values)
    }

    /// Returns references to the columns of the next expression, which is a subquery. If it has a second row, the
    /// statement changes the target row twice, which has the same SQLSTATE.
    fn join_subquery(&mut self, is_chosen: Expr) -> Result<Vec<Expr>> {
        let ast::Expr::Subquery(query) = self.take_expr()? else {
            bail!(Unsupported, "the source of several columns in SET must be a subquery or a row")
        };
        let subquery = self.planner.plan_query(*query)?;
        self.check_reads(&subquery.outer_references)?;
        let (plan, columns) = self.planner.add_relation(subquery)?;
        self.add_join(plan, JoinType::Left, Some(is_chosen))?;
        Ok(columns.into_iter().map(|column| column.value).collect())
    }

    fn plan_outputs(mut self, action_index: &Expr, new_values: Vec<Expr>) -> Result<NamedPlan> {
        let clauses = &self.change.clauses;
        let mut columns = self.target_scope.columns.clone();
        columns.iter_mut().zip(new_values).for_each(|(column, value)| column.value = value);
        let mut outputs = if clauses.writes_rows() { columns.clone() } else { Vec::new() };
        let operations = clauses.actions.iter().map(|action| {
            lit(if action.kind.writes_row() { RowOperation::Write } else { RowOperation::Delete } as i32)
        });
        let operation = select_by_action(action_index, operations.collect(), &DataType::Int32);
        let values = self.row_id.iter().cloned().chain([operation]).zip(["file", "position", "operation"]);
        outputs.extend(values.map(|(value, name)| NamedValue { name: name.into(), value }));
        outputs.extend(self.plan_returning(action_index, columns)?);
        self.planner.get_level().outputs = outputs;
        let targets = self.planner.plan_targets(vec![], None)?;
        self.planner.apply_targets(self.plan, targets)
    }

    fn plan_returning(
        &mut self,
        action_index: &Expr,
        mut columns: Vec<NamedValue>,
    ) -> Result<Vec<NamedValue>> {
        // The writer removes the spaces past a column's limit, and refuses anything else there.
        for (column, max_length) in columns.iter_mut().zip(&self.change.max_lengths) {
            if let &Some(max_length) = max_length {
                column.value = build_logical_call("left", vec![column.value.clone(), lit(max_length as i32)]);
            }
        }
        let (clauses, name) = (&self.change.clauses, Some(self.change.name.clone()));
        self.target_scope = FromItem::new(LogicalPlan::default(), columns, name, None)?.scope;
        let mut items = Vec::from_iter(&mut self.items);
        if clauses.is_merge {
            let names = clauses.actions.iter().map(|action| lit(action.kind.get_name()));
            let value = select_by_action(action_index, names.collect(), &DataType::Utf8View);
            self.target_scope.whole_rows.push(NamedValue { name: MERGE_ACTION_NAME.into(), value });
            visit_own_exprs(&mut items, replace_merge_action);
        }
        self.set_scope(MatchKind::Matched)?;
        self.planner.get_level().ungrouped_clause = Some("RETURNING");
        let mut outputs = Vec::new();
        for item in items {
            outputs.extend(self.planner.plan_item(item)?);
        }
        outputs.iter().try_for_each(|output| self.planner.refuse_set_calls(&output.value, "RETURNING"))?;
        self.check_reads(outputs.iter().flat_map(|output| list_references(&output.value))).map(|()| outputs)
    }
}

fn replace_merge_action(expr: &mut ast::Expr) {
    if let ast::Expr::Function(call) = expr
        && get_function_name(&call.name).is_some_and(|name| name == "merge_action")
        && list_arguments(call).is_some_and(|arguments| arguments.is_empty())
    {
        *expr = ast::Expr::Identifier(quote_name(MERGE_ACTION_NAME));
    }
}
