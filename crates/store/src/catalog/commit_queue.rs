//! Orders the catalog transactions that keep losing their version to others, so that a slow one cannot starve.
//!
//! Such a transaction writes a ticket, and every transaction defers to the tickets before its own. The queue decides only
//! who tries next, so a ticket that is lost or ignored does no harm. Those of one process first take turns in memory.

use std::pin::pin;
use std::time::{Duration, SystemTime};

use plimsoll_protocol::Result;
use tokio::sync::MutexGuard;
use tokio::time::{Instant, sleep, timeout};

use crate::Store;
use crate::objects::Marker;
use crate::objects::layout::COMMIT_QUEUE_PREFIX;

/// A transaction takes a ticket after losing this many rounds, or when it finds others.
const MAX_UNQUEUED_ROUND_COUNT: usize = 2;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// A ticket that is not renewed for this long is that of a lost coordinator.
const TICKET_TIMEOUT: Duration = Duration::from_secs(15);
/// A transaction stops waiting for those of its own process if no version appears for this long.
const LOCAL_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The wait for each ticket ahead.
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Dropping it deletes its ticket.
pub(crate) struct QueuePosition<'a> {
    store: &'a Store,
    _local_turn: Option<MutexGuard<'a, ()>>,
    round_count: usize,
    ticket_key: Option<String>,
    written_at: Option<Instant>,
}

impl<'a> QueuePosition<'a> {
    pub async fn wait_for_local_turn(store: &'a Store) -> Self {
        let mut locking = pin!(store.commit_lock.lock());
        let local_turn = loop {
            let version = store.get_cached_catalog().version;
            let guard = timeout(LOCAL_STALL_TIMEOUT, &mut locking).await.ok();
            if guard.is_some() || store.get_cached_catalog().version == version {
                break guard;
            }
        };
        Self { store, _local_turn: local_turn, round_count: 0, ticket_key: None, written_at: None }
    }

    pub async fn count_predecessors(&self) -> Result<u32> {
        let mut count = 0;
        for ticket in self.store.list_objects(COMMIT_QUEUE_PREFIX).await? {
            let key = ticket.location.as_ref();
            if self.ticket_key.as_deref().is_some_and(|own_key| own_key <= key) {
                continue;
            }
            let age =
                self.store.estimate_time().await?.duration_since(SystemTime::from(ticket.last_modified));
            // A ticket is in the future if the store's clock was set back.
            if age.unwrap_or_else(|lead| lead.duration()) < TICKET_TIMEOUT {
                count += 1;
            } else {
                self.store.delete_object(key).await?;
            }
        }
        Ok(count)
    }

    /// Records that a round on catalog `version` has not committed.
    pub async fn wait_for_retry(&mut self, version: u64, predecessor_count: u32) {
        self.round_count += 1;
        let is_queued = self.round_count >= MAX_UNQUEUED_ROUND_COUNT || predecessor_count > 0;
        if is_queued && self.written_at.is_none_or(|time| time.elapsed() >= RENEWAL_INTERVAL) {
            let key = self.ticket_key.get_or_insert_with(|| {
                format!("{COMMIT_QUEUE_PREFIX}/{version:020}-{:016x}", rand::random::<u64>())
            });
            let (store, key) = (self.store, &*key);
            if let Err(error) = store
                .await_reply_or_effect(store.overwrite_document(key, &Marker {}), || store.has_object(key))
                .await
            {
                tracing::warn!("cannot queue a catalog transaction: {error}");
            }
            self.written_at = Some(Instant::now());
        }
        sleep(MAX_POLL_INTERVAL.min(POLL_INTERVAL * predecessor_count)).await;
    }
}

impl Drop for QueuePosition<'_> {
    fn drop(&mut self) {
        if let Some(key) = self.ticket_key.take() {
            let store = self.store.clone();
            // If this fails, the ticket times out.
            tokio::spawn(async move { store.delete_object(&key).await });
        }
    }
}
