//! Schemas, rows and parameters as Arrow IPC messages.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator};
use arrow_flight::utils::flight_data_to_batches;
use arrow_flight::{FlightData, IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_session::{RowStream, encode_batches};

/// Replaces the view types, which many Arrow libraries cannot read yet.
pub fn convert_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8)),
        DataType::BinaryView => Arc::new(field.as_ref().clone().with_data_type(DataType::Binary)),
        _ => field.clone(),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

pub fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(&convert_schema(schema), &Default::default()))?.0)
}

/// Returns the schema's message, and then one for each batch.
pub fn encode_rows(rows: RowStream) -> BoxStream<'static, Result<FlightData>> {
    let schema = convert_schema(&rows.schema);
    let header = FlightData::from(SchemaAsIpc::new(&schema, &Default::default()));
    let batches = encode_batches(rows.into_batches(), move |batch| encode_batch(batch, &schema));
    stream::iter([Ok(header)]).chain(batches).boxed()
}

fn encode_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<FlightData> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| cast(column, field.data_type())).collect::<Result<_, _>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
    let batch = RecordBatch::try_new_with_options(schema.clone(), columns, &options)?;
    // No column of a result is a dictionary.
    let (_dictionaries, message) = IpcDataGenerator::default().encode(
        &batch,
        &mut DictionaryTracker::new(false),
        &Default::default(),
        &mut Default::default(),
    )?;
    Ok(message.into())
}

pub fn decode_parameters(mut messages: Vec<FlightData>) -> Result<Vec<RecordBatch>> {
    messages.retain(|message| !message.data_header.is_empty());
    if messages.is_empty() {
        return Ok(Vec::new());
    }
    for message in &messages {
        let header = arrow::ipc::root_as_message(&message.data_header).map_err(build_parameter_error)?;
        // Decompression would allocate whatever size the client states.
        if header.header_as_record_batch().is_some_and(|batch| batch.compression().is_some()) {
            bail!(Unsupported, "compressed parameters are not supported");
        }
    }
    flight_data_to_batches(&messages).map_err(build_parameter_error)
}

fn build_parameter_error(cause: impl std::fmt::Display) -> Error {
    error!(InvalidArgument, "invalid parameters: {cause}")
}
