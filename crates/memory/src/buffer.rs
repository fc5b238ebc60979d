//! A fixed-capacity byte buffer that owns its reservation.

use std::ops::Deref;

use crate::{Reservation, get_allocation_bytes};

/// What a list spends on each buffer, at most, if it holds only one.
const LIST_ENTRY_BYTES: usize = 256;

pub struct Buffer {
    bytes: Vec<u8>,
    reservation: Reservation,
}

impl Buffer {
    /// Returns the reservation of a buffer of `capacity` bytes.
    pub fn compute_cost(capacity: usize) -> usize {
        get_allocation_bytes(capacity) + LIST_ENTRY_BYTES
    }

    /// Allocates an empty buffer and moves its cost out of `source`, growing `source` if it is too small.
    /// Returns `None` if that growth is refused.
    pub fn try_allocate(source: &mut Reservation, capacity: usize) -> Option<Self> {
        let cost = Self::compute_cost(capacity);
        source
            .try_grow(cost.saturating_sub(source.get_bytes()))
            .then(|| Self { bytes: Vec::with_capacity(capacity), reservation: source.split(cost) })
    }

    pub fn get_spare_bytes(&self) -> usize {
        self.bytes.capacity() - self.bytes.len()
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reservation.get_bytes()
    }

    /// # Panics
    /// If `bytes` exceeds the spare capacity.
    pub fn append(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.get_spare_bytes(), "append exceeds the buffer's capacity");
        self.bytes.extend_from_slice(bytes);
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes
    }
}
