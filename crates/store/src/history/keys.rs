//! Finds the newest or the oldest segments of the history without listing the others.
//!
//! A segment's key is `history/TIME-ID`, where `TIME` is 20 digits of microseconds. A bucket lists from any key
//! onward, so its newest keys are found by bisection. A directory is listed whole or not at all, so there the first
//! digits of `TIME`, its *period*, name a subdirectory. Either kind of store reads both forms.

use std::future::ready;
use std::time::{Duration, SystemTime};

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::ObjectMeta;
use object_store::path::Path;
use plimsoll_protocol::Result;

use crate::Store;
use crate::objects::layout::{HISTORY_PREFIX, is_store_key};

/// The most keys that S3 returns for one request.
pub(crate) const LISTING_PAGE_LENGTH: usize = 1000;
const TIME_DIGIT_COUNT: usize = 20;
/// A period is 1,000 seconds.
const PERIOD_DIGIT_COUNT: usize = 11;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HistorySegment {
    pub time: u64,
    pub key: String,
}

/// A part of a bucket's history that is yet to be returned.
enum KeyRange {
    Listed(Vec<Path>),
    Unlisted { offset: Option<Path>, end_time: u64 },
}

pub(crate) fn convert_to_microseconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// Returns `None` for any other key, such as that of a staging file.
fn parse_segment(key: &str) -> Option<HistorySegment> {
    let (time, _) = key.strip_prefix(HISTORY_PREFIX)?.split_once('-')?;
    is_store_key(key).then_some(HistorySegment { time: time.replace('/', "").parse().ok()?, key: key.into() })
}

/// Returns a path between the keys of the segments before `time`, and those of the others.
fn build_bound(time: u64) -> Path {
    format!("{HISTORY_PREFIX}/{time:0TIME_DIGIT_COUNT$}").into()
}

fn is_period(name: &str) -> bool {
    name.len() == PERIOD_DIGIT_COUNT && name.parse::<u64>().is_ok()
}

impl Store {
    pub(crate) fn create_segment_key(&self, time: u64) -> String {
        let mut name = format!("{time:0TIME_DIGIT_COUNT$}-{:08x}", rand::random::<u32>());
        if self.directory.is_some() {
            name.insert(PERIOD_DIGIT_COUNT, '/');
        }
        format!("{HISTORY_PREFIX}/{name}")
    }

    /// Returns the segments before `end_time`, newest first.
    pub(crate) async fn stream_newest_segments(
        &self,
        end_time: u64,
    ) -> Result<BoxStream<'_, Result<HistorySegment>>> {
        let groups = if self.directory.is_some() {
            let mut periods = self.list_periods().await?;
            periods.retain(|names| build_bound(end_time).filename() > Some(&names[0]));
            stream::iter(periods.into_iter().rev()).then(|names| self.list_period_segments(names)).boxed()
        } else {
            let ranges = vec![KeyRange::Unlisted { offset: None, end_time }];
            let take_group = move |mut ranges| async move {
                Ok(self.pop_newest_segments(&mut ranges).await?.map(|segments| (segments, ranges)))
            };
            stream::try_unfold(ranges, take_group).boxed()
        };
        let segments = groups.map_ok(|group| stream::iter(group.into_iter().rev().map(Ok))).try_flatten();
        Ok(segments.try_filter(move |segment| ready(segment.time < end_time)).boxed())
    }

    /// Returns the objects of all segments, oldest first.
    pub(crate) async fn stream_oldest_segments(&self) -> Result<BoxStream<'_, Result<ObjectMeta>>> {
        if self.directory.is_none() {
            return Ok(self.stream_objects(HISTORY_PREFIX, None));
        }
        let groups = stream::iter(self.list_periods().await?).then(|names| self.list_period_segments(names));
        let segments = groups.map_ok(|group| stream::iter(group.into_iter().map(Ok))).try_flatten();
        Ok(segments
            .try_filter_map(move |segment| async move { self.read_metadata(&segment.key).await })
            .boxed())
    }

    /// Removes the subdirectories of the oldest periods, until one still has a segment.
    pub(crate) async fn delete_empty_periods(&self, now: SystemTime, retention: Duration) -> Result<()> {
        let Some(root) = &self.directory else { return Ok(()) };
        for name in self.list_names(HISTORY_PREFIX).await?.into_iter().filter(|name| is_period(name)) {
            let prefix = format!("{HISTORY_PREFIX}/{name}");
            self.delete_staging_files(&prefix, now, retention).await?;
            if self.run_request(&prefix, tokio::fs::remove_dir(root.join(&prefix))).await.is_err() {
                break;
            }
        }
        Ok(())
    }

    /// Removes at most a page of the last keys from `ranges`, which is in key order, and returns them in order.
    async fn pop_newest_segments(&self, ranges: &mut Vec<KeyRange>) -> Result<Option<Vec<HistorySegment>>> {
        loop {
            let (offset, end_time) = match ranges.pop() {
                None => return Ok(None),
                Some(KeyRange::Listed(keys)) => {
                    return Ok(Some(keys.iter().filter_map(|key| parse_segment(key.as_ref())).collect()));
                }
                Some(KeyRange::Unlisted { offset, end_time }) => (offset, end_time),
            };
            let end = build_bound(end_time);
            let page = self.stream_objects(HISTORY_PREFIX, offset.as_ref()).take(LISTING_PAGE_LENGTH);
            let keys = page.map_ok(|object| object.location).try_take_while(|key| ready(Ok(*key < end)));
            let keys: Vec<_> = keys.try_collect().await?;
            let last_key = keys.get(LISTING_PAGE_LENGTH - 1).cloned();
            ranges.push(KeyRange::Listed(keys));
            let Some(mut offset) = last_key else { continue };
            let last_time = parse_segment(offset.as_ref()).map_or(0, |segment| segment.time);
            // The present only guides the search. Keys after it are found too.
            let now = convert_to_microseconds(self.estimate_time().await?);
            let pivot =
                if end_time == u64::MAX && last_time < now { now } else { last_time.midpoint(end_time) };
            if pivot < end_time && offset < build_bound(pivot) {
                ranges.push(KeyRange::Unlisted { offset: Some(offset), end_time: pivot });
                offset = build_bound(pivot);
            }
            ranges.push(KeyRange::Unlisted { offset: Some(offset), end_time });
        }
    }

    /// Returns the names in a directory store's `history/`, grouped by period, oldest first.
    async fn list_periods(&self) -> Result<Vec<Vec<String>>> {
        let names = self.list_names(HISTORY_PREFIX).await?;
        let periods =
            names.chunk_by(|left, right| left.get(..PERIOD_DIGIT_COUNT) == right.get(..PERIOD_DIGIT_COUNT));
        Ok(periods.map(<[_]>::to_vec).collect())
    }

    /// Returns the segments of one group of [`Self::list_periods`], oldest first.
    async fn list_period_segments(&self, names: Vec<String>) -> Result<Vec<HistorySegment>> {
        let mut segments = Vec::new();
        for name in names {
            let key = format!("{HISTORY_PREFIX}/{name}");
            if is_period(&name) {
                let nested_names = self.list_names(&key).await?;
                segments
                    .extend(nested_names.iter().filter_map(|name| parse_segment(&format!("{key}/{name}"))));
            } else {
                segments.extend(parse_segment(&key));
            }
        }
        segments.sort_unstable();
        Ok(segments)
    }
}
