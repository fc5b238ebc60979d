//! The division of `--memory-budget`. Each use has its own pool, so that none can exhaust another's.

use std::time::Duration;

use bytesize::ByteSize;
use plimsoll_budget::{Pool, Reservation};
use plimsoll_protocol::{Result, bail};
use tokio::time::{Instant, sleep};

use crate::ServiceConfig;
use crate::local::LOCAL_EXECUTOR_BYTES;

/// The least with which the largest row can be delivered.
const MIN_BUDGET: ByteSize = ByteSize::mib(640);
/// The pieces of a file, and the chunks of its upload.
const UPLOAD_BYTES: usize = 40 << 20;
/// What a Parquet encoder needs apart from its footer, unless the rows are very long.
const ROW_GROUP_ENCODER_BYTES: usize = 40 << 20;
const GROWTH_TIMEOUT: Duration = Duration::from_secs(10);
const GROWTH_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The memory for writing one file.
pub struct FileWriterMemory {
    reservation: Reservation,
    byte_count: usize,
}

impl FileWriterMemory {
    /// Grows to cover an encoder of `encoder_bytes`.
    pub async fn cover_encoder(&mut self, encoder_bytes: usize) -> Result<()> {
        self.byte_count = self.byte_count.max(UPLOAD_BYTES + encoder_bytes);
        let deadline = Instant::now() + GROWTH_TIMEOUT;
        loop {
            match self.reservation.resize(self.byte_count) {
                Err(_) if Instant::now() < deadline => sleep(GROWTH_RETRY_INTERVAL).await,
                outcome => return outcome,
            }
        }
    }
}

/// The pools have 24 shares, and queued splits one.
fn compute_share_bytes(budget: ByteSize) -> usize {
    (budget.as_u64() as usize).saturating_sub(LOCAL_EXECUTOR_BYTES) / 25
}

impl ServiceConfig {
    /// Returns the part of `--memory-budget` for the splits that no worker has asked for yet.
    pub fn get_split_queue_bytes(&self) -> usize {
        compute_share_bytes(self.memory_budget)
    }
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
        let share_bytes = compute_share_bytes(budget);
        Ok(Self {
            statements: Pool::new("planning and exports", 13 * share_bytes),
            sessions: Pool::new("messages, prepared statements and cursors", 4 * share_bytes),
            result_parts: Pool::new("result parts", 5 * share_bytes),
            encoded_rows: Pool::new("encoded rows", 2 * share_bytes),
        })
    }

    /// Waits for the memory that the coordinator needs to write a result as a file. It includes the expected
    /// `footer_bytes`, because writers that all had to grow would wait for each other.
    pub async fn reserve_file_writer(&self, footer_bytes: usize) -> Result<FileWriterMemory> {
        // The largest reservation needs an empty pool, but the caller's own statement has a reservation in it.
        let max_bytes = self.statements.get_max_bytes() / 4 * 3;
        let byte_count = (UPLOAD_BYTES + ROW_GROUP_ENCODER_BYTES + footer_bytes).min(max_bytes);
        Ok(FileWriterMemory { reservation: self.statements.reserve(byte_count).await?, byte_count })
    }
}
