//! Hash joins: keys and residual, build side, and how the inputs reach the same worker.

use arrow::datatypes::DataType;
use plimsoll_protocol::expr::Function;
use plimsoll_protocol::plan::{Distribution, JoinColumn, JoinKey, JoinSpec, NodeKind, RowOutput};
use plimsoll_protocol::runtime_filter::KeyEstimate;
use plimsoll_protocol::sharing::{JoinSharing, MaskTest};

use super::Distributor;
use super::cache::CachedJoinInput;
use super::fragment::{Fragment, Layout};
use super::hot_keys::concatenate;
use crate::cost::{JoinDistribution, JoinMethod, Size};
use crate::expression::{build_join_keys, build_predicate, collect_columns, has_identical_equals, split_key};
use crate::guard::build_filter_predicate;
use crate::relation::{ColumnId, ColumnSet, Expr, JoinKind};

/// NULL keys all hash to one worker. They are dropped first if they would add this part to its share.
const MAX_NULL_SKEW: f64 = 0.25;

/// A build input that is estimated below this share of the pool gets no position column.
const MIN_SPILLING_POOL_SHARE: f64 = 1.0;

/// One input of a join.
pub struct Side {
    pub fragment: Fragment,
    pub keys: Vec<ColumnId>,
    pub rows: RowOutput,
    /// The cached rows of hot keys, which `fragment` lacks. They are not partitioned.
    pub hot_rows: Option<Fragment>,
}

impl Side {
    pub fn new(fragment: Fragment, keys: Vec<ColumnId>, rows: RowOutput) -> Self {
        Self { fragment, keys, rows, hot_rows: None }
    }

    /// Adds the hot rows where they are.
    fn concatenate_hot_rows(self) -> Self {
        Self::new(self.hot_rows.into_iter().fold(self.fragment, concatenate), self.keys, self.rows)
    }

    pub fn is_partitioned(&self) -> bool {
        self.fragment.layout.match_partitioning(&self.keys).is_some()
    }

    /// Drops the rows whose first key is NULL.
    fn drop_null_keys(self) -> Self {
        let (predicate, row_count) = (
            build_predicate(Function::IsNotNull, [Expr::Column(self.keys[0])]),
            self.fragment.get_row_count(),
        );
        Self { fragment: self.fragment.add_filter(&predicate, row_count), ..self }
    }
}

fn get_row_outputs(kind: JoinKind) -> [RowOutput; 2] {
    match kind {
        JoinKind::Inner => [RowOutput::None, RowOutput::None],
        JoinKind::Left | JoinKind::Anti => [RowOutput::Unmatched, RowOutput::None],
        JoinKind::Full => [RowOutput::Unmatched, RowOutput::Unmatched],
        JoinKind::Semi => [RowOutput::Matched, RowOutput::None],
        JoinKind::Mark(_) => [RowOutput::Marked, RowOutput::None],
    }
}

/// If `condition` is a key of a hash join, returns the hashed values of its left and right input, and whether NULLs match.
pub fn split_join_key(
    condition: &Expr,
    is_left: &impl Fn(ColumnId) -> bool,
    types: &[DataType],
) -> Option<([Expr; 2], bool)> {
    let (left, right, nulls_match) = split_key(condition, is_left)?;
    Some((build_join_keys([left, right], types)?, nulls_match))
}

