//! Loads the table of a cold partition that turns out to get a large share of the probe rows, as with a hot key.
//!
//! Those rows would otherwise be written and read back, and their worker would finish long after the others.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use plimsoll_memory::Usage;
use plimsoll_protocol::Result;

use super::plan::BUILD;
use super::resident::ProbePhase;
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
    /// The partition that was loaded. It still has the probe rows that were stored until then.
    pub partition: OnceLock<usize>,
    /// Set while other lanes may still be converting build partitions, whose rows an attempt would remove.
    pub is_suspended: AtomicBool,
}

impl ProbePhase {
    /// `is_cold` tells which partitions recently had no table.
    pub(super) fn promote_hot_partition(&self, is_cold: &[bool], output: &mut dyn Output) -> Result<()> {
        let Some(mut attempt_count) = self.promotion.attempt_count.try_lock() else { return Ok(()) };
        // The layout has no room for the match flags that an evicted table's rows may have.
        if *attempt_count == MAX_ATTEMPT_COUNT || self.join.plan.sides[BUILD].is_tracked() {
            return Ok(());
        }
        let is_suspended = self.promotion.is_suspended.load(SeqCst);
        let Some(partition) = self.find_hot_partition(is_cold).filter(|_| !is_suspended) else {
            return Ok(());
        };
        *attempt_count += 1;
        let Some(cost) = self.is_written_out(partition).then(|| self.compute_table_cost(partition)).flatten()
        else {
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
        let Some(reservations) = self.try_reserve_table(cost) else { return Ok(()) };
        *attempt_count = MAX_ATTEMPT_COUNT;
        self.promotion.partition.get_or_init(|| partition);
        self.load_table(partition, reservations, output)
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
