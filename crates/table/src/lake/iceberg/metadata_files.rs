//! Finds the current metadata of a table without its catalog.

use std::io::Read;
use std::sync::Arc;
use std::time::SystemTime;

use flate2::read::GzDecoder;
use iceberg::spec::TableMetadata;
use parking_lot::Mutex;
use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::FileEntry;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::{MAX_METADATA_FILE_BYTES, METADATA_DIRECTORY, read_whole_file};
use crate::MetadataStorage;
use crate::lake::run_blocking;

const HINT_NAME: &str = "version-hint.text";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const MAX_FORMAT_VERSION: u64 = 3;
const MEMORY_BYTES_PER_JSON_BYTE: u64 = 4;

/// Metadata, and an estimate of its memory in bytes.
type SizedMetadata = (Arc<TableMetadata>, u64);

/// The metadata that was last read, with the files by which it was chosen.
#[derive(Default)]
pub struct MetadataFiles(Mutex<Option<(Vec<FileEntry>, SizedMetadata)>>);

struct Candidate<'a> {
    number: u64,
    file: &'a FileEntry,
    modification_time: SystemTime,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Header {
    format_version: u64,
    table_uuid: Option<String>,
    #[serde(default)]
    schemas: Value,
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

/// Returns the number of `v3.metadata.json`, `00003-UUID.metadata.json` and their compressed forms.
fn parse_file_number(name: &str) -> Option<u64> {
    let stem = name.trim_end_matches(".gz").strip_suffix(".metadata.json")?.trim_end_matches(".gz");
    match stem.strip_prefix('v') {
        Some(number) => number.parse().ok(),
        // A commit in progress is named by a UUID alone, whose first 8 characters can all be digits.
        None => stem.split('-').next().filter(|number| number.len() != 8)?.parse().ok(),
    }
}

impl MetadataFiles {
    pub async fn read_current(&self, storage: &MetadataStorage, table_url: &str) -> Result<SizedMetadata> {
        let url = &format!("{table_url}/{METADATA_DIRECTORY}");
        let files = choose_files(storage, url).await?;
        if let Some((_, metadata)) = self.0.lock().as_ref().filter(|(known_files, _)| *known_files == files) {
            return Ok(metadata.clone());
        }
        let (current_url, json, header) = read_json(storage, url, &files[0]).await?;
        if header.format_version > MAX_FORMAT_VERSION {
            bail!(
                Unsupported,
                "{current_url} has Iceberg's format version {}, which is not supported",
                header.format_version
            );
        }
        if let Some(name) = find_unsupported_type(&header.schemas) {
            bail!(Unsupported, "{current_url} has a column of the type {name}, which is not supported");
        }
        for other in &files[1..] {
            if read_json(storage, url, other).await?.2.table_uuid != header.table_uuid {
                return Err(build_ambiguity_error(url, &files[0], other, "belong to different tables"));
            }
        }
        let memory_bytes = json.len() as u64 * MEMORY_BYTES_PER_JSON_BYTE;
        let metadata = (run_blocking(move || parse_metadata(&current_url, &json)).await?, memory_bytes);
        *self.0.lock() = Some((files, metadata.clone()));
        Ok(metadata)
    }
}

/// Returns the current file, and then those that must be of the same table: one that was dropped can leave higher
/// numbers behind.
async fn choose_files(storage: &MetadataStorage, url: &str) -> Result<Vec<FileEntry>> {
    // The hint is read first, so that the listing has the file that it names.
    let hint = read_hint(storage, url).await?;
    let listing = storage.list_file_range(url, "0".into().."w".into()).await?;
    let mut candidates =
        Vec::from_iter(listing.iter().filter(|(file, _)| file.bytes > 0).filter_map(|(file, time)| {
            Some(Candidate { number: parse_file_number(&file.name)?, file, modification_time: *time })
        }));
    // Creating `vN.metadata.json` is itself the commit, and the hint can lag. Other files can be uncommitted.
    if candidates.iter().all(|candidate| candidate.file.name.starts_with('v')) {
        let last_number = candidates.iter().map(|candidate| candidate.number).max();
        if let Some(number) =
            hint.and_then(|hint| hint.parse().ok()).filter(|&number| Some(number) > last_number)
        {
            bail!(DataCorrupted, "{url} lacks the version {number} that {HINT_NAME} names");
        }
    } else if let Some(hint) = hint {
        candidates.retain(|Candidate { number, file, .. }| match hint.parse::<u64>() {
            Ok(hinted) => *number == hinted || *number > hinted && file.name.starts_with('v'),
            Err(_) => {
                file.name.strip_prefix(&hint).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
            }
        });
        if candidates.is_empty() {
            bail!(DataCorrupted, "{url} lacks the version \"{hint}\" that {HINT_NAME} names");
        }
    }
    candidates.sort_by_key(|candidate| candidate.number);
    let current = match &candidates[..] {
        [] => bail!(UndefinedTable, "{url} has no Iceberg metadata file"),
        [.., other, last] if other.number == last.number => {
            return Err(build_ambiguity_error(url, other.file, last.file, "have the same version"));
        }
        [.., last] => last,
    };
    let newest_time = candidates.iter().map(|candidate| candidate.modification_time).max();
    let newest = candidates.iter().rfind(|candidate| Some(candidate.modification_time) == newest_time);
    let others =
        candidates.iter().take_while(|candidate| candidate.number == candidates[0].number).chain(newest);
    let others = others.filter(|candidate| candidate.number != current.number);
    Ok([current].into_iter().chain(others).map(|candidate| candidate.file.clone()).collect())
}

fn build_ambiguity_error(
    url: &str,
    left: &FileEntry,
    right: &FileEntry,
    cause: &str,
) -> plimsoll_protocol::Error {
    error!(
        DataCorrupted,
        "the current Iceberg metadata in {url} is ambiguous, since {} and {} {cause}: use --iceberg-catalog, or write \
         the current file's name to {HINT_NAME}",
        left.name,
        right.name
    )
}

/// Returns `None` also while a writer replaces the hint.
async fn read_hint(storage: &MetadataStorage, url: &str) -> Result<Option<String>> {
    match read_whole_file(storage, &format!("{url}/{HINT_NAME}")).await {
        Err(error) if error.kind == plimsoll_protocol::ErrorKind::SourceChanged => Ok(None),
        bytes => Ok(String::from_utf8_lossy(&bytes?)
            .trim()
            .rsplit('/')
            .next()
            .filter(|name| !name.is_empty())
            .map(String::from)),
    }
}

/// Returns the file's URL, its decompressed bytes and its header.
async fn read_json(
    storage: &MetadataStorage,
    directory_url: &str,
    file: &FileEntry,
) -> Result<(String, Vec<u8>, Header)> {
    let url = format!("{directory_url}/{}", file.name);
    let mut json = read_whole_file(storage, &url).await?;
    run_blocking(move || {
        if json.starts_with(&GZIP_MAGIC) {
            let compressed = std::mem::take(&mut json);
            let outcome =
                GzDecoder::new(&compressed[..]).take(MAX_METADATA_FILE_BYTES).read_to_end(&mut json);
            outcome.map_err(|source| error!(DataCorrupted, "{url} cannot be decompressed: {source}"))?;
        }
        parse_json(&url, &json).map(|header| (url, json, header))
    })
    .await
}

/// Also accepts the remains of format version 1 that the `iceberg` crate rejects.
fn parse_metadata(url: &str, json: &[u8]) -> Result<Arc<TableMetadata>> {
    const UNUSED_SPEC_ID: i32 = -1;
    let mut metadata: Value = parse_json(url, json)?;
    // Java omits a sequence number of 0, also after an upgrade to version 3.
    if let Some(Value::Array(snapshots)) = metadata.get_mut("snapshots") {
        for snapshot in snapshots.iter_mut().filter_map(Value::as_object_mut) {
            snapshot.entry("sequence-number").or_insert(0.into());
        }
    }
    // The default spec keeps a removed field, whose source column may have been dropped. Only writers need a default.
    if let Some(Value::Array(specs)) = metadata.get_mut("partition-specs") {
        specs.push(json!({"spec-id": UNUSED_SPEC_ID, "fields": []}));
        metadata["default-spec-id"] = UNUSED_SPEC_ID.into();
    }
    serde_json::from_value(metadata).map_err(|source| convert_json_error(url, source))
}

fn convert_json_error(url: &str, source: serde_json::Error) -> plimsoll_protocol::Error {
    error!(DataCorrupted, "{url} is not valid Iceberg metadata: {source}")
}

fn parse_json<T: DeserializeOwned>(url: &str, json: &[u8]) -> Result<T> {
    serde_json::from_slice(json).map_err(|source| convert_json_error(url, source))
}
