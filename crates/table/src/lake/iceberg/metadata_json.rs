//! Parses a table's metadata, from a file or from a catalog.

use std::sync::Arc;

use iceberg::spec::{TableMetadata, Transform};
use plimsoll_protocol::{Error, Result, bail, error};
use serde_json::{Map, Value, json};

const MAX_FORMAT_VERSION: u64 = 3;
pub const FIRST_PARTITION_FIELD_ID: i32 = 1000;

pub fn convert_json_error(name: &str, source: serde_json::Error) -> Error {
    error!(DataCorrupted, "{name} is not valid Iceberg metadata: {source}")
}

/// Returns a type in `schemas` for which the `iceberg` crate rejects the whole table.
fn find_unsupported_type(schemas: &Value) -> Option<&str> {
    match schemas {
        Value::Array(items) => items.iter().find_map(find_unsupported_type),
        Value::Object(members) => ["fields", "type", "element", "key", "value"]
            .iter()
            .find_map(|&key| find_unsupported_type(members.get(key)?)),
        _ => schemas.as_str().filter(|name| name.starts_with("geo") || *name == "unknown"),
    }
}

/// Adds each member of `defaults` that `object` lacks or has as null.
fn add_defaults(object: &mut Value, defaults: Value) {
    let (Value::Object(members), Value::Object(defaults)) = (object, defaults) else { return };
    for (key, default) in defaults {
        let value = members.entry(key).or_insert(Value::Null);
        if value.is_null() {
            *value = default;
        }
    }
}

/// Adds the members that are optional only in format version 1.
fn complete_version_1(metadata: &mut Value) {
    let mut schema = metadata["schema"].take();
    add_defaults(&mut schema, json!({"schema-id": 0}));
    let defaults = json!({
        "table-uuid": uuid::Uuid::nil().to_string(),
        "last-sequence-number": 0,
        "current-schema-id": schema["schema-id"],
        "schemas": [schema],
        "partition-specs": [{"spec-id": 0, "fields": metadata["partition-spec"].take()}],
        "last-partition-id": 0,
    });
    add_defaults(metadata, defaults);
    for snapshot in metadata["snapshots"].as_array_mut().into_iter().flatten() {
        add_defaults(snapshot, json!({"manifest-list": ""}));
    }
}

/// Readers must ignore a transform that they do not know. Format version 1 may omit the fields' ids.
fn complete_partition_spec(spec: &mut Value) {
    for (field, id) in spec["fields"].as_array_mut().into_iter().flatten().zip(FIRST_PARTITION_FIELD_ID..) {
        add_defaults(field, json!({"field-id": id, "source-id": field["source-ids"][0]}));
        if let Some(transform) = field["transform"].as_str()
            && (transform.parse::<Transform>().is_err() || !field["source-ids"][1].is_null())
        {
            field["transform"] = Transform::Unknown.to_string().into();
        }
    }
}

/// Every table is parsed as one of the last format version, since the `iceberg` crate rejects what writers leave in
/// earlier ones, such as an `initial-default`. `name` is for errors.
pub fn parse_metadata(name: &str, members: Map<String, Value>) -> Result<Arc<TableMetadata>> {
    const UNUSED_SPEC_ID: i32 = -1;
    let mut metadata = Value::Object(members);
    match metadata["format-version"].as_u64() {
        None | Some(0) => {
            bail!(DataCorrupted, "{name} is not valid Iceberg metadata: it has no format-version")
        }
        Some(1) => complete_version_1(&mut metadata),
        Some(2..=MAX_FORMAT_VERSION) => {}
        Some(version) => {
            bail!(Unsupported, "{name} has Iceberg's format version {version}, which is not supported")
        }
    }
    if let Some(type_name) = find_unsupported_type(&metadata["schemas"]) {
        bail!(Unsupported, "{name} has a column of the type {type_name}, which is not supported");
    }
    // The snapshots of version 1 remain after an upgrade.
    for snapshot in metadata["snapshots"].as_array_mut().into_iter().flatten() {
        add_defaults(snapshot, json!({"sequence-number": 0, "summary": {"operation": "append"}}));
        // This is invalid, but Iceberg's Java reader assumes the same.
        if let Some(summary) = snapshot.get_mut("summary") {
            add_defaults(summary, json!({"operation": "overwrite"}));
        }
    }
    // The default spec keeps a removed field, whose source column may have been dropped.
    if let Some(specs) = metadata["partition-specs"].as_array_mut() {
        specs.iter_mut().filter(|spec| spec.is_object()).for_each(complete_partition_spec);
        specs.push(json!({"spec-id": UNUSED_SPEC_ID, "fields": []}));
    }
    // Only writers need these.
    metadata["default-spec-id"] = UNUSED_SPEC_ID.into();
    metadata["sort-orders"] = json!([]);
    metadata["default-sort-order-id"] = 0.into();
    metadata["next-row-id"] = 0.into();
    metadata["format-version"] = MAX_FORMAT_VERSION.into();
    serde_json::from_value(metadata).map_err(|source| convert_json_error(name, source))
}
