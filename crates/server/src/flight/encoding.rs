//! Schemas, rows and parameters as Arrow IPC messages.

use std::sync::Arc;

use arrow::array::{ArrayData, RecordBatch, RecordBatchOptions, Time64MicrosecondArray};
use arrow::compute::{cast, max};
use arrow::datatypes::{DataType, IntervalUnit, Schema, SchemaRef, TimeUnit};
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator};
use arrow::temporal_conversions::MICROSECONDS_IN_DAY;
use arrow_flight::decode::FlightRecordBatchStream;
use arrow_flight::{FlightData, IpcMessage, SchemaAsIpc};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use plimsoll_expr::nested::{convert_array_to_arrow, get_arrow_type, measure_arrow_values};
use plimsoll_expr::{NumericExtent, SqlType, convert_from_numerics, convert_json_to_text};
use plimsoll_pgformat::{Kind, Type};
use plimsoll_protocol::expr::{is_json_type, is_nested_type, is_numeric_type};
use plimsoll_protocol::{Error, Result, bail, error};
use plimsoll_session::{Delivery, RowStream, Service};
use prost::Message;

/// The compression flag and the length that precede a gRPC message.
pub const FRAME_HEADER_BYTES: usize = 5;

/// A result as gRPC frames, each with one `FlightData`.
pub struct EncodedRows {
    pub schema_frame: Vec<u8>,
    /// Each of its chunks is one frame.
    pub delivery: Delivery,
}

/// Returns the Arrow type that every client binds exactly for `value_type`. Without one, the client chooses the type.
///
/// No decimal holds every `numeric`, and some releases of Arrow's JDBC driver write milliseconds into any unit of time.
pub fn convert_parameter_type(value_type: &Type) -> Option<DataType> {
    Some(match *value_type {
        Type::BOOL => DataType::Boolean,
        Type::INT2 => DataType::Int16,
        Type::INT4 => DataType::Int32,
        Type::INT8 => DataType::Int64,
        Type::FLOAT4 => DataType::Float32,
        Type::FLOAT8 => DataType::Float64,
        Type::TEXT | Type::VARCHAR => DataType::Utf8,
        Type::BYTEA => DataType::Binary,
        Type::DATE => DataType::Date32,
        Type::INTERVAL => DataType::Interval(IntervalUnit::MonthDayNano),
        _ if let Kind::Array(element_type) = value_type.kind() => {
            DataType::new_list(convert_parameter_type(element_type)?, true)
        }
        _ => return None,
    })
}

/// Replaces the view types, which many Arrow libraries cannot read yet. A per-value `numeric` becomes text.
pub fn convert_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        DataType::Utf8View => Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8)),
        other if is_numeric_type(other) || is_json_type(other) => {
            Arc::new(field.as_ref().clone().with_data_type(DataType::Utf8))
        }
        other
            if is_nested_type(other)
                && let Ok(sql_type) = SqlType::from_arrow(other) =>
        {
            Arc::new(field.as_ref().clone().with_data_type(get_arrow_type(&sql_type)))
        }
        DataType::BinaryView => Arc::new(field.as_ref().clone().with_data_type(DataType::Binary)),
        _ => field.clone(),
    });
    Arc::new(Schema::new(fields.collect::<Vec<_>>()))
}

/// Like [`convert_schema`], for rows that do not exist yet. A per-value `numeric` has the type of an empty column.
pub fn predict_schema(schema: &Schema) -> SchemaRef {
    let fields = schema.fields().iter().map(|field| match field.data_type() {
        data_type if is_numeric_type(data_type) => Arc::new(
            field.as_ref().clone().with_data_type(NumericExtent::default().choose_plain_type(data_type)),
        ),
        _ => field.clone(),
    });
    convert_schema(&Schema::new(fields.collect::<Vec<_>>()))
}

pub fn encode_schema(schema: &Schema) -> Result<Bytes> {
    Ok(IpcMessage::try_from(SchemaAsIpc::new(&predict_schema(schema), &Default::default()))?.0)
}

