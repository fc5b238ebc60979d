//! Window functions and ordered aggregates.
//!
//! Partitions are divided among the lanes by hash. Each lane sorts its rows, appends them to a spillable
//! [`spool`], and evaluates them once their partition is complete. Every function reads the spool through
//! cursors that only advance, so it takes linear time and a few blocks of scratch, however large the
//! partition or the frame.
//!
//! The length of a row's results is not known in advance. A step that measures more than its scratch allows raises
//! the bound on a row and returns, and the next step repeats that evaluation.

mod extremes;
mod frames;
mod function;
mod gather;
mod indexing;
mod ordered;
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
use plimsoll_expr::ExactSum;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, Partitioning, Strings, hash_rows};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::{Aggregate, AggregateFunction, SortKey};
use plimsoll_protocol::window::{OrderedAggregate, WindowFunction, WindowSpec};

use self::frames::Rows;
use self::function::{Evaluator, Results};
use self::spool::{Block, Index, Loader, Spool};
use crate::Context;
use crate::pipeline::{Operator, Output, Source, Step};
use crate::sort::Sort;

/// The input bytes of one block. With its index columns, a block is within the limits of a batch.
const BLOCK_BYTES: usize = MAX_BATCH_BYTES / 2;
/// The scratch for all functions' results, which decides how many rows are evaluated at once.
const RESULT_BYTES: usize = 768 << 10;
const EVALUATIONS_PER_STEP: usize = 16;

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
    is_sort_finished: bool,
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
    spec: WindowSpec,
    input_column_count: usize,
    sort_keys: Vec<SortKey>,
    lanes: Vec<Lane>,
    max_evaluated_rows: usize,
    string_function_count: usize,
}

impl Window {
    pub fn new(context: Arc<Context>, input_types: &[DataType], spec: &WindowSpec) -> Arc<Self> {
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
                is_sort_finished: false,
            };
            let spool = Spool::new(&context, input_types);
            let sort = Sort::new(context.clone(), input_types.to_vec(), sort_keys.clone(), None);
            Lane { sort, spool, progress: Mutex::new(progress), requested_bytes: AtomicUsize::new(0) }
        };
        let lane_count = if spec.partition_keys.is_empty() { 1 } else { context.lane_count };
        let result_row_bytes: usize = spec.functions.iter().map(get_result_bytes).sum();
        Arc::new(Self {
            lanes: (0..lane_count).map(create_lane).collect(),
            context,
            spec: spec.clone(),
            input_column_count: input_types.len(),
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
        self.clone()
    }

    /// Moves one step of the sort's output into the spool.
    fn spool_rows(&self, sort: &Sort, progress: &mut Progress, loader: Loader) -> Result<()> {
        let mut appender = Appender { window: self, progress, loader, last_block: None };
        if sort.merge_step(BLOCK_BYTES, &mut appender)? == Step::Finished {
            (progress.is_sort_finished, progress.complete_end) = (true, progress.spooled_end);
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
            batch.split_to_limits().into_iter().try_for_each(|batch| loader.output.emit(batch))?;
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
        let inputs = rows.block.batch.columns[..self.input_column_count].iter();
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
            (None, end @ 1..) => Some(self.loader.load_block(end - 1)?),
            (block, _) => block,
        };
        let window = self.window;
        let block = indexing::index_batch(
            batch,
            previous.as_deref(),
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
        if let [lane] = &self.lanes[..] {
            return lane.sort.push(batch, output);
        }
        let hashes = hash_rows(&batch.select_columns(&self.spec.partition_keys).columns, batch.row_count);
        let get_lane = |hash: u64| (((hash >> 32) * self.lanes.len() as u64) >> 32) as u32;
        let partitioning = Partitioning::from_hashes(&hashes, self.lanes.len(), get_lane);
        self.lanes.iter().enumerate().try_for_each(|(index, lane)| {
            lane.sort
                .push(batch.take_rows(&partitioning.get_all_rows()[partitioning.get_range(index)])?, output)
        })
    }
}

impl Source for Window {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        let Some(lane) = self.lanes.get(output.get_lane()) else { return Ok(Step::Finished) };
        self.context.check_revocations()?;
        let (mut progress, mut loader) = (lane.progress.lock(), Loader::new(&lane.spool, output));
        if progress.evaluated_end == progress.complete_end {
            if progress.is_sort_finished {
                return Ok(Step::Finished);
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
        let input_bytes =
            self.lanes.iter().map(|lane| Source::get_max_row_bytes(&*lane.sort)).max().unwrap_or(0);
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
