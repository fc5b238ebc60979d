//! The receiving end of channels: one pool of credit for each inbox, granted in order of announcement.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use plimsoll_protocol::exchange::MAX_SEGMENT_BYTES;
use plimsoll_protocol::execution::{QueryClass, WorkerId};
use plimsoll_protocol::{Error, Result, bail, error};

use super::{
    ByClass, Connection, ConnectionHandle, ConnectionId, Effects, Endpoint, MAX_FRAME_BYTES, Status,
    compute_frame_cost, get_open_connection,
};
use crate::ExchangeId;
use crate::reservation::{ExchangeReservation, MemoryLease};
use crate::segment::{Fragment, Payload, Segment};
use crate::wire::{ChannelId, FrameHeader, Message};

/// An announcement that waits for credit.
#[derive(Clone, Copy)]
pub(super) struct Request {
    worker_id: WorkerId,
    stripe: u8,
    destination: u16,
    backlog_bytes: u32,
}

impl Request {
    pub(super) fn get_connection_id(&self) -> ConnectionId {
        ConnectionId { worker_id: self.worker_id, stripe: self.stripe }
    }
}

/// The time that a smaller frame takes says little about the link.
const MIN_TIMED_FRAME_BYTES: u32 = 16 << 10;
/// A slow link delays a frame's end after its header, whereas workers that wait for a CPU delay both alike. A frame
/// counts as using the link for at most this multiple of that delay, since the header's packet holds part of it.
const MAX_PAYLOAD_DELAY_FACTOR: u32 = 4;
/// In a wider exchange, this many senders count as half.
pub(super) const RECENT_SENDER_COUNT: usize = 32;

pub(super) struct IssuedGrant {
    issued_at: Duration,
    /// The connection's figure at that time.
    received_payload_bytes: u64,
    pub(super) channel_id: ChannelId,
    pub(super) byte_count: u32,
    /// `None` while the frame's payload is being read.
    pub(super) lease: Option<MemoryLease>,
}

pub(crate) struct ReadyFrame {
    pub(crate) sender: WorkerId,
    pub(crate) fragment: Option<Fragment>,
    pub(crate) payload: Payload,
}

pub(crate) enum InboxPoll {
    Pending,
    /// A frame is ready. The value is the size of its row if that is oversize, and otherwise 0.
    Ready(usize),
    Ended,
}

pub(super) struct InboxState {
    pub(super) class: QueryClass,
    pub(super) status: Arc<Status>,
    pub(super) reservation: Arc<ExchangeReservation>,
    pub(super) requests: VecDeque<Request>,
    /// Whether the inbox is in [`Endpoint::blocked_inboxes`].
    pub(super) is_blocked: bool,
    /// The channels that have announced a backlog and not yet delivered its frame.
    pub(super) active_channel_count: usize,
    /// The channels that the plan has for this inbox, the local one included.
    channel_count: Option<usize>,
    ready_frames: VecDeque<ReadyFrame>,
    pub(super) spilled_bytes: usize,
    /// Alternates, so that neither the local channel nor the remote ones starve.
    prefers_local: bool,
    received_row_count: u64,
    /// The sizes of the fragmented pages whose first fragment has arrived, less all fragments that have arrived.
    missing_fragment_bytes: i64,
    expected_row_count: Option<u64>,
}

impl InboxState {
    pub(super) fn wake_consumer(&self, effects: &mut Effects) {
        effects.wakeups.push(self.status.changed.clone());
    }

    /// Reserves memory for the request's next frame. Returns the size to grant, with its lease.
    fn try_reserve(&self, request: &Request, window_bytes: usize) -> Option<(u32, MemoryLease)> {
        let held_bytes = self.reservation.get_leased_bytes() + self.spilled_bytes;
        if held_bytes >= window_bytes {
            return None;
        }
        // Even the smaller size covers the sender's next segment, and fits in the guaranteed memory.
        [MAX_FRAME_BYTES, MAX_SEGMENT_BYTES].into_iter().find_map(|limit_bytes| {
            let byte_count = request.backlog_bytes.min(limit_bytes as u32);
            Some((byte_count, self.reservation.try_lease(Segment::compute_cost(byte_count as usize, 1))?))
        })
    }

