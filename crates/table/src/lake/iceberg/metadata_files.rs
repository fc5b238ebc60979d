//! Finds the current metadata of a table without its catalog.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::SystemTime;

use flate2::read::GzDecoder;
use iceberg::spec::TableMetadata;
use parking_lot::Mutex;
use plimsoll_budget::Reservation;
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_storage::{FileEntry, name_file};
use serde_json::{Map, Value};

use super::metadata_json::{convert_json_error, parse_metadata};
use super::moved_metadata::list_moved_files;
use super::{MAX_METADATA_FILE_BYTES, METADATA_DIRECTORY, read_whole_file};
use crate::MetadataStorage;
use crate::lake::files::convert_absolute_path;
use crate::lake::run_blocking;

const HINT_NAME: &str = "version-hint.text";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const MEMORY_BYTES_PER_JSON_BYTE: u64 = 4;
/// Parsing an ordinary file without compression takes less. What a file needs beyond this is reserved.
const UNRESERVED_BYTES_PER_STORED_BYTE: u64 = 16;
/// What [`Check::find_conflict`] needs of the current file.
const IDENTITY_MEMBERS: [&str; 2] = ["table-uuid", "last-updated-ms"];

/// Metadata, and an estimate of its memory in bytes.
type SizedMetadata = (Arc<TableMetadata>, u64);

/// The metadata that was last read, with the files by which it was chosen.
#[derive(Default)]
pub struct MetadataFiles(Mutex<Option<(Choice, SizedMetadata)>>);

#[derive(PartialEq)]
struct Choice {
    current: FileEntry,
    /// The files whose content can show that `current` is not.
    others: Vec<(FileEntry, Check)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Check {
    /// A table that was dropped can leave higher numbers behind.
    SameTable,
    /// A writer may not maintain the hint.
    NoLaterCommit { is_older_than_hint: bool },
}

#[derive(Clone, Copy)]
struct Candidate<'a> {
    number: u64,
    file: &'a FileEntry,
    modification_time: SystemTime,
}

/// Returns the number of `v3.metadata.json`, `00003-UUID.metadata.json` and their compressed forms.
pub fn parse_file_number(name: &str) -> Option<u64> {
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
        let choice = choose_files(storage, url).await?;
        let current_name = choice.current.name.clone();
        let metadata = self.read_choice(storage, url, choice).await?;
        // A table whose files are its commits cannot have that property.
        if !current_name.starts_with('v') {
            check_moved_files(storage, table_url, &current_name, &metadata.0).await?;
        }
        Ok(metadata)
    }

    async fn read_choice(
        &self,
        storage: &MetadataStorage,
        url: &str,
        choice: Choice,
    ) -> Result<SizedMetadata> {
        if let Some((_, metadata)) = self.0.lock().as_ref().filter(|(known, _)| *known == choice) {
            return Ok(metadata.clone());
        }
        // Each file's memory is released before the next is reserved.
        let JsonFile { url: current_url, members, decompressed_bytes, _reservation } =
            read_json(storage, url, &choice.current.name).await?;
        let identity = Map::from_iter(
            IDENTITY_MEMBERS.iter().filter_map(|&name| Some((name.into(), members.get(name)?.clone()))),
        );
        let parse = move || {
            let _reservation = _reservation;
            parse_metadata(&current_url, members)
        };
        let metadata = run_blocking(parse).await;
        for (other, check) in &choice.others {
            if let Some(cause) =
                check.find_conflict(&identity, &read_json(storage, url, &other.name).await?.members)
            {
                return Err(build_ambiguity_error(url, &choice.current, other, cause));
            }
        }
        let metadata = (metadata?, decompressed_bytes * MEMORY_BYTES_PER_JSON_BYTE);
        *self.0.lock() = Some((choice, metadata.clone()));
        Ok(metadata)
    }
}

