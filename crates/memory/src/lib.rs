//! The cap budget, bounded heap, reservations and revocation.

pub mod audit;
mod budget;
mod buffer;
mod cgroup;
mod heap;
mod pool;
mod reservation;

pub use budget::{CapBudget, DISK_BUFFER_BYTES};
pub use buffer::Buffer;
pub use cgroup::check_cgroup_limit;
#[doc(hidden)]
pub use heap::c_interface;
pub use heap::{BoundedHeap, HeapStatistics, get_allocation_bytes};
pub use pool::{MemoryPool, PoolShare, QueryMemory, Revocable, ScratchRequest, compute_scratch_capacity};
pub use reservation::{Reservation, Usage};
