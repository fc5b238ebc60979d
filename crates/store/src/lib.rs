//! The durable catalog, results and history, in a directory or an S3 bucket.
//!
//! Objects are immutable, and the conditional create is the only point of agreement between processes.

mod catalog;
mod collector;
mod commit;
mod conditional_upload;
mod document;
mod history;
mod manifest;
mod objects;
mod part_file;
mod reader;
mod staging;
mod upload;
mod writer;

pub use catalog::{Catalog, Change, Definition, Relation, Role, User};
pub use collector::{Collector, Retention};
pub use commit::commit_content;
pub use history::QueryRecord;
pub use manifest::{Manifest, Outcome};
pub use objects::Store;
pub use upload::FileUpload;
pub use writer::ResultWriter;
