//! UNION ALL, and the order of its rows for the aggregates and windows that follow their input's order.

use datafusion::logical_expr::Union;
use plimsoll_protocol::Result;

use super::{Binder, Bound};
use crate::expression::{build_bigint, build_null};
use crate::relation::{Expr, Operator, Relation, SortKey};

impl Binder<'_> {
    /// The source order is by operand, and then by each operand's own order. Pruning removes its keys if nothing reads them.
    pub(super) fn bind_union(&mut self, union: &Union) -> Result<Bound> {
        let (mut inputs, mut operand_count) = (Vec::new(), 0);
        for input in &union.inputs {
            let mut bound = self.bind_plan(input)?;
            let columns = self.convert_columns(&mut bound, &union.schema)?;
            let mut order = bound.get_full_order();
            // A chain of unions continues one numbering, so that its keys do not grow with its length.
            match order.first().and_then(|key| self.operand_counts.get(&key.column)) {
                Some(&count) if inputs.is_empty() => operand_count = count,
                _ => {
                    let column = self.types.compute_column(&mut bound.relation, build_bigint(operand_count));
                    order.insert(0, SortKey { column, is_descending: false, nulls_first: false });
                    operand_count += 1;
                }
            }
            inputs.push(Bound { order, ..Bound::new(bound.relation, columns) });
        }
        let keys = self.append_order_columns(&mut inputs);
        let mut bound = self.build_union(inputs);
        let key_columns = bound.columns.split_off(bound.columns.len() - keys.len());
        self.operand_counts.insert(key_columns[0], operand_count);
        bound.source_order =
            keys.into_iter().zip(key_columns).map(|(key, column)| SortKey { column, ..key }).collect();
        Ok(bound)
    }

    /// Returns sort keys that contain the order of each of `inputs`, and appends a column for each to every input.
    /// Inputs share the keys of equal type and direction, and have NULL in those that they do not use.
    fn append_order_columns(&mut self, inputs: &mut [Bound]) -> Vec<SortKey> {
        let mut keys: Vec<(SortKey, Vec<Expr>)> = Vec::new();
        let describe_key = |key: &SortKey| (&self.types[key.column], key.is_descending, key.nulls_first);
        for (input_index, input) in inputs.iter().enumerate() {
            let mut index = 0;
            for key in &input.order {
                plimsoll_budget::check_budget();
                index += keys[index..]
                    .iter()
                    .take_while(|(other, _)| describe_key(other) != describe_key(key))
                    .count();
                if index == keys.len() {
                    keys.push((*key, vec![build_null(&self.types[key.column]); inputs.len()]));
                }
                keys[index].1[input_index] = Expr::Column(key.column);
                index += 1;
            }
        }
        for (input_index, input) in inputs.iter_mut().enumerate() {
            let values = keys.iter().map(|(_, values)| values[input_index].clone()).collect();
            input.columns.extend(self.types.compute_columns(&mut input.relation, values));
        }
        keys.into_iter().map(|(key, _)| key).collect()
    }

    /// Concatenates `inputs`, whose columns have equal types.
    pub(super) fn build_union(&mut self, inputs: Vec<Bound>) -> Bound {
        let columns: Vec<_> =
            inputs[0].columns.iter().map(|&column| self.types.copy_column(column)).collect();
        let sources =
            (0..columns.len()).map(|index| inputs.iter().map(|input| input.columns[index]).collect());
        let operator = Operator::Union(columns.iter().copied().zip(sources).collect());
        Bound::new(Relation::new(operator, inputs.into_iter().map(|input| input.relation).collect()), columns)
    }
}
