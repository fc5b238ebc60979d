//! Saves one partition of a result as parts. It runs on a worker's compute threads, and blocks on storage.
//!
//! Between calls an Arrow part holds only its file's small buffer. A Parquet part also holds a row group and
//! a footer, both reserved before they grow, and revocable: when memory is refused it ends the row group, and then the part.
//!
//! Concurrent calls of a large result write several parts at once, each in a *slot*. Calls that do not overlap all use
//! the first slot, so they keep their order.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use arrow::array::{AsArray, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Int32Type, Schema, SchemaRef};
use arrow::ipc::writer::StreamWriter;
use futures::FutureExt;
use parking_lot::{Mutex, MutexGuard};
use plimsoll_memory::{QueryMemory, Reservation, Revocable, Usage};
use plimsoll_page::Batch;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::{
    CHANGE_COLUMN_COUNT, ColumnConstraint, ResultPart, ResultSpec, ResultTarget, RowOperation,
};
use plimsoll_protocol::{Error, Result, error};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::deletions::records::{RECORD_TYPES, RowAddress, encode_records};
use crate::results::constraints::{check_row_sizes, enforce_constraints};
use crate::results::manifest::check_quota;
use crate::results::parquet_encoder::{ParquetEncoder, compute_scratch_bytes};
use crate::results::part_file::{Destination, PartFile, get_attempt_prefix};
use crate::{PartStream, Store};

/// A coordinator holds whole Arrow parts in memory while it delivers them.
const ARROW_PART_BYTES: u64 = 8 << 20;
const PARQUET_PART_BYTES: u64 = 128 << 20;
const MEASUREMENT_INTERVAL_BYTES: u64 = 32 << 20;
/// A part ends at this bound on its footer, well within the 64 MiB that a scan accepts.
pub(crate) const MAX_FOOTER_BYTES: usize = 32 << 20;
pub(crate) const UNRESERVED_FOOTER_BYTES: usize = 64 << 10;
/// A partition with fewer bytes may never access the store, and leaves deletions to others.
const MIN_STORED_BYTES: u64 = 32 << 10;
const MAX_SLOT_COUNT: usize = 16;
/// One more slot may be used each time that this much more has been written.
const SLOT_INTERVAL_BYTES: u64 = 8 << 20;
/// What each slot after the first reserves for its buffers and its empty encoder.
pub(crate) const SLOT_BYTES: usize = 1 << 20;
/// A filtered copy of a batch, or else its records while they are built and encoded, if each row has its own.
const CHANGE_SCRATCH_BYTES: usize = 2 << 20;

pub struct ResultWriter {
    rows: Arc<StreamState>,
    changes: Option<ChangeStreams>,
    constraints: Vec<ColumnConstraint>,
}

/// The further streams of a query that [changes a table's rows](RowOperation).
struct ChangeStreams {
    positions: Arc<StreamState>,
    returned: Arc<StreamState>,
}

struct StreamState {
    destination: Destination,
    schema: SchemaRef,
    quota_bytes: u64,
    memory: QueryMemory,
    slots: [Mutex<State>; MAX_SLOT_COUNT],
    slot_usage: Mutex<SlotUsage>,
    first_sequence: u32,
    next_sequence: AtomicU32,
    written_bytes: AtomicU64,
    /// The value of `written_bytes` when the parts of all partitions were last measured.
    measured_at_bytes: AtomicU64,
    is_finished: AtomicBool,
}

struct SlotUsage {
    /// The calls that hold or wait for each slot that is in use.
    call_counts: Vec<usize>,
    reservation: Reservation,
}

struct State {
    encoder: Option<Encoder>,
    /// That of the latest part.
    sequence: u32,
    row_count: u64,
    /// The bytes of the slot's parts that are counted in [`StreamState::written_bytes`].
    counted_bytes: u64,
    parts: Vec<ResultPart>,
    reservation: Reservation,
    /// After a failure the open part is incomplete, so every later call fails too.
    failure: Option<Error>,
}

enum Encoder {
    Arrow(Box<StreamWriter<PartFile>>),
    Parquet(Box<ParquetEncoder<PartFile>>),
}

