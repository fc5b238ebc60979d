//! Turns a join whose right side reads the left side's columns into an ordinary join.
//!
//! Predicates that can move up to the join become its conditions. If correlation remains, the subquery is
//! evaluated for all parameter values at once (Neumann and Kemper, "Unnesting Arbitrary Queries"): it gains
//! one column for each parameter, every operator treats these as a grouping key, and the join matches them
//! with the outer row. The values come from a predicate `parameter = expression` if there is one, and
//! otherwise from the *domain*, the distinct parameter values of the outer rows that reach the subquery. A partial
//! or volatile expression always gets the domain, so that it is evaluated for exactly the rows that SQL says.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use plimsoll_protocol::Result;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::AggregateFunction;

use super::Binder;
use super::subquery::is_single_row;
use super::window::{add_row_number, limit_groups};
use crate::expression::{
    build_bigint, build_comparison, build_predicate, collect_columns, decode_identity, encode_identity,
    get_call, get_equality, has_identical_equals, is_speculatable, reads_any, reads_only,
};
use crate::guard::{apply_guard, split_operands};
use crate::relation::{ColumnId, ColumnSet, ColumnTypes, Expr, JoinKind, Operator, Relation};

impl Binder<'_> {
    /// Joins `outer` with `subquery`, which may read its columns.
    pub(super) fn join_subquery(
        &mut self,
        outer: &mut Relation,
        kind: JoinKind,
        mut subquery: Relation,
        mut conditions: Vec<Expr>,
    ) -> Result<()> {
        let outer_columns = outer.collect_columns();
        self.delay_partial_predicates(&mut subquery, &outer_columns);
        if subquery.has_only(&Operator::has_deterministic_exprs) {
            pull_predicates(&mut subquery, &outer_columns, &mut conditions, &self.types);
        }
        let inner_columns = subquery.collect_columns();
        for operand in conditions.iter_mut().flat_map(split_operands) {
            if reads_any(operand, &outer_columns) || !reads_any(operand, &inner_columns) {
                apply_guard(operand, &self.guard, &self.types);
            }
        }
        if let Some(mut decorrelator) = Decorrelator::start(self, outer, &mut subquery) {
            let columns = decorrelator.add_parameters(&mut subquery)?;
            conditions.extend(decorrelator.build_conditions(&columns));
        }
        outer.add_join(kind, subquery, conditions);
        Ok(())
    }

    /// Adds to `outer` the columns of `subquery`: any `Map`s over one row of values or aggregates.
    pub(super) fn join_single_row(&mut self, outer: &mut Relation, mut subquery: Relation) -> Result<()> {
        let outer_columns = outer.collect_columns();
        let is_correlated = !subquery.collect_outer_columns().is_disjoint(&outer_columns);
        let is_guarded = !self.guard.is_empty() && ends_with_partial_map(&subquery, &self.types);
        if (is_correlated || is_guarded)
            && let Operator::Map(definitions) = &mut subquery.operator
        {
            definitions.iter_mut().for_each(|(_, expr)| apply_guard(expr, &self.guard, &self.types));
            self.join_single_row(outer, subquery.inputs.swap_remove(0))?;
            outer.add_operator(subquery.operator);
            return Ok(());
        }
        self.skip_if_unreached(outer, &mut subquery)?;
        self.join_protected_row(outer, subquery)
    }

    /// Like [`Self::join_single_row`], for a `subquery` that has been through [`Self::skip_if_unreached`].
    pub(super) fn join_protected_row(&mut self, outer: &mut Relation, mut subquery: Relation) -> Result<()> {
        self.delay_partial_predicates(&mut subquery, &outer.collect_columns());
        if let Some(mut decorrelator) = Decorrelator::start(self, outer, &mut subquery) {
            let columns = decorrelator.group_by_parameters(&mut subquery)?;
            let conditions = decorrelator.build_conditions(&columns);
            self.join_groups(outer, subquery, conditions);
        } else {
            // If no row reaches the subquery, its protection can remove its own row.
            let kind = if is_single_row(&subquery) { JoinKind::Inner } else { JoinKind::Left };
            outer.add_join(kind, subquery, vec![]);
        }
        Ok(())
    }

    /// Joins each row of `outer` with its group in `groups`, or with the aggregates of no rows.
    fn join_groups(&mut self, outer: &mut Relation, mut groups: Relation, conditions: Vec<Expr>) {
        let mut counts = Vec::new();
        if let Operator::Aggregate { aggregates, .. } = &mut groups.operator {
            for (column, aggregate) in aggregates {
                if matches!(aggregate.function, AggregateFunction::Count | AggregateFunction::SumCounts) {
                    let count = std::mem::replace(column, self.types.copy_column(*column));
                    let arguments = vec![Expr::Column(*column), build_bigint(0)];
                    counts.push((
                        count,
                        Expr::build_call(Function::Coalesce, arguments, self.types[count].clone()),
                    ));
                }
            }
        }
        outer.add_join(JoinKind::Left, groups, conditions);
        outer.add_map(counts);
    }
}

