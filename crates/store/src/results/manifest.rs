//! Publication: one conditional create decides whether a query has a result.
//!
//! `manifests/<query id>` holds either the manifest of one attempt or a tombstone. Whoever creates the key
//! first wins, and nothing replaces it, so parts may be deleted once the key is known to exclude them.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::ipc::convert::{IpcSchemaEncoder, fb_to_schema};
use base64::prelude::{BASE64_STANDARD, Engine};
use plimsoll_protocol::data_files::DataFileSpec;
use plimsoll_protocol::execution::{AttemptId, QueryId};
use plimsoll_protocol::result::{ResultPart, ResultSpec, ResultTarget};
use plimsoll_protocol::{Error, Result, bail, error};
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::objects::document::Document;
use crate::objects::layout::MANIFEST_PREFIX;
use crate::results::part_file::get_part_key;

/// The result stays, even past its retention, while an `Arc<Manifest>` from a [`Store`] exists.
#[derive(Clone, Debug, PartialEq)]
pub struct Manifest {
    pub attempt_id: AttemptId,
    pub user_name: String,
    /// The user's [`crate::User::created_at`]. Earlier releases omit it.
    pub user_created_at: Option<u64>,
    pub target: ResultTarget,
    pub schema: SchemaRef,
    /// The marker of each `numeric` column that a release of format 1 padded to one scale, by name.
    pub variable_scales: BTreeMap<String, String>,
    /// In result order.
    pub parts: Vec<ResultPart>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    Published(Arc<Manifest>),
    Aborted,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
enum StoredOutcome {
    Published {
        attempt: u32,
        user_name: String,
        user_created_at: Option<u64>,
        target: ResultTarget,
        schema: String,
        #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
        variable_scales: BTreeMap<String, String>,
        parts: Vec<StoredPart>,
    },
    Aborted,
}

#[derive(Serialize, Deserialize)]
struct StoredPart {
    partition: u32,
    sequence: u32,
    row_count: u64,
    byte_count: u64,
    checksum: u64,
    inline_content: Option<String>,
}

impl Document for StoredOutcome {
    const KIND: &'static str = "manifest";
    /// A coordinator of format 1 that outlives the migration does not learn of dropped users, so it must read no result.
    const VERSION_WIDTH: usize = 2;
}

impl Manifest {
    pub fn get_row_count(&self) -> u64 {
        self.parts.iter().map(|part| part.row_count).sum()
    }

    pub fn get_byte_count(&self) -> u64 {
        self.parts.iter().map(|part| part.byte_count).sum()
    }

