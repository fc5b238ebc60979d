//! Collects an outbox's pages by destination until they are worth a frame.
//!
//! Frames halve whenever memory is refused or revoked, and double again after a quiet period. Under pressure
//! an outbox therefore sends smaller frames, instead of passing large ones through the disk.

use std::sync::Arc;

use plimsoll_protocol::exchange::{MAX_FRAME_BYTES, compute_frame_bytes};
use serde::{Deserialize, Serialize};

use crate::reservation::ExchangeReservation;
use crate::segment::{Segment, SegmentSlice};

/// This fraction of a frame is worth sending along with a grant.
const EARLY_FRAME_DIVISOR: usize = 3;
const MAX_BUFFER_BYTES: usize = 64 << 10;
/// Halving stops before frames fall below this size.
const MIN_HALVED_FRAME_BYTES: usize = 768;
/// The frames for each destination after which one halving is undone.
const RECOVERY_FRAME_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Recipients {
    One(u32),
    All,
    /// The destinations that a spilled broadcast segment had yet to reach.
    Some(Vec<u32>),
}

/// Segments that are ready to be queued.
pub(crate) type Sealed = Vec<(Recipients, Vec<Arc<Segment>>)>;

/// Returns `0..count` from a start that depends on `seed`, so that senders do not all begin with the same receiver.
pub(crate) fn rotate_indexes(count: usize, seed: usize) -> impl Iterator<Item = usize> {
    let start = seed % count.max(1);
    (start..count).chain(0..start)
}

#[derive(Default)]
struct Slot {
    open_segment: Option<Segment>,
    full_segments: Vec<Arc<Segment>>,
    byte_count: u32,
    /// The size at which the slot is sealed.
    limit_bytes: u32,
    /// The rows pushed so far, staged or not.
    row_count: u64,
}

pub(crate) struct Staging {
    reservation: Arc<ExchangeReservation>,
    /// One for each destination, and a last one for broadcasts.
    slots: Vec<Slot>,
    seed: usize,
    full_frame_bytes: usize,
    halving_count: u32,
    /// The frames that have filled up since `halving_count` changed.
    filled_frame_count: usize,
    leased_bytes: usize,
}

impl Staging {
    pub(crate) const SLOT_BYTES: usize = size_of::<Slot>();

    /// `seed` should differ between the senders of an exchange.
    pub(crate) fn new(
        reservation: Arc<ExchangeReservation>,
        destination_count: usize,
        pool_bytes: usize,
        seed: usize,
    ) -> Self {
        let full_frame_bytes = compute_frame_bytes(destination_count, pool_bytes);
        let slots = (0..=destination_count).map(|_| Slot::default()).collect();
        let mut staging = Self {
            reservation,
            slots,
            seed,
            full_frame_bytes,
            halving_count: 0,
            filled_frame_count: 0,
            leased_bytes: 0,
        };
        staging.stagger_limits();
        staging
    }

    pub(crate) fn get_leased_bytes(&self) -> usize {
        self.leased_bytes
    }

    pub(crate) fn get_halving_count(&self) -> u32 {
        self.halving_count
    }

    pub(crate) fn count_rows(&mut self, recipients: &Recipients, row_count: usize) {
        let index =
            if let Recipients::One(index) = recipients { *index as usize } else { self.slots.len() - 1 };
        self.slots[index].row_count += row_count as u64;
    }

    /// Returns the rows counted for each destination.
    pub(crate) fn list_row_counts(&self) -> Vec<u64> {
        let (broadcast, slots) = self.slots.split_last().expect("there is a broadcast slot");
        slots.iter().map(|slot| slot.row_count + broadcast.row_count).collect()
    }

