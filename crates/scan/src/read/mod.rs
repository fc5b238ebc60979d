//! Reads splits on a worker, within a fixed amount of scratch.
//!
//! ```text
//! column_groups  spills a row group that is too wide, a few columns at a time
//! row_group      filters segments and assembles batches (live_rows)
//! nested         assembles arrays, structs and maps from their leaves
//! column         evaluates predicates on dictionaries, and copies selected rows (selection, compress, values, convert, temporal)
//! decoder        expands levels and indexes, and locates values (rle, transcode)
//! page           walks page headers, and decompresses (header, codec, snappy)
//! input          reads one version of a file (prefetch, read_ahead, cache)
//! ```
//!
//! Every buffer is charged to a [`Scratch`] before it is allocated. A refused charge unwinds the whole scan, which
//! then holds nothing, and resumes after the last row that it emitted. A scan waits only for storage.

mod cache;
mod codec;
mod column;
mod column_groups;
mod compress;
mod convert;
mod decoder;
mod header;
mod input;
mod live_rows;
mod mask;
mod nested;
mod page;
mod prefetch;
mod read_ahead;
mod rle;
mod row_group;
mod runtime_filters;
mod scratch;
mod selection;
mod sequence;
mod snappy;
mod temporal;
mod transcode;
mod values;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::Int32Array;
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use plimsoll_page::{Batch, MAX_BATCH_BYTES};
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{Codec, ColumnChunk, RowGroup, ScanSpec, Split};
use plimsoll_spill::SpillSpace;
use plimsoll_storage::{is_local, name_file};

pub use self::cache::{CACHE_INDEX_BYTES_PER_BLOCK, InputCache};
use self::column_groups::WindowReader;
pub use self::header::PageHeader;
use self::input::{Input, get_block_buffer_bytes};
use self::page::{ChunkContext, MAX_WHOLE_PAGE_BYTES};
use self::prefetch::{Streams, compute_prefetch_bytes};
pub use self::read_ahead::ReadAhead;
use self::row_group::{RowGroupReader, compute_batch_scratch_bytes};
pub use self::runtime_filters::RuntimeFilters;
use self::scratch::{Refusal, Scratch};
use self::values::Values;
use crate::TableStorage;
use crate::conjunct::{Conjunct, list_compared_literals};

/// The most row groups whose requests to an object store run at once.
const MAX_OPEN_ROW_GROUPS: usize = 16;
/// The window, history and compressed input of a streamed page.
const STREAM_BYTES: usize = 360 << 10;
/// The most that an estimate asks for. A scan that needs more finds that out from page headers.
const MAX_ESTIMATED_PAGE_BYTES: usize = 3 << 20;
const MAX_ESTIMATED_DECODING_BYTES: usize = 32 << 20;
const MIN_WINDOW_SCRATCH_BYTES: usize = 12 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanOutcome {
    Finished,
    /// The scan holds nothing, and continues when it is called with this much scratch.
    NeedsScratch(usize),
}

/// The first row of a split that is not yet emitted or filtered out.
#[derive(Default)]
pub struct SplitProgress {
    row_group_index: usize,
    row: u64,
    /// Whether that row group's columns turned out not to fit together.
    is_too_wide: bool,
    read_ahead: ReadAhead,
}

pub struct Scanner {
    spec: ScanSpec,
    types: Vec<DataType>,
    conjuncts: Vec<Conjunct>,
    runtime_filters: RuntimeFilters,
    distinct_output: Vec<usize>,
    /// By column, the result of [`list_compared_literals`].
    compared_literals: Vec<Option<Vec<i128>>>,
    /// Whether the output is only the input of the filter that `compared_literals` describes.
    is_for_filter: bool,
    storage: TableStorage,
    /// A row group whose columns need more than `max_scratch_bytes` together goes through `spill_space`.
    spill_space: Option<SpillSpace>,
    max_scratch_bytes: usize,
    /// The most by which an estimate has fallen short. The splits of a table tend to be alike.
    shortfall_bytes: AtomicUsize,
}

