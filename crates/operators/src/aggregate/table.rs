//! One hash table of groups, which reserves before it grows.

use std::ops::Range;
use std::sync::Arc;

use arrow::datatypes::DataType;
use plimsoll_memory::{Reservation, get_allocation_bytes};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, Strings, get_decoded_width};
use plimsoll_protocol::Result;

use super::accumulator::{Accumulator, MAX_SMALL_SUM_BYTES, WordUpdates};
use super::keys::KeyCodec;
use super::slots::{BLOCK_ROWS, MAX_WORD_COUNT, Slots, get_group_bytes, measure_slots};
use super::{Grouping, Input};
use crate::pipeline::get_spill_copy_bytes;

/// Groups are emitted in batches whose slots stay in the second-level cache while each column is read.
const EMITTED_SLOT_BYTES: usize = 256 << 10;

/// While no key has longer strings, batches are sized by the longest key instead of by each one.
const MAX_UNMEASURED_KEY_BYTES: usize = 256;

/// The limits on a table's growth.
#[derive(Clone, Copy)]
pub struct GrowthLimits {
    /// The most bytes of slots, unless one block of rows needs more.
    pub max_slot_bytes: usize,
    /// The most bytes of the whole operator to which a table of many groups may grow.
    pub max_operator_bytes: usize,
    /// Bytes of task scratch that the table uses before it reserves. Such a table must not outlive the step.
    pub scratch_bytes: usize,
    /// Bytes that must remain free in the pool after the table has grown, once the operator is large.
    pub margin_bytes: usize,
    /// The groups to make room for at once, if that is granted.
    pub expected_group_count: usize,
}

impl GrowthLimits {
    pub const NONE: Self = Self {
        max_slot_bytes: usize::MAX,
        max_operator_bytes: usize::MAX,
        scratch_bytes: 0,
        margin_bytes: 0,
        expected_group_count: 0,
    };
}

/// Temporary memory that consecutive calls of [`GroupTable::update`] reuse.
#[derive(Default)]
pub struct BlockBuffers {
    key_words: Vec<u64>,
    pending: WordUpdates,
}

pub struct GroupTable {
    pub limits: GrowthLimits,
    grouping: Arc<Grouping>,
    codec: KeyCodec,
    accumulators: Vec<Accumulator>,
    /// The words of a slot that are in use.
    word_count: usize,
    slots: Slots,
    row_count: usize,
    reservation: Reservation,
}

impl GroupTable {
    pub fn new(grouping: &Arc<Grouping>, reservation: &Reservation, limits: GrowthLimits) -> Self {
        Self::with_codec(grouping, reservation, limits, KeyCodec::new(grouping.get_key_types(), &[]))
    }

    fn with_codec(
        grouping: &Arc<Grouping>,
        reservation: &Reservation,
        limits: GrowthLimits,
        codec: KeyCodec,
    ) -> Self {
        let mut word_count = codec.get_word_count();
        let accumulators = grouping
            .spec
            .aggregates
            .iter()
            .map(|aggregate| {
                let input_type =
                    aggregate.column.map_or(&DataType::Null, |column| &grouping.input_types[column]);
                Accumulator::new(aggregate.function, input_type, &mut word_count)
            })
            .collect();
        let slots = Slots::new(codec.get_word_count());
        Self {
            limits,
            grouping: grouping.clone(),
            codec,
            accumulators,
            word_count,
            slots,
            row_count: 0,
            reservation: reservation.create_sibling(),
        }
    }

    /// Returns a table with the groups and the memory of this one, which is then empty.
    pub fn take_groups(&mut self) -> Self {
        std::mem::replace(self, Self::new(&self.grouping, &self.reservation, self.limits))
    }

