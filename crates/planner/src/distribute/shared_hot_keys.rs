//! [Hot keys](super::hot_keys) in an exchange that fans out to several consumers.
//!
//! Each consumer applies its own filters and projections to the rows that the senders kept. A join then probes them
//! where they are. Any other consumer sends them on, after reducing them if it can.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::{Expr, Function, Scalar};
use plimsoll_protocol::plan::{
    AggregateFunction, AggregateSpec, Distribution, Node, NodeKind, Output, RowOutput, StageId,
};
use plimsoll_protocol::sharing::{MaskTest, Subscription};

use super::Distributor;
use super::fragment::{Fragment, Layout};
use super::hot_keys::concatenate;
use super::join::{Join, Side};
use crate::relation::{ColumnId, ColumnSet};

fn build_mask_predicate(tests: &[MaskTest]) -> Option<Expr> {
    let terms = tests.iter().map(|&MaskTest { column, bits }| {
        let selected =
            Expr::build_call(Function::SelectBits(bits), vec![Expr::Column(column)], DataType::Int64);
        let expected = Expr::Literal(Scalar::Integer(bits.into()), DataType::Int64);
        Expr::build_call(Function::IsNotDistinctFrom, vec![selected, expected], DataType::Boolean)
    });
    terms.reduce(|left, right| Expr::build_call(Function::And, vec![left, right], DataType::Boolean))
}

/// Returns the node that takes the rows of `subscription` from `source`.
fn select_subscribed_rows(subscription: &Subscription, mut source: Node) -> NodeKind {
    let exclusion = build_mask_predicate(&subscription.excluded)
        .map(|test| Expr::build_call(Function::Not, vec![test], DataType::Boolean));
    for predicate in build_mask_predicate(&subscription.required).into_iter().chain(exclusion) {
        source = Node {
            types: source.types.clone(),
            kind: NodeKind::Filter { input: source.into(), predicate },
            estimated_row_count: 0,
        };
    }
    NodeKind::Project {
        input: source.into(),
        expressions: subscription.columns.iter().copied().map(Expr::Column).collect(),
    }
}

/// Returns the output of `spec` for a group of one row, if expressions can compute it.
fn list_row_states(spec: &AggregateSpec, types: &[DataType]) -> Option<Vec<Expr>> {
    let build_count = |count| Expr::Literal(Scalar::Integer(count), DataType::Int64);
    let states = spec.aggregates.iter().map(|aggregate| {
        let build_call = |function, arguments| {
            Some(Expr::build_call(function, arguments, aggregate.get_output_type(types)))
        };
        match (aggregate.function, aggregate.column.map(Expr::Column)) {
            (_, None) => Some(build_count(1)),
            (AggregateFunction::ExactFloatSum, _) => None,
            (AggregateFunction::Count, Some(value)) => {
                let is_null = Expr::build_call(Function::IsNull, vec![value], DataType::Boolean);
                build_call(Function::Case, vec![is_null, build_count(0), build_count(1)])
            }
            (_, Some(value)) => build_call(Function::Cast, vec![value]),
        }
    });
    spec.keys.iter().map(|&key| Some(Expr::Column(key))).chain(states).collect()
}

