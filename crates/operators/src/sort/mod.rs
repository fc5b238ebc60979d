//! External sort and top-N.
//!
//! Batches collect in one reserved buffer. The lane that fills it, or is refused memory, sorts it into a
//! *run* of pages while the other lanes fill the next. Runs stay in memory until it is needed. The source
//! then merges them, in several passes if their cursors do not all fit. Rows that all fit in one buffer are
//! emitted from it instead.
//!
//! A revocation spills runs first, then drops the merge's cursors, and sorts the buffer last.

mod cutoff;
pub(crate) mod keys;
mod merge;
mod order;
mod partition_ids;
mod range;
mod run;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::datatypes::DataType;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable, get_allocation_bytes};
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_decoded_width};
use plimsoll_protocol::Result;
use plimsoll_protocol::plan::SortKey;

use self::cutoff::Cutoff;
use self::merge::Merger;
use self::order::{ENTRY_BYTES, has_strings, sort_batches};
pub(crate) use self::order::{iterate_slices, load_word};
pub use self::range::{KeySampler, MAX_RANGE_KEY_BYTES, RangePartitioner};
use self::run::RunWriter;
use crate::Context;
use crate::payload::{Payload, iterate_unpacked};
use crate::pipeline::{Operator, Output, Source, Step};

const MIN_RUN_BYTES: usize = 1 << 20;
/// Bounds the time for which one lane sorts without yielding.
const MAX_RUN_BYTES: usize = 32 << 20;
/// A step merges at least this much, which amortizes reloading cursors that have no reservation.
const STEP_BYTES: usize = 2 << 20;

struct Layout {
    types: Vec<DataType>,
    keys: Vec<SortKey>,
    /// The bytes a row that sorting needs besides the row.
    extra_row_bytes: usize,
}

/// Unsorted rows, with a reservation that also covers sorting them.
struct Buffer {
    batches: Vec<Batch>,
    row_count: usize,
    reservation: Reservation,
}

struct State {
    buffer: Buffer,
    /// The sorted buffer, less the rows that were emitted from it.
    sorted: Option<(Batch, Reservation)>,
    merger: Merger,
    /// The rows that remain to be emitted.
    limit: usize,
    cutoff: Option<Arc<Cutoff>>,
}

pub struct Sort {
    context: Arc<Context>,
    /// The keys in the input, whose columns differ from those of `layout` if there is a `payload`.
    input_keys: Vec<SortKey>,
    partition_key_count: usize,
    payload: Option<Payload>,
    layout: Layout,
    limit: usize,
    run_bytes: usize,
    max_row_bytes: AtomicUsize,
    state: Mutex<State>,
}

impl Buffer {
    fn new(context: &Context) -> Self {
        Self { batches: Vec::new(), row_count: 0, reservation: context.reservation.create_sibling() }
    }

    fn push(&mut self, batch: Batch, reservation: Reservation) {
        self.row_count += batch.row_count;
        self.batches.push(batch);
        self.reservation.merge(reservation);
    }
}

impl Sort {
    /// Creates a sort that keeps the first `limit` rows. The order of rows with equal keys is unspecified.
    pub fn new(
        context: Arc<Context>,
        types: Vec<DataType>,
        keys: Vec<SortKey>,
        limit: Option<u64>,
    ) -> Arc<Self> {
        Self::with_partitions(context, types, keys, 0, limit)
    }

