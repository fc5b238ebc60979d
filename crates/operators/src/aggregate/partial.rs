//! Aggregation before an exchange, which is worthwhile only while it removes rows.
//!
//! Each lane has a table that starts cache-sized. When it fills, the lane doubles it if rows are collapsing
//! moderately, flushes it if they are collapsing well, and otherwise bypasses it for a while. During a bypass
//! a sketch counts distinct keys, which reveals a group count that a larger table could hold.
//! Integer keys in small ranges get a [direct](super::direct) table instead.

use std::sync::Arc;

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::Revocable;
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::AggregateSpec;

use super::bypass::convert_to_state_rows;
use super::direct::DirectPolicy;
use super::table::{BlockBuffers, GroupTable, GrowthLimits};
use super::{Grouping, revoke_tables};
use crate::Context;
use crate::partitioner::PartitionedPages;
use crate::pipeline::{Operator, Output, Source, Step};

const INITIAL_SLOT_BYTES: usize = 4 << 20;
/// Below this many rows a group, a full table is not worth its lookups.
const MIN_REDUCTION: f64 = 2.0;
/// Above this many rows a group, a larger table would save little.
const SUFFICIENT_REDUCTION: f64 = 12.0;
const INITIAL_BYPASS_ROWS: usize = 1 << 21;
const MAX_BYPASS_ROWS: usize = 1 << 25;

pub struct PartialAggregate {
    context: Arc<Context>,
    grouping: Arc<Grouping>,
    lanes: Vec<Mutex<Lane>>,
    /// The groups of revoked tables, by lane. They are emitted when the input ends.
    revoked: Arc<PartitionedPages>,
}

struct Lane {
    table: GroupTable,
    /// The rows that the table or the bypass has taken since it started.
    row_count: usize,
    /// `Some` during a bypass.
    sketch: Option<DistinctSketch>,
    bypass_row_count: usize,
    /// `None` if a key is a string.
    direct_policy: Option<DirectPolicy>,
}

impl PartialAggregate {
    pub fn new(context: &Arc<Context>, spec: &AggregateSpec, input_types: &[DataType]) -> Arc<Self> {
        let grouping = Arc::new(Grouping::new(spec.clone(), input_types.to_vec()));
        let create_lane = |_| {
            Mutex::new(Lane {
                table: GroupTable::new(
                    &grouping,
                    &context.reservation,
                    GrowthLimits { max_slot_bytes: INITIAL_SLOT_BYTES, ..GrowthLimits::NONE },
                ),
                row_count: 0,
                sketch: None,
                bypass_row_count: INITIAL_BYPASS_ROWS,
                direct_policy: (!grouping.has_string_key()).then(DirectPolicy::default),
            })
        };
        let lanes = (0..context.lane_count).map(create_lane).collect();
        let revoked = PartitionedPages::new(context, context.lane_count);
        context.register_holder(Self { context: context.clone(), grouping, lanes, revoked })
    }

    /// Returns the most slot bytes that one lane should hold.
    fn get_max_slot_bytes(&self) -> usize {
        self.context.memory.get_pool_capacity_bytes() / (2 * self.lanes.len())
    }

    fn bypass_table(&self, lane: &mut Lane, batch: &Batch, output: &mut dyn Output) -> Result<()> {
        lane.row_count += batch.row_count;
        if let Some(sketch) = &mut lane.sketch {
            sketch.insert(&self.grouping.hash_keys(batch));
        }
        if let Some(sketch) = lane.sketch.take_if(|_| lane.row_count >= lane.bypass_row_count) {
            let group_count = sketch.estimate_count();
            let slot_bytes = lane.table.estimate_slot_bytes((1.1 * group_count) as usize);
            let is_worthwhile = lane.row_count as f64 >= MIN_REDUCTION * group_count
                && slot_bytes <= self.get_max_slot_bytes();
            lane.table.limits.max_slot_bytes =
                if is_worthwhile { slot_bytes.max(INITIAL_SLOT_BYTES) } else { INITIAL_SLOT_BYTES };
            lane.bypass_row_count = (2 * lane.bypass_row_count).min(MAX_BYPASS_ROWS);
            lane.row_count = 0;
        }
        convert_to_state_rows(&self.grouping, batch, |batch| output.emit(batch))
    }

