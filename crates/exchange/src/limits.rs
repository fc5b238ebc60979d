//! How much of a worker's memory and how many of its threads the exchange may use.

use plimsoll_memory::CapBudget;
use plimsoll_protocol::exchange::MAX_FRAME_BYTES;

const COMPUTE_THREADS_PER_NETWORK_THREAD: usize = 2;
/// A pool of this size needs all its memory for operators. A window takes a fraction of what exceeds it.
const SMALL_POOL_BYTES: usize = 160 << 20;
const POOL_DIVISOR: usize = 16;
const MIN_WINDOW_BYTES: usize = 4 * MAX_FRAME_BYTES;
/// The product of bandwidth and delay that the largest window covers: 200 MB/s a thread, for 20 ms.
const MAX_WINDOW_BYTES_PER_THREAD: usize = 4 << 20;
/// This leaves each stripe 4 MiB in each direction. A cap that has it can also afford 1,024 more connections.
const SOCKET_BYTES_PER_STRIPE: usize = 32 << 20;
const MAX_STRIPE_COUNT: usize = 8;

/// Returns the threads that a worker with `thread_count` compute threads needs for its sockets and TLS.
pub fn get_network_thread_count(thread_count: usize) -> usize {
    thread_count.div_ceil(COMPUTE_THREADS_PER_NETWORK_THREAD)
}

#[derive(Clone, Copy, Debug)]
pub struct TransportLimits {
    /// The kernel memory of exchange sockets and the frames in their buffers.
    pub socket_bytes: usize,
    pub max_connection_count: usize,
    /// An outbox with this much backlog is congested. An inbox that holds this much, granted, in memory or on disk,
    /// grants no more credit.
    pub window_bytes: usize,
    /// The connections to one peer.
    pub stripe_count: u8,
    /// Tests turn it off to confine every outbox and inbox to its minimum reservation.
    pub may_borrow: bool,
}

impl TransportLimits {
    pub fn from_budget(budget: &CapBudget, thread_count: usize) -> Self {
        let window_bytes = budget.pool_bytes.saturating_sub(SMALL_POOL_BYTES) / POOL_DIVISOR;
        let stripe_count =
            get_network_thread_count(thread_count).min(budget.socket_bytes / SOCKET_BYTES_PER_STRIPE);
        Self {
            socket_bytes: budget.socket_bytes,
            max_connection_count: budget.max_peer_count,
            window_bytes: window_bytes.clamp(MIN_WINDOW_BYTES, thread_count * MAX_WINDOW_BYTES_PER_THREAD),
            stripe_count: stripe_count.clamp(1, MAX_STRIPE_COUNT) as u8,
            may_borrow: true,
        }
    }
}

/// Those of a small worker, but with any number of peers.
impl Default for TransportLimits {
    fn default() -> Self {
        Self {
            socket_bytes: 8 << 20,
            max_connection_count: usize::MAX,
            window_bytes: MIN_WINDOW_BYTES,
            stripe_count: 1,
            may_borrow: true,
        }
    }
}