impl Distributor<'_> {
    pub(super) fn lower_join(
        &mut self,
        inputs: [Fragment; 2],
        mut cached: Vec<CachedJoinInput>,
        kind: JoinKind,
        conditions: &[Expr],
        required: &ColumnSet,
        row_count: f64,
    ) -> Fragment {
        let (mut operands, mut nulls_match, mut residual) = ([vec![], vec![]], vec![], vec![]);
        for condition in conditions {
            match split_join_key(
                condition,
                &|column| inputs[0].layout.find_position(column).is_some(),
                &self.types,
            ) {
                Some((pair, is_null_matched)) => {
                    operands.iter_mut().zip(pair).for_each(|(operands, operand)| operands.push(operand));
                    nulls_match.push(is_null_matched);
                }
                None => residual.push(condition.clone()),
            }
        }
        let kept = required | &collect_columns(&residual);
        let [left, right] = inputs;
        let [left_rows, right_rows] = get_row_outputs(kind);
        let is_cached = [0, 1].map(|side| cached.iter().any(|input| input.side == side));
        let right_cached = cached.pop_if(|input| input.side == 1);
        let mut left = self.compute_keys(left, cached.pop(), &operands[0], &kept, left_rows);
        let mut right = self.compute_keys(right, right_cached, &operands[1], &kept, right_rows);
        let sizes = [&left, &right].map(|side| self.get_size(&side.fragment));
        let has_keys = !nulls_match.is_empty();
        let mut estimates = [[&right, &left], [&left, &right]].map(|sides| {
            self.estimator.estimate_keys(
                sides.map(|side| &side.keys[..]),
                sides.map(|side| side.fragment.get_row_count()),
            )
        });
        let is_in_place = self.is_in_ordinary_branch();
        let method = match [&left, &right].iter().position(|side| side.fragment.layout.is_replicated) {
            Some(build_index) => JoinMethod { build_index, distribution: JoinDistribution::Broadcast },
            None if is_in_place => JoinMethod {
                build_index: usize::from(
                    sizes[0].get_bucket_join_cost(sizes[1]) <= sizes[1].get_bucket_join_cost(sizes[0]),
                ),
                distribution: JoinDistribution::Partitioned,
            },
            None => {
                let is_partitioned = [left.is_partitioned(), right.is_partitioned()];
                let estimate_keys = |build_index: usize| estimates[build_index][0];
                self.cost_model.choose_join_method(kind, has_keys, sizes, is_partitioned, &estimate_keys).0
            }
        };
        let is_broadcast = method.distribution == JoinDistribution::Broadcast;
        for (side, _) in
            [&mut left, &mut right].into_iter().zip(is_cached).filter(|(_, is_cached)| *is_cached)
        {
            match is_broadcast {
                true => side.fragment.layout.partitioning.clear(),
                false => self.fix_owners(&side.fragment),
            }
        }
        let (mut build, probe) = if method.build_index == 0 { (left, right) } else { (right, left) };
        let (build_size, probe_size) = (sizes[method.build_index], sizes[1 - method.build_index]);
        let output_cost = self.cost_model.get_output_cost(Size { row_count, ..probe_size });
        let (cost, width) = if is_in_place && has_keys {
            (probe_size.get_bucket_join_cost(build_size) + output_cost, probe.fragment.layout.width)
        } else if is_cached.contains(&true) && !is_broadcast {
            let width = self.cost_model.shape.worker_count;
            let cost = self.cost_model.get_local_join_cost(
                has_keys,
                build_size,
                probe_size,
                width.into(),
                width.into(),
            );
            (cost + output_cost, width)
        } else {
            let cost =
                self.cost_model.get_local_join_cost(has_keys, build_size, probe_size, 1.0, 1.0) + output_cost;
            (cost, self.cost_model.choose_width(cost, build_size.get_state_bytes()))
        };
        self.add_cost(cost, build_size.get_state_bytes(), if is_broadcast { 1 } else { width });
        let estimates = std::mem::take(&mut estimates[method.build_index]);
        let worker_bytes = build_size.get_state_bytes() / f64::from(if is_broadcast { 1 } else { width });
        let may_spill = worker_bytes > MIN_SPILLING_POOL_SHARE * self.cost_model.shape.pool_bytes as f64
            || self.cost_model.forced_distribution.is_some();
        let build_position = (may_spill
            && has_keys
            && build.rows == RowOutput::None
            && probe_size.row_count > build_size.row_count)
            .then(|| self.add_position_column(&mut build.fragment))
            .flatten();
        let mut join = Join {
            build,
            probe,
            kind,
            nulls_match,
            residual,
            estimates,
            build_position,
            member_tests: self.join_tests.clone(),
            pairs_per_row: row_count / (build_size.row_count + probe_size.row_count).max(1.0),
        };
        [join.build, join.probe] = if is_in_place {
            [join.build, join.probe]
        } else if is_broadcast {
            self.broadcast_build(join.build.concatenate_hot_rows(), join.probe.concatenate_hot_rows(), width)
        } else {
            join.build = self.partition_hot_rows(join.build, kind.emits_pairs());
            if self.needs_hot_key_join(&join, width, required) {
                return self.join_with_hot_keys(join, width, required, row_count);
            }
            let probe = self.partition_hot_rows(join.probe, kind.emits_pairs());
            self.partition_sides([join.build, probe], &join.nulls_match, width)
        };
        self.finish_join(join, required, row_count)
    }

    fn compute_keys(
        &mut self,
        fragment: Fragment,
        cached: Option<CachedJoinInput>,
        operands: &[Expr],
        kept: &ColumnSet,
        rows: RowOutput,
    ) -> Side {
        let mut definitions = Vec::new();
        let define = |operand: &Expr| {
            if let Expr::Column(column) = operand {
                return *column;
            }
            let column = self.types.add_column(operand.get_type(&self.types));
            self.estimator.define_column(column, operand, &self.types);
            definitions.push((column, operand.clone()));
            column
        };
        let keys: Vec<_> = operands.iter().map(define).collect();
        let kept = kept.iter().chain(&keys).copied().collect();
        let extend = |fragment: Fragment| fragment.extend(&kept, &definitions, &self.types);
        let mut side = Side::new(extend(fragment), keys, rows);
        if let Some(CachedJoinInput { key_indexes, hot_rows, .. }) = cached {
            let layout = &mut side.fragment.layout;
            let positions = key_indexes.into_iter().map(|index| layout.get_position(side.keys[index]));
            layout.partitioning = positions.map(|position| layout.columns[position].clone()).collect();
            side.hot_rows = hot_rows.map(extend);
        }
        side
    }

    fn broadcast_build(&mut self, mut build: Side, mut probe: Side, width: u32) -> [Side; 2] {
        if build.fragment.layout.is_replicated {
            probe.fragment = self.set_width(probe.fragment, build.fragment.layout.width);
            return [build, probe];
        }
        if probe.fragment.layout.width * 4 <= width {
            probe.fragment = self.exchange(probe.fragment, Distribution::Any, width);
        }
        if probe.fragment.layout.width == 1 {
            build.fragment = self.gather(build.fragment);
            probe.fragment = self.gather(probe.fragment);
        } else {
            build.fragment =
                self.exchange(build.fragment, Distribution::Broadcast, probe.fragment.layout.width);
        }
        [build, probe]
    }

    /// Co-partitions `sides`, leaving the larger one in place if it is already partitioned by some keys.
    fn partition_sides(&mut self, sides: [Side; 2], nulls_match: &[bool], mut width: u32) -> [Side; 2] {
        let is_reusable = |side: &&Side| {
            let layout = &side.fragment.layout;
            side.is_partitioned() && (!layout.is_width_fixed || layout.width * 2 >= width)
        };
        let anchor =
            sides.iter().filter(is_reusable).max_by_key(|side| side.fragment.node.estimated_row_count);
        let indexes = anchor.and_then(|side| side.fragment.layout.match_partitioning(&side.keys));
        if let Some(layout) = anchor.map(|side| &side.fragment.layout) {
            width = if layout.is_width_fixed { layout.width } else { width.max(layout.width) };
        }
        let indexes = indexes.unwrap_or_else(|| (0..nulls_match.len()).collect());
        sides.map(|mut side| {
            let layout = &mut side.fragment.layout;
            if layout.match_partitioning(&side.keys).as_ref() == Some(&indexes)
                && width > 1
                && (!layout.is_width_fixed || layout.width == width)
            {
                layout.width = width;
                return side;
            }
            let keys: Vec<_> = indexes.iter().map(|&index| side.keys[index]).collect();
            if let ([key], [false]) = (&side.keys[..], nulls_match)
                && matches!(side.rows, RowOutput::None | RowOutput::Matched)
                && self.estimator.get_null_fraction(*key) * f64::from(width - 1) > MAX_NULL_SKEW
            {
                side = side.drop_null_keys();
            }
            Side { fragment: self.partition(side.fragment, &keys, width), ..side }
        })
    }
}

