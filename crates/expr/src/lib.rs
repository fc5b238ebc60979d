//! Scalar expressions with PostgreSQL's semantics and bounded output.
//!
//! - [`Binder`] types a call and inserts its implicit casts. The planner uses it.
//! - [`CompiledExpr`] and [`Projection`] evaluate typed expressions on batches. Workers and constant folding
//!   share them, so both give the same values, errors and size limits.
//! - [`CodedPredicate`] and [`CodedProjection`] apply them to batches of narrow codes.
//! - [`ExactSum`] adds floats without rounding.

mod bind;
mod binding;
mod coded;
mod conditional;
mod element;
mod evaluator;
mod exact_sum;
pub mod format;
mod functions;
mod kernels;
pub mod nested;
mod numeric_extent;
mod operand;
mod projection;
mod properties;
mod ranking;
mod row;
mod scalar;
mod sql_type;
mod text_writer;
mod type_descriptor;
mod types;
mod values;

pub use bind::{Binder, DateInput, LiteralSource, build_equality_key, list_function_names};
pub use coded::{CodedPredicate, CodedProjection, computes_strings, has_coded_form};
pub use exact_sum::{CompactSum, ExactSum, UNIT_EXPONENT, is_negative_zero};
pub use functions::clear_pattern_cache;
pub use functions::partition_transforms::encode_shortest_integer;
pub use kernels::bits::{pack_bits, retain_rows};
pub use numeric_extent::{NumericExtent, convert_from_numerics, convert_to_numerics};
pub use projection::{CompiledExpr, Projection, RequireScratch, evaluate_constant};
pub use properties::{
    has_fallible_arithmetic, is_deterministic, is_infallible, is_partial, is_volatile_name,
};
pub use ranking::{find_tile, interpolate_interval, interpolate_percentile};
pub use scalar::{build_array, build_numeric_array, get_scalar};
pub use sql_type::{IdType, SqlType};
pub use text_writer::BATCH_BUDGET_BYTES;
pub use types::{
    build_timestamptz_type, get_common_type, get_engine_type, get_exact_digits, get_type_name,
    is_exact_number, is_lossless_cast, is_number,
};
pub use values::array_input::parse_array;
pub use values::calendar::{CivilDate, MICROSECONDS_PER_DAY};
pub use values::datetime_input::FieldOrder;
pub use values::interval::generate_timestamps;
pub use values::jsonb::convert_json_to_text;
pub use values::numeric::Numeric;
pub use values::zone::Zone;

pub use plimsoll_page::MAX_ROW_BYTES;
