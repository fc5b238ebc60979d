//! Generated segments, and a worker's side of fills and reads.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use arrow::array::{ArrayRef, Int32Array, Int64Array};
use parking_lot::Mutex;
use plimsoll_cache::{CacheConfig, CacheReader, CacheWriter, FillSpec, PartitionCache, ReadSpec, Section};
use plimsoll_memory::{MemoryPool, Usage};
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::{Operator, Output, Source, Step};
use plimsoll_page::{Batch, MAX_BATCH_BYTES, MAX_BATCH_ROWS, get_destination, hash_rows, mix};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::{
    BucketSet, CacheReport, ColumnId, Digest, EncodedManifest, Holding, HoldingId,
};
use plimsoll_protocol::cache::plan::{CacheCoverage, SegmentRead};
use plimsoll_protocol::control::ConnectionId;
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_protocol::failure::{Cause, Resource};
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use rand::prelude::*;
use tempfile::TempDir;

pub const FILE_COUNT: usize = 70;
pub const POOL_BYTES: usize = 128 << 20;

pub struct Segment {
    pub manifest: EncodedManifest,
    /// The table's columns, of which the first is the key, and then the file index, the position and the section number.
    pub rows: Batch,
    pub files: Vec<i32>,
    pub sections: Vec<i32>,
    pub stores_positions: bool,
}

impl Segment {
    /// The rows are divided among `buckets`, and those of the first row's key are spread if `has_hot_key`.
    pub fn new(name: &str, mut columns: Vec<ArrayRef>, buckets: &BucketSet, has_hot_key: bool) -> Self {
        let (row_count, buckets) = (columns[0].len(), Vec::from_iter(buckets.iterate_buckets()));
        let hashes = hash_rows(&columns[..1], row_count);
        let get_bucket = |hash| i32::from(buckets[get_destination(hash, buckets.len() as u32) as usize]);
        let sections = Vec::from_iter(hashes.iter().enumerate().map(|(row, &hash)| {
            match has_hot_key && hash == hashes[0] {
                true => get_bucket(mix(row as u64 / 64)) + BUCKET_COUNT as i32,
                false => get_bucket(hash),
            }
        }));
        let file_row_count = row_count.div_ceil(FILE_COUNT);
        let files = Vec::from_iter((0..row_count).map(|row| (row / file_row_count) as i32));
        columns.push(Arc::new(Int32Array::from(files.clone())));
        columns.push(Arc::new(Int64Array::from_iter_values(
            (0..row_count).map(|row| (row % file_row_count) as i64),
        )));
        columns.push(Arc::new(Int32Array::from(sections.clone())));
        let manifest = EncodedManifest(name.to_owned().into());
        Self { manifest, rows: Batch::new(columns, row_count), files, sections, stores_positions: false }
    }

    /// It has a key and a payload, neither of which compresses much.
    pub fn create_simple(name: &str, row_count: u64) -> Self {
        let create_column = |offset: u64| -> ArrayRef {
            Arc::new(Int64Array::from_iter_values((0..row_count).map(|row| mix(row + offset) as i64)))
        };
        Self::new(name, vec![create_column(0), create_column(1 << 40)], &BucketSet::create_full(), false)
    }

    pub fn list_columns(&self) -> Vec<usize> {
        (0..self.rows.columns.len() - 3).collect()
    }

    pub fn list_rows(&self, buckets: &BucketSet) -> Vec<u32> {
        let get_bucket = |row: u32| (self.sections[row as usize] as usize % BUCKET_COUNT) as u16;
        (0..self.rows.row_count as u32).filter(|&row| buckets.contains_bucket(get_bucket(row))).collect()
    }
}

pub fn get_column_id(column: &usize) -> ColumnId {
    ColumnId(Digest::from_value(column))
}

/// Each segment comes with the bitmap of its excluded files.
pub fn build_read_spec(
    segments: &[(&Segment, Vec<u64>)],
    columns: &[usize],
    buckets: &BucketSet,
) -> ReadSpec {
    let build_read = |(segment, excluded_files): &(&Segment, Vec<u64>)| SegmentRead {
        segment: segment.manifest.compute_segment_id(),
        row_count: segment.rows.row_count as u64,
        excluded_files: excluded_files.clone(),
        deleted_rows: Vec::new(),
        hot_keys: Vec::new(),
    };
    let first = segments[0].0;
    ReadSpec {
        coverage: Arc::new(CacheCoverage {
            columns: first.list_columns().iter().map(get_column_id).collect(),
            segments: segments.iter().map(build_read).collect(),
        }),
        columns: columns.to_vec(),
        types: columns.iter().map(|&column| first.rows.columns[column].data_type().clone()).collect(),
        buckets: buckets.clone(),
    }
}

