//! A small LIMIT of wide rows: a scan of the first sort key alone finds the values that the result has. A run-time
//! filter of those then spares the second scan the other columns of most rows.

use plimsoll_protocol::Result;

use super::{MIN_ROW_COUNT, Rewriter, join_on_keys};
use crate::expression::{collect_columns, has_identical_equals};
use crate::relation::{JoinKind, Operator, Relation, SortKey};

/// The columns that are scanned twice have at most this part of a row's bytes.
const MAX_RESCANNED_FRACTION: f64 = 0.2;
/// The first sort key has at least this many values for each row of the limit.
const MIN_VALUES_PER_ROW: f64 = 100.0;
const MAX_FORCED_ROW_COUNT: u64 = 100;

impl Rewriter<'_> {
    /// If `relation` only extends a scan, drops rows that are not among its first `row_count` by `key`.
    pub(super) fn filter_by_first_keys(
        &mut self,
        relation: &mut Relation,
        key: SortKey,
        row_count: u64,
    ) -> Result<()> {
        let scan = match &relation.operator {
            Operator::Map(_) => return self.filter_by_first_keys(&mut relation.inputs[0], key, row_count),
            operator @ Operator::Scan(scan) if operator.is_deterministic() => scan,
            _ => return Ok(()),
        };
        let (columns, mut rescanned) = (relation.collect_columns(), collect_columns(&scan.predicates));
        rescanned.insert(key.column);
        let is_faster = relation.row_count >= MIN_ROW_COUNT
            && self.estimator.get_distinct_count(key.column) >= MIN_VALUES_PER_ROW * row_count as f64
            && self.estimator.get_row_bytes(rescanned)
                <= MAX_RESCANNED_FRACTION * self.estimator.get_row_bytes(columns.clone());
        if (is_faster || self.is_forced() && row_count <= MAX_FORCED_ROW_COUNT)
            && columns.contains(&key.column)
            && has_identical_equals(&self.types[key.column])
        {
            let (mut first_keys, renames) = self.copy_relation(relation);
            let column = renames[&key.column];
            self.prune_columns(&mut first_keys, [column].into());
            let order = vec![SortKey { column, ..key }];
            self.add_operator(&mut first_keys, Operator::Limit { order, offset: 0, count: Some(row_count) })?;
            join_on_keys(relation, JoinKind::Semi, first_keys, &[(key.column, column)]);
            self.estimator.estimate_relation(relation, self.types)?;
        }
        Ok(())
    }
}
