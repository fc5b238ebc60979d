//! Publishes data files as one snapshot.
//!
//! Every attempt has the same snapshot id, and requires the parent that it has read. So at most one attempt takes effect, and
//! the next load of the table tells whether one has.

use futures::future::join_all;
use iceberg::spec::{MAIN_BRANCH, PartitionSpec, Schema, SnapshotRef};
use iceberg_reqwest::{Method, StatusCode};
use plimsoll_protocol::data_files::WrittenFile;
use plimsoll_protocol::{Error, ErrorKind, Result, bail, error};
use plimsoll_storage::name_file;
use serde_json::{Map, Value, json};

use super::IcebergTable;
use super::manifests::{ListedManifest, ManifestEncoder, encode_manifest_list, parse_live_manifests};
use crate::MetadataStorage;
use crate::lake::iceberg::IcebergLog;
use crate::lake::write::{Backoff, Committer, generate_uuid, get_current_time_ms};
use crate::lake::{Revision, run_blocking};

const MAX_MANIFEST_FILE_COUNT: usize = 2000;

#[derive(Clone, Copy, PartialEq)]
pub enum Operation {
    Create,
    Replace,
    Append,
}

pub struct IcebergCommitter {
    /// As it was before the statement's query. For a creation it is the staged table.
    pub table: IcebergTable,
    pub storage: MetadataStorage,
    pub metadata_url: String,
    pub operation: Operation,
    /// Those of the new files.
    pub schema: Schema,
    pub spec: PartitionSpec,
    /// They precede the new snapshot.
    pub updates: Vec<Value>,
}

struct Commit<'a> {
    committer: &'a IcebergCommitter,
    files: &'a [WrittenFile],
    snapshot_id: i64,
    /// It is a part of each file's name.
    uuid: uuid::Uuid,
    manifests: Vec<ListedManifest>,
    /// The names of the manifests and then of the manifest lists that may have been written.
    file_names: Vec<String>,
    /// The head and the sequence number of each request that had no definite answer.
    unanswered_requests: Vec<(Option<i64>, i64)>,
}

#[async_trait::async_trait]
impl Committer for IcebergCommitter {
    async fn commit_files(&self, directory_name: &str, files: &[WrittenFile]) -> Result<()> {
        if self.operation == Operation::Append && files.is_empty() {
            return Ok(());
        }
        let mut commit = Commit {
            committer: self,
            files,
            snapshot_id: rand::random_range(1..=i64::MAX),
            uuid: generate_uuid(),
            manifests: Vec::new(),
            file_names: Vec::new(),
            unanswered_requests: Vec::new(),
        };
        let outcome = async {
            commit.write_manifests(directory_name).await?;
            commit.run_attempts().await
        }
        .await;
        let mut unused_names = commit.file_names;
        match &outcome {
            Ok(list_path) => {
                unused_names.retain(|name| name.starts_with("snap-") && !list_path.ends_with(name))
            }
            Err(error) if !commit.unanswered_requests.is_empty() => {
                bail!(
                    CommitOutcomeUnknown,
                    "table \"{}\" has all of the statement or none of it: {error}",
                    self.table.get_full_name()
                )
            }
            Err(_) => {}
        }
        let (storage, url) = (self.storage.clone(), self.metadata_url.clone());
        // The storage may hang, and a file that remains is harmless.
        tokio::spawn(async move {
            join_all(
                unused_names.iter().map(async |name| storage.delete_file(&format!("{url}/{name}")).await),
            )
            .await
        });
        outcome.map(drop)
    }
}

impl IcebergCommitter {
    fn build_conflict_error(&self, change: &str) -> Error {
        error!(
            SourceChanged,
            "table \"{}\" {change} during the statement; run it again",
            self.table.get_full_name()
        )
    }

    /// Returns the table to which the snapshot is added, unless `current` has a conflicting change.
    fn check_conflicts<'a>(&'a self, current: Option<&'a IcebergTable>) -> Result<&'a IcebergTable> {
        let current = match (self.operation, current) {
            (Operation::Create, None) => return Ok(&self.table),
            (Operation::Create, Some(_)) => return Err(self.build_conflict_error("was created")),
            (_, Some(current)) if current.metadata.uuid() == self.table.metadata.uuid() => current,
            _ => return Err(self.build_conflict_error("was dropped or renamed")),
        };
        let is_compatible = if self.operation == Operation::Append {
            let (written, fields) = (self.schema.as_struct(), current.metadata.current_schema().as_struct());
            written.fields().iter().all(|field| fields.field_by_id(field.id).is_some())
                && fields.fields().iter().all(|field| match written.field_by_id(field.id) {
                    Some(earlier) => {
                        earlier.field_type == field.field_type && earlier.required >= field.required
                    }
                    None => !field.required && field.write_default.is_none(),
                })
                && current.metadata.partition_spec_by_id(self.spec.spec_id()).is_some()
                && current.get_format_version() == self.table.get_format_version()
        } else {
            // The query may have read the table, so its new rows would be lost.
            list_requirements(current, self.operation) == list_requirements(&self.table, self.operation)
        };
        if is_compatible { Ok(current) } else { Err(self.build_conflict_error("was changed")) }
    }

