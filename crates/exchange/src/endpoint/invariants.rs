//! The endpoint's invariants, which the simulation checks after every step.

use super::{Budget, Connection, Endpoint, MAX_FRAME_BYTES, compute_frame_cost};
use crate::ExchangeId;
use crate::segment::Segment;
use crate::wire::{ChannelId, Message};

impl Budget {
    /// A frame may start while there is any room, so a budget overshoots by less than one frame.
    fn assert_within(&self, limit_bytes: usize) {
        assert!(
            self.used_bytes < limit_bytes + compute_frame_cost(MAX_FRAME_BYTES as u32),
            "a budget is exceeded"
        );
    }
}

impl Endpoint {
    pub(crate) fn check_invariants(&self) {
        let sum = |get_bytes: fn(&Connection) -> usize| {
            self.connections.values().map(|c| get_bytes(c)).sum::<usize>()
        };
        assert_eq!(self.send_budget.used_bytes, sum(|connection| connection.send_budget.used_bytes));
        assert_eq!(self.grant_budget.used_bytes, sum(|connection| connection.grant_budget.used_bytes));
        self.send_budget.assert_within(self.limits.socket_bytes / 2);
        self.grant_budget.assert_within(self.limits.socket_bytes / 2);
        self.connections.values().for_each(|connection| self.check_connection(connection));
        self.outboxes.keys().for_each(|&exchange_id| self.check_outbox(exchange_id));
        self.inboxes.keys().for_each(|&exchange_id| self.check_inbox(exchange_id));
    }

    /// Returns whether nothing is open, in flight or waiting.
    pub(crate) fn is_idle(&self) -> bool {
        let is_busy =
            |connection: &Connection| connection.is_awaiting_reply() || connection.pending_request_count > 0;
        self.outboxes.is_empty() && self.inboxes.is_empty() && !self.connections.values().any(|c| is_busy(c))
    }

    /// Returns whether a channel has several grants on a connection that is not the first to its peer.
    pub(crate) fn has_pipelined_stripe(&self) -> bool {
        let mut stripes = self.connections.values().filter(|connection| connection.handle.id.stripe > 0);
        stripes.any(|stripe| {
            stripe.issued_grants.windows(2).any(|pair| pair[0].channel_id == pair[1].channel_id)
        })
    }

    fn check_connection(&self, connection: &Connection) {
        connection.send_budget.assert_within(connection.send_budget.limit_bytes);
        connection.grant_budget.assert_within(connection.grant_budget.limit_bytes);
        let queued_bytes = connection.output.0.iter().flatten().map(|outgoing| match outgoing.message {
            Message::Frame(header) => compute_frame_cost(header.byte_count),
            _ => 0,
        });
        assert_eq!(connection.send_budget.used_bytes, queued_bytes.sum::<usize>() + connection.written_bytes);
        let grants = &connection.issued_grants;
        let granted_bytes: usize = grants.iter().map(|grant| compute_frame_cost(grant.byte_count)).sum();
        assert_eq!(connection.grant_budget.used_bytes, granted_bytes);
        for grant in grants {
            let is_reserved =
                grant.lease.as_ref().is_none_or(|lease| lease.get_bytes() >= grant.byte_count as usize);
            assert!(is_reserved, "a grant exceeds its reservation");
        }
        let requests = self.inboxes.values().flat_map(|inbox| &inbox.requests);
        let queued_count =
            requests.filter(|request| request.get_connection_id() == connection.handle.id).count();
        assert_eq!(connection.pending_request_count, queued_count + connection.deferred_requests.len());
    }

    fn check_outbox(&self, exchange_id: ExchangeId) {
        let outbox = &self.outboxes[&exchange_id];
        for (channel, destination) in outbox.channels.iter().zip(outbox.iterate_destinations()) {
            assert_eq!(
                channel.queued_bytes,
                channel.queue.iter().map(|segment| segment.bytes.len()).sum::<usize>()
            );
            let (channel_id, connection_id) =
                (ChannelId { exchange_id, destination }, channel.get_connection_id());
            if channel.count_open_frames() == 0 {
                let is_local = channel.peer.worker_id == self.worker_id;
                assert!(is_local || channel.queue.is_empty(), "a backlog is not announced");
                continue;
            }
            let connection = &self.connections[&connection_id];
            assert!(connection.open_announcement_count >= channel.announcement_count.into());
            let grants = (self.blocked_grants.0.iter().flatten().chain(&connection.deferred_grants))
                .filter(|grant| (grant.channel_id, grant.connection_id) == (channel_id, connection_id));
            assert_eq!(grants.count(), usize::from(channel.grant_count));
        }
    }

    fn check_inbox(&self, exchange_id: ExchangeId) {
        let inbox = &self.inboxes[&exchange_id];
        let held_bytes = inbox.reservation.get_leased_bytes() + inbox.spilled_bytes;
        assert!(
            held_bytes < self.limits.window_bytes + Segment::compute_cost(MAX_FRAME_BYTES, 1),
            "an inbox exceeds its window"
        );
        if inbox.status.failure.get().is_some() {
            return;
        }
        let count_channels = |connection: &Connection| {
            connection
                .issued_grants
                .iter()
                .filter(|grant| grant.channel_id.exchange_id == exchange_id)
                .count()
                + connection.deferred_requests.iter().filter(|(id, _)| *id == exchange_id).count()
        };
        let channel_count: usize =
            self.connections.values().map(|connection| count_channels(connection)).sum();
        assert_eq!(inbox.active_channel_count, inbox.requests.len() + channel_count);
        assert!(
            inbox.requests.is_empty() || inbox.is_blocked || held_bytes > 0,
            "an empty inbox grants no credit"
        );
    }
}
