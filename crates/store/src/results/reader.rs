//! Reads a published result in bounded memory. Nothing is returned until every part has been verified.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use plimsoll_budget::{Cached, Pool};
use plimsoll_protocol::result::{ResultPart, ResultTarget};
use plimsoll_protocol::{ErrorKind, Result, bail, error};
use plimsoll_storage::Location;
use plimsoll_storage::block_checksums::{compute_checksums, encode_checksums, get_checksum_path};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};

use crate::objects::layout::FORMAT_KEY;
use crate::results::part_file::get_part_key;
use crate::{DataFile, DataFiles, Manifest, Outcome, PartStream, STORE_OUTAGE_TIMEOUT, Store, StoreAccess};

/// A read takes one of a store's permits for each of this many bytes, so that more small parts are read at once.
const READ_PERMIT_BYTES: u64 = 2 << 20;
pub(crate) const READ_PERMIT_COUNT: usize = 64;
/// The permits that the verification of one result uses.
const VERIFY_PERMIT_COUNT: u32 = READ_PERMIT_COUNT as u32 / 2;
const VERIFY_RANGE_BYTES: u64 = 8 << 20;
/// A verification outlasts as long an outage as a publication does.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(30);
/// It is also the timeout of each poll, since a request that is sent during an outage may never be answered.
const OUTAGE_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// How long a failed verification waits for the catalog, which may explain it.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(5);

/// Random access to the parts of a verified result. A part that was evicted is read and verified again.
pub struct ResultReader {
    store: Store,
    pool: Pool,
    /// Has no inline content, so that all rows are evictable. It is also the claim on the stored result.
    manifest: Arc<Manifest>,
    parts: Vec<PartEntry>,
}

struct PartEntry {
    /// The index of the first row that is in a later part.
    end_row: u64,
    is_inline: bool,
    /// Locked while the part loads.
    cached: Mutex<Option<Cached<LoadedPart>>>,
}

pub struct LoadedPart {
    /// The index of its first row in the result.
    pub first_row: u64,
    row_count: u64,
    content: Bytes,
    schema: SchemaRef,
    batches: OnceLock<Result<Arc<[RecordBatch]>>>,
}

impl LoadedPart {
    /// The batches share the part's memory, so they should not outlive it.
    pub fn decode_batches(&self) -> Result<Arc<[RecordBatch]>> {
        self.batches
            .get_or_init(|| decode_part(self.content.clone(), &self.schema, self.row_count).map(Arc::from))
            .clone()
    }
}

impl ResultReader {
    /// Returns the memory that cannot be evicted.
    pub fn get_resident_bytes(&self) -> usize {
        size_of_val(&self.parts[..]) + size_of_val(&self.manifest.parts[..])
    }

    /// Returns the part that has the row at `row_index`. It cannot be evicted while the `Arc` exists.
    pub async fn read_part(&self, row_index: u64) -> Result<Arc<LoadedPart>> {
        let index = self.find_part(row_index);
        let mut cached = self.parts[index].cached.lock().await;
        loop {
            if let Some(part) = cached.as_ref().and_then(Cached::pin_value) {
                return Ok(part);
            }
            *cached = Some(match self.parts[index].is_inline {
                true => self.load_part(&self.reload_manifest().await?, index).await?,
                false => self.load_part(&self.manifest, index).await?,
            });
        }
    }

    /// Starts a [`Self::read_part`] in the background, unless the part was loaded before or memory is scarce.
    pub fn prefetch_part(self: &Arc<Self>, row_index: u64) {
        let is_decoded =
            |cached: &Cached<LoadedPart>| cached.pin_value().is_some_and(|part| part.batches.get().is_some());
        if let Some(entry) = self.parts.get(self.find_part(row_index))
            && entry.cached.try_lock().is_ok_and(|cached| !cached.as_ref().is_some_and(is_decoded))
            && !self.pool.is_contended()
        {
            let reader = self.clone();
            // The read that needs the part reports any error.
            tokio::spawn(async move { reader.read_part(row_index).await?.decode_batches().map(drop) });
        }
    }

    fn find_part(&self, row_index: u64) -> usize {
        self.parts.partition_point(|entry| entry.end_row <= row_index)
    }

    async fn reload_manifest(&self) -> Result<Manifest> {
        let query_id = self.manifest.attempt_id.query_id;
        match self.store.read_outcome(query_id).await? {
            Some(Outcome::Published(manifest)) => {
                Ok(manifest.select_stream(PartStream::from_sequence(self.manifest.parts[0].sequence)))
            }
            _ => bail!(UndefinedObject, "the result of query {query_id} has expired"),
        }
    }

    async fn load_part(&self, manifest: &Manifest, index: usize) -> Result<Cached<LoadedPart>> {
        let ResultPart { row_count, byte_count, .. } = manifest.parts[index];
        let reservation = self.pool.reserve(byte_count as usize).await?;
        Ok(reservation.cache_value(LoadedPart {
            first_row: self.parts[index].end_row - row_count,
            row_count,
            content: self.store.read_part(manifest, index).await?,
            schema: manifest.schema.clone(),
            batches: OnceLock::new(),
        }))
    }

