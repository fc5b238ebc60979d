//! `bucket_maps/VERSION` is the coordinators' common [`BucketMap`]. Each version is created once, and the highest counts.

use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BucketMap, HASH_VERSION};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::objects::document::{Document, skip_unreadable};
use crate::objects::layout::BUCKET_MAP_PREFIX;

#[derive(Serialize, Deserialize)]
struct StoredBucketMap {
    hash_version: u32,
    map: BucketMap,
}

impl Document for StoredBucketMap {
    const KIND: &'static str = "bucket_map";
}

fn build_key(version: u64) -> String {
    format!("{BUCKET_MAP_PREFIX}/{version:020}")
}

impl Store {
    /// Returns the latest version, or 0, and its map unless that is damaged or for another hash function.
    pub async fn read_bucket_map(&self) -> Result<(u64, Option<BucketMap>)> {
        let mut missing_version = 0;
        // The creator of the next version may delete the listed one.
        while let Some(version) =
            self.list_bucket_map_versions().await?.max().filter(|version| *version != missing_version)
        {
            match skip_unreadable(self.read_document::<StoredBucketMap>(&build_key(version)).await)? {
                Some(None) => missing_version = version,
                stored => {
                    let stored = stored.flatten().filter(|stored| stored.hash_version == HASH_VERSION);
                    return Ok((version, stored.map(|stored| stored.map)));
                }
            }
        }
        Ok((missing_version, None))
    }

    /// Deletes all versions but this one and its predecessor. Returns false if `version` or a later one already exists.
    pub async fn create_bucket_map(&self, version: u64, map: BucketMap) -> Result<bool> {
        let content = StoredBucketMap { hash_version: HASH_VERSION, map }.encode()?;
        let is_created = self.put_new(&build_key(version), content).await?;
        let versions = Vec::from_iter(self.list_bucket_map_versions().await?);
        for &old_version in versions.iter().filter(|other| **other < version.saturating_sub(1)) {
            self.delete_object(&build_key(old_version)).await?;
        }
        Ok(is_created && versions.iter().all(|other| *other <= version))
    }

    async fn list_bucket_map_versions(&self) -> Result<impl Iterator<Item = u64>> {
        let objects = self.list_objects(BUCKET_MAP_PREFIX).await?.into_iter();
        Ok(objects.filter_map(|object| object.location.filename()?.parse().ok()))
    }
}
