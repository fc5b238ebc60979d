//! Plans that read and fill the partition cache.
//!
//! A [region](regions) whose scans the cache covers is planned twice. Its *ordinary branch* runs in place on each range
//! of buckets. Its [hot branch](hot_branch) is a distributed plan like any other, over the rows of the hot keys.
//!
//! Workers claim the ranges while the query runs, so a region's output has no partitioning. Only a [`CachedJoinInput`] may
//! have one, and its ranges then have fixed owners.

mod fill;
mod hot_branch;
mod inputs;
mod regions;

use std::collections::{BTreeSet, HashMap};

use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::plan::{CacheRead, CachedInput, CachedInputId, CachedRows};
use plimsoll_protocol::plan::{Distribution, NodeKind, Output, ScanId};

pub use self::fill::{FillRequest, plan_fill};
pub use self::inputs::{CacheInput, CacheInputs};
use self::regions::Region;
use super::fragment::{Fragment, Layout};
use super::hot_keys::concatenate;
use super::{Distributor, Shared};
use crate::cost::Size;
use crate::relation::{ColumnId, ColumnSet, Operator, Relation, Scan};

/// What one lane of a loop holds, its reads included, unless one bucket needs more.
const LANE_STATE_BYTES: f64 = (4 << 20) as f64;

/// The branch of a region that is being planned.
pub struct Branch {
    rows: CachedRows,
    /// By the first column of each scan.
    inputs: HashMap<ColumnId, CachedInputId>,
}

/// What a join needs to know of an input that is a region, besides its ordinary rows.
pub struct CachedJoinInput {
    pub side: usize,
    /// The keys of the join by which the ordinary rows are partitioned, after [`Distributor::fix_owners`].
    pub key_indexes: Vec<usize>,
    pub hot_rows: Option<Fragment>,
}

/// Returns a copy of `relation` in which `replace` has substituted some subtrees.
fn replace_relations(
    relation: &Relation,
    replace: &mut impl FnMut(&Relation) -> Option<Relation>,
) -> Relation {
    replace(relation).unwrap_or_else(|| Relation {
        operator: relation.operator.clone(),
        inputs: relation.inputs.iter().map(|input| replace_relations(input, replace)).collect(),
        row_count: relation.row_count,
    })
}

/// Whether an operator of the region's `body` holds rows of its keys.
fn has_keyed_state(body: &Relation) -> bool {
    let is_replicated = |input: &Relation| matches!(input.operator, Operator::ReadShared { .. });
    match body.operator {
        Operator::Aggregate { .. } | Operator::Window { .. } => true,
        Operator::Join { .. } if !body.inputs.iter().any(is_replicated) => true,
        _ => body.inputs.iter().any(has_keyed_state),
    }
}

