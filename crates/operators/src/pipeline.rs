//! The interface between operators and the worker that runs them.
//!
//! A pipeline is one [`Source`] followed by [`Operator`]s, the last of which emits nothing. The worker runs it
//! on several *lanes* at once. A lane runs in *tasks* of one or more [`Source::step`] calls.
//!
//! - **Memory.** Whatever outlives a `step` or `push` call is reserved, and is revocable. Whatever does not
//!   is scratch, which the worker provides: [`SOURCE_SCRATCH_BYTES`], [`OPERATOR_SCRATCH_BYTES`], and
//!   [`plimsoll_page::OVERSIZE_ROW_COPIES`] times the largest row.
//! - **Progress.** An operator finishes correctly even if every reservation is refused. It then works within
//!   scratch and spills all that it keeps.
//! - **Waiting.** An operator waits only for the disk, and for locks whose holders do the same. It calls
//!   [`Output`] only while holding no lock that another lane may block on. After [`Output::release_cpu`] it may also
//!   wait for a lane that itself waits only for the disk and in [`Output::yield_cpu_without_nesting`].
//! - **Batches** that an operator emits are within the limits of [`plimsoll_page::Batch::split_to_limits`].

use std::sync::Arc;

use plimsoll_page::{Batch, CodedBatch, MAX_BATCH_BYTES};
use plimsoll_protocol::Result;

/// The scratch of one task for its source, including the pages that it reads from disk.
pub const SOURCE_SCRATCH_BYTES: usize = 3 << 20;
/// The further scratch of one task for each operator that keeps or multiplies rows.
pub const OPERATOR_SCRATCH_BYTES: usize = 1 << 20;

/// The scratch in which a revocation copies one batch of an operator's state, and encodes it.
pub const REVOCATION_SCRATCH_BYTES: usize = 2 << 20;

/// Returns what a table whose largest row has `row_bytes` reserves for copying that row into a batch, and then
/// into a page. Whoever spills the table has scratch only for ordinary batches.
pub(crate) fn get_spill_copy_bytes(row_bytes: usize) -> usize {
    2 * row_bytes.saturating_sub(MAX_BATCH_BYTES)
}

/// The remainder of a pipeline, as one lane sees it.
pub trait Output {
    /// Passes a batch on. It may suspend the task, as [`Self::yield_cpu`] does.
    fn emit(&mut self, batch: Batch) -> Result<()>;

    /// Like [`Self::emit`]. The batch has at most [`plimsoll_page::MAX_BATCH_ROWS`] rows, which may all be unselected.
    fn emit_coded(&mut self, batch: CodedBatch) -> Result<()> {
        batch.materialize(&mut |batch| self.emit(batch))
    }

    /// Lets more urgent tasks run, and fails if the query was cancelled.
    /// Loops that emit nothing call it about once a millisecond.
    fn yield_cpu(&mut self) -> Result<()>;

    /// Like [`Self::yield_cpu`], but runs no other task on this thread, since that task might wait for the caller.
    fn yield_cpu_without_nesting(&mut self) -> Result<()> {
        self.yield_cpu()
    }

    /// Lets other tasks use this task's CPU until its next yield. Call it just before waiting for another lane.
    fn release_cpu(&mut self) {}

    /// Returns an index below [`crate::Context::lane_count`] that no concurrent task of this pipeline has.
    fn get_lane(&self) -> usize;

    /// Returns the part of [`crate::Context::condition_scratch_bytes`] that the task has: all that the worker can give.
    fn get_condition_scratch_bytes(&self) -> usize {
        0
    }
}

pub trait Operator: Send + Sync {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()>;

    /// Whether [`Self::push_coded`] is faster than materializing its rows. The operator may get both kinds of batches.
    fn accepts_codes(&self) -> bool {
        false
    }

    /// `batch` has a selected row.
    fn push_coded(&self, batch: CodedBatch, output: &mut dyn Output) -> Result<()> {
        batch.materialize(&mut |batch| self.push(batch, output))
    }

    /// Returns an upper bound on the bytes that the operator adds to a row from its own state.
    fn get_max_row_bytes(&self) -> usize {
        0
    }

    /// Returns an upper bound on the bytes of its input and output rows, if the former have at most `input_bytes`.
    fn bound_row_bytes(&self, input_bytes: usize) -> usize {
        input_bytes + self.get_max_row_bytes()
    }

    /// Returns the scratch that the operator needs beyond what every operator gets.
    fn get_extra_scratch_bytes(&self) -> usize {
        0
    }

    /// Announces that the worker is about to compute the scratch of the next task of `lane`.
    fn prepare_task(&self, _lane: usize) {}

    /// Removes the input rows that the last task of `lane` had too little scratch for. The worker must push them
    /// again, on the same lane and before any other row.
    fn take_deferred_rows(self: Arc<Self>, _lane: usize) -> Option<Arc<dyn Source>> {
        None
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Continue,
    /// This lane has no more work. The source is exhausted once every lane has returned this.
    Finished,
}

pub trait Source: Send + Sync {
    /// Does a small amount of work, typically one chunk of pages. A source whose order matters emits on lane 0.
    fn step(&self, output: &mut dyn Output) -> Result<Step>;

    /// Returns an upper bound on the decoded bytes of one row that the next step handles. A step that finds a larger
    /// row raises the bound and returns, and the next step runs with more scratch.
    fn get_max_row_bytes(&self) -> usize;
}
