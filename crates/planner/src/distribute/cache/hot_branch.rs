//! Plans a region for the rows of its hot keys, which lie on any workers.
//!
//! Only the estimates are special. They make a join broadcast the side that has few such rows, and a grouping reduce its
//! rows before it sends them.

use plimsoll_protocol::cache::plan::CachedInput;

use crate::distribute::Distributor;
use crate::distribute::fragment::{Fragment, Layout};
use crate::optimize::reduce_duplicates;
use crate::relation::{ColumnSet, Expr, Operator, Relation};

/// Returns the part of the stored rows of `input` that have a hot key, and the part that have its most frequent one.
fn estimate_hot_fractions(input: &CachedInput, distinct_count: f64) -> (f64, f64) {
    let stored_count =
        input.coverage.segments.iter().map(|segment| segment.row_count).sum::<u64>().max(1) as f64;
    // A key that is hot only in another input is as frequent as any.
    let mut fractions = vec![1.0 / distinct_count; input.hot_hashes.len()];
    for key in input.coverage.segments.iter().flat_map(|segment| &segment.hot_keys) {
        fractions[input.hot_hashes.partition_point(|&hash| hash < key.hash)] +=
            key.estimated_row_count as f64 / stored_count;
    }
    (fractions.iter().sum(), fractions.into_iter().fold(0.0, f64::max))
}

impl Distributor<'_> {
    /// Returns a fragment with the columns and width of `ordinary`.
    pub(super) fn lower_hot_branch(
        &mut self,
        mut body: Relation,
        required: &ColumnSet,
        ordinary: &Layout,
    ) -> Fragment {
        let estimator = self.estimator.clone();
        self.estimate_hot_rows(&mut body);
        let fragment = self.lower_relation(&body, required);
        let select_column = |columns: &ColumnSet| {
            let column = columns.iter().find(|&&column| fragment.layout.find_position(column).is_some());
            (columns.clone(), Expr::Column(*column.expect("both branches emit the required columns")))
        };
        let outputs = ordinary.columns.iter().map(select_column).collect();
        let fragment = fragment.project(outputs, &self.types);
        let fragment = self.set_width(fragment, ordinary.width);
        self.estimator = estimator;
        fragment
    }

    fn estimate_hot_rows(&mut self, relation: &mut Relation) {
        relation.inputs.iter_mut().for_each(|input| self.estimate_hot_rows(input));
        match &mut relation.operator {
            Operator::ReadShared { .. } => return,
            Operator::Scan(scan) => {
                let branch = self.branch.as_ref().expect("a region is being planned");
                let input = &self.cached_inputs[branch.inputs[&scan.columns[0].0]];
                let keys = Vec::from_iter(input.keys.iter().map(|key| scan.columns[key.column].0));
                let (total, max) =
                    estimate_hot_fractions(input, self.estimator.estimate_group_count(&keys, f64::MAX));
                let fraction = total.min(1.0);
                for key in keys {
                    self.estimator.restrict_to_hot_values(
                        key,
                        input.hot_hashes.len() as f64,
                        fraction,
                        max / total,
                    );
                }
                scan.size.row_count *= fraction;
                relation.row_count = (relation.row_count * fraction).max(1.0);
                return;
            }
            Operator::Join { kind, conditions }
                if !kind.emits_pairs()
                    && !matches!(relation.inputs[1].operator, Operator::ReadShared { .. }) =>
            {
                reduce_duplicates(&mut relation.inputs[1], conditions, &mut self.types, &mut self.estimator)
            }
            _ => {}
        }
        self.estimator.estimate_relation(relation, &self.types).expect("only a scan's estimate does I/O");
    }
}
