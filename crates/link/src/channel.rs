//! Length-delimited control messages over a [`Connection`].

use bytes::Bytes;
use futures::{SinkExt, Stream, StreamExt};
use plimsoll_protocol::{Error, Result, bail, error};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::Connection;
use crate::handshake::convert_error;

/// Encodes a message once, for any number of channels.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("every control message is serializable").into()
}

pub fn decode_message<M: DeserializeOwned>(frame: &[u8]) -> Result<M> {
    postcard::from_bytes(frame)
        .map_err(|source| error!(ProtocolViolation, "invalid control message: {source}"))
}

pub struct Channel(Framed<Connection, LengthDelimitedCodec>);

impl Channel {
    pub fn new(connection: Connection) -> Self {
        Self(Framed::new(connection, LengthDelimitedCodec::new()))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        self.0.send(encode_message(message)).await.map_err(convert_error)
    }

    pub async fn receive<M: DeserializeOwned>(&mut self) -> Result<M> {
        receive_message(&mut self.0).await
    }

    /// Sends `frames` and passes each received message to `handle_message`, until either direction ends.
    /// Frames that are queued together are written together, and reading never waits for writing.
    pub async fn run<M: DeserializeOwned>(
        self,
        mut frames: mpsc::UnboundedReceiver<Bytes>,
        mut handle_message: impl FnMut(M),
    ) -> Error {
        let (sink, mut stream) = self.0.split();
        let sending = futures::stream::poll_fn(|context| frames.poll_recv(context)).map(Ok).forward(sink);
        let receiving = async {
            loop {
                match receive_message(&mut stream).await {
                    Ok(message) => handle_message(message),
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

async fn receive_message<M: DeserializeOwned>(
    stream: &mut (impl Stream<Item = std::io::Result<bytes::BytesMut>> + Unpin),
) -> Result<M> {
    let Some(frame) = stream.next().await else { bail!(ConnectionFailure, "the connection was closed") };
    decode_message(&frame.map_err(convert_error)?)
}
