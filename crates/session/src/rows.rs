//! The rows of a result on their way to a client or a file.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use arrow::datatypes::SchemaRef;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plimsoll_pgformat::RowEncoder;
use plimsoll_protocol::{Result, error};
use plimsoll_store::{Manifest, Store};

const ENCODER_CONCURRENCY: usize = 4;
/// A batch with fewer values is encoded sooner than another thread would wake.
const MIN_OFFLOADED_VALUE_COUNT: usize = 4096;

/// After an error it must be dropped, because rows may have been skipped.
pub struct RowStream {
    pub schema: SchemaRef,
    batches: BoxStream<'static, Result<RecordBatch>>,
    /// The remainder of a batch that a row limit cut.
    remainder: Option<RecordBatch>,
}

pub struct EncodedRows {
    pub row_count: u64,
    pub bytes: Vec<u8>,
}

impl RowStream {
    pub fn new(schema: SchemaRef, batches: BoxStream<'static, Result<RecordBatch>>) -> Self {
        let batches = batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        Self { schema, batches: batches.fuse().boxed(), remainder: None }
    }

    /// Verifies every part before it returns.
    pub(crate) async fn read_result(store: &Store, manifest: Arc<Manifest>) -> Result<Self> {
        Ok(Self::new(manifest.schema.clone(), store.read_result(manifest).await?))
    }

    pub fn from_batches(schema: SchemaRef, batches: Vec<RecordBatch>) -> Self {
        Self::new(schema, stream::iter(batches).map(Ok).boxed())
    }

    pub fn from_text_columns(columns: Vec<(&str, Vec<&str>)>) -> Result<Self> {
        let columns =
            columns.into_iter().map(|(name, values)| (name, Arc::new(StringArray::from(values)) as ArrayRef));
        let batch = RecordBatch::try_from_iter(columns)?;
        Ok(Self::from_batches(batch.schema(), vec![batch]))
    }

    pub fn into_batches(self) -> BoxStream<'static, Result<RecordBatch>> {
        stream::iter(self.remainder).map(Ok).chain(self.batches).boxed()
    }

    /// Returns the next `row_limit` rows, or all that remain.
    pub fn take_rows(&mut self, row_limit: Option<u64>) -> BoxStream<'_, Result<RecordBatch>> {
        let take_batch = async |(rows, limit): (&mut Self, u64)| -> Result<Option<RecordBatch>> {
            let next = match rows.remainder.take() {
                None => rows.batches.try_next().await?,
                remainder => remainder,
            };
            Ok(next.map(|batch| {
                let row_count = limit.min(batch.num_rows() as u64) as usize;
                let excess = batch.num_rows() - row_count;
                rows.remainder = (excess > 0).then(|| batch.slice(row_count, excess));
                batch.slice(0, row_count)
            }))
        };
        stream::try_unfold((self, row_limit.unwrap_or(u64::MAX)), move |(rows, limit)| async move {
            let batch = if limit > 0 { take_batch((rows, limit)).await? } else { None };
            Ok(batch
                .map(|batch| (limit - batch.num_rows() as u64, batch))
                .map(|(rest, batch)| (batch, (rows, rest))))
        })
        .boxed()
    }

    /// Like [`Self::take_rows`], in one of PostgreSQL's formats.
    pub fn encode_rows(
        &mut self,
        row_limit: Option<u64>,
        encoder: RowEncoder,
    ) -> BoxStream<'_, Result<EncodedRows>> {
        encode_batches(self.take_rows(row_limit), move |batch| {
            Ok(EncodedRows { row_count: batch.num_rows() as u64, bytes: encoder.encode_batch(batch)? })
        })
    }
}

/// Applies `encode` to several batches at once on other threads, and keeps their order.
pub fn encode_batches<'a, Encoded: Send + 'static>(
    batches: BoxStream<'a, Result<RecordBatch>>,
    encode: impl Fn(&RecordBatch) -> Result<Encoded> + Send + Sync + 'static,
) -> BoxStream<'a, Result<Encoded>> {
    let encode = Arc::new(encode);
    let encode_batch = move |batch: RecordBatch| {
        let encode = encode.clone();
        async move {
            if batch.num_rows() * batch.num_columns() < MIN_OFFLOADED_VALUE_COUNT {
                return encode(&batch);
            }
            let encoding = tokio::task::spawn_blocking(move || encode(&batch));
            encoding.await.map_err(|_| error!(Internal, "cannot encode a row"))?
        }
    };
    batches.map_ok(encode_batch).try_buffered(ENCODER_CONCURRENCY).boxed()
}
