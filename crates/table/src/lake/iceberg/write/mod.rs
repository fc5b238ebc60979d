//! Creates, replaces, appends to and drops the tables of a REST catalog.

mod avro;
mod commit;
mod manifests;
mod schema;

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::{PartitionSpec, Schema, TableMetadata};
use iceberg_reqwest::{Method, StatusCode};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use serde_json::{Map, Value, json};

use self::commit::{IcebergCommitter, Operation};
use self::schema::{build_layout, create_partition_spec, create_schema};
use super::RestCatalog;
use super::metadata_json::{FIRST_PARTITION_FIELD_ID, parse_metadata};
use crate::MetadataStorage;
use crate::lake::files::convert_absolute_path;
use crate::lake::run_blocking;
use crate::lake::write::{Backoff, DEFAULT_FILE_BYTES, LakeWrite, NewTable};

const FORMAT_VERSION: u64 = 2;
const UNSORTED_ORDER_ID: i64 = 0;

/// A table as its catalog has described it.
#[derive(Clone)]
pub struct IcebergTable {
    catalog: Arc<RestCatalog>,
    schema_name: String,
    name: String,
    metadata: Arc<TableMetadata>,
    /// The members that [`parse_metadata`] replaces.
    members: Value,
}

impl RestCatalog {
    /// Returns `None` if the table does not exist.
    pub async fn find_table(self: &Arc<Self>, schema_name: &str, name: &str) -> Result<Option<IcebergTable>> {
        match self.request_metadata(schema_name, name).await? {
            Some(members) => self.parse_table(schema_name, name, members).await.map(Some),
            None => Ok(None),
        }
    }

    async fn parse_table(
        self: &Arc<Self>,
        schema_name: &str,
        name: &str,
        metadata: Map<String, Value>,
    ) -> Result<IcebergTable> {
        let kept_names = ["format-version", "default-spec-id", "last-partition-id", "sort-orders"];
        let members =
            kept_names.into_iter().filter_map(|name| Some((name, metadata.get(name)?.clone()))).collect();
        let subject = format!("the metadata of table \"{schema_name}.{name}\"");
        let metadata = run_blocking(move || parse_metadata(&subject, metadata)).await?;
        Ok(IcebergTable {
            catalog: self.clone(),
            schema_name: schema_name.into(),
            name: name.into(),
            metadata,
            members,
        })
    }

    /// The catalog only stages the table, which exists once the write commits.
    pub async fn prepare_creation(
        self: &Arc<Self>,
        storage: &MetadataStorage,
        (schema_name, name): (&str, &str),
        definition: &NewTable,
        location: Option<&str>,
        mut properties: HashMap<String, String>,
    ) -> Result<LakeWrite> {
        let schema = create_schema(definition, None)?;
        properties.insert("format-version".into(), FORMAT_VERSION.to_string());
        let mut request = json!({
            "name": name,
            "schema": schema,
            "partition-spec": create_partition_spec(definition, &schema)?,
            "properties": properties,
            "stage-create": true,
        });
        if let Some(location) = location {
            request["location"] = location.into();
        }
        let table =
            self.parse_table(schema_name, name, self.stage_table(schema_name, name, &request).await?).await?;
        let (metadata, spec) = (&table.metadata, table.get_default_spec()?);
        properties.extend(metadata.properties().clone());
        properties.remove("format-version");
        let updates = vec![
            json!({"action": "assign-uuid", "uuid": metadata.uuid().to_string()}),
            json!({"action": "upgrade-format-version", "format-version": table.get_format_version()}),
            json!({"action": "add-schema", "schema": metadata.current_schema(), "last-column-id": metadata.last_column_id()}),
            json!({"action": "set-current-schema", "schema-id": -1}),
            json!({"action": "add-spec", "spec": spec}),
            json!({"action": "set-default-spec", "spec-id": -1}),
            json!({"action": "add-sort-order", "sort-order": {"order-id": UNSORTED_ORDER_ID, "fields": []}}),
            json!({"action": "set-default-sort-order", "sort-order-id": -1}),
            json!({"action": "set-location", "location": metadata.location()}),
            json!({"action": "set-properties", "updates": properties}),
        ];
        table
            .prepare_write(
                storage,
                Operation::Create,
                Schema::clone(metadata.current_schema()),
                spec,
                updates,
            )
            .await
    }
}

