//! The files that `COPY` writes.

pub(crate) mod conditional_upload;
pub(crate) mod intent;
pub(crate) mod upload;
