//! The work that remains once the probe input has ended.
//!
//! Each *round* loads the tables of as many cold partitions as fit, and streams their probe rows at equal rates.
//! The output then keeps the rough order of the input, on which a later aggregation may depend for its locality,
//! and all lanes share a hot partition. Each lane takes its own part of that order, so that the lanes' aggregations
//! meet different groups. Partitions that suit no round are joined as [`super::pairs`].

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_protocol::Result;
use plimsoll_spill::{Chunk, read_ahead};

use super::pairs::{Pair, PairJoiner};
use super::plan::PROBE;
use super::resident::{ProbePhase, ResidentTable, TablePhase};
use crate::pipeline::{Output, Source, Step};

/// Within a step, each chunk is read while the previous one is joined.
const CHUNKS_PER_STEP: usize = 64;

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
        let partitions: Vec<_> =
            (0..round_join.get_radix().get_partition_count()).filter(is_suitable).collect();
        // A round that finishes one partition or none gains nothing over pairs.
        if partitions.is_empty()
            || partitions.len() + 2 > std::mem::replace(&mut previous_count, partitions.len())
        {
            return None;
        }
        let table_phase = TablePhase::reload_partitions(round_join.clone(), probe_pages.clone(), partitions);
        let phase = table_phase.probe_phase.clone();
        Some([table_phase as Arc<dyn Source>, Arc::new(Replay::new(phase.clone())), phase])
    });
    let pairs = std::iter::once_with(move || {
        let pairs =
            Vec::from_iter(Pair::list_partitions(pages, join.get_radix(), u64::MAX).filter(Pair::has_rows));
        (!pairs.is_empty()).then(|| Arc::new(PairJoiner::new(join, pairs)) as Arc<dyn Source>)
    });
    // A table that was built during the first pass has not met the probe rows that were stored before.
    let has_stored_rows = (first_phase.list_tables().iter().enumerate())
        .any(|(partition, table)| table.is_some() && first_phase.probe_pages.get_size(partition).0 > 0);
    let replay = has_stored_rows.then(|| Arc::new(Replay::new(first_phase.clone())) as _);
    replay.into_iter().chain([first_phase as Arc<dyn Source>]).chain(rounds.flatten()).chain(pairs.flatten())
}

/// Streams the stored probe rows of the partitions whose tables are resident.
struct Replay {
    phase: Arc<ProbePhase>,
    /// By partition.
    chunk_counts: Vec<usize>,
    /// Each *position* in the input has at most one chunk of each partition.
    position_count: usize,
    /// By lane, its remaining steps. Step `position * partition_count + partition` streams one chunk or none.
    steps: Mutex<Vec<Range<usize>>>,
}

impl Replay {
    fn new(phase: Arc<ProbePhase>) -> Self {
        let partitions = 0..phase.join.get_radix().get_partition_count();
        let chunk_counts: Vec<_> =
            partitions.map(|partition| phase.probe_pages.count_chunks(partition)).collect();
        let position_count = chunk_counts.iter().copied().max().unwrap_or(0);
        let (step_count, lane_count) = (position_count * chunk_counts.len(), phase.join.context.lane_count);
        let steps =
            (0..lane_count).map(|lane| lane * step_count / lane_count..(lane + 1) * step_count / lane_count);
        Self { chunk_counts, position_count, steps: Mutex::new(steps.collect()), phase }
    }

    /// Removes the next chunk of `lane` or, after its last, of a following lane. Returns it with its table.
    fn claim_chunk(&self, lane: usize) -> Option<Result<(Arc<Chunk>, Arc<ResidentTable>)>> {
        let (tables, mut steps) = (self.phase.list_tables(), self.steps.lock());
        let (earlier_steps, later_steps) = steps.split_at_mut(lane);
        later_steps.iter_mut().chain(earlier_steps).flatten().find_map(|step| {
            let (position, partition) = (step / tables.len(), step % tables.len());
            let get_index = |position| position * self.chunk_counts[partition] / self.position_count;
            let table =
                tables[partition].as_ref().filter(|_| get_index(position) < get_index(position + 1))?;
            let chunk = self.phase.probe_pages.take_chunk(partition, get_index(position)).transpose()?;
            Some(chunk.map(|chunk| (chunk, table.clone())))
        })
    }
}

impl Source for Replay {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (join, lane, mut step) = (&self.phase.join, output.get_lane(), Step::Finished);
        let (plan, chunks) = (&join.plan, std::iter::from_fn(|| self.claim_chunk(lane)));
        for read in read_ahead(chunks.take(CHUNKS_PER_STEP), &join.context.memory) {
            let (chunk, resident) = read?;
            let tables = [&resident.table];
            chunk.decode(&plan.sides[PROBE].types, |batch| {
                let hashes = plan.sides[PROBE].hash_keys(&batch);
                join.count_completed_rows(batch.row_count);
                plan.emit_rows(
                    PROBE,
                    &self.phase.create_matcher(&tables).match_batch(batch, &hashes, output)?,
                    output,
                )
            })?;
            drop(resident);
            self.phase.try_write_evicted_tables()?;
            step = Step::Continue;
        }
        Ok(step)
    }

    fn get_max_row_bytes(&self) -> usize {
        Source::get_max_row_bytes(&*self.phase)
    }
}
