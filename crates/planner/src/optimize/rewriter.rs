//! The state of the rewrites that follow join ordering: [`super::eager_aggregation`] and [`super::buckets`].

use crate::cost::CostModel;
use crate::estimate::Estimator;
use crate::relation::{ColumnMap, ColumnSet, ColumnTypes, Expr, Operator, Relation};

pub struct Rewriter<'a> {
    pub types: &'a mut ColumnTypes,
    pub estimator: &'a mut Estimator,
    pub cost_model: &'a CostModel,
    /// The index in `Query::shared` that the first of `spools` will have.
    pub first_index: usize,
    /// Each new shared relation, with the columns that are read from it.
    pub spools: &'a mut Vec<(Relation, ColumnSet)>,
}

impl Rewriter<'_> {
    /// Replaces `relation` by a reader of a new spool, which has those of its columns that are in `required`.
    pub(super) fn spool_relation(&mut self, relation: &mut Relation, required: &ColumnSet) {
        let columns = &relation.collect_columns() & required;
        let operator = Operator::ReadShared {
            index: self.first_index + self.spools.len(),
            columns: columns.iter().map(|&column| (column, column)).collect(),
            is_domain: false,
        };
        let reader = Relation { operator, inputs: vec![], row_count: relation.row_count };
        self.spools.push((std::mem::replace(relation, reader), columns));
    }

    /// Returns a copy of `relation` whose columns have the same estimates, and the new column for each old one.
    pub(super) fn copy_relation(&mut self, relation: &Relation) -> (Relation, ColumnMap) {
        let (copy, renames) = self.types.copy_relation(relation);
        for (&source, &column) in &renames {
            self.estimator.define_column(column, &Expr::Column(source), self.types);
        }
        (copy, renames)
    }
}
