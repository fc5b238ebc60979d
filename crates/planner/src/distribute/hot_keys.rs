//! Spreads the rows of keys that would overload one worker.
//!
//! Which keys are hot shows only at run time: `Distribution::HashExceptHotKeys` then leaves their rows in a
//! spool on the sending worker. These plans add a second branch for those rows, whose stages never start if there
//! are none. A union runs its inputs in order, so the spool is complete before it is read.

use plimsoll_protocol::plan::{AggregateSpec, Distribution, Node, NodeKind, RowOutput, StageId};

use super::Distributor;
use super::fragment::{Fragment, Layout};
use super::join::{Join, Side};
use crate::relation::{ColumnId, ColumnSet};

/// On fewer workers, a key with a few percent of the rows does not even double one worker's share. That costs less
/// than partitioning the join's output by the same key again, or than a second exchange of partial groups.
const MIN_SEVERE_SKEW_WIDTH: u32 = 16;
/// With fewer rows for each worker, the further stages cost more than the skew.
const MIN_ROWS_PER_WORKER: f64 = 100_000.0;

/// Rows that stay on the workers of a stage.
struct Spool {
    stage: StageId,
    layout: Layout,
}

impl Distributor<'_> {
    pub(super) fn is_skew_costly(&self, fragment: &Fragment, width: u32) -> bool {
        // All rows of a cached region's hot branch may go to one worker.
        let loaded_count = if self.branch.is_some() { 1 } else { width };
        let is_large = fragment.get_row_count() >= MIN_ROWS_PER_WORKER * f64::from(loaded_count);
        width > 1
            && !self.cost_model.is_minimal
            && (is_large || self.cost_model.forced_distribution.is_some())
    }

    fn read_spool(&self, spool: &Spool) -> Fragment {
        let layout = Layout { is_width_fixed: true, order: vec![], ..spool.layout.clone() };
        Fragment::new(NodeKind::ReadSpool(spool.stage), layout, 0.0, &self.types)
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
        let spool = Spool { stage: received.producers[0], layout };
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
        if width < MIN_SEVERE_SKEW_WIDTH {
            return self.partition(partial, keys, width);
        }
        let (received, spool) = self.partition_except_hot_keys(partial, keys, width);
        let merged = self.partition(self.read_merged_groups(&spool, merge.clone()), keys, width);
        let partitioning = merged.layout.partitioning.clone();
        let mut fragment = concatenate(received, merged);
        fragment.layout.partitioning = partitioning;
        fragment
    }

    /// Whether [`Self::join_with_hot_keys`] is correct for `join`, and worth its stages.
    pub(super) fn needs_hot_key_join(&self, join: &Join, width: u32, required: &ColumnSet) -> bool {
        let (build, probe) = (&join.build, &join.probe);
        // Only the first branch can emit build rows. It must then see some row of every probe key, which
        // holds if distinct keys have distinct hashes.
        let has_distinct_hashes =
            matches!(probe.keys[..], [key] if self.types[key].is_integer()) && !join.nulls_match[0];
        let is_correct = build.rows == RowOutput::None
            || has_distinct_hashes && join.residual.is_empty() && probe.rows == RowOutput::None;
        // Of a cached input, only the rows of hot keys are sent. The senders must hash them as the join does.
        let all_keys = Some(Vec::from_iter(0..probe.keys.len()));
        let hot_rows = probe
            .hot_rows
            .as_ref()
            .filter(|_| probe.fragment.layout.match_partitioning(&probe.keys) == all_keys);
        let layout = &hot_rows.unwrap_or(&probe.fragment).layout;
        let may_reuse_partitioning = probe
            .keys
            .iter()
            .zip(&build.keys)
            .all(|(left, right)| required.contains(left) || required.contains(right));
        is_correct
            && (width >= MIN_SEVERE_SKEW_WIDTH || !may_reuse_partitioning)
            && !probe.keys.is_empty()
            && (hot_rows.is_some() || !probe.is_partitioned())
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
        let (sent, resident) = match join.probe.hot_rows.take() {
            Some(hot_rows) => (hot_rows, Some(join.probe.fragment)),
            None => (join.probe.fragment, None),
        };
        let (received, spool) = self.partition_except_hot_keys(sent, &join.probe.keys, width);
        join.probe.fragment = resident.into_iter().fold(received, concatenate);
        join.build.fragment = self.partition(join.build.fragment, &join.build.keys, width);
        if !join.kind.emits_pairs() && join.probe.rows == RowOutput::None {
            return join.build_fragment(required, row_count, &self.types);
        }
        self.join_hot_rows(join, spool.stage, self.read_spool(&spool), required, row_count)
    }

    /// Returns `join`, followed by the join of `hot_probe_rows`, which `sender` has kept back from it.
    pub(super) fn join_hot_rows(
        &mut self,
        join: Join,
        sender: StageId,
        hot_probe_rows: Fragment,
        required: &ColumnSet,
        row_count: f64,
    ) -> Fragment {
        let (layout, width) = (
            Layout { is_width_fixed: true, ..join.build.fragment.layout.clone() },
            hot_probe_rows.layout.width,
        );
        let hot_rows = Fragment::new(NodeKind::ReadHotBuildRows(sender), layout, 0.0, &self.types);
        let hot_rows = self.exchange(hot_rows, Distribution::Broadcast, width);
        let second = Join {
            build: Side::new(hot_rows, join.build.keys.clone(), RowOutput::None),
            probe: Side::new(hot_probe_rows, join.probe.keys.clone(), join.probe.rows),
            nulls_match: join.nulls_match.clone(),
            residual: join.residual.clone(),
            member_tests: join.member_tests.clone(),
            estimates: vec![],
            build_position: None,
            ..join
        };
        let mut first = join.build_fragment(required, row_count, &self.types);
        let NodeKind::Join { spec, .. } = &mut first.node.kind else {
            unreachable!("the fragment ends with its join")
        };
        spec.hot_key_stage = Some(sender);
        concatenate(first, second.build_fragment(required, 0.0, &self.types))
    }
}

/// Appends `second`, which has the same columns and width.
pub fn concatenate(first: Fragment, second: Fragment) -> Fragment {
    let layout = Layout {
        is_width_fixed: first.layout.is_width_fixed || second.layout.is_width_fixed,
        partitioning: vec![],
        ..first.layout
    };
    let (types, estimated_row_count) = (first.node.types.clone(), first.node.estimated_row_count);
    let node = Node { kind: NodeKind::Union(vec![first.node, second.node]), types, estimated_row_count };
    Fragment { node, layout, producers: [first.producers, second.producers].concat(), hot_key_stage: None }
}