impl IcebergTable {
    pub fn get_property(&self, name: &str) -> Option<&str> {
        self.metadata.properties().get(name).map(String::as_str)
    }

    pub fn get_url(&self) -> Result<String> {
        convert_absolute_path(self.metadata.location().trim_end_matches('/'))
    }

    fn get_full_name(&self) -> String {
        format!("{}.{}", self.schema_name, self.name)
    }

    fn get_format_version(&self) -> u64 {
        self.members["format-version"].as_u64().unwrap_or_default()
    }

    fn get_default_spec(&self) -> Result<PartitionSpec> {
        let id = self.members["default-spec-id"].as_i64().unwrap_or(0) as i32;
        let spec = self.metadata.partition_spec_by_id(id).map(|spec| PartitionSpec::clone(spec));
        spec.ok_or_else(|| {
            error!(DataCorrupted, "Iceberg table \"{}\" lacks partition spec {id}", self.get_full_name())
        })
    }

    async fn reload_table(&self) -> Result<Option<Self>> {
        self.catalog.find_table(&self.schema_name, &self.name).await
    }

    /// Returns the directory of the files of `kind`, which is `data` or `metadata`, as the metadata spells it.
    fn get_directory_path(&self, kind: &str) -> String {
        match self.get_property(&format!("write.{kind}.path")) {
            Some(path) => path.trim_end_matches('/').into(),
            None => format!("{}/{kind}", self.metadata.location().trim_end_matches('/')),
        }
    }

    pub async fn prepare_append(&self, storage: &MetadataStorage) -> Result<LakeWrite> {
        let schema = Schema::clone(self.metadata.current_schema());
        self.prepare_write(storage, Operation::Append, schema, self.get_default_spec()?, Vec::new()).await
    }

    /// The table keeps its location, its properties and its earlier snapshots.
    pub async fn prepare_replacement(
        &self,
        storage: &MetadataStorage,
        definition: &NewTable,
    ) -> Result<LakeWrite> {
        if self.get_format_version() == 1 {
            bail!(
                Unsupported,
                "replacing Iceberg table \"{}\", which has format version 1, is not supported",
                self.get_full_name()
            );
        }
        let (metadata, mut updates) = (&self.metadata, Vec::new());
        let schema = create_schema(definition, Some(metadata))?;
        let is_same = |other: &&Arc<Schema>| {
            other.as_struct() == schema.as_struct() && other.identifier_field_ids().len() == 0
        };
        let schema = match metadata.schemas_iter().find(is_same) {
            Some(earlier) => Schema::clone(earlier),
            None => {
                let id = metadata.schemas_iter().map(|other| other.schema_id() + 1).max().unwrap_or(0);
                let schema = schema.into_builder().with_schema_id(id).build().expect("the schema was valid");
                let last_id = schema.highest_field_id().max(metadata.last_column_id());
                updates.push(json!({"action": "add-schema", "schema": schema, "last-column-id": last_id}));
                schema
            }
        };
        updates.push(json!({"action": "set-current-schema", "schema-id": schema.schema_id()}));
        let spec = self.assign_partition_ids(&create_partition_spec(definition, &schema)?);
        if metadata.partition_spec_by_id(spec.spec_id()).is_none() {
            updates.push(json!({"action": "add-spec", "spec": spec}));
        }
        updates.push(json!({"action": "set-default-spec", "spec-id": spec.spec_id()}));
        if !self.members["sort-orders"]
            .as_array()
            .into_iter()
            .flatten()
            .any(|order| order["order-id"] == UNSORTED_ORDER_ID)
        {
            updates.push(json!({"action": "add-sort-order", "sort-order": {"order-id": UNSORTED_ORDER_ID, "fields": []}}));
        }
        updates.push(json!({"action": "set-default-sort-order", "sort-order-id": UNSORTED_ORDER_ID}));
        self.prepare_write(storage, Operation::Replace, schema, spec, updates).await
    }