/// Whether `relation` ends with deterministic `Map`s, of which one is partial.
fn ends_with_partial_map(relation: &Relation, types: &[DataType]) -> bool {
    matches!(relation.operator, Operator::Map(_))
        && relation.operator.is_deterministic()
        && (relation.operator.has_partial_exprs(types) || ends_with_partial_map(&relation.inputs[0], types))
}

/// Moves to the start of `conditions` the predicates on `outer_columns` that commute with the operators above
/// them, and protect none of those.
fn pull_predicates(
    relation: &mut Relation,
    outer_columns: &ColumnSet,
    conditions: &mut Vec<Expr>,
    types: &[DataType],
) {
    let input_count = match &mut relation.operator {
        Operator::Filter(predicates) | Operator::Join { kind: JoinKind::Inner, conditions: predicates } => {
            conditions
                .splice(..0, predicates.extract_if(.., |predicate| reads_any(predicate, outer_columns)));
            relation.inputs.len()
        }
        Operator::Join { kind: JoinKind::Full, .. } => 0,
        Operator::Map(_) | Operator::Join { .. } => 1,
        operator => usize::from(operator.is_barrier()),
    };
    if !relation.operator.has_partial_exprs(types) {
        for input in &mut relation.inputs[..input_count] {
            pull_predicates(input, outer_columns, conditions, types);
        }
    }
}

/// Parameters are grouped and joined by equality, but `subquery` can tell equal floats or intervals apart. This makes
/// it read those of `outer` from encodings that are equal only for identical values.
fn encode_parameters(subquery: &mut Relation, outer: &mut Relation, types: &mut ColumnTypes) {
    let mut decodings = HashMap::new();
    for &parameter in subquery.collect_outer_columns().intersection(&outer.collect_columns()) {
        let data_type = types[parameter].clone();
        if !has_identical_equals(&data_type) {
            let column = types.compute_column(outer, encode_identity(Expr::Column(parameter), types));
            decodings.insert(parameter, decode_identity(Expr::Column(column), &data_type));
        }
    }
    let decode = |expr: &mut Expr| {
        // An equality of floats gives equal parameters equal results, and may spare the domain.
        let is_float_key =
            |operand: &Expr| matches!(operand, &Expr::Column(column) if types[column].is_floating());
        if !matches!(get_call(expr), Some((Function::Equal, operands)) if operands.iter().all(is_float_key)) {
            *expr = expr
                .replace_columns(&|column| decodings.get(&column).cloned().unwrap_or(Expr::Column(column)));
        }
    };
    // Only these operators read the columns of an outer query.
    subquery.visit_mut(&mut |relation| match &mut relation.operator {
        _ if decodings.is_empty() => {}
        Operator::Filter(exprs) | Operator::Join { conditions: exprs, .. } => {
            exprs.iter_mut().for_each(decode)
        }
        Operator::Map(definitions) => definitions.iter_mut().for_each(|(_, expr)| decode(expr)),
        _ => {}
    });
}

fn match_parameters(function: &Function, left: &[ColumnId], right: &[ColumnId]) -> Vec<Expr> {
    left.iter().zip(right).map(|(&left, &right)| build_comparison(function.clone(), left, right)).collect()
}

/// Whether `operator` is a UNION, or has the form of an INTERSECT or EXCEPT.
fn is_set_operation(operator: &Operator) -> bool {
    match operator {
        Operator::Union(_) => true,
        Operator::Join { kind: JoinKind::Semi | JoinKind::Anti, conditions } => {
            let compares_nulls = |condition| matches!(get_equality(condition), Some((_, _, true)));
            !conditions.is_empty() && conditions.iter().all(compares_nulls)
        }
        _ => false,
    }
}

/// Whether `relation` has a volatile expression outside the right inputs of its joins. Such an input may be an
/// uncorrelated subquery, which is evaluated once.
fn has_volatile_rows(relation: &Relation) -> bool {
    let input_count = if is_set_operation(&relation.operator) { usize::MAX } else { 1 };
    !relation.operator.has_deterministic_exprs()
        || relation.inputs.iter().take(input_count).any(has_volatile_rows)
}

struct Decorrelator<'a, 'b> {
    binder: &'a mut Binder<'b>,
    outer: &'a mut Relation,
    /// The columns of `outer` that the subquery reads.
    parameters: ColumnSet,
    needs_domain: bool,
    has_read_domain: bool,
    /// Whether the relation being rewritten is part of an operand of a correlated set operation.
    is_in_set_operation: bool,
}