    fn record_arrival(&mut self, sender: WorkerId, segment: Arc<Segment>) -> ReadyFrame {
        self.received_row_count += segment.row_count as u64;
        if let Some(fragment) = segment.fragment {
            let page_bytes = if fragment.index == 0 { fragment.encoded_bytes } else { 0 };
            self.missing_fragment_bytes += page_bytes as i64 - segment.bytes.len() as i64;
        }
        ReadyFrame { sender, fragment: segment.fragment, payload: Payload::Resident(segment) }
    }

    fn end_request(&mut self, effects: &mut Effects) {
        self.active_channel_count -= 1;
        self.wake_consumer(effects);
    }
}

fn get_oversize_bytes(fragment: Option<Fragment>) -> usize {
    fragment.map_or(0, |fragment| fragment.decoded_bytes.max(fragment.encoded_bytes))
}

impl Endpoint {
    /// A queue's capacity is up to twice its length.
    pub(crate) const REQUEST_STATE_BYTES: usize = 2 * size_of::<Request>();

    pub(crate) fn add_inbox(
        &mut self,
        exchange_id: ExchangeId,
        class: QueryClass,
        status: Arc<Status>,
        reservation: Arc<ExchangeReservation>,
    ) -> Result<()> {
        if self.inboxes.contains_key(&exchange_id) {
            bail!(Internal, "the inbox of {exchange_id:?} is already open");
        }
        let inbox = InboxState {
            class,
            status,
            reservation,
            requests: VecDeque::new(),
            is_blocked: false,
            active_channel_count: 0,
            channel_count: None,
            ready_frames: VecDeque::new(),
            spilled_bytes: 0,
            prefers_local: false,
            received_row_count: 0,
            missing_fragment_bytes: 0,
            expected_row_count: None,
        };
        self.inboxes.insert(exchange_id, inbox);
        Ok(())
    }

    pub(crate) fn set_channel_count(&mut self, exchange_id: ExchangeId, channel_count: usize) {
        self.inboxes.get_mut(&exchange_id).expect("the inbox is open").channel_count = Some(channel_count);
    }

    /// Frames that were already granted are still read, and then dropped.
    pub(crate) fn remove_inbox(&mut self, exchange_id: ExchangeId) {
        let Some(inbox) = self.inboxes.remove(&exchange_id) else { return };
        inbox.requests.into_iter().for_each(|request| self.queue_request(exchange_id, request));
        if let Some(channel) =
            self.outboxes.get_mut(&exchange_id).and_then(|outbox| outbox.get_local_channel())
        {
            channel.close();
        }
    }

    /// Records that every sender has finished, having sent `expected_row_count` rows to this inbox.
    pub(crate) fn complete_inbox(&mut self, exchange_id: ExchangeId, expected_row_count: u64) {
        let inbox = self.inboxes.get_mut(&exchange_id).expect("the inbox is open");
        inbox.expected_row_count = Some(expected_row_count);
        inbox.wake_consumer(&mut self.effects);
    }

