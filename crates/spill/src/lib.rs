//! Checksummed spill extents under a disk quota, and page sequences that move between memory and disk.
//!
//! Spill files are unlinked from the moment that they are created. The kernel therefore frees them when
//! they are closed or the process dies, and a restart finds nothing to clean up.

mod buffers;
mod directory;
mod disk_share;
mod extent;
mod extent_queue;
mod file_system;
mod meter;
mod page_store;
mod read_ahead;
mod run_queue;

pub use buffers::DiskBuffers;
pub use directory::{DISK_OUTAGE_TIMEOUT, SpillConfig, SpillDirectory, SpillSpace, access_spill_directory};
pub use disk_share::{DiskShare, QUERY_QUOTA_DIVISOR, Reclaimable, measure_free_bytes};
pub use extent::Extent;
pub use extent_queue::ExtentQueue;
pub use file_system::find_memory_file_system;
pub use meter::{DiskCounters, DiskMeter};
pub use page_store::{CHUNK_BYTES, Chunk, PageStore};
pub use read_ahead::{ChunkRead, read_ahead};
pub use run_queue::read_run_queue_delay;
