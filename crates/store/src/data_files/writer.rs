//! Divides one worker's rows into data files. It runs on compute threads, and blocks on storage.
//!
//! The plan sorts the rows by their partition keys, so any number of partitions needs only one open file. Concurrent calls,
//! which only a plan without keys makes, each use a *slot* with its own file. A file's open row group is reserved and
//! revocable. When memory is refused the row group ends, and the file ends only if its footer is refused too.

use std::fmt::Write;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Arc, Weak};

use arrow::array::ArrayRef;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parking_lot::{Mutex, MutexGuard};
use plimsoll_expr::get_scalar;
use plimsoll_memory::{Reservation, Revocable, Usage};
use plimsoll_page::{Batch, Column, match_values};
use plimsoll_protocol::data_files::{DataFileSpec, WrittenFile};
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::expr::Scalar;
use plimsoll_protocol::result::ColumnConstraint;
use plimsoll_protocol::{Result, bail};

use super::checks::check_stored_values;
use super::output_file::{FileSystem, OutputFile};
use crate::results::constraints::{check_row_sizes, enforce_constraints};
use crate::results::manifest::check_quota;
use crate::results::parquet_encoder::{ParquetEncoder, compute_scratch_bytes};
use crate::results::writer::{MAX_FOOTER_BYTES, SLOT_BYTES, UNRESERVED_FOOTER_BYTES, build_write_error};

const MAX_SLOT_COUNT: usize = 16;
/// One more slot may be used each time that this much more has been written.
const SLOT_INTERVAL_BYTES: u64 = 16 << 20;
/// Every file's description has its keys.
const MAX_KEY_BYTES: usize = 4 << 10;
const NULL_DIRECTORY_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
const MAX_NAME_BYTES: usize = 255;

type ReportFile<'a> = &'a dyn Fn(WrittenFile) -> Result<()>;

pub struct DataFileWriter {
    pub file_system: Arc<FileSystem>,
    spec: Arc<DataFileSpec>,
    attempt_id: AttemptId,
    partition: u32,
    constraints: Vec<ColumnConstraint>,
    /// The engine types of the stored columns.
    schema: SchemaRef,
    slots: [Mutex<Slot>; MAX_SLOT_COUNT],
    /// The calls that hold or wait for each slot that is in use, and what the slots after the first reserve.
    slot_usage: Mutex<(Vec<usize>, Reservation)>,
    file_count: AtomicU32,
    written_bytes: AtomicU64,
}

struct Slot {
    file: Option<Box<OpenFile>>,
    reservation: Reservation,
}

struct OpenFile {
    encoder: ParquetEncoder<OutputFile>,
    /// Its byte count is what [`DataFileWriter::written_bytes`] includes.
    description: WrittenFile,
}

/// Returns the ranges of consecutive rows whose `keys` have the same bits.
fn list_key_runs(keys: &[ArrayRef], row_count: usize) -> Vec<Range<usize>> {
    let mut starts = vec![0, row_count];
    for key in keys {
        let Column { values, nulls } = Column::from_array(key);
        let is_null = |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row));
        let mut add_starts = |is_equal: &dyn Fn(usize) -> bool| {
            starts.extend(
                (1..row_count)
                    .filter(|&row| is_null(row) != is_null(row - 1) || !is_null(row) && !is_equal(row)),
            )
        };
        match_values!(&values,
            integers => add_starts(&|row| integers[row] == integers[row - 1]),
            strings => add_starts(&|row| strings.get_bytes(row) == strings.get_bytes(row - 1)),
        )
    }
    starts.sort_unstable();
    starts.dedup();
    starts.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// Escapes the characters that Hive does.
fn format_directory_name(key_name: &str, value: &Scalar) -> Result<String> {
    let text = match value {
        Scalar::Text(text) if text.is_empty() || text == NULL_DIRECTORY_VALUE => {
            bail!(
                InvalidArgument,
                "partition column \"{key_name}\" has the value '{text}', which readers take for NULL"
            )
        }
        Scalar::Text(text) => text,
        _ => NULL_DIRECTORY_VALUE,
    };
    let mut name = format!("{key_name}=");
    for character in text.chars() {
        match character.is_ascii_control() || "\"#%'*/:=?[\\]^{".contains(character) {
            true => _ = write!(name, "%{:02X}", character as u8),
            false => name.push(character),
        }
    }
    if name.len() > MAX_NAME_BYTES {
        bail!(
            LimitExceeded,
            "a value of partition column \"{key_name}\" gives a name of over {MAX_NAME_BYTES} bytes"
        );
    }
    Ok(name)
}