#[derive(Default)]
pub struct Collector(pub Vec<Batch>);

impl Output for Collector {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        assert!((1..=MAX_BATCH_ROWS).contains(&batch.row_count));
        assert!(batch.row_count == 1 || batch.get_decoded_bytes() <= MAX_BATCH_BYTES);
        self.0.push(batch);
        Ok(())
    }

    fn yield_cpu(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_lane(&self) -> usize {
        0
    }
}

pub fn run_source(source: &dyn Source, lane_count: usize) -> Result<Vec<Batch>> {
    let run_lane = || {
        let mut output = Collector::default();
        while source.step(&mut output)? == Step::Continue {}
        Ok(output.0)
    };
    std::thread::scope(|scope| {
        let lanes = Vec::from_iter((0..lane_count).map(|_| scope.spawn(run_lane)));
        Ok(lanes.into_iter().map(|lane| lane.join().unwrap()).collect::<Result<Vec<_>>>()?.concat())
    })
}

pub struct TestWorker {
    pub cache: Arc<PartitionCache>,
    /// What a coordinator knows from the reports.
    pub holdings: Arc<Mutex<BTreeMap<HoldingId, Holding>>>,
    pub size_bytes: Option<u64>,
    pub catalog_bytes: usize,
    pub lane_count: usize,
    pub refusal_probability: f64,
    pub pool: Arc<MemoryPool>,
    spill_directory: Arc<SpillDirectory>,
    pub directory: TempDir,
}

