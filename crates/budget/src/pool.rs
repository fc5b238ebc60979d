//! A number of bytes, which reservations and evictable values share.
//!
//! A reservation must leave free [`HEADROOM_FACTOR`] times its size, or a quarter of the pool if that is less.
//! Large reservations thus never make a much smaller one wait.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use plimsoll_protocol::{Error, Result, error};
use tokio::sync::Notify;
use tokio::time::timeout;

const HEADROOM_FACTOR: usize = 4;
const MIN_HEADROOM_DIVISOR: usize = 8;
/// How long a new value is safe from eviction, so that its owner can use it at least once.
const MIN_EVICTION_AGE: Duration = Duration::from_millis(20);
pub(crate) const RESERVATION_TIMEOUT: Duration = Duration::from_secs(300);
/// One for each power of four.
const SIZE_CLASS_COUNT: usize = 32;

#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    purpose: &'static str,
    capacity_bytes: usize,
    state: Mutex<State>,
    released: Notify,
    /// Reservations of a similar size are granted in FIFO order.
    queues: [tokio::sync::Mutex<()>; SIZE_CLASS_COUNT],
}

struct State {
    free_bytes: usize,
    /// The oldest first.
    entries: BTreeMap<u64, Entry>,
    last_entry_id: u64,
}

struct Entry {
    value: Arc<dyn Send + Sync>,
    created_at: Instant,
    _reservation: Reservation,
}

impl Pool {
    /// `purpose` is a plural noun for error messages.
    pub fn new(purpose: &'static str, capacity_bytes: usize) -> Self {
        let state =
            Mutex::new(State { free_bytes: capacity_bytes, entries: BTreeMap::new(), last_entry_id: 0 });
        Self(Arc::new(Shared {
            purpose,
            capacity_bytes,
            state,
            released: Notify::new(),
            queues: Default::default(),
        }))
    }

    /// Returns the size of the largest reservation.
    pub fn get_max_bytes(&self) -> usize {
        self.0.capacity_bytes - self.get_max_headroom_bytes()
    }

    /// Returns whether a reservation is waiting, in which case nothing should be prefetched.
    pub fn is_contended(&self) -> bool {
        self.0.queues.iter().any(|queue| queue.try_lock().is_err())
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation { pool: self.clone(), byte_count: 0, max_headroom_bytes: self.get_max_headroom_bytes() }
    }

    /// Waits until `byte_count` bytes are available. The future delays others for as long as it is not polled.
    pub async fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        if byte_count > self.get_max_bytes() {
            return Err(self.build_error(byte_count));
        }
        let mut reservation = self.create_reservation();
        let queue = &self.0.queues[(byte_count | 1).ilog(4) as usize];
        let has_waiters = queue.try_lock().is_err();
        if !has_waiters && reservation.resize(byte_count).is_ok() {
            return Ok(reservation);
        }
        let wait_for_bytes = async {
            let _guard = queue.lock().await;
            loop {
                let released = self.0.released.notified();
                if reservation.resize(byte_count).is_ok() {
                    return reservation;
                }
                // A value becomes evictable without a notification.
                _ = timeout(MIN_EVICTION_AGE / 4, released).await;
            }
        };
        timeout(RESERVATION_TIMEOUT, wait_for_bytes).await.map_err(|_| self.build_error(byte_count))
    }

    pub(crate) fn get_free_fraction(&self) -> f64 {
        self.0.state.lock().free_bytes as f64 / self.0.capacity_bytes as f64
    }

    pub(crate) fn build_error(&self, byte_count: usize) -> Error {
        let (purpose, max_bytes) = (self.0.purpose, self.get_max_bytes());
        error!(
            OutOfMemory,
            "the coordinator cannot reserve {byte_count} bytes for {purpose}; --memory-budget allows {max_bytes} for all clients"
        )
    }

    fn get_max_headroom_bytes(&self) -> usize {
        self.0.capacity_bytes / 4
    }
}

/// Dropping it returns its bytes.
pub struct Reservation {
    pub(crate) pool: Pool,
    pub(crate) byte_count: usize,
    max_headroom_bytes: usize,
}

impl Reservation {
    /// Never waits. Growth evicts the oldest values that are not in use, and fails if that is not enough.
    pub fn resize(&mut self, byte_count: usize) -> Result<()> {
        self.shrink_to(byte_count);
        let headroom_bytes = (byte_count * HEADROOM_FACTOR).min(self.max_headroom_bytes);
        while self.byte_count < byte_count {
            let (mut state, added_bytes) = (self.pool.0.state.lock(), byte_count - self.byte_count);
            if state.free_bytes >= added_bytes + headroom_bytes {
                state.free_bytes -= added_bytes;
                self.byte_count = byte_count;
                break;
            }
            let victim = state.entries.extract_if(.., |_, entry| entry.is_evictable()).next();
            drop(state);
            victim.ok_or_else(|| self.pool.build_error(byte_count))?;
        }
        Ok(())
    }

    /// Lets the reservation take most of the headroom from now on. It is for work that has been accepted, and that
    /// must not fail because later work has filled the pool.
    pub(crate) fn allow_headroom(&mut self) {
        self.max_headroom_bytes = self.pool.get_max_headroom_bytes() / MIN_HEADROOM_DIVISOR;
    }

    /// Has no effect if the reservation is not larger than `byte_count`.
    pub fn shrink_to(&mut self, byte_count: usize) {
        if byte_count < self.byte_count {
            self.pool.0.state.lock().free_bytes += self.byte_count - byte_count;
            self.byte_count = byte_count;
            self.pool.0.released.notify_waiters();
        }
    }

    /// Makes `value`, whose memory this reservation covers, evictable.
    pub fn cache_value<T: Send + Sync + 'static>(self, value: T) -> Cached<T> {
        let (pool, value) = (self.pool.clone(), Arc::new(value));
        let mut state = pool.0.state.lock();
        state.last_entry_id += 1;
        let cached =
            Cached { pool: pool.clone(), entry_id: state.last_entry_id, value: Arc::downgrade(&value) };
        state
            .entries
            .insert(cached.entry_id, Entry { value, created_at: Instant::now(), _reservation: self });
        cached
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

impl Entry {
    fn is_evictable(&self) -> bool {
        Arc::strong_count(&self.value) == 1 && self.created_at.elapsed() >= MIN_EVICTION_AGE
    }
}

/// A value that its pool evicts when it needs the memory.
pub struct Cached<T> {
    pool: Pool,
    entry_id: u64,
    value: Weak<T>,
}

impl<T> Cached<T> {
    /// Returns `None` after an eviction. The `Arc` prevents one, so it must not be held while waiting for a client.
    pub fn pin_value(&self) -> Option<Arc<T>> {
        self.value.upgrade()
    }
}

impl<T> Drop for Cached<T> {
    fn drop(&mut self) {
        // The entry's reservation takes the lock again.
        let entry = self.pool.0.state.lock().entries.remove(&self.entry_id);
        drop(entry);
    }
}
