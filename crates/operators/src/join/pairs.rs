//! Joins the cold partitions. Each *pair* of partitions is an independent piece of work.
//!
//! The side with the smaller table is hashed. If that table does not fit, the pair is repartitioned with
//! further hash bits. If repartitioning no longer shrinks it, as with one hot key, the hashed side is taken in
//! *stripes* that do fit, and the other side is streamed past each. A hashed row is final after its stripe.
//! A streamed row is final after the last stripe, and is stored again with its match flag until then.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_memory::Revocable;
use plimsoll_page::{Batch, MAX_BATCH_BYTES};
use plimsoll_protocol::Result;

use super::HashJoin;
use super::layout::RowLayout;
use super::lookup::TableSet;
use super::matcher::Matcher;
use super::plan::{BUILD, PROBE, get_match_flags};
use super::table_builder::{MAX_TABLE_ROWS, TableBuilder, TableCost};
use crate::partitioner::{PartitionedPages, Radix};
use crate::pipeline::{Output, Source, Step};

/// A pair that keeps more than this share of its parent is not repartitioned again.
const MAX_SHRINK_RATIO: f64 = 0.8;
/// Up to this many stripes cost less than repartitioning both sides.
const MAX_CHEAP_STRIPE_COUNT: usize = 2;

pub struct Pair {
    /// By side.
    pages: [Arc<PartitionedPages>; 2],
    partition: usize,
    radix: Radix,
    /// The rows of the hashed side of the pair that this one was split from.
    parent_row_count: u64,
}

impl Pair {
    pub fn list_partitions(
        pages: [Arc<PartitionedPages>; 2],
        radix: Radix,
        parent_row_count: u64,
    ) -> impl Iterator<Item = Self> {
        (0..radix.get_partition_count()).map(move |partition| Self {
            pages: pages.clone(),
            partition,
            radix,
            parent_row_count,
        })
    }

    pub fn has_rows(&self) -> bool {
        [PROBE, BUILD].iter().any(|&side| self.get_size(side).0 > 0)
    }

    fn get_size(&self, side: usize) -> (u64, u64) {
        self.pages[side].get_size(self.partition)
    }
}

pub struct PairJoiner {
    join: Arc<HashJoin>,
    pending: Mutex<Vec<Pair>>,
    max_row_bytes: usize,
}

/// The streamed side of a pair, between stripes.
struct StreamedRows {
    pages: Arc<PartitionedPages>,
    partition: usize,
    /// The probe rows that count as completed for each row that passes one stripe.
    row_weight: f64,
}

impl Source for PairJoiner {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let pair = self.pending.lock().pop();
        pair.map_or(Ok(Step::Finished), |pair| self.join_pair(&pair, output).map(|()| Step::Continue))
    }

    fn get_max_row_bytes(&self) -> usize {
        self.max_row_bytes
    }
}

impl PairJoiner {
    pub fn new(join: Arc<HashJoin>, pairs: Vec<Pair>) -> Self {
        let max_row_bytes = pairs[0].pages.iter().map(|pages| pages.get_max_row_bytes()).sum();
        Self { join, pending: Mutex::new(pairs), max_row_bytes }
    }