impl ResultWriter {
    /// `staging_directory` is on local disk. It holds a part until it is uploaded, if the store is a bucket.
    pub fn new(
        store: Store,
        attempt_id: AttemptId,
        partition: u32,
        spec: &ResultSpec,
        types: &[DataType],
        memory: &QueryMemory,
        staging_directory: &Path,
    ) -> Self {
        let destination = Destination {
            store,
            target: spec.target,
            attempt_id,
            partition,
            staging_directory: staging_directory.into(),
            cancellation: CancellationToken::new(),
            created_at: tokio::time::Instant::now(),
        };
        let create_stream =
            |stream, types: &[DataType]| StreamState::new(&destination, stream, spec, types, memory);
        let changes_rows = spec.target == ResultTarget::Table && types.len() > spec.column_names.len();
        let (row_types, other_types) =
            types.split_at(if changes_rows { spec.column_names.len() } else { types.len() });
        let create_change_streams = || ChangeStreams {
            positions: create_stream(PartStream::Positions, &RECORD_TYPES),
            returned: create_stream(PartStream::Returned, &other_types[CHANGE_COLUMN_COUNT..]),
        };
        Self {
            rows: create_stream(PartStream::Rows, row_types),
            changes: changes_rows.then(create_change_streams),
            constraints: spec.constraints.clone(),
        }
    }

    /// Dropping the result ends every wait for the store within seconds, on whichever thread, and so releases the writer.
    pub fn create_cancellation_guard(&self) -> DropGuard {
        self.rows.destination.cancellation.clone().drop_guard()
    }

    /// Returns the scratch that a task needs to call [`Self::write`], beyond that of any operator.
    pub fn get_scratch_bytes(&self) -> usize {
        match self.rows.destination.target {
            ResultTarget::Table if self.changes.is_some() => {
                compute_scratch_bytes(&self.rows.schema) + CHANGE_SCRATCH_BYTES
            }
            ResultTarget::Table => compute_scratch_bytes(&self.rows.schema),
            ResultTarget::Client | ResultTarget::Memory => 0,
        }
    }

    /// Appends rows. The result keeps the order of the calls, unless any overlap.
    pub fn write(&self, batch: Batch) -> Result<()> {
        let Some(ChangeStreams { positions, returned }) =
            self.changes.as_ref().filter(|_| batch.row_count > 0)
        else {
            return self.write_rows(batch).map(drop);
        };
        let (row_columns, other_columns) = batch.columns.split_at(self.rows.schema.fields().len());
        let (change_columns, returned_columns) = other_columns.split_at(CHANGE_COLUMN_COUNT);
        let operations = change_columns[CHANGE_COLUMN_COUNT - 1].as_primitive::<Int32Type>();
        let is_written =
            BooleanArray::from_unary(operations, |operation| operation != RowOperation::Delete as i32);
        let start =
            self.write_rows(Batch::new(row_columns.into(), batch.row_count).filter_rows(&is_written)?)?;
        positions.write_batch(encode_records(change_columns, start)?)?;
        if !returned_columns.is_empty() {
            returned.write_batch(Batch::new(returned_columns.into(), batch.row_count))?;
        }
        Ok(())
    }

    fn write_rows(&self, batch: Batch) -> Result<RowAddress> {
        if batch.row_count == 0 {
            return Ok(RowAddress::default());
        }
        self.rows.write_batch(enforce_constraints(batch, &self.constraints).map_err(|(_, error)| error)?)
    }

    /// Makes all parts durable and returns them.
    pub fn finish(&self) -> Result<Vec<ResultPart>> {
        let (rows, destination) = (&self.rows, &self.rows.destination);
        // A table with no rows still needs a file for its schema.
        if destination.target == ResultTarget::Table
            && destination.partition == 0
            && rows.next_sequence.load(Relaxed) == 0
            && !rows.schema.fields().is_empty()
        {
            rows.lock_slot(0)
                .update(|state| rows.open_part(&mut state.encoder, &mut state.sequence).map(drop))?;
        }
        let mut streams = vec![rows];
        streams.extend(self.changes.iter().flat_map(|changes| [&changes.positions, &changes.returned]));
        let mut parts = Vec::new();
        for stream in &streams {
            for mut state in (0..MAX_SLOT_COUNT).map(|slot| stream.lock_slot(slot)) {
                state.update(State::close_part)?;
                parts.append(&mut state.parts);
            }
        }
        parts.sort_unstable_by_key(|part| part.sequence);
        streams.iter().for_each(|stream| stream.is_finished.store(true, Relaxed));
        Ok(parts)
    }
}