impl DataFileWriter {
    pub fn new(
        file_system: Arc<FileSystem>,
        attempt_id: AttemptId,
        partition: u32,
        spec: Arc<DataFileSpec>,
        constraints: &[ColumnConstraint],
        types: &[DataType],
    ) -> Arc<Self> {
        let fields = spec.fields.iter().zip(types);
        let fields = fields.map(|(field, data_type)| Field::new(field.name(), data_type.clone(), true));
        let reservation = file_system.memory.create_reservation(Usage::State);
        let writer = Arc::new(Self {
            schema: Arc::new(Schema::new(Vec::from_iter(fields))),
            file_system,
            spec,
            attempt_id,
            partition,
            constraints: constraints.into(),
            slots: std::array::from_fn(|_| {
                Mutex::new(Slot { file: None, reservation: reservation.create_sibling() })
            }),
            slot_usage: Mutex::new((vec![0], reservation)),
            file_count: 0.into(),
            written_bytes: 0.into(),
        });
        writer.file_system.memory.register_holder(Arc::downgrade(&writer) as Weak<dyn Revocable>);
        writer
    }

    pub fn get_scratch_bytes(&self) -> usize {
        compute_scratch_bytes(&self.schema)
    }

    /// Calls `report_file` for each file that ends.
    pub fn write_batch(&self, batch: Batch, report_file: ReportFile) -> Result<()> {
        let mut batch = enforce_constraints(batch, &self.constraints).map_err(|(_, error)| error)?;
        let keys = batch.columns.split_off(self.spec.fields.len());
        check_row_sizes(&batch).map_err(|(_, error)| error)?;
        batch
            .columns
            .iter()
            .zip(&self.spec.fields)
            .try_for_each(|(array, field)| check_stored_values(array, field))?;
        let slot_index = self.choose_slot();
        let outcome = self.update_slot(self.lock_slot(slot_index), &mut |slot| {
            for rows in list_key_runs(&keys, batch.row_count) {
                let key_values = keys.iter().map(|key| get_scalar(key, rows.start)).collect();
                self.append_rows(slot, key_values, batch.slice(rows), report_file)?;
            }
            Ok(())
        });
        self.slot_usage.lock().0[slot_index] -= 1;
        outcome
    }

    /// Makes all files durable.
    pub fn finish_files(&self, report_file: ReportFile) -> Result<()> {
        for index in 0..MAX_SLOT_COUNT {
            self.update_slot(self.lock_slot(index), &mut |slot| slot.close_file(report_file))?;
        }
        self.file_system.wait_for_uploads()
    }

    /// Returns the least busy slot. Slots are added as the output grows, so that few files are small.
    fn choose_slot(&self) -> usize {
        let (call_counts, reservation) = &mut *self.slot_usage.lock();
        if !call_counts.contains(&0)
            && call_counts.len() < MAX_SLOT_COUNT
            && self.written_bytes.load(Relaxed) >= SLOT_INTERVAL_BYTES * call_counts.len() as u64
            && self.file_system.memory.has_spare_memory()
            && reservation.try_grow(SLOT_BYTES)
        {
            call_counts.push(0);
        }
        let index = (0..call_counts.len()).min_by_key(|&index| call_counts[index]).expect("there is a slot");
        call_counts[index] += 1;
        index
    }

