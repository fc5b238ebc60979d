//! Tests of SQL on a real session, planner, coordinator and workers, all in this process. See docs/sql-checks.md.

#![recursion_limit = "256"]

mod cluster;
mod connection;
mod files;
mod plans;

use plimsoll_budget::CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;
