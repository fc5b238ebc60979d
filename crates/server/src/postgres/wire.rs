//! The two directions of a client's socket, as messages.

use std::os::fd::RawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use futures::FutureExt;
use pgwire::error::ErrorInfo;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use pgwire::messages::{DecodeContext, Message, PgWireFrontendMessage, ProtocolVersion};
use pgwire::tokio::server::MaybeTls;
use plimsoll_budget::{Account, Charge};
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep, timeout};

use super::described_columns::CHANGED_RESULT_MESSAGE;
use crate::peer_monitor::PeerMonitor;

const MAX_MESSAGE_BYTES: usize = 4 << 20;
/// The limit until the client has authenticated.
const MAX_STARTUP_MESSAGE_BYTES: usize = 10_000;
const READ_BYTES: usize = 8 << 10;
const COPY_READ_BYTES: usize = 64 << 10;
const HEADER_BYTES: usize = 5;
const WRITE_BYTES: usize = 16 << 10;
/// How long a shutdown lets a client read its last reply and clean up the session. A driver reports a failure of
/// either as that of the statement.
pub const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);
const OUTPUT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// `descriptor` is that of `socket`.
pub fn split_socket(
    socket: MaybeTls,
    descriptor: RawFd,
    received: BytesMut,
    account: &Account,
) -> (Reader, Writer) {
    let (input, output) = tokio::io::split(socket);
    let mut context = DecodeContext::new(ProtocolVersion::PROTOCOL3_0);
    context.awaiting_frontend_ssl = false;
    let reader = Reader {
        input,
        monitor: PeerMonitor::new(descriptor),
        buffer: received,
        context,
        limit_bytes: MAX_STARTUP_MESSAGE_BYTES,
        skipped_bytes: 0,
        is_awaiting_copy: false,
        message_charge: account.create_charge(),
        pipeline_charge: account.create_charge(),
        is_disconnected: false,
    };
    let monitor = PeerMonitor::new(descriptor);
    let (buffer, charge) = (BytesMut::new(), account.create_charge());
    (reader, Writer { output, monitor, buffer, charge, last_output_time: Instant::now() })
}

fn build_connection_error(cause: impl std::fmt::Display) -> Error {
    error!(ConnectionFailure, "the connection to the client was lost: {cause}")
}

pub struct Reader {
    input: ReadHalf<MaybeTls>,
    monitor: PeerMonitor,
    buffer: BytesMut,
    context: DecodeContext,
    limit_bytes: usize,
    /// What remains to be discarded of a refused message, or to be read of a `CopyData`.
    skipped_bytes: usize,
    /// Whether the client has been asked for the data of a `COPY`, and has sent nothing but `Sync` and `Flush` since.
    /// Those are ignored, also if the statement fails before they are read.
    pub is_awaiting_copy: bool,
    /// For the message that is arriving or being handled.
    message_charge: Charge,
    /// For later messages, which arrived while a statement ran.
    pipeline_charge: Charge,
    /// Whether [`Self::wait_for_disconnection`] has completed, and so may have cancelled a statement.
    pub is_disconnected: bool,
}

/// A message that was discarded for lack of memory, or because its text is not UTF-8.
pub struct RefusedMessage {
    pub is_simple_query: bool,
    pub error: Error,
}

impl Reader {
    pub fn set_authenticated(&mut self) {
        self.limit_bytes = MAX_MESSAGE_BYTES;
    }

    /// Like [`Self::read_message`], and charges for the message until the next call.
    pub async fn read_request(&mut self) -> Result<Result<PgWireFrontendMessage, RefusedMessage>> {
        self.message_charge.resize(0)?;
        let frame_bytes = loop {
            let skipped_bytes = self.skipped_bytes.min(self.buffer.len());
            self.buffer.advance(skipped_bytes);
            self.skipped_bytes -= skipped_bytes;
            // A client sends data until it learns that its `COPY` has failed.
            if self.take_copy_header(self.is_awaiting_copy) {
                continue;
            }
            if let Some(frame_bytes) = self.parse_frame_size()? {
                break frame_bytes;
            }
            self.shrink_buffer();
            self.pipeline_charge.resize(0)?;
            self.fill_buffer().await?;
        };
        let is_simple_query = self.buffer[0] == b'Q';
        if let Err(error) = self.message_charge.resize(frame_bytes) {
            self.skipped_bytes = frame_bytes;
            return Ok(Err(RefusedMessage { is_simple_query, error }));
        }
        if frame_bytes > self.buffer.len() {
            self.buffer.reserve(frame_bytes - self.buffer.len() + READ_BYTES);
        }
        let message = self.read_message().await;
        if frame_bytes > self.buffer.len().max(READ_BYTES) {
            self.shrink_buffer();
        }
        match message {
            Err(error) if error.kind == ErrorKind::InvalidEncoding => {
                Ok(Err(RefusedMessage { is_simple_query, error }))
            }
            message => message.map(Ok),
        }
    }

