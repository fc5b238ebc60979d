//! The entries of the catalog, as format 2 stores them.
//!
//! A field that is added later must be omitted while it has its default. A build refuses an entry with a field that it does
//! not know, so it keeps working until a newer one uses the feature, and never ignores a constraint, a grant or a deletion.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_expr::SqlType;
use plimsoll_protocol::execution::UserPriority;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

macro_rules! define_object_id {
    ($($name:ident),*) => {$(
        /// Survives a rename, and is never reused.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(u64);

        impl $name {
            /// Ids are random, because transactions would conflict over a counter.
            pub fn generate() -> Self {
                Self(rand::random())
            }
        }
    )*};
}

define_object_id!(SchemaId, RelationId, RoleId);

impl SchemaId {
    pub const PUBLIC: Self = Self(0);
    /// Each session has its own relations in this schema, and the store has none.
    pub const TEMPORARY: Self = Self(1);
}

impl RoleId {
    /// Every role is a member.
    pub const PUBLIC: Self = Self(0);
    /// Its members are the roles with at least [`Role::Reader`].
    pub const READER: Self = Self(1);
    /// Its members are the roles with at least [`Role::Writer`].
    pub const WRITER: Self = Self(2);
    pub const BUILTIN_NAMES: [(Self, &str); 3] =
        [(Self::PUBLIC, "public"), (Self::READER, "pg_reader"), (Self::WRITER, "pg_writer")];
}

pub const TEMPORARY_SCHEMA: &str = "pg_temp";

