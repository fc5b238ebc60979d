//! One worker's output to an exchange.
//!
//! Compute threads copy pages into [`Staging`], and sealed segments move to the endpoint's channel queues. What
//! memory cannot hold goes to the [`Overflow`], from which a background task reloads it as the queues drain.
//! Every unsent page is at all times in leased memory, in the overflow, or in a `push` that has not returned.
//!
//! Lock order: staging, then the endpoint. No lock is held during disk I/O.

use std::collections::HashMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_memory::{QueryMemory, Revocable};
use plimsoll_page::{EncodedPages, Pages};
use plimsoll_protocol::exchange::{DESTINATION_STATE_BYTES, MAX_FRAME_BYTES, get_guaranteed_bytes};
use plimsoll_protocol::execution::{Peer, Traffic};
use plimsoll_protocol::{Result, bail};
use plimsoll_spill::SpillSpace;
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

use crate::ExchangeId;
use crate::endpoint::{Endpoint, StagedPages, Status};
use crate::overflow::Overflow;
use crate::reservation::ExchangeReservation;
use crate::segment::{Segment, SegmentSlice};
use crate::shared_endpoint::SharedEndpoint;
use crate::staging::{Recipients, Sealed, Staging, StagingWriter, rotate_indexes};
use crate::wire::ChannelId;

/// The sealed bytes above which an outbox is congested halve along with the frame size, down to this.
const MIN_BACKLOG_BYTES: usize = 64 << 10;
/// Staged pages are first sealed once no frame has filled up for this long, plus `LINGER_PER_DESTINATION`.
const LINGER: Duration = Duration::from_millis(50);
const LINGER_PER_DESTINATION: Duration = Duration::from_millis(2);
const _: () = assert!(Endpoint::CHANNEL_STATE_BYTES + Staging::SLOT_BYTES <= DESTINATION_STATE_BYTES);

/// Returns the backlog at which producers resume. They then have room for many frames, and are seldom woken.
fn get_resume_bytes(limit_bytes: usize) -> usize {
    limit_bytes - (limit_bytes / 4).min(8 * MAX_FRAME_BYTES)
}

/// Dropping it discards whatever has not been shipped.
pub struct Outbox {
    pub(crate) state: Arc<OutboxCore>,
    pub(crate) background_task: Option<AbortOnDropHandle<()>>,
}

pub(crate) struct OutboxCore {
    exchange_id: ExchangeId,
    endpoint: Arc<SharedEndpoint>,
    reservation: Arc<ExchangeReservation>,
    pub(crate) status: Arc<Status>,
    staging: Staging,
    overflow: Overflow,
    destination_count: usize,
    next_page_id: AtomicU64,
    has_sealed_recently: AtomicBool,
    /// Set if the last reload ran out of memory, in which case the next waits for the backlog to drain.
    was_reload_refused: AtomicBool,
    /// They wake the background task when the staging or the overflow stops being empty.
    has_staged: Notify,
    has_spilled: Notify,
    partial_frames_enabled: Notify,
}

/// The minimum of an outbox whose destinations are not known yet.
pub struct OutboxReservation {
    reservation: Arc<ExchangeReservation>,
    memory: QueryMemory,
}

impl OutboxReservation {
    pub(crate) fn new(
        endpoint: &SharedEndpoint,
        max_destination_count: usize,
        memory: &QueryMemory,
    ) -> Result<Self> {
        let reservation = ExchangeReservation::reserve_minimum(
            memory,
            get_guaranteed_bytes(max_destination_count),
            max_destination_count * DESTINATION_STATE_BYTES,
            endpoint.limits.may_borrow,
        )?;
        Ok(Self { reservation, memory: memory.clone() })
    }
}