impl Scanner {
    pub fn new(spec: &ScanSpec, storage: TableStorage) -> Result<Self> {
        let mut distinct_output = spec.output.clone();
        distinct_output.sort_unstable();
        distinct_output.dedup();
        let conjuncts = Conjunct::split_filter(spec)?;
        Ok(Self {
            spec: spec.clone(),
            types: spec.columns.iter().map(|column| column.data_type.clone()).collect(),
            conjuncts,
            runtime_filters: RuntimeFilters::default(),
            distinct_output,
            compared_literals: list_compared_literals(spec),
            is_for_filter: false,
            storage: storage.with_table_name(&spec.table_name),
            spill_space: None,
            max_scratch_bytes: usize::MAX,
            shortfall_bytes: AtomicUsize::new(0),
        })
    }

    /// Makes the scan spill a row group whose columns need more than `max_scratch_bytes` together.
    pub fn with_spilling(self, space: SpillSpace, max_scratch_bytes: usize) -> Self {
        Self { spill_space: Some(space), max_scratch_bytes, ..self }
    }

    pub fn with_runtime_filters(self, runtime_filters: RuntimeFilters) -> Self {
        Self { runtime_filters, ..self }
    }

    /// Returns an unfiltered scan of `columns`.
    fn project_columns(&self, columns: &[usize], is_for_filter: bool) -> Self {
        let spec = ScanSpec {
            table_name: self.spec.table_name.clone(),
            ..ScanSpec::from_columns(columns.iter().map(|&index| self.spec.columns[index].clone()).collect())
        };
        Self {
            compared_literals: columns.iter().map(|&index| self.compared_literals[index].clone()).collect(),
            is_for_filter,
            ..Self::new(&spec, self.storage.clone()).expect("there is no filter to compile")
        }
    }

    /// Returns the scratch with which [`Self::read_split`] will probably finish.
    pub fn estimate_scratch_bytes(&self, split: &Split) -> usize {
        if split.row_groups.iter().any(|row_group| self.is_estimated_too_wide(row_group)) {
            return self.get_window_scratch_bytes();
        }
        self.estimate_from_metadata(split) + self.shortfall_bytes.load(Ordering::Relaxed)
    }

    /// A scan that spills gains little from more scratch, so it leaves room for others.
    fn get_window_scratch_bytes(&self) -> usize {
        (self.max_scratch_bytes / 2).max(MIN_WINDOW_SCRATCH_BYTES)
    }

    fn is_estimated_too_wide(&self, row_group: &RowGroup) -> bool {
        row_group.list_chunks().count() > 1
            && self.estimate_row_group_bytes(row_group) > self.max_scratch_bytes
    }

    fn estimate_row_group_bytes(&self, row_group: &RowGroup) -> usize {
        self.estimate_decoding_bytes(row_group) + self.get_prefetch_bytes(row_group)
    }

    fn estimate_decoding_bytes(&self, row_group: &RowGroup) -> usize {
        let shared_bytes = row_group.list_chunks().map(estimate_shared_bytes).max().unwrap_or(0);
        let column_bytes: usize = row_group.list_chunks().map(estimate_column_bytes).sum();
        let string_bytes =
            row_group.list_chunks().map(estimate_copied_bytes).sum::<usize>().min(2 * MAX_BATCH_BYTES);
        let block_bytes = get_block_buffer_bytes(row_group);
        compute_batch_scratch_bytes(self, row_group)
            + shared_bytes
            + column_bytes
            + string_bytes
            + block_bytes
            + nested::estimate_assembly_bytes(row_group)
    }

