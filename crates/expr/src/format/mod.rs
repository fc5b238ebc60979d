//! Values in PostgreSQL's text format, for casts and for clients. Every function appends only ASCII.

mod datetime;
mod number;

pub(crate) use datetime::write_utc_offset;
pub use datetime::{write_date, write_interval, write_time, write_timestamp};
pub use number::{
    split_digits, write_bytea, write_decimal, write_double, write_hexadecimal, write_integer, write_padded,
    write_real,
};

/// Bounds what a function here writes at once, other than for a byte string.
pub(crate) const MAX_TEXT_BYTES: usize = 96;
