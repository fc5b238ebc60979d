//! *Cluster time*: a clock that coordinators share, whatever their machines' clocks say.
//!
//! Each process counts from 0 on its own monotonic clock. Heartbeats carry the count in both directions, and a
//! process that sees a later one jumps to it. Cluster time decides only the order of queries.

use std::time::Duration;

#[derive(Default)]
pub struct ClusterClock {
    /// A local time, and the cluster time at that moment.
    origin: Option<(Duration, Duration)>,
}

impl ClusterClock {
    /// Converts a local time, which may be in the past.
    pub fn convert_time(&self, local_time: Duration) -> Duration {
        self.origin.map_or(Duration::ZERO, |(local, cluster)| (cluster + local_time).saturating_sub(local))
    }

    pub fn observe_time(&mut self, cluster_time: Duration, now: Duration) {
        self.origin = Some((now, cluster_time.max(self.convert_time(now))));
    }
}
