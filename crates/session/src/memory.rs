//! The division of `--memory-budget`. Each use has its own pool, so that none can exhaust another's.

use bytesize::ByteSize;
use plimsoll_budget::{Pool, Reservation};
use plimsoll_protocol::{Result, bail};

use crate::local::LOCAL_EXECUTOR_BYTES;

/// The least with which the largest row can be delivered.
const MIN_BUDGET: ByteSize = ByteSize::mib(640);
/// An encoded Parquet row group, and the chunks of its upload.
const UPLOAD_BYTES: usize = 40 << 20;
/// What a Parquet encoder needs, unless the rows are very wide or long, or the file is very large.
const MIN_ENCODER_BYTES: usize = 40 << 20;

/// Returns the memory for writing a file with an encoder of `encoder_bytes`.
pub fn compute_file_writer_bytes(encoder_bytes: usize) -> usize {
    UPLOAD_BYTES + encoder_bytes.max(MIN_ENCODER_BYTES)
}

pub struct MemoryPools {
    /// Parsing, planning and exports.
    pub statements: Pool,
    /// Incoming messages, prepared statements, portals, cursors and results that are not saved.
    pub sessions: Pool,
    pub result_parts: Pool,
    pub encoded_rows: Pool,
}

impl MemoryPools {
    pub fn new(budget: ByteSize) -> Result<Self> {
        if budget < MIN_BUDGET {
            bail!(InvalidArgument, "--memory-budget must be at least {MIN_BUDGET}");
        }
        let share_bytes = (budget.as_u64() as usize - LOCAL_EXECUTOR_BYTES) / 25;
        Ok(Self {
            statements: Pool::new("planning and exports", 13 * share_bytes),
            sessions: Pool::new("messages, prepared statements and cursors", 4 * share_bytes),
            result_parts: Pool::new("result parts", 6 * share_bytes),
            encoded_rows: Pool::new("encoded rows", 2 * share_bytes),
        })
    }

    /// Waits for the memory that the coordinator needs to write a result as a file.
    pub async fn reserve_file_writer(&self) -> Result<Reservation> {
        self.statements.reserve(compute_file_writer_bytes(0)).await
    }
}
