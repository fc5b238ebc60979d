//! Arrow values and rows in PostgreSQL's text and binary formats. This crate does no I/O.

mod column;
mod datetime;
mod number;
mod parameter;
mod rows;
mod types;

pub use parameter::Parameter;
pub use postgres_types::Type;
pub use rows::{DelimitedFormat, RowEncoder, RowFormat, ValueFormat};
pub use types::{get_postgres_type, get_type_modifier, get_type_size};