    async fn verify_part(&self, manifest: &Manifest, index: usize, is_cached: bool) -> Result<()> {
        let part = self.load_part(manifest, index).await?;
        if self.parts[index].is_inline || (is_cached && !self.pool.is_contended()) {
            *self.parts[index].cached.lock().await = Some(part);
        }
        Ok(())
    }
}

/// Verifies and returns the rows of a result whose parts are all inline.
pub fn decode_inline_result(manifest: &Manifest) -> Result<Vec<RecordBatch>> {
    let mut batches = Vec::new();
    for part in &manifest.parts {
        // The copy does not keep alive the larger buffer in which the part arrived.
        let content = Bytes::copy_from_slice(part.inline_content.as_deref().unwrap_or_default());
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        check_part(part, &key, content.len() as u64, crc_fast::crc64_nvme(&content))?;
        batches.extend(decode_part(content, &manifest.schema, part.row_count)?);
    }
    Ok(batches)
}

impl Store {
    /// Verifies every part of a result for a client. `pool` pays for the parts that are in memory.
    pub async fn open_result(&self, manifest: &Manifest, pool: &Pool) -> Result<Arc<ResultReader>> {
        if manifest.target == ResultTarget::Table {
            return Err(self.build_table_query_error(manifest.attempt_id.query_id).await?);
        }
        let (mut stripped, mut end_row) = (manifest.clone(), 0);
        let build_entry = |part: &mut ResultPart| {
            end_row += part.row_count;
            PartEntry { end_row, is_inline: part.inline_content.take().is_some(), cached: Mutex::default() }
        };
        let parts = stripped.parts.iter_mut().map(build_entry).collect();
        let reader = Arc::new(ResultReader {
            store: self.clone(),
            pool: pool.clone(),
            manifest: self.register_claim(stripped),
            parts,
        });
        // A result that does not fit as a whole is read twice, and leaves the pool to those that do.
        let is_cached = manifest.get_byte_count() <= pool.get_max_bytes() as u64;
        let verifications = stream::iter(0..manifest.parts.len()).map(|index| {
            let reader = &reader;
            self.retry_after_outage(move || reader.verify_part(manifest, index, is_cached))
        });
        let verification =
            verifications.buffer_unordered(compute_verify_concurrency(manifest)).try_collect::<()>();
        self.limit_outage(StoreAccess::Read, verification).await?;
        Ok(reader)
    }

