//! Reads a sequence of chunks ahead of its consumer.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow_schema::DataType;
use plimsoll_memory::{QueryMemory, Usage};
use plimsoll_page::{Batch, decode_batches};
use plimsoll_protocol::Result;

use crate::Chunk;
use crate::extent::PendingRead;

const READ_AHEAD_COUNT: usize = 3;

/// A chunk that may already be on its way from the disk.
pub struct ChunkRead {
    chunk: Arc<Chunk>,
    pending: Option<PendingRead>,
}

impl ChunkRead {
    /// Like [`Chunk::decode`].
    pub fn decode(self, types: &[DataType], mut visit: impl FnMut(Batch) -> Result<()>) -> Result<()> {
        self.read(|pages| decode_batches(types, pages).try_for_each(|batch| visit(batch?)))
    }

    /// Like [`Chunk::read`].
    pub fn read(self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let Some(pending) = self.pending else { return self.chunk.read(visit) };
        let (pages, _reservation) = pending.wait()?;
        visit(&pages)
    }
}

/// Starts to read the next few chunks before it returns one, as far as `memory` has room for them.
/// Each chunk comes with a value of the caller's.
pub fn read_ahead<T>(
    chunks: impl Iterator<Item = Result<(Arc<Chunk>, T)>>,
    memory: &QueryMemory,
) -> impl Iterator<Item = Result<(ChunkRead, T)>> {
    let start_read = |(chunk, value): (Arc<Chunk>, T)| {
        let pending = chunk
            .get_extent()
            .and_then(|extent| extent.try_start_read(memory.create_reservation(Usage::Stream)));
        (ChunkRead { chunk, pending }, value)
    };
    let (mut reads, mut started) = (chunks.fuse().map(move |chunk| chunk.map(start_read)), VecDeque::new());
    std::iter::from_fn(move || {
        started.extend(reads.by_ref().take(READ_AHEAD_COUNT + 1 - started.len()));
        started.pop_front()
    })
}
