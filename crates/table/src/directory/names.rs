//! What the name of a file or directory says about it.

use plimsoll_protocol::{Result, bail, error};
use plimsoll_storage::{Entries, FileEntry};

use crate::partition::{is_number, is_typed_value};

const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// The extensions by which programs mark any file or directory as unfinished or as a backup.
const STAGING_EXTENSIONS: &[&str] = &[
    "_copying_",
    "bak",
    "crdownload",
    "filepart",
    "gcstmp",
    "gstmp",
    "inprogress",
    "partial",
    "temp",
    "tmp",
];
/// Data can have these extensions too, so they count only after a complete name.
const STAGING_WORDS: &[&str] = &[
    "backup",
    "copying",
    "download",
    "incomplete",
    "old",
    "orig",
    "part",
    "pending",
    "staging",
    "uploading",
];

/// Those of the checksums and signatures that are stored beside a file.
const SIDECAR_EXTENSIONS: &[&str] = &[
    "asc",
    "cksum",
    "crc",
    "crc32",
    "crc32c",
    "md5",
    "md5sum",
    "sha1",
    "sha256",
    "sha256sum",
    "sha512",
    "sig",
];

pub fn is_listed(word: &str, words: &[&str]) -> bool {
    words.iter().any(|listed| listed.eq_ignore_ascii_case(word))
}

fn has_staging_extension(name: &str) -> bool {
    name.ends_with('~') || strip_extension(name, STAGING_EXTENSIONS).is_some()
}

/// Returns `name` without its extension, if that is one of `extensions`.
fn strip_extension<'a>(name: &'a str, extensions: &[&str]) -> Option<&'a str> {
    name.rsplit_once('.').filter(|(_, extension)| is_listed(extension, extensions)).map(|(stem, _)| stem)
}

fn has_parquet_extension(name: &str) -> bool {
    strip_extension(name, &["parquet", "parq", "pq"]).is_some()
}

/// Also accepts a name such as `a.parquet.gzip`.
pub fn is_parquet_name(name: &str) -> bool {
    const CODECS: &[&str] = &["br", "brotli", "gz", "gzip", "lz4", "snappy", "zst", "zstd"];
    has_parquet_extension(strip_extension(name, CODECS).unwrap_or(name))
}

/// Splits `name` before each character other than a letter in turn.
fn list_splits(name: &str) -> impl Iterator<Item = (&str, &str)> {
    name.match_indices(|character: char| !character.is_ascii_alphabetic())
        .map(|(index, _)| name.split_at(index))
}

/// Returns whether `suffix`, which follows a complete name, marks a file or directory as unfinished or as a backup.
fn is_staging_suffix(suffix: &str, has_original: bool) -> bool {
    // The AWS CLI and boto3 append 8 hexadecimal digits in mixed case. A date or a hash has no capital.
    let is_random = suffix.strip_prefix('.').is_some_and(|digits| {
        digits.len() == 8
            && digits.bytes().all(|digit| digit.is_ascii_hexdigit())
            && digits
                .bytes()
                .any(|digit| digit.is_ascii_uppercase() || has_original && digit.is_ascii_lowercase())
    });
    // `object_store` appends `#` and a number.
    suffix.strip_prefix('#').is_some_and(is_number)
        || is_random
        || suffix.ends_with(".part.minio")
        || has_staging_word(suffix)
}

