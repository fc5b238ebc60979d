//! Collects an outbox's pages by destination until they are worth a frame.
//!
//! Frames halve whenever memory is refused or revoked, and double again after a quiet period. Under pressure
//! an outbox therefore sends smaller frames, instead of passing large ones through the disk.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use parking_lot::{Mutex, MutexGuard};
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
const MAX_SHARD_COUNT: usize = 32;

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

/// Consecutive slots under one lock, so that several threads can copy pages at once. It has its own cache line.
#[repr(align(64))]
struct Shard(Mutex<Vec<Slot>>);

pub(crate) struct Staging {
    reservation: Arc<ExchangeReservation>,
    /// One slot for each destination, and a last one for broadcasts.
    shards: Vec<Shard>,
    slot_count: usize,
    /// The logarithm of a shard's slot count.
    shard_shift: u32,
    seed: usize,
    full_frame_bytes: usize,
    halving_count: AtomicU32,
    /// The frames that have filled up since `halving_count` changed.
    filled_frame_count: AtomicUsize,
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
        let slot_count = destination_count + 1;
        let shard_length = slot_count.div_ceil(MAX_SHARD_COUNT).next_power_of_two();
        let create_shard = |start| {
            Shard(Mutex::new((start..slot_count).take(shard_length).map(|_| Slot::default()).collect()))
        };
        let staging = Self {
            reservation,
            shards: (0..slot_count).step_by(shard_length).map(create_shard).collect(),
            slot_count,
            shard_shift: shard_length.ilog2(),
            seed,
            full_frame_bytes: compute_frame_bytes(destination_count, pool_bytes),
            halving_count: AtomicU32::new(0),
            filled_frame_count: AtomicUsize::new(0),
        };
        staging.create_writer().stagger_limits();
        staging
    }

    pub(crate) fn create_writer(&self) -> StagingWriter<'_> {
        StagingWriter { staging: self, locked_shard: None }
    }

    pub(crate) fn get_halving_count(&self) -> u32 {
        self.halving_count.load(Relaxed)
    }

    /// Returns the rows counted for each destination.
    pub(crate) fn list_row_counts(&self) -> Vec<u64> {
        let mut writer = self.create_writer();
        let broadcast_row_count = writer.lock_slot(self.slot_count - 1).row_count;
        (0..self.slot_count - 1)
            .map(|index| writer.lock_slot(index).row_count + broadcast_row_count)
            .collect()
    }

    fn get_frame_bytes(&self) -> usize {
        self.full_frame_bytes >> self.get_halving_count()
    }
}

/// One thread's access to the staging. It holds the lock of at most one shard.
pub(crate) struct StagingWriter<'a> {
    staging: &'a Staging,
    locked_shard: Option<(usize, MutexGuard<'a, Vec<Slot>>)>,
}

