//! Control messages over a [`Connection`].
//!
//! A message ends in its checksum, and is sent as length-delimited frames: all of [`MAX_FRAME_BYTES`] but the last.
//! A receiver therefore sees a long message progress, and a damaged length cannot pass for such progress.

use bytes::{Bytes, BytesMut};
use crc_fast::crc32_iscsi;
use futures::{SinkExt, Stream, StreamExt};
use plimsoll_protocol::{Error, Result, bail, error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::Connection;
use crate::handshake::convert_error;

const MAX_FRAME_BYTES: usize = 8 << 10;
const MAX_MESSAGE_BYTES: usize = 8 << 20;

/// Encodes a message once, for any number of channels.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    let mut bytes = postcard::to_stdvec(message).expect("every control message is serializable");
    bytes.extend(crc32_iscsi(&bytes).to_le_bytes());
    bytes.into()
}

pub fn decode_message<M: DeserializeOwned>(bytes: &[u8]) -> Result<M> {
    let is_intact =
        |(content, checksum): &(&[u8], &[u8; 4])| crc32_iscsi(content).to_le_bytes() == **checksum;
    let Some((content, _)) = bytes.split_last_chunk().filter(is_intact) else {
        bail!(ProtocolViolation, "a control message of {} bytes does not match its checksum", bytes.len());
    };
    postcard::from_bytes(content)
        .map_err(|source| error!(ProtocolViolation, "invalid control message: {source}"))
}

pub struct Channel(Framed<Connection, LengthDelimitedCodec>);

impl Channel {
    pub fn new(connection: Connection) -> Self {
        Self(LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_framed(connection))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        self.0.send_all(&mut split_message(encode_message(message)).map(Ok)).await.map_err(convert_error)
    }

    pub async fn receive<M: DeserializeOwned>(&mut self) -> Result<M> {
        receive_message(&mut self.0, || ()).await
    }

    /// Sends the encoded `messages` and passes each received one to `handle_message`, until either direction ends.
    /// It passes `None` for each frame that does not complete a message.
    ///
    /// Messages that are queued together are written together, and reading never waits for writing.
    pub async fn run<M: DeserializeOwned>(
        self,
        mut messages: mpsc::UnboundedReceiver<Bytes>,
        mut handle_message: impl FnMut(Option<M>),
    ) -> Error {
        let (sink, mut stream) = self.0.split();
        let messages = futures::stream::poll_fn(|context| messages.poll_recv(context));
        let sending = messages.flat_map(split_message).map(Ok).forward(sink);
        let receiving = async {
            loop {
                match receive_message(&mut stream, || handle_message(None)).await {
                    Ok(message) => handle_message(Some(message)),
                    Err(error) => return error,
                }
            }
        };
        tokio::select! {
            biased;
            error = receiving => error,
            result = sending => result.map_or_else(convert_error, |()| error!(ConnectionFailure, "closed locally")),
        }
    }
}

fn split_message(message: Bytes) -> impl Stream<Item = Bytes> + Unpin {
    let offsets = futures::stream::iter((0..=message.len()).step_by(MAX_FRAME_BYTES));
    offsets.map(move |offset| message.slice(offset..message.len().min(offset + MAX_FRAME_BYTES)))
}

async fn receive_message<M: DeserializeOwned>(
    stream: &mut (impl Stream<Item = std::io::Result<BytesMut>> + Unpin),
    mut report_progress: impl FnMut(),
) -> Result<M> {
    let mut message = Vec::new();
    while message.len() < MAX_MESSAGE_BYTES {
        let Some(frame) = stream.next().await else { bail!(ConnectionFailure, "the connection was closed") };
        let frame = frame.map_err(convert_error)?;
        message.extend_from_slice(&frame);
        if frame.len() < MAX_FRAME_BYTES {
            return decode_message(&message);
        }
        report_progress();
    }
    bail!(ProtocolViolation, "a control message exceeds the limit of {MAX_MESSAGE_BYTES} bytes")
}