impl StreamState {
    fn new(
        destination: &Destination,
        stream: PartStream,
        spec: &ResultSpec,
        types: &[DataType],
        memory: &QueryMemory,
    ) -> Arc<Self> {
        let fields = types.iter().enumerate().map(|(index, data_type)| {
            let name = spec.column_names.get(index).filter(|_| stream == PartStream::Rows);
            Field::new(name.map_or("", String::as_str), data_type.clone(), true)
        });
        let (reservation, target) =
            (memory.create_reservation(Usage::State), stream.get_target(destination.target));
        let state = Arc::new(Self {
            destination: Destination { target, ..destination.clone() },
            schema: Arc::new(Schema::new(fields.collect::<Vec<_>>())),
            quota_bytes: spec.quota_bytes,
            memory: memory.clone(),
            slots: std::array::from_fn(|_| {
                Mutex::new(State {
                    encoder: None,
                    sequence: 0,
                    row_count: 0,
                    counted_bytes: 0,
                    parts: vec![],
                    reservation: reservation.create_sibling(),
                    failure: None,
                })
            }),
            slot_usage: Mutex::new(SlotUsage { call_counts: vec![0], reservation }),
            first_sequence: stream.get_first_sequence(),
            next_sequence: stream.get_first_sequence().into(),
            written_bytes: 0.into(),
            measured_at_bytes: 0.into(),
            is_finished: false.into(),
        });
        if target == ResultTarget::Table {
            memory.register_holder(Arc::downgrade(&state) as Weak<dyn Revocable>);
        }
        state
    }

    /// Returns where the first row of `batch` is. The others follow it in the same part.
    fn write_batch(&self, batch: Batch) -> Result<RowAddress> {
        let slot = self.choose_slot();
        let result = self.lock_slot(slot).update(|state| {
            let position = state.row_count;
            self.append(state, batch).map(|()| RowAddress { sequence: state.sequence, position })
        });
        self.slot_usage.lock().call_counts[slot] -= 1;
        result
    }

    /// Returns the least busy slot. Slots are added as the result grows, so that few parts are small.
    fn choose_slot(&self) -> usize {
        let SlotUsage { call_counts, reservation } = &mut *self.slot_usage.lock();
        if !call_counts.contains(&0)
            && call_counts.len() < MAX_SLOT_COUNT
            && self.written_bytes.load(Relaxed) >= SLOT_INTERVAL_BYTES * call_counts.len() as u64
            && self.memory.has_spare_memory()
            && reservation.try_grow(SLOT_BYTES)
        {
            call_counts.push(0);
        }
        let slot = (0..call_counts.len()).min_by_key(|&slot| call_counts[slot]).expect("there is a slot");
        call_counts[slot] += 1;
        slot
    }

    fn lock_slot(&self, slot: usize) -> MutexGuard<'_, State> {
        self.slots[slot].try_lock().unwrap_or_else(|| {
            self.destination.store.storage.notify_before_io();
            self.slots[slot].lock()
        })
    }

    fn open_part<'a>(
        &self,
        open_encoder: &'a mut Option<Encoder>,
        sequence: &mut u32,
    ) -> Result<&'a mut Encoder> {
        if let Some(encoder) = open_encoder.take() {
            return Ok(open_encoder.insert(encoder));
        }
        *sequence = self.next_sequence.fetch_add(1, Relaxed);
        let file = PartFile::new(self.destination.clone(), *sequence);
        Ok(open_encoder.insert(match self.destination.target {
            ResultTarget::Client | ResultTarget::Memory => Encoder::Arrow(Box::new(
                StreamWriter::try_new(file, &self.schema).map_err(build_write_error)?,
            )),
            ResultTarget::Table => Encoder::Parquet(Box::new(
                ParquetEncoder::new(file, self.schema.clone()).map_err(build_write_error)?,
            )),
        }))
    }

    fn append(&self, state: &mut State, batch: Batch) -> Result<()> {
        state.row_count += batch.row_count as u64;
        let (part_bytes, is_part_full) = match self.open_part(&mut state.encoder, &mut state.sequence)? {
            Encoder::Arrow(writer) => {
                let options = RecordBatchOptions::new().with_row_count(Some(batch.row_count));
                let batch = RecordBatch::try_new_with_options(
                    self.schema.clone(),
                    batch.compact().columns,
                    &options,
                )?;
                writer.write(&batch).map_err(build_write_error)?;
                let part_bytes = writer.get_ref().get_byte_count();
                (part_bytes, part_bytes >= ARROW_PART_BYTES)
            }
            Encoder::Parquet(encoder) => {
                let may_continue = append_table_rows(encoder, &mut state.reservation, batch)?;
                let part_bytes = encoder.get_sink().get_byte_count();
                (part_bytes, part_bytes >= PARQUET_PART_BYTES || !may_continue)
            }
        };
        self.enforce_quota(state, part_bytes)?;
        if is_part_full { state.close_part() } else { Ok(()) }
    }

    fn is_stored(&self, written_bytes: u64) -> bool {
        written_bytes >= MIN_STORED_BYTES && self.destination.target != ResultTarget::Memory
    }

    /// Checks this partition's bytes on every call, and those of all partitions now and then. A retry first frees the
    /// space of the earlier attempts.
    fn enforce_quota(&self, state: &mut State, open_part_bytes: u64) -> Result<()> {
        let slot_bytes = open_part_bytes + state.parts.iter().map(|part| part.byte_count).sum::<u64>();
        let added_bytes = slot_bytes - std::mem::replace(&mut state.counted_bytes, slot_bytes);
        let own_bytes = self.written_bytes.fetch_add(added_bytes, Relaxed) + added_bytes;
        let Destination { store, target, attempt_id, .. } = &self.destination;
        if attempt_id.attempt > 1 && self.is_stored(own_bytes) && !self.is_stored(own_bytes - added_bytes) {
            self.destination.wait_for_store(store.discard_earlier_attempts(*target, *attempt_id))?;
        }
        let measured_at_bytes = self.measured_at_bytes.load(Relaxed);
        if own_bytes >= measured_at_bytes + MEASUREMENT_INTERVAL_BYTES.max(measured_at_bytes / 8) {
            self.measured_at_bytes.store(own_bytes, Relaxed);
            let prefix = get_attempt_prefix(*target, *attempt_id);
            check_quota(
                self.destination.wait_for_store(store.measure_directory(&prefix))?,
                self.quota_bytes,
            )?;
        }
        check_quota(own_bytes, self.quota_bytes)
    }
}

