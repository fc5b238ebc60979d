//! Finds all workers that are cut off from the others, after one link has failed.
//!
//! An attempt reveals only the links that it has used by then, and not which end is faulty. So every worker dials the
//! same few *targets*. A target that most workers reach is *connected*, and a worker that reaches none of those is *isolated*.

use std::collections::BTreeMap;
use std::time::Duration;

use plimsoll_protocol::control::{ConnectionId, CoordinatorMessage};
use plimsoll_protocol::execution::WorkerId;

use super::Effect;
use super::health::WorkerHealth;
use super::heartbeat::MIN_SILENCE_TIMEOUT;
use super::membership::Membership;

const TARGET_COUNT: usize = 5;
/// It allows for two lost SYN packets.
const MIN_DIAL_TIMEOUT: Duration = Duration::from_millis(3500);

#[derive(Default)]
pub struct ConnectivityCheck {
    probe_id: u64,
    /// No further check starts before it, and later answers do not count.
    deadline: Duration,
    /// The targets that each worker has reached, once it has answered. It is empty between checks.
    answers: BTreeMap<ConnectionId, Option<Vec<WorkerId>>>,
}

impl ConnectivityCheck {
    /// Returns the request to all healthy workers, unless a check is in progress or no majority is possible.
    pub fn start_check(
        &mut self,
        membership: &Membership,
        health: &WorkerHealth,
        now: Duration,
    ) -> Option<Effect> {
        let healthy = membership.iterate_members().filter(|(_, member)| member.is_healthy());
        let connections = Vec::from_iter(healthy.map(|(connection, _)| connection));
        if now < self.deadline || !self.answers.is_empty() || connections.len() <= 2 {
            return None;
        }
        let timeout = health.delays.compute_silence_timeout(MIN_DIAL_TIMEOUT);
        *self = Self {
            probe_id: self.probe_id + 1,
            deadline: now + timeout + MIN_SILENCE_TIMEOUT,
            answers: connections.iter().map(|connection| (*connection, None)).collect(),
        };
        // Worker ids are random, so the targets follow no rack, and differ in each check.
        let mut targets = health.list_reliable(membership, None, |_| true);
        targets
            .sort_by_key(|target| membership[*target].get_id().0.rotate_left(8 * (self.probe_id % 8) as u32));
        let peers =
            targets.iter().take(TARGET_COUNT).map(|target| membership.get_peer(*target).clone()).collect();
        Some(Effect::Send(
            connections,
            CoordinatorMessage::ProbePeers { probe_id: self.probe_id, peers, timeout },
        ))
    }

    pub fn record_answer(&mut self, connection: ConnectionId, probe_id: u64, reached_ids: Vec<WorkerId>) {
        if let Some(answer) = self.answers.get_mut(&connection).filter(|_| probe_id == self.probe_id) {
            *answer = Some(reached_ids);
        }
    }

    /// Returns the isolated workers once, when all have answered or the deadline has passed.
    pub fn take_isolated_workers(&mut self, now: Duration) -> Vec<ConnectionId> {
        if now < self.deadline && self.answers.values().any(Option::is_none) {
            return Vec::new();
        }
        let answers = std::mem::take(&mut self.answers);
        let mut reach_counts = BTreeMap::<WorkerId, usize>::new();
        answers.values().flatten().flatten().for_each(|id| *reach_counts.entry(*id).or_default() += 1);
        let answer_count = answers.values().flatten().count();
        reach_counts.retain(|_, count| 2 * *count > answer_count);
        let is_isolated = |reached_ids: &Vec<WorkerId>| {
            !reach_counts.is_empty() && !reached_ids.iter().any(|id| reach_counts.contains_key(id))
        };
        let isolated = answers.into_iter().filter(|(_, answer)| answer.as_ref().is_some_and(is_isolated));
        isolated.map(|(connection, _)| connection).collect()
    }
}
