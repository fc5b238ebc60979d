//! Copies the build rows of [hot keys](crate::hot_keys), for the workers that have kept back their probe rows.

use std::sync::Arc;

use plimsoll_page::Batch;
use plimsoll_protocol::Result;

use super::ProbePhase;
use super::plan::BUILD;
use crate::hot_keys::HashFilter;
use crate::pipeline::{Operator, Output, Source, Step};

/// Emits the build rows that have one of the sorted `hashes`. It must run between the probe input and the
/// [final sources](super::list_final_sources).
pub struct HotBuildRows {
    pub phase: Arc<ProbePhase>,
    pub hashes: Vec<u64>,
}

impl Source for HotBuildRows {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if output.get_lane() > 0 {
            return Ok(Step::Finished);
        }
        let ProbePhase { join, layout, .. } = &*self.phase;
        let side = &join.plan.sides[BUILD];
        let mut emit_rows = |batch: Batch, hashes: &[u64]| {
            let mut rows =
                HashFilter { keys: side.keys.clone(), hashes: hashes.to_vec() }.filter_rows(&batch)?;
            rows.columns.truncate(side.get_input_types().len());
            output.emit(rows)
        };
        let get_partition = |hash| join.get_radix().list_partitions(&[hash])[0] as usize;
        for hashes in self.hashes.chunk_by(|&left, &right| get_partition(left) == get_partition(right)) {
            let partition = get_partition(hashes[0]);
            let Some(resident) = self.phase.find_table(partition)? else {
                for chunk in join.build_pages.read_chunks(partition) {
                    chunk?.decode(&side.types, |batch| emit_rows(batch, hashes))?;
                }
                continue;
            };
            for &hash in hashes {
                resident.table.scan_bucket(layout, side, hash, |batch| emit_rows(batch, &[hash]))?;
            }
            drop(resident);
            self.phase.try_write_evicted_tables()?;
        }
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        Operator::get_max_row_bytes(&*self.phase)
    }
}
