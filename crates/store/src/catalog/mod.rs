//! The definitions of relations and users, as a log of transactions.

pub(crate) mod checkpoint;
pub(crate) mod commit_queue;
pub(crate) mod lineage;
pub(crate) mod log;
pub(crate) mod model;
pub(crate) mod transaction;
