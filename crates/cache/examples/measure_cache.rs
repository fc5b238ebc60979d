//! Measures one worker's fill and read of a segment of events: `measure_cache [BUCKET_COUNT] [ROW_COUNT] [text]`.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, Int64Array, StringViewArray, TimestampMicrosecondArray};
use plimsoll_cache::{CacheConfig, CacheReader, CacheWriter, FillSpec, PartitionCache, ReadSpec, Section};
use plimsoll_memory::{MemoryPool, Usage};
use plimsoll_operators::Context;
use plimsoll_operators::pipeline::{Operator, Output, Source, Step};
use plimsoll_page::{Batch, MAX_BATCH_ROWS, get_destination, mix, undo_remix, unmix};
use plimsoll_protocol::Result;
use plimsoll_protocol::bucket_map::BUCKET_COUNT;
use plimsoll_protocol::cache::piece::{BucketSet, ColumnId, Digest, EncodedManifest};
use plimsoll_protocol::cache::plan::{CacheCoverage, SegmentRead};
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use rand::prelude::*;

plimsoll_memory::install_bounded_heap!();

const POOL_BYTES: usize = 121_000_000;
const SEGMENT_SECONDS: i64 = 24 * 86_400;
const FILE_ROW_COUNT: usize = 4_000_000;
const RUN_COUNT: usize = 15;

struct Discard;

impl Output for Discard {
    fn emit(&mut self, _: Batch) -> Result<()> {
        Ok(())
    }

