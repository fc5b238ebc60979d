//! The work that remains once the probe input has ended.
//!
//! Each *round* loads the tables of as many cold partitions as fit, and streams their probe rows at equal rates.
//! The output then keeps the rough order of the input, on which a later aggregation may depend for its locality,
//! and all lanes share a hot partition. Partitions that suit no round are joined as [`super::pairs`].

use std::sync::Arc;

use plimsoll_protocol::Result;

use super::pairs::{Pair, PairJoiner};
use super::plan::PROBE;
use super::resident::{ProbePhase, TablePhase};
use crate::pipeline::{Output, Source, Step};

/// Returns the sources that emit the rest of the join. Each must be exhausted before the next is requested.
pub fn list_final_sources(first_phase: Arc<ProbePhase>) -> impl Iterator<Item = Arc<dyn Source>> + Send {
    let (join, probe_pages) = (first_phase.join.clone(), first_phase.probe_pages.clone());
    let (pages, mut previous_count) = ([probe_pages.clone(), join.build_pages.clone()], usize::MAX);
    let round_join = join.clone();
    let rounds = std::iter::from_fn(move || {
        // A partition with fewer probe rows than build rows is better hashed the other way round.
        let is_suitable = |&partition: &usize| {
            (1..=probe_pages.get_size(partition).0).contains(&round_join.build_pages.get_size(partition).0)
        };
        let partitions: Vec<_> = (0..round_join.radix.get_partition_count()).filter(is_suitable).collect();
        // A round that finishes one partition or none gains nothing over pairs.
        if partitions.is_empty()
            || partitions.len() + 2 > std::mem::replace(&mut previous_count, partitions.len())
        {
            return None;
        }
        let table_phase = TablePhase::reload(round_join.clone(), probe_pages.clone(), partitions);
        let phase = table_phase.probe_phase.clone();
        Some([table_phase as Arc<dyn Source>, Arc::new(Replay::new(phase.clone())), phase])
    });
    let pairs = std::iter::once_with(move || {
        let pairs = Pair::list_partitions(pages, join.radix, u64::MAX).collect();
        Arc::new(PairJoiner::new(join, pairs)) as Arc<dyn Source>
    });
    std::iter::once(first_phase as Arc<dyn Source>).chain(rounds.flatten()).chain(pairs)
}

/// Streams the stored probe rows of the partitions whose tables are resident.
struct Replay {
    phase: Arc<ProbePhase>,
    /// The probe rows of each partition at the start.
    row_counts: Vec<u64>,
}

impl Replay {
    fn new(phase: Arc<ProbePhase>) -> Self {
        let partitions = 0..phase.join.radix.get_partition_count();
        Self {
            row_counts: partitions.map(|partition| phase.probe_pages.get_size(partition).0).collect(),
            phase,
        }
    }
}

impl Source for Replay {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (plan, pages) = (&self.phase.join.plan, &self.phase.probe_pages);
        let tables = self.phase.list_tables().into_iter().enumerate();
        let pending = tables.filter_map(|(partition, table)| {
            let remaining_share = pages.get_size(partition).0 as f64 / self.row_counts[partition] as f64;
            (remaining_share > 0.0).then_some((remaining_share, partition, table?))
        });
        let Some((_, partition, resident)) = pending.max_by(|left, right| left.0.total_cmp(&right.0)) else {
            return Ok(Step::Finished);
        };
        let tables = [&resident.table];
        if let Some(chunk) = pages.pop_chunk(partition) {
            chunk.decode(&plan.sides[PROBE].types, |batch| {
                let hashes = plan.sides[PROBE].hash_keys(&batch);
                plan.emit_rows(
                    PROBE,
                    &self.phase.create_matcher(&tables).match_batch(batch, &hashes, output)?,
                    output,
                )
            })?;
        }
        drop(resident);
        self.phase.try_write_evicted_tables().map(|()| Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        Source::get_max_row_bytes(&*self.phase)
    }
}