    /// Decides what follows a table that is at its limit or was refused memory.
    fn handle_full_table(&self, lane: &mut Lane, output: &mut dyn Output) -> Result<()> {
        let reduction = lane.row_count as f64 / lane.table.get_group_count() as f64;
        let doubled_bytes = 2 * lane.table.get_slot_bytes();
        let can_double = doubled_bytes > lane.table.limits.max_slot_bytes * 3 / 2
            && doubled_bytes <= self.get_max_slot_bytes();
        if can_double && (MIN_REDUCTION..SUFFICIENT_REDUCTION).contains(&reduction) {
            lane.table.limits.max_slot_bytes = doubled_bytes;
            return Ok(());
        }
        lane.row_count = 0;
        if reduction >= MIN_REDUCTION {
            return lane.table.recycle(|batch| output.emit(batch));
        }
        lane.sketch = Some(DistinctSketch::default());
        lane.table.flush(|batch| output.emit(batch))
    }
}

impl Operator for PartialAggregate {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let lane = &mut *self.lanes[output.get_lane()].lock();
        self.grouping.record_string_lengths(&batch);
        if lane.sketch.is_some() {
            return self.bypass_table(lane, &batch, output);
        }
        let input = self.grouping.prepare_input(&batch);
        let (mut rows, mut buffers) = (0..batch.row_count, BlockBuffers::default());
        if let Some(policy) = &mut lane.direct_policy {
            let emit = |batch| output.emit(batch);
            if policy.prepare_table(
                &mut lane.table,
                &input.keys,
                batch.row_count,
                self.get_max_slot_bytes(),
                emit,
            )? {
                lane.row_count = 0;
            }
        }
        while lane.sketch.is_none() {
            let start = rows.start;
            lane.table.update(&input, &mut rows, &mut buffers)?;
            lane.row_count += rows.start - start;
            if rows.is_empty() {
                return Ok(());
            }
            if let Some(policy) =
                lane.direct_policy.as_mut().filter(|_| lane.table.get_direct_slot_count().is_some())
            {
                if policy.tolerate_refusal() {
                    break;
                }
                lane.row_count = 0;
                lane.table.flush(|batch| output.emit(batch))?;
            } else if lane.table.get_group_count() > 0 {
                self.handle_full_table(lane, output)?;
            } else {
                break;
            }
        }
        self.bypass_table(lane, &batch.slice(rows), output)
    }
}

/// Once the input has ended, each lane emits what it still holds.
impl Source for PartialAggregate {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let index = output.get_lane();
        self.lanes[index].lock().table.flush(|batch| output.emit(batch))?;
        self.revoked.drain_batches(index, &self.grouping.output_types, |batch| output.emit(batch))?;
        Ok(Step::Finished)
    }

    fn get_max_row_bytes(&self) -> usize {
        self.grouping.bound_string_bytes()
    }
}

impl Revocable for PartialAggregate {
    fn get_revocable_bytes(&self) -> usize {
        self.lanes.iter().filter_map(Mutex::try_lock).map(|lane| lane.table.get_reserved_bytes()).sum()
    }

    fn revoke(&self, bytes: usize) {
        revoke_tables(
            &self.context,
            bytes,
            &self.lanes,
            |lane| &mut lane.table,
            |index, lane| {
                lane.row_count = 0;
                lane.table.flush(|batch| self.revoked.append_batch(index, &batch))
            },
        );
    }
}

/// Linear counting over a fixed fraction of the hash space.
struct DistinctSketch(Vec<u64>);

impl DistinctSketch {
    const BIT_COUNT: u64 = 1 << 16;
    const SAMPLING_DIVISOR: u64 = 256;

    fn insert(&mut self, hashes: &[u64]) {
        for hash in hashes.iter().filter(|&hash| hash % Self::SAMPLING_DIVISOR == 0) {
            let bit = hash / Self::SAMPLING_DIVISOR % Self::BIT_COUNT;
            self.0[bit as usize / 64] |= 1 << (bit % 64);
        }
    }

    fn estimate_count(&self) -> f64 {
        let zero_count: u32 = self.0.iter().map(|word| word.count_zeros()).sum();
        (Self::SAMPLING_DIVISOR * Self::BIT_COUNT) as f64
            * (Self::BIT_COUNT as f64 / f64::from(zero_count.max(1))).ln()
    }
}

impl Default for DistinctSketch {
    fn default() -> Self {
        Self(vec![0; Self::BIT_COUNT as usize / 64])
    }
}
