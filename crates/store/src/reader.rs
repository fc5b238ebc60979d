//! Reads a published result in bounded memory. Nothing is returned until every part has been verified.

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, Digest};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use plimsoll_protocol::result::{ResultPart, ResultTarget};
use plimsoll_protocol::{Result, bail, error};
use tokio::sync::OwnedSemaphorePermit;

use crate::catalog::Definition;
use crate::part_file::{get_attempt_prefix, get_part_key, get_part_name};
use crate::{Manifest, Store};

const VERIFY_CONCURRENCY: usize = 8;
const LOAD_CONCURRENCY: usize = 2;
const VERIFY_RANGE_BYTES: u64 = 8 << 20;

/// The content of a verified part, if the process has room to keep it until it is delivered.
type CachedPart = Option<(Bytes, OwnedSemaphorePermit)>;

impl Store {
    /// Verifies every part of a result for a client, and then returns the rows in order.
    pub async fn read_result(
        &self,
        manifest: Arc<Manifest>,
    ) -> Result<BoxStream<'static, Result<RecordBatch>>> {
        if manifest.target == ResultTarget::Table {
            bail!(InvalidArgument, "query {} created a table, and has no rows", manifest.attempt_id.query_id);
        }
        // A result that does not fit as a whole is read twice, and leaves the cache to those that do.
        let byte_count = u32::try_from(manifest.get_byte_count()).unwrap_or(u32::MAX);
        let mut permit = self.part_cache_bytes.clone().try_acquire_many_owned(byte_count).ok();
        let verifications = stream::iter(0..manifest.parts.len()).map(|index| {
            let part_permit =
                permit.as_mut().and_then(|permit| permit.split(manifest.parts[index].byte_count as usize));
            self.read_part(&manifest, index).map_ok(|content| part_permit.map(|permit| (content, permit)))
        });
        let cached_parts: Vec<_> = verifications.buffered(VERIFY_CONCURRENCY).try_collect().await?;
        let store = self.clone();
        let parts = stream::iter(cached_parts).enumerate().map(move |(index, cached_part)| {
            let is_inline = manifest.parts[index].inline_content.is_some();
            let loading = store.clone().load_part(manifest.clone(), index, cached_part);
            // A task of its own lets the next part load while the caller handles this one.
            async move {
                match is_inline {
                    true => loading.await,
                    false => tokio::spawn(loading)
                        .await
                        .map_err(|_| error!(Internal, "cannot decode a result part"))?,
                }
            }
        });
        Ok(parts
            .buffered(LOAD_CONCURRENCY)
            .map_ok(|batches| stream::iter(batches).map(Ok))
            .try_flatten()
            .boxed())
    }

    /// Verifies every file of a new table, and returns its definition.
    pub async fn verify_table(&self, manifest: &Manifest) -> Result<Definition> {
        let verifications =
            stream::iter(0..manifest.parts.len()).map(|index| self.verify_file(manifest, index));
        verifications.buffer_unordered(VERIFY_CONCURRENCY).try_collect::<()>().await?;
        let file_sizes = manifest
            .parts
            .iter()
            .map(|part| (get_part_name(manifest.target, part.partition, part.sequence), part.byte_count));
        Ok(Definition::Managed {
            directory: get_attempt_prefix(manifest.target, manifest.attempt_id),
            file_sizes: Some(file_sizes.collect()),
        })
    }

    async fn load_part(
        self,
        manifest: Arc<Manifest>,
        index: usize,
        cached_part: CachedPart,
    ) -> Result<Vec<RecordBatch>> {
        let content = match cached_part {
            Some((content, _permit)) => content,
            None => self.read_part(&manifest, index).await?,
        };
        decode_part(content, &manifest.schema)
    }

    async fn read_part(&self, manifest: &Manifest, index: usize) -> Result<Bytes> {
        let part = &manifest.parts[index];
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        let content = match &part.inline_content {
            Some(content) => content.clone(),
            None => {
                let _permit = self.part_read_permits.acquire().await;
                self.read_object(&key)
                    .await?
                    .ok_or_else(|| error!(DataCorrupted, "result part {key} is missing"))?
            }
        };
        check_part(part, &key, content.len() as u64, crc_fast::crc64_nvme(&content)).map(|()| content)
    }

    async fn verify_file(&self, manifest: &Manifest, index: usize) -> Result<()> {
        let part = &manifest.parts[index];
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        let (path, mut digest) = (Path::from(key.as_str()), Digest::new(CrcAlgorithm::Crc64Nvme));
        let file_bytes = self.run_request(&key, self.objects.head(&path)).await?.size;
        for start in (0..file_bytes).step_by(VERIFY_RANGE_BYTES as usize) {
            let _permit = self.part_read_permits.acquire().await;
            let range = start..start + VERIFY_RANGE_BYTES;
            digest.update(&self.run_request(&key, self.objects.get_range(&path, range)).await?);
        }
        check_part(part, &key, digest.get_amount(), digest.finalize())
    }
}

fn check_part(part: &ResultPart, key: &str, byte_count: u64, checksum: u64) -> Result<()> {
    if (byte_count, checksum) != (part.byte_count, part.checksum) {
        bail!(DataCorrupted, "result part {key} does not match its checksum; run the query again");
    }
    Ok(())
}

/// The batches share the memory of `content`.
fn decode_part(content: Bytes, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
    let (mut decoder, mut buffer) = (StreamDecoder::new(), Buffer::from(content));
    let mut batches = Vec::new();
    while let Some(batch) = decoder.decode(&mut buffer)? {
        let (_, columns, row_count) = batch.into_parts();
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        batches.push(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?);
    }
    decoder.finish()?;
    Ok(batches)
}