    fn join_pair(&self, pair: &Pair, output: &mut dyn Output) -> Result<()> {
        let (plan, context) = (&self.join.plan, &self.join.context);
        if [PROBE, BUILD].iter().any(|&side| pair.get_size(side).0 == 0) {
            self.join.count_completed_rows(pair.get_size(PROBE).0 as usize);
            for (side, pages) in pair.pages.iter().enumerate() {
                if plan.sides[side].is_tracked() {
                    pages.drain_batches(pair.partition, &plan.sides[side].types, |batch| {
                        plan.emit_rows(side, &batch, output)
                    })?;
                }
                pages.discard(pair.partition);
            }
            return Ok(());
        }
        let costs = [PROBE, BUILD].map(|side| self.plan_stripes(pair, side, 1).1);
        let hashed_side = if costs[PROBE] < costs[BUILD] { PROBE } else { BUILD };
        let row_count = pair.get_size(hashed_side).0;

        let can_shrink = !plan.sides[BUILD].keys.is_empty()
            && row_count as f64 <= MAX_SHRINK_RATIO * pair.parent_row_count as f64;

        // A pair's table cannot be revoked, so it takes a limited share of the pool. Each stripe reads the
        // streamed side again, so a pair that cannot be split gets a larger one.
        let pool_divisor = if can_shrink { 2 * context.lane_count } else { 2 };
        let mut reserved_bytes = costs[hashed_side]
            .saturating_sub(context.table_scratch_bytes)
            .min(context.memory.get_pool_capacity_bytes() / pool_divisor);
        let mut reservation = context.reservation.create_sibling();
        while !reservation.try_grow_revoking(reserved_bytes) {
            if self.spill_waiting_pages(pair)? == 0 {
                reserved_bytes =
                    if reserved_bytes > context.table_scratch_bytes { reserved_bytes / 2 } else { 0 };
            }
        }
        let budget_bytes = reserved_bytes + context.table_scratch_bytes;
        let stripe_count =
            costs[hashed_side].div_ceil(budget_bytes).max(row_count.div_ceil(MAX_TABLE_ROWS / 2) as usize);

        if let Some(radix) = pair
            .radix
            .get_child(context, row_count)
            .filter(|_| can_shrink && stripe_count > MAX_CHEAP_STRIPE_COUNT)
        {
            drop(reservation);
            return self.repartition(pair, radix, row_count, output);
        }
        context.counters.role_reversal_count.fetch_add(u64::from(hashed_side == PROBE), Relaxed);
        self.join_in_stripes(pair, hashed_side, stripe_count, budget_bytes, output)
    }

    /// Spills one partition of this pair's siblings or of a queued pair, which costs less than a smaller table
    /// would. Returns the bytes released.
    fn spill_waiting_pages(&self, pair: &Pair) -> Result<usize> {
        let pending = self.pending.lock();
        let candidates = pending.iter().chain([pair]).flat_map(|pair| &pair.pages);
        let victim = candidates.max_by_key(|pages| pages.get_revocable_bytes()).cloned();
        drop(pending);
        victim.map_or(Ok(0), |pages| pages.spill_victim())
    }

    /// Returns the layout for hashing `side` in `stripe_count` equal stripes, and the bytes to build one.
    fn plan_stripes(&self, pair: &Pair, side: usize, stripe_count: usize) -> (RowLayout, usize) {
        let (row_count, string_bytes) = pair.get_size(side);
        let row_count = row_count.div_ceil(stripe_count as u64);
        let layout = self.join.create_layout(
            side,
            &pair.pages[side].get_statistics().ranges,
            pair.radix.get_used_bits(),
            row_count,
        );
        let cost = TableCost::compute(&layout, row_count as usize, string_bytes as usize / stripe_count);
        (layout, cost.get_total_bytes())
    }

    fn repartition(
        &self,
        pair: &Pair,
        radix: Radix,
        hashed_row_count: u64,
        output: &mut dyn Output,
    ) -> Result<()> {
        let context = &self.join.context;
        context.counters.recursion_depth.fetch_max(radix.depth, Relaxed);
        let children = [PROBE, BUILD].map(|_| PartitionedPages::new(context, radix.get_partition_count()));
        for ((side, parent), child) in self.join.plan.sides.iter().zip(&pair.pages).zip(&children) {
            parent.drain_batches(pair.partition, &side.types, |batch| {
                child.append_partitioned(&batch, &radix.partition_rows(&side.hash_keys(&batch)))?;
                output.yield_cpu()
            })?;
        }
        self.pending.lock().extend(Pair::list_partitions(children, radix, hashed_row_count));
        Ok(())
    }

