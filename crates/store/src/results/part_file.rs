//! The bytes of one part on their way to the store, held in at most [`BUFFER_BYTES`] of memory.
//!
//! In a directory store they are appended to the part itself, which nothing reads before a manifest names
//! it. For a bucket they are appended to an unlinked file, and uploaded when the part is complete.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Buf;
use crc_fast::{CrcAlgorithm, Digest};
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::{ResultPart, ResultTarget};
use plimsoll_protocol::{Error, ErrorKind, Result, error};
use tokio_util::sync::CancellationToken;

use crate::objects::layout::{RESULT_PREFIX, TABLE_PREFIX};
use crate::results::directory_file::DirectoryFile;
use crate::results::part_upload::StagedPart;
use crate::{PartStream, Store};

const BUFFER_BYTES: usize = 32 << 10;
/// Only the leading partitions store a part inline, which bounds a manifest's size.
const INLINE_PARTITION_COUNT: u32 = 32;
/// A cancelled writer waits this long for its request, which could otherwise take effect after its parts are deleted.
pub(crate) const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) fn build_cancellation_error() -> Error {
    error!(Cancelled, "the query attempt was cancelled")
}

pub(crate) fn get_parts_root(target: ResultTarget) -> &'static str {
    match target {
        ResultTarget::Client | ResultTarget::Memory => RESULT_PREFIX,
        ResultTarget::Table => TABLE_PREFIX,
    }
}

pub(crate) fn get_attempt_prefix(target: ResultTarget, attempt_id: AttemptId) -> String {
    format!("{}/{}.{}", get_parts_root(target), attempt_id.query_id, attempt_id.attempt)
}

/// Returns the attempt of a directory of parts, or of a key in it.
pub(crate) fn parse_attempt_id(key: &str) -> Option<AttemptId> {
    let (query_id, attempt) = key.split('/').nth(1)?.split_once('.')?;
    Some(AttemptId { query_id: query_id.parse().ok()?, attempt: attempt.parse().ok()? })
}

pub(crate) fn get_part_key(
    target: ResultTarget,
    attempt_id: AttemptId,
    partition: u32,
    sequence: u32,
) -> String {
    let target = PartStream::from_sequence(sequence).get_target(target);
    format!("{}/{}", get_attempt_prefix(target, attempt_id), get_part_name(target, partition, sequence))
}

fn get_part_name(target: ResultTarget, partition: u32, sequence: u32) -> String {
    let extension = if target == ResultTarget::Table { "parquet" } else { "arrows" };
    format!("{partition:04}-{sequence:06}.v1.{extension}")
}

/// Where one partition's parts go.
#[derive(Clone)]
pub(crate) struct Destination {
    pub store: Store,
    pub target: ResultTarget,
    pub attempt_id: AttemptId,
    pub partition: u32,
    pub staging_directory: PathBuf,
    pub cancellation: CancellationToken,
    pub created_at: tokio::time::Instant,
}

impl Destination {
    /// Blocks the calling thread until `request` to the store ends, or `CANCELLATION_TIMEOUT` after a cancellation.
    pub fn wait_for_store<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let expiry = async {
            self.cancellation.cancelled().await;
            tokio::time::sleep(CANCELLATION_TIMEOUT).await;
        };
        self.store.storage.block_on(async {
            tokio::select! {
                outcome = request => outcome,
                () = expiry => Err(build_cancellation_error()),
            }
        })
    }

    pub fn check_cancellation(&self) -> Result<()> {
        if self.cancellation.is_cancelled() { Err(build_cancellation_error()) } else { Ok(()) }
    }

    /// Converts an error of the file in which the part at `key` is staged.
    pub fn convert_file_error(&self, key: &str, source: io::Error) -> Error {
        convert_staging_error(&self.staging_directory, key, source)
    }
}