fn has_staging_word(suffix: &str) -> bool {
    let mut words =
        suffix.split(|character: char| !character.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.clone().any(|word| {
        is_listed(word.trim_end_matches(|character: char| character.is_ascii_digit()), STAGING_EXTENSIONS)
    }) || words.next_back().is_some_and(|word| is_listed(word, STAGING_WORDS))
}

/// `has_file` tells whether the same directory has a file of some name.
pub fn is_staging_file(name: &str, has_file: impl Fn(&str) -> bool) -> bool {
    // DuckDB writes `tmp_NAME` while it replaces the file `NAME`.
    name.strip_prefix("tmp_").is_some_and(&has_file)
        || has_staging_extension(name)
        || strip_extension(name, SIDECAR_EXTENSIONS)
            .is_some_and(|original| is_parquet_name(original) || has_file(original))
        || match is_parquet_name(name) {
            true => name.contains(".tmp.") && has_file(&name.replacen(".tmp.", ".", 1)),
            false => list_splits(name).any(|(original, suffix)| {
                (is_parquet_name(original) || suffix.starts_with(['.', '#']) && has_file(original))
                    && is_staging_suffix(suffix, has_file(original))
            }),
        }
}

/// The value of a partition is data, whatever its extension. Hive stages a directory under the prefix `_tmp.`.
pub fn is_staging_directory(name: &str) -> bool {
    match split_partition_name(name) {
        Some((key, value)) => key.starts_with("_tmp.") || value.ends_with("._COPYING_"),
        None => has_staging_extension(name),
    }
}

/// Returns whether a partition value, such as `12_tmp`, looks like a copy of another one that is not text.
pub fn is_staged_value(value: &str) -> bool {
    list_splits(value).any(|(original, suffix)| {
        (suffix == "~" || suffix.starts_with(['_', '.', '-']) && has_staging_word(suffix))
            && is_typed_value(original)
    })
}

/// Removes unfinished copies, backups and checksum files from the `entries` of the directory `url`. Fails for a file that may be one.
pub fn remove_staging_entries(url: &str, entries: &mut Entries) -> Result<()> {
    let has_file = |name: &str| entries.files.binary_search_by(|file| (*file.name).cmp(name)).is_ok();
    let mut staged_names = Vec::new();
    for FileEntry { name, .. } in &entries.files {
        if is_staging_file(name, has_file) {
            staged_names.push(name.clone());
        } else if !has_parquet_extension(name)
            && let Some((original, _)) =
                list_splits(name).find(|(original, _)| is_parquet_name(original) && has_file(original))
        {
            bail!(
                Unsupported,
                "{url}/{name} may be a copy of {original}: rename it to end in .parquet to read it, or to start with _ to skip it"
            );
        }
    }
    entries.files.retain(|file| staged_names.binary_search(&file.name).is_err());
    // `cpu.temp` beside `cpu.load` holds temperatures.
    for name in entries.directories.iter().filter(|name| is_staging_directory(name)) {
        let Some(stem) = strip_extension(name, &["temp"]) else { continue };
        let is_peer = |other: &String| {
            !is_staging_directory(other)
                && other.rsplit_once('.').is_some_and(|(other_stem, _)| other_stem == stem)
        };
        if entries.directories.iter().any(is_peer) {
            bail!(
                Unsupported,
                "{url}/{name} may be an unfinished copy: change its extension to read it, or rename it to start with _ to skip it"
            );
        }
    }
    entries.directories.retain(|name| !is_staging_directory(name));
    Ok(())
}

/// By Hadoop's convention, markers and unfinished output start with `.` or `_`.
pub fn is_hidden_file(name: &str) -> bool {
    name.starts_with(['.', '_'])
}

/// A partition key may start with an underscore.
pub fn is_hidden_directory(name: &str) -> bool {
    name.starts_with('.') || name.starts_with('_') && !name.contains('=')
}

pub fn is_data_file(file: &FileEntry) -> bool {
    file.bytes > 0 && !is_hidden_file(&file.name)
}

pub fn remove_hidden_entries(entries: &mut Entries) {
    entries.files.retain(|file| !is_hidden_file(&file.name));
    entries.directories.retain(|name| !is_hidden_directory(name));
    // `_day=1` or `_old_day=1` beside `day=2` is a hidden partition, not one of another key.
    let mut keys =
        Vec::from_iter(entries.directories.iter().filter_map(|name| Some(split_partition_name(name)?.0)));
    keys.dedup();
    let hidden_suffixes = Vec::from_iter(keys.into_iter().map(|key| format!("_{key}")));
    entries.directories.retain(|name| {
        !name.starts_with('_')
            || split_partition_name(name)
                .is_none_or(|(key, _)| !hidden_suffixes.iter().any(|suffix| key.ends_with(suffix)))
    });
}

/// Returns the key and the value in the name of a partition's directory, still percent-encoded.
pub fn split_partition_name(name: &str) -> Option<(&str, &str)> {
    name.split_once('=').filter(|(key, _)| !key.is_empty())
}

pub fn parse_partition_name(name: &str) -> Result<Option<(String, Option<String>)>> {
    let Some((key, value)) = split_partition_name(name) else { return Ok(None) };
    let decode = |text| match percent_encoding::percent_decode_str(text).decode_utf8() {
        Ok(decoded) => Ok(decoded.into_owned()),
        Err(_) => Err(error!(InvalidData, "partition directory \"{name}\" does not decode to UTF-8")),
    };
    Ok(Some((decode(key)?, (value != NULL_PARTITION).then(|| decode(value)).transpose()?)))
}
