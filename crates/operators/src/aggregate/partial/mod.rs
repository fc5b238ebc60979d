//! Aggregation before an exchange, which may emit a group more than once.
//!
//! A row goes to the first of these that takes it: a [direct table](super::direct), a [hash table](hash_tables),
//! or the output. Lanes share all large tables, so neither memory nor output grows with the number of lanes.

mod hash_tables;
mod repetition;

use std::sync::Arc;

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::Revocable;
use plimsoll_page::{Batch, CodedBatch};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateSpec;

use self::hash_tables::HashTables;
use super::Grouping;
use super::direct::{DirectTables, measure_read_row_bytes};
use crate::Context;
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Operator, Output, Source, Step};

pub struct PartialAggregate {
    grouping: Arc<Grouping>,
    direct_tables: Option<DirectTables>,
    hash_tables: HashTables,
    /// The groups of revoked tables, by the lane that emits them when the input ends.
    revoked: Arc<PartitionedPages>,
    /// By lane, the groups that the shared hash tables refused when the input had ended. They are apart from
    /// `revoked` because appending them may cause a revocation.
    unmerged: Arc<PartitionedPages>,
    /// By lane, held while its own tables are merged into the shared hash tables.
    merge_locks: Vec<Mutex<()>>,
}

impl PartialAggregate {
    pub fn new(context: &Arc<Context>, spec: &AggregateSpec, input_types: &[DataType]) -> Arc<Self> {
        let grouping = Arc::new(Grouping::new(spec.clone(), input_types.to_vec()));
        context.register_holder(Self {
            direct_tables: DirectTables::try_new(context, &grouping),
            hash_tables: HashTables::new(context, &grouping),
            grouping,
            revoked: PartitionedPages::new(context, context.lane_count),
            unmerged: PartitionedPages::new(context, context.lane_count),
            merge_locks: (0..context.lane_count).map(|_| Mutex::default()).collect(),
        })
    }

    /// Returns once no lane has a table of its own.
    fn merge_lane_tables(&self, own_lane: usize) -> Result<()> {
        let mut merge = |batch: Batch| {
            self.hash_tables
                .merge_state_rows(&batch, &mut |batch| self.unmerged.append_batch(own_lane, &batch))
        };
        for lane in (own_lane..self.merge_locks.len()).chain(0..own_lane) {
            let _guard = self.merge_locks[lane].lock();
            self.direct_tables.iter().try_for_each(|tables| tables.flush_lane_table(lane, &mut merge))?;
            self.hash_tables.flush_lane_table(lane, &mut merge)?;
        }
        Ok(())
    }
}

impl Operator for PartialAggregate {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let (lane, emit) = (output.get_lane(), &mut |batch| output.emit(batch));
        let Some(tables) = self.direct_tables.as_ref().filter(|_| batch.row_count > 0) else {
            return self.hash_tables.push(&batch, lane, emit);
        };
        match tables.push(&mut batch.clone().into(), lane, emit)? {
            None => self.hash_tables.push(&batch, lane, emit),
            Some(missed_rows) if missed_rows.is_empty() => Ok(()),
            Some(missed_rows) => self.hash_tables.push_shared(&batch.take_rows(&missed_rows)?, emit),
        }
    }

    fn accepts_codes(&self) -> bool {
        self.direct_tables.is_some()
    }

    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        let Some(tables) = &self.direct_tables else {
            return batch.materialize(&mut |batch| self.push(batch, output));
        };
        let (lane, emit) = (output.get_lane(), &mut |batch| output.emit(batch));
        for mut batch in
            batch.split_rows(measure_read_row_bytes(&batch)).filter(|batch| batch.count_selected_rows() > 0)
        {
            match tables.push(&mut batch, lane, emit)? {
                None => batch.materialize(&mut |batch| self.hash_tables.push(&batch, lane, emit))?,
                Some(missed_rows) if missed_rows.is_empty() => {}
                Some(missed_rows) => batch
                    .take_rows(&missed_rows)
                    .materialize(&mut |batch| self.hash_tables.push_shared(&batch, emit))?,
            }
        }
        Ok(())
    }

    fn get_extra_scratch_bytes(&self) -> usize {
        self.direct_tables.as_ref().map_or(0, DirectTables::get_extra_scratch_bytes)
    }
}

/// Once the input has ended, the lanes emit what the tables still hold.
impl Source for PartialAggregate {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let (lane, emit) = (output.get_lane(), &mut |batch| output.emit(batch));
        self.merge_lane_tables(lane)?;
        self.hash_tables.flush_shared_table(lane, emit)?;
        self.direct_tables.iter().try_for_each(|tables| tables.flush_shared_table(emit))?;
        // Every table that is revoked to this lane's partition is now empty, and stays so.
        for pages in [&self.revoked, &self.unmerged] {
            pages.drain_batches(lane, &self.grouping.output_types, &mut *emit)?;
        }
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.grouping.bound_string_bytes()
    }
}

impl Revocable for PartialAggregate {
    fn get_revocable_bytes(&self) -> usize {
        self.hash_tables.get_revocable_bytes()
            + self.direct_tables.as_ref().map_or(0, DirectTables::get_revocable_bytes)
    }

    fn revoke(&self, bytes: usize) {
        let released_bytes = self.hash_tables.revoke(bytes, &self.revoked);
        if let Some(tables) = &self.direct_tables {
            tables.revoke(&mut bytes.saturating_sub(released_bytes), &mut |batch| {
                self.revoked.append_batch(0, &batch)
            });
        }
    }
}