    fn lock_slot(&self, index: usize) -> MutexGuard<'_, Slot> {
        self.slots[index].try_lock().unwrap_or_else(|| {
            self.file_system.store.storage.notify_before_io();
            self.slots[index].lock()
        })
    }

    fn update_slot(
        &self,
        mut slot: MutexGuard<Slot>,
        update: &mut dyn FnMut(&mut Slot) -> Result<()>,
    ) -> Result<()> {
        self.file_system.check_failure().and_then(|()| update(&mut slot)).inspect_err(|error| {
            _ = self.file_system.failure.set(error.clone());
            slot.file = None;
            slot.reservation.shrink_to(0);
        })
    }

    fn open_file(&self, key_values: Vec<Scalar>) -> Result<Box<OpenFile>> {
        let count_bytes = |value: &Scalar| match value {
            Scalar::Text(text) => text.len(),
            Scalar::Binary(bytes) => bytes.len(),
            _ => 0,
        };
        if key_values.iter().map(count_bytes).sum::<usize>() > MAX_KEY_BYTES {
            bail!(LimitExceeded, "the partition values of a row exceed the limit of {MAX_KEY_BYTES} bytes");
        }
        let AttemptId { query_id, attempt } = self.attempt_id;
        let mut path = format!("{attempt}/");
        for (key_name, value) in self.spec.directory_key_names.iter().zip(&key_values) {
            path += &(format_directory_name(key_name, value)? + "/");
        }
        path +=
            &format!("{:05}-{:05}-{query_id}.parquet", self.partition, self.file_count.fetch_add(1, Relaxed));
        let file =
            OutputFile::create(&self.file_system, format!("{}/{path}", self.spec.directory_url).into())?;
        let encoder = ParquetEncoder::with_stored_fields(file, self.schema.clone(), self.spec.fields.clone());
        Ok(Box::new(OpenFile {
            encoder: encoder.map_err(build_write_error)?,
            description: WrittenFile { path, row_count: 0, byte_count: 0, key_values, columns: Vec::new() },
        }))
    }

    fn append_rows(
        &self,
        slot: &mut Slot,
        key_values: Vec<Scalar>,
        rows: Batch,
        report_file: ReportFile,
    ) -> Result<()> {
        if slot.file.as_ref().is_some_and(|file| file.description.key_values != key_values) {
            slot.close_file(report_file)?;
        }
        let OpenFile { encoder, description } = &mut **match &mut slot.file {
            Some(file) => file,
            None => slot.file.insert(self.open_file(key_values)?),
        };
        description.row_count += rows.row_count as u64;
        let mut try_reserve =
            |bytes: usize| slot.reservation.try_resize(bytes.saturating_sub(UNRESERVED_FOOTER_BYTES));
        match try_reserve(encoder.bound_held_bytes(Some(&rows))) {
            true => encoder.buffer_batch(&rows),
            false => encoder.write_last_batch(rows),
        }
        .map_err(build_write_error)?;
        let file_bytes = encoder.get_sink().byte_count;
        let added_bytes = file_bytes - std::mem::replace(&mut description.byte_count, file_bytes);
        check_quota(self.written_bytes.fetch_add(added_bytes, Relaxed) + added_bytes, self.spec.quota_bytes)?;
        if file_bytes >= self.spec.target_file_bytes
            || encoder.bound_footer_bytes() >= MAX_FOOTER_BYTES
            || !try_reserve(encoder.bound_held_bytes(None))
        {
            slot.close_file(report_file)?;
        }
        Ok(())
    }
}

impl Slot {
    fn close_file(&mut self, report_file: ReportFile) -> Result<()> {
        let Some(file) = self.file.take() else { return Ok(()) };
        let OpenFile { mut encoder, description } = *file;
        encoder.end_row_group().map_err(build_write_error)?;
        let columns = std::mem::take(&mut encoder.summaries);
        let file = encoder.finish().map_err(build_write_error)?;
        self.reservation.shrink_to(0);
        let byte_count = file.byte_count;
        file.finish()?;
        report_file(WrittenFile { byte_count, columns, ..description })
    }

    fn get_row_group_bytes(&self) -> usize {
        let has_rows = self.file.as_ref().is_some_and(|file| file.encoder.has_buffered_rows());
        if has_rows { self.reservation.get_bytes() } else { 0 }
    }

    fn end_row_group(&mut self) -> Result<()> {
        let Some(file) = &mut self.file else { return Ok(()) };
        file.encoder.end_row_group().map_err(build_write_error)?;
        let footer_bytes = file.encoder.bound_held_bytes(None).saturating_sub(UNRESERVED_FOOTER_BYTES);
        self.reservation.shrink_to(footer_bytes.min(self.reservation.get_bytes()));
        Ok(())
    }
}

impl Revocable for DataFileWriter {
    fn get_revocable_bytes(&self) -> usize {
        self.slots.iter().filter_map(Mutex::try_lock).map(|slot| slot.get_row_group_bytes()).sum()
    }

    fn revoke(&self, mut bytes: usize) {
        for slot in self.slots.iter().rev().filter_map(Mutex::try_lock) {
            if bytes > 0 && slot.get_row_group_bytes() > 0 {
                bytes = bytes.saturating_sub(slot.get_row_group_bytes());
                // The next call of the writer reports a failure.
                _ = self.update_slot(slot, &mut Slot::end_row_group);
            }
        }
    }
}

impl Drop for DataFileWriter {
    /// An encoder flushes when it is dropped, which must not wait for storage on a runtime's thread.
    fn drop(&mut self) {
        self.file_system.cancellation.cancel();
    }
}
