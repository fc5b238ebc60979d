//! Collects an outbox's pages by destination until they are worth a frame.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::endpoint::MAX_FRAME_BYTES;
use crate::segment::{Piece, Segment};

/// The frame size is this divided by the destination count, within `MIN_FRAME_BYTES..=MAX_FRAME_BYTES`. On
/// average a destination has half a frame staged.
const TOTAL_FRAME_BYTES: usize = 2 << 20;
const MIN_FRAME_BYTES: usize = 24 << 10;
const MAX_BUFFER_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Recipients {
    One(u32),
    All,
    /// The destinations that a spilled broadcast segment had yet to reach.
    Some(Vec<u32>),
}

/// Segments that are ready to be queued.
pub(crate) type Sealed = Vec<(Recipients, Vec<Arc<Segment>>)>;

struct Slot {
    segments: Vec<Segment>,
    byte_count: u32,
    /// The size at which the slot is sealed.
    limit_bytes: u32,
}

pub(crate) struct Staging {
    allowance: Arc<Allowance>,
    /// One for each destination, and a last one for broadcasts.
    slots: Vec<Slot>,
    frame_bytes: usize,
    leased_bytes: usize,
}

impl Staging {
    pub(crate) const SLOT_BYTES: usize = size_of::<Slot>();

    /// `seed` should differ between the senders of an exchange.
    pub(crate) fn new(allowance: Arc<Allowance>, destination_count: usize, seed: usize) -> Self {
        let slot_count = destination_count + 1;
        let frame_bytes =
            (TOTAL_FRAME_BYTES / destination_count.max(1)).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES);
        // Slots fill at equal rates. Staggering their first frames halves the peak memory, and avoids bursts.
        let slots = (0..slot_count).map(|index| Slot {
            segments: Vec::new(),
            byte_count: 0,
            limit_bytes: (frame_bytes * ((index + seed % slot_count) % slot_count + 1) / slot_count) as u32,
        });
        Self { allowance, slots: slots.collect(), frame_bytes, leased_bytes: 0 }
    }

    pub(crate) fn get_leased_bytes(&self) -> usize {
        self.leased_bytes
    }

    /// Copies `piece`, and adds what that completes to `sealed`. Returns false if the memory is refused.
    #[must_use]
    pub(crate) fn try_add(&mut self, recipients: &Recipients, piece: Piece, sealed: &mut Sealed) -> bool {
        let (length, destination_count) = (piece.bytes.len(), self.slots.len() - 1);
        let (index, reference_count) = match recipients {
            Recipients::One(destination) => (*destination as usize, 1),
            Recipients::All => (destination_count, destination_count),
            Recipients::Some(destinations) => {
                let segment = Segment::try_create(&self.allowance, piece, length, destinations.len());
                return segment
                    .map(|segment| sealed.push((recipients.clone(), vec![Arc::new(segment)])))
                    .is_some();
            }
        };
        if self.slots[index].byte_count as usize + length > self.slots[index].limit_bytes as usize {
            self.seal_slot(index, sealed);
            self.slots[index].limit_bytes = self.frame_bytes as u32;
        }
        let slot = &mut self.slots[index];
        if !slot.segments.last_mut().is_some_and(|segment| segment.try_append(piece)) {
            // Buffers grow with the slot, and are large enough for several pieces like this one.
            let max_bytes = (self.frame_bytes / 4).next_power_of_two().min(MAX_BUFFER_BYTES);
            let roomy_bytes = (8 * length).max(slot.byte_count as usize).next_power_of_two().min(max_bytes);
            let capacity =
                if piece.fragment.is_none() && length <= roomy_bytes / 2 { roomy_bytes } else { length };
            let create = |capacity| Segment::try_create(&self.allowance, piece, capacity, reference_count);
            let Some(segment) = create(capacity).or_else(|| create(length)) else { return false };
            self.leased_bytes += segment.lease.get_bytes();
            slot.segments.push(segment);
        }
        slot.byte_count += length as u32;
        true
    }

    pub(crate) fn seal_all(&mut self, sealed: &mut Sealed) {
        (0..self.slots.len()).for_each(|index| self.seal_slot(index, sealed));
    }

    fn seal_slot(&mut self, index: usize, sealed: &mut Sealed) {
        let recipients =
            if index + 1 == self.slots.len() { Recipients::All } else { Recipients::One(index as u32) };
        let slot = &mut self.slots[index];
        if std::mem::take(&mut slot.byte_count) > 0 {
            let segments = std::mem::take(&mut slot.segments);
            self.leased_bytes -= segments.iter().map(|segment| segment.lease.get_bytes()).sum::<usize>();
            sealed.push((recipients, segments.into_iter().map(Arc::new).collect()));
        }
    }
}
