//! The deleted rows of managed tables.
//!
//! ```text
//! records   workers save the positions of the rows that a query deletes or moves, beside its files
//! vectors   the coordinator combines those into one new deletion vector for each file
//! rebase    before a commit, vectors follow their rows into merged files, and are compared with other commits' vectors
//! ```
//!
//! The vectors of one file are disjoint, because a commit that would delete a row again fails.

pub(crate) mod rebase;
pub(crate) mod records;
pub(crate) mod vectors;
