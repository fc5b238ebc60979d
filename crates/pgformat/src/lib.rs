//! Arrow values and rows in PostgreSQL's text and binary formats. This crate does no I/O.

mod cells;
mod column;
pub mod input;
mod nested;
mod numeric;
mod parameter;
mod rows;
mod types;

pub use column::convert_to_text;
pub use nested::estimate_nested_values;
pub use parameter::{Parameter, count_implied_bytes};
pub use plimsoll_expr::Zone;
pub use postgres_types::{Kind, Type};
pub use rows::{DelimitedFormat, RowEncoder, RowFormat, ValueFormat};
pub use types::{get_postgres_type, get_type_modifier, get_type_size, get_varchar_modifier};

/// The days from the Unix epoch to PostgreSQL's, 2000-01-01.
const POSTGRES_EPOCH_DAYS: i64 = 10_957;
