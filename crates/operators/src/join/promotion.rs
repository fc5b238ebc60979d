//! Loads the tables of cold partitions during the probe, in two cases.
//!
//! A partition that gets a large share of the probe rows, as with a hot key, displaces other tables. Its worker would
//! otherwise finish long after the others. Any partition is loaded once memory is spare, as it is after a more
//! urgent query has come and gone.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use plimsoll_memory::Usage;
use plimsoll_protocol::Result;

use super::plan::BUILD;
use super::resident::ProbePhase;
use super::table_builder::TableCost;
use crate::pipeline::Output;

/// A hot partition has this many stored probe rows, and `MIN_SKEW` times the mean of the other cold partitions.
const MIN_ROW_COUNT: u64 = 16_384;
const MIN_SKEW: u64 = 4;
/// An attempt may evict tables whose memory only a later attempt gets.
const MAX_ATTEMPT_COUNT: usize = 8;

#[derive(Default)]
pub struct Promotion {
    /// Held during an attempt, and only ever tried.
    attempt_count: Mutex<usize>,
    /// The hot partition that was loaded.
    pub partition: OnceLock<usize>,
    /// Whether any table was loaded. Its partition still has the probe rows that were stored until then.
    pub has_loaded: AtomicBool,
}

impl ProbePhase {
    /// `is_cold` tells which partitions recently had no table.
    pub(super) fn promote_partition(&self, is_cold: &[bool], output: &mut dyn Output) -> Result<()> {
        let Some(mut attempt_count) = self.promotion.attempt_count.try_lock() else { return Ok(()) };
        // The layout has no room for the match flags that an evicted table's rows may have.
        if self.join.plan.sides[BUILD].is_tracked() {
            return Ok(());
        }
        let hot_partition = (*attempt_count < MAX_ATTEMPT_COUNT).then(|| self.find_hot_partition(is_cold));
        let Some(partition) = hot_partition.flatten() else { return self.use_spare_memory(is_cold, output) };
        *attempt_count += 1;
        let Some(cost) = self.compute_promotion_cost(partition) else {
            return Ok(());
        };
        // Only a new consumer may displace the other tables. It releases the memory at once for this one.
        if !self
            .join
            .context
            .memory
            .create_reservation(Usage::Stream)
            .try_grow_revoking(cost.get_total_bytes())
        {
            return Ok(());
        }
        let Some((reservation, _temporary)) = self.try_reserve_table(cost) else { return Ok(()) };
        *attempt_count = MAX_ATTEMPT_COUNT;
        self.promotion.partition.get_or_init(|| partition);
        self.promotion.has_loaded.store(true, Relaxed);
        self.load_table(partition, reservation, output)
    }

    fn use_spare_memory(&self, is_cold: &[bool], output: &mut dyn Output) -> Result<()> {
        let memory = &self.join.context.memory;
        if memory.has_spare_memory()
            && let Some(partition) = is_cold.iter().position(|is_cold| *is_cold)
            && let Some(cost) = self.compute_promotion_cost(partition)
            && 2 * cost.get_total_bytes() < memory.get_uncontested_bytes()
            && let Some((reservation, _temporary)) = self.try_reserve_table(cost)
        {
            self.promotion.has_loaded.store(true, Relaxed);
            self.load_table(partition, reservation, output)?;
        }
        Ok(())
    }

    /// Returns `None` unless all of the partition's build rows are in its pages. Another lane may just have loaded them.
    fn compute_promotion_cost(&self, partition: usize) -> Option<TableCost> {
        (self.list_tables()[partition].is_none() && self.is_written_out(partition))
            .then(|| self.compute_table_cost(partition))?
    }

    fn find_hot_partition(&self, is_cold: &[bool]) -> Option<usize> {
        let partitions = (0..is_cold.len()).filter(|&partition| is_cold[partition]);
        let row_counts = partitions.map(|partition| (self.probe_pages.get_size(partition).0, partition));
        let (max_count, hottest) = row_counts.clone().max()?;
        let others = row_counts.filter(|&(_, partition)| partition != hottest);
        let (other_count, total) = others.fold((0, 0), |(count, total), (rows, _)| (count + 1, total + rows));
        (max_count >= MIN_ROW_COUNT && max_count * other_count > MIN_SKEW * total).then_some(hottest)
    }
}
