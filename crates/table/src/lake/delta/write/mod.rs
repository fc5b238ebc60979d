//! Creates, replaces and appends to Delta tables. A commit is the conditional creation of the log's next file.

mod actions;
mod features;
mod schema;

use std::collections::HashMap;
use std::fmt::Write;
use std::sync::Arc;

use delta_kernel::Snapshot;
use delta_kernel::table_features::ColumnMappingMode;
use plimsoll_expr::SqlType;
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use serde_json::{Value, json};

use self::actions::build_add_action;
use self::features::{add_timestamp_ntz_feature, build_initial_protocol, check_writer_features};
use self::schema::{build_layout, find_keys, format_schema};
use super::actions::format_remove_actions;
use super::engine::{LogEngine, TABLE_ROOT};
use super::{DeltaVersion, LOG_DIRECTORY, run_kernel};
use crate::MetadataStorage;
use crate::lake::Revision;
use crate::lake::write::{
    Backoff, Committer, DEFAULT_FILE_BYTES, FileLayout, LakeWrite, NewTable, generate_uuid,
    get_current_time_ms,
};

const DEFAULT_CHECKPOINT_INTERVAL: u64 = 10;
/// A file of the log's directory. Until the first commit, it keeps the data files from being read as a table without a log.
const CREATION_MARKER: &str = "_plimsoll_creation";
const QUERY_ID_DIGIT_COUNT: usize = 32;

/// The latest version of a table, when a statement began.
#[derive(Clone)]
pub struct DeltaTable {
    storage: MetadataStorage,
    version: Arc<DeltaVersion>,
}

struct DeltaCommitter {
    storage: MetadataStorage,
    url: String,
    /// `None` for a new table.
    base: Option<DeltaTable>,
    layout: FileLayout,
    /// The protocol and the metadata of a new or replaced table. An append has none.
    definition_actions: Vec<Value>,
}

impl DeltaTable {
    /// Returns `None` if no commit is at the normalized `url`.
    pub async fn find_table(storage: &MetadataStorage, url: &str) -> Result<Option<Self>> {
        if storage.preview_directory(&format!("{url}/{LOG_DIRECTORY}")).await?.is_none() {
            return Ok(None);
        }
        let logs = storage.caches.logs.get_or_create_logs(&(url.into(), Revision::Latest));
        match logs.delta.read_version(storage, url, Revision::Latest).await {
            Err(error) if error.kind == ErrorKind::UndefinedTable => Ok(None),
            version => Ok(Some(Self { storage: storage.clone(), version: version? })),
        }
    }

    /// `url` must have no files, other than those of an earlier creation that has not committed.
    pub async fn prepare_creation(
        storage: &MetadataStorage,
        url: &str,
        definition: &NewTable,
    ) -> Result<LakeWrite> {
        let metadata = json!({
            "id": generate_uuid().to_string(),
            "format": {"provider": "parquet", "options": {}},
            "configuration": {},
            "createdTime": get_current_time_ms(),
        });
        let write = prepare_definition(storage, url, None, definition, metadata)?;
        let marker_url = format!("{url}/{LOG_DIRECTORY}/{CREATION_MARKER}");
        let is_own = |name: &String| {
            let is_number = |text: &str| text.bytes().all(|byte| byte.is_ascii_hexdigit());
            name == LOG_DIRECTORY
                || name.split_once('-').is_some_and(|(id, suffix)| {
                    id.len() == QUERY_ID_DIGIT_COUNT && is_number(id) && is_number(suffix)
                })
        };
        let names = storage.preview_directory(url).await?.unwrap_or_default().names;
        if storage.describe_file(url).await?.is_some()
            || !names.is_empty()
                && (!names.iter().all(is_own) || storage.describe_file(&marker_url).await?.is_none())
        {
            bail!(DuplicateFile, "{url} has files, and a new table needs an empty location");
        }
        storage.write_file(&marker_url, Default::default()).await.map(|()| write)
    }

    fn get_protocol(&self) -> Value {
        json!(self.version.snapshot.table_configuration().protocol())
    }

    fn get_metadata(&self) -> Value {
        json!(self.version.snapshot.table_configuration().metadata())
    }

    fn get_properties(&self) -> &HashMap<String, String> {
        self.version.snapshot.table_configuration().metadata().configuration()
    }

    fn has_column_mapping(&self) -> bool {
        self.version.snapshot.table_configuration().column_mapping_mode() != ColumnMappingMode::None
    }

    fn name_table(&self, error: Error) -> Error {
        error.with_context(format_args!("cannot write Delta table {}", self.version.url))
    }

