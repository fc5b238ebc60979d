//! One hash table of groups, which reserves before it grows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use plimsoll_memory::{Reservation, get_allocation_bytes};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Strings, get_decoded_width};
use plimsoll_protocol::Result;

use super::accumulator::{Accumulator, Update};
use super::group_index::{BLOCK_ROWS, GroupIndex, MAX_GROUP_COUNT};
use super::{Grouping, Input};

/// The limits on a table's growth.
#[derive(Clone, Copy, Default)]
pub struct GrowthLimits {
    /// Bytes of task scratch that the table uses before it reserves. Such a table must not outlive the step.
    pub scratch_bytes: usize,
    /// Bytes that must remain free in the pool after the table has grown.
    pub margin_bytes: usize,
}

pub struct GroupTable {
    grouping: Arc<Grouping>,
    index: GroupIndex,
    accumulators: Vec<Accumulator>,
    limits: GrowthLimits,
    reservation: Reservation,
}

impl GroupTable {
    pub fn new(grouping: &Arc<Grouping>, reservation: &Reservation, limits: GrowthLimits) -> Self {
        Self {
            grouping: grouping.clone(),
            index: GroupIndex::new(grouping.get_key_types()),
            accumulators: create_accumulators(grouping),
            limits,
            reservation: reservation.create_sibling(),
        }
    }

    pub fn get_group_count(&self) -> usize {
        self.index.get_group_count()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }

    /// Aggregates leading `rows` until memory is refused or the groups might pass `max_group_count`.
    /// Advances `rows` past those that it consumed.
    pub fn update(&mut self, input: &Input, rows: &mut Range<usize>, max_group_count: usize) -> Result<()> {
        let mut groups = [0; BLOCK_ROWS];
        while rows.start < rows.end {
            let block = rows.start..rows.end.min(rows.start + BLOCK_ROWS);
            let old_group_count = self.get_group_count();
            if old_group_count + block.len() > max_group_count.min(MAX_GROUP_COUNT)
                || !self.try_reserve(input, block.clone())
            {
                break;
            }
            let groups = &mut groups[..block.len()];
            self.index.find_or_insert(&input.keys, block.clone(), groups);
            let update = Update { groups, first_row: block.start, old_group_count, nulls: None };
            for (accumulator, argument) in self.accumulators.iter_mut().zip(&input.arguments) {
                accumulator.update(update, argument.as_ref())?;
            }
            rows.start = block.end;
        }
        Ok(())
    }

    /// Emits every group as a state row, and leaves the table empty with nothing reserved.
    pub fn flush(&mut self, mut emit: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        let mut table = std::mem::replace(self, Self::new(&self.grouping, &self.reservation, self.limits));
        table.index.release_slots();
        table.reservation.shrink_to(table.get_allocated_bytes());
        let mut start = 0;
        while start < table.get_group_count() {
            let groups = start..start + table.count_batch_groups(start);
            let keys = table.index.emit_keys(table.grouping.get_key_types(), groups.clone());
            emit(build_state_rows(&table.grouping, keys, &table.accumulators, groups.clone()))?;
            start = groups.end;
        }
        Ok(())
    }

    fn count_batch_groups(&self, start: usize) -> usize {
        let types = &self.grouping.output_types;
        let fixed_bytes: usize = types.iter().map(get_decoded_width).sum();
        let groups = start..self.get_group_count();
        if !types.iter().any(Strings::is_string_type) {
            return (MAX_BATCH_BYTES / fixed_bytes.max(1)).clamp(1, MAX_BATCH_ROWS).min(groups.len());
        }
        let row_bytes = groups.map(|group| {
            let state_bytes: usize =
                self.accumulators.iter().map(|accumulator| accumulator.bound_string_bytes(group)).sum();
            fixed_bytes + self.index.get_string_bytes(self.grouping.get_key_types(), group) + state_bytes
        });
        Batch::count_fitting_rows(row_bytes, MAX_BATCH_BYTES).0
    }