impl<'a, 'b> Decorrelator<'a, 'b> {
    /// Returns `None` if `subquery` reads no column of `outer`.
    fn start(binder: &'a mut Binder<'b>, outer: &'a mut Relation, subquery: &mut Relation) -> Option<Self> {
        let outer_columns = outer.collect_columns();
        // An operand such as `CAST(outer.key AS bigint)` becomes a parameter itself.
        subquery.visit_mut(&mut |relation| {
            let Operator::Filter(predicates) = &mut relation.operator else { return };
            for predicate in predicates {
                let Expr::Call { function: Function::Equal, arguments, .. } = predicate else { continue };
                for operand in arguments.iter_mut().filter(|operand| get_call(operand).is_some()) {
                    if reads_only(operand, &outer_columns) && is_speculatable(operand, &binder.types) {
                        *operand = Expr::Column(binder.types.compute_column(outer, operand.clone()));
                    }
                }
            }
        });
        encode_parameters(subquery, outer, &mut binder.types);
        let mut parameters = &subquery.collect_outer_columns() & &outer.collect_columns();
        if parameters.is_empty() {
            return None;
        }
        // Outer rows with equal parameters must not share the values of a volatile function.
        if !subquery.has_only(&Operator::has_deterministic_exprs) {
            let keys = Vec::from_iter(parameters.iter().copied());
            parameters.extend(collect_columns([&add_row_number(outer, &keys, vec![], &mut binder.types)]));
        }
        let needs_domain = !subquery.has_only(&|operator| !operator.has_partial_exprs(&binder.types));
        Some(Self {
            binder,
            outer,
            parameters,
            needs_domain,
            has_read_domain: false,
            is_in_set_operation: false,
        })
    }

    fn build_conditions(&self, columns: &[ColumnId]) -> Vec<Expr> {
        // Without the domain, the subquery has rows only for parameters that are not NULL.
        let function = if self.has_read_domain { Function::IsNotDistinctFrom } else { Function::Equal };
        match_parameters(&function, &Vec::from_iter(self.parameters.iter().copied()), columns)
    }

    fn is_correlated(&self, relation: &Relation) -> bool {
        !relation.collect_outer_columns().is_disjoint(&self.parameters)
    }

    /// An operand of a set operation has volatile values of its own for each outer row, even if only other operands
    /// are correlated. So has a guard.
    fn needs_parameters(&self, relation: &Relation) -> bool {
        let conditions = &self.binder.volatile_conditions;
        self.is_correlated(relation)
            || (self.is_in_set_operation
                || !conditions.is_empty() && !conditions.is_disjoint(&relation.collect_columns()))
                && has_volatile_rows(relation)
    }

    fn read_domain(&mut self) -> Result<(Relation, Vec<ColumnId>)> {
        self.has_read_domain = true;
        let (mut domain, columns) = self.binder.read_reaching_rows(self.outer, &self.parameters)?;
        domain.add_distinct(&columns);
        domain.add_barrier();
        Ok((domain, columns))
    }

    fn replace_parameters(&self, operator: &mut Operator, columns: &[ColumnId]) {
        operator.rename_columns(&self.parameters.iter().copied().zip(columns.iter().copied()).collect());
    }

    /// Rewrites `relation` to emit its rows for every value in the domain, and perhaps for other values.
    /// Returns the column that holds each parameter.
    fn add_parameters(&mut self, relation: &mut Relation) -> Result<Vec<ColumnId>> {
        if !self.needs_parameters(relation) {
            let (domain, columns) = self.read_domain()?;
            relation.add_join(JoinKind::Inner, domain, vec![]);
            return Ok(columns);
        }
        let columns = match &relation.operator {
            Operator::Aggregate { keys, .. } if keys.is_empty() => {
                let keys = self.group_by_parameters(relation)?;
                let (domain, columns) = self.read_domain()?;
                let groups = std::mem::replace(relation, domain);
                self.binder.join_groups(
                    relation,
                    groups,
                    match_parameters(&Function::IsNotDistinctFrom, &columns, &keys),
                );
                return Ok(columns);
            }
            Operator::Aggregate { .. } => return self.group_by_parameters(relation),
            operator if is_set_operation(operator) => return self.add_to_set_operation(relation),
            Operator::Join { .. } => return self.add_to_join(relation),
            _ => match self.derive_parameters(relation) {
                Some(columns) => columns,
                None => self.add_parameters(&mut relation.inputs[0])?,
            },
        };
        self.replace_parameters(&mut relation.operator, &columns);
        match &mut relation.operator {
            Operator::Window { spec, .. } => spec.partition_keys.extend(&columns),
            operator if operator.is_barrier() => {}
            Operator::Limit { order, offset, count } => {
                let (order, offset, count) = (std::mem::take(order), *offset, *count);
                relation.remove_operator();
                limit_groups(relation, &columns, order, offset, count, &mut self.binder.types);
            }
            _ => {}
        }
        Ok(columns)
    }

