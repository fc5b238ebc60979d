//! Lists directories and opens versions of files, on a file system that each machine mounts for itself.
//!
//! A version is `SIZE-MTIME/INODE-CTIME`, to which a reader can add `/CHECKSUM`. Every mount agrees on the first
//! part. The second shows a replacement that kept the size and the modification time, but it also differs between
//! mounts. Where it differs, the checksum of the file's last bytes decides.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use plimsoll_protocol::{Error, Result, bail, error};
use xxhash_rust::xxh3::xxh3_64;

use crate::mounts::{
    check_file_mounts, check_removed_mounts, has_mount_point_name, list_removed_mount_names,
};
use crate::{
    Entries, FILE_SCHEME, FileEntry, Preview, check_mount, is_local, limit_request, name_file,
    run_file_access,
};

/// The bytes at the end of a file that a version's checksum covers.
const CHECKSUM_BYTES: usize = 32 << 10;
const PREVIEW_NAME_COUNT: usize = 1000;

pub fn get_path(url: &str) -> &Path {
    Path::new(url.strip_prefix(FILE_SCHEME).filter(|path| !path.is_empty()).unwrap_or("/"))
}

pub(crate) async fn run_blocking<T: Send + 'static>(
    url: &str,
    access: impl FnOnce(&Path) -> Result<T> + Send + 'static,
) -> Result<T> {
    let path = get_path(url).to_owned();
    let outcome = limit_request(url, run_file_access(url, move || access(&path))).await?;
    outcome?.map_err(|error| name_file(url, error))
}

fn convert_io_error(source: io::Error) -> Error {
    match source.kind() {
        ErrorKind::PermissionDenied => error!(PermissionDenied, "{source}"),
        ErrorKind::UnexpectedEof => error!(SourceChanged, "the file was truncated during the query"),
        _ if source.raw_os_error() == Some(libc::ELOOP) => error!(InvalidData, "symbolic links form a loop"),
        _ => error!(Io, "{source}"),
    }
}

/// Returns `None` if the access failed because its path does not exist.
fn allow_missing<T>(outcome: io::Result<T>) -> Result<Option<T>> {
    use ErrorKind::{NotADirectory, NotFound, StaleNetworkFileHandle};
    match outcome {
        Err(source) if matches!(source.kind(), NotFound | NotADirectory | StaleNetworkFileHandle) => Ok(None),
        other => other.map(Some).map_err(convert_io_error),
    }
}

fn get_change_time(metadata: &Metadata) -> i128 {
    i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec())
}

fn format_version(metadata: &Metadata) -> String {
    // Some protocols do not carry nanoseconds.
    let modification_time =
        i128::from(metadata.mtime()) * 1_000_000 + i128::from(metadata.mtime_nsec() / 1000);
    format!("{:x}-{modification_time:x}/{:x}-{:x}", metadata.len(), metadata.ino(), get_change_time(metadata))
}

fn build_entry(name: &str, metadata: &Metadata) -> FileEntry {
    FileEntry { name: name.into(), bytes: metadata.len(), version: format_version(metadata).into() }
}

pub(crate) fn describe_file(path: &Path) -> Result<Option<FileEntry>> {
    let metadata = allow_missing(fs::metadata(path))?.filter(Metadata::is_file);
    check_mount(path)?;
    Ok(metadata.zip(path.file_name()).map(|(metadata, name)| build_entry(&name.to_string_lossy(), &metadata)))
}

/// Returns `None` if the target of the symbolic link at `path` is a directory, or cannot be examined.
fn read_link_target(path: &Path) -> Option<Metadata> {
    fs::metadata(path).ok().filter(|target| !target.is_dir())
}

/// Returns the entry that a listing has in [`Entries::files`] for the symbolic link at a local `url`, if any.
pub async fn describe_link_target(url: &str) -> Result<Option<FileEntry>> {
    let describe_target = |path: &Path| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        Ok(read_link_target(path).map(|target| build_entry(&name, &target)))
    };
    run_blocking(url, describe_target).await
}

