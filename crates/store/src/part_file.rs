//! The bytes of one part on their way to the store, held in at most [`BUFFER_BYTES`] of memory.
//!
//! In a directory store they are appended to the part itself, which nothing reads before a manifest names
//! it. For a bucket they are appended to an unlinked file, and uploaded when the part is complete.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crc_fast::{CrcAlgorithm, Digest};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::AttemptId;
use plimsoll_protocol::result::{ResultPart, ResultTarget};

use crate::Store;
use crate::document::FORMAT_VERSION;
use crate::layout::{RESULT_PREFIX, TABLE_PREFIX};

const BUFFER_BYTES: usize = 32 << 10;
/// Only the leading partitions store a part inline, which bounds a manifest's size.
const INLINE_PARTITION_COUNT: u32 = 32;
/// The smallest chunk that S3 accepts in a multipart upload.
const UPLOAD_CHUNK_BYTES: u64 = 5 << 20;

pub(crate) fn get_parts_root(target: ResultTarget) -> &'static str {
    match target {
        ResultTarget::Client | ResultTarget::Memory => RESULT_PREFIX,
        ResultTarget::Table => TABLE_PREFIX,
    }
}

pub(crate) fn get_attempt_prefix(target: ResultTarget, attempt_id: AttemptId) -> String {
    format!("{}/{}.{}", get_parts_root(target), attempt_id.query_id, attempt_id.attempt)
}

pub(crate) fn get_part_key(
    target: ResultTarget,
    attempt_id: AttemptId,
    partition: u32,
    sequence: u32,
) -> String {
    format!("{}/{}", get_attempt_prefix(target, attempt_id), get_part_name(target, partition, sequence))
}

pub(crate) fn get_part_name(target: ResultTarget, partition: u32, sequence: u32) -> String {
    let extension = if target == ResultTarget::Table { "parquet" } else { "arrows" };
    format!("{partition:04}-{sequence:06}.v{FORMAT_VERSION}.{extension}")
}

/// Where one partition's parts go.
#[derive(Clone)]
pub(crate) struct Destination {
    pub store: Store,
    pub target: ResultTarget,
    pub attempt_id: AttemptId,
    pub partition: u32,
    pub staging_directory: PathBuf,
}

pub(crate) struct PartFile {
    destination: Destination,
    sequence: u32,
    key: String,
    buffer: Vec<u8>,
    file: Option<File>,
    digest: Digest,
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
        let Destination { store, target, partition, .. } = self.destination.clone();
        let is_inline =
            self.file.is_none() && target != ResultTarget::Table && partition < INLINE_PARTITION_COUNT;
        if !is_inline {
            self.save().map_err(|source| store.build_error(&self.key, source))?;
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

    fn save(&mut self) -> io::Result<()> {
        let (store, key) = (self.destination.store.clone(), self.key.clone());
        let file = store.storage.access_file(|| self.write_buffer())?;
        let Some(directory) = &store.directory else {
            return store.storage.block_on(upload_file(&store, &key, file)).map_err(io::Error::other);
        };
        store.storage.access_file(|| {
            file.sync_all()?;
            let path = directory.join(&key);
            path.ancestors().skip(1).take(2).try_for_each(|parent| File::open(parent)?.sync_all())
        })
    }

    fn write_buffer(&mut self) -> io::Result<&mut File> {
        let file = match (self.file.take(), &self.destination.store.directory) {
            (Some(file), _) => file,
            (None, None) => tempfile::tempfile_in(&self.destination.staging_directory)?,
            (None, Some(directory)) => {
                let path = directory.join(&self.key);
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                File::create_new(path)?
            }
        };
        let file = self.file.insert(file);
        file.write_all(&self.buffer)?;
        self.buffer.clear();
        Ok(file)
    }
}

impl Write for PartFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.destination.target == ResultTarget::Memory {
            self.buffer.extend_from_slice(bytes);
        } else if self.buffer.len() + bytes.len() > BUFFER_BYTES {
            self.destination.store.storage.clone().access_file(|| self.write_buffer()?.write_all(bytes))?;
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

async fn upload_file(store: &Store, key: &str, file: &File) -> Result<()> {
    let _permit = store.upload_permit.acquire().await;
    let file_bytes = file.metadata().map_err(|source| store.build_error(key, source))?.len();
    let read_chunk = |offset: u64| {
        let mut chunk = vec![0; UPLOAD_CHUNK_BYTES.min(file_bytes - offset) as usize];
        file.read_exact_at(&mut chunk, offset).map_err(|source| store.build_error(key, source))?;
        Result::<_>::Ok(chunk.into())
    };
    let path = Path::from(key);
    if file_bytes <= UPLOAD_CHUNK_BYTES {
        return store.run_request(key, store.objects.put(&path, read_chunk(0)?)).await.map(drop);
    }
    let mut upload = store.run_request(key, store.objects.put_multipart(&path)).await?;
    let result = async {
        for offset in (0..file_bytes).step_by(UPLOAD_CHUNK_BYTES as usize) {
            store.run_request(key, upload.put_part(read_chunk(offset)?)).await?;
        }
        store.run_request(key, upload.complete()).await.map(drop)
    }
    .await;
    if result.is_err() {
        // The first error is the one to report.
        store.run_request(key, upload.abort()).await.ok();
    }
    result
}
