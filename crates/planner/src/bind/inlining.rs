//! A partial expression that a view, CTE or subquery in FROM outputs is bound where its column is read, as in
//! PostgreSQL. Every guard of the reader then protects it, as if it were written there. One that can only overflow
//! is bound there only by the readers inside CASE, COALESCE or FILTER and, if it has arithmetic, by those above a join.
//!
//! The algebra has no projection, so the reader sees the expression's own inputs. The column's `Map` stays in the
//! relation until pruning finds that nothing reads it.

use std::collections::HashMap;

use arrow::datatypes::{Field, Schema};
use datafusion::common::ToDFSchema;
use datafusion::logical_expr as logical;
use plimsoll_expr::{evaluate_constant, has_fallible_arithmetic, is_deterministic, is_infallible};
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::{Function, Scalar};

use super::protection::is_possible_key;
use super::subquery::has_subquery;
use super::{Binder, Bound, Scope};
use crate::convert_error;
use crate::expression::{build_null, collect_columns, count_nodes, rename_columns};
use crate::guard::{apply_guard, is_partial, split_operands};
use crate::relation::{ColumnId, ColumnMap, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, Relation};
use crate::simplify::simplify_expr;
use crate::sql::{CONVERSION_OPERAND, is_volatile, list_references};

/// The limit on all copies of one definition. Without it, nested views could grow an expression exponentially.
const MAX_INLINED_NODES: usize = 4096;
/// The limit on one copy of a definition that can only overflow.
const MAX_OVERFLOWING_NODES: usize = 128;

pub(super) struct InlinedColumn {
    definition: Expr,
    remaining_copy_count: usize,
    /// Whether even a reference without a guard reads `definition`.
    is_always_inlined: bool,
}

/// Each copy binds its subquery again, and so any guarded references in that.
pub(super) const MAX_INLINED_SUBQUERIES: usize = 16;

/// An output that has or reads a partial subquery. Guarded references read a copy of their own, and pruning removes the first
/// join if nothing else reads it.
pub(super) struct InlinedSubquery {
    expr: logical::Expr,
    scope: Scope,
    /// Those of the relation that `expr` reads.
    input_columns: ColumnSet,
    /// Whether a copy would have the same rows.
    is_repeatable: bool,
}

/// Returns whether `expr` depends only on the columns of `scope`.
fn is_self_contained(expr: &logical::Expr, scope: &Scope) -> bool {
    let is_own = |reference: &logical::Expr| matches!(reference, logical::Expr::OuterReferenceColumn(_, name) if scope.find_column(name).is_some());
    !is_volatile(expr) && list_references(expr).into_iter().all(is_own)
}

/// PostgreSQL computes the outputs of such a query for all its rows.
fn follows_aggregation(relation: &Relation) -> bool {
    match relation.operator {
        Operator::Map(_) | Operator::Filter(_) => follows_aggregation(&relation.inputs[0]),
        _ => matches!(relation.operator, Operator::Aggregate { .. } | Operator::Window { .. }),
    }
}

/// Tests each operand separately, since simplification drops the other operands of a NULL, and evaluation does not.
fn can_fail(expr: &Expr, types: &ColumnTypes) -> bool {
    plimsoll_budget::check_budget();
    let Expr::Call { arguments, .. } = expr else { return false };
    if collect_columns([expr]).is_empty() {
        return evaluate_constant(expr).is_err();
    }
    arguments.iter().any(|argument| can_fail(argument, types))
        || is_partial(&simplify_expr(expr.clone(), types), types)
}

/// Returns columns that are functions of the others that `relation` emits. Reading one could make it fail.
pub(super) fn collect_derived_columns(relation: &Relation, shared: &[Relation]) -> ColumnSet {
    plimsoll_budget::check_budget();
    let inherited = relation.inputs.iter().flat_map(|input| collect_derived_columns(input, shared));
    match &relation.operator {
        Operator::Aggregate { .. } | Operator::Union(_) => ColumnSet::new(),
        Operator::ReadShared { index, columns, .. } => {
            let sources = collect_derived_columns(&shared[*index], shared);
            columns.iter().filter(|(_, source)| sources.contains(source)).map(|pair| pair.0).collect()
        }
        Operator::Map(definitions) => definitions
            .iter()
            .filter(|(_, expr)| is_deterministic(expr))
            .map(|pair| pair.0)
            .chain(inherited)
            .collect(),
        _ => inherited.collect(),
    }
}

