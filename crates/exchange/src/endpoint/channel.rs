//! The segments that one outbox has queued for one connection, and the frames of them that it has announced.

use std::collections::VecDeque;
use std::sync::Arc;

use plimsoll_protocol::execution::Peer;

use super::{ConnectionId, MAX_FRAME_BYTES};
use crate::segment::Segment;

/// The frames of one channel that may be announced and not yet sent.
const MAX_OPEN_FRAME_COUNT: u8 = 32;

pub(super) struct Channel {
    pub(super) peer: Peer,
    stripe: u8,
    /// The receiver is gone, and segments are discarded.
    pub(super) is_closed: bool,
    /// Announcements that await their answers.
    pub(super) announcement_count: u8,
    /// Grants that await the send budget.
    pub(super) grant_count: u8,
    /// The leading segments that those were meant for. After a short grant it is too large, until none is left.
    announced_segment_count: u32,
    pub(super) queue: VecDeque<Arc<Segment>>,
    pub(super) queued_bytes: usize,
}

impl Channel {
    pub(super) fn new(peer: Peer, stripe: u8) -> Self {
        Self {
            peer,
            stripe,
            is_closed: false,
            announcement_count: 0,
            grant_count: 0,
            announced_segment_count: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
        }
    }

    pub(super) fn get_connection_id(&self) -> ConnectionId {
        ConnectionId { worker_id: self.peer.worker_id, stripe: self.stripe }
    }

    pub(super) fn count_open_frames(&self) -> u8 {
        self.announcement_count + self.grant_count
    }

    /// Counts the next frame as announced, and returns its size. A frame joins open ones only if `may_pipeline`, and
    /// only once it is large, since a small one can still grow.
    pub(super) fn try_announce_frame(&mut self, may_pipeline: bool) -> Option<u32> {
        let open_count = self.count_open_frames();
        if open_count == 0 {
            self.announced_segment_count = 0;
        } else if !may_pipeline || open_count == MAX_OPEN_FRAME_COUNT {
            return None;
        }
        let start = self.announced_segment_count as usize;
        let (segment_count, byte_count) = self.measure_frame(start, MAX_FRAME_BYTES);
        let can_grow = byte_count < MAX_FRAME_BYTES / 2 && start + segment_count == self.queue.len();
        if segment_count == 0 || open_count > 0 && can_grow {
            return None;
        }
        self.announcement_count += 1;
        self.announced_segment_count += segment_count as u32;
        Some(byte_count as u32)
    }

    /// Returns the count and size of the segments from `start` on that fit in `limit_bytes`. A fragment travels alone.
    fn measure_frame(&self, start: usize, limit_bytes: usize) -> (usize, usize) {
        let (mut segment_count, mut byte_count) = (0, 0);
        for segment in self.queue.range(start..) {
            let has_fragment = segment.fragment.is_some() || self.queue[start].fragment.is_some();
            if byte_count + segment.bytes.len() > limit_bytes || has_fragment && segment_count > 0 {
                break;
            }
            (segment_count, byte_count) = (segment_count + 1, byte_count + segment.bytes.len());
        }
        (segment_count, byte_count)
    }

    pub(super) fn peek_segment(&self) -> Option<&Arc<Segment>> {
        self.queue.front()
    }

    pub(super) fn pop_segment(&mut self) -> Option<Arc<Segment>> {
        let segment = self.queue.pop_front()?;
        self.queued_bytes -= segment.bytes.len();
        self.announced_segment_count = self.announced_segment_count.saturating_sub(1);
        if self.queue.is_empty() {
            self.queue = VecDeque::new();
        }
        Some(segment)
    }

    pub(super) fn pop_frame(&mut self, limit_bytes: usize) -> Vec<Arc<Segment>> {
        (0..self.measure_frame(0, limit_bytes).0).filter_map(|_| self.pop_segment()).collect()
    }

    pub(super) fn take_queue(&mut self) -> VecDeque<Arc<Segment>> {
        (self.queued_bytes, self.announced_segment_count) = (0, 0);
        std::mem::take(&mut self.queue)
    }

    pub(super) fn close(&mut self) {
        self.is_closed = true;
        self.take_queue();
    }
}
