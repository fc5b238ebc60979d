//! The spools of an execution's [input and task steps](plimsoll_protocol::steps), which can outlive it.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use plimsoll_memory::QueryMemory;
use plimsoll_operators::spool::Spool;
use plimsoll_protocol::plan::StageId;
use plimsoll_spill::SpillSpace;

/// A spool with spill files of its own, to which it can write until it is dropped.
pub struct RetainedSpool {
    pub rows: Arc<Spool>,
    pub spill_space: SpillSpace,
}

impl Drop for RetainedSpool {
    fn drop(&mut self) {
        self.spill_space.cancel_writes();
    }
}

#[derive(Default)]
pub struct RetainedOutputs {
    /// A task stage has one spool for each execution that has run it.
    spools: Mutex<BTreeMap<StageId, Vec<Arc<RetainedSpool>>>>,
    /// All executions that inherit the spools share its quota.
    pub(super) spill_space: OnceLock<SpillSpace>,
    /// Whether the spools are those of an earlier execution, whose input step is not run again.
    pub(super) is_inherited: bool,
    outlives_execution: AtomicBool,
}

impl RetainedOutputs {
    /// Must precede the end of the execution, if the spools are kept for another.
    pub fn detach_from_execution(&self) {
        self.outlives_execution.store(true, Relaxed);
    }

    /// Returns the outputs with which a new execution starts.
    pub fn create_successor(&self) -> Self {
        Self {
            spools: Mutex::new(self.spools.lock().clone()),
            spill_space: self.spill_space.clone(),
            is_inherited: true,
            outlives_execution: false.into(),
        }
    }

    pub(super) fn add_spool(&self, stage: StageId, spool: RetainedSpool) {
        self.spools.lock().entry(stage).or_default().push(Arc::new(spool));
    }

    pub(super) fn list_spools(&self, stage: StageId) -> Option<Vec<Arc<Spool>>> {
        Some(self.spools.lock().get(&stage)?.iter().map(|spool| spool.rows.clone()).collect())
    }

    pub(super) fn remove_spools(&self, stage: StageId) {
        let spools = self.spools.lock().remove(&stage);
        drop(spools);
    }
}

/// An execution's reference to its outputs. If they outlive it, dropping this leaves only revocable bytes in its account.
pub(super) struct OutputsHandle {
    pub outputs: Arc<RetainedOutputs>,
    pub memory: QueryMemory,
}

impl Drop for OutputsHandle {
    fn drop(&mut self) {
        if self.outputs.outlives_execution.load(Relaxed) {
            self.memory.release_minimum();
        }
    }
}
