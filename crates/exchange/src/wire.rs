//! The messages on a connection, and their encoding.
//!
//! ```text
//! envelope = length:u8 checksum:u32 body [payload]
//! body     = postcard((sequence, payload checksum, message)), of `length` bytes
//! ```
//!
//! Checksums are CRC-32C. `sequence` counts the messages in one direction of one connection, so a message that
//! is lost, repeated or reordered ends the connection. Only [`Message::Frame`] has a payload.

use std::sync::Arc;

use crc_fast::{CrcAlgorithm, Digest, crc32_iscsi};
use plimsoll_protocol::{Result, bail, error};
use serde::{Deserialize, Serialize};

use crate::ExchangeId;
use crate::segment::{Fragment, Segment};

const PREFIX_BYTES: usize = 5;
pub(crate) const MAX_ENVELOPE_BYTES: usize = PREFIX_BYTES + u8::MAX as usize;

/// The byte with which a worker answers a socket that another has dialed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum HandshakeResponse {
    Accepted,
    /// The two workers already have a connection, or are about to.
    Duplicate,
    WrongWorker,
    TooManyPeers,
}

/// Names a channel on the connection between its two workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChannelId {
    pub(crate) exchange_id: ExchangeId,
    /// The receiver's index in the outbox's destinations.
    pub(crate) destination: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    /// The sender has one more frame to ship, of `backlog_bytes`.
    Announce {
        channel_id: ChannelId,
        backlog_bytes: u32,
    },
    /// The receiver has reserved memory for one frame of up to `byte_count` bytes.
    Grant {
        channel_id: ChannelId,
        byte_count: u32,
    },
    /// The receiver has no inbox, so the sender discards the channel's pages from now on.
    Close {
        channel_id: ChannelId,
    },
    Frame(FrameHeader),
    /// Requests an acknowledgement.
    Ping,
    /// Frames of this total cost have left the socket since the last acknowledgement.
    Acknowledge {
        cost_bytes: usize,
    },
    /// The peer may open this many connections to the worker that says so, instead of one.
    AcceptStripes {
        stripe_count: u8,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FrameHeader {
    pub(crate) channel_id: ChannelId,
    /// It is 0 if the backlog was spilled or dropped after it was announced.
    pub(crate) byte_count: u32,
    pub(crate) fragment: Option<Fragment>,
    /// The size of the next frame. Unless it is 0, it counts as an announcement.
    pub(crate) backlog_bytes: u32,
    pub(crate) requests_acknowledgement: bool,
}

/// A message and its payload.
pub(crate) struct Outgoing {
    pub(crate) message: Message,
    pub(crate) segments: Vec<Arc<Segment>>,
}

impl Outgoing {
    pub(crate) fn get_payload_bytes(&self) -> usize {
        self.segments.iter().map(|segment| segment.bytes.len()).sum()
    }
}

impl From<Message> for Outgoing {
    fn from(message: Message) -> Self {
        Self { message, segments: Vec::new() }
    }
}

#[derive(Default)]
pub(crate) struct Encoder {
    sequence: u64,
}

impl Encoder {
    /// Appends the envelope up to its payload.
    pub(crate) fn encode_message(&mut self, outgoing: &Outgoing, output: &mut Vec<u8>) {
        let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
        outgoing.segments.iter().for_each(|segment| digest.update(&segment.bytes));
        let mut buffer = [0; MAX_ENVELOPE_BYTES - PREFIX_BYTES];
        let body =
            postcard::to_slice(&(self.sequence, digest.finalize() as u32, outgoing.message), &mut buffer)
                .expect("every message fits in an envelope");
        self.sequence += 1;
        output.push(body.len() as u8);
        output.extend_from_slice(&crc32_iscsi(body).to_le_bytes());
        output.extend_from_slice(body);
    }
}

#[derive(Default)]
pub(crate) struct Decoder {
    sequence: u64,
    payload_checksum: u32,
}

impl Decoder {
    /// Decodes one message and advances `input` past it, or returns `None` if `input` is incomplete.
    pub(crate) fn decode_message(&mut self, input: &mut &[u8]) -> Result<Option<Message>> {
        let Some((&[length, ref checksum @ ..], rest)) = input.split_first_chunk::<PREFIX_BYTES>() else {
            return Ok(None);
        };
        let Some((body, rest)) = rest.split_at_checked(usize::from(length)) else { return Ok(None) };
        if crc32_iscsi(body) != u32::from_le_bytes(*checksum) {
            bail!(DataCorrupted, "checksum mismatch in message {}", self.sequence);
        }
        let (sequence, payload_checksum, message): (u64, u32, Message) =
            postcard::from_bytes(body).map_err(|source| {
                error!(ProtocolViolation, "message {} is malformed: {source}", self.sequence)
            })?;
        if sequence != self.sequence {
            bail!(ProtocolViolation, "received message {sequence}, expected message {}", self.sequence);
        }
        *self = Self { sequence: sequence + 1, payload_checksum };
        *input = rest;
        Ok(Some(message))
    }

    /// Verifies the payload of the message that was decoded last.
    pub(crate) fn verify_payload(&self, payload: &[u8]) -> Result<()> {
        if crc32_iscsi(payload) != self.payload_checksum {
            bail!(DataCorrupted, "checksum mismatch in a frame of {} bytes", payload.len());
        }
        Ok(())
    }
}
