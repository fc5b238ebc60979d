//! Tables, as a coordinator sees them. Workers do not link this crate.
//!
//! ```text
//! directory, lake, managed: each implements TableSource
//!         | TableSnapshot: columns, and groups of file versions
//! table                  fixes one snapshot for a statement (combination: for several)
//!         | footers and deleted rows, cached by file version
//! selector               prunes groups and row groups (estimate, splits)
//! ```
//!
//! Only a source knows the kind of its table.

mod cache_input;
mod column;
mod combination;
mod deletion;
mod directory;
mod estimate;
mod file;
mod footer;
mod lake;
mod logged_statistics;
mod managed;
mod nested;
mod partition;
mod pinned;
mod record;
mod row_sample;
mod selector;
mod shared_failures;
mod snapshot;
mod source;
mod splits;
mod statistics;
mod storage;
mod table;
mod weak_map;

pub use cache_input::CacheInput;
pub use column::{FieldId, NameUsage, TableColumn, TableDefinition, list_sql_names};
pub use combination::{CombinedScans, FileClass, ScanFiles};
pub use deletion::{Deletion, VECTOR_FRAME_BYTES};
pub use directory::{DataDirectory, Declaration, WidenedColumn, may_affect_table};
pub use estimate::ScanEstimate;
pub use file::{File, FileId};
pub use lake::write::{
    Committer, DEFAULT_FILE_BYTES, FileLayout, LakeWrite, NewColumn, NewTable, PartitionTransform,
    WriteColumn,
};
pub use lake::{AntiJoin, DeltaTable, IcebergTable, RestCatalog, Revision, SEQUENCE_COLUMN};
pub use managed::ManagedTable;
pub use pinned::PinnedTable;
pub use record::{FileRecord, FileStatistics};
pub use snapshot::{FileGroup, SnapshotDifference, TableSnapshot};
pub use source::{SnapshotRequest, TableSource};
pub use statistics::ColumnStatistics;
pub use storage::MetadataStorage;
pub use table::Table;
