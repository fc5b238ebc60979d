//! One worker's protocol state. It does no I/O and reads no clock.
//!
//! The driver passes in messages, disconnections and ticks. After each call it performs the [`Effects`], and a
//! connection's writer that is woken collects its messages with [`Endpoint::take_output`].
//!
//! This file tracks connections. [`sending`] and [`receiving`] hold the two ends of a channel.

mod channel;
#[cfg(test)]
mod invariants;
mod receiving;
mod sending;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use plimsoll_protocol::exchange::MAX_FRAME_BYTES;
use plimsoll_protocol::execution::{ExecutionId, Peer, QueryClass, WorkerId};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, bail, error};
pub(crate) use receiving::InboxPoll;
use receiving::{InboxState, IssuedGrant, Request};
use sending::{OutboxState, ReceivedGrant};
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;

use crate::reservation::MemoryLease;
use crate::wire::{HandshakeResponse, Message, Outgoing};
use crate::{ExchangeId, TransportLimits};

/// The ticks that a peer may stay silent while it owes a reply.
pub(crate) const TIMEOUT_TICK_COUNT: u32 = 10;
const PING_TICK_COUNT: u32 = 3;
/// A peer may have timed out a connection on which nothing has arrived for this many ticks.
const STALE_TICK_COUNT: u32 = TIMEOUT_TICK_COUNT / 2;
/// An unused connection is closed after this many ticks, or after `TIMEOUT_TICK_COUNT` to make room for another.
/// The peer then considers it stale, and repeats any announcement that crosses the closure.
const IDLE_TICK_COUNT: u32 = 60 * TIMEOUT_TICK_COUNT;
/// The kernel memory that a frame occupies beyond its payload.
const FRAME_OVERHEAD_BYTES: usize = 1 << 10;
/// The kernel memory of an idle socket.
const SOCKET_OVERHEAD_BYTES: usize = 4 << 10;
/// Bounds the queues that a faulty peer can fill. A correct peer has one entry for each exchange, and one for each
/// frame that its send budget holds.
const MAX_QUEUE_LENGTH: usize = 1 << 14;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct TransportMetrics {
    pub connection_count: usize,
    pub sent_frame_count: u64,
    pub sent_payload_bytes: u64,
    pub sent_message_count: u64,
    pub received_bytes: u64,
    /// Sums over the timed frames: of their bytes, of the times that they used the link, and of their bytes
    /// multiplied by the bytes per second that their connections delivered between grant and arrival.
    ///
    /// A large frame is timed unless the last one had the same sender. The frames of a single sender cannot tell
    /// its link from this worker's.
    pub timed_bytes: u64,
    pub transfer_duration: Duration,
    pub weighted_rate_sum: f64,
    /// The part of `transfer_duration` for frames that follow those of half of the inbox's senders. A slow link of
    /// this worker delays all senders in turn, whereas slow senders are soon the only ones left.
    pub contended_duration: Duration,
}

/// The part of an outbox's or inbox's state that its handle reads without the endpoint's lock.
pub(crate) struct Status {
    pub(crate) failure: OnceLock<Error>,
    pub(crate) changed: Arc<Notify>,
}

impl Status {
    pub(crate) fn check_failure(&self) -> Result<()> {
        self.failure.get().map_or(Ok(()), |error| Err(error.clone()))
    }

    /// Records the first failure only.
    pub(crate) fn set_failure(&self, error: Error) {
        self.failure.get_or_init(|| error);
        self.changed.notify_waiters();
    }
}

/// Two large workers may have several connections, the *stripes*, so that several threads can serve their traffic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ConnectionId {
    pub(crate) worker_id: WorkerId,
    pub(crate) stripe: u8,
}

/// Returns the first stripe.
impl From<WorkerId> for ConnectionId {
    fn from(worker_id: WorkerId) -> Self {
        Self { worker_id, stripe: 0 }
    }
}

/// Ties one socket's task to a [`Connection`]. Once `closed` is cancelled, the endpoint ignores the task.
#[derive(Clone)]
pub(crate) struct ConnectionHandle {
    pub(crate) id: ConnectionId,
    pub(crate) has_output: Arc<Notify>,
    pub(crate) closed: CancellationToken,
}

impl ConnectionHandle {
    fn new(id: ConnectionId) -> Self {
        Self { id, has_output: Arc::default(), closed: CancellationToken::new() }
    }
}

/// The part of an outbox that holds pages until they fill a frame.
pub(crate) trait StagedPages: Send + Sync {
    /// Queues the pages for `destination` if they are worth a frame whose messages cost no packets of their own.
    fn seal_early(&self, destination: u32);
}

