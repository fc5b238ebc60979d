//! Reads splits on a worker.
#![allow(unused_variables)]

use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::scan::{ScanSpec, Split};

use crate::Storage;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScanOutcome {
    Finished,
    /// The scan holds nothing, and continues when it is called with this much scratch.
    NeedsScratch(usize),
}

#[derive(Clone, Debug, Default)]
pub struct SplitProgress {}

pub struct Scanner {}

impl Scanner {
    pub fn new(spec: &ScanSpec, storage: Storage) -> Result<Self> {
        todo!()
    }

    pub fn estimate_scratch_bytes(&self, split: &Split) -> usize {
        todo!()
    }

    pub fn read_split(
        &self,
        split: &Split,
        progress: &mut SplitProgress,
        scratch_bytes: usize,
        emit: &mut dyn FnMut(Batch) -> Result<()>,
    ) -> Result<ScanOutcome> {
        todo!()
    }
}
