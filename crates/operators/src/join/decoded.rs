//! Keeps a small build input as batches, so that it becomes one table without being partitioned or packed into pages.
//!
//! If the input outgrows that, or its memory is refused or revoked, the batches go to the pages after all.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::BooleanArray;
use parking_lot::Mutex;
use plimsoll_memory::{Reservation, Revocable, get_allocation_bytes};
use plimsoll_page::format::MAX_PAGE_BYTES;
use plimsoll_page::{Batch, get_decoded_width};
use plimsoll_protocol::Result;

use super::HashJoin;
use super::plan::{BUILD, Side};
use crate::Context;

/// The most bytes of batches for one lane. Each further lane, which idles while the table is built, lowers that.
const MAX_BYTES: usize = 16 << 20;
const IDLE_LANE_WEIGHT: usize = 3;
/// The batches also take at most this fraction of the pool.
const POOL_DIVISOR: usize = 10;

pub struct DecodedBatches {
    pub batches: Vec<Batch>,
    pub string_bytes: usize,
    reservation: Reservation,
}

pub struct DecodedInput {
    /// `None` once rows go to the pages. It is locked while they move there, so no other append is concurrent with that.
    pub state: Mutex<Option<DecodedBatches>>,
    pub max_bytes: usize,
    reserved_bytes: AtomicUsize,
    /// Of all batches that were ever kept.
    row_count: AtomicUsize,
}

impl DecodedInput {
    pub fn new(context: &Context, side: &Side, estimated_row_count: u64) -> Self {
        let max_bytes = (MAX_BYTES / (1 + IDLE_LANE_WEIGHT * (context.lane_count - 1)))
            .min(context.memory.get_pool_capacity_bytes() / POOL_DIVISOR);
        let row_bytes = side.types.iter().map(get_decoded_width).sum::<usize>().max(1);
        let state = (estimated_row_count <= (max_bytes / row_bytes) as u64).then(|| DecodedBatches {
            batches: Vec::new(),
            string_bytes: 0,
            reservation: context.reservation.create_sibling(),
        });
        Self { state: Mutex::new(state), max_bytes, reserved_bytes: 0.into(), row_count: 0.into() }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count.load(Relaxed)
    }

    /// `state` is the locked [`Self::state`].
    pub fn take_batches(&self, state: &mut Option<DecodedBatches>) -> Option<DecodedBatches> {
        self.reserved_bytes.store(0, Relaxed);
        state.take()
    }
}

impl HashJoin {
    /// Returns false if the stored rows of `batch` must go to the pages. All earlier rows are then there.
    pub(super) fn try_keep_decoded(&self, batch: &Batch) -> Result<bool> {
        let (input, state) = (&self.decoded, &mut *self.decoded.state.lock());
        let Some(kept) = state else { return Ok(false) };
        let batch = match self.plan.sides[BUILD].get_key_validity(batch) {
            None => batch.clone(),
            Some(_) if self.plan.emits_unmatched_rows(BUILD) => {
                return self.pack_decoded(state).map(|()| false);
            }
            Some(validity) => batch.filter_rows(&BooleanArray::new(validity.into_inner(), None))?,
        };
        // A row counts as at least its hash, so that rows without columns are limited too.
        let bytes =
            batch.measure_heap_bytes(get_allocation_bytes).max(8 * batch.row_count) + 4 * size_of::<Batch>();
        if kept.reservation.get_bytes() + bytes > input.max_bytes
            || batch.bound_row_bytes() > MAX_PAGE_BYTES
            || !kept.reservation.try_grow_revoking(bytes)
        {
            return self.pack_decoded(state).map(|()| false);
        }
        self.build_pages.include_bounds(&batch);
        input.reserved_bytes.fetch_add(bytes, Relaxed);
        input.row_count.fetch_add(batch.row_count, Relaxed);
        kept.string_bytes += batch.get_decoded_bytes() - batch.row_count * batch.get_fixed_row_bytes();
        kept.batches.push(batch);
        Ok(true)
    }

    /// Moves the batches of the locked `state` to the pages.
    pub(super) fn pack_decoded(&self, state: &mut Option<DecodedBatches>) -> Result<()> {
        let Some(mut kept) = self.decoded.take_batches(state) else { return Ok(()) };
        for batch in std::mem::take(&mut kept.batches) {
            let bytes = batch.measure_heap_bytes(get_allocation_bytes);
            self.append_build_rows(batch)?;
            kept.reservation.shrink_to(kept.reservation.get_bytes() - bytes);
        }
        Ok(())
    }
}

impl Revocable for HashJoin {
    fn get_revocable_bytes(&self) -> usize {
        self.decoded.reserved_bytes.load(Relaxed)
    }

    fn revoke(&self, _bytes: usize) {
        if let Some(mut state) = self.decoded.state.try_lock() {
            self.context.move_revoked_rows(|| self.pack_decoded(&mut state));
        }
    }
}
