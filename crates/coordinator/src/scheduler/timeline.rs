//! The scheduler's part of each query's timeline: its phases, and the times of each execution's stages.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use plimsoll_protocol::execution::{Peer, QueryId, Traffic};
use plimsoll_protocol::plan::StageId;
use plimsoll_store::{SpanKind, StageSpan};

use super::query::Phase;
use super::{Effect, Scheduler};

#[derive(Debug)]
pub enum TimelineEvent {
    SpanBegan { kind: SpanKind, reason: Option<String> },
    AttemptEnded(Vec<StageSpan>),
}

impl Scheduler {
    /// Returns the started stages of a running query, with times since the start of its execution.
    pub fn list_stages(&self, query_id: QueryId) -> Option<Vec<StageSpan>> {
        let (unit, member_index) = self.find_unit(self.queries.get(&query_id)?);
        let Phase::Running(execution) = &unit.phase else { return None };
        let stages = execution.driver.recorder.stages.iter();
        let own = stages.filter(|(stage, _)| execution.driver.get_members(**stage) >> member_index & 1 == 1);
        Some(own.map(|(_, span)| span.clone()).collect())
    }

    pub(super) fn set_phase(&mut self, query_id: QueryId, phase: Phase) {
        self.report_attempt_end(query_id);
        self.leave_group(query_id);
        self.record_phase(query_id, phase);
    }

    /// Like [`Self::set_phase`], for a query that is not running, and stays in its group if it has one.
    pub(super) fn record_phase(&mut self, query_id: QueryId, phase: Phase) {
        self.queries.get_mut(&query_id).expect("a query with a phase exists").phase = phase;
        let query = &self.queries[&query_id];
        let (kind, reason) = match query.phase {
            Phase::Planning { .. } => (SpanKind::Planning, None),
            Phase::Running(_) | Phase::Grouped { is_running: true, .. } => {
                (SpanKind::Attempt, query.statistics.retry_reason.clone())
            }
            _ => (SpanKind::Queueing, self.describe_wait(query)),
        };
        self.effects.push(Effect::Record(query_id, TimelineEvent::SpanBegan { kind, reason }));
    }

    /// Does nothing unless the query is running.
    pub(super) fn report_attempt_end(&mut self, query_id: QueryId) {
        let event = self.list_stages(query_id).map(TimelineEvent::AttemptEnded);
        self.effects.extend(event.map(|event| Effect::Record(query_id, event)));
    }

    /// Sets the phase of a query that is in the queue, unless its reason for waiting is unchanged.
    pub(super) fn set_queued_phase(&mut self, query_id: QueryId) {
        let query = &self.queries[&query_id];
        let is_limited = self.queue.find_reached_limit(&query.submission.user_name).is_some();
        if !matches!(query.phase, Phase::Queued { is_at_user_limit } if is_at_user_limit == is_limited) {
            self.set_phase(query_id, Phase::Queued { is_at_user_limit: is_limited });
        }
    }

    pub(super) fn refresh_queued_phases(&mut self) {
        for query_id in self.find_queries(|query| matches!(query.phase, Phase::Queued { .. })) {
            self.set_queued_phase(query_id);
        }
    }
}

/// The stages that one execution has started.
pub struct StageRecorder {
    started_at: Duration,
    /// By partition.
    addresses: Vec<SocketAddr>,
    stages: BTreeMap<StageId, StageSpan>,
}

impl StageRecorder {
    pub fn new(peers: &[Peer], now: Duration) -> Self {
        let addresses = peers.iter().map(|peer| peer.exchange_address).collect();
        Self { started_at: now, addresses, stages: BTreeMap::new() }
    }

    pub fn get_start_time(&self) -> Duration {
        self.started_at
    }

    pub fn record_start(&mut self, stage: StageId, worker_count: u32, now: Duration) {
        let start_us = self.convert_time(now);
        self.stages
            .insert(stage, StageSpan { stage: stage.0, worker_count, start_us, ..StageSpan::default() });
    }

    pub fn record_split(&mut self, stage: StageId, now: Duration) {
        let now_us = self.convert_time(now);
        self.stages.entry(stage).and_modify(|span| _ = span.first_split_us.get_or_insert(now_us));
    }

    pub fn record_finish(&mut self, stage: StageId, partition: u32, traffic: Traffic, now: Duration) {
        let now_us = self.convert_time(now);
        let Some(span) = self.stages.get_mut(&stage) else { return };
        span.finished_count += 1;
        span.sent_bytes += traffic.byte_count;
        span.sent_frame_count += traffic.frame_count;
        span.first_finish_us.get_or_insert(now_us);
        if span.finished_count == span.worker_count.div_ceil(2) {
            span.median_finish_us = Some(now_us);
        }
        if span.finished_count == span.worker_count {
            (span.last_finish_us, span.last_worker) =
                (Some(now_us), Some(self.addresses[partition as usize]));
        }
    }

    fn convert_time(&self, now: Duration) -> u64 {
        (now - self.started_at).as_micros() as u64
    }
}

#[cfg(test)]
mod tests {
    use plimsoll_protocol::execution::WorkerId;

    use super::*;

    #[test]
    fn a_stage_has_its_first_median_and_last_finish() {
        let build_peer =
            |port| Peer { worker_id: WorkerId(0), exchange_address: ([127, 0, 0, 1], port).into() };
        let peers = [1, 2, 3, 4, 5].map(build_peer);
        let get_time = |offset_us: u64| Duration::from_micros(1000 + offset_us);
        let mut recorder = StageRecorder::new(&peers, get_time(0));
        recorder.record_start(StageId(7), 5, get_time(1));
        [2, 3].into_iter().for_each(|offset_us| recorder.record_split(StageId(7), get_time(offset_us)));
        for (partition, offset_us) in [(4, 10), (0, 20), (3, 30), (2, 40), (1, 900)] {
            recorder.record_finish(
                StageId(7),
                partition,
                Traffic { byte_count: 100, frame_count: 2 },
                get_time(offset_us),
            );
        }
        let expected = StageSpan {
            stage: 7,
            worker_count: 5,
            finished_count: 5,
            start_us: 1,
            first_split_us: Some(2),
            first_finish_us: Some(10),
            median_finish_us: Some(30),
            last_finish_us: Some(900),
            last_worker: Some(peers[1].exchange_address),
            sent_bytes: 500,
            sent_frame_count: 10,
        };
        assert_eq!(recorder.stages[&StageId(7)], expected);
    }
}
