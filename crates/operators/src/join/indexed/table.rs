//! The coded build rows of one join with their index, and what the join makes of their match vectors.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{BooleanArray, BooleanBufferBuilder, Int8Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use plimsoll_memory::get_allocation_bytes;
use plimsoll_page::{
    ARRAY_OVERHEAD_BYTES, CodedBatch, CodedColumn, DistinctRows, MAX_BATCH_ROWS, Mapping, expand_bits,
    get_decoded_width, hash_rows, list_set_bits,
};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::RowOutput;

use super::ordered_index::{MatchVector, OrderedIndex};
use crate::Context;
use crate::join::matcher::evaluate_condition;
use crate::join::plan::{BUILD, Condition, JoinPlan, PROBE, SideColumn};
use crate::pipeline::Output;

pub struct IndexedTable {
    rows: CodedBatch,
    index: OrderedIndex,
    /// By row. It is empty unless the build side is tracked.
    flags: Vec<AtomicBool>,
}

fn hash_columns<'a>(columns: impl Iterator<Item = &'a CodedColumn>, row_count: usize) -> Vec<u64> {
    hash_rows(&Vec::from_iter(columns.map(CodedColumn::to_array)), row_count)
}

fn list_parts(batches: &[CodedBatch], column: usize) -> Vec<&CodedColumn> {
    batches.iter().map(|batch| &batch.columns[column]).collect()
}

impl IndexedTable {
    /// Returns the most by which the table of `batches` exceeds them, and the further memory that building it takes.
    pub fn bound_build_bytes(batches: &[CodedBatch]) -> (usize, usize) {
        let row_count: usize = batches.iter().map(|batch| batch.row_count).sum();
        let get_bytes =
            |row_bytes: usize| get_allocation_bytes(row_bytes * row_count) + 2 * ARRAY_OVERHEAD_BYTES;
        let (mut added_bytes, mut code_bytes, mut max_array_bytes) =
            (OrderedIndex::compute_bytes(row_count) + get_bytes(1), 0, 0);
        for column in 0..batches[0].columns.len() {
            let parts = list_parts(batches, column);
            added_bytes += get_allocation_bytes(row_count.div_ceil(4));
            if CodedColumn::have_common_line(&parts) {
                code_bytes += get_bytes(size_of::<u32>());
            } else {
                // The values may get codes of their own.
                let array_bytes =
                    get_bytes(get_decoded_width(parts[0].get_type())) + get_bytes(size_of::<u32>());
                (added_bytes, max_array_bytes) =
                    (added_bytes + array_bytes, array_bytes.max(max_array_bytes));
            }
        }
        (added_bytes, code_bytes + max_array_bytes)
    }

    /// `batches` are not empty, and have no selection and no key that matches nothing.
    pub fn try_build(plan: &JoinPlan, batches: &[CodedBatch]) -> Option<Self> {
        let (side, row_count) = (&plan.sides[BUILD], batches.iter().map(|batch| batch.row_count).sum());
        let mut hashes = Vec::with_capacity(row_count);
        for batch in batches {
            hashes.extend(hash_columns(side.keys.iter().map(|&key| &batch.columns[key]), batch.row_count));
        }
        let index = OrderedIndex::try_build(hashes)?;
        let concatenate_column = |column: usize| {
            match CodedColumn::concatenate(&list_parts(batches, column)) {
                // Each lookup would otherwise copy the array to remove its NULLs.
                column @ CodedColumn::Array(_) if column.get_nulls().is_some() => {
                    column.look_up_rows(&(0..row_count as u32).collect())
                }
                column => column,
            }
        };
        Some(Self {
            rows: CodedBatch::new(
                (0..side.get_input_types().len()).map(concatenate_column).collect(),
                row_count,
            ),
            index,
            flags: (0..if side.is_tracked() { row_count } else { 0 })
                .map(|_| AtomicBool::new(false))
                .collect(),
        })
    }

