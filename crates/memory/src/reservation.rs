//! Reserved bytes, returned to the pool on drop.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::QueryMemory;
use crate::audit::Owner;

/// How a reservation is used, which decides how much of the pool it may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Usage {
    /// Operator state that grows with the input. It leaves headroom in the pool for streams.
    State,
    /// Small or short-lived buffers that keep rows moving. They may use the headroom.
    Stream,
    /// The part of a task's scratch that the static budget lacks. It may use the headroom.
    Scratch,
}

/// The bytes of all reservations that descend from one [`QueryMemory::create_reservation`].
struct Consumer {
    memory: QueryMemory,
    usage: Usage,
    owner: Owner,
    bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
}

pub struct Reservation {
    consumer: Arc<Consumer>,
    bytes: usize,
}

impl Reservation {
    pub(crate) fn new(memory: QueryMemory, usage: Usage) -> Self {
        let owner = match usage {
            // The audit credits scratch when its task runs.
            Usage::Scratch => Owner::UNTRACKED,
            Usage::State | Usage::Stream => memory.get_owner().find_current_member(),
        };
        let consumer =
            Consumer { memory, usage, owner, bytes: AtomicUsize::new(0), peak_bytes: AtomicUsize::new(0) };
        Self { consumer: Arc::new(consumer), bytes: 0 }
    }

    /// Returns an empty reservation of the same consumer.
    pub fn create_sibling(&self) -> Self {
        Self { consumer: self.consumer.clone(), bytes: 0 }
    }

    pub fn get_bytes(&self) -> usize {
        self.bytes
    }

    /// Returns the bytes of this reservation and all its siblings.
    pub fn get_consumer_bytes(&self) -> usize {
        self.consumer.bytes.load(Relaxed)
    }

    pub fn get_consumer_peak_bytes(&self) -> usize {
        self.consumer.peak_bytes.load(Relaxed)
    }

    /// Grants or refuses at once, without I/O.
    #[must_use]
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        bytes == 0 || (!self.consumer.memory.draw_refusal() && self.try_grow_guaranteed(bytes))
    }

    /// Like [`Self::try_grow`], but exempt from random refusals: for bytes within the query's minimum.
    #[must_use]
    pub fn try_grow_guaranteed(&mut self, bytes: usize) -> bool {
        let is_granted = self.consumer.memory.try_charge(bytes, self.consumer.usage);
        if is_granted {
            self.record_growth(bytes);
        }
        is_granted
    }

    /// Like [`Self::try_grow`], but first makes less urgent or much larger consumers spill if the pool is full.
    /// The spilling runs on the calling thread, which must be a compute thread.
    #[must_use]
    pub fn try_grow_revoking(&mut self, bytes: usize) -> bool {
        if bytes == 0 || self.consumer.memory.draw_refusal() {
            return bytes == 0;
        }
        self.try_grow_guaranteed(bytes)
            || (self.consumer.memory.revoke_for(bytes, self.get_consumer_bytes(), self.consumer.usage)
                && self.try_grow_guaranteed(bytes))
    }

    /// Shrinks to `bytes`, or grows to it as [`Self::try_grow_revoking`] does.
    #[must_use]
    pub fn try_resize(&mut self, bytes: usize) -> bool {
        self.shrink_to(bytes);
        self.try_grow_revoking(bytes - self.bytes)
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        if let Some(excess @ 1..) = self.bytes.checked_sub(bytes) {
            self.bytes = bytes;
            self.consumer.bytes.fetch_sub(excess, Relaxed);
            self.consumer.owner.record_reservation(-(excess as isize));
            self.consumer.memory.release(excess);
        }
    }

    /// Keeps the bytes reserved until the account closes, and so for as long as any of the query's operators lives.
    pub fn transfer_to_account(mut self) {
        let bytes = std::mem::take(&mut self.bytes);
        self.consumer.memory.keep_until_close(bytes);
        self.consumer.owner.record_reservation(-(bytes as isize));
    }

    /// Moves `bytes` into a new sibling.
    ///
    /// # Panics
    /// If the reservation holds less than `bytes`.
    pub fn split(&mut self, bytes: usize) -> Self {
        self.bytes = self.bytes.checked_sub(bytes).expect("split exceeds the reservation");
        Self { consumer: self.consumer.clone(), bytes }
    }

    /// # Panics
    /// If `sibling` belongs to another consumer.
    pub fn merge(&mut self, mut sibling: Self) {
        assert!(Arc::ptr_eq(&self.consumer, &sibling.consumer), "merged reservations must be siblings");
        self.bytes += std::mem::take(&mut sibling.bytes);
    }

    fn record_growth(&mut self, bytes: usize) {
        self.bytes += bytes;
        self.consumer.owner.record_reservation(bytes as isize);
        let consumer_bytes = self.consumer.bytes.fetch_add(bytes, Relaxed) + bytes;
        self.consumer.peak_bytes.fetch_max(consumer_bytes, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