impl Distributor<'_> {
    /// Like [`Self::partition`], for rows that then fan out.
    pub(super) fn partition_source(
        &mut self,
        mut fragment: Fragment,
        keys: &[ColumnId],
        width: u32,
    ) -> Fragment {
        if !self.is_skew_costly(&fragment, width) {
            return self.partition(fragment, keys, width);
        }
        fragment.layout.width = width;
        let (positions, columns) = (fragment.layout.list_positions(keys), fragment.layout.columns.clone());
        let mut received = self.exchange(fragment, Distribution::HashExceptHotKeys(positions.clone()), width);
        received.layout.partitioning =
            positions.into_iter().map(|position| columns[position].clone()).collect();
        received
    }

    /// Returns the stage that keeps some of the rows of the fan-out stage `source`.
    pub(super) fn find_hot_key_stage(&self, source: StageId) -> Option<StageId> {
        let NodeKind::Receive(sender) = self.stages[source].root.kind else { return None };
        matches!(
            self.stages[sender].output,
            Output::Exchange { distribution: Distribution::HashExceptHotKeys(_), .. }
        )
        .then_some(sender)
    }

    /// Returns the rows that `fragment` lacks, for which the caller is then responsible.
    pub(super) fn take_hot_rows(&self, fragment: &mut Fragment) -> Option<Fragment> {
        let (sender, mut node) = (fragment.hot_key_stage.take()?, fragment.node.clone());
        let spool = Node {
            kind: NodeKind::ReadSpool(sender),
            types: self.stages[sender].root.types.clone(),
            estimated_row_count: 0,
        };
        let mut current = &mut node;
        loop {
            current.estimated_row_count = 0;
            if let NodeKind::Subscribe(subscription) = &current.kind {
                current.kind = select_subscribed_rows(subscription, spool);
                break;
            }
            current = current.get_inputs_mut().remove(0);
        }
        Some(Fragment {
            node,
            layout: Layout { partitioning: vec![], ..fragment.layout.clone() },
            producers: vec![],
            hot_key_stage: None,
        })
    }

    /// Sends `hot_rows` to the partitions that they have in `fragment`, and appends them.
    pub(super) fn append_hot_rows(&mut self, fragment: Fragment, hot_rows: Fragment) -> Fragment {
        let Layout { partitioning, width, .. } = fragment.layout.clone();
        let keys = partitioning
            .iter()
            .map(|keys| keys.iter().copied().find(|&key| hot_rows.layout.find_position(key).is_some()));
        let Some(keys) = keys.collect::<Option<Vec<_>>>().filter(|keys| !keys.is_empty()) else {
            return concatenate(fragment, hot_rows);
        };
        let mut fragment = concatenate(fragment, self.partition(hot_rows, &keys, width));
        fragment.layout.partitioning = partitioning;
        fragment
    }

    /// Returns input for the merge of the aggregation `spec`, whose output has `columns`.
    pub(super) fn append_hot_groups(
        &mut self,
        fragment: Fragment,
        hot_rows: Fragment,
        spec: &AggregateSpec,
        columns: &[ColumnSet],
    ) -> Fragment {
        let (row_count, states) = (fragment.get_row_count(), list_row_states(spec, &fragment.node.types));
        let aggregate =
            |input| NodeKind::Aggregate { input, spec: AggregateSpec { is_partial: true, ..spec.clone() } };
        let received = fragment.add_node(row_count, |input| match states {
            Some(expressions) => NodeKind::Project { input, expressions },
            None => aggregate(input),
        });
        let [received, hot_groups] = [received, hot_rows.add_node(0.0, aggregate)]
            .map(|rows| rows.set_columns(columns.to_vec(), &self.types));
        self.append_hot_rows(received, hot_groups)
    }

    pub(super) fn restore_hot_rows(&mut self, mut fragment: Fragment) -> Fragment {
        match self.take_hot_rows(&mut fragment) {
            Some(hot_rows) => self.append_hot_rows(fragment, hot_rows),
            None => fragment,
        }
    }

    /// Like [`Join::build_fragment`], for inputs that may lack hot rows.
    pub(super) fn finish_join(&mut self, mut join: Join, required: &ColumnSet, row_count: f64) -> Fragment {
        join.build = self.restore_side(join.build, join.kind.emits_pairs());
        let all_keys = Some(Vec::from_iter(0..join.probe.keys.len()));
        if join.build.rows == RowOutput::None
            && [&join.build, &join.probe]
                .iter()
                .all(|side| side.fragment.layout.match_partitioning(&side.keys) == all_keys)
            && let Some(sender) = join.probe.fragment.hot_key_stage
            && let Some(hot_rows) = self.take_hot_rows(&mut join.probe.fragment)
        {
            return self.join_hot_rows(join, sender, hot_rows, required, row_count);
        }
        join.probe = self.restore_side(join.probe, join.kind.emits_pairs());
        join.build_fragment(required, row_count, &self.types)
    }

    fn restore_side(&mut self, mut side: Side, emits_pairs: bool) -> Side {
        side.hot_rows = self.take_hot_rows(&mut side.fragment);
        self.partition_hot_rows(side, emits_pairs)
    }

    /// Sends [`Side::hot_rows`] to their partitions. Duplicates do not matter on a side of which a join asks only
    /// whether a match exists.
    pub(super) fn partition_hot_rows(&mut self, mut side: Side, emits_pairs: bool) -> Side {
        let Some(mut hot_rows) = side.hot_rows.take() else { return side };
        if !emits_pairs
            && side.rows == RowOutput::None
            && hot_rows.node.types.iter().all(crate::expression::has_identical_equals)
        {
            let spec = AggregateSpec {
                keys: (0..hot_rows.node.types.len()).collect(),
                aggregates: vec![],
                is_partial: true,
            };
            hot_rows = hot_rows.add_node(0.0, |input| NodeKind::Aggregate { input, spec });
        }
        Side { fragment: self.append_hot_rows(side.fragment, hot_rows), ..side }
    }
}
