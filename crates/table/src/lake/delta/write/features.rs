//! The writer features that are honoured, and the protocol of a new or replaced table.

use std::collections::HashMap;

use plimsoll_protocol::{Result, bail};
use serde_json::{Value, json};

const READER_FEATURES_VERSION: u64 = 3;
const WRITER_FEATURES_VERSION: u64 = 7;
const TIMESTAMP_NTZ_FEATURE: &str = "timestampNtz";
/// Each with the writer version that implies it. What a table does with one is checked with its columns or properties.
const LEGACY_FEATURES: [(&str, u64); 7] = [
    ("appendOnly", 2),
    ("invariants", 2),
    ("checkConstraints", 3),
    ("changeDataFeed", 4),
    ("generatedColumns", 4),
    ("columnMapping", 5),
    ("identityColumns", 6),
];
const OTHER_FEATURES: [&str; 10] = [
    "allowColumnDefaults",
    "deletionVectors",
    "domainMetadata",
    "inCommitTimestamp",
    TIMESTAMP_NTZ_FEATURE,
    "typeWidening",
    "v2Checkpoint",
    "vacuumProtocolCheck",
    "variantShredding",
    "variantType",
];

fn list_features(protocol: &Value, name: &str) -> Vec<String> {
    protocol[name]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(|feature| Some(feature.as_str()?.into()))
        .collect()
}

pub fn check_writer_features(protocol: &Value, properties: &HashMap<String, String>) -> Result<()> {
    let version = protocol["minWriterVersion"].as_u64().unwrap_or_default();
    if version > WRITER_FEATURES_VERSION {
        bail!(Unsupported, "the writer version {version} is not supported");
    }
    for feature in list_features(protocol, "writerFeatures") {
        let name = feature.trim_end_matches("-preview");
        if !OTHER_FEATURES.contains(&name) && LEGACY_FEATURES.iter().all(|(other, _)| *other != name) {
            bail!(Unsupported, "the writer feature {feature} is not supported");
        }
    }
    match properties.keys().find_map(|key| key.strip_prefix("delta.constraints.")) {
        Some(name) => {
            bail!(Unsupported, "the constraint \"{name}\" of the feature checkConstraints is not supported")
        }
        None => Ok(()),
    }
}

pub fn build_initial_protocol() -> Value {
    json!({"minReaderVersion": 1, "minWriterVersion": 2})
}

/// Returns `None` if `protocol` has the feature. Its table has no column mapping.
pub fn add_timestamp_ntz_feature(protocol: &Value) -> Option<Value> {
    let [mut reader_features, mut writer_features] =
        ["readerFeatures", "writerFeatures"].map(|name| list_features(protocol, name));
    if reader_features.iter().any(|feature| feature == TIMESTAMP_NTZ_FEATURE) {
        return None;
    }
    let version = protocol["minWriterVersion"]
        .as_u64()
        .filter(|&version| version < WRITER_FEATURES_VERSION)
        .unwrap_or(0);
    writer_features.extend(
        LEGACY_FEATURES.iter().filter(|feature| feature.1 <= version).map(|feature| feature.0.into()),
    );
    if protocol["minReaderVersion"] != READER_FEATURES_VERSION {
        reader_features.extend(writer_features.iter().find(|feature| *feature == "columnMapping").cloned());
    }
    reader_features.push(TIMESTAMP_NTZ_FEATURE.into());
    writer_features.push(TIMESTAMP_NTZ_FEATURE.into());
    Some(json!({
        "minReaderVersion": READER_FEATURES_VERSION,
        "minWriterVersion": WRITER_FEATURES_VERSION,
        "readerFeatures": reader_features,
        "writerFeatures": writer_features,
    }))
}
