//! Writes rows as one file, through the coordinator and in bounded memory.

use arrow::datatypes::{DataType, Schema};
use futures::TryStreamExt;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use plimsoll_pgformat::{RowEncoder, RowFormat};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_store::{FileUpload, SpanKind};

use crate::command::Query;
use crate::query::Execution;
use crate::resolver::get_column_names;
use crate::{RowStream, Service};

const ROW_GROUP_BYTES: usize = 32 << 20;

pub fn check_parquet_types(schema: &Schema) -> Result<()> {
    if schema.fields().is_empty() {
        bail!(Unsupported, "Parquet cannot store rows that have no columns");
    }
    match schema
        .fields()
        .iter()
        .find(|field| matches!(field.data_type(), DataType::Interval(_) | DataType::Null))
    {
        Some(field) => {
            bail!(Unsupported, "Parquet cannot store the type of column \"{}\"; cast it", field.name())
        }
        None => Ok(()),
    }
}

impl Execution<'_> {
    /// A `format` of `None` is Parquet. Returns the command tag.
    pub async fn copy_to_file(
        &self,
        query: &Query,
        location: &str,
        format: Option<&RowFormat>,
    ) -> Result<String> {
        let service = &self.session.service;
        let url = service.locations.resolve_writable(location).await?;
        self.run_cancellable(FileUpload::check_absent(&service.storage, &url)).await?;
        let plan = self.plan_logically(query).await?;
        if format.is_none() {
            let schema = self.describe_plan(&plan).await?;
            get_column_names(&schema, &[])?;
            check_parquet_types(&schema)?;
        }
        let rows = self.fetch_rows(&plan).await?;
        self.handle.begin_span(SpanKind::Delivery);
        let time_zone = self.session.get_settings().get_time_zone();
        let _reservation = self.run_cancellable(service.memory.reserve_file_writer()).await?;
        // A link may have appeared while the query ran.
        let url = service.locations.resolve_writable(location).await?;
        let mut upload = FileUpload::start(&service.storage, &url).await?;
        let writing = async {
            match format.cloned() {
                Some(format) => {
                    write_encoded(
                        service,
                        &mut upload,
                        rows,
                        RowEncoder { format, message_type: None, time_zone },
                    )
                    .await
                }
                None => write_parquet(&mut upload, rows).await,
            }
        };
        let outcome = self.run_cancellable(writing).await;
        upload.finish(outcome).await.map(|row_count| format!("COPY {row_count}"))
    }
}

/// Returns the row count.
async fn write_encoded(
    service: &Service,
    upload: &mut FileUpload,
    mut rows: RowStream,
    encoder: RowEncoder,
) -> Result<u64> {
    upload.write(encoder.encode_header(&rows.schema)).await?;
    let mut delivery = service.encode_rows(&mut rows, None, encoder.clone());
    while let Some(bytes) = delivery.read_bytes(usize::MAX).await? {
        upload.write(bytes).await?;
    }
    upload.write(encoder.encode_trailer()).await.map(|()| delivery.row_count)
}

/// Returns the row count.
pub async fn write_parquet(upload: &mut FileUpload, rows: RowStream) -> Result<u64> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
    // Without Arrow's schema in the footer, readers choose their own representation of text.
    let options = parquet::arrow::arrow_writer::ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    let mut writer =
        ArrowWriter::try_new_with_options(Vec::new(), rows.schema.clone(), options).map_err(build_error)?;
    let mut batches = rows.into_batches();
    while let Some(batch) = batches.try_next().await? {
        let encoding = tokio::task::spawn_blocking(move || writer.write(&batch).map(|()| writer));
        writer = encoding.await.map_err(build_error)?.map_err(build_error)?;
        upload.write(std::mem::take(writer.inner_mut())).await?;
    }
    let row_count = writer.finish().map_err(build_error)?.file_metadata().num_rows();
    upload.write(std::mem::take(writer.inner_mut())).await.map(|()| row_count as u64)
}

fn build_error(cause: impl std::fmt::Display) -> Error {
    error!(Io, "cannot encode Parquet: {cause}")
}