    pub fn measure_heap_bytes(&self) -> usize {
        self.rows.measure_heap_bytes(get_allocation_bytes)
            + OrderedIndex::compute_bytes(self.rows.row_count)
            + get_allocation_bytes(self.flags.len())
    }

    /// Returns the rows in batches, each with its match flags if those are tracked.
    fn iterate_rows(&self) -> impl Iterator<Item = (CodedBatch, &[AtomicBool])> {
        (0..self.rows.row_count).step_by(MAX_BATCH_ROWS).map(|start| {
            let rows = start..self.rows.row_count.min(start + MAX_BATCH_ROWS);
            (self.rows.slice(rows.clone()), self.flags.get(rows).unwrap_or_default())
        })
    }

    /// Returns the rows as the hybrid join stores them.
    pub fn iterate_stored_rows(&self) -> impl Iterator<Item = CodedBatch> {
        self.iterate_rows().map(|(mut batch, flags)| {
            if !flags.is_empty() {
                let flags = Int8Array::from_iter_values(flags.iter().map(|flag| flag.load(Relaxed).into()));
                batch.columns.push(CodedColumn::Array(Arc::new(flags)));
            }
            batch
        })
    }

    /// Emits what the join owes for its build rows, once they have met all probe rows.
    pub fn emit_build_rows(&self, plan: &JoinPlan, output: &mut dyn Output) -> Result<()> {
        for (batch, flags) in self.iterate_rows().take_while(|(_, flags)| !flags.is_empty()) {
            let mut start = 0;
            for batch in batch.split_rows(bound_added_bytes(plan, BUILD)) {
                let is_matched =
                    BooleanBuffer::collect_bool(batch.row_count, |row| flags[start + row].load(Relaxed));
                start += batch.row_count;
                emit_tracked_rows(plan, BUILD, &batch, is_matched, output)?;
            }
        }
        Ok(())
    }

    pub fn match_batch(
        &self,
        plan: &JoinPlan,
        context: &Context,
        batch: CodedBatch,
        output: &mut dyn Output,
    ) -> Result<()> {
        let batch = batch.compact_if_sparse();
        batch
            .split_rows(bound_added_bytes(plan, PROBE))
            .try_for_each(|batch| self.match_slice(plan, context, &batch, output))
    }

    fn match_slice(
        &self,
        plan: &JoinPlan,
        context: &Context,
        batch: &CodedBatch,
        output: &mut dyn Output,
    ) -> Result<()> {
        let side = &plan.sides[PROBE];
        let keys = DistinctRows::new(&batch.select_columns(&side.keys));
        let get_key = |column| {
            &keys.entries.columns[side.keys.iter().position(|&key| key == column).expect("it is a key")]
        };
        let hashes = hash_columns(keys.entries.columns.iter(), keys.entries.row_count);
        let validity = side.combine_key_nulls(|column| get_key(column).get_nulls());
        // With one vector, an outer join emits its unmatched rows among its pairs.
        let pads_pairs = plan.emits_pairs && side.rows == RowOutput::Unmatched && !self.index.has_duplicates;
        let mut is_matched = BooleanBuffer::new_unset(batch.row_count);
        for MatchVector { mut is_found, rows } in self.index.list_matches(&hashes, validity.as_ref()) {
            let look_up_entries = |column: usize| self.rows.columns[column].look_up_rows(&rows);
            let get_column = |&SideColumn { side, column }: &SideColumn| match side {
                PROBE => batch.columns[column].clone(),
                _ => keys.repeat_values(look_up_entries(column)),
            };
            if let Some(condition) = plan.condition.as_ref().filter(|condition| !condition.has_residual) {
                let inputs = condition.inputs.iter().map(|input| match input.side {
                    PROBE => get_key(input.column).clone(),
                    _ => look_up_entries(input.column),
                });
                is_found = test_pairs(condition, context, inputs.collect(), is_found, output)?;
            }
            let mut pairs = keys.repeat_bits(is_found);
            batch.selection.iter().for_each(|selection| pairs = &pairs & selection);
            context.counters.pair_count.fetch_add(pairs.count_set_bits() as u64, Relaxed);
            if let Some(condition) = plan.condition.as_ref().filter(|condition| condition.has_residual) {
                pairs = test_pairs(
                    condition,
                    context,
                    condition.inputs.iter().map(get_column).collect(),
                    pairs,
                    output,
                )?;
            }
            if !self.flags.is_empty() {
                let rows = keys.repeat_codes(&rows);
                list_set_bits(&pairs)
                    .iter()
                    .for_each(|&pair| self.flags[rows[pair as usize] as usize].store(true, Relaxed));
            }
            is_matched = &is_matched | &pairs;
            if pads_pairs {
                let nulls = NullBuffer::new(pairs);
                let pad_column = |column: &SideColumn| {
                    get_column(column).add_nulls(Some(&nulls).filter(|_| column.side == BUILD))
                };
                return output.emit_coded(
                    batch.replace_columns(plan.output.iter().flatten().map(pad_column).collect()),
                );
            }
            if plan.emits_pairs && pairs.count_set_bits() > 0 {
                let columns = plan.output.iter().flatten().map(get_column).collect();
                output.emit_coded(CodedBatch::new(columns, batch.row_count).retain_rows(&pairs))?;
            } else if plan.condition.is_none() && self.flags.is_empty() {
                break;
            }
        }
        emit_tracked_rows(plan, PROBE, batch, is_matched, output)
    }
}