/// The schema that every store starts with.
pub const PUBLIC_SCHEMA: &str = "public";

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Owner {
    Role(RoleId),
    /// The name of a user who has no entry: `admin`, or any user of a coordinator that needs no passwords.
    Unlisted(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Schema {
    pub id: SchemaId,
    pub owner: Owner,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelationKey {
    pub schema_id: SchemaId,
    pub name: String,
}

impl RelationKey {
    pub fn in_public_schema(name: &str) -> Self {
        Self { schema_id: SchemaId::PUBLIC, name: name.into() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Relation {
    pub id: RelationId,
    pub owner: Owner,
    pub definition: Definition,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub comments: Comments,
    /// If `OR REPLACE` created it, the id of the first relation in that series of replacements.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_id: Option<RelationId>,
}

impl Relation {
    /// Unlike `id`, it survives `OR REPLACE`, as the views on the relation do.
    pub fn get_original_id(&self) -> RelationId {
        self.original_id.unwrap_or(self.id)
    }
}

/// The key of a relation's own comment is 0. That of a column is its id in a managed table, and otherwise its position.
/// Keys are text, since serde cannot read a number as a key within a tagged enum.
pub type Comments = BTreeMap<String, String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Definition {
    /// `columns` holds names and SQL types. If it is empty, the files decide.
    External {
        location: String,
        columns: Vec<(String, String)>,
        /// Whether `columns` are all columns. If it is `None`, they are unless all are partition columns.
        has_column_list: Option<bool>,
    },
    /// Its files are not a part of the definition, so a change of its rows conflicts with no other append.
    Managed {
        /// Empty only if the files were unreadable when the store was migrated. The files then decide.
        columns: Vec<Column>,
        /// The highest id that a column has ever had.
        last_column_id: u32,
        /// How the planner recovers the scale of each value of a `numeric` that has one scale in the files, by stored name.
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        variable_scales: BTreeMap<String, String>,
    },
    View {
        sql: String,
        column_names: Vec<String>,
        /// The columns that `column_names` renamed when the view got its `bindings`. Releases up to 0.5.0 recorded them only
        /// if `sql` has a `*`.
        renamed_columns: Vec<String>,
        dependencies: Vec<Dependency>,
        /// The `TimeZone` in which its literals are read. `None` is that of the reader.
        time_zone: Option<String>,
        /// The names and positions in `sql`, each with a column that it must still mean. Releases up to 0.5.0 recorded none.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        bindings: Option<BTreeSet<(String, String)>>,
    },
}

/// A name in a view's text, and the relation that it meant when the view was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dependency {
    pub written_schema: Option<String>,
    pub written_name: String,
    pub key: RelationKey,
    /// In a temporary view, the relation at that time, unless it was a table of `--data`. Other sessions cannot see such
    /// a view, so they neither update `key` nor spare what it reads.
    #[serde(skip)]
    pub bound_relation: Option<Arc<Relation>>,
}

impl Definition {
    /// Returns the definition of a managed table whose columns have the ids from 1 on.
    pub fn from_columns(columns: Vec<Column>, variable_scales: BTreeMap<String, String>) -> Self {
        Self::Managed { last_column_id: columns.len() as u32, columns, variable_scales }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Column {
    /// Unique within the table, and never reused.
    pub id: u32,
    pub name: String,
    /// Its name in the table's files, which a rename does not change. It is NULL in a file that lacks this name.
    pub stored_name: String,
    pub sql_type: ColumnType,
    /// Whether it is an unconstrained `numeric`, for which `sql_type` has a scale only because all its rows so far do.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_inferred_scale: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_not_null: bool,
    /// The `n` of `varchar(n)`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_length: Option<u32>,
    /// The expression whose value a row gets if its statement omits the column.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub default_sql: Option<String>,
}

impl Column {
    pub fn new(id: u32, name: &str, sql_type: ColumnType) -> Self {
        Self {
            id,
            name: name.into(),
            stored_name: name.into(),
            sql_type,
            has_inferred_scale: false,
            is_not_null: false,
            max_length: None,
            default_sql: None,
        }
    }

    /// Returns the type to which inserted values are converted.
    pub fn get_declared_type(&self) -> ColumnType {
        match &self.sql_type {
            sql_type if !self.has_inferred_scale => sql_type.clone(),
            ColumnType::Described(sql_type) => ColumnType::Described(remove_scales(sql_type)),
            _ => ColumnType::Numeric { scale: None },
        }
    }
}

fn remove_scales(sql_type: &SqlType) -> SqlType {
    match sql_type {
        SqlType::Decimal { .. } | SqlType::Numeric { .. } => SqlType::Numeric { scale: None },
        _ => sql_type.replace_parts(sql_type.list_parts().into_iter().map(remove_scales).collect()),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ColumnType {
    Boolean,
    Smallint,
    Integer,
    Bigint,
    Real,
    DoublePrecision,
    Decimal {
        precision: u8,
        scale: i8,
    },
    /// A per-value `numeric`, with its static scale if it has one.
    Numeric {
        scale: Option<i32>,
    },
    Text,
    Bytea,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    /// The files have its text, since Parquet's own type lacks microseconds and signs.
    Interval,
    /// Any other tagged type, such as an array.
    Described(SqlType),
}

/// A Parquet file of one managed table. Its bytes never change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataFile {
    /// Relative to the store, so that a copy of the store is complete.
    pub key: String,
    pub byte_count: u64,
    /// Whether its block checksums must be beside it. Otherwise they are used once they exist.
    pub has_checksums: bool,
    /// If it was merged from other files, the [fingerprint](compute_fingerprint) of those. One file of a merge has all of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source_fingerprint: Option<u64>,
    /// In the order of their commits. No two have the same row.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub deletions: Vec<DeletionVector>,
}

impl DataFile {
    pub fn count_deleted_rows(&self) -> u64 {
        self.deletions.iter().map(|vector| vector.row_count).sum()
    }

    /// Returns the keys of the file and of its vectors.
    pub fn list_keys(&self) -> impl Iterator<Item = &String> {
        [&self.key].into_iter().chain(self.deletions.iter().map(|vector| &vector.key))
    }
}

/// The positions of some deleted rows of one [`DataFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeletionVector {
    /// The vectors of other files of the table can be in the same object.
    pub key: String,
    /// That of one [frame](plimsoll_storage::deletion_vector).
    pub byte_range: Range<u64>,
    pub row_count: u64,
    /// A time of the store's clock before which none of the rows was deleted.
    pub deleted_at: SystemTime,
}

/// By the key of their data file.
pub type DeletionVectors = BTreeMap<String, DeletionVector>;

/// Identifies the set of writes whose rows `files` hold, and how many of those were deleted. A merge does not change it.
pub fn compute_fingerprint(files: &[Arc<DataFile>]) -> u64 {
    let hash_file = |file: &Arc<DataFile>| {
        let hash = file.source_fingerprint.unwrap_or_else(|| xxh3_64(file.key.as_bytes()));
        hash.wrapping_add(file.count_deleted_rows())
    };
    files.iter().map(hash_file).fold(0, u64::wrapping_add)
}

/// Returns whether at most merges have happened between two states of a table.
pub fn have_same_rows(left: &[Arc<DataFile>], right: &[Arc<DataFile>]) -> bool {
    left == right || compute_fingerprint(left) == compute_fingerprint(right)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Has only what is granted to it, to its groups or to `PUBLIC`.
    None,
    Reader,
    Writer,
    Administrator,
}

impl Role {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::None => "none",
            Self::Reader => "reader",
            Self::Writer => "writer",
            Self::Administrator => "administrator",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    pub id: RoleId,
    pub role: Role,
    pub salt: Vec<u8>,
    /// SCRAM-SHA-256's `SaltedPassword`.
    pub salted_password: Vec<u8>,
    /// The default and the highest priority of the user's sessions.
    pub priority: UserPriority,
    /// Microseconds since the Unix epoch. It distinguishes users of one name in results and in the history.
    pub created_at: u64,
    /// `NOLOGIN`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_login_disabled: bool,
    /// `NOINHERIT`: it has the privileges of its groups only after `SET ROLE`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_inheritance_disabled: bool,
    /// The name of each role of which it is a direct member, and whether it has the `ADMIN OPTION` there.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub groups: BTreeMap<String, bool>,
    /// Its limits, and the defaults of its sessions' settings.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settings: BTreeMap<String, String>,
}