impl Distributor<'_> {
    /// Whether every operator that is planned now already has all rows of each of its keys on one worker.
    pub(super) fn is_in_ordinary_branch(&self) -> bool {
        self.branch.as_ref().is_some_and(|branch| branch.rows == CachedRows::Ordinary)
    }

    fn may_start_region(&self) -> bool {
        self.branch.is_none() && self.cache.is_enabled()
    }

    /// Plans `relation` over the cache, if it is a join, grouping or window whose scans are all covered.
    pub(super) fn lower_cached_operator(
        &mut self,
        relation: &Relation,
        required: &ColumnSet,
    ) -> Option<Fragment> {
        let region = self.may_start_region().then(|| self.find_region(relation))??;
        let (ordinary, hot) = self.lower_region(&region, required)?;
        let Some(hot) = hot else { return Some(ordinary) };
        // The hot branch's exchanges wait for all workers. It runs first, so that each then proceeds at its own pace.
        let mut fragment = concatenate(ordinary, hot);
        if let NodeKind::Union(branches) = &mut fragment.node.kind {
            branches.reverse();
        }
        Some(fragment)
    }

    /// Plans one input of `relation`. That of a join reads the cache if it can, and then lacks the rows of hot keys.
    pub(super) fn lower_input(
        &mut self,
        relation: &Relation,
        side: usize,
        required: &ColumnSet,
    ) -> (Fragment, Option<CachedJoinInput>) {
        if matches!(relation.operator, Operator::Join { .. })
            && self.may_start_region()
            && let Some((region, key_indexes)) = self.find_input_regions(relation).swap_remove(side)
            && let Some((ordinary, hot_rows)) = self.lower_region(&region, required)
        {
            return (ordinary, Some(CachedJoinInput { side, key_indexes, hot_rows }));
        }
        (self.lower_relation(&relation.inputs[side], required), None)
    }

    /// Makes the owner of each bucket read the ordinary rows of the region `fragment`.
    pub(super) fn fix_owners(&mut self, fragment: &Fragment) {
        for read in fragment.node.list_cache_reads() {
            self.cached_inputs[read.input].has_fixed_owners = true;
        }
    }

    /// Returns the ordinary branch and, if any key is hot, the hot branch, with the same columns and width.
    fn lower_region(
        &mut self,
        region: &Region,
        required: &ColumnSet,
    ) -> Option<(Fragment, Option<Fragment>)> {
        let coverages = self.cache.find_coverages(&region.scans, &self.estimator)?;
        let segments = coverages.iter().flat_map(|coverage| &coverage.segments);
        let hot_hashes =
            BTreeSet::from_iter(segments.flat_map(|segment| &segment.hot_keys).map(|key| key.hash));
        let mut inputs = HashMap::new();
        for (site, coverage) in region.scans.iter().zip(coverages) {
            inputs.insert(site.scan.columns[0].0, CachedInputId::from_index(self.cached_inputs.len()));
            let hot_hashes = hot_hashes.iter().copied().collect();
            self.cached_inputs.push(CachedInput {
                keys: site.keys.clone(),
                coverage,
                hot_hashes,
                has_fixed_owners: false,
            });
        }
        let mut read_columns = required.clone();
        region.root.visit(&mut |operator| read_columns.extend(operator.collect_references()));
        let body = replace_relations(region.root, &mut |relation| {
            let is_replicated = region.replicated.iter().any(|other| std::ptr::eq(*other, relation));
            // `read_columns` also has columns that `relation` reads but does not emit, such as a semi join's right keys.
            is_replicated
                .then(|| self.replicate_relation(relation, &(&read_columns & &relation.collect_columns())))
        });
        self.branch = Some(Branch { rows: CachedRows::Ordinary, inputs: inputs.clone() });
        let ordinary = self.lower_ordinary_branch(&body, required);
        self.branch = Some(Branch { rows: CachedRows::Hot, inputs });
        let hot = (!hot_hashes.is_empty()).then(|| self.lower_hot_branch(body, required, &ordinary.layout));
        self.branch = None;
        Some((ordinary, hot))
    }

    /// Spools all rows of `relation` on every worker, and returns their reader.
    fn replicate_relation(&mut self, relation: &Relation, required: &ColumnSet) -> Relation {
        let fragment = self.lower_relation(relation, required);
        let row_count = fragment.get_row_count();
        let fragment = self.exchange(fragment, Distribution::Broadcast, self.cost_model.shape.worker_count);
        let (layout, size) =
            (Layout { is_replicated: true, ..fragment.layout.clone() }, self.get_size(&fragment));
        self.add_cost(0.0, size.get_state_bytes(), layout.width);
        let columns = layout.columns.iter().flatten().map(|&column| (column, column)).collect();
        let (stage, index) = (self.add_stage(fragment, Output::Spool), self.shared.len());
        self.shared.push(Shared::Spooled(stage, layout));
        Relation {
            operator: Operator::ReadShared { index, columns, is_domain: false },
            inputs: Vec::new(),
            row_count,
        }
    }

    fn lower_ordinary_branch(&mut self, body: &Relation, required: &ColumnSet) -> Fragment {
        let outer_bytes = self.state_bytes;
        let fragment = self.lower_relation(body, required);
        if !has_keyed_state(body) {
            return fragment;
        }
        let (state_bytes, row_count) = (self.state_bytes - outer_bytes, fragment.get_row_count());
        let bucket_bytes = state_bytes * f64::from(fragment.layout.width) / BUCKET_COUNT as f64;
        let lane_count = f64::from(self.cost_model.shape.thread_count);
        self.state_bytes = outer_bytes + state_bytes.min(lane_count * LANE_STATE_BYTES.max(bucket_bytes));
        fragment.add_node(row_count, |input| NodeKind::ForEachBucket {
            input,
            estimated_state_bytes: state_bytes as u64,
        })
    }

    /// Within a region, returns the node that replaces `scan`, and adapts its `layout`.
    pub(super) fn read_cache(&mut self, scan: &Scan, id: ScanId, layout: &mut Layout) -> Option<NodeKind> {
        let Branch { rows, inputs } = self.branch.as_ref()?;
        let input = inputs[&scan.columns[0].0];
        (layout.width, layout.is_width_fixed) = (self.cost_model.shape.worker_count, true);
        let CachedInput { coverage, .. } = &self.cached_inputs[input];
        if *rows == CachedRows::Ordinary {
            // Bounds exclude whole segments, which are larger than row groups.
            let row_counts = coverage.segments.iter().map(|segment| segment.row_count as f64);
            let excess_count = row_counts.clone().sum::<f64>() - scan.size.row_count;
            let row_count = excess_count.clamp(0.0, row_counts.fold(0.0, f64::max));
            let row_bytes = self.estimator.get_row_bytes(scan.columns.iter().map(|(column, _)| *column));
            self.total_cost += Size { row_count, row_bytes }.get_scan_cost();
        }
        Some(NodeKind::ReadCache(CacheRead { input, scan: id, rows: *rows }))
    }
}