    async fn list_live_manifests(
        &self,
        table: &IcebergTable,
        snapshot: &SnapshotRef,
    ) -> Result<Vec<ListedManifest>> {
        let version = IcebergLog::default().select_version(
            &table.get_url()?,
            table.metadata.clone(),
            Revision::Latest,
        )?;
        // A truncated list must not become the base of a valid one.
        version.list_manifests(&self.storage, snapshot).await?;
        let (url, bytes) = version.table.read_file(&self.storage, snapshot.manifest_list()).await?;
        run_blocking(move || parse_live_manifests(&bytes).map_err(|error| name_file(&url, error))).await
    }
}

fn list_requirements(table: &IcebergTable, operation: Operation) -> Vec<Value> {
    let (metadata, members) = (&table.metadata, &table.members);
    let mut requirements = vec![
        json!({"type": "assert-table-uuid", "uuid": metadata.uuid().to_string()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": metadata.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": metadata.current_schema_id()}),
    ];
    match operation {
        Operation::Create => requirements = vec![json!({"type": "assert-create"})],
        Operation::Replace => requirements.extend([
            json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": metadata.last_column_id()}),
            json!({"type": "assert-last-assigned-partition-id", "last-assigned-partition-id": members["last-partition-id"]}),
            json!({"type": "assert-default-spec-id", "default-spec-id": members["default-spec-id"]}),
        ]),
        Operation::Append => {}
    }
    requirements
}

