//! Rows as the bytes of a client protocol or a file.
//!
//! A delivery owns only a position. The parts that it reads and the chunks that it encodes are evictable, and
//! a chunk that is encoded again has the same bytes. A client may thus stop reading, even within a row, without
//! holding memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use plimsoll_budget::{Cached, Charge, Pool};
use plimsoll_expr::Numeric;
use plimsoll_page::unwrap_tagged_array;
use plimsoll_pgformat::{RowEncoder, RowFormat, estimate_nested_values};
use plimsoll_protocol::expr::{is_json_type, is_nested_type, is_numeric_type};
use plimsoll_protocol::{Error, Result, error};
use tokio::task::JoinError;
use tokio_util::task::AbortOnDropHandle;

use crate::delivery_status::DeliveryGuard;
use crate::rows::RowSource;
use crate::{Interrupt, RowStream, Service};

const ENCODER_CONCURRENCY: usize = 4;
/// A chunk with a smaller estimate is encoded sooner than another thread would wake.
const MIN_OFFLOADED_BYTES: usize = 128 << 10;
/// An estimate of one encoded value, without the content of a string.
const VALUE_BYTES: usize = 32;
/// Only a single row may exceed it. It is without the content of strings, which the size of a batch bounds.
const MAX_CHUNK_BYTES: usize = 4 << 20;
/// A value exists once as a converted column, and once in its chunk.
const COPY_COUNT: usize = 2;

/// The encoded rows of one batch, or of a slice of one.
struct Chunk(Vec<u8>);

struct PinnedChunk(Arc<Chunk>);

impl AsRef<[u8]> for PinnedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.0.0
    }
}

/// The rows of one chunk.
#[derive(Clone)]
struct ChunkRows {
    range: Range<u64>,
    /// An estimate of its encoded `numeric`s and nested values, which can be thousands of times their size in a batch.
    expanded_bytes: usize,
}

type EncodeBatch = dyn Fn(&RecordBatch) -> Result<Vec<u8>> + Send + Sync;
/// Estimates the encoded bytes of each value of a nested array.
type EstimateValues = fn(&dyn Array) -> Result<Vec<usize>>;

#[derive(Clone)]
struct ChunkEncoder {
    source: RowSource,
    pool: Pool,
    encode_batch: Arc<EncodeBatch>,
    estimate_values: EstimateValues,
    /// An estimate of one encoded row, without the content of strings.
    row_bytes: usize,
}

/// After an error it must be dropped.
pub struct Delivery {
    pub row_count: u64,
    encoder: ChunkEncoder,
    /// The rows of each chunk that is not completely consumed, and then the rows that are in no chunk yet.
    chunk_rows: VecDeque<ChunkRows>,
    unassigned_rows: Range<u64>,
    /// The first chunk once it is encoded, and the tasks that encode the next ones.
    first_chunk: Option<Cached<Chunk>>,
    tasks: VecDeque<BoxFuture<'static, Result<Cached<Chunk>>>>,
    /// The bytes of the first chunk that are not consumed.
    remaining_bytes: Range<usize>,
    _charge: Option<Arc<Charge>>,
    _guard: Option<Arc<DeliveryGuard>>,
}

impl Service {
    /// Takes the next `row_limit` of `rows`, or all that remain. `encode_batch` must be deterministic.
    pub fn encode_batches(
        &self,
        rows: &mut RowStream,
        row_limit: Option<u64>,
        encode_batch: impl Fn(&RecordBatch) -> Result<Vec<u8>> + Send + Sync + 'static,
    ) -> Delivery {
        let unassigned_rows = rows.take_rows(row_limit);
        Delivery {
            row_count: unassigned_rows.end - unassigned_rows.start,
            encoder: ChunkEncoder {
                source: rows.source.clone(),
                pool: self.memory.encoded_rows.clone(),
                encode_batch: Arc::new(encode_batch),
                estimate_values: estimate_nested_values,
                row_bytes: rows.schema.fields().len().max(1) * VALUE_BYTES,
            },
            chunk_rows: VecDeque::new(),
            unassigned_rows,
            first_chunk: None,
            tasks: VecDeque::new(),
            remaining_bytes: 0..0,
            _charge: rows.charge.clone(),
            _guard: rows.take_delivery_guard(),
        }
    }

    /// Returns the size of the largest encoded row that a delivery can hold.
    pub fn get_max_encoded_row_bytes(&self) -> usize {
        self.memory.encoded_rows.get_max_bytes()
    }

