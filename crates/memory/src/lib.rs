//! The cap budget, bounded heap, reservations and revocation.

mod buffer;
mod pool;
mod reservation;

pub use buffer::{Buffer, get_allocation_bytes};
pub use pool::{MemoryPool, QueryMemory, Revocable};
pub use reservation::{Reservation, Usage};
