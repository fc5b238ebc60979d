//! Writes rows as one file, through the coordinator and in bounded memory.

use std::io::{self, Write};
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use datafusion::logical_expr::LogicalPlan;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use plimsoll_expr::NumericExtent;
use plimsoll_expr::SqlType;
use plimsoll_page::Batch;
use plimsoll_pgformat::{RowEncoder, RowFormat};
use plimsoll_planner::{convert_error, run_planning_task, type_null_columns};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{FileUpload, ParquetEncoder, SpanKind};
use tokio::sync::mpsc;

use crate::command::Query;
use crate::export_name::{Compressor, ExportName};
use crate::memory::FileWriterMemory;
use crate::query::Execution;
use crate::resolver::get_column_names;
use crate::saved_result::make_names_unique;
use crate::{RowStream, Service};

/// The size at which a Parquet encoder's output is passed to its upload.
const PIECE_BYTES: usize = 1 << 20;

pub fn is_parquet_type(data_type: &DataType) -> bool {
    let is_invalid_group = |part: &SqlType| matches!(part, SqlType::Struct(fields) if fields.is_empty() || std::collections::HashSet::<_>::from_iter(fields.iter().map(|field| &field.0)).len() < fields.len());
    if plimsoll_protocol::expr::is_nested_type(data_type) {
        return SqlType::from_arrow(data_type)
            .is_ok_and(|sql_type| !sql_type.contains_type(is_invalid_group));
    }
    !matches!(data_type, DataType::Interval(_) | DataType::Null)
}

pub fn check_parquet_types(schema: &Schema) -> Result<()> {
    if schema.fields().is_empty() {
        bail!(Unsupported, "Parquet cannot store rows that have no columns");
    }
    match schema.fields().iter().find(|field| !is_parquet_type(field.data_type())) {
        Some(field) => {
            bail!(Unsupported, "Parquet cannot store the type of column \"{}\"; cast it", field.name())
        }
        None => Ok(()),
    }
}

/// Like [`type_null_columns`], for the schema of a saved result.
fn type_null_fields(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Null => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8View)),
        _ => field.clone(),
    });
    Arc::new(Schema::new(Vec::from_iter(fields)))
}

impl Execution<'_> {
    pub async fn prepare_for_parquet(&self, plan: Arc<LogicalPlan>) -> Result<Arc<LogicalPlan>> {
        run_planning_task(&self.resolver.state, move |_, _| type_null_columns(plan).map_err(convert_error))
            .await
    }

    /// A `format` of `None` is Parquet. Returns the command tag.
    pub async fn copy_to_file(
        &self,
        query: &Query,
        location: &str,
        format: Option<&RowFormat>,
    ) -> Result<String> {
        let service = &self.session.service;
        let url = self.session.resolve_export(location).await?;
        FileUpload::check_absent(&service.storage, &url).await?;
        let check_schema = |schema: &Schema| match format {
            None => get_column_names(schema, &[]).and_then(|_| check_parquet_types(schema)),
            Some(_) => Ok(()),
        };
        let query = self.bind_query(query).await?;
        let mut rows = if let Some(query_id) = query.whole_result_id {
            self.resolver.record_private_read();
            let manifest = self.session.read_manifest(query_id).await?;
            let schema = make_names_unique(&manifest.schema);
            let schema = if format.is_none() { type_null_fields(&schema) } else { schema };
            check_schema(&schema)?;
            self.handle.begin_span(SpanKind::Verification);
            let mut rows = RowStream::read_result(service, manifest).await?;
            rows.schema = schema;
            rows
        } else {
            let plan = self.resolver.plan_query(query).await?;
            let plan = if format.is_none() { self.prepare_for_parquet(plan).await? } else { plan };
            check_schema(&*self.describe_plan(&plan).await?)?;
            self.fetch_rows(&plan).await?
        };
        self.handle.begin_span(SpanKind::Delivery);
        if format.is_none() {
            rows.choose_decimal_types(NumericExtent::choose_parquet_type).await?;
        }
        let time_zone = self.session.get_settings().get_time_zone();
        let footer_bytes = if format.is_none() { estimate_footer_bytes(&rows) } else { 0 };
        let reservation = service.memory.reserve_file_writer(footer_bytes).await?;
        // A link or a table may have appeared while the query ran.
        let url = self.session.resolve_export(location).await?;
        self.restrict_export(&url).await?;
        let mut upload = FileUpload::start(&service.store, &url).await?;
        let _staging_intent =
            service.store.record_staging_file(self.handle.get_id(), upload.get_staging_url()).await;
        let writing = async {
            match format.cloned() {
                Some(format) => {
                    write_encoded(
                        service,
                        &mut upload,
                        rows,
                        RowEncoder { format, message_type: None, time_zone },
                        ExportName::parse(location)?.compression.map(Compressor::new).transpose()?,
                    )
                    .await
                }
                None => {
                    write_parquet(&mut upload, rows.schema.clone(), rows.into_batches(), reservation).await
                }
            }
        };
        let row_count = writing.await?;
        upload.flush().await?;
        let _name_intent = service.store.lock_export_name(self.handle.get_id(), &url).await?;
        let outcome = self.session.interrupt.begin_commit(&service.commits).map(|()| row_count);
        upload.finish(outcome).await.map(|row_count| format!("COPY {row_count}"))
    }
}