/// The attempt cannot be published without this partition, and its coordinator may be lost.
impl Drop for StreamState {
    fn drop(&mut self) {
        // A Parquet encoder flushes when it is dropped, which must not wait for the store on a runtime's thread.
        self.destination.cancellation.cancel();
        if self.is_finished.load(Relaxed) || !self.is_stored(self.written_bytes.load(Relaxed)) {
            return;
        }
        let Destination { store, target, attempt_id, partition, .. } = self.destination.clone();
        let sequences = self.first_sequence..self.next_sequence.load(Relaxed);
        // If this fails, a collector deletes the parts.
        let deletion =
            async move { _ = store.discard_partition(target, attempt_id, partition, sequences).await };
        self.destination.store.storage.get_runtime().spawn(deletion.boxed());
    }
}

impl State {
    fn update<T>(&mut self, action: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.failure.clone().map_or_else(|| action(self), Err).inspect_err(|source| {
            self.failure = Some(source.clone());
            self.encoder = None;
            self.reservation.shrink_to(0);
        })
    }

    fn close_part(&mut self) -> Result<()> {
        let file = match self.encoder.take() {
            None => return Ok(()),
            Some(Encoder::Arrow(writer)) => writer.into_inner().map_err(build_write_error)?,
            Some(Encoder::Parquet(encoder)) => encoder.finish().map_err(build_write_error)?,
        };
        self.reservation.shrink_to(0);
        self.parts.push(file.finish(std::mem::take(&mut self.row_count))?);
        Ok(())
    }
}

impl Revocable for StreamState {
    fn get_revocable_bytes(&self) -> usize {
        self.slots.iter().filter_map(Mutex::try_lock).map(|state| state.reservation.get_bytes()).sum()
    }

    fn revoke(&self, mut bytes: usize) {
        for mut state in self.slots.iter().rev().filter_map(Mutex::try_lock) {
            if bytes == 0 || state.reservation.get_bytes() == 0 {
                continue;
            }
            bytes = bytes.saturating_sub(state.reservation.get_bytes());
            // The next call of the writer reports a failure.
            state.update(State::close_part).ok();
        }
    }
}

/// Returns whether the part's footer may grow further.
fn append_table_rows(
    encoder: &mut ParquetEncoder<PartFile>,
    reservation: &mut Reservation,
    batch: Batch,
) -> Result<bool> {
    check_row_sizes(&batch).map_err(|(_, error)| error)?;
    let mut try_reserve =
        |bytes: usize| reservation.try_resize(bytes.saturating_sub(UNRESERVED_FOOTER_BYTES));
    match try_reserve(encoder.bound_memory_bytes(Some(&batch))) {
        true => encoder.buffer_batch(&batch),
        false => encoder.write_last_batch(batch),
    }
    .map_err(build_write_error)?;
    Ok(encoder.bound_footer_bytes() < MAX_FOOTER_BYTES && try_reserve(encoder.bound_memory_bytes(None)))
}

/// Returns the error of the [`PartFile`] if that is what failed the encoder, since its kind names the resource.
pub(crate) fn build_write_error(cause: impl std::error::Error + 'static) -> Error {
    let file_error = std::iter::successors(Some(&cause as &dyn std::error::Error), |cause| cause.source())
        .find_map(|cause| cause.downcast_ref::<std::io::Error>()?.get_ref()?.downcast_ref::<Error>());
    file_error.cloned().unwrap_or_else(|| error!(Io, "cannot save a result part: {cause}"))
}
