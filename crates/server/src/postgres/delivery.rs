//! Rows and their descriptions as protocol messages. A delivery that is cut short never sends its tag.

use arrow::datatypes::Schema;
use pgwire::messages::copy::CopyOutResponse;
use pgwire::messages::data::{FieldDescription, NoData, RowDescription};
use pgwire::messages::response::CommandComplete;
use plimsoll_pgformat::{RowEncoder, RowFormat, Type, ValueFormat, get_postgres_type, get_type_size};
use plimsoll_protocol::{Result, bail};
use plimsoll_session::{Delivery, Interrupt, RowStream};

use super::connection::Connection;
use super::described_columns::DescribedColumns;
use crate::SQL_COMMAND_NAME;

const DATA_ROW: u8 = b'D';
const COPY_DATA: u8 = b'd';

/// What precedes a statement's output.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Description {
    Omitted,
    /// A `RowDescription` if there are rows, as in the simple protocol.
    RowsOnly,
    /// A `RowDescription` or a `NoData`, which answers a `Describe`.
    Always,
}

/// Expands the format codes of a `Bind`: none, one for all values, or one for each.
pub fn expand_formats(codes: &[i16], value_count: usize) -> Result<Vec<ValueFormat>> {
    if codes.len() > 1 && codes.len() != value_count {
        bail!(
            ProtocolViolation,
            "the Bind message has {} format codes for {value_count} values",
            codes.len()
        );
    }
    let get_format = |index| match codes.get(index).or(codes.first()) {
        None | Some(0) => Ok(ValueFormat::Text),
        Some(1) => Ok(ValueFormat::Binary),
        Some(code) => bail!(ProtocolViolation, "unsupported format code {code}"),
    };
    (0..value_count).map(get_format).collect()
}

/// Appends the body of the message `second` to that of the message `first`.
fn join_messages(first: &[u8], second: &[u8]) -> Vec<u8> {
    let length = (first.len() + second.len() - 6) as u32;
    [&first[..1], &length.to_be_bytes(), &first[5..], &second[5..]].concat()
}

impl Connection {
    pub fn queue_description(
        &mut self,
        description: Description,
        schema: Option<&Schema>,
        codes: &[i16],
    ) -> Result<()> {
        self.describe_columns(&mut DescribedColumns::default(), description, schema, codes)
    }

    /// Like [`Self::queue_description`], and fails if the client relies on `columns` and `schema` differs.
    pub fn describe_columns(
        &mut self,
        columns: &mut DescribedColumns,
        description: Description,
        schema: Option<&Schema>,
        codes: &[i16],
    ) -> Result<()> {
        columns.record_or_verify(description, schema)?;
        let schema = match (description, schema) {
            (Description::Omitted, _) | (Description::RowsOnly, None) => return Ok(()),
            (Description::Always, None) => return self.writer.queue_message(NoData::new()),
            (_, Some(schema)) => schema,
        };
        let fields =
            schema.fields().iter().zip(expand_formats(codes, schema.fields().len())?).enumerate().map(
                |(index, (field, format))| {
                    let (value_type, modifier) =
                        (get_postgres_type(field.data_type()), columns.get_modifier(index, field));
                    let name = field.name().replace('\0', " ");
                    FieldDescription::new(
                        name,
                        0,
                        0,
                        value_type.oid(),
                        get_type_size(&value_type),
                        modifier,
                        format as i16,
                    )
                },
            );
        self.writer.queue_message(RowDescription::new(fields.collect()))
    }

    pub fn queue_tag(&mut self, tag: Option<String>) -> Result<()> {
        tag.map_or(Ok(()), |tag| self.writer.queue_message(CommandComplete::new(tag)))
    }

    /// Returns the count of rows sent.
    pub async fn send_rows(
        &mut self,
        rows: &mut RowStream,
        row_limit: Option<u64>,
        codes: &[i16],
        interrupt: &Interrupt,
    ) -> Result<u64> {
        let mut formats = expand_formats(codes, rows.schema.fields().len())?;
        if self.session.get_settings().get_entry("application_name")?.1 == SQL_COMMAND_NAME {
            // A string has the same bytes in both formats, and only the binary one permits U+0000.
            for (format, field) in formats.iter_mut().zip(rows.schema.fields()) {
                if get_postgres_type(field.data_type()) == Type::TEXT {
                    *format = ValueFormat::Binary;
                }
            }
        }
        let format = RowFormat::Fields(formats);
        let delivery = self.registration.server.service.encode_rows(
            rows,
            row_limit,
            self.build_encoder(format, DATA_ROW),
        );
        self.send_delivery(delivery, interrupt).await
    }

    /// Returns the count of rows sent, and the trailer, which the caller sends before `CopyDone`.
    pub async fn send_copy(
        &mut self,
        mut rows: RowStream,
        format: RowFormat,
        interrupt: &Interrupt,
    ) -> Result<(u64, Vec<u8>)> {
        let (code, column_count) = (i8::from(format == RowFormat::BinaryCopy), rows.schema.fields().len());
        self.writer.queue_message(CopyOutResponse::new(
            code,
            column_count as i16,
            vec![code.into(); column_count],
        ))?;
        let encoder = self.build_encoder(format, COPY_DATA);
        let (mut header, service) =
            (encoder.encode_header(&rows.schema), self.registration.server.service.clone());
        let mut row_count = 0;
        if encoder.format == RowFormat::BinaryCopy {
            // Clients expect the binary header in one message with the first row, or else with the trailer.
            let (prefix, row_encoder) = (header.clone(), encoder.clone());
            let first_row = service.encode_batches(&mut rows, Some(1), move |batch| {
                Ok(join_messages(&prefix, &row_encoder.encode_batch(batch)?))
            });
            row_count = self.send_delivery(first_row, interrupt).await?;
            header =
                if row_count == 0 { join_messages(&header, &encoder.encode_trailer()) } else { Vec::new() };
        }
        self.writer.queue_encoded(&header);
        row_count +=
            self.send_delivery(service.encode_rows(&mut rows, None, encoder.clone()), interrupt).await?;
        Ok((row_count, if row_count > 0 { encoder.encode_trailer() } else { Vec::new() }))
    }

    fn build_encoder(&self, format: RowFormat, message_type: u8) -> RowEncoder {
        RowEncoder {
            format,
            message_type: Some(message_type),
            time_zone: self.session.get_settings().get_time_zone(),
        }
    }

    /// Returns the count of rows sent.
    async fn send_delivery(&mut self, mut delivery: Delivery, interrupt: &Interrupt) -> Result<u64> {
        loop {
            let next = delivery.peek_interruptibly(interrupt).await;
            if let Err(error) = &next
                && !delivery.is_at_row_boundary()
            {
                // The client would read an error message as the rest of the row.
                tracing::warn!(%error, "closing a connection whose delivery failed within a row");
                self.writer.close(Ok(())).await;
            }
            let Some(bytes) = next? else { return Ok(delivery.row_count) };
            let written_bytes = self.writer.write_available(&bytes)?;
            drop(bytes);
            delivery.consume_bytes(written_bytes);
            match delivery.is_at_row_boundary() {
                true => self.writer.flush_if_full().await?,
                false => self.writer.flush().await?,
            }
        }
    }
}
