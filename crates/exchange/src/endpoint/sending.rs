//! The sending end of channels: queues of sealed segments, which leave only in answer to a grant.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use plimsoll_protocol::execution::{Peer, QueryClass, Traffic, WorkerId};
use plimsoll_protocol::{Error, Result, bail, error};

use super::{
    ByClass, Connection, ConnectionHandle, ConnectionPhase, Effects, Endpoint, MAX_FRAME_BYTES, StagedPages,
    Status, compute_frame_cost, get_open_connection,
};
use crate::ExchangeId;
use crate::segment::Segment;
use crate::wire::{ChannelId, FrameHeader, Message, Outgoing};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Phase {
    Idle,
    /// An announcement awaits its answer.
    Announced,
    /// A grant awaits the send budget.
    Granted,
    /// The receiver is gone, and segments are discarded.
    Closed,
}

pub(super) struct Channel {
    pub(super) peer: Peer,
    pub(super) phase: Phase,
    pub(super) queue: VecDeque<Arc<Segment>>,
    pub(super) queued_bytes: usize,
}

impl Channel {
    fn get_backlog_bytes(&self) -> u32 {
        self.queued_bytes.try_into().unwrap_or(u32::MAX)
    }

    pub(super) fn peek_segment(&self) -> Option<&Arc<Segment>> {
        self.queue.front()
    }

    pub(super) fn pop_segment(&mut self) -> Option<Arc<Segment>> {
        let segment = self.queue.pop_front()?;
        self.queued_bytes -= segment.bytes.len();
        if self.queue.is_empty() {
            self.queue = VecDeque::new();
        }
        Some(segment)
    }

    /// Removes the leading segments that fit in `limit_bytes`. A fragment travels alone.
    fn pop_frame(&mut self, mut limit_bytes: usize) -> Vec<Arc<Segment>> {
        let mut segments: Vec<Arc<Segment>> = Vec::new();
        while let Some(next) = self.queue.front()
            && next.bytes.len() <= limit_bytes
            && segments.first().is_none_or(|first| first.fragment.is_none() && next.fragment.is_none())
        {
            limit_bytes -= next.bytes.len();
            segments.extend(self.pop_segment());
        }
        segments
    }

    fn take_queue(&mut self) -> VecDeque<Arc<Segment>> {
        self.queued_bytes = 0;
        std::mem::take(&mut self.queue)
    }

    pub(super) fn close(&mut self) {
        self.phase = Phase::Closed;
        self.take_queue();
    }
}

pub(super) struct OutboxState {
    pub(super) class: QueryClass,
    pub(super) status: Arc<Status>,
    pub(super) channels: Vec<Channel>,
    /// The index of this worker's own channel. Its inbox takes segments straight from the queue.
    local_destination: Option<usize>,
    /// See [`Self::piggyback_announcement`].
    staged_pages: Option<Weak<dyn StagedPages>>,
    traffic: Traffic,
}

impl OutboxState {
    pub(super) fn get_local_channel(&mut self) -> Option<&mut Channel> {
        Some(&mut self.channels[self.local_destination?])
    }

    /// Accompanies a grant to `worker_id` with an announcement for the opposite direction. The two share a packet,
    /// and the peer's grant then shares one with its frame.
    pub(super) fn piggyback_announcement(&self, worker_id: WorkerId, effects: &mut Effects) {
        if let Some(staged_pages) = &self.staged_pages
            && let Some(index) = self.channels.iter().position(|channel| channel.peer.worker_id == worker_id)
        {
            effects.piggybacked_announcements.push((staged_pages.clone(), index as u32));
        }
    }
}

pub(super) struct ReceivedGrant {
    worker_id: WorkerId,
    pub(super) channel_id: ChannelId,
    class: QueryClass,
    byte_count: u32,
}

impl Endpoint {
    pub(crate) const CHANNEL_STATE_BYTES: usize = size_of::<Channel>();

    pub(crate) fn add_outbox(
        &mut self,
        exchange_id: ExchangeId,
        destinations: &[Peer],
        class: QueryClass,
        status: Arc<Status>,
    ) -> Result<()> {
        if self.outboxes.contains_key(&exchange_id) {
            bail!(Internal, "the outbox of {exchange_id:?} is already open");
        }
        let channels = destinations.iter().map(|peer| Channel {
            peer: peer.clone(),
            phase: Phase::Idle,
            queue: VecDeque::new(),
            queued_bytes: 0,
        });
        let local_destination = destinations.iter().position(|peer| peer.worker_id == self.worker_id);
        self.outboxes.insert(
            exchange_id,
            OutboxState {
                class,
                status,
                channels: channels.collect(),
                local_destination,
                staged_pages: None,
                traffic: Traffic::default(),
            },
        );
        Ok(())
    }

    pub(crate) fn enable_piggybacking(
        &mut self,
        exchange_id: ExchangeId,
        staged_pages: Weak<dyn StagedPages>,
    ) {
        self.outboxes.get_mut(&exchange_id).expect("the outbox is open").staged_pages = Some(staged_pages);
    }

