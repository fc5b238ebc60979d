//! Reads a published result in bounded memory. Nothing is returned until every part has been verified.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamDecoder;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use plimsoll_protocol::result::{ResultPart, ResultTarget};
use plimsoll_protocol::{Result, bail, error};
use std::sync::Arc;
use tokio::sync::OwnedSemaphorePermit;

use crate::part_file::{get_attempt_prefix, get_part_key};
use crate::{Manifest, Store};

const VERIFY_CONCURRENCY: usize = 8;
const READ_CONCURRENCY: usize = 2;

/// The content of one part, whose checksum matched.
pub struct VerifiedPart {
    content: Bytes,
    schema: SchemaRef,
}

impl VerifiedPart {
    /// Returns the part's rows with the manifest's schema. They share the part's memory.
    pub fn decode_batches(self) -> Result<Vec<RecordBatch>> {
        let (mut decoder, mut buffer) = (StreamDecoder::new(), Buffer::from(self.content));
        let mut batches = Vec::new();
        while let Some(batch) = decoder.decode(&mut buffer)? {
            let options = arrow::array::RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
            batches.push(RecordBatch::try_new_with_options(
                self.schema.clone(),
                batch.into_parts().1,
                &options,
            )?);
        }
        decoder.finish()?;
        Ok(batches)
    }
}

impl Store {
    /// Verifies every part of a result for a client, and then returns the parts in order.
    pub async fn read_result(
        &self,
        manifest: Arc<Manifest>,
    ) -> Result<BoxStream<'static, Result<VerifiedPart>>> {
        if manifest.target != ResultTarget::Client {
            bail!(InvalidArgument, "query {} created a table, and has no rows", manifest.attempt_id.query_id);
        }
        let mut cached_parts: Vec<Option<(Bytes, OwnedSemaphorePermit)>> = Vec::new();
        let mut contents = stream::iter(0..manifest.parts.len())
            .map(|index| self.read_part(&manifest, &manifest.parts[index]))
            .buffered(VERIFY_CONCURRENCY);
        while let Some(content) = contents.try_next().await? {
            let permit = self.part_cache_bytes.clone().try_acquire_many_owned(content.len() as u32);
            cached_parts.push(permit.ok().map(|permit| (content, permit)));
        }
        drop(contents);
        let store = self.clone();
        let parts = stream::iter(cached_parts).enumerate().map(move |(index, cached_part)| {
            let (store, manifest) = (store.clone(), manifest.clone());
            async move {
                let content = match cached_part {
                    Some((content, _permit)) => content,
                    None => store.read_part(&manifest, &manifest.parts[index]).await?,
                };
                Ok(VerifiedPart { content, schema: manifest.schema.clone() })
            }
        });
        Ok(parts.buffered(READ_CONCURRENCY).boxed())
    }

    /// Verifies every file of a new table, and returns the key of their directory.
    pub async fn verify_table(&self, manifest: &Manifest) -> Result<String> {
        let mut contents = stream::iter(0..manifest.parts.len())
            .map(|index| self.read_part(manifest, &manifest.parts[index]))
            .buffer_unordered(READ_CONCURRENCY);
        while contents.try_next().await?.is_some() {}
        Ok(get_attempt_prefix(manifest.target, manifest.attempt_id))
    }

    async fn read_part(&self, manifest: &Manifest, part: &ResultPart) -> Result<Bytes> {
        let key = get_part_key(manifest.target, manifest.attempt_id, part.partition, part.sequence);
        let content = match &part.inline_content {
            Some(content) => Some(content.clone()),
            None => self.read_object(&key).await?,
        };
        let content = content.ok_or_else(|| error!(DataCorrupted, "result part {key} is missing"))?;
        if content.len() as u64 != part.byte_count || crc_fast::crc64_nvme(&content) != part.checksum {
            bail!(DataCorrupted, "result part {key} does not match its checksum; run the query again");
        }
        Ok(content)
    }
}