    /// Returns the next bytes of `CopyData` messages, which may have any size, or `None` if another message is next. Cancel-safe.
    pub async fn read_copy_data(&mut self) -> Result<Option<Bytes>> {
        let mut data = BytesMut::new();
        loop {
            let byte_count = self.skipped_bytes.min(self.buffer.len());
            data.extend_from_slice(&self.buffer[..byte_count]);
            self.buffer.advance(byte_count);
            self.skipped_bytes -= byte_count;
            if self.take_copy_header(true) {
                continue;
            }
            if !data.is_empty() || self.buffer.len() >= HEADER_BYTES {
                return Ok((!data.is_empty()).then(|| data.freeze()));
            }
            self.buffer.reserve(COPY_READ_BYTES);
            self.fill_buffer().await?;
            data.reserve(self.buffer.len());
        }
    }

    /// Consumes the header of a `CopyData` if one is next, or with `ignores_sync` a `Sync` or a `Flush`.
    fn take_copy_header(&mut self, ignores_sync: bool) -> bool {
        let Some(&[tag, length @ ..]) = self.buffer.first_chunk::<HEADER_BYTES>() else { return false };
        let is_sync = matches!(tag, b'S' | b'H');
        self.is_awaiting_copy &= is_sync;
        let body_bytes =
            u32::from_be_bytes(length).checked_sub(4).filter(|_| tag == b'd' || is_sync && ignores_sync);
        let Some(body_bytes) = body_bytes else { return false };
        self.skipped_bytes = body_bytes as usize;
        self.buffer.advance(HEADER_BYTES);
        true
    }