    /// Like [`Self::new`], but rows that agree on the leading `partition_key_count` keys need only be adjacent.
    pub(crate) fn with_partitions(
        context: Arc<Context>,
        mut types: Vec<DataType>,
        mut keys: Vec<SortKey>,
        partition_key_count: usize,
        limit: Option<u64>,
    ) -> Arc<Self> {
        let limit = limit.and_then(|limit| usize::try_from(limit).ok()).unwrap_or(usize::MAX);
        let (payload, input_keys) =
            (Payload::try_new(&types, keys.iter().map(|key| key.column).collect()), keys.clone());
        if let Some(payload) = &payload {
            types = payload.list_packed_types();
            keys.iter_mut().for_each(|key| key.column = payload.find_packed_column(key.column));
        }
        let extra_row_bytes = ENTRY_BYTES + keys::get_normalized_row_bytes(&types, &keys);
        let run_bytes = context.memory.get_pool_capacity_bytes() / (4 * (context.lane_count + 1));
        let state = State {
            buffer: Buffer::new(&context),
            sorted: None,
            merger: Merger::default(),
            limit,
            cutoff: None,
        };
        context.clone().register_holder(Self {
            context,
            input_keys,
            partition_key_count,
            payload,
            layout: Layout { types, keys, extra_row_bytes },
            limit,
            run_bytes: run_bytes.clamp(MIN_RUN_BYTES, MAX_RUN_BYTES),
            max_row_bytes: AtomicUsize::new(0),
            state: Mutex::new(state),
        })
    }

    /// Returns the sorted rows, which lane 0 emits. Every `push` must have returned.
    pub fn finish(self: &Arc<Self>) -> Arc<dyn Source> {
        self.clone()
    }

    /// Returns the bytes of the buffer at which it becomes a run.
    pub(crate) fn get_run_bytes(&self) -> usize {
        self.run_bytes
    }

    /// Returns the bytes of one row in the buffer, without the content of its strings.
    pub(crate) fn get_buffered_row_bytes(&self) -> usize {
        self.layout.types.iter().map(get_decoded_width).sum::<usize>() + self.layout.extra_row_bytes
    }

    /// Returns the row size for which a step needs scratch.
    pub(crate) fn bound_row_bytes(&self, input_row_bytes: usize) -> usize {
        self.payload.as_ref().map_or(input_row_bytes, |payload| payload.bound_row_bytes(input_row_bytes))
    }

    /// Advances the merge on any lane, emitting batches of at most `batch_bytes`. Calls must not overlap.
    /// A sort without a limit accepts new rows once this has returned [`Step::Finished`].
    pub(crate) fn merge_step(&self, batch_bytes: usize, output: &mut dyn Output) -> Result<Step> {
        let mut state = self.state.lock();
        self.context.check_revocations()?;
        if state.merger.is_empty() {
            // If these rows are revoked, they become the only run, whose keys no merge compares.
            self.sort_last_buffer(&mut state, self.partition_key_count)?;
        }
        if state.sorted.is_some() {
            drop(state);
            return self.emit_sorted_rows(batch_bytes, output).map(|()| Step::Continue);
        }
        self.flush_buffer(&mut state)?;
        let limit = state.limit;
        if limit == 0 || !state.merger.begin_step(&self.context, limit as u64)? {
            state.merger = Merger::default();
            return Ok(Step::Finished);
        }
        drop(state);
        // The sort outlives a step that a `LIMIT` interrupts, but the scratch of its cursors does not.
        self.merge_rounds(limit, batch_bytes, output)
            .inspect_err(|_| self.state.lock().merger.release_cursors())
    }

    fn emit_sorted_rows(&self, batch_bytes: usize, output: &mut dyn Output) -> Result<()> {
        for _ in 0..STEP_BYTES / MAX_BATCH_BYTES {
            let mut state = self.state.lock();
            let Some((rows, reservation)) = state.sorted.take() else { break };
            let max_row_count = (batch_bytes / rows.get_fixed_row_bytes().max(1)).clamp(1, MAX_BATCH_ROWS);
            let leading_rows = rows.slice(0..rows.row_count.min(max_row_count));
            let batch = iterate_unpacked(self.payload.as_ref(), &leading_rows, batch_bytes)
                .next()
                .expect("a row remains");
            // The copy lets a revocation free the buffer while the rest of the pipeline runs.
            let batch = detach_batch(batch)?;
            drop(leading_rows);
            state.limit -= batch.row_count;
            state.sorted = (batch.row_count < rows.row_count)
                .then(|| (rows.slice(batch.row_count..rows.row_count), reservation));
            drop((rows, state));
            output.emit(batch)?;
        }
        Ok(())
    }

