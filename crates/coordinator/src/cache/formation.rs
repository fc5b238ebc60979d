//! Forms new segments, and finds their hot keys.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use plimsoll_expr::CompiledExpr;
use plimsoll_page::{Batch, hash_rows};
use plimsoll_protocol::cache::piece::{HotKey, MAX_FILE_ROW_COUNT, SegmentFile, SegmentManifest};
use plimsoll_protocol::cache::plan::CacheKey;
use plimsoll_protocol::control::ClusterShape;
use plimsoll_protocol::{Result, bail};

use super::coverage::{Segment, divide_files};
use super::fills::FillSource;
use super::scan::Scan;
use crate::scheduler::CacheAccess;

/// A worker's rows of a segment are sorted in its pool, beside those of other fills.
const POOL_BYTES_PER_ROW: u64 = 96;
const MAX_WORKER_ROW_COUNT: u64 = 16 << 20;
/// One fill takes further segments until each worker sends this many rows to each other.
const BATCH_ROWS_PER_PAIR: u64 = 50_000;
/// A key is hot if it has this fraction of one worker's rows, and this many sampled ones.
const HOT_KEY_DIVISOR: u64 = 8;
const MIN_SAMPLED_HOT_ROW_COUNT: u64 = 16;
/// One worker reads fewer rows of a key in a few milliseconds.
const MIN_HOT_ROW_COUNT: u64 = 100_000;
const MAX_HOT_KEY_COUNT: usize = 16;
const MAX_CONCURRENT_SAMPLE_COUNT: usize = 4;

pub fn compute_target_row_count(shape: ClusterShape) -> u64 {
    (shape.pool_bytes / POOL_BYTES_PER_ROW).clamp(1, MAX_WORKER_ROW_COUNT) * u64::from(shape.worker_count)
}

/// Returns the most rows of a fill of several segments. On a wide cluster one segment gives a worker too few splits to even out
/// their speeds. The receivers' spill quotas must hold the rows.
pub fn compute_batch_row_count(access: &CacheAccess) -> u64 {
    let worker_count = u64::from(access.shape.worker_count);
    (BATCH_ROWS_PER_PAIR * worker_count).min(access.spill_quota_bytes / POOL_BYTES_PER_ROW) * worker_count
}

/// Equal arguments give equal segments on every coordinator. If `is_forced`, small segments have hot keys too.
pub async fn form_segments(
    scan: &Arc<Scan>,
    file_indexes: &[usize],
    shape: ClusterShape,
    is_forced: bool,
) -> Result<Vec<FillSource>> {
    let row_counts = &scan.input.count_rows(file_indexes).await?;
    if row_counts.iter().any(|&row_count| row_count > MAX_FILE_ROW_COUNT / 2) {
        bail!(LimitExceeded, "a file has too many rows for the partition cache");
    }
    let form_segment =
        |range: std::ops::Range<usize>| async move {
            let (file_indexes, row_counts) = (&file_indexes[range.clone()], &row_counts[range]);
            let (row_count, candidate) = (row_counts.iter().sum::<u64>(), &scan.candidate);
            let min_row_count = (row_count / u64::from(shape.worker_count) / HOT_KEY_DIVISOR)
                .max(if is_forced { 1 } else { MIN_HOT_ROW_COUNT });
            let samples = if row_count < min_row_count {
                Vec::new()
            } else {
                sample_hashes(scan, file_indexes, row_counts).await?
            };
            let files = file_indexes
                .iter()
                .zip(row_counts)
                .map(|(&index, &row_count)| SegmentFile { digest: scan.files[index], row_count });
            let manifest = SegmentManifest {
                layout: scan.layout.clone(),
                table_name: candidate.scan.table_name.clone(),
                key_names: candidate
                    .keys
                    .iter()
                    .map(|key| candidate.scan.columns[key.column].name.clone())
                    .collect(),
                files: files.collect(),
                hot_keys: find_hot_keys(samples, min_row_count),
            };
            Ok(FillSource {
                segment: Arc::new(Segment::new(manifest)),
                scan: scan.clone(),
                file_indexes: file_indexes.into(),
            })
        };
    let ranges = futures::stream::iter(divide_files(row_counts, compute_target_row_count(shape)));
    ranges.map(form_segment).buffered(MAX_CONCURRENT_SAMPLE_COUNT).try_collect().await
}

/// Each list of key hashes has the number of rows that it stands for.
async fn sample_hashes(
    scan: &Scan,
    file_indexes: &[usize],
    row_counts: &[u64],
) -> Result<Vec<(Vec<u64>, u64)>> {
    let keys = &scan.candidate.keys;
    let columns = Vec::from_iter(keys.iter().map(|key| scan.candidate.scan.columns[key.column].clone()));
    let types = Vec::from_iter(columns.iter().map(|column| column.data_type.clone()));
    let hash_batch = |(batch, weight): (Batch, u64)| {
        let evaluate_key = |(column, key): (usize, &CacheKey)| {
            CompiledExpr::compile(&CacheKey { column, ..key.clone() }.build_expr(), &types)?.evaluate(&batch)
        };
        let values = keys.iter().enumerate().map(evaluate_key).collect::<Result<Vec<_>>>()?;
        Ok((hash_rows(&values, batch.row_count), weight))
    };
    scan.input.sample_rows(file_indexes, row_counts, &columns).await?.into_iter().map(hash_batch).collect()
}

/// In ascending order of their hashes.
pub fn find_hot_keys(samples: Vec<(Vec<u64>, u64)>, min_row_count: u64) -> Vec<HotKey> {
    let mut counts = BTreeMap::<u64, (u64, u64)>::new();
    for (mut hashes, weight) in samples {
        hashes.sort_unstable();
        for run in hashes.chunk_by(u64::eq).filter(|run| run.len() > 1) {
            let (sampled_count, estimated_count) = counts.entry(run[0]).or_default();
            *sampled_count += run.len() as u64;
            *estimated_count += run.len() as u64 * weight / hashes.len() as u64;
        }
    }
    counts.retain(|_, (sampled_count, estimated_count)| {
        *sampled_count >= MIN_SAMPLED_HOT_ROW_COUNT && *estimated_count >= min_row_count
    });
    let mut keys = Vec::from_iter(
        counts.into_iter().map(|(hash, (_, estimated_row_count))| HotKey { hash, estimated_row_count }),
    );
    keys.sort_by_key(|key| Reverse(key.estimated_row_count));
    keys.truncate(MAX_HOT_KEY_COUNT);
    keys.sort_by_key(|key| key.hash);
    keys
}
