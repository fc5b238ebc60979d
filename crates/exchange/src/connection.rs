//! Moves messages between the endpoint and one socket.

use std::convert::Infallible;
use std::io::{self, IoSlice};

use bytes::BufMut;
use plimsoll_protocol::exchange::MAX_FRAME_BYTES;
use plimsoll_protocol::{Error, Result, bail, error};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::endpoint::ConnectionHandle;
use crate::segment::{Segment, SegmentSlice};
use crate::shared_endpoint::SharedEndpoint;
use crate::wire::{Decoder, Encoder, MAX_ENVELOPE_BYTES, Message, Outgoing};

/// Watches the kernel's buffer of one socket.
pub(crate) trait DeliveryMonitor {
    /// Waits until the peer's kernel has acknowledged all that was written. It is cancel safe.
    async fn wait_for_delivery(&self) -> io::Result<()>;
}

/// Serves the socket that `connect` returns, until it fails or the endpoint closes or replaces it.
/// The reader waits for nothing but the socket.
pub(crate) async fn run_connection<Stream: AsyncRead + AsyncWrite>(
    endpoint: &SharedEndpoint,
    handle: &ConnectionHandle,
    connect: impl Future<Output = Result<(Stream, impl DeliveryMonitor)>>,
) {
    let serve = async {
        let (stream, monitor) = connect.await?;
        let (reader, writer) = tokio::io::split(stream);
        tokio::select! {
            biased;
            result = read_messages(endpoint, handle, reader) => result,
            result = write_messages(endpoint, handle, writer, monitor) => result,
        }
    };
    let Err(error) = tokio::select! {
        biased;
        () = handle.closed.cancelled() => return,
        result = serve => result,
    };
    tracing::debug!(%error, worker_id = handle.id.worker_id.0, "exchange connection ended");
    endpoint.update_state(|endpoint| endpoint.close_connection(handle, &error));
}

pub(crate) fn convert_error(source: io::Error) -> Error {
    error!(ConnectionFailure, "{source}")
}

fn check_read(result: io::Result<usize>) -> Result<usize> {
    match result.map_err(convert_error)? {
        0 => bail!(ConnectionFailure, "the peer closed the connection"),
        byte_count => Ok(byte_count),
    }
}

/// A reader and its writer share a task. One that never had to wait would keep the other's grants from moving.
async fn yield_after_large_transfer(byte_count: usize) {
    if byte_count >= MAX_FRAME_BYTES / 2 {
        tokio::task::yield_now().await;
    }
}

async fn read_messages(
    endpoint: &SharedEndpoint,
    handle: &ConnectionHandle,
    mut reader: impl AsyncRead + Unpin,
) -> Result<Infallible> {
    let mut decoder = Decoder::default();
    // Payloads bypass this buffer, except for the bytes that arrive along with their header.
    let mut buffer = [0; 2 * MAX_ENVELOPE_BYTES];
    let mut length = 0;
    loop {
        length += check_read(reader.read(&mut buffer[length..]).await)?;
        let mut input = &buffer[..length];
        while let Some(message) = decoder.decode_message(&mut input)? {
            let lease = endpoint.update_state(|endpoint| endpoint.handle_message(handle, message))?;
            let (Message::Frame(header), Some(lease)) = (message, lease) else { continue };
            let byte_count = header.byte_count as usize;
            let mut bytes = Vec::with_capacity(byte_count);
            bytes.extend_from_slice(input.split_off(..byte_count.min(input.len())).unwrap_or_default());
            while let missing_bytes @ 1.. = byte_count - bytes.len() {
                check_read(reader.read_buf(&mut (&mut bytes).limit(missing_bytes)).await)?;
            }
            decoder.verify_payload(&bytes)?;
            let SegmentSlice { row_count, fragment, .. } = SegmentSlice::parse(&bytes, header.fragment)?;
            let segment = Segment { bytes, row_count, fragment, lease };
            endpoint.update_state(|endpoint| endpoint.finish_frame(handle, &header, segment))?;
            yield_after_large_transfer(byte_count).await;
        }
        let unread_bytes = input.len();
        buffer.copy_within(length - unread_bytes..length, 0);
        length = unread_bytes;
    }
}

async fn write_messages(
    endpoint: &SharedEndpoint,
    handle: &ConnectionHandle,
    mut writer: impl AsyncWrite + Unpin,
    monitor: impl DeliveryMonitor,
) -> Result<Infallible> {
    let (mut encoder, mut has_undelivered_frames) = (Encoder::default(), false);
    loop {
        let has_output = handle.has_output.notified();
        let output = endpoint.update_state(|endpoint| endpoint.take_output(handle))?;
        if !output.is_empty() {
            let byte_count = output.iter().map(Outgoing::get_payload_bytes).sum();
            has_undelivered_frames |= byte_count > 0;
            write_output(&mut writer, &mut encoder, output).await.map_err(convert_error)?;
            yield_after_large_transfer(byte_count).await;
            continue;
        }
        tokio::select! {
            biased;
            () = has_output => {}
            result = monitor.wait_for_delivery(), if has_undelivered_frames => {
                result.map_err(convert_error)?;
                has_undelivered_frames = false;
                endpoint.update_state(|endpoint| endpoint.confirm_delivery(handle))?;
            }
        }
    }
}

/// Writes envelopes and payloads with one vectored call, if the socket has room.
async fn write_output(
    writer: &mut (impl AsyncWrite + Unpin),
    encoder: &mut Encoder,
    output: Vec<Outgoing>,
) -> io::Result<()> {
    let runs = output.split_inclusive(|outgoing| !outgoing.segments.is_empty());
    let envelopes: Vec<Vec<u8>> = (runs.clone())
        .map(|run| {
            let mut bytes = Vec::with_capacity(64 * run.len());
            run.iter().for_each(|outgoing| encoder.encode_message(outgoing, &mut bytes));
            bytes
        })
        .collect();
    let mut slices = Vec::new();
    for (run, bytes) in runs.zip(&envelopes) {
        slices.push(IoSlice::new(bytes));
        slices.extend(
            run.iter().flat_map(|outgoing| &outgoing.segments).map(|segment| IoSlice::new(&segment.bytes)),
        );
    }
    let mut unwritten = &mut slices[..];
    while !unwritten.is_empty() {
        match writer.write_vectored(unwritten).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => IoSlice::advance_slices(&mut unwritten, byte_count),
        }
    }
    writer.flush().await
}