    /// Like [`Self::encode_batches`], in one of PostgreSQL's formats.
    pub fn encode_rows(&self, rows: &mut RowStream, row_limit: Option<u64>, encoder: RowEncoder) -> Delivery {
        let null_bytes =
            if let RowFormat::Delimited(format) = &encoder.format { format.null_text.len() } else { 0 };
        let mut delivery = self.encode_batches(rows, row_limit, move |batch| encoder.encode_batch(batch));
        delivery.encoder.row_bytes += rows.schema.fields().len() * null_bytes;
        delivery
    }
}

impl Delivery {
    /// Replaces the estimate for PostgreSQL's formats, by which rows are divided into chunks and reserved.
    pub fn with_estimate(mut self, estimate_values: EstimateValues) -> Self {
        self.encoder.estimate_values = estimate_values;
        self
    }

    /// Returns the next bytes without consuming them. They must be dropped before waiting for a client.
    pub async fn peek_bytes(&mut self) -> Result<Option<Bytes>> {
        loop {
            if let Some(cached) = &self.first_chunk {
                if let Some(chunk) = cached.pin_value() {
                    self.remaining_bytes.end = chunk.0.len();
                    return Ok(Some(
                        Bytes::from_owner(PinnedChunk(chunk)).slice(self.remaining_bytes.clone()),
                    ));
                }
                self.tasks.push_front(self.start_encoding(0));
            }
            let concurrency = if self.encoder.pool.is_contended() { 1 } else { ENCODER_CONCURRENCY };
            while self.tasks.len() < concurrency {
                if self.tasks.len() < self.chunk_rows.len() {
                    self.tasks.push_back(self.start_encoding(self.tasks.len()));
                } else if self.unassigned_rows.is_empty() {
                    break;
                } else {
                    let listing = self.encoder.clone().list_chunks(self.unassigned_rows.clone());
                    self.chunk_rows.extend(start_task(listing).await?);
                    self.unassigned_rows.start = self.chunk_rows[self.chunk_rows.len() - 1].range.end;
                }
            }
            let Some(task) = self.tasks.pop_front() else { return Ok(None) };
            self.first_chunk = Some(task.await?);
        }
    }

    /// Like [`Self::peek_bytes`], and fails between rows if the statement is interrupted.
    pub async fn peek_interruptibly(&mut self, interrupt: &Interrupt) -> Result<Option<Bytes>> {
        match self.is_at_row_boundary() {
            true => interrupt.run(self.peek_bytes()).await,
            false => self.peek_bytes().await,
        }
    }

    /// Consumes a prefix of what [`Self::peek_bytes`] returned.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.remaining_bytes.start += byte_count;
        if self.remaining_bytes.is_empty() {
            (self.first_chunk, self.remaining_bytes) = (None, 0..0);
            self.chunk_rows.pop_front();
        }
    }

    /// Consumes at most `limit_bytes`, all of one chunk, and returns a copy of them.
    pub async fn read_bytes(&mut self, limit_bytes: usize) -> Result<Option<Vec<u8>>> {
        let copy = self.peek_bytes().await?.map(|bytes| bytes[..bytes.len().min(limit_bytes)].to_vec());
        Ok(copy.inspect(|copy| self.consume_bytes(copy.len())))
    }

    /// Returns whether the consumed bytes are certain to end with a whole row.
    pub fn is_at_row_boundary(&self) -> bool {
        self.remaining_bytes.start == 0
    }

    fn start_encoding(&self, chunk_index: usize) -> BoxFuture<'static, Result<Cached<Chunk>>> {
        start_task(self.encoder.clone().encode_chunk(self.chunk_rows[chunk_index].clone()))
    }
}

impl ChunkEncoder {
    /// Divides those of `rows` that are in the same part as the first.
    async fn list_chunks(self, rows: Range<u64>) -> Result<Vec<ChunkRows>> {
        let (batches, part) = self.source.read_rows(rows.clone()).await?;
        self.source
            .prefetch_row(rows.start + batches.iter().map(|batch| batch.num_rows() as u64).sum::<u64>());
        let expanding_bytes = batches.iter().map(|batch| count_tagged_bytes(batch, is_expanding_type)).sum();
        run_by_size(expanding_bytes, move || {
            let (mut chunks, _part) = (Vec::<ChunkRows>::new(), part);
            for batch in batches {
                let first_row = chunks.last().map_or(rows.start, |chunk| chunk.range.end);
                chunks.extend(self.divide_batch(&batch, first_row)?);
            }
            Ok(chunks)
        })
        .await
    }