    /// A field or a spec that the table has had keeps its id.
    fn assign_partition_ids(&self, spec: &PartitionSpec) -> PartitionSpec {
        // `parse_metadata` has added one with a negative id.
        let specs = Vec::from_iter(self.metadata.partition_specs_iter().filter(|other| other.spec_id() >= 0));
        let last_id = self.members["last-partition-id"].as_i64().unwrap_or(0) as i32;
        let (mut last_id, mut fields) = (last_id.max(FIRST_PARTITION_FIELD_ID - 1), spec.fields().to_vec());
        for field in &mut fields {
            let mut earlier_fields = specs.iter().flat_map(|other| other.fields());
            let earlier = earlier_fields
                .find(|other| (other.source_id, other.transform) == (field.source_id, field.transform));
            last_id += i32::from(earlier.is_none());
            field.field_id = earlier.map_or(last_id, |earlier| earlier.field_id);
        }
        let next_id = specs.iter().map(|other| other.spec_id() + 1).max().unwrap_or(0);
        let id =
            specs.iter().find(|other| other.fields() == fields).map_or(next_id, |earlier| earlier.spec_id());
        serde_json::from_value(json!({"spec-id": id, "fields": fields}))
            .expect("it has the members of a spec")
    }

    async fn prepare_write(
        &self,
        storage: &MetadataStorage,
        operation: Operation,
        schema: Schema,
        spec: PartitionSpec,
        updates: Vec<Value>,
    ) -> Result<LakeWrite> {
        let (name, format_version) = (self.get_full_name(), self.get_format_version());
        if format_version > FORMAT_VERSION || self.get_property("encryption.key-id").is_some() {
            bail!(
                Unsupported,
                "writing Iceberg table \"{name}\" is not supported: it has format version 3, or uses encryption"
            );
        }
        let [data_url, metadata_url] =
            ["data", "metadata"].map(|kind| convert_absolute_path(&self.get_directory_path(kind)));
        let (data_url, metadata_url) = (data_url?, metadata_url?);
        for url in [self.get_url()?, data_url.clone(), metadata_url.clone()] {
            (storage.check_location)(url).await?;
        }
        let target_file_bytes =
            self.get_property("write.target-file-size-bytes").and_then(|text| text.parse().ok());
        let (table, storage) = (self.clone(), storage.clone());
        Ok(LakeWrite {
            layout: build_layout(&schema, &spec)?,
            data_url,
            target_file_bytes: target_file_bytes.unwrap_or(DEFAULT_FILE_BYTES),
            committer: Box::new(IcebergCommitter {
                table,
                storage,
                metadata_url,
                operation,
                schema,
                spec,
                updates,
            }),
        })
    }

    /// Removes the table from the catalog, without asking for its files to be purged.
    pub async fn drop_table(&self) -> Result<()> {
        let (name, mut backoff, mut is_in_doubt) = (self.get_full_name(), Backoff::new(), false);
        loop {
            let dropping = async {
                match self.reload_table().await? {
                    Some(current) if current.metadata.uuid() == self.metadata.uuid() => {}
                    _ if is_in_doubt => return Ok(()),
                    _ => bail!(SourceChanged, "another statement has dropped table \"{name}\""),
                }
                let status =
                    self.catalog.send_change(&self.schema_name, &self.name, Method::DELETE, None).await?;
                match status {
                    Ok(status) if status.is_success() => Ok(()),
                    Ok(StatusCode::NOT_FOUND) if is_in_doubt => Ok(()),
                    Ok(status) if status.is_client_error() => {
                        Err(self.catalog.build_refusal_error("dropping", &name, status))
                    }
                    _ => {
                        is_in_doubt = true;
                        Err(self.catalog.build_unanswered_error(status))
                    }
                }
            };
            match dropping.await {
                Err(error)
                    if is_in_doubt && (error.kind != ErrorKind::Io || !backoff.wait_for_retry().await) =>
                {
                    bail!(CommitOutcomeUnknown, "table \"{name}\" may or may not have been dropped: {error}")
                }
                Err(_) if is_in_doubt => {}
                outcome => return outcome,
            }
        }
    }
}
