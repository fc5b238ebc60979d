//! One worker's input from an exchange.

use std::ops::Deref;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use plimsoll_memory::{QueryMemory, Revocable};
use plimsoll_protocol::Result;
use plimsoll_protocol::exchange::{SENDER_STATE_BYTES, get_guaranteed_bytes};
use plimsoll_spill::SpillSpace;

use crate::ExchangeId;
use crate::endpoint::{Endpoint, InboxPoll, Status};
use crate::fragments::Assembler;
use crate::reservation::ExchangeReservation;
use crate::segment::{Payload, Segment};
use crate::shared_endpoint::SharedEndpoint;

const _: () = assert!(Endpoint::REQUEST_STATE_BYTES <= SENDER_STATE_BYTES);

/// Dropping it closes the exchange on this worker, and senders discard their pages for it.
pub struct Inbox {
    state: Arc<InboxCore>,
}

struct InboxCore {
    exchange_id: ExchangeId,
    endpoint: Arc<SharedEndpoint>,
    reservation: Arc<ExchangeReservation>,
    status: Arc<Status>,
    space: SpillSpace,
    assembler: Mutex<Assembler>,
}

impl Inbox {
    pub(crate) fn open(
        endpoint: Arc<SharedEndpoint>,
        exchange_id: ExchangeId,
        sender_count: usize,
        memory: &QueryMemory,
        space: &SpillSpace,
    ) -> Result<Self> {
        let bookkeeping_bytes = sender_count * SENDER_STATE_BYTES;
        let reservation = ExchangeReservation::reserve_minimum(
            memory,
            get_guaranteed_bytes(1),
            bookkeeping_bytes,
            endpoint.limits.may_borrow,
        )?;
        let assembler = Mutex::new(Assembler::new(
            ExchangeReservation::reserve_minimum(memory, 0, 0, endpoint.limits.may_borrow)?,
            space.clone(),
        ));
        let status = Arc::new(Status { failure: Default::default(), changed: Arc::default() });
        let class = memory.get_priority().class;
        endpoint.update_state(|endpoint| {
            endpoint.add_inbox(exchange_id, class, status.clone(), reservation.clone())
        })?;
        let state = Arc::new(InboxCore {
            exchange_id,
            endpoint,
            reservation,
            status,
            space: space.clone(),
            assembler,
        });
        memory.register_holder(Arc::downgrade(&state) as Weak<dyn Revocable>);
        Ok(Self { state })
    }

    /// Sets the number of senders that have a route to this worker, this one included. Until then, the inbox's frames
    /// never count as saturating the link.
    pub fn set_channel_count(&self, channel_count: usize) {
        let exchange_id = self.state.exchange_id;
        self.state.endpoint.update_state(|endpoint| endpoint.set_channel_count(exchange_id, channel_count));
    }

    /// Waits until a frame is ready, and returns the least `max_row_bytes` with which [`Self::try_take`] accepts
    /// it: 0, unless it belongs to a row of more than `MAX_PAGE_BYTES`. Returns `None` once the inbox is
    /// complete, every frame has been taken and the row count is verified.
    pub async fn wait_for_frame(&self) -> Result<Option<usize>> {
        let state = &self.state;
        loop {
            let changed = state.status.changed.notified();
            match state.endpoint.update_state(|endpoint| endpoint.poll_inbox(state.exchange_id)) {
                Ok(InboxPoll::Ready(row_bytes)) => return Ok(Some(row_bytes)),
                Ok(InboxPoll::Pending) => changed.await,
                result @ (Ok(InboxPoll::Ended) | Err(_)) => {
                    state.status.changed.notify_waiters();
                    return result.map(|_| None);
                }
            }
        }
    }

    /// Takes a frame, unless none is ready or the next has a row of more than `max_row_bytes`. It may block on
    /// the disk. A spilled frame, or a page reassembled from fragments, occupies the caller's scratch memory.
    pub fn try_take(&self, max_row_bytes: usize) -> Result<Option<Frame>> {
        let state = &self.state;
        state.status.check_failure()?;
        let create_frame =
            |content| Frame { content, endpoint: state.endpoint.clone(), exchange_id: state.exchange_id };
        while let Some(ready) =
            state.endpoint.update_state(|endpoint| endpoint.take_frame(state.exchange_id, max_row_bytes))
        {
            let content = match ready.payload {
                Payload::Resident(segment) => Content::Resident(segment),
                Payload::Spilled(extent) => Content::Reloaded(state.record_failure(extent.read())?),
            };
            let frame = create_frame(content);
            let Some(fragment) = ready.fragment else { return Ok(Some(frame)) };
            let page = state.assembler.lock().add_fragment(ready.sender, fragment, &frame);
            if let Some(page) = state.record_failure(page)? {
                return Ok(Some(create_frame(Content::Assembled(page))));
            }
        }
        Ok(None)
    }

    /// Declares that every sender has finished, having sent `expected_row_count` rows to this inbox in all.
    pub fn complete(&self, expected_row_count: u64) {
        self.state
            .endpoint
            .update_state(|endpoint| endpoint.complete_inbox(self.state.exchange_id, expected_row_count));
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.state.endpoint.update_state(|endpoint| endpoint.remove_inbox(self.state.exchange_id));
    }
}

impl InboxCore {
    fn record_failure<T>(&self, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.status.set_failure(error.clone()))
    }

    fn spill_frames(&self) -> Result<()> {
        self.assembler.try_lock().map_or(Ok(()), |mut assembler| assembler.spill_fragments())?;
        while self.reservation.get_borrowed_bytes() > 0
            && let Some(segment) =
                self.endpoint.update_state(|endpoint| endpoint.find_resident_frame(self.exchange_id))
        {
            let copy = Payload::spill_bytes(&self.space, &segment.bytes)?;
            self.endpoint.update_state(|endpoint| endpoint.replace_frame(self.exchange_id, &segment, copy));
        }
        // The consumer may have dropped a frame while this thread still held its memory.
        self.endpoint.update_state(|endpoint| endpoint.grant_credit(self.exchange_id));
        Ok(())
    }
}

impl Revocable for InboxCore {
    fn get_revocable_bytes(&self) -> usize {
        let fragment_bytes =
            self.assembler.try_lock().map_or(0, |assembler| assembler.reservation.get_leased_bytes());
        self.reservation.get_borrowed_bytes() + fragment_bytes
    }

    fn revoke(&self, _bytes: usize) {
        // The failure is recorded in the status, where the consumer finds it.
        let _ = self.record_failure(self.spill_frames());
    }
}

enum Content {
    Resident(Arc<Segment>),
    Reloaded(Vec<u8>),
    Assembled(Vec<u8>),
}

/// One or more whole pages. Dropping the frame returns its credit.
pub struct Frame {
    content: Content,
    endpoint: Arc<SharedEndpoint>,
    exchange_id: ExchangeId,
}

impl Deref for Frame {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.content {
            Content::Resident(segment) => &segment.bytes,
            Content::Reloaded(bytes) => bytes,
            Content::Assembled(page) => page,
        }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        self.content = Content::Assembled(Vec::new());
        self.endpoint.update_state(|endpoint| endpoint.grant_credit(self.exchange_id));
    }
}
