//! The sending end of channels: queues of sealed segments, which leave only in answer to a grant.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use plimsoll_protocol::execution::{Peer, QueryClass, Traffic, WorkerId};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, Result, bail, error};

use super::channel::Channel;
use super::{
    ByClass, Connection, ConnectionHandle, ConnectionId, ConnectionPhase, Effects, Endpoint, MAX_FRAME_BYTES,
    StagedPages, Status, TIMEOUT_TICK_COUNT, compute_frame_cost, get_open_connection,
};
use crate::ExchangeId;
use crate::segment::Segment;
use crate::staging::rotate_indexes;
use crate::wire::{ChannelId, FrameHeader, Message, Outgoing};

pub(super) struct OutboxState {
    pub(super) class: QueryClass,
    pub(super) status: Arc<Status>,
    /// By destination, and then by stripe.
    pub(super) channels: Vec<Channel>,
    stripe_count: u8,
    /// This worker's own index. Its inbox takes segments straight from the queue.
    local_destination: Option<usize>,
    /// See [`Self::piggyback_announcement`].
    staged_pages: Option<Weak<dyn StagedPages>>,
    traffic: Traffic,
    /// The ticks since it was opened.
    tick_count: u32,
}

impl OutboxState {
    pub(super) fn get_local_channel(&mut self) -> Option<&mut Channel> {
        Some(&mut self.channels[self.local_destination? * usize::from(self.stripe_count)])
    }

    /// Returns the destination of each channel.
    pub(super) fn iterate_destinations(&self) -> impl Iterator<Item = u32> + use<> {
        let stripe_count = u32::from(self.stripe_count);
        (0..).map(move |index| index / stripe_count)
    }

    fn get_stripes(&mut self, destination: u32) -> Option<&mut [Channel]> {
        self.channels.chunks_exact_mut(self.stripe_count.into()).nth(destination as usize)
    }

    fn find_channel(&mut self, destination: u32, connection_id: ConnectionId) -> Option<&mut Channel> {
        self.get_stripes(destination)?.iter_mut().find(|channel| channel.get_connection_id() == connection_id)
    }

    /// Accompanies a grant to `worker_id` with an announcement for the opposite direction. The two share a packet,
    /// and the peer's grant then shares one with its frame.
    pub(super) fn piggyback_announcement(&self, worker_id: WorkerId, effects: &mut Effects) {
        if let Some(staged_pages) = &self.staged_pages
            && let Some(index) = self.channels.iter().position(|channel| channel.peer.worker_id == worker_id)
        {
            effects
                .piggybacked_announcements
                .push((staged_pages.clone(), index as u32 / u32::from(self.stripe_count)));
        }
    }
}

pub(super) struct ReceivedGrant {
    pub(super) connection_id: ConnectionId,
    pub(super) channel_id: ChannelId,
    class: QueryClass,
    byte_count: u32,
}

impl Connection {
    /// Whether a channel may announce more than one frame. The limit is the connection's, so that the memory for
    /// the peer's requests does not grow with the number of exchanges.
    fn may_pipeline(&self) -> bool {
        self.open_announcement_count * MAX_FRAME_BYTES < self.send_budget.limit_bytes
    }