    fn get_allocated_bytes(&self) -> usize {
        let state_bytes = self
            .accumulators
            .iter()
            .map(|accumulator| get_allocation_bytes(accumulator.get_allocated_bytes()));
        get_allocation_bytes(self.index.get_allocated_bytes()) + state_bytes.sum::<usize>()
    }

    /// Makes room for the case in which every row is a new group.
    fn try_reserve(&mut self, input: &Input, rows: Range<usize>) -> bool {
        let old_capacity = self.index.get_capacity();
        let capacity = (self.get_group_count() + rows.len()).next_power_of_two().max(old_capacity);
        let demand = self.index.measure_demand(&input.keys, rows.clone());
        let bound_state_growth = |accumulators: &[Accumulator]| -> usize {
            let arguments = accumulators.iter().zip(&input.arguments);
            arguments
                .map(|(accumulator, argument)| {
                    accumulator.bound_growth_bytes(capacity, argument.as_ref(), rows.clone())
                })
                .sum()
        };
        let growth_bytes =
            self.index.bound_growth_bytes(capacity, &demand) + bound_state_growth(&self.accumulators);
        if growth_bytes == 0 {
            return true;
        }
        let peak_bytes =
            (self.get_allocated_bytes() + growth_bytes).saturating_sub(self.limits.scratch_bytes);
        if peak_bytes > self.reservation.get_bytes() {
            if !self.reservation.try_resize(peak_bytes + self.limits.margin_bytes) {
                return false;
            }
            self.reservation.shrink_to(peak_bytes);
        }
        self.index.reserve(capacity, &demand);
        if capacity > old_capacity {
            self.accumulators.iter_mut().for_each(|accumulator| accumulator.resize(capacity));
            let bytes = self.get_allocated_bytes() + bound_state_growth(&self.accumulators);
            self.reservation.shrink_to(bytes.saturating_sub(self.limits.scratch_bytes));
        }
        true
    }
}

fn create_accumulators(grouping: &Grouping) -> Vec<Accumulator> {
    let accumulators = grouping.spec.aggregates.iter().map(|aggregate| {
        Accumulator::new(
            aggregate.function,
            aggregate.column.map_or(&DataType::Null, |column| &grouping.input_types[column]),
        )
    });
    accumulators.collect()
}

fn build_state_rows(
    grouping: &Grouping,
    mut columns: Vec<ArrayRef>,
    accumulators: &[Accumulator],
    groups: Range<usize>,
) -> Batch {
    let state_types = &grouping.output_types[columns.len()..];
    columns.extend(
        accumulators
            .iter()
            .zip(state_types)
            .map(|(accumulator, data_type)| accumulator.emit(groups.clone()).into_array(data_type)),
    );
    Batch::new(columns, groups.len())
}

/// Emits one state row for each input row, using only scratch.
pub fn convert_to_state_rows(
    grouping: &Grouping,
    batch: &Batch,
    mut emit: impl FnMut(Batch) -> Result<()>,
) -> Result<()> {
    let input = grouping.prepare_input(batch);
    let arguments = || create_accumulators(grouping).into_iter().zip(&input.arguments);
    let row_bytes: usize = arguments()
        .map(|(accumulator, argument)| accumulator.bound_growth_bytes(1, argument.as_ref(), 0..1))
        .sum();
    let block_rows = (MAX_BATCH_BYTES / row_bytes.max(1)).clamp(1, batch.row_count);
    let groups: Vec<u32> = (0..block_rows as u32).collect();
    for first_row in (0..batch.row_count).step_by(block_rows) {
        let row_count = block_rows.min(batch.row_count - first_row);
        let update = Update { groups: &groups[..row_count], first_row, old_group_count: 0, nulls: None };
        let accumulators = arguments()
            .map(|(mut accumulator, argument)| {
                accumulator.resize(row_count);
                accumulator.update(update, argument.as_ref()).map(|()| accumulator)
            })
            .collect::<Result<Vec<_>>>()?;
        let keys = batch.select_columns(&grouping.spec.keys).slice(first_row..first_row + row_count).columns;
        build_state_rows(grouping, keys, &accumulators, 0..row_count)
            .split_to_limits()
            .into_iter()
            .try_for_each(&mut emit)?;
    }
    Ok(())
}
