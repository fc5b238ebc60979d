//! `bucket_map` is the coordinators' common [`BucketMap`]. It is only a hint, so the last writer wins.

use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BucketMap, HASH_VERSION};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::BUCKET_MAP_KEY;

#[derive(Serialize, Deserialize)]
struct StoredBucketMap {
    hash_version: u32,
    map: BucketMap,
}

impl Document for StoredBucketMap {
    const KIND: &'static str = "bucket_map";
}

impl Store {
    /// Returns `None` if the map is missing, damaged, or for another hash function.
    pub async fn read_bucket_map(&self) -> Result<Option<BucketMap>> {
        let stored = skip_unreadable(self.read_document::<StoredBucketMap>(BUCKET_MAP_KEY).await)?.flatten();
        Ok(stored.filter(|stored| stored.hash_version == HASH_VERSION).map(|stored| stored.map))
    }

    pub async fn write_bucket_map(&self, map: BucketMap) -> Result<()> {
        self.overwrite_document(BUCKET_MAP_KEY, &StoredBucketMap { hash_version: HASH_VERSION, map }).await
    }
}