impl Outbox {
    pub(crate) fn open(
        endpoint: Arc<SharedEndpoint>,
        exchange_id: ExchangeId,
        destinations: &[Peer],
        OutboxReservation { reservation, memory }: OutboxReservation,
        space: &SpillSpace,
    ) -> Result<Self> {
        let count = destinations.len();
        reservation.wakeup_backlog_bytes.store(get_resume_bytes(endpoint.limits.window_bytes), SeqCst);
        let status = Arc::new(Status { failure: Default::default(), changed: reservation.changed.clone() });
        let class = memory.get_priority().class;
        endpoint
            .update_state(|endpoint| endpoint.add_outbox(exchange_id, destinations, class, status.clone()))?;
        let state = Arc::new(OutboxCore {
            exchange_id,
            staging: Staging::new(
                reservation.clone(),
                count,
                memory.get_pool_capacity_bytes(),
                endpoint.worker_id.0 as usize,
            ),
            endpoint,
            reservation,
            status,
            overflow: Overflow::new(space.clone()),
            destination_count: count,
            next_page_id: AtomicU64::new(0),
            has_sealed_recently: AtomicBool::new(false),
            was_reload_refused: AtomicBool::new(false),
            has_staged: Notify::new(),
            has_spilled: Notify::new(),
            partial_frames_enabled: Notify::new(),
        });
        let staged_pages = Arc::downgrade(&state);
        state.endpoint.update_state(|endpoint| endpoint.enable_piggybacking(exchange_id, staged_pages));
        memory.register_holder(Arc::downgrade(&state) as Weak<dyn Revocable>);
        Ok(Self { state, background_task: None })
    }

    /// Lets a slow producer's rows leave before their frames are full, which costs a message for each destination.
    /// Otherwise they wait for more rows, for a shortage of memory, or for [`Self::finish`].
    pub fn enable_partial_frames(&self) {
        self.state.partial_frames_enabled.notify_one();
    }

    /// Sends partition `i` of `pages` to destination `i`. It never waits for the network, but writes to disk if
    /// memory is refused.
    pub fn push(&self, pages: &EncodedPages) -> Result<()> {
        let (partition_count, destination_count) =
            (pages.get_partition_count(), self.state.destination_count);
        if partition_count != destination_count {
            bail!(Internal, "pushed {partition_count} partitions to {destination_count} destinations");
        }
        let partitions = 0..partition_count;
        self.state
            .add_pages(partitions.map(|index| (Recipients::One(index as u32), pages.get_partition(index))))
    }

    /// Like [`Self::push`], but sends `pages` to one destination.
    pub fn send(&self, destination: usize, pages: Pages) -> Result<()> {
        assert!(destination < self.state.destination_count, "destination {destination} is out of range");
        self.state.add_pages([(Recipients::One(destination as u32), pages)].into_iter())
    }

    /// Like [`Self::push`], but sends `pages` to every destination, storing them once.
    pub fn broadcast(&self, pages: Pages) -> Result<()> {
        self.state.add_pages([(Recipients::All, pages)].into_iter())
    }

    /// Returns whether the producer should call [`Self::wait_until_ready`] before it pushes more.
    pub fn is_congested(&self) -> bool {
        let state = &self.state;
        state.reservation.get_backlog_bytes() > state.get_backlog_limit_bytes()
            || !state.overflow.is_empty()
            || state.status.failure.get().is_some()
    }

    pub async fn wait_until_ready(&self) -> Result<()> {
        if !self.is_congested() {
            return Ok(());
        }
        let state = &self.state;
        let has_room =
            || state.reservation.get_backlog_bytes() <= get_resume_bytes(state.get_backlog_limit_bytes());
        state.wait_until(|| has_room() && state.overflow.is_empty()).await
    }

    /// Waits until everything is shipped or discarded, and returns the rows pushed for each destination.
    /// No push may overlap or follow it.
    pub async fn finish(&self) -> Result<Vec<u64>> {
        let state = &self.state;
        state.seal_all();
        state.wait_until(|| state.is_drained()).await?;
        Ok(state.staging.list_row_counts())
    }

    /// Fails if the outbox has, as when a destination is unreachable. A producer without rows would not notice that.
    pub fn check_failure(&self) -> Result<()> {
        self.state.status.check_failure()
    }