impl Commit<'_> {
    async fn write_file(&mut self, name: String, content: Vec<u8>) -> Result<()> {
        let url = format!("{}/{name}", self.committer.metadata_url);
        self.file_names.push(name);
        self.committer.storage.write_file(&url, content.into()).await
    }

    fn format_metadata_path(&self, name: &str) -> String {
        format!("{}/{name}", self.committer.table.get_directory_path("metadata"))
    }

    async fn write_manifests(&mut self, directory_name: &str) -> Result<()> {
        let IcebergCommitter { table, schema, spec, .. } = self.committer;
        let encoder = ManifestEncoder {
            format_version: table.get_format_version(),
            snapshot_id: self.snapshot_id,
            schema,
            spec,
            table_properties: table.metadata.properties(),
            directory_path: &format!("{}/{directory_name}", table.get_directory_path("data")),
        };
        for (index, files) in self.files.chunks(MAX_MANIFEST_FILE_COUNT).enumerate() {
            let name = format!("{}-m{index}.avro", self.uuid);
            let path = self.format_metadata_path(&name);
            let (content, manifest) = tokio::task::block_in_place(|| encoder.encode_manifest(path, files));
            self.write_file(name, content).await?;
            self.manifests.push(manifest);
        }
        Ok(())
    }

    /// Returns the path of the committed manifest list.
    async fn run_attempts(&mut self) -> Result<String> {
        let (mut backoff, mut refusal) = (Backoff::new(), None);
        loop {
            let error = match self.run_attempt(&mut refusal).await {
                Ok(Ok(list_path)) => return Ok(list_path),
                Ok(Err(error)) => error,
                Err(error) if error.kind == ErrorKind::Io && !self.unanswered_requests.is_empty() => error,
                Err(error) => return Err(error),
            };
            if !backoff.wait_for_retry().await {
                return Err(error);
            }
        }
    }

    /// The inner error calls for another attempt. `refusal` is set to a final answer of the catalog. The attempt after that
    /// only loads the table, since a conflict can have any status.
    async fn run_attempt(&mut self, refusal: &mut Option<(Vec<Value>, Error)>) -> Result<Result<String>> {
        let IcebergCommitter { table, operation, .. } = self.committer;
        let current = table.reload_table().await?;
        if let Some(snapshot) =
            current.as_ref().and_then(|current| current.metadata.snapshot_by_id(self.snapshot_id))
        {
            return Ok(Ok(snapshot.manifest_list().into()));
        }
        self.resolve_unanswered_requests(current.as_ref())?;
        let base = self.committer.check_conflicts(current.as_ref())?;
        let requirements = list_requirements(base, *operation);
        if let Some((_, error)) = refusal.clone().filter(|(refused, _)| *refused == requirements) {
            return Err(error);
        }
        let snapshot = self.write_snapshot(base).await?;
        let mut updates = self.committer.updates.clone();
        updates.extend([
            json!({"action": "add-snapshot", "snapshot": snapshot}),
            json!({"action": "set-snapshot-ref", "ref-name": MAIN_BRANCH, "type": "branch", "snapshot-id": self.snapshot_id}),
        ]);
        let request = json!({"requirements": requirements, "updates": updates});
        let status =
            table.catalog.send_change(&table.schema_name, &table.name, Method::POST, Some(request)).await?;
        Ok(match status {
            Ok(status) if status.is_success() => {
                Ok(snapshot["manifest-list"].as_str().unwrap_or_default().into())
            }
            Ok(StatusCode::CONFLICT) => Err(self.committer.build_conflict_error("kept changing")),
            Ok(status) if status.is_client_error() && status != StatusCode::REQUEST_TIMEOUT => {
                let error = table.catalog.build_refusal_error("a commit to", &table.get_full_name(), status);
                Err(refusal.insert((requirements, error)).1.clone())
            }
            _ => {
                let sequence_number = snapshot["sequence-number"].as_i64().unwrap_or(0);
                self.unanswered_requests.push((base.metadata.current_snapshot_id(), sequence_number));
                Err(table.catalog.build_unanswered_error(status))
            }
        })
    }

    /// `current` lacks the snapshot. A request has then had no effect, and will have none, if another snapshot has succeeded
    /// its head. Fails if the snapshot may have expired, or may be in a table that has another name now.
    fn resolve_unanswered_requests(&mut self, current: Option<&IcebergTable>) -> Result<()> {
        let Some(&(head_id, _)) = self.unanswered_requests.first() else { return Ok(()) };
        let metadata = match current.map(|current| &current.metadata) {
            Some(metadata) if metadata.uuid() == self.committer.table.metadata.uuid() => metadata,
            // The attempt fails with the conflict, unless the table has yet to be created.
            _ => return Ok(()),
        };
        if metadata.current_snapshot_id() == head_id {
            return Ok(());
        }
        self.unanswered_requests.retain(|&(head_id, sequence_number)| {
            !metadata.snapshots().any(|other| match sequence_number {
                0 => other.parent_snapshot_id() == head_id,
                _ => other.sequence_number() == sequence_number,
            })
        });
        if !self.unanswered_requests.is_empty() {
            bail!(SourceChanged, "the snapshots after a commit without an answer have expired");
        }
        Ok(())
    }

    /// Writes a manifest list on top of `base`, and returns its snapshot. As with Java, that of a replacement has no parent.
    async fn write_snapshot(&mut self, base: &IcebergTable) -> Result<Value> {
        let parent =
            base.metadata.current_snapshot().filter(|_| self.committer.operation == Operation::Append);
        let mut manifests = self.manifests.clone();
        if let Some(parent) = parent {
            manifests.extend(self.committer.list_live_manifests(base, parent).await?);
        }
        let format_version = base.get_format_version();
        let sequence_number = if format_version == 1 { 0 } else { base.metadata.last_sequence_number() + 1 };
        let name = format!(
            "snap-{}-{}-{}.avro",
            self.snapshot_id,
            self.file_names.len() - self.manifests.len(),
            self.uuid
        );
        let mut snapshot = json!({
            "snapshot-id": self.snapshot_id,
            "timestamp-ms": get_current_time_ms().max(base.metadata.last_updated_ms() + 1),
            "manifest-list": self.format_metadata_path(&name),
            "schema-id": match self.committer.operation {
                Operation::Append => base.metadata.current_schema_id(),
                _ => self.committer.schema.schema_id(),
            },
            "summary": self.build_summary(parent),
        });
        if let Some(parent) = parent {
            snapshot["parent-snapshot-id"] = parent.snapshot_id().into();
        }
        if format_version > 1 {
            snapshot["sequence-number"] = sequence_number.into();
        }
        let properties = ["snapshot-id", "parent-snapshot-id", "sequence-number"]
            .map(|name| (name, snapshot[name].to_string()));
        let properties = [&properties[..], &[("format-version", format_version.to_string())]].concat();
        self.write_file(name, encode_manifest_list(&manifests, sequence_number, properties)).await?;
        Ok(snapshot)
    }

    fn build_summary(&self, parent: Option<&SnapshotRef>) -> Map<String, Value> {
        let sum_files =
            |get_count: fn(&WrittenFile) -> u64| Some(self.files.iter().map(get_count).sum::<u64>());
        let added_counts = [
            ("data-files", sum_files(|_| 1)),
            ("records", sum_files(|file| file.row_count)),
            ("files-size", sum_files(|file| file.byte_count)),
            ("delete-files", None),
            ("position-deletes", None),
            ("equality-deletes", None),
        ];
        let mut summary = Map::new();
        let mut add_member =
            |name: &str, value: &dyn ToString| summary.insert(name.into(), value.to_string().into());
        add_member("operation", &"append");
        add_member("engine-name", &"plimsoll");
        add_member("engine-version", &env!("CARGO_PKG_VERSION"));
        for (name, added_count) in added_counts {
            let total_name = format!("total-{name}");
            let read_total = |parent: &SnapshotRef| {
                parent.summary().additional_properties.get(&total_name)?.parse::<u64>().ok()
            };
            if let Some(count) = added_count {
                add_member(&format!("added-{name}"), &count);
            }
            if let Some(total) = parent.map_or(Some(0), read_total) {
                add_member(&total_name, &(total + added_count.unwrap_or(0)));
            }
        }
        summary
    }
}
