//! The store's own clock: the one that gives objects their modification times.
//!
//! Ages are measured, and history is ordered, by this clock alone, so a process's wall clock decides nothing.

use std::time::{Duration, SystemTime};

use object_store::ObjectStoreExt;
use object_store::path::Path;
use plimsoll_protocol::Result;
use tokio::time::Instant;

use crate::Store;
use crate::objects::layout::PROBE_KEY;

/// Returns whether an object is older than `retention`. Both times must be from the store's clock.
pub(crate) fn is_expired(modified: impl Into<SystemTime>, now: SystemTime, retention: Duration) -> bool {
    now.duration_since(modified.into()).is_ok_and(|age| age >= retention)
}

impl Store {
    /// Returns a lower bound on the store's time: the modification time of a probe that it has just written.
    ///
    /// A full store refuses the probe, and must still expire objects. The last reading is then extrapolated,
    /// or else the time of the existing probe is taken.
    pub(crate) async fn measure_time(&self) -> Result<SystemTime> {
        if !self.is_writable().await
            && let Some(time) = self.extrapolate_time()
        {
            return Ok(time);
        }
        self.read_clock(PROBE_KEY).await
    }

    /// Takes the modification time of the object at `key` for the store's time.
    pub(crate) async fn read_clock(&self, key: &str) -> Result<SystemTime> {
        let object = self.run_request(key, self.objects.head(&Path::from(key))).await?;
        Ok(self.clock_reading.lock().insert((object.last_modified.into(), Instant::now())).0)
    }

    /// Returns the store's time. It makes no request once there is a reading.
    pub async fn estimate_time(&self) -> Result<SystemTime> {
        match self.extrapolate_time() {
            Some(time) => Ok(time),
            None => self.measure_time().await,
        }
    }

    fn extrapolate_time(&self) -> Option<SystemTime> {
        self.clock_reading.lock().map(|(time, read_at)| time + read_at.elapsed())
    }
}
