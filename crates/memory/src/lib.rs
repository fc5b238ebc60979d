//! The cap budget, bounded heap, reservations and revocation.

mod budget;
mod buffer;
mod heap;
mod pool;
mod reservation;

pub use budget::CapBudget;
pub use buffer::{Buffer, get_allocation_bytes};
pub use heap::BoundedHeap;
pub use pool::{MemoryPool, QueryMemory, Revocable};
pub use reservation::{Reservation, Usage};