pub fn encode_rows(service: &Service, mut rows: RowStream) -> EncodedRows {
    let (schema, max_bytes) = (convert_schema(&rows.schema), service.get_max_encoded_row_bytes());
    EncodedRows {
        schema_frame: encode_frame(SchemaAsIpc::new(&schema, &Default::default()).into()),
        delivery: service
            .encode_batches(&mut rows, None, move |batch| {
                check_row_size(batch, max_bytes)?;
                encode_batch(batch, &schema).map(encode_frame)
            })
            .with_estimate(measure_arrow_values),
    }
}

fn encode_frame(message: FlightData) -> Vec<u8> {
    let mut frame = Vec::with_capacity(FRAME_HEADER_BYTES + message.encoded_len());
    frame.push(0);
    frame.extend((message.encoded_len() as u32).to_be_bytes());
    message.encode(&mut frame).expect("a Vec grows as needed");
    frame
}

/// A delivery divides rows by their size, so only a `batch` of one row can exceed `max_bytes`.
fn check_row_size(batch: &RecordBatch, max_bytes: usize) -> Result<()> {
    let columns =
        batch.columns().iter().filter(|column| batch.num_rows() == 1 && is_nested_type(column.data_type()));
    let row_bytes = columns.map(|column| Ok(measure_arrow_values(column)?[0])).sum::<Result<usize>>()?;
    if row_bytes > max_bytes {
        bail!(
            OutOfMemory,
            "the arrays, structs and maps of a row take {row_bytes} bytes in Arrow; --memory-budget allows {max_bytes}"
        );
    }
    Ok(())
}

/// PostgreSQL has the time 24:00:00, and Arrow does not.
fn check_times(data: &ArrayData) -> Result<()> {
    if *data.data_type() == DataType::Time64(TimeUnit::Microsecond)
        && max(&Time64MicrosecondArray::from(data.clone())) >= Some(MICROSECONDS_IN_DAY)
    {
        bail!(DatetimeOverflow, "Arrow has no time 24:00:00; cast the column to text or to interval");
    }
    data.child_data().iter().try_for_each(check_times)
}

fn encode_batch(batch: &RecordBatch, schema: &SchemaRef) -> Result<FlightData> {
    let columns = batch.columns().iter().zip(schema.fields());
    let columns = columns.map(|(column, field)| match is_numeric_type(column.data_type()) {
        true => Ok(cast(&convert_from_numerics(column, field.data_type())?, field.data_type())?),
        false if is_json_type(column.data_type()) => {
            Ok(cast(&convert_json_to_text(column)?, field.data_type())?)
        }
        false if is_nested_type(column.data_type()) => {
            convert_array_to_arrow(column, &SqlType::from_arrow(column.data_type())?, field.data_type())
        }
        false => Ok(cast(column, field.data_type())?),
    });
    let columns: Vec<_> = columns.collect::<Result<_>>()?;
    columns.iter().try_for_each(|column| check_times(&column.to_data()))?;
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

pub async fn decode_parameters(mut messages: Vec<FlightData>) -> Result<Vec<RecordBatch>> {
    messages.retain(|message| !message.data_header.is_empty());
    if messages.is_empty() {
        return Ok(Vec::new());
    }
    for message in &messages {
        let header = arrow::ipc::root_as_message(&message.data_header).map_err(build_parameter_error)?;
        // Decompression would allocate whatever size the client states.
        let batch = header.header_as_record_batch().or_else(|| header.header_as_dictionary_batch()?.data());
        if batch.is_some_and(|batch| batch.compression().is_some()) {
            bail!(Unsupported, "compressed parameters are not supported");
        }
    }
    let batches = FlightRecordBatchStream::new_from_flight_data(stream::iter(messages).map(Ok));
    batches.try_collect().await.map_err(build_parameter_error)
}

fn build_parameter_error(cause: impl std::fmt::Display) -> Error {
    error!(InvalidArgument, "invalid parameters: {cause}")
}
