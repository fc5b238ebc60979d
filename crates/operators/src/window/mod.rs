//! Window functions and ordered aggregates.
//!
//! Partitions are divided by hash into [`groups`], most of which are small enough to be sorted in one buffer. A lane
//! takes the largest remaining group, sorts its rows, appends them to a spillable [`spool`], and evaluates them
//! once their partition is complete. Every function reads the spool through
//! cursors that only advance, so it takes linear time and a few blocks of scratch, however large the
//! partition or the frame.
//!
//! The length of a row's results is not known in advance. A step that measures more than its scratch allows raises
//! the bound on a row and returns, and the next step repeats that evaluation.

mod extremes;
mod frames;
mod function;
mod gather;
mod groups;
mod indexing;
mod ordered;
mod rank_filter;
mod spool;
mod totals;

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_expr::{ExactSum, Numeric};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, Strings};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, SortKey};
use plimsoll_protocol::window::{OrderedAggregate, WindowFunction, WindowSpec};

use self::frames::Rows;
use self::function::{Evaluator, Results};
use self::groups::{Group, GroupQueue, GroupSet};
pub use self::rank_filter::RankFilter;
use self::spool::{Block, Index, Loader, Spool};
use crate::Context;
use crate::payload::{Payload, iterate_unpacked};
use crate::pipeline::{Operator, Output, Source, Step};
use crate::sort::Sort;

/// The input bytes of one block. With its index columns, a block is within the limits of a batch.
const BLOCK_BYTES: usize = MAX_BATCH_BYTES / 2;
/// The scratch for all functions' results, which decides how many rows are evaluated at once.
const RESULT_BYTES: usize = 768 << 10;
const EVALUATIONS_PER_STEP: usize = 16;
/// Smaller groups are sorted together.
const MIN_SORTED_BYTES: usize = 256 << 10;
/// The free memory that groups leave to each lane's sort and spool, which cannot revoke from their own node.
const LANE_HEADROOM_BYTES: usize = 4 << 20;

/// One lane's progress through its sorted rows, in positions.
struct Progress {
    evaluators: Vec<Evaluator>,
    /// The partition and the peers of the last row evaluated.
    last_ranges: [Range<usize>; 2],
    evaluated_end: usize,
    /// It exceeds `evaluated_end` after an evaluation that must be repeated.
    emitted_end: usize,
    /// The end of the complete partitions.
    complete_end: usize,
    spooled_end: usize,
    phase: Phase,
}

#[derive(Clone)]
enum Phase {
    /// Rows move from `group` to the sort, which has `bytes` of them.
    Loading {
        group: Option<Group>,
        bytes: usize,
    },
    Dividing {
        group: Group,
        subgroups: Arc<GroupSet>,
    },
    Sorting,
}

struct Lane {
    sort: Arc<Sort>,
    spool: Arc<Spool>,
    /// Only the lane itself locks this.
    progress: Mutex<Progress>,
    /// The length of one row's results for which the lane has requested scratch.
    requested_bytes: AtomicUsize,
}

pub struct Window {
    context: Arc<Context>,
    /// If there is one, the other fields describe packed rows.
    payload: Option<Payload>,
    spec: WindowSpec,
    input_types: Vec<DataType>,
    groups: Option<GroupQueue>,
    sort_keys: Vec<SortKey>,
    lanes: Vec<Lane>,
    max_evaluated_rows: usize,
    string_function_count: usize,
}

impl Window {
    pub fn new(context: Arc<Context>, input_types: &[DataType], spec: &WindowSpec) -> Arc<Self> {
        let mut columns = Vec::new();
        spec.map_columns(|column| columns.push(column));
        let Some(payload) = Payload::try_new(input_types, columns) else {
            return Self::with_payload(context, input_types, spec, None);
        };
        let spec = spec.map_columns(|column| payload.find_packed_column(column));
        Self::with_payload(context, &payload.list_packed_types(), &spec, Some(payload))
    }