    /// Copies `slice`, and adds what that completes to `sealed`. Returns false if the memory is refused.
    #[must_use]
    #[inline]
    pub(crate) fn try_add(
        &mut self,
        recipients: &Recipients,
        slice: SegmentSlice,
        sealed: &mut Sealed,
    ) -> bool {
        let (length, destination_count) = (slice.bytes.len(), self.slots.len() - 1);
        let (index, reference_count) = match recipients {
            Recipients::One(destination) => (*destination as usize, 1),
            Recipients::All => (destination_count, destination_count),
            Recipients::Some(destinations) => {
                let segment = Segment::try_create(&self.reservation, slice, length, destinations.len());
                return segment
                    .map(|segment| sealed.push((recipients.clone(), vec![Arc::new(segment)])))
                    .is_some();
            }
        };
        if self.slots[index].byte_count as usize + length > self.slots[index].limit_bytes as usize {
            self.seal_full_slot(index, sealed);
        }
        let is_added =
            self.slots[index].open_segment.as_mut().is_some_and(|segment| segment.try_append(slice))
                || self.try_open_segment(index, slice, reference_count);
        self.slots[index].byte_count += if is_added { length as u32 } else { 0 };
        is_added
    }

    pub(crate) fn seal_all(&mut self, sealed: &mut Sealed) {
        rotate_indexes(self.slots.len(), self.seed).for_each(|index| self.seal_slot(index, sealed));
    }

    /// Seals a slot before it is full. The largest frames are exempt, since their messages are few anyway.
    pub(crate) fn seal_early(&mut self, index: usize, sealed: &mut Sealed) {
        let slot = &self.slots[index];
        if self.get_frame_bytes() < MAX_FRAME_BYTES
            && slot.byte_count as usize > self.get_frame_bytes() / EARLY_FRAME_DIVISOR
        {
            self.seal_full_slot(index, sealed);
        }
    }

    /// Seals everything and halves the frame size.
    pub(crate) fn yield_memory(&mut self, sealed: &mut Sealed) {
        self.seal_all(sealed);
        self.halving_count += u32::from(self.get_frame_bytes() / 2 >= MIN_HALVED_FRAME_BYTES);
        self.filled_frame_count = 0;
        self.stagger_limits();
    }

    fn get_frame_bytes(&self) -> usize {
        self.full_frame_bytes >> self.halving_count
    }

    /// Slots fill at equal rates. Staggering their first frames halves the peak memory, and avoids bursts.
    fn stagger_limits(&mut self) {
        let (frame_bytes, slot_count) = (self.get_frame_bytes(), self.slots.len());
        for (index, rank) in rotate_indexes(slot_count, self.seed).zip(1..) {
            self.slots[index].limit_bytes = (frame_bytes * rank / slot_count) as u32;
        }
    }

    fn try_open_segment(&mut self, index: usize, slice: SegmentSlice, reference_count: usize) -> bool {
        // Buffers grow with the slot, and are large enough for several slices like this one.
        let max_bytes = (self.get_frame_bytes() / 4).next_power_of_two().min(MAX_BUFFER_BYTES);
        let (slot, length) = (&mut self.slots[index], slice.bytes.len());
        let preferred_bytes =
            (8 * length).max(2 * slot.byte_count as usize).next_power_of_two().min(max_bytes);
        let capacity =
            if slice.fragment.is_none() && length <= preferred_bytes / 2 { preferred_bytes } else { length };
        let create = |capacity| Segment::try_create(&self.reservation, slice, capacity, reference_count);
        let Some(segment) = create(capacity).or_else(|| create(length)) else { return false };
        self.leased_bytes += segment.lease.get_bytes();
        slot.full_segments.extend(slot.open_segment.replace(segment).map(Arc::new));
        true
    }

    fn seal_full_slot(&mut self, index: usize, sealed: &mut Sealed) {
        self.seal_slot(index, sealed);
        self.filled_frame_count += 1;
        if self.filled_frame_count >= RECOVERY_FRAME_COUNT * self.slots.len() {
            (self.halving_count, self.filled_frame_count) = (self.halving_count.saturating_sub(1), 0);
        }
        self.slots[index].limit_bytes = self.get_frame_bytes() as u32;
    }

    fn seal_slot(&mut self, index: usize, sealed: &mut Sealed) {
        let recipients =
            if index + 1 == self.slots.len() { Recipients::All } else { Recipients::One(index as u32) };
        let slot = &mut self.slots[index];
        let Some(last_segment) = slot.open_segment.take() else { return };
        let mut segments = std::mem::take(&mut slot.full_segments);
        segments.push(Arc::new(last_segment));
        slot.byte_count = 0;
        self.leased_bytes -= segments.iter().map(|segment| segment.lease.get_bytes()).sum::<usize>();
        sealed.push((recipients, segments));
    }
}
