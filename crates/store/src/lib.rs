//! The durable catalog, results and history, in a directory or an S3 bucket.
//!
//! Objects are immutable, and the conditional create is the only point of agreement between processes.

mod audit;
mod bucket_map;
mod catalog;
mod collection;
mod data_files;
mod deletions;
mod exports;
mod history;
mod migration;
mod objects;
mod results;

pub use audit::AuditSegment;
pub use catalog::entries::{
    Column, ColumnType, DataFile, Definition, DeletionVector, DeletionVectors, Dependency, Owner,
    PUBLIC_SCHEMA, Relation, RelationId, RelationKey, Role, RoleId, Schema, SchemaId, TEMPORARY_SCHEMA, User,
    compute_fingerprint, have_same_rows,
};
pub use catalog::model::{BOOTSTRAP_USER, Catalog, Change, DataFiles, SYSTEM_OWNER};
pub use catalog::privileges::{AclKey, Grant, Privileges};
pub use catalog::transaction::CatalogTransaction;
pub use collection::activity::{Activity, ResultRead};
pub use collection::claims::{Claims, TableClaim};
pub use collection::collector::{Collector, Retention, build_lost_delivery_error};
pub use data_files::OutputWriter;
pub use deletions::vectors::DeletedRows;
pub use exports::intent::ExportIntent;
pub use exports::upload::{FileUpload, TemporaryTable};
pub use history::records::{HistoryPage, QueryRecord, QueryStatistics};
pub use history::timeline::{Span, SpanKind, StageSpan, Timeline};
pub use migration::conversion::{OutputNaming, RelationConverter};
pub use objects::Store;
pub use objects::boundary::{Boundary, Overlap};
pub use objects::layout::EXPORT_PREFIX;
pub use objects::outage::{STORE_OUTAGE_TIMEOUT, StallClock, StoreAccess};
pub use plimsoll_storage::commit_content;
pub use results::constraints::{check_row_sizes, enforce_constraints};
pub use results::manifest::{Manifest, Outcome, check_quota};
pub use results::parquet_encoder::ParquetEncoder;
pub use results::reader::{LoadedPart, ResultReader, decode_inline_result};
pub use results::streams::PartStream;
pub use results::writer::ResultWriter;
