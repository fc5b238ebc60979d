//! Arrays, structs and maps, each value of which is one byte string.
//!
//! All three are *lists* of parts: an array's elements, a struct's fields, or a map's entries, which are lists of a key and a
//! value. The byte string starts with a key, whose order and equality are SQL's. Each part of a key starts with a marker:
//!
//! | Marker | Followed by |
//! |---|---|
//! | 1 to 16 | A big-endian integer of that many bytes, with its sign bit inverted |
//! | [`REAL`], [`DOUBLE`], [`INTERVAL`] | Such an integer of 4, 8 or 16 bytes that has the value's order |
//! | [`BYTES`], [`TAGGED`] | A string, or the key of a tagged value, with [`ESCAPE`]s, and then [`END`] |
//! | [`LIST`] | Parts, and then [`END`] |
//! | [`NULL`] | Nothing |
//!
//! The key is followed by [details](plimsoll_page::write_details): an entry for each float zero, interval and [`TAGGED`] value, which
//! tells it from the values that equal it.

mod arrow_output;
pub(crate) mod cast;
mod decoder;
mod encoder;
mod text_input;
mod text_output;
mod value;
mod writer;

pub use arrow_output::{convert_array_to_arrow, get_arrow_type, measure_arrow_values};
pub use decoder::ElementDecoder;
pub(crate) use decoder::decode_in_budget;
pub use encoder::ElementEncoder;
pub use text_output::TextFormatter;
pub(crate) use text_output::write_json_escape;
pub use value::{Parts, Value};
pub use writer::ValueWriter;

const END: u8 = 0;
const MAX_INTEGER_BYTES: u8 = 16;
const REAL: u8 = 17;
const DOUBLE: u8 = 18;
const INTERVAL: u8 = 19;
const BYTES: u8 = 20;
const TAGGED: u8 = 21;
const LIST: u8 = 22;
const NULL: u8 = u8::MAX;
/// In a string, it precedes the successor of a byte that is [`END`] or itself.
const ESCAPE: u8 = 1;

/// The most levels of arrays, structs and maps in one type.
pub const MAX_DEPTH: usize = 32;
/// The scalar fields of one column, at all levels. It bounds the type, which a worker parses without a reservation.
pub const MAX_LEAF_COUNT: usize = 1600;

/// Returns the index of the first of the little-endian `bytes` that is below `limit`, which is at most 128, or else 16.
#[inline(always)]
fn find_byte_below(bytes: u128, limit: u8) -> usize {
    const ONES: u128 = u128::MAX / 255;
    ((bytes.wrapping_sub(ONES * u128::from(limit)) & !bytes & (ONES << 7)).trailing_zeros() / 8) as usize
}
