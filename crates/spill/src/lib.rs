//! Checksummed spill extents under a disk quota, and page sequences that move between memory and disk.
//!
//! Spill files are unlinked from the moment that they are created. The kernel therefore frees them when
//! their last extent is dropped or the process dies, and a restart finds nothing to clean up.

mod directory;
mod extent;
mod page_store;
mod run_queue;

pub use directory::{SpillConfig, SpillDirectory, SpillSpace};
pub use extent::{Extent, ExtentBytes};
pub use page_store::{CHUNK_BYTES, Chunk, PageStore};