    fn divide_batch(&self, batch: &RecordBatch, first_row: u64) -> Result<Vec<ChunkRows>> {
        let mut row_sizes = vec![0; batch.num_rows()];
        for column in batch.columns().iter().filter(|column| is_expanding_type(column.data_type())) {
            let value_sizes = match is_nested_type(column.data_type()) {
                true => (self.estimate_values)(column)?,
                false => unwrap_tagged_array(column)
                    .iter()
                    .map(|bytes| bytes.map_or(0, Numeric::bound_text_bytes))
                    .collect(),
            };
            row_sizes
                .iter_mut()
                .zip(value_sizes)
                .for_each(|(row_bytes, value_bytes)| *row_bytes += value_bytes);
        }
        let mut chunks = Vec::<ChunkRows>::new();
        for (row, row_bytes) in (first_row..).zip(row_sizes) {
            match chunks.last_mut() {
                Some(ChunkRows { range, expanded_bytes })
                    if (row - range.start) as usize * self.row_bytes + *expanded_bytes + row_bytes
                        < MAX_CHUNK_BYTES =>
                {
                    range.end += 1;
                    *expanded_bytes += row_bytes;
                }
                _ => chunks.push(ChunkRows { range: row..row + 1, expanded_bytes: row_bytes }),
            }
        }
        Ok(chunks)
    }

    /// It holds a part while it waits for a chunk's memory, and nothing waits in the opposite order.
    async fn encode_chunk(self, rows: ChunkRows) -> Result<Cached<Chunk>> {
        let (mut batches, part) = self.source.read_rows(rows.range).await?;
        let (batch, part) = (batches.pop().expect("a chunk is within one batch"), Arc::new(part));
        let max_bytes = self.pool.get_max_bytes();
        // Hexadecimal digits and escapes can double a string.
        let flat_bytes = batch.num_rows() * self.row_bytes + 2 * count_string_bytes(&batch);
        // An estimate may be far too high, and the largest reservation would wait for an empty pool.
        let mut byte_count =
            (flat_bytes + COPY_COUNT * rows.expanded_bytes).min(max_bytes / 3 * 2).max(flat_bytes);
        loop {
            let reservation = self.pool.reserve(byte_count).await?;
            let (encode_batch, batch, part) = (self.encode_batch.clone(), batch.clone(), part.clone());
            let encode = move || {
                let _part = part;
                encode_batch(&batch).map(|bytes| (bytes, reservation))
            };
            let (mut bytes, mut reservation) = run_by_size(byte_count, encode).await?;
            if reservation.resize(bytes.capacity()).is_err() {
                bytes.shrink_to_fit();
            }
            if reservation.resize(bytes.capacity()).is_ok() {
                return Ok(reservation.cache_value(Chunk(bytes)));
            }
            // No reservation would cover `bytes` during the wait, so the chunk is encoded again.
            byte_count = bytes.capacity();
        }
    }
}

fn is_expanding_type(data_type: &DataType) -> bool {
    is_nested_type(data_type) || is_numeric_type(data_type)
}

fn count_tagged_bytes(batch: &RecordBatch, is_counted: fn(&DataType) -> bool) -> usize {
    let columns = batch.columns().iter().filter(|column| is_counted(column.data_type()));
    columns
        .map(|column| unwrap_tagged_array(column).lengths().map(|length| length as usize).sum::<usize>())
        .sum()
}

fn count_string_bytes(batch: &RecordBatch) -> usize {
    let views = batch.columns().iter().filter_map(|column| {
        let text_views = column.as_string_view_opt().map(|strings| strings.views());
        text_views.or(column.as_binary_view_opt().map(|strings| strings.views()))
    });
    views.flatten().map(|&view| view as u32 as usize).sum::<usize>() + count_tagged_bytes(batch, is_json_type)
}

/// Runs `work` on a blocking thread, unless the `byte_count` that it processes is small.
async fn run_by_size<T: Send + 'static>(
    byte_count: usize,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    match byte_count < MIN_OFFLOADED_BYTES {
        true => work(),
        false => tokio::task::spawn_blocking(work).await.map_err(convert_join_error)?,
    }
}

/// Runs `work` until it would wait, and then as a task, so that it releases what it holds even if nobody polls it.
fn start_task<T: Send + 'static>(
    work: impl Future<Output = Result<T>> + Send + 'static,
) -> BoxFuture<'static, Result<T>> {
    let mut work = Box::pin(work);
    match work.as_mut().now_or_never() {
        Some(outcome) => ready(outcome).boxed(),
        None => AbortOnDropHandle::new(tokio::spawn(work))
            .map(|outcome| outcome.map_err(convert_join_error)?)
            .boxed(),
    }
}

fn convert_join_error(source: JoinError) -> Error {
    error!(Internal, "cannot encode a row: {source}")
}