pub(crate) fn convert_staging_error(directory: &Path, key: &str, source: io::Error) -> Error {
    let is_full = matches!(source.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded);
    Error::new(
        if is_full { ErrorKind::DiskFull } else { ErrorKind::SpillFailure },
        format!("cannot stage {key} in spill directory {}: {source}", directory.display()),
    )
}

pub(crate) struct PartFile {
    destination: Destination,
    sequence: u32,
    key: String,
    buffer: Vec<u8>,
    file: Option<OpenFile>,
    digest: Digest,
}

enum OpenFile {
    Part(Box<DirectoryFile>),
    Staging(File),
}

impl PartFile {
    pub fn new(destination: Destination, sequence: u32) -> Self {
        let key = get_part_key(destination.target, destination.attempt_id, destination.partition, sequence);
        let digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        Self { destination, sequence, key, buffer: Vec::new(), file: None, digest }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.digest.get_amount()
    }

    /// Makes the part durable, or returns its content inline.
    pub fn finish(mut self, row_count: u64) -> Result<ResultPart> {
        let Destination { target, partition, .. } = self.destination;
        let is_inline =
            self.file.is_none() && target != ResultTarget::Table && partition < INLINE_PARTITION_COUNT;
        if !is_inline {
            self.save()?;
        }
        Ok(ResultPart {
            partition,
            sequence: self.sequence,
            row_count,
            byte_count: self.get_byte_count(),
            checksum: self.digest.finalize(),
            inline_content: is_inline.then(|| self.buffer.into()),
        })
    }

    fn save(&mut self) -> Result<()> {
        self.write_buffer(&[], true)?;
        let Some(OpenFile::Staging(file)) = &self.file else { return Ok(()) };
        let (destination, key, byte_count, checksum) =
            (&self.destination, &self.key, self.get_byte_count(), self.digest.finalize());
        destination.wait_for_store(StagedPart { destination, key, file, byte_count, checksum }.upload_file())
    }

    /// Appends the buffer and then `bytes` to the file.
    fn write_buffer(&mut self, bytes: &[u8], is_last: bool) -> Result<()> {
        let Self { destination, key, buffer, .. } = self;
        let (store, convert_error) =
            (&destination.store, |source| destination.convert_file_error(key, source));
        let check_wait = &|duration| {
            if duration < CANCELLATION_TIMEOUT { Ok(()) } else { destination.check_cancellation() }
        };
        destination.check_cancellation()?;
        if store.directory.is_some() {
            store.storage.notify_before_io();
        }
        let file = match self.file.take() {
            Some(file) => file,
            None if store.directory.is_some() => {
                OpenFile::Part(Box::new(DirectoryFile::create(store, key, check_wait)?))
            }
            None => {
                let creation = store.storage.access_staged_file(|| {
                    plimsoll_spill::access_spill_directory(&destination.staging_directory, |path| {
                        tempfile::tempfile_in(path)
                    })
                });
                OpenFile::Staging(creation.map_err(convert_error)?)
            }
        };
        match self.file.insert(file) {
            OpenFile::Part(file) => {
                file.append_bytes(buffer.as_slice().chain(bytes), check_wait)?;
                if is_last {
                    file.sync_file(check_wait)?;
                }
            }
            OpenFile::Staging(file) => {
                let write_pieces = || file.write_all(buffer).and_then(|()| file.write_all(bytes));
                store.storage.access_staged_file(write_pieces).map_err(convert_error)?;
            }
        }
        buffer.clear();
        Ok(())
    }
}

/// An error wraps an [`Error`], which tells which resource has failed.
impl Write for PartFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.destination.target == ResultTarget::Memory {
            self.buffer.extend_from_slice(bytes);
        } else if self.buffer.len() + bytes.len() > BUFFER_BYTES {
            self.write_buffer(bytes, false).map_err(io::Error::other)?;
        } else {
            self.buffer.reserve_exact(BUFFER_BYTES - self.buffer.len());
            self.buffer.extend_from_slice(bytes);
        }
        self.digest.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