/// What the driver must do once it has released the endpoint's lock.
#[derive(Default)]
pub(crate) struct Effects {
    /// Each wakes one waiter, since one frame has work for only one consumer.
    pub(crate) wakeups: Vec<Arc<Notify>>,
    pub(crate) dials: Vec<(Peer, ConnectionHandle)>,
    /// The arguments of calls to [`StagedPages::seal_early`].
    pub(crate) piggybacked_announcements: Vec<(Weak<dyn StagedPages>, u32)>,
}

/// One value for short queries and one for all others.
#[derive(Default)]
struct ByClass<T>([T; 2]);

impl<T> ByClass<T> {
    const CLASSES: [QueryClass; 2] = [QueryClass::Short, QueryClass::Long];

    fn get(&mut self, class: QueryClass) -> &mut T {
        &mut self.0[usize::from(class != QueryClass::Short)]
    }
}

/// Bytes that may be in kernel buffers. Long queries leave a quarter of the limit to short ones.
#[derive(Clone, Copy)]
struct Budget {
    used_bytes: usize,
    limit_bytes: usize,
}

impl Budget {
    fn has_room(&self, class: QueryClass) -> bool {
        match class {
            QueryClass::Short => self.used_bytes < self.limit_bytes,
            QueryClass::Medium | QueryClass::Long => self.used_bytes < self.limit_bytes / 4 * 3,
        }
    }

    fn is_half_used(&self) -> bool {
        self.used_bytes > self.limit_bytes / 2
    }

    /// Returns the share of one connection, so that a paused peer cannot absorb the whole budget.
    fn create_share(&self, limits: &TransportLimits) -> Self {
        Self { used_bytes: 0, limit_bytes: self.limit_bytes / 4 / usize::from(limits.stripe_count) }
    }
}

