//! Measures partial aggregation alone: `measure_aggregation [THREAD_COUNT] [BATCH_ROWS] [NAME_FILTER]`.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use arrow::array::{
    ArrayRef, Date32Array, Decimal128Array, Float64Array, Int32Array, Int64Array, StringViewArray,
};
use plimsoll_memory::{MemoryPool, Usage};
use plimsoll_operators::Context;
use plimsoll_operators::aggregate::PartialAggregate;
use plimsoll_operators::pipeline::{Operator, Output, Source};
use plimsoll_page::Batch;
use plimsoll_protocol::Result;
use plimsoll_protocol::execution::{Priority, QueryClass};
use plimsoll_protocol::plan::AggregateFunction::{self, Count, ExactFloatSum, Max, Sum};
use plimsoll_protocol::plan::{Aggregate, AggregateSpec};
use plimsoll_spill::{DiskBuffers, SpillConfig, SpillDirectory};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

plimsoll_memory::install_bounded_heap!();

const ROW_COUNT: usize = 30_000_000;
const POOL_BYTES: usize = 121_000_000;
const DAY_COUNT: usize = 180;

type Measure = (AggregateFunction, &'static str);

const MEASURES: &[Measure] = &[(Sum, "weight"), (Sum, "price"), (Max, "weight")];
const SHAPES: &[(&[&str], &[Measure])] = &[
    (&["route", "day"], MEASURES),
    (&["route", "random_day"], MEASURES),
    (&["route", "day", "mask"], MEASURES),
    (&["route", "day"], &[(Sum, "price")]),
    (&["route", "label"], MEASURES),
    (&["label", "day"], MEASURES),
    (&["label"], MEASURES),
    (&[], MEASURES),
    (&["route"], &[(ExactFloatSum, "float")]),
    (&["label"], &[(ExactFloatSum, "float")]),
    (&["sparse_id"], MEASURES),
];

fn generate_column(name: &str, first_row: usize, row_count: usize, random: &mut SmallRng) -> ArrayRef {
    let labels = ["sorted", "departed", "arrived", "picked_up", "delivered", "held_at_customs"];
    let rows = 0..row_count;
    match name {
        "route" => Arc::new(Int32Array::from_iter_values(
            rows.map(|_| (random.random::<f32>().powi(3) * 4000.0) as i32),
        )),
        "day" => Arc::new(Date32Array::from_value((first_row * DAY_COUNT / ROW_COUNT) as i32, row_count)),
        "random_day" => {
            Arc::new(Date32Array::from_iter_values(rows.map(|_| random.random_range(0..DAY_COUNT as i32))))
        }
        "mask" => Arc::new(Int64Array::from_iter_values(
            rows.map(|_| 0x1FFF & !(1 << random.random_range(0..600).min(13))),
        )),
        "label" => {
            let indexes =
                Int32Array::from_iter_values(rows.map(|_| random.random_range(0..labels.len() as i32)));
            arrow::compute::take(&StringViewArray::from_iter_values(labels), &indexes, None)
                .expect("the indexes are valid")
        }
        "weight" => Arc::new(Int32Array::from_iter_values(rows.map(|_| random.random_range(50..31_500)))),
        "price" => Arc::new(Decimal128Array::from_iter_values(
            rows.map(|_| random.random_range(299..25_000i32).into()),
        )),
        "float" => Arc::new(Float64Array::from_iter_values(
            rows.map(|_| f64::from(random.random_range(1..1_000_000)) / 7.0),
        )),
        _ => Arc::new(Int64Array::from_iter_values(
            rows.map(|_| plimsoll_page::mix(random.random_range(0..200_000)) as i64),
        )),
    }
}

struct RowCounter<'a> {
    lane: usize,
    row_count: &'a AtomicUsize,
}

impl Output for RowCounter<'_> {
    fn emit(&mut self, batch: Batch) -> Result<()> {
        self.row_count.fetch_add(batch.row_count, Relaxed);
        Ok(())
    }

    fn yield_cpu(&mut self) -> Result<()> {
        Ok(())
    }

    fn get_lane(&self) -> usize {
        self.lane
    }
}

fn measure_shape(
    context: &Arc<Context>,
    keys: &[&str],
    measures: &[Measure],
    batch_rows: usize,
) -> Result<()> {
    let generate_batch = |first_row: usize| {
        let random = &mut SmallRng::seed_from_u64(first_row as u64);
        let names = keys.iter().chain(measures.iter().map(|(_, name)| name));
        Batch::new(
            names.map(|name| generate_column(name, first_row, batch_rows, random)).collect(),
            batch_rows,
        )
    };
    let mut aggregates = vec![Aggregate { function: Count, column: None }];
    aggregates.extend(
        measures
            .iter()
            .zip(keys.len()..)
            .map(|(&(function, _), column)| Aggregate { function, column: Some(column) }),
    );
    let spec = AggregateSpec { keys: (0..keys.len()).collect(), aggregates, is_partial: true };
    let types: Vec<_> = generate_batch(0).columns.iter().map(|column| column.data_type().clone()).collect();
    let aggregate = PartialAggregate::new(context, &spec, &types);
    let (next_row, output_row_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let push_batches = |lane| {
        let (mut output, mut duration) = (RowCounter { lane, row_count: &output_row_count }, Duration::ZERO);
        while let first_row @ ..ROW_COUNT = next_row.fetch_add(batch_rows, Relaxed) {
            let (batch, start) = (generate_batch(first_row), Instant::now());
            aggregate.push(batch, &mut output)?;
            duration += start.elapsed();
        }
        Ok(duration)
    };
    let push_duration = std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..context.lane_count).map(|lane| scope.spawn(move || push_batches(lane))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a lane panicked")).sum::<Result<Duration>>()
    })?;
    let start = Instant::now();
    for lane in 0..context.lane_count {
        aggregate.step(&mut RowCounter { lane, row_count: &output_row_count })?;
    }
    println!(
        "{:<18} {} measures: {:5.2} ns a row, {:8} rows out, {:6} KiB",
        keys.join(","),
        measures.len() + 1,
        (push_duration + start.elapsed()).as_nanos() as f64 / ROW_COUNT as f64,
        output_row_count.into_inner(),
        context.get_metrics().peak_memory_bytes >> 10,
    );
    Ok(())
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let get_argument = |index: usize, default: &str| std::env::args().nth(index).unwrap_or(default.into());
    let (thread_count, batch_rows) = (get_argument(1, "1").parse()?, get_argument(2, "8192").parse()?);
    let spill_files = tempfile::tempdir_in("/var/tmp")?;
    let directory = SpillDirectory::open(SpillConfig {
        path: spill_files.path().into(),
        worker_quota_bytes: u64::MAX,
        query_quota_bytes: u64::MAX,
        max_extent_count: 1 << 20,
        buffers: DiskBuffers::new(2)?,
        before_io: || {},
    })?;
    // A worker's heap stays resident, so page faults are not part of the measurement.
    for block_bytes in [4 << 10, POOL_BYTES] {
        std::hint::black_box(vec![vec![1u8; block_bytes]; POOL_BYTES / block_bytes]);
    }
    for (keys, measures) in SHAPES.iter().filter(|(keys, _)| keys.join(",").contains(&get_argument(3, ""))) {
        let memory =
            MemoryPool::new(POOL_BYTES).create_account(Priority { class: QueryClass::Long, deadline: 0 });
        let context =
            Context::new("PartialAggregate", &memory, Usage::State, &directory.create_space(), thread_count);
        measure_shape(&context, keys, measures, batch_rows)?;
    }
    Ok(())
}
