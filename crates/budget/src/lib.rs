//! A coordinator's limits on the memory and CPU time that its clients use (journal/coordinator-limits.md).
//!
//! | Who decides when the memory is freed | Type | When its [`Pool`] is full |
//! |---|---|---|
//! | The coordinator | [`Reservation`], [`PlanningBudget`] | The requester waits |
//! | The client, and it can be computed again | [`Cached`] | It is evicted |
//! | The client | [`Charge`] | The requester is refused |

mod account;
mod allocator;
mod cpu_queue;
mod planning;
mod pool;

pub use account::{Account, Charge};
pub use allocator::CountingAllocator;
pub use planning::{PLANNING_STACK_BYTES, PlanningBudget, check_budget, wait_for_io};
pub use pool::{Cached, Pool, Reservation};
