//! Reports how far the nodes of the running stages are.

use std::sync::{Arc, Weak};

use plimsoll_operators::Context;
use plimsoll_protocol::metrics::NodeProgress;

#[derive(Default)]
pub struct ProgressReporter {
    /// In the order of the stage's metrics. They are dropped when the stage ends.
    contexts: Vec<Weak<Context>>,
    reported: Vec<NodeProgress>,
}

impl ProgressReporter {
    pub fn new(contexts: &[&Arc<Context>]) -> Self {
        Self {
            contexts: contexts.iter().copied().map(Arc::downgrade).collect(),
            reported: vec![NodeProgress::default(); contexts.len()],
        }
    }

    /// Returns `None` unless the stage is running, and has advanced since the last call.
    pub fn take_update(&mut self) -> Option<Vec<NodeProgress>> {
        let nodes = self.contexts.iter().map(|context| Some(context.upgrade()?.get_progress()));
        let nodes = nodes.collect::<Option<Vec<_>>>().filter(|nodes| *nodes != self.reported)?;
        self.reported.clone_from(&nodes);
        Some(nodes)
    }
}