fn compute_frame_cost(byte_count: u32) -> usize {
    byte_count as usize + FRAME_OVERHEAD_BYTES
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ConnectionPhase {
    /// The driver has yet to start dialing.
    Queued,
    Dialing,
    Established,
}

struct Connection {
    handle: ConnectionHandle,
    phase: ConnectionPhase,
    /// Everything but the frames of long queries counts as short.
    output: ByClass<VecDeque<Outgoing>>,
    /// The ticks since the last message, and those of them in which the peer has owed a reply.
    idle_tick_count: u32,
    silent_tick_count: u32,
    /// The connections that the peer accepts from this worker.
    peer_stripe_count: u8,
    /// Whether no message has arrived since [`Endpoint::probe_destinations`] pinged the peer.
    is_probed: bool,

    /// Announcements that the peer has yet to answer.
    open_announcement_count: usize,
    /// Frames that neither the peer nor its kernel has acknowledged.
    send_budget: Budget,
    /// Whether any of them has requested its acknowledgement.
    awaits_acknowledgement: bool,
    /// The cost of those that the writer has taken.
    written_bytes: usize,
    /// The cost of the frames that only the peer's kernel has acknowledged.
    delivered_bytes: usize,
    /// Grants from the peer that wait for `send_budget`.
    deferred_grants: Vec<ReceivedGrant>,

    /// Grants that the peer has yet to answer, and their cost.
    issued_grants: Vec<IssuedGrant>,
    grant_budget: Budget,
    received_payload_bytes: u64,
    /// When the header of the last frame arrived.
    frame_started_at: Duration,
    /// Announcements from the peer that wait for `grant_budget`.
    deferred_requests: Vec<(ExchangeId, Request)>,
    /// Announcements from the peer that wait for anything.
    pending_request_count: usize,
    unacknowledged_bytes: usize,
    is_acknowledgement_due: bool,
}

impl Connection {
    fn send_message(&mut self, class: QueryClass, outgoing: Outgoing, effects: &mut Effects) {
        self.wake_writer(effects);
        self.output.get(class).push_back(outgoing);
    }

    fn send_control(&mut self, message: Message, effects: &mut Effects) {
        self.send_message(QueryClass::Short, message.into(), effects);
    }

    fn request_acknowledgement(&mut self, effects: &mut Effects) {
        self.wake_writer(effects);
        self.is_acknowledgement_due = true;
    }

    /// A writer sleeps only after it has found no output, so only the first output needs to wake it.
    fn wake_writer(&self, effects: &mut Effects) {
        if !self.has_output() {
            effects.wakeups.push(self.handle.has_output.clone());
        }
    }

    fn has_output(&self) -> bool {
        self.is_acknowledgement_due || self.output.0.iter().any(|queue| !queue.is_empty())
    }

    /// Whether a closure may date from a fault that has ended, and has been noticed only at the next use.
    fn may_be_stale(&self) -> bool {
        self.idle_tick_count >= STALE_TICK_COUNT && self.silent_tick_count < TIMEOUT_TICK_COUNT
    }

    fn is_unused(&self) -> bool {
        !self.is_awaiting_reply()
            && !self.has_output()
            && self.pending_request_count + self.send_budget.used_bytes == 0
    }

    fn is_awaiting_reply(&self) -> bool {
        self.open_announcement_count > 0
            || self.awaits_acknowledgement
            || !self.issued_grants.is_empty()
            || self.is_probed
    }
}

pub(crate) struct Endpoint {
    worker_id: WorkerId,
    limits: TransportLimits,
    connections: BTreeMap<ConnectionId, Box<Connection>>,
    outboxes: BTreeMap<ExchangeId, OutboxState>,
    inboxes: BTreeMap<ExchangeId, InboxState>,
    /// The sums of the connections' budgets of the same names.
    send_budget: Budget,
    grant_budget: Budget,
    /// Grants that wait for `send_budget`, and inboxes that wait for `grant_budget`.
    blocked_grants: ByClass<VecDeque<ReceivedGrant>>,
    blocked_inboxes: ByClass<VecDeque<ExchangeId>>,
    metrics: TransportMetrics,
    /// The distinct senders of the last large frames, the latest first.
    recent_senders: VecDeque<WorkerId>,
    /// The driver sets it before each call. Only the metrics depend on it.
    pub(crate) now: Duration,
    effects: Effects,
}

impl Endpoint {
    pub(crate) fn new(worker_id: WorkerId, limits: TransportLimits) -> Self {
        let budget = Budget { used_bytes: 0, limit_bytes: limits.socket_bytes / 2 };
        Self {
            worker_id,
            limits,
            connections: BTreeMap::new(),
            outboxes: BTreeMap::new(),
            inboxes: BTreeMap::new(),
            send_budget: budget,
            grant_budget: budget,
            blocked_grants: ByClass::default(),
            blocked_inboxes: ByClass::default(),
            metrics: TransportMetrics::default(),
            recent_senders: VecDeque::with_capacity(receiving::RECENT_SENDER_COUNT),
            now: Duration::ZERO,
            effects: Effects::default(),
        }
    }

    pub(crate) fn take_effects(&mut self) -> Effects {
        std::mem::take(&mut self.effects)
    }

    pub(crate) fn get_metrics(&self) -> TransportMetrics {
        TransportMetrics { connection_count: self.connections.len(), ..self.metrics }
    }

    pub(crate) fn set_class(&mut self, execution_id: ExecutionId, class: QueryClass) {
        let outboxes = self.outboxes.iter_mut().map(|(id, outbox)| (id, &mut outbox.class));
        let classes = outboxes.chain(self.inboxes.iter_mut().map(|(id, inbox)| (id, &mut inbox.class)));
        classes
            .filter(|(id, _)| id.execution_id == execution_id)
            .for_each(|(_, own_class)| *own_class = class);
    }

    /// Decides on a socket that a peer has dialed. If two workers dial each other, the socket of the
    /// smaller id wins. A rejected worker dials again unless the winning socket reaches it first.
    pub(crate) fn accept_connection(
        &mut self,
        connection_id: ConnectionId,
    ) -> Result<ConnectionHandle, HandshakeResponse> {
        let Some(connection) = self.connections.get_mut(&connection_id) else {
            return self
                .try_add_connection(connection_id, ConnectionPhase::Established)
                .ok_or(HandshakeResponse::TooManyPeers);
        };
        match connection.phase {
            ConnectionPhase::Established => {
                // If the peer has lost this connection, its kernel answers the ping with a reset.
                connection.send_control(Message::Ping, &mut self.effects);
                Err(HandshakeResponse::Duplicate)
            }
            ConnectionPhase::Dialing if connection_id.worker_id > self.worker_id => {
                Err(HandshakeResponse::Duplicate)
            }
            ConnectionPhase::Dialing | ConnectionPhase::Queued => {
                std::mem::replace(&mut connection.handle, ConnectionHandle::new(connection_id))
                    .closed
                    .cancel();
                connection.phase = ConnectionPhase::Established;
                Ok(connection.handle.clone())
            }
        }
    }

    /// Must precede the first attempt to dial. Until then, a socket from the peer always wins.
    pub(crate) fn begin_dial(&mut self, handle: &ConnectionHandle) -> Result<()> {
        self.get_connection(handle)?.0.phase = ConnectionPhase::Dialing;
        Ok(())
    }

    /// Records that the peer has accepted a dialed socket.
    pub(crate) fn establish_connection(&mut self, handle: &ConnectionHandle) -> Result<()> {
        self.get_connection(handle)?.0.phase = ConnectionPhase::Established;
        Ok(())
    }

    /// Returns the next messages to write, ending with at most one full frame's worth for long queries.
    pub(crate) fn take_output(&mut self, handle: &ConnectionHandle) -> Result<Vec<Outgoing>> {
        let (connection, _) = self.get_connection(handle)?;
        if !connection.has_output() {
            // An idle connection holds no buffer.
            connection.output = ByClass::default();
            return Ok(Vec::new());
        }
        let mut output = Vec::from(std::mem::take(connection.output.get(QueryClass::Short)));
        if std::mem::take(&mut connection.is_acknowledgement_due) || connection.unacknowledged_bytes > 0 {
            let cost_bytes = std::mem::take(&mut connection.unacknowledged_bytes);
            output.insert(0, Message::Acknowledge { cost_bytes }.into());
        }
        let (queue, mut byte_count) = (connection.output.get(QueryClass::Long), 0);
        while let Some(outgoing) = queue.pop_front_if(|next| {
            byte_count += next.get_payload_bytes();
            byte_count <= MAX_FRAME_BYTES
        }) {
            output.push(outgoing);
        }
        for outgoing in &output {
            if let Message::Frame(header) = outgoing.message {
                connection.written_bytes += compute_frame_cost(header.byte_count);
            }
        }
        self.metrics.sent_message_count += output.len() as u64;
        Ok(output)
    }

    /// For a frame, returns an empty buffer's lease: the driver reads the payload and calls
    /// [`Self::finish_frame`]. After an error the driver must call [`Self::close_connection`].
    pub(crate) fn handle_message(
        &mut self,
        handle: &ConnectionHandle,
        message: Message,
    ) -> Result<Option<MemoryLease>> {
        let (connection, effects) = self.get_connection(handle)?;
        (connection.idle_tick_count, connection.silent_tick_count, connection.is_probed) = (0, 0, false);
        let queue_length = connection.output.get(QueryClass::Short).len() + connection.pending_request_count;
        if queue_length > MAX_QUEUE_LENGTH {
            bail!(ProtocolViolation, "the peer has more than {MAX_QUEUE_LENGTH} open requests");
        }
        let connection_id = handle.id;
        match message {
            Message::Announce { channel_id, backlog_bytes } => {
                self.handle_announcement(connection_id, channel_id, backlog_bytes)?
            }
            Message::Grant { channel_id, byte_count } => {
                self.handle_grant(connection_id, channel_id, byte_count)?
            }
            Message::Close { channel_id } => self.handle_close(connection_id, channel_id)?,
            Message::Frame(header) => return self.begin_frame(connection_id, &header).map(Some),
            Message::AcceptStripes { stripe_count } => connection.peer_stripe_count = stripe_count.max(1),
            Message::Ping => connection.request_acknowledgement(effects),
            Message::Acknowledge { cost_bytes } => self.handle_acknowledgement(connection_id, cost_bytes)?,
        }
        Ok(None)
    }

    /// Fails every outbox and inbox that has work outstanding on the connection. If it may be stale, unanswered
    /// announcements are repeated on a new one instead.
    pub(crate) fn close_connection(&mut self, handle: &ConnectionHandle, cause: &Error) {
        if handle.closed.is_cancelled() {
            return;
        }
        handle.closed.cancel();
        let connection_id = handle.id;
        let connection = self.connections.remove(&connection_id).expect("an open handle has its connection");
        let error = error!(
            ConnectionFailure,
            "exchange with worker {:016x} failed: {cause}", connection_id.worker_id.0
        )
        .with_failure(Resource::Peer(connection_id.worker_id), Cause::Failed);
        self.resize_budgets();
        self.fail_outboxes(connection_id, &connection, &error);
        self.fail_inboxes(connection_id, *connection, &error);
    }

    /// Advances the timeouts. They count ticks and not time, so a worker that was paused blames no peer.
    pub(crate) fn handle_tick(&mut self) {
        let mut silent_handles = Vec::new();
        for connection in self.connections.values_mut() {
            let is_waiting =
                connection.phase == ConnectionPhase::Established && connection.is_awaiting_reply();
            connection.idle_tick_count += u32::from(connection.phase == ConnectionPhase::Established);
            connection.silent_tick_count = if is_waiting { connection.silent_tick_count + 1 } else { 0 };
            match connection.silent_tick_count {
                PING_TICK_COUNT => connection.send_control(Message::Ping, &mut self.effects),
                TIMEOUT_TICK_COUNT => silent_handles.push(connection.handle.clone()),
                _ => {}
            }
        }
        // An outbox reports only its first failure. Each worker has another order, so together they name every cut peer.
        silent_handles.sort_by_key(|handle| handle.id.worker_id.0 ^ self.worker_id.0);
        for handle in silent_handles {
            self.close_connection(&handle, &error!(ConnectionFailure, "the peer does not respond"));
        }
        while self.try_close_unused_connection(IDLE_TICK_COUNT) {}
        self.abandon_unused_dials();
        self.probe_destinations();
    }

    /// Ends the queued dials that no open outbox can use. Those to lost workers would each hold up others for a timeout.
    fn abandon_unused_dials(&mut self) {
        let dials =
            self.connections.iter().filter(|(_, connection)| connection.phase == ConnectionPhase::Queued);
        let mut handles = BTreeMap::from_iter(dials.map(|(id, connection)| (*id, connection.handle.clone())));
        if handles.is_empty() {
            return;
        }
        let channels = self.outboxes.values().flat_map(|outbox| &outbox.channels);
        channels.for_each(|channel| _ = handles.remove(&channel.get_connection_id()));
        for handle in handles.values() {
            self.close_connection(handle, &error!(ConnectionFailure, "no exchange needs the connection"));
        }
    }

    /// Closes the connection that has been unused for longest, if that is at least `min_tick_count`.
    fn try_close_unused_connection(&mut self, min_tick_count: u32) -> bool {
        let unused = self
            .connections
            .values()
            .filter(|connection| connection.idle_tick_count >= min_tick_count && connection.is_unused());
        let Some(connection) = unused.max_by_key(|connection| connection.idle_tick_count) else {
            return false;
        };
        self.close_connection(
            &connection.handle.clone(),
            &error!(ConnectionFailure, "the connection was idle"),
        );
        true
    }

    fn try_add_connection(
        &mut self,
        connection_id: ConnectionId,
        phase: ConnectionPhase,
    ) -> Option<ConnectionHandle> {
        if self.connections.len() >= self.limits.max_connection_count
            && !self.try_close_unused_connection(TIMEOUT_TICK_COUNT)
        {
            return None;
        }
        let handle = ConnectionHandle::new(connection_id);
        let mut connection = Connection {
            handle: handle.clone(),
            phase,
            output: ByClass::default(),
            idle_tick_count: 0,
            silent_tick_count: 0,
            peer_stripe_count: 1,
            is_probed: false,
            open_announcement_count: 0,
            send_budget: self.send_budget.create_share(&self.limits),
            awaits_acknowledgement: false,
            written_bytes: 0,
            delivered_bytes: 0,
            deferred_grants: Vec::new(),
            issued_grants: Vec::new(),
            grant_budget: self.grant_budget.create_share(&self.limits),
            received_payload_bytes: 0,
            frame_started_at: Duration::ZERO,
            deferred_requests: Vec::new(),
            pending_request_count: 0,
            unacknowledged_bytes: 0,
            is_acknowledgement_due: false,
        };
        if let (0, stripe_count @ 2..) = (connection_id.stripe, self.limits.stripe_count) {
            connection.send_control(Message::AcceptStripes { stripe_count }, &mut self.effects);
        }
        self.connections.insert(connection_id, Box::new(connection));
        self.resize_budgets();
        Some(handle)
    }

    /// Divides what the sockets themselves leave between the two directions.
    fn resize_budgets(&mut self) {
        let overhead_bytes =
            (self.connections.len() * SOCKET_OVERHEAD_BYTES).min(self.limits.socket_bytes / 4 * 3);
        self.send_budget.limit_bytes = (self.limits.socket_bytes - overhead_bytes) / 2;
        self.grant_budget.limit_bytes = self.send_budget.limit_bytes;
    }

    fn get_connection(&mut self, handle: &ConnectionHandle) -> Result<(&mut Connection, &mut Effects)> {
        if handle.closed.is_cancelled() {
            bail!(ConnectionFailure, "the connection is closed");
        }
        Ok((get_open_connection(&mut self.connections, handle.id), &mut self.effects))
    }
}

/// Closing a connection removes every reference to it from the endpoint's queues.
fn get_open_connection(
    connections: &mut BTreeMap<ConnectionId, Box<Connection>>,
    connection_id: ConnectionId,
) -> &mut Connection {
    connections.get_mut(&connection_id).expect("the connection is open")
}