    pub fn prepare_append(&self) -> Result<LakeWrite> {
        let metadata = self.version.snapshot.table_configuration().metadata();
        let schema = serde_json::from_str(metadata.schema_string()).unwrap_or_default();
        let layout = check_writer_features(&self.get_protocol(), self.get_properties())
            .and_then(|()| {
                build_layout(
                    &schema,
                    &find_keys(&schema, metadata.partition_columns()),
                    self.has_column_mapping(),
                )
            })
            .map_err(|error| self.name_table(error))?;
        Ok(build_write(&self.storage, &self.version.url, Some(self), layout, Vec::new()))
    }

    /// The table keeps its properties and its earlier versions.
    pub fn prepare_replacement(&self, definition: &NewTable) -> Result<LakeWrite> {
        check_writer_features(&self.get_protocol(), self.get_properties())
            .map_err(|error| self.name_table(error))?;
        if self
            .get_properties()
            .get("delta.appendOnly")
            .is_some_and(|value| value.eq_ignore_ascii_case("true"))
        {
            return Err(self.name_table(error!(
                PermissionDenied,
                "its property delta.appendOnly forbids a replacement"
            )));
        }
        if self.has_column_mapping() {
            return Err(self.name_table(error!(
                Unsupported,
                "a replacement with the feature columnMapping is not supported"
            )));
        }
        prepare_definition(&self.storage, &self.version.url, Some(self), definition, self.get_metadata())
    }

    /// Returns a line for each of the table's files, and their count.
    async fn format_removals(&self, time_ms: i64) -> Result<(String, usize)> {
        let (version, engine) = (self.version.clone(), LogEngine::new(&self.storage, &self.version.url));
        run_kernel(&self.version.url, move || {
            let (mut lines, convert_error) = (String::new(), |source| engine.convert_error(source));
            let scan = version.snapshot.clone().scan_builder().build().map_err(convert_error)?;
            for metadata in scan.scan_metadata(&engine).map_err(convert_error)? {
                format_remove_actions(metadata.map_err(convert_error)?.scan_files, time_ms, &mut lines)
                    .map_err(convert_error)?;
            }
            let file_count = lines.lines().count();
            Ok((lines, file_count))
        })
        .await
    }

    /// Returns `None` unless the table has in-commit timestamps.
    async fn read_commit_time(&self) -> Result<Option<i64>> {
        let (version, engine) = (self.version.clone(), LogEngine::new(&self.storage, &self.version.url));
        let read_time = move || {
            version.snapshot.get_in_commit_timestamp(&engine).map_err(|source| engine.convert_error(source))
        };
        run_kernel(&self.version.url, read_time).await
    }
}

/// `metadata` gets the columns of `definition`.
fn prepare_definition(
    storage: &MetadataStorage,
    url: &str,
    base: Option<&DeltaTable>,
    definition: &NewTable,
    mut metadata: Value,
) -> Result<LakeWrite> {
    let schema = format_schema(definition)?;
    let layout = build_layout(&schema, &definition.partitioning, false)?;
    metadata["schemaString"] = schema.to_string().into();
    metadata["partitionColumns"] =
        layout.keys.iter().map(|&(index, _)| layout.columns[index].name.as_str()).collect();
    let protocol = base.map_or_else(build_initial_protocol, DeltaTable::get_protocol);
    let has_timestamp_ntz =
        layout.columns.iter().any(|column| column.sql_type.contains_type(|part| *part == SqlType::Timestamp));
    let new_protocol = add_timestamp_ntz_feature(&protocol)
        .filter(|_| has_timestamp_ntz)
        .or(base.is_none().then_some(protocol));
    let mut actions = Vec::from_iter(new_protocol.map(|protocol| json!({"protocol": protocol})));
    actions.push(json!({"metaData": metadata}));
    Ok(build_write(storage, url, base, layout, actions))
}

fn build_write(
    storage: &MetadataStorage,
    url: &str,
    base: Option<&DeltaTable>,
    layout: FileLayout,
    definition_actions: Vec<Value>,
) -> LakeWrite {
    let committer = DeltaCommitter {
        storage: storage.clone(),
        url: url.into(),
        base: base.cloned(),
        layout: layout.clone(),
        definition_actions,
    };
    LakeWrite {
        layout,
        data_url: url.into(),
        target_file_bytes: DEFAULT_FILE_BYTES,
        committer: Box::new(committer),
    }
}

impl DeltaCommitter {
    /// Returns the latest version, unless it has a conflicting change. Only an append commutes with other commits, and only if
    /// they keep the table's definition.
    async fn check_conflicts(&self) -> Result<Option<DeltaTable>> {
        let current = DeltaTable::find_table(&self.storage, &self.url).await?;
        let describe_table = |table: &DeltaTable| {
            let version = table.version.snapshot.version();
            (
                table.get_protocol(),
                table.get_metadata(),
                (!self.definition_actions.is_empty()).then_some(version),
            )
        };
        if current.as_ref().map(describe_table) != self.base.as_ref().map(describe_table) {
            bail!(SourceChanged, "Delta table {} was changed during the statement; run it again", self.url);
        }
        Ok(current)
    }

