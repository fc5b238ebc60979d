//! The durable catalog, results and history, in a directory or an S3 bucket.
//!
//! Objects are immutable, and the conditional create is the only point of agreement between processes.

mod catalog;
mod commit;
mod document;
mod manifest;
mod objects;
mod part_file;
mod reader;
mod writer;

pub use catalog::{Catalog, Change, Definition, Relation, Role, User};
pub use commit::commit_content;
pub use manifest::{Manifest, Outcome};
pub use objects::Store;
pub use writer::ResultWriter;