    /// Takes the parameters from the equalities of a `filter` over uncorrelated input, if it has one for each.
    fn derive_parameters(&mut self, filter: &mut Relation) -> Option<Vec<ColumnId>> {
        if self.needs_domain || self.is_correlated(&filter.inputs[0]) {
            return None;
        }
        let Operator::Filter(predicates) = &mut filter.operator else { return None };
        let types = &mut self.binder.types;
        let find_value = |&parameter: &ColumnId| {
            predicates.iter().enumerate().find_map(|(index, predicate)| {
                let (left, right, false) = get_equality(predicate)? else { return None };
                let value = [(left, right), (right, left)]
                    .into_iter()
                    .find(|pair| *pair.0 == Expr::Column(parameter))?
                    .1;
                let is_usable = collect_columns([value]).is_disjoint(&self.parameters)
                    && value.get_type(types) == types[parameter];
                is_usable.then(|| (index, value.clone()))
            })
        };
        let (indexes, values): (Vec<_>, Vec<_>) =
            self.parameters.iter().map(find_value).collect::<Option<_>>()?;
        let columns = types.compute_columns(&mut filter.inputs[0], values);
        for (index, &column) in indexes.into_iter().zip(&columns) {
            predicates[index] = build_predicate(Function::IsNotNull, [Expr::Column(column)]);
        }
        Some(columns)
    }

    fn group_by_parameters(&mut self, aggregate: &mut Relation) -> Result<Vec<ColumnId>> {
        let columns = self.add_parameters(&mut aggregate.inputs[0])?;
        self.replace_parameters(&mut aggregate.operator, &columns);
        if let Operator::Aggregate { keys, .. } = &mut aggregate.operator {
            *keys = keys.iter().chain(&columns).copied().collect::<ColumnSet>().into_iter().collect();
        }
        Ok(columns)
    }

    fn add_to_join(&mut self, join: &mut Relation) -> Result<Vec<ColumnId>> {
        let Operator::Join { kind, .. } = join.operator else { unreachable!("the caller matched a join") };
        let needs_right = kind == JoinKind::Full
            || self.is_correlated(&join.inputs[1])
            || is_set_operation(&join.operator) && self.needs_parameters(&join.inputs[1]);
        let needs_left = !needs_right || kind != JoinKind::Inner || self.needs_parameters(&join.inputs[0]);
        let mut columns = self.add_parameters(&mut join.inputs[usize::from(!needs_left)])?;
        self.replace_parameters(&mut join.operator, &columns);
        if needs_left && needs_right {
            let right_columns = self.add_parameters(&mut join.inputs[1])?;
            if let Operator::Join { conditions, .. } = &mut join.operator {
                conditions.extend(match_parameters(&Function::IsNotDistinctFrom, &columns, &right_columns));
            }
            if kind == JoinKind::Full {
                let types = &mut self.binder.types;
                let merged = columns.iter().zip(right_columns).map(|(&left, right)| {
                    Expr::build_call(
                        Function::Coalesce,
                        vec![Expr::Column(left), Expr::Column(right)],
                        types[left].clone(),
                    )
                });
                let merged = merged.collect();
                columns = types.compute_columns(join, merged);
            }
        }
        Ok(columns)
    }

    fn add_to_set_operation(&mut self, relation: &mut Relation) -> Result<Vec<ColumnId>> {
        let was_in_set_operation = std::mem::replace(&mut self.is_in_set_operation, true);
        let columns = match relation.operator {
            Operator::Union(_) => self.add_to_union(relation),
            _ => self.add_to_join(relation),
        };
        self.is_in_set_operation = was_in_set_operation;
        columns
    }

    fn add_to_union(&mut self, union: &mut Relation) -> Result<Vec<ColumnId>> {
        let sources =
            union.inputs.iter_mut().map(|input| self.add_parameters(input)).collect::<Result<Vec<_>>>()?;
        let columns: Vec<_> =
            self.parameters.iter().map(|&parameter| self.binder.types.copy_column(parameter)).collect();
        if let Operator::Union(definitions) = &mut union.operator {
            let list_sources = |index: usize| sources.iter().map(|source| source[index]).collect();
            definitions
                .extend(columns.iter().enumerate().map(|(index, &column)| (column, list_sources(index))));
        }
        Ok(columns)
    }
}
