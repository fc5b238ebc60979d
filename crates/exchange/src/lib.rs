//! Credit-based exchange between workers.
//!
//! An *exchange* carries the pages of one stage from each of its [`Outbox`]es to each of its [`Inbox`]es, in no
//! particular order. A *channel* is one such pair. All channels between two workers share one connection. Large
//! workers with few peers open several, and an outbox then has a channel on each.
//!
//! ```text
//!  push ─> staging ─> channel queue ──Announce──> requests ─┐ reserve
//!            │  ^          │       <───Grant───────────────┘
//!            v  │          │       ────Frame────> ready frames ─> try_take
//!          overflow <──────┘ revoke                   │ revoke
//!           (disk)                                   disk
//! ```
//!
//! Invariants:
//!
//! - No frame is sent without a grant, and no grant without reserved memory. Readers therefore always drain.
//! - Each announcement is answered by a grant or a close, and each grant by one frame. A channel with a backlog has
//!   at least one of these in flight. An idle channel costs a receiver nothing.
//! - Each outbox and inbox can move its largest indivisible unit, a *segment*, within its own guaranteed memory.
//!   Whatever else it holds is revocable, or is on its way through a socket or a consumer.
//!
//! A channel waits for credit, which returns when the consumer drops a frame; for the receiver's socket budget,
//! which returns when a granted frame arrives; and for the sender's socket budget, which returns when a reader
//! acknowledges. The last depends on no query, so these waits form no cycle. A silent peer is disconnected.

mod connection;
mod endpoint;
mod fragments;
mod inbox;
mod limits;
mod network;
mod outbox;
mod overflow;
mod reservation;
mod segment;
mod shared_endpoint;
#[cfg(test)]
mod simulation;
mod staging;
mod transport;
mod wire;

pub use endpoint::TransportMetrics;
pub use inbox::{Frame, Inbox};
pub use limits::{TransportLimits, get_network_thread_count};
pub use outbox::{Outbox, OutboxReservation};
use plimsoll_protocol::execution::ExecutionId;
use plimsoll_protocol::plan::StageId;
use serde::{Deserialize, Serialize};
pub use transport::{Transport, TransportConfig};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ExchangeId {
    pub execution_id: ExecutionId,
    pub producer: StageId,
}
