//! What a write to a table needs of its format: the layout of new files, and a commit that publishes them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use arrow::datatypes::{DataType, Field};
use async_trait::async_trait;
pub use iceberg::spec::Transform as PartitionTransform;
use plimsoll_expr::SqlType;
use plimsoll_expr::nested::get_arrow_type;
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::{Result, bail};

pub const DEFAULT_FILE_BYTES: u64 = 256 << 20;
const FIELD_ID_KEY: &str = "PARQUET:field_id";
const MAX_PRECISION: u8 = 38;
/// How long a commit is repeated after conflicts, or while its outcome is unknown.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The definition of a table that a statement creates or replaces.
pub struct NewTable {
    pub columns: Vec<NewColumn>,
    /// Each has the index of its column.
    pub partitioning: Vec<(usize, PartitionTransform)>,
}

pub struct NewColumn {
    pub name: String,
    pub sql_type: SqlType,
    pub is_not_null: bool,
}

#[derive(Clone)]
pub struct FileLayout {
    /// All columns of the table.
    pub columns: Vec<WriteColumn>,
    /// Each has the index of its column.
    pub keys: Vec<(usize, PartitionTransform)>,
    /// Whether each key's text names a directory.
    pub has_key_directories: bool,
}

#[derive(Clone)]
pub struct WriteColumn {
    pub name: String,
    /// The fields of its structs have the names that they have in files.
    pub sql_type: SqlType,
    /// It is nullable unless the column has a constraint.
    pub field: Field,
    /// False for a column whose value only the partition has.
    pub is_stored: bool,
    pub max_length: Option<u32>,
    pub default_sql: Option<String>,
}

/// A statement's write, before any file exists.
pub struct LakeWrite {
    pub layout: FileLayout,
    /// The statement has a directory of its own in this one.
    pub data_url: String,
    pub target_file_bytes: u64,
    pub committer: Box<dyn Committer>,
}

#[async_trait]
pub trait Committer: Send + Sync {
    /// Publishes all of `files`, which are in `directory_name` of [`LakeWrite::data_url`], or none. Only the error
    /// `CommitOutcomeUnknown` leaves that open.
    async fn commit_files(&self, directory_name: &str, files: &[WrittenFile]) -> Result<()>;
}

impl NewColumn {
    /// Chooses the type in which the table formats store values of `sql_type`.
    pub fn new(name: &str, sql_type: &SqlType, is_not_null: bool) -> Result<Self> {
        Ok(Self { name: name.into(), sql_type: choose_stored_type(name, sql_type)?, is_not_null })
    }
}

fn choose_stored_type(name: &str, sql_type: &SqlType) -> Result<SqlType> {
    use SqlType::*;
    Ok(match *sql_type {
        Unknown | Varchar | Bpchar | Char | Json | Jsonb => Text,
        Numeric { scale: Some(scale) } if (0..=MAX_PRECISION.into()).contains(&scale) => {
            Decimal { precision: MAX_PRECISION, scale: scale as i8 }
        }
        Decimal { precision, scale } if (0..=precision as i8).contains(&scale) => sql_type.clone(),
        Numeric { .. } | Decimal { .. } => {
            bail!(
                Unsupported,
                "column \"{name}\" needs a precision of up to 38 digits and a scale; cast it to numeric(p, s)"
            )
        }
        Interval | Id(_) => {
            bail!(
                Unsupported,
                "column \"{name}\" has the type {}, which the format lacks; cast it",
                sql_type.get_name()
            )
        }
        Struct(ref fields)
            if HashSet::<_>::from_iter(fields.iter().map(|field| &field.0)).len() < fields.len().max(1) =>
        {
            bail!(Unsupported, "column \"{name}\" has a struct without fields, or with two of one name")
        }
        _ => {
            let parts = sql_type.list_parts().into_iter().map(|part| choose_stored_type(name, part));
            sql_type.replace_parts(parts.collect::<Result<_>>()?)
        }
    })
}

impl WriteColumn {
    pub(super) fn new(name: &str, (sql_type, mut field): (SqlType, Field)) -> Self {
        // Only nested values are converted to Arrow's layouts without views.
        if matches!(field.data_type(), DataType::Utf8 | DataType::Binary) {
            field.set_data_type(sql_type.get_physical_type());
        }
        Self { name: name.into(), sql_type, field, is_stored: true, max_length: None, default_sql: None }
    }
}

