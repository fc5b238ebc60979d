//! Partial aggregation without hashing, for keys that have few values in each column.
//!
//! A *direct* table computes a group's slot from its [key](keys), so it neither stores nor compares keys. Its
//! [slots](states) are bit-packed, and are allocated in [segments] where the groups are dense. Its memory therefore
//! follows the number of groups, whatever their order.
//!
//! While the table is small, each lane has its own. After that all lanes share one. If that fails too, the rows go
//! to hash tables for a while.

mod dictionary;
mod input;
mod keys;
mod limbs;
mod segments;
mod states;
mod table;
mod terms;
mod update;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use arrow::array::ArrayRef;
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, CodedBatch, Column, Integer, Strings, extend_from_words, match_physical_type};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction};

use self::input::DirectInput;
pub use self::input::measure_read_row_bytes;
use self::states::MAX_WORD_COUNT;
use self::table::{DirectTable, MAX_SPARSE_SEGMENT_COUNT, RemovedGroups, TableConfig};
use super::Grouping;
use crate::Context;

const MAX_KEY_COUNT: usize = 8;
/// The operands of wider slots need more than an operator's usual scratch.
const NARROW_WORD_COUNT: usize = 8;
/// A lane's own table may have a segment for every this many bytes of its share of the pool.
const POOL_BYTES_PER_LANE_SEGMENT: usize = 2 << 20;
/// The shared table's directory may have an entry for every this many bytes of the pool.
const POOL_BYTES_PER_DIRECTORY_ENTRY: usize = 1 << 10;
const MAX_DIRECTORY_ENTRY_COUNT: usize = 1 << 18;
/// A batch is compacted if more than this fraction of its rows is unselected.
const MAX_UNSELECTED_DIVISOR: usize = 16;
/// After a failure, no table is tried for four times the rows so far, within these bounds.
const MIN_PAUSE_ROWS: usize = 1 << 17;
const MAX_PAUSE_ROWS: usize = 1 << 23;

/// An aggregation whose states can be packed.
struct DirectSchema {
    context: Arc<Context>,
    grouping: Arc<Grouping>,
    /// Their columns are indexes of `arguments`.
    aggregates: Vec<Aggregate>,
    /// The distinct input columns of the aggregates, and whether their values are read as well as their validity.
    arguments: Vec<(usize, bool)>,
    /// The widest slot whose operands the operator has scratch for.
    max_word_count: usize,
    /// Whether the input looks like state rows. An exchange gives each receiver only a sparse subset of their keys.
    is_merge: bool,
}

impl DirectSchema {
    fn try_new(context: &Arc<Context>, grouping: &Arc<Grouping>) -> Option<Self> {
        let (mut aggregates, mut arguments) = (Vec::new(), Vec::<(usize, bool)>::new());
        for aggregate in &grouping.spec.aggregates {
            let reads_values = aggregate.function != AggregateFunction::Count;
            let data_type = aggregate.column.map_or(&DataType::Null, |column| &grouping.input_types[column]);
            let is_signed_integer = !(data_type.is_floating()
                || data_type.is_unsigned_integer()
                || matches!(data_type, DataType::Interval(_)));
            let is_packable = is_signed_integer || aggregate.function == AggregateFunction::ExactFloatSum;
            if reads_values && (!is_packable || Strings::is_string_type(data_type)) {
                return None;
            }
            aggregates.push(aggregate.map_column(|column| {
                let index =
                    arguments.iter().position(|&(other, _)| other == column).unwrap_or(arguments.len());
                arguments.resize(arguments.len().max(index + 1), (column, false));
                arguments[index].1 |= reads_values;
                index
            }));
        }
        let float_sum_count = aggregates
            .iter()
            .filter(|aggregate| aggregate.function == AggregateFunction::ExactFloatSum)
            .count();
        let is_wide = aggregates.len() + 2 * float_sum_count > NARROW_WORD_COUNT;
        let max_word_count = if is_wide { MAX_WORD_COUNT } else { NARROW_WORD_COUNT };
        let schema = Self {
            context: context.clone(),
            grouping: grouping.clone(),
            aggregates,
            arguments,
            max_word_count,
            is_merge: grouping.input_types == grouping.output_types,
        };
        (grouping.spec.keys.len() <= MAX_KEY_COUNT).then_some(schema)
    }
}

fn build_integer_array(words: Vec<i64>, nulls: Option<NullBuffer>, data_type: &DataType) -> ArrayRef {
    let values = match_physical_type!(data_type,
        Native => {
            let mut values = Vec::new();
            extend_from_words(&mut values, words.iter().copied());
            Native::wrap_values(values)
        },
        _ => unreachable!("{data_type} is not an integer type"),
    );
    Column { values, nulls: nulls.filter(|nulls| nulls.null_count() > 0) }.into_array(data_type)
}

pub struct DirectTables {
    schema: Arc<DirectSchema>,
    lane_tables: Vec<DirectTable>,
    shared_table: DirectTable,
    is_shared: AtomicBool,
    row_count: AtomicUsize,
    /// No table is tried until `row_count` reaches this.
    resume_row_count: AtomicUsize,
}

