//! The sizes of an exchange's frames and reservations, on which the planner and the workers must agree.

use crate::plan::{Output, Stage};

pub const MAX_FRAME_BYTES: usize = 512 << 10;
const MIN_FRAME_BYTES: usize = 24 << 10;
/// One full frame for each destination takes this fraction of the pool, within `MIN_FRAME_BYTES..=MAX_FRAME_BYTES`.
const POOL_DIVISOR: usize = 3;
/// The largest segment that a sender builds. It leaves room for the headers of a full, incompressible page.
pub const MAX_SEGMENT_BYTES: usize = 80 << 10;
const MIN_GUARANTEED_BYTES: usize = 128 << 10;
/// An outbox's state for each destination.
pub const DESTINATION_STATE_BYTES: usize = 224;
/// An inbox's state for each sender.
pub const SENDER_STATE_BYTES: usize = 32;

/// Returns the size of a full frame while memory is not refused.
pub fn compute_frame_bytes(destination_count: usize, pool_bytes: usize) -> usize {
    (pool_bytes / POOL_DIVISOR / destination_count.max(1)).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES)
}

/// Returns the memory that a busy outbox borrows for frames that are not yet full: half a frame a destination.
pub fn estimate_staged_bytes(destination_count: usize, pool_bytes: usize) -> usize {
    destination_count * compute_frame_bytes(destination_count, pool_bytes) / 2
}

/// Returns the heap bytes of a segment beyond its content, if `reference_count` half-empty queues point to it.
pub fn compute_segment_overhead(reference_count: usize) -> usize {
    224 + 2 * size_of::<usize>() * reference_count
}

/// Returns the reservation that an outbox takes when it opens, and with which it can always finish.
pub fn get_outbox_minimum_bytes(destination_count: usize) -> usize {
    get_guaranteed_bytes(destination_count) + destination_count * DESTINATION_STATE_BYTES
}

/// Returns the reservation that an inbox takes when it opens, and with which it can always finish.
pub fn get_inbox_minimum_bytes(sender_count: usize) -> usize {
    get_guaranteed_bytes(1) + sender_count * SENDER_STATE_BYTES
}

/// Returns the part of a minimum that holds segments, each of which is in up to `reference_count` queues.
pub fn get_guaranteed_bytes(reference_count: usize) -> usize {
    MIN_GUARANTEED_BYTES.max(MAX_SEGMENT_BYTES + compute_segment_overhead(reference_count))
}

impl Stage {
    /// Returns the part of a plan's minimum reservation that is for the exchange which this stage fills, if any.
    pub fn get_exchange_minimum_bytes(&self, stages: &[Stage]) -> usize {
        let Output::Exchange { consumer, hop, .. } = self.output else { return 0 };
        let destination_count = hop.get_max_route_count(stages[consumer].width as usize);
        get_inbox_minimum_bytes(self.width as usize) + get_outbox_minimum_bytes(destination_count)
    }
}