/// Fails if another directory has a later file of the table than `current_name`, whose content is `metadata`.
async fn check_moved_files(
    storage: &MetadataStorage,
    table_url: &str,
    current_name: &str,
    metadata: &TableMetadata,
) -> Result<()> {
    // The property of a table that was copied names a directory of the original.
    let is_original =
        convert_absolute_path(metadata.location().trim_end_matches('/')).is_ok_and(|url| url == table_url);
    let stated_path = metadata.properties().get("write.metadata.path").filter(|_| is_original);
    let mut stated_url = stated_path.and_then(|path| convert_absolute_path(path.trim_end_matches('/')).ok());
    if let Some(url) = stated_url.clone()
        && (storage.check_location)(url).await.is_err_and(|error| error.kind != ErrorKind::Io)
    {
        stated_url = None;
    }
    let current_number = parse_file_number(current_name).unwrap_or_default();
    for (url, name) in list_moved_files(storage, table_url, stated_url, current_number).await? {
        let members = match read_json(storage, &url, &name).await {
            Ok(file) => file.members,
            Err(error) if matches!(error.kind, ErrorKind::Io | ErrorKind::OutOfMemory) => return Err(error),
            Err(_) => continue,
        };
        if members.get("table-uuid").and_then(Value::as_str) == Some(&metadata.uuid().to_string())
            && members.get("last-updated-ms").and_then(Value::as_i64) >= Some(metadata.last_updated_ms())
        {
            bail!(
                DataCorrupted,
                "{url}/{name} is a later version of the Iceberg table than {METADATA_DIRECTORY}/{current_name}, as \
                 after a change of write.metadata.path: use --iceberg-catalog"
            );
        }
    }
    Ok(())
}

impl Check {
    /// Returns why `other` makes it doubtful that `current` is the current metadata.
    fn find_conflict(self, current: &Map<String, Value>, other: &Map<String, Value>) -> Option<&'static str> {
        let is_same_table = other.get("table-uuid") == current.get("table-uuid");
        let Self::NoLaterCommit { is_older_than_hint } = self else {
            return (!is_same_table).then_some("belong to different tables");
        };
        if !is_same_table {
            return (!is_older_than_hint).then_some("belong to different tables");
        }
        // The log has the time of each file from which `other` descends. A file that has a descendant was committed.
        let current_time = current.get("last-updated-ms")?.as_i64()?;
        let ancestor_time = other.get("metadata-log")?.as_array()?.last()?["timestamp-ms"].as_i64()?;
        (ancestor_time > current_time || ancestor_time == current_time && !is_older_than_hint)
            .then_some("are the hinted version and a later one")
    }
}

impl Candidate<'_> {
    /// Creating `vN.metadata.json` is itself the commit. Only a catalog knows whether another file was committed.
    fn is_commit(&self) -> bool {
        self.file.name.starts_with('v')
    }

    /// The hint can lag behind the files that are commits.
    fn matches_hint(&self, hint: &str) -> bool {
        match hint.parse::<u64>() {
            Ok(hinted) => self.number == hinted || self.number > hinted && self.is_commit(),
            Err(_) => {
                self.file.name.strip_prefix(hint).is_some_and(|rest| rest.is_empty() || rest.starts_with('.'))
            }
        }
    }
}

fn find_newest<'a>(candidates: &[Candidate<'a>]) -> Option<Candidate<'a>> {
    candidates.iter().copied().max_by_key(|candidate| candidate.modification_time)
}