/// Returns the most bytes that the output or the condition adds to a coded row of `side`.
fn bound_added_bytes(plan: &JoinPlan, side: usize) -> usize {
    let bound_column = |column: &SideColumn| match &plan.sides[column.side].types[column.column] {
        data_type if Mapping::is_linear_type(data_type) => size_of::<u32>(),
        data_type => get_decoded_width(data_type).max(size_of::<u32>()),
    };
    let inputs = plan.condition.iter().flat_map(|condition| &condition.inputs);
    plan.output.iter().flatten().chain(inputs).filter(|column| column.side != side).map(bound_column).sum()
}

/// Returns which of `candidates` meet `condition`. No other row of `inputs` is evaluated.
fn test_pairs(
    condition: &Condition,
    context: &Context,
    inputs: Vec<CodedColumn>,
    candidates: BooleanBuffer,
    output: &dyn Output,
) -> Result<BooleanBuffer> {
    let mut outcomes = BooleanBufferBuilder::new(candidates.len());
    CodedBatch::new(inputs, candidates.len()).retain_rows(&candidates).materialize(&mut |pairs| {
        evaluate_condition(condition, context, &pairs, output)
            .map(|is_met| outcomes.append_buffer(is_met.values()))
    })?;
    let outcomes = outcomes.finish();
    Ok(if outcomes.count_set_bits() == outcomes.len() {
        candidates
    } else {
        expand_bits(&outcomes, &candidates)
    })
}

/// Emits what the join owes for the selected rows of `side`, given their final match flags.
fn emit_tracked_rows(
    plan: &JoinPlan,
    side: usize,
    batch: &CodedBatch,
    is_matched: BooleanBuffer,
    output: &mut dyn Output,
) -> Result<()> {
    let batch = match plan.sides[side].rows {
        RowOutput::None => return output.yield_cpu(),
        RowOutput::Matched => batch.clone().retain_rows(&is_matched),
        RowOutput::Unmatched => batch.clone().retain_rows(&!&is_matched),
        RowOutput::Marked => batch.clone(),
    };
    let columns = plan.output.iter().map(|column| match column {
        Some(column) if column.side == side => batch.columns[column.column].clone(),
        Some(column) => {
            CodedColumn::create_nulls(&plan.sides[column.side].types[column.column], batch.row_count)
        }
        None => CodedColumn::Array(Arc::new(BooleanArray::new(is_matched.clone(), None))),
    });
    output.emit_coded(batch.replace_columns(columns.collect()))
}