    fn shrink_buffer(&mut self) {
        self.buffer = BytesMut::from(&self.buffer[..]);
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

    pub fn has_buffered_message(&self) -> bool {
        self.skipped_bytes == 0 && matches!(self.find_frame(), Ok(Some(_)))
    }

    /// Returns whether an `Execute` of `portal_name` has arrived as the next message.
    pub fn is_execute_next(&self, portal_name: &str) -> bool {
        let Ok(Some(frame_bytes)) = self.find_frame() else { return false };
        let name = self.buffer[5..frame_bytes].split(|&byte| byte == 0).next();
        self.buffer[0] == b'E' && name == Some(portal_name.as_bytes())
    }

    /// Waits until the type of the next message is known. Cancel-safe.
    pub async fn wait_for_header(&mut self) -> Result<()> {
        while self.buffer.len() < HEADER_BYTES {
            self.fill_buffer().await?;
        }
        Ok(())
    }

    pub fn is_sync_next(&self) -> bool {
        matches!(self.find_frame(), Ok(Some(_))) && self.buffer[0] == b'S'
    }

    /// Buffers what the client sends meanwhile, up to one message limit.
    pub async fn wait_for_disconnection(&mut self) {
        self.buffer_until_close().await;
        self.is_disconnected = true;
    }

    /// Reads until the client closes its end, for at most [`CLEANUP_TIMEOUT`].
    pub async fn discard_input(&mut self) {
        _ = timeout(CLEANUP_TIMEOUT, tokio::io::copy(&mut self.input, &mut tokio::io::sink())).await;
    }

    async fn buffer_until_close(&mut self) {
        while self.buffer.len() < self.limit_bytes
            && self.pipeline_charge.resize(self.buffer.capacity()).is_ok()
        {
            if self.fill_buffer().await.is_err() {
                return;
            }
        }
        self.monitor.wait_for_close().await;
    }

    async fn fill_buffer(&mut self) -> Result<()> {
        self.buffer.reserve(READ_BYTES);
        match self
            .monitor
            .run_io(self.input.read_buf(&mut self.buffer))
            .await
            .map_err(build_connection_error)?
        {
            0 => Err(build_connection_error("end of input")),
            _ => Ok(()),
        }
    }

    /// Returns the size of the next message, once all of it has arrived.
    fn find_frame(&self) -> Result<Option<usize>> {
        Ok(self.parse_frame_size()?.filter(|&frame_bytes| frame_bytes <= self.buffer.len()))
    }

    /// Returns the size of the next message, once its header has arrived.
    fn parse_frame_size(&self) -> Result<Option<usize>> {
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
        Ok(Some(offset + length))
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
    monitor: PeerMonitor,
    buffer: BytesMut,
    charge: Charge,
    /// When bytes were last written, or seen to be unacknowledged.
    last_output_time: Instant,
}

impl Writer {
    pub fn queue_message(&mut self, message: impl Message) -> Result<()> {
        let start = self.buffer.len();
        let encoding = message.encode(&mut self.buffer);
        let outcome =
            match encoding.map_err(|source| error!(LimitExceeded, "cannot send a message: {source}")) {
                Ok(()) if self.buffer.len() - start > 2 * WRITE_BYTES => {
                    self.charge.resize(self.buffer.capacity())
                }
                outcome => outcome,
            };
        outcome.inspect_err(|_| self.buffer = BytesMut::from(&self.buffer[..start]))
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

    pub fn queue_encoded(&mut self, messages: &[u8]) {
        self.buffer.extend_from_slice(messages);
    }

    /// Writes or queues a prefix of `bytes` without waiting, and returns its length. Call [`Self::flush`] before
    /// passing the rest.
    pub fn write_available(&mut self, bytes: &[u8]) -> Result<usize> {
        if self.buffer.is_empty()
            && bytes.len() > WRITE_BYTES
            && let Some(outcome) = self.output.write(bytes).now_or_never()
        {
            return outcome.map_err(build_connection_error);
        }
        let queued = &bytes[..bytes.len().min(WRITE_BYTES)];
        self.queue_encoded(queued);
        Ok(queued.len())
    }

    pub async fn flush_if_full(&mut self) -> Result<()> {
        if self.buffer.len() > WRITE_BYTES { self.flush().await } else { Ok(()) }
    }

    /// Cancel-safe.
    pub async fn flush(&mut self) -> Result<()> {
        self.monitor
            .run_io(self.output.write_all_buf(&mut self.buffer))
            .await
            .map_err(build_connection_error)?;
        self.buffer = BytesMut::new();
        self.charge.resize(0)?;
        self.monitor.run_io(self.output.flush()).await.map_err(build_connection_error)?;
        self.last_output_time = Instant::now();
        Ok(())
    }

    pub fn has_pending_output(&self) -> bool {
        self.monitor.has_pending_output()
    }

    /// Completes once the client has had all output for [`CLEANUP_TIMEOUT`]. Cancel-safe.
    pub async fn wait_for_cleanup_timeout(&mut self) {
        loop {
            if self.has_pending_output() {
                self.last_output_time = Instant::now();
            } else if self.last_output_time.elapsed() >= CLEANUP_TIMEOUT {
                return;
            }
            sleep(OUTPUT_POLL_INTERVAL).await;
        }
    }

    /// Reports why the connection ends, if the client is still there to read it.
    pub async fn close(&mut self, outcome: Result<()>) {
        if let Err(error) = outcome {
            _ = self.queue_error("FATAL", &error);
        }
        _ = self.flush().await;
        _ = self.monitor.run_io(self.output.shutdown()).await;
    }
}

fn build_report(severity: &str, sqlstate: &str, message: &str) -> ErrorInfo {
    const MAX_TEXT_BYTES: usize = 8 << 10;
    let text = message[..message.floor_char_boundary(MAX_TEXT_BYTES)].replace('\0', "\\0");
    let mut report = ErrorInfo::new(severity.into(), sqlstate.into(), text);
    report.severity_nonlocalized = Some(severity.into());
    // Drivers prepare a statement again only if the error names this function of PostgreSQL.
    report.routine = (message == CHANGED_RESULT_MESSAGE).then(|| "RevalidateCachedQuery".into());
    report
}