/// Unless `examines_links`, a symbolic link is only in [`Entries::links`].
pub(crate) fn list_directory(path: &Path, examines_links: bool) -> Result<Option<Entries>> {
    let (Some(before), Some(reader)) =
        (allow_missing(fs::metadata(path))?, allow_missing(fs::read_dir(path))?)
    else {
        if path.is_symlink() && !path.exists() {
            check_mount(path)?;
            bail!(UndefinedTable, "the target of the symbolic link does not exist");
        }
        if path.to_string_lossy().contains(char::REPLACEMENT_CHARACTER) && !path.exists() {
            bail!(InvalidEncoding, "the name is not valid UTF-8");
        }
        return check_removed_mounts(path).map(|()| None);
    };
    let is_link = path.is_symlink();
    if is_link {
        let target = path.canonicalize().map_err(convert_io_error)?;
        if path.ancestors().skip(1).any(|ancestor| ancestor.canonicalize().is_ok_and(|other| other == target))
        {
            bail!(InvalidData, "symbolic links form a loop");
        }
    }
    let mut entries = Entries { is_atomic: true, ..Default::default() };
    // The files that may be on another mount than their directory.
    let mut foreign_paths = Vec::new();
    for entry in reader {
        let Some(entry) = allow_missing(entry)? else { return Ok(None) };
        let (file_count, link_count) = (entries.files.len(), entries.links.len());
        entries.is_atomic &= add_entry(&mut entries, &entry, examines_links)?;
        if examines_links
            && entries.files.len() > file_count
            && (entries.links.len() > link_count || has_mount_point_name(entry.file_name().as_ref())?)
        {
            foreign_paths.push(entry.path());
        }
    }
    if entries.files.is_empty() && entries.directories.is_empty() || is_link || has_mount_point_name(path)? {
        check_mount(path)?;
    }
    check_file_mounts(&foreign_paths)?;
    let removed_names = list_removed_mount_names(path, is_link, |name| {
        entries.directories.iter().chain(&entries.links).any(|other| other == name)
            || entries.files.iter().any(|file| &*file.name == name)
    })?;
    entries.directories.extend(removed_names);
    let Some(after) = allow_missing(fs::metadata(path))? else { return Ok(None) };
    entries.change_times = [&before, &after].map(get_change_time);
    entries.is_atomic &= entries.change_times[0] == entries.change_times[1];
    Ok(Some(entries))
}

/// Returns false if the entry has been removed.
fn add_entry(entries: &mut Entries, entry: &fs::DirEntry, examines_links: bool) -> Result<bool> {
    let Some(file_type) = allow_missing(entry.file_type())? else { return Ok(false) };
    let name = entry.file_name();
    // An invalid name is listed with replacement characters, and fails when it is opened unless that name exists too.
    if name.to_str().is_none() && entry.path().with_file_name(&*name.to_string_lossy()).exists() {
        bail!(InvalidEncoding, "the name {name:?} is not valid UTF-8");
    }
    if file_type.is_symlink() {
        entries.links.push(name.to_string_lossy().into());
        if !examines_links {
            return Ok(true);
        }
    }
    let metadata = if file_type.is_dir() {
        None
    } else if file_type.is_symlink() {
        read_link_target(&entry.path())
    } else {
        let Some(metadata) = allow_missing(entry.metadata())? else { return Ok(false) };
        Some(metadata)
    };
    match name.to_str().zip(metadata) {
        Some((name, metadata)) => entries.files.push(build_entry(name, &metadata)),
        None => entries.directories.push(name.to_string_lossy().into()),
    }
    Ok(true)
}