    /// Returns the rows that the groups have come from.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_group_count(&self) -> usize {
        self.slots.get_group_count()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }

    pub fn get_slot_bytes(&self) -> usize {
        self.slots.get_slot_count() * self.get_group_bytes()
    }

    /// Returns the slot bytes for each group of a full table.
    pub fn get_group_bytes(&self) -> usize {
        get_group_bytes(self.word_count)
    }

    /// Aggregates leading `rows` until the table cannot grow, and advances `rows` past them.
    pub fn update(
        &mut self,
        input: &Input,
        rows: &mut Range<usize>,
        buffers: &mut BlockBuffers,
    ) -> Result<()> {
        if self.slots.get_slot_count() == 0 && self.grouping.has_string_key() {
            let codec = KeyCodec::new(self.grouping.get_key_types(), &input.keys);
            *self = Self::with_codec(&self.grouping, &self.reservation, self.limits, codec);
        }
        let BlockBuffers { key_words, pending } = buffers;
        let (mut groups, mut run_groups) = ([0; BLOCK_ROWS], [0; BLOCK_ROWS]);
        let block_rows = (MAX_BATCH_BYTES / self.get_group_bytes() / 8).clamp(1, BLOCK_ROWS);
        while rows.start < rows.end {
            let block = rows.start..rows.end.min(rows.start + block_rows);
            if !self.try_reserve(input, block.clone()) {
                break;
            }
            let groups = &mut groups[..block.len()];
            let key_rows = input.get_key_rows(&block);
            self.codec.encode(&input.keys, key_rows.clone(), key_words);
            if let Some(run_indexes) = &input.run_indexes {
                self.slots.find_or_insert(key_words, &mut run_groups[..key_rows.len()]);
                for (group, &run) in groups.iter_mut().zip(&run_indexes[block.clone()]) {
                    *group = run_groups[(run as usize - key_rows.start) % BLOCK_ROWS];
                }
            } else {
                self.slots.find_or_insert(key_words, groups);
            }
            for (accumulator, argument) in self.accumulators.iter_mut().zip(&input.arguments) {
                accumulator.update(pending, &mut self.slots.words, groups, block.start, argument.as_ref())?;
            }
            pending.apply(&mut self.slots.words, groups);
            self.row_count += block.len();
            rows.start = block.end;
        }
        Ok(())
    }

    /// Emits every group as a state row, and leaves the table empty with nothing reserved.
    pub fn flush(&mut self, mut emit: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        self.take_groups().emit_groups(&mut emit)
    }

    fn emit_groups(&self, emit: &mut dyn FnMut(Batch) -> Result<()>) -> Result<()> {
        let (types, words) = (&self.grouping.output_types, &self.slots.words);
        let fixed_bytes: usize = types.iter().map(get_decoded_width).sum();
        let state_string_count = types[self.grouping.spec.keys.len()..]
            .iter()
            .filter(|data_type| Strings::is_string_type(data_type))
            .count();
        let key_bytes = self.codec.bound_string_bytes();
        let row_bytes =
            fixed_bytes + key_bytes.min(MAX_UNMEASURED_KEY_BYTES) + state_string_count * MAX_SMALL_SUM_BYTES;
        let may_exceed_batch = key_bytes > MAX_UNMEASURED_KEY_BYTES
            || self.accumulators.iter().any(|accumulator| accumulator.get_heap_bytes() > 0);
        let max_count = (MAX_BATCH_BYTES / row_bytes.max(1))
            .min(EMITTED_SLOT_BYTES / (8 * self.word_count))
            .clamp(1, MAX_BATCH_ROWS);
        for start in (0..self.get_group_count()).step_by(max_count) {
            let numbers = start..self.get_group_count().min(start + max_count);
            let groups: Vec<_> = numbers.map(|number| (number * self.word_count) as u32).collect();
            let mut groups = &groups[..];
            while !groups.is_empty() {
                let row_bytes = groups
                    .iter()
                    .map(|&group| fixed_bytes + self.bound_string_bytes(&words[group as usize..]));
                let count = match may_exceed_batch {
                    true => Batch::count_fitting_rows(row_bytes, MAX_BATCH_BYTES).0,
                    false => groups.len(),
                };
                let mut columns = self.codec.decode(words, &groups[..count]);
                for (accumulator, data_type) in self.accumulators.iter().zip(&types[columns.len()..]) {
                    columns.push(accumulator.emit(words, &groups[..count])?.into_array(data_type));
                }
                emit(Batch::new(columns, count))?;
                groups = &groups[count..];
            }
        }
        Ok(())
    }

    fn bound_string_bytes(&self, slot: &[u64]) -> usize {
        self.codec.get_string_bytes(slot)
            + self.accumulators.iter().map(|accumulator| accumulator.bound_string_bytes(slot)).sum::<usize>()
    }

    fn get_allocated_bytes(&self) -> usize {
        let heap_bytes = self.accumulators.iter().map(Accumulator::get_heap_bytes);
        heap_bytes.chain([self.codec.interner.get_allocated_bytes()]).map(get_allocation_bytes).sum::<usize>()
            + measure_slots(self.slots.get_slot_count(), self.slots.get_stride())
    }

    /// Makes room for the case in which every row is a new group.
    fn try_reserve(&mut self, input: &Input, rows: Range<usize>) -> bool {
        let (string_count, string_bytes) =
            self.codec.measure_long_strings(&input.keys, input.get_key_rows(&rows));
        let (mut word_count, mut heap_growth_bytes) =
            (self.word_count, self.codec.interner.bound_growth_bytes(string_count, string_bytes));
        for (accumulator, argument) in self.accumulators.iter().zip(&input.arguments) {
            word_count += accumulator.count_missing_words(argument.as_ref(), rows.clone());
            heap_growth_bytes += accumulator.bound_heap_growth_bytes(argument.as_ref(), rows.clone());
        }
        let stride = word_count;
        let needed_slot_count = self.get_group_count() + rows.len();
        if needed_slot_count > self.slots.get_slot_count() || stride != self.slots.get_stride() {
            if !self.try_rebuild(needed_slot_count, stride, heap_growth_bytes) {
                return false;
            }
        } else if (heap_growth_bytes > 0 || self.grouping.bound_string_bytes() > MAX_BATCH_BYTES)
            && !self.try_cover(heap_growth_bytes)
        {
            return false;
        }
        self.codec.interner.reserve(string_count, string_bytes);
        if word_count > self.word_count {
            for (accumulator, argument) in self.accumulators.iter_mut().zip(&input.arguments) {
                argument.iter().for_each(|argument| {
                    accumulator.extend_slots(
                        argument,
                        rows.clone(),
                        self.slots.get_occupied_words(),
                        stride,
                        &mut self.word_count,
                    )
                });
            }
        }
        true
    }

    fn try_rebuild(&mut self, needed_slot_count: usize, stride: usize, heap_growth_bytes: usize) -> bool {
        let old_slot_count = self.slots.get_slot_count();
        let max_slot_count =
            (self.limits.max_slot_bytes / get_group_bytes(stride)).min(MAX_WORD_COUNT / stride);
        if needed_slot_count > max_slot_count && self.get_group_count() > 0 {
            return false;
        }
        let slot_count = match needed_slot_count <= old_slot_count {
            true => old_slot_count,
            // The last doubling goes straight to the limit.
            false if 3 * old_slot_count > max_slot_count => max_slot_count.max(needed_slot_count),
            false => needed_slot_count.max(2 * old_slot_count),
        };
        let expected_slot_count = std::mem::take(&mut self.limits.expected_group_count).min(max_slot_count);
        let mut choices =
            (expected_slot_count > slot_count).then_some(expected_slot_count).into_iter().chain([slot_count]);
        let Some(slot_count) =
            choices.find(|count| self.try_cover(measure_slots(*count, stride) + heap_growth_bytes))
        else {
            return false;
        };
        self.slots.rebuild(slot_count, stride);
        self.reservation.shrink_to(self.compute_required_bytes(heap_growth_bytes));
        true
    }

    /// Returns the reservation for what is allocated and `growth_bytes` more. It includes the copies of an oversize
    /// group, because a revocation, or a task whose own rows are small, may flush the table.
    fn compute_required_bytes(&self, growth_bytes: usize) -> usize {
        let bytes = self.get_allocated_bytes() + growth_bytes;
        let copy_bytes = get_spill_copy_bytes(self.grouping.bound_string_bytes().min(bytes));
        (bytes + copy_bytes).saturating_sub(self.limits.scratch_bytes)
    }

    /// Ensures that the reservation and scratch cover what is allocated and `growth_bytes` more.
    fn try_cover(&mut self, growth_bytes: usize) -> bool {
        let bytes = self.compute_required_bytes(growth_bytes);
        if bytes <= self.reservation.get_bytes() {
            return true;
        }
        let operator_bytes = self.reservation.get_consumer_bytes() + bytes - self.reservation.get_bytes();
        if operator_bytes > self.limits.max_operator_bytes && self.get_group_count() > MAX_BATCH_ROWS {
            return false;
        }
        let is_granted = self
            .reservation
            .try_resize(bytes + self.limits.margin_bytes.min(self.reservation.get_consumer_bytes() / 4));
        self.reservation.shrink_to(bytes);
        is_granted
    }
}