    fn estimate_from_metadata(&self, split: &Split) -> usize {
        let decoding_bytes = split.row_groups.iter().map(|row_group| self.estimate_decoding_bytes(row_group));
        let prefetch_bytes = split.row_groups.iter().map(|row_group| self.get_prefetch_bytes(row_group));
        let largest_bytes = prefetch_bytes.clone().max().unwrap_or(0);
        decoding_bytes.max().unwrap_or(0).min(MAX_ESTIMATED_DECODING_BYTES)
            + prefetch_bytes.sum::<usize>().min(self.storage.prefetch_bytes).max(largest_bytes)
    }

    /// Emits the split's matching rows in order, starting at `progress`. It blocks the calling thread.
    /// While no row matches, it emits an empty batch now and then, so that `emit` can interrupt it.
    pub fn read_split(
        &self,
        split: &Split,
        progress: &mut SplitProgress,
        scratch_bytes: usize,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<ScanOutcome> {
        let scratch = Scratch::new(scratch_bytes);
        let emit = &mut |mut batch: Batch| {
            if !self.spec.has_position_column || batch.row_count == 0 {
                return emit(batch);
            }
            batch.columns.push(Arc::new(Int32Array::from_value(split.position, batch.row_count)));
            batch.split_to_limits().into_iter().try_for_each(&mut *emit)
        };
        match self.read_row_groups(split, progress, &scratch, emit) {
            Err(error) if let Some(Refusal { used_bytes, required_bytes }) = scratch.take_refusal(&error) => {
                // Fewer columns would not help if one page or row needs most of the scratch.
                let is_divisible = used_bytes > self.max_scratch_bytes / 2
                    && split.row_groups[progress.row_group_index].list_chunks().count() > 1;
                if required_bytes > self.max_scratch_bytes && is_divisible && !progress.is_too_wide {
                    progress.is_too_wide = true;
                    return Ok(ScanOutcome::NeedsScratch(self.get_window_scratch_bytes()));
                }
                // The margin is for the buffers that the scan has not reached yet.
                let estimated_bytes = self.estimate_from_metadata(split);
                let bytes = (required_bytes + scratch_bytes / 4).max(estimated_bytes);
                self.shortfall_bytes
                    .fetch_max((bytes - estimated_bytes).min(estimated_bytes), Ordering::Relaxed);
                Ok(ScanOutcome::NeedsScratch(bytes))
            }
            result => result,
        }
    }

    fn read_row_groups(
        &self,
        split: &Split,
        progress: &mut SplitProgress,
        scratch: &Scratch,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<ScanOutcome> {
        let (mut inputs, ReadAhead(mut started)) =
            (VecDeque::new(), std::mem::take(&mut progress.read_ahead));
        let mut last_file = None;
        while let unread @ [row_group, ..] = &split.row_groups[progress.row_group_index..] {
            progress.is_too_wide |= self.is_estimated_too_wide(row_group);
            if let Some(space) = self.spill_space.as_ref().filter(|_| progress.is_too_wide) {
                inputs.clear();
                WindowReader::new(self, space, row_group, scratch, row_group.rows.start.max(progress.row))
                    .read_window(&mut progress.row, emit)?;
                // Tasks that wait for the scratch get their turn between windows.
                if progress.row < row_group.rows.end {
                    return Ok(ScanOutcome::NeedsScratch(scratch.get_limit_bytes()));
                }
            } else {
                let open_count = self.count_open_row_groups(unread);
                for next in &unread[inputs.len().min(open_count)..open_count] {
                    inputs.push_back(self.open_input(next, scratch, started.pop_front(), &mut last_file)?);
                }
                let input = inputs.pop_front().expect("the first row group is open");
                self.read_row_group(row_group, &input, scratch, None, &mut progress.row, emit)?;
            }
            *progress = SplitProgress { row_group_index: progress.row_group_index + 1, ..Default::default() };
        }
        Ok(ScanOutcome::Finished)
    }

    fn open_input<'a>(
        &'a self,
        row_group: &'a RowGroup,
        scratch: &'a Scratch,
        streams: Option<Streams>,
        last_file: &mut input::LastFile,
    ) -> Result<Input<'a>> {
        Input::open(&self.storage, row_group, scratch, streams, last_file)
            .map_err(|error| name_file(&row_group.url, error))
    }

