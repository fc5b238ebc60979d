//! The outputs that this worker keeps between the [waves](plimsoll_protocol::retention) of queries.

use std::sync::Arc;

use parking_lot::Mutex;
use plimsoll_operators::retained::RetainedRows;
use plimsoll_protocol::execution::QueryId;
use plimsoll_protocol::retention::{OutputId, StepId, WaveSpec};
use plimsoll_protocol::{Result, error};

struct Entry {
    query_id: QueryId,
    output_id: OutputId,
    /// `None` until the wave has written them.
    rows: Option<Arc<RetainedRows>>,
}

/// Only the coordinator adds entries, so a wave that ends after its release leaves nothing.
#[derive(Default)]
pub struct RetainedOutputs(Mutex<Vec<Entry>>);

impl RetainedOutputs {
    /// Replaces the entries of a query.
    pub fn keep_outputs(&self, query_id: QueryId, output_ids: &[OutputId]) {
        let mut entries = self.0.lock();
        let previous = Vec::from_iter(entries.extract_if(.., |entry| entry.query_id == query_id));
        for &output_id in output_ids {
            let rows = previous
                .iter()
                .find(|entry| entry.output_id == output_id)
                .and_then(|entry| entry.rows.clone());
            entries.push(Entry { query_id, output_id, rows });
        }
    }

    pub(super) fn store_output(&self, wave: &WaveSpec, rows: Arc<RetainedRows>) {
        let is_own =
            |entry: &&mut Entry| (entry.query_id, entry.output_id) == (wave.query_id, wave.output_id);
        if let Some(entry) = self.0.lock().iter_mut().find(is_own) {
            entry.rows = Some(rows);
        }
    }

    pub(super) fn list_outputs(&self, query_id: QueryId, step: StepId) -> Result<Vec<Arc<RetainedRows>>> {
        let entries = self.0.lock();
        let own = entries.iter().filter(|entry| (entry.query_id, entry.output_id.step) == (query_id, step));
        own.map(|entry| {
            entry.rows.clone().ok_or_else(|| error!(Internal, "an output of step {step} is missing"))
        })
        .collect()
    }

    pub(super) fn count_bytes(&self, query_id: QueryId) -> u64 {
        let entries = self.0.lock();
        let own = entries.iter().filter(|entry| entry.query_id == query_id);
        own.flat_map(|entry| &entry.rows).map(|rows| rows.byte_count).sum()
    }
}