    fn with_payload(
        context: Arc<Context>,
        input_types: &[DataType],
        spec: &WindowSpec,
        payload: Option<Payload>,
    ) -> Arc<Self> {
        let partition_keys = spec.partition_keys.iter().map(|&column| SortKey {
            column,
            is_descending: false,
            nulls_first: false,
        });
        let sort_keys: Vec<_> = partition_keys.chain(spec.order_keys.iter().copied()).collect();
        let function_types = spec.get_output_types(input_types).split_off(input_types.len());
        let create_lane = |_| {
            let evaluators = spec.functions.iter().zip(function_types.iter().cloned());
            let progress = Progress {
                evaluators: evaluators
                    .map(|(function, data_type)| Evaluator::new(*function, data_type))
                    .collect(),
                last_ranges: Default::default(),
                evaluated_end: 0,
                emitted_end: 0,
                complete_end: 0,
                spooled_end: 0,
                phase: Phase::Sorting,
            };
            let spool = Spool::new(&context, input_types);
            let sort = Sort::with_partitions(
                context.clone(),
                input_types.to_vec(),
                sort_keys.clone(),
                spec.partition_keys.len(),
                None,
            );
            Lane { sort, spool, progress: Mutex::new(progress), requested_bytes: AtomicUsize::new(0) }
        };
        let lane_count = if spec.partition_keys.is_empty() { 1 } else { context.lane_count };
        let result_row_bytes: usize = spec.functions.iter().map(get_result_bytes).sum();
        Arc::new(Self {
            lanes: (0..lane_count).map(create_lane).collect(),
            groups: (!spec.partition_keys.is_empty()).then(|| GroupQueue::new(&context)),
            context,
            payload,
            spec: spec.clone(),
            input_types: input_types.to_vec(),
            sort_keys,
            max_evaluated_rows: (RESULT_BYTES / result_row_bytes.max(1)).max(1),
            string_function_count: function_types
                .iter()
                .filter(|data_type| Strings::is_string_type(data_type))
                .count(),
        })
    }

    /// Returns the input's rows with the functions' results. Every `push` must have returned.
    pub fn finish(self: &Arc<Self>) -> Arc<dyn Source> {
        self.groups.iter().for_each(|groups| groups.push_groups(&groups.root));
        self.clone()
    }

    /// Takes a group, or moves one chunk of it. Returns the next phase, or `None` if no rows are left.
    fn load_rows(&self, sort: &Sort, mut phase: Phase, output: &mut dyn Output) -> Result<Option<Phase>> {
        let Some(groups) = &self.groups else { return Ok(None) };
        let chunk = match &phase {
            &Phase::Loading { group: None, bytes } => return Ok(self.take_group(groups, sort, bytes)),
            Phase::Loading { group: Some(group), .. } | Phase::Dividing { group, .. } => group.pop_chunk()?,
            Phase::Sorting => None,
        };
        match (&mut phase, chunk) {
            (Phase::Loading { bytes, .. }, Some(chunk)) => chunk.decode(&self.input_types, |batch| {
                *bytes += batch.get_decoded_bytes();
                self.spill_groups()?;
                sort.push(batch, output)?;
                output.yield_cpu()
            })?,
            (Phase::Dividing { subgroups, .. }, Some(chunk)) => chunk.decode(&self.input_types, |batch| {
                self.spill_groups()?;
                subgroups.append_batch(&batch, &self.spec.partition_keys)?;
                output.yield_cpu()
            })?,
            (Phase::Loading { group, .. }, None) => *group = None,
            (Phase::Dividing { subgroups, .. }, None) => {
                groups.push_groups(subgroups);
                phase = Phase::Loading { group: None, bytes: 0 };
            }
            (Phase::Sorting, _) => {}
        }
        Ok(Some(phase))
    }

    /// `sort` already has `bytes` of rows.
    fn take_group(&self, groups: &GroupQueue, sort: &Sort, bytes: usize) -> Option<Phase> {
        let Some(group) = (bytes < MIN_SORTED_BYTES).then(|| groups.pop_group()).flatten() else {
            return (bytes > 0).then_some(Phase::Sorting);
        };
        Some(match (bytes == 0).then(|| group.try_create_subgroups(&self.context, sort)).flatten() {
            Some(subgroups) => Phase::Dividing { group, subgroups },
            None => Phase::Loading { group: Some(group), bytes },
        })
    }

