//! The two directions of a client's socket, as messages.

use std::panic::{AssertUnwindSafe, catch_unwind};

use bytes::BytesMut;
use pgwire::error::ErrorInfo;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use pgwire::tokio::server::MaybeTls;
use plimsoll_protocol::{Error, Result, bail, error};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};

const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The limit until the client has authenticated.
const MAX_STARTUP_MESSAGE_BYTES: usize = 10_000;
const READ_BYTES: usize = 8 << 10;
const WRITE_BYTES: usize = 64 << 10;

pub fn split_socket(socket: MaybeTls, received: BytesMut) -> (Reader, Writer) {
    let (input, output) = tokio::io::split(socket);
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = false;
    let reader = Reader { input, buffer: received, context, limit_bytes: MAX_STARTUP_MESSAGE_BYTES };
    (reader, Writer { output, buffer: BytesMut::new() })
}

fn build_connection_error(cause: impl std::fmt::Display) -> Error {
    error!(ConnectionFailure, "the connection to the client was lost: {cause}")
}

pub struct Reader {
    input: ReadHalf<MaybeTls>,
    buffer: BytesMut,
    context: DecodeContext,
    limit_bytes: usize,
}

impl Reader {
    pub fn set_authenticated(&mut self) {
        self.limit_bytes = MAX_MESSAGE_BYTES;
    }

    /// Cancel-safe. After an error the connection must be closed.
    pub async fn read_message(&mut self) -> Result<PgWireFrontendMessage> {
        loop {
            if let Some(frame_bytes) = self.find_frame()? {
                let frame = self.buffer.split_to(frame_bytes);
                let message = decode_frame(frame, &self.context);
                self.context.awaiting_frontend_startup = false;
                return message;
            }
            self.fill_buffer().await?;
        }
    }

    /// Returns whether an `Execute` of `portal_name` has arrived as the next message.
    pub fn is_execute_next(&self, portal_name: &str) -> bool {
        let Ok(Some(frame_bytes)) = self.find_frame() else { return false };
        let name = self.buffer[5..frame_bytes].split(|&byte| byte == 0).next();
        self.buffer[0] == b'E' && name == Some(portal_name.as_bytes())
    }

    /// Buffers what the client sends meanwhile, up to one message limit.
    pub async fn wait_for_disconnection(&mut self) {
        while self.buffer.len() < self.limit_bytes {
            if self.fill_buffer().await.is_err() {
                return;
            }
        }
        std::future::pending().await
    }

    async fn fill_buffer(&mut self) -> Result<()> {
        self.buffer.reserve(READ_BYTES);
        match self.input.read_buf(&mut self.buffer).await.map_err(build_connection_error)? {
            0 => Err(build_connection_error("end of input")),
            _ => Ok(()),
        }
    }

    /// Returns the size of the next message, once all of it has arrived.
    fn find_frame(&self) -> Result<Option<usize>> {
        // The start-up message has no type byte, and holds at least a protocol version.
        let (offset, min_length) = if self.context.awaiting_frontend_startup { (0, 8) } else { (1, 4) };
        let Some(header) = self.buffer.get(offset..).and_then(|rest| rest.first_chunk()) else {
            return Ok(None);
        };
        let length = u32::from_be_bytes(*header) as usize;
        if !(min_length..=self.limit_bytes).contains(&length) {
            bail!(
                ProtocolViolation,
                "invalid message length {length}; the limit is {} bytes",
                self.limit_bytes
            );
        }
        Ok(Some(offset + length).filter(|&frame_bytes| frame_bytes <= self.buffer.len()))
    }
}

fn decode_frame(mut frame: BytesMut, context: &DecodeContext) -> Result<PgWireFrontendMessage> {
    // pgwire replaces invalid UTF-8, which would change the meaning of a statement.
    let text_count = [b'Q', b'P'].iter().position(|&tag| tag == frame[0]).map_or(0, |index| index + 1);
    if frame[5..].split(|&byte| byte == 0).take(text_count).any(|text| str::from_utf8(text).is_err()) {
        bail!(InvalidEncoding, "invalid byte sequence for encoding \"UTF8\"");
    }
    // pgwire panics if a field extends past the end of its message.
    match catch_unwind(AssertUnwindSafe(|| PgWireFrontendMessage::decode(&mut frame, context))) {
        Ok(Ok(Some(message))) if frame.is_empty() => Ok(message),
        Ok(Err(source)) => bail!(ProtocolViolation, "invalid message: {source}"),
        _ => bail!(ProtocolViolation, "invalid message: its fields do not match its length"),
    }
}

pub struct Writer {
    output: WriteHalf<MaybeTls>,
    buffer: BytesMut,
}

impl Writer {
    pub fn queue_message(&mut self, message: impl Message) -> Result<()> {
        let start = self.buffer.len();
        message.encode(&mut self.buffer).map_err(|source| {
            self.buffer.truncate(start);
            error!(LimitExceeded, "cannot send a message: {source}")
        })
    }

    pub fn queue_error(&mut self, severity: &str, error: &Error) -> Result<()> {
        self.queue_message(ErrorResponse::from(build_report(
            severity,
            error.kind.get_sqlstate(),
            &error.message,
        )))
    }

    pub fn queue_notice(&mut self, severity: &str, sqlstate: &str, message: &str) -> Result<()> {
        self.queue_message(NoticeResponse::from(build_report(severity, sqlstate, message)))
    }

    /// Queues whole messages, or writes them without a copy if they are large.
    pub async fn write_encoded(&mut self, messages: &[u8]) -> Result<()> {
        if self.buffer.len() + messages.len() <= WRITE_BYTES {
            self.buffer.extend_from_slice(messages);
            return Ok(());
        }
        self.flush().await?;
        self.output.write_all(messages).await.map_err(build_connection_error)
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() > WRITE_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Cancel-safe.
    pub async fn flush(&mut self) -> Result<()> {
        self.output.write_all_buf(&mut self.buffer).await.map_err(build_connection_error)?;
        self.output.flush().await.map_err(build_connection_error)
    }

    /// Reports why the connection ends, if the client is still there to read it.
    pub async fn close(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            _ = self.queue_error("FATAL", &error);
        }
        _ = self.flush().await;
        _ = self.output.shutdown().await;
    }
}

fn build_report(severity: &str, sqlstate: &str, message: &str) -> ErrorInfo {
    const MAX_TEXT_BYTES: usize = 8 << 10;
    let text = message[..message.floor_char_boundary(MAX_TEXT_BYTES)].replace('\0', "\\0");
    let mut report = ErrorInfo::new(severity.into(), sqlstate.into(), text);
    report.severity_nonlocalized = Some(severity.into());
    report
}
