//! The lock around the endpoint.

use std::time::Instant;

use parking_lot::Mutex;
use plimsoll_protocol::execution::{Peer, WorkerId};

use crate::TransportLimits;
use crate::endpoint::{ConnectionHandle, Endpoint};

type DialFunction = Box<dyn Fn(Peer, ConnectionHandle) + Send + Sync>;

/// The endpoint behind its lock, shared by outboxes, inboxes and connections.
pub(crate) struct SharedEndpoint {
    pub(crate) worker_id: WorkerId,
    pub(crate) limits: TransportLimits,
    endpoint: Mutex<Endpoint>,
    dial: DialFunction,
    start_time: Instant,
}

impl SharedEndpoint {
    pub(crate) fn new(worker_id: WorkerId, limits: TransportLimits, dial: DialFunction) -> Self {
        Self {
            worker_id,
            limits,
            endpoint: Mutex::new(Endpoint::new(worker_id, limits)),
            dial,
            start_time: Instant::now(),
        }
    }

    /// Runs `update` under the lock, and then performs its effects.
    pub(crate) fn update_state<T>(&self, update: impl FnOnce(&mut Endpoint) -> T) -> T {
        let mut endpoint = self.endpoint.lock();
        endpoint.now = self.start_time.elapsed();
        let result = update(&mut endpoint);
        let effects = endpoint.take_effects();
        drop(endpoint);
        // They precede the wake-ups, so that a writer finds the grant and the announcement together.
        for (staged_pages, destination) in effects.piggybacked_announcements {
            staged_pages.upgrade().inspect(|staged_pages| staged_pages.seal_early(destination));
        }
        effects.wakeups.iter().for_each(|wakeup| wakeup.notify_one());
        effects.dials.into_iter().for_each(|(peer, handle)| (self.dial)(peer, handle));
        result
    }
}