    fn announce_frames(&mut self, channel_id: ChannelId, channel: &mut Channel, effects: &mut Effects) {
        while let Some(backlog_bytes) = channel.try_announce_frame(self.may_pipeline()) {
            self.open_announcement_count += 1;
            self.send_control(Message::Announce { channel_id, backlog_bytes }, effects);
        }
    }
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
        let local_destination = destinations.iter().position(|peer| peer.worker_id == self.worker_id);
        // With enough peers, one connection to each occupies all network threads.
        let peer_count = destinations.len() - usize::from(local_destination.is_some());
        let stripe_count = usize::from(self.limits.stripe_count).div_ceil(peer_count.max(1)) as u8;
        let mut channels = Vec::with_capacity(destinations.len() * usize::from(stripe_count));
        for peer in destinations {
            channels.extend((0..stripe_count).map(|stripe| Channel::new(peer.clone(), stripe)));
        }
        self.outboxes.insert(
            exchange_id,
            OutboxState {
                class,
                status,
                channels,
                stripe_count,
                local_destination,
                staged_pages: None,
                traffic: Traffic::default(),
                tick_count: 0,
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

    /// Queues `segments` on the destination's least busy stripe, and announces them.
    pub(crate) fn enqueue_segments(
        &mut self,
        channel_id: ChannelId,
        segments: impl IntoIterator<Item = Arc<Segment>>,
    ) {
        let Some(outbox) = self.outboxes.get_mut(&channel_id.exchange_id) else { return };
        let stripes = outbox.get_stripes(channel_id.destination).expect("the destination is in range");
        if stripes.iter().any(|channel| channel.is_closed) {
            return;
        }
        let get_connection = |channel: &Channel| self.connections.get(&channel.get_connection_id());
        let stripe_count = get_connection(&stripes[0]).map_or(1, |connection| connection.peer_stripe_count);
        // Rounding keeps a small exchange from opening further connections.
        let count_frames = |channel: &&mut Channel| {
            let sent_bytes =
                get_connection(channel).map_or(0, |connection| connection.send_budget.used_bytes);
            (channel.queued_bytes + sent_bytes) / MAX_FRAME_BYTES
        };
        let channel =
            stripes.iter_mut().take(stripe_count.into()).min_by_key(count_frames).expect("there is a stripe");
        for segment in segments {
            channel.queued_bytes += segment.bytes.len();
            channel.queue.push_back(segment);
        }
        let connection_id = channel.get_connection_id();
        if connection_id.worker_id != self.worker_id {
            return self.announce_backlog(channel_id, connection_id);
        }
        match self.inboxes.get(&channel_id.exchange_id) {
            Some(inbox) => inbox.wake_consumer(&mut self.effects),
            None => channel.close(),
        }
    }

    /// Returns the handle of a connection that must be dialed, unless it exists or would exceed the limit.
    fn add_missing_connection(&mut self, connection_id: ConnectionId) -> Option<ConnectionHandle> {
        let is_new = !self.connections.contains_key(&connection_id);
        is_new.then(|| self.try_add_connection(connection_id, ConnectionPhase::Queued)).flatten()
    }

    /// Once in each timeout, pings those destinations of an outbox from which nothing has arrived for a timeout. A cut is
    /// thus noticed although the outbox has no rows for them yet.
    pub(super) fn probe_destinations(&mut self) {
        let mut peers = Vec::new();
        for outbox in self.outboxes.values_mut() {
            outbox.tick_count += 1;
            if !outbox.tick_count.is_multiple_of(TIMEOUT_TICK_COUNT) || outbox.status.failure.get().is_some()
            {
                continue;
            }
            for index in rotate_indexes(outbox.channels.len(), self.worker_id.0 as usize) {
                let channel = &outbox.channels[index];
                let connection_id = channel.get_connection_id();
                let is_silent = (self.connections.get(&connection_id))
                    .is_none_or(|connection| connection.idle_tick_count >= TIMEOUT_TICK_COUNT);
                if is_silent
                    && !channel.is_closed
                    && connection_id.stripe == 0
                    && connection_id.worker_id != self.worker_id
                {
                    peers.push(channel.peer.clone());
                }
            }
        }
        for peer in peers {
            let connection_id = peer.worker_id.into();
            let dial = self.add_missing_connection(connection_id).map(|handle| (peer, handle));
            self.effects.dials.extend(dial);
            if let Some(connection) = self.connections.get_mut(&connection_id)
                && !std::mem::replace(&mut connection.is_probed, true)
            {
                connection.send_control(Message::Ping, &mut self.effects);
            }
        }
    }

    /// Opens the connection if necessary.
    fn announce_backlog(&mut self, channel_id: ChannelId, connection_id: ConnectionId) {
        let handle = self.add_missing_connection(connection_id);
        let outbox = self.outboxes.get_mut(&channel_id.exchange_id).expect("the outbox is open");
        let channel = outbox.find_channel(channel_id.destination, connection_id).expect("the channel exists");
        self.effects.dials.extend(handle.map(|handle| (channel.peer.clone(), handle)));
        if let Some(connection) = self.connections.get_mut(&connection_id) {
            return connection.announce_frames(channel_id, channel, &mut self.effects);
        }
        // A producer that sees its memory released must also see the failure.
        let _segments = channel.take_queue();
        channel.close();
        let count = self.limits.max_connection_count;
        let error =
            error!(OutOfMemory, "a worker's --memory-cap allows connections to only {count} other workers");
        outbox.status.set_failure(error);
    }

    /// Removes all queued segments of an outbox so that they can be spilled, each with its destination.
    pub(crate) fn retract_segments(&mut self, exchange_id: ExchangeId) -> Vec<(u32, VecDeque<Arc<Segment>>)> {
        let Some(outbox) = self.outboxes.get_mut(&exchange_id) else { return Vec::new() };
        let queues = outbox.iterate_destinations().zip(outbox.channels.iter_mut().map(Channel::take_queue));
        queues.filter(|(_, queue)| !queue.is_empty()).collect()
    }

    pub(super) fn handle_grant(
        &mut self,
        connection_id: ConnectionId,
        channel_id: ChannelId,
        byte_count: u32,
    ) -> Result<()> {
        let class =
            self.answer_announcement(connection_id, channel_id, |channel| channel.grant_count += 1)?;
        self.blocked_grants.get(class).push_back(ReceivedGrant {
            connection_id,
            channel_id,
            class,
            byte_count,
        });
        self.send_frames();
        Ok(())
    }

    pub(super) fn handle_close(&mut self, connection_id: ConnectionId, channel_id: ChannelId) -> Result<()> {
        self.answer_announcement(connection_id, channel_id, Channel::close).map(drop)
    }

    pub(super) fn handle_acknowledgement(
        &mut self,
        connection_id: ConnectionId,
        cost_bytes: usize,
    ) -> Result<()> {
        let connection = get_open_connection(&mut self.connections, connection_id);
        let unacknowledged_bytes = connection.delivered_bytes + connection.written_bytes;
        if cost_bytes > unacknowledged_bytes {
            bail!(ProtocolViolation, "the peer acknowledged {cost_bytes} of {unacknowledged_bytes} bytes");
        }
        let released_bytes = cost_bytes.saturating_sub(connection.delivered_bytes);
        connection.delivered_bytes -= cost_bytes - released_bytes;
        self.release_send_budget(connection_id, released_bytes);
        Ok(())
    }

    /// Records that all output taken so far has left this worker's kernel. The peer's grants bound what its own
    /// kernel holds, so the frames need not request acknowledgements, each of which costs two packets.
    pub(crate) fn confirm_delivery(&mut self, handle: &ConnectionHandle) -> Result<()> {
        let (connection, _) = self.get_connection(handle)?;
        let released_bytes = connection.written_bytes;
        connection.delivered_bytes += released_bytes;
        self.release_send_budget(handle.id, released_bytes);
        Ok(())
    }

    fn release_send_budget(&mut self, connection_id: ConnectionId, cost_bytes: usize) {
        let connection = get_open_connection(&mut self.connections, connection_id);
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
    pub(super) fn fail_outboxes(
        &mut self,
        connection_id: ConnectionId,
        connection: &Connection,
        error: &Error,
    ) {
        let mut repeated_ids = Vec::new();
        for (&exchange_id, outbox) in &mut self.outboxes {
            let has_probed = connection.is_probed && outbox.tick_count >= TIMEOUT_TICK_COUNT;
            for (destination, channel) in outbox.iterate_destinations().zip(&mut outbox.channels) {
                if channel.get_connection_id() != connection_id
                    || channel.count_open_frames() == 0 && !has_probed
                {
                    continue;
                }
                if channel.grant_count == 0 && connection.may_be_stale() {
                    repeated_ids
                        .extend(channel.peek_segment().map(|_| ChannelId { exchange_id, destination }));
                } else if !channel.is_closed {
                    // The coordinator tells the failure of a probe by its cause.
                    let cause =
                        if channel.count_open_frames() == 0 { Cause::Unresponsive } else { Cause::Failed };
                    outbox.status.set_failure(
                        error.clone().with_failure(Resource::Peer(connection_id.worker_id), cause),
                    );
                    channel.close();
                }
                (channel.announcement_count, channel.grant_count) = (0, 0);
            }
        }
        self.blocked_grants
            .0
            .iter_mut()
            .for_each(|grants| grants.retain(|grant| grant.connection_id != connection_id));
        self.send_budget.used_bytes -= connection.send_budget.used_bytes;
        repeated_ids.into_iter().for_each(|channel_id| self.announce_backlog(channel_id, connection_id));
        self.send_frames();
    }

    /// Checks that the channel has an open announcement, applies `update` to it, and returns its class.
    fn answer_announcement(
        &mut self,
        connection_id: ConnectionId,
        channel_id: ChannelId,
        update: impl FnOnce(&mut Channel),
    ) -> Result<QueryClass> {
        let create_error =
            || error!(ProtocolViolation, "the peer answered no announcement on {channel_id:?}");
        let count = &mut get_open_connection(&mut self.connections, connection_id).open_announcement_count;
        *count = count.checked_sub(1).ok_or_else(create_error)?;
        let Some(outbox) = self.outboxes.get_mut(&channel_id.exchange_id) else {
            return Ok(QueryClass::Short);
        };
        let channel = (outbox.find_channel(channel_id.destination, connection_id))
            .filter(|channel| channel.announcement_count > 0)
            .ok_or_else(create_error)?;
        channel.announcement_count -= 1;
        update(channel);
        Ok(outbox.class)
    }

    /// Answers grants, in arrival order within each class, while the send budgets allow.
    fn send_frames(&mut self) {
        for class in ByClass::<()>::CLASSES {
            while self.send_budget.has_room(class)
                && let Some(grant) = self.blocked_grants.get(class).pop_front()
            {
                let connection = get_open_connection(&mut self.connections, grant.connection_id);
                match connection.send_budget.has_room(class) {
                    true => self.send_frame(grant),
                    false => connection.deferred_grants.push(grant),
                }
            }
        }
    }

    fn send_frame(&mut self, grant: ReceivedGrant) {
        let ReceivedGrant { connection_id, channel_id, class, byte_count: granted_bytes } = grant;
        let connection = get_open_connection(&mut self.connections, connection_id);
        let frame = self.outboxes.get_mut(&channel_id.exchange_id).and_then(|outbox| {
            let channel = outbox.find_channel(channel_id.destination, connection_id)?;
            channel.grant_count = channel.grant_count.checked_sub(1)?;
            let segments = channel.pop_frame(MAX_FRAME_BYTES.min(granted_bytes as usize));
            // A channel's last open frame carries the next announcement. Others need not wait behind frames.
            let backlog_bytes = channel.try_announce_frame(false);
            connection.open_announcement_count += usize::from(backlog_bytes.is_some());
            connection.announce_frames(channel_id, channel, &mut self.effects);
            let byte_count: u32 = segments.iter().map(|segment| segment.bytes.len() as u32).sum();
            outbox.traffic.byte_count += u64::from(byte_count);
            outbox.traffic.frame_count += 1;
            Some((segments, byte_count, backlog_bytes.unwrap_or(0)))
        });
        let (segments, byte_count, backlog_bytes) = frame.unwrap_or_default();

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