    pub(crate) fn poll_inbox(&mut self, exchange_id: ExchangeId) -> Result<InboxPoll> {
        let inbox = self.inboxes.get(&exchange_id).expect("the inbox is open");
        inbox.status.check_failure()?;
        let local_channel = self.outboxes.get_mut(&exchange_id).and_then(|outbox| outbox.get_local_channel());
        let next_fragment = (inbox.ready_frames.front().map(|frame| frame.fragment))
            .or_else(|| Some(local_channel?.peek_segment()?.fragment));
        if let Some(fragment) = next_fragment {
            return Ok(InboxPoll::Ready(get_oversize_bytes(fragment)));
        }
        // A sender finishes only when its last frame has a grant, which keeps that channel active.
        let Some(expected_row_count) = inbox.expected_row_count.filter(|_| inbox.active_channel_count == 0)
        else {
            return Ok(InboxPoll::Pending);
        };
        if inbox.received_row_count != expected_row_count || inbox.missing_fragment_bytes != 0 {
            bail!(
                DataCorrupted,
                "the exchange of stage {} delivered {} rows, expected {expected_row_count}; {} bytes of \
                 fragments are missing",
                exchange_id.producer,
                inbox.received_row_count,
                inbox.missing_fragment_bytes
            );
        }
        Ok(InboxPoll::Ended)
    }

    /// Removes a frame whose rows are ordinary, or no larger than `max_row_bytes`.
    pub(crate) fn take_frame(&mut self, exchange_id: ExchangeId, max_row_bytes: usize) -> Option<ReadyFrame> {
        let inbox = self.inboxes.get_mut(&exchange_id).expect("the inbox is open");
        let fits = |fragment| get_oversize_bytes(fragment) <= max_row_bytes;
        let has_remote_frame = inbox.ready_frames.front().is_some_and(|frame| fits(frame.fragment));
        inbox.prefers_local = !inbox.prefers_local;
        if (inbox.prefers_local || !has_remote_frame)
            && let Some(channel) =
                self.outboxes.get_mut(&exchange_id).and_then(|outbox| outbox.get_local_channel())
            && channel.peek_segment().is_some_and(|segment| fits(segment.fragment))
        {
            return Some(inbox.record_arrival(self.worker_id, channel.pop_segment()?));
        }
        let frame = inbox.ready_frames.pop_front_if(|_| has_remote_frame)?;
        if let Payload::Spilled(extent) = &frame.payload {
            inbox.spilled_bytes -= extent.get_length();
            self.grant_credit(exchange_id);
        }
        Some(frame)
    }

    /// Returns the last ready frame that is in memory.
    pub(crate) fn find_resident_frame(&self, exchange_id: ExchangeId) -> Option<Arc<Segment>> {
        self.inboxes.get(&exchange_id)?.ready_frames.iter().rev().find_map(|frame| match &frame.payload {
            Payload::Resident(segment) => Some(segment.clone()),
            Payload::Spilled(_) => None,
        })
    }

    /// Replaces a ready frame by its copy on disk, unless the consumer has taken it meanwhile.
    pub(crate) fn replace_frame(&mut self, exchange_id: ExchangeId, segment: &Arc<Segment>, copy: Payload) {
        let Some(inbox) = self.inboxes.get_mut(&exchange_id) else { return };
        let mut payloads = inbox.ready_frames.iter_mut().map(|frame| &mut frame.payload);
        if let Some(payload) = payloads
            .find(|payload| matches!(payload, Payload::Resident(other) if Arc::ptr_eq(other, segment)))
        {
            *payload = copy;
            inbox.spilled_bytes += segment.bytes.len();
        }
    }

    /// Answers the inbox's requests while its memory and the grant budgets allow. It must be called whenever
    /// the inbox has released memory.
    pub(crate) fn grant_credit(&mut self, exchange_id: ExchangeId) {
        let Some(inbox) = self.inboxes.get_mut(&exchange_id) else { return };
        while let Some(&request) = inbox.requests.front() {
            if !self.grant_budget.has_room(inbox.class) {
                if !std::mem::replace(&mut inbox.is_blocked, true) {
                    self.blocked_inboxes.get(inbox.class).push_back(exchange_id);
                }
                return;
            }
            let connection = get_open_connection(&mut self.connections, request.get_connection_id());
            if connection.grant_budget.has_room(inbox.class) {
                let Some((byte_count, lease)) = inbox.try_reserve(&request, self.limits.window_bytes) else {
                    return;
                };
                let channel_id = ChannelId { exchange_id, destination: request.destination.into() };
                connection.pending_request_count -= 1;
                connection.issued_grants.push(IssuedGrant {
                    issued_at: self.now,
                    received_payload_bytes: connection.received_payload_bytes,
                    channel_id,
                    byte_count,
                    lease: Some(lease),
                });
                connection.grant_budget.used_bytes += compute_frame_cost(byte_count);
                self.grant_budget.used_bytes += compute_frame_cost(byte_count);
                connection.send_control(Message::Grant { channel_id, byte_count }, &mut self.effects);
                if let Some(outbox) = self.outboxes.get(&exchange_id) {
                    outbox.piggyback_announcement(request.worker_id, &mut self.effects);
                }
            } else {
                connection.deferred_requests.push((exchange_id, request));
            }
            inbox.requests.pop_front();
        }
    }

