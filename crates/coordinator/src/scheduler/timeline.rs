//! The scheduler's part of each query's timeline: its phases, and the times of each execution's stages.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use plimsoll_protocol::execution::{Peer, Traffic};
use plimsoll_protocol::plan::StageId;
use plimsoll_store::{SpanKind, StageSpan};

const MAX_AWAITED_WORKER_COUNT: usize = 4;

#[derive(Debug)]
pub enum TimelineEvent {
    SpanBegan { kind: SpanKind, reason: Option<String> },
    AttemptEnded(Vec<StageSpan>),
}

/// The stages that one execution has started.
pub struct StageRecorder {
    started_at: Duration,
    /// By partition.
    addresses: Vec<SocketAddr>,
    pub stages: BTreeMap<StageId, StageSpan>,
    unfinished_partitions: BTreeMap<StageId, Vec<u32>>,
}

impl StageRecorder {
    pub fn new(peers: &[Peer], now: Duration) -> Self {
        let addresses = peers.iter().map(|peer| peer.exchange_address).collect();
        Self { started_at: now, addresses, stages: BTreeMap::new(), unfinished_partitions: BTreeMap::new() }
    }

    pub fn get_start_time(&self) -> Duration {
        self.started_at
    }

    pub fn record_start(&mut self, stage: StageId, partitions: Vec<u32>, now: Duration) {
        let (start_us, worker_count) = (self.convert_time(now), partitions.len() as u32);
        self.unfinished_partitions.insert(stage, partitions);
        self.stages
            .insert(stage, StageSpan { stage: stage.0, worker_count, start_us, ..StageSpan::default() });
    }

    pub fn record_split(&mut self, stage: StageId, now: Duration) {
        let now_us = self.convert_time(now);
        self.stages.entry(stage).and_modify(|span| _ = span.first_split_us.get_or_insert(now_us));
    }

    pub fn record_finish(
        &mut self,
        stage: StageId,
        partition: u32,
        traffic: Traffic,
        moved_range_count: u64,
        now: Duration,
    ) {
        let now_us = self.convert_time(now);
        let Some(span) = self.stages.get_mut(&stage) else { return };
        span.finished_count += 1;
        span.sent_bytes += traffic.byte_count;
        span.sent_frame_count += traffic.frame_count;
        span.moved_range_count += moved_range_count;
        let unfinished = self.unfinished_partitions.entry(stage).or_default();
        unfinished.retain(|other| *other != partition);
        let awaited = unfinished.iter().take(MAX_AWAITED_WORKER_COUNT);
        span.awaited_workers = awaited.map(|&partition| self.addresses[partition as usize]).collect();
        span.first_finish_us.get_or_insert(now_us);
        if span.finished_count == span.worker_count.div_ceil(2) {
            span.median_finish_us = Some(now_us);
        }
        if span.finished_count == (9 * span.worker_count).div_ceil(10) {
            span.p90_finish_us = Some(now_us);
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
        recorder.record_start(StageId(7), (0..5).collect(), get_time(1));
        [2, 3].into_iter().for_each(|offset_us| recorder.record_split(StageId(7), get_time(offset_us)));
        for (partition, offset_us) in [(4, 10), (0, 20), (3, 30), (2, 40), (1, 900)] {
            recorder.record_finish(
                StageId(7),
                partition,
                Traffic { byte_count: 100, frame_count: 2 },
                3,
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
            p90_finish_us: Some(900),
            moved_range_count: 15,
            awaited_workers: Vec::new(),
            last_finish_us: Some(900),
            last_worker: Some(peers[1].exchange_address),
            sent_bytes: 500,
            sent_frame_count: 10,
        };
        assert_eq!(recorder.stages[&StageId(7)], expected);
    }

    #[test]
    fn an_unfinished_stage_names_the_workers_that_it_waits_for() {
        let build_peer =
            |port| Peer { worker_id: WorkerId(0), exchange_address: ([127, 0, 0, 1], port).into() };
        let peers = Vec::from_iter((0..30).map(build_peer));
        let mut recorder = StageRecorder::new(&peers, Duration::ZERO);
        recorder.record_start(StageId(0), (10..30).collect(), Duration::ZERO);
        for partition in 12..30 {
            let now = Duration::from_micros(partition.into());
            recorder.record_finish(StageId(0), partition, Traffic::default(), 0, now);
        }
        let span = &recorder.stages[&StageId(0)];
        assert_eq!(
            (span.median_finish_us, span.p90_finish_us, span.last_finish_us),
            (Some(21), Some(29), None)
        );
        assert_eq!(span.awaited_workers, [10, 11].map(|index| peers[index].exchange_address));
    }
}
