//! What the two binaries share. This library must not refer to the server: `plimsoll-worker` links it.

pub mod logging;
pub mod options;