/// Returns the row count.
async fn write_encoded(
    service: &Service,
    upload: &mut FileUpload,
    mut rows: RowStream,
    encoder: RowEncoder,
    mut compressor: Option<Compressor>,
) -> Result<u64> {
    write_compressed(upload, &mut compressor, encoder.encode_header(&rows.schema)).await?;
    let mut delivery = service.encode_rows(&mut rows, None, encoder.clone());
    while let Some(bytes) = delivery.read_bytes(usize::MAX).await? {
        write_compressed(upload, &mut compressor, bytes).await?;
    }
    write_compressed(upload, &mut compressor, encoder.encode_trailer()).await?;
    if let Some(compressor) = compressor {
        upload.write(compressor.finish_stream()?).await?;
    }
    Ok(delivery.row_count)
}

async fn write_compressed(
    upload: &mut FileUpload,
    compressor: &mut Option<Compressor>,
    bytes: Vec<u8>,
) -> Result<()> {
    let Some(active) = compressor.take() else { return upload.write(bytes).await };
    let (active, output) = active.compress_bytes(bytes).await?;
    *compressor = Some(active);
    upload.write(output).await
}

/// Returns the memory that [`write_parquet`] will probably need for the footer.
pub fn estimate_footer_bytes(rows: &RowStream) -> usize {
    ParquetEncoder::<Vec<u8>>::estimate_footer_bytes(&rows.schema, rows.count_remaining_rows())
}

/// A Parquet encoder's sink. It blocks while the upload lags, since a row group of `numeric`s can have gigabytes of text.
struct PieceSender {
    piece: Vec<u8>,
    sender: mpsc::Sender<Vec<u8>>,
}

impl Write for PieceSender {
    /// The first write after a flush never blocks, so an encoder may then be dropped on any thread.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // A piece of a column that compresses well can take minutes to fill.
        if self.sender.is_closed() {
            return Err(io::Error::other("the export has ended"));
        }
        if self.piece.len() >= PIECE_BYTES {
            self.flush()?;
        }
        self.piece.write(&bytes[..bytes.len().min(PIECE_BYTES)])
    }

    fn flush(&mut self) -> io::Result<()> {
        match std::mem::take(&mut self.piece) {
            piece if piece.is_empty() => Ok(()),
            piece => self.sender.blocking_send(piece).map_err(io::Error::other),
        }
    }
}

/// Returns the row count. `reservation` grows if the encoder needs more.
pub async fn write_parquet(
    upload: &mut FileUpload,
    schema: SchemaRef,
    batches: BoxStream<'_, Result<RecordBatch>>,
    reservation: FileWriterMemory,
) -> Result<u64> {
    let (sender, mut pieces) = mpsc::channel(1);
    let uploading = async {
        while let Some(piece) = pieces.recv().await {
            upload.write(piece).await?;
        }
        Ok(())
    };
    let encoding = encode_parquet(PieceSender { piece: Vec::new(), sender }, schema, batches, reservation);
    tokio::try_join!(encoding, uploading).map(|((row_count, _reservation), ())| row_count)
}

/// Returns the row count and `reservation`, which also covers the upload.
async fn encode_parquet(
    sink: PieceSender,
    schema: SchemaRef,
    mut batches: BoxStream<'_, Result<RecordBatch>>,
    mut reservation: FileWriterMemory,
) -> Result<(u64, FileWriterMemory)> {
    let mut encoder = ParquetEncoder::new(sink, schema).map_err(build_error)?;
    let mut row_count = 0;
    while let Some(batch) = batches.try_next().await? {
        let batch = Batch::new(batch.columns().to_vec(), batch.num_rows());
        row_count += batch.row_count as u64;
        reservation.cover_encoder(encoder.bound_export_bytes(&batch)).await?;
        let encoding = tokio::task::spawn_blocking(move || {
            encoder.buffer_batch(&batch).map_err(build_error)?;
            encoder.get_sink().flush().map_err(build_error).map(|()| (encoder, reservation))
        });
        (encoder, reservation) = encoding.await.map_err(build_error)??;
    }
    let encoding = tokio::task::spawn_blocking(move || {
        encoder.finish().map_err(build_error)?.flush().map_err(build_error).map(|()| (row_count, reservation))
    });
    encoding.await.map_err(build_error)?
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    error!(Io, "cannot encode Parquet: {cause}")
}