    fn build_stored(&self) -> StoredOutcome {
        let parts = self.parts.iter().map(|part| StoredPart {
            partition: part.partition,
            sequence: part.sequence,
            row_count: part.row_count,
            byte_count: part.byte_count,
            checksum: part.checksum,
            inline_content: part.inline_content.as_ref().map(|content| BASE64_STANDARD.encode(content)),
        });
        StoredOutcome::Published {
            attempt: self.attempt_id.attempt,
            user_name: self.user_name.clone(),
            user_created_at: self.user_created_at,
            target: self.target,
            schema: BASE64_STANDARD
                .encode(IpcSchemaEncoder::new().schema_to_fb(&self.schema).finished_data()),
            variable_scales: self.variable_scales.clone(),
            parts: parts.collect(),
        }
    }
}

impl StoredOutcome {
    fn parse(self, store: &Store, query_id: QueryId) -> Result<Outcome> {
        let Self::Published { attempt, user_name, user_created_at, target, schema, variable_scales, parts } =
            self
        else {
            return Ok(Outcome::Aborted);
        };
        let build_error = || error!(DataCorrupted, "the manifest of query {query_id} is invalid");
        let decode_base64 = |text: String| BASE64_STANDARD.decode(text).map_err(|_| build_error());
        let parts = parts.into_iter().map(|part| {
            Ok(ResultPart {
                partition: part.partition,
                sequence: part.sequence,
                row_count: part.row_count,
                byte_count: part.byte_count,
                checksum: part.checksum,
                inline_content: part.inline_content.map(decode_base64).transpose()?.map(Into::into),
            })
        });
        let schema = decode_base64(schema)?;
        let schema = fb_to_schema(arrow::ipc::root_as_schema(&schema).map_err(|_| build_error())?);
        Ok(Outcome::Published(store.register_claim(Manifest {
            attempt_id: AttemptId { query_id, attempt },
            user_name,
            user_created_at,
            target,
            schema: Arc::new(schema),
            variable_scales,
            parts: parts.collect::<Result<_>>()?,
        })))
    }
}

fn get_manifest_key(query_id: QueryId) -> String {
    format!("{MANIFEST_PREFIX}/{query_id}")
}

fn build_collection_error(query_id: QueryId) -> Error {
    error!(
        SourceChanged,
        "the result of query {query_id} was collected, because its coordinator was unresponsive for longer than --orphan-timeout; run it again"
    )
}

pub fn check_quota(byte_count: u64, quota_bytes: u64) -> Result<()> {
    if byte_count > quota_bytes {
        bail!(
            QuotaExceeded,
            "the result exceeds the quota of {quota_bytes} bytes; select fewer rows or columns, or raise --result-quota or --table-quota"
        );
    }
    Ok(())
}

impl Store {
    /// Publishes the result of one attempt, given the parts of all its partitions in any order.
    ///
    /// It fails with `SourceChanged` if a collector has given the query up, and with `CommitOutcomeUnknown` if the store cannot
    /// say who won. If another attempt has published, that manifest is returned.
    pub async fn publish(
        &self,
        attempt_id: AttemptId,
        (user_name, user_created_at): (&str, u64),
        spec: &ResultSpec,
        schema: SchemaRef,
        mut parts: Vec<ResultPart>,
    ) -> Result<Arc<Manifest>> {
        parts.sort_by_key(|part| (part.partition, part.sequence));
        let manifest = Manifest {
            attempt_id,
            user_name: user_name.into(),
            user_created_at: Some(user_created_at),
            target: spec.target,
            schema: spec.data_files.as_ref().map_or(schema, |_| DataFileSpec::build_result_schema().into()),
            variable_scales: BTreeMap::new(),
            parts,
        };
        check_quota(manifest.get_byte_count(), spec.quota_bytes)?;
        let query_id = attempt_id.query_id;
        match self.create_outcome(query_id, manifest.build_stored()).await? {
            None => Ok(self.register_claim(manifest)),
            Some(Outcome::Published(existing)) => Ok(existing),
            Some(Outcome::Aborted) => Err(build_collection_error(query_id)),
        }
    }

    /// Returns an error if a collector has ended a running query, and `None` if none has or the store cannot tell.
    pub async fn find_collection_error(&self, target: ResultTarget, query_id: QueryId) -> Option<Error> {
        let is_collected = self.read_outcome(query_id).await.ok()? == Some(Outcome::Aborted)
            || target == ResultTarget::Table
                && self.read_catalog().await.ok()?.ended_writes.contains_key(&query_id.to_string());
        is_collected.then(|| build_collection_error(query_id))
    }

    /// Returns an error if the store lacks a `part` that a worker has reported, and `None` if it has it or cannot tell.
    pub async fn find_missing_part_error(
        &self,
        target: ResultTarget,
        attempt_id: AttemptId,
        part: &ResultPart,
    ) -> Option<Error> {
        let key = get_part_key(target, attempt_id, part.partition, part.sequence);
        let cause = "a worker has saved it, but it does not exist; does that worker reach the same store?";
        self.read_metadata(&key).await.ok()?.is_none().then(|| self.build_error(&key, cause))
    }

    /// Prevents the query from publishing a result, unless it already has.
    pub async fn write_tombstone(&self, query_id: QueryId) -> Result<Outcome> {
        Ok(self.create_outcome(query_id, StoredOutcome::Aborted).await?.unwrap_or(Outcome::Aborted))
    }

    /// Returns `None` if the query is unknown, undecided or past its retention period.
    pub async fn read_outcome(&self, query_id: QueryId) -> Result<Option<Outcome>> {
        let key = get_manifest_key(query_id);
        let Some(stored) = self.read_document::<StoredOutcome>(&key).await? else { return Ok(None) };
        self.sync_directory(&key).await?;
        stored.parse(self, query_id).map(Some)
    }

    /// Returns when the query's outcome was written, in microseconds since the Unix epoch.
    pub async fn read_outcome_time(&self, query_id: QueryId) -> Result<Option<u64>> {
        let metadata = self.read_metadata(&get_manifest_key(query_id)).await?;
        Ok(metadata.map(|metadata| metadata.last_modified.timestamp_micros() as u64))
    }

    async fn create_outcome(&self, query_id: QueryId, outcome: StoredOutcome) -> Result<Option<Outcome>> {
        let existing = self.create_document(&get_manifest_key(query_id), &outcome).await?;
        existing.map(|stored| stored.parse(self, query_id)).transpose()
    }
}