impl Binder<'_> {
    /// Records the partial outputs of `item`, which is an item of FROM.
    pub(super) fn inline_partial_outputs(&mut self, item: &Bound) {
        let outputs = item.columns.iter().copied().collect();
        let mut definitions = self.collect_partial_definitions(&item.relation, outputs);
        for &column in &item.columns {
            if let Some(definition) = definitions.remove(&column) {
                let is_always_inlined = is_partial(&definition, &self.types);
                let remaining_copy_count = MAX_INLINED_NODES / count_nodes(&definition);
                self.inlined_columns
                    .insert(column, InlinedColumn { definition, remaining_copy_count, is_always_inlined });
            }
        }
    }

    /// Makes later references to `columns` evaluate their arithmetic themselves, since a join may drop the rows that overflow.
    pub(super) fn inline_arithmetic(&mut self, columns: &[ColumnId]) {
        for column in columns {
            if let Some(inlined) = self.inlined_columns.get_mut(column) {
                // Work on a string would be repeated for each pair of the join.
                let mut inputs = collect_columns([&inlined.definition]).into_iter();
                inlined.is_always_inlined |= has_fallible_arithmetic(&inlined.definition, &self.types)
                    && !inputs.any(|input| plimsoll_page::Strings::is_string_type(&self.types[input]));
            }
        }
    }

    /// Undoes [`Self::inline_arithmetic`] for a grouping, which could not precede the join if its arguments could fail.
    pub(super) fn stop_inlining_arithmetic(&mut self, columns: &[ColumnId]) {
        for column in columns {
            if let Some(inlined) = self.inlined_columns.get_mut(column) {
                inlined.is_always_inlined = is_partial(&inlined.definition, &self.types);
            }
        }
    }

    /// Binds the `exprs` of a projection, and records those that have a partial subquery.
    pub(super) fn bind_outputs(
        &mut self,
        exprs: &[logical::Expr],
        scope: &Scope,
        input: &mut Relation,
    ) -> Result<Vec<ColumnId>> {
        let is_candidate = |binder: &Self, expr: &logical::Expr| {
            has_subquery(expr) || binder.reads_inlined_subquery(expr, scope)
        };
        let input_columns = (exprs.iter().any(|expr| is_candidate(self, expr))
            && !follows_aggregation(input))
        .then(|| input.collect_columns());
        self.join_subquery_copies(exprs, scope, input)?;
        let (mut values, mut inlined_indexes) = (Vec::new(), Vec::new());
        for (index, expr) in exprs.iter().enumerate() {
            let (partial_count, unrepeatable_count) =
                (self.partial_subquery_count, self.unrepeatable_subquery_count);
            values.push(self.bind_output(expr, scope, input)?);
            if input_columns.is_some()
                && (self.partial_subquery_count > partial_count || self.reads_inlined_subquery(expr, scope))
                && is_self_contained(expr, scope)
            {
                inlined_indexes.push((index, self.unrepeatable_subquery_count == unrepeatable_count));
            }
        }
        self.protect_outputs(&values, input);
        let columns = self.types.compute_columns(input, values);
        // `inline_partial_outputs` finds their definitions again, if the inputs of those reach the reader.
        columns.iter().for_each(|column| _ = self.inlined_columns.remove(column));
        if let Some(input_columns) = input_columns {
            inlined_indexes.retain(|&(index, _)| !input_columns.contains(&columns[index]));
            for (index, is_repeatable) in inlined_indexes.into_iter().take(MAX_INLINED_SUBQUERIES) {
                let (expr, scope, input_columns) =
                    (exprs[index].clone(), scope.clone(), input_columns.clone());
                self.inlined_subqueries.insert(
                    columns[index],
                    InlinedSubquery { expr, scope, input_columns, is_repeatable }.into(),
                );
            }
        }
        Ok(columns)
    }

    fn bind_output(&mut self, expr: &logical::Expr, scope: &Scope, input: &mut Relation) -> Result<Expr> {
        let was_breaking_ties = self.is_breaking_ties;
        self.is_breaking_ties |= self.repeated_outputs.contains(expr);
        let value = self.bind_expr(expr, scope, &mut [input]);
        self.is_breaking_ties = was_breaking_ties;
        value
    }

    pub(super) fn reads_inlined_subquery(&self, expr: &logical::Expr, scope: &Scope) -> bool {
        let is_inlined = |column| self.inlined_subqueries.contains_key(&column);
        if self.inlined_subqueries.is_empty() {
            return false;
        }
        let outer_names = list_references(expr).into_iter().filter_map(|reference| match reference {
            logical::Expr::OuterReferenceColumn(_, name) => Some(name),
            _ => None,
        });
        expr.column_refs()
            .into_iter()
            .chain(outer_names)
            .filter_map(|name| scope.find_column(name))
            .any(is_inlined)
    }

    /// Gives a copy of a view or CTE, whose columns are the values of `renames`, the inlined subqueries of the original.
    pub(super) fn copy_inlined_subqueries(&mut self, renames: &ColumnMap) {
        let rename = |column: &ColumnId| *renames.get(column).unwrap_or(column);
        let copies = self.inlined_subqueries.iter().filter_map(|(column, inlined)| {
            let InlinedSubquery { ref expr, ref scope, ref input_columns, is_repeatable } = **inlined;
            let copy = *renames.get(column)?;
            let scope =
                Scope { schema: scope.schema.clone(), columns: scope.columns.iter().map(rename).collect() };
            let input_columns = input_columns.iter().map(rename).collect();
            Some((copy, InlinedSubquery { expr: expr.clone(), scope, input_columns, is_repeatable }.into()))
        });
        let copies = Vec::from_iter(copies);
        self.inlined_subqueries.extend(copies);
    }

    /// Returns the value of `column` for the rows of `input` that pass the guard, if it is an [`InlinedSubquery`].
    pub(super) fn bind_inlined_subquery(
        &mut self,
        column: ColumnId,
        input: &mut Relation,
    ) -> Result<Option<Expr>> {
        let Some(inlined) = self.inlined_subqueries.get(&column).filter(|_| !self.guard.is_empty()).cloned()
        else {
            return Ok(None);
        };
        let input_columns = input.collect_columns();
        if collect_columns(&self.guard).contains(&column) || !inlined.input_columns.is_subset(&input_columns)
        {
            return Ok(None);
        }
        if let Some(value) = self.find_subquery_copy(column, &input_columns) {
            return Ok(Some(value));
        }
        if let Some(references) = &mut self.reference_guards {
            references.entry(column).or_default().push(self.guard.clone());
            return Ok(Some(Expr::Column(column)));
        }
        if self.remaining_subquery_count == 0 {
            return Ok(None);
        }
        if !inlined.is_repeatable {
            self.unrepeatable_outputs.insert(inlined.expr.clone());
            return Ok(None);
        }
        self.remaining_subquery_count -= 1;
        self.join_subquery_copies(std::slice::from_ref(&inlined.expr), &inlined.scope, input)?;
        self.bind_output(&inlined.expr, &inlined.scope, input).map(Some)
    }

    /// Makes all later references to `columns` read their computed values.
    pub(super) fn stop_inlining(&mut self, columns: &[ColumnId]) {
        for column in columns {
            self.inlined_columns.remove(column);
            self.inlined_subqueries.remove(column);
        }
    }

    fn get_node_limit(&self, definition: &Expr) -> usize {
        if is_partial(definition, &self.types) {
            MAX_INLINED_NODES
        } else if is_infallible(definition, &self.types) {
            0
        } else {
            MAX_OVERFLOWING_NODES
        }
    }

    /// Returns the definitions of the fallible ones among `columns`, over the other columns that `relation` emits.
    fn collect_partial_definitions(
        &self,
        relation: &Relation,
        mut columns: ColumnSet,
    ) -> HashMap<ColumnId, Expr> {
        plimsoll_budget::check_budget();
        match &relation.operator {
            Operator::Map(definitions) if !follows_aggregation(relation) => {
                let is_requested =
                    |(column, expr): &&(_, _)| columns.contains(column) && is_deterministic(expr);
                let requested: Vec<_> = definitions.iter().filter(is_requested).collect();
                columns.extend(collect_columns(requested.iter().map(|(_, expr)| expr)));
                let mut found = self.collect_partial_definitions(&relation.inputs[0], columns);
                for (column, expr) in requested {
                    let definition = expr
                        .replace_columns(&|input| found.get(&input).cloned().unwrap_or(Expr::Column(input)));
                    if count_nodes(&definition) <= self.get_node_limit(&definition) {
                        found.insert(*column, definition);
                    }
                }
                found
            }
            Operator::Join { kind: JoinKind::Full, .. } => HashMap::new(),
            operator @ (Operator::Filter(_) | Operator::Join { .. }) => self
                .collect_partial_definitions(&relation.inputs[0], &columns - &operator.collect_references()),
            Operator::ReadShared { index, columns: pairs, .. } => {
                let renames: ColumnMap = pairs.iter().map(|&(column, source)| (source, column)).collect();
                let sources = pairs.iter().filter(|(column, _)| columns.contains(column)).map(|pair| pair.1);
                let found = self.collect_partial_definitions(&self.shared[*index], sources.collect());
                found.iter().map(|(source, expr)| (renames[source], rename_columns(expr, &renames))).collect()
            }
            _ => HashMap::new(),
        }
    }

    /// Returns the expression for one reference to `column`. With `is_guarded`, the reference is in a subquery that has a guard.
    pub(super) fn read_column(&mut self, column: ColumnId, is_guarded: bool) -> Expr {
        let Some(inlined) = self.inlined_columns.get_mut(&column) else { return Expr::Column(column) };
        if !inlined.is_always_inlined && !self.is_conditional && self.guard.is_empty() && !is_guarded {
            return Expr::Column(column);
        }
        let definition = inlined.definition.clone();
        inlined.remaining_copy_count -= 1;
        if inlined.remaining_copy_count == 0 {
            self.inlined_columns.remove(&column);
        }
        definition
    }

    /// Binds `body`, in which the outer column [`CONVERSION_OPERAND`] stands for `operand`.
    pub(super) fn bind_id_conversion(
        &mut self,
        operand: &logical::Expr,
        body: &logical::Expr,
        scope: &Scope,
        inputs: &mut [&mut Relation],
    ) -> Result<Expr> {
        let mut definition = self.bind_expr(operand, scope, inputs)?;
        // `body` reads it many times.
        if let [input] = inputs
            && matches!(definition, Expr::Call { .. })
        {
            apply_guard(&mut definition, &self.guard, &self.types);
            definition = Expr::Column(self.types.compute_column(input, definition));
        }
        let data_type = definition.get_type(&self.types);
        let column = self.types.add_column(data_type.clone());
        self.inlined_columns.insert(
            column,
            InlinedColumn { definition, remaining_copy_count: usize::MAX, is_always_inlined: true },
        );
        let schema = Schema::new(vec![Field::new(CONVERSION_OPERAND, data_type, true)]);
        self.outer_scopes
            .push(Scope { schema: schema.to_dfschema_ref().map_err(convert_error)?, columns: vec![column] });
        let value = self.bind_expr(body, scope, inputs);
        self.outer_scopes.pop();
        value
    }

    /// Makes the join keys in `conditions`, and all later references, read `columns` and not their definitions.
    /// A key is computed for every row in any case, and join ordering and partitioning recognize only columns.
    pub(super) fn restore_key_columns(&mut self, conditions: &mut [Expr], columns: &[ColumnId]) {
        let keys = conditions.iter_mut().filter(|condition| is_possible_key(condition));
        keys.flat_map(split_operands).for_each(|operand| self.restore_column(operand, columns));
    }

    fn restore_column(&mut self, operand: &mut Expr, columns: &[ColumnId]) {
        let is_source = |column: &&ColumnId| {
            self.inlined_columns.get(column).is_some_and(|inlined| inlined.definition == *operand)
        };
        if matches!(operand, Expr::Call { .. })
            && let Some(&column) = columns.iter().find(is_source)
        {
            self.inlined_columns.remove(&column);
            *operand = Expr::Column(column);
        } else if let Expr::Call { function: Function::Cast, arguments, .. } = operand {
            self.restore_column(&mut arguments[0], columns);
        }
    }

    /// Stops inlining those of `columns` that could fail, or would not be NULL, in a row where an outer join sets all to NULL.
    pub(super) fn retain_strict_definitions(&mut self, columns: &ColumnSet) {
        self.inlined_subqueries.retain(|column, _| !columns.contains(column));
        let types = &self.types;
        let replace = |column| {
            if columns.contains(&column) { build_null(&types[column]) } else { Expr::Column(column) }
        };
        self.inlined_columns.retain(|column, InlinedColumn { definition, .. }| {
            !columns.contains(column) || {
                let extended = definition.replace_columns(&replace);
                !can_fail(&extended, types)
                    && matches!(simplify_expr(extended, types), Expr::Literal(Scalar::Null, _))
            }
        });
    }
}