    /// `matches` is the filter's result for [`RowGroup::rows`], if that is known.
    fn read_row_group<'a>(
        &self,
        row_group: &RowGroup,
        input: &'a Input<'a>,
        scratch: &'a Scratch,
        matches: Option<&BooleanBuffer>,
        row: &mut u64,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<()> {
        let context = ChunkContext::new(input, scratch);
        let mut read_rows = || {
            let mut reader =
                RowGroupReader::new(self, &context, row_group, matches, row_group.rows.start.max(*row))?;
            while reader.get_row() < row_group.rows.end {
                let batches = reader.read_batches().map_err(|error| name_file(&row_group.url, error))?;
                batches.into_iter().try_for_each(&mut *emit)?;
                *row = reader.get_row();
            }
            Ok(())
        };
        let result = read_rows();
        // A modified file invalidates the rows that were emitted, and explains any other error.
        input.verify_version().map_err(|error| name_file(&row_group.url, error))?;
        result
    }

    fn get_prefetch_bytes(&self, row_group: &RowGroup) -> usize {
        if is_local(&row_group.url) { 0 } else { compute_prefetch_bytes(row_group, &self.storage) }
    }

    /// Returns how many of the leading row groups to keep open, so that the requests for small ones overlap.
    fn count_open_row_groups(&self, row_groups: &[RowGroup]) -> usize {
        let mut total_bytes = 0;
        let is_open = |row_group: &&RowGroup| {
            total_bytes += self.get_prefetch_bytes(row_group);
            !is_local(&row_group.url) && total_bytes <= self.storage.prefetch_bytes
        };
        row_groups.iter().take(MAX_OPEN_ROW_GROUPS).take_while(is_open).count().max(1)
    }
}

fn estimate_page_buffer_bytes(chunk: &ColumnChunk, page_bytes: u32) -> usize {
    let page_bytes = page_bytes as usize;
    match chunk.codec {
        Codec::Uncompressed | Codec::Snappy if page_bytes > MAX_WHOLE_PAGE_BYTES => STREAM_BYTES,
        _ => page_bytes.min(MAX_ESTIMATED_PAGE_BYTES) * 9 / 8 + 1024,
    }
}

/// Estimates what a column holds while its row group is read: a page and the decoded dictionary.
fn estimate_column_bytes(chunk: &ColumnChunk) -> usize {
    let values = Values::new(&chunk.format);
    let data_bytes =
        if matches!(values, Values::Strings { .. }) { chunk.sizes.dictionary_bytes as usize } else { 0 };
    estimate_page_buffer_bytes(chunk, chunk.sizes.page_bytes)
        + chunk.sizes.entry_count as usize * values.get_width()
        + data_bytes
}

/// Estimates what a column needs only while one of its pages is loaded.
fn estimate_shared_bytes(chunk: &ColumnChunk) -> usize {
    let page_bytes = chunk.sizes.page_bytes.max(chunk.sizes.dictionary_bytes);
    let buffer_bytes = estimate_page_buffer_bytes(chunk, page_bytes);
    let compressed_bytes =
        buffer_bytes.min((chunk.byte_range.end - chunk.byte_range.start) as usize * 9 / 8 + 1024);
    let growth_bytes = buffer_bytes.saturating_sub(estimate_page_buffer_bytes(chunk, chunk.sizes.page_bytes));
    compressed_bytes + growth_bytes + codec::get_context_bytes(chunk.codec, buffer_bytes)
}

/// Estimates the charge for the strings that one batch copies from a column's pages.
fn estimate_copied_bytes(chunk: &ColumnChunk) -> usize {
    if matches!(Values::new(&chunk.format), Values::Strings { .. }) {
        2 * chunk.sizes.page_bytes as usize
    } else {
        0
    }
}
