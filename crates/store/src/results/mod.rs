//! The parts that workers write for a result or a table, and their publication.

pub(crate) mod constraints;
pub(crate) mod directory_file;
pub(crate) mod discard;
pub(crate) mod manifest;
pub(crate) mod parquet_encoder;
pub(crate) mod parquet_footer;
mod parquet_leaves;
pub(crate) mod part_file;
pub(crate) mod part_upload;
pub(crate) mod reader;
pub(crate) mod streams;
pub(crate) mod upload_probe;
pub(crate) mod writer;
