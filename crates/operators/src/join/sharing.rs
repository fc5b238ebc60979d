//! Keeps the work of a [shared join](JoinSharing) in proportion to what its members need.
//!
//! One member may exclude a hot key from the left input, and another from the right. Both inputs of the shared join then
//! have its rows, but no member needs their pairs. Each long run of a table therefore has a tree of the members that
//! accept its rows, and a streamed row skips the subtrees with which it has no member in common.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::Batch;
use plimsoll_protocol::sharing::{JoinSharing, MemberSet};
use plimsoll_protocol::{Result, bail};

use super::layout::RowLayout;
use super::table::Table;

/// The rows of one leaf. Runs of at most this length have no tree.
const LEAF_ROW_COUNT: u32 = 16;
/// A shared join may always enumerate this many pairs on each worker, and this many for each input row.
const FREE_PAIR_COUNT: f64 = (1 << 25) as f64;
const MIN_PAIRS_PER_ROW: f64 = 32.0;
/// It may also exceed the planner's estimate by this factor.
const ESTIMATE_FACTOR: f64 = 4.0;

pub struct SharedJoin {
    spec: JoinSharing,
    input_row_count: AtomicU64,
}

impl SharedJoin {
    pub fn new(spec: JoinSharing) -> Self {
        Self { spec, input_row_count: 0.into() }
    }

    pub fn count_input_rows(&self, row_count: usize) {
        self.input_row_count.fetch_add(row_count as u64, Relaxed);
    }

    /// A member may also exclude a key through another join, which no mask shows. After this error, each runs alone.
    pub fn check_pair_count(&self, pair_count: u64) -> Result<()> {
        let pairs_per_row = MIN_PAIRS_PER_ROW.max(ESTIMATE_FACTOR * self.spec.estimated_pairs_per_row);
        let row_count = self.input_row_count.load(Relaxed);
        if pair_count as f64 > FREE_PAIR_COUNT + pairs_per_row * row_count as f64 {
            bail!(InsufficientResources, "a shared join has {pair_count} pairs for {row_count} input rows");
        }
        Ok(())
    }

    /// Returns the members that accept `row` of a `batch` of `side`.
    pub fn get_row_members(&self, side: usize, batch: &Batch, row: usize) -> MemberSet {
        self.spec.mask_columns[side].map_or(MemberSet::MAX, |column| {
            self.get_mask_members(side, batch.columns[column].as_primitive::<Int64Type>().value(row))
        })
    }

    fn get_mask_members(&self, side: usize, mask: i64) -> MemberSet {
        let members = self.spec.required_bits.iter().enumerate();
        members.map(|(index, bits)| MemberSet::from(bits[side] & !mask == 0) << index).sum()
    }
}

/// For each long run of a table, a binary tree whose nodes hold the members that accept any row below them.
///
/// It takes less memory than the run starts that the table would need if these rows had distinct keys.
#[derive(Default)]
pub struct MemberTrees {
    /// The position of each long run's first row, and the start of its tree in `nodes`.
    runs: Vec<(u32, u32)>,
    /// A tree with `n` leaves has `2n` entries. Its root is at 1, the children of `i` are at `2i` and `2i + 1`, and the
    /// leaves start at `n`.
    nodes: Vec<MemberSet>,
}

impl MemberTrees {
    pub fn build(table: &Table, layout: &RowLayout, join: &SharedJoin, side: usize) -> Self {
        let runs = table.run_starts.windows(2).map(|bounds| bounds[0]..bounds[1]);
        let runs = runs.filter(|run| run.len() > LEAF_ROW_COUNT as usize);
        let count_leaves = |run: &Range<u32>| run.len().div_ceil(LEAF_ROW_COUNT as usize);
        let collect_members = |positions: Range<u32>| {
            let Some(column) = join.spec.mask_columns[side] else { return MemberSet::MAX };
            // SAFETY: the positions are within a run, and `layout` is the table's.
            let rows = Vec::from_iter(
                positions.map(|position| unsafe { table.get_row(position as usize, layout.stride) }),
            );
            let masks = layout.gather_column(column, &rows[..]);
            masks
                .as_primitive::<Int64Type>()
                .values()
                .iter()
                .fold(0, |members, &mask| members | join.get_mask_members(side, mask))
        };
        let mut trees = Self {
            runs: Vec::with_capacity(runs.clone().count()),
            nodes: vec![0; runs.clone().map(|run| 2 * count_leaves(&run)).sum()],
        };
        let mut tree_start = 0;
        for run in runs {
            let (leaf_count, nodes) = (count_leaves(&run), &mut trees.nodes[tree_start..]);
            for (start, index) in run.clone().step_by(LEAF_ROW_COUNT as usize).zip(leaf_count..) {
                nodes[index] = collect_members(start..run.end.min(start + LEAF_ROW_COUNT));
            }
            (1..leaf_count).rev().for_each(|index| nodes[index] = nodes[2 * index] | nodes[2 * index + 1]);
            trees.runs.push((run.start, tree_start as u32));
            tree_start += 2 * leaf_count;
        }
        trees
    }

    pub fn get_allocated_bytes(&self) -> usize {
        get_allocation_bytes(size_of_val(&self.runs[..])) + get_allocation_bytes(size_of_val(&self.nodes[..]))
    }

    /// Calls `visit` with ranges of offsets in the run at `position`, which include every row that one of `members` accepts.
    pub fn visit_offsets(
        &self,
        position: impl FnOnce() -> u32,
        run_length: u32,
        members: impl FnOnce() -> MemberSet,
        visit: &mut impl FnMut(Range<u32>) -> Result<()>,
    ) -> Result<()> {
        if run_length <= LEAF_ROW_COUNT {
            return visit(0..run_length);
        }
        let run = self.runs.binary_search_by_key(&position(), |run| run.0).expect("a long run has a tree");
        let (nodes, members) = (&self.nodes[self.runs[run].1 as usize..], members());
        let (leaf_count, mut index) = (run_length.div_ceil(LEAF_ROW_COUNT), 1u32);
        loop {
            if nodes[index as usize] & members != 0 {
                let Some(leaf) = index.checked_sub(leaf_count) else {
                    index *= 2;
                    continue;
                };
                visit(leaf * LEAF_ROW_COUNT..run_length.min((leaf + 1) * LEAF_ROW_COUNT))?;
            }
            // The next subtree is the right sibling of the nearest node on this path that is a left child.
            index >>= index.trailing_ones();
            if index == 0 {
                return Ok(());
            }
            index += 1;
        }
    }
}