    /// Verifies the files that a query has written for a table, and saves their block checksums.
    pub async fn verify_table(&self, manifest: &Manifest) -> Result<DataFiles> {
        let verifications = stream::iter(0..manifest.parts.len())
            .map(|index| self.retry_after_outage(move || self.verify_file(manifest, index)));
        let verification =
            verifications.buffer_unordered(compute_verify_concurrency(manifest)).try_collect::<()>();
        let verification = async {
            verification.await?;
            // The commit can follow much later, when the store may have another disk than the files.
            self.retry_after_outage(|| self.verify_cached_version()).await
        };
        let outcome = self.limit_outage(StoreAccess::ReadWrite, verification).await;
        let query_id = manifest.attempt_id.query_id.to_string();
        if outcome.is_err()
            && self.get_outage_duration(StoreAccess::Read) < STORE_OUTAGE_TIMEOUT
            && let Ok(Ok(catalog)) = timeout(CATALOG_TIMEOUT, self.read_catalog()).await
            && catalog.ended_writes.contains_key(&query_id)
        {
            bail!(
                SourceChanged,
                "the files of query {query_id} were collected while the coordinator was unresponsive"
            );
        }
        outcome?;
        let files = manifest.parts.iter().map(|part| DataFile {
            key: get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence),
            byte_count: part.byte_count,
            has_checksums: true,
            ..DataFile::default()
        });
        Ok(Arc::new(files.map(Arc::new).collect()))
    }

    /// Calls `verify` again after a storage error, if the store answers within [`OUTAGE_TIMEOUT`] of the first call.
    pub(crate) async fn retry_after_outage<T, Verification: Future<Output = Result<T>>>(
        &self,
        verify: impl Fn() -> Verification,
    ) -> Result<T> {
        let deadline = Instant::now() + OUTAGE_TIMEOUT + OUTAGE_POLL_INTERVAL;
        let wait_for_answer = async {
            loop {
                let next_poll = Instant::now() + OUTAGE_POLL_INTERVAL;
                match timeout_at(next_poll, self.read_metadata(FORMAT_KEY)).await {
                    Ok(Ok(_)) => break,
                    _ => sleep_until(next_poll).await,
                }
            }
        };
        match verify().await {
            Err(error)
                if error.kind == ErrorKind::Io && timeout_at(deadline, wait_for_answer).await.is_ok() =>
            {
                verify().await
            }
            outcome => outcome,
        }
    }

    /// Verifies and decodes one part, outside any pool.
    pub(crate) async fn read_batches(&self, manifest: &Manifest, index: usize) -> Result<Vec<RecordBatch>> {
        let reading = self.retry_after_outage(|| self.read_part(manifest, index));
        let content = self.limit_outage(StoreAccess::Read, reading).await?;
        decode_part(content, &manifest.schema, manifest.parts[index].row_count)
    }

    async fn read_part(&self, manifest: &Manifest, index: usize) -> Result<Bytes> {
        let part = &manifest.parts[index];
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        let content = match &part.inline_content {
            Some(content) => content.clone(),
            None => self.read_part_range(&key, 0..part.byte_count, self.read_object(&key)).await?,
        };
        check_part(part, &key, content.len() as u64, crc_fast::crc64_nvme(&content)).map(|()| content)
    }

    /// Returns `range` of a part. In a directory, `read_file` does that, within the timeout of one request.
    async fn read_part_range(
        &self,
        key: &str,
        range: Range<u64>,
        read_file: impl Future<Output = Result<Option<Bytes>>>,
    ) -> Result<Bytes> {
        let permits = self.part_read_permits.acquire_many(count_read_permits(range.end - range.start));
        let _permits =
            self.fetcher.limit_silence(permits).await.map_err(|error| self.build_error(key, error))?;
        let content = if self.directory.is_some() {
            read_file.await?
        } else {
            let location = Location { store: self.objects.clone(), path: Path::from(key) };
            match self.fetcher.clone().fetch_block(location, "*".into(), range).await {
                Err(error) if error.kind == ErrorKind::SourceChanged => None,
                outcome => Some(outcome.map_err(|error| self.build_error(key, error))?.into()),
            }
        };
        self.fetcher.health.record_answer();
        content.ok_or_else(|| error!(DataCorrupted, "result part {key} is missing or truncated"))
    }

    async fn verify_file(&self, manifest: &Manifest, index: usize) -> Result<()> {
        let part = &manifest.parts[index];
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        let file_bytes = self.run_request(&key, self.objects.head(&Path::from(key.as_str()))).await?.size;
        let (digest, checksums) = self.digest_file(&key, file_bytes).await?;
        check_part(part, &key, digest.get_amount(), digest.finalize())?;
        let key = get_checksum_path(&key);
        let path = Path::from(key.as_str());
        let write = self.run_write(&key, self.objects.put(&path, encode_checksums(&checksums).into()));
        self.await_reply_or_effect(write, || self.has_object(&key)).await.map(drop)
    }

    /// Returns the digest of a table's file, and the checksums of its blocks.
    pub(crate) async fn digest_file(&self, key: &str, file_bytes: u64) -> Result<(Digest, Vec<u32>)> {
        let (mut digest, mut checksums) = (Digest::new(CrcAlgorithm::Crc64Nvme), Vec::new());
        for start in (0..file_bytes).step_by(VERIFY_RANGE_BYTES as usize) {
            let blocks = self.read_file_range(key, start..file_bytes.min(start + VERIFY_RANGE_BYTES)).await?;
            digest.update(&blocks);
            checksums.extend(compute_checksums(&blocks));
        }
        Ok((digest, checksums))
    }

    pub(crate) async fn read_file_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let path = Path::from(key);
        let read_file = self.run_request(key, self.objects.get_range(&path, range.clone()).map_ok(Some));
        self.read_part_range(key, range, read_file).await
    }
}

fn count_read_permits(byte_count: u64) -> u32 {
    byte_count.clamp(1, VERIFY_RANGE_BYTES).div_ceil(READ_PERMIT_BYTES) as u32
}

fn compute_verify_concurrency(manifest: &Manifest) -> usize {
    let mean_bytes = manifest.get_byte_count() / manifest.parts.len().max(1) as u64;
    (VERIFY_PERMIT_COUNT / count_read_permits(mean_bytes)) as usize
}

fn check_part(part: &ResultPart, key: &str, byte_count: u64, checksum: u64) -> Result<()> {
    if (byte_count, checksum) != (part.byte_count, part.checksum) {
        bail!(DataCorrupted, "result part {key} does not match its checksum; run the query again");
    }
    Ok(())
}

/// The batches share the memory of `content`.
fn decode_part(content: Bytes, schema: &SchemaRef, expected_row_count: u64) -> Result<Vec<RecordBatch>> {
    let (mut decoder, mut buffer) = (StreamDecoder::new(), Buffer::from(content));
    let mut batches = Vec::new();
    while let Some(batch) = decoder.decode(&mut buffer)? {
        let (_, columns, row_count) = batch.into_parts();
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        batches.push(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?);
    }
    decoder.finish()?;
    if batches.iter().map(|batch| batch.num_rows() as u64).sum::<u64>() != expected_row_count {
        bail!(
            DataCorrupted,
            "a result part does not have the {expected_row_count} rows that its manifest lists"
        );
    }
    Ok(batches)
}