/// A join whose inputs are in one stage.
pub struct Join {
    pub build: Side,
    pub probe: Side,
    pub kind: JoinKind,
    pub nulls_match: Vec<bool>,
    pub residual: Vec<Expr>,
    pub estimates: Vec<KeyEstimate>,
    /// See [`JoinSpec::build_position_column`].
    pub build_position: Option<ColumnId>,
    /// By member. It is empty unless the join is shared.
    pub member_tests: Vec<Vec<MaskTest<ColumnId>>>,
    /// See [`JoinSharing::estimated_pairs_per_row`].
    pub pairs_per_row: f64,
}

impl Join {
    pub fn build_fragment(self, required: &ColumnSet, row_count: f64, types: &[DataType]) -> Fragment {
        let (build, probe) = (&self.build.fragment.layout, &self.probe.fragment.layout);
        let keys = self.probe.keys.iter().zip(&self.build.keys).zip(&self.nulls_match).map(
            |((&probe_key, &build_key), &nulls_match)| JoinKey {
                probe_column: probe.get_position(probe_key),
                build_column: build.get_position(build_key),
                nulls_match,
            },
        );
        let keys: Vec<_> = keys.collect();
        let pair =
            Layout { columns: [probe.columns.as_slice(), &build.columns].concat(), ..Layout::default() };
        let residual = (!self.residual.is_empty())
            .then(|| pair.resolve_expr(&build_filter_predicate(&self.residual, types)));
        let (columns, output) = self.list_outputs(&keys, required, types).into_iter().unzip();
        let layout = Layout {
            columns,
            width: probe.width,
            is_width_fixed: probe.is_width_fixed || build.is_width_fixed,
            partitioning: self.derive_partitioning(),
            ..Layout::default()
        };
        let spec = JoinSpec {
            sharing: (!self.member_tests.is_empty()).then(|| self.build_sharing().into()),
            keys,
            residual,
            emits_pairs: self.kind.emits_pairs(),
            probe_rows: self.probe.rows,
            build_rows: self.build.rows,
            output,
            estimates: self.estimates,
            hot_key_stage: None,
            build_position_column: self.build_position.map(|column| build.get_position(column)),
        };
        let (build, probe) = (self.build.fragment, self.probe.fragment);
        let kind = NodeKind::Join { build: Box::new(build.node), probe: Box::new(probe.node), spec };
        Fragment {
            producers: [build.producers, probe.producers].concat(),
            ..Fragment::new(kind, layout, row_count, types)
        }
    }