pub(crate) fn list_file_range(path: &Path, names: &Range<String>) -> Result<Vec<(FileEntry, SystemTime)>> {
    let mut files = Vec::new();
    for entry in allow_missing(fs::read_dir(path))?.into_iter().flatten() {
        if let Some(entry) = allow_missing(entry)?
            && let Some(name) = entry.file_name().into_string().ok().filter(|name| names.contains(name))
            && let Some(metadata) = allow_missing(fs::metadata(entry.path()))?.filter(Metadata::is_file)
        {
            files.push((build_entry(&name, &metadata), metadata.modified().map_err(convert_io_error)?));
        }
    }
    check_mount(path)?;
    Ok(files)
}

pub(crate) fn preview_directory(path: &Path) -> Result<Option<Preview>> {
    let read_names = |reader: fs::ReadDir| {
        reader.take(PREVIEW_NAME_COUNT).map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
    };
    let names: Option<Vec<String>> = allow_missing(fs::read_dir(path).and_then(read_names))?;
    Ok(names.map(|names| Preview { is_complete: names.len() < PREVIEW_NAME_COUNT, names }))
}

/// Resolves the symbolic links in the part of `path` that exists, including one whose target does not exist yet.
pub fn resolve_links(path: &Path, link_limit: usize) -> Option<PathBuf> {
    let existing = path.ancestors().find(|ancestor| ancestor.symlink_metadata().is_ok())?;
    let resolved = match (existing.canonicalize(), existing.read_link()) {
        (Ok(resolved), _) => resolved,
        (_, Ok(target)) => resolve_links(&existing.parent()?.join(target), link_limit.checked_sub(1)?)?,
        // It was removed meanwhile.
        _ => resolve_links(existing, link_limit.checked_sub(1)?)?,
    };
    Some(resolved.join(path.strip_prefix(existing).ok()?))
}

/// Resolves the symbolic links in `url`, if it is a file URL that exists.
pub async fn follow_links(url: &str) -> Result<String> {
    if !is_local(url) {
        return Ok(url.into());
    }
    let resolve_path = |path: &Path| Ok(path.canonicalize().unwrap_or_else(|_| path.into()));
    Ok(format!("{FILE_SCHEME}{}", run_blocking(url, resolve_path).await?.display()))
}

/// Returns the version by which other machines open a listed file. `tail` is its last 32 KiB or more, or all of it.
pub fn add_checksum(url: &str, version: &Arc<str>, tail: &[u8]) -> Arc<str> {
    match is_local(url) {
        true => format!("{version}/{}", format_checksum(tail)).into(),
        false => version.clone(),
    }
}

fn format_checksum(tail: &[u8]) -> String {
    format!("{:x}", xxh3_64(&tail[tail.len().saturating_sub(CHECKSUM_BYTES)..]))
}

/// Opens the file at `path` on the calling thread. Fails unless it has `version`.
pub fn open_version(path: &Path, version: &str) -> Result<(File, Metadata)> {
    let Some(file) = allow_missing(File::open(path))? else {
        bail!(SourceChanged, "the file was removed during the query")
    };
    let metadata = file.metadata().map_err(convert_io_error)?;
    let actual_version = format_version(&metadata);
    let (mut actual_parts, mut expected_parts) = (actual_version.split('/'), version.split('/'));
    let mut is_same = actual_parts.next() == expected_parts.next();
    if is_same
        && actual_parts.next() != expected_parts.next()
        && let Some(checksum) = expected_parts.next()
    {
        let tail_range = metadata.len().saturating_sub(CHECKSUM_BYTES as u64)..metadata.len();
        is_same = format_checksum(&read_range(&file, tail_range)?) == checksum;
    }
    if !is_same {
        bail!(SourceChanged, "the file was replaced during the query");
    }
    Ok((file, metadata))
}

fn read_range(file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start).map_err(convert_io_error)?;
    Ok(bytes)
}

/// Returns exactly the bytes of `range` in one version of the file at a local `url`.
pub async fn read_local_range(url: Arc<str>, version: Arc<str>, range: Range<u64>) -> Result<Vec<u8>> {
    run_file_access(&url.clone(), move || read_range(&open_version(get_path(&url), &version)?.0, range))
        .await?
}