impl DirectTables {
    /// Returns `None` if a state of `grouping` cannot be packed.
    pub fn try_new(context: &Arc<Context>, grouping: &Arc<Grouping>) -> Option<Self> {
        let schema = Arc::new(DirectSchema::try_new(context, grouping)?);
        let (lane_count, pool_bytes) = (context.lane_count, context.memory.get_pool_capacity_bytes());
        let create_lane_table = |_| {
            let segment_count = pool_bytes / lane_count / POOL_BYTES_PER_LANE_SEGMENT;
            let config = TableConfig {
                shard_bits: 0,
                max_segment_count: segment_count
                    .clamp(MAX_SPARSE_SEGMENT_COUNT / 2, MAX_SPARSE_SEGMENT_COUNT),
                headroom_bits: 19,
                max_replica_bits: 3,
                is_shared: false,
            };
            DirectTable::new(&schema, config)
        };
        let shared_config = TableConfig {
            // Two lanes wait less for one lock than it would take to partition their rows.
            shard_bits: if lane_count <= 2 { 0 } else { lane_count.next_power_of_two().ilog2().min(5) },
            max_segment_count: (pool_bytes / POOL_BYTES_PER_DIRECTORY_ENTRY).min(MAX_DIRECTORY_ENTRY_COUNT),
            headroom_bits: 11,
            max_replica_bits: 0,
            is_shared: true,
        };
        Some(Self {
            lane_tables: (0..lane_count).map(create_lane_table).collect(),
            shared_table: DirectTable::new(&schema, shared_config),
            schema,
            is_shared: AtomicBool::new(false),
            row_count: AtomicUsize::new(0),
            resume_row_count: AtomicUsize::new(0),
        })
    }

    /// Aggregates `batch`, which has a selected row, and may compact it. Returns its rows that found no slot, or
    /// `None` if no table suits it.
    pub fn push(
        &self,
        batch: &mut CodedBatch,
        lane: usize,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<Option<Vec<u32>>> {
        let selected_count = batch.count_selected_rows();
        let row_count = self.row_count.fetch_add(selected_count, Relaxed);
        if row_count < self.resume_row_count.load(Relaxed) {
            return Ok(None);
        }
        let (mut missed_rows, mut removed) = (None, Vec::new());
        // Unselected rows may not change a layout, since their values are arbitrary.
        if (1..=batch.row_count / MAX_UNSELECTED_DIVISOR).contains(&(batch.row_count - selected_count)) {
            let table =
                if self.is_shared.load(Relaxed) { &self.shared_table } else { &self.lane_tables[lane] };
            missed_rows = table.update_if_covered(&DirectInput::new(&self.schema, batch), &mut removed);
        }
        if missed_rows.is_none() {
            *batch = std::mem::replace(batch, CodedBatch::new(Vec::new(), 0)).compact();
            missed_rows = self.update_tables(&DirectInput::new(&self.schema, batch), lane, &mut removed);
        }
        if missed_rows.is_none() {
            self.resume_row_count
                .store(row_count + (4 * row_count).clamp(MIN_PAUSE_ROWS, MAX_PAUSE_ROWS), Relaxed);
        }
        removed.into_iter().try_for_each(|groups| groups.emit_state_rows(&self.schema, emit))?;
        Ok(missed_rows)
    }

    /// Returns the rows that found no slot, or `None` if no table suits `input`.
    fn update_tables(
        &self,
        input: &DirectInput,
        lane: usize,
        removed: &mut Vec<RemovedGroups>,
    ) -> Option<Vec<u32>> {
        let (mut missed_rows, lane_table) = (None, &self.lane_tables[lane]);
        if self.is_shared.load(Relaxed) {
            lane_table.remove_all_groups(removed);
        } else {
            missed_rows = lane_table.update(input, removed);
        }
        if missed_rows.is_none() {
            missed_rows = self.shared_table.update(input, removed);
            if !self.is_shared.swap(missed_rows.is_some(), Relaxed) && missed_rows.is_some() {
                self.lane_tables.iter().for_each(|table| table.remove_all_groups(removed));
            }
        }
        missed_rows
    }

    pub fn flush_lane_table(&self, lane: usize, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        let mut removed = Vec::new();
        self.lane_tables[lane].remove_all_groups(&mut removed);
        removed.into_iter().try_for_each(|groups| groups.emit_state_rows(&self.schema, emit))
    }

    /// Returns once the shared table is empty. Concurrent calls divide its groups.
    pub fn flush_shared_table(&self, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        std::iter::from_fn(|| self.shared_table.remove_some_groups())
            .try_for_each(|groups| groups.emit_state_rows(&self.schema, emit))
    }

    pub fn get_extra_scratch_bytes(&self) -> usize {
        8 * (self.schema.max_word_count - NARROW_WORD_COUNT) * plimsoll_page::MAX_BATCH_ROWS
    }

    fn list_tables(&self) -> impl Iterator<Item = &DirectTable> {
        [&self.shared_table].into_iter().chain(&self.lane_tables)
    }

    pub fn get_revocable_bytes(&self) -> usize {
        self.list_tables().map(DirectTable::get_revocable_bytes).sum()
    }

    /// Calls `store` under the lock of the revoked groups, until `*bytes` are released.
    pub fn revoke(&self, bytes: &mut usize, store: &mut dyn FnMut(Batch) -> Result<()>) {
        self.list_tables().for_each(|table| table.revoke(bytes, store));
    }
}