    fn build_sharing(&self) -> JoinSharing {
        let (mut mask_columns, mut required_bits) = ([None; 2], vec![[0; 2]; self.member_tests.len()]);
        for (tests, bits) in self.member_tests.iter().zip(&mut required_bits) {
            for (index, side) in [&self.probe, &self.build].into_iter().enumerate() {
                for test in tests {
                    if let column @ Some(_) = side.fragment.layout.find_position(test.column) {
                        (mask_columns[index], bits[index]) = (column, test.bits);
                    }
                }
            }
        }
        JoinSharing { mask_columns, required_bits, estimated_pairs_per_row: self.pairs_per_row }
    }

    fn list_outputs(
        &self,
        keys: &[JoinKey],
        required: &ColumnSet,
        types: &[DataType],
    ) -> Vec<(ColumnSet, JoinColumn)> {
        let [mut probe, mut build] =
            [&self.probe, &self.build].map(|side| side.fragment.layout.columns.clone());
        // An inner join emits two equal keys as one column.
        for (key, &column) in keys.iter().zip(&self.probe.keys) {
            if self.kind == JoinKind::Inner && has_identical_equals(&types[column]) {
                probe[key.probe_column].append(&mut build[key.build_column]);
            }
        }
        let mark = if let JoinKind::Mark(mark) = self.kind {
            Some((ColumnSet::from([mark]), JoinColumn::Mark))
        } else {
            None
        };
        let outputs = probe
            .into_iter()
            .zip((0..).map(JoinColumn::Probe))
            .chain(build.into_iter().zip((0..).map(JoinColumn::Build)));
        outputs.chain(mark).filter(|(columns, _)| !columns.is_disjoint(required)).collect()
    }

    /// A side that can be NULL-extended no longer tells where a row is.
    fn derive_partitioning(&self) -> Vec<ColumnSet> {
        let [build, probe] = [&self.build, &self.probe].map(|side| side.fragment.layout.partitioning.clone());
        match (self.build.rows, self.probe.rows) {
            (RowOutput::None, RowOutput::None) => {
                let add_equal_keys = |mut columns: ColumnSet| {
                    for (&build_key, &probe_key) in self.build.keys.iter().zip(&self.probe.keys) {
                        let layout = &self.build.fragment.layout;
                        if columns.contains(&probe_key) {
                            columns.extend(&layout.columns[layout.get_position(build_key)]);
                        }
                    }
                    columns
                };
                probe.into_iter().map(add_equal_keys).collect()
            }
            (RowOutput::None, _) => probe,
            (_, RowOutput::None) => build,
            _ => vec![],
        }
    }
}
