//! Each worker's resident memory over the last few minutes.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use plimsoll_coordinator::{WorkerInfo, WorkerState};
use plimsoll_protocol::execution::WorkerId;
use serde::Serialize;

use super::HttpServer;

pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);
const SAMPLE_COUNT: usize = 150;

/// `SAMPLE_COUNT` percentages of the cap, oldest first. `None` is a time when the worker was not connected.
type Samples = VecDeque<Option<u8>>;

fn create_empty_samples() -> Samples {
    vec![None; SAMPLE_COUNT].into()
}

#[derive(Default)]
pub struct MemoryHistory(HashMap<WorkerId, Samples>);

impl MemoryHistory {
    /// Appends one sample for each of `workers`, and forgets all other workers.
    pub fn record_samples(&mut self, workers: &[WorkerInfo]) {
        let mut previous = std::mem::take(&mut self.0);
        for worker in workers {
            let mut samples = previous.remove(&worker.worker_id).unwrap_or_else(create_empty_samples);
            // Rounding up keeps a worker that is past its cap above 100.
            let percent = (worker.rss_bytes * 100).div_ceil(worker.memory_cap_bytes.max(1));
            samples.pop_front();
            samples.push_back((worker.state != WorkerState::Lost).then_some(percent.min(255) as u8));
            self.0.insert(worker.worker_id, samples);
        }
    }
}

#[derive(Serialize)]
pub struct WorkerList {
    sample_count: usize,
    period_seconds: u64,
    workers: Vec<WorkerEntry>,
}

#[derive(Serialize)]
struct WorkerEntry {
    #[serde(flatten)]
    info: WorkerInfo,
    rss_percents: Samples,
}

pub async fn list_workers(State(server): State<Arc<HttpServer>>) -> Json<WorkerList> {
    let mut workers = server.service.get_cluster().list_workers();
    workers.sort_by_key(|worker| worker.address);
    let history = server.memory_history.lock();
    let build_entry = |info: WorkerInfo| {
        let rss_percents = history.0.get(&info.worker_id).cloned().unwrap_or_else(create_empty_samples);
        WorkerEntry { info, rss_percents }
    };
    Json(WorkerList {
        sample_count: SAMPLE_COUNT,
        period_seconds: SAMPLE_INTERVAL.as_secs() * SAMPLE_COUNT as u64,
        workers: workers.into_iter().map(build_entry).collect(),
    })
}
