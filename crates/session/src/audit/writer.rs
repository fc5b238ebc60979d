//! Saves the queued records as segments of compressed JSON lines.

use std::collections::VecDeque;
use std::io::{BufWriter, Write};
use std::sync::Weak;
use std::time::Duration;

use parking_lot::Mutex;
use plimsoll_protocol::{Result, error};
use plimsoll_store::{AuditSegment, SYSTEM_OWNER, Store};

use super::record::AuditRecord;
use crate::Service;

const WRITE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EXPIRY_INTERVAL: Duration = Duration::from_mins(10);
/// The memory of one segment's records. It bounds the time for encoding one, and the memory for reading one.
const MAX_SEGMENT_BYTES: usize = 1 << 20;
/// While the store fails, the records beyond this many compressed bytes are only counted.
const MAX_UNSAVED_BYTES: usize = 16 << 20;
const COMPRESSION_LEVEL: i32 = 1;

pub struct AuditWriter {
    store: Store,
    queue: Mutex<Queue>,
    write_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Queue {
    records: Vec<AuditRecord>,
    record_bytes: usize,
    /// A segment keeps its key until it is saved, so a repeated write adds no duplicate.
    segments: VecDeque<AuditSegment>,
    segment_bytes: usize,
    lost_count: u64,
}

impl Queue {
    fn seal_records(&mut self) {
        let mut records = std::mem::take(&mut self.records);
        records.sort_by_key(|record| record.time);
        let get_hour = |record: &AuditRecord| AuditSegment::compute_hour(record.time);
        for segment in records.chunk_by(|left, right| get_hour(left) == get_hour(right)).map(encode_segment) {
            self.segment_bytes += segment.content.len();
            self.segments.push_back(segment);
        }
        self.record_bytes = 0;
    }
}

/// `records` are in the order of their times.
fn encode_segment(records: &[AuditRecord]) -> AuditSegment {
    let encode_lines = || {
        let mut encoder = zstd::Encoder::new(Vec::new(), COMPRESSION_LEVEL)?;
        encoder.include_checksum(true)?;
        let mut lines = BufWriter::new(encoder);
        for record in records {
            serde_json::to_writer(&mut lines, record)?;
            lines.write_all(b"\n")?;
        }
        lines.into_inner().map_err(std::io::IntoInnerError::into_error)?.finish()
    };
    let content = encode_lines().expect("the encoder writes to memory");
    AuditSegment::new(records[0].time..=records[records.len() - 1].time, content.into())
}

pub fn decode_segment(AuditSegment { key, content }: &AuditSegment) -> Result<Vec<AuditRecord>> {
    let records = zstd::decode_all(&content[..]).and_then(|lines| {
        Ok(serde_json::Deserializer::from_slice(&lines).into_iter().collect::<Result<_, _>>()?)
    });
    records.map_err(|source| error!(DataCorrupted, "store object {key} is corrupted: {source}"))
}

impl AuditWriter {
    pub fn new(store: Store) -> Self {
        Self { store, queue: Mutex::default(), write_lock: Default::default() }
    }

    pub(super) fn queue_record(&self, record: AuditRecord) {
        let mut queue = self.queue.lock();
        if queue.segment_bytes > MAX_UNSAVED_BYTES {
            queue.lost_count += 1;
            return;
        }
        queue.record_bytes += record.estimate_memory_bytes();
        queue.records.push(record);
        if queue.record_bytes > MAX_SEGMENT_BYTES {
            queue.seal_records();
        }
    }

    pub(super) async fn save_record(&self, record: AuditRecord) -> Result<()> {
        self.store.write_audit_segment(encode_segment(&[record])).await
    }

    /// Saves the records that were queued before the call.
    pub async fn flush_records(&self) -> Result<()> {
        let _guard = self.write_lock.lock().await;
        let segment_count = {
            let mut queue = self.queue.lock();
            if let lost_count @ 1.. = std::mem::take(&mut queue.lost_count) {
                let sql = Some(format!("-- {lost_count} records were lost while the store was unavailable"));
                queue
                    .records
                    .push(AuditRecord { sql, ..AuditRecord::new("lost records", SYSTEM_OWNER, None) });
            }
            queue.seal_records();
            queue.segments.len()
        };
        for _ in 0..segment_count {
            let segment = self.queue.lock().segments[0].clone();
            self.store.write_audit_segment(segment.clone()).await?;
            let mut queue = self.queue.lock();
            queue.segments.pop_front();
            queue.segment_bytes -= segment.content.len();
        }
        Ok(())
    }
}

pub async fn run_audit_writes(service: Weak<Service>) -> Option<()> {
    loop {
        tokio::time::sleep(WRITE_INTERVAL).await;
        if let Err(error) = service.upgrade()?.audit_writer.flush_records().await {
            tracing::warn!("cannot save the audit log: {error}");
        }
    }
}

pub async fn run_audit_expiry(service: Weak<Service>, retention: Duration) -> Option<()> {
    loop {
        tokio::time::sleep((retention / 4).clamp(WRITE_INTERVAL, MAX_EXPIRY_INTERVAL)).await;
        if let Err(error) = service.upgrade()?.store.expire_audit_segments(retention).await {
            tracing::warn!("cannot delete the expired part of the audit log: {error}");
        }
    }
}