async fn choose_files(storage: &MetadataStorage, url: &str) -> Result<Choice> {
    // The hint is read first, so that the listing has the file that it names.
    let hint = read_hint(storage, url).await?;
    let listing = storage.list_file_range(url, "0".into().."w".into()).await?;
    let mut candidates =
        Vec::from_iter(listing.iter().filter(|(file, _)| file.bytes > 0).filter_map(|(file, time)| {
            Some(Candidate { number: parse_file_number(&file.name)?, file, modification_time: *time })
        }));
    candidates.sort_by_key(|candidate| candidate.number);
    let hint_time = listing.iter().find(|(file, _)| &*file.name == HINT_NAME).map(|(_, time)| *time);
    let mut unhinted = Vec::new();
    match (candidates.iter().find(|candidate| !candidate.is_commit()), hint, hint_time) {
        (None, hint, _) => {
            let last_number = candidates.last().map(|candidate| candidate.number);
            if let Some(number) =
                hint.and_then(|hint| hint.parse().ok()).filter(|&number| Some(number) > last_number)
            {
                bail!(DataCorrupted, "{url} lacks the version {number} that {HINT_NAME} names");
            }
        }
        (_, Some(hint), Some(_)) => {
            (candidates, unhinted) =
                candidates.into_iter().partition(|candidate| candidate.matches_hint(&hint));
            if candidates.is_empty() {
                bail!(DataCorrupted, "{url} lacks the version \"{hint}\" that {HINT_NAME} names");
            }
        }
        (_, None, None) if storage.allows_iceberg_version_guess => {}
        (Some(_), None, None) => bail!(
            Unsupported,
            "only the catalog of the Iceberg table knows which file in {url} was committed: use --iceberg-catalog, \
             write the current file's name to {HINT_NAME}, or set --allow-iceberg-version-guess"
        ),
        _ => bail!(SourceChanged, "{url}/{HINT_NAME} is empty, or is being replaced"),
    }
    let current = match candidates[..] {
        [] => bail!(UndefinedTable, "{url} has no Iceberg metadata file"),
        [.., other, last] if other.number == last.number => {
            return Err(build_ambiguity_error(url, other.file, last.file, "have the same version"));
        }
        [.., last] => last,
    };
    let lowest = candidates.iter().copied().take_while(|candidate| candidate.number == candidates[0].number);
    let earlier =
        lowest.chain(find_newest(&candidates)).filter(|candidate| candidate.number != current.number);
    // A catalog in which the table is registered later can start its numbers again.
    unhinted.retain(|other| {
        !other.is_commit()
            && (current.is_commit()
                || other.number > current.number
                || Some(other.modification_time) > hint_time)
    });
    let later = unhinted.last().copied().into_iter().chain(find_newest(&unhinted)).map(|other| {
        (
            other.file.clone(),
            Check::NoLaterCommit { is_older_than_hint: Some(other.modification_time) < hint_time },
        )
    });
    let mut others = Vec::from_iter(earlier.map(|other| (other.file.clone(), Check::SameTable)).chain(later));
    others.dedup();
    Ok(Choice { current: current.file.clone(), others })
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
        Err(error) if error.kind == ErrorKind::SourceChanged => Ok(None),
        bytes => Ok(String::from_utf8_lossy(&bytes?)
            .trim()
            .rsplit('/')
            .next()
            .filter(|name| !name.is_empty())
            .map(String::from)),
    }
}

/// A metadata file, parsed.
struct JsonFile {
    url: String,
    members: Map<String, Value>,
    decompressed_bytes: u64,
    _reservation: Option<Reservation>,
}

/// Estimates the memory in which the JSON that is written to it can be parsed, and then converted.
#[derive(Default)]
struct MemoryEstimator(u64);

impl Write for MemoryEstimator {
    fn write(&mut self, json: &[u8]) -> io::Result<usize> {
        let estimate_bytes = |byte: &u8| match byte {
            // A node of a B-tree.
            b'{' => 640,
            b'[' => 128,
            b':' | b',' => 80,
            _ => 3,
        };
        self.0 += json.iter().map(estimate_bytes).sum::<u64>();
        Ok(json.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn decompress_file(url: &str, stored: &[u8], output: &mut impl Write) -> Result<u64> {
    let outcome = match stored.starts_with(&GZIP_MAGIC) {
        true => io::copy(&mut GzDecoder::new(stored).take(MAX_METADATA_FILE_BYTES), output),
        false => io::copy(&mut &*stored, output),
    };
    outcome.map_err(|source| error!(DataCorrupted, "{url} cannot be decompressed: {source}"))
}

pub async fn read_metadata_file(storage: &MetadataStorage, url: &str) -> Result<Arc<TableMetadata>> {
    let (directory_url, name) = url.rsplit_once('/').unwrap_or_default();
    let file = read_json(storage, directory_url, name).await?;
    run_blocking(move || parse_metadata(&file.url, file.members)).await
}

async fn read_json(storage: &MetadataStorage, directory_url: &str, name: &str) -> Result<JsonFile> {
    let url = format!("{directory_url}/{name}");
    let stored = read_whole_file(storage, &url).await?;
    let (url, stored, estimated_bytes) = run_blocking(move || {
        let mut estimator = MemoryEstimator::default();
        decompress_file(&url, &stored, &mut estimator).map(|_| (url, stored, estimator.0))
    })
    .await?;
    let excess_bytes = estimated_bytes.saturating_sub(UNRESERVED_BYTES_PER_STORED_BYTE * stored.len() as u64);
    let _reservation = match storage.memory_pool.as_ref().filter(|_| excess_bytes > 0) {
        Some(pool) => {
            Some(pool.reserve(excess_bytes as usize).await.map_err(|error| name_file(&url, error))?)
        }
        None => None,
    };
    run_blocking(move || {
        let mut json = Vec::new();
        let decompressed_bytes = decompress_file(&url, &stored, &mut json)?;
        drop(stored);
        let members = serde_json::from_slice(&json).map_err(|source| convert_json_error(&url, source))?;
        Ok(JsonFile { url, members, decompressed_bytes, _reservation })
    })
    .await
}