    fn merge_rounds(&self, mut limit: usize, batch_bytes: usize, output: &mut dyn Output) -> Result<Step> {
        let mut writer = RunWriter::new(&self.context);
        let mut merged_bytes = 0;
        while merged_bytes < STEP_BYTES && limit > 0 {
            let Some(mut round) = self.state.lock().merger.read_round(&self.layout)? else { break };
            let rows = match &round.batches[..] {
                [sorted] => sorted.slice(0..sorted.row_count.min(limit)),
                _ => sort_batches(std::mem::take(&mut round.batches), &self.layout.keys, 0, limit)?,
            };
            merged_bytes += rows.get_decoded_bytes().max(rows.row_count);
            if round.is_final {
                limit -= rows.row_count;
                iterate_unpacked(self.payload.as_ref(), &rows, batch_bytes)
                    .try_for_each(|batch| output.emit(batch))?;
            } else {
                self.iterate_pages(&rows).try_for_each(|page| writer.write(&page))?;
                output.yield_cpu()?;
            }
        }
        let written = writer.finish()?;
        let mut state = self.state.lock();
        state.limit = limit;
        state.merger.end_step(written)?;
        Ok(Step::Continue)
    }

    /// Reserves what a batch costs in the buffer, spilling runs if necessary. `None` is a refusal.
    fn try_reserve(&self, batch: &Batch) -> Result<Option<Reservation>> {
        let bytes = get_retained_bytes(batch) + batch.row_count * self.layout.extra_row_bytes;
        let mut reservation = self.context.reservation.create_sibling();
        let is_granted = reservation.try_grow_revoking(bytes)
            || (self.state.lock().merger.spill_runs(&self.context, bytes)? < bytes
                && reservation.try_grow(bytes));
        Ok(is_granted.then_some(reservation))
    }

    /// Sorts a full buffer into a run or, if the limit leaves few rows, back into the next buffer.
    fn sort_buffer(&self, buffer: Buffer, output: &mut dyn Output) -> Result<()> {
        let rows = sort_batches(buffer.batches, &self.layout.keys, 0, self.limit)?;
        if rows.row_count == self.limit
            && let Some(cutoff) = Cutoff::try_from_last_row(&rows, &self.layout.keys)?
        {
            let mut state = self.state.lock();
            if state.cutoff.as_ref().is_none_or(|current| cutoff.precedes(current)) {
                state.cutoff = Some(Arc::new(cutoff));
            }
        }
        let mut writer = RunWriter::new(&self.context);
        for mut page in self.iterate_pages(&rows) {
            if self.limit <= buffer.row_count / 2 {
                page = detach_batch(page)?;
                if let Some(reservation) = self.try_reserve(&page)? {
                    self.state.lock().buffer.push(page, reservation);
                    continue;
                }
            }
            writer.write(&page)?;
            output.yield_cpu()?;
        }
        let mut run = writer.finish()?;
        // Runs leave room for the next buffers. A sort cannot spill the runs of another sort in its node.
        let shortfall_bytes =
            (2 * self.run_bytes).saturating_sub(self.context.memory.get_uncontested_bytes());
        run.store.spill(&self.context.spill_space, shortfall_bytes)?;
        let merger = &mut self.state.lock().merger;
        merger.add_run(run, 0);
        merger.spill_index(&self.context)
    }

    /// Turns the buffer into a run without releasing the lock, so that the merge cannot miss its rows.
    fn flush_buffer(&self, state: &mut State) -> Result<()> {
        self.sort_last_buffer(state, 0)?;
        let Some((rows, _reservation)) = &state.sorted.take() else { return Ok(()) };
        let mut writer = RunWriter::new(&self.context);
        self.iterate_pages(rows).try_for_each(|page| writer.write(&page))?;
        state.merger.add_run(writer.finish()?, 0);
        state.merger.spill_index(&self.context)
    }

    /// `state.sorted` is set only after the last push, or within [`Self::flush_buffer`].
    fn sort_last_buffer(&self, state: &mut State, partition_key_count: usize) -> Result<()> {
        if state.buffer.row_count > 0 {
            let buffer = std::mem::replace(&mut state.buffer, Buffer::new(&self.context));
            state.sorted = Some((
                sort_batches(buffer.batches, &self.layout.keys, partition_key_count, self.limit)?,
                buffer.reservation,
            ));
        }
        Ok(())
    }

