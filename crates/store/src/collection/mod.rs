//! The deletion of what nothing needs, and the claims that prevent it.

pub(crate) mod activity;
pub(crate) mod claims;
pub(crate) mod collector;
pub(crate) mod reserve;
pub(crate) mod staging;
mod table_files;
