//! The messages of `COPY FROM STDIN`.

use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::CopyInResponse;
use plimsoll_protocol::{Result, bail};
use plimsoll_session::{CopyInput, CopyRequest};

use super::wire::{Reader, Writer};

/// Passes the client's data to the statement. Cancel-safe: the message loop discards the rest.
pub async fn forward_copy_input(
    reader: &mut Reader,
    writer: &mut Writer,
    request: &CopyRequest,
) -> Result<()> {
    let (code, column_count) = (i8::from(request.is_binary), request.column_count);
    writer.queue_message(CopyInResponse::new(code, column_count as i16, vec![code.into(); column_count]))?;
    reader.is_awaiting_copy = true;
    writer.flush().await?;
    // A statement that takes no more input has failed, and reports its own error.
    loop {
        if let Some(bytes) = reader.read_copy_data().await? {
            _ = request.sender.send(CopyInput::Data(bytes)).await;
            continue;
        }
        match reader.read_message().await? {
            Request::CopyDone(_) => break,
            Request::CopyFail(failure) => bail!(Cancelled, "COPY from stdin failed: {}", failure.message),
            _ => bail!(ProtocolViolation, "unexpected message type during COPY from stdin"),
        }
    }
    _ = request.sender.send(CopyInput::Done).await;
    Ok(())
}
