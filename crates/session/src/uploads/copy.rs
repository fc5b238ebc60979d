//! `COPY FROM STDIN`. One thread finds the fields, several convert them, and one writes the rows in their order.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, stream};
use plimsoll_budget::Reservation;
use plimsoll_page::Batch;
use plimsoll_pgformat::input::{InputFormat, RecordConverter, RecordReader, has_jsonb};
use plimsoll_protocol::{Result, bail};
use plimsoll_store::Privileges;
use tokio::sync::mpsc;

use super::WriteTarget;
use super::writer::spawn_work;
use crate::command::TargetName;
use crate::query::Execution;
use crate::{Notice, run_with_observer};

/// The batches that are being converted, or that wait for the writer.
const MAX_QUEUED_BATCH_COUNT: usize = 16;
/// A batch's text exists as fields, as arrays of text, and as converted values.
const TEXT_COPY_COUNT: usize = 4;
/// The same for the fixed-size part of one value.
const VALUE_BYTES: usize = 48;

pub struct CopyRequest {
    pub is_binary: bool,
    pub column_count: usize,
    /// If it is dropped before [`CopyInput::Done`], the statement fails.
    pub sender: mpsc::Sender<CopyInput>,
}

pub enum CopyInput {
    Data(Bytes),
    Done,
}

/// The reservation covers the batch until the writer has it.
type Conversion = BoxFuture<'static, Result<(Batch, Reservation)>>;

impl Execution<'_> {
    /// Returns the command tag.
    pub async fn copy_from_client(&self, name: &TargetName, format: &InputFormat) -> Result<String> {
        let target = Arc::new(self.session.resolve_target(&self.resolver, name, Privileges::INSERT).await?);
        let column_count =
            if name.column_names.is_empty() { target.columns.len() } else { name.column_names.len() };
        let fields = target.insertion.list_fields(column_count)?;
        let converter = Arc::new(RecordConverter::new(format, &fields, &target.settings)?);
        let names = fields.iter().map(|field| field.name().clone()).collect();
        let default_bytes = target.estimate_default_bytes(&target.insertion.list_indexes(column_count)?);
        let reader = RecordReader::new(format, names, target.count_batch_rows(default_bytes))?
            .with_jsonb(fields.iter().any(|field| has_jsonb(field.data_type())));
        let ((sender, input), (conversion_sender, mut conversions)) =
            (mpsc::channel(2), mpsc::channel(MAX_QUEUED_BATCH_COUNT));
        let is_binary = matches!(format, InputFormat::Binary);
        self.session.send_notice(Notice::CopyStarted(CopyRequest { is_binary, column_count, sender }));
        let reading = async {
            let conversion_sender = conversion_sender;
            // An error waits for its turn, so that of the first line is reported.
            if let Err(error) = self
                .read_input((input, format), reader, (&converter, &target), default_bytes, &conversion_sender)
                .await
            {
                _ = conversion_sender.send(std::future::ready(Err(error)).boxed()).await;
            }
        };
        let batches =
            stream::poll_fn(|context| conversions.poll_recv(context)).buffered(1).map(
                |outcome| match outcome {
                    Ok((batch, _reservation)) => Ok(batch),
                    Err(error) => Err(error.with_context(format_args!("COPY {}", target.key.name))),
                },
            );
        let written = run_with_observer(self.write_batches(&target, batches.boxed()), reading).await?;
        Ok(format!("COPY {}", self.append_files(&target, written).await?))
    }

    /// psql truncates each line at its first zero byte, so it sends nothing of a file in big-endian UTF-16.
    fn check_empty_input(&self, format: &InputFormat) -> Result<()> {
        const MESSAGE: &str = "psql has sent no data, so the file is empty or in big-endian UTF-16; for UTF-16, use FROM PROGRAM 'iconv -f UTF-16BE -t UTF-8 FILE'";
        let settings = self.session.get_settings();
        if let InputFormat::Delimited(input) = format
            && settings.get_entry("application_name")?.1 == "psql"
        {
            if input.format.has_header || input.encoding.is_utf16() {
                bail!(InvalidCopyFormat, "{MESSAGE}");
            }
            if settings.are_warnings_enabled() {
                self.session.send_notice(Notice::Warning(MESSAGE));
            }
        }
        Ok(())
    }

    async fn read_input(
        &self,
        (mut input, format): (mpsc::Receiver<CopyInput>, &InputFormat),
        mut reader: RecordReader,
        (converter, target): (&Arc<RecordConverter>, &Arc<WriteTarget>),
        default_bytes: usize,
        conversions: &mpsc::Sender<Conversion>,
    ) -> Result<()> {
        let mut charge = self.session.account.create_charge();
        while !reader.is_finished() {
            while reader.needs_input() {
                match input.recv().await {
                    Some(CopyInput::Data(bytes)) => reader.push_input(&bytes, false)?,
                    Some(CopyInput::Done) => {
                        if !reader.has_input() {
                            self.check_empty_input(format)?;
                        }
                        reader.push_input(&[], true)?
                    }
                    None => bail!(Cancelled, "the client has not sent all data"),
                }
                charge.resize(reader.get_buffer_bytes())?;
            }
            let records;
            (records, reader) = spawn_work(move || Ok((reader.read_records()?, reader))).await?;
            if records.get_row_count() == 0 {
                continue;
            }
            let byte_count = TEXT_COPY_COUNT * records.get_byte_count()
                + converter.count_implied_bytes(&records)
                + records.get_row_count() * (VALUE_BYTES * target.columns.len() + default_bytes);
            let reservation = self.session.service.memory.statements.reserve(byte_count).await?;
            let (converter, target) = (converter.clone(), target.clone());
            let conversion = spawn_work(move || {
                let batch = target.complete_rows(converter.convert_records(&records)?, |row, error| {
                    records.locate_error(row, error)
                })?;
                Ok((batch, reservation))
            });
            conversions.send(conversion.boxed()).await.expect("the receiver outlives this future");
        }
        Ok(())
    }
}
