//! Assigns rows to the buckets of the partition cache.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray, Int32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use plimsoll_expr::Projection;
use plimsoll_page::{Batch, CodedBatch, get_destination, hash_rows, mix, vectorize};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::{BUCKET_COUNT, Bucket};
use plimsoll_protocol::cache::piece::MAX_SEGMENT_FILE_COUNT;
use plimsoll_protocol::cache::plan::{BucketAssignment, CacheKey};

use crate::hot_keys::select_listed_hashes;
use crate::pipeline::{OPERATOR_SCRATCH_BYTES, Operator, Output};

/// The spread rows among `2^SPREAD_RUN_BITS` consecutive positions of a file share a bucket.
const SPREAD_RUN_BITS: u32 = 8;

#[inline(always)]
pub fn get_bucket(hash: u64) -> Bucket {
    get_destination(hash, BUCKET_COUNT as u32) as Bucket
}

/// A change of the result needs a new [`plimsoll_protocol::bucket_map::HASH_VERSION`].
fn get_spread_bucket(file_index: i32, position: i64) -> Bucket {
    get_bucket(mix((file_index as u64) << 32 ^ position as u64 >> SPREAD_RUN_BITS))
}

/// Computes the hashes that a hash exchange on the same key expressions would.
pub struct KeyHasher(Projection);

impl KeyHasher {
    pub fn new(keys: &[CacheKey], input_types: &[DataType]) -> Result<Self> {
        Projection::compile(&Vec::from_iter(keys.iter().map(CacheKey::build_expr)), input_types).map(Self)
    }

    fn hash_keys(&self, batch: &Batch) -> Result<Vec<u64>> {
        let mut hashes = Vec::with_capacity(batch.row_count);
        self.0.evaluate(batch.clone(), &mut |keys| {
            hashes.extend(hash_rows(&keys.columns, keys.row_count));
            Ok(())
        })?;
        Ok(hashes)
    }

    /// Returns which rows have one of the ascending `hashes`.
    pub fn select_rows(&self, batch: &CodedBatch, hashes: &[u64]) -> Result<BooleanBuffer> {
        let mut row_hashes = Vec::with_capacity(batch.row_count);
        // No key expression can fail, so the unselected rows may be hashed too.
        let rows = CodedBatch { selection: None, ..batch.clone() };
        rows.materialize(&mut |rows| self.hash_keys(&rows).map(|hashes| row_hashes.extend(hashes)))?;
        Ok(select_listed_hashes(&row_hashes, hashes))
    }
}

/// Implements a [`BucketAssignment`].
pub struct BucketAssigner {
    hasher: KeyHasher,
    hot_hashes: Vec<u64>,
    /// By bucket, whether its rows are kept. `None` if all are.
    kept_buckets: Option<BooleanBuffer>,
}

impl BucketAssigner {
    pub fn new(spec: &BucketAssignment, input_types: &[DataType]) -> Result<Self> {
        let is_kept = |bucket| spec.buckets.contains_bucket(bucket as Bucket);
        Ok(Self {
            hasher: KeyHasher::new(&spec.keys, input_types)?,
            hot_hashes: spec.hot_hashes.clone(),
            kept_buckets: (spec.buckets.count_buckets() < BUCKET_COUNT)
                .then(|| BooleanBuffer::collect_bool(BUCKET_COUNT, is_kept)),
        })
    }

    fn list_sections(&self, batch: &Batch) -> Result<Vec<i32>> {
        let (hashes, mut sections) = (self.hasher.hash_keys(batch)?, Vec::with_capacity(batch.row_count));
        vectorize!(sections.extend(hashes.iter().map(|&hash| i32::from(get_bucket(hash)))));
        let [.., files, positions] = &batch.columns[..] else {
            panic!("the file index or position is missing")
        };
        let (files, positions) = (files.as_primitive::<Int32Type>(), positions.as_primitive::<Int64Type>());
        for row in select_listed_hashes(&hashes, &self.hot_hashes).set_indices() {
            let bucket =
                get_spread_bucket(files.value(row) % MAX_SEGMENT_FILE_COUNT as i32, positions.value(row));
            sections[row] = BUCKET_COUNT as i32 + i32::from(bucket);
        }
        Ok(sections)
    }
}

impl Operator for BucketAssigner {
    fn push(&self, mut batch: Batch, output: &mut dyn Output) -> Result<()> {
        let sections = self.list_sections(&batch)?;
        let mask = self.kept_buckets.as_ref().map(|kept| {
            BooleanBuffer::collect_bool(sections.len(), |row| {
                kept.value(sections[row] as usize % BUCKET_COUNT)
            })
        });
        batch.columns.push(Arc::new(Int32Array::from(sections)));
        if let Some(mask) = mask {
            batch = batch.filter_rows(&BooleanArray::new(mask, None))?;
        }
        batch.split_to_limits().into_iter().try_for_each(|batch| output.emit(batch))
    }

    fn get_extra_scratch_bytes(&self) -> usize {
        OPERATOR_SCRATCH_BYTES / 2
    }
}
