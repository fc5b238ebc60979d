//! Batches, the packed page format and row hashing.
//!
//! Operators compute on Arrow [`Batch`]es, which exist only in a task's scratch memory. Whatever is stored,
//! shipped or spilled is a sequence of *pages*: see [`format`]. This crate does no I/O.

mod batch;
pub mod bit_packing;
mod coded;
mod coding;
mod column;
mod column_decoder;
mod column_encoder;
mod decode;
mod dictionary;
mod encode;
mod filter;
pub mod format;
mod hash;
mod partitioning;
mod runs;
mod simd;
mod strings;
mod tagged;

pub use batch::{
    ARRAY_OVERHEAD_BYTES, Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, MAX_ROW_BYTES, OVERSIZE_ROW_COPIES,
    get_decoded_width,
};
pub use coded::{
    CodedBatch, CodedColumn, Codes, DistinctRows, Mapping, expand_bits, gather_bits, gather_codes,
    select_code_range, set_code_bits,
};
pub use column::{
    BUFFER_OVERHEAD_BYTES, Column, Integer, MAX_INLINE_LENGTH, STRING_COPY_BYTES, Strings, StringsBuilder,
    ValueRange, Values, build_view, extend_from_words,
};
pub use column_encoder::{ExactDivider, find_divisor};
pub use decode::{decode_batch, decode_batches};
pub use dictionary::Dictionary;
pub use encode::{EncodedPages, Pages, encode_batch, encode_partitions};
pub use filter::RowFilter;
pub use hash::{assign_partitions, get_destination, hash_rows, mix, remix, undo_remix, unmix};
#[doc(hidden)]
pub use multiversion::multiversion;
pub use partitioning::{MIN_PARTITION_COUNT, Partitioning, get_max_partition_count};
pub use runs::{collect_bits, find_run_starts, list_run_indexes, list_set_bits};
pub use simd::prefetch;
pub use simd::prefetch_for_write;
pub use tagged::{
    KeyLayout, NUMERIC_SCALE_BYTES, build_value_keys, split_details, unwrap_tagged_array, wrap_tagged_array,
    write_details, write_details_length,
};