    pub(super) fn handle_announcement(
        &mut self,
        connection_id: ConnectionId,
        channel_id: ChannelId,
        backlog_bytes: u32,
    ) -> Result<()> {
        let (exchange_id, ConnectionId { worker_id, stripe }) = (channel_id.exchange_id, connection_id);
        let Ok(destination) = channel_id.destination.try_into() else {
            bail!(ProtocolViolation, "the peer announced {channel_id:?}, whose destination is out of range");
        };
        get_open_connection(&mut self.connections, connection_id).pending_request_count += 1;
        if let Some(inbox) = self.inboxes.get_mut(&exchange_id) {
            inbox.active_channel_count += 1;
        }
        self.queue_request(exchange_id, Request { worker_id, stripe, destination, backlog_bytes });
        Ok(())
    }

    /// Checks that a frame was granted, and returns the memory for its payload.
    pub(super) fn begin_frame(
        &mut self,
        connection_id: ConnectionId,
        header: &FrameHeader,
    ) -> Result<MemoryLease> {
        let connection = get_open_connection(&mut self.connections, connection_id);
        connection.frame_started_at = self.now;
        // Frames may overtake each other. Using the smallest grant that fits leaves one for each of the others.
        let mut lease = (connection.issued_grants.iter_mut())
            .filter(|grant| grant.channel_id == header.channel_id && header.byte_count <= grant.byte_count)
            .min_by_key(|grant| grant.byte_count)
            .and_then(|grant| grant.lease.take())
            .ok_or_else(|| error!(ProtocolViolation, "the peer sent {header:?} without credit"))?;
        lease.shrink_to(Segment::compute_cost(header.byte_count as usize, 1));
        Ok(lease)
    }

