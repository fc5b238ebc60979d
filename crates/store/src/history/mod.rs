//! What is kept of the queries that have ended.

pub(crate) mod keys;
pub(crate) mod records;
pub(crate) mod timeline;