    fn spill_groups(&self) -> Result<()> {
        while let Some(groups) = &self.groups
            && self.context.memory.get_uncontested_bytes() < LANE_HEADROOM_BYTES * self.lanes.len()
            && groups.spill_group()?
        {}
        Ok(())
    }

    /// Moves one step of the sort's output into the spool.
    fn spool_rows(&self, sort: &Sort, progress: &mut Progress, loader: Loader) -> Result<()> {
        self.spill_groups()?;
        let mut appender = Appender { window: self, progress, loader, last_block: None };
        if sort.merge_step(BLOCK_BYTES, &mut appender)? == Step::Finished {
            (progress.phase, progress.complete_end) =
                (Phase::Loading { group: None, bytes: 0 }, progress.spooled_end);
        }
        Ok(())
    }

    /// Evaluates and emits the next rows of one block. Returns false if it must be repeated with more scratch.
    fn evaluate_rows(&self, lane: &Lane, progress: &mut Progress, loader: &mut Loader) -> Result<bool> {
        let (start, block) = (progress.evaluated_end, loader.load_block(progress.evaluated_end)?);
        let end = block.positions.end.min(progress.complete_end).min(start + self.max_evaluated_rows);
        let batch = block.batch.slice(start - block.positions.start..end - block.positions.start);
        let (mut evaluators, mut last_ranges) = (progress.evaluators.clone(), progress.last_ranges.clone());
        let rows = Rows::new(Block { positions: start..end, batch }, &mut last_ranges, loader)?;
        let evaluate = |evaluator: &mut Evaluator| evaluator.evaluate(&self.spec.order_keys, &rows, loader);
        let results = evaluators.iter_mut().map(evaluate).collect::<Result<Vec<_>>>()?;

        let string_limit_bytes = MAX_BATCH_BYTES / self.string_function_count.max(1);
        while progress.emitted_end < end {
            let row = progress.emitted_end - start;
            let mut batch = self.read_rows(&rows, &results, row..end - start, string_limit_bytes, loader)?;
            if batch.row_count == 0 {
                let lengths = results.iter().map(|results| results.measure_length(&rows, row, loader));
                let bytes = lengths.sum::<Result<usize>>()?;
                if bytes > lane.requested_bytes.load(Relaxed).max(MAX_BATCH_BYTES) {
                    // The margin keeps the number of repetitions logarithmic.
                    lane.requested_bytes.store(bytes + bytes / 32, Relaxed);
                    return Ok(false);
                }
                batch = self.read_rows(&rows, &results, row..row + 1, bytes, loader)?;
            }
            progress.emitted_end += batch.row_count;
            let mut emit = |batch| loader.output.emit(batch);
            match &self.payload {
                None => batch.split_to_limits().into_iter().try_for_each(&mut emit),
                payload => iterate_unpacked(payload.as_ref(), &batch, MAX_BATCH_BYTES).try_for_each(emit),
            }?;
        }
        let partition = &last_ranges[0];
        loader.spool.discard_before(if end == partition.end { end } else { partition.start })?;
        (progress.evaluators, progress.last_ranges, progress.evaluated_end) = (evaluators, last_ranges, end);
        Ok(true)
    }

    /// Returns the output for the leading rows of `range` in which each function's strings fit in `limit_bytes`.
    fn read_rows(
        &self,
        rows: &Rows,
        results: &[Results],
        mut range: Range<usize>,
        limit_bytes: usize,
        loader: &mut Loader,
    ) -> Result<Batch> {
        let inputs = rows.block.batch.columns[..self.input_types.len()].iter();
        let mut columns: Vec<ArrayRef> =
            inputs.map(|column| column.slice(range.start, range.len())).collect();
        for results in results {
            let column = results.read_values(rows, range.clone(), limit_bytes, loader)?;
            if column.is_empty() {
                return Ok(Batch::new(Vec::new(), 0));
            }
            range.end = range.start + column.len();
            columns.push(column);
        }
        Ok(Batch::new(columns.iter().map(|column| column.slice(0, range.len())).collect(), range.len()))
    }
}

