//! Lets concurrent statements share the listing of a directory.
//!
//! A statement must see every file that was complete before it arrived, so it uses a listing only if that began later.
//! The age of a listing proves nothing.

use std::sync::Arc;
use std::time::Instant;

use plimsoll_protocol::Result;
use tokio::sync::{Mutex, OnceCell};

use super::contents::Contents;
use crate::weak_map::WeakMap;

/// The length of a table's URL, which decides the partition, and the URL of one of its directories.
pub type ListingKey = (usize, String);

pub struct SharedListing {
    /// No request of the listing began before it.
    start_time: Instant,
    /// `None` if there is no such directory. If the statement that lists it is cancelled, another one takes over.
    pub outcome: OnceCell<Result<Option<Arc<Contents>>>>,
}

/// The latest listing of each directory, for as long as a statement holds it.
#[derive(Default)]
pub struct SharedListings {
    listings: WeakMap<ListingKey, SharedListing>,
    /// By the URL of a table.
    batch_locks: WeakMap<String, Mutex<()>>,
}

impl SharedListings {
    pub(super) fn find_listing(
        &self,
        key: &ListingKey,
        min_start_time: Instant,
    ) -> Option<Arc<SharedListing>> {
        self.listings.get_value(key).filter(|listing| listing.start_time > min_start_time)
    }

    /// Returns a listing that began after `min_start_time`, or else one that has yet to begin.
    pub(super) fn join_listing(&self, key: ListingKey, min_start_time: Instant) -> Arc<SharedListing> {
        let listing = SharedListing { start_time: Instant::now(), outcome: OnceCell::new() };
        self.listings.share_value(key, listing, |listing| listing.start_time > min_start_time)
    }

    pub(super) fn add_listing(
        &self,
        key: ListingKey,
        start_time: Instant,
        contents: Arc<Contents>,
    ) -> Arc<SharedListing> {
        self.listings.share_value(
            key,
            SharedListing { start_time, outcome: Ok(Some(contents)).into() },
            |_| false,
        )
    }

    /// Statements that list a table in batches take turns, so that the next turn serves all that waited for it.
    pub(super) fn get_batch_lock(&self, table_url: &str) -> Arc<Mutex<()>> {
        self.batch_locks.share_value(table_url.into(), Mutex::default(), |_| true)
    }
}
