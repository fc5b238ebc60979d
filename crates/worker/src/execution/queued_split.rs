//! A split that waits for a lane, while its first blocks arrive in revocable memory.

use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable, Usage};
use plimsoll_operators::Context;
use plimsoll_protocol::scan::Split;
use plimsoll_scan::{ReadAhead, Scanner, SplitProgress};

pub struct QueuedSplit {
    pub split: Split,
    read_ahead: Mutex<Option<(ReadAhead, Reservation)>>,
}

impl QueuedSplit {
    /// Reads ahead only with memory that no operator is about to need.
    pub fn new(split: Split, scanner: &Scanner, context: &Context) -> Arc<Self> {
        let (bytes, memory) = (scanner.compute_read_ahead_bytes(&split), &context.memory);
        let mut reservation = memory.create_reservation(Usage::State);
        if bytes > 0 && memory.has_spare_memory() && reservation.try_grow(bytes) {
            let read_ahead = Mutex::new(Some((scanner.start_read_ahead(&split), reservation)));
            return context.register_holder(Self { split, read_ahead });
        }
        Arc::new(Self { split, read_ahead: Mutex::default() })
    }

    /// Must be called by the task that reads the split, whose scratch replaces the reservation.
    pub fn start_reading(&self) -> SplitProgress {
        SplitProgress::new(
            self.read_ahead.lock().take().map(|(read_ahead, _)| read_ahead).unwrap_or_default(),
        )
    }
}

impl Revocable for QueuedSplit {
    fn get_revocable_bytes(&self) -> usize {
        self.read_ahead.lock().as_ref().map_or(0, |(_, reservation)| reservation.get_bytes())
    }

    fn revoke(&self, _bytes: usize) {
        *self.read_ahead.lock() = None;
    }
}
