//! Converts what earlier releases wrote.

pub(crate) mod checksums;