    /// Delivers the verified payload of the frame that [`Self::handle_message`] began.
    pub(crate) fn finish_frame(
        &mut self,
        handle: &ConnectionHandle,
        header: &FrameHeader,
        segment: Segment,
    ) -> Result<()> {
        let (connection_id, exchange_id) = (handle.id, header.channel_id.exchange_id);
        let (connection, effects) = self.get_connection(handle)?;
        let index = connection.issued_grants.iter().position(|grant| grant.lease.is_none());
        let grant = connection.issued_grants.remove(index.expect("the frame has begun"));
        if connection.issued_grants.is_empty() {
            connection.issued_grants = Vec::new();
        }
        connection.received_payload_bytes += u64::from(header.byte_count);
        let delivered_bytes = connection.received_payload_bytes - grant.received_payload_bytes;
        let started_at = connection.frame_started_at;
        connection.unacknowledged_bytes += compute_frame_cost(header.byte_count);
        if header.requests_acknowledgement {
            connection.request_acknowledgement(effects);
        }
        let deferred_requests = std::mem::take(&mut connection.deferred_requests);
        connection.grant_budget.used_bytes -= compute_frame_cost(grant.byte_count);
        self.grant_budget.used_bytes -= compute_frame_cost(grant.byte_count);

        let duration = self.now - grant.issued_at;
        self.metrics.received_bytes += u64::from(header.byte_count);
        if header.byte_count >= MIN_TIMED_FRAME_BYTES
            && !duration.is_zero()
            && let other_sender_count @ 1.. = self.record_sender(connection_id.worker_id)
        {
            self.metrics.timed_bytes += u64::from(header.byte_count);
            let transfer_duration = duration.min(MAX_PAYLOAD_DELAY_FACTOR * (self.now - started_at));
            self.metrics.transfer_duration += transfer_duration;
            let channel_count = self.inboxes.get(&exchange_id).and_then(|inbox| inbox.channel_count);
            if channel_count.is_some_and(|count| other_sender_count >= (count / 2).min(RECENT_SENDER_COUNT)) {
                self.metrics.contended_duration += transfer_duration;
            }
            self.metrics.weighted_rate_sum +=
                f64::from(header.byte_count) * delivered_bytes as f64 / duration.as_secs_f64();
        }

        let segment = Some(segment).filter(|segment| !segment.bytes.is_empty());
        if let Some(inbox) = self.inboxes.get_mut(&exchange_id) {
            let frame =
                segment.map(|segment| inbox.record_arrival(connection_id.worker_id, Arc::new(segment)));
            inbox.ready_frames.extend(frame);
            inbox.end_request(&mut self.effects);
        }
        self.resume_blocked_inboxes();
        deferred_requests
            .into_iter()
            .for_each(|(exchange_id, request)| self.queue_request(exchange_id, request));
        match header.backlog_bytes {
            0 => self.grant_credit(exchange_id),
            backlog_bytes => self.handle_announcement(connection_id, header.channel_id, backlog_bytes)?,
        }
        Ok(())
    }

    /// Returns how many other senders have delivered a large frame since the last one of `sender`.
    fn record_sender(&mut self, sender: WorkerId) -> usize {
        let senders = &mut self.recent_senders;
        let index = senders.iter().position(|other| *other == sender).unwrap_or(RECENT_SENDER_COUNT);
        senders.remove(index.min(RECENT_SENDER_COUNT - 1));
        senders.push_front(sender);
        index
    }

    pub(super) fn fail_inboxes(
        &mut self,
        connection_id: ConnectionId,
        connection: Connection,
        error: &Error,
    ) {
        let granted_ids = connection.issued_grants.iter().map(|grant| grant.channel_id.exchange_id);
        let deferred_ids = connection.deferred_requests.iter().map(|(exchange_id, _)| *exchange_id);
        let waiting_ids: Vec<_> = granted_ids.chain(deferred_ids).collect();
        for (exchange_id, inbox) in &mut self.inboxes {
            let request_count = inbox.requests.len();
            inbox.requests.retain(|request| request.get_connection_id() != connection_id);
            if inbox.requests.len() < request_count || waiting_ids.contains(exchange_id) {
                inbox.status.set_failure(error.clone());
            }
        }
        self.grant_budget.used_bytes -= connection.grant_budget.used_bytes;
        self.resume_blocked_inboxes();
    }

    /// Queues a request at its inbox, or closes the channel if there is none.
    fn queue_request(&mut self, exchange_id: ExchangeId, request: Request) {
        if let Some(inbox) = self.inboxes.get_mut(&exchange_id) {
            inbox.requests.push_back(request);
            return self.grant_credit(exchange_id);
        }
        let connection = get_open_connection(&mut self.connections, request.get_connection_id());
        connection.pending_request_count -= 1;
        let channel_id = ChannelId { exchange_id, destination: request.destination.into() };
        connection.send_control(Message::Close { channel_id }, &mut self.effects);
    }

    fn resume_blocked_inboxes(&mut self) {
        for class in ByClass::<()>::CLASSES {
            while self.grant_budget.has_room(class)
                && let Some(exchange_id) = self.blocked_inboxes.get(class).pop_front()
            {
                if let Some(inbox) = self.inboxes.get_mut(&exchange_id) {
                    inbox.is_blocked = false;
                }
                self.grant_credit(exchange_id);
            }
        }
    }
}
