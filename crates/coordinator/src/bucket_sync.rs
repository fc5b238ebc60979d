//! Keeps this coordinator's bucket map equal to the latest version in the store.
//!
//! When its nodes change, a coordinator rebalances that version and creates the next. Only one coordinator succeeds, and the
//! others continue from its map.

use std::sync::{Arc, Weak};
use std::time::Duration;

use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BucketMap;
use tokio::time::Instant;

use crate::cluster::Shared;

/// Changes of the nodes within this interval are applied together, which keeps each node's buckets in few ranges.
const CHANGE_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

pub async fn synchronize_bucket_map(cluster: Weak<Shared>, absence_timeout: Duration) {
    // The first queries need the stored map to find the workers' cached rows.
    if let Some(shared) = cluster.upgrade()
        && let Ok((_, Some(map))) = shared.store.read_bucket_map().await
    {
        shared.update_state(|state, _| state.scheduler.buckets.map = map.into());
    }
    let mut refresh_time = Instant::now();
    loop {
        tokio::time::sleep(CHANGE_INTERVAL).await;
        let Some(shared) = cluster.upgrade() else { return };
        let (map, node_ids) = shared.update_state(|state, _| {
            let buckets = &state.scheduler.buckets;
            (buckets.map.clone(), buckets.choose_nodes(&buckets.map, absence_timeout))
        });
        if !node_ids.is_empty() && (node_ids != map.list_nodes() || Instant::now() >= refresh_time) {
            let outcome = update_bucket_map(&shared, map, absence_timeout).await;
            let has_lost_race = outcome
                .inspect_err(|error| tracing::warn!(%error, "cannot synchronize the bucket map"))
                .is_ok_and(|is_current| !is_current);
            refresh_time = Instant::now() + if has_lost_race { Duration::ZERO } else { REFRESH_INTERVAL };
        }
    }
}

/// Returns false if another coordinator has created the next version first. While the store has no readable map, the
/// coordinator goes on with `own_map`.
async fn update_bucket_map(
    shared: &Shared,
    own_map: Arc<BucketMap>,
    absence_timeout: Duration,
) -> Result<bool> {
    let stored = shared.store.read_bucket_map().await;
    let mut map = stored.as_ref().ok().and_then(|(_, map)| map.as_ref()).unwrap_or(&own_map).clone();
    let node_ids =
        shared.update_state(|state, _| state.scheduler.buckets.choose_nodes(&map, absence_timeout));
    map.rebalance_buckets(&node_ids);
    if map != *own_map {
        shared.update_state(|state, _| state.scheduler.buckets.map = map.clone().into());
    }
    match stored? {
        (_, Some(stored_map)) if stored_map == map => Ok(true),
        (version, _) => shared.store.create_bucket_map(version + 1, map).await,
    }
}