    pub(crate) fn get_traffic(&self, exchange_id: ExchangeId) -> Traffic {
        self.outboxes[&exchange_id].traffic
    }

    /// Grants that are still to come are answered with empty frames.
    pub(crate) fn remove_outbox(&mut self, exchange_id: ExchangeId) {
        self.outboxes.remove(&exchange_id);
    }

    /// Queues `segments` on a channel, and announces them unless the channel has a message in flight.
    pub(crate) fn enqueue_segments(
        &mut self,
        channel_id: ChannelId,
        segments: impl IntoIterator<Item = Arc<Segment>>,
    ) {
        let Some(outbox) = self.outboxes.get_mut(&channel_id.exchange_id) else { return };
        let channel = &mut outbox.channels[channel_id.destination as usize];
        if channel.phase == Phase::Closed {
            return;
        }
        for segment in segments {
            channel.queued_bytes += segment.bytes.len();
            channel.queue.push_back(segment);
        }
        if channel.peer.worker_id == self.worker_id {
            match self.inboxes.get(&channel_id.exchange_id) {
                Some(inbox) => inbox.wake_consumer(&mut self.effects),
                None => channel.close(),
            }
        } else if channel.phase == Phase::Idle && !channel.queue.is_empty() {
            channel.phase = Phase::Announced;
            let message = Message::Announce { channel_id, backlog_bytes: channel.get_backlog_bytes() };
            let (peer, class) = (channel.peer.clone(), outbox.class);
            if !self.connections.contains_key(&peer.worker_id) {
                let Some(handle) = self.try_add_connection(peer.worker_id, ConnectionPhase::Queued) else {
                    return self.refuse_channel(channel_id);
                };
                self.effects.dials.push((peer.clone(), handle));
            }
            let connection = get_open_connection(&mut self.connections, peer.worker_id);
            connection.open_announcement_count += 1;
            // The announcement must not overtake the channel's previous frame, so it joins the same queue.
            connection.send_message(class, message.into(), &mut self.effects);
        }
    }

    fn refuse_channel(&mut self, channel_id: ChannelId) {
        let outbox = self.outboxes.get_mut(&channel_id.exchange_id).expect("the outbox is open");
        let error = error!(
            OutOfMemory,
            "a worker's --memory-cap allows connections to only {} other workers", self.max_connection_count
        );
        outbox.status.set_failure(error, None);
        outbox.channels[channel_id.destination as usize].close();
    }

    /// Removes all queued segments of an outbox so that they can be spilled, each with its destination.
    pub(crate) fn retract_segments(&mut self, exchange_id: ExchangeId) -> Vec<(u32, VecDeque<Arc<Segment>>)> {
        let channels =
            self.outboxes.get_mut(&exchange_id).into_iter().flat_map(|outbox| &mut outbox.channels);
        (0..).zip(channels.map(Channel::take_queue)).filter(|(_, queue)| !queue.is_empty()).collect()
    }

    pub(super) fn handle_grant(
        &mut self,
        worker_id: WorkerId,
        channel_id: ChannelId,
        byte_count: u32,
    ) -> Result<()> {
        let class =
            self.answer_announcement(worker_id, channel_id, |channel| channel.phase = Phase::Granted)?;
        self.blocked_grants.get(class).push_back(ReceivedGrant { worker_id, channel_id, class, byte_count });
        self.send_frames();
        Ok(())
    }

    pub(super) fn handle_close(&mut self, worker_id: WorkerId, channel_id: ChannelId) -> Result<()> {
        self.answer_announcement(worker_id, channel_id, Channel::close).map(drop)
    }

    pub(super) fn handle_acknowledgement(&mut self, worker_id: WorkerId, cost_bytes: usize) -> Result<()> {
        let connection = get_open_connection(&mut self.connections, worker_id);
        let unacknowledged_bytes = connection.delivered_bytes + connection.written_bytes;
        if cost_bytes > unacknowledged_bytes {
            bail!(ProtocolViolation, "the peer acknowledged {cost_bytes} of {unacknowledged_bytes} bytes");
        }
        let released_bytes = cost_bytes.saturating_sub(connection.delivered_bytes);
        connection.delivered_bytes -= cost_bytes - released_bytes;
        self.release_send_budget(worker_id, released_bytes);
        Ok(())
    }

    /// Records that all output taken so far has left this worker's kernel. The peer's grants bound what its own
    /// kernel holds, so the frames need not request acknowledgements, each of which costs two packets.
    pub(crate) fn confirm_delivery(&mut self, handle: &ConnectionHandle) -> Result<()> {
        let (connection, _) = self.get_connection(handle)?;
        let released_bytes = connection.written_bytes;
        connection.delivered_bytes += released_bytes;
        self.release_send_budget(handle.worker_id, released_bytes);
        Ok(())
    }