    /// Its first line counts the others, which lets a reader notice a truncated copy.
    async fn format_commit_info(
        &self,
        current: Option<&DeltaTable>,
        files: &[WrittenFile],
        removed_count: usize,
    ) -> Result<Value> {
        let (operation, mode) = match (&self.base, self.definition_actions.is_empty()) {
            (None, _) => ("CREATE TABLE AS SELECT", "ErrorIfExists"),
            (Some(_), false) => ("CREATE OR REPLACE TABLE AS SELECT", "Overwrite"),
            (Some(_), true) => ("WRITE", "Append"),
        };
        let mut info = json!({
            "timestamp": get_current_time_ms(),
            "operation": operation,
            "operationParameters": {"mode": mode},
            "operationMetrics": {
                "num_added_files": files.len().to_string(),
                "num_removed_files": removed_count.to_string(),
                "num_added_rows": files.iter().map(|file| file.row_count).sum::<u64>().to_string(),
            },
            "isBlindAppend": false,
            "engineInfo": concat!("plimsoll/", env!("CARGO_PKG_VERSION")),
            "txnId": generate_uuid().to_string(),
        });
        if let Some(current) = current
            && let Some(previous_time) = current.read_commit_time().await?
        {
            info["inCommitTimestamp"] = get_current_time_ms().max(previous_time + 1).into();
        }
        Ok(json!({"commitInfo": info}))
    }

    /// The commit stands if this fails, and a later one has the next checkpoint.
    fn start_maintenance(&self, version: u64) {
        let interval = self
            .base
            .as_ref()
            .and_then(|base| base.get_properties().get("delta.checkpointInterval")?.parse().ok());
        let (storage, url) = (self.storage.clone(), self.url.clone());
        tokio::spawn(async move {
            let outcome = match version {
                0 => storage.delete_file(&format!("{url}/{LOG_DIRECTORY}/{CREATION_MARKER}")).await,
                _ if version.is_multiple_of(interval.unwrap_or(DEFAULT_CHECKPOINT_INTERVAL)) => {
                    write_checkpoint(&storage, &url, version).await
                }
                _ => Ok(()),
            };
            if let Err(error) = outcome {
                tracing::warn!(%error, "cannot maintain the log of Delta table {url} at version {version}");
            }
        });
    }
}

async fn write_checkpoint(storage: &MetadataStorage, url: &str, version: u64) -> Result<()> {
    let engine = LogEngine::new(storage, url);
    run_kernel(url, move || {
        let snapshot = Snapshot::builder_for(TABLE_ROOT).at_version(version).build(&engine);
        snapshot
            .and_then(|snapshot| snapshot.checkpoint(&engine, None))
            .map(drop)
            .map_err(|source| engine.convert_error(source))
    })
    .await
}

#[async_trait::async_trait]
impl Committer for DeltaCommitter {
    async fn commit_files(&self, directory_name: &str, files: &[WrittenFile]) -> Result<()> {
        let (is_append, time_ms) = (self.definition_actions.is_empty(), get_current_time_ms());
        if is_append && files.is_empty() {
            return Ok(());
        }
        let (removals, removed_count) = match self.base.as_ref().filter(|_| !is_append) {
            Some(base) => base.format_removals(time_ms).await?,
            None => Default::default(),
        };
        let mut lines =
            String::from_iter(self.definition_actions.iter().map(|action| format!("{action}\n"))) + &removals;
        tokio::task::block_in_place(|| {
            files.iter().try_for_each(|file| {
                build_add_action(directory_name, file, &self.layout, time_ms)
                    .map(|action| _ = writeln!(lines, "{action}"))
            })
        })?;
        let mut backoff = Backoff::new();
        loop {
            let current = self.check_conflicts().await?;
            let info = self.format_commit_info(current.as_ref(), files, removed_count).await?;
            let version = current.map_or(0, |current| current.version.snapshot.version() + 1);
            let url = format!("{}/{LOG_DIRECTORY}/{version:020}.json", self.url);
            if self.storage.commit_file(&url, format!("{info}\n{lines}").into()).await? {
                self.start_maintenance(version);
                return Ok(());
            }
            if !backoff.wait_for_retry().await {
                bail!(
                    SourceChanged,
                    "Delta table {} kept changing during the statement; run it again",
                    self.url
                );
            }
        }
    }
}