    /// Returns what has been sent to other workers so far.
    pub fn get_traffic(&self) -> Traffic {
        self.state.endpoint.update_state(|endpoint| endpoint.get_traffic(self.state.exchange_id))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.state.endpoint.update_state(|endpoint| endpoint.remove_outbox(self.state.exchange_id));
        self.state.seal_all();
    }
}

impl OutboxCore {
    fn get_backlog_limit_bytes(&self) -> usize {
        (self.endpoint.limits.window_bytes >> self.staging.get_halving_count()).max(MIN_BACKLOG_BYTES)
    }

    fn is_drained(&self) -> bool {
        self.overflow.is_empty_while(|| self.reservation.get_leased_bytes() == 0)
    }

    async fn wait_until(&self, condition: impl Fn() -> bool) -> Result<()> {
        loop {
            let changed = self.status.changed.notified();
            // A failure is recorded before its segments are discarded, so it is read after the condition.
            let is_met = condition();
            self.status.check_failure()?;
            if is_met {
                return Ok(());
            }
            changed.await;
        }
    }

    fn add_pages<'a>(&self, partitions: impl Iterator<Item = (Recipients, Pages<'a>)>) -> Result<()> {
        self.status.check_failure()?;
        let mut refused = Vec::new();
        self.update_staging(|staging, sealed| {
            partitions.into_iter().try_for_each(|(recipients, pages)| {
                staging.count_rows(&recipients, pages.row_count);
                let create_page_id = || self.next_page_id.fetch_add(1, SeqCst);
                SegmentSlice::split_pages(pages, create_page_id, |slice| {
                    if !refused.is_empty() || !staging.try_add(&recipients, slice, sealed) {
                        refused.push((recipients.clone(), slice));
                    }
                })
            })
        })?;
        if refused.is_empty() {
            return Ok(());
        }
        // Other holders spill only for an outbox that its receivers keep up with.
        let refused_bytes = refused.iter().map(|(_, slice)| slice.bytes.len()).sum::<usize>();
        let has_room = self.reservation.get_backlog_bytes() + refused_bytes
            <= self.endpoint.limits.window_bytes
            && self.overflow.is_empty()
            && self.reservation.revoke_others(refused_bytes.max(MAX_FRAME_BYTES));
        self.update_staging(|staging, sealed| {
            refused.retain(|(recipients, slice)| !(has_room && staging.try_add(recipients, *slice, sealed)));
            if !refused.is_empty() {
                staging.yield_memory(sealed);
            }
        });
        self.spill_records(refused.iter().map(|(recipients, slice)| (recipients, *slice)))
    }

    /// Runs `update` on the staging, and queues what it seals.
    fn update_staging<T>(&self, update: impl FnOnce(&mut StagingWriter, &mut Sealed) -> T) -> T {
        let mut sealed = Sealed::new();
        let result = update(&mut self.staging.create_writer(), &mut sealed);
        if self.reservation.staged_bytes.load(SeqCst) > 0 {
            self.has_staged.notify_one();
        }
        // Between its lease and its staging, a waiter counts a new segment as backlog.
        self.reservation.wake_waiters();
        if !sealed.is_empty() {
            self.has_sealed_recently.store(true, SeqCst);
            self.endpoint.update_state(|endpoint| self.enqueue_segments(endpoint, sealed));
        }
        result
    }

    fn enqueue_segments(&self, endpoint: &mut Endpoint, sealed: Sealed) {
        for (recipients, segments) in sealed {
            let enqueue = |destination| {
                let channel_id = ChannelId { exchange_id: self.exchange_id, destination };
                endpoint.enqueue_segments(channel_id, segments.iter().cloned());
            };
            match recipients {
                Recipients::One(destination) => [destination].into_iter().for_each(enqueue),
                Recipients::All => rotate_indexes(self.destination_count, self.endpoint.worker_id.0 as usize)
                    .map(|index| index as u32)
                    .for_each(enqueue),
                Recipients::Some(destinations) => destinations.into_iter().for_each(enqueue),
            }
        }
    }

    fn seal_all(&self) {
        self.update_staging(|staging, sealed| staging.seal_all(sealed));
    }

    /// Pages that were taken out of the queues are lost if the write fails, so that fails the outbox.
    fn spill_records<'a>(
        &self,
        records: impl Iterator<Item = (&'a Recipients, SegmentSlice<'a>)>,
    ) -> Result<()> {
        let result = self.overflow.append_records(records);
        self.has_spilled.notify_one();
        result.inspect_err(|error| self.status.set_failure(error.clone()))
    }

    /// Waits until [`Self::reload_extent`] has something to read, and room for it.
    pub(crate) async fn wait_for_reload(&self) -> Result<()> {
        while self.overflow.is_empty() {
            self.has_spilled.notified().await;
        }
        let was_refused = self.was_reload_refused.load(SeqCst);
        self.wait_until(|| {
            self.reservation.get_backlog_bytes()
                <= if was_refused { 0 } else { self.get_backlog_limit_bytes() / 2 }
        })
        .await
    }

    /// Moves the oldest extent back to the queues, as far as memory allows. It blocks on the disk.
    pub(crate) fn reload_extent(&self) {
        let result = self.overflow.reload_extent(|recipients, slice| {
            self.update_staging(|staging, sealed| staging.try_add(recipients, slice, sealed))
        });
        match result {
            Ok(is_complete) => self.was_reload_refused.store(!is_complete, SeqCst),
            Err(error) => self.status.set_failure(error),
        }
        if self.was_reload_refused.load(SeqCst) || self.overflow.is_empty() {
            self.seal_all();
        }
        self.status.changed.notify_waiters();
    }

    /// Seals staged pages when the producer is too slow to fill a frame. It never returns.
    ///
    /// Sealing empties every slot, after which none fills up for long. The period therefore doubles each time.
    /// A page waits at most about as long as the outbox has been in use, and a steady producer gets full frames.
    pub(crate) async fn seal_lingering_pages(&self) {
        self.partial_frames_enabled.notified().await;
        let mut period = LINGER + LINGER_PER_DESTINATION * self.destination_count as u32;
        loop {
            while self.reservation.staged_bytes.load(SeqCst) == 0 {
                self.has_staged.notified().await;
            }
            self.has_sealed_recently.store(false, SeqCst);
            tokio::time::sleep(period).await;
            if !self.has_sealed_recently.load(SeqCst) {
                self.seal_all();
                period *= 2;
            }
        }
    }
}

