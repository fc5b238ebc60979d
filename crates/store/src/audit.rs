//! The segments of the audit log. A key is `audit/HOUR/FIRST-LAST-ID.jsonl.zst`, with the times of the segment's records.

use std::future::ready;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use plimsoll_protocol::Result;

use crate::Store;
use crate::history::keys::convert_to_microseconds;
use crate::objects::READ_CONCURRENCY;
use crate::objects::clock::is_expired;
use crate::objects::layout::AUDIT_PREFIX;

const MICROSECONDS_PER_HOUR: u64 = 3_600_000_000;

#[derive(Clone)]
pub struct AuditSegment {
    pub key: String,
    pub content: Bytes,
}

impl AuditSegment {
    /// All records of one segment must have the same hour. Times are microseconds since the Unix epoch.
    pub fn compute_hour(time: u64) -> u64 {
        time / MICROSECONDS_PER_HOUR
    }

    pub fn new(times: RangeInclusive<u64>, content: Bytes) -> Self {
        let ((first, last), id) = (times.into_inner(), rand::random::<u32>());
        let hour = Self::compute_hour(first);
        Self { key: format!("{AUDIT_PREFIX}/{hour}/{first}-{last}-{id:08x}.jsonl.zst"), content }
    }
}

/// Returns `None` unless `key` ends in the name of a segment.
pub(crate) fn parse_times(key: &str) -> Option<(u64, u64)> {
    let mut fields = key.rsplit('/').next()?.strip_suffix(".jsonl.zst")?.split('-');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

impl Store {
    /// It may be repeated after a failure.
    pub async fn write_audit_segment(&self, AuditSegment { key, content }: AuditSegment) -> Result<()> {
        self.overwrite_object(&key, content).await
    }

    /// Returns the segments of all coordinators that may have a record within `times`.
    pub async fn read_audit_segments(
        &self,
        times: RangeInclusive<u64>,
    ) -> Result<BoxStream<'_, Result<AuditSegment>>> {
        let ((start, end), mut hours) = (times.into_inner(), self.list_audit_hours().await?);
        hours.retain(|hour| {
            (AuditSegment::compute_hour(start)..=AuditSegment::compute_hour(end)).contains(hour)
        });
        let list_keys = move |hour| async move {
            let prefix = format!("{AUDIT_PREFIX}/{hour}");
            let paths = self.stream_objects(&prefix, None).map_ok(|object| object.location);
            let mut paths: Vec<_> = paths.try_collect().await?;
            paths.retain(|path| {
                parse_times(path.as_ref()).is_some_and(|(first, last)| first <= end && start <= last)
            });
            paths.sort_unstable();
            Result::<_>::Ok(stream::iter(paths).map(|path| Ok(String::from(path))).boxed())
        };
        let read_segment = move |key: String| async move {
            Ok(self.read_object(&key).await?.map(|content| AuditSegment { key, content }))
        };
        let segments = stream::iter(hours).then(list_keys).try_flatten().map_ok(read_segment);
        Ok(segments.try_buffered(READ_CONCURRENCY).try_filter_map(|segment| ready(Ok(segment))).boxed())
    }

    pub async fn expire_audit_segments(&self, retention: Duration) -> Result<()> {
        let now = self.estimate_time().await?;
        let last_time =
            convert_to_microseconds(now).saturating_sub(retention.as_micros().try_into().unwrap_or(u64::MAX));
        for hour in self.list_audit_hours().await? {
            if hour > AuditSegment::compute_hour(last_time) {
                break;
            }
            let prefix = format!("{AUDIT_PREFIX}/{hour}");
            let objects = self.stream_objects(&prefix, None);
            let expired =
                objects.try_filter(|object| ready(is_expired(object.last_modified, now, retention)));
            self.delete_objects(&prefix, expired.boxed()).await?;
            if let Some(root) = &self.directory {
                self.delete_staging_files(&prefix, now, retention).await?;
                // It fails while the hour still has a segment.
                _ = self.run_request(&prefix, tokio::fs::remove_dir(root.join(&prefix))).await;
            }
        }
        Ok(())
    }

    async fn list_audit_hours(&self) -> Result<Vec<u64>> {
        self.check_attached().await?;
        let prefix = Path::from(AUDIT_PREFIX);
        let listing = self.run_request(AUDIT_PREFIX, self.objects.list_with_delimiter(Some(&prefix))).await?;
        let mut hours =
            Vec::from_iter(listing.common_prefixes.iter().filter_map(|path| path.filename()?.parse().ok()));
        hours.sort_unstable();
        Ok(hours)
    }
}
