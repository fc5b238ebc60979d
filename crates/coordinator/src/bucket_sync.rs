//! Keeps this coordinator's bucket map equal to the one in the store.
//!
//! When its nodes change, a coordinator rebalances the stored map and writes it back. Rebalancing is deterministic, so
//! coordinators that see the same change write the same map. Otherwise the last writer wins, and the others adopt its map.

use std::sync::Weak;
use std::time::Duration;

use plimsoll_protocol::bucket_map::{BucketMap, NodeWeights};
use tokio::time::Instant;

use crate::cluster::Shared;

/// Changes of the nodes within this interval are applied together, which keeps each node's buckets in few ranges.
const CHANGE_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_INTERVAL: Duration = Duration::from_secs(30);

pub async fn synchronize_bucket_map(cluster: Weak<Shared>) {
    // The first queries need the stored map to find the workers' cached rows.
    if let Some(shared) = cluster.upgrade()
        && let Ok(Some(map)) = shared.store.read_bucket_map().await
    {
        shared.update_state(|state, _| state.scheduler.buckets.map = map.into());
    }
    let (mut previous_weights, mut refresh_time) = (NodeWeights::new(), Instant::now());
    loop {
        tokio::time::sleep(CHANGE_INTERVAL).await;
        let Some(shared) = cluster.upgrade() else { return };
        let weights = shared.update_state(|state, _| state.scheduler.buckets.list_weights());
        let has_changed = weights != previous_weights;
        if !weights.is_empty() && (has_changed || Instant::now() >= refresh_time) {
            update_bucket_map(&shared, &weights).await;
            // Another coordinator may have written at the same time.
            refresh_time = Instant::now() + if has_changed { Duration::ZERO } else { REFRESH_INTERVAL };
            previous_weights = weights;
        }
    }
}

/// While the store is unreadable, the coordinator goes on with its own copy.
async fn update_bucket_map(shared: &Shared, weights: &NodeWeights) {
    let stored = shared.store.read_bucket_map().await;
    let get_own_map = || shared.update_state(|state, _| BucketMap::clone(&state.scheduler.buckets.map));
    let mut map = stored.clone().ok().flatten().unwrap_or_else(get_own_map);
    map.rebalance_buckets(weights);
    shared.update_state(|state, _| state.scheduler.buckets.map = map.clone().into());
    let outcome = match stored {
        Ok(stored) if stored.as_ref() != Some(&map) => shared.store.write_bucket_map(map).await,
        other => other.map(drop),
    };
    if let Err(error) = outcome {
        tracing::warn!(%error, "cannot synchronize the bucket map");
    }
}
