//! The durable catalog, results and history, in a directory or an S3 bucket.
//!
//! Objects are immutable, and the conditional create is the only point of agreement between processes.

mod document;
mod manifest;
mod objects;
mod part_file;
mod reader;
mod writer;

pub use manifest::{Manifest, Outcome};
pub use objects::Store;
pub use reader::VerifiedPart;
pub use writer::ResultWriter;
