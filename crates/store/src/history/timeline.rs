//! Where a query's time went. Times are microseconds since its submission, on its coordinator's clock.

use std::cmp::Reverse;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

/// Leaves room for each attempt, one span before each, and those after the last.
const MAX_SPAN_COUNT: usize = 48;
const MAX_STAGE_COUNT: usize = 32;
const MAX_REASON_BYTES: usize = 256;
const MERGED_REASON: &str = "several reasons";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SpanKind {
    Planning,
    Listing,
    Queueing,
    Attempt,
    Publication,
    Verification,
    Delivery,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub kind: SpanKind,
    pub start_us: u64,
    pub end_us: u64,
    /// Why the query was queued, or the failure of which an attempt is the retry.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<String>,
    /// The stages that an attempt started, in index order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stages: Vec<StageSpan>,
}

/// A time is `None` until its event has occurred.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageSpan {
    pub stage: u32,
    pub worker_count: u32,
    pub finished_count: u32,
    pub start_us: u64,
    pub first_split_us: Option<u64>,
    pub first_finish_us: Option<u64>,
    pub median_finish_us: Option<u64>,
    #[serde(default)]
    pub p90_finish_us: Option<u64>,
    pub last_finish_us: Option<u64>,
    pub last_worker: Option<SocketAddr>,
    /// Once a worker has finished, the first few of those that have not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited_workers: Vec<SocketAddr>,
    /// The ranges of buckets that finished workers read in place of their first replicas.
    #[serde(default)]
    pub moved_range_count: u64,
    /// What the finished partitions sent to other workers, as is `sent_frame_count`.
    pub sent_bytes: u64,
    pub sent_frame_count: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// In order, without overlap.
    pub spans: Vec<Span>,
    /// Whether the last span was still in progress at its `end_us`.
    pub is_open: bool,
    pub omitted_stage_count: usize,
}

impl Timeline {
    /// Ends the open span and begins another, unless the two are alike.
    pub fn begin_span(&mut self, kind: SpanKind, mut reason: Option<String>, now_us: u64) {
        reason.iter_mut().for_each(|text| *text = text[..text.floor_char_boundary(MAX_REASON_BYTES)].into());
        self.extend_span(now_us);
        self.spans.pop_if(|span| span.start_us == now_us && span.kind != SpanKind::Attempt);
        if !self.get_open_span().is_some_and(|span| span.kind == kind && span.reason == reason) {
            self.spans.push(Span { kind, start_us: now_us, end_us: now_us, reason, stages: Vec::new() });
        }
        self.is_open = true;
        if self.spans.len() > MAX_SPAN_COUNT {
            self.merge_shortest_waits();
        }
    }

    /// Extends the open span, if there is one.
    pub fn extend_span(&mut self, now_us: u64) {
        self.get_open_span().into_iter().for_each(|span| span.end_us = now_us);
    }

    pub fn end_span(&mut self, now_us: u64) {
        self.extend_span(now_us);
        self.is_open = false;
    }

    /// Gives the open span its `stages`, whose times count from the span's start.
    pub fn set_stages(&mut self, mut stages: Vec<StageSpan>) {
        let Some(span) = self.get_open_span() else { return };
        for stage in &mut stages {
            let StageSpan {
                start_us,
                first_split_us,
                first_finish_us,
                median_finish_us,
                p90_finish_us,
                last_finish_us,
                ..
            } = stage;
            let times = [first_split_us, first_finish_us, median_finish_us, p90_finish_us, last_finish_us];
            times.into_iter().flatten().chain([start_us]).for_each(|time| *time += span.start_us);
        }
        span.stages = stages;
        self.limit_stages(MAX_STAGE_COUNT);
    }

    /// Keeps at most `max_count` stages: those of the latest attempts, and within an attempt the longest.
    pub fn limit_stages(&mut self, mut max_count: usize) {
        for Span { stages, .. } in self.spans.iter_mut().rev() {
            if stages.len() > max_count {
                self.omitted_stage_count += stages.len() - max_count;
                stages
                    .sort_by_key(|stage| Reverse(stage.last_finish_us.unwrap_or(u64::MAX) - stage.start_us));
                *stages = stages[..max_count].to_vec();
                stages.sort_by_key(|stage| stage.stage);
            }
            max_count -= stages.len();
        }
    }

    fn get_open_span(&mut self) -> Option<&mut Span> {
        self.spans.last_mut().filter(|_| self.is_open)
    }

    /// Merges the shortest pair of adjacent closed spans in which the query was waiting for an attempt.
    fn merge_shortest_waits(&mut self) {
        let spans = &mut self.spans;
        let is_wait =
            |span: &Span| matches!(span.kind, SpanKind::Planning | SpanKind::Listing | SpanKind::Queueing);
        let indexes = (0..spans.len() - 2).filter(|&index| spans[index..index + 2].iter().all(is_wait));
        if let Some(index) = indexes.min_by_key(|&index| spans[index + 1].end_us - spans[index].start_us) {
            spans[index].end_us = spans.remove(index + 1).end_us;
            (spans[index].kind, spans[index].reason) = (SpanKind::Queueing, Some(MERGED_REASON.into()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_wait_is_one_span_and_an_empty_one_is_dropped() {
        let mut timeline = Timeline::default();
        for (reason, now_us) in [("limit", 0), ("limit", 5), ("queue", 9), ("memory", 9)] {
            timeline.begin_span(SpanKind::Queueing, Some(reason.into()), now_us);
        }
        timeline.end_span(12);
        let spans = timeline.spans.iter().map(|span| (span.reason.as_deref(), span.start_us, span.end_us));
        assert_eq!(Vec::from_iter(spans), [(Some("limit"), 0, 9), (Some("memory"), 9, 12)]);
    }

    #[test]
    fn the_size_is_bounded_and_attempts_and_long_waits_remain() {
        let (mut timeline, mut now_us) = (Timeline::default(), 1_000_000);
        timeline.begin_span(SpanKind::Queueing, Some("long".into()), 0);
        for _ in 0..16 {
            for index in 0..500 {
                timeline.begin_span(SpanKind::Queueing, Some(index.to_string()), now_us + index);
            }
            timeline.begin_span(SpanKind::Attempt, Some("€".repeat(10_000)), now_us + 500);
            let build_stage =
                |stage: u32| StageSpan { stage, last_finish_us: Some(stage.into()), ..StageSpan::default() };
            timeline.set_stages((0..500).map(build_stage).collect());
            now_us += 1000;
        }
        timeline.end_span(now_us);

        assert!(serde_json::to_string(&timeline).unwrap().len() < 16 << 10);
        assert!(timeline.spans.windows(2).all(|pair| pair[0].end_us == pair[1].start_us));
        assert_eq!(timeline.spans[0].reason.as_deref(), Some("long"));
        assert_eq!(timeline.spans.iter().filter(|span| span.kind == SpanKind::Attempt).count(), 16);
        let stages = &timeline.spans[MAX_SPAN_COUNT - 1].stages;
        assert!(stages.iter().map(|stage| stage.stage).eq(468..500));
        assert_eq!(stages[31].last_finish_us, Some(now_us - 1));
        assert_eq!(timeline.omitted_stage_count, 16 * 500 - 32);
    }
}