impl FileLayout {
    /// Returns the layout of Parquet files without a log, in Hive's directories.
    pub fn from_directory_table(table: &NewTable) -> Result<Self> {
        let convert_column = |NewColumn { name, sql_type, is_not_null }: &NewColumn| {
            WriteColumn::new(
                name,
                (sql_type.clone(), Field::new(name, get_arrow_type(sql_type), !is_not_null)),
            )
        };
        let layout = Self::from_partition_columns(
            table.columns.iter().map(convert_column).collect(),
            &table.partitioning,
        )?;
        for WriteColumn { name, sql_type, .. } in layout.columns.iter().filter(|column| !column.is_stored) {
            use SqlType::*;
            if !matches!(sql_type, Boolean | Smallint | Integer | Bigint | Date | Text) {
                bail!(
                    Unsupported,
                    "partition column \"{name}\" must be text, an integer, a date or a boolean"
                );
            }
            if !name.starts_with(char::is_alphabetic)
                || name.contains(|character: char| character != '_' && !character.is_alphanumeric())
            {
                bail!(
                    Unsupported,
                    "the name of partition column \"{name}\" must start with a letter, and have only letters, digits and _"
                );
            }
        }
        Ok(Self { has_key_directories: true, ..layout })
    }

    /// Files omit the columns of `keys`.
    pub(super) fn from_partition_columns(
        mut columns: Vec<WriteColumn>,
        keys: &[(usize, PartitionTransform)],
    ) -> Result<Self> {
        for &(index, transform) in keys {
            let WriteColumn { name, is_stored, .. } = &mut columns[index];
            if transform != PartitionTransform::Identity {
                bail!(
                    Unsupported,
                    "only an Iceberg table has partition transforms, such as {transform} of \"{name}\""
                );
            }
            if !std::mem::take(is_stored) {
                bail!(DuplicateColumn, "partition column \"{name}\" specified more than once");
            }
        }
        if columns.iter().all(|column| !column.is_stored) {
            bail!(InvalidTableDefinition, "at least one column must not be a partition column");
        }
        Ok(Self { columns, keys: keys.into(), has_key_directories: false })
    }
}

/// A part of a type, as the engine and as files have it.
pub(super) type TypedField = (SqlType, Field);

pub(super) fn build_field(name: &str, data_type: DataType, is_nullable: bool, id: Option<i64>) -> Field {
    let metadata = HashMap::from_iter(id.map(|id| (FIELD_ID_KEY.to_owned(), id.to_string())));
    Field::new(name, data_type, is_nullable).with_metadata(metadata)
}

pub(super) fn build_primitive_types(sql_type: SqlType) -> (SqlType, DataType) {
    let data_type = get_arrow_type(&sql_type);
    (sql_type, data_type)
}

pub(super) fn build_list_types((sql_type, field): TypedField) -> (SqlType, DataType) {
    (SqlType::Array(sql_type.into()), DataType::List(field.with_name("element").into()))
}

pub(super) fn build_map_types(key: TypedField, value: TypedField) -> (SqlType, DataType) {
    let fields = vec![key.1.with_name("key").with_nullable(false), value.1.with_name("value")];
    let entry = Field::new_struct("key_value", fields, false);
    (SqlType::Map(Arc::new([key.0, value.0])), DataType::Map(entry.into(), false))
}

pub(super) fn build_struct_types(parts: Vec<TypedField>) -> (SqlType, DataType) {
    let sql_fields = parts.iter().map(|(sql_type, field)| (field.name().clone(), sql_type.clone()));
    (SqlType::Struct(sql_fields.collect()), DataType::Struct(parts.into_iter().map(|part| part.1).collect()))
}

pub(super) fn get_current_time_ms() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
}

/// The random, growing delays between the attempts of a commit.
pub(super) struct Backoff {
    start_time: Instant,
    max_delay: Duration,
}

impl Backoff {
    pub fn new() -> Self {
        Self { start_time: Instant::now(), max_delay: MIN_RETRY_DELAY }
    }

    /// Returns false, at once, after [`COMMIT_TIMEOUT`].
    pub async fn wait_for_retry(&mut self) -> bool {
        if self.start_time.elapsed() > COMMIT_TIMEOUT {
            return false;
        }
        tokio::time::sleep(self.max_delay.mul_f64(rand::random())).await;
        self.max_delay = MAX_RETRY_DELAY.min(2 * self.max_delay);
        true
    }
}

pub(super) fn generate_uuid() -> uuid::Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
}