    /// Pages are sized so that decoding and sorting one takes at most [`MAX_PAGE_BYTES`].
    fn iterate_pages(&self, rows: &Batch) -> impl Iterator<Item = Batch> {
        iterate_slices(rows, MAX_PAGE_BYTES, self.layout.extra_row_bytes)
    }

    fn release_memory(&self, state: &mut State, bytes: usize) -> Result<()> {
        if state.merger.spill_runs(&self.context, bytes)? > 0 {
            state.merger.release_cursors();
            self.flush_buffer(state)?;
            state.merger.spill_runs(&self.context, usize::MAX)?;
        }
        Ok(())
    }
}

/// Copies whatever part of the batch is a small slice of a larger buffer.
pub(crate) fn detach_batch(batch: Batch) -> Result<Batch> {
    let batch = batch.compact();
    let buffer_bytes: usize = batch.columns.iter().map(|array| array.get_buffer_memory_size()).sum();
    match buffer_bytes > 2 * batch.get_decoded_bytes() + batch.get_overhead_bytes() {
        true => batch.take_rows(&(0..batch.row_count as u32).collect::<Vec<_>>()),
        false => Ok(batch),
    }
}

/// Returns what to reserve for keeping a detached batch until it is spilled.
pub(crate) fn get_retained_bytes(batch: &Batch) -> usize {
    // A revocation has no scratch for the two copies that spilling an oversize row makes.
    let copy_bytes = if batch.row_count == 1 { 2 * batch.get_decoded_bytes() } else { 0 };
    batch.measure_heap_bytes(get_allocation_bytes) + copy_bytes
}

/// Returns the decoded bytes of the batch's largest row.
fn get_max_row_bytes(batch: &Batch) -> usize {
    match has_strings(batch) {
        true => batch.compute_row_bytes().into_iter().max().unwrap_or(0),
        false => batch.get_fixed_row_bytes(),
    }
}

impl Operator for Sort {
    fn push(&self, mut batch: Batch, output: &mut dyn Output) -> Result<()> {
        let cutoff = self.state.lock().cutoff.clone();
        if let Some(cutoff) = cutoff {
            batch = cutoff.filter_batch(&batch, &self.input_keys)?;
        }
        if batch.row_count == 0 || self.limit == 0 {
            return Ok(());
        }
        self.max_row_bytes.fetch_max(get_max_row_bytes(&batch), Relaxed);
        let batch = detach_batch(match &self.payload {
            Some(payload) => payload.pack_batch(&batch),
            None => batch,
        })?;
        let reservation = self.try_reserve(&batch)?;
        let is_refused = reservation.is_none();

        let mut state = self.state.lock();
        state.buffer.push(batch, reservation.unwrap_or_else(|| self.context.reservation.create_sibling()));
        let is_full = state.buffer.reservation.get_bytes() >= self.run_bytes
            || state.buffer.row_count / 2 >= self.limit.max(MAX_BATCH_ROWS / 8);
        if is_refused || is_full {
            let buffer = std::mem::replace(&mut state.buffer, Buffer::new(&self.context));
            drop(state);
            self.sort_buffer(buffer, output)?;
        }
        Ok(())
    }
}

impl Source for Sort {
    fn step(&self, output: &mut dyn Output) -> Result<Step> {
        if output.get_lane() == 0 { self.merge_step(MAX_BATCH_BYTES, output) } else { Ok(Step::Finished) }
    }

    fn get_max_row_bytes(&self) -> usize {
        self.bound_row_bytes(self.max_row_bytes.load(Relaxed))
    }
}

impl Revocable for Sort {
    fn get_revocable_bytes(&self) -> usize {
        self.context.reservation.get_consumer_bytes()
    }

    fn revoke(&self, bytes: usize) {
        if let Some(mut state) = self.state.try_lock() {
            self.context.move_revoked_rows(|| self.release_memory(&mut state, bytes));
        }
    }
}