impl TestWorker {
    pub fn start_worker() -> Self {
        // Unlike /tmp, it is never in memory.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let spill_config = SpillConfig {
            path: directory.path().into(),
            worker_quota_bytes: 1 << 32,
            query_quota_bytes: 1 << 32,
            max_extent_count: 1 << 20,
            buffers: DiskBuffers::new(4).unwrap(),
            before_io: || (),
        };
        let mut worker = Self {
            cache: PartitionCache::create_disabled(),
            holdings: Arc::default(),
            size_bytes: None,
            catalog_bytes: 1 << 20,
            lane_count: 1,
            refusal_probability: 0.0,
            pool: MemoryPool::new(POOL_BYTES),
            spill_directory: SpillDirectory::open(spill_config).unwrap(),
            directory,
        };
        worker.restart_cache();
        worker
    }

    pub fn restart_cache(&mut self) {
        _ = self.cache.run_maintenance(SystemTime::now());
        self.cache = PartitionCache::create_disabled();
        let Self { size_bytes, catalog_bytes, .. } = *self;
        let path = self.directory.path().into();
        let config = CacheConfig {
            path,
            size_bytes,
            page_cache_bytes: 100_000,
            catalog_bytes,
            thread_count: 2,
            check_cancellation: || Ok(()),
            before_io: || (),
        };
        (self.cache, self.holdings) = (PartitionCache::open(config).unwrap(), Arc::default());
        self.cache.set_timeout(Duration::from_hours(1));
        let holdings = self.holdings.clone();
        let apply_report = move |report| match report {
            CacheReport::Added(added) => {
                holdings.lock().extend(added.into_iter().map(|holding| (holding.id, holding)))
            }
            CacheReport::Removed(ids) => {
                ids.iter().for_each(|id| assert!(holdings.lock().remove(id).is_some()))
            }
            CacheReport::Manifest(..) | CacheReport::TransfersEnded(_) => {
                panic!("a subscriber gets only changes")
            }
        };
        self.cache.add_subscriber(ConnectionId(0), Box::new(apply_report));
    }

    pub fn create_context(&self) -> Arc<Context> {
        let memory = self.pool.create_account(Priority { class: QueryClass::Long, deadline: 1 });
        memory.set_random_refusals(self.refusal_probability, 1);
        Context::new("Cache", &memory, Usage::State, &self.spill_directory.create_space(), self.lane_count)
    }

    /// Returns a writer that has received its rows in a random order.
    pub fn start_fill(
        &self,
        segment: &Segment,
        columns: &[usize],
        buckets: &BucketSet,
        seed: u64,
    ) -> Result<Arc<CacheWriter>> {
        let spec = FillSpec {
            stores_positions: segment.stores_positions,
            manifest: segment.manifest.clone(),
            columns: columns.iter().map(get_column_id).collect(),
            types: columns.iter().map(|&column| segment.rows.columns[column].data_type().clone()).collect(),
            keys: vec![columns.iter().position(|&column| column == 0).unwrap()],
            buckets: buckets.clone(),
        };
        let writer = CacheWriter::new(&self.cache, &self.create_context(), spec)?;
        let system_columns = segment.list_columns().len()..segment.rows.columns.len();
        let input =
            segment.rows.select_columns(&Vec::from_iter(columns.iter().copied().chain(system_columns)));
        let mut rows = segment.list_rows(buckets);
        rows.shuffle(&mut StdRng::seed_from_u64(seed));
        let push_rows = |rows: &[u32]| {
            let mut batches =
                rows.chunks(MAX_BATCH_ROWS).flat_map(|rows| input.take_rows(rows).unwrap().split_to_limits());
            batches.try_for_each(|batch| writer.push(batch, &mut Collector::default()))
        };
        std::thread::scope(|scope| {
            let parts = rows.chunks(rows.len() / self.lane_count + 1);
            let lanes = Vec::from_iter(parts.map(|rows| scope.spawn(|| push_rows(rows))));
            lanes.into_iter().try_for_each(|lane| lane.join().unwrap())
        })?;
        Ok(writer)
    }

    pub fn fill_pieces(
        &self,
        segment: &Segment,
        columns: &[usize],
        buckets: &BucketSet,
        seed: u64,
    ) -> Result<()> {
        let batches = run_source(&*self.start_fill(segment, columns, buckets, seed)?, self.lane_count)?;
        assert!(batches.is_empty());
        Ok(())
    }

    pub fn fill_segment(&self, segment: &Segment) -> Result<()> {
        self.fill_pieces(segment, &segment.list_columns(), &BucketSet::create_full(), 0)
    }

    pub fn open_reader(&self, spec: ReadSpec) -> Result<Arc<CacheReader>> {
        CacheReader::new(&self.cache, &self.create_context(), spec, &|_| true)
    }

    pub fn open_segment(&self, segment: &Segment) -> Result<Arc<CacheReader>> {
        self.open_reader(build_read_spec(
            &[(segment, Vec::new())],
            &segment.list_columns(),
            &BucketSet::create_full(),
        ))
    }

    /// Fails if `segment`, which has no hot key, cannot be read, and panics if it has wrong rows.
    pub fn check_segment(&self, segment: &Segment) -> Result<()> {
        check_reader(&self.open_segment(segment)?, segment)
    }

    /// Completes all deletions first.
    pub fn list_files(&self) -> Vec<PathBuf> {
        self.cache.run_maintenance(SystemTime::now()).unwrap();
        self.directory.path().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

/// Like [`TestWorker::check_segment`].
pub fn check_reader(reader: &Arc<CacheReader>, segment: &Segment) -> Result<()> {
    let batches = run_source(&*reader.open_range(&BucketSet::create_full(), Section::Natural), 1)?;
    assert!(digest_rows(&batches) == digest_rows(&[segment.rows.select_columns(&segment.list_columns())]));
    Ok(())
}

/// Returns a hash of each row's exact representation, in ascending order.
pub fn digest_rows(batches: &[Batch]) -> Vec<Digest> {
    let mut digests = Vec::new();
    for batch in batches {
        if batch.columns.is_empty() {
            digests.extend(vec![Digest::from_content(&[]); batch.row_count]);
            continue;
        }
        let fields =
            batch.columns.iter().map(|column| arrow::row::SortField::new(column.data_type().clone()));
        let rows =
            arrow::row::RowConverter::new(fields.collect()).unwrap().convert_columns(&batch.columns).unwrap();
        digests.extend(rows.iter().map(|row| Digest::from_content(row.as_ref())));
    }
    digests.sort_unstable();
    digests
}

/// Panics unless `result` is a failure of the cache.
pub fn get_cause<T>(result: Result<T>) -> Cause {
    let error = result.err().expect("an error");
    error
        .get_failure()
        .filter(|failure| failure.resource == Resource::Cache)
        .unwrap_or_else(|| panic!("{error}"))
        .cause
}

pub fn wait_until(condition: impl Fn() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(start_time.elapsed() < Duration::from_mins(5), "the condition has not become true");
        std::thread::sleep(Duration::from_millis(1));
    }
}
