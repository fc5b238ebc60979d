//! The memory of one outbox or inbox: a guaranteed part that it always keeps, and whatever it can borrow.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use plimsoll_memory::{QueryMemory, Reservation, Usage};
use plimsoll_protocol::{Result, bail};
use tokio::sync::Notify;

pub(crate) struct ExchangeReservation {
    guaranteed_bytes: usize,
    may_borrow: bool,
    /// Holds the larger of `guaranteed_bytes` and `leased_bytes`.
    reservation: Mutex<Reservation>,
    leased_bytes: AtomicUsize,
    _bookkeeping: Reservation,
    /// The leased bytes that are no backlog, because they wait for their frames to fill up.
    pub(crate) staged_bytes: AtomicUsize,
    /// No waiter can go on while the backlog is larger.
    pub(crate) wakeup_backlog_bytes: AtomicUsize,
    /// Notified when a lease ends, unless the backlog is too large.
    pub(crate) changed: Arc<Notify>,
}

impl ExchangeReservation {
    /// Reserves `guaranteed_bytes` for leases, and `bookkeeping_bytes` for the owner's state per peer.
    pub(crate) fn reserve_minimum(
        memory: &QueryMemory,
        guaranteed_bytes: usize,
        bookkeeping_bytes: usize,
        may_borrow: bool,
    ) -> Result<Arc<Self>> {
        let mut reservation = memory.create_reservation(Usage::Stream);
        let bytes = guaranteed_bytes + bookkeeping_bytes;
        if !reservation.try_grow_guaranteed(bytes) {
            bail!(OutOfMemory, "cannot reserve the minimum of {bytes} bytes for an exchange");
        }
        Ok(Arc::new(Self {
            guaranteed_bytes,
            may_borrow,
            _bookkeeping: reservation.split(bookkeeping_bytes),
            reservation: Mutex::new(reservation),
            leased_bytes: AtomicUsize::new(0),
            staged_bytes: AtomicUsize::new(0),
            wakeup_backlog_bytes: AtomicUsize::new(0),
            changed: Arc::default(),
        }))
    }

    pub(crate) fn get_leased_bytes(&self) -> usize {
        self.leased_bytes.load(SeqCst)
    }

    /// Returns the memory of the segments that are sealed and not yet shipped.
    pub(crate) fn get_backlog_bytes(&self) -> usize {
        self.get_leased_bytes().saturating_sub(self.staged_bytes.load(SeqCst))
    }

    pub(crate) fn wake_waiters(&self) {
        if self.get_backlog_bytes() <= self.wakeup_backlog_bytes.load(SeqCst) {
            self.changed.notify_waiters();
        }
    }

    pub(crate) fn get_borrowed_bytes(&self) -> usize {
        self.get_leased_bytes().saturating_sub(self.guaranteed_bytes)
    }

    /// Grants or refuses at once, without I/O.
    pub(crate) fn try_lease(self: &Arc<Self>, bytes: usize) -> Option<MemoryLease> {
        let mut reservation = self.reservation.lock();
        let missing_bytes = (self.get_leased_bytes() + bytes).saturating_sub(reservation.get_bytes());
        (missing_bytes == 0 || self.may_borrow && reservation.try_grow(missing_bytes)).then(|| {
            self.leased_bytes.fetch_add(bytes, SeqCst);
            MemoryLease { owner: self.clone(), bytes }
        })
    }

    /// Makes less urgent or much larger holders spill, on the calling thread. Returns whether `bytes` became free.
    pub(crate) fn revoke_others(&self, bytes: usize) -> bool {
        let mut probe = self.reservation.lock().create_sibling();
        self.may_borrow && probe.try_grow_revoking(bytes)
    }
}

/// Bytes of an [`ExchangeReservation`], returned on drop.
pub(crate) struct MemoryLease {
    owner: Arc<ExchangeReservation>,
    bytes: usize,
}

impl MemoryLease {
    pub(crate) fn get_bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn shrink_to(&mut self, bytes: usize) {
        let Some(excess_bytes @ 1..) = self.bytes.checked_sub(bytes) else { return };
        self.bytes = bytes;
        let owner = &self.owner;
        let mut reservation = owner.reservation.lock();
        let leased_bytes = owner.leased_bytes.fetch_sub(excess_bytes, SeqCst) - excess_bytes;
        reservation.shrink_to(leased_bytes.max(owner.guaranteed_bytes));
    }
}

impl Drop for MemoryLease {
    fn drop(&mut self) {
        self.shrink_to(0);
        self.owner.wake_waiters();
    }
}