    fn yield_cpu(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_lane(&self) -> usize {
        0
    }
}

/// Each parcel has about 6.7 events within a few days. The files are ordered by time, and the batches arrive in any order.
fn generate_batches(bucket_count: u16, row_count: usize, has_text_key: bool) -> Vec<Batch> {
    let (rng, mut events) = (&mut SmallRng::seed_from_u64(1), Vec::new());
    while events.len() < row_count {
        let key =
            unmix(undo_remix(rng.random::<u64>() / BUCKET_COUNT as u64 * u64::from(bucket_count))) as i64;
        let mut time = rng.random_range(-6 * 86_400..SEGMENT_SECONDS);
        for _ in 0..rng.random_range(3..=10) {
            time += rng.random_range(0..100_000);
            events.extend((0..SEGMENT_SECONDS).contains(&time).then_some((time, key)));
        }
    }
    events.sort_unstable();
    let mut batches = Vec::from_iter(events.chunks(MAX_BATCH_ROWS).enumerate().map(|(index, events)| {
        let keys = events.iter().map(|event| event.1);
        let rows = (0..events.len())
            .map(|row| (index * MAX_BATCH_ROWS + row) * BUCKET_COUNT / usize::from(bucket_count));
        let create_integers =
            |values: &mut dyn Iterator<Item = i32>| Arc::new(Int32Array::from_iter_values(values));
        let columns: Vec<ArrayRef> = vec![
            match has_text_key {
                true => Arc::new(StringViewArray::from_iter_values(
                    keys.clone().map(|key| format!("KF{}", key as u64 / 2)),
                )),
                false => Arc::new(Int64Array::from_iter_values(keys.clone())),
            },
            Arc::new(TimestampMicrosecondArray::from_iter_values(
                events.iter().map(|event| event.0 * 1_000_000),
            )),
            create_integers(&mut events.iter().map(|_| rng.random_range(1..=600))),
            create_integers(&mut events.iter().map(|_| (-5400.0 * rng.random_range(1e-9..1f64).ln()) as i32)),
            create_integers(&mut rows.clone().map(|row| (row / FILE_ROW_COUNT) as i32)),
            Arc::new(Int64Array::from_iter_values(rows.map(|row| (row % FILE_ROW_COUNT) as i64))),
            create_integers(
                &mut keys.map(|key| get_destination(mix(key as u64), BUCKET_COUNT as u32) as i32),
            ),
        ];
        Batch::new(columns, events.len())
    }));
    batches.shuffle(rng);
    batches
}

fn read_cpu_nanoseconds() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is writable.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

fn run_source(source: &dyn Source) -> Result<()> {
    while source.step(&mut Discard)? == Step::Continue {}
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let bucket_count = arguments.first().map_or(2048, |count| count.parse().expect("a bucket count"));
    let row_count = arguments.get(1).map_or(2_000_000, |count| count.parse().expect("a row count"));
    let (batches, buckets) = (
        generate_batches(bucket_count, row_count, arguments.len() > 2),
        BucketSet::from_iter(0..bucket_count),
    );
    let directory = tempfile::tempdir_in("/var/tmp").expect("a temporary directory");
    let (path, before_io) = (directory.path().to_path_buf(), || ());
    let cache = PartitionCache::open(CacheConfig {
        path: path.clone(),
        size_bytes: None,
        page_cache_bytes: 0,
        catalog_bytes: 1 << 20,
        thread_count: 2,
        check_cancellation: || Ok(()),
        before_io,
    })?;
    let [worker_quota_bytes, query_quota_bytes, max_extent_count] = [u64::MAX; 3];
    let spill_config = SpillConfig {
        path,
        worker_quota_bytes,
        query_quota_bytes,
        max_extent_count,
        buffers: DiskBuffers::new(2)?,
        before_io,
    };
    let memory =
        MemoryPool::new(POOL_BYTES).create_account(Priority { class: QueryClass::Long, deadline: 1 });
    let context =
        Context::new("Cache", &memory, Usage::State, &SpillDirectory::open(spill_config)?.create_space(), 1);

    let manifest = EncodedManifest("events".into());
    let columns = Vec::from_iter((0..4).map(|column| ColumnId(Digest::from_value(&column))));
    let types =
        Vec::from_iter(batches[0].columns[..columns.len()].iter().map(|array| array.data_type().clone()));
    let segment = SegmentRead {
        segment: manifest.compute_segment_id(),
        row_count: 0,
        excluded_files: vec![],
        deleted_rows: Vec::new(),
        hot_keys: vec![],
    };
    let coverage = Arc::new(CacheCoverage { columns: columns.clone(), segments: vec![segment] });
    let read_columns = |columns: std::ops::Range<usize>| {
        let (types, columns) = (types[columns.clone()].to_vec(), columns.collect());
        let spec = ReadSpec { coverage: coverage.clone(), columns, types, buckets: buckets.clone() };
        let reader = CacheReader::new(&cache, &context, spec, &|_| true)?;
        run_source(&*reader.open_range(&buckets, Section::Natural))?;
        Result::<_>::Ok(reader.get_counters().read_bytes as f64 / row_count as f64)
    };
    let mut min_times = [f64::MAX; 3];
    for _ in 0..RUN_COUNT {
        let spec = FillSpec {
            stores_positions: false,
            manifest: manifest.clone(),
            columns: columns.clone(),
            types: types.clone(),
            keys: vec![0],
            buckets: buckets.clone(),
        };
        let writer = CacheWriter::new(&cache, &context, spec)?;
        let phases: [&dyn Fn() -> Result<()>; 3] = [
            &|| batches.iter().try_for_each(|batch| writer.push(batch.clone(), &mut Discard)),
            &|| run_source(&*writer),
            &|| read_columns(0..columns.len()).map(drop),
        ];
        for (run_phase, min_time) in phases.iter().zip(&mut min_times) {
            let start_time = read_cpu_nanoseconds();
            run_phase()?;
            *min_time = min_time.min((read_cpu_nanoseconds() - start_time) / row_count as f64);
        }
    }
    println!("CPU ns for each row to partition, to sort and write, and to read: {min_times:.1?}");
    let column_bytes =
        (0..columns.len()).map(|column| read_columns(column..column + 1)).collect::<Result<Vec<_>>>()?;
    let (stored_bytes, read_bytes) =
        (cache.get_status().used_bytes as f64 / row_count as f64, read_columns(0..columns.len())?);
    println!(
        "bytes for each row: {stored_bytes:.2} stored, {read_bytes:.2} read, {column_bytes:.2?} read by column"
    );
    Ok(())
}
