//! `system.audit_log`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{Int32Array, RecordBatch, TimestampMicrosecondArray};
use datafusion::catalog::TableProvider;
use futures::{StreamExt, TryStreamExt};
use plimsoll_protocol::{Result, bail};

use super::record::{AuditRecord, RIGHTS_CHANGE, UNKNOWN_OUTCOME};
use super::writer::decode_segment;
use crate::Session;
use crate::resolver::Purpose;
use crate::saved_result::build_memory_table;
use crate::system_tables::{Columns, build_integers, build_text};

pub const AUDIT_TABLE: &str = "audit_log";
/// The workers answer a query that needs more.
const MAX_LOCAL_BYTES: usize = 2 << 20;
/// A writer reserves memory for a whole batch.
const MAX_BATCH_LENGTH: usize = 256;

impl Session {
    /// Returns a table with at least the records within `times`.
    pub(crate) async fn open_audit_table(
        &self,
        purpose: Purpose,
        times: RangeInclusive<u64>,
    ) -> Result<Arc<dyn TableProvider>> {
        let schema = build_batch(&[])?.schema();
        let Purpose::Run(reader) = purpose else { return build_memory_table(schema, Vec::new()) };
        self.service.audit_writer.flush_records().await?;
        let segments = self.service.store.read_audit_segments(times.clone()).await?;
        // A change of rights has two records, in either order. Each waits here for the other.
        let mut unpaired = std::collections::HashMap::<String, AuditRecord>::new();
        let mut groups = segments.map_ok(Some).chain(futures::stream::iter([Ok(None)])).map(move |segment| {
            let Some(segment) = segment? else {
                return Ok(Vec::from_iter(unpaired.drain().map(|(_, record)| record)));
            };
            let records = decode_segment(&segment)?.into_iter().filter(|record| times.contains(&record.time));
            Result::<_>::Ok(Vec::from_iter(records.filter_map(|record| match unpaired.remove(&record.id) {
                Some(other) if record.outcome == UNKNOWN_OUTCOME => Some(other),
                None if record.event == RIGHTS_CHANGE => unpaired.insert(record.id.clone(), record),
                _ => Some(record),
            })))
        });
        if let Some(reader) = reader {
            let split_group = |records: Vec<_>| {
                futures::stream::iter(Vec::from_iter(records.chunks(MAX_BATCH_LENGTH).map(build_batch)))
            };
            return self
                .write_temporary_batches(schema, groups.map_ok(split_group).try_flatten().boxed(), 0, reader)
                .await;
        }
        let (mut records, mut memory_bytes) = (Vec::new(), 0);
        while let Some(group) = groups.try_next().await? {
            memory_bytes += group.iter().map(AuditRecord::estimate_memory_bytes).sum::<usize>();
            if memory_bytes > MAX_LOCAL_BYTES {
                bail!(
                    LimitExceeded,
                    "the coordinator inlines at most {MAX_LOCAL_BYTES} bytes of the audit log"
                );
            }
            records.extend(group);
        }
        build_memory_table(schema, vec![build_batch(&records)?])
    }
}

fn build_batch(records: &[AuditRecord]) -> Result<RecordBatch> {
    let times = TimestampMicrosecondArray::from_iter_values(records.iter().map(|record| record.time as i64));
    let ports = Int32Array::from_iter(records.iter().map(|record| Some(i32::from(record.address?.port()))));
    let columns: Columns = vec![
        (super::time_filter::TIME_COLUMN, Arc::new(times.with_timezone("UTC"))),
        ("event", build_text(records, |record| record.event.clone())),
        ("outcome", build_text(records, |record| record.outcome.clone())),
        ("sqlstate", build_text(records, |record| record.sqlstate.clone())),
        ("user_name", build_text(records, |record| record.user_name.clone())),
        ("role_name", build_text(records, |record| record.role_name.clone())),
        ("protocol", build_text(records, |record| record.protocol.clone())),
        (
            "client_address",
            build_text(records, |record| Some(record.address?.ip().to_canonical().to_string())),
        ),
        ("client_port", Arc::new(ports)),
        ("connection_id", build_text(records, |record| record.connection_id.clone())),
        ("query_id", build_text(records, |record| record.query_id.clone())),
        ("sql", build_text(records, |record| record.sql.clone())),
        ("relations", build_text(records, |record| record.relations.clone())),
        ("elapsed_ms", build_integers(records, |record| record.elapsed_ms)),
    ];
    Ok(RecordBatch::try_from_iter_with_nullable(
        columns.into_iter().map(|(name, array)| (name, array, true)),
    )?)
}
