//! Spreads the rows of keys that would overload one worker of a wide stage.
//!
//! Which keys are hot shows only at run time: `Distribution::HashExceptHotKeys` then leaves their rows in a
//! spool on the sending worker. These plans add a second branch for those rows, which does no work if there
//! are none. A union runs its inputs in order, so the spool is complete before it is read.

use std::collections::BTreeSet;

use plimsoll_protocol::expr::Expr;
use plimsoll_protocol::plan::{
    AggregateSpec, Distribution, Node, NodeKind, Output, RowOutput, ScanId, StageId,
};

use super::Distributor;
use super::fragment::{Fragment, Layout};
use super::join::{Join, Side};
use crate::relation::{ColumnId, ColumnSet, JoinKind};

/// On fewer workers, a key with a few percent of the rows does not even double one worker's share.
const MIN_WIDTH: u32 = 16;
/// With fewer rows for each worker, the further stages cost more than the skew.
const MIN_ROWS_PER_WORKER: f64 = 100_000.0;

/// Rows that stay on the workers of a stage, and can be read more than once.
struct Spool {
    stage: StageId,
    layout: Layout,
    row_count: f64,
}

impl Distributor<'_> {
    pub(super) fn is_skew_costly(&self, fragment: &Fragment, width: u32) -> bool {
        let is_large = fragment.get_row_count() >= MIN_ROWS_PER_WORKER * f64::from(width);
        width >= MIN_WIDTH && (is_large || self.cost_model.forced_distribution.is_some())
    }

    fn read_spool(&self, spool: &Spool) -> Fragment {
        let layout = Layout { is_width_fixed: true, order: vec![], ..spool.layout.clone() };
        Fragment::new(NodeKind::ReadSpool(spool.stage), layout, spool.row_count, &self.types)
    }

    /// Returns the partitioned rows, and the rows of hot keys.
    fn partition_except_hot_keys(
        &mut self,
        fragment: Fragment,
        keys: &[ColumnId],
        width: u32,
    ) -> (Fragment, Spool) {
        let layout = Layout { partitioning: vec![], ..fragment.layout.clone() };
        let received =
            self.exchange(fragment, Distribution::HashExceptHotKeys(layout.list_positions(keys)), width);
        let spool = Spool { stage: received.producers[0], layout, row_count: 0.0 };
        (received, spool)
    }

    fn read_merged_groups(&self, spool: &Spool, spec: AggregateSpec) -> Fragment {
        let spec = AggregateSpec { is_partial: true, ..spec };
        self.read_spool(spool).add_node(0.0, |input| NodeKind::Aggregate { input, spec })
    }

    /// Partitions the output of a partial aggregation, merging the rows of hot groups before they are sent.
    pub(super) fn partition_groups(
        &mut self,
        partial: Fragment,
        merge: &AggregateSpec,
        keys: &[ColumnId],
        width: u32,
    ) -> Fragment {
        let (received, spool) = self.partition_except_hot_keys(partial, keys, width);
        let merged = self.partition(self.read_merged_groups(&spool, merge.clone()), keys, width);
        let partitioning = merged.layout.partitioning.clone();
        let mut fragment = concatenate(received, merged);
        fragment.layout.partitioning = partitioning;
        fragment
    }

    /// Whether [`Self::join_with_hot_keys`] is correct for `join`, and worth its stages.
    pub(super) fn needs_hot_key_join(&self, join: &Join, width: u32) -> bool {
        let (build, probe) = (&join.build, &join.probe);
        // Only the first branch can emit build rows. It must then see some row of every probe key, which
        // holds if distinct keys have distinct hashes.
        let has_distinct_hashes =
            matches!(probe.keys[..], [key] if self.types[key].is_integer()) && !join.nulls_match[0];
        let is_correct = build.rows == RowOutput::None
            || has_distinct_hashes && join.residual.is_empty() && probe.rows == RowOutput::None;
        let layout = &probe.fragment.layout;
        is_correct
            && !probe.keys.is_empty()
            && !probe.is_partitioned()
            && !build.is_partitioned()
            && (layout.width >= width || !layout.is_width_fixed)
            && self.is_skew_costly(&probe.fragment, width.max(layout.width))
    }

    /// Joins the probe rows of hot keys where they are, with a broadcast of the build rows of those keys.
    pub(super) fn join_with_hot_keys(
        &mut self,
        mut join: Join,
        width: u32,
        required: &ColumnSet,
        row_count: f64,
    ) -> Fragment {
        let width = width.max(join.probe.fragment.layout.width);
        join.probe.fragment.layout.width = width;
        if join.build.rows != RowOutput::None {
            // NULL shares its hash with one integer.
            join.probe = join.probe.drop_null_keys();
        }
        let spool;
        (join.probe.fragment, spool) =
            self.partition_except_hot_keys(join.probe.fragment, &join.probe.keys, width);
        let mut second_build = None;
        if join.kind.emits_pairs() || join.probe.rows != RowOutput::None {
            let [first, second] = self.read_twice(join.build.fragment);
            (join.build.fragment, second_build) = (first, Some(second));
        }
        join.build.fragment = self.partition(join.build.fragment, &join.build.keys, width);
        let second = second_build.map(|fragment| {
            let build = Side { fragment, keys: join.build.keys.clone(), rows: RowOutput::Matched };
            let probe = Side {
                fragment: self.read_spool(&spool),
                keys: join.probe.keys.clone(),
                rows: join.probe.rows,
            };
            let build = self.broadcast_hot_rows(build, &spool, &probe.keys, &join.nulls_match);
            Join {
                build,
                probe,
                kind: join.kind,
                nulls_match: join.nulls_match.clone(),
                residual: join.residual.clone(),
                estimates: vec![],
                build_position: None,
            }
        });
        let first = join.build_fragment(required, row_count, &self.types);
        match second {
            Some(second) => concatenate(first, second.build_fragment(required, 0.0, &self.types)),
            None => first,
        }
    }

    /// Sends to all workers of `spool` the rows of `side` that match its `keys`.
    fn broadcast_hot_rows(
        &mut self,
        side: Side,
        spool: &Spool,
        keys: &[ColumnId],
        nulls_match: &[bool],
    ) -> Side {
        let positions = Vec::from_iter(BTreeSet::from_iter(spool.layout.list_positions(keys)));
        let columns = positions.iter().map(|&position| spool.layout.columns[position].clone()).collect();
        let distinct = AggregateSpec { keys: positions, aggregates: vec![], is_partial: true };
        let mut hot_keys = self.read_merged_groups(spool, distinct).set_columns(columns, &self.types);
        // If any key is hot, every sender finds it.
        hot_keys.node.estimated_row_count = spool.layout.width.into();
        let hot_keys = self.exchange(hot_keys, Distribution::Broadcast, side.fragment.layout.width);
        let (side_keys, columns) =
            (side.keys.clone(), ColumnSet::from_iter(side.fragment.layout.list_columns()));
        let build = Side { fragment: hot_keys, keys: keys.to_vec(), rows: RowOutput::None };
        let semi_join = Join {
            build,
            probe: side,
            kind: JoinKind::Semi,
            nulls_match: nulls_match.to_vec(),
            residual: vec![],
            estimates: vec![],
            build_position: None,
        };
        let rows = semi_join.build_fragment(&columns, 0.0, &self.types);
        Side {
            fragment: self.exchange(rows, Distribution::Broadcast, spool.layout.width),
            keys: side_keys,
            rows: RowOutput::None,
        }
    }

    /// Returns two fragments with the rows of `fragment`.
    fn read_twice(&mut self, fragment: Fragment) -> [Fragment; 2] {
        let mut node = fragment.node.clone();
        if self.renumber_scan(&mut node) {
            return [Fragment { node, layout: fragment.layout.clone(), producers: vec![] }, fragment];
        }
        let (layout, row_count) = (fragment.layout.clone(), fragment.get_row_count());
        let spool = Spool { stage: self.add_stage(fragment, Output::Spool), layout, row_count };
        [self.read_spool(&spool), self.read_spool(&spool)]
    }

    /// Gives `node` a scan of its own, if it is a deterministic computation on one scan.
    fn renumber_scan(&mut self, node: &mut Node) -> bool {
        let is_deterministic = |exprs: &[Expr]| exprs.iter().all(plimsoll_expr::is_deterministic);
        match &mut node.kind {
            NodeKind::Project { input, expressions } => {
                is_deterministic(expressions) && self.renumber_scan(input)
            }
            NodeKind::Scan(scan) => {
                let original = std::mem::replace(scan, ScanId::from_index(self.scans.len()));
                self.scans.push(self.scans[original].clone());
                self.tables.push(self.tables[original].clone());
                true
            }
            _ => false,
        }
    }
}

/// Appends `second`, which has the same columns and width.
fn concatenate(first: Fragment, second: Fragment) -> Fragment {
    let layout = Layout {
        is_width_fixed: first.layout.is_width_fixed || second.layout.is_width_fixed,
        partitioning: vec![],
        ..first.layout
    };
    let (types, estimated_row_count) = (first.node.types.clone(), first.node.estimated_row_count);
    let node = Node { kind: NodeKind::Union(vec![first.node, second.node]), types, estimated_row_count };
    Fragment { node, layout, producers: [first.producers, second.producers].concat() }
}
