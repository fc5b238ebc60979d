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
//!   [`Output`] only while holding no lock that another lane may block on.
//! - **Batches** that an operator emits are within the limits of [`plimsoll_page::Batch::split_to_limits`].

use plimsoll_page::Batch;
use plimsoll_protocol::Result;

/// The scratch of one task for its source, including the pages that it reads from disk.
pub const SOURCE_SCRATCH_BYTES: usize = 3 << 20;
/// The further scratch of one task for each operator that keeps or multiplies rows.
pub const OPERATOR_SCRATCH_BYTES: usize = 1 << 20;

/// The remainder of a pipeline, as one lane sees it.
pub trait Output {
    /// Passes a batch on. It may suspend the task, as [`Self::yield_cpu`] does.
    fn emit(&mut self, batch: Batch) -> Result<()>;

    /// Lets more urgent tasks run, and fails if the query was cancelled.
    /// Loops that emit nothing call it about once a millisecond.
    fn yield_cpu(&mut self) -> Result<()>;

    /// Returns an index below [`crate::Context::lane_count`] that no concurrent task of this pipeline has.
    fn get_lane(&self) -> usize;
}

pub trait Operator: Send + Sync {
    fn push(&self, batch: Batch, output: &mut dyn Output) -> Result<()>;

    /// Returns an upper bound on the bytes that the operator adds to a row from its own state.
    fn get_max_row_bytes(&self) -> usize {
        0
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
