//! Task scheduling, stage execution and leases.