impl StagingWriter<'_> {
    #[inline]
    fn lock_slot(&mut self, index: usize) -> &mut Slot {
        let Staging { shards, shard_shift, .. } = self.staging;
        let shard = index >> shard_shift;
        self.locked_shard.take_if(|(locked_shard, _)| *locked_shard != shard);
        &mut self.locked_shard.get_or_insert_with(|| (shard, shards[shard].0.lock())).1
            [index - (shard << shard_shift)]
    }

    pub(crate) fn count_rows(&mut self, recipients: &Recipients, row_count: usize) {
        let index = if let Recipients::One(index) = recipients {
            *index as usize
        } else {
            self.staging.slot_count - 1
        };
        self.lock_slot(index).row_count += row_count as u64;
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
        let (length, destination_count) = (slice.bytes.len(), self.staging.slot_count - 1);
        let (index, reference_count) = match recipients {
            Recipients::One(destination) => (*destination as usize, 1),
            Recipients::All => (destination_count, destination_count),
            Recipients::Some(destinations) => {
                let segment =
                    Segment::try_create(&self.staging.reservation, slice, length, destinations.len());
                return segment
                    .map(|segment| sealed.push((recipients.clone(), vec![Arc::new(segment)])))
                    .is_some();
            }
        };
        let slot = self.lock_slot(index);
        if slot.byte_count as usize + length > slot.limit_bytes as usize {
            self.seal_full_slot(index, sealed);
        }
        let is_added =
            self.lock_slot(index).open_segment.as_mut().is_some_and(|segment| segment.try_append(slice))
                || self.try_open_segment(index, slice, reference_count);
        self.lock_slot(index).byte_count += if is_added { length as u32 } else { 0 };
        is_added
    }

    pub(crate) fn seal_all(&mut self, sealed: &mut Sealed) {
        rotate_indexes(self.staging.slot_count, self.staging.seed)
            .for_each(|index| self.seal_slot(index, sealed));
    }

    /// Seals a slot before it is full. The largest frames are exempt, since their messages are few anyway.
    pub(crate) fn seal_early(&mut self, index: usize, sealed: &mut Sealed) {
        let frame_bytes = self.staging.get_frame_bytes();
        if frame_bytes < MAX_FRAME_BYTES
            && self.lock_slot(index).byte_count as usize > frame_bytes / EARLY_FRAME_DIVISOR
        {
            self.seal_full_slot(index, sealed);
        }
    }

    /// Seals everything and halves the frame size.
    pub(crate) fn yield_memory(&mut self, sealed: &mut Sealed) {
        self.seal_all(sealed);
        let Staging { full_frame_bytes, halving_count, filled_frame_count, .. } = self.staging;
        let max_count = (full_frame_bytes / MIN_HALVED_FRAME_BYTES).ilog2();
        halving_count.store(max_count.min(halving_count.load(Relaxed) + 1), Relaxed);
        filled_frame_count.store(0, Relaxed);
        self.stagger_limits();
    }

    /// Slots fill at equal rates. Staggering their first frames halves the peak memory, and avoids bursts.
    fn stagger_limits(&mut self) {
        let (frame_bytes, slot_count) = (self.staging.get_frame_bytes(), self.staging.slot_count);
        for (index, rank) in rotate_indexes(slot_count, self.staging.seed).zip(1..) {
            self.lock_slot(index).limit_bytes = (frame_bytes * rank / slot_count) as u32;
        }
    }

    fn try_open_segment(&mut self, index: usize, slice: SegmentSlice, reference_count: usize) -> bool {
        // Buffers grow with the slot, and are large enough for several slices like this one.
        let max_bytes = (self.staging.get_frame_bytes() / 4).next_power_of_two().min(MAX_BUFFER_BYTES);
        let (reservation, slot, length) =
            (&self.staging.reservation, self.lock_slot(index), slice.bytes.len());
        let preferred_bytes =
            (8 * length).max(2 * slot.byte_count as usize).next_power_of_two().min(max_bytes);
        let capacity =
            if slice.fragment.is_none() && length <= preferred_bytes / 2 { preferred_bytes } else { length };
        let create = |capacity| Segment::try_create(reservation, slice, capacity, reference_count);
        let Some(segment) = create(capacity).or_else(|| create(length)) else { return false };
        reservation.staged_bytes.fetch_add(segment.lease.get_bytes(), SeqCst);
        slot.full_segments.extend(slot.open_segment.replace(segment).map(Arc::new));
        true
    }

    fn seal_full_slot(&mut self, index: usize, sealed: &mut Sealed) {
        self.seal_slot(index, sealed);
        let Staging { slot_count, halving_count, filled_frame_count, .. } = self.staging;
        if filled_frame_count.fetch_add(1, Relaxed) + 1 >= RECOVERY_FRAME_COUNT * slot_count {
            halving_count.store(halving_count.load(Relaxed).saturating_sub(1), Relaxed);
            filled_frame_count.store(0, Relaxed);
        }
        self.lock_slot(index).limit_bytes = self.staging.get_frame_bytes() as u32;
    }

    fn seal_slot(&mut self, index: usize, sealed: &mut Sealed) {
        let recipients = if index + 1 == self.staging.slot_count {
            Recipients::All
        } else {
            Recipients::One(index as u32)
        };
        let slot = self.lock_slot(index);
        let Some(last_segment) = slot.open_segment.take() else { return };
        let mut segments = std::mem::take(&mut slot.full_segments);
        segments.push(Arc::new(last_segment));
        slot.byte_count = 0;
        let leased_bytes = segments.iter().map(|segment| segment.lease.get_bytes()).sum();
        self.staging.reservation.staged_bytes.fetch_sub(leased_bytes, SeqCst);
        sealed.push((recipients, segments));
    }
}
