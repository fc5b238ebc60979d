//! A subquery's condition on the outer row becomes a join above its FROM clause. An item of FROM can compute a partial
//! expression that is not [inlined](super::inlining): a sort key, or an output of UNION ALL. As in PostgreSQL, the
//! condition moves below that expression.

use plimsoll_protocol::Result;

use super::Binder;
use super::inlining::follows_aggregation;
use crate::expression::{collect_columns, count_nodes, is_speculatable, reads_any, rename_columns};
use crate::guard::is_partial;
use crate::relation::{ColumnSet, Expr, Operator, Relation};

/// Substituting definitions can grow a predicate exponentially.
const MAX_PREDICATE_NODES: usize = 256;

/// Returns the columns that the inputs of `operator` must compute for it to emit `required`, once unread ones are pruned.
fn collect_live_inputs(operator: &Operator, required: &ColumnSet) -> ColumnSet {
    match operator {
        Operator::Map(definitions) => {
            let live = definitions.iter().filter(|(column, _)| required.contains(column));
            required | &collect_columns(live.map(|(_, expr)| expr))
        }
        Operator::Union(columns) => {
            let live = columns.iter().filter(|(column, _)| required.contains(column));
            live.flat_map(|(_, sources)| sources).copied().collect()
        }
        _ => operator.collect_input_columns(required),
    }
}

impl Binder<'_> {
    /// Moves the infallible predicates of `subquery` that read `outer_columns`. Its reader needs the columns in `required`.
    pub(super) fn push_correlated_filters(
        &mut self,
        subquery: &mut Relation,
        outer_columns: &ColumnSet,
        required: &ColumnSet,
    ) -> Result<()> {
        let required = collect_live_inputs(&subquery.operator, required);
        for input in &mut subquery.inputs {
            self.push_correlated_filters(input, outer_columns, &required)?;
        }
        if let Relation { operator: Operator::Filter(predicates), inputs, .. } = subquery
            && predicates.iter().any(|predicate| reads_any(predicate, outer_columns))
            && self.computes_partial_column(&inputs[0], &required)
            && inputs[0].has_only(&Operator::has_deterministic_exprs)
        {
            let is_movable = |predicate: &mut Expr| is_speculatable(predicate, &self.types);
            let moved = predicates.extract_if(.., is_movable).collect();
            self.push_filter(&mut inputs[0], moved, &required)?;
        }
        Ok(())
    }

    /// Returns whether one of `required` is a partial expression of an operator that [`Self::push_filter`] can pass.
    fn computes_partial_column(&self, relation: &Relation, required: &ColumnSet) -> bool {
        plimsoll_budget::check_budget();
        match &relation.operator {
            Operator::Map(definitions)
                if definitions
                    .iter()
                    .any(|(column, expr)| required.contains(column) && is_partial(expr, &self.types)) =>
            {
                !follows_aggregation(relation)
            }
            operator @ (Operator::Map(_) | Operator::Filter(_) | Operator::Union(_)) => {
                let required = collect_live_inputs(operator, required);
                relation.inputs.iter().any(|input| self.computes_partial_column(input, &required))
            }
            Operator::ReadShared { index, columns, .. } if self.partial_shared_indexes.contains(index) => {
                let sources =
                    columns.iter().filter(|(column, _)| required.contains(column)).map(|pair| pair.1);
                self.computes_partial_column(&self.shared[*index], &sources.collect())
            }
            _ => false,
        }
    }

    /// Filters `relation` by `predicates`, below its partial expressions for `required` where that is possible.
    fn push_filter(
        &mut self,
        relation: &mut Relation,
        mut predicates: Vec<Expr>,
        required: &ColumnSet,
    ) -> Result<()> {
        if !predicates.is_empty() && self.computes_partial_column(relation, required) {
            self.inline_partial_reader(relation)?;
            let required = collect_live_inputs(&relation.operator, required);
            let Relation { operator, inputs, .. } = relation;
            match operator {
                Operator::Filter(_) => return self.push_filter(&mut inputs[0], predicates, &required),
                Operator::Union(columns) => {
                    return inputs.iter_mut().enumerate().try_for_each(|(index, input)| {
                        let renames =
                            columns.iter().map(|(column, sources)| (*column, sources[index])).collect();
                        let copies = predicates.iter().map(|predicate| rename_columns(predicate, &renames));
                        self.push_filter(input, copies.collect(), &required)
                    });
                }
                Operator::Map(definitions) => {
                    let substitute = |column| {
                        let definition = definitions.iter().find(|(defined, _)| *defined == column);
                        definition.map_or(Expr::Column(column), |(_, expr)| expr.clone())
                    };
                    let mut moved = Vec::new();
                    predicates.retain(|predicate| {
                        let copy = predicate.replace_columns(&substitute);
                        let is_movable =
                            count_nodes(&copy) <= MAX_PREDICATE_NODES && is_speculatable(&copy, &self.types);
                        moved.extend(is_movable.then_some(copy));
                        !is_movable
                    });
                    self.push_filter(&mut inputs[0], moved, &required)?;
                }
                _ => {}
            }
        }
        if !predicates.is_empty() {
            relation.add_filter(predicates);
            // Another condition on the partial expression must not move further down.
            relation.add_barrier();
        }
        Ok(())
    }
}