/// Returns a bound on the bytes of one result, not counting a string read from the spool.
fn get_result_bytes(function: &WindowFunction) -> usize {
    match function {
        WindowFunction::Aggregate {
            aggregate: Aggregate { function: AggregateFunction::ExactFloatSum, .. },
            ..
        } => ExactSum::MAX_HEAP_BYTES + size_of::<u128>(),
        WindowFunction::Aggregate {
            aggregate: Aggregate { function: AggregateFunction::NumericSum, .. },
            ..
        } => Numeric::MAX_ENCODED_BYTES + size_of::<u128>(),
        _ => size_of::<usize>() + size_of::<u128>(),
    }
}

/// Receives the sort's output.
struct Appender<'a, 'b> {
    window: &'a Window,
    progress: &'a mut Progress,
    loader: Loader<'b>,
    last_block: Option<Rc<Block>>,
}

impl Output for Appender<'_, '_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        let previous = match (self.last_block.take(), self.progress.spooled_end) {
            (None, end) if end > self.progress.complete_end => Some(self.loader.load_block(end - 1)?),
            (block, _) => block,
        };
        let window = self.window;
        let block = indexing::index_batch(
            batch,
            previous.as_deref(),
            self.progress.spooled_end,
            &window.sort_keys,
            window.spec.partition_keys.len(),
        );
        drop(previous);
        self.loader.spool.append(&block)?;
        self.progress.spooled_end = block.positions.end;
        self.progress.complete_end = block.get_last_indexes()[Index::PartitionStart as usize] as usize;
        self.last_block = Some(Rc::new(block));
        self.yield_cpu()
    }

    fn yield_cpu(&mut self) -> Result<()> {
        self.loader.output.yield_cpu()
    }

    fn get_lane(&self) -> usize {
        self.loader.output.get_lane()
    }
}

impl Operator for Window {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()> {
        let batch = self.payload.as_ref().map(|payload| payload.pack_batch(&batch)).unwrap_or(batch);
        let Some(groups) = &self.groups else { return self.lanes[0].sort.push(batch, output) };
        groups.root.append_batch(&batch, &self.spec.partition_keys)
    }
}

impl Source for Window {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let Some(lane) = self.lanes.get(output.get_lane()) else { return Ok(Step::Finished) };
        self.context.check_revocations()?;
        let (mut progress, mut loader) = (lane.progress.lock(), Loader::new(&lane.spool, output));
        if progress.evaluated_end == progress.complete_end {
            if !matches!(progress.phase, Phase::Sorting) {
                let Some(phase) = self.load_rows(&lane.sort, progress.phase.clone(), loader.output)? else {
                    return Ok(Step::Finished);
                };
                progress.phase = phase;
                return Ok(Step::Continue);
            }
            return self.spool_rows(&lane.sort, &mut progress, loader).map(|()| Step::Continue);
        }
        for _ in 0..EVALUATIONS_PER_STEP {
            if progress.evaluated_end == progress.complete_end
                || !self.evaluate_rows(lane, &mut progress, &mut loader)?
            {
                break;
            }
        }
        Ok(Step::Continue)
    }

    fn get_max_row_bytes(&self) -> usize {
        let input_bytes = match &self.groups {
            Some(groups) => self.lanes[0].sort.bound_row_bytes(groups.root.pages.get_max_row_bytes()),
            None => Source::get_max_row_bytes(&*self.lanes[0].sort),
        };
        let input_bytes =
            self.payload.as_ref().map_or(input_bytes, |payload| payload.bound_row_bytes(input_bytes));
        let is_concatenation = |function: &WindowFunction| {
            matches!(function, WindowFunction::Ordered(OrderedAggregate::StringAgg { .. }))
        };
        let unmeasured_bytes = match self.spec.functions.iter().any(is_concatenation) {
            true => MAX_BATCH_BYTES,
            false => MAX_BATCH_BYTES.min(input_bytes * self.string_function_count),
        };
        let requested_bytes = self.lanes.iter().map(|lane| lane.requested_bytes.load(Relaxed));
        let result_bytes: usize = self.spec.functions.iter().map(get_result_bytes).sum();
        input_bytes + requested_bytes.fold(unmeasured_bytes, usize::max) + result_bytes
    }
}