    fn join_in_stripes(
        &self,
        pair: &Pair,
        hashed_side: usize,
        stripe_count: usize,
        budget_bytes: usize,
        output: &mut dyn Output,
    ) -> Result<()> {
        let side = &self.join.plan.sides[hashed_side];
        let (layout, _) = self.plan_stripes(pair, hashed_side, stripe_count);
        let stripe_row_count = (pair.get_size(hashed_side).0 as usize).div_ceil(stripe_count);
        let row_weight =
            pair.get_size(PROBE).0 as f64 / (pair.get_size(1 - hashed_side).0 as f64 * stripe_count as f64);
        let mut streamed = StreamedRows {
            pages: pair.pages[1 - hashed_side].clone(),
            partition: pair.partition,
            row_weight,
        };
        let mut builder = TableBuilder::with_capacity(&layout, stripe_row_count);
        let mut is_striped = false;
        pair.pages[hashed_side].drain_batches(pair.partition, &side.types, |mut batch| {
            while batch.row_count > 0 {
                // Strings may be spread unevenly, so their actual bytes can end a stripe early.
                let used_bytes = TableCost::compute(&layout, stripe_row_count, builder.get_string_bytes())
                    .get_total_bytes();
                if builder.get_row_count() == stripe_row_count
                    || (builder.get_row_count() > 0 && used_bytes > budget_bytes + MAX_BATCH_BYTES)
                {
                    let full = std::mem::replace(&mut builder, TableBuilder::with_capacity(&layout, 0));
                    self.join_stripe(pair, hashed_side, full, &mut streamed, false, output)?;
                    builder = TableBuilder::with_capacity(&layout, stripe_row_count);
                    is_striped = true;
                }
                let count = batch.row_count.min(stripe_row_count - builder.get_row_count());
                let head = batch.slice(0..count);
                builder.push(&head, &side.hash_keys(&head));
                batch = batch.slice(count..batch.row_count);
            }
            output.yield_cpu()
        })?;
        self.join.context.counters.stripe_count.fetch_add(u64::from(is_striped), Relaxed);
        self.join_stripe(pair, hashed_side, builder, &mut streamed, true, output)
    }

    fn join_stripe(
        &self,
        pair: &Pair,
        hashed_side: usize,
        builder: TableBuilder,
        streamed: &mut StreamedRows,
        is_last: bool,
        output: &mut dyn Output,
    ) -> Result<()> {
        let (plan, context) = (&self.join.plan, &self.join.context);
        let (layout, streamed_side) = (builder.get_layout(), &plan.sides[1 - hashed_side]);
        let table = builder.finish(plan, hashed_side);
        let matcher = Matcher {
            plan,
            hashed_side,
            tables: TableSet { layout, tables: &[&table] },
            max_hashed_row_bytes: pair.pages[hashed_side].get_max_row_bytes(),
            context,
        };
        let row_weight = streamed.row_weight;
        let match_batch = |batch: Batch, output: &mut dyn Output| {
            self.join.count_completed_rows((batch.row_count as f64 * row_weight) as usize);
            let hashes = streamed_side.hash_keys(&batch);
            output.yield_cpu()?;
            matcher.match_batch(batch, &hashes, output)
        };
        context.counters.stripe_count.fetch_add(u64::from(!is_last), Relaxed);
        let StreamedRows { pages, partition, .. } = &*streamed;
        if is_last {
            pages.drain_batches(*partition, &streamed_side.types, |batch| {
                plan.emit_rows(1 - hashed_side, &match_batch(batch, output)?, output)
            })?;
        } else if streamed_side.is_tracked() {
            let rewritten = PartitionedPages::new(context, 1);
            pages.drain_batches(*partition, &streamed_side.types, |batch| {
                let batch = match_batch(batch, output)?;
                if plan.emits_pairs || plan.sides[hashed_side].is_tracked() {
                    return rewritten.append_batch(0, &batch);
                }
                // One match settles a row of a semi, anti or mark join.
                let flags = get_match_flags(&batch.columns[batch.columns.len() - 1]);
                let select =
                    |flag| batch.filter_rows(&flags.iter().map(|&other| Some(other == flag)).collect());
                plan.emit_rows(1 - hashed_side, &select(1)?, output)?;
                rewritten.append_batch(0, &select(0)?)
            })?;
            *streamed = StreamedRows { pages: rewritten, partition: 0, row_weight };
        } else {
            for chunk in pages.read_chunks(*partition) {
                chunk?.decode(&streamed_side.types, |batch| match_batch(batch, output).map(drop))?;
            }
        }
        if !plan.sides[hashed_side].is_tracked() {
            return Ok(());
        }
        table.scan(
            layout,
            &plan.sides[hashed_side],
            |_| true,
            |batch| plan.emit_rows(hashed_side, &batch, output),
        )
    }
}
