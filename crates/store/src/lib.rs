//! The durable catalog, results and history, in a directory or an S3 bucket.
//!
//! Objects are immutable, and the conditional create is the only point of agreement between processes.

mod activity;
mod boundary;
mod catalog;
mod catalog_log;
mod checkpoint;
mod checksum_migration;
mod claims;
mod clock;
mod collector;
mod commit;
mod commit_queue;
mod conditional_upload;
mod directory_file;
mod discard;
mod document;
mod export_intent;
mod history;
mod history_keys;
mod layout;
mod lineage;
mod manifest;
mod objects;
mod parquet_encoder;
mod parquet_footer;
mod part_file;
mod part_upload;
mod reader;
mod reserve;
mod staging;
mod timeline;
mod transaction;
mod upload;
mod upload_probe;
mod writer;

pub use activity::Activity;
pub use boundary::{Boundary, Overlap};
pub use catalog::{Catalog, Change, Definition, Relation, Role, User};
pub use checksum_migration::ChecksumMigration;
pub use claims::TableClaim;
pub use collector::{Collector, Retention, build_lost_delivery_error};
pub use commit::commit_content;
pub use export_intent::ExportIntent;
pub use history::{HistoryPage, QueryRecord, QueryStatistics};
pub use layout::EXPORT_PREFIX;
pub use manifest::{Manifest, Outcome};
pub use objects::Store;
pub use parquet_encoder::ParquetEncoder;
pub use part_upload::is_upload_timeout;
pub use reader::{LoadedPart, ResultReader, decode_inline_result};
pub use timeline::{Span, SpanKind, StageSpan, Timeline};
pub use transaction::CatalogTransaction;
pub use upload::{FileUpload, TemporaryTable};
pub use writer::ResultWriter;
