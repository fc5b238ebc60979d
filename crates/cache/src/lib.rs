//! A worker's partition cache: shuffled rows on its disk, by bucket and column.
//!
//! One fill leaves one immutable file, a [holding](plimsoll_protocol::cache::piece::Holding). A [`CacheWriter`] sorts
//! and publishes it, the [`PartitionCache`] lists, reports and evicts it, and a [`CacheReader`] combines the columns and
//! buckets of several. A [`transfer`] creates a holding from those of other workers.
//!
//! The cache is never needed. Each of its own errors is a failure of [`Resource::Cache`], after which the query is retried.

mod cache;
mod catalog;
mod coding;
mod disk;
mod file;
mod format;
mod read;
mod readable;
mod transfer;
mod write;

pub use cache::{CacheConfig, IDLE_TIMEOUT, MAX_AGE, PartitionCache};
pub use format::Section;
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_protocol::{Error, error};
pub use read::{CacheReader, RangeReader, ReadCounters, ReadSpec};
pub use transfer::{TransferNetwork, TransferStream};
pub use write::{CacheWriter, FillSpec, SegmentRouter};

#[cold]
fn create_error(cause: Cause, reason: std::fmt::Arguments) -> Error {
    error!(Io, "partition cache: {reason}").with_failure(Resource::Cache, cause)
}

/// Returns a failure of the cache, with a [`Cause`] and a formatted reason.
macro_rules! cache_error {
    ($cause:ident, $($reason:tt)*) => {
        $crate::create_error(plimsoll_protocol::failure::Cause::$cause, format_args!($($reason)*))
    };
}
use cache_error;