    fn release_send_budget(&mut self, worker_id: WorkerId, cost_bytes: usize) {
        let connection = get_open_connection(&mut self.connections, worker_id);
        connection.written_bytes -= cost_bytes;
        connection.send_budget.used_bytes -= cost_bytes;
        connection.awaits_acknowledgement &= connection.send_budget.used_bytes > 0;
        self.send_budget.used_bytes -= cost_bytes;
        for grant in std::mem::take(&mut connection.deferred_grants).into_iter().rev() {
            self.blocked_grants.get(grant.class).push_front(grant);
        }
        self.send_frames();
    }

    /// A frame that is lost after it has left its queue is missed by the receiver, which holds its grant.
    pub(super) fn fail_outboxes(&mut self, worker_id: WorkerId, connection: &Connection, error: &Error) {
        let mut repeated_ids = Vec::new();
        for (&exchange_id, outbox) in &mut self.outboxes {
            let channels = outbox.channels.iter_mut().zip(0..);
            for (channel, destination) in channels.filter(|(channel, _)| channel.peer.worker_id == worker_id)
            {
                match channel.phase {
                    Phase::Announced if connection.may_be_stale() => {
                        channel.phase = Phase::Idle;
                        repeated_ids.push(ChannelId { exchange_id, destination });
                    }
                    Phase::Announced | Phase::Granted => {
                        outbox.status.set_failure(error.clone(), Some(worker_id));
                        channel.close();
                    }
                    Phase::Idle | Phase::Closed => {}
                }
            }
        }
        self.blocked_grants
            .0
            .iter_mut()
            .for_each(|grants| grants.retain(|grant| grant.worker_id != worker_id));
        self.send_budget.used_bytes -= connection.send_budget.used_bytes;
        repeated_ids.into_iter().for_each(|channel_id| self.enqueue_segments(channel_id, []));
        self.send_frames();
    }

    /// Checks that the channel has an open announcement, applies `update` to it, and returns its class.
    fn answer_announcement(
        &mut self,
        worker_id: WorkerId,
        channel_id: ChannelId,
        update: impl FnOnce(&mut Channel),
    ) -> Result<QueryClass> {
        let create_error =
            || error!(ProtocolViolation, "the peer answered no announcement on {channel_id:?}");
        let count = &mut get_open_connection(&mut self.connections, worker_id).open_announcement_count;
        *count = count.checked_sub(1).ok_or_else(create_error)?;
        let Some(outbox) = self.outboxes.get_mut(&channel_id.exchange_id) else {
            return Ok(QueryClass::Short);
        };
        let channel = (outbox.channels.get_mut(channel_id.destination as usize))
            .filter(|channel| channel.peer.worker_id == worker_id && channel.phase == Phase::Announced);
        update(channel.ok_or_else(create_error)?);
        Ok(outbox.class)
    }

    /// Answers grants, in arrival order within each class, while the send budgets allow.
    fn send_frames(&mut self) {
        for class in ByClass::<()>::CLASSES {
            while self.send_budget.has_room(class)
                && let Some(grant) = self.blocked_grants.get(class).pop_front()
            {
                let connection = get_open_connection(&mut self.connections, grant.worker_id);
                match connection.send_budget.has_room(class) {
                    true => self.send_frame(grant),
                    false => connection.deferred_grants.push(grant),
                }
            }
        }
    }

    fn send_frame(&mut self, grant: ReceivedGrant) {
        let ReceivedGrant { worker_id, channel_id, class, byte_count: granted_bytes } = grant;
        let outbox = self.outboxes.get_mut(&channel_id.exchange_id);
        let frame = outbox.and_then(|OutboxState { channels, traffic, .. }| {
            let channel = (channels.get_mut(channel_id.destination as usize))
                .filter(|channel| channel.peer.worker_id == worker_id && channel.phase == Phase::Granted)?;
            let segments = channel.pop_frame(MAX_FRAME_BYTES.min(granted_bytes as usize));
            channel.phase = if channel.queue.is_empty() { Phase::Idle } else { Phase::Announced };
            let byte_count: u32 = segments.iter().map(|segment| segment.bytes.len() as u32).sum();
            traffic.byte_count += u64::from(byte_count);
            traffic.frame_count += 1;
            Some((segments, byte_count, channel.get_backlog_bytes()))
        });
        let (segments, byte_count, backlog_bytes) = frame.unwrap_or_default();

        let connection = get_open_connection(&mut self.connections, worker_id);
        connection.open_announcement_count += usize::from(backlog_bytes > 0);
        connection.send_budget.used_bytes += compute_frame_cost(byte_count);
        self.send_budget.used_bytes += compute_frame_cost(byte_count);
        self.metrics.sent_frame_count += 1;
        self.metrics.sent_payload_bytes += u64::from(byte_count);
        let header = FrameHeader {
            channel_id,
            byte_count,
            fragment: segments.first().and_then(|segment| segment.fragment),
            backlog_bytes,
            // Other frames are acknowledged only along with other messages, and hold at most half a budget.
            requests_acknowledgement: connection.send_budget.is_half_used()
                || self.send_budget.is_half_used(),
        };
        connection.awaits_acknowledgement |= header.requests_acknowledgement;
        connection.send_message(
            class,
            Outgoing { message: Message::Frame(header), segments },
            &mut self.effects,
        );
    }
}
