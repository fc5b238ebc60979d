//! Rows as the bytes of a client protocol or a file.
//!
//! A delivery owns only a position. The parts that it reads and the chunks that it encodes are evictable, and
//! a chunk that is encoded again has the same bytes. A client may thus stop reading, even within a row, without
//! holding memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use plimsoll_budget::{Cached, Charge, Pool};
use plimsoll_expr::Numeric;
use plimsoll_page::unwrap_tagged_array;
use plimsoll_pgformat::{RowEncoder, RowFormat};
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
/// Without the content of strings, which the size of a batch bounds.
const MAX_CHUNK_BYTES: usize = 4 << 20;

/// The encoded rows of one batch, or of a slice of one.
struct Chunk(Vec<u8>);

struct PinnedChunk(Arc<Chunk>);

impl AsRef<[u8]> for PinnedChunk {
    fn as_ref(&self) -> &[u8] {
        &self.0.0
    }
}

type EncodeBatch = dyn Fn(&RecordBatch) -> Result<Vec<u8>> + Send + Sync;

#[derive(Clone)]
struct ChunkEncoder {
    source: RowSource,
    pool: Pool,
    encode_batch: Arc<EncodeBatch>,
    /// An estimate of one encoded row, without the content of strings.
    row_bytes: usize,
}

/// After an error it must be dropped.
pub struct Delivery {
    pub row_count: u64,
    encoder: ChunkEncoder,
    /// The rows of each chunk that is not completely consumed, and then the rows that are in no chunk yet.
    chunk_rows: VecDeque<Range<u64>>,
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
                    self.unassigned_rows.start = self.chunk_rows[self.chunk_rows.len() - 1].end;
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
    async fn list_chunks(self, rows: Range<u64>) -> Result<Vec<Range<u64>>> {
        let (mut chunks, mut start) = (Vec::new(), rows.start);
        let max_row_count = MAX_CHUNK_BYTES.div_ceil(self.row_bytes);
        for batch in self.source.read_rows(rows).await?.0 {
            let end = start + batch.num_rows() as u64;
            chunks.extend(
                (start..end).step_by(max_row_count).map(|row| row..end.min(row + max_row_count as u64)),
            );
            start = end;
        }
        self.source.prefetch_row(start);
        Ok(chunks)
    }

    /// It holds a part while it waits for a chunk's memory, and nothing waits in the opposite order.
    async fn encode_chunk(self, rows: Range<u64>) -> Result<Cached<Chunk>> {
        let (mut batches, part) = self.source.read_rows(rows).await?;
        let batch = batches.pop().expect("a chunk is within one batch");
        // Hexadecimal digits and escapes can double a string.
        let estimated_bytes = batch.num_rows() * self.row_bytes + 2 * count_string_bytes(&batch);
        let reservation = self.pool.reserve(estimated_bytes).await?;
        let encode = move || {
            let _part = part;
            (self.encode_batch)(&batch).map(|bytes| (bytes, reservation))
        };
        let (mut bytes, mut reservation) = match estimated_bytes < MIN_OFFLOADED_BYTES {
            true => encode()?,
            false => tokio::task::spawn_blocking(encode).await.map_err(convert_join_error)??,
        };
        if reservation.resize(bytes.capacity()).is_err() {
            bytes.shrink_to_fit();
            drop(reservation);
            reservation = self.pool.reserve(bytes.len()).await?;
        }
        Ok(reservation.cache_value(Chunk(bytes)))
    }
}

fn count_string_bytes(batch: &RecordBatch) -> usize {
    let views = batch.columns().iter().filter_map(|column| {
        let text_views = column.as_string_view_opt().map(|strings| strings.views());
        text_views.or(column.as_binary_view_opt().map(|strings| strings.views()))
    });
    let numerics = batch.columns().iter().filter(|column| is_numeric_type(column.data_type()));
    let digit_counts = numerics.map(|column| {
        let count_digits =
            |bytes| Numeric::measure_encoded(bytes?).map(|(digits, scale)| (digits + scale) as usize);
        unwrap_tagged_array(column).iter().filter_map(count_digits).sum()
    });
    let nested = batch
        .columns()
        .iter()
        .filter(|column| is_nested_type(column.data_type()) || is_json_type(column.data_type()));
    let nested_bytes = nested
        .map(|column| 2 * unwrap_tagged_array(column).lengths().map(|length| length as usize).sum::<usize>());
    views.flatten().map(|&view| view as u32 as usize).chain(digit_counts).chain(nested_bytes).sum()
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