impl StagedPages for OutboxCore {
    fn seal_early(&self, destination: u32) {
        self.update_staging(|staging, sealed| staging.seal_early(destination as usize, sealed));
    }
}

impl Revocable for OutboxCore {
    fn get_revocable_bytes(&self) -> usize {
        self.reservation.get_borrowed_bytes()
    }

    /// Spills the whole backlog.
    fn revoke(&self, _bytes: usize) {
        let mut sealed = Sealed::new();
        self.update_staging(|staging, _| staging.yield_memory(&mut sealed));

        // A broadcast segment is in several queues, and is written once.
        let mut indexes = HashMap::new();
        let mut queued: Vec<(Vec<u32>, Arc<Segment>)> = Vec::new();
        for (destination, queue) in
            self.endpoint.update_state(|endpoint| endpoint.retract_segments(self.exchange_id))
        {
            for segment in queue {
                let index = *indexes.entry(Arc::as_ptr(&segment)).or_insert_with(|| {
                    queued.push((Vec::new(), segment));
                    queued.len() - 1
                });
                queued[index].0.push(destination);
            }
        }
        sealed.extend(queued.into_iter().map(|(destinations, segment)| match destinations[..] {
            [destination] => (Recipients::One(destination), vec![segment]),
            _ => (Recipients::Some(destinations), vec![segment]),
        }));
        let records = sealed.iter().flat_map(|(recipients, segments)| {
            segments.iter().map(move |segment| (recipients, segment.get_slice()))
        });
        // The failure is recorded in the status, where the producer finds it.
        let _ = self.spill_records(records);
    }
}
